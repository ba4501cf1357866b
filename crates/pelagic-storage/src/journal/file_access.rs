//! The names and sizes of the journal's files, and direct writes to them.

use std::path::{Path, PathBuf};

use crate::files::{BLOCK_SIZE, Creation, Disk, DiskFile, FileError, OpenOptions};

pub(super) const END_FILES: [&str; 2] = ["journal-copy-0", "journal-copy-1"];
pub(super) const POSITION_FILE: &str = "journal-end";
/// The initial size of each journal file, and the step by which it grows. It never shrinks.
pub(super) const INITIAL_FILE_SIZE: usize = 128 << 10;
/// Bounds the memory for reading a file.
pub(super) const MAX_FILE_SIZE: usize = 256 << 20;

pub(super) fn get_path(directory: &Path, file_index: usize) -> PathBuf {
    directory.join(format!("journal-{file_index}"))
}

/// Returns the index of the file that `generation` occupies.
pub(super) fn get_file_index(generation: u64) -> usize {
    (generation % 2) as usize
}

/// Opens `path` for direct writes. If it is missing, it is created durably.
pub(super) fn open_for_writing(disk: &Disk, path: &Path) -> Result<DiskFile, FileError> {
    let is_new = !disk.path_exists(path)?;
    let options =
        OpenOptions { creation: Creation::IfMissing, mode: 0o600, is_direct: true, ..OpenOptions::WRITE };
    let file = disk.open_file(path, options)?;
    if is_new {
        disk.sync_parent_directory(path)?;
    }
    Ok(file)
}

pub(super) fn write_durably(file: &DiskFile, content: &[u8], offset: usize) -> Result<(), FileError> {
    write_blocks(file, content, offset)?;
    file.sync_data()
}

/// Writes `content` at the aligned `offset`, from an aligned buffer, padded with zeros to whole blocks.
pub(super) fn write_blocks(file: &DiskFile, content: &[u8], offset: usize) -> Result<(), FileError> {
    let size = content.len().next_multiple_of(BLOCK_SIZE);
    let mut buffer = vec![0; size + BLOCK_SIZE];
    let blocks = align_buffer(&mut buffer, size);
    blocks[..content.len()].copy_from_slice(content);
    file.write_all_at(blocks, offset as u64)
}

/// Returns `size` bytes of `buffer`, which is at least one block longer, at an address that allows direct access.
pub(super) fn align_buffer(buffer: &mut [u8], size: usize) -> &mut [u8] {
    let padding = buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
    &mut buffer[padding..padding + size]
}

pub(super) fn create_damage_error(path: &Path, damage: &str) -> FileError {
    let remedy = "keep secrets/, move only journal-0, journal-1 and format.json out of the data directory, and restart";
    FileError::invalid(path, format!("{damage}; {remedy}"))
}
