//! Signs that every certificate under a manifest is valid (S18).

use pelagic_segment::{CheckedChunk, Manifest};
use pelagic_types::bytes::Hash;
use pelagic_types::message::MemberSignature;

use super::Signer;

impl Signer {
    /// Signs `manifest` with the share of `sharing`, if `proofs` cover each of its chunks.
    pub fn sign_manifest(
        &self,
        manifest: &Manifest,
        proofs: &[CheckedChunk],
        sharing: &Hash,
    ) -> Option<MemberSignature> {
        if !self.can_sign() || !self.keys.has_share(sharing) || !manifest.is_whole() {
            return None;
        }
        let is_checked =
            manifest.iterate_chunks().all(|chunk| proofs.iter().any(|proof| proof.get_chunk() == chunk));
        is_checked
            .then(|| self.sign_public_digest(sharing, &manifest.compute_digest(&self.genesis.chain_id)))?
    }
}
