//! S15: a rollback loses a vote that only a collector holds. The checker asserts S1 and P1 of the restored members.

use std::time::Duration;

use pelagic_protocol::types::message::Message;
use pelagic_protocol::{Block, Bytes};
use pelagic_simulator::{DiskLoss, Envelope};

use crate::support::{create_simulation, is_restored, wait_for_progress, wait_until_restored};

const STEP_DURATION: Duration = Duration::from_secs(5);

fn decode_message(envelope: &Envelope) -> Message {
    Message::decode(&envelope.payload).unwrap()
}

#[test]
#[should_panic(expected = "S1")]
fn restored_member_repeats_no_lost_vote_for_another_block() {
    let mut simulation = create_simulation(48);
    simulation.parameters.disk_losses = vec![DiskLoss::Rollback];
    let parent_hash = simulation.get_certified_hash(2).unwrap();
    let [first, second] =
        [1, 2].map(|byte| Block { height: 3, round: 5, block_hash: Bytes([byte; 32]), parent_hash });
    simulation.set_message_filter(|envelope| {
        envelope.recipient == 0 || !matches!(decode_message(envelope), Message::Agreement(_))
    });
    for index in [1, 2] {
        let backup = simulation.copy_disk(index);
        simulation.submit_block(index, first).unwrap();
        simulation.advance_time(Duration::from_millis(100));
        simulation.restore_disk(index, backup);
        simulation.start_node(index);
        if !simulation.run_until(STEP_DURATION, |simulation| is_restored(simulation, index)) {
            assert!(wait_for_progress(&mut simulation));
            return wait_until_restored(&mut simulation, index);
        }
    }
    // With two vote quorums in view 0, members 0 and 1 would lock on `first`, and the others on `second`.
    simulation.set_message_filter(|envelope| {
        envelope.recipient != 0 && (envelope.sender == 0) == (envelope.recipient == 1)
    });
    simulation.submit_block(0, first).unwrap();
    for index in 1..4 {
        simulation.submit_block(index, second).unwrap();
    }
    simulation.advance_time(STEP_DURATION);
    assert!(wait_for_progress(&mut simulation), "liveness: height 3 never becomes final");
}
