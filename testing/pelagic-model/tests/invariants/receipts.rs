//! Certificates of several heights in one commit, which a restart may lose.

use pelagic_model::{Invariant, ReceiptModel, Rule, Rules, Search};

use crate::{assert_actions, assert_invariants, assert_violation};

/// The rules that this model checks, each with an invariant that depends on it.
pub(crate) const DEPENDENCIES: [(Rule, Invariant); 1] =
    [(Rule::ConfirmedLowerCertificates, Invariant::Availability)];

#[test]
fn holds_in_every_state_of_two_heights() {
    let report =
        assert_invariants(ReceiptModel { rules: Rules::default(), height_count: 2 }, Search::DepthFirst);
    assert_eq!(report.unreached_scenarios, [""; 0]);
    println!("{report}");
}

#[test]
fn checkpoint_passes_a_lost_certificate_if_a_whole_commit_needs_no_confirmation() {
    let [(rule, expected)] = DEPENDENCIES;
    let model = ReceiptModel { rules: Rules::from_disabled(&[rule]), height_count: 2 };
    let violation = assert_violation(model, Search::BreadthFirst, expected);
    assert_actions(
        &violation,
        &["CommitJournal", "CommitJournal", "loses_commit: true", "loses_commit: true"],
    );
}
