//! The invariants hold under all rules, each rule is necessary, and the rules of version 0.2 are insufficient.

mod aggregation;
mod agreement;
mod archive;
mod ceremony;
mod commits;
mod parts;
mod receipts;
mod recovery;
mod retirement;

use pelagic_model::{DesignModel, Invariant, Report, Search, Violation, check_model};

const RANDOM_PATHS: Search = Search::Random { state_count: 1_000_000, seed: 0 };

fn assert_invariants(model: impl DesignModel, search: Search) -> Report {
    let report = check_model(model, search, 1, None);
    assert!(report.violations.is_empty(), "{report}");
    report
}

fn assert_violation(
    model: impl DesignModel + Copy + std::fmt::Debug,
    search: Search,
    expected: Invariant,
) -> Violation {
    let mut report = check_model(model, search, 1, Some(expected));
    let index = report.violations.iter().position(|violation| violation.invariant == expected);
    let index = index.unwrap_or_else(|| panic!("{model:?} does not violate {expected:?}: {report}"));
    report.violations.swap_remove(index)
}

/// Asserts that actions of `violation` contain each of `expected`, in that order.
fn assert_actions(violation: &Violation, expected: &[&str]) {
    let mut actions = violation.actions.iter();
    assert!(expected.iter().all(|text| actions.any(|action| action.contains(text))), "{violation:#?}");
}
