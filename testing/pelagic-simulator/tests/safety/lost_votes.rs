//! S15: a rollback loses a vote that only a collector holds. The checker asserts S1 and P1 of the restored members.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::types::identifiers::Position;
use pelagic_protocol::types::message::{AgreementMessage, CeremonyMessage, Message, Outcome, Subject};
use pelagic_protocol::{Block, Bytes, SecretName, UnreadyReason};
use pelagic_simulator::{DiskLoss, Envelope, Parameters, Simulation};

use crate::partition::{build_hidden_quorum, sign_subject};
use crate::support::{
    TIMEOUT, create_parameters, create_simulation, filter_messages, is_ready, list_secrets,
    list_unready_reasons, send_dishonest_message, stop_chain_at, wait_for_progress,
};

const STEP_DURATION: Duration = Duration::from_secs(5);
const PIPELINE_DEPTH: u64 = 16;

fn decode_message(envelope: &Envelope) -> Message {
    Message::decode(&envelope.payload).unwrap()
}

#[test]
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
        if !simulation.run_until(STEP_DURATION, |simulation| is_ready(simulation, index)) {
            assert_eq!(list_unready_reasons(&simulation, index), [UnreadyReason::UnseenVotes]);
            assert!(wait_for_progress(&mut simulation));
            assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, index)));
            return assert_eq!(simulation.get_final_height(), Some(2 + PIPELINE_DEPTH));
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

#[test]
fn wiped_member_casts_no_second_vote_in_view_0() {
    const WIPED: usize = 1;
    let mut simulation = create_simulation(48);
    let parent_hash = simulation.get_certified_hash(2).unwrap();
    let [first, second] =
        [1, 2].map(|byte| Block { height: 3, round: 5, block_hash: Bytes([byte; 32]), parent_hash });
    simulation.submit_block(WIPED, first).unwrap();
    simulation.advance_time(Duration::from_millis(100));
    simulation.wipe_disk(WIPED);
    // The second start finds the journal of the first.
    for _ in 0..2 {
        simulation.crash_node(WIPED);
        simulation.start_node(WIPED);
        simulation.advance_time(STEP_DURATION);
        simulation.submit_block(WIPED, second).unwrap();
        simulation.advance_time(STEP_DURATION);
    }
    for node in &simulation.nodes {
        assert_eq!(node.get_store().list_blobs("offense-").unwrap(), [""; 0]);
    }
    // The quorum needs the wiped member, which votes in view 2.
    simulation.crash_node(0);
    for index in 2..4 {
        simulation.submit_block(index, second).unwrap();
    }
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() == Some(3)));
}

#[test]
fn member_passes_on_a_quorum_with_its_lost_vote() {
    const RESTORED: usize = 2;
    let mut simulation = create_simulation(48);
    simulation.parameters.disk_losses = vec![DiskLoss::Rollback];
    let drop_agreement = |envelope: &Envelope| !matches!(decode_message(envelope), Message::Agreement(_));
    let inbox = filter_messages(&mut simulation, drop_agreement);
    let parent_hash = simulation.get_certified_hash(2).unwrap();
    let block = Block { height: 3, round: 5, block_hash: Bytes([1; 32]), parent_hash };
    let backup = simulation.copy_disk(RESTORED);
    for index in [1, RESTORED] {
        simulation.submit_block(index, block).unwrap();
    }
    simulation.advance_time(STEP_DURATION);
    let quorum = build_hidden_quorum(&simulation, &inbox, &block);
    simulation.restore_disk(RESTORED, backup);
    simulation.start_node(RESTORED);
    simulation.advance_time(STEP_DURATION);

    // The quorum first appears as the subject of a partial signature, and never as an outcome of its collector.
    let find_sharing = |name: &String| match SecretName::parse_name(name)? {
        SecretName::Share { root, .. } => Some(root),
        _ => None,
    };
    let sharing = list_secrets(&simulation, RESTORED).iter().find_map(find_sharing).unwrap();
    let partial =
        sign_subject(&simulation, Subject::Certificate { quorum: quorum.clone(), sharing }).unwrap();
    send_dishonest_message(&mut simulation, RESTORED, partial);
    simulation.advance_time(Duration::from_millis(100));
    let Message::Agreement(mut retry) =
        sign_subject(&simulation, Subject::Statement(quorum.statement)).unwrap()
    else {
        panic!("a signature is an agreement message")
    };
    if let AgreementMessage::Signature { is_retry, .. } = &mut *retry {
        *is_retry = true;
    }
    send_dishonest_message(&mut simulation, RESTORED, *retry);
    simulation.advance_time(STEP_DURATION);
    let expected = Outcome::from(&quorum);
    assert!(inbox.take().into_iter().any(|(sender, message)| sender == RESTORED
        && matches!(message, Message::Agreement(message)
            if matches!(&*message, AgreementMessage::Outcome { outcome, .. } if *outcome == expected))));
}

#[test]
fn member_that_may_have_voted_at_the_first_height_is_unready_until_the_pipeline_is_final() {
    const FIRST_HEIGHT: u64 = 1000;
    let mut simulation =
        Simulation::new(Parameters { first_height: FIRST_HEIGHT, max_backlog: 0, ..create_parameters(48) });
    simulation.parameters.disk_losses = vec![DiskLoss::Rollback];
    assert!(simulation.run_until(TIMEOUT, |simulation| (0..4).all(|index| is_ready(simulation, index))));
    let backup = simulation.copy_disk(1);
    simulation.restore_disk(1, backup);
    simulation.start_node(1);
    simulation.advance_time(STEP_DURATION);
    assert_eq!(list_unready_reasons(&simulation, 1), [UnreadyReason::UnseenVotes]);
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, 1)));
    assert_eq!(simulation.get_final_height(), Some(FIRST_HEIGHT - 1 + PIPELINE_DEPTH));
}

/// Rolls member 1 back to its disk of `backup_height` once it alone has voted at the head of the log, which it does when
/// `vote_height` is final there. `is_delivered` selects the messages to the other members.
fn assert_lost_entry_vote_is_awaited(
    backup_height: u64,
    vote_height: u64,
    is_delivered: fn(usize, &Message) -> bool,
) {
    let mut simulation = create_simulation(48);
    simulation.set_message_filter(|envelope| !is_candidate(&decode_message(envelope)));
    stop_chain_at(&mut simulation, backup_height);
    let (backup, has_voted) = (simulation.copy_disk(1), Rc::new(Cell::new(false)));
    let recorded = has_voted.clone();
    simulation.set_message_filter(move |envelope| match decode_message(envelope) {
        Message::Agreement(message) if matches!(message.get_position(), Position::Entry(_)) => {
            assert_eq!(envelope.sender, 1);
            recorded.set(true);
            false
        }
        message => envelope.recipient == 1 || is_delivered(envelope.sender, &message),
    });
    stop_chain_at(&mut simulation, vote_height);
    assert!(simulation.run_until(TIMEOUT, |_| has_voted.get()));

    simulation.restore_disk(1, backup);
    simulation.start_node(1);
    simulation.advance_time(STEP_DURATION);
    assert!(list_unready_reasons(&simulation, 1).contains(&UnreadyReason::OpenInstances));
    assert!(wait_for_progress(&mut simulation));
    assert!(simulation.run_until(TIMEOUT, |simulation: &Simulation| is_ready(simulation, 1)));
}

fn is_candidate(message: &Message) -> bool {
    matches!(message, Message::Ceremony(CeremonyMessage::Candidate { .. }))
}

#[test]
fn member_awaits_the_entry_that_its_peers_have_endorsed() {
    assert_lost_entry_vote_is_awaited(30, 31, |_, message| {
        !matches!(message, Message::Ceremony(CeremonyMessage::Endorsement { .. }))
    });
}

#[test]
fn member_awaits_the_carry_over_whose_deadline_only_it_has_reached() {
    assert_lost_entry_vote_is_awaited(45, 46, |sender, message| match message {
        Message::Agreement(message) => {
            matches!(&**message, AgreementMessage::Signature { subject, .. } if !matches!(subject, Subject::Receipt { .. }))
        }
        message => {
            !is_candidate(message)
                && (sender != 1 || matches!(message, Message::Poll { .. } | Message::Request(_)))
        }
    });
}
