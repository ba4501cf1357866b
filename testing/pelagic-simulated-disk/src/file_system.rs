//! The system calls of a [`SimulatedDisk`].

use std::cell::Cell;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use pelagic_files::{
    BLOCK_SIZE, Creation, FileError, FileHandle, FileSystem, Metadata, OpenOptions, SyncScope, Task, Worker,
};
use rustix::io::Errno;

use crate::disk::State;
use crate::tree::{Inode, InodeId};
use crate::{Operation, OperationKind, SimulatedDisk};

impl SimulatedDisk {
    fn call_interceptor(&self, operation: &Operation) -> io::Result<()> {
        let state = self.0.lock();
        let interceptors = [state.interceptor.clone(), state.failure_injector.clone()];
        drop(state);
        interceptors.into_iter().flatten().try_for_each(|interceptor| interceptor(operation))
    }

    /// Runs `change` unless the interceptor fails it, and records a crash point.
    fn apply_change<T>(
        &self,
        kind: OperationKind,
        path: &Path,
        change: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        self.call_interceptor(&Operation { kind, path, range: 0..0 })?;
        let mut state = self.0.lock();
        let result = change(&mut state)?;
        state.record_crash_point(|| format!("{kind:?} {}", path.display()));
        Ok(result)
    }

    fn resolve_inode(&self, path: &Path) -> io::Result<InodeId> {
        self.0.lock().tree.resolve_path(path)
    }
}

impl FileSystem for SimulatedDisk {
    fn open_file(&self, path: &Path, options: OpenOptions) -> io::Result<Box<dyn FileHandle>> {
        let inode_id = match (self.resolve_inode(path), options.creation) {
            (Ok(_), Creation::Exclusive) => return Err(Errno::EXIST.into()),
            (Ok(inode_id), Creation::Truncate) => {
                self.apply_change(OperationKind::Resize, path, |state| {
                    state.tree.get_file_mut(inode_id).map(|file| file.set_size(0)).map(|()| inode_id)
                })?
            }
            (Err(error), creation) if error.kind() == ErrorKind::NotFound && creation != Creation::Never => {
                self.apply_change(OperationKind::Create, path, |state| {
                    state.tree.create_inode(path, Inode::File(Default::default()))
                })?
            }
            (result, _) => result?,
        };
        let failure_count = self.0.lock().sync_failure_counts.get(&inode_id).copied().unwrap_or(0);
        Ok(Box::new(Handle {
            disk: self.clone(),
            path: path.to_owned(),
            inode_id,
            options,
            reported_failure_count: failure_count.into(),
            holds_lock: false.into(),
        }))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<Metadata> {
        let tree = &self.0.lock().tree;
        Ok(tree.get_metadata(tree.resolve_path(path)?))
    }

    /// The order is that of creation, since temporary names differ between runs.
    fn list_directory(&self, directory: &Path) -> io::Result<Vec<OsString>> {
        let tree = &self.0.lock().tree;
        let mut entries = Vec::from_iter(&tree.get_directory(tree.resolve_path(directory)?)?.entries);
        entries.sort_by_key(|(_, inode_id)| **inode_id);
        Ok(entries.into_iter().map(|(name, _)| name.clone()).collect())
    }

    fn resolve_path(&self, path: &Path) -> io::Result<PathBuf> {
        self.resolve_inode(path).map(|_| path.components().collect())
    }

    fn create_directories(&self, path: &Path) -> io::Result<()> {
        if let Ok(metadata) = self.read_metadata(path) {
            return if metadata.is_directory { Ok(()) } else { Err(Errno::EXIST.into()) };
        }
        self.create_directories(path.parent().expect("the root exists"))?;
        self.apply_change(OperationKind::Create, path, |state| {
            state.tree.create_inode(path, Inode::Directory(Default::default())).map(drop)
        })
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let inode_id = self.resolve_inode(source)?;
        self.apply_change(OperationKind::Rename, target, |state| {
            state.tree.change_entries(inode_id, Some(source), Some(target))
        })
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let inode_id = self.resolve_inode(source)?;
        if self.resolve_inode(target).is_ok() {
            return Err(Errno::EXIST.into());
        }
        self.apply_change(OperationKind::Link, target, |state| {
            state.tree.change_entries(inode_id, None, Some(target))
        })
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let inode_id = self.resolve_inode(path)?;
        self.apply_change(OperationKind::Remove, path, |state| {
            state.tree.get_file(inode_id)?;
            state.tree.change_entries(inode_id, Some(path), None)
        })
    }

    fn start_worker(&self, _name: &str) -> io::Result<Box<dyn Worker>> {
        Ok(Box::new(InlineWorker {
            is_nested: Cell::new(false),
            disk: self.clone(),
            result: Cell::new(None),
        }))
    }

    fn read_clock(&self) -> Duration {
        self.0.lock().clock
    }
}

struct Handle {
    disk: SimulatedDisk,
    path: PathBuf,
    inode_id: InodeId,
    options: OpenOptions,
    /// How many failed syncs of the file preceded the opening, or were reported to this handle.
    reported_failure_count: AtomicU64,
    holds_lock: AtomicBool,
}

impl Handle {
    /// Returns the operation on `buffer` at `offset`, or the error for arguments that the options forbid.
    fn check_access(&self, kind: OperationKind, buffer: &[u8], offset: u64) -> io::Result<Operation<'_>> {
        let OpenOptions { is_readable, is_writable, is_direct, .. } = self.options;
        if !if kind == OperationKind::Read { is_readable } else { is_writable } {
            return Err(Errno::BADF.into());
        }
        if is_direct && !(buffer.as_ptr().addr() | buffer.len() | offset as usize).is_multiple_of(BLOCK_SIZE)
        {
            return Err(Errno::INVAL.into());
        }
        Ok(Operation { kind, path: &self.path, range: offset..offset + buffer.len() as u64 })
    }

    /// Completes a deferred sync of this file, so that it does not cover the next change.
    fn complete_deferred_sync(&self, state: &mut State) {
        if let Some(inode_ids) = state.deferred_syncs.get_mut(&thread::current().id())
            && inode_ids.extract_if(.., |inode_id| *inode_id == self.inode_id).count() > 0
        {
            state.tree.sync_inode(self.inode_id);
        }
    }
}

impl FileHandle for Handle {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.disk.call_interceptor(&self.check_access(OperationKind::Read, buffer, offset)?)?;
        self.disk.0.lock().tree.get_file(self.inode_id)?.read_at(buffer, offset)
    }

    fn write_all_at(&self, content: &[u8], offset: u64) -> io::Result<()> {
        let operation = self.check_access(OperationKind::Write, content, offset)?;
        let result = self.disk.call_interceptor(&operation);
        let mut state = self.disk.0.lock();
        let size = match &result {
            Ok(()) => content.len(),
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                let end_offset = state.rng.u64(operation.range.start..=operation.range.end);
                (end_offset - end_offset % BLOCK_SIZE as u64).saturating_sub(offset) as usize
            }
            Err(_) => 0,
        };
        self.complete_deferred_sync(&mut state);
        let file = state.tree.get_file_mut(self.inode_id)?;
        let result = result.and(file.write_at(&content[..size], offset, self.options.is_direct));
        state.record_crash_point(|| format!("Write {:?} of {}", operation.range, self.path.display()));
        result
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.disk.apply_change(OperationKind::Resize, &self.path, |state| {
            self.complete_deferred_sync(state);
            state.tree.get_file_mut(self.inode_id).map(|file| file.set_size(size))
        })
    }

    /// The blocks read as zeros, and a power loss treats them like any other write.
    fn free_blocks(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        let size = self.read_metadata()?.size;
        let end = range.end.min(size - size % pelagic_files::BLOCK_SIZE as u64).max(range.start);
        self.write_all_at(&vec![0; (end - range.start) as usize], range.start)
    }

    fn sync_changes(&self, scope: SyncScope) -> io::Result<()> {
        let result = self.disk.call_interceptor(&Operation {
            kind: OperationKind::Sync,
            path: &self.path,
            range: 0..0,
        });
        let state = &mut *self.disk.0.lock();
        let failure_count = state.sync_failure_counts.entry(self.inode_id).or_default();
        if result.is_err()
            && let Ok(file) = state.tree.get_file_mut(self.inode_id)
        {
            file.fail_sync(&mut state.rng);
            *failure_count += 1;
        }
        if self.reported_failure_count.swap(*failure_count, Ordering::Relaxed) != *failure_count {
            return result.and(Err(Errno::IO.into()));
        }
        result?;
        if scope == SyncScope::FileSystem {
            state.tree.sync_inodes();
        } else if let Some(inode_ids) = state.deferred_syncs.get_mut(&thread::current().id()) {
            inode_ids.push(self.inode_id);
            return Ok(());
        }
        state.clock += state.sync_duration;
        if state.tree.sync_inode(self.inode_id) {
            state.record_crash_point(|| format!("Sync {}", self.path.display()));
        }
        Ok(())
    }

    fn read_metadata(&self) -> io::Result<Metadata> {
        Ok(self.disk.0.lock().tree.get_metadata(self.inode_id))
    }

    fn find_data(&self, offset: u64) -> io::Result<Option<u64>> {
        Ok(self.disk.0.lock().tree.get_file(self.inode_id)?.find_data(offset))
    }

    fn evict_cached_blocks(&self, range: Range<u64>) {
        let tree = &mut self.disk.0.lock().tree;
        if tree.get_file(self.inode_id).is_ok_and(|file| file.has_lost_writes()) {
            let end_offset = if range.is_empty() { u64::MAX } else { range.end };
            let indices = range.start.div_ceil(BLOCK_SIZE as u64)..end_offset / BLOCK_SIZE as u64;
            tree.get_file_mut(self.inode_id).expect("it is a file").evict_blocks(indices);
        }
    }

    fn set_owner(&self, _owner_id: u32) -> io::Result<()> {
        Ok(())
    }

    fn try_lock(&self) -> io::Result<bool> {
        let is_acquired = self.disk.0.lock().locked_inodes.insert(self.inode_id);
        Ok(self.holds_lock.fetch_or(is_acquired, Ordering::Relaxed) || is_acquired)
    }

    fn unlock(&self) {
        if self.holds_lock.swap(false, Ordering::Relaxed) {
            self.disk.0.lock().locked_inodes.remove(&self.inode_id);
        }
    }
}

struct InlineWorker {
    /// Whether its task runs beside that of another worker, whose end then completes the syncs of both.
    is_nested: Cell<bool>,
    disk: SimulatedDisk,
    result: Cell<Option<Result<(), FileError>>>,
}

impl Worker for InlineWorker {
    fn submit_task(&self, task: Task) {
        let mut state = self.disk.0.lock();
        self.is_nested.set(state.deferred_syncs.contains_key(&thread::current().id()));
        state.deferred_syncs.entry(thread::current().id()).or_default();
        drop(state);
        self.result.set(Some(task()));
    }

    fn await_result(&self) -> Result<(), FileError> {
        if self.is_nested.get() {
            return self.result.take().expect("a task was submitted");
        }
        let state = &mut *self.disk.0.lock();
        for inode_id in state.deferred_syncs.remove(&thread::current().id()).expect("a task was submitted") {
            state.tree.sync_inode(inode_id);
        }
        state.clock += state.sync_duration;
        state.record_crash_point(|| "concurrent syncs".into());
        self.result.take().expect("a task was submitted")
    }
}
