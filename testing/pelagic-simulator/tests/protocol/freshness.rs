//! The committee's answers to the nonces of relays (S16).

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_certificate::compute_freshness_digest;
use pelagic_crypto::bls::HashedMessage;
use pelagic_protocol::types::identifiers::Height;
use pelagic_protocol::types::message::{AgreementMessage, Attestation, Challenge, Message, Outcome, Subject};
use pelagic_protocol::{Bytes, Hash, Input, Lane};
use pelagic_simulator::{Attack, Envelope, Parameters, Simulation};

use crate::epochs::create_chain_with_churn;
use crate::support::*;

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);

/// Repeats `nonce` at node `index` for up to 5 s. Returns the `next_height` of its valid proof.
fn request_proof(simulation: &mut Simulation, index: usize, nonce: Hash) -> Option<u64> {
    (0..25).find_map(|_| {
        simulation.deliver_input(index, Input::Challenge(nonce));
        simulation.advance_time(ATTEMPT_INTERVAL);
        let (challenge, signature) = simulation.nodes[index].freshness_proofs.pop()?;
        let anchor = simulation.nodes[index].anchor.as_ref().unwrap();
        let digest = compute_freshness_digest(anchor.get_chain_id(), &nonce.0, challenge.next_height.0);
        assert!(anchor.get_group_key().verify_encoded(&HashedMessage::hash(&digest), &signature.0, None));
        Some(challenge.next_height.0)
    })
}

/// Sends `challenge` from node 0 to the others. Returns how many sign it.
fn count_signers(simulation: &mut Simulation, challenge: Challenge) -> usize {
    let traffic = record_traffic(simulation, |_| true);
    for recipient in 1..4 {
        let payload = Message::Challenge(challenge).encode().into();
        simulation.inject_message(Envelope { sender: 0, recipient, lane: Lane::Certification, payload });
    }
    simulation.advance_time(ATTEMPT_INTERVAL);
    traffic.take().iter().filter(|(_, message)| matches!(message, Message::Attestation(_))).count()
}

#[test]
fn idle_chain_has_a_proof_before_its_first_height_and_at_a_handoff_height() {
    let mut simulation = create_idle_cluster();
    assert_eq!(request_proof(&mut simulation, 0, Bytes([1; 32])), Some(1));
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT);
    assert_eq!(request_proof(&mut simulation, 0, Bytes([2; 32])), Some(HANDOFF_HEIGHT + 1));
}

#[test]
fn node_outside_the_committee_gets_a_proof() {
    let mut simulation = create_idle_cluster();
    stop_chain_at(&mut simulation, 2);
    let non_member = simulation.add_joiner();
    wait_until(&mut simulation, |simulation| simulation.nodes[non_member].get_published_height() == Some(2));
    assert_eq!(request_proof(&mut simulation, non_member, Bytes([1; 32])), Some(3));
}

#[test]
fn flood_of_challenges_gets_a_bounded_number_of_signatures() {
    let mut simulation = create_idle_cluster();
    // A member is active before it has stored its share.
    wait_until(&mut simulation, |simulation| {
        simulation.nodes[1].get_status().is_some_and(|status| status.has_share)
    });
    mark_dishonest(&mut simulation, 0);
    let traffic = record_traffic(&mut simulation, |_| true);
    for byte in 0..=255 {
        let payload = Message::Challenge(Challenge { nonce: Bytes([byte; 32]), next_height: Height(1) })
            .encode()
            .into();
        simulation.inject_message(Envelope { sender: 0, recipient: 1, lane: Lane::Certification, payload });
    }
    simulation.advance_time(ATTEMPT_INTERVAL);
    let signature_count =
        traffic.take().iter().filter(|(_, message)| matches!(message, Message::Attestation(_))).count();
    assert!((1..10).contains(&signature_count), "{signature_count} signatures");
}

#[test]
fn proof_needs_a_quorum() {
    let mut simulation = create_idle_cluster();
    stop_chain_at(&mut simulation, 2);
    simulation.crash_node(3);
    assert_eq!(request_proof(&mut simulation, 0, Bytes([1; 32])), Some(3));
    simulation.crash_node(2);
    assert_eq!(request_proof(&mut simulation, 0, Bytes([2; 32])), None);
    simulation.start_node(2);
    assert_eq!(request_proof(&mut simulation, 0, Bytes([2; 32])), Some(3));
}

#[test]
fn member_signs_only_above_its_heights_at_the_first_arrival_of_a_nonce() {
    let mut simulation = create_idle_cluster();
    stop_chain_at(&mut simulation, 2);
    mark_dishonest(&mut simulation, 0);
    let create_challenge = |byte, height| Challenge { nonce: Bytes([byte; 32]), next_height: Height(height) };
    assert_eq!(count_signers(&mut simulation, create_challenge(1, 2)), 0);
    assert_eq!(count_signers(&mut simulation, create_challenge(1, HANDOFF_HEIGHT + 1)), 0);
    stop_chain_at(&mut simulation, 4);
    assert_eq!(count_signers(&mut simulation, create_challenge(1, 3)), 3);
    assert_eq!(count_signers(&mut simulation, create_challenge(2, 3)), 0);
}

#[test]
fn member_counts_a_certificate_without_a_receipt_also_after_a_restart() {
    let mut simulation = create_idle_cluster();
    stop_chain_at(&mut simulation, 2);
    let is_receipt = |message: &Message| matches!(get_subject(message), Some(Subject::Receipt { .. }));
    record_traffic(&mut simulation, move |message| !is_receipt(message));
    simulation.parameters.max_backlog = 1;
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.has_durable_certificate(3))
    });
    for index in 0..4 {
        simulation.crash_node(index);
        simulation.start_node(index);
    }
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(simulation.get_final_height(), Some(2));
    mark_dishonest(&mut simulation, 0);
    assert_eq!(
        count_signers(&mut simulation, Challenge { nonce: Bytes([1; 32]), next_height: Height(3) }),
        0
    );
}

#[test]
fn invalid_signature_does_not_prevent_a_proof() {
    let mut simulation = create_idle_cluster();
    mark_dishonest(&mut simulation, 3);
    let traffic = record_traffic(&mut simulation, |message| !matches!(message, Message::Attestation(_)));
    let nonce = Bytes([1; 32]);
    assert_eq!(request_proof(&mut simulation, 0, nonce), None);
    let attestation = traffic.take().into_iter().find_map(|(envelope, message)| match message {
        Message::Attestation(attestation) if envelope.sender == 1 => Some(*attestation),
        _ => None,
    });
    let copy: Box<Attestation> = attestation.unwrap().into();
    simulation.set_message_filter(|_| true);
    let payload = Message::Attestation(copy).encode().into();
    simulation.inject_message(Envelope { sender: 3, recipient: 0, lane: Lane::Certification, payload });
    simulation.advance_time(ATTEMPT_INTERVAL);
    assert_eq!(request_proof(&mut simulation, 0, nonce), Some(1));
    assert_eq!(simulation.nodes[0].invalid_message_count, 1);
}

#[test]
fn proof_succeeds_while_several_heights_are_always_in_progress() {
    let mut simulation = Simulation::new(Parameters {
        round_interval_ms: 50,
        epoch_length: 10_000,
        max_backlog: 16,
        max_latency: Duration::from_millis(100),
        ..Parameters::new_fault_free(1)
    });
    wait_for_height(&mut simulation, 20);
    let final_height = simulation.get_final_height();
    assert!(request_proof(&mut simulation, 0, Bytes([1; 32])) > final_height);
    assert!(simulation.get_final_height() > final_height);
}

#[test]
fn member_that_is_cut_off_with_the_leaver_at_the_handoff_height_is_partitioned_and_gets_no_proof() {
    let (mut simulation, [old, new]) = create_chain_with_churn(HANDOFF_HEIGHT - 1);
    let [member, leaver] =
        [true, false].map(|stays| *old.iter().find(|index| new.contains(index) == stays).unwrap());
    let is_inside = move |index| [member, leaver].contains(&index);
    let is_local = move |envelope: &Envelope| is_inside(envelope.sender) == is_inside(envelope.recipient);
    // Without these two, the old committee has no quorum.
    simulation.set_message_filter(is_local);
    assert!(!simulation.probe_members(member).is_partitioned);

    // They sign the receipt, and never see it.
    simulation.set_message_filter(move |envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        let is_final = matches!(get_agreement(&message), Some(AgreementMessage::Outcome { outcome: Outcome::Certificate(certificate), .. }) if certificate.0.receipt.is_some());
        let is_receipt = matches!(get_subject(&message), Some(Subject::Receipt { .. }));
        !is_inside(envelope.recipient) || (get_agreement(&message).is_some() && !is_final && !is_receipt)
    });
    simulation.parameters.max_backlog = 1;
    wait_for_height(&mut simulation, HANDOFF_HEIGHT);
    simulation.set_message_filter(is_local);
    wait_for_height(&mut simulation, HANDOFF_HEIGHT + 2);
    assert_eq!(simulation.nodes[member].get_published_height(), Some(HANDOFF_HEIGHT - 1));
    assert!(simulation.probe_members(member).is_partitioned);
    assert_eq!(request_proof(&mut simulation, member, Bytes([1; 32])), None);
}

/// Challenges every node without pause, amid the faults of the seed. Returns the number of proofs.
fn check_proofs_of_seed(seed: u64) -> usize {
    let mut simulation = Simulation::new(Attack::from_seed(seed).draw_parameters(seed));
    // By node, its nonce and the highest height that was final before.
    let (mut nonces, mut proof_count) = (BTreeMap::new(), 0);
    while simulation.now < simulation.parameters.fault_duration {
        for index in 0..simulation.nodes.len() {
            for (challenge, _) in std::mem::take(&mut simulation.nodes[index].freshness_proofs) {
                if let Some((nonce, final_height)) = nonces.remove(&index)
                    && nonce == challenge.nonce
                {
                    assert!(
                        Some(challenge.next_height.0) > final_height,
                        "seed {seed}: {challenge:?} of node {index}"
                    );
                    proof_count += 1;
                }
            }
            let nonce = Hash::compute_tagged("nonce", &(index as u64, simulation.now.as_millis()));
            let (nonce, _) = *nonces.entry(index).or_insert((nonce, simulation.get_final_height()));
            if simulation.nodes[index].is_running() {
                simulation.deliver_input(index, Input::Challenge(nonce));
            }
        }
        simulation.advance_time(Duration::from_secs(1));
    }
    proof_count
}

#[test]
fn no_proof_names_a_height_that_was_final_before_its_nonce() {
    let seed_count = std::env::var("PELAGIC_SEED_COUNT").map_or(8, |text| text.parse().unwrap());
    let mut proof_count: usize = (0..seed_count).map(check_proofs_of_seed).sum();
    // The number of proofs in a seed changes with every schedule, and averages seven.
    for seed in seed_count..seed_count + 8 {
        if proof_count <= 20 {
            proof_count += check_proofs_of_seed(seed);
        }
    }
    println!("{proof_count} proofs");
    assert!(proof_count > 20, "{proof_count} proofs");
}
