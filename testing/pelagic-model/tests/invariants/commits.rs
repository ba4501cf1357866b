//! Reserved votes, and restarts that lose the last commit of the journal.

use pelagic_model::{CommitBounds, CommitModel, Invariant, Rule, Rules, Search};

use crate::{assert_invariants, assert_violation};

/// The rules that this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Invariant); 6] = [
    (Rule::ConfirmedVote, Invariant::SingleBlock),
    (Rule::ConfirmedLock, Invariant::SingleBlock),
    (Rule::ConfirmedReservation, Invariant::SingleBlock),
    (Rule::Abstention, Invariant::SingleBlock),
    (Rule::AbstentionInSecondView, Invariant::SingleVersion),
    (Rule::LocksBeforeLatest, Invariant::MonotonicReads),
];

fn create_model(disabled: &[Rule], versions: bool) -> CommitModel {
    CommitModel {
        rules: Rules::from_disabled(disabled),
        bounds: CommitBounds { view_count: 2, restarting_count: 1, versions },
    }
}

#[test]
fn holds_in_every_state_of_two_views() {
    for versions in [false, true] {
        let report = assert_invariants(create_model(&[], versions), Search::DepthFirst);
        assert_eq!(report.unreached_scenarios, [""; 0]);
    }
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for (rule, expected) in DEPENDENCIES {
        assert_violation(
            create_model(&[rule], expected == Invariant::SingleVersion),
            Search::DepthFirst,
            expected,
        );
    }
}
