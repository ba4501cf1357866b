//! The files `journal-copy-0` and `journal-copy-1`. Each holds an end position in its first block, and then a commit's copy.
//!
//! Commits alternate between them. A commit syncs its copy in one file, while the caller syncs the journal itself, and
//! then writes its end position to the other file, and syncs that too. On a slow disk, two syncs in sequence would make
//! finality fall behind, so the caller runs that [`PositionSync`] beside the next commit.
//!
//! `journal-end` repeats the newest position through the page cache, and is never synced. It is the only one that the
//! first builds of data directory version 4 write and read.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::file_access::{END_FILES, POSITION_FILE, open_for_writing, write_blocks, write_durably};
use super::frames::{CommitCopy, encode_end_position};
use crate::files::{BLOCK_SIZE, Creation, Disk, DiskFile, FileError, OpenOptions, Worker};

/// After a commit whose first syncs take this long, the next one does not wait for the sync of its end position.
/// Finality keeps its 2 s with commits of twice this duration (`journal/design/journal-copies.md`).
const SLOW_SYNC_THRESHOLD: Duration = Duration::from_millis(100);

/// The sync of an end position. It precedes each signature or reply that depends on a commit up to that position (J3).
#[derive(Clone, Debug)]
pub struct PositionSync(Arc<PositionHandle>);

#[derive(Debug)]
struct PositionHandle {
    file: DiskFile,
    /// Whether a sync has failed. It serializes the syncs, since only one of them gets the kernel's error.
    has_failed: Mutex<bool>,
}

impl PositionSync {
    /// Makes the end position durable.
    pub fn sync_position(&self) -> Result<(), FileError> {
        let PositionHandle { file, has_failed } = &*self.0;
        let mut has_failed = has_failed.lock();
        if *has_failed {
            return Err(FileError::invalid(file.get_path(), "an earlier fsync has failed"));
        }
        file.sync_data().inspect_err(|_| *has_failed = true)
    }
}

pub(super) struct EndFiles {
    files: [DiskFile; 2],
    /// Other handles of `files`, since the kernel reports a failed write-back only once to each handle.
    position_syncs: [PositionSync; 2],
    /// The sync that the last commit has left to its caller.
    pub(super) pending_sync: Option<PositionSync>,
    position_file: DiskFile,
    /// The file that receives the next copy.
    copy_index: usize,
    /// Syncs each copy.
    worker: Box<dyn Worker>,
}

impl EndFiles {
    /// Stores `last_commit`, which is durable, as if it had just been recorded. No other copy stays, so none of a dropped
    /// commit can pass for a later one.
    pub(super) fn open(disk: &Disk, directory: &Path, last_commit: &CommitCopy) -> Result<Self, FileError> {
        let position = encode_end_position(last_commit.get_end());
        let open_file = |name, copy: &[u8]| {
            let file = open_for_writing(disk, &directory.join(name))?;
            write_durably(&file, &[&position, copy].concat(), 0).map(|()| file)
        };
        let files =
            [open_file(END_FILES[0], &[0; BLOCK_SIZE])?, open_file(END_FILES[1], &last_commit.encode())?];
        let open_handle = |name| {
            open_for_writing(disk, &directory.join(name))
                .map(|file| PositionSync(Arc::new(PositionHandle { file, has_failed: false.into() })))
        };
        let position_syncs = [open_handle(END_FILES[0])?, open_handle(END_FILES[1])?];
        let options = OpenOptions { creation: Creation::Truncate, mode: 0o600, ..OpenOptions::WRITE };
        let position_file = disk.open_file(&directory.join(POSITION_FILE), options)?;
        write_blocks(&position_file, &position, 0)?;
        let worker = disk.start_worker("journal-copy", files[0].get_path())?;
        Ok(Self { files, position_syncs, pending_sync: None, position_file, copy_index: 0, worker })
    }

    /// Syncs `copy` while `sync_original` runs, and then stores the end position of that commit.
    pub(super) fn record_commit(
        &mut self,
        copy: &CommitCopy,
        sync_original: impl FnOnce() -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let (file, content) = (self.files[self.copy_index].clone(), copy.encode());
        let disk = self.position_file.get_disk();
        let start_time = disk.read_clock();
        self.worker.run_concurrently(move || write_durably(&file, &content, BLOCK_SIZE), sync_original)?;
        let is_slow = disk.read_clock() - start_time >= SLOW_SYNC_THRESHOLD;
        self.copy_index ^= 1;
        let position = encode_end_position(copy.get_end());
        [&self.files[self.copy_index], &self.position_file]
            .into_iter()
            .try_for_each(|file| write_blocks(file, &position, 0))?;
        let sync = &self.position_syncs[self.copy_index];
        self.pending_sync = if is_slow { Some(sync.clone()) } else { sync.sync_position().map(|()| None)? };
        Ok(())
    }

    /// Returns whether each file still has its name.
    pub(super) fn are_linked(&self) -> bool {
        self.files.iter().chain([&self.position_file]).all(|file| file.check_link().is_ok())
    }
}
