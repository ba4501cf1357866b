//! Finds the initial keys that `pelagic keygen` of 0.2 and 0.3 wrote beside an identity.

use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{FileError, IoContext, allow_missing, get_parent_directory};

const FILE_STEM: &str = "initial-key";

/// Returns the paths of the initial keys beside `identity_path`.
pub fn list_key_files(identity_path: &Path) -> Result<Vec<PathBuf>, FileError> {
    list_files(identity_path, ".json")
}

pub(crate) fn list_files(identity_path: &Path, extension: &str) -> Result<Vec<PathBuf>, FileError> {
    let directory = get_parent_directory(identity_path);
    let is_key_file = |name: &str| {
        let suffix = name.strip_prefix(FILE_STEM).and_then(|name| name.strip_suffix(extension));
        suffix.is_some_and(|suffix| suffix.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()))
    };
    let mut paths = Vec::new();
    for entry in allow_missing(fs::read_dir(directory).add_context("list", directory))?.into_iter().flatten()
    {
        let entry = entry.add_context("list", directory)?;
        if entry.file_name().to_str().is_some_and(is_key_file) {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}
