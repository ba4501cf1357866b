//! The two copies of the trust anchor in a data directory: its own, and that of its history.

use std::path::{Path, PathBuf};

use pelagic_certificate::TrustAnchor;
use pelagic_history::History;
use zeroize::Zeroizing;

use crate::HISTORY_DIRECTORY;
use crate::StorageError;
use crate::files::{Disk, FileError, allow_missing, encode_anchor, read_stored_text};

const ANCHOR_FILE: &str = "anchor.json";

/// Returns the first anchor that a history of `directories` confirms, among their copies and `fallback_anchor`. If none
/// is confirmed, it returns the first that is well-formed.
pub fn select_anchor(
    directories: &[impl AsRef<Path>],
    fallback_anchor: Option<&TrustAnchor>,
) -> Result<Option<TrustAnchor>, FileError> {
    select_anchor_on(&Disk::REAL, directories, fallback_anchor)
}

/// Like [`select_anchor`], on `disk`.
pub(crate) fn select_anchor_on(
    disk: &Disk,
    directories: &[impl AsRef<Path>],
    fallback_anchor: Option<&TrustAnchor>,
) -> Result<Option<TrustAnchor>, FileError> {
    let mut anchors = Vec::new();
    for directory in directories {
        // A history without records opens only with its own copy.
        anchors.extend(read_copies(disk, directory.as_ref())?.into_iter().rev().flatten());
    }
    anchors.extend(fallback_anchor.cloned());
    let is_confirmed = |anchor: &&TrustAnchor| {
        directories.iter().any(|directory| {
            // Opening the history reports an error.
            History::confirms_anchor(disk, &directory.as_ref().join(HISTORY_DIRECTORY), anchor)
                .unwrap_or(false)
        })
    };
    Ok(anchors.iter().find(is_confirmed).or(anchors.first()).cloned())
}

/// Returns whether the history of `directory` has its copy or a record file.
pub(crate) fn has_history(disk: &Disk, directory: &Path) -> Result<bool, StorageError> {
    let path = directory.join(HISTORY_DIRECTORY);
    Ok(disk.path_exists(&path)?
        && (disk.path_exists(&path.join(ANCHOR_FILE))? || History::has_records(disk, &path)?))
}

/// Opens the history of `directory` with `anchor`, and replaces each copy that is missing or corrupt.
pub(crate) fn open_history(
    disk: &Disk,
    directory: &Path,
    anchor: &TrustAnchor,
) -> Result<History, StorageError> {
    let ([own, other], [file, _]) = (read_copies(disk, directory)?, locate_copies(directory));
    if own.as_ref().is_some_and(|own| own != anchor) {
        let (path, source_name) = (directory.to_owned(), "anchor_file");
        if own == other {
            return Err(StorageError::ForeignDirectory { path, source_name });
        } else if other.as_ref() != Some(anchor) {
            return Err(StorageError::CorruptOrForeign { file, path, source_name });
        }
        tracing::warn!(path = %file.display(), "replacing a corrupt copy of the trust anchor");
    }
    let history = History::open_on(disk, &directory.join(HISTORY_DIRECTORY), anchor)?;
    if own.as_ref() != Some(anchor) {
        disk.replace_file(&file, &encode_anchor(anchor))?;
    }
    Ok(history)
}

fn locate_copies(directory: &Path) -> [PathBuf; 2] {
    [directory.join(ANCHOR_FILE), directory.join(HISTORY_DIRECTORY).join(ANCHOR_FILE)]
}

/// Returns `None` for a copy that is missing or malformed.
fn read_copies(disk: &Disk, directory: &Path) -> Result<[Option<TrustAnchor>; 2], FileError> {
    let [own, other] = locate_copies(directory).map(|path| {
        let parse_text = |text: Zeroizing<String>| {
            TrustAnchor::parse(text.as_bytes()).map_err(|error| FileError::invalid(&path, error))
        };
        match allow_missing(read_stored_text(disk, &path).and_then(parse_text)) {
            Err(error @ FileError::Invalid { .. }) => {
                tracing::warn!(%error, "ignoring a corrupt copy of the trust anchor");
                Ok(None)
            }
            result => result,
        }
    });
    Ok([own?, other?])
}
