//! The first height of an epoch whose predecessor carries over while exactly `q` validators are running.

use std::time::Duration;

use pelagic_protocol::types::identifiers::InstanceId;
use pelagic_protocol::types::message::Message;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

use crate::support::{
    HANDOFF_HEIGHT, create_block, get_vote, record_traffic, stop_chain_at, submit_to_all, wait_for_height,
    wait_until,
};

/// A CarryOver is due once this height is final.
const DEADLINE_HEIGHT: u64 = HANDOFF_HEIGHT - 2;

fn find_open_vote_view(message: &Message) -> Option<u32> {
    get_vote(message)
        .filter(|vote| matches!(vote.instance, InstanceId::Entry(position) if position.index == 0))
        .map(|vote| vote.view.0)
}

/// Finalizes the heights up to `last_height` one at a time, and returns how long that took.
fn finalize_heights(simulation: &mut Simulation, last_height: u64) -> Duration {
    let started_at = simulation.now;
    for height in simulation.get_final_height().unwrap() + 1..=last_height {
        let parent_hash = simulation.get_certified_hash(height - 1).unwrap();
        submit_to_all(simulation, create_block(height, 100 + height, height as u8, parent_hash));
        wait_for_height(simulation, height);
    }
    simulation.now - started_at
}

/// Returns 3 running validators of 4, one height below the deadline, whose votes for an Open up to `view` were lost.
fn create_undecided_open(view: u32) -> Simulation {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 2);
    simulation.crash_node(3);
    let traffic = record_traffic(&mut simulation, |message| find_open_vote_view(message).is_none());
    finalize_heights(&mut simulation, DEADLINE_HEIGHT - 1);
    wait_until(&mut simulation, |_| {
        traffic.take().iter().any(|(_, message)| find_open_vote_view(message) == Some(view))
    });
    record_traffic(&mut simulation, move |message| {
        find_open_vote_view(message).is_none_or(|voted| voted > view)
    });
    simulation
}

#[test]
fn undecided_open_keeps_the_next_epoch_timely() {
    for view in [0, 1, 2, 5] {
        let mut simulation = create_undecided_open(view);
        let latency = finalize_heights(&mut simulation, HANDOFF_HEIGHT + 1);
        assert!(latency < LATENCY_LIMIT, "view {view}: latency is {latency:?}");
        assert_eq!(simulation.get_counter("carry_overs"), 1);
    }
}

#[test]
fn restarted_member_joins_the_view_of_the_others() {
    let mut simulation = create_undecided_open(1);
    simulation.crash_node(2);
    simulation.advance_time(Duration::from_secs(5));
    simulation.start_node(2);
    let latency = finalize_heights(&mut simulation, HANDOFF_HEIGHT + 1);
    assert!(latency < LATENCY_LIMIT, "latency is {latency:?}");
}

#[test]
fn shares_rotate_once_in_the_epoch_after_a_carry_over() {
    let mut simulation = create_undecided_open(0);
    finalize_heights(&mut simulation, HANDOFF_HEIGHT + 1);
    simulation.set_message_filter(|_| true);
    simulation.start_node(3);
    for height in HANDOFF_HEIGHT + 2..HANDOFF_HEIGHT + 5 {
        simulation.advance_time(Duration::from_secs(5));
        finalize_heights(&mut simulation, height);
    }
    assert_eq!(["carry_overs", "refreshes"].map(|name| simulation.get_counter(name)), [1, 1]);
}

/// The phase window has its default of 1/32 of the epoch, and the whole lead drains within less than one.
#[test]
fn backlog_across_the_lead_ends_in_a_handoff() {
    let (epoch_length, phase_window) = (512, Duration::from_secs(120));
    let mut simulation = Simulation::new(Parameters {
        epoch_length,
        round_interval_ms: 7500,
        phase_window_ms: phase_window.as_millis() as u64,
        max_latency: Duration::from_millis(20),
        ..Parameters::new_fault_free(1)
    });
    stop_chain_at(&mut simulation, 2);
    simulation.crash_node(3);
    assert!(finalize_heights(&mut simulation, epoch_length + 1) < phase_window);
    assert_eq!(["handoffs", "carry_overs"].map(|name| simulation.get_counter(name)), [1, 0]);
}
