//! The durable form of a control log.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bytes::{Hash, encode_value};
use super::identifiers::ControlLogId;
use super::statement::QuorumCertificate;
use super::store::{Store, read_intact_blob, tolerate_error};
use super::verified::Verified;

/// One control log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogFile {
    /// The root of the committee that keeps it.
    pub committee: Hash,
    /// The first sharing of the epoch that this validator learned; zero in the genesis log.
    pub sharing: Hash,
    /// The commit quorum of each entry.
    pub decisions: Vec<QuorumCertificate>,
}

impl LogFile {
    /// The start of each blob's name.
    pub const PREFIX: &str = "log-";

    fn format_blob_name(log: ControlLogId) -> String {
        format!("{}{log}", Self::PREFIX)
    }

    /// Returns whether `log` has a blob, which may be corrupt.
    pub fn has_blob(store: &dyn Store, log: ControlLogId) -> io::Result<bool> {
        let result =
            tolerate_error(store.read_blob(&Self::format_blob_name(log)), io::ErrorKind::InvalidData)?;
        Ok(result != Some(None))
    }

    /// Returns the log that the blob `name` stores, if it stores one.
    pub fn parse_blob_name(name: &str) -> Option<ControlLogId> {
        name.strip_prefix(Self::PREFIX)?.parse().ok().map(ControlLogId)
    }

    /// Returns the stored logs in ascending order.
    pub fn list_logs(store: &dyn Store) -> io::Result<Vec<ControlLogId>> {
        let mut logs: Vec<ControlLogId> =
            store.list_blobs(Self::PREFIX)?.iter().filter_map(|name| Self::parse_blob_name(name)).collect();
        logs.sort_unstable();
        Ok(logs)
    }

    /// Returns `None` if the blob of `log` is missing or corrupt.
    pub fn read_from(store: &dyn Store, log: ControlLogId) -> io::Result<Option<Self>> {
        let encoded = read_intact_blob(store, &Self::format_blob_name(log))?;
        encoded.map(|encoded| borsh::from_slice(&encoded)).transpose()
    }

    /// Returns the decisions of a stored file, which this validator verified before it wrote them.
    pub fn restore_decisions(&self) -> impl Iterator<Item = Verified<QuorumCertificate>> {
        self.decisions.iter().cloned().map(Verified::new_unchecked)
    }

    /// Stores this file as `log`, unless the stored one has at least its decisions.
    pub fn write_to(&self, store: &dyn Store, log: ControlLogId) -> io::Result<()> {
        if Self::read_from(store, log)?.is_some_and(|stored| stored.decisions.len() >= self.decisions.len()) {
            return Ok(());
        }
        store.write_blob(&Self::format_blob_name(log), &encode_value(self))
    }
}
