//! Creates, verifies, fetches, serves and archives the dealings of a ceremony.
//!
//! Every dealer keeps its own dealing on disk. Only a few members, the archivists, keep all of them: a lost
//! dealing costs a new Close or a refresh, and never the key.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_dkg::{Ceremony, Dealing};

use crate::bytes::{Bytes, Hash, PeerId, encode_value};
use crate::ceremony::Workspace;
use crate::entry::CeremonyKey;
use crate::io::Lane;
use crate::job::JobQueue;
use crate::message::{Contribution, Message};
use crate::report::{CeremonyKind, Phase};
use crate::store::Store;
use crate::validator::Validator;

const OWN_DEALING_PREFIX: &str = "dealing-";
const ARCHIVE_PREFIX: &str = "archive-";
const RETAINED_CEREMONY_COUNT: usize = 4;
const ARCHIVIST_COUNT: u16 = 24;
/// Keeps each job short, and the encoded and decoded copies of few dealings in memory at once.
const VERIFICATION_BATCH_SIZE: usize = 64;
/// This many arriving dealings per fetch timeout postpone a fetch.
const BROADCAST_ARRIVAL_COUNT: usize = 8;
const REPLY_SIZE_LIMIT: usize = Lane::Background.get_message_limit() - 1024;

/// Compact dealings with their dealers.
type Archive = Vec<(u16, Vec<u8>)>;

/// Detects that the dealers are still broadcasting, in which case a request would only duplicate their dealings.
#[derive(Default)]
pub(crate) struct ArrivalCounter {
    /// The number of unheard dealers at the last sample.
    unheard_count: usize,
}

impl ArrivalCounter {
    /// Records `unheard_count`, and returns whether fewer than `threshold` dealers were heard since the last sample.
    pub fn should_request(&mut self, unheard_count: usize, threshold: usize) -> bool {
        std::mem::replace(&mut self.unheard_count, unheard_count).saturating_sub(unheard_count) < threshold
    }
}

#[derive(Default)]
enum OwnDealing {
    #[default]
    Undecided,
    Abstained,
    Dealt(Arc<Dealing>),
}

#[derive(Default)]
pub(crate) struct Dealings {
    verified: BTreeMap<Hash, Arc<Dealing>>,
    /// The first valid dealing of each dealer.
    pub by_dealer: BTreeMap<u16, Hash>,
    /// Dealers whose own message has arrived, with a dealing of any validity or without one.
    submitted: BTreeSet<u16>,
    abstained: BTreeSet<u16>,
    unverified: Vec<Vec<u8>>,
    own: OwnDealing,
    /// The dealings of a proposed Close, and its leader.
    pub proposed: Option<(Vec<(u16, Hash)>, PeerId)>,
    /// Peers that owe one reply, and the last one whose reply was useful.
    asked: BTreeSet<PeerId>,
    source: Option<PeerId>,
    fetch_at: Option<Duration>,
    fetch_count: u32,
    /// Samples the dealers outside `submitted` at each `fetch_at`.
    arrivals: ArrivalCounter,
    /// When a peer was last asked for each dealer's dealing for the first time, and every such dealer and peer.
    solicited_at: BTreeMap<u16, Duration>,
    solicited_peers: BTreeSet<(u16, PeerId)>,
    archived_close: Option<Hash>,
}

/// Returns the compact dealings of the requested dealers in the last Close of `ceremony`, if it is archived here.
/// The result ends with the first dealing that takes its size above `size_limit` bytes.
pub(crate) fn read_archive(
    store: &dyn Store,
    ceremony: CeremonyKey,
    size_limit: usize,
    is_requested: impl Fn(u16) -> bool,
) -> io::Result<Option<Archive>> {
    let mut archive = Archive::new();
    let exists = store.stream_blob(&format!("{ARCHIVE_PREFIX}{ceremony}"), &mut |reader| {
        archive = decode_archive(reader, size_limit, &is_requested)?;
        Ok(())
    })?;
    Ok(exists.then_some(archive))
}

fn decode_archive(
    mut reader: impl Read,
    size_limit: usize,
    is_requested: impl Fn(u16) -> bool,
) -> io::Result<Archive> {
    let (mut archive, mut size) = (Archive::new(), 0);
    for _ in 0..u32::deserialize_reader(&mut reader)? {
        let (dealer, dealing) = <(u16, Vec<u8>)>::deserialize_reader(&mut reader)?;
        if size <= size_limit && is_requested(dealer) {
            size += dealing.len();
            archive.push((dealer, dealing));
        }
    }
    // Rejects trailing bytes.
    borsh::from_reader(&mut reader).map(|()| archive)
}

/// Writes the Borsh encoding of an [`Archive`], with one encoded dealing in memory at a time.
fn write_archive(store: &dyn Store, ceremony: CeremonyKey, dealings: &[Arc<Dealing>]) -> io::Result<()> {
    let mut items = dealings
        .iter()
        .map(|dealing| encode_value(&(dealing.get_dealer(), dealing.encode_compact())))
        .peekable();
    let size_hint = items.peek().map_or(0, Vec::len) * dealings.len();
    let mut parts = std::iter::once(encode_value(&(dealings.len() as u32))).chain(items);
    store.write_blob_parts(&format!("{ARCHIVE_PREFIX}{ceremony}"), size_hint, &mut parts)?;
    delete_expired_blobs(store, ARCHIVE_PREFIX)
}

/// Deletes the blobs with `prefix` beyond the retention limit.
fn delete_expired_blobs(store: &dyn Store, prefix: &str) -> io::Result<()> {
    let mut names = store.list_blobs(prefix)?;
    names.sort_unstable();
    names.iter().rev().skip(RETAINED_CEREMONY_COUNT).try_for_each(|name| store.delete_blob(name))
}

impl Dealings {
    pub fn new(dealer_count: u16) -> Self {
        Self { arrivals: ArrivalCounter { unheard_count: dealer_count.into() }, ..Self::default() }
    }

    pub fn get_dealing(&self, hash: &Hash) -> Option<&Arc<Dealing>> {
        self.verified.get(hash)
    }

    /// Returns the listed dealings if all are held and are their listed dealers'.
    pub fn collect_dealings<'a>(
        &self,
        listed: impl Iterator<Item = &'a (u16, Hash)>,
    ) -> Option<Vec<Arc<Dealing>>> {
        listed
            .map(|(dealer, hash)| {
                self.verified.get(hash).filter(|dealing| dealing.get_dealer() == *dealer).cloned()
            })
            .collect()
    }

    pub fn has_heard(&self, dealer: u16) -> bool {
        self.by_dealer.contains_key(&dealer)
            || self.submitted.contains(&dealer)
            || self.abstained.contains(&dealer)
    }

    pub fn has_unverified(&self) -> bool {
        !self.unverified.is_empty()
    }

    pub fn build_contribution(&self, ceremony: CeremonyKey) -> Option<Contribution> {
        match &self.own {
            OwnDealing::Undecided => None,
            OwnDealing::Abstained => Some(Contribution::Dealing { ceremony, dealing: None }),
            OwnDealing::Dealt(dealing) => {
                Some(Contribution::Dealing { ceremony, dealing: Some(dealing.encode_expanded()) })
            }
        }
    }
}

impl Workspace {
    fn list_missing_dealings(&self) -> Vec<(u16, Option<Hash>)> {
        let proposed = self.dealings.proposed.iter().flat_map(|(dealings, _)| dealings);
        let missing = self
            .transcript
            .dealings
            .iter()
            .chain(proposed)
            .filter(|(_, hash)| !self.dealings.verified.contains_key(hash));
        missing.map(|(dealer, hash)| (*dealer, Some(*hash))).collect()
    }

    /// Keeps `dealing` if it is its dealer's first, or if a Close names it.
    fn insert_dealing(&mut self, dealing: Arc<Dealing>, now: Duration) {
        let listed @ (dealer, hash) = (dealing.get_dealer(), Bytes(dealing.get_hash()));
        let is_proposed =
            self.dealings.proposed.as_ref().is_some_and(|(dealings, _)| dealings.contains(&listed));
        let is_needed = *self.dealings.by_dealer.entry(dealer).or_insert(hash) == hash
            || is_proposed
            || self.transcript.find_dealing(dealer) == Some(hash);
        if is_needed && self.dealings.verified.insert(hash, dealing).is_none() {
            self.progressed_at = now;
        }
    }

    fn get_archivist_stride(&self) -> u16 {
        self.receivers.get_size().div_ceil(ARCHIVIST_COUNT)
    }
}

impl Validator {
    /// Takes in the dealings that their dealers have sent, and fetches those that a Close names.
    pub(crate) fn gather_dealings(&mut self, key: CeremonyKey) {
        let workspace = self.ceremonies.workspaces.get_mut(&key).expect("`key` has a workspace");
        for (peer, (_, dealing)) in
            self.ceremonies.early_dealings.extract_if(.., |_, (ceremony, _)| *ceremony == key)
        {
            match (workspace.dealers.find_index(&peer), dealing) {
                (Some(dealer), None) => drop(workspace.dealings.abstained.insert(dealer)),
                (Some(dealer), Some(dealing)) if workspace.dealings.submitted.insert(dealer) => {
                    workspace.dealings.unverified.push(dealing)
                }
                _ => {}
            }
        }
        if workspace.is_busy || workspace.dealings.has_unverified() {
            return;
        }
        let missing = workspace.list_missing_dealings();
        if missing.is_empty() {
            (workspace.dealings.fetch_at, workspace.dealings.fetch_count) = (None, 0);
            return;
        }
        let timeout = self.terms.pace.get_fetch_timeout(workspace.dealings.fetch_count / 3);
        // The dealers' own messages are probably under way.
        let initial_delay = if workspace.transcript.is_running() { timeout } else { Duration::ZERO };
        let fetch_at = *workspace.dealings.fetch_at.get_or_insert(self.now + initial_delay);
        if self.now < fetch_at {
            return self.schedule_control(fetch_at - self.now);
        }
        workspace.dealings.fetch_at = Some(self.now + timeout);
        let unheard_count = usize::from(workspace.dealers.get_size()) - workspace.dealings.submitted.len();
        let should_fetch = workspace.dealings.arrivals.should_request(unheard_count, BROADCAST_ARRIVAL_COUNT);
        self.schedule_control(timeout);
        if should_fetch {
            self.fetch_missing_dealings(key, missing);
        }
    }

    /// Keeps to a source that has answered, and otherwise rotates: a likely holder, the dealers, the leader.
    fn fetch_missing_dealings(&mut self, key: CeremonyKey, missing: Vec<(u16, Option<Hash>)>) {
        let (any_peer, draw) = (self.choose_source(), self.rng.generate_u64());
        let workspace = self.get_workspace(key);
        if let Some(source) = workspace.dealings.source.take() {
            return self.fetch_dealings(key, source, missing);
        }
        let stride = workspace.get_archivist_stride();
        let archivist = workspace
            .receivers
            .get_peer((draw % u64::from(workspace.receivers.get_size().div_ceil(stride))) as u16 * stride);
        workspace.dealings.fetch_count += 1;
        let source = match workspace.dealings.fetch_count % 3 {
            1 => any_peer.filter(|_| workspace.transcript.is_running()).unwrap_or(archivist),
            2 => workspace.dealings.proposed.as_ref().map_or(archivist, |(_, leader)| *leader),
            _ => {
                let dealers = workspace.dealers.clone();
                let valid = missing.into_iter().filter(|(dealer, _)| *dealer < dealers.get_size());
                return valid.for_each(|item| self.fetch_dealings(key, dealers.get_peer(item.0), vec![item]));
            }
        };
        self.fetch_dealings(key, source, missing);
    }

    /// As the leader, asks `peer` for the dealings that it has reported and this validator lacks.
    pub(crate) fn solicit_dealings(
        &mut self,
        key: CeremonyKey,
        peer: PeerId,
        dealers: impl Iterator<Item = u16>,
    ) {
        let (now, timeout) = (self.now, self.terms.pace.get_fetch_timeout(0));
        let Some(workspace) = self.ceremonies.workspaces.get_mut(&key) else { return };
        let is_verifying = workspace.is_busy || workspace.dealings.has_unverified();
        let dealings = &mut workspace.dealings;
        let is_lacking = |dealer: &u16| {
            let is_expected = (is_verifying && dealings.submitted.contains(dealer))
                || dealings.solicited_at.get(dealer).is_some_and(|asked_at| now < *asked_at + timeout);
            !dealings.by_dealer.contains_key(dealer) && !is_expected
        };
        let lacking: Vec<u16> = dealers.filter(is_lacking).collect();
        // A peer that reports a dealing and never supplies it may delay requests to the others only once.
        let is_first_request = |dealer: &&u16| dealings.solicited_peers.insert((**dealer, peer));
        dealings.solicited_at.extend(lacking.iter().filter(is_first_request).map(|dealer| (*dealer, now)));
        if !lacking.is_empty() {
            self.fetch_dealings(key, peer, lacking.into_iter().map(|dealer| (dealer, None)).collect());
        }
    }

    fn fetch_dealings(&mut self, ceremony: CeremonyKey, peer: PeerId, dealings: Vec<(u16, Option<Hash>)>) {
        self.get_workspace(ceremony).dealings.asked.insert(peer);
        self.outbox.send_message([peer], Message::FetchDealings { ceremony, dealings });
    }

    pub(crate) fn handle_dealings(&mut self, peer: PeerId, key: CeremonyKey, encoded: Vec<Vec<u8>>) {
        let committee_size = usize::from(self.genesis.committee.get_size());
        let Some(dealings) =
            self.ceremonies.workspaces.get_mut(&key).map(|workspace| &mut workspace.dealings)
        else {
            return;
        };
        if dealings.asked.remove(&peer) && !encoded.is_empty() && dealings.unverified.len() < committee_size {
            // No valid dealing is shorter, so one reply cannot fill the queue with tiny ones.
            let is_plausible = |dealing: &Vec<u8>| dealing.len() >= 64 * committee_size;
            dealings.unverified.extend(encoded.into_iter().filter(is_plausible).take(committee_size));
            dealings.source = Some(peer);
        }
    }

    pub(crate) fn serve_dealings(
        &mut self,
        peer: PeerId,
        ceremony: CeremonyKey,
        mut requested: Vec<(u16, Option<Hash>)>,
    ) {
        requested.truncate(usize::from(self.genesis.committee.get_size()));
        let held = self.ceremonies.workspaces.get(&ceremony).map(|workspace| &workspace.dealings);
        let find = |(dealer, hash): &(u16, Option<Hash>)| {
            held?.verified.get(hash.as_ref().or(held?.by_dealer.get(dealer))?).cloned()
        };
        let in_memory: Vec<Arc<Dealing>> = requested.iter().filter_map(find).collect();
        self.serve_from_store(peer, move |store| {
            let mut on_disk = Vec::new();
            if in_memory.is_empty() {
                let is_requested = |dealer| requested.iter().any(|(other, _)| *other == dealer);
                let archived = read_archive(store, ceremony, REPLY_SIZE_LIMIT, is_requested)?;
                on_disk.extend(archived.into_iter().flatten().map(|(_, dealing)| dealing));
                if on_disk.is_empty() {
                    let own = store.read_blob(&format!("{OWN_DEALING_PREFIX}{ceremony}"))?;
                    let own_hash = own.as_deref().map(|own| Bytes(compute_sha256(own)));
                    on_disk.extend(own.filter(|_| requested.iter().any(|(_, hash)| *hash == own_hash)));
                }
            }
            let mut reply_size = 0;
            let candidates = in_memory.iter().map(|dealing| dealing.encode_expanded()).chain(on_disk);
            let dealings = candidates.take_while(|dealing| {
                reply_size += dealing.len() + 4;
                reply_size <= REPLY_SIZE_LIMIT
            });
            Ok(Some(Message::Dealings { ceremony, dealings: dealings.collect() }))
        });
    }

    /// Starts the job that deals, or that reloads the dealing made before a restart. Returns whether it did.
    pub(crate) fn create_own_dealing(&mut self, key: CeremonyKey, ceremony: &Arc<Ceremony>) -> bool {
        let workspace = &self.ceremonies.workspaces[&key];
        let (transcript, own) = (&workspace.transcript, &workspace.dealings.own);
        let Some(dealer) = workspace
            .dealers
            .find_index(&self.own_peer)
            .filter(|_| transcript.is_running() && !matches!(own, OwnDealing::Dealt(_)))
        else {
            return false;
        };
        let share = self.secrets.get_share(&transcript.source).cloned();
        if share.is_none() && transcript.kind != CeremonyKind::Genesis {
            if matches!(own, OwnDealing::Undecided) && !self.is_share_expected(&transcript.source) {
                self.get_workspace(key).dealings.own = OwnDealing::Abstained;
                self.outbox.send_message(
                    self.list_audience(),
                    Message::Contribution(Contribution::Dealing { ceremony: key, dealing: None }),
                );
            }
            return false;
        }
        let (ceremony, keys, mut rng) = (ceremony.clone(), self.keys.clone(), self.rng.fork());
        let task = move |store: &dyn Store| {
            let dealing = match store.read_blob(&format!("{OWN_DEALING_PREFIX}{key}"))? {
                Some(stored) => {
                    ceremony.verify_dealings(&[&stored], &mut rng).remove(0).map_err(io::Error::other)?
                }
                None => {
                    let dealing = ceremony.create_dealing(
                        dealer,
                        &keys.authentication_key,
                        share.as_ref().map(|share| &share.secret),
                        &mut rng,
                    );
                    store.write_blob(&format!("{OWN_DEALING_PREFIX}{key}"), &dealing.encode_compact())?;
                    delete_expired_blobs(store, OWN_DEALING_PREFIX)?;
                    dealing
                }
            };
            let message = Message::Contribution(Contribution::Dealing {
                ceremony: key,
                dealing: Some(dealing.encode_expanded()),
            });
            Ok((Arc::new(dealing), Arc::<[u8]>::from(message.encode())))
        };
        self.spawn_workspace_job(key, task, move |validator, (dealing, payload)| {
            let now = validator.now;
            let workspace = validator.get_workspace(key);
            workspace.dealings.own = OwnDealing::Dealt(dealing.clone());
            workspace.insert_dealing(dealing, now);
            // Dealings are held in memory, so a restart of the committee loses most copies.
            if workspace.transcript.phase == Phase::Deal || validator.recovery.has_committee_restarted {
                validator.outbox.send_payload(validator.list_audience(), Lane::Background, payload);
            }
        });
        true
    }

    /// Starts the job that checks a batch of received dealings. Returns whether it did.
    pub(crate) fn verify_dealings(&mut self, key: CeremonyKey, ceremony: &Arc<Ceremony>) -> bool {
        let unverified = &mut self.get_workspace(key).dealings.unverified;
        let batch: Vec<Vec<u8>> = unverified.drain(..unverified.len().min(VERIFICATION_BATCH_SIZE)).collect();
        if batch.is_empty() {
            return false;
        }
        let (ceremony, mut rng) = (ceremony.clone(), self.rng.fork());
        let task = move |_: &dyn Store| {
            Ok(ceremony.verify_dealings(&batch.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut rng))
        };
        self.spawn_workspace_job(key, task, move |validator, results| {
            let now = validator.now;
            let workspace = validator.get_workspace(key);
            let previous_count = workspace.dealings.verified.len();
            results
                .into_iter()
                .flatten()
                .for_each(|dealing| workspace.insert_dealing(Arc::new(dealing), now));
            let dealings = &mut workspace.dealings;
            dealings.source = dealings.source.filter(|_| dealings.verified.len() > previous_count);
            if dealings.source.is_some() {
                dealings.fetch_at = Some(now);
            }
        });
        true
    }

    pub(crate) fn awaits_archive(&self, workspace: &Workspace) -> bool {
        let is_archivist = workspace
            .receivers
            .find_index(&self.own_peer)
            .is_some_and(|index| index % workspace.get_archivist_stride() == 0);
        (is_archivist || self.retain_transcripts)
            && workspace.transcript.phase >= Phase::Respond
            && workspace.dealings.archived_close != Some(workspace.transcript.close)
    }

    pub(crate) fn archive_dealings(&mut self, key: CeremonyKey) {
        let workspace = &self.ceremonies.workspaces[&key];
        let Some(dealings) = self
            .awaits_archive(workspace)
            .then(|| workspace.dealings.collect_dealings(workspace.transcript.dealings.iter()))
            .flatten()
        else {
            return;
        };
        let workspace = self.get_workspace(key);
        workspace.dealings.archived_close = Some(workspace.transcript.close);
        let task = move |store: &dyn Store| write_archive(store, key, &dealings);
        self.spawn_job(JobQueue::Storage, task, |_, ()| {});
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_the_requested_dealings_up_to_the_size_limit() {
        let archive: Archive = (0..8).map(|dealer| (dealer.into(), vec![dealer; 10])).collect();
        let encoded = encode_value(&archive);
        let decode_all = |encoded: &[u8]| decode_archive(encoded, usize::MAX, |_| true).ok();
        assert_eq!(decode_all(&encoded), Some(archive));
        assert_eq!(decode_all(&encoded[..encoded.len() - 1]), None);
        assert_eq!(decode_all(&[&encoded[..], &[0]].concat()), None);
        for (size_limit, expected) in [(19, &[1, 3][..]), (20, &[1, 3, 5])] {
            let selected = decode_archive(&encoded[..], size_limit, |dealer| dealer % 2 == 1).unwrap();
            assert_eq!(selected.iter().map(|(dealer, _)| *dealer).collect::<Vec<_>>(), expected);
        }
    }
}
