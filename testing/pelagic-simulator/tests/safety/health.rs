//! The margin and the participation count only members whose chain nodes submit blocks in time.

use std::time::Duration;

use pelagic_protocol::types::message::Message;
use pelagic_protocol::{Block, Bytes, FeedFault, Input, State};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{TIMEOUT, is_ready, replace_member, start_joiner, stop_chain_at};

/// Returns seven members, whose quorum is five, after 10 s of blocks.
fn create_simulation() -> Simulation {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 7,
        epoch_length: 4000,
        ..Parameters::new_fault_free(1)
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(20)));
    assert_eq!(get_margin(&simulation, 0), Some(2));
    simulation
}

fn get_margin(simulation: &Simulation, index: usize) -> Option<i32> {
    simulation.nodes[index].get_status().unwrap().share_holder_margin
}

/// Returns the margins of node 0: those of the signers, and then that of the receivers.
fn list_margins(simulation: &Simulation) -> Vec<i32> {
    Vec::from_iter(
        simulation.nodes[0].get_status().unwrap().diagnostics.margins.iter().map(|margin| margin.value),
    )
}

fn get_feed_fault(simulation: &Simulation, index: usize) -> Option<FeedFault> {
    simulation.nodes[index].get_status().unwrap().diagnostics.feed_fault
}

#[test]
fn margin_counts_a_restarted_member_only_once_its_chain_node_submits() {
    let mut simulation = create_simulation();
    for index in [5, 6] {
        simulation.crash_node(index);
        simulation.nodes[index].block_delay = None;
        simulation.start_node(index);
    }
    simulation.advance_time(Duration::from_secs(20));
    assert!(is_ready(&simulation, 5) && is_ready(&simulation, 6));
    assert_eq!(get_margin(&simulation, 0), Some(0));
    simulation.nodes[5].block_delay = Some(Duration::ZERO);
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(get_margin(&simulation, 0), Some(1));
}

#[test]
fn margin_drops_a_running_member_whose_chain_node_stops_or_is_late() {
    let mut simulation = create_simulation();
    simulation.nodes[5].block_delay = None;
    simulation.nodes[6].block_delay = Some(Duration::from_secs(2));
    simulation.advance_time(Duration::from_secs(8));
    assert!(matches!(get_feed_fault(&simulation, 5), Some(FeedFault::Idle { .. })));
    assert!(matches!(get_feed_fault(&simulation, 6), Some(FeedFault::Late { .. })));
    assert_eq!([0, 6].map(|index| get_margin(&simulation, index)), [Some(0); 2]);
}

/// An idle session has no stream whose end would show the exit.
#[test]
fn margin_drops_a_stopping_member_after_one_message() {
    let mut simulation = create_simulation();
    simulation.deliver_input(6, Input::Stopping);
    for _ in 0..2 {
        simulation.advance_time(Duration::from_secs(1));
        assert_eq!(get_margin(&simulation, 0), Some(1));
    }
    simulation.crash_node(6);
    simulation.start_node(6);
    assert!(simulation.run_until(TIMEOUT, |simulation| get_margin(simulation, 0) == Some(2)));
}

/// The joiner is absent, so the margin of the receivers is the lower one.
#[test]
fn margin_of_the_receivers_drops_a_stopping_member() {
    let mut simulation = crate::support::create_simulation(120);
    let joiner = simulation.add_joiner();
    simulation.set_message_filter(move |envelope| ![envelope.sender, envelope.recipient].contains(&joiner));
    replace_member(&mut simulation, 1, 3, joiner);
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| list_margins(simulation).len() == 2));
    assert_eq!(list_margins(&simulation), [1, 0]);
    simulation.deliver_input(2, Input::Stopping);
    assert!(simulation.run_until(TIMEOUT, |simulation| list_margins(simulation)[0] == 0));
    assert_eq!(simulation.nodes[0].get_status().unwrap().sealed_epoch, Some(0));
    assert_eq!(list_margins(&simulation), [0, -1]);
}

/// The members report the pause at different times, as they do with different values of `max_block_interval_ms`.
#[test]
fn margin_is_constant_while_the_chain_pauses_and_resumes() {
    let mut simulation = create_simulation();
    simulation.nodes[6].block_delay = Some(Duration::from_millis(500));
    stop_chain_at(&mut simulation, 24);
    let has_changed = |simulation: &Simulation| get_margin(simulation, 0) != Some(2);
    assert!(
        !simulation.run_until(Duration::from_secs(10), has_changed),
        "the margin fell at the start of the pause"
    );
    simulation.nodes[6].block_delay = Some(Duration::ZERO);
    assert!(matches!(get_feed_fault(&simulation, 6), Some(FeedFault::Idle { .. })));
    simulation.parameters.max_backlog = 1;
    assert!(!simulation.run_until(Duration::from_secs(5), has_changed), "{:?}", get_margin(&simulation, 0));
    assert!(simulation.get_final_height() > Some(24));
}

#[test]
fn margin_survives_a_pause_of_the_whole_chain() {
    let mut simulation = create_simulation();
    simulation.nodes[6].block_delay = None;
    stop_chain_at(&mut simulation, 24);
    simulation.advance_time(Duration::from_secs(10));
    assert!(matches!(get_feed_fault(&simulation, 0), Some(FeedFault::Idle { .. })));
    assert_eq!([0, 6].map(|index| get_margin(&simulation, index)), [Some(1); 2]);
}

#[test]
fn margin_is_negative_if_stopped_chain_nodes_stall_finality() {
    let mut simulation = create_simulation();
    (4..7).for_each(|index| simulation.nodes[index].block_delay = None);
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!([0, 6].map(|index| get_margin(&simulation, index)), [Some(-1); 2]);
}

#[test]
fn margin_is_negative_if_too_few_chain_nodes_resume_after_a_pause() {
    for resumed_count in [1, 4] {
        let mut simulation = create_simulation();
        stop_chain_at(&mut simulation, 24);
        simulation.advance_time(Duration::from_secs(10));
        (resumed_count..7).for_each(|index| simulation.nodes[index].block_delay = None);
        simulation.parameters.max_backlog = 1;
        simulation.advance_time(Duration::from_secs(4));
        assert_eq!([0, 6].map(|index| get_margin(&simulation, index)), [Some(resumed_count as i32 - 5); 2]);
    }
}

#[test]
fn repeated_blocks_of_a_lost_fork_are_no_progress() {
    let mut simulation = create_simulation();
    stop_chain_at(&mut simulation, 24);
    for _ in 0..10 {
        for height in 23..=26 {
            let [block_hash, parent_hash] = [height, height - 1].map(|height| Bytes([height as u8; 32]));
            simulation.submit_block(0, Block { height, round: height, block_hash, parent_hash }).unwrap();
        }
        simulation.advance_time(Duration::from_secs(1));
    }
    assert!(matches!(get_feed_fault(&simulation, 0), Some(FeedFault::Idle { .. })));
}

#[test]
fn margin_counts_no_joiner_that_is_recovering() {
    let mut simulation = crate::support::create_simulation(40);
    let joiner = simulation.add_joiner();
    simulation.set_message_filter(move |envelope| {
        envelope.recipient != joiner
            || envelope.sender == 0
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Status(_)))
    });
    replace_member(&mut simulation, 1, 3, joiner);
    simulation.advance_time(Duration::from_secs(10));
    simulation.parameters.max_backlog = 1;
    let count_margins =
        |simulation: &Simulation| simulation.nodes[0].get_status().unwrap().diagnostics.margins.len();
    assert!(simulation.run_until(TIMEOUT, |simulation| count_margins(simulation) == 2));
    let status = simulation.nodes[0].get_status().unwrap();
    assert_eq!(simulation.nodes[joiner].get_status().unwrap().state, State::Recovering);
    assert!(!status.diagnostics.margins[1].peers.contains(&simulation.nodes[joiner].get_peer()));
}

/// The quorum of the other five always forms first, so neither member is in any bitmap.
#[test]
fn participation_counts_a_block_until_one_second_after_its_finality() {
    let mut simulation = create_simulation();
    simulation.nodes[5].block_delay = Some(Duration::from_millis(800));
    simulation.nodes[6].block_delay = Some(Duration::from_secs(5));
    simulation.advance_time(Duration::from_secs(40));
    // Each height has one witness, which counts its votes.
    let missed_counts = [5, 6].map(|member| {
        (0..7)
            .map(|index| simulation.list_member_reports(index).members[member].missed_vote_count)
            .sum::<u64>()
    });
    assert!(missed_counts[0] == 0 && missed_counts[1] > 70, "{missed_counts:?}");
    simulation.advance_time(Duration::from_secs(40));
    // The participation covers the last 16 heights of which the shuffle has made member 0 the witness.
    while simulation.list_member_reports(0).members[6].missed_vote_count < 16 {
        assert!(simulation.now < Duration::from_secs(300), "member 0 counts too few missed votes");
        simulation.advance_time(Duration::from_secs(5));
    }
    let members = simulation.list_member_reports(0).members;
    let participation = Vec::from_iter(members.iter().map(|member| member.participation.unwrap()));
    assert_eq!(participation, [1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 0.0]);
    assert!(members[5].last_vote_height < Some(30), "member 5 has voted: {:?}", members[5]);
    assert!(members[5].missed_vote_count == 0 && members[6].missed_vote_count >= 16, "{members:?}");
    assert_eq!((get_feed_fault(&simulation, 5), get_margin(&simulation, 0)), (None, Some(1)));
}

#[test]
fn non_member_reports_no_margin() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    assert!(simulation.nodes[joiner].get_status().unwrap().final_height.is_some());
    assert_eq!(get_margin(&simulation, joiner), None);
}
