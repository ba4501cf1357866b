//! A sharing together with the entry that opened its ceremony.

use std::sync::Arc;

use super::bytes::{Bytes, Hash};
use super::entry::{Entry, Open};
use super::identifiers::{CeremonyId, ControlLogId};
use super::object::{Object, ObjectId, ObjectKind};
use super::sharing::Sharing;

#[derive(Clone)]
pub struct SharingWithOpen {
    root: Hash,
    sharing: Arc<Sharing>,
    /// `None` for a sharing of version 0.1, whose decryption keys are erased.
    open: Option<Arc<Entry>>,
}

impl SharingWithOpen {
    /// Returns the sharing `root`, once `load_object` has both parts.
    pub fn load_from(root: Hash, mut load_object: impl FnMut(ObjectId) -> Option<Object>) -> Option<Self> {
        let sharing = Sharing::extract(&load_object(ObjectId::Sharing(root))?)?;
        let open = match sharing.get_transcript() {
            Some(transcript) => Some(Entry::extract(&load_object(ObjectId::Entry(transcript.open_hash))?)?),
            None => None,
        };
        Some(Self { root, sharing, open })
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
