//! The proof of the group key for a validator that trusts only the genesis file.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bytes::{Bytes, encode_value};
use super::entry::Entry;
use super::identifiers::ControlLogId;
use super::log_file::LogFile;
use super::object::{ObjectKind, Origin};
use super::statement::QuorumCertificate;
use super::store::{Store, read_intact_blob, tolerate_error};

/// The names of two equal blobs: a version byte, and then the encoded seal. One validator may be the only correct
/// holder of the decision, so one corrupt file must not lose it.
pub const GENESIS_SEAL_NAMES: [&str; 2] = ["genesis-seal", "genesis-seal-copy"];
const VERSION: u8 = 1;

/// The entry that sealed the genesis log, with its commit quorum.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct GenesisSeal {
    pub decision: QuorumCertificate,
    pub entry: Entry,
}

impl GenesisSeal {
    /// Returns `None` unless `decision` seals the genesis log with `entry`.
    pub fn from_decision(decision: &QuorumCertificate, entry: &Entry) -> Option<Self> {
        let seal = Self { decision: decision.clone(), entry: entry.clone() };
        seal.find_group_key().map(|_| seal)
    }

    /// Returns `None` if both blobs are missing or corrupt.
    pub fn read_from(store: &dyn Store) -> io::Result<Option<Self>> {
        GENESIS_SEAL_NAMES.iter().find_map(|name| Self::read_copy(store, name).transpose()).transpose()
    }

    fn read_copy(store: &dyn Store, name: &str) -> io::Result<Option<Self>> {
        let blob = read_intact_blob(store, name)?;
        Ok(blob.and_then(|blob| borsh::from_slice(blob.strip_prefix(&[VERSION])?).ok()))
    }

    /// Returns `None` unless the stored genesis log ends with its seal, and that entry is intact.
    pub fn read_from_log(store: &dyn Store) -> io::Result<Option<Self>> {
        let file = LogFile::read_from(store, ControlLogId::GENESIS)?;
        let Some(decision) = file.and_then(|mut file| file.decisions.pop()) else { return Ok(None) };
        let Some((_, hash)) = decision.get_decision() else { return Ok(None) };
        let entry = tolerate_error(Entry::read_from(store, hash, Origin::OwnStore), io::ErrorKind::NotFound)?;
        Ok(entry.and_then(|entry| Self::from_decision(&decision, &entry)))
    }

    /// Writes each blob that is missing or corrupt.
    pub fn write_to(&self, store: &dyn Store) -> io::Result<()> {
        for name in GENESIS_SEAL_NAMES {
            if Self::read_copy(store, name)?.is_none() {
                store.write_blob(name, &encode_value(&(VERSION, self)))?;
            }
        }
        Ok(())
    }

    /// Returns the group key if `decision` names `entry` in the genesis log. It does not verify the signature.
    pub fn find_group_key(&self) -> Option<Bytes<96>> {
        let ((position, hash), activation) = (self.decision.get_decision()?, self.entry.get_activation()?);
        (position.log == ControlLogId::GENESIS && hash == self.entry.compute_hash())
            .then_some(activation.group_key)
    }
}
