//! S15: a rollback loses a registered key, of which only member 0 has a copy. It answers no poll, and proposes the Open.

use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::types::message::{CeremonyMessage, Message, Request};
use pelagic_protocol::{Committee, UnreadyReason};
use pelagic_simulator::{DiskLoss, Envelope, Parameters, Simulation};

use crate::support::{
    Inbox, TIMEOUT, create_parameters, filter_messages, get_first_position, is_ready, list_secrets,
    list_unready_reasons, mark_dishonest, replace_member, request_refreshes, send_dishonest_message,
    start_joiner, stop_chain_at, wait_until_restored,
};

/// The handoff's receivers register from height 28 on, and it opens at height 48.
fn create_simulation() -> Simulation {
    let mut simulation = Simulation::new(Parameters { phase_window_ms: 10_000, ..create_parameters(96) });
    stop_chain_at(&mut simulation, 2);
    simulation
}

fn is_candidate(envelope: &Envelope) -> bool {
    matches!(Message::decode(&envelope.payload), Ok(Message::Ceremony(CeremonyMessage::Candidate { .. })))
}

fn is_delivered_before_open(envelope: &Envelope) -> bool {
    match Message::decode(&envelope.payload).unwrap() {
        Message::Ceremony(CeremonyMessage::Invitation { .. } | CeremonyMessage::KeyConfirmation { .. }) => {
            true
        }
        Message::Ceremony(_) => envelope.recipient < 2 && !is_candidate(envelope),
        _ => true,
    }
}

/// Asserts that member 1 is not restored before the Open for which `start_registration` makes it register.
fn assert_lost_key_is_awaited(mut simulation: Simulation, start_registration: impl FnOnce(&mut Simulation)) {
    let backup = simulation.copy_disk(1);
    simulation.set_message_filter(is_delivered_before_open);
    start_registration(&mut simulation);
    let key_name = String::from("fresh-000000000001-0000");
    assert!(simulation.run_until(TIMEOUT, |simulation| list_secrets(simulation, 1).contains(&key_name)));
    let rollback_height = simulation.get_final_height().unwrap().max(30);
    stop_chain_at(&mut simulation, rollback_height);

    // Member 1 counts as correct again once it is ready.
    simulation.parameters.disk_losses = vec![DiskLoss::Rollback];
    simulation.restore_disk(1, backup);
    let is_cut = |envelope: &Envelope| envelope.sender + envelope.recipient == 1;
    simulation.set_message_filter(move |envelope| !is_cut(envelope) && is_delivered_before_open(envelope));
    simulation.start_node(1);
    stop_chain_at(&mut simulation, rollback_height + 17);
    let was_ready = is_ready(&simulation, 1);

    simulation.set_message_filter(move |envelope| match is_candidate(envelope) {
        true => envelope.sender == 0 && !is_cut(envelope),
        false => !is_cut(envelope),
    });
    simulation.parameters.max_backlog = 1;
    let lacks_key = |simulation: &Simulation| {
        list_unready_reasons(simulation, 1).contains(&UnreadyReason::MissingCeremonyKey)
    };
    assert!(simulation.run_until(TIMEOUT, lacks_key), "no Open has named the lost key");
    // If member 1 counts as correct, the checker reports P7 at this activation.
    let activation_count = simulation.get_counter("handoffs") + simulation.get_counter("refreshes");
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_counter("handoffs") + simulation.get_counter("refreshes") > activation_count
    }));
    assert!(!was_ready, "S15: member 1 was restored although an Open could name its lost key");
}

#[test]
fn member_awaits_the_handoff_for_which_it_may_have_registered() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, 3, joiner);
    assert_lost_key_is_awaited(simulation, |simulation| stop_chain_at(simulation, 29));
}

#[test]
fn member_awaits_the_handoff_of_a_roster_of_leaves() {
    let mut simulation = create_simulation();
    let shorten_identity = |index: usize| simulation.nodes[index].identity.to_leaf();
    let roster = Arc::new(Committee::new((0..4).map(shorten_identity).collect()).unwrap());
    (0..4).for_each(|index| simulation.submit_roster(index, 1, roster.clone()).unwrap());
    assert_lost_key_is_awaited(simulation, |simulation| stop_chain_at(simulation, 29));
}

fn submit_own_roster(simulation: &mut Simulation) {
    simulation.submit_roster(1, 1, simulation.genesis.committee.clone()).unwrap();
}

#[test]
fn member_awaits_the_handoff_for_whose_roster_only_it_has_registered() {
    assert_lost_key_is_awaited(create_simulation(), |simulation| {
        submit_own_roster(simulation);
        stop_chain_at(simulation, 29);
    });
}

/// The lead starts at height 81, and the handoff without a roster at height 101.
#[test]
fn member_awaits_the_handoff_for_whose_roster_only_it_has_registered_during_the_lead() {
    let mut simulation = Simulation::new(create_parameters(160));
    stop_chain_at(&mut simulation, 80);
    assert_lost_key_is_awaited(simulation, submit_own_roster);
}

#[test]
fn member_that_starts_during_the_lead_awaits_the_open_although_nobody_has_a_key() {
    let mut simulation = Simulation::new(create_parameters(160));
    stop_chain_at(&mut simulation, 80);
    simulation.crash_node(1);
    simulation.start_node(1);
    stop_chain_at(&mut simulation, 97);
    assert_eq!(list_unready_reasons(&simulation, 1), [UnreadyReason::OpenRegistration]);
}

#[test]
fn joiner_that_starts_during_the_lead_awaits_the_open_although_nobody_has_a_key() {
    let mut simulation = Simulation::new(create_parameters(160));
    stop_chain_at(&mut simulation, 80);
    let joiner = start_joiner(&mut simulation);
    stop_chain_at(&mut simulation, 97);
    assert_eq!(list_unready_reasons(&simulation, joiner), [UnreadyReason::OpenRegistration]);
}

#[test]
fn registration_leaves_only_once_a_quorum_has_keys() {
    let mut simulation = Simulation::new(create_parameters(400));
    stop_chain_at(&mut simulation, 2);
    mark_dishonest(&mut simulation);
    send_dishonest_message(
        &mut simulation,
        1,
        Message::Request(Request::Registration(get_first_position(0))),
    );
    // Member 0 gets no message, and member 3 is the third with a key.
    let has_registered = [&[1, 2][..], &[1, 2, 3]].map(|recipients| {
        let inbox =
            filter_messages(&mut simulation, move |envelope| recipients.contains(&envelope.recipient));
        simulation.advance_time(Duration::from_secs(10));
        inbox
            .take()
            .iter()
            .any(|sent| matches!(sent, (1, Message::Ceremony(CeremonyMessage::Registration { .. }))))
    });
    assert_eq!(has_registered, [false, true]);
}

#[test]
fn invitation_without_an_open_causes_a_refresh_only_for_a_restarted_member() {
    let mut simulation = Simulation::new(create_parameters(400));
    stop_chain_at(&mut simulation, 2);
    mark_dishonest(&mut simulation);
    send_dishonest_message(
        &mut simulation,
        2,
        Message::Request(Request::Registration(get_first_position(0))),
    );
    stop_chain_at(&mut simulation, 10);
    assert_eq!(simulation.get_counter("refreshes"), 0);
    simulation.crash_node(1);
    simulation.start_node(1);
    stop_chain_at(&mut simulation, 30);
    assert_eq!((list_unready_reasons(&simulation, 1), simulation.get_counter("refreshes")), (Vec::new(), 1));
}

#[test]
fn member_awaits_the_refresh_for_which_it_may_have_registered() {
    let mut simulation = Simulation::new(create_parameters(400));
    stop_chain_at(&mut simulation, 2);
    assert_lost_key_is_awaited(simulation, |simulation| request_refreshes(simulation, 2));
}

#[test]
fn member_awaits_no_handoff_before_its_deadline_while_nobody_has_a_roster() {
    let mut simulation = create_simulation();
    stop_chain_at(&mut simulation, 30);
    simulation.crash_node(1);
    simulation.start_node(1);
    stop_chain_at(&mut simulation, 50);
    assert_eq!(list_unready_reasons(&simulation, 1), []);
}

/// Delivers ceremony messages only from and to the members of each of `paths`, and no answer to a poll from `silent`.
fn restrict_ceremony(simulation: &mut Simulation, paths: &'static [(usize, usize)], silent: usize) -> Inbox {
    filter_messages(simulation, move |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Ceremony(_) | Message::Request(Request::Registration(_)) => {
            paths.contains(&(envelope.sender, envelope.recipient))
        }
        Message::Status(_) => envelope.sender != silent,
        _ => true,
    })
}

/// Member 2 invites member 1, is rolled back, and is restored. Only then does member 0 store a key.
#[test]
fn invitation_does_not_count_after_the_rollback_of_its_sender() {
    let mut simulation = Simulation::new(create_parameters(400));
    stop_chain_at(&mut simulation, 2);
    let [receiver_backup, inviter_backup] = [1, 2].map(|index| simulation.copy_disk(index));
    restrict_ceremony(&mut simulation, &[(0, 2), (2, 1)], 1);
    send_dishonest_message(
        &mut simulation,
        2,
        Message::Request(Request::Registration(get_first_position(0))),
    );
    simulation.advance_time(Duration::from_secs(1));
    simulation.restore_disk(2, inviter_backup);
    simulation.start_node(2);
    wait_until_restored(&mut simulation, 2);

    let inbox = restrict_ceremony(&mut simulation, &[(0, 1), (1, 0)], 0);
    stop_chain_at(&mut simulation, 45);
    assert!(list_secrets(&simulation, 0).contains(&"fresh-000000000001-0000".into()));
    let is_registration =
        |sent: &_| matches!(sent, (1, Message::Ceremony(CeremonyMessage::Registration { .. })));
    let has_registered = inbox.take().iter().any(is_registration);
    restrict_ceremony(&mut simulation, &[], 0);
    simulation.restore_disk(1, receiver_backup);
    simulation.start_node(1);
    wait_until_restored(&mut simulation, 1);
    assert!(!has_registered, "S15: member 1 is restored although an Open can name its lost key");
}
