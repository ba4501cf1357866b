//! The files outside the data directory that list the erased secrets, so that restoring that directory revives none.
//!
//! Each is a sequence of [`Entries`], which are SHA-256 digests. So their loss or corruption can only leave
//! a restored secret in place, and never costs one that the node needs. A location has two files with the same content, so
//! an unreadable one can be replaced. The record is the union of all locations, and is written to the first that works.
//!
//! Only the protocol adds a secret, once it is obsolete. A command cannot know whether another directory still uses it.
//!
//! The record also keeps the floor of a validator that holds no share, so that a former member may delete its data (M4).

mod entries;

use std::collections::BTreeMap;
use std::path::PathBuf;

use pelagic_certificate::Certificate;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::identifiers::{CeremonyId, ControlLogId};
use pelagic_types::secret_name::SecretName;
use zeroize::Zeroizing;

use self::entries::{Entries, FloorMark, find_ceremony};
use crate::blobs::read_file;
use crate::files::{Disk, FileError, allow_missing, append_suffix};
use crate::{Owner, UpgradeRecord};

const SUFFIXES: [&str; 2] = [".erased-v1.bin", ".erased-v1-copy.bin"];
/// The name of the entry that ends [`ErasureRecord::correct_earlier_list`]. It has no content.
const SWITCH_ENTRY: &str = "switch from 0.4";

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
        let (writable, read_only): (Vec<_>, Vec<_>) =
            locations.iter().partition(|location| location.is_writable);
        read_only.iter().try_for_each(|location| require_readable_file(record.merge_files(location)))?;
        // A read-only location misses each later revocation.
        record.entries.revoke_floor();
        writable.iter().try_for_each(|location| require_readable_file(record.merge_files(location)))?;
        Ok(record)
    }

    /// Returns the highest floor that the owner has stored, if it has never held a share at or above that.
    pub(crate) fn find_retained_floor(&self) -> Option<CeremonyId> {
        self.entries.find_floor_mark().filter(|mark| !mark.is_revoked).map(|mark| mark.floor)
    }

    /// Durably removes the retained floor, since another host's record takes over. A revocation would be final, whereas a
    /// start with the stored floor retains it again, as after a failed move or a move back.
    pub(crate) fn remove_floor(&mut self) -> Result<(), FileError> {
        if !self.entries.remove_floor() {
            return Ok(());
        }
        self.overwrite_files(self.locations.iter().filter(|location| location.is_writable))
    }

    /// Durably updates [`Self::find_retained_floor`] for a directory that holds the secrets `names`, or is about to.
    pub(crate) fn record_floor<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> Result<(), FileError> {
        let (mut floor, mut newest_share) = (self.entries.find_floor_mark().map(|mark| mark.floor), None);
        for name in names.filter_map(SecretName::parse_name) {
            match name {
                SecretName::Floor(ceremony) => floor = floor.max(Some(ceremony)),
                SecretName::Share { ceremony, .. } => newest_share = newest_share.max(Some(ceremony)),
                _ => {}
            }
        }
        let Some(floor) = floor else { return Ok(()) };
        let previous = self.find_retained_floor();
        self.entries.raise_floor_mark(FloorMark { floor, is_revoked: newest_share >= Some(floor) });
        // A member's floor rises in each epoch, and the erasure of the lower one writes that mark.
        if self.find_retained_floor() == previous { Ok(()) } else { self.repair_files() }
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

    /// Durably adds `secrets`, with their contents. `stored_names` are all secrets that the node holds.
    pub(crate) fn add_secrets<'a>(
        &mut self,
        secrets: &[(&str, &[u8])],
        stored_names: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<(), FileError> {
        let floor_name = self.find_retained_floor().map(|floor| SecretName::Floor(floor).to_string());
        if secrets.iter().any(|(name, _)| Some(*name) == floor_name.as_deref()) {
            self.entries.revoke_floor();
        }
        if secrets.is_empty() {
            return Ok(());
        }
        for (name, content) in secrets {
            self.entries.add_secret(name, content, stored_names.clone());
        }
        // Another copy of the directory may have the record of a switch, and one of `secrets`.
        self.entries.add_secret(SWITCH_ENTRY, &[], std::iter::empty());
        self.repair_files()
    }

    /// Durably removes a secret that the node stores again.
    pub(crate) fn remove_secret(&mut self, name: &str, content: &[u8]) -> Result<(), FileError> {
        if !self.entries.remove_secret(name, content) {
            return Ok(());
        }
        self.overwrite_files(self.locations.iter())
    }

    /// Replaces each existing file of `locations`, without merging its entries.
    fn overwrite_files<'a>(
        &self,
        locations: impl Iterator<Item = &'a RecordLocation>,
    ) -> Result<(), FileError> {
        for path in locations.flat_map(RecordLocation::list_paths) {
            if self.disk.path_exists(&path)? {
                self.disk.replace_file(&path, &self.entries.encode())?;
            }
        }
        Ok(())
    }

    /// Corrects a list that only version 0.4.0 or earlier has written, whose `decommission` also listed the secrets of a copy.
    ///
    /// After a `switch` from such a version, it durably removes the `secrets` in use, but only once. Each secret that the
    /// protocol has erased stays listed: one from before the switch is obsolete at its certificate, and any later erasure has
    /// ended this exception. Fails if nothing shows whether a listed share is obsolete, since its erasure could lose the key.
    pub(crate) fn correct_earlier_list(
        &mut self,
        secrets: &BTreeMap<String, Zeroizing<Vec<u8>>>,
        switch: Option<&UpgradeRecord>,
    ) -> Result<(), FileError> {
        if self.contains_secret(SWITCH_ENTRY, &[]) {
            return Ok(());
        }
        let Some(switch) = switch else { return self.refuse_doubtful_share(secrets, None) };
        let mut first_ceremony = None;
        if let Some(Certificate { body, .. }) = switch.decode_certificate() {
            first_ceremony = secrets.keys().find_map(|name| match SecretName::parse_name(name)? {
                SecretName::Share { ceremony, root } if root.0 == body.transcript_root => Some(ceremony),
                _ => None,
            });
            if first_ceremony.is_none() {
                // No later sharing than the certificate's comes from an earlier log.
                first_ceremony = Some(CeremonyId { log: ControlLogId::from_epoch(body.epoch), index: 0 });
                self.refuse_doubtful_share(secrets, first_ceremony)?;
            }
        }
        for (name, content) in secrets {
            if find_ceremony(name).is_none_or(|ceremony| Some(ceremony) >= first_ceremony) {
                self.remove_secret(name, content)?;
            }
        }
        self.add_secrets(&[(SWITCH_ENTRY, &[])], std::iter::empty())
    }

    /// Fails if one of `secrets` is a listed share that is below neither `first_ceremony` nor an unlisted floor.
    fn refuse_doubtful_share(
        &self,
        secrets: &BTreeMap<String, Zeroizing<Vec<u8>>>,
        mut first_ceremony: Option<CeremonyId>,
    ) -> Result<(), FileError> {
        let mut newest_share = None;
        for (name, content) in secrets {
            match (SecretName::parse_name(name), self.contains_secret(name, content)) {
                (Some(SecretName::Floor(floor)), false) => first_ceremony = first_ceremony.max(Some(floor)),
                (Some(SecretName::Share { ceremony, .. }), true) => newest_share = Some((ceremony, name)),
                _ => {}
            }
        }
        let Some((_, name)) = newest_share.filter(|(ceremony, _)| Some(*ceremony) >= first_ceremony) else {
            return Ok(());
        };
        let paths = Vec::from_iter(self.locations.iter().flat_map(RecordLocation::list_paths));
        let reason = format!(
            "an earlier release has listed {name} as erased, and nothing was changed. If data_directory was restored from a \
             backup, overwrite and delete that file in secrets/, with `shred --remove`. If the validator last ran on it, and \
             `decommission --force` has erased a copy, the share is live: delete those of {paths:?} that exist. Then restart"
        );
        Err(FileError::invalid(&paths[0], reason))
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
        ErasureRecord::read_from(&Disk::REAL, create_owner(), locations.collect()).unwrap()
    }

    fn create_owner() -> Owner {
        Owner { genesis_hash: Bytes([0; 32]), transport_key: Bytes([0; 32]).into() }
    }

    #[test]
    fn erasure_keeps_the_digests_that_the_start_did_not_read() {
        let directory = tempfile::tempdir().unwrap();
        let read_record = || read_record(directory.path(), &["identity"]);
        let mut incomplete = read_record();
        read_record().add_secrets(&[("earlier", &[1])], empty()).unwrap();
        incomplete.add_secrets(&[("later", &[2])], empty()).unwrap();
        assert!(
            read_record().contains_secret("earlier", &[1]) && read_record().contains_secret("later", &[2])
        );
    }

    #[test]
    fn removal_changes_both_files_and_repair_restores_either() {
        let directory = tempfile::tempdir().unwrap();
        let read_record = || read_record(directory.path(), &["identity"]);
        let mut record = read_record();
        ["erased", "imported"].iter().for_each(|name| record.add_secrets(&[(name, &[1])], empty()).unwrap());
        record.remove_secret("imported", &[1]).unwrap();
        for path in record.locations[0].list_paths() {
            std::fs::remove_file(path).unwrap();
            let mut record = read_record();
            assert!(record.contains_secret("erased", &[1]) && !record.contains_secret("imported", &[1]));
            record.repair_files().unwrap();
        }
    }

    #[test]
    fn read_only_location_retains_no_floor() {
        let directory = tempfile::tempdir().unwrap();
        let mut record = read_record(directory.path(), &["identity"]);
        record.record_floor(["floor-000000000002-0000"].into_iter()).unwrap();
        let results = [true, false].map(|is_writable| {
            let locations = [("identity", is_writable), ("data", true)].map(|(prefix, is_writable)| {
                RecordLocation { prefix: directory.path().join(prefix), is_writable }
            });
            ErasureRecord::read_from(&Disk::REAL, create_owner(), locations.into())
                .unwrap()
                .find_retained_floor()
        });
        assert_eq!(results.map(|floor| Some(floor?.log.0)), [Some(2), None]);
    }

    #[test]
    fn failed_write_uses_the_next_location() {
        let directory = tempfile::tempdir().unwrap();
        read_record(directory.path(), &["absent/identity", "data"])
            .add_secrets(&[("erased", &[1])], empty())
            .unwrap();
        assert!(read_record(directory.path(), &["identity", "data"]).contains_secret("erased", &[1]));
        assert!(
            read_record(directory.path(), &["absent/identity"])
                .add_secrets(&[("erased", &[1])], empty())
                .is_err()
        );
    }
}
