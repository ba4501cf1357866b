//! The combination of a quorum's dealings, which replaces their completions if every receiver acknowledges it (K11).

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::threshold::verify_multisignatures;
use pelagic_dkg::{CeremonyError, Dealing};

use super::bytes::{Bytes, Hash};
use super::completion::CeremonyParameters;
use super::entry::{CompleteDealing, ReceiverKey};
use super::report::CeremonyKind;
use super::sharing::{SharingRecord, Transcript};
use super::statement::{Claim, build_bitmap};

/// What the aggregator derives from the dealings. Nobody trusts it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Aggregate {
    /// The dealing of each of [`CeremonyParameters::list_aggregated_dealers`].
    pub dealing_hashes: Vec<Hash>,
    /// The encoded public polynomial and public shares.
    pub public_sharing: Vec<u8>,
}

impl Aggregate {
    /// Returns a bound on the encoding's size, if neither committee exceeds `member_count`.
    pub fn compute_max_size(member_count: u16) -> usize {
        128 * (usize::from(member_count) + 1)
    }

    /// Combines the verified `dealings`, which ascend by dealer.
    pub fn from_dealings(
        parameters: &CeremonyParameters,
        dealings: &[&Dealing],
    ) -> Result<Self, CeremonyError> {
        Ok(Self {
            dealing_hashes: dealings.iter().map(|dealing| Bytes(dealing.get_hash())).collect(),
            public_sharing: parameters.ceremony.derive_public_sharing(dealings)?.encode(),
        })
    }

    /// Returns the sharing that this would activate, in which every `completion_hash` is zero. Returns `None` unless
    /// the ceremony may aggregate, and this has one hash per dealer.
    pub fn build_record(&self, parameters: &CeremonyParameters) -> Option<SharingRecord> {
        let dealers = parameters
            .list_aggregated_dealers()
            .filter(|dealers| dealers.len() == self.dealing_hashes.len())?;
        let dealings = dealers.into_iter().zip(&self.dealing_hashes).map(|(dealer, &dealing_hash)| {
            CompleteDealing { dealer, dealing_hash, completion_hash: Hash::ZERO }
        });
        Some(SharingRecord {
            previous_root: parameters.open.header.source,
            ceremony: parameters.get_id(),
            transcript: Transcript {
                open_hash: parameters.open_hash,
                dealings: dealings.collect(),
                bundle_digests: vec![Vec::new()],
            },
            public_sharing: self.public_sharing.clone(),
        })
    }

    /// Returns the `transcript_root` of [`Self::build_record`].
    pub fn compute_root(&self, parameters: &CeremonyParameters) -> Option<Hash> {
        Some(self.build_record(parameters)?.encode().0)
    }
}

impl CeremonyParameters {
    /// Returns the first `q` dealers that are receivers too, if every receiver has registered. The aggregated check
    /// needs those members anyway. A refresh omits the members that ask for it, since they may have no share to deal.
    pub fn list_aggregated_dealers(&self) -> Option<Vec<u16>> {
        let is_refresh = self.open.header.kind == CeremonyKind::Refresh;
        let requesters = Vec::from_iter(self.open.iterate_requesters().filter(|_| is_refresh));
        let is_eligible = |dealer: &u16| {
            let receiver = self.receivers.find_index(&self.dealers.get_peer(*dealer));
            receiver.is_some_and(|index| requesters.binary_search(&index).is_err())
        };
        let dealers =
            Vec::from_iter((0..self.dealers.get_size()).filter(is_eligible).take(self.dealers.get_quorum()));
        let has_all_keys = self.open.keys.iter().all(|key| matches!(key, ReceiverKey::Fresh(_)));
        (has_all_keys && dealers.len() == self.dealers.get_quorum()).then_some(dealers)
    }

    /// Returns whether `signature` is the sum of every receiver's signature on the aggregate with this `transcript_root`.
    pub fn verify_aggregate_acknowledgements(&self, transcript_root: Hash, signature: Bytes<48>) -> bool {
        let digest = Claim::Aggregate { transcript_root }.compute_digest(&self.genesis_hash);
        let bitmap = build_bitmap(self.receivers.get_size(), 0..self.receivers.get_size());
        // The weight of a single signature does not matter.
        let rng = &mut RandomGenerator::from_seed(digest.0);
        (self.receivers.get_vote_keys().aggregate_keys(&bitmap))
            .is_some_and(|key| verify_multisignatures(&key, &[(&digest.0[..], signature.0)], rng))
    }
}
