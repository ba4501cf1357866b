//! The exclusive lock of a directory.

use std::path::Path;

use crate::{Disk, DiskFile, FileError, OpenOptions};

/// Holds the lock until it is dropped.
pub struct DirectoryLock(DiskFile);

impl DirectoryLock {
    /// Returns `None` if `directory` is locked already.
    pub fn try_acquire(disk: &Disk, directory: &Path) -> Result<Option<Self>, FileError> {
        Self::lock_file(disk.open_file(directory, OpenOptions::READ)?)
    }

    /// Returns the open directory.
    pub fn get_file(&self) -> &DiskFile {
        &self.0
    }

    pub(crate) fn lock_file(file: DiskFile) -> Result<Option<Self>, FileError> {
        Ok(file.run_operation("lock", |handle| handle.try_lock())?.then(|| Self(file)))
    }
}

impl Drop for DirectoryLock {
    /// Closing does not suffice: a child that another thread is spawning has a copy of the descriptor until its `exec`.
    fn drop(&mut self) {
        self.0.get_handle().unlock();
    }
}
