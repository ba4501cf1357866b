//! Copies a whole data directory as a tar stream, and erases one.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Component, Path, PathBuf};

use tar::{Archive, Builder, EntryType, Header};
use walkdir::WalkDir;

use crate::fence::FENCE_FILE;
use crate::files::{Disk, FileError, IoContext, update_origin};
use crate::secrets::{WRAPPED_SUFFIX, erase_file};

/// The last entry of a stream, without which a truncated one would look complete.
const END_ENTRY: &str = "end-of-stream";

/// Returns the files of the data directory `directory`, but for its fence. A subdirectory may be a link to another volume.
pub fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let walk = WalkDir::new(directory).follow_links(true).sort_by_file_name().into_iter();
    let mut paths = Vec::new();
    for entry in
        walk.filter_entry(|entry| entry.file_name() != FENCE_FILE && entry.file_name() != "lost+found")
    {
        let entry = entry.map_err(io::Error::from).add_context("list", directory)?;
        paths.extend(entry.file_type().is_file().then(|| entry.into_path()));
    }
    Ok(paths)
}

/// Returns whether a secret in `directory` needs a key that no other host has.
pub fn has_wrapped_secrets(directory: &Path) -> Result<bool, FileError> {
    let paths = list_data_files(&directory.join("secrets"))?;
    Ok(paths.iter().any(|path| path.to_string_lossy().ends_with(WRAPPED_SUFFIX)))
}

/// Writes the files of the locked `directory` to `output`.
pub fn write_archive(directory: &Path, output: impl Write) -> Result<(), FileError> {
    let mut builder = Builder::new(output);
    for path in list_data_files(directory)? {
        let name = path.strip_prefix(directory).expect("the walk stays below its root");
        builder.append_path_with_name(&path, name).add_context("send", &path)?;
    }
    let mut header = Header::new_gnu();
    header.set_size(0);
    builder.append_data(&mut header, END_ENTRY, io::empty()).add_context("send", directory)?;
    builder.into_inner().and_then(|mut output| output.flush()).add_context("send", directory)
}

/// Durably stores the stream of [`write_archive`] in the locked and empty `directory`.
pub fn read_archive(input: impl Read, directory: &Path) -> Result<(), FileError> {
    let mut archive = Archive::new(input);
    for entry in archive.entries().add_context("receive", directory)? {
        let mut entry = entry.add_context("receive", directory)?;
        let name = entry.path().add_context("receive", directory)?.into_owned();
        if name == Path::new(END_ENTRY) {
            // The copy is the only one from now on.
            return update_origin(directory);
        }
        let is_file = matches!(entry.header().entry_type(), EntryType::Regular | EntryType::GNUSparse);
        if !is_file || !name.components().all(|component| matches!(component, Component::Normal(_))) {
            return Err(FileError::invalid(
                directory,
                format!("the stream has the unexpected entry {name:?}"),
            ));
        }
        let path = directory.join(name);
        Disk::REAL.create_directory(path.parent().expect("it is below directory"))?;
        entry.unpack(&path).and_then(|_| File::open(&path)?.sync_all()).add_context("receive", &path)?;
        Disk::REAL.sync_parent_directory(&path)?;
    }
    Err(FileError::invalid(directory, "the stream from the old host has ended early"))
}

/// Overwrites the secrets of the locked and fenced `directory`, and then deletes its other files.
pub fn erase_data_files(directory: &Path) -> Result<(), FileError> {
    let (secret_paths, other_paths): (Vec<_>, Vec<_>) =
        list_data_files(directory)?.into_iter().partition(|path| path.starts_with(directory.join("secrets")));
    secret_paths.iter().try_for_each(|path| erase_file(&Disk::REAL, path))?;
    other_paths.iter().try_for_each(|path| fs::remove_file(path).add_context("delete", path))?;
    // A file that returned after a power loss would join the next content.
    let mut parents = Vec::from_iter(other_paths.iter().filter_map(|path| path.parent()));
    parents.dedup();
    parents.into_iter().try_for_each(|parent| Disk::REAL.sync_directory(parent))
}
