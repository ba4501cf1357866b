//! Restarts of all members with reserved heights, or without the last writes of their journals.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::Message;
use pelagic_protocol::types::record::Record;
use pelagic_protocol::{Block, Bytes, Input};
use pelagic_simulator::Simulation;

use crate::support::{TIMEOUT, create_simulation, stop_chain_at};

const FINAL_HEIGHT: u64 = 4;

fn create_idle_simulation() -> Simulation {
    let mut simulation = create_simulation(100);
    // The earlier heights are a backlog, whose votes reserve nothing.
    stop_chain_at(&mut simulation, FINAL_HEIGHT - 1);
    finalize_block(&mut simulation, FINAL_HEIGHT, 0x44);
    simulation.advance_time(Duration::from_secs(1));
    simulation
}

fn start_members(simulation: &mut Simulation) {
    (0..4).for_each(|index| simulation.start_node(index));
    let has_published = |simulation: &Simulation| {
        simulation.nodes.iter().all(|node| node.get_published_height() == Some(FINAL_HEIGHT))
    };
    assert!(simulation.run_until(TIMEOUT, has_published));
}

fn create_block(simulation: &Simulation, height: u64, hash_byte: u8) -> Block {
    let parent_hash = simulation.get_certified_hash(height - 1).unwrap();
    Block { height, round: 100 + height, block_hash: Bytes([hash_byte; 32]), parent_hash }
}

/// Submits a block to the running members, and returns the view of its final certificate.
fn finalize_block(simulation: &mut Simulation, height: u64, hash_byte: u8) -> u32 {
    let block = create_block(simulation, height, hash_byte);
    for index in 0..4 {
        if simulation.nodes[index].get_status().is_some() {
            simulation.submit_block(index, block).unwrap();
        }
    }
    assert!(
        simulation
            .run_until(TIMEOUT, |simulation| simulation.nodes[0].get_published_height() == Some(height))
    );
    simulation.nodes[0].read_certificate(height).unwrap().body.view
}

/// The checker asserts S1. Member 1 is needed only if member 3 is down.
#[test]
fn member_that_lost_its_vote_casts_no_other_and_delays_only_an_exact_quorum() {
    for (is_needed, expected_view, max_duration_ms) in [(false, 0, 100), (true, 2, 1500)] {
        let mut simulation = create_idle_simulation();
        if is_needed {
            simulation.crash_node(3);
        }
        let has_voted = Rc::new(Cell::new(false));
        let observed = has_voted.clone();
        simulation.set_message_filter(move |envelope| {
            let is_agreement = matches!(Message::decode(&envelope.payload), Ok(Message::Agreement(_)));
            observed.set(observed.get() || (envelope.sender == 1 && is_agreement));
            true
        });
        simulation.submit_block(1, create_block(&simulation, FINAL_HEIGHT + 1, 1)).unwrap();
        assert!(simulation.run_until(TIMEOUT, |_| has_voted.get()));
        // The write of the vote may already be running.
        simulation.parameters.commit_loss_probability = 1.0;
        simulation.crash_node(1);
        let is_vote_record = |record: &Vec<u8>| {
            matches!(borsh::from_slice(record), Ok(Record::Instance(record))
                if record.instance.get_position() == Position::Height(Height(FINAL_HEIGHT + 1)))
        };
        assert!(!simulation.nodes[1].read_journal().iter().any(is_vote_record));
        simulation.start_node(1);
        simulation.advance_time(Duration::from_secs(1));
        let start = simulation.now;
        assert_eq!(finalize_block(&mut simulation, FINAL_HEIGHT + 1, 2), expected_view);
        assert!(
            simulation.now - start < Duration::from_millis(max_duration_ms),
            "{:?}",
            simulation.now - start
        );
    }
}

/// The checker asserts P1, and P5 at each publication.
#[test]
fn final_height_returns_after_every_disk_has_lost_its_certificate() {
    let mut simulation = create_idle_simulation();
    simulation.parameters.commit_loss_probability = 1.0;
    for index in 0..4 {
        simulation.crash_node_with_loss(index, &[FINAL_HEIGHT]);
        assert!(!simulation.nodes[index].has_durable_certificate(FINAL_HEIGHT));
    }
    start_members(&mut simulation);
}

#[test]
fn certificate_below_a_final_height_survives_the_loss_of_every_last_write() {
    let mut simulation = create_idle_simulation();
    // Slow writes make the certificates of a burst share one.
    simulation.parameters.max_disk_latency = Duration::from_millis(50);
    let (mut block, last_height) = (create_block(&simulation, FINAL_HEIGHT + 1, 1), FINAL_HEIGHT + 6);
    while block.height <= last_height {
        (0..4).for_each(|index| assert!(simulation.submit_block(index, block).is_ok()));
        let (height, round) = (block.height + 1, block.round + 1);
        block = Block { height, round, block_hash: Bytes([height as u8; 32]), parent_hash: block.block_hash };
    }
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() == Some(last_height)));
    simulation.parameters.commit_loss_probability = 1.0;
    (0..4).for_each(|index| simulation.crash_node(index));
    let copy_count =
        simulation.nodes.iter().filter(|node| node.has_durable_certificate(last_height - 1)).count();
    assert!(copy_count >= 3, "{copy_count} members have kept the certificate");
}

#[test]
fn reserved_height_needs_two_changes_of_view_only_after_a_crash() {
    for (is_stopped, expected_count) in [(false, 2), (true, 0)] {
        let mut simulation = create_idle_simulation();
        if is_stopped {
            (0..4).for_each(|index| simulation.deliver_input(index, Input::Stopping));
            simulation.advance_time(Duration::from_secs(1));
        }
        (0..4).for_each(|index| simulation.crash_node(index));
        start_members(&mut simulation);
        let start = simulation.now;
        for height in FINAL_HEIGHT + 1..=FINAL_HEIGHT + 2 {
            finalize_block(&mut simulation, height, height as u8);
        }
        // No member waits for the timeouts of views 0 and 1.
        assert!(simulation.now - start < Duration::from_secs(1), "{:?}", simulation.now - start);
        let get_view = |height| simulation.nodes[0].read_certificate(height).unwrap().body.view;
        assert_eq!([1, 2].map(|offset| get_view(FINAL_HEIGHT + offset)), [expected_count, 0]);
    }
}
