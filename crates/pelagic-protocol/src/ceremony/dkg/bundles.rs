//! Restores the bundles of the live sharings that this validator may have endorsed, and deletes the others (R3, R5).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_dkg::{Format, compute_bundle_size};
use pelagic_safety::finality::Epoch;
use pelagic_safety::{Retention, Signer, count_copies};
use pelagic_types::bundle_file::{BundleFile, format_copy_name, is_common_name};
use pelagic_types::bytes::Hash;
use pelagic_types::endorsement_file::{EndorsementFile, EndorsementIndex};
use pelagic_types::identifiers::LogPosition;
use pelagic_types::object::{BUNDLE_PREFIX, EncodedObject, ObjectId};
use pelagic_types::sharing::Sharing;
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::store::{Store, read_intact_blob};

use super::jobs::CeremonyResult;
use crate::ceremony::reconfiguration::ControlLog;
use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::{Objects, Peers, SCRUB_INTERVAL};

/// More downloads would take the whole rate from the backfill of the history.
const MAX_DOWNLOAD_COUNT: usize = 2;
/// After this interval, the first download moves to the end of the queue, since no correct member may have its bundle.
const ROTATION_INTERVAL: Duration = Duration::from_secs(15);
/// How long a sweep waits for the end of recovery, which may itself need the share of an absent receiver.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The scrub covers this many bytes of bundles per second at most, on average.
const MAX_SCRUB_RATE: u32 = 500_000;
/// One of its jobs covers at most about this many bytes. The reads bypass the page cache, and so delay the journal.
const MAX_SLICE_SIZE: usize = 2_000_000;

/// The bundles whose receiver is `index` modulo `count`.
#[derive(Clone, Copy)]
struct Slice {
    index: usize,
    count: usize,
}

/// A bundle of the sharing `root` that has no intact copy here.
struct MissingBundle {
    root: Hash,
    receiver: u16,
    id: ObjectId,
}

/// What a sweep has found on the disk.
pub(crate) struct SweptBundles {
    files: Vec<EndorsementFile>,
    /// The bundles that the sweep has read, if any, and the missing ones among them.
    missing: Option<(Slice, Vec<MissingBundle>)>,
}

/// Each change of this causes a sweep.
#[derive(Clone, PartialEq, Eq)]
struct SweepScope {
    head: LogPosition,
    live_roots: Vec<Hash>,
    /// The live sharings with a share here that this validator may have endorsed before it lost its disk's contents.
    recovered_roots: Vec<Hash>,
    /// Whether other bundles are obsolete: after recovery, a height is final under the newest sharing, and no ceremony runs.
    is_deletion_allowed: bool,
}

#[derive(Default)]
pub(super) struct Bundles {
    /// The head of the log after recovery. Every ceremony in which an earlier process endorsed has opened below it.
    recovered_head: Option<LogPosition>,
    /// The live sharings of those ceremonies.
    endorsable_roots: Vec<Hash>,
    /// The `recovered_roots` of the last finished sweep that has read all bundles.
    verified_roots: Vec<Hash>,
    recovery_deadline: Option<Duration>,
    swept_scope: Option<SweepScope>,
    is_sweeping: bool,
    verify_at: Duration,
    /// How many slices have been read.
    slice_count: usize,
    /// The sharings of which a sweep has found a file, which may be missing now.
    endorsed_roots: BTreeSet<Hash>,
    /// Those that the last sweep found, and that are not known to be obsolete.
    files: Vec<EndorsementFile>,
    missing: Vec<MissingBundle>,
    rotate_at: Duration,
}

/// Returns the number of slices in a scrub of the bundles of `live`, and the time between two of them.
fn plan_scrub(live: &[SharingWithOpen]) -> (usize, Duration) {
    let transcripts = live.iter().filter_map(|sharing| sharing.get_sharing().get_transcript());
    let sizes = transcripts.map(|transcript| {
        let bundle_size =
            compute_bundle_size(Format::V2, transcript.dealings.len() / transcript.bundle_digests.len());
        ObjectId::iterate_bundles(transcript).count() * bundle_size
    });
    divide_scrub(sizes.sum())
}

/// Like [`plan_scrub`], for `size` bytes of bundles.
fn divide_scrub(size: usize) -> (usize, Duration) {
    let slice_count = size.div_ceil(MAX_SLICE_SIZE).max(1);
    (slice_count, SCRUB_INTERVAL.max(Duration::from_secs(size as u64) / MAX_SCRUB_RATE) / slice_count as u32)
}

impl Slice {
    const WHOLE: Self = Self { index: 0, count: 1 };

    fn contains_receiver(self, receiver: u16) -> bool {
        usize::from(receiver) % self.count == self.index
    }
}

impl MissingBundle {
    /// Returns an epoch in which its sharing is live.
    fn find_epoch<'a>(&self, log: &'a ControlLog) -> Option<&'a Epoch> {
        log.iterate_epochs()
            .map(|(_, epoch)| epoch)
            .find(|epoch| epoch.get_live_sharings().contains(&self.root))
    }

    /// Returns whether its receiver is another member of `epoch` that claims no share.
    fn is_needed(&self, epoch: &Epoch, peers: &Peers) -> bool {
        epoch.own_index != Some(self.receiver)
            && peers.claims_share(&epoch.committee.get_peer(self.receiver), &self.root) != Some(true)
    }
}

impl Bundles {
    pub fn handle_swept(&mut self, SweptBundles { files, missing }: SweptBundles) {
        (self.files, self.is_sweeping) = (files, false);
        let Some((slice, missing)) = missing else { return };
        self.missing.retain(|bundle| !slice.contains_receiver(bundle.receiver));
        self.missing.extend(missing);
        if slice.count == 1 {
            self.verified_roots =
                self.swept_scope.iter().flat_map(|scope| scope.recovered_roots.clone()).collect();
        }
    }

    /// S15: returns whether the disk is known to hold every bundle that R5 restores.
    pub fn is_restored(&self, signer: &Signer, log: &ControlLog, peers: &Peers) -> bool {
        let is_verified =
            |root: &Hash| self.verified_roots.contains(root) || !signer.get_keys().has_share(root);
        self.recovered_head.is_some()
            && self.endorsable_roots.iter().all(is_verified)
            && !self
                .missing
                .iter()
                .any(|bundle| bundle.find_epoch(log).is_some_and(|epoch| bundle.is_needed(epoch, peers)))
    }

    /// `live` must have all live sharings of `log`.
    pub fn advance_bundles(
        &mut self,
        context: &mut Context,
        signer: &Signer,
        log: &ControlLog,
        live: &[SharingWithOpen],
    ) {
        if signer.can_sign() {
            self.recovered_head.get_or_insert(log.get_head());
        } else if context.now < *self.recovery_deadline.get_or_insert(context.now + RECOVERY_TIMEOUT) {
            return;
        }
        let retention = Retention::new(log.get_epochs(), live);
        let is_obsolete = |file: &mut EndorsementFile| {
            retention.is_ceremony_obsolete(file.ceremony)
                || retention.is_sharing_obsolete(file.ceremony, file.root)
        };
        for file in self.files.extract_if(.., is_obsolete) {
            context.spawn_job(JobQueue::Arithmetic, move |store| store.delete_blob(&file.to_string()));
        }

        let endorsable = live
            .iter()
            .filter(|sharing| self.recovered_head.is_none_or(|head| sharing.get_ceremony() < head));
        self.endorsable_roots = endorsable.map(SharingWithOpen::get_root).collect();
        let recovered = self.endorsable_roots.iter().filter(|root| signer.get_keys().has_share(root));
        let scope = SweepScope {
            head: log.get_head(),
            live_roots: live.iter().map(SharingWithOpen::get_root).collect(),
            recovered_roots: recovered.copied().collect(),
            is_deletion_allowed: signer.can_sign()
                && log.get_running().is_none()
                && log.get_epochs().has_finalized(&log.get_current_epoch().get_newest_sharing()),
        };
        let is_scrub_due = context.now >= self.verify_at;
        if self.is_sweeping || (!is_scrub_due && self.swept_scope.as_ref() == Some(&scope)) {
            return;
        }
        // Reading every bundle is expensive, so a new log entry alone does not cause it.
        let previous_scope = self.swept_scope.replace(scope.clone());
        // After a change, the sweep follows the pending writes of endorsement files. A scrub delays no ceremony.
        let has_changed = previous_scope.as_ref() != Some(&scope);
        let queue = if has_changed { JobQueue::Arithmetic } else { JobQueue::Storage };
        let needs_all =
            previous_scope.is_none_or(|previous| previous.recovered_roots != scope.recovered_roots);
        let slice = (is_scrub_due || scope.is_deletion_allowed || needs_all).then(|| {
            let (count, interval) = plan_scrub(live);
            (self.verify_at, self.slice_count) = (context.now + interval, self.slice_count + 1);
            if needs_all { Slice::WHOLE } else { Slice { index: self.slice_count % count, count } }
        });
        let is_deletion_due =
            scope.is_deletion_allowed && (has_changed || slice.is_some_and(|slice| slice.index == 0));
        let lacks_others = slice
            .is_some_and(|slice| self.missing.iter().any(|bundle| !slice.contains_receiver(bundle.receiver)));
        self.endorsed_roots.retain(|root| scope.live_roots.contains(root));
        self.endorsed_roots.extend(self.files.iter().map(|file| file.root));
        let held_roots = Vec::from_iter(self.endorsed_roots.iter().chain(&scope.recovered_roots).copied());
        let live: Vec<_> =
            live.iter().map(|sharing| (sharing.get_root(), sharing.get_sharing().clone())).collect();
        let copy_count = log
            .get_epochs()
            .iterate_epochs()
            .map(|(_, epoch)| count_copies(&epoch.committee))
            .fold(1, usize::max);
        self.is_sweeping = true;
        context.spawn_job(queue, move |store| {
            let files = EndorsementFile::list_files(store)?;
            let mut missing = None;
            if let Some(slice) = slice {
                let bundles = verify_bundles(store, &files, &live, &held_roots, slice, copy_count)?;
                if is_deletion_due {
                    delete_obsolete_bundles(store, &live, lacks_others || !bundles.is_empty())?;
                }
                missing = Some((slice, bundles));
            }
            Ok(CeremonyResult::BundlesSwept(SweptBundles { files, missing }))
        });
    }

    /// Downloads the missing bundles whose receivers claim no share. Returns whether any of those remains.
    pub fn fetch_missing(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        objects: &mut Objects,
        peers: &Peers,
    ) -> bool {
        let mut downloads = Vec::new();
        self.missing.retain(|bundle @ &MissingBundle { id, .. }| {
            let Some(epoch) = bundle.find_epoch(log) else { return false };
            if !bundle.is_needed(epoch, peers) || downloads.len() == MAX_DOWNLOAD_COUNT {
                return true;
            }
            if objects.request_in_background(context, id).is_none() {
                downloads.push(id);
                return true;
            }
            let copy_count = count_copies(&epoch.committee);
            context.spawn_job(JobQueue::Arithmetic, move |store| {
                restore_copies(store, id, &[], copy_count).map(drop)
            });
            false
        });
        let first_index = self.missing.iter().position(|bundle| downloads.contains(&bundle.id));
        if first_index.is_none() || context.now >= self.rotate_at {
            self.missing.rotate_left(first_index.map_or(0, |index| index + 1));
            self.rotate_at = context.now + ROTATION_INTERVAL;
        }
        first_index.is_some()
    }
}

/// Restores the copies of the bundles in `slice` of each sharing of `live` that is in `files` or `held_roots`, and
/// returns those that have no intact one.
fn verify_bundles(
    store: &dyn Store,
    files: &[EndorsementFile],
    live: &[(Hash, Arc<Sharing>)],
    held_roots: &[Hash],
    slice: Slice,
    copy_count: usize,
) -> io::Result<Vec<MissingBundle>> {
    let mut missing = Vec::new();
    for (root, sharing) in live {
        let files: Vec<_> = files.iter().filter(|file| file.root == *root).collect();
        let is_holder = !files.is_empty() || held_roots.contains(root);
        let indices = files
            .iter()
            .filter_map(|file| file.read_index(store).transpose())
            .collect::<io::Result<Vec<_>>>()?;
        let bundles = sharing.get_transcript().into_iter().flat_map(ObjectId::iterate_bundles);
        for (receiver, id) in bundles.filter(|(receiver, _)| slice.contains_receiver(*receiver)) {
            // K12: an intact index shows which parts this validator has skipped.
            let is_skipped = !indices.is_empty() && !indices.iter().any(|index| index.contains_object(&id));
            if is_holder && !is_skipped && !restore_copies(store, id, &indices, copy_count)? {
                missing.push(MissingBundle { root: *root, receiver, id });
            }
        }
    }
    Ok(missing)
}

/// Deletes the blobs of the bundles of sharings outside `live`. While a bundle `is_missing`, a common part may belong to
/// its download.
fn delete_obsolete_bundles(
    store: &dyn Store,
    live: &[(Hash, Arc<Sharing>)],
    is_missing: bool,
) -> io::Result<()> {
    let mut obsolete_names = BTreeSet::from_iter(store.list_blobs(BUNDLE_PREFIX)?);
    let transcripts = live.iter().filter_map(|(_, sharing)| sharing.get_transcript());
    for (_, id) in transcripts.flat_map(ObjectId::iterate_bundles) {
        let name = id.get_blob_name();
        obsolete_names.remove(&format_copy_name(&name));
        if obsolete_names.remove(&name)
            && let Some(file) = BundleFile::read_from(store, &name)?
        {
            obsolete_names.remove(&file.common_blob_name);
        }
    }
    obsolete_names.retain(|name| !is_missing || !is_common_name(name));
    obsolete_names.iter().try_for_each(|name| store.delete_blob(name))
}

/// Writes blobs until those and `files` have `copy_count` intact copies of the bundle `id`, which is 1 or 2. Returns
/// `false` if there is none to copy.
fn restore_copies(
    store: &dyn Store,
    id: ObjectId,
    files: &[EndorsementIndex],
    copy_count: usize,
) -> io::Result<bool> {
    let mut missing_count = copy_count;
    for file in files {
        missing_count -= usize::from(file.read_intact_object(store, &id)?.is_some());
        if missing_count == 0 {
            return Ok(true);
        }
    }
    let Some(bundle) = EncodedObject::read_from(store, id)? else { return Ok(false) };
    bundle.write_to(store)?;
    let copy_name = format_copy_name(&id.get_blob_name());
    if missing_count > 1 && read_intact_blob(store, &copy_name)?.is_none() {
        store.write_blob(&copy_name, &bundle.into_bytes())?;
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scrub_of_a_large_sharing_is_spread_over_its_interval() {
        let plans = [0, 2_000_000, 10_000_000, 58_000_000].map(divide_scrub);
        assert_eq!(
            plans.map(|(count, interval)| (count, interval.as_secs())),
            [(1, 20), (1, 20), (5, 4), (29, 4)]
        );
    }

    #[test]
    fn slice_replaces_only_its_own_missing_bundles() {
        let create_missing = |receiver| MissingBundle {
            root: Hash::ZERO,
            receiver,
            id: ObjectId::Bundle { ceremony_hash: Hash::ZERO, receiver, digest: Hash::ZERO },
        };
        let mut bundles = Bundles { missing: [3, 4].map(create_missing).into(), ..Bundles::default() };
        let missing = Some((Slice { index: 1, count: 3 }, vec![create_missing(7)]));
        bundles.handle_swept(SweptBundles { files: Vec::new(), missing });
        assert_eq!(Vec::from_iter(bundles.missing.iter().map(|bundle| bundle.receiver)), [3, 7]);
    }
}
