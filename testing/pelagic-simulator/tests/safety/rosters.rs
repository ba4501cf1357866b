//! Rosters that stop a correct member, while member 0 has crashed.

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_dishonest::Behavior;
use pelagic_membership::{AdmissionError, CandidateError};
use pelagic_protocol::{IdentityKeys, IdentityScope, PublicIdentity, RosterError, State};
use pelagic_simulator::{Node, Role, Simulation};

use crate::support::{
    TIMEOUT, create_parameters, create_simulation, filter_messages, replace_member, start_joiner,
    stop_chain_at, submit_replacement, wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const CRASHED: usize = 0;
const LEAVER: usize = 3;

/// Returns a signed identity with new keys, except for the transport key of `owner`.
fn create_foreign_identity(simulation: &Simulation, owner: Option<&Node>) -> PublicIdentity {
    let rng = &mut RandomGenerator::from_seed([7; 32]);
    let mut keys = IdentityKeys::generate(rng);
    if let Some(owner) = owner {
        keys.transport_key = X25519SecretKey::from_bytes(*owner.keys.transport_key.to_bytes());
    }
    keys.sign_identity("joiner.invalid:1".into(), IdentityScope::Chain(simulation.genesis.hash), None, 1)
}

/// The joiner never runs.
fn replace_leaver_by_foreign_keys(copies_transport_key: bool) -> Result<(), RosterError> {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    simulation.crash_node(CRASHED);
    let identity =
        create_foreign_identity(&simulation, copies_transport_key.then_some(&simulation.nodes[LEAVER]));
    let result = submit_replacement(&mut simulation, 1, LEAVER, &identity);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    result
}

#[test]
fn roster_with_the_transport_key_of_a_leaver_and_other_keys_does_not_crash_the_leaver() {
    let cause = CandidateError::PartialKeyMatch { field: "transport_key", index: 3 };
    assert_eq!(
        replace_leaver_by_foreign_keys(true),
        Err(AdmissionError::InvalidMember { index: 3, cause }.into())
    );
}

#[test]
fn control_roster_with_a_new_transport_key_does_not_crash_the_leaver() {
    assert_eq!(replace_leaver_by_foreign_keys(false), Ok(()));
}

/// Seats a copy of the transport key of a pending joiner, which it returns. No sealed state knows that, so the roster is valid.
fn seat_partial_copy() -> (Simulation, usize) {
    let mut simulation = create_simulation(EPOCH_LENGTH);
    let joiner = start_joiner(&mut simulation);
    // The checker identifies members by transport key, and the listed one never runs.
    simulation.nodes[joiner].role = Role::Dishonest(Behavior::Silent);
    let identity = create_foreign_identity(&simulation, Some(&simulation.nodes[joiner]));
    assert_eq!(submit_replacement(&mut simulation, 1, LEAVER, &identity), Ok(()));
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_committee(2).unwrap().get_members()[LEAVER].vote_key, identity.vote_key);
    (simulation, joiner)
}

/// Expected to fail: "A copied key bars a joiner" in docs/known-issues.md.
#[test]
#[should_panic(expected = "the joiner is barred")]
fn joiner_replaces_the_absent_member_that_has_copied_its_key() {
    let (mut simulation, joiner) = seat_partial_copy();
    let identity = simulation.nodes[joiner].identity.clone();
    submit_replacement(&mut simulation, 3, LEAVER, &identity).expect("the joiner is barred");
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_committee(3).unwrap().get_members()[LEAVER].vote_key, identity.vote_key);
    assert!(simulation.nodes[joiner].get_status().unwrap().has_share);
}

#[test]
fn pending_joiner_does_not_take_an_identity_with_its_transport_key_for_its_own() {
    let (simulation, joiner) = seat_partial_copy();
    let status = simulation.nodes[joiner].get_status().unwrap();
    assert_eq!((status.state, status.epoch, status.member_index), (State::Joining, 2, None));
}

/// Member 2 is unreachable from before the genesis until the leaver has retired. Nobody is dishonest.
fn reconnect_member_that_missed_the_genesis(copies_anchor: bool) {
    const ABSENT: usize = 2;
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    filter_messages(&mut simulation, |envelope| ![envelope.sender, envelope.recipient].contains(&ABSENT));
    stop_chain_at(&mut simulation, 2);
    let joiner = start_joiner(&mut simulation);
    replace_member(&mut simulation, 1, LEAVER, joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 8);
    assert_eq!(simulation.nodes[LEAVER].get_status().unwrap().state, State::Retired);
    [LEAVER, CRASHED, ABSENT].into_iter().for_each(|index| simulation.crash_node(index));
    if copies_anchor {
        simulation.nodes[ABSENT].anchor = simulation.nodes[joiner].anchor.clone();
    }
    simulation.start_node(ABSENT);
    let has_progressed = wait_for_progress(&mut simulation);
    let state = simulation.nodes[ABSENT].get_status().unwrap().state;
    assert!(has_progressed, "P7: q correct members finalized nothing in {TIMEOUT:?}; member 2 is {state:?}");
}

#[test]
fn member_that_missed_the_genesis_recovers_after_a_handoff() {
    reconnect_member_that_missed_the_genesis(false);
}

#[test]
fn control_member_that_missed_the_genesis_recovers_with_a_copied_anchor() {
    reconnect_member_that_missed_the_genesis(true);
}

/// A power loss between storing the genesis seal and storing the anchor, and one corrupt file.
#[test]
fn member_without_an_anchor_fetches_a_corrupt_genesis_log_again() {
    const RESTARTED: usize = 2;
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    simulation.parameters.max_backlog = 0;
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.nodes[RESTARTED].anchor.is_some()));
    simulation.crash_node(RESTARTED);
    simulation.nodes[RESTARTED].anchor = None;
    simulation.corrupt_blob(RESTARTED, "log-0");
    stop_chain_at(&mut simulation, 2);
    simulation.crash_node(CRASHED);
    simulation.start_node(RESTARTED);
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}
