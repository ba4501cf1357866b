//! Which identities a roster may list, and when their initial keys are erased.

use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::DecryptionKey;
use pelagic_protocol::types::entry::{Draft, Entry, Open, ReceiverKey};
use pelagic_protocol::types::message::{CeremonyMessage, DraftKind, Message, Request};
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::{
    Bytes, CommitteeError, IdentityError, IdentityTable, PublicIdentity, RosterError, State, Validity,
};
use pelagic_simulator::Simulation;

use crate::support::{
    DISHONEST, TIMEOUT, create_simulation, filter_messages, list_secrets, mark_dishonest, renew_identity,
    replace_member, send_dishonest_message, start_joiner, stop_chain_at, submit_replacement,
    wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
/// Also the committee index that changes hands.
const LEAVER: usize = 3;

fn create_refusal(cause: IdentityError) -> Result<(), RosterError> {
    Err(CommitteeError::InvalidMember { index: LEAVER as u16, cause }.into())
}

fn strip_signature(identity: &PublicIdentity) -> PublicIdentity {
    PublicIdentity { initial_key: None, validity: None, ..identity.clone() }
}

fn count_initial_keys(simulation: &Simulation, index: usize) -> usize {
    list_secrets(simulation, index).iter().filter(|name| name.starts_with("initial-")).count()
}

/// Returns a simulation at the start of epoch 1, and the node that has replaced [`LEAVER`].
fn replace_leaver() -> (Simulation, usize) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let substitute = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, substitute);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    (simulation, substitute)
}

/// The leaver misses the handoff of its return, and member 0 then loses its disk.
#[test]
fn leaver_returns_only_with_a_new_identity_and_the_group_key_survives_its_absence() {
    let (mut simulation, substitute) = replace_leaver();
    assert_eq!(list_secrets(&simulation, LEAVER), [""; 0]);
    simulation.crash_node(LEAVER);
    let used = simulation.nodes[LEAVER].identity.clone();
    for (identity, cause) in
        [(strip_signature(&used), IdentityError::Unsigned), (used, IdentityError::InitialKeyUsed)]
    {
        assert_eq!(submit_replacement(&mut simulation, 2, substitute, &identity), create_refusal(cause));
    }

    renew_identity(&mut simulation, LEAVER, Validity::new(2, 1));
    replace_member(&mut simulation, 2, substitute, LEAVER);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert!(simulation.list_members(simulation.get_committee(2).unwrap()).contains(&LEAVER));
    simulation.wipe_disk(0);
    simulation.start_node(LEAVER);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

#[test]
fn member_that_jumps_to_an_epoch_or_has_a_corrupt_table_refuses_a_used_identity() {
    for is_wiped in [true, false] {
        let (mut simulation, substitute) = replace_leaver();
        stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
        if is_wiped {
            simulation.wipe_disk(0);
        } else {
            simulation.crash_node(0);
            for name in simulation.nodes[0].get_store().list_blobs("identities-").unwrap() {
                simulation.corrupt_blob(0, &name);
            }
        }
        simulation.start_node(0);
        simulation.advance_time(Duration::from_secs(30));
        for index in 1..simulation.nodes.len() {
            simulation.crash_node(index);
        }
        let used = simulation.nodes[LEAVER].identity.clone();
        let result = submit_replacement(&mut simulation, 3, substitute, &used);
        assert_eq!(result, create_refusal(IdentityError::InitialKeyUsed));
    }
}

#[test]
fn only_the_newest_signature_of_its_owner_changes_the_address_of_a_member() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let original = simulation.nodes[LEAVER].identity.clone();
    let copy = PublicIdentity { address: "other.invalid:1".into(), ..original.clone() };
    for (identity, cause) in
        [(strip_signature(&copy), IdentityError::Unsigned), (copy, IdentityError::InvalidSignature)]
    {
        assert_eq!(submit_replacement(&mut simulation, 1, LEAVER, &identity), create_refusal(cause));
    }

    simulation.crash_node(LEAVER);
    let [mistyped, moved] = [(2, "mistyped.invalid:1"), (3, "moved.invalid:1")].map(|(sequence, address)| {
        simulation.nodes[LEAVER].identity.address = address.into();
        renew_identity(&mut simulation, LEAVER, Validity::new(sequence, 0));
        simulation.nodes[LEAVER].identity.clone()
    });
    simulation.start_node(LEAVER);
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(count_initial_keys(&simulation, LEAVER), 2);
    assert_eq!(submit_replacement(&mut simulation, 1, LEAVER, &moved), Ok(()));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_committee(1).unwrap().get_members()[LEAVER].address, moved.address);
    assert_eq!(count_initial_keys(&simulation, LEAVER), 0);

    let stale = IdentityError::StaleSequence { sequence: 2, sealed_sequence: 3 };
    for (identity, cause) in [(original, IdentityError::InitialKeyUsed), (mistyped, stale)] {
        assert_eq!(submit_replacement(&mut simulation, 2, LEAVER, &identity), create_refusal(cause));
    }
}

/// Both identities are valid until epoch 1. The absent joiner is a member from then on, and the other never is.
#[test]
fn expired_initial_key_is_erased_unless_a_live_sharing_names_it() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let [absent, unelected] = [(); 2].map(|()| {
        let index = start_joiner(&mut simulation);
        simulation.crash_node(index);
        simulation.nodes[index].get_store().erase_secret(&list_secrets(&simulation, index)[0]).unwrap();
        renew_identity(&mut simulation, index, Validity { sequence: 2, first_epoch: 0, last_epoch: 1 });
        index
    });
    replace_member(&mut simulation, 1, LEAVER, absent);
    simulation.start_node(unelected);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH);
    assert_eq!(count_initial_keys(&simulation, unelected), 1);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_initial_keys(simulation, unelected) == 0));
    let expired = simulation.nodes[unelected].identity.clone();
    let expected = create_refusal(IdentityError::Expired { last_epoch: 1, min_last_epoch: 3, epoch: 3 });
    assert_eq!(submit_replacement(&mut simulation, 3, absent, &expired), expected);

    simulation.crash_node(0);
    simulation.start_node(absent);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
    assert_eq!(count_initial_keys(&simulation, absent), 1);
}

/// Has [`DISHONEST`] propose a correct member's Open for an absent joiner, after `alter_open`.
fn count_endorsers(alter_open: fn(&mut Open)) -> usize {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(joiner);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    mark_dishonest(&mut simulation);
    let inbox =
        filter_messages(&mut simulation, |envelope| match Message::decode(&envelope.payload).unwrap() {
            Message::Ceremony(CeremonyMessage::Endorsement { .. }) => false,
            Message::Ceremony(CeremonyMessage::Candidate { .. }) => envelope.sender != DISHONEST,
            _ => true,
        });
    let find_draft = || {
        inbox.borrow().iter().find_map(|(_, message)| match message {
            Message::Response { request: Request::Draft(_), payload } => {
                borsh::from_slice::<Draft>(payload).ok()
            }
            _ => None,
        })
    };
    stop_chain_at(&mut simulation, EPOCH_LENGTH / 2);
    let find_candidate = || {
        inbox.borrow().iter().find_map(|(proposer, message)| match message {
            Message::Ceremony(CeremonyMessage::Candidate { draft, .. }) => Some((*proposer, *draft)),
            _ => None,
        })
    };
    assert!(simulation.run_until(TIMEOUT, |_| find_candidate().is_some()));
    let (proposer, hash) = find_candidate().unwrap();
    send_dishonest_message(&mut simulation, proposer, Message::Request(Request::Draft(hash)));
    assert!(simulation.run_until(TIMEOUT, |_| find_draft().is_some()));
    let Some(Draft::Open(mut open)) = find_draft() else { panic!("the first draft is an Open") };
    let kind = DraftKind::Open(open.header);
    alter_open(&mut open);

    let (position, entry_hash) = (open.header.ceremony, Entry::Open(open.clone()).compute_hash());
    let draft = Draft::Open(open);
    let request = Request::Draft(draft.compute_hash());
    for index in 1..4 {
        let candidate = CeremonyMessage::Candidate { position, draft: draft.compute_hash(), kind };
        send_dishonest_message(&mut simulation, index, candidate);
        let is_requested = |_: &Simulation| inbox.borrow().contains(&(index, Message::Request(request)));
        // A member that holds the draft does not request it.
        if simulation.run_until(Duration::from_secs(10), is_requested) {
            let payload = borsh::to_vec(&draft).unwrap();
            send_dishonest_message(&mut simulation, index, Message::Response { request, payload });
        }
    }
    simulation.advance_time(Duration::from_secs(30));
    let is_endorsement = |message: &Message| matches!(message, Message::Ceremony(CeremonyMessage::Endorsement { entry, .. }) if *entry == entry_hash);
    inbox.borrow().iter().filter(|(_, message)| is_endorsement(message)).count()
}

#[test]
fn proposer_cannot_swap_or_strip_an_initial_key_or_the_identity_table() {
    assert_eq!(count_endorsers(|_| {}), 3);
    let alterations: [fn(&mut Open); 4] = [
        |open| open.keys[LEAVER] = ReceiverKey::Inherited(None),
        |open| {
            let key = DecryptionKey::generate(&mut RandomGenerator::from_seed([7; 32]));
            open.keys[LEAVER] = ReceiverKey::Inherited(Some(Bytes(key.get_encryption_key())));
        },
        |open| open.header.identity_table = None,
        |open| open.header.identity_table = Some(IdentityTable::default().compute_hash()),
    ];
    assert_eq!(alterations.map(count_endorsers), [0; 4]);
}

/// The roster of epoch 1 lists a member with an identity that is valid from epoch 2, for which no roster is supplied.
fn hand_off_after_premature_identity(restarted: &[usize]) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(2);
    renew_identity(&mut simulation, 2, Validity::new(2, 2));
    simulation.start_node(2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    for &index in restarted {
        simulation.crash_node(index);
        simulation.start_node(index);
        simulation.advance_time(Duration::from_secs(10));
    }
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert_eq!([simulation.get_counter("handoffs"), simulation.get_counter("carry_overs")], [2, 0], "P8");
}

#[test]
fn restarted_members_derive_the_same_table_for_a_handoff_without_a_roster() {
    hand_off_after_premature_identity(&[0, 1]);
}

#[test]
fn control_running_members_derive_the_same_table_for_a_handoff_without_a_roster() {
    hand_off_after_premature_identity(&[]);
}

/// Member 1 endorses nothing, and tables reach nobody until the seal or for a minute. The leaver then retires and
/// deletes its data, and member 0 loses its disk, which is the only fault.
fn refresh_after_delayed_tables(corrupts_table: bool) {
    const ENDORSER: usize = 2;
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    filter_messages(&mut simulation, |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Ceremony(CeremonyMessage::Candidate { .. }) => {
            envelope.sender != 1 && envelope.recipient != 1
        }
        Message::Ceremony(CeremonyMessage::Registration { .. }) => envelope.recipient != 1,
        Message::Request(Request::Object(ObjectId::IdentityTable(_))) => false,
        _ => true,
    });
    stop_chain_at(&mut simulation, EPOCH_LENGTH / 2 + 1);
    if !simulation.run_until(Duration::from_secs(60), |simulation| simulation.get_counter("handoffs") == 1) {
        simulation.set_message_filter(|_| true);
    }
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    let is_retired =
        |simulation: &Simulation| simulation.nodes[LEAVER].get_status().unwrap().state == State::Retired;
    assert!(simulation.run_until(TIMEOUT, is_retired));

    [LEAVER, ENDORSER].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.wipe_disk(0);
    if corrupts_table {
        let table = (0..2).fold(IdentityTable::default(), |table, epoch| {
            let committee = simulation.get_committee(epoch).unwrap();
            table
                .add_departures(&simulation.genesis.committee, committee, epoch)
                .derive_successor(committee, epoch)
        });
        simulation.corrupt_blob(ENDORSER, &ObjectId::IdentityTable(table.compute_hash()).get_blob_name());
    }
    [0, ENDORSER].into_iter().for_each(|index| simulation.start_node(index));
    simulation.set_message_filter(|_| true);
    let has_refreshed = simulation.run_until(TIMEOUT, |simulation| simulation.get_counter("refreshes") == 1);
    assert!(has_refreshed, "P8: all members run, and opened no ceremony in {TIMEOUT:?}");
}

#[test]
fn identity_table_survives_one_corrupt_file_on_the_last_endorser() {
    refresh_after_delayed_tables(true);
}

#[test]
fn control_identity_table_survives_on_the_last_endorser() {
    refresh_after_delayed_tables(false);
}
