//! Copies a whole data directory as a tar stream, and erases one.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use tar::{Archive, Builder, EntryType, Header};
use walkdir::WalkDir;

use crate::fence::FENCE_FILE;
use crate::files::{Disk, FileError, IoContext, allow_missing, encode_json, read_json_file, update_origin};
use crate::format::Format;
use crate::secrets::{WRAPPED_SUFFIX, erase_file};
use crate::{HISTORY_DIRECTORY, Owner};

/// The last entry of a stream, without which a truncated one would look complete.
const TRANSFER_FILE: &str = "transfer-v1.json";
const SUBDIRECTORIES: [&str; 4] = ["blobs", HISTORY_DIRECTORY, "rosters", "secrets"];
/// How the names of the files beside those begin, including temporary ones and those of earlier releases.
const FILE_PREFIXES: [&str; 8] =
    [".nobackup", "CACHEDIR.TAG", "anchor.json", "format", "journal", "origin-v", "transfer-v", "upgrade-v"];

/// The content of [`TRANSFER_FILE`].
#[derive(Serialize, Deserialize)]
struct TransferRecord {
    transfer_id: u64,
}

/// Returns the files of the data directory `directory`, but for its fence. A subdirectory may be a link to another volume.
///
/// Fails if it has an entry that no validator creates, since the caller would send or erase that.
pub fn list_data_files(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let walk = WalkDir::new(directory).follow_links(true).sort_by_file_name().into_iter();
    let is_skipped = |name: &str| name.starts_with(FENCE_FILE) || name == "lost+found";
    let mut paths = Vec::new();
    for entry in walk.filter_entry(|entry| !is_skipped(&entry.file_name().to_string_lossy())) {
        let entry = match entry {
            // Only root may open `lost+found`, which the walk attempts before it applies the filter.
            Err(error) if error.path().is_some_and(|path| path.ends_with("lost+found")) => continue,
            entry => entry.map_err(io::Error::from).add_context("list", directory)?,
        };
        let name = entry.file_name().to_string_lossy();
        let is_known = match entry.file_type().is_dir() {
            true => SUBDIRECTORIES.contains(&&*name),
            false => FILE_PREFIXES.iter().any(|prefix| name.starts_with(prefix)),
        };
        if entry.depth() == 1 && !is_known {
            let reason =
                format!("{name:?} is no part of a validator's data; move it out of data_directory first");
            return Err(FileError::invalid(directory, reason));
        }
        paths.extend(entry.file_type().is_file().then(|| entry.into_path()));
    }
    Ok(paths)
}

/// Returns whether a secret in `directory` needs a key that no other host has.
pub fn has_wrapped_secrets(directory: &Path) -> Result<bool, FileError> {
    Ok(list_data_files(directory)?.iter().any(|path| path.to_string_lossy().ends_with(WRAPPED_SUFFIX)))
}

/// Returns the validator to which `directory` belongs, if it is a data directory.
pub fn find_owner(directory: &Path) -> Result<Option<Owner>, FileError> {
    Ok(Format::read_from(&Disk::REAL, directory)?.map(|format| format.owner))
}

/// Returns the bytes that the files of `directory` occupy, without their holes. A validator may be using it.
pub fn measure_allocated_size(directory: &Path) -> Result<u64, FileError> {
    let paths = list_data_files(directory)?;
    Ok(paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum())
}

/// Returns the bytes that are free for the history of `directory`, which is most of its data.
pub fn measure_free_space(directory: &Path) -> Result<u64, FileError> {
    let usage =
        rustix::fs::statvfs(directory.join(HISTORY_DIRECTORY)).or_else(|_| rustix::fs::statvfs(directory));
    let usage = usage.map_err(io::Error::from).add_context("measure", directory)?;
    Ok(usage.f_bavail.saturating_mul(usage.f_frsize))
}

/// Returns the `transfer_id` of the last stream that `directory` has received to its end.
pub fn find_transfer_id(directory: &Path) -> Result<Option<u64>, FileError> {
    let record = allow_missing(read_json_file(&directory.join(TRANSFER_FILE)))?;
    Ok(record.map(|TransferRecord { transfer_id }| transfer_id))
}

/// Writes the files of the locked `directory` to `output`.
pub fn write_archive(directory: &Path, transfer_id: u64, output: impl Write) -> Result<(), FileError> {
    let mut builder = Builder::new(output);
    for path in list_data_files(directory)?.into_iter().filter(|path| !path.ends_with(TRANSFER_FILE)) {
        let name = path.strip_prefix(directory).expect("the walk stays below its root");
        builder.append_path_with_name(&path, name).add_context("send", &path)?;
    }
    let (mut header, content) = (Header::new_gnu(), encode_json(&TransferRecord { transfer_id }));
    header.set_size(content.len() as u64);
    header.set_mode(0o644);
    builder.append_data(&mut header, TRANSFER_FILE, &content[..]).add_context("send", directory)?;
    builder.into_inner().and_then(|mut output| output.flush()).add_context("send", directory)
}

/// Durably stores the stream of [`write_archive`] in the locked and empty `directory`.
pub fn read_archive(input: impl Read, directory: &Path) -> Result<(), FileError> {
    let mut archive = Archive::new(input);
    for entry in archive.entries().add_context("receive", directory)? {
        let mut entry = entry.add_context("receive", directory)?;
        let name = entry.path().add_context("receive", directory)?.into_owned();
        let is_file = matches!(entry.header().entry_type(), EntryType::Regular | EntryType::GNUSparse);
        if !is_file || !name.components().all(|component| matches!(component, Component::Normal(_))) {
            return Err(FileError::invalid(
                directory,
                format!("the stream has the unexpected entry {name:?}"),
            ));
        }
        let path = directory.join(&name);
        Disk::REAL.create_directory(path.parent().expect("it is below directory"))?;
        entry.unpack(&path).and_then(|_| File::open(&path)?.sync_all()).add_context("receive", &path)?;
        Disk::REAL.sync_parent_directory(&path)?;
        if name == Path::new(TRANSFER_FILE) {
            // The copy is the only one from now on.
            return update_origin(directory);
        }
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
