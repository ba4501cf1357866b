//! Finds damage to the journal of a running node, which still has the records in memory.

use crc32fast::Hasher;
use parking_lot::Mutex;

use super::file_access::{INITIAL_FILE_SIZE, align_buffer};
use super::{EndFiles, Journal};
use crate::files::{BLOCK_SIZE, DiskFile, FileError, OpenOptions, get_parent_directory};

impl Journal {
    /// Reads the commits from the disk, and writes them again if they are damaged. The read does not delay a commit.
    pub fn repair_files(journal: &Mutex<Self>) -> Result<(), FileError> {
        let guard = journal.lock();
        guard.check_links()?;
        let (file, end) = (guard.get_file().clone(), guard.last_commit.get_end());
        let expected_checksum = guard.content_hasher.clone().finalize();
        drop(guard);
        let directory = get_parent_directory(file.get_path());
        let checksum = compute_file_checksum(&file, end.offset)?;

        let mut journal = journal.lock();
        let mut is_damaged =
            journal.last_commit.generation == end.generation && checksum != expected_checksum;
        for file in &journal.files {
            if file.read_size()? < INITIAL_FILE_SIZE as u64 {
                file.set_size(INITIAL_FILE_SIZE as u64)?;
                is_damaged = true;
            }
        }
        if !journal.end_files.are_linked() {
            journal.end_files = EndFiles::open(file.get_disk(), directory, &journal.last_commit)?;
        }
        if is_damaged {
            tracing::warn!(path = %file.get_path().display(), "the journal is corrupt; restoring it from memory");
            journal.rewrite_records()?;
        }
        Ok(())
    }
}

/// Returns the CRC-32 of the first `size` bytes of `file`. It bypasses the page cache, which would hide damage, and in
/// which a readahead during a direct write could leave an outdated block.
fn compute_file_checksum(file: &DiskFile, size: usize) -> Result<u32, FileError> {
    let file =
        file.get_disk().open_file(file.get_path(), OpenOptions { is_direct: true, ..OpenOptions::READ })?;
    let (mut hasher, mut buffer) = (Hasher::new(), vec![0; INITIAL_FILE_SIZE + BLOCK_SIZE]);
    for offset in (0..size).step_by(INITIAL_FILE_SIZE) {
        let chunk = align_buffer(&mut buffer, INITIAL_FILE_SIZE.min(size - offset));
        file.read_readable_blocks(chunk, offset as u64)?;
        hasher.update(chunk);
    }
    Ok(hasher.finalize())
}
