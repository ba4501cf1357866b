//! The files beside `identity_file` that list the erased secrets, so that restoring a data directory revives none.
//!
//! Each is a sequence of SHA-256 digests, each of one secret's name and content. So their loss or corruption can only leave
//! a restored secret in place, and never costs one that the node needs. Both have the same content, so an unreadable one can
//! be replaced.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pelagic_crypto::sha256::Sha256;

use crate::blobs::read_file;
use crate::files::{Disk, FileError, allow_missing};

const EXTENSIONS: [&str; 2] = ["erased-v1.bin", "erased-v1-copy.bin"];
const DOMAIN: &[u8] = b"pelagic-erased-secret-v1";

type Digest = [u8; 32];

pub(crate) struct ErasureRecord {
    disk: Disk,
    paths: [PathBuf; 2],
    digests: BTreeSet<Digest>,
}

impl ErasureRecord {
    /// Reads the record beside `identity_path`. Fails if it exists and neither file is readable.
    pub(crate) fn read_from(disk: &Disk, identity_path: &Path) -> Result<Self, FileError> {
        let paths = EXTENSIONS.map(|extension| identity_path.with_extension(extension));
        let mut record = Self { disk: disk.clone(), paths, digests: BTreeSet::new() };
        let results = record.merge_files();
        let has_readable_file = results.iter().any(|result| matches!(result, Ok(Some(_))));
        for error in results.into_iter().filter_map(Result::err) {
            match error.classify_read_error() {
                error if has_readable_file => {
                    tracing::warn!(%error, "using the other list of erased secrets")
                }
                FileError::Invalid { path, reason } => {
                    let remedy =
                        "unless data_directory was restored from a backup, delete this file and restart";
                    return Err(FileError::invalid(&path, format!("{reason}; {remedy}")));
                }
                error => return Err(error),
            }
        }
        Ok(record)
    }

    pub(crate) fn contains_secret(&self, name: &str, content: &[u8]) -> bool {
        self.digests.contains(&compute_digest(name, content))
    }

    /// Durably adds a secret. A failure must not prevent its erasure: the directory may be read-only.
    pub(crate) fn add_secret(&mut self, name: &str, content: &[u8]) {
        if self.digests.insert(compute_digest(name, content))
            && let Err(error) = self.repair_files()
        {
            tracing::warn!(%error, name, "cannot record an erasure, so a restored backup would revive this secret");
        }
    }

    /// Durably removes a secret that the node stores again, such as an initial key that is imported twice.
    pub(crate) fn remove_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        let digest = compute_digest(name, content);
        if !self.digests.remove(&digest) {
            return Ok(());
        }
        for path in &self.paths {
            if self.disk.path_exists(path)? {
                self.disk.replace_file(path, &self.encode_digests())?;
            }
        }
        Ok(())
    }

    /// Writes each file that is unreadable or lacks a digest. A failure of one does not prevent the other.
    pub(crate) fn repair_files(&mut self) -> Result<(), FileError> {
        let (results, expected) = (self.merge_files(), self.encode_digests());
        let mut write_result = Ok(());
        for (path, result) in self.paths.iter().zip(results) {
            if !result.is_ok_and(|stored| stored.unwrap_or_default() == expected) {
                write_result = write_result.and(self.disk.replace_file(path, &expected));
            }
        }
        write_result
    }

    /// Adds the digests of each readable file, and returns the results of the reads.
    fn merge_files(&mut self) -> [Result<Option<Vec<u8>>, FileError>; 2] {
        let results = self.paths.each_ref().map(|path| allow_missing(read_file(&self.disk, path)));
        self.digests.extend(results.iter().flatten().flatten().flat_map(|content| content.as_chunks().0));
        results
    }

    fn encode_digests(&self) -> Vec<u8> {
        self.digests.iter().flatten().copied().collect()
    }
}

/// A name has no zero byte.
fn compute_digest(name: &str, content: &[u8]) -> Digest {
    Sha256::new().chain(DOMAIN).chain(name.as_bytes()).chain([0]).chain(content).finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn erasure_keeps_the_digests_that_the_start_did_not_read() {
        let directory = tempfile::tempdir().unwrap();
        let read_record =
            || ErasureRecord::read_from(&Disk::REAL, &directory.path().join("identity.json")).unwrap();
        let mut incomplete = read_record();
        read_record().add_secret("earlier", &[1]);
        incomplete.add_secret("later", &[2]);
        assert!(
            read_record().contains_secret("earlier", &[1]) && read_record().contains_secret("later", &[2])
        );
    }

    #[test]
    fn removal_changes_both_files_and_repair_restores_either() {
        let directory = tempfile::tempdir().unwrap();
        let read_record =
            || ErasureRecord::read_from(&Disk::REAL, &directory.path().join("identity.json")).unwrap();
        let mut record = read_record();
        ["erased", "imported"].iter().for_each(|name| record.add_secret(name, &[1]));
        record.remove_secret("imported", &[1]).unwrap();
        for path in &record.paths {
            std::fs::remove_file(path).unwrap();
            let mut record = read_record();
            assert!(record.contains_secret("erased", &[1]) && !record.contains_secret("imported", &[1]));
            record.repair_files().unwrap();
        }
    }
}
