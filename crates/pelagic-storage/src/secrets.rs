//! The directory of secrets, and their erasure.
//!
//! A secret gets a temporary name before it is overwritten. So zeros under its own name are corruption, and not an
//! interrupted erasure.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::blobs::{BlobDirectory, read_file};
use crate::erasure_record::ErasureRecord;
use crate::files::{
    BLOCK_SIZE, Disk, DiskFile, FileError, OpenOptions, TEMPORARY_SUFFIX, allow_missing, append_suffix,
};

type Secret = Zeroizing<Vec<u8>>;

pub(crate) struct SecretDirectory {
    pub(crate) files: BlobDirectory,
    /// The content of each file, from which [`Self::repair_secrets`] restores it. The lock serializes all access, so
    /// that no repair follows an erasure.
    copies: Mutex<BTreeMap<String, Secret>>,
    /// Absent until [`Self::erase_restored_secrets`].
    erasures: Mutex<Option<ErasureRecord>>,
}

impl SecretDirectory {
    pub(crate) fn new(disk: &Disk, directory: PathBuf) -> Self {
        Self {
            files: BlobDirectory::new(disk, directory),
            copies: Mutex::default(),
            erasures: Mutex::default(),
        }
    }

    /// Erases each secret that the record beside `identity_path` lists, and adds every later erasure to that record.
    pub(crate) fn erase_restored_secrets(&self, identity_path: &Path) -> Result<(), FileError> {
        let erasures = ErasureRecord::read_from(self.files.get_disk(), identity_path)?;
        for (name, content) in self.read_secrets()? {
            if erasures.contains_secret(&name, &content) {
                tracing::warn!(
                    name,
                    "erasing a secret again; if data_directory was restored, destroy its backup"
                );
                self.erase_secret(&name)?;
            }
        }
        *self.erasures.lock() = Some(erasures);
        Ok(())
    }

    pub(crate) fn read_secrets(&self) -> Result<Vec<(String, Secret)>, FileError> {
        let mut copies = self.copies.lock();
        for name in self.files.list_blobs("")? {
            let content = self.files.read_blob(&name).map_err(|error| match error {
                FileError::Invalid { path, reason } => FileError::invalid(
                    &path,
                    format!("{reason}; move only this file out of the data directory, and restart; then erase it with `shred --remove`"),
                ),
                error => error,
            })?;
            copies.extend(content.map(|content| (name, Zeroizing::new(content))));
        }
        Ok(copies.clone().into_iter().collect())
    }

    pub(crate) fn write_secret(&self, name: &str, content: &[u8]) -> Result<(), FileError> {
        let mut copies = self.copies.lock();
        self.erasures.lock().iter_mut().try_for_each(|erasures| erasures.remove_secret(name, content))?;
        copies.insert(name.into(), Zeroizing::new(content.to_vec()));
        self.replace_file(name, content)
    }

    pub(crate) fn has_erased_secret(&self, name: &str, content: &[u8]) -> bool {
        self.erasures.lock().as_ref().is_some_and(|erasures| erasures.contains_secret(name, content))
    }

    /// Durably overwrites and deletes `name`, if it exists.
    pub(crate) fn erase_secret(&self, name: &str) -> Result<(), FileError> {
        let mut copies = self.copies.lock();
        if let (Some(content), Some(erasures)) = (copies.remove(name), &mut *self.erasures.lock()) {
            erasures.add_secret(name, &content);
        }
        erase_file(self.files.get_disk(), &self.files.get_path(name))
    }

    /// Writes each secret again whose file on the disk is missing or corrupt, and likewise the erasure record.
    pub(crate) fn repair_secrets(&self) -> Result<(), FileError> {
        // Its directory may be read-only, of which each erasure warns.
        let _ = self.erasures.lock().as_mut().map(ErasureRecord::repair_files);
        for (name, expected) in self.copies.lock().iter() {
            let path = self.files.get_path(name);
            let stored = match self.files.read_blob(name) {
                Err(FileError::Invalid { .. }) => None,
                result => result?.map(Zeroizing::new),
            };
            if !stored.is_some_and(|stored| stored.ct_eq(expected).into()) {
                tracing::warn!(path = %path.display(), "a secret is missing or corrupt; restoring it from memory");
                self.replace_file(name, expected)?;
            }
        }
        Ok(())
    }

    /// Like [`BlobDirectory::write_blob`], and overwrites the content that it replaces.
    fn replace_file(&self, name: &str, content: &[u8]) -> Result<(), FileError> {
        let path = self.files.get_path(name);
        let replaced_file = allow_missing(self.files.get_disk().open_file(&path, OpenOptions::WRITE))?;
        self.files.write_blob(name, content)?;
        replaced_file.map_or(Ok(()), overwrite_file)
    }
}

/// Durably overwrites and deletes `path`, if it exists.
pub(crate) fn erase_file(disk: &Disk, path: &Path) -> Result<(), FileError> {
    let temporary_path = append_suffix(path, TEMPORARY_SUFFIX);
    if allow_missing(disk.rename_file(path, &temporary_path))?.is_some() {
        disk.sync_parent_directory(path)?;
    }
    erase_temporary_file(disk, &temporary_path)
}

/// Like [`erase_file`], for a file that every start erases.
pub(crate) fn erase_temporary_file(disk: &Disk, path: &Path) -> Result<(), FileError> {
    let Some(file) = allow_missing(disk.open_file(path, OpenOptions::WRITE))? else { return Ok(()) };
    overwrite_file(file)?;
    disk.delete_file(path)?;
    disk.sync_parent_directory(path)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_erases_only_a_restored_secret_that_the_record_lists() {
        let directory = tempfile::tempdir().unwrap();
        let [path, identity_path] = ["secrets", "identity.json"].map(|name| directory.path().join(name));
        std::fs::create_dir(&path).unwrap();
        let start = |identity_path: &Path| {
            let secrets = SecretDirectory::new(&Disk::REAL, path.clone());
            secrets.erase_restored_secrets(identity_path).unwrap();
            secrets
        };
        let list_names = |secrets: &SecretDirectory| {
            Vec::from_iter(secrets.read_secrets().unwrap().into_iter().map(|(name, _)| name))
        };
        let secrets = start(&identity_path);
        for name in ["imported", "replaced", "restored"] {
            secrets.write_secret(name, &[1; 32]).unwrap();
            secrets.erase_secret(name).unwrap();
        }
        secrets.write_secret("imported", &[1; 32]).unwrap();
        secrets.files.write_blob("replaced", &[2; 32]).unwrap();
        secrets.files.write_blob("restored", &[1; 32]).unwrap();
        assert_eq!(list_names(&start(&identity_path)), ["imported", "replaced"]);

        // A record that cannot be written prevents no erasure.
        let secrets = start(&directory.path().join("absent/identity.json"));
        secrets.erase_secret("imported").unwrap();
        assert_eq!(list_names(&secrets), ["replaced"]);
    }
}
