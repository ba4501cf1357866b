//! The operations on an open file. Each is monitored, and its error names the path.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use zeroize::Zeroizing;

use crate::{Disk, FileError, FileHandle, IoContext, SyncScope, get_parent_directory, monitor_access};

/// The number of syncs in this process.
pub static FSYNC_COUNT: AtomicU64 = AtomicU64::new(0);

/// An open file or directory. Its clones share one descriptor.
#[derive(Clone)]
pub struct DiskFile(Arc<OpenFile>);

struct OpenFile {
    disk: Disk,
    path: PathBuf,
    handle: Box<dyn FileHandle>,
    /// The device and inode of `handle`, once a call has needed them.
    file_id: OnceLock<(u64, u64)>,
}

impl DiskFile {
    pub(crate) fn new(disk: &Disk, path: &Path, handle: Box<dyn FileHandle>) -> Self {
        Self(Arc::new(OpenFile {
            disk: disk.clone(),
            path: path.to_owned(),
            handle,
            file_id: OnceLock::new(),
        }))
    }

    /// Returns the path by which it was opened.
    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    /// Returns the disk on which it was opened.
    pub fn get_disk(&self) -> &Disk {
        &self.0.disk
    }

    /// Returns the size in bytes.
    pub fn read_size(&self) -> Result<u64, FileError> {
        Ok(self.run_operation("stat", |handle| handle.read_metadata())?.size)
    }

    /// Returns the whole content. A file of more than `max_size` bytes is invalid. It leaves no copy in freed memory.
    pub fn read_content(&self, max_size: u64) -> Result<Vec<u8>, FileError> {
        let size = self.read_size()?;
        if size > max_size {
            return Err(FileError::invalid(self.get_path(), format!("it is larger than {max_size} bytes")));
        }
        let mut content = Zeroizing::new(vec![0; size as usize]);
        self.read_exact_at(&mut content, 0)?;
        Ok(std::mem::take(&mut content))
    }

    /// Fills `buffer` from `offset`.
    pub fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<(), FileError> {
        while !buffer.is_empty() {
            let byte_count = self.run_operation("read", |handle| match handle.read_at(buffer, offset) {
                Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(0),
                result => result,
            })?;
            (buffer, offset) = (&mut buffer[byte_count..], offset + byte_count as u64);
        }
        Ok(())
    }

    /// Writes `content` at `offset`, without a sync.
    pub fn write_all_at(&self, content: &[u8], offset: u64) -> Result<(), FileError> {
        self.run_operation("write", |handle| handle.write_all_at(content, offset))
    }

    /// Truncates the file, or extends it with zeros.
    pub fn set_size(&self, size: u64) -> Result<(), FileError> {
        self.run_operation("resize", |handle| handle.set_size(size))
    }

    /// Turns `range`, which consists of whole blocks, into a hole.
    pub fn free_blocks(&self, range: Range<u64>) -> Result<(), FileError> {
        self.run_operation("punch a hole in", |handle| handle.free_blocks(range))
    }

    /// Makes the content and the size durable.
    pub fn sync_data(&self) -> Result<(), FileError> {
        self.sync_changes(SyncScope::Data)
    }

    /// Like [`Self::sync_data`], with the other metadata, or the entries of a directory.
    pub fn sync_all(&self) -> Result<(), FileError> {
        self.sync_changes(SyncScope::File)
    }

    /// Returns the lowest offset from `offset` that is not in a hole.
    pub fn find_data(&self, offset: u64) -> Result<Option<u64>, FileError> {
        self.run_operation("seek in", |handle| handle.find_data(offset))
    }

    /// Makes the next read of the whole blocks in `range` reach the disk, unless they are unsynced. An empty range extends
    /// to the end of the file.
    pub fn evict_cached_blocks(&self, range: Range<u64>) {
        self.0.handle.evict_cached_blocks(range);
    }

    /// Fails unless its path still names this file. Otherwise no later process would read what is synced to it.
    pub fn check_link(&self) -> Result<(), FileError> {
        let named_id = self.0.disk.find_metadata(self.get_path())?.map(|metadata| metadata.file_id);
        if named_id != Some(self.read_file_id()?) {
            let reason = "it was deleted or replaced while this process had it open";
            return Err(FileError::invalid(self.get_path(), reason));
        }
        Ok(())
    }

    /// Gives this file, which the caller has just created, to the owner of its directory.
    pub fn assign_directory_owner(&self) -> Result<(), FileError> {
        let directory = get_parent_directory(self.get_path());
        let owner_id = self
            .0
            .disk
            .run_operation("stat", directory, |file_system| file_system.read_metadata(directory))?
            .owner_id;
        if self.read_owner_id()? != owner_id {
            self.run_operation("change the owner of", |handle| handle.set_owner(owner_id))?;
        }
        Ok(())
    }

    fn read_file_id(&self) -> Result<(u64, u64), FileError> {
        if let Some(file_id) = self.0.file_id.get() {
            return Ok(*file_id);
        }
        let file_id = self.run_operation("stat", |handle| handle.read_metadata())?.file_id;
        Ok(*self.0.file_id.get_or_init(|| file_id))
    }

    pub(crate) fn read_owner_id(&self) -> Result<u32, FileError> {
        Ok(self.run_operation("stat", |handle| handle.read_metadata())?.owner_id)
    }

    pub(crate) fn sync_changes(&self, scope: SyncScope) -> Result<(), FileError> {
        FSYNC_COUNT.fetch_add(1, Ordering::Relaxed);
        self.run_operation("fsync", |handle| handle.sync_changes(scope))
    }

    pub(crate) fn get_handle(&self) -> &dyn FileHandle {
        &*self.0.handle
    }

    pub(crate) fn run_operation<T>(
        &self,
        operation: &'static str,
        access: impl FnOnce(&dyn FileHandle) -> io::Result<T>,
    ) -> Result<T, FileError> {
        monitor_access(|| access(self.get_handle())).add_context(operation, self.get_path())
    }
}

impl fmt::Debug for DiskFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_path().fmt(formatter)
    }
}
