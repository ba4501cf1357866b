//! A running member is isolated until the correct members that it knows have retired.

use pelagic_protocol::State;

use crate::support::{create_simulation, replace_member, start_joiner, stop_chain_at, wait_for_progress};

const EPOCH_LENGTH: u64 = 24;
const FAULTY: usize = 0;
const LEAVERS: [usize; 2] = [1, 2];
const ISOLATED: usize = 3;

#[test]
fn isolated_member_learns_the_current_committee_from_a_guest() {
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
    assert!(wait_for_progress(&mut simulation));
}
