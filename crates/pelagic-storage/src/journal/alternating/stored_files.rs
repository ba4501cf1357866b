//! Reads the five files of a journal, without interpreting them.

use std::path::Path;

use crate::files::{Disk, FileError};
use crate::journal::file_access::read_file;

pub(super) const END_FILES: [&str; 2] = ["journal-copy-0", "journal-copy-1"];
pub(super) const POSITION_FILE: &str = "journal-end";

/// The content of each file, with zeros for unreadable blocks.
pub(super) struct StoredFiles {
    pub(super) journals: [Vec<u8>; 2],
    /// Those of [`END_FILES`] that exist.
    pub(super) end_files: Vec<Vec<u8>>,
    /// It is empty if [`POSITION_FILE`] is missing.
    pub(super) position_file: Vec<u8>,
}

impl StoredFiles {
    pub(super) fn read_from(
        disk: &Disk,
        directory: &Path,
        journals: [Vec<u8>; 2],
    ) -> Result<Self, FileError> {
        let mut end_files = Vec::new();
        for name in END_FILES {
            end_files.extend(read_file(disk, &directory.join(name))?.map(|(content, _)| content));
        }
        let position_file = read_file(disk, &directory.join(POSITION_FILE))?.unwrap_or_default().0;
        Ok(Self { journals, end_files, position_file })
    }
}
