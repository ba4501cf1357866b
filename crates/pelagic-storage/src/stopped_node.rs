//! A data directory, as the command line's tools read it.

use std::path::Path;
use std::sync::Arc;

use pelagic_certificate::TrustAnchor;
use pelagic_history::History;
use pelagic_types::bytes::Hash;
use pelagic_types::store::SecretStore;

use crate::StorageError;
use crate::anchors::{has_history, select_anchor};
use crate::files::{Disk, FileError};
use crate::format::Format;
use crate::{DataDirectory, HISTORY_DIRECTORY, Journal};

/// The data directory of a node that is not running, locked so that the node cannot start.
pub struct StoppedNode {
    directory: DataDirectory,
    genesis_hash: Hash,
    anchor: Option<TrustAnchor>,
    journal_records: Vec<Vec<u8>>,
}

impl StoppedNode {
    /// Opens `data_directory` and verifies the checksums of its journal.
    pub fn open(data_directory: &Path) -> Result<Self, StorageError> {
        Self::open_with_anchor(data_directory, None)
    }

    /// Like [`Self::open`]. If the directory has no intact copy of the trust anchor, its history uses `fallback_anchor`.
    pub fn open_with_anchor(
        data_directory: &Path,
        fallback_anchor: Option<&TrustAnchor>,
    ) -> Result<Self, StorageError> {
        let directory = DataDirectory::lock(&Disk::REAL, data_directory)?;
        let Some(genesis_hash) =
            Format::read_from(&Disk::REAL, data_directory)?.map(|format| format.owner.genesis_hash)
        else {
            return Err(StorageError::NotDataDirectory { path: data_directory.to_owned() });
        };
        let has_history = has_history(&Disk::REAL, data_directory)?;
        let history_directory = data_directory.join(HISTORY_DIRECTORY);
        let anchor = select_anchor(&[data_directory], fallback_anchor.filter(|_| has_history))?;
        if has_history {
            if let Some(anchor) = &anchor {
                let history = History::open_read_only(history_directory, anchor)?;
                directory.history.get_or_init(|| Arc::new(history));
            } else if History::has_records(&Disk::REAL, &history_directory)? {
                let reason = "it has certificates, but no intact copy of the trust anchor";
                return Err(FileError::invalid(&history_directory, reason).into());
            }
        }
        let journal_records = Journal::read_records(&Disk::REAL, data_directory)?;
        Ok(Self { journal_records, genesis_hash, anchor, directory })
    }

    /// Returns the trust anchor, unless the node stopped before the group key existed.
    pub fn get_anchor(&self) -> Option<&TrustAnchor> {
        self.anchor.as_ref()
    }

    /// Returns the history. A node creates it before it stores the anchor, so one with only an anchor has lost it.
    pub fn get_history(&self) -> Option<&History> {
        self.directory.get_history().map(Arc::as_ref)
    }

    /// Returns the durable journal records, in order.
    pub fn get_journal_records(&self) -> &[Vec<u8>] {
        &self.journal_records
    }

    /// Returns the hash of the chain's genesis.
    pub fn get_genesis_hash(&self) -> Hash {
        self.genesis_hash
    }

    /// Returns the node's blobs and secrets.
    pub fn get_store(&self) -> &dyn SecretStore {
        &self.directory
    }
}
