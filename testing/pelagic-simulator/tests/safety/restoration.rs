//! S15: a node that has lost keys is not restored while a share may depend on them, and becomes restored by itself.

use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{CeremonyMessage, Message, PeerStatus, Request};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::{CeremonyKind, Config, Phase, State, UnreadyReason};
use pelagic_simulator::{DiskLoss, Envelope, Parameters, Simulation};

use crate::support::{
    DISHONEST, TIMEOUT, create_parameters, filter_messages, get_first_position, has_commit,
    is_activate_candidate, list_secrets, list_unready_reasons, mark_dishonest, replace_member,
    send_dishonest_message, start_joiner, stop_chain_at, wait_for_progress, wait_until_repaired,
    wait_until_restored,
};

const EPOCH_LENGTH: u64 = 48;
/// The handoff opens once this height is final. Its receivers register one height earlier.
const LEAD_HEIGHT: u64 = EPOCH_LENGTH / 2;
const HANDOFF_KEY_NAME: &str = "fresh-000000000001-0000";

fn create_simulation() -> Simulation {
    // These tests pause the chain, which must not lower the margin.
    let config = Config { max_block_interval: TIMEOUT, ..Config::default() };
    let mut simulation =
        Simulation::new(Parameters { phase_window_ms: 1000, config, ..create_parameters(EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    simulation
}

/// Starts node `index`, and returns its reasons once it has had time to repair them without the chain. That omits
/// [`UnreadyReason::UnseenVotes`], which only the chain ends.
fn start_and_list_unready_reasons(simulation: &mut Simulation, index: usize) -> Vec<UnreadyReason> {
    simulation.start_node(index);
    simulation.advance_time(Duration::from_secs(30));
    list_unready_reasons(simulation, index)
        .into_iter()
        .filter(|reason| *reason != UnreadyReason::UnseenVotes)
        .collect()
}

/// Stops node `index` for the whole handoff, and then needs its share because member 0 has stopped for good.
fn assert_handoff_can_be_missed(simulation: &mut Simulation, index: usize) {
    simulation.crash_node(index);
    stop_chain_at(simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.nodes[0].get_status().unwrap().carried_over, Some(false));
    simulation.crash_node(0);
    simulation.start_node(index);
    assert!(wait_for_progress(simulation), "P7: node {index} cannot derive its share");
}

#[test]
fn member_without_the_key_of_its_share_can_miss_a_handoff() {
    let mut simulation = create_simulation();
    simulation.crash_node(1);
    simulation.nodes[1].get_store().erase_secret("fresh-000000000000-0000").unwrap();
    simulation.start_node(1);
    wait_until_repaired(&mut simulation, 1);
    assert_handoff_can_be_missed(&mut simulation, 1);
}

#[test]
fn rolled_back_member_is_restored_only_once_no_open_can_name_its_lost_key() {
    let mut simulation = create_simulation();
    let (joiner, backup) = (start_joiner(&mut simulation), simulation.copy_disk(1));
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, LEAD_HEIGHT - 1);
    assert!(list_secrets(&simulation, 1).contains(&HANDOFF_KEY_NAME.into()));
    simulation.restore_disk(1, backup);
    simulation.start_node(1);
    wait_until_repaired(&mut simulation, 1);
    assert_handoff_can_be_missed(&mut simulation, 1);
}

#[test]
fn rolled_back_joiner_remembers_and_replaces_its_lost_registration() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    let backup = simulation.copy_disk(joiner);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, LEAD_HEIGHT - 1);
    simulation.restore_disk(joiner, backup);
    let expected = [UnreadyReason::MissingRegisteredKey, UnreadyReason::OpenInstances];
    assert_eq!(start_and_list_unready_reasons(&mut simulation, joiner), expected);
    // The members now hold its new registration, but a proposer may have kept the old one.
    simulation.crash_node(joiner);
    assert_eq!(start_and_list_unready_reasons(&mut simulation, joiner), expected);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 8);
    assert_eq!(simulation.nodes[joiner].get_status().unwrap().sealed_epoch, Some(1));
    assert_eq!(list_unready_reasons(&simulation, joiner), []);
}

/// Rolls member 1 back to its disk of `backup_height`, after the dealers have completed with its acknowledgements.
fn roll_back_during_handoff(backup_height: u64, expected_deficits: &[UnreadyReason]) {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, backup_height);
    let backup = simulation.copy_disk(1);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    stop_chain_at(&mut simulation, LEAD_HEIGHT + 2);
    let status = simulation.nodes[0].get_status().unwrap();
    let ceremony = status.ceremony.unwrap();
    assert_eq!(
        (ceremony.kind, ceremony.phase, status.share_holder_margin.unwrap()),
        (CeremonyKind::Handoff, Phase::Derive, 1)
    );

    simulation.restore_disk(1, backup);
    assert_eq!(start_and_list_unready_reasons(&mut simulation, 1), expected_deficits);
    assert_eq!(simulation.nodes[0].get_status().unwrap().share_holder_margin, Some(0));

    assert!(wait_for_progress(&mut simulation));
    wait_until_repaired(&mut simulation, 1);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        simulation.nodes[0].get_status().unwrap().share_holder_margin == Some(1)
    }));
}

#[test]
fn member_without_the_key_of_the_running_open_is_not_restored() {
    roll_back_during_handoff(
        4,
        &[UnreadyReason::MissingCeremonyKey, UnreadyReason::OpenInstances, UnreadyReason::OpenCeremony],
    );
}

#[test]
fn member_that_may_have_lost_acknowledged_sub_shares_is_not_restored() {
    roll_back_during_handoff(LEAD_HEIGHT - 1, &[UnreadyReason::OpenInstances, UnreadyReason::OpenCeremony]);
}

/// The Activate waits until only the ceremony keeps member 1 from being ready. If it is ready, the checker reports P7.
#[test]
fn member_without_its_acknowledged_sub_shares_is_faulty_at_the_activation() {
    let mut simulation =
        Simulation::new(Parameters { phase_window_ms: 1000, ..create_parameters(2 * EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 1);
    assert!(
        simulation
            .run_until(TIMEOUT, |simulation| list_secrets(simulation, 1).contains(&HANDOFF_KEY_NAME.into()))
    );
    let backup = simulation.copy_disk(1);
    // Without the completions nobody endorses an Activate, which would leave an instance open.
    let is_withheld = |envelope: &Envelope| match Message::decode(&envelope.payload) {
        Ok(Message::Ceremony(CeremonyMessage::Contribution(contribution))) => {
            contribution.completion.is_some() && envelope.sender != 1
        }
        _ => false,
    };
    simulation.set_message_filter(move |envelope| !is_withheld(envelope));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 4);

    let is_dealing_traffic = |envelope: &Envelope| {
        envelope.recipient == 1 && matches!(Message::decode(&envelope.payload), Ok(Message::Ceremony(_)))
    };
    // Member 1 counts as correct again once it is ready.
    simulation.parameters.disk_losses = vec![DiskLoss::Rollback];
    simulation.restore_disk(1, backup);
    simulation.set_message_filter(move |envelope| !is_withheld(envelope) && !is_dealing_traffic(envelope));
    simulation.start_node(1);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 30);
    let reasons = list_unready_reasons(&simulation, 1);
    simulation.set_message_filter(move |envelope| !is_dealing_traffic(envelope));
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_counter("handoffs") == 1));
    assert_eq!(reasons, [UnreadyReason::OpenCeremony]);
}

#[test]
fn wiped_joiner_can_miss_its_handoff_once_it_has_caught_up() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    assert_eq!(list_unready_reasons(&simulation, joiner), [UnreadyReason::AwaitedHandoff]);
    replace_member(&mut simulation, 1, 3, joiner);
    simulation.wipe_disk(joiner);
    assert_eq!(start_and_list_unready_reasons(&mut simulation, joiner), [UnreadyReason::AwaitedHandoff]);
    assert_handoff_can_be_missed(&mut simulation, joiner);
}

#[test]
fn margin_excludes_an_absent_joiner_from_the_registrations_of_its_handoff() {
    for (is_running, expected_margin) in [(false, 0), (true, 1)] {
        let mut simulation = create_simulation();
        let joiner = start_joiner(&mut simulation);
        if !is_running {
            simulation.crash_node(joiner);
        }
        replace_member(&mut simulation, 1, 3, joiner);
        simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
        for (height, expected) in
            [(4, 1), (LEAD_HEIGHT - 1, expected_margin), (LEAD_HEIGHT + 2, expected_margin)]
        {
            stop_chain_at(&mut simulation, height);
            let margins = [0, 3]
                .map(|index| simulation.nodes[index].get_status().unwrap().share_holder_margin.unwrap());
            assert_eq!(margins, [expected; 2], "height {height}, is_running {is_running}");
        }
    }
}

#[test]
fn margin_excludes_a_present_joiner_that_lacks_the_key_of_the_running_open() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    let backup = simulation.copy_disk(joiner);
    replace_member(&mut simulation, 1, 3, joiner);
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    stop_chain_at(&mut simulation, LEAD_HEIGHT + 2);
    simulation.restore_disk(joiner, backup);
    assert!(
        start_and_list_unready_reasons(&mut simulation, joiner).contains(&UnreadyReason::MissingCeremonyKey)
    );
    assert_eq!(simulation.nodes[0].get_status().unwrap().share_holder_margin, Some(0));
}

#[test]
fn wiped_joiner_outside_every_roster_is_restored_by_its_handoff() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    simulation.wipe_disk(joiner);
    assert_eq!(start_and_list_unready_reasons(&mut simulation, joiner), [UnreadyReason::AwaitedHandoff]);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 8);
    assert_eq!(list_unready_reasons(&simulation, joiner), []);
}

#[test]
fn endorser_is_restored_only_with_the_bundle_of_an_absent_member() {
    let mut simulation = create_simulation();
    simulation.crash_node(3);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    simulation.crash_node(1);
    let store = simulation.nodes[1].get_store();
    for name in ["endorsed-", "bundle-"].into_iter().flat_map(|prefix| store.list_blobs(prefix).unwrap()) {
        store.delete_blob(&name).unwrap();
    }
    simulation.start_node(1);
    wait_until_repaired(&mut simulation, 1);
    let bundle_names = simulation.nodes[1].get_store().list_blobs("bundle-").unwrap();
    assert!(!bundle_names.is_empty(), "S15: member 1 lacks the bundle of member 3");
    wait_until_restored(&mut simulation, 1);
}

#[test]
fn member_whose_log_lacks_the_final_epoch_is_not_restored() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(1);
    replace_member(&mut simulation, 1, 3, joiner);
    assert_eq!(start_and_list_unready_reasons(&mut simulation, 1), []);
    simulation.set_message_filter(|envelope| {
        envelope.sender != 1
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Request(Request::Object(_))))
    });
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    simulation.advance_time(Duration::from_secs(10));
    let status = simulation.nodes[1].get_status().unwrap();
    assert_eq!((status.epoch, status.sealed_epoch, status.has_share), (1, Some(0), false));
    assert_eq!(status.member_index, None);
    assert!(status.diagnostics.unready_reasons.contains(&UnreadyReason::OutdatedLog));

    simulation.set_message_filter(|_| true);
    wait_until_restored(&mut simulation, 1);
}

#[test]
fn false_bounds_of_one_member_do_not_prevent_a_restoration() {
    let mut simulation = create_simulation();
    mark_dishonest(&mut simulation);
    simulation.crash_node(1);
    let inbox = filter_messages(&mut simulation, |envelope| ![DISHONEST, 3].contains(&envelope.sender));
    simulation.start_node(1);
    simulation.advance_time(Duration::from_secs(5));
    let nonce = inbox.borrow().iter().find_map(|message| match message {
        (1, Message::Poll { nonce }) => Some(*nonce),
        _ => None,
    });
    let status = PeerStatus {
        voted_height: Height(u64::MAX),
        unvoted_position: get_first_position(9),
        ..PeerStatus::new(nonce.unwrap(), get_first_position(0))
    };
    send_dishonest_message(&mut simulation, 1, Message::Status(Box::new(status)));
    simulation.advance_time(Duration::from_secs(5));
    assert_eq!(simulation.nodes[1].get_status().unwrap().state, State::Active);
    assert_eq!(list_unready_reasons(&simulation, 1), [UnreadyReason::OpenInstances]);

    simulation.set_message_filter(|envelope| envelope.sender != DISHONEST);
    wait_until_restored(&mut simulation, 1);
}

#[test]
fn member_whose_log_lacks_the_final_sharing_is_not_restored() {
    // A quorum remains beside member 1 and the wiped one.
    let mut simulation = Simulation::new(Parameters { committee_size: 7, ..create_parameters(EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    simulation.set_message_filter(|envelope| {
        envelope.recipient != 1
            || match Message::decode(&envelope.payload).unwrap() {
                Message::Agreement(message) => matches!(message.get_position(), Position::Height(_)),
                Message::Response { .. } => false,
                _ => true,
            }
    });
    simulation.wipe_disk(2);
    simulation.start_node(2);
    simulation.advance_time(Duration::from_secs(120));
    stop_chain_at(&mut simulation, 4);
    assert_eq!(list_unready_reasons(&simulation, 1), [UnreadyReason::OutdatedLog]);

    simulation.set_message_filter(|_| true);
    wait_until_restored(&mut simulation, 1);
}

#[test]
fn joiner_awaits_the_ceremony_of_an_open_that_it_may_have_applied() {
    let mut simulation = create_simulation();
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, 3, joiner);
    stop_chain_at(&mut simulation, LEAD_HEIGHT - 1);
    let backup = simulation.copy_disk(joiner);
    let is_decision =
        |envelope: &Envelope| has_commit(&Message::decode(&envelope.payload).unwrap(), get_first_position(0));
    simulation.set_message_filter(move |envelope| {
        [0, joiner].contains(&envelope.recipient) || !is_decision(envelope)
    });
    stop_chain_at(&mut simulation, LEAD_HEIGHT);
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let mut records = simulation.nodes[joiner].read_journal().into_iter();
        records.any(|record| matches!(borsh::from_slice(&record), Ok(Record::Acknowledgement { .. })))
    }));
    simulation.advance_time(Duration::from_secs(1));

    // Member 0, which alone has dealt, does not reach the new process.
    simulation.restore_disk(joiner, backup);
    let is_cut = move |envelope: &Envelope| {
        [[0, joiner], [joiner, 0]].contains(&[envelope.sender, envelope.recipient])
    };
    simulation.set_message_filter(move |envelope| !is_cut(envelope) && !is_decision(envelope));
    simulation.start_node(joiner);
    simulation.advance_time(Duration::from_secs(10));
    simulation.set_message_filter(move |envelope| !is_cut(envelope) && !is_activate_candidate(envelope));
    simulation.advance_time(Duration::from_secs(20));
    assert!(list_unready_reasons(&simulation, joiner).contains(&UnreadyReason::OpenCeremony));
}

#[test]
fn endorser_of_an_abandoned_open_moves_the_head() {
    let mut simulation = create_simulation();
    // A height that is still reserved at the crash would stay open too, since the chain has stopped (S17).
    simulation.advance_time(simulation.genesis.schedule.round_interval);
    simulation.set_message_filter(|envelope| {
        !matches!(
            Message::decode(&envelope.payload),
            Ok(Message::Ceremony(CeremonyMessage::Endorsement { .. }))
        )
    });
    simulation.wipe_disk(3);
    simulation.start_node(3);
    simulation.advance_time(Duration::from_secs(3));
    (0..4).for_each(|index| simulation.crash_node(index));
    simulation.set_message_filter(|_| true);
    (0..3).for_each(|index| simulation.start_node(index));
    simulation.advance_time(Duration::from_secs(2));
    assert!(list_unready_reasons(&simulation, 0).contains(&UnreadyReason::OpenInstances));
    simulation.advance_time(Duration::from_secs(60));
    assert!(!list_unready_reasons(&simulation, 0).contains(&UnreadyReason::OpenInstances));
}

#[test]
fn margin_counts_a_reconnected_member_only_after_its_next_inventory() {
    let get_margin =
        |simulation: &Simulation| simulation.nodes[2].get_status().unwrap().diagnostics.margins[0].value;
    for (is_wiped, expected) in [(true, 0), (false, 1)] {
        let mut simulation = crate::support::create_simulation(2000);
        assert_eq!(get_margin(&simulation), 1);
        // The member with a disk can still answer a poll.
        simulation.set_message_filter(move |envelope| {
            envelope.sender != 1
                || !(is_wiped || matches!(Message::decode(&envelope.payload), Ok(Message::Inventory(_))))
        });
        simulation.crash_node(1);
        if is_wiped {
            simulation.wipe_disk(1);
        }
        simulation.start_node(1);
        simulation.parameters.max_backlog = 1;
        // A claim expires after 60 s.
        simulation.advance_time(Duration::from_secs(50));
        assert_eq!(get_margin(&simulation), expected, "is_wiped {is_wiped}");
    }
}
