//! The files outside the data directory that list the erased secrets, so that restoring that directory revives none.
//!
//! Each is a sequence of [`Entries`], which are SHA-256 digests. So their loss or corruption can only leave
//! a restored secret in place, and never costs one that the node needs. A location has two files with the same content, so
//! an unreadable one can be replaced. The record is the union of all locations, and is written to the first that works.
//!
//! Only the protocol adds a secret, once it is obsolete. A command cannot know whether another directory still uses it.

mod entries;

use std::collections::BTreeMap;
use std::path::PathBuf;

use pelagic_types::bytes::{Bytes, Hash};
use zeroize::Zeroizing;

use self::entries::Entries;
use crate::Owner;
use crate::blobs::read_file;
use crate::files::{Disk, FileError, allow_missing, append_suffix};

const SUFFIXES: [&str; 2] = [".erased-v1.bin", ".erased-v1-copy.bin"];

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
    owner: Owner,
    locations: Vec<RecordLocation>,
    entries: Entries,
}

impl ErasureRecord {
    /// Fails if one of `locations` has a file, but no readable one.
    ///
    /// # Panics
    /// If none of `locations` is writable.
    pub(crate) fn read_from(
        disk: &Disk,
        owner: Owner,
        locations: Vec<RecordLocation>,
    ) -> Result<Self, FileError> {
        assert!(
            locations.iter().any(|location| location.is_writable),
            "no location is writable: {locations:?}"
        );
        let mut record =
            Self { disk: disk.clone(), owner, locations: locations.clone(), entries: Entries::new(owner) };
        locations.iter().try_for_each(|location| require_readable_file(record.merge_files(location)))?;
        Ok(record)
    }

    pub(crate) fn contains_secret(&self, name: &str, content: &[u8]) -> bool {
        self.entries.contains_secret(name, content)
    }

    pub(crate) fn list_entries(&self) -> Vec<Hash> {
        self.entries.encode().as_chunks().0.iter().copied().map(Bytes).collect()
    }

    /// Durably adds the `entries` of another host, which has sent these `secrets`. Fails if the next start here would erase
    /// one of them that a start there would keep.
    pub(crate) fn merge_received(
        &mut self,
        entries: &[Hash],
        secrets: &BTreeMap<String, Zeroizing<Vec<u8>>>,
    ) -> Result<(), FileError> {
        let encoded = Vec::from_iter(entries.iter().flat_map(|entry| entry.0));
        let mut received = Entries::new(self.owner);
        received.merge_encoding(&encoded);
        for (name, content) in secrets {
            if self.contains_secret(name, content) && !received.contains_secret(name, content) {
                let paths = Vec::from_iter(self.locations.iter().flat_map(RecordLocation::list_paths));
                let reason = format!(
                    "this host lists {name} as erased, and the old host does not. If the old host's data_directory is the \
                     one on which the validator last ran, delete those of {paths:?} that exist"
                );
                return Err(FileError::invalid(&paths[0], reason));
            }
        }
        self.entries.merge_encoding(&encoded);
        self.repair_files()
    }

    /// Durably adds a secret. `stored_names` are all secrets that the node holds.
    pub(crate) fn add_secret<'a>(
        &mut self,
        name: &str,
        content: &[u8],
        stored_names: impl Iterator<Item = &'a str>,
    ) -> Result<(), FileError> {
        self.entries.add_secret(name, content, stored_names);
        self.repair_files()
    }

    /// Durably removes a secret that the node stores again.
    pub(crate) fn remove_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        if !self.entries.remove_secret(name, content) {
            return Ok(());
        }
        for path in self.locations.iter().flat_map(RecordLocation::list_paths) {
            if self.disk.path_exists(&path)? {
                self.disk.replace_file(&path, &self.entries.encode())?;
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
        let (results, expected) = (self.merge_files(location), self.entries.encode());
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
        results.iter().flatten().flatten().for_each(|content| self.entries.merge_encoding(content));
        results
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

#[cfg(test)]
mod tests {
    use std::iter::empty;
    use std::path::Path;

    use pelagic_types::bytes::Bytes;

    use super::*;

    fn read_record(directory: &Path, prefixes: &[&str]) -> ErasureRecord {
        let locations = prefixes
            .iter()
            .map(|prefix| RecordLocation { prefix: directory.join(prefix), is_writable: true });
        let owner = Owner { genesis_hash: Bytes([0; 32]), transport_key: Bytes([0; 32]).into() };
        ErasureRecord::read_from(&Disk::REAL, owner, locations.collect()).unwrap()
    }

    #[test]
    fn erasure_keeps_the_digests_that_the_start_did_not_read() {
        let directory = tempfile::tempdir().unwrap();
        let read_record = || read_record(directory.path(), &["identity"]);
        let mut incomplete = read_record();
        read_record().add_secret("earlier", &[1], empty()).unwrap();
        incomplete.add_secret("later", &[2], empty()).unwrap();
        assert!(
            read_record().contains_secret("earlier", &[1]) && read_record().contains_secret("later", &[2])
        );
    }

    #[test]
    fn removal_changes_both_files_and_repair_restores_either() {
        let directory = tempfile::tempdir().unwrap();
        let read_record = || read_record(directory.path(), &["identity"]);
        let mut record = read_record();
        ["erased", "imported"].iter().for_each(|name| record.add_secret(name, &[1], empty()).unwrap());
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
        read_record(directory.path(), &["absent/identity", "data"])
            .add_secret("erased", &[1], empty())
            .unwrap();
        assert!(read_record(directory.path(), &["identity", "data"]).contains_secret("erased", &[1]));
        assert!(
            read_record(directory.path(), &["absent/identity"]).add_secret("erased", &[1], empty()).is_err()
        );
    }
}
