//! A committee grows and shrinks under one key, as far as its operators allow (M2).

use std::sync::Arc;

use pelagic_protocol::{Committee, RosterError};
use pelagic_simulator::Simulation;

use crate::support::{
    TIMEOUT, can_delete_data, create_parameters, is_ready, start_joiner, stop_chain_at, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;

fn create_network(committee_size: usize, max_size: u16) -> Simulation {
    let mut parameters = create_parameters(EPOCH_LENGTH);
    (parameters.committee_size, parameters.config.committee_size_range) =
        (committee_size, Some(4..=max_size));
    let mut simulation = Simulation::new(parameters);
    stop_chain_at(&mut simulation, 2);
    simulation
}

/// Submits the nodes `members` as the roster of `epoch` to every running node, and returns the refusals.
fn submit_members(simulation: &mut Simulation, epoch: u64, members: &[usize]) -> Vec<RosterError> {
    let identities = members.iter().map(|index| simulation.nodes[*index].identity.clone());
    let roster = Arc::new(Committee::new(identities.collect()).unwrap());
    let running = Vec::from_iter(
        (0..simulation.nodes.len()).filter(|index| simulation.nodes[*index].get_status().is_some()),
    );
    running
        .into_iter()
        .filter_map(|index| simulation.submit_roster(index, epoch, roster.clone()).err())
        .collect()
}

/// Runs into `epoch`, and returns its members.
fn enter_epoch(simulation: &mut Simulation, epoch: u64) -> Vec<usize> {
    stop_chain_at(simulation, epoch * EPOCH_LENGTH + 2);
    simulation.list_members(simulation.get_committee(epoch).unwrap())
}

#[test]
fn quorum_follows_a_growing_committee_whose_joiner_missed_the_handoff() {
    let mut simulation = create_network(6, 7);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(joiner);
    let members = [joiner, 0, 1, 2, 3, 4, 5];
    assert!(submit_members(&mut simulation, 1, &members).is_empty());
    assert_eq!(enter_epoch(&mut simulation, 1), members);
    // Seven members tolerate two faults, where six tolerated one.
    simulation.crash_node(0);
    assert!(wait_for_progress(&mut simulation));
    simulation.crash_node(1);
    simulation.advance_time(TIMEOUT);
    assert!(!wait_for_progress(&mut simulation));
    simulation.start_node(joiner);
    assert!(wait_for_progress(&mut simulation));
}

#[test]
fn member_that_missed_three_shrinking_handoffs_gets_its_share_and_the_leavers_retire() {
    let mut simulation = create_network(7, 7);
    simulation.crash_node(0);
    for (epoch, size) in [(1, 6), (2, 5), (3, 4)] {
        let members = Vec::from_iter((0..size).rev());
        assert!(submit_members(&mut simulation, epoch, &members).is_empty());
        assert_eq!(enter_epoch(&mut simulation, epoch), members);
    }
    assert!(
        simulation.run_until(TIMEOUT, |simulation| (4..7).all(|index| can_delete_data(simulation, index)))
    );
    (4..7).for_each(|index| simulation.crash_node(index));
    simulation.crash_node(1);
    simulation.start_node(0);
    assert!(wait_for_progress(&mut simulation));
    assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, 0)));
}

#[test]
fn size_stays_while_more_than_f_operators_do_not_allow_the_change() {
    let mut simulation = create_network(7, 7);
    simulation.parameters.config.committee_size_range = None;
    for index in 0..3 {
        simulation.crash_node(index);
        simulation.start_node(index);
        assert!(wait_for_progress(&mut simulation));
    }
    let refusals = submit_members(&mut simulation, 1, &[0, 1, 2, 3, 4, 5]);
    assert_eq!(refusals.len(), 3);
    assert!(refusals[0].to_string().contains("member_count 6 is outside 7 to 7"), "{refusals:?}");
    assert_eq!(enter_epoch(&mut simulation, 1).len(), 7);
}
