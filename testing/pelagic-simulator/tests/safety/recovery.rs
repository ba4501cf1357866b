//! Recovery around a handoff in which a joiner replaces member 3. The checker asserts P5 at each publication.

use std::time::Duration;

use pelagic_protocol::State;
use pelagic_protocol::types::message::{AgreementMessage, Message, Outcome, PeerStatus, Request, Subject};
use pelagic_simulator::Simulation;

use crate::support::{
    DISHONEST, TIMEOUT, create_simulation, filter_messages, get_first_position, is_repaired, mark_dishonest,
    replace_member, send_dishonest_message, start_joiner, stop_chain_at, wait_for_progress,
    wait_until_restored,
};

const HANDOFF_HEIGHT: u64 = 24;
/// Epoch 1 is sealed before this height is final.
const SEALED_HEIGHT: u64 = 21;
const RESTARTED: usize = 1;
const ABSENT: usize = 2;
const LEAVER: usize = 3;

/// Returns the cluster with its roster submitted, and the index of the joiner, which is stopped in epoch 0.
fn submit_roster_with_stopped_joiner() -> (Simulation, usize) {
    let mut simulation = create_simulation(HANDOFF_HEIGHT);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    simulation.crash_node(joiner);
    (simulation, joiner)
}

fn seal_next_epoch(simulation: &mut Simulation) {
    stop_chain_at(simulation, SEALED_HEIGHT);
    let status = simulation.nodes[LEAVER].get_status().unwrap();
    assert_eq!((status.sealed_epoch, status.carried_over), (Some(1), Some(false)));
}

fn restart_before_the_boundary(index: usize) {
    let (mut simulation, joiner) = submit_roster_with_stopped_joiner();
    seal_next_epoch(&mut simulation);
    [ABSENT, index].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.start_node(index);
    assert!(wait_for_progress(&mut simulation), "P6: q members of epoch 0 stalled for {TIMEOUT:?}");
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT);
    assert_eq!(simulation.nodes[index].get_published_height(), Some(HANDOFF_HEIGHT));
    assert!(!is_repaired(&simulation, index), "S15: the committee of epoch 1 has not answered");

    simulation.start_node(joiner);
    assert!(wait_for_progress(&mut simulation), "P6: q members of epoch 1 stalled for {TIMEOUT:?}");
    wait_until_restored(&mut simulation, index);
}

#[test]
fn restarted_member_signs_while_the_next_committee_lacks_a_quorum() {
    restart_before_the_boundary(RESTARTED);
}

#[test]
fn restarted_leaver_signs_while_the_next_committee_lacks_a_quorum() {
    restart_before_the_boundary(LEAVER);
}

/// Returns the cluster in which [`RESTARTED`] is down and lacks the seal, and the index of the running joiner.
fn seal_without_member() -> (Simulation, usize) {
    let (mut simulation, joiner) = submit_roster_with_stopped_joiner();
    simulation.crash_node(RESTARTED);
    simulation.start_node(joiner);
    seal_next_epoch(&mut simulation);
    (simulation, joiner)
}

#[test]
fn member_that_missed_the_seal_signs_while_the_next_committee_lacks_a_quorum() {
    let (mut simulation, joiner) = seal_without_member();
    [ABSENT, joiner].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.start_node(RESTARTED);
    assert!(wait_for_progress(&mut simulation), "P6: q members of epoch 0 stalled for {TIMEOUT:?}");
    assert!(simulation.nodes[RESTARTED].get_status().unwrap().diagnostics.awaits_next_committee);
}

/// Starts node `index` once the handoff height is final, and the leaver and another member have stopped.
fn start_after_the_handoff_height(mut simulation: Simulation, index: usize) {
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT);
    [ABSENT, LEAVER].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.start_node(index);
    assert!(wait_for_progress(&mut simulation), "P6: q members of epoch 1 stalled for {TIMEOUT:?}");
}

#[test]
fn late_joiner_needs_no_quorum_of_the_ended_epoch() {
    let (mut simulation, joiner) = submit_roster_with_stopped_joiner();
    seal_next_epoch(&mut simulation);
    start_after_the_handoff_height(simulation, joiner);
}

#[test]
fn member_that_missed_the_seal_needs_no_quorum_of_the_ended_epoch() {
    start_after_the_handoff_height(seal_without_member().0, RESTARTED);
}

/// The restarted member, the leaver and the dishonest member are `q` of epoch 0 that report no height of epoch 1.
#[test]
fn quorum_of_the_ended_epoch_yields_no_latest_at_the_handoff_height() {
    let (mut simulation, joiner) = submit_roster_with_stopped_joiner();
    simulation.start_node(joiner);
    seal_next_epoch(&mut simulation);
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT - 1);
    mark_dishonest(&mut simulation);
    // The restarted member has a certificate of the handoff height, and only epoch 0 is needed for its receipt.
    let is_inside = |index| [RESTARTED, LEAVER].contains(&index);
    simulation.set_message_filter(move |envelope| {
        !is_inside(envelope.recipient) || !has_receipt(&Message::decode(&envelope.payload).unwrap())
    });
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT);
    simulation.crash_node(RESTARTED);
    let inbox = filter_messages(&mut simulation, move |envelope| {
        is_inside(envelope.sender) == is_inside(envelope.recipient)
    });
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT + 1);

    simulation.start_node(RESTARTED);
    let mut has_signed_in_epoch = false;
    for step in 0..300 {
        simulation.advance_time(Duration::from_millis(100));
        for (sender, message) in inbox.take() {
            if let (RESTARTED, Message::Poll { nonce }) = (sender, message) {
                let status = Box::new(PeerStatus::new(nonce, get_first_position(1)));
                send_dishonest_message(&mut simulation, sender, Message::Status(status));
            }
        }
        has_signed_in_epoch |=
            simulation.nodes[RESTARTED].get_status().unwrap().diagnostics.awaits_next_committee;
        if step == 200 {
            let certificate = simulation.nodes[DISHONEST].read_certificate(HANDOFF_HEIGHT).unwrap();
            send_dishonest_message(&mut simulation, RESTARTED, Outcome::from(&certificate));
        }
    }
    let status = simulation.nodes[RESTARTED].get_status().unwrap();
    assert!(has_signed_in_epoch, "the recovery of epoch 0 has not ended");
    assert_eq!((status.state, status.final_height), (State::Recovering, Some(HANDOFF_HEIGHT)));
    assert_eq!(simulation.nodes[RESTARTED].get_published_height(), None, "P5");
    assert!(wait_for_progress(&mut simulation));
    wait_until_restored(&mut simulation, RESTARTED);
}

/// Returns whether `message` can carry the final certificate of [`HANDOFF_HEIGHT`], or a part of its receipt.
fn has_receipt(message: &Message) -> bool {
    match message {
        Message::Agreement(message) => match &**message {
            AgreementMessage::Outcome { outcome: Outcome::Certificate(certificate), .. } => {
                certificate.0.receipt.is_some()
            }
            AgreementMessage::Signature { subject, .. } => matches!(subject, Subject::Receipt { .. }),
            _ => false,
        },
        _ => matches!(message, Message::Status(_) | Message::Response { .. }),
    }
}

/// The restarted member awaits a height, and is cut off until the next epoch. It then jumps to the handoff height, which
/// the backfill stores before any later height arrives.
#[test]
fn jump_to_a_handoff_height_yields_no_latest_below_the_served_heights() {
    const LONG_EPOCH_LENGTH: u64 = 120;
    let mut simulation = create_simulation(LONG_EPOCH_LENGTH);
    stop_chain_at(&mut simulation, 10);
    simulation.crash_node(RESTARTED);
    stop_chain_at(&mut simulation, 20);
    simulation.set_message_filter(|envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        envelope.recipient != RESTARTED || matches!(message, Message::Status(_) | Message::Refusal(_))
    });
    simulation.start_node(RESTARTED);
    let has_recovered = |simulation: &Simulation| {
        simulation.nodes[RESTARTED].get_status().is_some_and(|status| status.state != State::Recovering)
    };
    assert!(simulation.run_until(TIMEOUT, has_recovered));
    assert_eq!(simulation.nodes[RESTARTED].get_published_height(), None);

    simulation.set_message_filter(|envelope| ![envelope.sender, envelope.recipient].contains(&RESTARTED));
    stop_chain_at(&mut simulation, LONG_EPOCH_LENGTH + 5);
    simulation.set_message_filter(|envelope| match Message::decode(&envelope.payload).unwrap() {
        _ if envelope.recipient != RESTARTED => true,
        Message::Response { request: Request::History { from_height, .. }, .. } => {
            from_height.0 <= LONG_EPOCH_LENGTH
        }
        Message::Response { request: Request::Decision(_) | Request::Object(_), .. } => false,
        _ => true,
    });
    let has_handoff_height =
        |simulation: &Simulation| simulation.nodes[RESTARTED].read_certificate(LONG_EPOCH_LENGTH).is_some();
    assert!(simulation.run_until(TIMEOUT, has_handoff_height));
    simulation.advance_time(Duration::from_secs(1));
    assert!(wait_for_progress(&mut simulation));
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[RESTARTED].get_published_height() > Some(LONG_EPOCH_LENGTH + 5)
    }));
}
