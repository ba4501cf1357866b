//! The names and sizes of the journal's files, and reads of them.

use std::path::{Path, PathBuf};

use crate::files::{BLOCK_SIZE, Disk, FileError, OpenOptions, allow_missing};

/// The initial size of each journal file, and the step by which it grows.
pub(super) const INITIAL_FILE_SIZE: usize = 128 << 10;
/// Bounds the memory for reading a file.
pub(super) const MAX_FILE_SIZE: usize = 256 << 20;

/// An offset in one of the two journal files. As an error, it is the first byte that is known to be corrupt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location {
    pub(super) file_index: usize,
    pub(super) offset: usize,
}

/// The content of both journal files, with zeros for unreadable blocks.
#[derive(Default)]
pub(super) struct JournalFiles {
    pub(super) contents: [Vec<u8>; 2],
    pub(super) has_unreadable_block: [bool; 2],
}

impl Location {
    pub(super) fn describe_corruption(self, directory: &Path) -> FileError {
        let damage = format!("it is corrupt at offset {}", self.offset);
        create_damage_error(&get_path(directory, self.file_index), &damage)
    }
}

impl JournalFiles {
    /// Fails if a file is missing or truncated, which no crash and no damaged block explains.
    pub(super) fn read_from(disk: &Disk, directory: &Path) -> Result<Self, FileError> {
        let mut files = Self::default();
        for file_index in 0..2 {
            let path = get_path(directory, file_index);
            let (content, is_readable) =
                read_file(disk, &path)?.ok_or_else(|| create_damage_error(&path, "it is missing"))?;
            if content.len() < INITIAL_FILE_SIZE {
                return Err(Location { file_index, offset: content.len() }.describe_corruption(directory));
            }
            (files.contents[file_index], files.has_unreadable_block[file_index]) = (content, !is_readable);
        }
        Ok(files)
    }
}

pub(super) fn get_path(directory: &Path, file_index: usize) -> PathBuf {
    directory.join(format!("journal-{file_index}"))
}

/// Returns the index of the file that a commit occupies, from its sequence number. Before version 6, from its generation.
pub(super) fn get_file_index(tag: u64) -> usize {
    (tag % 2) as usize
}

/// Returns the content of `path`, and whether all its blocks are readable, if it exists.
pub(super) fn read_file(disk: &Disk, path: &Path) -> Result<Option<(Vec<u8>, bool)>, FileError> {
    let file = allow_missing(disk.open_file(path, OpenOptions::READ))?;
    file.map(|file| file.read_readable_content(MAX_FILE_SIZE as u64)).transpose()
}

/// Makes `buffer` hold `size` zeros at an address that allows direct access, and returns those.
pub(super) fn prepare_aligned_buffer(buffer: &mut Vec<u8>, size: usize) -> &mut [u8] {
    buffer.clear();
    buffer.resize(size + BLOCK_SIZE, 0);
    let padding = buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
    &mut buffer[padding..padding + size]
}

fn create_damage_error(path: &Path, damage: &str) -> FileError {
    let remedy = "keep secrets/, move only journal-0, journal-1 and format.json out of the data directory, and restart";
    FileError::invalid(path, format!("{damage}; {remedy}"))
}
