//! Locks the history directory, and opens its files.

use std::path::{Path, PathBuf};

use pelagic_certificate::TrustAnchor;
use pelagic_files::{Creation, DirectoryLock, Disk, DiskFile, FileError, OpenOptions, allow_missing};

use crate::HistoryError;

/// Whether a history may change its files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    ReadOnly,
    ReadWrite,
}

/// The location of a history, and the chain to which its files belong.
pub(crate) struct Directory {
    pub(crate) disk: Disk,
    pub(crate) path: PathBuf,
    pub(crate) anchor: TrustAnchor,
}

impl Directory {
    pub(crate) fn new(disk: &Disk, path: &Path, anchor: &TrustAnchor) -> Self {
        Self { disk: disk.clone(), path: path.to_owned(), anchor: anchor.clone() }
    }

    /// Returns a handle that holds the exclusive lock until it is dropped.
    pub(crate) fn acquire_lock(&self) -> Result<DirectoryLock, HistoryError> {
        DirectoryLock::try_acquire(&self.disk, &self.path)?
            .ok_or_else(|| HistoryError::Locked { directory: self.path.clone() })
    }

    /// Returns the contents of the file `name`, unless it is missing.
    pub(crate) fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, FileError> {
        allow_missing(self.disk.read_file(&self.path.join(name), u64::MAX))
    }

    /// Durably replaces the file `name`.
    pub(crate) fn replace_file(&self, name: &str, contents: &[u8]) -> Result<(), FileError> {
        self.disk.replace_file(&self.path.join(name), contents)
    }

    /// Opens the file `name` with `access`. A writer creates it if it is missing.
    pub(crate) fn open_file(&self, name: &str, access: Access) -> Result<DiskFile, FileError> {
        let options = match access {
            Access::ReadOnly => OpenOptions::READ,
            Access::ReadWrite => OpenOptions { creation: Creation::IfMissing, ..OpenOptions::READ_WRITE },
        };
        self.disk.open_file(&self.path.join(name), options)
    }

    /// Opens or durably creates the file `name` for a tool that may run as root. It follows no symbolic link, and gives a new
    /// file to the owner of the directory, whose server could not open it otherwise.
    pub(crate) fn open_for_owner(&self, name: &str) -> Result<DiskFile, FileError> {
        let (path, options) =
            (self.path.join(name), OpenOptions { follows_link: false, ..OpenOptions::READ_WRITE });
        if let Some(file) = allow_missing(self.disk.open_file(&path, options))? {
            return Ok(file);
        }
        let file = self.disk.open_file(&path, OpenOptions { creation: Creation::Exclusive, ..options })?;
        file.assign_directory_owner().inspect_err(|_| drop(self.disk.delete_file(&path)))?;
        self.sync_entries()?;
        Ok(file)
    }

    /// Makes the creation of each file durable.
    pub(crate) fn sync_entries(&self) -> Result<(), FileError> {
        self.disk.sync_directory(&self.path)
    }
}
