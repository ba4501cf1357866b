//! Locks the history directory, and binds it to one trust anchor.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;

use pelagic_certificate::TrustAnchor;
use pelagic_files::{is_unreadable, replace_file};

use crate::HistoryError;
use crate::error::IoContext;
use crate::records::RecordFile;

const ANCHOR_FILE_NAME: &str = "anchor.json";

/// Whether a history may change its files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    ReadOnly,
    ReadWrite,
}

/// Returns a handle to `directory` that holds its exclusive lock until dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<File, HistoryError> {
    let handle = File::open(directory).add_context("open", directory)?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(HistoryError::Locked { directory: directory.to_owned() }),
        Err(TryLockError::Error(error)) => Err(error).add_context("lock", directory),
    }
}

/// Checks `anchor` against the one recorded, and records it if that is missing or corrupt.
pub(crate) fn bind_anchor(
    directory: &Path,
    anchor: &TrustAnchor,
    records: Option<&RecordFile>,
    access: Access,
) -> Result<(), HistoryError> {
    let (path, expected) = (directory.join(ANCHOR_FILE_NAME), anchor.to_json());
    if let Some(contents) = read_file(&path)? {
        if contents == expected.as_bytes() {
            return Ok(());
        }
        // The checksum of a record covers its anchor.
        let is_corrupt = match records {
            Some(records) => records.has_valid_tail()?,
            None => TrustAnchor::parse(&contents).is_err(),
        };
        if !is_corrupt {
            return Err(HistoryError::AnchorMismatch { path });
        }
        tracing::warn!(path = %path.display(), "the history's copy of the trust anchor is corrupt");
    }
    if access == Access::ReadWrite {
        replace_file(&path, expected.as_bytes())?;
    }
    Ok(())
}

/// Returns the contents of `path`, unless it is missing. Those of an unreadable file are empty.
pub(crate) fn read_file(path: &Path) -> Result<Option<Vec<u8>>, HistoryError> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if is_unreadable(&error) => Ok(Some(Vec::new())),
        result => result.map(Some).add_context("read", path),
    }
}

/// Opens `path` with `access`. A writer creates it if it is missing.
pub(crate) fn open_file(path: &Path, access: Access) -> Result<File, HistoryError> {
    let is_writable = access == Access::ReadWrite;
    File::options()
        .read(true)
        .write(is_writable)
        .create(is_writable)
        .truncate(false)
        .open(path)
        .add_context("open", path)
}
