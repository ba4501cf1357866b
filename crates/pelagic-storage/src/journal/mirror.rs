//! One of the journal's two files, open for direct writes.

use std::path::Path;

use crc32fast::Hasher;

use super::file_access::{INITIAL_FILE_SIZE, MAX_FILE_SIZE, prepare_aligned_buffer};
use super::frames::{FrameKind, compute_frame_size, encode_frame};
use crate::files::{Disk, DiskFile, FileError, OpenOptions};

/// One write to a file.
pub(super) struct Commit<'a> {
    pub(super) sequence: u64,
    /// All records of the journal after it.
    pub(super) records: &'a [Vec<u8>],
    /// How many of those, at the end, it adds.
    pub(super) new_record_count: usize,
}

pub(super) struct Mirror {
    pub(super) file: DiskFile,
    size: usize,
    entries: Entries,
    /// Increases when the entries start over.
    pub(super) replacement_count: u64,
}

/// The entries of a file.
#[derive(Clone, Default)]
pub(super) struct Entries {
    pub(super) end_offset: usize,
    /// Covers the file up to `end_offset`.
    pub(super) hasher: Hasher,
    /// How many of the journal's records, from the first, they hold. It is `None` if a replacement has outdated them.
    record_count: Option<usize>,
}

impl Entries {
    /// Appends the entry of `commit`, or starts over with it. Returns its offset, and it with its trailer, in `buffer`.
    /// Zeros extend those to a multiple of [`INITIAL_FILE_SIZE`] if they pass `file_size`, so that few commits change the
    /// file's metadata.
    fn encode_commit<'a>(
        &mut self,
        commit: &Commit,
        file_size: usize,
        buffer: &'a mut Vec<u8>,
    ) -> (usize, &'a [u8]) {
        let Commit { sequence, records, new_record_count } = *commit;
        if self.record_count.is_none() {
            *self = Self::default();
        }
        let (offset, entry_records) = (self.end_offset, &records[self.record_count.unwrap_or(0)..]);
        let (entry_size, new_records) =
            (compute_frame_size(entry_records), &records[records.len() - new_record_count..]);
        let trailer_size = compute_frame_size(new_records);
        let trailer_kind = if new_record_count == records.len() {
            FrameKind::ReplacementTrailer
        } else {
            FrameKind::AppendTrailer
        };
        let mut end_offset = offset + entry_size + trailer_size;
        if end_offset > file_size {
            end_offset = end_offset.next_multiple_of(INITIAL_FILE_SIZE);
        }
        let content = prepare_aligned_buffer(buffer, end_offset - offset);
        let (entry, remainder) = content.split_at_mut(entry_size);
        encode_frame(entry, sequence, offset, FrameKind::Entry, entry_records);
        encode_frame(
            &mut remainder[..trailer_size],
            sequence,
            offset + entry_size,
            trailer_kind,
            new_records,
        );
        self.hasher.update(entry);
        (self.end_offset, self.record_count) = (offset + entry_size, Some(records.len()));
        (offset, content)
    }
}

impl Mirror {
    /// Opens `path`, which has `size` bytes. The first commit replaces its entries.
    pub(super) fn open(disk: &Disk, path: &Path, size: usize) -> Result<Self, FileError> {
        let file = disk.open_file(path, OpenOptions { is_direct: true, ..OpenOptions::WRITE })?;
        Ok(Self { file, size, entries: Entries::default(), replacement_count: 0 })
    }

    /// Atomically replaces `path` by a file with only `commit`, and opens that.
    pub(super) fn create(disk: &Disk, path: &Path, commit: &Commit) -> Result<Self, FileError> {
        let (mut entries, mut buffer) = (Entries::default(), Vec::new());
        let (_, content) = entries.encode_commit(commit, 0, &mut buffer);
        check_size(path, content.len())?;
        disk.replace_file_with_mode(path, &[content], 0o600)?;
        Ok(Self { entries, ..Self::open(disk, path, content.len())? })
    }

    pub(super) fn get_entries(&self) -> &Entries {
        &self.entries
    }

    /// Makes the next commit replace the entries.
    pub(super) fn discard_entries(&mut self) {
        self.entries.record_count = None;
    }

    /// Makes `commit` durable, with one write and one sync.
    pub(super) fn write_commit(&mut self, commit: &Commit, buffer: &mut Vec<u8>) -> Result<(), FileError> {
        let (offset, content) = self.entries.encode_commit(commit, self.size, buffer);
        self.size = self.size.max(offset + content.len());
        self.replacement_count += u64::from(offset == 0);
        check_size(self.file.get_path(), self.size)?;
        self.file.write_all_at(content, offset as u64)?;
        self.file.sync_data()?;
        self.file.check_link()
    }
}

fn check_size(path: &Path, size: usize) -> Result<(), FileError> {
    if size > MAX_FILE_SIZE {
        return Err(FileError::invalid(path, format!("it would exceed {MAX_FILE_SIZE} bytes")));
    }
    Ok(())
}
