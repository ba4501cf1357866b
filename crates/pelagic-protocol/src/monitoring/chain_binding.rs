//! Shows that a genesis hash belongs to a trust anchor.
//!
//! Members sign for a genesis hash, which the anchor lacks, and may have signed with the same keys on another chain. A
//! certificate's `transcript_root` commits to an Open, whose registrations are signed for the genesis hash.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::entry::{Entry, KeyRegistration, Open, ReceiverKey};
use pelagic_types::object::{ObjectId, ObjectKind, Origin};
use pelagic_types::sharing::Sharing;
use pelagic_types::store::Store;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ChainBinding {
    /// The preimage of the certificate's `transcript_root`.
    pub sharing: Vec<u8>,
    /// The Open that `sharing` names.
    pub open: Open,
}

impl ChainBinding {
    /// Fails with `NotFound` if `store` lacks a part, or if version 0.1 made the sharing.
    pub fn read_from(store: &dyn Store, transcript_root: Hash) -> io::Result<Self> {
        let sharing =
            ObjectId::Sharing(transcript_root).read_encoding(store)?.ok_or(io::ErrorKind::NotFound)?;
        let open_hash = Sharing::find_open_hash(&transcript_root, &sharing).ok_or(io::ErrorKind::NotFound)?;
        match &*Entry::read_from(store, open_hash, Origin::OwnStore)? {
            Entry::Open(open) => Ok(Self { sharing, open: open.clone() }),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// Returns whether `committee` made the sharing `transcript_root` on the chain of `genesis_hash`.
    pub fn verify_chain(&self, genesis_hash: &Hash, transcript_root: &Hash, committee: &Committee) -> bool {
        Sharing::find_open_hash(transcript_root, &self.sharing)
            == Some(Entry::Open(self.open.clone()).compute_hash())
            && is_open_of_chain(&self.open, genesis_hash, committee)
    }
}

/// Returns whether a member of `committee`, which deals or receives in `open`, has registered there for `genesis_hash`.
pub(super) fn is_open_of_chain(open: &Open, genesis_hash: &Hash, committee: &Committee) -> bool {
    let registrations = (0..).zip(&open.keys).filter_map(|(index, key)| match key {
        ReceiverKey::Fresh(registration) => Some((index, registration)),
        ReceiverKey::Unregistered(_) => None,
    });
    let is_receiving = open.header.receivers == committee.get_root();
    // Otherwise the receivers are unknown, but at most the churn limit of them are joiners.
    registrations.take(usize::from(committee.get_churn_limit()) + 1).any(
        |(receiver_index, KeyRegistration { needs_share, proof })| {
            let mut owners = (0..).zip(committee.get_authentication_keys());
            owners.any(|(index, key)| {
                let context = || {
                    KeyRegistration::compute_context(
                        genesis_hash,
                        &committee.get_peer(index),
                        open.header.ceremony,
                        *needs_share,
                    )
                };
                (!is_receiving || index == receiver_index)
                    && key.verify_signature(&proof.compute_signed_digest(&context()), &proof.signature)
            })
        },
    )
}
