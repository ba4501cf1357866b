//! A member's reason during a ceremony whose dealings an earlier process may have acknowledged (S15).

use std::time::Duration;

use pelagic_protocol::UnreadyReason;
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{
    TIMEOUT, create_parameters, is_ready, list_unready_reasons, replace_member, start_joiner, stop_chain_at,
    wait_for_progress,
};

const EPOCH_LENGTH: u64 = 96;
const LEAD_HEIGHT: u64 = EPOCH_LENGTH / 2;

#[test]
fn open_ceremony_alone_keeps_a_rolled_back_member_unrestored() {
    let mut simulation =
        Simulation::new(Parameters { phase_window_ms: 1000, ..create_parameters(EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, LEAD_HEIGHT - 1);
    let backup = simulation.copy_disk(1);
    // Without completions nobody endorses an Activate, so no answer reports a later position than the head.
    simulation.set_message_filter(|envelope| {
        !matches!(
            Message::decode(&envelope.payload),
            Ok(Message::Ceremony(CeremonyMessage::Contribution(contribution))) if contribution.completion.is_some()
        )
    });
    stop_chain_at(&mut simulation, LEAD_HEIGHT + 2);

    simulation.restore_disk(1, backup);
    simulation.start_node(1);
    simulation.advance_time(Duration::from_secs(10));
    stop_chain_at(&mut simulation, LEAD_HEIGHT + 22);
    assert_eq!(list_unready_reasons(&simulation, 1), [UnreadyReason::OpenCeremony]);

    assert!(wait_for_progress(&mut simulation));
    assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, 1)));
}
