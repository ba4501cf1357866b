//! The write-ahead journal of the signing state.
//!
//! Each of two files, `journal-0` and `journal-1`, holds all records, and commits alternate between them. A commit is one
//! write and one sync. It appends an *entry* with the records that its file lacks, which are its own and those of the
//! preceding commit, and then a *trailer* with a second copy of its own. The file's next entry overwrites that. After a
//! replacement, each file starts over at offset 0.
//!
//! The two blocks after the last entry hold two frames, so that damage to one leaves a proof that the file ends there. Beside
//! the trailer, that *witness* is a frame from before the replacement, or else a terminator, which the commit writes too.
//! Likewise, a terminator precedes a first entry of several blocks.
//!
//! The files are filled with zeros and overwritten in place, so a commit rarely changes file system metadata. Writes
//! bypass the page cache, which is faster when many validators share a disk. The first sequence number is random, so no
//! peer can plant a frame inside a record. `journal/design/mirrored-journal.md` has the alternatives.
//!
//! # Invariants
//! - J1: a commit is atomic, and durable on return.
//! - J2: only one file is written at a time, so a crash leaves the other intact. No single damaged block loses a commit.
//! - J3: a commit is *confirmed* once a later one has returned, or the journal has been opened. After any damage,
//!   opening returns every confirmed commit, or fails ([`recovery`]).
//! - J4: the last commit is lost without an error if its entry and its trailer are both damaged, since a power loss during
//!   its write can leave the same bytes. So nothing that a validator must remember may depend on it yet.

mod alternating;
mod file_access;
mod frames;
mod mirror;
mod recovery;
mod repair;
#[cfg(test)]
mod tests;

use std::path::Path;

use self::file_access::{JournalFiles, Location, get_file_index, get_path};
use self::mirror::{Commit, Mirror};
use self::recovery::{Recovery, recover_records};
use crate::files::{Disk, FileError};

const MAX_RETAINED_BUFFER_SIZE: usize = 32 << 10;

/// The write-ahead journal of the signing state, open for writing.
pub struct Journal {
    mirrors: [Mirror; 2],
    /// That of the last commit.
    sequence: u64,
    records: Vec<Vec<u8>>,
    /// Reused by each commit.
    buffer: Vec<u8>,
}

impl Journal {
    /// Creates an empty journal in `directory`, unless both files exist.
    pub(crate) fn create_files(disk: &Disk, directory: &Path, random_number: u64) -> Result<(), FileError> {
        let paths = [0, 1].map(|index| get_path(directory, index));
        if disk.path_exists(&paths[0])? && disk.path_exists(&paths[1])? {
            // Their creator may have been killed before its sync, and `format.json` follows.
            return disk.sync_directory(directory);
        }
        paths.iter().try_for_each(|path| disk.delete_file(path))?;
        disk.sync_directory(directory)?;
        Self::replace_files(disk, directory, compute_first_sequence(random_number, 0), Vec::new()).map(drop)
    }

    /// Opens the journal for writing, and returns its records. It converts that of a preceding release.
    pub(crate) fn open(disk: &Disk, directory: &Path) -> Result<(Self, Vec<Vec<u8>>), FileError> {
        let files = JournalFiles::read_from(disk, directory)?;
        let sizes = files.contents.each_ref().map(Vec::len);
        let journal = match recover_records(&files.contents)
            .map_err(|error| error.describe_corruption(directory))?
        {
            Some(Recovery { records, sequence, damage }) => {
                let open_mirror = |index| Mirror::open(disk, &get_path(directory, index), sizes[index]);
                let mirrors = [open_mirror(0)?, open_mirror(1)?];
                // A killed process may have left its last commit in a cache only.
                mirrors.iter().try_for_each(|mirror| mirror.file.sync_data())?;
                if let Some(Location { file_index, offset }) = damage {
                    let path = get_path(directory, file_index);
                    tracing::warn!(path = %path.display(), offset, "restoring a torn or corrupt journal file");
                    Self::replace_files(disk, directory, sequence + 1, records)?
                } else {
                    let mut journal = Self { mirrors, sequence, records, buffer: Vec::new() };
                    (0..2).try_for_each(|_| journal.commit_records(Vec::new(), false))?;
                    journal
                }
            }
            None => {
                let (records, file_index) = alternating::read_records(disk, directory, files)?;
                let random_number = getrandom::u64().expect("the operating system supplies entropy");
                // The file with those records stays until the other has them.
                Self::replace_files(
                    disk,
                    directory,
                    compute_first_sequence(random_number, 1 - file_index),
                    records,
                )?
            }
        };
        alternating::delete_end_files(disk, directory)?;
        let records = journal.records.clone();
        Ok((journal, records))
    }

    /// Returns the records without changing any file.
    pub(crate) fn read_records(disk: &Disk, directory: &Path) -> Result<Vec<Vec<u8>>, FileError> {
        let files = JournalFiles::read_from(disk, directory)?;
        match recover_records(&files.contents).map_err(|location| location.describe_corruption(directory))? {
            Some(recovery) => Ok(recovery.records),
            None => Ok(alternating::read_records(disk, directory, files)?.0),
        }
    }

    /// Durably appends `records`, or with `replace` makes them the whole journal (J1). Even without a record, it confirms
    /// the preceding commit (J3). After an error the journal must not be used again.
    pub fn commit_records(&mut self, records: Vec<Vec<u8>>, replace: bool) -> Result<(), FileError> {
        if replace {
            self.records.clear();
            self.mirrors.iter_mut().for_each(Mirror::discard_entries);
        }
        let new_record_count = records.len();
        self.records.extend(records);
        self.sequence += 1;
        let commit = Commit { sequence: self.sequence, records: &self.records, new_record_count };
        self.mirrors[get_file_index(self.sequence)].write_commit(&commit, &mut self.buffer)?;
        // A snapshot or a ceremony's commit would otherwise keep its memory.
        if self.buffer.len() > MAX_RETAINED_BUFFER_SIZE {
            self.buffer = Vec::new();
        }
        Ok(())
    }

    /// Atomically replaces each file by one with `records`: first that of the commit `sequence`, which alone suffices.
    fn replace_files(
        disk: &Disk,
        directory: &Path,
        sequence: u64,
        records: Vec<Vec<u8>>,
    ) -> Result<Self, FileError> {
        let create_mirror = |sequence| {
            let commit = Commit { sequence, records: &records, new_record_count: 0 };
            Mirror::create(disk, &get_path(directory, get_file_index(sequence)), &commit)
        };
        let mut mirrors = [create_mirror(sequence)?, create_mirror(sequence + 1)?];
        mirrors.rotate_left(get_file_index(sequence));
        Ok(Self { mirrors, sequence: sequence + 1, records, buffer: Vec::new() })
    }
}

/// Returns a sequence number of the file `file_index` that leaves room for any number of commits.
fn compute_first_sequence(random_number: u64, file_index: usize) -> u64 {
    (random_number >> 3 | 1) << 1 | file_index as u64
}
