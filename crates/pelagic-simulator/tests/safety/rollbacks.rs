//! The disks of members 1 and 2 are rolled back in turn, so that only one is faulty at a time. The checker asserts P1.

use std::time::Duration;

use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::{Block, Bytes, State};

use crate::support::{TIMEOUT, create_simulation, stop_chain_at};

/// Member 3 misses the heights from this one, so the members 0 to 2 sign their receipts.
const FORK_HEIGHT: u64 = 3;
const FINAL_HEIGHT: u64 = 4;

fn roll_back_in_turn(loses_unsynced_heights: bool, delays_history: bool) {
    let mut simulation = create_simulation(400);
    let [first_backup, second_backup] = [1, 2].map(|index| simulation.copy_disk(index));
    simulation.crash_node_with_loss(3, &[]);
    stop_chain_at(&mut simulation, FINAL_HEIGHT);
    let body = simulation.nodes[0].read_certificate(FORK_HEIGHT).unwrap().body;

    simulation.restore_disk(1, first_backup);
    simulation.set_message_filter(move |envelope| {
        !delays_history
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::History { .. })))
    });
    simulation.start_node(1);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[1].get_status().is_some_and(|status| status.state != State::Recovering)
    }));
    simulation.set_message_filter(|_| true);
    assert!(
        simulation.run_until(TIMEOUT, |simulation| simulation.nodes[1].get_published_height()
            == Some(FINAL_HEIGHT))
    );
    simulation.advance_time(Duration::from_secs(10));

    let lost_heights =
        if loses_unsynced_heights { simulation.nodes[1].list_unsynced_heights() } else { Vec::new() };
    simulation.crash_node_with_loss(1, &lost_heights);
    simulation.restore_disk(2, second_backup);
    simulation.set_message_filter(|envelope| envelope.sender != 0 && envelope.recipient != 0);
    let sibling = Block {
        height: FORK_HEIGHT,
        round: body.round,
        block_hash: Bytes([0; 32]),
        parent_hash: Bytes(body.parent_hash),
    };
    for index in 1..4 {
        simulation.start_node(index);
        simulation.submit_block(index, sibling).unwrap();
    }
    let has_published = simulation.run_until(TIMEOUT, |simulation| {
        (1..4).all(|index| simulation.nodes[index].get_published_height() == Some(FINAL_HEIGHT))
    });
    assert!(has_published, "P4: q members have lost height {FINAL_HEIGHT}");
    assert_eq!(simulation.nodes[3].read_certificate(FORK_HEIGHT).unwrap().body.block_hash, body.block_hash);
}

#[test]
fn height_that_a_recovery_fetched_survives_a_power_loss_and_the_next_rollback() {
    roll_back_in_turn(true, false);
}

#[test]
fn height_that_arrived_after_a_recovery_survives_a_power_loss_and_the_next_rollback() {
    roll_back_in_turn(true, true);
}

#[test]
fn control_height_that_a_recovery_fetched_survives_the_next_rollback() {
    roll_back_in_turn(false, false);
}
