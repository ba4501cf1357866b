//! Archives the dealings of a sharing for `verify-transcript`.

use std::io;
use std::sync::Arc;

use pelagic_dkg::{Complaint, Dealing};
use pelagic_types::bytes::encode_value;
use pelagic_types::completion::Completion;
use pelagic_types::identifiers::CeremonyId;
use pelagic_types::store::Store;

use super::board::Evidence;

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

pub(super) fn has_archive(store: &dyn Store, ceremony: CeremonyId) -> io::Result<bool> {
    Ok(store.list_blobs(ARCHIVE_PREFIX)?.contains(&format!("{ARCHIVE_PREFIX}{ceremony}")))
}

/// Writes the [`Archive`] of `evidence`, with one encoded dealing in memory at a time, and deletes the oldest ones. A
/// dealing of an aggregate or of a skipped part has [`Completion::EMPTY`], as does one whose stored completion is damaged.
pub(super) fn write_archive(store: &dyn Store, ceremony: CeremonyId, evidence: &Evidence) -> io::Result<()> {
    let Evidence { dealings, complete, accused } = evidence;
    let encode_length = |length: usize| [encode_value(&(length as u32))];
    let encode_dealing = |dealing: &Arc<Dealing>| {
        let checked = complete.iter().find(|checked| checked.get_name().dealer == dealing.get_dealer());
        let completion = checked.and_then(|checked| checked.load_completion(store).ok()?);
        encode_value(&(dealing.encode(), completion.as_deref().unwrap_or(&Completion::EMPTY)))
    };
    let mut parts = encode_length(dealings.len())
        .into_iter()
        .chain(dealings.iter().map(encode_dealing))
        .chain(encode_length(accused.len()))
        .chain(accused.iter().map(|(dealing, complaint)| encode_value(&(dealing.encode(), complaint))));
    store.write_blob_parts(&format!("{ARCHIVE_PREFIX}{ceremony}"), &mut parts)?;
    let mut names = store.list_blobs(ARCHIVE_PREFIX)?;
    names.sort_unstable();
    names.iter().rev().skip(RETAINED_ARCHIVE_COUNT).try_for_each(|name| store.delete_blob(name))
}
