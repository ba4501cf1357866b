//! Ceremonies, the replay of the log, and erasure.

use clap::ValueEnum;
use pelagic_model::{CeremonyBounds, CeremonyModel, Invariant, Rule, Rules, Search, check_model};

use crate::{
    RANDOM_PATHS, agreement, assert_actions, assert_invariants, assert_violation, commits, recovery,
    retirement,
};

const DISHONEST_MEMBER: CeremonyBounds = CeremonyBounds {
    entry_count: 4,
    asynchronous_count: 1,
    dishonest_count: 1,
    disk_loss_count: 0,
    synchronous_entry_count: 0,
    restart_count: 0,
    corrupt_file: false,
    omit_any_registration: false,
};

/// Has room for a refresh and a handoff in one log.
const CORRUPT_FILE: CeremonyBounds = CeremonyBounds {
    entry_count: 6,
    synchronous_entry_count: 6,
    restart_count: 1,
    corrupt_file: true,
    ..DISHONEST_MEMBER
};
/// The second restart finds the corrupt log file overwritten.
const TWO_RESTARTS: CeremonyBounds =
    CeremonyBounds { entry_count: 5, synchronous_entry_count: 5, restart_count: 2, ..CORRUPT_FILE };

fn create_model(disabled: &[Rule], bounds: CeremonyBounds) -> CeremonyModel {
    CeremonyModel { rules: Rules::from_disabled(disabled), bounds }
}

fn get_dependent_invariant(rule: Rule) -> Invariant {
    match rule {
        Rule::SealEndsLog => Invariant::SingleSeal,
        Rule::LoggedCarryOver | Rule::SealBeforeSigning => Invariant::SingleLineage,
        Rule::FreshKeyQuorum | Rule::RegistrationPosition => Invariant::Secrecy,
        Rule::KeyErasure | Rule::ShareErasure | Rule::SingleUseKey => Invariant::Erasure,
        Rule::ContiguousReplay | Rule::ReplayEndsAtCorruptLog => Invariant::CompleteView,
        Rule::ErasureEvidence => Invariant::ShareRetention,
        _ => Invariant::Recoverability,
    }
}

#[test]
fn holds_in_every_state_of_two_ceremonies_with_a_dishonest_member() {
    let report = assert_invariants(create_model(&[], DISHONEST_MEMBER), Search::DepthFirst);
    let expected = [
        "a member has a share again after a disk loss",
        "a member has a repaired share of an epoch whose successor is sealed",
        "a leaver returns without a registration",
        "a member restarts below the ceremony of its share",
    ];
    assert_eq!(report.unreached_scenarios, expected);
}

#[test]
fn holds_for_every_key_selection_of_three_ceremonies() {
    let bounds = CeremonyBounds {
        entry_count: 6,
        asynchronous_count: 0,
        omit_any_registration: true,
        ..DISHONEST_MEMBER
    };
    let report = assert_invariants(create_model(&[], bounds), Search::DepthFirst);
    assert!(!report.unreached_scenarios.contains(&"old keys disclose 2 f shares"), "{report}");
}

#[test]
fn holds_on_random_paths_of_five_ceremonies_with_disk_losses_and_restarts() {
    let cases: [(u32, u32, &[&str]); 2] = [(0, 3, &["old keys disclose 2 f shares"]), (1, 2, &[])];
    for (dishonest_count, asynchronous_count, expected) in cases {
        let bounds = CeremonyBounds {
            entry_count: 10,
            asynchronous_count,
            dishonest_count,
            disk_loss_count: 1,
            synchronous_entry_count: 0,
            restart_count: 3,
            corrupt_file: true,
            omit_any_registration: true,
        };
        let report =
            assert_invariants(create_model(&[], bounds), Search::Random { state_count: 400_000, seed: 0 });
        assert_eq!(report.unreached_scenarios, expected);
    }
}

#[test]
fn holds_in_every_state_after_a_restart_with_a_corrupt_file() {
    for bounds in [CORRUPT_FILE, TWO_RESTARTS] {
        let report = assert_invariants(create_model(&[], bounds), Search::DepthFirst);
        let expected = "a member restarts below the ceremony of its share";
        assert!(!report.unreached_scenarios.contains(&expected), "{report}");
    }
}

#[test]
fn loses_the_group_key_in_the_first_ceremony_without_completeness_or_with_a_larger_exemption() {
    for rule in [Rule::Completeness, Rule::ExemptionBound] {
        let model = create_model(&[rule], CeremonyBounds { entry_count: 2, ..DISHONEST_MEMBER });
        assert_violation(model, Search::BreadthFirst, Invariant::Recoverability);
    }
}

#[test]
fn version_0_2_erases_a_live_share_after_a_corrupt_log() {
    let model = CeremonyModel { rules: Rules::VERSION_0_2, bounds: CORRUPT_FILE };
    let violation = assert_violation(model, Search::BreadthFirst, Invariant::ShareRetention);
    assert_actions(&violation, &["corrupt_file: Some(Log(", "EraseSecrets"]);
}

#[test]
fn erasure_on_evidence_keeps_live_shares_even_if_replay_crosses_a_hole() {
    let model = create_model(&[Rule::ContiguousReplay, Rule::ReplayEndsAtCorruptLog], CORRUPT_FILE);
    let report = check_model(model, Search::DepthFirst, 1, Some(Invariant::ShareRetention));
    let violated: Vec<Invariant> = report.violations.iter().map(|violation| violation.invariant).collect();
    assert_eq!(violated, [Invariant::CompleteView]);
}

#[test]
fn violates_an_invariant_without_each_rule() {
    for &rule in Rule::value_variants() {
        let bounds = CeremonyBounds { entry_count: 8, omit_any_registration: true, ..DISHONEST_MEMBER };
        let (model, search) = match rule {
            _ if agreement::DEPENDENCIES.iter().any(|(other, ..)| *other == rule) => continue,
            _ if crate::archive::DEPENDENCIES.iter().any(|(other, _)| *other == rule) => continue,
            _ if crate::aggregation::DEPENDENCIES.iter().any(|(other, _)| *other == rule) => continue,
            _ if crate::parts::RULES.contains(&rule) => continue,
            _ if recovery::DEPENDENCIES.iter().any(|(other, _)| *other == rule) => continue,
            _ if retirement::DEPENDENCIES.iter().any(|(other, _)| *other == rule) => continue,
            _ if commits::DEPENDENCIES.iter().any(|(other, _)| *other == rule) => continue,
            _ if crate::receipts::DEPENDENCIES.iter().any(|(other, _)| *other == rule) => continue,
            Rule::ContiguousReplay => (create_model(&[rule], TWO_RESTARTS), Search::BreadthFirst),
            // A contiguous replay makes these two redundant.
            Rule::ReplayEndsAtCorruptLog | Rule::ErasureEvidence => (
                create_model(&[rule, Rule::ReplayEndsAtCorruptLog, Rule::ContiguousReplay], CORRUPT_FILE),
                Search::BreadthFirst,
            ),
            Rule::BundleEvidence | Rule::DurableRegistration | Rule::DurableAcknowledgement => {
                let bounds = CeremonyBounds { entry_count: 4, synchronous_entry_count: 2, ..CORRUPT_FILE };
                (create_model(&[rule], bounds), Search::BreadthFirst)
            }
            _ => (create_model(&[rule], CeremonyBounds { asynchronous_count: 2, ..bounds }), RANDOM_PATHS),
        };
        assert_violation(model, search, get_dependent_invariant(rule));
    }
}
