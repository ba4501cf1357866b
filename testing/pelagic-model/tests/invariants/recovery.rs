//! The recovery poll around a handoff.

use pelagic_model::{Invariant, RecoveryBounds, RecoveryModel, Rule, Rules, Search};

use crate::{assert_invariants, assert_violation};

/// The rules that this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Invariant); 6] = [
    (Rule::PollQuorum, Invariant::MonotonicReads),
    (Rule::HolderAnswers, Invariant::MonotonicReads),
    (Rule::NextCommitteeBeforeLatest, Invariant::MonotonicReads),
    (Rule::NextCommitteeBeforeSigning, Invariant::RecoveredHeights),
    (Rule::RecoveryPerEpoch, Invariant::Progress),
    (Rule::EndedEpochAnswers, Invariant::Progress),
];

fn create_model(disabled: &[Rule]) -> RecoveryModel {
    RecoveryModel { rules: Rules::from_disabled(disabled), bounds: RecoveryBounds { restart_count: 1 } }
}

#[test]
fn holds_in_every_state_of_one_restart() {
    let report = assert_invariants(create_model(&[]), Search::DepthFirst);
    assert_eq!(report.unreached_scenarios, [""; 0]);
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for (rule, expected) in DEPENDENCIES {
        assert_violation(create_model(&[rule]), Search::BreadthFirst, expected);
    }
}
