//! Blobs that only grow, as control logs do.
//!
//! A shorter version is written only if the stored one could not be read, and that error may be transient. So the longer
//! file stays, under another name, until a write reaches its size.

use std::path::{Path, PathBuf};

use super::BlobDirectory;
use crate::files::FileError;

const LONGER_EXTENSION: &str = "longer";

impl BlobDirectory {
    /// Like [`Self::read_blob`], but prefers a longer version that is intact.
    pub(crate) fn read_growing_blob(&self, name: &str) -> Result<Option<Vec<u8>>, FileError> {
        match self.read_blob_file(&self.get_longer_path(name), name).map_err(FileError::classify_read_error) {
            Ok(Some(longer)) => {
                let current = self.read_blob(name).ok().flatten();
                Ok(Some(current.filter(|current| current.len() >= longer.len()).unwrap_or(longer)))
            }
            Ok(None) | Err(FileError::Invalid { .. }) => self.read_blob(name),
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::write_blob`], but keeps the longest version.
    pub(crate) fn write_growing_blob(&self, name: &str, content: &[u8]) -> Result<(), FileError> {
        let (path, longer_path) = (self.get_path(name), self.get_longer_path(name));
        let size = (content.len() + size_of::<u32>()) as u64;
        if self.read_size(&path)? > size.max(self.read_size(&longer_path)?) {
            self.disk.delete_file(&longer_path)?;
            self.disk.link_file(&path, &longer_path)?;
            // The replacement must not become durable without the link.
            self.disk.sync_parent_directory(&longer_path)?;
        }
        self.write_blob(name, content)?;
        if self.read_size(&longer_path)? <= size { self.disk.delete_file(&longer_path) } else { Ok(()) }
    }

    fn get_longer_path(&self, name: &str) -> PathBuf {
        self.get_path(name).with_extension(LONGER_EXTENSION)
    }

    /// Returns 0 for a missing file.
    fn read_size(&self, path: &Path) -> Result<u64, FileError> {
        Ok(self.disk.find_metadata(path)?.map_or(0, |metadata| metadata.size))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::files::Disk;

    #[test]
    fn shorter_write_keeps_the_longest_intact_version() {
        let directory = tempfile::tempdir().unwrap();
        let blobs = BlobDirectory::new(&Disk::REAL, directory.path().into());
        let write_size = |size| {
            blobs.write_growing_blob("log-1", &vec![1; size]).unwrap();
            blobs.read_growing_blob("log-1").unwrap().unwrap().len()
        };
        assert_eq!([5, 1, 3, 2].map(write_size), [5; 4]);
        assert_eq!(blobs.list_blobs("").unwrap(), ["log-1"]);
        fs::write(blobs.get_longer_path("log-1"), [0; 9]).unwrap();
        assert_eq!([3, 5].map(write_size), [3, 5]);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
