//! The committee's statement that a height was not final before a nonce existed (G1).

use pelagic_certificate::{TrustAnchor, compute_freshness_digest};
use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::sha256::Sha256;
use serde::{Deserialize, Serialize};

use crate::Hex;

/// An unpredictable value, or a hash that depends on such values.
pub type Nonce = Hex<32>;

/// Shows that `next_height` was not final when `nonce` was drawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreshnessProof {
    /// The requester's nonce.
    pub nonce: Nonce,
    /// The siblings from `nonce` to the root that the committee has signed.
    pub path: Vec<Hex<32>>,
    /// No signer had a certificate of this height or a higher one when it first received the root.
    pub next_height: u64,
    /// The group key's signature on [`compute_freshness_digest`].
    pub signature: Hex<48>,
}

impl FreshnessProof {
    /// Returns whether the group key of `anchor` has signed this proof.
    pub fn verify_signature(&self, anchor: &TrustAnchor) -> bool {
        let root = self.path.iter().fold(self.nonce, |hash, sibling| hash_pair(&hash, sibling));
        let digest = compute_freshness_digest(anchor.get_chain_id(), &root.0, self.next_height);
        anchor.get_group_key().verify_encoded(&HashedMessage::hash(&digest), &self.signature.0, None)
    }
}

/// Returns the parent of two hashes. A proof shows only that the root depends on its nonce, so their order is irrelevant.
pub(crate) fn hash_pair(first: &Hex<32>, second: &Hex<32>) -> Hex<32> {
    Hex(Sha256::new().chain(first.min(second).0).chain(first.max(second).0).finalize())
}
