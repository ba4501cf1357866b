//! The write-ahead journal of the signing state.
//!
//! Two files, `journal-0` and `journal-1`, are filled with zeros and then overwritten in place, so a commit rarely
//! changes file system metadata. Writes bypass the page cache, which is faster when many validators share a disk
//! (`journal/design/signing-journal.md`).
//!
//! A commit is one of the [`frames`]. Generation `g` occupies file `g % 2` from offset 0, and replacing the journal
//! starts generation `g + 1`. The first generation is random, so no peer can plant a frame inside a record.
//!
//! Opening reads the [`stored_files`], [`scan`]s them, and lets the table in [`recovery`] decide.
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
mod file_access;
pub(crate) mod frames;
mod recovery;
mod repair;
mod scan;
mod stored_files;
#[cfg(test)]
mod tests;

use std::path::Path;

use crc32fast::Hasher;

use self::end_files::EndFiles;
pub use self::end_files::PositionSync;
use self::file_access::{
    END_FILES, INITIAL_FILE_SIZE, MAX_FILE_SIZE, POSITION_FILE, get_file_index, get_path, open_for_writing,
    write_blocks, write_durably,
};
use self::frames::{CommitCopy, Position, encode_commit, encode_terminator};
use self::recovery::plan_recovery;
pub(crate) use self::scan::{Location, Scan};
pub(crate) use self::stored_files::StoredFiles;
use crate::files::{BLOCK_SIZE, Disk, DiskFile, FileError};

/// The write-ahead journal of the signing state, open for writing.
pub struct Journal {
    files: [DiskFile; 2],
    last_commit: CommitCopy,
    end_files: EndFiles,
    /// The records of this generation, from which [`Self::repair_files`] restores it.
    records: Vec<Vec<u8>>,
    /// Covers the file of this generation up to the end of `last_commit`.
    content_hasher: Hasher,
}

impl Journal {
    /// Creates an empty journal in `directory`, unless both files exist. One alone may hold an outdated generation.
    pub(crate) fn create_files(disk: &Disk, directory: &Path, random_number: u64) -> Result<(), FileError> {
        let paths = [0, 1].map(|index| get_path(directory, index));
        if disk.path_exists(&paths[0])? && disk.path_exists(&paths[1])? {
            // Their creator may have been killed before its sync, and `format.json` follows.
            return disk.sync_directory(directory);
        }
        let end_paths = END_FILES.into_iter().chain([POSITION_FILE]).map(|name| directory.join(name));
        paths.into_iter().chain(end_paths).try_for_each(|path| disk.delete_file(&path))?;
        disk.sync_directory(directory)?;
        Self::replace_files(disk, directory, ((random_number >> 2) | 1) << 1, &[])
    }

    /// Atomically replaces the file of `generation` by one commit of `records`, and then the other file by a blank one.
    pub(crate) fn replace_files(
        disk: &Disk,
        directory: &Path,
        generation: u64,
        records: &[Vec<u8>],
    ) -> Result<(), FileError> {
        let file_index = get_file_index(generation);
        for (index, mut content) in
            [(file_index, encode_commit(generation, 0, records)), (1 - file_index, Vec::new())]
        {
            content.extend(encode_terminator(content.len()));
            content.resize(content.len().next_multiple_of(INITIAL_FILE_SIZE), 0);
            disk.replace_file_with_mode(&get_path(directory, index), &[&content], 0o600)?;
        }
        Ok(())
    }

    /// Opens the journal for writing, and returns its records.
    pub(crate) fn open(disk: &Disk, directory: &Path) -> Result<(Self, Vec<Vec<u8>>), FileError> {
        let (scan, unterminated_locations) = Self::recover_commits(disk, directory)?;
        let open_file = |index| open_for_writing(disk, &get_path(directory, index));
        let files = [open_file(0)?, open_file(1)?];
        for CommitCopy { generation, offset, frame } in &scan.restored_commits {
            let file = &files[get_file_index(*generation)];
            tracing::warn!(path = %file.get_path().display(), offset, "restoring a journal commit from its copy");
            write_blocks(file, frame, *offset)?;
        }
        for Location { file_index, offset } in unterminated_locations {
            write_blocks(&files[file_index], &encode_terminator(offset), offset)?;
        }
        // A killed process may have left its last commit, or a terminator, in a cache only.
        files.iter().try_for_each(DiskFile::sync_data)?;
        let last_commit = scan.copy_last_commit();
        let end_files = EndFiles::open(disk, directory, &last_commit)?;
        let mut content_hasher = Hasher::new();
        content_hasher.update(scan.get_frames());
        Ok((
            Self { files, last_commit, end_files, records: scan.records.clone(), content_hasher },
            scan.records,
        ))
    }

    /// Returns the records without changing any file.
    pub(crate) fn read_records(disk: &Disk, directory: &Path) -> Result<Vec<Vec<u8>>, FileError> {
        Ok(Self::recover_commits(disk, directory)?.0.records)
    }

    /// Durably appends `records`, or with `replace` makes them the whole journal (J1).
    /// Returns the sync that must still precede a signature or reply.
    /// After an error the journal must not be used again.
    pub fn commit_records(
        &mut self,
        records: &[Vec<u8>],
        replace: bool,
    ) -> Result<Option<PositionSync>, FileError> {
        let Position { generation, offset } = self.last_commit.get_end();
        if replace {
            self.records.clear();
            self.content_hasher.reset();
            self.write_commit(generation + 1, 0, records)?;
        } else if !records.is_empty() {
            // Only the size of records triggers a replacement, so empty appends must not fill blocks.
            self.write_commit(generation, offset, records)?;
        }
        self.check_links()?;
        Ok(self.end_files.pending_sync.clone())
    }

    fn check_links(&self) -> Result<(), FileError> {
        self.files.iter().try_for_each(DiskFile::check_link)
    }

    fn write_commit(&mut self, generation: u64, offset: usize, records: &[Vec<u8>]) -> Result<(), FileError> {
        let copy = CommitCopy { generation, offset, frame: encode_commit(generation, offset, records) };
        let file = &self.files[get_file_index(generation)];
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
        self.last_commit = copy;
        Ok(())
    }

    /// Starts a generation with the same records, and invalidates the preceding one, so that no damage can revive it.
    fn rewrite_records(&mut self) -> Result<(), FileError> {
        let preceding_index = get_file_index(self.last_commit.generation);
        let records = std::mem::take(&mut self.records);
        self.commit_records(&records, true)?.map_or(Ok(()), |sync| sync.sync_position())?;
        write_durably(&self.files[preceding_index], &encode_terminator(0), 0)
    }

    fn get_file(&self) -> &DiskFile {
        &self.files[get_file_index(self.last_commit.generation)]
    }

    fn recover_commits(disk: &Disk, directory: &Path) -> Result<(Scan, Vec<Location>), FileError> {
        Scan::new(StoredFiles::read_from(disk, directory)?)
            .and_then(|scan| plan_recovery(&scan).map(|locations| (scan, locations)))
            .map_err(|location| location.describe_corruption(directory))
    }
}
