//! Content-addressed public data: committees, log entries, sharings and bundles of encrypted sub-shares.

use std::io;
use std::sync::Arc;

use pelagic_dkg::PublicSharing;

use super::bundle_file::{BundleFile, format_copy_name, write_bundles};
use super::bytes::{Hash, encode_value};
use super::committee::Committee;
use super::endorsement_file::EndorsementFile;
use super::entry::Entry;
pub use super::object_id::{BUNDLE_PREFIX, ObjectId};
use super::sharing::Sharing;
use super::store::{Store, read_intact_blob};

/// One receiver's verifiable encryptions in one sharing.
pub struct Bundle(pub Vec<u8>);

/// A decoded object.
#[derive(Clone)]
#[allow(missing_docs, reason = "the variants are named after their types")]
pub enum Object {
    Committee(Arc<Committee>),
    Entry(Arc<Entry>),
    Sharing(Arc<Sharing>),
    Bundle(Arc<Bundle>),
}

/// Where an encoded object comes from, which determines the checks beyond its hash.
#[derive(Clone, Copy)]
pub enum Origin {
    /// Its points are checked.
    Foreign,
    /// This validator checked or derived its points before it stored them.
    OwnStore,
}

/// An encoding that is known to hash to its identifier.
pub struct EncodedObject {
    id: ObjectId,
    encoded: Vec<u8>,
}

impl ObjectId {
    /// Returns the stored encoding, unchecked, or `None` if a blob is missing or corrupt.
    pub fn read_encoding(&self, store: &dyn Store) -> io::Result<Option<Vec<u8>>> {
        match (self.read_own_blob(store)?, self) {
            (None, Self::Entry(_) | Self::Sharing(_)) => EndorsementFile::find_object(store, self),
            (None, Self::Bundle { .. }) => match EndorsementFile::find_object(store, self)? {
                None => read_intact_blob(store, &format_copy_name(&self.get_blob_name())),
                encoded => Ok(encoded),
            },
            (encoded, _) => Ok(encoded),
        }
    }

    fn read_own_blob(&self, store: &dyn Store) -> io::Result<Option<Vec<u8>>> {
        match self {
            Self::Bundle { .. } => {
                Ok(BundleFile::read_from(store, &self.get_blob_name())?.map(|file| file.bundle))
            }
            _ => read_intact_blob(store, &self.get_blob_name()),
        }
    }
}

impl EncodedObject {
    /// Returns `None` unless `encoded` hashes to `id`. It does no curve arithmetic.
    pub fn new(id: ObjectId, encoded: Vec<u8>) -> Option<Self> {
        id.matches_encoding(&encoded).then_some(Self { id, encoded })
    }

    /// Returns `None` unless `id` names `object`.
    pub fn from_object(id: ObjectId, object: &Object) -> Option<Self> {
        let encoded = match object {
            Object::Committee(committee) => Self::from_committee(committee).encoded,
            Object::Entry(entry) => encode_value(&**entry),
            Object::Sharing(sharing) => sharing.encode(),
            Object::Bundle(bundle) => bundle.0.clone(),
        };
        Self::new(id, encoded)
    }

    pub fn from_committee(committee: &Committee) -> Self {
        Self {
            id: ObjectId::Committee(committee.get_root()),
            encoded: encode_value(&committee.get_members()),
        }
    }

    /// Returns `None` if the blob is missing or corrupt.
    pub fn read_from(store: &dyn Store, id: ObjectId) -> io::Result<Option<Self>> {
        Ok(id.read_encoding(store)?.and_then(|encoded| Self::new(id, encoded)))
    }

    /// Makes the object durable in its own blob, unless it already is.
    pub fn write_to(&self, store: &dyn Store) -> io::Result<()> {
        let name = self.id.get_blob_name();
        if self.id.read_own_blob(store)?.as_ref() == Some(&self.encoded) {
            return Ok(());
        }
        match self.id {
            ObjectId::Bundle { .. } => write_bundles(store, [(name, self.encoded.clone())]),
            _ => store.write_blob(&name, &self.encoded),
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.encoded
    }

    pub fn decode(self, origin: Origin) -> Option<Object> {
        Some(match self.id {
            ObjectId::Committee(_) => {
                let members = borsh::from_slice(&self.encoded).ok()?;
                let committee = match origin {
                    Origin::Foreign => Committee::new_unchecked(members),
                    Origin::OwnStore => Committee::restore_unchecked(members),
                };
                Object::Committee(Arc::new(committee.ok()?))
            }
            ObjectId::Entry(_) => Object::Entry(Arc::new(borsh::from_slice(&self.encoded).ok()?)),
            ObjectId::Sharing(root) => {
                let decode_public = match origin {
                    Origin::Foreign => PublicSharing::decode,
                    Origin::OwnStore => PublicSharing::decode_unchecked,
                };
                Object::Sharing(Arc::new(Sharing::decode(&root, &self.encoded, decode_public)?))
            }
            ObjectId::Bundle { .. } => Object::Bundle(Arc::new(Bundle(self.encoded))),
        })
    }
}

/// A kind of object that its hash alone names.
pub trait ObjectKind: Sized {
    /// Returns the identifier of the object with this `hash`.
    fn build_id(hash: Hash) -> ObjectId;
    /// Returns `object` if it is of this kind.
    fn extract(object: &Object) -> Option<Arc<Self>>;

    /// Reads the object with this `hash`. A missing or corrupt one is an error of the kind `NotFound`.
    fn read_from(store: &dyn Store, hash: Hash, origin: Origin) -> io::Result<Arc<Self>> {
        let id = Self::build_id(hash);
        let object = EncodedObject::read_from(store, id)?.and_then(|encoded| encoded.decode(origin));
        object.as_ref().and_then(Self::extract).ok_or_else(|| {
            let message = format!("blob {} is missing or corrupt", id.get_blob_name());
            io::Error::new(io::ErrorKind::NotFound, message)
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
