//! Durable file access, with errors that name the path.
//!
//! A store takes a [`Disk`], so that it runs unchanged on a simulated [`FileSystem`]. The free functions are for the
//! operator's files, and use [`Disk::REAL`].

#[cfg(unix)]
mod damage;
mod disk;
mod disk_file;
mod error;
mod file_system;
mod lock;
mod monitor;
#[cfg(unix)]
mod origin;
mod real;
mod replacement;

use std::path::{Path, PathBuf};

#[cfg(unix)]
pub use damage::is_unreadable;
pub use disk::Disk;
pub use disk_file::{DiskFile, FSYNC_COUNT};
pub use error::{FileError, IoContext, allow_missing};
pub use file_system::{Creation, FileHandle, FileSystem, Metadata, OpenOptions, SyncScope, Task, Worker};
pub use lock::DirectoryLock;
pub use monitor::{get_access_duration, is_access_stalled, monitor_access};
#[cfg(unix)]
pub use origin::{compare_origin, update_origin};

/// The unit that a power loss during a write, or a bad sector, can destroy.
pub const BLOCK_SIZE: usize = 4096;

/// The suffix of a file that is still being written.
pub const TEMPORARY_SUFFIX: &str = ".tmp";

/// See [`Disk::path_exists`].
pub fn path_exists(path: &Path) -> Result<bool, FileError> {
    Disk::REAL.path_exists(path)
}

/// See [`Disk::create_secret_file`].
pub fn create_secret_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    Disk::REAL.create_secret_file(path, content)
}

/// See [`Disk::replace_file_for_owner`].
pub fn replace_file_for_owner(path: &Path, content: &[u8]) -> Result<(), FileError> {
    Disk::REAL.replace_file_for_owner(path, content)
}

/// See [`Disk::replace_file`].
pub fn replace_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    Disk::REAL.replace_file(path, content)
}

/// See [`Disk::replace_file_with_mode`].
pub fn replace_file_with_mode(path: &Path, parts: &[&[u8]], mode: u32) -> Result<(), FileError> {
    Disk::REAL.replace_file_with_mode(path, parts, mode)
}

/// See [`Disk::delete_file`].
pub fn delete_file(path: &Path) -> Result<(), FileError> {
    Disk::REAL.delete_file(path)
}

/// See [`Disk::create_directory`].
pub fn create_directory(path: &Path) -> Result<(), FileError> {
    Disk::REAL.create_directory(path)
}

/// See [`Disk::sync_ancestors`].
pub fn sync_ancestors(path: &Path) -> Result<(), FileError> {
    Disk::REAL.sync_ancestors(path)
}

/// See [`Disk::sync_parent_directory`].
pub fn sync_parent_directory(path: &Path) -> Result<(), FileError> {
    Disk::REAL.sync_parent_directory(path)
}

/// See [`Disk::sync_directory`].
pub fn sync_directory(directory: &Path) -> Result<(), FileError> {
    Disk::REAL.sync_directory(directory)
}

/// Returns the directory that contains `path`.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Returns `path` with `suffix` appended to its last component.
pub fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.to_owned();
    path.as_mut_os_string().push(suffix);
    path
}
