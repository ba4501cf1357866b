//! Finds damage to the journal of a running node, which still has the records in memory.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crc32fast::Hasher;
use parking_lot::Mutex;

use super::{DIRECT_FLAG, EndFiles, INITIAL_FILE_SIZE, Journal, align_buffer};
use crate::files::{BLOCK_SIZE, FileError, IoContext, get_parent_directory, read_readable_blocks};

impl Journal {
    /// Reads the commits from the disk, and writes them again if they are damaged. The read does not delay a commit.
    pub fn repair_files(journal: &Mutex<Self>) -> Result<(), FileError> {
        let guard = journal.lock();
        guard.check_links()?;
        let (path, generation, end_offset) = (guard.get_file().0.clone(), guard.generation, guard.end_offset);
        let expected_checksum = guard.content_hasher.clone().finalize();
        drop(guard);
        let directory = get_parent_directory(&path);
        let checksum = compute_file_checksum(&path, end_offset)?;

        let mut journal = journal.lock();
        let mut is_damaged = journal.generation == generation && checksum != expected_checksum;
        for (path, file) in &journal.files {
            if file.metadata().add_context("stat", path)?.len() < INITIAL_FILE_SIZE as u64 {
                file.set_len(INITIAL_FILE_SIZE as u64).add_context("extend", path)?;
                is_damaged = true;
            }
        }
        if !journal.end_files.are_linked() {
            journal.end_files = EndFiles::open(directory, journal.generation, journal.end_offset)?;
        }
        if is_damaged {
            tracing::warn!(path = %path.display(), "the journal is corrupt; restoring it from memory");
            journal.rewrite_records()?;
        }
        Ok(())
    }
}

/// Returns the CRC-32 of the first `size` bytes of `path`. It bypasses the page cache, which would hide damage, and in
/// which a readahead during a direct write could leave an outdated block.
fn compute_file_checksum(path: &Path, size: usize) -> Result<u32, FileError> {
    let file = File::options().read(true).custom_flags(DIRECT_FLAG).open(path).add_context("open", path)?;
    let (mut hasher, mut buffer) = (Hasher::new(), vec![0; INITIAL_FILE_SIZE + BLOCK_SIZE]);
    for offset in (0..size).step_by(INITIAL_FILE_SIZE) {
        let chunk = align_buffer(&mut buffer, INITIAL_FILE_SIZE.min(size - offset));
        read_readable_blocks(&file, chunk, offset as u64).add_context("read", path)?;
        hasher.update(chunk);
    }
    Ok(hasher.finalize())
}
