//! A member misses the genesis, and returns without an anchor when no other genesis member remains.

use pelagic_protocol::State;
use pelagic_protocol::types::genesis_seal::GENESIS_SEAL_NAME;
use pelagic_simulator::Simulation;

use crate::support::{
    TIMEOUT, create_parameters, replace_member, start_joiner, stop_chain_at, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const ABSENT: usize = 3;

/// Replaces the other genesis members while [`ABSENT`] is isolated, and returns the joiners.
fn replace_genesis_members() -> (Simulation, [usize; 3]) {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[ABSENT].get_status().is_some_and(|status| status.state == State::Genesis)
    }));
    simulation.set_message_filter(|envelope| envelope.sender != ABSENT && envelope.recipient != ABSENT);
    stop_chain_at(&mut simulation, 2);
    let joiners = [0, 1, 2].map(|leaver| {
        let (joiner, epoch) = (start_joiner(&mut simulation), leaver as u64 + 1);
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
        simulation.crash_node(leaver);
        joiner
    });
    assert!(simulation.nodes[ABSENT].anchor.is_none());
    (simulation, joiners)
}

#[test]
fn running_member_learns_the_group_key_from_joiners() {
    let (mut simulation, joiners) = replace_genesis_members();
    simulation.crash_node(joiners[0]);
    assert!(wait_for_progress(&mut simulation));
}

#[test]
fn restarted_member_learns_the_group_key_from_joiners_that_replaced_corrupt_seals() {
    let (mut simulation, joiners) = replace_genesis_members();
    for joiner in joiners {
        simulation.crash_node(joiner);
        simulation.corrupt_blob(joiner, GENESIS_SEAL_NAME);
        simulation.start_node(joiner);
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            matches!(simulation.nodes[joiner].get_store().read_blob(GENESIS_SEAL_NAME), Ok(Some(_)))
        }));
    }
    [joiners[0], ABSENT].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.start_node(ABSENT);
    assert!(wait_for_progress(&mut simulation));
}
