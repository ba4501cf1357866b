//! What coordinated validators share, and the quorums that they complete with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pelagic_crypto::bls::{HashedMessage, sign_message};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, build_bitmap};
use pelagic_protocol::{Bytes, Committee, IdentityKeys, PeerId};

/// The validators under one controller. A validator in its own process is a coalition of one.
#[derive(Clone, Default)]
pub struct Coalition {
    /// The keys of the members. Any member signs with all of them, and withholds nothing from the others.
    pub keys: BTreeMap<PeerId, Arc<IdentityKeys>>,
    /// The correct validators that are cheated or left out first.
    pub victims: BTreeSet<PeerId>,
}

/// Unverified vote key signatures on one message, by member index.
#[derive(Clone, Default)]
pub(crate) struct Signatures(pub BTreeMap<u16, G1Affine>);

impl Coalition {
    /// Returns the first `count` of `peers`, and the rest. Members come first and victims last. Ties are in order
    /// of transport key, so that validators in separate processes agree too.
    pub(crate) fn split_peers(&self, mut peers: Vec<PeerId>, count: usize) -> (Vec<PeerId>, Vec<PeerId>) {
        peers
            .sort_unstable_by_key(|peer| (!self.keys.contains_key(peer), self.victims.contains(peer), *peer));
        let rest = peers.split_off(count.min(peers.len()));
        (peers, rest)
    }

    /// Adds the members' signatures on the result of `hash_message`, if that makes a quorum of `committee`.
    pub(crate) fn complete_quorum(
        &self,
        signatures: &Signatures,
        committee: &Committee,
        hash_message: impl FnOnce() -> HashedMessage,
    ) -> Option<Signatures> {
        let members = self.keys.iter().filter_map(|(peer, keys)| Some((committee.find_index(peer)?, keys)));
        let missing: Vec<_> = members.filter(|(index, _)| !signatures.0.contains_key(index)).collect();
        (signatures.0.len() + missing.len() >= committee.get_quorum()).then(|| {
            let (message, mut completed) = (hash_message(), signatures.clone());
            for (index, keys) in missing {
                completed.0.insert(index, *sign_message(&keys.vote_key, &message).get_point());
            }
            completed
        })
    }
}

impl Signatures {
    /// Ignores a `signer` outside `committee`, and a malformed `signature`.
    pub fn insert_encoded(&mut self, committee: &Committee, signer: &PeerId, signature: &Bytes<96>) {
        let point = G1Affine::from_uncompressed_unchecked(&signature.0).ok();
        self.0.extend(committee.find_index(signer).zip(point));
    }

    /// Returns the signers' bitmap and the compressed sum.
    pub fn compute_sum(&self, committee: &Committee) -> (Vec<u8>, Bytes<48>) {
        let sum = G1Projective::sum_affine_vartime(&self.0.values().collect::<Vec<_>>());
        (build_bitmap(committee.get_size(), self.0.keys().copied()), Bytes(sum.to_affine().to_compressed()))
    }

    pub fn build_quorum(&self, committee: &Committee, statement: Statement) -> QuorumCertificate {
        let (bitmap, signature) = self.compute_sum(committee);
        QuorumCertificate { statement, bitmap, signature }
    }
}
