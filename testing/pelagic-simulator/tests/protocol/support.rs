//! Fixtures for the directed tests.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_crypto::bls::{UncheckedSignature, sign_message};
use pelagic_crypto::threshold::aggregate_signatures;
use pelagic_dishonest::Behavior;
use pelagic_protocol::types::message::{AgreementMessage, Message, Subject};
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Vote, build_bitmap};
use pelagic_protocol::{Block, Bytes, Hash, State};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

/// In virtual time.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// The last height of epoch 0 under [`Parameters::new_fault_free`].
pub const HANDOFF_HEIGHT: u64 = 12;

pub type Traffic = Rc<RefCell<Vec<(Envelope, Message)>>>;

/// Records every well-formed message, and drops those that `is_delivered` refuses.
pub fn record_traffic(
    simulation: &mut Simulation,
    is_delivered: impl Fn(&Message) -> bool + 'static,
) -> Traffic {
    let traffic = Traffic::default();
    let recorded = traffic.clone();
    simulation.set_message_filter(move |envelope| {
        let Ok(message) = Message::decode(&envelope.payload) else { return true };
        let result = is_delivered(&message);
        recorded.borrow_mut().push((envelope.clone(), message));
        result
    });
    traffic
}

#[track_caller]
pub fn wait_until(simulation: &mut Simulation, condition: impl FnMut(&Simulation) -> bool) {
    assert!(simulation.run_until(TIMEOUT, condition), "the condition does not hold after {TIMEOUT:?}");
}

#[track_caller]
pub fn wait_for_height(simulation: &mut Simulation, height: u64) {
    wait_until(simulation, |simulation| simulation.get_final_height() >= Some(height));
}

/// Runs the chain until exactly `height` is final, then stops block production and lets every node catch up.
pub fn stop_chain_at(simulation: &mut Simulation, height: u64) {
    simulation.parameters.max_backlog = 1;
    wait_until(simulation, |simulation| simulation.get_certified_hash(height).is_some());
    simulation.parameters.max_backlog = 0;
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(simulation.get_final_height(), Some(height));
}

/// Returns four validators that have finished genesis, with no block produced.
pub fn create_idle_cluster() -> Simulation {
    let mut simulation = Simulation::new(Parameters { max_backlog: 0, ..Parameters::new_fault_free(1) });
    wait_until(&mut simulation, |simulation| {
        simulation
            .nodes
            .iter()
            .all(|node| node.get_status().is_some_and(|status| status.state == State::Active))
    });
    simulation
}

/// Lets a test send in the name of node `index`, which is running, without the checker treating it as honest.
pub fn mark_dishonest(simulation: &mut Simulation, index: usize) {
    assert!(simulation.nodes[index].is_running());
    simulation.nodes[index].role = Role::Dishonest(Behavior::Replays);
}

pub fn create_block(height: u64, round: u64, hash_byte: u8, parent_hash: Hash) -> Block {
    Block { height, round, block_hash: Bytes([hash_byte; 32]), parent_hash }
}

/// Returns the quorum of all genesis members on `statement`.
pub fn create_quorum(simulation: &Simulation, statement: Statement) -> QuorumCertificate {
    let (message, size) =
        (statement.hash_to_curve(&simulation.genesis.hash), simulation.genesis.committee.get_size());
    let signatures =
        simulation.nodes.iter().take(size.into()).map(|node| sign_message(&node.keys.vote_key, &message));
    let points: Vec<UncheckedSignature> = signatures
        .map(|signature| UncheckedSignature::from_uncompressed(&signature.to_uncompressed()).unwrap())
        .collect();
    let signature = Bytes(aggregate_signatures(&points).unwrap().to_bytes());
    QuorumCertificate { statement, bitmap: build_bitmap(size, 0..size), signature }
}

/// Submits `block` to every running node.
pub fn submit_to_all(simulation: &mut Simulation, block: Block) {
    for index in 0..simulation.nodes.len() {
        if simulation.nodes[index].is_running() {
            simulation.submit_block(index, block).unwrap();
        }
    }
}

pub fn get_agreement(message: &Message) -> Option<&AgreementMessage> {
    if let Message::Agreement(message) = message { Some(message) } else { None }
}

pub fn get_subject(message: &Message) -> Option<&Subject> {
    if let AgreementMessage::Signature { subject, .. } = get_agreement(message)? {
        Some(subject)
    } else {
        None
    }
}

pub fn get_vote(message: &Message) -> Option<Vote> {
    if let Subject::Statement(Statement::Vote(vote)) = get_subject(message)? { Some(*vote) } else { None }
}
