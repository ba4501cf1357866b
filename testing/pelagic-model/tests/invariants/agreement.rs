//! Agreement across jumps, journal compactions, restarts and a corrupt file.

use pelagic_model::{AgreementBounds, AgreementModel, Invariant, Rule, Rules, Search, Subject};

use crate::{assert_actions, assert_invariants, assert_violation};

/// The rules that this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Subject, Invariant); 7] = [
    (Rule::DurableBound, Subject::Block, Invariant::SingleBlock),
    (Rule::DurableBound, Subject::Seal, Invariant::SingleSeal),
    (Rule::BoundAcrossHoles, Subject::Block, Invariant::SingleBlock),
    (Rule::BoundAcrossHoles, Subject::Seal, Invariant::SingleSeal),
    (Rule::DurableOutcome, Subject::Seal, Invariant::Availability),
    (Rule::BoundWithOutcome, Subject::Seal, Invariant::Availability),
    (Rule::ReceiptBelowBound, Subject::Block, Invariant::Availability),
];

fn create_model(rules: Rules, subject: Subject, view_count: u8, corrupt_file: bool) -> AgreementModel {
    AgreementModel {
        rules,
        bounds: AgreementBounds { subject, view_count, restarting_count: 1, corrupt_file },
    }
}

#[test]
fn holds_in_every_state_of_one_view_with_a_corrupt_file() {
    for subject in [Subject::Block, Subject::Seal] {
        let report = assert_invariants(create_model(Rules::default(), subject, 1, true), Search::DepthFirst);
        assert_eq!(report.unreached_scenarios, ["both values have a vote quorum, and one is decided"]);
    }
}

#[test]
fn holds_in_every_state_of_two_views() {
    let report =
        assert_invariants(create_model(Rules::default(), Subject::Seal, 2, false), Search::DepthFirst);
    let expected =
        ["a snapshot has the only intact copy of an outcome", "a member restarts below a hole in its files"];
    assert_eq!(report.unreached_scenarios, expected);
}

#[test]
fn version_0_2_certifies_two_blocks_after_a_jump_and_a_restart() {
    let model = create_model(Rules::VERSION_0_2, Subject::Block, 1, false);
    let violation = assert_violation(model, Search::BreadthFirst, Invariant::SingleBlock);
    assert_actions(&violation, &["RecordOutcome(3)", "CompactJournal", "Restart { corrupt_file: None }"]);
}

#[test]
fn version_0_2_decides_two_blocks_or_seals_after_a_corrupt_file() {
    for (subject, expected) in
        [(Subject::Block, Invariant::SingleBlock), (Subject::Seal, Invariant::SingleSeal)]
    {
        let model = create_model(Rules::VERSION_0_2, subject, 1, true);
        let violation = assert_violation(model, Search::BreadthFirst, expected);
        assert_actions(&violation, &["CompactJournal", "Restart { corrupt_file: Some"]);
    }
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for (rule, subject, expected) in DEPENDENCIES {
        assert_violation(
            create_model(Rules::from_disabled(&[rule]), subject, 1, true),
            Search::DepthFirst,
            expected,
        );
    }
}
