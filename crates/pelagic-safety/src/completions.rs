//! Checks completions, and selects the endorsers that may skip a proof of encryption (R3).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::Dealing;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::completion::{CeremonyParameters, Completion, HashedCompletion};
use pelagic_types::entry::CompleteDealing;
use pelagic_types::identity::PublicKeys;
use pelagic_types::store::{Store, read_intact_blob};

/// Lets this validator skip the proofs that R3 leaves to others. Only the signer creates it.
#[derive(Clone)]
pub struct Exemption(pub(super) PublicKeys);

/// What this validator knows about the proof in a completion.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proof {
    /// It verified or created the proof.
    Verified,
    /// Every endorsement quorum has `f + 1` other members that verify it.
    Skipped,
}

/// A dealing with a completion that covers every receiver.
#[derive(Clone)]
pub struct CheckedCompletion {
    pub(super) open_hash: Hash,
    pub(super) dealing: Arc<Dealing>,
    completion_hash: Hash,
    /// `None` if it is in its blob.
    completion: Option<HashedCompletion>,
    pub(super) proof: Proof,
}

impl CheckedCompletion {
    /// Returns `None` for each of `items` whose completion does not complete its dealing. It verifies the proof of
    /// every item without an exemption.
    pub fn check_completions<'a>(
        parameters: &CeremonyParameters,
        items: impl IntoIterator<Item = (Arc<Dealing>, HashedCompletion, Option<&'a Exemption>)>,
        rng: &mut RandomGenerator,
    ) -> Vec<Option<Self>> {
        let items = Vec::from_iter(items);
        let pairs = Vec::from_iter(items.iter().map(|(dealing, completion, _)| (&**dealing, &**completion)));
        let coverage = parameters.verify_coverage(&pairs, rng);
        let covered =
            items.into_iter().zip(coverage).map(|((dealing, completion, exemption), is_covered)| {
                if !is_covered {
                    return None;
                }
                let endorser = exemption.and_then(|exemption| parameters.dealers.find_member(&exemption.0));
                let is_exempt = endorser.is_some_and(|index| {
                    is_endorser_exempt(parameters, index, &completion, &completion.get_hash())
                });
                let proof = if is_exempt { Proof::Skipped } else { Proof::Verified };
                let checked = Self::new(parameters, dealing, completion.clone(), proof);
                Some(((parameters.list_unacknowledged(&completion.bitmap), completion), checked))
            });
        let covered: Vec<_> = covered.collect();
        let assigned = covered.iter().flatten().filter(|(_, item)| item.is_proof_verified());
        let encryptions = assigned.map(|((receivers, completion), item)| {
            (&*item.dealing, &receivers[..], &completion.encryption[..])
        });
        let mut verdicts = parameters.ceremony.verify_encryptions(encryptions, rng).into_iter();
        let checked = covered.into_iter().map(|entry| {
            let (_, item) = entry?;
            if item.is_proof_verified() {
                verdicts.next().expect("each assigned proof has a verdict").ok()?;
            }
            Some(item)
        });
        checked.collect()
    }

    pub fn is_proof_verified(&self) -> bool {
        self.proof == Proof::Verified
    }

    /// Returns the completion, unless it has been moved to the store.
    pub fn find_completion(&self) -> Option<&HashedCompletion> {
        self.completion.as_ref()
    }

    /// Frees the completion's memory.
    pub fn move_to_store(&mut self, store: &dyn Store) -> io::Result<()> {
        let name = HashedCompletion::format_blob_name(&self.completion_hash);
        self.completion.take().map_or(Ok(()), |completion| store.write_blob(&name, &completion.encode()))
    }

    /// Returns the completion, from memory or from the store, or `None` if its blob is missing or corrupt.
    pub fn load_completion(&self, store: &dyn Store) -> io::Result<Option<HashedCompletion>> {
        if let Some(completion) = &self.completion {
            return Ok(Some(completion.clone()));
        }
        Ok(read_intact_blob(store, &HashedCompletion::format_blob_name(&self.completion_hash))?
            .and_then(|encoded| HashedCompletion::decode(&encoded).ok())
            .filter(|completion| completion.get_hash() == self.completion_hash))
    }

    pub fn get_name(&self) -> CompleteDealing {
        CompleteDealing {
            dealer: self.dealing.get_dealer(),
            dealing_hash: Bytes(self.dealing.get_hash()),
            completion_hash: self.completion_hash,
        }
    }

    /// `completion` must name `dealing`.
    pub(super) fn new(
        parameters: &CeremonyParameters,
        dealing: Arc<Dealing>,
        completion: HashedCompletion,
        proof: Proof,
    ) -> Self {
        let (open_hash, completion_hash) = (parameters.open_hash, completion.get_hash());
        Self { open_hash, dealing, completion_hash, completion: Some(completion), proof }
    }
}

/// Returns whether `endorser` may skip the proof in `completion`, whose hash is `hash` (R3).
pub fn is_endorser_exempt(
    parameters: &CeremonyParameters,
    endorser: u16,
    completion: &Completion,
    hash: &Hash,
) -> bool {
    let CeremonyParameters { dealers, receivers, .. } = parameters;
    let find_endorsers = |indices: &[u16]| -> BTreeSet<u16> {
        let members = indices.iter().filter_map(|index| receivers.get_members().get(usize::from(*index)));
        members.filter_map(|member| dealers.find_index(&member.transport_key)).collect()
    };
    let absent = find_endorsers(&parameters.list_unacknowledged(&completion.bitmap));
    !completion.encryption.is_empty()
        && is_selected(dealers, &absent, &find_endorsers(&completion.late_receivers), endorser, hash)
}

/// Selects `q - f - 1` members: the `late` ones, and then others that are not `absent`. Every quorum has `f + 1`
/// unselected members, and so a correct one.
fn is_selected(
    committee: &Committee,
    absent: &BTreeSet<u16>,
    late: &BTreeSet<u16>,
    index: u16,
    hash: &Hash,
) -> bool {
    let mut others = Vec::from_iter(
        (0..committee.get_size()).filter(|other| !absent.contains(other) && !late.contains(other)),
    );
    let offset = usize::from(u16::from_be_bytes([hash.0[0], hash.0[1]])) % others.len().max(1);
    // Without `late`, version 0.2 selects the same members. A quorum may have endorsements of both versions.
    others.rotate_right(offset);
    late.iter()
        .chain(&others)
        .take(committee.get_quorum() - committee.get_weak_quorum())
        .any(|other| *other == index)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn every_quorum_contains_a_correct_verifier() {
        for (size, absent, expected) in
            [(4, &[][..], 1), (4, &[2], 1), (6, &[0], 3), (7, &[5, 1], 2), (10, &[0, 1, 9], 3)]
        {
            let committee = Fixture::new(size.into()).genesis.committee.clone();
            let absent = BTreeSet::from_iter(absent.iter().copied());
            for late in [0..0, 3..4, 0..size].map(BTreeSet::from_iter) {
                for seed in 0..=255 {
                    let selected =
                        BTreeSet::from_iter((0..size).filter(|index| {
                            is_selected(&committee, &absent, &late, *index, &Bytes([seed; 32]))
                        }));
                    assert_eq!(selected.len(), expected);
                    assert_eq!(selected.intersection(&late).count(), late.len().min(expected));
                }
            }
        }
    }

    /// The selection of version 0.2, whose endorsements stay valid after an upgrade.
    fn is_selected_by_version_0_2(committee: &Committee, absent: &[u16], index: u16, hash: &Hash) -> bool {
        let rank = usize::from(index) - absent.iter().filter(|other| **other < index).count();
        let offset = usize::from(u16::from_be_bytes([hash.0[0], hash.0[1]]));
        !absent.contains(&index)
            && (rank + offset) % (committee.get_members().len() - absent.len())
                < committee.get_quorum() - committee.get_weak_quorum()
    }

    #[test]
    fn quorum_with_endorsements_of_version_0_2_contains_a_correct_verifier() {
        for (size, absent) in [(4, &[2][..]), (7, &[5, 1]), (10, &[0, 1, 9])] {
            let committee = Fixture::new(size.into()).genesis.committee.clone();
            let absent_set = BTreeSet::from_iter(absent.iter().copied());
            for hash in (0..=255).map(|seed| Bytes([seed; 32])) {
                let skipping = Vec::from_iter((0..size).filter(|index| {
                    is_selected_by_version_0_2(&committee, absent, *index, &hash)
                        || is_selected(&committee, &absent_set, &BTreeSet::new(), *index, &hash)
                }));
                assert!(
                    skipping.len() + committee.get_weak_quorum() <= committee.get_quorum(),
                    "P7: members {skipping:?} of {size} skip the proof, and form a quorum with f dishonest ones"
                );
            }
        }
    }
}
