//! Creates and locks the history directory, and binds it to one trust anchor.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;

use pelagic_certificate::TrustAnchor;
use pelagic_files::{create_directory, replace_file};

use crate::HistoryError;
use crate::error::IoContext;

const ANCHOR_FILE_NAME: &str = "anchor.json";

/// Returns a handle to `directory` that holds its exclusive lock until dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<File, HistoryError> {
    create_directory(directory)?;
    let handle = File::open(directory).add_context("open", directory)?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(HistoryError::Locked { directory: directory.to_owned() }),
        Err(TryLockError::Error(error)) => Err(error).add_context("lock", directory),
    }
}

/// Records `anchor` in a new directory, or checks it against the one recorded.
pub(crate) fn bind_anchor(directory: &Path, anchor: &TrustAnchor) -> Result<(), HistoryError> {
    let path = directory.join(ANCHOR_FILE_NAME);
    match fs::read(&path) {
        Ok(contents) if contents == anchor.to_json().as_bytes() => Ok(()),
        Ok(_) => Err(HistoryError::AnchorMismatch { path }),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Ok(replace_file(&path, anchor.to_json().as_bytes())?)
        }
        Err(error) => Err(error).add_context("read", &path),
    }
}

/// Makes the entries of `directory`, and its own entry in its parent, durable.
pub(crate) fn sync_directory(directory: &Path) -> Result<(), HistoryError> {
    for path in [directory, &directory.join("..")] {
        File::open(path).and_then(|handle| handle.sync_all()).add_context("fsync", path)?;
    }
    Ok(())
}
