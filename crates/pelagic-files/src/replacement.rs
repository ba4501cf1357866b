//! Durable creation and atomic replacement of whole files.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{Creation, Disk, FileError, OpenOptions, TEMPORARY_SUFFIX, append_suffix};

/// A large file is synced in chunks, so that it never fills the disk's queue ahead of the journal.
const SYNC_INTERVAL_BYTES: u64 = 512 << 10;

impl Disk {
    /// Durably creates `path` with mode 0600. Fails if it exists, and leaves no file after any other failure. Root gives the
    /// file to the owner of its directory, whose service could not read it otherwise.
    pub fn create_secret_file(&self, path: &Path, content: &[u8]) -> Result<(), FileError> {
        self.create_file_for_owner(path, content, 0o600)
    }

    /// Durably replaces `path`. After a crash it holds either the old or the new content.
    pub fn replace_file(&self, path: &Path, content: &[u8]) -> Result<(), FileError> {
        self.replace_file_with_mode(path, &[content], 0o644)
    }

    /// Like [`Self::replace_file`], for the concatenation of `parts` and the permission bits `mode`.
    pub fn replace_file_with_mode(&self, path: &Path, parts: &[&[u8]], mode: u32) -> Result<(), FileError> {
        self.replace_through_temporary_file(path, parts, TEMPORARY_SUFFIX, mode)
    }

    /// Like [`Self::replace_file_with_mode`], but calls for one `path` may overlap: each has its own temporary file, which
    /// the caller must delete after a crash.
    pub fn replace_shared_file(
        &self,
        path: &Path,
        parts: impl IntoIterator<Item: AsRef<[u8]>>,
        mode: u32,
    ) -> Result<(), FileError> {
        static CALL_COUNT: AtomicU64 = AtomicU64::new(0);
        let suffix = format!(".{}{TEMPORARY_SUFFIX}", CALL_COUNT.fetch_add(1, Ordering::Relaxed));
        self.replace_through_temporary_file(path, parts, &suffix, mode)
    }

    /// Like [`Self::replace_file`], for a tool that may run as root. The file gets its owner as in
    /// [`Self::create_secret_file`].
    pub fn replace_file_for_owner(&self, path: &Path, content: &[u8]) -> Result<(), FileError> {
        let temporary_path = append_suffix(path, TEMPORARY_SUFFIX);
        self.delete_file(&temporary_path)?;
        self.create_file_for_owner(&temporary_path, content, 0o644)?;
        self.publish_file(&temporary_path, path)
    }

    /// The creation is exclusive, so no link can make root give away another file.
    fn create_file_for_owner(&self, path: &Path, content: &[u8], mode: u32) -> Result<(), FileError> {
        let file =
            self.open_file(path, OpenOptions { creation: Creation::Exclusive, mode, ..OpenOptions::WRITE })?;
        let complete_file = || {
            if file.read_owner_id()? == 0 {
                match file.assign_directory_owner() {
                    // Root without `CAP_CHOWN`, as in a container, keeps its files like any other user.
                    Err(FileError::Io { cause, .. }) if cause.kind() == ErrorKind::PermissionDenied => {}
                    result => result?,
                }
            }
            file.write_all_at(content, 0)?;
            file.sync_all()?;
            self.sync_parent_directory(path)
        };
        complete_file().inspect_err(|_| drop(self.delete_file(path)))
    }

    fn replace_through_temporary_file(
        &self,
        path: &Path,
        parts: impl IntoIterator<Item: AsRef<[u8]>>,
        suffix: &str,
        mode: u32,
    ) -> Result<(), FileError> {
        let options = OpenOptions { creation: Creation::Truncate, mode, ..OpenOptions::WRITE };
        let file = self.open_file(&append_suffix(path, suffix), options)?;
        let (mut size, mut synced_size) = (0, 0);
        for part in parts {
            if size - synced_size >= SYNC_INTERVAL_BYTES {
                file.sync_data()?;
                synced_size = size;
            }
            file.write_all_at(part.as_ref(), size)?;
            size += part.as_ref().len() as u64;
        }
        file.sync_all()?;
        let temporary_path = file.get_path().to_owned();
        // Syncing the directory needs a descriptor too.
        drop(file);
        self.publish_file(&temporary_path, path)
    }

    fn publish_file(&self, temporary_path: &Path, path: &Path) -> Result<(), FileError> {
        self.run_operation("replace", path, |file_system| file_system.rename_file(temporary_path, path))?;
        self.sync_parent_directory(path)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn overlapping_replacements_of_one_file_both_succeed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("blob");
        let parts = [b"out", b"er!"]
            .into_iter()
            .inspect(|_| Disk::REAL.replace_shared_file(&path, [b"inner"], 0o600).unwrap());
        Disk::REAL.replace_shared_file(&path, parts, 0o600).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"outer!");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
