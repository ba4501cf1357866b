//! Recovery, history and erasure while members leave and join.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, compute_receipt_digest};
use pelagic_crypto::bls::{HashedMessage, sign_message};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_dishonest::Behavior;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::message::{
    AgreementMessage, Announcement, MemberSignature, Message, Outcome, PeerStatus, Request, Subject,
};
use pelagic_protocol::types::report::Step;
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Value, Vote, build_bitmap};
use pelagic_protocol::{Block, Bytes, Committee, Genesis, Lane, State};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

use crate::coalition::{ACTIVATE_POSITION, OPEN_POSITION, TIMEOUT};

const EPOCH_LENGTH: u64 = 24;
/// The node index of the dishonest member, in the tests that have one.
const DISHONEST: usize = 0;

/// Messages with their senders.
type Traffic = Rc<RefCell<Vec<(usize, Message)>>>;

/// Returns four members at final height 2.
fn create_simulation() -> Simulation {
    let parameters =
        Parameters { epoch_length: EPOCH_LENGTH, round_interval_ms: 2000, ..Parameters::new_fault_free(1) };
    let mut simulation = Simulation::new(parameters);
    stop_chain_at(&mut simulation, 2);
    simulation
}

/// Runs the chain until exactly `height` is final.
#[track_caller]
fn stop_chain_at(simulation: &mut Simulation, height: u64) {
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_certified_hash(height).is_some()));
    simulation.parameters.max_backlog = 0;
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(simulation.get_final_height(), Some(height));
}

/// Like [`stop_chain_at`], but the idle time starts only once a member has the seal of each ended epoch. A leaver sends its
/// tally until then (M6), and an absent proposer delays a seal by a turn (G1).
#[track_caller]
fn stop_chain_after_seals(simulation: &mut Simulation, height: u64) {
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_certified_hash(height).is_some()));
    simulation.parameters.max_backlog = 0;
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let mut statuses = simulation.nodes.iter().filter_map(|node| node.get_status());
        statuses.any(|status| status.final_height == Some(height) && status.unsealed_segment_count == 0)
    }));
    stop_chain_at(simulation, height);
}

/// Starts a joiner, and submits the roster of `epoch` in which it replaces node `leaver`. Returns the joiner's index.
fn replace_member(simulation: &mut Simulation, epoch: u64, leaver: usize) -> usize {
    let joiner = simulation.add_joiner();
    simulation.advance_time(Duration::from_secs(10));
    let members = simulation.list_members(simulation.get_committee(epoch - 1).unwrap());
    let get_identity =
        |&index: &usize| simulation.nodes[if index == leaver { joiner } else { index }].identity.clone();
    let roster = Arc::new(Committee::new(members.iter().map(get_identity).collect()).unwrap());
    for index in members.into_iter().chain([joiner]) {
        if simulation.nodes[index].get_status().is_some_and(|status| status.sealed_epoch == Some(epoch - 1)) {
            simulation.submit_roster(index, epoch, roster.clone()).unwrap();
        }
    }
    joiner
}

/// Stops node `leaver`, as `docs/operations.md` prescribes once it has retired.
#[track_caller]
fn stop_retired_leaver(simulation: &mut Simulation, leaver: usize) {
    assert_eq!(simulation.nodes[leaver].get_status().unwrap().state, State::Retired);
    simulation.crash_node(leaver);
}

/// Nobody is dishonest. Member 2 misses the handoff, the leaver retires, and the power fails. Member 0 stays down.
fn restart_committee_after_handoff(lost_heights: &[u64]) {
    let mut simulation = create_simulation();
    let joiner = replace_member(&mut simulation, 1, 3);
    simulation.crash_node(2);
    stop_chain_after_seals(&mut simulation, EPOCH_LENGTH + 1);
    stop_retired_leaver(&mut simulation, 3);
    [0, 1, joiner].into_iter().for_each(|index| simulation.crash_node_with_loss(index, lost_heights));
    [1, 2, joiner].into_iter().for_each(|index| simulation.start_node(index));
    simulation.parameters.max_backlog = 1;
    let has_progressed =
        simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH + 1));
    let states = [1, 2, joiner].map(|index| simulation.nodes[index].get_status().unwrap().state);
    assert!(
        has_progressed,
        "liveness: q correct members finalized nothing in {TIMEOUT:?}; states are {states:?}"
    );
}

#[test]
fn member_that_missed_the_seal_recovers_after_the_leaver_has_stopped() {
    restart_committee_after_handoff(&[EPOCH_LENGTH + 1]);
}

#[test]
fn control_member_that_missed_the_seal_recovers_if_the_unsynced_receipt_survives() {
    restart_committee_after_handoff(&[]);
}

/// Delivers the messages for which `is_delivered` holds. Returns those that were sent to or by [`DISHONEST`].
fn filter_messages(simulation: &mut Simulation, is_delivered: fn(&Envelope, &Message) -> bool) -> Traffic {
    let traffic = Traffic::default();
    let recorded = traffic.clone();
    simulation.set_message_filter(move |envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        let result = is_delivered(envelope, &message);
        if [envelope.sender, envelope.recipient].contains(&DISHONEST) {
            recorded.borrow_mut().push((envelope.sender, message));
        }
        result
    });
    traffic
}

fn send_dishonest_message(simulation: &mut Simulation, recipient: usize, message: impl Into<Message>) {
    let message: Message = message.into();
    let (lane, payload) = (message.get_lane().unwrap_or(Lane::Background), message.encode().into());
    simulation.inject_message(Envelope { sender: DISHONEST, recipient, lane, payload });
}

/// Returns an answer to the poll `nonce` that reports no certificate and no log entry of epoch 0.
fn create_empty_status(nonce: Bytes<16>) -> Message {
    Message::Status(Box::new(PeerStatus::new(nonce, OPEN_POSITION)))
}

fn get_signature(message: &Message) -> Option<(&Subject, Bytes<96>)> {
    let Message::Agreement(message) = message else { return None };
    let AgreementMessage::Signature { subject, signature, .. } = &**message else { return None };
    Some((subject, signature.point))
}

fn get_outcome(message: &Message) -> Option<&Outcome> {
    let Message::Agreement(message) = message else { return None };
    if let AgreementMessage::Outcome { outcome, .. } = &**message { Some(outcome) } else { None }
}

/// Returns whether `message` has the decision that seals the log of epoch 0, or a commit toward it.
fn is_seal(message: &Message) -> bool {
    let statement = match (get_signature(message), get_outcome(message)) {
        (Some((Subject::Statement(statement), _)), _) => statement,
        (_, Some(Outcome::Quorum(quorum))) => &quorum.statement,
        _ => {
            return matches!(
                message,
                Message::Response { request: Request::Decision(ACTIVATE_POSITION), .. }
            );
        }
    };
    matches!(statement, Statement::Commit(vote) if vote.instance == InstanceId::Entry(ACTIVATE_POSITION))
}

/// Returns whether `message` can have a receipt, or a partial signature toward one.
fn can_have_receipt(message: &Message) -> bool {
    matches!(message, Message::Status(_) | Message::Response { .. })
        || matches!(get_signature(message), Some((Subject::Receipt { .. }, _)))
        || matches!(get_outcome(message), Some(Outcome::Certificate(certificate)) if certificate.0.receipt.is_some())
}

/// Separates the members 2 and 3 from the other nodes.
fn is_within_partition(envelope: &Envelope, _: &Message) -> bool {
    [2, 3].contains(&envelope.sender) == [2, 3].contains(&envelope.recipient)
}

/// Returns the vote quorum for `block` in view 0, from the votes of members 2 and 3 in `traffic` and a dishonest one.
fn build_hidden_quorum(simulation: &Simulation, traffic: &Traffic, block: &Block) -> QuorumCertificate {
    let instance = InstanceId::Block { height: Height(block.height), parent: block.parent_hash };
    let statement = Statement::Vote(Vote { instance, view: View(0), value: Value::from_block(block) });
    let message = statement.hash_to_curve(&simulation.genesis.hash);
    let own_vote = sign_message(&simulation.nodes[DISHONEST].keys.vote_key, &message);
    let mut votes = BTreeMap::from([(DISHONEST, own_vote.to_uncompressed())]);
    for (sender, message) in traffic.borrow().iter() {
        let vote = get_signature(message).filter(|(subject, _)| **subject == Subject::Statement(statement));
        votes.extend(vote.map(|(_, point)| (*sender, point.0)));
    }
    let points =
        [DISHONEST, 2, 3].map(|index| G1Affine::from_uncompressed_unchecked(&votes[&index]).unwrap());
    let signature = Bytes(G1Projective::sum_affine_vartime(&points.each_ref()).to_affine().to_compressed());
    QuorumCertificate { statement, bitmap: build_bitmap(4, [DISHONEST as u16, 2, 3]), signature }
}

/// Returns the signature with `share` on `subject`, if that is a certificate or receipt of epoch 0.
fn sign_subject(genesis: &Genesis, share: &SecretScalar, subject: &Subject) -> Option<AgreementMessage> {
    let digest = match subject {
        Subject::Statement(_) => return None,
        Subject::Certificate { quorum, sharing } => quorum
            .build_certificate_body(genesis, &genesis.committee, *sharing)?
            .compute_digest(&genesis.chain_id),
        Subject::Receipt { certificate, .. } => {
            compute_receipt_digest(&certificate.0.body.compute_digest(&genesis.chain_id))
        }
    };
    let point = Bytes(sign_message(share, &HashedMessage::hash(&digest)).to_uncompressed());
    let signature = MemberSignature { point, share_key: None };
    Some(AgreementMessage::Signature {
        subject: subject.clone(),
        signature,
        outcomes: Vec::new(),
        sources: Vec::new(),
        is_retry: false,
    })
}

/// Member 0 is dishonest. Member 2 is correct, loses no write, and restarts once. The checker asserts P1.
fn fork_handoff_height(sends_later_certificate: bool) {
    let mut simulation = create_simulation();
    replace_member(&mut simulation, 1, 3);
    simulation.nodes[DISHONEST].role = Role::Dishonest(Behavior::Silent);
    let secrets = simulation.nodes[DISHONEST].get_store().read_secrets().unwrap();
    let (_, share) = secrets.iter().find(|(name, _)| name.starts_with("share-")).unwrap();
    let share = SecretScalar::from_bytes(share[..].try_into().unwrap()).unwrap();

    // Members 2 and 3 miss the seal. Member 3 also misses the last two heights, and member 2 their receipts.
    filter_messages(&mut simulation, |envelope, message| {
        !([2, 3].contains(&envelope.recipient) && is_seal(message))
    });
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 2);
    let traffic = filter_messages(&mut simulation, |envelope, message| {
        envelope.recipient != 3
            && !(envelope.recipient == 2 && (is_seal(message) || can_have_receipt(message)))
    });
    stop_chain_at(&mut simulation, EPOCH_LENGTH - 1);

    // As a standing collector, the dishonest member gets every vote.
    let announcement = Announcement { step: Step::Vote, lease_ms: 3000, lead: None };
    for recipient in [2, 3] {
        send_dishonest_message(&mut simulation, recipient, Message::Announcement(announcement.clone()));
    }
    simulation.advance_time(simulation.parameters.max_latency * 2);

    // The handoff height forks. Members 2 and 3 vote for `loser` in view 0, and 0, 1 and 2 finalize `winner` in view 1.
    let parent = simulation.nodes[DISHONEST].read_certificate(EPOCH_LENGTH - 1).unwrap();
    let [winner, loser] = [1, 2].map(|hash_byte| Block {
        height: EPOCH_LENGTH,
        round: parent.body.round + 1,
        block_hash: Bytes([hash_byte; 32]),
        parent_hash: Bytes(parent.body.block_hash),
    });
    for index in 0..4 {
        let blocks = if index < 2 { [winner, loser] } else { [loser, winner] };
        blocks.into_iter().for_each(|block| _ = simulation.submit_block(index, block).unwrap());
    }
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(simulation.get_final_height(), Some(EPOCH_LENGTH));
    assert_eq!(simulation.get_certified_hash(EPOCH_LENGTH), Some(winner.block_hash));
    let hidden_quorum = build_hidden_quorum(&simulation, &traffic, &loser);

    // The others reach epoch 2, while members 2 and 3 hear only the dishonest one.
    let traffic = filter_messages(&mut simulation, |envelope, _| ![2, 3].contains(&envelope.recipient));
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    replace_member(&mut simulation, 2, 2);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);

    let answer_messages = |simulation: &mut Simulation, traffic: &Traffic| {
        for _ in 0..3000 {
            simulation.advance_time(Duration::from_millis(10));
            for (sender, message) in traffic.take().into_iter().filter(|(sender, _)| [2, 3].contains(sender))
            {
                let answer = match message {
                    Message::Poll { nonce } => Some(create_empty_status(nonce)),
                    Message::Request(request @ Request::History { from_height, .. }) => (from_height.0
                        == parent.body.height)
                        .then(|| Message::Response { request, payload: parent.encode() }),
                    _ => get_signature(&message)
                        .and_then(|(subject, _)| sign_subject(&simulation.genesis, &share, subject))
                        .map(Message::from),
                };
                answer.into_iter().for_each(|answer| send_dishonest_message(simulation, sender, answer));
            }
        }
    };

    // Member 2 skips to epoch 2 in memory, backfills only `parent`, and compacts its journal as blocks arrive.
    let later = simulation.nodes[DISHONEST].read_certificate(2 * EPOCH_LENGTH + 2).unwrap();
    if sends_later_certificate {
        send_dishonest_message(&mut simulation, 2, Outcome::from(&later));
    }
    answer_messages(&mut simulation, &traffic);
    let Value { hash, round, parent: parent_hash } = Value::from_body(&later.body);
    let mut tip = Block { height: later.body.height, round, block_hash: hash, parent_hash };
    for _ in 0..2400 {
        let block_hash = Bytes(compute_sha256(&tip.block_hash.0));
        tip = Block { height: tip.height + 1, round: tip.round + 1, block_hash, parent_hash: tip.block_hash };
        simulation.submit_block(2, tip).unwrap();
    }
    answer_messages(&mut simulation, &traffic);

    // It restarts, recovers with the answers of members 0 and 3, and receives the quorum of view 0.
    simulation.crash_node_with_loss(2, &[]);
    let traffic = filter_messages(&mut simulation, is_within_partition);
    simulation.start_node(2);
    // This only keeps member 2 from publishing a stale height, at which the checker would stop with P5.
    send_dishonest_message(&mut simulation, 2, Outcome::from(&Certificate { receipt: None, ..later }));
    answer_messages(&mut simulation, &traffic);
    for recipient in [2, 3] {
        send_dishonest_message(&mut simulation, recipient, Outcome::from(&hidden_quorum));
    }
    answer_messages(&mut simulation, &traffic);
    for certificate in simulation.nodes.iter().filter_map(|node| node.read_certificate(EPOCH_LENGTH)) {
        assert_eq!(
            Bytes(certificate.body.block_hash),
            winner.block_hash,
            "P1: two final certificates at the handoff height"
        );
    }
}

#[test]
fn member_that_skipped_an_epoch_in_memory_signs_no_second_block_after_a_restart() {
    fork_handoff_height(true);
}

#[test]
fn control_member_that_skipped_nothing_signs_no_second_block_after_a_restart() {
    fork_handoff_height(false);
}

/// Member 2 recovers with the answers of the dishonest member 0 and of the leaver 3, which has not learned the seal.
/// Member 0 then sends it the seal. The checker asserts P5 at each publication.
#[test]
fn restarted_member_polls_the_next_committee_before_it_serves_the_handoff_height() {
    let mut simulation = create_simulation();
    replace_member(&mut simulation, 1, 3);
    simulation.crash_node(2);
    simulation.nodes[DISHONEST].role = Role::Dishonest(Behavior::Silent);
    let traffic =
        filter_messages(&mut simulation, |envelope, message| envelope.recipient != 3 || !is_seal(message));
    stop_chain_at(&mut simulation, EPOCH_LENGTH);
    let mut messages = traffic.take().into_iter().map(|(_, message)| message);
    let seal = messages.find(|message| is_seal(message) && get_outcome(message).is_some()).unwrap();

    let traffic = filter_messages(&mut simulation, is_within_partition);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 8);
    simulation.start_node(2);
    for _ in 0..6000 {
        simulation.advance_time(Duration::from_millis(10));
        for (sender, message) in traffic.take() {
            if let (2, Message::Poll { nonce }) = (sender, message) {
                send_dishonest_message(&mut simulation, 2, create_empty_status(nonce));
            }
        }
    }
    assert_eq!(simulation.nodes[2].get_published_height(), None);
    send_dishonest_message(&mut simulation, 2, seal);
    simulation.advance_time(Duration::from_secs(30));
    simulation.set_message_filter(|_| true);
    simulation.advance_time(Duration::from_secs(30));
    assert_eq!(simulation.nodes[2].get_published_height(), Some(EPOCH_LENGTH + 8));
}

/// Nobody is faulty. The network withholds the backfill of epoch 0, while four handoffs replace the genesis members.
/// The test also passes if the chain or a leaver's retirement waits for that backfill.
#[test]
fn final_height_stays_on_nodes_that_have_not_retired() {
    let mut simulation = create_simulation();
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    simulation.set_message_filter(|envelope| {
        !matches!(Message::decode(&envelope.payload),
            Ok(Message::Request(Request::History { from_height, .. })) if from_height.0 <= EPOCH_LENGTH)
    });
    for (epoch, leaver) in (2..).zip(0..4) {
        replace_member(&mut simulation, epoch, leaver);
        simulation.parameters.max_backlog = 1;
        let height = Some(epoch * EPOCH_LENGTH + 2);
        if !simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= height) {
            break;
        }
    }
    let nodes = simulation.nodes.iter().filter(|node| node.get_status().unwrap().state != State::Retired);
    let copy_count = nodes.filter(|node| node.has_durable_certificate(1)).count();
    assert!(
        copy_count > simulation.get_fault_bound(),
        "P4: final height 1 has {copy_count} copies on nodes that have not retired; expected at least f + 1"
    );
    simulation.parameters.max_backlog = 0;
    simulation.set_message_filter(|_| true);
    simulation.advance_time(Duration::from_secs(120));
    (0..4).for_each(|leaver| stop_retired_leaver(&mut simulation, leaver));
}

/// The joiner is down for its only epoch, whose public transcript encrypts its share to its authentication key.
#[test]
fn former_member_raises_its_floor_above_a_superseded_sharing() {
    let mut simulation = create_simulation();
    let joiner = replace_member(&mut simulation, 1, 3);
    simulation.crash_node(joiner);
    stop_chain_at(&mut simulation, EPOCH_LENGTH + 2);
    replace_member(&mut simulation, 2, joiner);
    stop_chain_at(&mut simulation, 2 * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("handoffs"), 2);
    simulation.start_node(joiner);
    stop_chain_at(&mut simulation, 3 * EPOCH_LENGTH + 2);
    let node = &simulation.nodes[joiner];
    let names: Vec<String> =
        node.get_store().read_secrets().unwrap().into_iter().map(|(name, _)| name).collect();
    assert!(
        names == ["floor-000000000003-0000"],
        "S10: the former member is {:?} and keeps {names:?}",
        node.get_status().unwrap().state
    );
}
