//! The first height of an epoch whose predecessor carries over while exactly `q` validators are running.

use std::time::Duration;

use pelagic_crypto::bls::sign_message;
use pelagic_protocol::entry::Entry;
use pelagic_protocol::message::Message;
use pelagic_protocol::object::{ObjectId, compute_entry_hash};
use pelagic_protocol::statement::{Multisignature, Slot, Statement, Value};
use pelagic_protocol::{Block, Bytes, Lane};
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::support::{
    HANDOFF_HEIGHT, create_block, list_collectors, record_traffic, stop_chain_at, wait_for_height, wait_until,
};

/// A CarryOver is due once this height is final.
const DEADLINE_HEIGHT: u64 = HANDOFF_HEIGHT - 2;
/// The shortest duration of a view.
const VIEW_DURATION: Duration = Duration::from_millis(600);

fn find_entry_vote_view(message: &Message) -> Option<u32> {
    match message {
        Message::Signed { statement: Statement::Vote { slot: Slot::Entry { .. }, view, .. }, .. } => {
            Some(*view)
        }
        _ => None,
    }
}

fn submit_height(simulation: &mut Simulation, height: u64) -> Block {
    let block =
        create_block(height, 100 + height, height as u8, simulation.get_certified_hash(height - 1).unwrap());
    for index in list_collectors(simulation) {
        if simulation.nodes[index].is_running() {
            simulation.submit_block(index, block).unwrap();
        }
    }
    block
}

/// Finalizes the heights up to `last_height` one at a time, and returns how long that took.
fn finalize_heights(simulation: &mut Simulation, last_height: u64) -> Duration {
    let started_at = simulation.now;
    for height in simulation.get_final_height().unwrap() + 1..=last_height {
        submit_height(simulation, height);
        wait_for_height(simulation, height);
    }
    simulation.now - started_at
}

/// Returns 3 running validators of 4, one height below the deadline, whose votes for an Open in `view` were lost.
fn create_undecided_open(view: u32) -> Simulation {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 2);
    // TCP does not reorder the messages of a connection.
    simulation.parameters.max_latency = Duration::ZERO;
    let crashed = list_collectors(&simulation)[3];
    simulation.crash_node(crashed);
    let traffic = record_traffic(&mut simulation, |message| find_entry_vote_view(message).is_none());
    finalize_heights(&mut simulation, DEADLINE_HEIGHT - 1);
    wait_until(&mut simulation, |_| {
        traffic.borrow().iter().any(|(_, message)| find_entry_vote_view(message) == Some(view))
    });
    record_traffic(&mut simulation, move |message| {
        find_entry_vote_view(message).is_none_or(|voted| voted > view)
    });
    simulation
}

#[test]
fn votes_for_an_expired_entry_do_not_wait_for_the_view_timer() {
    for view in 0..3 {
        let mut simulation = create_undecided_open(view);
        let latency = finalize_heights(&mut simulation, HANDOFF_HEIGHT + 1);
        assert!(latency < VIEW_DURATION / 2, "view {view}: latency is {latency:?}");
    }
}

#[test]
fn carry_over_does_not_inherit_the_view_backoff() {
    let mut simulation = create_undecided_open(2);
    // The leader of view 2 neither proposes nor announces the deadlock.
    record_traffic(&mut simulation, |message| match message {
        Message::Signed { statement: Statement::Timeout { .. }, is_retry, .. } => *is_retry,
        _ => find_entry_vote_view(message).is_none_or(|view| view > 2),
    });
    let latency = finalize_heights(&mut simulation, HANDOFF_HEIGHT + 1);
    assert!(latency < VIEW_DURATION * 2, "latency is {latency:?}");
}

#[test]
fn collector_keeps_votes_that_precede_the_seal() {
    let mut simulation = create_undecided_open(0);
    record_traffic(&mut simulation, |message| find_entry_vote_view(message).is_none());
    finalize_heights(&mut simulation, HANDOFF_HEIGHT);
    let block = submit_height(&mut simulation, HANDOFF_HEIGHT + 1);
    let slot = Slot::from_block(&block, &simulation.genesis.schedule);
    let vote = Statement::Vote { slot, view: 0, value: Value::from_block(&block) };
    let running = list_collectors(&simulation);
    for &sender in &running[1..3] {
        let signature = sign_message(
            &simulation.nodes[sender].keys.vote_key,
            &vote.hash_to_curve(&simulation.genesis.hash),
        );
        let message = Message::Signed {
            statement: vote,
            signature: Bytes(signature.to_uncompressed()),
            is_retry: false,
        };
        let payload = message.encode().into();
        simulation.inject_message(Envelope {
            sender,
            recipient: running[0],
            lane: Lane::Certification,
            payload,
        });
    }
    record_traffic(&mut simulation, |message| {
        !matches!(
            message,
            Message::Signed { statement: Statement::Vote { slot: Slot::Block { .. }, .. }, .. }
        )
    });
    wait_for_height(&mut simulation, HANDOFF_HEIGHT + 1);
}

#[test]
fn restarted_member_learns_the_view_and_proposal_from_the_collectors() {
    let mut simulation = create_undecided_open(0);
    let member = list_collectors(&simulation)[2];
    // `member` helps to end view 0, but never hears of view 1.
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Aggregate(Multisignature { statement: Statement::Timeout { .. }, .. })
        | Message::Signed { statement: Statement::Timeout { .. }, is_retry: true, .. } => {
            envelope.recipient != member
        }
        message => find_entry_vote_view(&message) != Some(0),
    });
    finalize_heights(&mut simulation, HANDOFF_HEIGHT);
    simulation.advance_time(VIEW_DURATION);
    simulation.crash_node(member);
    record_traffic(&mut simulation, |message| find_entry_vote_view(message) != Some(0));
    simulation.start_node(member);
    let latency = finalize_heights(&mut simulation, HANDOFF_HEIGHT + 1);
    assert!(latency < VIEW_DURATION / 2, "latency is {latency:?}");
}

#[test]
fn carry_over_replaces_the_proposal_that_a_restarted_leader_has_forgotten() {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 2);
    let collectors = list_collectors(&simulation);
    let (leader, voter) = (collectors[0], collectors[1]);
    // View 0 does not end, and the test sends the leader's proposals from before and after its restart.
    let traffic = record_traffic(&mut simulation, |message| {
        !matches!(
            message,
            Message::Proposal { .. }
                | Message::Signed { statement: Statement::Timeout { .. } | Statement::Demotion { .. }, .. }
        )
    });
    let send_to_voter = |simulation: &mut Simulation, message: Message| {
        let (lane, payload) = (message.get_lane(), message.encode().into());
        simulation.inject_message(Envelope { sender: leader, recipient: voter, lane, payload });
        simulation.advance_time(Duration::from_millis(20));
    };
    let slot = Slot::Entry { log: 1, index: 0 };
    let build_proposal =
        |hash| Message::Proposal { slot, view: 0, value: Value::from_entry(hash), support: None };
    send_to_voter(&mut simulation, build_proposal(Bytes([1; 32])));
    finalize_heights(&mut simulation, DEADLINE_HEIGHT);
    let encoded = borsh::to_vec(&Entry::CarryOver).unwrap();
    let hash = compute_entry_hash(&encoded);
    send_to_voter(&mut simulation, build_proposal(hash));
    // Another entry cannot replace the CarryOver.
    send_to_voter(&mut simulation, build_proposal(Bytes([2; 32])));
    send_to_voter(&mut simulation, Message::Object { id: ObjectId::Entry(hash), encoded });
    let expected = Statement::Vote { slot, view: 0, value: Value::from_entry(hash) };
    assert!(traffic.borrow().iter().any(|(envelope, message)| {
        envelope.sender == voter
            && matches!(message, Message::Signed { statement, .. } if *statement == expected)
    }));
}
