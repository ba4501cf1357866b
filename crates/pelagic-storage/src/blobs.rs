//! A directory of named files, each followed by the CRC-32 of its name and content.

mod growing;

use std::borrow::Cow;
use std::io::SeekFrom;
use std::path::{Path, PathBuf};

use crc32fast::Hasher;
use pelagic_types::store::locate_range;
use zeroize::Zeroize;

use crate::files::{Disk, DiskFile, FileError, TEMPORARY_SUFFIX, allow_missing};

/// Bounds the memory for reading a file. The largest blob, a control log of 1,000 members, is a few MiB.
const MAX_BLOB_SIZE: u64 = 64 << 20;

/// A directory of named files with checksums.
pub struct BlobDirectory {
    disk: Disk,
    directory: PathBuf,
}

impl BlobDirectory {
    pub(crate) fn new(disk: &Disk, directory: PathBuf) -> Self {
        Self { disk: disk.clone(), directory }
    }

    pub(crate) fn get_disk(&self) -> &Disk {
        &self.disk
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the content of `name`, or `None` if it does not exist. An unreadable file is invalid.
    pub fn read_blob(&self, name: &str) -> Result<Option<Vec<u8>>, FileError> {
        self.read_blob_unclassified(name).map_err(FileError::classify_read_error)
    }

    /// Like [`Self::read_blob`], but an unreadable file gives [`FileError::Io`].
    pub fn read_blob_unclassified(&self, name: &str) -> Result<Option<Vec<u8>>, FileError> {
        self.read_blob_file(&self.get_path(name), name)
    }

    fn read_blob_file(&self, path: &Path, name: &str) -> Result<Option<Vec<u8>>, FileError> {
        let Some(mut content) = allow_missing(read_file(&self.disk, path))? else {
            return Ok(None);
        };
        match content.split_last_chunk() {
            Some((body, checksum)) if compute_checksum(name, body) == *checksum => {
                content.truncate(body.len());
                Ok(Some(content))
            }
            _ => {
                // It may be most of a secret.
                content.zeroize();
                Err(create_checksum_error(path))
            }
        }
    }

    /// Returns `size` bytes of the content of `name` from `start`, without verifying the checksum.
    pub(crate) fn read_blob_range(
        &self,
        name: &str,
        start: SeekFrom,
        size: usize,
    ) -> Result<Option<Vec<u8>>, FileError> {
        let path = self.get_path(name);
        let Some(file) =
            allow_missing(open_uncached(&self.disk, &path)).map_err(FileError::classify_read_error)?
        else {
            return Ok(None);
        };
        let content_size = file.read_size()?.saturating_sub(size_of::<u32>() as u64);
        let offset = locate_range(content_size, start, size)
            .ok_or_else(|| FileError::invalid(&path, format!("it lacks {size} bytes at {start:?}")))?;
        let mut content = vec![0; size];
        file.read_exact_at(&mut content, offset).map_err(FileError::classify_read_error)?;
        Ok(Some(content))
    }

    /// Atomically and durably creates or replaces `name`, with mode 0600.
    pub fn write_blob(&self, name: &str, content: &[u8]) -> Result<(), FileError> {
        self.write_blob_parts(name, [content.into()].into_iter())
    }

    /// Like [`Self::write_blob`], for the concatenation of `parts`.
    pub(crate) fn write_blob_parts<'a>(
        &self,
        name: &str,
        parts: impl Iterator<Item = Cow<'a, [u8]>>,
    ) -> Result<(), FileError> {
        self.disk.replace_shared_file(
            &self.get_path(name),
            append_checksum(create_hasher(name), parts),
            0o600,
        )
    }

    /// Deletes `name` if it exists. It may reappear after a power loss.
    pub fn delete_blob(&self, name: &str) -> Result<(), FileError> {
        self.disk.delete_file(&self.get_path(name))
    }

    /// Returns the names that start with `prefix`, in any order.
    pub fn list_blobs(&self, prefix: &str) -> Result<Vec<String>, FileError> {
        self.list_files(|name| name.starts_with(prefix) && is_valid_name(name))
    }

    /// Syncs the renames of a killed process, and calls `remove_file` for the temporary files of interrupted writes.
    pub(crate) fn recover_directory(
        &self,
        remove_file: fn(&Disk, &Path) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        // It comes first: otherwise a power loss could give an overwritten secret its own name again.
        self.disk.sync_directory(&self.directory)?;
        let names = self.list_files(|name| name.ends_with(TEMPORARY_SUFFIX))?;
        names.into_iter().try_for_each(|name| remove_file(&self.disk, &self.directory.join(name)))
    }

    fn list_files(&self, condition: impl Fn(&str) -> bool) -> Result<Vec<String>, FileError> {
        let mut names = self.disk.list_directory(&self.directory)?;
        names.retain(|name| condition(name));
        Ok(names)
    }

    /// Returns the file of `name`, which must match `[a-z0-9-]+`.
    pub fn get_path(&self, name: &str) -> PathBuf {
        assert!(is_valid_name(name), "blob name {name:?} does not match [a-z0-9-]+");
        self.directory.join(name)
    }
}

fn is_valid_name(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
}

fn create_checksum_error(path: &Path) -> FileError {
    FileError::invalid(path, "its checksum is wrong")
}

fn create_hasher(name: &str) -> Hasher {
    let mut hasher = Hasher::new();
    hasher.update(name.as_bytes());
    hasher
}

/// Returns `parts`, followed by their checksum under `hasher`.
fn append_checksum<'a>(
    hasher: Hasher,
    parts: impl Iterator<Item = Cow<'a, [u8]>>,
) -> impl Iterator<Item = Cow<'a, [u8]>> {
    parts.map(Some).chain([None]).scan(hasher, |hasher, part| match part {
        Some(part) => {
            hasher.update(&part);
            Some(part)
        }
        None => Some(hasher.clone().finalize().to_le_bytes().to_vec().into()),
    })
}

pub(crate) fn compute_checksum(name: &str, content: &[u8]) -> [u8; 4] {
    let mut hasher = create_hasher(name);
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

/// Reads `path` without reallocation, which would leave copies of a secret in freed memory.
pub(crate) fn read_file(disk: &Disk, path: &Path) -> Result<Vec<u8>, FileError> {
    open_uncached(disk, path)?.read_content(MAX_BLOB_SIZE)
}

/// Opens `path` so that the next read reaches the disk. The page cache would hide a bad sector from the scrub.
fn open_uncached(disk: &Disk, path: &Path) -> Result<DiskFile, FileError> {
    disk.open_for_reading(path).inspect(|file| file.evict_cached_blocks(0..0))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Returns how many bytes this thread fetches from a disk during `operation`.
    fn count_fetched_bytes(operation: impl FnOnce()) -> u64 {
        let read_counter = || -> Option<u64> {
            let counters = fs::read_to_string("/proc/thread-self/io").ok()?;
            counters.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
        };
        let initial_count = read_counter().unwrap_or(0);
        operation();
        read_counter().unwrap_or(0) - initial_count
    }

    #[test]
    fn reads_reach_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let blobs = BlobDirectory::new(&Disk::REAL, directory.path().into());
        ["control", "whole", "range"].iter().for_each(|name| blobs.write_blob(name, &[1; 9000]).unwrap());
        let control_path = blobs.get_path("control");
        Disk::REAL.open_for_reading(&control_path).unwrap().evict_cached_blocks(0..0);
        // A temporary directory in memory has no disk to reach.
        let has_disk = count_fetched_bytes(|| drop(fs::read(&control_path))) > 0;
        let counts = [
            count_fetched_bytes(|| drop(blobs.read_blob("whole").unwrap())),
            count_fetched_bytes(|| drop(blobs.read_blob_range("range", SeekFrom::Start(1), 1).unwrap())),
        ];
        assert!(!has_disk || counts.iter().all(|count| *count > 0), "{counts:?}");
    }
}
