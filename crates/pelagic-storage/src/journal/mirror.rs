//! One of the journal's two files, open for direct writes.

use std::collections::BTreeSet;
use std::path::Path;

use crc32fast::Hasher;

use super::file_access::{INITIAL_FILE_SIZE, MAX_FILE_SIZE, prepare_aligned_buffer};
use super::frames::{FrameKind, compute_frame_size, encode_frame};
use crate::files::{BLOCK_SIZE, Disk, DiskFile, FileError, OpenOptions};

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
    /// The offset of each frame of one block that this process has written, and not overwritten.
    witness_offsets: BTreeSet<usize>,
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
    /// Appends the entry of `commit`, or starts over with it. Returns its offset, and it with its trailer and any terminators, in `buffer`.
    /// Zeros extend those to a multiple of [`INITIAL_FILE_SIZE`] if they pass `file_size`, so that few commits change the
    /// file's metadata.
    fn encode_commit<'a>(
        &mut self,
        commit: &Commit,
        file_size: usize,
        witness_offsets: &mut BTreeSet<usize>,
        buffer: &'a mut Vec<u8>,
    ) -> (usize, &'a [u8]) {
        let Commit { sequence, records, new_record_count } = *commit;
        if self.record_count.is_none() {
            *self = Self::default();
        }
        let (offset, entry_records) = (self.end_offset, &records[self.record_count.unwrap_or(0)..]);
        let (entry_size, new_records) =
            (compute_frame_size(entry_records), &records[records.len() - new_record_count..]);
        let trailer_kind = if new_record_count == records.len() {
            FrameKind::ReplacementTrailer
        } else {
            FrameKind::AppendTrailer
        };
        let (terminator, mut frames) = ((FrameKind::Terminator, &[][..]), Vec::with_capacity(4));
        if offset == 0 && entry_size > BLOCK_SIZE {
            frames.extend([terminator, (FrameKind::Snapshot, entry_records)]);
        } else {
            frames.push((FrameKind::Entry, entry_records));
        }
        let entry_end = offset + (frames.len() - 1) * BLOCK_SIZE + entry_size;
        frames.push((trailer_kind, new_records));
        if compute_frame_size(new_records) > BLOCK_SIZE {
            frames.insert(frames.len() - 1, terminator);
        } else if !witness_offsets.contains(&(entry_end + BLOCK_SIZE)) {
            frames.push(terminator);
        }
        let mut end_offset =
            offset + frames.iter().map(|(_, records)| compute_frame_size(records)).sum::<usize>();
        if end_offset > file_size {
            end_offset = end_offset.next_multiple_of(INITIAL_FILE_SIZE);
        }
        (offset..end_offset)
            .step_by(BLOCK_SIZE)
            .for_each(|block_offset| _ = witness_offsets.remove(&block_offset));
        let (content, mut frame_offset) = (prepare_aligned_buffer(buffer, end_offset - offset), offset);
        for (kind, records) in frames {
            let size = compute_frame_size(records);
            encode_frame(
                &mut content[frame_offset - offset..][..size],
                sequence,
                frame_offset,
                kind,
                records,
            );
            witness_offsets.extend((size == BLOCK_SIZE).then_some(frame_offset));
            frame_offset += size;
        }
        self.hasher.update(&content[..entry_end - offset]);
        (self.end_offset, self.record_count) = (entry_end, Some(records.len()));
        (offset, content)
    }
}

impl Mirror {
    /// Opens `path`, which has `size` bytes. The first commit replaces its entries.
    pub(super) fn open(disk: &Disk, path: &Path, size: usize) -> Result<Self, FileError> {
        let file = disk.open_file(path, OpenOptions { is_direct: true, ..OpenOptions::WRITE })?;
        Ok(Self {
            file,
            size,
            entries: Entries::default(),
            witness_offsets: BTreeSet::new(),
            replacement_count: 0,
        })
    }

    /// Atomically replaces `path` by a file with only `commit`, and opens that.
    pub(super) fn create(disk: &Disk, path: &Path, commit: &Commit) -> Result<Self, FileError> {
        let (mut entries, mut buffer) = (Entries::default(), Vec::new());
        let (_, content) = entries.encode_commit(commit, 0, &mut BTreeSet::new(), &mut buffer);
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
        let (offset, content) =
            self.entries.encode_commit(commit, self.size, &mut self.witness_offsets, buffer);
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
