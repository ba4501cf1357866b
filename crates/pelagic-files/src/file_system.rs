//! The system calls that the stores use, so that a test can replace them.
//!
//! # Durability
//! A store relies on no more than these rules:
//! - F1: a file's content and size are durable once a later sync of that file has succeeded.
//! - F2: a directory entry's creation, renaming or removal is durable once a later sync of that directory has succeeded.
//! - F3: a power loss keeps any subset of the other changes, and can destroy each block that has an unsynced write.
//!   A rename within a directory is atomic.
//! - F4: after a failed sync, the unsynced writes may stay readable and never become durable. Each handle that was open
//!   reports that failure once.

use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::FileError;

/// A tree of files and directories. Stores use it through [`crate::Disk`].
pub trait FileSystem: Send + Sync {
    /// Opens a file or, without write access, a directory.
    fn open_file(&self, path: &Path, options: OpenOptions) -> io::Result<Box<dyn FileHandle>>;
    /// Calls `stat`.
    fn read_metadata(&self, path: &Path) -> io::Result<Metadata>;
    /// Returns the names in `directory`, in any order.
    fn list_directory(&self, directory: &Path) -> io::Result<Vec<OsString>>;
    /// Returns the absolute path of an existing `path`, without symbolic links.
    fn resolve_path(&self, path: &Path) -> io::Result<PathBuf>;
    /// Creates the directory `path` and its ancestors, if they are missing.
    fn create_directories(&self, path: &Path) -> io::Result<()>;
    /// Calls `rename`.
    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()>;
    /// Gives `source` the second name `target`.
    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()>;
    /// Calls `unlink`.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Starts a thread with the caller's priority, which ends when the result is dropped.
    fn start_worker(&self, name: &str) -> io::Result<Box<dyn Worker>>;
    /// Returns the monotonic clock by which a store measures its syncs.
    fn read_clock(&self) -> Duration;
}

/// An open file or directory. Stores use it through [`crate::DiskFile`].
pub trait FileHandle: Send + Sync {
    /// Calls `pread` once.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Writes all of `content`. After an error, any part of it may have been written.
    fn write_all_at(&self, content: &[u8], offset: u64) -> io::Result<()>;
    /// Calls `ftruncate`.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Turns the whole blocks of `range` into a hole. A power loss may undo it.
    fn free_blocks(&self, range: Range<u64>) -> io::Result<()>;
    /// Makes `scope` durable.
    fn sync_changes(&self, scope: SyncScope) -> io::Result<()>;
    /// Calls `fstat`.
    fn read_metadata(&self) -> io::Result<Metadata>;
    /// Returns the lowest offset from `offset` that is not in a hole.
    fn find_data(&self, offset: u64) -> io::Result<Option<u64>>;
    /// Drops the synced whole blocks of `range` from the page cache, and starts to write the others. An empty range
    /// extends to the end of the file.
    fn evict_cached_blocks(&self, range: Range<u64>);
    /// Calls `fchown`.
    fn set_owner(&self, owner_id: u32) -> io::Result<()>;
    /// Takes the exclusive lock. Returns `false` if another handle has it.
    fn try_lock(&self) -> io::Result<bool>;
    /// Releases the lock.
    fn unlock(&self);
}

/// File accesses that run beside those of another thread.
pub type Task = Box<dyn FnOnce() -> Result<(), FileError> + Send>;

/// A thread that lets two syncs share the disk's round trip.
pub trait Worker: Send {
    /// Starts `task`. Its effects have no order with those of the caller until [`Self::await_result`].
    fn submit_task(&self, task: Task);
    /// Returns the result of the submitted task.
    fn await_result(&self) -> Result<(), FileError>;
}

impl dyn Worker {
    /// Runs `background` on this worker while the caller runs `foreground`, and waits for both.
    pub fn run_concurrently<E: From<FileError>>(
        &self,
        background: impl FnOnce() -> Result<(), FileError> + Send + 'static,
        foreground: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        self.submit_task(Box::new(background));
        foreground().and(self.await_result().map_err(E::from))
    }
}

/// What a sync makes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncScope {
    /// `fdatasync`: a file's content and size.
    Data,
    /// `fsync`: also its other metadata, or a directory's entries.
    File,
    /// `syncfs`: every file and directory.
    FileSystem,
}

/// The result of `stat`.
#[derive(Clone, Copy, Debug)]
pub struct Metadata {
    /// The size in bytes.
    pub size: u64,
    /// The device and inode numbers.
    pub file_id: (u64, u64),
    /// The user ID of the owner.
    pub owner_id: u32,
    /// Whether it is a directory.
    pub is_directory: bool,
}

/// What an `open` does if the file is missing, or exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Creation {
    /// A missing file is an error.
    Never,
    /// A missing file is created.
    IfMissing,
    /// A missing file is created, and an existing one is truncated.
    Truncate,
    /// An existing file is an error.
    Exclusive,
}

/// The arguments of `open`.
#[derive(Clone, Copy, Debug)]
pub struct OpenOptions {
    /// Whether the handle can read.
    pub is_readable: bool,
    /// Whether the handle can write.
    pub is_writable: bool,
    /// Anything but [`Creation::Never`] requires `is_writable`.
    pub creation: Creation,
    /// The permission bits of a new file, before the umask.
    pub mode: u32,
    /// `O_DIRECT`: accesses bypass the page cache, and must be aligned to [`crate::BLOCK_SIZE`].
    pub is_direct: bool,
    /// Whether the last component may be a symbolic link.
    pub follows_link: bool,
}

impl OpenOptions {
    /// Reads an existing file.
    pub const READ: Self = Self {
        is_readable: true,
        is_writable: false,
        creation: Creation::Never,
        mode: 0o666,
        is_direct: false,
        follows_link: true,
    };
    /// Writes an existing file.
    pub const WRITE: Self = Self { is_readable: false, is_writable: true, ..Self::READ };
    /// Reads and writes an existing file.
    pub const READ_WRITE: Self = Self { is_writable: true, ..Self::READ };
}
