//! The names of content-addressed objects.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_dkg::compute_bundle_digest;

use super::bytes::Hash;
use super::committee::compute_committee_root;
use super::entry::{compute_ceremony_hash, compute_entry_hash};
use super::identity::PublicIdentity;
use super::sharing::{Sharing, Transcript};

/// The prefix of the names of bundles' blobs.
pub const BUNDLE_PREFIX: &str = "bundle-";

/// Names an object by its kind and hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum ObjectId {
    /// By `committee_root`.
    Committee(Hash),
    /// By the value of its agreement instance.
    Entry(Hash),
    /// By `transcript_root`.
    Sharing(Hash),
    /// By the digest in its transcript.
    Bundle { ceremony_hash: Hash, receiver: u16, digest: Hash },
}

impl ObjectId {
    /// Returns the bundles of `transcript` with their receivers.
    pub fn iterate_bundles(transcript: &Transcript) -> impl Iterator<Item = (u16, Self)> {
        let ceremony_hash = compute_ceremony_hash(&transcript.open_hash);
        let digests = transcript.bundle_digests.iter().flatten();
        digests.map(move |&(receiver, digest)| (receiver, Self::Bundle { ceremony_hash, receiver, digest }))
    }

    /// Returns the name of the blob that stores the object.
    pub fn get_blob_name(&self) -> String {
        match self {
            Self::Committee(hash) => format!("committee-{hash}"),
            Self::Entry(hash) => format!("entry-{hash}"),
            Self::Sharing(hash) => format!("sharing-{hash}"),
            Self::Bundle { digest, .. } => format!("{BUNDLE_PREFIX}{digest}"),
        }
    }

    /// Returns whether `encoded` hashes to this identifier. It does no curve arithmetic.
    pub fn matches_encoding(&self, encoded: &[u8]) -> bool {
        match *self {
            ObjectId::Committee(root) => {
                borsh::from_slice::<Vec<PublicIdentity>>(encoded).is_ok_and(|members| {
                    members.len() <= usize::from(u16::MAX) && compute_committee_root(&members) == root
                })
            }
            ObjectId::Entry(hash) => compute_entry_hash(encoded) == hash,
            ObjectId::Sharing(root) => Sharing::matches_root(&root, encoded),
            ObjectId::Bundle { ceremony_hash, receiver, digest } => {
                compute_bundle_digest(&ceremony_hash.0, receiver, encoded) == digest.0
            }
        }
    }
}
