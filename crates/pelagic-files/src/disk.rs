//! The operations on paths. Each is monitored, and its error names the path.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::real::RealFileSystem;
use crate::{
    Creation, DiskFile, FileError, FileSystem, IoContext, Metadata, OpenOptions, SyncScope, Worker,
    allow_missing, get_parent_directory, monitor_access,
};

/// A shared handle to a [`FileSystem`].
#[derive(Clone)]
pub struct Disk(Option<Arc<dyn FileSystem>>);

impl Disk {
    /// The file system of the operating system.
    pub const REAL: Self = Self(None);

    /// Returns a handle to `file_system`.
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self(Some(file_system))
    }

    /// Opens `path`. The entry of a new file is not durable yet.
    pub fn open_file(&self, path: &Path, options: OpenOptions) -> Result<DiskFile, FileError> {
        let is_new = matches!(options.creation, Creation::Truncate | Creation::Exclusive);
        self.open_for_operation(if is_new { "create" } else { "open" }, path, options)
    }

    /// Opens `path` for reading. Its error is that of a read.
    pub fn open_for_reading(&self, path: &Path) -> Result<DiskFile, FileError> {
        self.open_for_operation("read", path, OpenOptions::READ)
    }

    /// Returns the content of `path`; see [`DiskFile::read_content`].
    pub fn read_file(&self, path: &Path, max_size: u64) -> Result<Vec<u8>, FileError> {
        self.open_for_reading(path)?.read_content(max_size)
    }

    /// Returns the metadata of `path`, unless it is missing.
    pub fn find_metadata(&self, path: &Path) -> Result<Option<Metadata>, FileError> {
        allow_missing(self.run_operation("stat", path, |file_system| file_system.read_metadata(path)))
    }

    /// Returns whether `path` exists. Unlike [`Path::exists`], it takes no other error for a missing file.
    pub fn path_exists(&self, path: &Path) -> Result<bool, FileError> {
        Ok(self.find_metadata(path)?.is_some())
    }

    /// Returns the names in `directory` that are UTF-8, in any order.
    pub fn list_directory(&self, directory: &Path) -> Result<Vec<String>, FileError> {
        let names =
            self.run_operation("list", directory, |file_system| file_system.list_directory(directory))?;
        Ok(names.into_iter().filter_map(|name| name.into_string().ok()).collect())
    }

    /// Renames `source`. A power loss may undo it.
    pub fn rename_file(&self, source: &Path, target: &Path) -> Result<(), FileError> {
        self.run_operation("rename", source, |file_system| file_system.rename_file(source, target))
    }

    /// Gives `source` the second name `target`. A power loss may undo it.
    pub fn link_file(&self, source: &Path, target: &Path) -> Result<(), FileError> {
        self.run_operation("link", target, |file_system| file_system.link_file(source, target))
    }

    /// Deletes `path` if it exists. It may reappear after a power loss.
    pub fn delete_file(&self, path: &Path) -> Result<(), FileError> {
        allow_missing(self.run_operation("delete", path, |file_system| file_system.remove_file(path)))
            .map(drop)
    }

    /// Creates the directory `path` and its ancestors if they are missing, and calls [`Self::sync_ancestors`].
    pub fn create_directory(&self, path: &Path) -> Result<(), FileError> {
        self.create_unsynced_directory(path)?;
        self.sync_ancestors(path)
    }

    /// Creates the directory `path` and its ancestors if they are missing. A power loss may undo it.
    pub fn create_unsynced_directory(&self, path: &Path) -> Result<(), FileError> {
        self.run_operation("create the directory", path, |file_system| file_system.create_directories(path))
    }

    /// Makes every directory entry that leads to `path` durable. An entry that exists may not be durable: its creator may
    /// have been killed before its sync, or may never sync.
    pub fn sync_ancestors(&self, path: &Path) -> Result<(), FileError> {
        let mut directories = BTreeSet::new();
        for ancestor in std::path::absolute(path).add_context("resolve", path)?.ancestors() {
            // A symbolic link has an entry of its own, besides those of its target.
            let target =
                self.run_operation("resolve", ancestor, |file_system| file_system.resolve_path(ancestor))?;
            let skipped_count = usize::from(directories.is_empty());
            directories.extend(target.ancestors().skip(skipped_count).map(Path::to_owned));
        }
        for directory in directories {
            match self.sync_directory(&directory) {
                // A file system that has no `fsync`, such as squashfs, has no pending entry either.
                Err(FileError::Io { cause, .. })
                    if matches!(cause.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) => {}
                // A directory that this user may only traverse cannot be opened.
                Err(FileError::Io { cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {
                    self.sync_file_system(path)?;
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Makes every change to the file system of `path` durable.
    pub fn sync_file_system(&self, path: &Path) -> Result<(), FileError> {
        self.open_file(path, OpenOptions::READ)?.sync_changes(SyncScope::FileSystem)
    }

    /// Makes the creation, renaming or removal of `path` durable.
    pub fn sync_parent_directory(&self, path: &Path) -> Result<(), FileError> {
        self.sync_directory(get_parent_directory(path))
    }

    /// Makes the entries of `directory` durable.
    pub fn sync_directory(&self, directory: &Path) -> Result<(), FileError> {
        self.open_file(directory, OpenOptions::READ)?.sync_all()
    }

    /// Starts the thread `name`, for syncs of `path`.
    pub fn start_worker(&self, name: &str, path: &Path) -> Result<Box<dyn Worker>, FileError> {
        self.get_file_system().start_worker(name).add_context("start a thread to sync", path)
    }

    /// Returns the monotonic clock by which a store measures its syncs.
    pub fn read_clock(&self) -> Duration {
        self.get_file_system().read_clock()
    }

    pub(crate) fn run_operation<T>(
        &self,
        operation: &'static str,
        path: &Path,
        access: impl FnOnce(&dyn FileSystem) -> io::Result<T>,
    ) -> Result<T, FileError> {
        monitor_access(|| access(self.get_file_system())).add_context(operation, path)
    }

    fn open_for_operation(
        &self,
        operation: &'static str,
        path: &Path,
        options: OpenOptions,
    ) -> Result<DiskFile, FileError> {
        let handle =
            self.run_operation(operation, path, |file_system| file_system.open_file(path, options))?;
        Ok(DiskFile::new(self, path, handle))
    }

    fn get_file_system(&self) -> &dyn FileSystem {
        self.0.as_deref().unwrap_or(&RealFileSystem)
    }
}
