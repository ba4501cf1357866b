//! Power losses at the points where a signature or a receipt could be forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_dishonest::{Behavior, MessageClass};
use pelagic_protocol::types::identifiers::{Height, InstanceId, Position, View};
use pelagic_protocol::types::message::{AgreementMessage, MemberSignature, Message, Outcome, Subject};
use pelagic_protocol::types::statement::{Statement, Value};
use pelagic_protocol::{Hash, Lane, State};
use pelagic_simulator::{Envelope, Parameters, Placement, Plan, Role, Simulation, Step};

use crate::support::{
    HANDOFF_HEIGHT, Traffic, create_block, create_idle_cluster, create_quorum, get_agreement, get_vote,
    record_traffic, stop_chain_at, wait_for_height, wait_until,
};

/// Returns the first partial signature of each sender on a certificate of `height`.
fn collect_partials(traffic: &Traffic, height: u64) -> BTreeMap<usize, MemberSignature> {
    let traffic = traffic.borrow();
    let partials = traffic.iter().rev().filter_map(|(envelope, message)| match get_agreement(message)? {
        AgreementMessage::Signature { subject: subject @ Subject::Certificate { .. }, signature, .. }
            if subject.get_position() == Position::Height(Height(height)) =>
        {
            Some((envelope.sender, *signature))
        }
        _ => None,
    });
    partials.collect()
}

/// Drops every partial, and cuts the power of all nodes once `signer_count` have sent one for `height`.
fn crash_after_signing(
    simulation: &mut Simulation,
    height: u64,
    signer_count: usize,
) -> BTreeMap<usize, MemberSignature> {
    let traffic = record_traffic(simulation, |message| !MessageClass::Partials.contains(message));
    wait_until(simulation, |_| collect_partials(&traffic, height).len() >= signer_count);
    (0..4).for_each(|index| simulation.crash_node(index));
    assert_eq!(simulation.get_certified_hash(height), None);
    collect_partials(&traffic, height)
}

#[test]
fn signer_refuses_another_block_after_power_loss() {
    let mut simulation = create_idle_cluster();
    let [other, signed] = [1, 2].map(|hash_byte| create_block(1, 1, hash_byte, Hash::ZERO));
    for index in 0..4 {
        simulation.submit_block(index, signed).unwrap();
    }
    let (signer, _) = crash_after_signing(&mut simulation, 1, 1).pop_first().unwrap();
    // Without partials, a timeout quorum for `other` starts view 1.
    let traffic = record_traffic(&mut simulation, |message| !MessageClass::Partials.contains(message));
    for index in 0..4 {
        simulation.start_node(index);
        simulation.submit_block(index, other).unwrap();
        simulation.submit_block(index, create_block(2, 2, 3, other.block_hash)).unwrap();
    }
    simulation.advance_time(Duration::from_secs(1));
    let instance = InstanceId::Block { height: Height(1), parent: Hash::ZERO };
    let statement = Statement::Timeout { instance, view: View(0), value: Value::from_block(&other) };
    let quorum = create_quorum(&simulation, statement);
    for recipient in 0..4 {
        let payload = Message::from(Outcome::from(&quorum)).encode().into();
        simulation.inject_message(Envelope {
            sender: (recipient + 1) % 4,
            recipient,
            lane: Lane::Certification,
            payload,
        });
    }
    simulation.advance_time(Duration::from_secs(10));
    let votes: Vec<(u32, Hash)> = (traffic.take().into_iter())
        .filter_map(|(envelope, message)| {
            get_vote(&message).filter(|vote| envelope.sender == signer && vote.value.round == 1)
        })
        .map(|vote| (vote.view.0, vote.value.hash))
        .collect();
    assert!(votes.iter().any(|(view, _)| *view > 0), "{votes:?}");
    assert!(votes.iter().all(|(_, hash)| *hash == signed.block_hash), "{votes:?}");
    simulation.set_message_filter(|_| true);
    wait_for_height(&mut simulation, 1);
    assert_eq!(simulation.get_certified_hash(1), Some(signed.block_hash));
}

#[test]
fn vote_lost_in_power_loss_is_not_cast_again_for_another_block() {
    let mut simulation = create_idle_cluster();
    let [other, voted] = [1, 2].map(|hash_byte| create_block(1, 1, hash_byte, Hash::ZERO));
    let traffic = record_traffic(&mut simulation, |message| get_vote(message).is_none());
    let take_votes = || Vec::from_iter(traffic.take().iter().filter_map(|(_, message)| get_vote(message)));
    simulation.submit_block(0, voted).unwrap();
    wait_until(&mut simulation, |_| !take_votes().is_empty());
    simulation.crash_node(0);
    simulation.start_node(0);
    simulation.submit_block(0, other).unwrap();
    simulation.advance_time(Duration::from_secs(3));
    let votes = take_votes();
    assert!(!votes.is_empty() && votes.iter().all(|vote| vote.value.hash == voted.block_hash), "{votes:?}");
}

#[test]
fn restarted_nodes_resend_identical_partials() {
    for height in [3, HANDOFF_HEIGHT] {
        let mut simulation = Simulation::new(Parameters::new_fault_free(1));
        stop_chain_at(&mut simulation, height - 1);
        simulation.parameters.max_backlog = 1;
        let expected = crash_after_signing(&mut simulation, height, 3);
        let traffic = record_traffic(&mut simulation, |_| true);
        (0..4).for_each(|index| simulation.start_node(index));
        wait_for_height(&mut simulation, height + 2);
        let mut resent = collect_partials(&traffic, height);
        // The collector's own first partial never crossed the network.
        resent.retain(|sender, _| expected.contains_key(sender));
        assert!(resent.len() >= 2, "height {height}: {resent:?}");
        for (sender, partial) in resent {
            assert_eq!(Some(&partial), expected.get(&sender), "height {height}, node {sender}");
        }
        assert!((1..=height + 2).all(|height| simulation.get_certified_hash(height).is_some()));
    }
}

#[test]
fn receipt_lost_on_every_disk_is_signed_again() {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    stop_chain_at(&mut simulation, 5);
    (0..4).for_each(|index| simulation.crash_node_with_loss(index, &[4]));
    (0..4).for_each(|index| simulation.start_node(index));
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.get_published_height() == Some(5))
    });
    assert!(simulation.nodes.iter().all(|node| node.read_certificate(4).is_some()));
}

#[test]
fn node_that_alone_holds_the_highest_certificate_serves_nothing_lower() {
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    let [wiped, absent, holder, outdated] = [0, 1, 2, 3];
    stop_chain_at(&mut simulation, 2);
    simulation.crash_node(outdated);
    stop_chain_at(&mut simulation, 4);
    assert_eq!(simulation.nodes[holder].get_published_height(), Some(4));
    simulation.crash_node_with_loss(absent, &[]);
    simulation.crash_node_with_loss(holder, &[4]);
    simulation.wipe_disk(wiped);
    [wiped, outdated, holder].into_iter().for_each(|index| simulation.start_node(index));
    simulation.advance_time(Duration::from_secs(5));
    assert_eq!(simulation.nodes[holder].get_published_height(), None);
    simulation.start_node(absent);
    wait_until(&mut simulation, |simulation| simulation.nodes[holder].get_published_height() == Some(4));
}

/// Returns seven validators at height 1, with no block pending.
fn create_stopped_chain() -> Simulation {
    let mut simulation = Simulation::new(Parameters { committee_size: 7, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 1);
    simulation
}

/// Restarts the nodes `indices`, and returns the time until all have recovered.
fn restart_nodes(simulation: &mut Simulation, indices: &[usize]) -> Duration {
    indices.iter().for_each(|index| simulation.crash_node(*index));
    indices.iter().for_each(|index| simulation.start_node(*index));
    let started_at = simulation.now;
    wait_until(simulation, |simulation| {
        indices.iter().all(|index| {
            simulation.nodes[*index].get_status().is_some_and(|status| status.state == State::Active)
        })
    });
    simulation.now - started_at
}

#[test]
fn lone_restart_reaches_a_quorum_before_the_poll_timeout() {
    let mut simulation = create_stopped_chain();
    (0..2).for_each(|index| simulation.crash_node(index));
    for index in 2..7 {
        assert!(restart_nodes(&mut simulation, &[index]) < Duration::from_millis(150));
    }
}

/// Without the anchor it cannot verify certificates, and only one of the first two replies reports the log.
#[test]
fn member_that_missed_the_genesis_serves_nothing_lower_despite_false_replies() {
    let plan = Some(Plan::new(Placement::Random, Behavior::FalseStatus, 1));
    let mut simulation = Simulation::new(Parameters { plan, ..Parameters::new_fault_free(1) });
    let get_state = |simulation: &Simulation, index: usize| Some(simulation.nodes[index].get_status()?.state);
    wait_until(&mut simulation, |simulation| {
        (0..4).all(|index| get_state(simulation, index) == Some(State::Genesis))
    });
    simulation.execute_steps(&[Step::CrashVictims]);
    stop_chain_at(&mut simulation, 4);
    let victim = simulation.get_victims()[0];
    let dishonest = simulation.nodes.iter().position(|node| node.role != Role::Correct).unwrap();
    let unreachable = (0..4).find(|index| ![victim, dishonest].contains(index)).unwrap();
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Status(status) if envelope.sender == dishonest => status.log_position.log.0 == 0,
        _ => envelope.sender != unreachable,
    });
    simulation.start_node(victim);
    wait_until(&mut simulation, |simulation| get_state(simulation, victim) != Some(State::Recovering));
    assert_eq!(simulation.nodes[victim].get_status().unwrap().final_height, Some(4));
}
