//! Errors that name the operation and the path.

use std::io;
use std::path::{Path, PathBuf};

/// A file cannot be accessed, or its content is invalid.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The operating system refused an operation.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        /// The operation, such as `read`.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// The content is not what the file must hold.
    #[error("{} is invalid: {reason}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// The violated rule.
        reason: String,
    },
}

impl FileError {
    /// Returns whether the file does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// Returns [`Self::Invalid`].
    pub fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }
}

impl From<FileError> for io::Error {
    fn from(error: FileError) -> Self {
        let kind = match &error {
            FileError::Invalid { .. } => io::ErrorKind::InvalidData,
            FileError::Io { cause, .. } => cause.kind(),
        };
        Self::new(kind, error)
    }
}

/// Adds the operation and path to an I/O error.
pub trait IoContext<T> {
    /// Converts the error into [`FileError::Io`].
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, FileError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, FileError> {
        self.map_err(|cause| FileError::Io { operation, path: path.to_owned(), cause })
    }
}

/// Converts a missing file into `None`.
pub fn allow_missing<T>(result: Result<T, FileError>) -> Result<Option<T>, FileError> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        other => other.map(Some),
    }
}
