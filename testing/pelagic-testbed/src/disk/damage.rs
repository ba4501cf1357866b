//! Changes to the data directory of a stopped validator.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use walkdir::WalkDir;

/// Returns the regular files under `directory` in path order; none if it does not exist.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

/// Deletes `directory` if it exists.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() { fs::remove_dir_all(directory) } else { Ok(()) }
}

/// Replaces `destination` with a copy of `source`, permissions included.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    remove_directory(destination)?;
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let target =
            destination.join(entry.path().strip_prefix(source).expect("the entry is under `source`"));
        if entry.file_type().is_dir() {
            fs::create_dir_all(&target)?;
            fs::set_permissions(&target, entry.metadata()?.permissions())?;
        } else {
            fs::copy(entry.path(), &target)?;
        }
    }
    Ok(())
}

/// Inverts one nonzero byte of one file under `directory`, both selected by `random`. Returns the file.
pub fn corrupt_file(directory: &Path, random: u64) -> io::Result<Option<PathBuf>> {
    let mut paths = list_files(directory);
    let rotation = (random >> 32) as usize % paths.len().max(1);
    paths.rotate_left(rotation);
    for path in paths {
        let mut bytes = fs::read(&path)?;
        // Zero bytes are mostly preallocated space, where corruption has no effect.
        let offsets: Vec<usize> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
        if !offsets.is_empty() {
            bytes[offsets[random as usize % offsets.len()]] ^= 0xff;
            fs::write(&path, bytes)?;
            return Ok(Some(path));
        }
    }
    Ok(None)
}
