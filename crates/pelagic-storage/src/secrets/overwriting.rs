//! Erases files by overwriting them.
//!
//! A file gets a temporary name before it is overwritten. So zeros under its own name are corruption, and not an
//! interrupted erasure. Every block that holds a secret is reachable through a durable name until it is overwritten.

use std::path::Path;

use zeroize::Zeroizing;

use crate::blobs::read_file;
use crate::files::{
    BLOCK_SIZE, Creation, Disk, DiskFile, FileError, OpenOptions, TEMPORARY_SUFFIX, allow_missing,
    append_suffix,
};

/// The second name of a file that is being replaced.
const REPLACED_SUFFIX: &str = ".replaced.tmp";

/// Atomically and durably creates or replaces `path` with mode 0600, and overwrites the content that it replaces.
pub(crate) fn replace_secret_file(disk: &Disk, path: &Path, content: &[u8]) -> Result<(), FileError> {
    let [new_path, replaced_path] =
        [TEMPORARY_SUFFIX, REPLACED_SUFFIX].map(|suffix| append_suffix(path, suffix));
    let options = OpenOptions { creation: Creation::Truncate, mode: 0o600, ..OpenOptions::WRITE };
    let file = disk.open_file(&new_path, options)?;
    // A power loss can keep a new block without the file's size, and nothing could then overwrite that block.
    file.write_all_at(&vec![0; content.len()], 0)?;
    allow_missing(disk.link_file(path, &replaced_path))?;
    let zeroed_file = file.clone();
    disk.start_worker("secret-sync", path)?
        .run_concurrently(move || zeroed_file.sync_data(), || disk.sync_parent_directory(path))?;
    file.write_all_at(content, 0)?;
    file.sync_all()?;
    disk.rename_file(&new_path, path)?;
    disk.sync_parent_directory(path)?;
    erase_temporary_file(disk, &replaced_path)
}

/// Erases a temporary file that a crash left among the secrets, unless it is the second name of a secret.
pub(crate) fn recover_temporary_file(disk: &Disk, path: &Path) -> Result<(), FileError> {
    // A power loss must not undo a killed process's rename once the file is overwritten.
    disk.sync_parent_directory(path)?;
    let read_file_id =
        |path: &Path| Ok::<_, FileError>(disk.find_metadata(path)?.map(|metadata| metadata.file_id));
    let is_replaced_file = path.as_os_str().as_encoded_bytes().ends_with(REPLACED_SUFFIX.as_bytes());
    if is_replaced_file && read_file_id(path)? == read_file_id(&path.with_extension("").with_extension(""))? {
        return disk.delete_file(path);
    }
    erase_temporary_file(disk, path)
}

/// Durably overwrites and deletes `path`, if it exists.
pub(crate) fn erase_file(disk: &Disk, path: &Path) -> Result<(), FileError> {
    erase_files(disk, &[path])
}

/// Like [`erase_file`], for `paths` of one directory, which is synced twice in all.
pub(super) fn erase_files(disk: &Disk, paths: &[impl AsRef<Path>]) -> Result<(), FileError> {
    let temporary_paths =
        Vec::from_iter(paths.iter().map(|path| append_suffix(path.as_ref(), TEMPORARY_SUFFIX)));
    let mut renamed_path = None;
    for (path, temporary_path) in paths.iter().zip(&temporary_paths) {
        renamed_path = allow_missing(disk.rename_file(path.as_ref(), temporary_path))?
            .map(|()| temporary_path)
            .or(renamed_path);
    }
    renamed_path.map_or(Ok(()), |path| disk.sync_parent_directory(path))?;
    erase_temporary_files(disk, &temporary_paths)
}

/// Like [`erase_file`], for a file that every start erases.
pub(crate) fn erase_temporary_file(disk: &Disk, path: &Path) -> Result<(), FileError> {
    erase_temporary_files(disk, &[path])
}

fn erase_temporary_files(disk: &Disk, paths: &[impl AsRef<Path>]) -> Result<(), FileError> {
    let mut deleted_path = None;
    for path in paths.iter().map(AsRef::as_ref) {
        if let Some(file) = allow_missing(disk.open_file(path, OpenOptions::WRITE))? {
            overwrite_file(file)?;
            disk.delete_file(path)?;
            deleted_path = Some(path);
        }
    }
    deleted_path.map_or(Ok(()), |path| disk.sync_parent_directory(path))
}

/// Erases `path` if it holds only zeros, which an interrupted erasure left before data directory version 4.
pub(crate) fn complete_legacy_erasure(disk: &Disk, path: &Path) -> Result<(), FileError> {
    let content = Zeroizing::new(read_file(disk, path)?);
    let is_overwritten = !content.is_empty() && content.iter().fold(0, |union, byte| union | byte) == 0;
    if is_overwritten { erase_temporary_file(disk, path) } else { Ok(()) }
}

/// Writes whole blocks, because a partial write fails on an unreadable one.
fn overwrite_file(file: DiskFile) -> Result<(), FileError> {
    let size = file.read_size()?;
    (0..size).step_by(BLOCK_SIZE).try_for_each(|offset| file.write_all_at(&[0; BLOCK_SIZE], offset))?;
    file.set_size(size)?;
    file.sync_data()
}
