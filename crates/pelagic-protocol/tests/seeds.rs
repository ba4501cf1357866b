//! One seed of each attack, with every invariant of the simulator. CI runs thousands.

use pelagic_simulator::{Attack, Parameters, run_seed};

fn run_attack(attack: Attack) {
    let outcome = run_seed(attack.draw_parameters(0));
    assert!(!outcome.statistics.contains_key("excused_stalls"), "{:?}", outcome.statistics);
}

#[test]
fn random_faults_violate_no_invariant() {
    run_attack(Attack::Random);
}

#[test]
fn attack_on_agreement_violates_no_invariant() {
    run_attack(Attack::Agreement);
}

#[test]
fn attack_on_the_key_violates_no_invariant() {
    run_attack(Attack::Key);
}

#[test]
fn attack_on_a_handoff_violates_no_invariant() {
    run_attack(Attack::Handoff);
}

#[test]
fn attack_on_latency_violates_no_invariant() {
    run_attack(Attack::Latency);
}

#[test]
fn successive_disk_losses_violate_no_invariant() {
    run_attack(Attack::DiskLosses);
}

#[test]
fn real_stores_and_driver_inputs_violate_no_invariant() {
    let parameters = Attack::Random.draw_parameters(0);
    let outcome = run_seed(Parameters { has_real_stores: true, has_driver_inputs: true, ..parameters });
    assert!(
        ["crashes", "relayed_certificates"].iter().all(|name| outcome.statistics.contains_key(name)),
        "{outcome:?}"
    );
}
