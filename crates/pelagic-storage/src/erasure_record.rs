//! The files outside the data directory that list the erased secrets, so that restoring that directory revives none.
//!
//! Each is a sequence of SHA-256 digests, each of one secret's name and content. So their loss or corruption can only leave
//! a restored secret in place, and never costs one that the node needs. A location has two files with the same content, so
//! an unreadable one can be replaced. The record is the union of all locations, and is written to the first that works.

use std::collections::BTreeSet;
use std::path::PathBuf;

use pelagic_crypto::sha256::Sha256;

use crate::blobs::read_file;
use crate::files::{Disk, FileError, allow_missing, append_suffix};

const SUFFIXES: [&str; 2] = [".erased-v1.bin", ".erased-v1-copy.bin"];
const DOMAIN: &[u8] = b"pelagic-erased-secret-v1";

type Digest = [u8; 32];
type ReadResult = Result<Option<Vec<u8>>, FileError>;

/// Where the list of erased secrets may be.
#[derive(Clone, Debug)]
pub struct RecordLocation {
    /// The path of its files, without their suffix.
    pub prefix: PathBuf,
    /// Whether a write there is expected to succeed, and to survive a reboot.
    pub is_writable: bool,
}

impl RecordLocation {
    fn list_paths(&self) -> [PathBuf; 2] {
        SUFFIXES.map(|suffix| append_suffix(&self.prefix, suffix))
    }
}

pub(crate) struct ErasureRecord {
    disk: Disk,
    locations: Vec<RecordLocation>,
    digests: BTreeSet<Digest>,
}

impl ErasureRecord {
    /// Fails if one of `locations` has a file, but no readable one.
    ///
    /// # Panics
    /// If none of `locations` is writable.
    pub(crate) fn read_from(disk: &Disk, locations: Vec<RecordLocation>) -> Result<Self, FileError> {
        assert!(
            locations.iter().any(|location| location.is_writable),
            "no location is writable: {locations:?}"
        );
        let mut record = Self { disk: disk.clone(), locations: locations.clone(), digests: BTreeSet::new() };
        locations.iter().try_for_each(|location| require_readable_file(record.merge_files(location)))?;
        Ok(record)
    }

    pub(crate) fn contains_secret(&self, name: &str, content: &[u8]) -> bool {
        self.digests.contains(&compute_digest(name, content))
    }

    /// Durably adds a secret.
    pub(crate) fn add_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        self.digests.insert(compute_digest(name, content));
        self.repair_files()
    }

    /// Durably removes a secret that the node stores again.
    pub(crate) fn remove_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        if !self.digests.remove(&compute_digest(name, content)) {
            return Ok(());
        }
        for path in self.locations.iter().flat_map(RecordLocation::list_paths) {
            if self.disk.path_exists(&path)? {
                self.disk.replace_file(&path, &self.encode_digests())?;
            }
        }
        Ok(())
    }

    /// Makes both files of one location complete. It fails with the error of the first if no location permits that.
    pub(crate) fn repair_files(&mut self) -> Result<(), FileError> {
        let mut first_error = None;
        for location in self.locations.clone().iter().filter(|location| location.is_writable) {
            let Err(error) = self.repair_location(location) else { return Ok(()) };
            first_error.get_or_insert(error);
        }
        Err(first_error.expect("a location is writable"))
    }

    /// Writes each file that is unreadable or lacks a digest. A failure of one does not prevent the other.
    fn repair_location(&mut self, location: &RecordLocation) -> Result<(), FileError> {
        let (results, expected) = (self.merge_files(location), self.encode_digests());
        let mut write_result = Ok(());
        for (path, result) in location.list_paths().iter().zip(results) {
            if !result.is_ok_and(|stored| stored.unwrap_or_default() == expected) {
                write_result = write_result.and(self.disk.replace_file(path, &expected));
            }
        }
        write_result
    }

    /// Adds the digests of each readable file, and returns the results of the reads.
    fn merge_files(&mut self, location: &RecordLocation) -> [ReadResult; 2] {
        let results = location.list_paths().map(|path| allow_missing(read_file(&self.disk, &path)));
        self.digests.extend(results.iter().flatten().flatten().flat_map(|content| content.as_chunks().0));
        results
    }

    fn encode_digests(&self) -> Vec<u8> {
        self.digests.iter().flatten().copied().collect()
    }
}

fn require_readable_file(results: [ReadResult; 2]) -> Result<(), FileError> {
    let has_readable_file = results.iter().any(|result| matches!(result, Ok(Some(_))));
    for error in results.into_iter().filter_map(Result::err) {
        match error.classify_read_error() {
            error if has_readable_file => tracing::warn!(%error, "using the other list of erased secrets"),
            FileError::Invalid { path, reason } => {
                let remedy = "unless data_directory was restored from a backup, delete this file and restart";
                return Err(FileError::invalid(&path, format!("{reason}; {remedy}")));
            }
            error => return Err(error),
        }
    }
    Ok(())
}

/// A name has no zero byte.
fn compute_digest(name: &str, content: &[u8]) -> Digest {
    Sha256::new().chain(DOMAIN).chain(name.as_bytes()).chain([0]).chain(content).finalize()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn read_record(directory: &Path, prefixes: &[&str]) -> ErasureRecord {
        let locations = prefixes
            .iter()
            .map(|prefix| RecordLocation { prefix: directory.join(prefix), is_writable: true });
        ErasureRecord::read_from(&Disk::REAL, locations.collect()).unwrap()
    }

    #[test]
    fn erasure_keeps_the_digests_that_the_start_did_not_read() {
        let directory = tempfile::tempdir().unwrap();
        let read_record = || read_record(directory.path(), &["identity"]);
        let mut incomplete = read_record();
        read_record().add_secret("earlier", &[1]).unwrap();
        incomplete.add_secret("later", &[2]).unwrap();
        assert!(
            read_record().contains_secret("earlier", &[1]) && read_record().contains_secret("later", &[2])
        );
    }

    #[test]
    fn removal_changes_both_files_and_repair_restores_either() {
        let directory = tempfile::tempdir().unwrap();
        let read_record = || read_record(directory.path(), &["identity"]);
        let mut record = read_record();
        ["erased", "imported"].iter().for_each(|name| record.add_secret(name, &[1]).unwrap());
        record.remove_secret("imported", &[1]).unwrap();
        for path in record.locations[0].list_paths() {
            std::fs::remove_file(path).unwrap();
            let mut record = read_record();
            assert!(record.contains_secret("erased", &[1]) && !record.contains_secret("imported", &[1]));
            record.repair_files().unwrap();
        }
    }

    #[test]
    fn failed_write_uses_the_next_location() {
        let directory = tempfile::tempdir().unwrap();
        read_record(directory.path(), &["absent/identity", "data"]).add_secret("erased", &[1]).unwrap();
        assert!(read_record(directory.path(), &["identity", "data"]).contains_secret("erased", &[1]));
        assert!(read_record(directory.path(), &["absent/identity"]).add_secret("erased", &[1]).is_err());
    }
}
