//! Which identities a roster may list, and which key an Open names for an absent receiver (M1 to M3).

use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::DecryptionKey;
use pelagic_membership::{AdmissionError, CandidateError};
use pelagic_protocol::types::entry::{Draft, Entry, Open, OpenVersion, ReceiverKey};
use pelagic_protocol::types::message::{CeremonyMessage, DraftKind, Message, Request};
use pelagic_protocol::{Bytes, Committee, Hash, IdentityScope, RosterError};
use pelagic_simulator::Simulation;

use crate::support::{
    DISHONEST, TIMEOUT, create_simulation, filter_messages, list_secrets, mark_dishonest, replace_member,
    send_dishonest_message, start_joiner, stop_chain_at, submit_replacement, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
/// Also the committee index that changes hands.
const LEAVER: usize = 3;

fn create_refusal(cause: CandidateError) -> Result<(), RosterError> {
    Err(AdmissionError::InvalidMember { index: LEAVER as u16, cause }.into())
}

/// The leaver misses the handoff of its return and the next one, and member 0 then loses its disk.
#[test]
fn leaver_returns_with_its_former_identity_and_the_group_key_survives_its_absence() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let substitute = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, substitute);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    assert_eq!(list_secrets(&simulation, LEAVER), [""; 0]);
    simulation.crash_node(LEAVER);
    let leaf = simulation.nodes[LEAVER].identity.to_leaf();
    assert_eq!(
        submit_replacement(&mut simulation, 2, substitute, &leaf),
        create_refusal(CandidateError::Unbound)
    );

    replace_member(&mut simulation, 2, substitute, LEAVER);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    assert!(simulation.list_members(simulation.get_committee(3).unwrap()).contains(&LEAVER));
    simulation.wipe_disk(0);
    simulation.start_node(LEAVER);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

#[test]
fn only_its_owners_signature_for_this_chain_changes_the_address_of_a_member() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let (keys, address) = (simulation.nodes[LEAVER].keys.clone(), || "moved.invalid:1".to_owned());
    let other_chain = keys.sign_identity(address(), IdentityScope::Chain(Hash::ZERO), None, 2);
    for (identity, cause) in [
        (other_chain.to_leaf(), CandidateError::Unbound),
        (other_chain, CandidateError::WrongChain { genesis_hash: Hash::ZERO }),
    ] {
        assert_eq!(submit_replacement(&mut simulation, 1, LEAVER, &identity), create_refusal(cause));
    }
    let moved = keys.sign_identity(address(), IdentityScope::Chain(simulation.genesis.hash), None, 2);
    assert_eq!(submit_replacement(&mut simulation, 1, LEAVER, &moved), Ok(()));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_committee(1).unwrap().get_members()[LEAVER].address, moved.address);
}

#[test]
fn rosters_that_differ_only_in_signed_fields_are_one_roster() {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    simulation.crash_node(joiner);
    for index in 0..4 {
        let (address, genesis_hash) =
            (simulation.nodes[joiner].identity.address.clone(), simulation.genesis.hash);
        simulation.nodes[joiner].sign_identity(address, genesis_hash);
        let members = [0, 1, 2, joiner].map(|index| simulation.nodes[index].identity.clone());
        simulation.submit_roster(index, 1, Arc::new(Committee::new(members.to_vec()).unwrap())).unwrap();
    }
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.list_members(simulation.get_committee(1).unwrap()), [0, 1, 2, joiner]);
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
fn proposer_cannot_replace_an_authentication_key_or_use_an_earlier_format() {
    assert_eq!(count_endorsers(|_| {}), 3);
    let alterations: [fn(&mut Open); 4] = [
        |open| open.keys[LEAVER] = ReceiverKey::Unregistered(None),
        |open| {
            let key = DecryptionKey::generate(&mut RandomGenerator::from_seed([7; 32]));
            open.keys[LEAVER] = ReceiverKey::Unregistered(Some(Bytes(key.get_encryption_key())));
        },
        |open| open.header.version = OpenVersion::V1,
        |open| open.header.version = OpenVersion::V2 { table_hash: Hash::ZERO },
    ];
    assert_eq!(alterations.map(count_endorsers), [0; 4]);
}
