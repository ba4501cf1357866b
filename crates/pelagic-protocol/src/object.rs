//! Content-addressed public data: committees, log entries and sharings.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_dkg::PublicSharing;

use crate::bytes::{Hash, encode_value};
use crate::committee::{Committee, compute_committee_root};
use crate::entry::{CeremonyKey, Entry};
use crate::identity::PublicIdentity;
use crate::store::Store;

/// Names an object by its kind and hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ObjectId {
    /// By `committee_root`.
    Committee(Hash),
    /// By the value of its agreement instance.
    Entry(Hash),
    /// By `transcript_root`.
    Sharing(Hash),
}

/// What a `transcript_root` commits to.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharingRecord {
    /// The root of the source sharing; zero at genesis.
    pub previous_root: Hash,
    /// The ceremony that produced it.
    pub ceremony: CeremonyKey,
    /// The hashes of the ceremony's entries, from Open to the last Qualify.
    pub entries: Vec<Hash>,
    /// The encoded public polynomial and public shares.
    pub public_sharing: Vec<u8>,
}

pub(crate) struct Sharing {
    pub record: SharingRecord,
    pub public: Arc<PublicSharing>,
}

#[derive(Clone)]
pub(crate) enum Object {
    Committee(Arc<Committee>),
    Entry(Arc<Entry>),
    Sharing(Arc<Sharing>),
}

/// Where an encoded object comes from, which determines the checks beyond its hash.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    /// Its points are checked.
    Foreign,
    /// This validator checked or derived its points before it stored them.
    OwnStore,
}

/// Returns the hash of an encoded [`Entry`].
pub fn compute_entry_hash(encoded: &[u8]) -> Hash {
    Hash::compute_tagged("PELAGIC-ENTRY-V1", &encoded)
}

fn compute_transcript_root(encoded: &[u8]) -> Hash {
    Hash::compute_tagged("PELAGIC-TRANSCRIPT-V1", &encoded)
}

impl ObjectId {
    /// Returns the name of the blob that stores the object.
    pub fn get_blob_name(&self) -> String {
        match self {
            Self::Committee(hash) => format!("committee-{hash}"),
            Self::Entry(hash) => format!("entry-{hash}"),
            Self::Sharing(hash) => format!("sharing-{hash}"),
        }
    }

    /// Returns whether `encoded` hashes to this identifier. It does no curve arithmetic.
    pub(crate) fn matches_encoding(&self, encoded: &[u8]) -> bool {
        match *self {
            Self::Committee(root) => borsh::from_slice::<Vec<PublicIdentity>>(encoded).is_ok_and(|members| {
                members.len() <= usize::from(u16::MAX) && compute_committee_root(&members) == root
            }),
            Self::Entry(hash) => compute_entry_hash(encoded) == hash,
            Self::Sharing(root) => compute_transcript_root(encoded) == root,
        }
    }
}

impl Object {
    /// Decodes `encoded` if it is the object `id`. The hash is checked before any curve arithmetic.
    pub fn decode(id: ObjectId, encoded: &[u8], origin: Origin) -> Option<Self> {
        if !id.matches_encoding(encoded) {
            return None;
        }
        match id {
            ObjectId::Committee(_) => {
                let members = borsh::from_slice(encoded).ok()?;
                let committee = match origin {
                    Origin::Foreign => Committee::new_unchecked(members),
                    Origin::OwnStore => Committee::restore_unchecked(members),
                };
                Some(Self::Committee(Arc::new(committee.ok()?)))
            }
            ObjectId::Entry(_) => Some(Self::Entry(Arc::new(borsh::from_slice(encoded).ok()?))),
            ObjectId::Sharing(_) => {
                let record: SharingRecord = borsh::from_slice(encoded).ok()?;
                let public = match origin {
                    Origin::Foreign => PublicSharing::decode(&record.public_sharing),
                    Origin::OwnStore => PublicSharing::decode_unchecked(&record.public_sharing),
                };
                Some(Self::Sharing(Arc::new(Sharing { record, public: Arc::new(public.ok()?) })))
            }
        }
    }

    pub fn encode(&self) -> (ObjectId, Vec<u8>) {
        match self {
            Self::Committee(committee) => {
                (ObjectId::Committee(committee.get_root()), encode_value(&committee.get_members()))
            }
            Self::Entry(entry) => {
                let encoded = encode_value(&**entry);
                (ObjectId::Entry(compute_entry_hash(&encoded)), encoded)
            }
            Self::Sharing(sharing) => {
                let encoded = encode_value(&sharing.record);
                (ObjectId::Sharing(compute_transcript_root(&encoded)), encoded)
            }
        }
    }

    /// Makes this object durable, unless it already is.
    pub fn write_to(&self, store: &dyn Store) -> io::Result<(ObjectId, Vec<u8>)> {
        let (id, encoded) = self.encode();
        if store.read_blob(&id.get_blob_name())?.is_none() {
            store.write_blob(&id.get_blob_name(), &encoded)?;
        }
        Ok((id, encoded))
    }

    pub fn read_from(store: &dyn Store, id: ObjectId, origin: Origin) -> io::Result<Option<Self>> {
        let name = id.get_blob_name();
        let Some(encoded) = store.read_blob(&name)? else { return Ok(None) };
        let object = Self::decode(id, &encoded, origin).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, format!("blob {name} does not match its hash"))
        })?;
        Ok(Some(object))
    }
}

impl Hash {
    pub(crate) fn from_object_id(id: ObjectId) -> Self {
        let (ObjectId::Committee(hash) | ObjectId::Entry(hash) | ObjectId::Sharing(hash)) = id;
        hash
    }
}

/// A decoded object of one kind.
pub(crate) trait ObjectKind: Sized {
    fn build_id(hash: Hash) -> ObjectId;
    fn extract(object: &Object) -> Option<Arc<Self>>;

    /// Reads an object that the data directory must hold. The directory may be another validator's.
    fn read_required(store: &dyn Store, hash: Hash) -> io::Result<Arc<Self>> {
        Self::read_with_origin(store, hash, Origin::Foreign)
    }

    fn read_with_origin(store: &dyn Store, hash: Hash, origin: Origin) -> io::Result<Arc<Self>> {
        let id = Self::build_id(hash);
        let object = Object::read_from(store, id, origin)?.and_then(|object| Self::extract(&object));
        object.ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("blob {} is missing", id.get_blob_name()))
        })
    }
}

macro_rules! implement_object_kind {
    ($($kind:ident),*) => {$(
        impl ObjectKind for $kind {
            fn build_id(hash: Hash) -> ObjectId {
                ObjectId::$kind(hash)
            }

            fn extract(object: &Object) -> Option<Arc<Self>> {
                if let Object::$kind(inner) = object { Some(inner.clone()) } else { None }
            }
        }
    )*};
}

implement_object_kind!(Committee, Entry, Sharing);
