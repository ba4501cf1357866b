//! The division of a large ceremony's completions into parts, of which each endorser needs only about half (K12).

use borsh::{BorshDeserialize, BorshSerialize};

use super::bytes::Hash;
use super::completion::CeremonyParameters;
use super::entry::CompleteDealing;

/// The number of parts of a divided ceremony.
pub const PART_COUNT: usize = 8;
/// With fewer dealers, the parts would save less than they add in round trips.
pub const MIN_DIVIDED_COMMITTEE_SIZE: u16 = 64;

/// Each receiver to which the dealers of one part encrypt, ascending, with the digest of those encryptions.
pub type BundleDigests = Vec<(u16, Hash)>;

/// What a member has derived from the completions of one part. Only a proposer uses it, and no endorser trusts it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundlePart {
    /// Ascending by dealer.
    pub dealings: Vec<CompleteDealing>,
    /// Those of the bundles that `dealings` yield.
    pub digests: BundleDigests,
}

impl BundlePart {
    /// Returns a bound on the encoding's size, if neither committee exceeds `member_count`.
    pub fn compute_max_size(member_count: u16) -> usize {
        100 * (usize::from(member_count) + 1)
    }
}

impl CeremonyParameters {
    /// Returns the part of `dealer`, or [`PART_COUNT`] if there is no such dealer.
    pub fn find_part(&self, dealer: u16) -> usize {
        self.dealer_ranks.get(usize::from(dealer)).map_or(PART_COUNT, |rank| usize::from(*rank) % PART_COUNT)
    }

    /// Returns those of `names` that belong to `part`.
    pub fn select_part(&self, names: &[CompleteDealing], part: usize) -> Vec<CompleteDealing> {
        names.iter().copied().filter(|named| self.find_part(named.dealer) == part).collect()
    }
}
