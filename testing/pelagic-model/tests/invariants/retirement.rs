//! The floor and the launch key of members that delete their data.

use pelagic_model::{Invariant, RetirementBounds, RetirementModel, Rule, Rules, Search};

use crate::{assert_actions, assert_invariants, assert_violation};

/// The rules that this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Invariant); 10] = [
    (Rule::RepairFloor, Invariant::SingleSeal),
    (Rule::Floor, Invariant::SingleSeal),
    (Rule::FloorOfNewKeys, Invariant::SingleSeal),
    (Rule::FloorQuorum, Invariant::SingleSeal),
    (Rule::FloorAfterCatchUp, Invariant::SingleSeal),
    (Rule::FloorRise, Invariant::SingleSeal),
    (Rule::LaunchKey, Invariant::SingleSeal),
    (Rule::LaunchKey, Invariant::ForwardSecureGenesis),
    (Rule::LaunchKeyErasure, Invariant::ForwardSecureGenesis),
    (Rule::LaunchKeyRetention, Invariant::Availability),
];

fn create_model(disabled: &[Rule]) -> RetirementModel {
    RetirementModel { rules: Rules::from_disabled(disabled), bounds: RetirementBounds { deletion_count: 2 } }
}

#[test]
fn holds_in_every_state_of_two_deletions() {
    let report = assert_invariants(create_model(&[]), Search::DepthFirst);
    assert_eq!(report.unreached_scenarios, [""; 0]);
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for (rule, expected) in DEPENDENCIES {
        assert_violation(create_model(&[rule]), Search::BreadthFirst, expected);
    }
}

#[test]
fn floor_from_a_recovery_at_a_handoff_height_forks_the_next_epoch() {
    let model = create_model(&[Rule::FloorAfterCatchUp]);
    let violation = assert_violation(model, Search::BreadthFirst, Invariant::SingleSeal);
    assert_actions(&violation, &["DeleteData", "Recover", "DeriveShare"]);
}
