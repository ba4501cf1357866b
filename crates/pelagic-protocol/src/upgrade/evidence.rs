//! What upgraded peers prove in their handshakes: a final height, and their membership in its committee.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Thresholds;
use pelagic_types::genesis::Genesis;
use pelagic_types::genesis_seal::GenesisSeal;
use pelagic_types::hasher::Hasher;
use pelagic_types::identifiers::PeerId;
use pelagic_types::membership_proof::MembershipProof;

use crate::replica::create_anchor;

/// Returns the anchor that `encoded` proves, if it is a seal of the founders of `genesis`.
pub fn verify_genesis_seal(genesis: &Arc<Genesis>, encoded: &[u8]) -> Option<TrustAnchor> {
    let seal: GenesisSeal = borsh::from_slice(encoded).ok()?;
    let group_key = seal.find_group_key()?;
    Hasher::new(genesis.clone()).verify_quorum(seal.decision, &genesis.committee, None).ok()?;
    create_anchor(genesis, group_key)
}

/// The verified part of what upgraded peers have announced. Only certified committees and their members take memory.
#[derive(Default)]
pub struct UpgradeEvidence {
    highest_certificate: Option<FinalCertificate>,
    committees: BTreeMap<Hash, CertifiedCommittee>,
}

#[derive(Default)]
struct CertifiedCommittee {
    /// The highest height that it is known to have certified.
    final_height: u64,
    size: u16,
    upgraded_members: BTreeSet<PeerId>,
}

impl UpgradeEvidence {
    /// Records `encoded` if it is a valid final certificate, and the highest of its committee.
    pub fn add_certificate(&mut self, encoded: &[u8], anchor: &TrustAnchor) {
        let Ok(certificate) = Certificate::decode(encoded) else { return };
        let (root, height) = (Bytes(certificate.body.committee_root), certificate.body.height);
        if self.committees.get(&root).is_none_or(|committee| committee.final_height < height)
            && let Ok(certificate) = certificate.verify_final(anchor)
        {
            let committee = self.committees.entry(root).or_default();
            (committee.final_height, committee.size) = (height, certificate.body.committee_size);
            if self.get_final_height() < Some(height) {
                self.highest_certificate = Some(certificate);
            }
        }
    }

    /// Records that the authenticated `peer` has upgraded, if `proof` places it in the committee of a recorded
    /// certificate. Returns whether that is new.
    pub fn add_member(&mut self, peer: PeerId, proof: &MembershipProof) -> bool {
        let committee = proof.compute_root(peer).and_then(|root| self.committees.get_mut(&root));
        committee.is_some_and(|committee| committee.upgraded_members.insert(peer))
    }

    /// Returns the highest recorded certificate.
    pub fn get_highest_certificate(&self) -> Option<&FinalCertificate> {
        self.highest_certificate.as_ref()
    }

    pub(super) fn get_final_height(&self) -> Option<u64> {
        self.highest_certificate.as_ref().map(|certificate| certificate.body.height)
    }

    /// Returns whether `f + 1` members have upgraded in one committee that has certified `min_height` or a higher height.
    pub(super) fn has_correct_upgraded_member(&self, min_height: u64) -> bool {
        self.committees.values().any(|committee| {
            committee.final_height >= min_height
                && committee.upgraded_members.len() >= Thresholds::new(committee.size.into()).weak_quorum
        })
    }
}
