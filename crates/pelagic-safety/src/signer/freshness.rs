//! Signs that a height was not final before a challenge arrived (S16).

use pelagic_certificate::compute_freshness_digest;
use pelagic_crypto::bls::{HashedMessage, sign_message};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::identifiers::{Height, Position};
use pelagic_types::message::{Challenge, MemberSignature};

use super::Signer;
use crate::finality::{Epochs, Ledger};

/// Shows that this validator had signed no receipt above `highest_height` when it received `nonce`.
pub struct ObservedNonce {
    nonce: Hash,
    highest_height: Height,
}

impl ObservedNonce {
    pub fn get_nonce(&self) -> Hash {
        self.nonce
    }
}

impl Signer {
    /// Returns what this validator may state about `challenge` and its repetitions, once it has recovered in that epoch.
    pub fn observe_challenge(&self, ledger: &Ledger, challenge: &Challenge) -> Option<ObservedNonce> {
        // A record of the history can be lost, so the journal counts too.
        let highest_height = (ledger.get_highest_certified_height())
            .max(ledger.get_reported_height())
            .max(self.checkpoint.height)
            .max(self.certificates.find_highest_height())
            .max(if self.awaits_recovered_height(ledger) { self.get_recovered_height() } else { Height(0) });
        self.can_sign_at(Position::Height(challenge.next_height))
            .then_some(ObservedNonce { nonce: challenge.nonce, highest_height })
    }

    /// Signs that `next_height` was not final before `observed`, with each live share of that height's epoch.
    pub fn sign_freshness(
        &self,
        epochs: &Epochs,
        observed: &ObservedNonce,
        next_height: Height,
    ) -> Vec<(Hash, MemberSignature)> {
        let position = Position::Height(next_height);
        let epoch = epochs.find_epoch(self.genesis.schedule.compute_log(position));
        let Some(epoch) =
            epoch.filter(|_| observed.highest_height < next_height && self.can_sign_at(position))
        else {
            return Vec::new();
        };
        let digest = compute_freshness_digest(&self.genesis.chain_id, &observed.nonce.0, next_height.0);
        let sign_with_share = |root: &Hash| Some((*root, self.sign_public_digest(root, &digest)?));
        epoch.get_live_sharings().iter().filter_map(sign_with_share).collect()
    }

    /// Signs a statement that depends on no journal record.
    pub(super) fn sign_public_digest(&self, sharing: &Hash, digest: &[u8; 32]) -> Option<MemberSignature> {
        let (share, share_key) = self.keys.find_share(sharing)?;
        let point = Bytes(sign_message(share, &HashedMessage::hash(digest)).to_uncompressed());
        Some(MemberSignature { point, share_key: Some(share_key) })
    }
}
