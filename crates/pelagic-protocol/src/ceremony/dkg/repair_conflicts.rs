//! Finds helpers of which none has recorded another as a receiver (S20).
//!
//! A claim of such a record has no proof, so either the named member or the claimant must be omitted.

use std::collections::{BTreeMap, BTreeSet};

/// By member index, the receivers that it claims to have recorded.
#[derive(Default)]
pub(super) struct RepairConflicts(BTreeMap<u16, BTreeSet<u16>>);

impl RepairConflicts {
    pub fn add_claims(&mut self, claimant: u16, receivers: impl Iterator<Item = u16>) {
        self.0.entry(claimant).or_default().extend(receivers);
    }

    /// Returns at least `quorum` of `candidates` without a conflict. It omits each one that some threshold of claimants name,
    /// and the claimants that name any other. It takes the lowest threshold that leaves a `quorum`; one above the number of
    /// dishonest members omits no correct member for their claims.
    pub fn select_compatible(&self, candidates: &[u16], quorum: usize) -> Option<Vec<u16>> {
        let mut claim_counts = BTreeMap::from_iter(candidates.iter().map(|index| (*index, 0_usize)));
        for receiver in self.0.values().flatten() {
            claim_counts.entry(*receiver).and_modify(|count| *count += 1);
        }
        let threshold_ranges = Vec::from_iter(candidates.iter().map(|index| {
            let named = self.0.get(index).into_iter().flatten().filter_map(|other| claim_counts.get(other));
            (*index, claim_counts[index] + 1..=named.copied().min().unwrap_or(usize::MAX))
        }));
        let select_members = |threshold| {
            let included = threshold_ranges.iter().filter(|(_, range)| range.contains(&threshold));
            Vec::from_iter(included.map(|(index, _)| *index))
        };
        (1..=self.0.len() + 1).map(select_members).find(|members| members.len() >= quorum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Member 9 of ten is the receiver.
    fn select_helpers(claims: &[(u16, &[u16])]) -> Option<Vec<u16>> {
        let mut conflicts = RepairConflicts::default();
        for (claimant, receivers) in claims {
            conflicts.add_claims(*claimant, receivers.iter().copied());
        }
        conflicts.select_compatible(&Vec::from_iter(0..9), 7)
    }

    #[test]
    fn omits_the_named_members_while_a_quorum_remains() {
        assert_eq!(select_helpers(&[]), Some(Vec::from_iter(0..9)));
        assert_eq!(select_helpers(&[(2, &[0, 1, 9])]), Some(Vec::from_iter(2..9)));
    }

    #[test]
    fn omits_a_claimant_that_names_too_many_and_a_member_that_several_name() {
        assert_eq!(select_helpers(&[(0, &[2, 3, 4]), (2, &[1]), (3, &[1])]), Some(Vec::from_iter(2..9)));
    }

    #[test]
    fn selects_nobody_if_each_quorum_has_a_conflict() {
        assert_eq!(select_helpers(&[(3, &[0, 1, 2]), (4, &[0, 1, 2]), (5, &[0, 1, 2])]), None);
    }
}
