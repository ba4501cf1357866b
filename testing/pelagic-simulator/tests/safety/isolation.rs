//! A running member is isolated until the correct members that it knows have retired.

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::{Bytes, Lane, State};
use pelagic_simulator::{Envelope, Role, Simulation};

use crate::support::{
    TIMEOUT, create_simulation, replace_member, start_joiner, stop_chain_at, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const FAULTY: usize = 0;
const LEAVERS: [usize; 2] = [1, 2];
const ISOLATED: usize = 3;

/// Returns the simulation after the [`LEAVERS`] and [`FAULTY`] have stopped, so that a quorum needs [`ISOLATED`].
fn isolate_member() -> Simulation {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 2);
    simulation
        .set_message_filter(|envelope| (envelope.sender == ISOLATED) == (envelope.recipient == ISOLATED));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    for (epoch, leaver) in (2..).zip(LEAVERS) {
        let joiner = start_joiner(&mut simulation);
        replace_member(&mut simulation, epoch, leaver, joiner);
        stop_chain_at(&mut simulation, epoch * EPOCH_LENGTH + 2);
    }
    stop_chain_at(&mut simulation, 4 * EPOCH_LENGTH + 2);
    for leaver in LEAVERS {
        assert_eq!(simulation.nodes[leaver].get_status().unwrap().state, State::Retired);
        simulation.crash_node(leaver);
    }
    simulation.crash_node(FAULTY);
    simulation
}

#[test]
fn isolated_member_learns_the_current_committee_from_a_guest() {
    assert!(wait_for_progress(&mut isolate_member()));
}

/// Another guest polls every millisecond, and answers nothing.
#[test]
fn polling_guest_does_not_keep_an_isolated_member_from_the_current_committee() {
    let mut simulation = isolate_member();
    let guest = start_joiner(&mut simulation);
    simulation.nodes[guest].role = Role::Dishonest(Behavior::Silent);
    simulation.set_message_filter(move |envelope| envelope.sender != guest && envelope.recipient != guest);
    simulation.parameters.max_backlog = 1;
    let (deadline, previous_height) = (simulation.now + TIMEOUT, simulation.get_final_height());
    while simulation.get_final_height() == previous_height {
        assert!(simulation.now < deadline, "liveness: q correct members finalized nothing in {TIMEOUT:?}");
        let (lane, payload) = (Lane::Background, Message::Poll { nonce: Bytes([0; 16]) }.encode().into());
        simulation.inject_message(Envelope { sender: guest, recipient: ISOLATED, lane, payload });
        simulation.advance_time(Duration::from_millis(1));
    }
}
