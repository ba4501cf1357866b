//! The journal before data directory version 4, whose commits share blocks and have no terminator.

use std::path::Path;

use crate::files::{Disk, FileError};
use crate::journal::{Journal, Location, Scan, StoredFiles};

/// Returns the records of the journal in `directory`, if it is unpadded.
pub(crate) fn read_records(disk: &Disk, directory: &Path) -> Result<Option<Vec<Vec<u8>>>, FileError> {
    Ok(scan_files(disk, directory)?.map(|scan| scan.records))
}

/// Writes the records of an unpadded journal as the next generation.
///
/// It replaces whole files: a write in place that a power loss leaves unreadable could not be told from a lost commit.
pub(crate) fn convert_files(disk: &Disk, directory: &Path) -> Result<(), FileError> {
    let Some(scan) = scan_files(disk, directory)? else { return Ok(()) };
    Journal::replace_files(disk, directory, scan.end.generation + 1, &scan.records)
}

fn scan_files(disk: &Disk, directory: &Path) -> Result<Option<Scan>, FileError> {
    check_files(StoredFiles::read_from(disk, directory)?)
        .map_err(|location| location.describe_corruption(directory))
}

fn check_files(files: StoredFiles) -> Result<Option<Scan>, Location> {
    let has_unreadable_block = files.has_unreadable_block;
    let scan = Scan::new(files)?;
    if scan.is_padded {
        return Ok(None);
    }
    // J3 and J4 do not hold for this format, so an unreadable block may hide a commit.
    let mut locations = [scan.locate_append(), scan.locate_replacement()].into_iter();
    let hidden_commit = locations.find(|location| has_unreadable_block[location.file_index]);
    scan.find_gap(1).or(hidden_commit).or(scan.find_lost_commit()).map_or(Ok(Some(scan)), Err)
}

#[cfg(test)]
mod tests {
    use pelagic_simulated_disk::{Damage, SimulatedDisk};

    use super::*;
    use crate::journal::frames::encode_frame;

    const FILE_SIZE: usize = 128 << 10;
    const ROOT: &str = "/";

    /// Returns a disk with the records `vote` and `lock` in `journal-0`, and `filler` in each byte of `journal-1`.
    fn create_journal(filler: u8) -> SimulatedDisk {
        let mut content = encode_frame(6, 0, b"\x04\0\0\0vote");
        content.extend(encode_frame(6, content.len(), b"\x04\0\0\0lock"));
        content.resize(FILE_SIZE, 0);
        let disk = SimulatedDisk::new(0);
        disk.get_disk().replace_file(Path::new("/journal-0"), &content).unwrap();
        disk.get_disk().replace_file(Path::new("/journal-1"), &vec![filler; FILE_SIZE]).unwrap();
        disk
    }

    #[test]
    fn converts_once_and_never_resumes_the_old_generation() {
        // A power loss has torn the conversion by release 0.3.
        let (disk, root) = (create_journal(0x5a).get_disk(), Path::new(ROOT));
        for _ in 0..2 {
            convert_files(&disk, root).unwrap();
            assert_eq!(Journal::read_records(&disk, root).unwrap(), [b"vote", b"lock"]);
            assert_eq!(Scan::new(StoredFiles::read_from(&disk, root).unwrap()).unwrap().end.generation, 7);
        }
        disk.replace_file(Path::new("/journal-1"), &vec![0; FILE_SIZE]).unwrap();
        assert!(convert_files(&disk, root).unwrap_err().to_string().contains("journal-1 is invalid"));
    }

    #[test]
    fn refuses_a_file_with_an_unreadable_block() {
        for (path, expected_offset) in [("/journal-0", 48), ("/journal-1", 0)] {
            let disk = create_journal(0);
            assert!(read_records(&disk.get_disk(), Path::new(ROOT)).unwrap().is_some());
            disk.damage_block(path, 1, Damage::Unreadable);
            let message = convert_files(&disk.get_disk(), Path::new(ROOT)).unwrap_err().to_string();
            assert!(
                message
                    .starts_with(&format!("{path} is invalid: it is corrupt at offset {expected_offset};")),
                "{message}"
            );
        }
    }

    #[test]
    fn refuses_a_damaged_commit_that_another_follows() {
        let disk = create_journal(0).get_disk();
        let file = disk.open_file(Path::new("/journal-0"), crate::files::OpenOptions::WRITE).unwrap();
        file.write_all_at(&encode_frame(6, 77, b"\x04\0\0\0next"), 77).unwrap();
        let message = read_records(&disk, Path::new(ROOT)).unwrap_err().to_string();
        assert!(message.contains("corrupt at offset 48;"), "{message}");
    }
}
