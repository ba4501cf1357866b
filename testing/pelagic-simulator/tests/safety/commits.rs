//! Restarts of all members with reserved heights, or without the last writes of their journals.

use std::time::Duration;

use pelagic_protocol::{Block, Bytes, Input};
use pelagic_simulator::Simulation;

use crate::support::{TIMEOUT, create_simulation, stop_chain_at};

const FINAL_HEIGHT: u64 = 4;

fn create_idle_simulation() -> Simulation {
    // The reservations outlast the pause at its end.
    let mut simulation = create_simulation(100);
    stop_chain_at(&mut simulation, FINAL_HEIGHT);
    simulation
}

fn start_members(simulation: &mut Simulation) {
    (0..4).for_each(|index| simulation.start_node(index));
    let has_published = |simulation: &Simulation| {
        simulation.nodes.iter().all(|node| node.get_published_height() == Some(FINAL_HEIGHT))
    };
    assert!(simulation.run_until(TIMEOUT, has_published));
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
            let parent_hash = simulation.get_certified_hash(height - 1).unwrap();
            let block =
                Block { height, round: 100 + height, block_hash: Bytes([height as u8; 32]), parent_hash };
            (0..4).for_each(|index| _ = simulation.submit_block(index, block).unwrap());
            assert!(
                simulation.run_until(TIMEOUT, |simulation| simulation.nodes[0].get_published_height()
                    == Some(height))
            );
        }
        // No member waits for the timeouts of views 0 and 1.
        assert!(simulation.now - start < Duration::from_secs(1), "{:?}", simulation.now - start);
        let get_view = |height| simulation.nodes[0].read_certificate(height).unwrap().body.view;
        assert_eq!([1, 2].map(|offset| get_view(FINAL_HEIGHT + offset)), [expected_count, 0]);
    }
}
