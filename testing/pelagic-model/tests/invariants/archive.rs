//! The seals and copies of an ended epoch, through a complete turnover.

use pelagic_model::{ArchiveModel, Invariant, Rule, Rules, Search};

use crate::{assert_invariants, assert_violation};

/// The rules that this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Invariant); 4] = [
    (Rule::SealVerification, Invariant::ValidRecords),
    (Rule::SealedHash, Invariant::ValidRecords),
    (Rule::OwnVariant, Invariant::StableRecords),
    (Rule::ArchiveClaims, Invariant::Availability),
];

#[test]
fn holds_in_every_state() {
    let report = assert_invariants(ArchiveModel { rules: Rules::default() }, Search::DepthFirst);
    assert_eq!(report.unreached_scenarios, [""; 0]);
    println!("{report}");
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for (rule, expected) in DEPENDENCIES {
        assert_violation(
            ArchiveModel { rules: Rules::from_disabled(&[rule]) },
            Search::BreadthFirst,
            expected,
        );
    }
}
