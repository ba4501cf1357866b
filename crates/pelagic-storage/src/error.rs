//! Why a data directory cannot be used.

use std::io;
use std::path::PathBuf;

use pelagic_files::FileError;
use pelagic_history::HistoryError;

use crate::Fence;

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StorageError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    History(#[from] HistoryError),
    #[error("storage failed: {0}")]
    Store(io::Error),
    #[error("data_directory {} is in use by another process", path.display())]
    Locked { path: PathBuf },
    #[error("data_directory {} is fenced: {}", path.display(), fence.describe_state())]
    Fenced { path: PathBuf, fence: Fence },
    #[error("{} is not a validator's data directory: it has no format.json", path.display())]
    NotDataDirectory { path: PathBuf },
    #[error("data_directory {} was created with another {source_name}", path.display())]
    ForeignDirectory { path: PathBuf, source_name: &'static str },
    #[error("{} is corrupt, or data_directory {} was created with another {source_name}", file.display(), path.display())]
    CorruptOrForeign { file: PathBuf, path: PathBuf, source_name: &'static str },
}
