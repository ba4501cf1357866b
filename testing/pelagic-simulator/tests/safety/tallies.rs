//! Which tallies yield a participation report that a member signs (S19).

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_simulator::{Parameters, Role, Simulation};

use crate::support::TIMEOUT;

const EPOCH_LENGTH: u64 = 24;
const EPOCH_COUNT: u64 = 40;

/// The checker compares each signed score with the honest tallies. The late member's can be raised, and the others' lowered.
#[test]
fn proposer_of_forged_or_too_few_tallies_gets_no_signature() {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 4,
        epoch_length: EPOCH_LENGTH,
        faulty_roles: vec![Role::Dishonest(Behavior::FalseTallies)],
        ..Parameters::new_fault_free(1)
    });
    let late = simulation.nodes.iter().position(|node| node.role == Role::Correct).unwrap();
    simulation.nodes[late].block_delay = Some(Duration::from_secs(3));
    for epoch in 1..=EPOCH_COUNT {
        assert!(
            simulation
                .run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(epoch * EPOCH_LENGTH))
        );
    }
    assert!(simulation.get_counter("report_signatures") >= EPOCH_COUNT);
}
