//! S3: a dishonest proposer offers a locked member another value. The checker asserts S3.

use std::time::Duration;

use pelagic_crypto::bls::sign_message;
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::message::{AgreementMessage, Message, Outcome, Subject};
use pelagic_protocol::types::statement::{
    Claim, QuorumCertificate, Statement, Ticket, Value, Vote, build_bitmap,
};
use pelagic_protocol::{Block, Bytes};
use pelagic_simulator::Simulation;

use crate::partition::build_hidden_quorum;
use crate::support::{DISHONEST, create_simulation, filter_messages, mark_dishonest, send_dishonest_message};

const HEIGHT: u64 = 3;
const LOCKED: usize = 2;

/// Returns the quorum of all members but [`LOCKED`] on `statement`.
fn create_quorum(simulation: &Simulation, statement: Statement) -> Outcome {
    let (message, signers) = (statement.hash_to_curve(&simulation.genesis.hash), [0, 1, 3]);
    let points = signers.map(|index: u16| {
        let signature = sign_message(&simulation.nodes[usize::from(index)].keys.vote_key, &message);
        G1Affine::from_uncompressed_unchecked(&signature.to_uncompressed()).unwrap()
    });
    let signature = Bytes(G1Projective::sum_affine_vartime(&points.each_ref()).to_affine().to_compressed());
    Outcome::Quorum(QuorumCertificate { statement, bitmap: build_bitmap(4, signers), signature })
}

fn create_ticket(simulation: &Simulation, index: usize, instance: InstanceId, view: View) -> Ticket {
    let (genesis, key) = (&simulation.genesis, &simulation.nodes[index].keys.vote_key);
    let committee_root = genesis.committee.get_root();
    let claim = Claim::Proposer { committee_root, position: instance.get_position(), view };
    Ticket(Bytes(sign_message(key, &claim.hash_to_curve(&genesis.hash)).to_bytes()))
}

/// Returns whether member [`LOCKED`] votes for a proposal that has only a timeout quorum.
fn propose_with_timeout_quorum(is_locked: bool) -> bool {
    let mut simulation = create_simulation(400);
    mark_dishonest(&mut simulation);
    let inbox = filter_messages(&mut simulation, |_| false);
    let parent_hash = simulation.get_certified_hash(HEIGHT - 1).unwrap();
    let [first, second] =
        [1, 2].map(|byte| Block { height: HEIGHT, round: 100, block_hash: Bytes([byte; 32]), parent_hash });
    for index in [1, LOCKED] {
        simulation.submit_block(index, first).unwrap();
    }
    simulation.advance_time(Duration::from_secs(3));
    if is_locked {
        let quorum = build_hidden_quorum(&simulation, &inbox, &first);
        send_dishonest_message(&mut simulation, LOCKED, Outcome::from(&quorum));
        simulation.advance_time(Duration::from_millis(100));
    }

    // The proposer wins the election of `view`, which is not optimistic (V6).
    let instance = InstanceId::Block { height: Height(HEIGHT), parent: parent_hash };
    let compute_priority =
        |index, view| create_ticket(&simulation, index, instance, View(view)).compute_priority();
    let view =
        (2..).find(|view| compute_priority(DISHONEST, *view) < compute_priority(LOCKED, *view)).unwrap();
    let value = Value::from_block(&second);
    let timeouts = create_quorum(&simulation, Statement::Timeout { instance, view: View(view - 1), value });
    let (view, outcomes) = (View(view), vec![timeouts]);
    let ticket = create_ticket(&simulation, DISHONEST, instance, view);
    let proposal = AgreementMessage::Proposal { instance, view, ticket, value: Some(value), outcomes };
    send_dishonest_message(&mut simulation, LOCKED, proposal);
    simulation.advance_time(Duration::from_secs(3));

    let vote = Subject::Statement(Statement::Vote(Vote { instance, view, value }));
    inbox.take().into_iter().any(|(sender, message)| {
        sender == LOCKED
            && matches!(message, Message::Agreement(message)
                if matches!(&*message, AgreementMessage::Signature { subject, .. } if *subject == vote))
    })
}

#[test]
fn locked_member_ignores_a_proposal_with_only_a_timeout_quorum() {
    assert!(!propose_with_timeout_quorum(true));
}

#[test]
fn control_member_without_a_lock_votes_for_that_proposal() {
    assert!(propose_with_timeout_quorum(false));
}
