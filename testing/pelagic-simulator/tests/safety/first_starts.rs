//! A joiner starts without a journal, but has lost no vote. The quorum needs it, so an abstention would change views (S17).

use std::time::Duration;

use pelagic_simulator::Simulation;

use crate::support::{TIMEOUT, create_simulation, replace_member, stop_chain_at};

const LEAVER: usize = 2;

/// Stops a member of epoch 1, and requires that the heights up to `last_height` are final in view 0.
fn assert_no_view_changes(simulation: &mut Simulation, last_height: u64) {
    simulation.crash_node(0);
    let view_change_count = simulation.get_counter("view_changes");
    stop_chain_at(simulation, last_height);
    assert_eq!(simulation.get_counter("view_changes"), view_change_count);
}

fn wait_for_share(simulation: &mut Simulation, index: usize) {
    let has_share =
        |simulation: &Simulation| simulation.nodes[index].get_status().is_some_and(|status| status.has_share);
    assert!(simulation.run_until(TIMEOUT, has_share));
}

#[test]
fn member_votes_in_view_0_after_its_first_start() {
    const EPOCH_LENGTH: u64 = 24;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = simulation.add_stopped_joiner();
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    simulation.start_node(joiner);
    wait_for_share(&mut simulation, joiner);
    assert_no_view_changes(&mut simulation, EPOCH_LENGTH + 8);
}

/// Its first process ends before its recovery, so the second one cannot tell that the journal is complete.
#[test]
fn restarted_joiner_votes_in_view_0_of_an_epoch_that_was_sealed_after_its_start() {
    const EPOCH_LENGTH: u64 = 12;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = simulation.add_stopped_joiner();
    replace_member(&mut simulation, 1, LEAVER, joiner);
    for duration in [Duration::ZERO, Duration::from_secs(10)] {
        simulation.start_node(joiner);
        simulation.advance_time(duration);
        simulation.crash_node(joiner);
    }
    simulation.start_node(joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 1);
    wait_for_share(&mut simulation, joiner);
    assert_no_view_changes(&mut simulation, EPOCH_LENGTH + 5);
}
