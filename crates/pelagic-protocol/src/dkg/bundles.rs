//! Keeps the stored bundles of the live sharings intact, and deletes the others (R3).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::context::Context;
use crate::job::{CeremonyResult, JobQueue};
use crate::reconfiguration::ControlLog;
use crate::safety::Retention;
use crate::sync::Objects;
use crate::types::bundle_file::{BundleFile, write_bundles};
use crate::types::bytes::Hash;
use crate::types::endorsement_file::EndorsementFile;
use crate::types::identifiers::LogPosition;
use crate::types::object::{BUNDLE_PREFIX, ObjectId};
use crate::types::sharing::Sharing;
use crate::types::sharing_with_open::SharingWithOpen;
use crate::types::store::Store;

#[derive(Default)]
pub(super) struct Bundles {
    /// The head, the live sharings and whether the newest was final, at the last sweep.
    swept_state: Option<(LogPosition, Vec<Hash>, bool)>,
    /// Those that the last sweep found, and that are not known to be obsolete.
    files: Vec<EndorsementFile>,
    /// The stored bundles that are being fetched again, because absent receivers may need them.
    corrupt: Vec<ObjectId>,
}

impl Bundles {
    pub fn handle_swept(&mut self, files: Vec<EndorsementFile>, corrupt: Option<Vec<ObjectId>>) {
        self.files = files;
        if let Some(corrupt) = corrupt {
            self.corrupt = corrupt;
        }
    }

    /// `log` must have reached the signer's checkpoint, and `live` must have all its live sharings.
    pub fn advance_bundles(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        objects: &mut Objects,
        live: &[SharingWithOpen],
    ) {
        self.corrupt.retain(|id| objects.request_by_id(context, *id, None).is_none());
        let retention = Retention::new(log.get_epochs(), live);
        let is_obsolete = |file: &mut EndorsementFile| {
            retention.is_ceremony_obsolete(file.ceremony)
                || retention.is_sharing_obsolete(file.ceremony, file.root)
        };
        for file in self.files.extract_if(.., is_obsolete) {
            context.spawn_job(JobQueue::Arithmetic, move |store| store.delete_blob(&file.to_string()));
        }

        let is_newest_final = log.get_epochs().has_finalized(&log.get_current_epoch().get_newest_sharing());
        let state =
            Some((log.get_head(), live.iter().map(SharingWithOpen::get_root).collect(), is_newest_final));
        if self.swept_state == state || log.get_running().is_some() {
            return;
        }
        // Reading every bundle is expensive, so it happens once per start and per sharing.
        let is_verification_due = self.swept_state.is_none() || is_newest_final;
        self.swept_state = state;
        let live: Vec<_> =
            live.iter().map(|sharing| (sharing.get_root(), sharing.get_sharing().clone())).collect();
        context.spawn_job(JobQueue::Arithmetic, move |store| {
            let files = EndorsementFile::list_files(store)?;
            let corrupt = is_verification_due
                .then(|| sweep_bundles(store, &files, &live, is_newest_final))
                .transpose()?;
            Ok(CeremonyResult::BundlesSwept { files, corrupt })
        });
    }
}

/// Replaces each corrupt copy of a bundle of the `live` sharings, and returns the bundles that have no intact one. If
/// `is_newest_final`, which supersedes every earlier ceremony, it deletes the blobs of other bundles.
fn sweep_bundles(
    store: &dyn Store,
    files: &[EndorsementFile],
    live: &[(Hash, Arc<Sharing>)],
    is_newest_final: bool,
) -> io::Result<Vec<ObjectId>> {
    let stored = BTreeSet::from_iter(store.list_blobs(BUNDLE_PREFIX)?);
    let (mut needed, mut corrupt) = (BTreeSet::new(), Vec::new());
    for (root, sharing) in live {
        let entry = files.iter().find(|file| file.root == *root).map(|file| file.entry);
        let copies: Vec<_> = files.iter().copied().filter(|file| Some(file.entry) == entry).collect();
        for (_, id) in sharing.get_transcript().into_iter().flat_map(ObjectId::iterate_bundles) {
            let name = id.get_blob_name();
            let mut file = BundleFile::read_from(store, &name)?;
            if file.is_none() && (stored.contains(&name) || has_corrupt_copy(store, &copies, &id)?) {
                match EndorsementFile::find_object(store, &id)? {
                    Some(bundle) => write_bundles(store, [(name.clone(), bundle)])?,
                    None => corrupt.push(id),
                }
                file = BundleFile::read_from(store, &name)?;
            }
            if let Some(file) = file {
                needed.extend([name, file.common_blob_name]);
            }
        }
    }
    // A common part may belong to a bundle that is being fetched again.
    if is_newest_final && corrupt.is_empty() {
        stored.difference(&needed).try_for_each(|name| store.delete_blob(name))?;
    }
    Ok(corrupt)
}

fn has_corrupt_copy(store: &dyn Store, copies: &[EndorsementFile], id: &ObjectId) -> io::Result<bool> {
    for copy in copies {
        if copy.read_intact_object(store, id)?.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}
