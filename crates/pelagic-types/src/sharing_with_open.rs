//! A sharing together with the entry that opened its ceremony.

use std::sync::Arc;

use super::bytes::{Bytes, Hash};
use super::entry::{Entry, Open};
use super::identifiers::{CeremonyId, ControlLogId};
use super::identity_table::IdentityTable;
use super::object::{Object, ObjectId, ObjectKind};
use super::sharing::Sharing;

#[derive(Clone)]
pub struct SharingWithOpen {
    root: Hash,
    sharing: Arc<Sharing>,
    /// `None` for a sharing of version 0.1, whose decryption keys are erased.
    open: Option<Arc<Entry>>,
    identity_table: Option<Arc<IdentityTable>>,
}

impl SharingWithOpen {
    /// Returns the sharing `root`, once `load_object` has both parts.
    pub fn load_from(root: Hash, mut load_object: impl FnMut(ObjectId) -> Option<Object>) -> Option<Self> {
        let sharing = Sharing::extract(&load_object(ObjectId::Sharing(root))?)?;
        let open = match sharing.get_transcript() {
            Some(transcript) => Some(Entry::extract(&load_object(ObjectId::Entry(transcript.open_hash))?)?),
            None => None,
        };
        // Deriving a share does not need the table, and so does not wait for it.
        let table_hash = open.as_ref().and_then(|open| open.get_open_header()?.identity_table);
        let identity_table =
            table_hash.and_then(|hash| IdentityTable::extract(&load_object(ObjectId::IdentityTable(hash))?));
        Some(Self { root, sharing, open, identity_table })
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    pub fn get_sharing(&self) -> &Arc<Sharing> {
        &self.sharing
    }

    pub fn get_ceremony(&self) -> CeremonyId {
        self.sharing.ceremony
    }

    pub fn get_open(&self) -> Option<&Open> {
        if let Entry::Open(open) = &**self.open.as_ref()? { Some(open) } else { None }
    }

    /// Returns whether the Open names an identity table, which those of versions 0.1 and 0.2 do not.
    fn names_identity_table(&self) -> bool {
        self.get_open().is_some_and(|open| open.header.identity_table.is_some())
    }

    /// Returns the table that the Open names, if it is loaded.
    pub fn get_identity_table(&self) -> Option<&Arc<IdentityTable>> {
        self.identity_table.as_ref()
    }

    /// Returns the table against which the next roster is checked, if it is loaded.
    pub fn find_sealed_table(&self) -> Option<Arc<IdentityTable>> {
        if self.names_identity_table() { self.identity_table.clone() } else { Some(Arc::default()) }
    }

    /// Returns the root of the source sharing, if a refresh made this one.
    pub fn find_refresh_source(&self) -> Option<Hash> {
        self.get_open()?.header.find_refresh_source()
    }

    /// Returns whether this sharing has served an epoch before that of `log`.
    pub fn is_carried_into(&self, log: ControlLogId) -> bool {
        self.get_ceremony().log + u64::from(self.find_refresh_source().is_none()) < log
    }

    /// Returns the key to which the sub-shares of `receiver` were encrypted.
    pub fn find_encryption_key(&self, receiver: u16) -> Option<Bytes<48>> {
        self.get_open()?.keys.get(usize::from(receiver))?.get_encryption_key()
    }

    /// Returns whether the sub-shares of any receiver were encrypted to `key`.
    pub fn names_key(&self, key: Bytes<48>) -> bool {
        self.get_open()
            .is_some_and(|open| open.keys.iter().any(|named| named.get_encryption_key() == Some(key)))
    }
}
