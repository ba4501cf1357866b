//! Storage errors.

use std::io;
use std::path::PathBuf;

/// Why a history operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum HistoryError {
    /// A system call failed, or an open file has lost its name.
    #[error(transparent)]
    File(#[from] pelagic_files::FileError),
    /// Several files that may hold the only copies of records are unreadable.
    #[error(
        "cannot read {path} and another synced-*.bin; start again once the disk is readable, or delete the \
         unreadable ones if the error is permanent"
    )]
    UnreadableSnapshots { path: PathBuf },
    /// Another process has the history open.
    #[error("history directory {directory} is in use by another process")]
    Locked { directory: PathBuf },
    /// The stored trust anchor is not the caller's.
    #[error("{path} differs from the given trust anchor: the history is of another chain, or corrupt")]
    AnchorMismatch { path: PathBuf },
    /// The directory holds a record file that this version cannot read.
    #[error("{path} is not a record file of history format version 1")]
    UnsupportedFormat { path: PathBuf },
    /// A height has no offset in the record file.
    #[error("height {height} is outside the range that the record file can address")]
    HeightOutOfRange { height: u64 },
    /// The history was opened only for reading.
    #[error("history directory {directory} was opened read-only")]
    ReadOnly { directory: PathBuf },
    /// An earlier `fsync` failed, so unsynced records may be lost.
    #[error("an earlier fsync in {directory} failed ({cause}); the history must be reopened")]
    SyncFailed { directory: PathBuf, cause: String },
    /// An error that no file of the history has caused.
    #[error(transparent)]
    Other(io::Error),
}

impl From<HistoryError> for io::Error {
    fn from(error: HistoryError) -> Self {
        Self::other(error)
    }
}

/// Undoes the conversion that [`pelagic_segment::SegmentStore`] requires.
impl From<io::Error> for HistoryError {
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Other)
    }
}
