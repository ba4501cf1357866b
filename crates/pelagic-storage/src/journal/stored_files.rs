//! Reads the five files of a journal, without interpreting them.

use std::path::Path;

use super::file_access::{END_FILES, MAX_FILE_SIZE, POSITION_FILE, create_damage_error, get_path};
use crate::files::{Disk, FileError, OpenOptions, allow_missing};

/// The content of each file, with zeros for unreadable blocks.
#[derive(Default)]
pub(crate) struct StoredFiles {
    pub(super) journals: [Vec<u8>; 2],
    /// Whether each of `journals` has an unreadable block.
    pub(crate) has_unreadable_block: [bool; 2],
    /// Those of [`END_FILES`] that exist.
    pub(super) end_files: Vec<Vec<u8>>,
    /// It is empty if [`POSITION_FILE`] is missing.
    pub(super) position_file: Vec<u8>,
}

impl StoredFiles {
    pub(crate) fn read_from(disk: &Disk, directory: &Path) -> Result<Self, FileError> {
        let read_file = |path: &Path| {
            let file = allow_missing(disk.open_file(path, OpenOptions::READ))?;
            file.map(|file| file.read_readable_content(MAX_FILE_SIZE as u64)).transpose()
        };
        let mut files = Self::default();
        for index in 0..2 {
            let path = get_path(directory, index);
            let (content, is_readable) =
                read_file(&path)?.ok_or_else(|| create_damage_error(&path, "it is missing"))?;
            (files.journals[index], files.has_unreadable_block[index]) = (content, !is_readable);
        }
        for name in END_FILES {
            files.end_files.extend(read_file(&directory.join(name))?.map(|(content, _)| content));
        }
        files.position_file = read_file(&directory.join(POSITION_FILE))?.unwrap_or_default().0;
        Ok(files)
    }
}
