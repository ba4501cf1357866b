//! The endorsers and holders of one part of a divided handoff (K12).

use pelagic_model::{Invariant, PartModel, Rule, Rules, Search};

use crate::{assert_invariants, assert_violation};

/// The rules that this model checks.
pub(crate) const RULES: [Rule; 3] = [Rule::PartCheck, Rule::PartHolderBound, Rule::LeaversSkipParts];

#[test]
fn holds_in_every_state() {
    let report = assert_invariants(PartModel { rules: Rules::default() }, Search::DepthFirst);
    assert_eq!(report.unreached_scenarios, [""; 0]);
    println!("{report}");
}

#[test]
fn loses_a_share_without_each_rule() {
    for rule in RULES {
        assert_violation(
            PartModel { rules: Rules::from_disabled(&[rule]) },
            Search::DepthFirst,
            Invariant::Recoverability,
        );
    }
}
