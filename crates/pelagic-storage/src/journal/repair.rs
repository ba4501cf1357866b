//! Finds damage to the journal of a running node, which still has the records in memory.

use crc32fast::Hasher;
use parking_lot::Mutex;

use super::Journal;
use super::file_access::{INITIAL_FILE_SIZE, prepare_aligned_buffer};
use crate::files::{DiskFile, FileError, OpenOptions, get_parent_directory};

impl Journal {
    /// Reads the entries from the disk, and replaces both files if they are damaged. The reads do not delay a commit.
    pub fn repair_files(journal: &Mutex<Self>) -> Result<(), FileError> {
        for file_index in 0..2 {
            let guard = journal.lock();
            let mirror = &guard.mirrors[file_index];
            let (file, entries, replacement_count) =
                (mirror.file.clone(), mirror.get_entries().clone(), mirror.replacement_count);
            drop(guard);
            file.check_link()?;
            let is_intact = file.read_size()? >= INITIAL_FILE_SIZE as u64
                && compute_file_checksum(&file, entries.end_offset)? == entries.hasher.finalize();
            if is_intact {
                continue;
            }
            let mut journal = journal.lock();
            if journal.mirrors[file_index].replacement_count == replacement_count {
                let path = file.get_path();
                tracing::warn!(path = %path.display(), "the journal is corrupt; restoring it from memory");
                let (sequence, records) = (journal.sequence + 1, journal.records.clone());
                *journal =
                    Self::replace_files(file.get_disk(), get_parent_directory(path), sequence, records)?;
            }
        }
        Ok(())
    }
}

/// Returns the CRC-32 of the first `size` bytes of `file`. It bypasses the page cache, which would hide damage, and in
/// which a readahead during a direct write could leave an outdated block.
fn compute_file_checksum(file: &DiskFile, size: usize) -> Result<u32, FileError> {
    let file =
        file.get_disk().open_file(file.get_path(), OpenOptions { is_direct: true, ..OpenOptions::READ })?;
    let (mut hasher, mut buffer) = (Hasher::new(), Vec::new());
    for offset in (0..size).step_by(INITIAL_FILE_SIZE) {
        let chunk = prepare_aligned_buffer(&mut buffer, INITIAL_FILE_SIZE.min(size - offset));
        file.read_readable_blocks(chunk, offset as u64)?;
        hasher.update(chunk);
    }
    Ok(hasher.finalize())
}
