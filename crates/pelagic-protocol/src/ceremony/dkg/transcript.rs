//! Archives the dealings of a sharing for `verify-transcript`.

use std::io;
use std::sync::Arc;

use pelagic_dkg::{Complaint, Dealing};
use pelagic_safety::CheckedCompletion;
use pelagic_types::bytes::encode_value;
use pelagic_types::completion::Completion;
use pelagic_types::identifiers::CeremonyId;
use pelagic_types::store::Store;

const ARCHIVE_PREFIX: &str = "transcript-";
const RETAINED_ARCHIVE_COUNT: usize = 4;

/// The dealings of a sharing with their completions, and accused ones with their complaints.
pub(crate) type Archive = (Vec<(Vec<u8>, Completion)>, Vec<(Vec<u8>, Complaint)>);

pub(crate) fn read_archive(store: &dyn Store, ceremony: CeremonyId) -> io::Result<Option<Archive>> {
    store
        .read_blob(&format!("{ARCHIVE_PREFIX}{ceremony}"))?
        .map(|encoded| borsh::from_slice(&encoded))
        .transpose()
}

/// Writes the [`Archive`] of a sharing whose dealings are `complete`.
pub(super) fn write_archive(
    store: &dyn Store,
    ceremony: CeremonyId,
    complete: &[CheckedCompletion],
    accused: &[(Arc<Dealing>, Complaint)],
) -> io::Result<()> {
    write_items(store, ceremony, &Vec::from_iter(complete.iter().map(CheckedCompletion::get_items)), accused)
}

/// Writes the [`Archive`] of an aggregate, in which each of the `dealings` has [`Completion::EMPTY`].
pub(super) fn write_aggregated_archive(
    store: &dyn Store,
    ceremony: CeremonyId,
    dealings: &[Arc<Dealing>],
) -> io::Result<()> {
    let completion = Completion::EMPTY;
    write_items(
        store,
        ceremony,
        &Vec::from_iter(dealings.iter().map(|dealing| (&**dealing, &completion))),
        &[],
    )
}

/// Writes an [`Archive`], with one encoded dealing in memory at a time, and deletes the oldest ones.
fn write_items(
    store: &dyn Store,
    ceremony: CeremonyId,
    complete: &[(&Dealing, &Completion)],
    accused: &[(Arc<Dealing>, Complaint)],
) -> io::Result<()> {
    let encode_length = |length: usize| [encode_value(&(length as u32))];
    let mut parts = encode_length(complete.len())
        .into_iter()
        .chain(complete.iter().map(|(dealing, completion)| encode_value(&(dealing.encode(), completion))))
        .chain(encode_length(accused.len()))
        .chain(accused.iter().map(|(dealing, complaint)| encode_value(&(dealing.encode(), complaint))));
    store.write_blob_parts(&format!("{ARCHIVE_PREFIX}{ceremony}"), &mut parts)?;
    let mut names = store.list_blobs(ARCHIVE_PREFIX)?;
    names.sort_unstable();
    names.iter().rev().skip(RETAINED_ARCHIVE_COUNT).try_for_each(|name| store.delete_blob(name))
}
