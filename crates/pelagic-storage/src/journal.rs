//! The write-ahead journal of the signing state.
//!
//! Two files, `journal-0` and `journal-1`, are filled with zeros and then overwritten in place, so a commit rarely
//! changes file system metadata. Writes bypass the page cache, which is faster when many validators share a disk
//! (`journal/design/signing-journal.md`).
//!
//! A commit is one of the [`frames`]. Generation `g` occupies file `g % 2` from offset 0, and replacing the journal
//! starts generation `g + 1`. The first generation is random, so no peer can plant a frame inside a record.
//!
//! # Invariants
//! - J1: a commit is atomic, and durable on return.
//! - J2: a commit shares no block with an earlier one, so only the last commit can be torn. An invalid frame that a
//!   valid one follows is therefore corruption, and an error.
//! - J3: a commit is durable in two files before its end position is written. That is durable too before a signature
//!   or a reply depends on the commit ([`end_files`]). Opening restores a damaged commit from its copy. A journal that
//!   still ends before an end position has lost a commit that was not torn, which is an error too.
//! - J4: a power loss can destroy only the end position of a durable commit, and the other file then holds the preceding
//!   one. So if a position is invalid and the journal does not pass the other, a terminator must follow the last commit,
//!   and the other journal file must start with a valid frame. Opening restores this state. That also erases the header
//!   of a torn replacement, whose outdated snapshot the sectors of the next one could otherwise complete.

mod end_files;
mod frames;
mod repair;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use crc32fast::Hasher;

pub use self::end_files::PositionSync;
use self::end_files::{END_FILES, EndFiles, POSITION_FILE, StoredEnds};
use self::frames::{
    CommitCopy, HEADER_SIZE, TERMINATOR_GENERATION, contains_frame, decode_frame, decode_records,
    encode_commit, encode_terminator,
};
use crate::files::{BLOCK_SIZE, Creation, Disk, DiskFile, FileError, OpenOptions, allow_missing};

/// The initial size of each file, and the step by which it grows. It never shrinks.
const INITIAL_FILE_SIZE: usize = 128 << 10;
/// Bounds the memory for reading a file.
const MAX_FILE_SIZE: usize = 256 << 20;

/// The write-ahead journal of the signing state, open for writing.
pub struct Journal {
    files: [DiskFile; 2],
    generation: u64,
    end_offset: usize,
    end_files: EndFiles,
    /// The records of this generation, from which [`Self::repair_files`] restores it.
    records: Vec<Vec<u8>>,
    /// Covers the file of this generation up to `end_offset`.
    content_hasher: Hasher,
}

/// What the files of a journal hold.
struct StoredJournal {
    records: Vec<Vec<u8>>,
    generation: u64,
    end_offset: usize,
    content_hasher: Hasher,
    /// Whether the commits fill whole blocks, as they do from data directory version 4.
    is_padded: bool,
    /// The file index and offset of each position at which an unfinished commit may have started (J4).
    unterminated_positions: Vec<(usize, usize)>,
    /// The commits that are valid only in their copies.
    restored_commits: Vec<CommitCopy>,
}

impl Journal {
    /// Creates an empty journal in `directory`, unless both files exist. One alone may hold an outdated generation.
    pub(crate) fn create_files(disk: &Disk, directory: &Path, random_number: u64) -> Result<(), FileError> {
        let paths = [0, 1].map(|index| get_path(directory, index));
        if disk.path_exists(&paths[0])? && disk.path_exists(&paths[1])? {
            return Ok(());
        }
        let end_paths = END_FILES.into_iter().chain([POSITION_FILE]).map(|name| directory.join(name));
        paths.iter().cloned().chain(end_paths).try_for_each(|path| disk.delete_file(&path))?;
        disk.sync_parent_directory(&paths[0])?;
        let first_frame = encode_commit(((random_number >> 2) | 1) << 1, 0, &[]);
        for (path, prefix) in paths.iter().zip([&first_frame[..], &[]]) {
            let mut content = [prefix, &encode_terminator(prefix.len())].concat();
            content.resize(INITIAL_FILE_SIZE, 0);
            disk.replace_file_with_mode(path, &[&content], 0o600)?;
        }
        Ok(())
    }

    /// Opens the journal for writing and returns its records. It converts the journal of a preceding release.
    pub fn open(disk: &Disk, directory: &Path) -> Result<(Self, Vec<Vec<u8>>), FileError> {
        let StoredJournal {
            records,
            generation,
            end_offset,
            content_hasher,
            is_padded,
            unterminated_positions,
            restored_commits,
        } = Self::load(disk, directory)?;
        let files = [
            open_for_writing(disk, &get_path(directory, 0))?,
            open_for_writing(disk, &get_path(directory, 1))?,
        ];
        for CommitCopy { generation, offset, frame } in restored_commits {
            let file = &files[(generation % 2) as usize];
            tracing::warn!(path = %file.get_path().display(), offset, "restoring a journal commit from its copy");
            write_blocks(file, &frame, offset)?;
        }
        for (index, offset) in unterminated_positions {
            let file = &files[index];
            write_blocks(file, &encode_terminator(offset), offset)?;
        }
        // A killed process may have left its last commit, or a terminator, in a cache only.
        files.iter().try_for_each(DiskFile::sync_data)?;
        let end_files = EndFiles::open(disk, directory, generation, end_offset)?;
        let mut journal =
            Self { files, generation, end_offset, end_files, records: records.clone(), content_hasher };
        if !is_padded {
            journal.rewrite_records()?;
        }
        Ok((journal, records))
    }

    /// Returns the records without changing any file.
    pub(crate) fn read_records(disk: &Disk, directory: &Path) -> Result<Vec<Vec<u8>>, FileError> {
        Ok(Self::load(disk, directory)?.records)
    }

    /// Durably appends `records`, or with `replace` makes them the whole journal (J1).
    /// Returns the sync that must still precede a signature or reply.
    /// After an error the journal must not be used again.
    pub fn commit_records(
        &mut self,
        records: &[Vec<u8>],
        replace: bool,
    ) -> Result<Option<PositionSync>, FileError> {
        if replace {
            self.generation += 1;
            self.end_offset = 0;
            self.records.clear();
            self.content_hasher.reset();
        }
        // Only the size of records triggers a replacement, so empty appends must not fill blocks.
        if replace || !records.is_empty() {
            self.append_frame(records)?;
        }
        self.check_links()?;
        Ok(self.end_files.pending_sync.clone())
    }

    fn check_links(&self) -> Result<(), FileError> {
        self.files.iter().try_for_each(DiskFile::check_link)
    }

    fn append_frame(&mut self, records: &[Vec<u8>]) -> Result<(), FileError> {
        let (generation, offset) = (self.generation, self.end_offset);
        let copy = CommitCopy { generation, offset, frame: encode_commit(generation, offset, records) };
        let file = &self.files[(generation % 2) as usize];
        let end_offset = offset + copy.frame.len();
        if end_offset >= MAX_FILE_SIZE {
            return Err(FileError::invalid(
                file.get_path(),
                format!("it would exceed {MAX_FILE_SIZE} bytes"),
            ));
        }
        let mut content = [&copy.frame[..], &encode_terminator(end_offset)].concat();
        if end_offset as u64 >= file.read_size()? {
            content.resize((end_offset + BLOCK_SIZE).next_multiple_of(INITIAL_FILE_SIZE) - offset, 0);
        }
        self.end_files.record_commit(&copy, || write_durably(file, &content, offset))?;
        self.content_hasher.update(&copy.frame);
        self.records.extend_from_slice(records);
        self.end_offset = end_offset;
        Ok(())
    }

    /// Starts a generation with the same records, and invalidates the preceding one, so that no damage can revive it.
    fn rewrite_records(&mut self) -> Result<(), FileError> {
        let preceding_index = (self.generation % 2) as usize;
        let records = std::mem::take(&mut self.records);
        self.commit_records(&records, true)?.map_or(Ok(()), |sync| sync.sync_position())?;
        write_durably(&self.files[preceding_index], &encode_terminator(0), 0)
    }

    fn get_file(&self) -> &DiskFile {
        &self.files[(self.generation % 2) as usize]
    }

    fn load(disk: &Disk, directory: &Path) -> Result<StoredJournal, FileError> {
        let read_journal_file = |index| {
            let path = get_path(directory, index);
            allow_missing(read_file(disk, &path))?.ok_or_else(|| create_damage_error(&path, "it is missing"))
        };
        Self::decode_files(disk, directory, [read_journal_file(0)?, read_journal_file(1)?])
    }

    /// `files` are the results of [`read_file`] for `journal-0` and `journal-1`.
    fn decode_files(
        disk: &Disk,
        directory: &Path,
        files: [(Vec<u8>, bool); 2],
    ) -> Result<StoredJournal, FileError> {
        let create_error = |index, offset: usize| {
            create_damage_error(&get_path(directory, index), &format!("it is corrupt at offset {offset}"))
        };
        let unreadable_index = files.iter().position(|(_, is_readable)| !is_readable);
        let mut contents = files.map(|(content, _)| content);
        if let Some(index) = (0..2).find(|&index| contents[index].len() < INITIAL_FILE_SIZE) {
            return Err(create_error(index, contents[index].len()));
        }
        let StoredEnds { position: durable_end, has_invalid_position, copies: mut restored_commits } =
            StoredEnds::read_from(disk, directory, &contents)?;
        restored_commits.retain(|copy| restore_commit(&mut contents, copy));

        let generations = contents.each_ref().map(|content| decode_frame(content, 0).map(|frame| frame.0));
        let index = usize::from(generations[1] > generations[0]);
        let Some(generation) = generations[index]
            .filter(|&generation| generation != TERMINATOR_GENERATION && generation % 2 == index as u64)
        else {
            return Err(create_error(generations.iter().position(Option::is_none).unwrap_or(index), 0));
        };
        let (mut records, mut end_offset, mut is_padded) = (Vec::new(), 0, false);
        while let Some((_, payload)) =
            decode_frame(&contents[index], end_offset).filter(|frame| frame.0 == generation)
        {
            let frame_end = end_offset + HEADER_SIZE + payload.len();
            is_padded = decode_records(payload, &mut records)
                .filter(|&is_padded| !is_padded || frame_end.is_multiple_of(BLOCK_SIZE))
                .ok_or_else(|| create_error(index, end_offset))?;
            end_offset = frame_end;
        }
        // J2, for this generation and for a successor whose first frame is unreadable.
        for (index, generation, offset) in
            [(index, generation, end_offset), (1 - index, generation.wrapping_add(1), 0)]
        {
            if contains_frame(&contents[index], generation, offset) {
                return Err(create_error(index, offset));
            }
        }
        // J3 and J4 do not hold for the journal of a preceding release, so an unreadable block may hide a commit.
        if let Some(unreadable_index) = unreadable_index.filter(|_| !is_padded) {
            return Err(create_error(
                unreadable_index,
                if unreadable_index == index { end_offset } else { 0 },
            ));
        }
        let mut unterminated_positions = Vec::new();
        if is_padded && !contents[index][end_offset..].starts_with(&encode_terminator(end_offset)) {
            unterminated_positions.push((index, end_offset));
        }
        if generations[1 - index].is_none() {
            unterminated_positions.push((1 - index, 0));
        }
        let mut content_hasher = Hasher::new();
        content_hasher.update(&contents[index][..end_offset]);
        let may_hide_commit = durable_end
            .is_none_or(|position| has_invalid_position && position == (generation, end_offset as u64));
        match (durable_end, unterminated_positions.first()) {
            // J3
            (Some(durable_end), _) if durable_end > (generation, end_offset as u64) => {
                let offset = if durable_end.0 == generation { end_offset } else { 0 };
                Err(create_error((durable_end.0 % 2) as usize, offset))
            }
            // J4
            (_, Some(&(index, offset))) if is_padded && may_hide_commit => Err(create_error(index, offset)),
            _ => Ok(StoredJournal {
                records,
                generation,
                end_offset,
                content_hasher,
                is_padded,
                unterminated_positions,
                restored_commits,
            }),
        }
    }
}

/// Puts `copy` into the `contents` of the two files, if it is invalid there and not outdated. Returns whether it did.
fn restore_commit(contents: &mut [Vec<u8>; 2], copy: &CommitCopy) -> bool {
    let find_generation = |content, offset| decode_frame(content, offset).map(|frame| frame.0);
    let (index, range) = ((copy.generation % 2) as usize, copy.offset..copy.offset + copy.frame.len());
    if contents.iter().any(|content| find_generation(content, 0) > Some(copy.generation))
        || find_generation(&contents[index], copy.offset) == Some(copy.generation)
        || range.end >= MAX_FILE_SIZE
    {
        return false;
    }
    let content = &mut contents[index];
    content.resize(content.len().max(range.end), 0);
    content[range].copy_from_slice(&copy.frame);
    true
}

fn get_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("journal-{index}"))
}

/// Returns the content of `path`, with zeros for unreadable blocks, and whether every block was readable.
fn read_file(disk: &Disk, path: &Path) -> Result<(Vec<u8>, bool), FileError> {
    let file = disk.open_file(path, OpenOptions::READ)?;
    let mut content = vec![0; MAX_FILE_SIZE.min(file.read_size()? as usize)];
    let is_readable = file.read_readable_blocks(&mut content, 0)?;
    Ok((content, is_readable))
}

/// Opens `path` for direct writes. If it is missing, it is created durably.
fn open_for_writing(disk: &Disk, path: &Path) -> Result<DiskFile, FileError> {
    let is_new = !disk.path_exists(path)?;
    let options =
        OpenOptions { creation: Creation::IfMissing, mode: 0o600, is_direct: true, ..OpenOptions::WRITE };
    let file = disk.open_file(path, options)?;
    if is_new {
        disk.sync_parent_directory(path)?;
    }
    Ok(file)
}

fn write_durably(file: &DiskFile, content: &[u8], offset: usize) -> Result<(), FileError> {
    write_blocks(file, content, offset)?;
    file.sync_data()
}

/// Writes `content` at the aligned `offset`, from an aligned buffer, padded with zeros to whole blocks.
fn write_blocks(file: &DiskFile, content: &[u8], offset: usize) -> Result<(), FileError> {
    let size = content.len().next_multiple_of(BLOCK_SIZE);
    let mut buffer = vec![0; size + BLOCK_SIZE];
    let blocks = align_buffer(&mut buffer, size);
    blocks[..content.len()].copy_from_slice(content);
    file.write_all_at(blocks, offset as u64)
}

/// Returns `size` bytes of `buffer`, which is at least one block longer, at an address that allows direct access.
fn align_buffer(buffer: &mut [u8], size: usize) -> &mut [u8] {
    let padding = buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
    &mut buffer[padding..padding + size]
}

fn create_damage_error(path: &Path, damage: &str) -> FileError {
    let remedy = "keep secrets/, move only journal-0, journal-1 and format.json out of the data directory, and restart";
    FileError::invalid(path, format!("{damage}; {remedy}"))
}
