//! The journal before data directory version 6, which is only read.
//!
//! A commit is one of the [`frames`]. Generation `g` occupies `journal-{g % 2}` from offset 0, and each replacement started
//! the next generation. From version 4, a commit fills whole blocks, and a terminator follows it. `journal-copy-0` and
//! `journal-copy-1` then hold the end position and a copy of the last two commits, and `journal-end` an unsynced position.
//!
//! The [`stored_files`] are read and [`scan`]ned, and the table in [`recovery`] tells a torn commit from a damaged one.

mod frames;
mod recovery;
mod scan;
mod stored_files;
#[cfg(test)]
mod tests;

use std::path::Path;

use self::recovery::check_padded_end;
use self::scan::Scan;
use self::stored_files::{END_FILES, POSITION_FILE, StoredFiles};
use crate::files::{Disk, FileError};
use crate::journal::file_access::{JournalFiles, Location};

/// Returns the records of `journals`, and the index of the file that holds them.
pub(super) fn read_records(
    disk: &Disk,
    directory: &Path,
    journals: JournalFiles,
) -> Result<(Vec<Vec<u8>>, usize), FileError> {
    let has_unreadable_block = journals.has_unreadable_block;
    let check_end = |scan: Scan| {
        if scan.is_padded {
            check_padded_end(&scan)
        } else {
            check_unpadded_end(&scan, has_unreadable_block)
        }?;
        let file_index = scan.locate_append().file_index;
        Ok((scan.records, file_index))
    };
    Scan::new(StoredFiles::read_from(disk, directory, journals.contents)?)
        .and_then(check_end)
        .map_err(|location| location.describe_corruption(directory))
}

/// Deletes the files that only this format has. They would revive an outdated commit in a damaged journal.
pub(super) fn delete_end_files(disk: &Disk, directory: &Path) -> Result<(), FileError> {
    let mut has_deleted = false;
    for path in END_FILES.into_iter().chain([POSITION_FILE]).map(|name| directory.join(name)) {
        if disk.path_exists(&path)? {
            disk.delete_file(&path)?;
            has_deleted = true;
        }
    }
    if has_deleted { disk.sync_directory(directory) } else { Ok(()) }
}

/// Before version 4, commits share blocks and have no terminator, so an unreadable block may hide one.
fn check_unpadded_end(scan: &Scan, has_unreadable_block: [bool; 2]) -> Result<(), Location> {
    let mut locations = [scan.locate_append(), scan.locate_replacement()].into_iter();
    let hidden_commit = locations.find(|location| has_unreadable_block[location.file_index]);
    scan.find_gap(1).or(hidden_commit).or(scan.find_lost_commit()).map_or(Ok(()), Err)
}
