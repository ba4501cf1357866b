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

/// A bundle of the sharing `root` that has no intact copy here.
struct MissingBundle {
    root: Hash,
    receiver: u16,
    id: ObjectId,
}

/// What a sweep has found on the disk.
pub(crate) struct SweptBundles {
    files: Vec<EndorsementFile>,
    /// `None` if the sweep has read no bundle.
    missing: Option<Vec<MissingBundle>>,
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
    /// The `recovered_roots` of the last finished sweep that has read the bundles.
    verified_roots: Vec<Hash>,
    recovery_deadline: Option<Duration>,
    swept_scope: Option<SweepScope>,
    is_sweeping: bool,
    verify_at: Duration,
    /// The sharings of which a sweep has found a file, which may be missing now.
    endorsed_roots: BTreeSet<Hash>,
    /// Those that the last sweep found, and that are not known to be obsolete.
    files: Vec<EndorsementFile>,
    missing: Vec<MissingBundle>,
    rotate_at: Duration,
}

/// Returns the time between two scrubs of the bundles of `live`, which bypass the page cache.
fn compute_scrub_interval(live: &[SharingWithOpen]) -> Duration {
    let transcripts = live.iter().filter_map(|sharing| sharing.get_sharing().get_transcript());
    let sizes = transcripts.map(|transcript| {
        let bundle_size =
            compute_bundle_size(Format::V2, transcript.dealings.len() / transcript.bundle_digests.len());
        ObjectId::iterate_bundles(transcript).count() * bundle_size
    });
    SCRUB_INTERVAL.max(Duration::from_secs(sizes.sum::<usize>() as u64) / MAX_SCRUB_RATE)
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
        if let Some(missing) = missing {
            self.missing = missing;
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
        let queue =
            if previous_scope.as_ref() == Some(&scope) { JobQueue::Storage } else { JobQueue::Arithmetic };
        let is_verification_due = is_scrub_due
            || scope.is_deletion_allowed
            || previous_scope.is_none_or(|previous| previous.recovered_roots != scope.recovered_roots);
        if is_verification_due {
            self.verify_at = context.now + compute_scrub_interval(live);
        }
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
            let missing = is_verification_due
                .then(|| {
                    sweep_bundles(store, &files, &live, &held_roots, scope.is_deletion_allowed, copy_count)
                })
                .transpose()?;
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

/// Restores the copies of the bundles of each sharing of `live` that is in `files` or `held_roots`, and returns the
/// bundles that have no intact one. If `is_deletion_allowed`, it deletes the blobs of the bundles of sharings outside `live`.
fn sweep_bundles(
    store: &dyn Store,
    files: &[EndorsementFile],
    live: &[(Hash, Arc<Sharing>)],
    held_roots: &[Hash],
    is_deletion_allowed: bool,
    copy_count: usize,
) -> io::Result<Vec<MissingBundle>> {
    let (mut obsolete_names, mut missing) =
        (BTreeSet::from_iter(store.list_blobs(BUNDLE_PREFIX)?), Vec::new());
    for (root, sharing) in live {
        let files: Vec<_> = files.iter().filter(|file| file.root == *root).collect();
        let is_holder = !files.is_empty() || held_roots.contains(root);
        let indices = files
            .iter()
            .filter_map(|file| file.read_index(store).transpose())
            .collect::<io::Result<Vec<_>>>()?;
        for (receiver, id) in sharing.get_transcript().into_iter().flat_map(ObjectId::iterate_bundles) {
            // K12: an intact index shows which parts this validator has skipped.
            let is_skipped = !indices.is_empty() && !indices.iter().any(|index| index.contains_object(&id));
            if is_holder && !is_skipped && !restore_copies(store, id, &indices, copy_count)? {
                missing.push(MissingBundle { root: *root, receiver, id });
            }
            let name = id.get_blob_name();
            obsolete_names.remove(&name);
            obsolete_names.remove(&format_copy_name(&name));
            if let Some(file) = BundleFile::read_from(store, &name)? {
                obsolete_names.remove(&file.common_blob_name);
            }
        }
    }
    // A common part may belong to a bundle that is being downloaded.
    obsolete_names.retain(|name| is_deletion_allowed && (missing.is_empty() || !is_common_name(name)));
    obsolete_names.iter().try_for_each(|name| store.delete_blob(name))?;
    Ok(missing)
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
