//! A participant's work in a ceremony. It compares the log with what it holds, and starts the next job.
//!
//! The same steps serve a running ceremony, a restart in the middle of one, and one that this validator missed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::schnorr::AuthenticationKey;
use pelagic_dkg::{Ceremony, Complaint, DecryptionKey};

use crate::bytes::{Bytes, Hash, PeerId};
use crate::committee::Committee;
use crate::complaints::Responses;
use crate::dealings::Dealings;
use crate::entry::{CeremonyKey, Entry};
use crate::io::Event;
use crate::job::JobQueue;
use crate::message::{Contribution, Message, Misbehavior, Stage};
use crate::object::{Object, Sharing};
use crate::report::Phase;
use crate::secrets::Share;
use crate::store::Store;
use crate::transcript::Transcript;
use crate::validator::Validator;

/// A member claims at most its live sharings and a candidate.
pub(crate) const MAX_CLAIMED_SHARINGS: usize = 4;
/// How long a member tries to fetch the dealings of a missed ceremony, without progress, before it asks for a refresh.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The outcome of deriving the sharing from the first `entry_count` entries.
#[derive(Clone, Copy)]
pub(crate) struct Derivation {
    entry_count: usize,
    /// The transcript root and the group key.
    result: Option<(Hash, Bytes<96>)>,
}

pub(crate) struct Workspace {
    pub transcript: Arc<Transcript>,
    pub dealers: Arc<Committee>,
    pub receivers: Arc<Committee>,
    pub ceremony: Option<Arc<Ceremony>>,
    pub dealings: Dealings,
    pub responses: Responses,
    derivation: Option<Derivation>,
    /// Whether an arithmetic job is running.
    pub is_busy: bool,
    pub progressed_at: Duration,
}

#[derive(Default)]
pub(crate) struct Ceremonies {
    pub workspaces: BTreeMap<CeremonyKey, Workspace>,
    /// The transcripts of live sharings, where known.
    pub activated: BTreeMap<Hash, Arc<Transcript>>,
    /// Each peer's newest dealing and response, which may arrive before the entry that they follow.
    pub early_dealings: BTreeMap<PeerId, (CeremonyKey, Option<Vec<u8>>)>,
    pub early_responses: BTreeMap<PeerId, (Hash, Vec<Complaint>)>,
    /// The sharings of which each peer claims a share.
    pub holders: BTreeMap<PeerId, Vec<Hash>>,
    /// The ceremony for which each peer has reported a lost decryption key.
    pub lost_keys: BTreeMap<PeerId, CeremonyKey>,
    /// Live sharings whose share this validator has failed to derive.
    unobtainable: BTreeSet<Hash>,
    /// Live sharings whose dealings have not arrived in time. The fetch continues, and the key is kept.
    overdue: BTreeSet<Hash>,
}

impl Ceremonies {
    pub fn retain_senders(&mut self, admitted: &BTreeMap<PeerId, AuthenticationKey>) {
        self.early_dealings.retain(|peer, _| admitted.contains_key(peer));
        self.early_responses.retain(|peer, _| admitted.contains_key(peer));
        self.holders.retain(|peer, _| admitted.contains_key(peer));
        self.lost_keys.retain(|peer, _| admitted.contains_key(peer));
    }

    pub fn is_holder(&self, peer: &PeerId, root: &Hash) -> bool {
        self.holders.get(peer).is_some_and(|roots| roots.contains(root))
    }
}

impl Workspace {
    /// Returns the transcript root and group key that follow from the current transcript.
    pub fn get_derived(&self) -> Option<(Hash, Bytes<96>)> {
        self.get_current_derivation()?.result
    }

    fn get_current_derivation(&self) -> Option<Derivation> {
        self.derivation.filter(|derivation| derivation.entry_count == self.transcript.entry_hashes.len())
    }
}

impl Validator {
    pub(crate) fn handle_contribution(
        &mut self,
        peer: PeerId,
        contribution: Contribution,
    ) -> Result<(), Misbehavior> {
        let committee_size = usize::from(self.genesis.committee.get_size());
        match contribution {
            Contribution::Registration(registration) => self.registry.insert_direct(peer, registration),
            Contribution::Dealing { dealing: Some(dealing), .. }
                if dealing.len() > 1024 + 160 * committee_size =>
            {
                return Err(Misbehavior::Inconsistent("oversized dealing"));
            }
            Contribution::Dealing { ceremony, dealing } => {
                drop(self.ceremonies.early_dealings.insert(peer, (ceremony, dealing)))
            }
            Contribution::Response { complaints, .. } if complaints.len() > committee_size => {
                return Err(Misbehavior::Inconsistent("more complaints than dealers"));
            }
            Contribution::Response { close, complaints } => {
                drop(self.ceremonies.early_responses.insert(peer, (close, complaints)))
            }
            Contribution::Ready { sharing } => {
                let roots = self.ceremonies.holders.entry(peer).or_default();
                roots.retain(|root| *root != sharing);
                roots.insert(0, sharing);
                roots.truncate(MAX_CLAIMED_SHARINGS);
            }
            Contribution::LostKey { ceremony } => drop(self.ceremonies.lost_keys.insert(peer, ceremony)),
        }
        Ok(())
    }

    pub(crate) fn resend_contribution(&mut self, peer: PeerId, stage: Stage) {
        let workspace = self.get_running_workspace();
        let keyless = workspace
            .map(|workspace| workspace.transcript.key)
            .filter(|key| self.find_receiver_key(*key).is_none());
        let contribution = match stage {
            Stage::Qualify | Stage::Activate if keyless.is_some() => {
                keyless.map(|ceremony| Contribution::LostKey { ceremony })
            }
            Stage::Open(_) | Stage::Refresh => {
                self.accept_invitation();
                return self.send_own_registration(peer);
            }
            Stage::Close => workspace
                .and_then(|workspace| workspace.dealings.build_contribution(workspace.transcript.key)),
            Stage::Qualify => workspace.and_then(|workspace| workspace.responses.build_contribution()),
            Stage::Activate => self
                .find_derived_root()
                .filter(|root| self.secrets.has_share(root))
                .map(|sharing| Contribution::Ready { sharing }),
            Stage::CarryOver => None,
        };
        if let Some(contribution) = contribution {
            self.outbox.send_message([peer], Message::Contribution(contribution));
        }
    }

    pub(crate) fn get_running_workspace(&self) -> Option<&Workspace> {
        let transcript = self.control.get_running()?;
        self.ceremonies
            .workspaces
            .get(&transcript.key)
            .filter(|workspace| Arc::ptr_eq(&workspace.transcript, transcript))
    }

    pub(crate) fn get_workspace(&mut self, key: CeremonyKey) -> &mut Workspace {
        self.ceremonies.workspaces.get_mut(&key).expect("`key` has a workspace")
    }

    pub(crate) fn find_derived_root(&self) -> Option<Hash> {
        self.get_running_workspace()?.get_derived().map(|(root, _)| root)
    }

    /// Returns the newest sharing of each epoch of which this validator is a member without a share.
    pub(crate) fn list_lacking_sharings(&self) -> Vec<Hash> {
        let newest = self
            .epochs
            .values()
            .filter(|epoch| epoch.own_index.is_some())
            .filter_map(|epoch| epoch.sharings.last().copied());
        newest
            .filter(|root| !self.secrets.has_share(root) && !self.ceremonies.unobtainable.contains(root))
            .collect()
    }

    /// Returns the ceremony that produced the sharing `root`, if known.
    pub(crate) fn find_origin(&self, root: &Hash) -> Option<CeremonyKey> {
        let recorded = || self.objects.peek_sharing(root).map(|sharing| sharing.record.ceremony);
        self.ceremonies.activated.get(root).map(|transcript| transcript.key).or_else(recorded)
    }

    /// Returns whether this validator may yet derive its share of the activated sharing `root`.
    fn is_share_obtainable(&self, root: &Hash) -> bool {
        let has_key = match self.find_origin(root) {
            Some(origin) => self.secrets.get_key(&origin).is_some(),
            None => self.secrets.has_key_before(self.control.get_next_ceremony()),
        };
        has_key && !self.ceremonies.unobtainable.contains(root)
    }

    /// Returns whether this validator expects to derive its share of the activated sharing `root` soon.
    pub(crate) fn is_share_expected(&self, root: &Hash) -> bool {
        self.is_share_obtainable(root) && !self.ceremonies.overdue.contains(root)
    }

    pub(crate) fn needs_refresh(&self) -> bool {
        let root = self.control.find_newest_sharing();
        let is_idle_member = self.control.log > 0
            && self.get_current_epoch().own_index.is_some()
            && self.control.get_running().is_none();
        is_idle_member && !self.secrets.has_share(&root) && !self.is_share_expected(&root)
    }

    pub(crate) fn advance_ceremonies(&mut self) {
        let live: Vec<Hash> = self.epochs.values().flat_map(|epoch| epoch.sharings.iter().copied()).collect();
        self.ceremonies.activated.retain(|root, _| live.contains(root));
        self.ceremonies.unobtainable.retain(|root| live.contains(root));
        self.ceremonies.overdue.retain(|root| live.contains(root));
        for root in &live {
            // A collector needs the public shares to identify invalid partials.
            self.request_object::<Sharing>(*root, None);
        }
        let missed: Vec<Hash> =
            self.list_lacking_sharings().into_iter().filter(|root| self.is_share_obtainable(root)).collect();
        let mut transcripts: Vec<Arc<Transcript>> =
            missed.into_iter().filter_map(|root| self.request_transcript(root)).collect();
        let is_unarchived = |transcript: &&Arc<Transcript>| {
            self.ceremonies
                .workspaces
                .get(&transcript.key)
                .is_some_and(|workspace| self.awaits_archive(workspace))
        };
        transcripts.extend(self.ceremonies.activated.values().filter(is_unarchived).cloned());
        transcripts.extend(self.control.get_running().cloned());
        transcripts.retain(|_| self.recovery.is_recovered);
        self.ceremonies
            .workspaces
            .retain(|key, _| transcripts.iter().any(|transcript| transcript.key == *key));
        let oldest = transcripts.iter().map(|transcript| transcript.key).min().unwrap_or(
            self.control.get_next_ceremony().min(CeremonyKey { log: self.control.log, number: u32::MAX }),
        );
        self.ceremonies.early_dealings.retain(|_, (key, _)| *key >= oldest || !self.recovery.is_recovered);
        for transcript in transcripts {
            self.advance_workspace(transcript);
        }
    }

    fn request_transcript(&mut self, root: Hash) -> Option<Arc<Transcript>> {
        if !self.ceremonies.activated.contains_key(&root) {
            let hashes = self.request_object::<Sharing>(root, None)?.record.entries.clone();
            let entries: Vec<_> = hashes
                .into_iter()
                .map(|hash| Some((hash, self.request_object::<Entry>(hash, None)?)))
                .collect();
            let transcript =
                Transcript::from_entries(root, &entries.into_iter().collect::<Option<Vec<_>>>()?)?;
            self.ceremonies.activated.insert(root, Arc::new(transcript));
        }
        self.ceremonies.activated.get(&root).cloned()
    }

    fn request_committee(&mut self, root: Hash) -> Option<Arc<Committee>> {
        self.find_committee(root).or_else(|| self.request_object(root, None))
    }

    fn advance_workspace(&mut self, transcript: Arc<Transcript>) -> Option<()> {
        let key = transcript.key;
        if !self.ceremonies.workspaces.contains_key(&key) {
            let (dealers, receivers) =
                (self.request_committee(transcript.dealers), self.request_committee(transcript.receivers));
            let (dealers, receivers) = (dealers?, receivers?);
            dealers.find_index(&self.own_peer).or(receivers.find_index(&self.own_peer))?;
            let (dealings, responses, transcript) =
                (Dealings::new(dealers.get_size()), Responses::default(), transcript.clone());
            let workspace = Workspace {
                transcript,
                dealers,
                receivers,
                ceremony: None,
                dealings,
                responses,
                derivation: None,
                is_busy: false,
                progressed_at: self.now,
            };
            self.ceremonies.workspaces.insert(key, workspace);
        }
        let now = self.now;
        let workspace = self.get_workspace(key);
        if !Arc::ptr_eq(&workspace.transcript, &transcript) {
            (workspace.transcript, workspace.progressed_at) = (transcript.clone(), now);
        }
        self.gather_dealings(key);
        self.gather_responses(key);
        let workspace = self.get_workspace(key);
        if workspace.is_busy {
            return None;
        }
        let Some(ceremony) = workspace.ceremony.clone() else { return self.prepare_ceremony(key) };
        let is_stuck = now >= workspace.progressed_at + FETCH_TIMEOUT;
        let has_started = self.create_own_dealing(key, &ceremony)
            || self.verify_dealings(key, &ceremony)
            || self.check_own_sub_shares(key, &ceremony)
            || self.verify_complaints(key, &ceremony)
            || self.derive_sharing(key, &ceremony);
        self.archive_dealings(key);
        let root = transcript.root.filter(|_| !has_started)?;
        if self.get_workspace(key).get_current_derivation().is_some() {
            self.ceremonies.unobtainable.insert(root);
        }
        if is_stuck {
            self.ceremonies.overdue.insert(root);
            if self.secrets.has_share(&root) || !self.is_share_obtainable(&root) {
                // Only the archive is incomplete.
                self.ceremonies.workspaces.remove(&key);
            }
        }
        Some(())
    }

    fn prepare_ceremony(&mut self, key: CeremonyKey) -> Option<()> {
        let workspace = self.get_workspace(key);
        let (transcript, dealers) = (workspace.transcript.clone(), workspace.dealers.clone());
        let source = match transcript.source {
            Hash::ZERO => None,
            root => Some(self.request_object::<Sharing>(root, None)?.public.clone()),
        };
        self.spawn_workspace_job(
            key,
            move |_| {
                Ok(transcript
                    .create_ceremony(&dealers, source)
                    .expect("a quorum verified the keys of the Open entry"))
            },
            move |validator, ceremony| validator.get_workspace(key).ceremony = Some(Arc::new(ceremony)),
        );
        Some(())
    }

    /// Returns this validator's index among the receivers and its decryption key, if the Open entry lists that key.
    pub(crate) fn find_receiver_key(&self, key: CeremonyKey) -> Option<(u16, Arc<DecryptionKey>)> {
        let workspace = &self.ceremonies.workspaces[&key];
        let (index, decryption_key) =
            (workspace.receivers.find_index(&self.own_peer)?, self.secrets.get_key(&key)?);
        (workspace.transcript.encryption_keys[usize::from(index)]
            == Some(decryption_key.get_encryption_key()))
        .then(|| (index, decryption_key.clone()))
    }

    fn derive_sharing(&mut self, key: CeremonyKey, ceremony: &Arc<Ceremony>) -> bool {
        let workspace = &self.ceremonies.workspaces[&key];
        let (transcript, ceremony, receiver) =
            (workspace.transcript.clone(), ceremony.clone(), self.find_receiver_key(key));
        let is_needed = transcript.phase == Phase::Derive
            || transcript.root.is_some_and(|root| !self.secrets.has_share(&root) && receiver.is_some());
        let is_due = is_needed && workspace.get_current_derivation().is_none();
        let Some(selected) =
            is_due.then(|| workspace.dealings.collect_dealings(transcript.iterate_selected())).flatten()
        else {
            return false;
        };
        let entry_count = transcript.entry_hashes.len();
        let task = move |store: &dyn Store| {
            let selected: Vec<_> = selected.iter().map(|dealing| &**dealing).collect();
            let Ok(sharing) = transcript.derive_sharing(&ceremony, &selected) else { return Ok(None) };
            let secret = receiver.and_then(|(index, decryption_key)| {
                ceremony.derive_share(index, &decryption_key, &selected, &sharing.public).ok()
            });
            let group_key = Bytes(sharing.public.get_group_key().to_bytes());
            let object = Object::Sharing(Arc::new(sharing));
            let (id, _) = object.write_to(store)?;
            let share = secret.map(|secret| Share::new(secret, key));
            share.as_ref().map(|share| share.write_to(store, &Hash::from_object_id(id))).transpose()?;
            Ok(Some((id, object, group_key, share)))
        };
        self.get_workspace(key).is_busy = true;
        // The share is on the disk, so it is taken in even if the ceremony has been abandoned: erasure must find it.
        self.spawn_job(JobQueue::Arithmetic, task, move |validator, outcome| {
            let mut result = None;
            if let Some((id, object, group_key, share)) = outcome {
                let sharing = Hash::from_object_id(id);
                result = Some((sharing, group_key));
                validator.objects.insert_durable(id, object, validator.now);
                if let Some(share) = share {
                    validator.secrets.insert_share(sharing, share);
                    validator.agreement.has_changes = true;
                    validator.outbox.report_event(Event::ShareStored { transcript_root: sharing });
                    validator.outbox.send_message(
                        validator.list_audience(),
                        Message::Contribution(Contribution::Ready { sharing }),
                    );
                }
            }
            if let Some(workspace) = validator.ceremonies.workspaces.get_mut(&key) {
                (workspace.is_busy, workspace.derivation) = (false, Some(Derivation { entry_count, result }));
            }
        });
        true
    }

    /// Runs the workspace's one arithmetic job. `complete` is skipped if the workspace is gone by then.
    pub(crate) fn spawn_workspace_job<T: Send + 'static>(
        &mut self,
        key: CeremonyKey,
        task: impl FnOnce(&dyn Store) -> io::Result<T> + Send + 'static,
        complete: impl FnOnce(&mut Validator, T) + Send + 'static,
    ) {
        self.get_workspace(key).is_busy = true;
        self.spawn_job(JobQueue::Arithmetic, task, move |validator, result| {
            if let Some(workspace) = validator.ceremonies.workspaces.get_mut(&key) {
                workspace.is_busy = false;
                complete(validator, result);
            }
        });
    }
}
