//! What the witnesses of an epoch have observed, from which its participation report follows (S19).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use pelagic_certificate::{MAX_SCORE, ParticipationBody, compute_min_witness_count};

use crate::bytes::{Hash, encode_value};
use crate::committee::Committee;
use crate::statement::{Claim, Ticket};

/// Beside its scores, an encoded tally has its witness's index, a length and a signature.
const TALLY_OVERHEAD_SIZE: usize = 2 + 4 + 48;
const COMPRESSION_LEVEL: u8 = 6;

/// One witness's signed scores of all members in one epoch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// By member index, the percentage of the witness's samples in which the member voted in time.
    pub scores: Vec<u8>,
    /// On [`Tally::build_claim`], with the witness's vote key.
    pub signature: Ticket,
}

/// Tallies by the index of their witness.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TallySet(pub BTreeMap<u16, Tally>);

impl Tally {
    /// Returns what the witness of `epoch` signs.
    pub fn build_claim(epoch: u64, scores: &[u8]) -> Claim {
        Claim::Tally { epoch, scores_hash: Hash::compute_tagged("PELAGIC-TALLY-V1", &scores) }
    }

    /// Returns whether it has one valid score per member of `committee`.
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        self.scores.len() == committee.get_members().len()
            && self.scores.iter().all(|score| *score <= MAX_SCORE)
    }

    /// Returns whether it is well formed, and member `witness` of `committee` has signed it for `epoch`.
    pub fn verify_signature(
        &self,
        genesis_hash: &Hash,
        epoch: u64,
        committee: &Committee,
        witness: u16,
    ) -> bool {
        let claim = Self::build_claim(epoch, &self.scores);
        witness < committee.get_size()
            && self.is_well_formed(committee)
            && self.signature.verify_claim(&claim, genesis_hash, committee, witness)
    }
}

impl TallySet {
    /// Returns the compressed encoding. Correct witnesses mostly agree, so it is far below `n²` bytes.
    pub fn encode(&self) -> Vec<u8> {
        compress_to_vec(&encode_value(&self.0), COMPRESSION_LEVEL)
    }

    /// Decodes the tallies of a committee of `committee_size` members. Memory use is limited by that size.
    pub fn decode(bytes: &[u8], committee_size: u16) -> Option<Self> {
        let member_count = usize::from(committee_size);
        let size_limit = 4 + member_count * (member_count + TALLY_OVERHEAD_SIZE);
        borsh::from_slice(&decompress_to_vec_with_limit(bytes, size_limit).ok()?).ok().map(Self)
    }

    /// Returns the report whose scores are the medians of these well-formed tallies, if there are at least `2f + 1`.
    pub fn build_report(
        &self,
        epoch: u64,
        committee: &Committee,
        manifest_digest: [u8; 32],
    ) -> Option<ParticipationBody> {
        let witness_count = self.0.len() as u16;
        let compute_member_score =
            |index: usize| compute_median(self.0.values().map(|tally| tally.scores[index]).collect());
        (witness_count >= compute_min_witness_count(committee.get_size())).then(|| ParticipationBody {
            epoch,
            committee_root: committee.get_root().0,
            manifest_digest,
            witness_count,
            scores: (0..committee.get_members().len()).map(compute_member_score).collect(),
        })
    }
}

/// Returns the upper median of at least one score.
fn compute_median(mut scores: Vec<u8>) -> u8 {
    let index = scores.len() / 2;
    *scores.select_nth_unstable(index).1
}

#[cfg(test)]
mod tests {
    use pelagic_certificate::{MAX_COMMITTEE_SIZE, compute_quorum};
    use pelagic_crypto::random::RandomGenerator;
    use pelagic_segment::MAX_MANIFEST_SIZE;

    use super::*;
    use crate::bytes::Bytes;
    use crate::message::Lane;

    /// Returns whether some `faulty_count` of `witness_count` scores can move the median outside the others' range.
    /// Only the order matters, so the values below, inside and above that range cover every case.
    fn can_leave_correct_range(witness_count: u32, faulty_count: u32) -> bool {
        (0..3u32.pow(witness_count)).any(|combination| {
            let scores =
                Vec::from_iter((0..witness_count).map(|index| (combination / 3u32.pow(index) % 3) as u8));
            let correct = &scores[faulty_count as usize..];
            let correct_range = *correct.iter().min().unwrap()..=*correct.iter().max().unwrap();
            !correct_range.contains(&compute_median(scores))
        })
    }

    #[test]
    fn median_lies_between_correct_scores_exactly_from_the_minimum_witness_count() {
        for committee_size in 4..=10 {
            let faulty_count = u32::from(committee_size - compute_quorum(committee_size));
            let min_count = u32::from(compute_min_witness_count(committee_size));
            for witness_count in min_count - 1..=committee_size.into() {
                assert_eq!(can_leave_correct_range(witness_count, faulty_count), witness_count < min_count);
            }
        }
    }

    /// Returns the tallies of the largest committee, in which each score is random with `noise_percent` probability.
    fn create_largest_set(noise_percent: u64) -> TallySet {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        let create_tally = |witness| {
            let signature = Ticket(Bytes([(); 48].map(|()| rng.generate_u64() as u8)));
            let draw_score = |index| match rng.generate_u64() % 100 < noise_percent {
                true => (rng.generate_u64() % 101) as u8,
                false => MAX_SCORE * u8::from(index % 3 != 0),
            };
            (witness, Tally { scores: (0..MAX_COMMITTEE_SIZE).map(draw_score).collect(), signature })
        };
        TallySet((0..MAX_COMMITTEE_SIZE).map(create_tally).collect())
    }

    #[test]
    fn tallies_of_the_largest_committee_fit_into_one_message() {
        for (noise_percent, size_limit) in
            [(0, 70_000), (100, Lane::Background.get_message_limit() - 2 * MAX_MANIFEST_SIZE)]
        {
            let tallies = create_largest_set(noise_percent);
            let encoded = tallies.encode();
            assert!(encoded.len() <= size_limit, "the tallies have {} bytes", encoded.len());
            assert_eq!(TallySet::decode(&encoded, MAX_COMMITTEE_SIZE), Some(tallies));
            assert_eq!(TallySet::decode(&encoded, MAX_COMMITTEE_SIZE - 1), None);
        }
    }
}
