//! The files `journal-copy-0` and `journal-copy-1`. Each holds an end position in its first block, and then a commit's copy.
//!
//! Commits alternate between them. A commit syncs its copy in one file, while the caller syncs the journal itself, and
//! then writes its end position to the other file, and syncs that too. On a slow disk, two syncs in sequence would make
//! finality fall behind, so the caller runs that [`PositionSync`] beside the next commit.
//!
//! `journal-end` repeats the newest position through the page cache, and is never synced. It is the only one that the
//! first builds of data directory version 4 write and read.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::frames::{
    CommitCopy, TERMINATOR_GENERATION, decode_end_position, decode_frame, encode_end_position,
};
use super::{open_for_writing, read_file, write_blocks, write_durably};
use crate::files::{BLOCK_SIZE, FileError, IoContext, allow_missing, check_link, sync_file};

pub(super) const END_FILES: [&str; 2] = ["journal-copy-0", "journal-copy-1"];
pub(super) const POSITION_FILE: &str = "journal-end";

/// After a commit whose first syncs take this long, the next one does not wait for the sync of its end position.
/// Finality keeps its 2 s with commits of twice this duration (`journal/design/journal-copies.md`).
const SLOW_SYNC_THRESHOLD: Duration = Duration::from_millis(100);

type EndFile = Arc<(PathBuf, File)>;

/// The sync of an end position. It precedes each signature or reply that depends on a commit up to that position (J3).
#[derive(Clone, Debug)]
pub struct PositionSync {
    handle: Arc<PositionHandle>,
    sync: fn(&File) -> std::io::Result<()>,
}

#[derive(Debug)]
struct PositionHandle {
    path: PathBuf,
    file: File,
    /// Whether a sync has failed. It serializes the syncs, since only one of them gets the kernel's error.
    has_failed: Mutex<bool>,
}

impl PositionSync {
    /// Makes the end position durable.
    pub fn sync_position(&self) -> Result<(), FileError> {
        let PositionHandle { path, file, has_failed } = &*self.handle;
        let mut has_failed = has_failed.lock();
        if *has_failed {
            return Err(FileError::invalid(path, "an earlier fsync has failed"));
        }
        sync_file(file, path, self.sync).inspect_err(|_| *has_failed = true)
    }
}

pub(super) struct EndFiles {
    files: [EndFile; 2],
    /// Other handles of `files`, since the kernel reports a failed write-back only once to each handle.
    position_handles: [Arc<PositionHandle>; 2],
    /// The sync that the last commit has left to its caller.
    pub(super) pending_sync: Option<PositionSync>,
    position_file: EndFile,
    /// The file that receives the next copy.
    copy_index: usize,
    /// Returns the duration of a commit's first syncs. Tests replace it to emulate a disk's speed.
    pub(super) measure_duration: fn(&Instant) -> Duration,
    /// Syncs a commit's end position. Tests replace it to learn what a power loss keeps.
    pub(super) sync_position: fn(&File) -> std::io::Result<()>,
    /// Passes each copy to the thread that syncs it.
    copies: mpsc::Sender<(usize, Vec<u8>)>,
    results: mpsc::Receiver<Result<(), FileError>>,
}

/// What the three files hold.
#[derive(Default)]
pub(super) struct StoredEnds {
    /// The highest valid generation and end offset.
    pub(super) position: Option<(u64, u64)>,
    /// Whether one of [`END_FILES`] exists without a valid position.
    pub(super) has_invalid_position: bool,
    pub(super) copies: Vec<CommitCopy>,
}

impl StoredEnds {
    /// Ignores what has become obsolete while a build without [`END_FILES`] wrote `journals`, the content of both files.
    pub(super) fn read_from(directory: &Path, journals: &[Vec<u8>; 2]) -> Result<Self, FileError> {
        let find_generation = |journal, offset| decode_frame(journal, offset).map(|frame| frame.0);
        let newest = journals.iter().filter_map(|journal| find_generation(journal, 0)).max();
        // A recreated journal starts at a random generation.
        let is_same_journal = |generation: u64| {
            newest
                .is_none_or(|newest| newest == TERMINATOR_GENERATION || newest.abs_diff(generation) < 1 << 32)
        };
        let content = allow_missing(read_file(&directory.join(POSITION_FILE)))?.unwrap_or_default().0;
        let mut ends = Self { position: decode_end_position(&content), ..Self::default() };
        for name in END_FILES {
            let Some((content, _)) = allow_missing(read_file(&directory.join(name)))? else { continue };
            let position = decode_end_position(&content);
            ends.has_invalid_position |= position.is_none();
            ends.position = ends.position.max(position.filter(|position| is_same_journal(position.0)));
            // A replacement directly follows the position in its file, so an append there shows that it was dropped.
            let is_dropped = |copy: &CommitCopy| {
                position.is_some_and(|(generation, offset)| {
                    copy.generation > generation
                        && find_generation(&journals[(generation % 2) as usize], offset as usize)
                            == Some(generation)
                })
            };
            let copy = CommitCopy::decode(&content);
            ends.copies.extend(copy.filter(|copy| is_same_journal(copy.generation) && !is_dropped(copy)));
        }
        ends.copies.sort_by_key(|copy| (copy.generation, copy.offset));
        Ok(ends)
    }
}

impl EndFiles {
    /// Stores the end position of the durable journal in each file. Only the copy that the next commit replaces stays,
    /// so none of a dropped commit can pass for a later one.
    pub(super) fn open(directory: &Path, generation: u64, end_offset: usize) -> Result<Self, FileError> {
        let position = encode_end_position(generation, end_offset);
        let open_file = |name, size| {
            let (file, mut content) = (open_for_writing(directory.join(name))?, position.clone());
            content.resize(size, 0);
            write_durably(&file, &content, 0).map(|()| Arc::new(file))
        };
        let files = [open_file(END_FILES[0], BLOCK_SIZE)?, open_file(END_FILES[1], 2 * BLOCK_SIZE)?];
        let open_handle = |name| {
            open_for_writing(directory.join(name))
                .map(|(path, file)| Arc::new(PositionHandle { path, file, has_failed: false.into() }))
        };
        let position_handles = [open_handle(END_FILES[0])?, open_handle(END_FILES[1])?];
        let path = directory.join(POSITION_FILE);
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&path)
            .add_context("open", &path)?;
        write_blocks(&file, &position, 0).add_context("write", &path)?;
        let position_file = Arc::new((path, file));
        let ((copies, pending_copies), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
        let thread_files = files.clone();
        let sync_copies = move || serve_requests(&thread_files, &pending_copies, &result_sender);
        std::thread::Builder::new()
            .name("journal-copy".into())
            .spawn(sync_copies)
            .add_context("start the thread that writes", &files[0].0)?;
        Ok(Self {
            files,
            position_handles,
            pending_sync: None,
            position_file,
            copy_index: 0,
            measure_duration: Instant::elapsed,
            sync_position: File::sync_data,
            copies,
            results,
        })
    }

    /// Syncs `copy` while `sync_original` runs, and then stores the end position of that commit.
    pub(super) fn record_commit(
        &mut self,
        copy: &CommitCopy,
        sync_original: impl FnOnce() -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let (request, start) = ((self.copy_index, copy.encode()), Instant::now());
        self.copies.send(request).expect("the thread runs while its sender exists");
        let result = sync_original();
        result.and(self.results.recv().expect("the thread answers each request"))?;
        let is_slow = (self.measure_duration)(&start) >= SLOW_SYNC_THRESHOLD;
        self.copy_index ^= 1;
        let position = encode_end_position(copy.generation, copy.offset + copy.frame.len());
        [&*self.files[self.copy_index], &*self.position_file]
            .into_iter()
            .try_for_each(|(path, file)| write_blocks(file, &position, 0).add_context("write", path))?;
        let sync =
            PositionSync { handle: self.position_handles[self.copy_index].clone(), sync: self.sync_position };
        self.pending_sync = if is_slow { Some(sync) } else { sync.sync_position().map(|()| None)? };
        Ok(())
    }

    /// Returns whether each file still has its name.
    pub(super) fn are_linked(&self) -> bool {
        self.files.iter().chain([&self.position_file]).all(|file| check_link(&file.1, &file.0).is_ok())
    }
}

/// Syncs each requested copy into its file.
fn serve_requests(
    files: &[EndFile; 2],
    copies: &mpsc::Receiver<(usize, Vec<u8>)>,
    results: &mpsc::Sender<Result<(), FileError>>,
) {
    for (index, copy) in copies {
        let _ = results.send(write_durably(&files[index], &copy, BLOCK_SIZE));
    }
}
