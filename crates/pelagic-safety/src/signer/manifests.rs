//! Signs that every certificate under a manifest is valid (S18), and the participation that accompanies it (S19).

use pelagic_crypto::bls::sign_message;
use pelagic_segment::{CheckedChunk, Manifest};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::message::MemberSignature;
use pelagic_types::statement::Ticket;
use pelagic_types::tally::Tally;

use super::Signer;
use crate::CheckedParticipation;

impl Signer {
    /// Signs `manifest`, or the `report` that names it, with the share of `sharing`, if `proofs` cover each of its chunks.
    /// Returns the signed digest too.
    pub fn sign_manifest(
        &self,
        manifest: &Manifest,
        proofs: &[CheckedChunk],
        report: Option<&CheckedParticipation>,
        sharing: &Hash,
    ) -> Option<(Hash, MemberSignature)> {
        if !self.can_sign() || !self.keys.has_share(sharing) || !manifest.is_whole() {
            return None;
        }
        let is_checked =
            manifest.iterate_chunks().all(|chunk| proofs.iter().any(|proof| proof.get_chunk() == chunk));
        let digest = manifest
            .compute_seal_digest(&self.genesis.chain_id, report.map(CheckedParticipation::get_body))
            .filter(|_| is_checked)?;
        Some((Bytes(digest), self.sign_public_digest(sharing, &digest)?))
    }

    /// Signs the `scores` that this validator has observed in `epoch`. Each such tally is true, so it needs no record.
    pub fn sign_tally(&self, epoch: u64, scores: Vec<u8>) -> Tally {
        let message = Tally::build_claim(epoch, &scores).hash_to_curve(&self.genesis.hash);
        Tally { scores, signature: Ticket(Bytes(sign_message(&self.identity.vote_key, &message).to_bytes())) }
    }
}
