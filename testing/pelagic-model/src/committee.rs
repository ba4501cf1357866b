//! The five identities, and the two committees of four that they form.

use crate::set::BitSet;

pub(crate) type MemberId = u8;

pub(crate) const IDENTITY_COUNT: u8 = 5;
pub(crate) const FAULT_BOUND: u32 = 1;
pub(crate) const QUORUM: u32 = 3;
/// How many members a handoff may replace.
pub(crate) const CHURN_LIMIT: u32 = 1;

/// The genesis member that a handoff may replace, and that a later handoff may bring back.
pub(crate) const LEAVER: MemberId = 0;
/// Takes the index of [`LEAVER`].
pub(crate) const JOINER: MemberId = 4;

pub(crate) fn build_committee(first_member: MemberId) -> BitSet {
    BitSet::from_iter([first_member, 1, 2, 3])
}
