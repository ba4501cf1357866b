//! The seals of ended epochs, the copy by hashes, and readiness without the archive.

use std::sync::mpsc;
use std::time::Duration;

use pelagic_certificate::Certificate;
use pelagic_dishonest::Behavior;
use pelagic_protocol::types::message::{Message, Request, SegmentMessage};
use pelagic_protocol::types::store::StoredSegments;
use pelagic_protocol::{Input, StatusReport, UnreadyReason};
use pelagic_segment::Seal;
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

use crate::support::*;

/// The last height of the archive, once the chain is in epoch 6.
const ARCHIVE_END: u64 = 5 * HANDOFF_HEIGHT;

/// A backfill of more than one page is copied by hashes, so the pages are small.
fn create_simulation(role: Role) -> Simulation {
    let mut parameters = Parameters::new_fault_free(1);
    parameters.config.limits.history_batch_size = 4;
    let mut simulation = Simulation::new(parameters);
    simulation.nodes[3].role = role;
    simulation
}

fn get_status(simulation: &Simulation, index: usize) -> StatusReport {
    simulation.nodes[index].get_status().unwrap()
}

fn wait_for_seals(simulation: &mut Simulation, indices: &[usize]) {
    wait_until(simulation, |simulation| {
        indices.iter().all(|index| get_status(simulation, *index).unsealed_segment_count == 0)
    });
}

fn replace_disk(simulation: &mut Simulation, index: usize) {
    simulation.crash_node(index);
    simulation.wipe_disk(index);
    simulation.start_node(index);
}

/// Asserts that node `index` has a valid seal of `segment`, and serves each chunk under it.
fn assert_served_seal(simulation: &Simulation, index: usize, segment: u64) {
    let (node, layout) = (&simulation.nodes[index], simulation.genesis.schedule.get_segment_layout());
    let store = StoredSegments(node.get_store());
    let seal = Seal::read_from(&store, &layout, segment).unwrap().unwrap();
    Seal::verify_encoding(node.anchor.as_ref().unwrap(), segment, &seal.encode()).unwrap();
    assert!(seal.iterate_chunks().all(|chunk| chunk.read_bytes(&store).unwrap().is_some()));
}

#[test]
fn members_with_different_variants_seal_each_epoch_and_keep_their_own() {
    // Members finalize different variants only if they are far enough apart to have their own collectors.
    assert!((30..=150).step_by(15).any(check_seals_of_variants), "no run has left different variants");
}

/// Returns whether the members have finalized different variants.
fn check_seals_of_variants(max_latency_ms: u64) -> bool {
    let mut simulation = create_simulation(Role::Dishonest(Behavior::EquivocatingCollector));
    simulation.parameters.max_latency = Duration::from_millis(max_latency_ms);
    let traffic = record_traffic(&mut simulation, |_| true);
    stop_chain_at(&mut simulation, ARCHIVE_END);
    wait_for_seals(&mut simulation, &[0, 1, 2]);
    let has_variants = |height| {
        (0..2).any(|index| {
            simulation.nodes[index].read_certificate(height) != simulation.nodes[2].read_certificate(height)
        })
    };
    (0..3).for_each(|index| (0..5).for_each(|segment| assert_served_seal(&simulation, index, segment)));
    let is_whole_chunk =
        |message: &Message| matches!(message, Message::Request(Request::Chunk { fingerprints: None, .. }));
    assert!(!traffic.take().iter().any(|(_, message)| is_whole_chunk(message)));
    (1..=ARCHIVE_END).any(has_variants)
}

/// One member proposes, and its link carries only one copy of a chunk that no other member has stored.
#[test]
fn reviewers_serve_each_other_the_chunks_of_a_proposal() {
    check_seal_from_one_copy(false);
}

/// Only the proposer serves a whole chunk, so no other member must be able to make a reviewer request one.
#[test]
fn reviewers_serve_each_other_beside_members_that_serve_false_differences() {
    check_seal_from_one_copy(true);
}

fn is_proposal(message: &Message) -> bool {
    matches!(message, Message::Segment(message) if matches!(**message, SegmentMessage::Proposal { .. }))
}

/// Returns an unsealed epoch and a correct member whose records of it no other has, if `seed` leaves one.
fn create_unique_records(seed: u64) -> Option<(Simulation, usize)> {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 10,
        epoch_length: 60,
        max_latency: Duration::from_millis(150),
        faulty_roles: vec![Role::Dishonest(Behavior::EquivocatingCollector); 3],
        ..Parameters::new_fault_free(seed)
    });
    record_traffic(&mut simulation, |message| !is_proposal(message));
    stop_chain_at(&mut simulation, 60);
    let read_records = |index: usize| {
        Vec::from_iter((1..=60).map(|height| simulation.nodes[index].read_certificate(height)))
    };
    let is_unique =
        |index: usize| (0..10).filter(|other| read_records(*other) == read_records(index)).count() == 1;
    let index = (0..10).find(|index| simulation.nodes[*index].role == Role::Correct && is_unique(*index))?;
    Some((simulation, index))
}

/// If `has_false_differences`, the dishonest members answer each request for a chunk with a difference without parts.
fn check_seal_from_one_copy(has_false_differences: bool) {
    let (mut simulation, proposer) =
        (1..10).find_map(create_unique_records).expect("a member has its own variants");
    let correct = Vec::from_iter((0..10).filter(|index| simulation.nodes[*index].role == Role::Correct));
    let (mut served_reviewer, (response_sender, false_responses)) = (None, mpsc::channel());
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload) {
        Ok(Message::Request(request @ Request::Chunk { .. }))
            if has_false_differences && !correct.contains(&envelope.recipient) =>
        {
            let (sender, recipient) = (envelope.recipient, envelope.sender);
            let payload = Message::Response { request, payload: vec![0; 4] }.encode().into();
            response_sender.send(Envelope { sender, recipient, lane: envelope.lane, payload }).unwrap();
            false
        }
        Ok(Message::Response { request: Request::Chunk { .. }, .. }) if envelope.sender == proposer => {
            correct.contains(&envelope.recipient)
                && *served_reviewer.get_or_insert(envelope.recipient) == envelope.recipient
        }
        Ok(message) => !is_proposal(&message) || envelope.sender == proposer,
        Err(_) => true,
    });
    let (deadline, mut false_count) = (simulation.now + Duration::from_secs(400), 0);
    while get_status(&simulation, proposer).unsealed_segment_count > 0 {
        assert!(simulation.now < deadline, "no seal after {false_count} false differences");
        simulation.advance_time(Duration::from_millis(10));
        for envelope in false_responses.try_iter() {
            simulation.inject_message(envelope);
            false_count += 1;
        }
    }
    assert_eq!(false_count > 0, has_false_differences);
    assert_served_seal(&simulation, proposer, 0);
}

#[test]
fn corrupt_sealed_record_returns_with_the_same_bytes_even_after_a_partition() {
    assert!((30..=150).step_by(15).any(check_repairs_of_variants), "no run has left different variants");
}

/// Returns whether the members have finalized different variants.
fn check_repairs_of_variants(max_latency_ms: u64) -> bool {
    let mut simulation = create_simulation(Role::Dishonest(Behavior::EquivocatingCollector));
    simulation.parameters.max_latency = Duration::from_millis(max_latency_ms);
    stop_chain_at(&mut simulation, ARCHIVE_END);
    wait_for_seals(&mut simulation, &[0, 1, 2]);
    let has_variants = |height: &u64| {
        (0..2).any(|index| {
            simulation.nodes[index].read_certificate(*height) != simulation.nodes[2].read_certificate(*height)
        })
    };
    let Some(height) = (1..ARCHIVE_END).find(has_variants) else { return false };
    for (index, outage_seconds) in (0..3).flat_map(|index| [(index, 0), (index, 60)]) {
        let expected = simulation.nodes[index].read_certificate(height);
        record_traffic(&mut simulation, |message| !matches!(message, Message::Request(_)));
        simulation.corrupt_history_record(index, height);
        simulation.advance_time(Duration::from_secs(outage_seconds));
        let unsolicited = (0..3).filter_map(|other| simulation.nodes[other].read_certificate(height));
        for certificate in Vec::from_iter(unsolicited.filter(|other| Some(other) != expected.as_ref())) {
            simulation.deliver_input(index, Input::FinalCertificate(certificate.encode()));
        }
        record_traffic(&mut simulation, |_| true);
        wait_until(&mut simulation, |simulation| simulation.nodes[index].read_certificate(height).is_some());
        assert_eq!(simulation.nodes[index].read_certificate(height), expected, "node {index}");
    }
    true
}

/// Returns a chain that has stopped at the end of an epoch, and a height inside it with different variants on nodes 0 to 2.
fn create_sealed_variants() -> (Simulation, u64) {
    let find_variants = |max_latency_ms| {
        let mut simulation = create_simulation(Role::Dishonest(Behavior::EquivocatingCollector));
        simulation.parameters.max_latency = Duration::from_millis(max_latency_ms);
        for last_height in (1..=5).map(|epoch_count| epoch_count * HANDOFF_HEIGHT) {
            stop_chain_at(&mut simulation, last_height);
            wait_for_seals(&mut simulation, &[0, 1, 2]);
            let has_variants = |height: &u64| {
                let [first, second, third] =
                    [0, 1, 2].map(|index| simulation.nodes[index].read_certificate(*height));
                first != second || second != third
            };
            if let Some(height) = (last_height + 1 - HANDOFF_HEIGHT..last_height).find(has_variants) {
                return Some((simulation, height));
            }
        }
        None
    };
    (30..=300).step_by(15).find_map(find_variants).expect("no run has left different variants")
}

/// Waits until node `index` has `height` again, and offers it the other nodes' variants but `original` meanwhile.
fn wait_for_any_variant(
    simulation: &mut Simulation,
    index: usize,
    height: u64,
    original: &Option<Certificate>,
) {
    let offers = Vec::from_iter((0..3).filter_map(|other| simulation.nodes[other].read_certificate(height)));
    while simulation.nodes[index].read_certificate(height).is_none() {
        assert!(simulation.now < Duration::from_secs(3600), "node {index} lacks height {height}");
        for offer in offers.iter().filter(|offer| Some(*offer) != original.as_ref()) {
            simulation.deliver_input(index, Input::FinalCertificate(offer.encode()));
        }
        simulation.advance_time(Duration::from_millis(1));
    }
}

fn wait_for_repair(simulation: &mut Simulation, index: usize, height: u64, expected: Option<Certificate>) {
    wait_for_any_variant(simulation, index, height, &expected);
    let actual = simulation.nodes[index].read_certificate(height);
    assert!(actual == expected, "node {index} has changed the bytes of height {height}");
}

#[test]
fn start_with_a_sealed_hole_in_the_newest_epoch_restores_the_same_bytes() {
    let (mut simulation, height) = create_sealed_variants();
    for index in 0..3 {
        let expected = simulation.nodes[index].read_certificate(height);
        // A power loss could drop unsynced records too.
        simulation.advance_time(Duration::from_secs(60));
        simulation.crash_node(index);
        simulation.corrupt_history_record(index, height);
        simulation.start_node(index);
        wait_for_repair(&mut simulation, index, height, expected);
    }
}

/// A peer refuses a whole chunk while its upload rate is low, but never a difference.
#[test]
fn repair_of_one_sealed_record_requests_no_whole_chunk() {
    let mut simulation = create_simulation(Role::Correct);
    stop_chain_at(&mut simulation, ARCHIVE_END);
    wait_for_seals(&mut simulation, &[0, 1, 2, 3]);
    let (traffic, expected) =
        (record_traffic(&mut simulation, |_| true), simulation.nodes[0].read_certificate(5));
    simulation.corrupt_history_record(0, 5);
    wait_for_repair(&mut simulation, 0, 5, expected);
    let is_whole_chunk =
        |message: &Message| matches!(message, Message::Request(Request::Chunk { fingerprints: None, .. }));
    assert!(!traffic.take().iter().any(|(_, message)| is_whole_chunk(message)));
}

/// The repair may store a substitute, which `pelagic-history` withholds from immutable URLs.
#[test]
fn sealed_record_is_repaired_while_every_peer_has_a_hole_in_its_chunk() {
    let (mut simulation, height) = create_sealed_variants();
    // A reviewer would still serve the chunk from memory.
    for index in 0..4 {
        simulation.crash_node(index);
        simulation.start_node(index);
    }
    let last_height = height.next_multiple_of(HANDOFF_HEIGHT);
    let other_heights =
        Vec::from_iter((last_height + 1 - HANDOFF_HEIGHT..last_height).filter(|other| *other != height));
    for index in 0..3 {
        simulation.advance_time(Duration::from_secs(60));
        let original = simulation.nodes[index].read_certificate(height);
        simulation.corrupt_history_record(index, height);
        for peer in (0..4).filter(|peer| *peer != index) {
            simulation.corrupt_history_record(peer, other_heights[peer]);
        }
        wait_for_any_variant(&mut simulation, index, height, &original);
    }
}

/// This repair may store a substitute too.
#[test]
fn start_without_the_highest_records_repairs_a_sealed_one() {
    let (mut simulation, height) = create_sealed_variants();
    // The journal still has the last certificates, and a member may get its own variant first.
    let last_height = height.next_multiple_of(HANDOFF_HEIGHT) + HANDOFF_HEIGHT / 2;
    stop_chain_at(&mut simulation, last_height);
    for index in 0..3 {
        let original = simulation.nodes[index].read_certificate(height);
        simulation.crash_node_with_loss(index, &[]);
        (height..=last_height).for_each(|height| simulation.corrupt_history_record(index, height));
        simulation.start_node(index);
        wait_for_any_variant(&mut simulation, index, height, &original);
        simulation.advance_time(Duration::from_secs(5));
    }
}

#[test]
fn sealed_record_whose_chunk_every_peer_refuses_is_repaired_by_its_signatures() {
    let mut simulation = create_simulation(Role::Correct);
    stop_chain_at(&mut simulation, 6 * HANDOFF_HEIGHT + 6);
    wait_for_seals(&mut simulation, &[0, 1, 2, 3]);
    (0..4).for_each(|index| simulation.corrupt_history_record(index, 2 + index as u64));
    wait_until(&mut simulation, |simulation| {
        (0..4).all(|index| get_status(simulation, index).missing_height_count == 0)
    });
}

#[test]
fn forger_neither_blocks_a_seal_nor_gets_one_nor_spoils_a_copy() {
    let mut simulation = create_simulation(Role::Dishonest(Behavior::ForgedSegments));
    stop_chain_at(&mut simulation, 2 * ARCHIVE_END);
    wait_for_seals(&mut simulation, &[0, 1, 2]);
    assert!(simulation.get_counter("forged_chunks") > 0);
    let joiner = simulation.add_joiner();
    wait_until(&mut simulation, |simulation| simulation.nodes[joiner].get_published_height().is_some());
    wait_for_seals(&mut simulation, &[joiner]);
    (0..10).for_each(|segment| assert_served_seal(&simulation, joiner, segment));
}

#[test]
fn false_claims_of_a_seal_do_not_hide_the_true_one() {
    let faulty_roles = vec![Role::Dishonest(Behavior::ForgedSegments); 5];
    let mut simulation =
        Simulation::new(Parameters { committee_size: 16, faulty_roles, ..Parameters::new_fault_free(1) });
    let correct = Vec::from_iter((0..16).filter(|index| simulation.nodes[*index].role == Role::Correct));
    stop_chain_at(&mut simulation, HANDOFF_HEIGHT);
    wait_until(&mut simulation, |simulation| {
        correct.iter().any(|index| get_status(simulation, *index).unsealed_segment_count == 0)
    });
    simulation.advance_time(Duration::from_secs(3));
    for index in correct {
        assert_eq!(get_status(&simulation, index).unsealed_segment_count, 0, "node {index}");
    }
}

#[test]
fn unsealed_epochs_delay_no_height_and_are_sealed_by_a_later_quorum() {
    let mut simulation = create_simulation(Role::Correct);
    record_traffic(&mut simulation, |message| !matches!(message, Message::Segment(_)));
    stop_chain_at(&mut simulation, 2 * ARCHIVE_END);
    assert_eq!(
        (get_status(&simulation, 0).unsealed_segment_count, simulation.get_counter("late_heights")),
        (10, 0)
    );
    simulation.crash_node(3);
    record_traffic(&mut simulation, |_| true);
    wait_for_seals(&mut simulation, &[0, 1, 2]);
    (0..10).for_each(|segment| assert_served_seal(&simulation, 0, segment));
}

#[test]
fn new_disk_copies_the_archive_without_its_signatures() {
    let mut simulation = create_simulation(Role::UnreliableDisk);
    wait_for_height(&mut simulation, 6 * HANDOFF_HEIGHT + 6);
    record_traffic(
        &mut simulation,
        |message| !matches!(message, Message::Request(Request::History { from_height, .. }) if from_height.0 <= ARCHIVE_END),
    );
    replace_disk(&mut simulation, 3);
    wait_until(&mut simulation, |simulation| {
        (1..=ARCHIVE_END).all(|height| simulation.nodes[3].has_durable_certificate(height))
    });
    wait_for_seals(&mut simulation, &[3]);
    (0..5).for_each(|segment| assert_served_seal(&simulation, 3, segment));
}

#[test]
fn member_is_ready_without_the_archive_only_while_a_quorum_holds_it() {
    let mut simulation = create_simulation(Role::UnreliableDisk);
    simulation.nodes[2].role = Role::UnreliableDisk;
    wait_for_height(&mut simulation, 6 * HANDOFF_HEIGHT + 6);
    assert_eq!(get_status(&simulation, 0).archive_margin, Some(1));
    record_traffic(&mut simulation, |message| match message {
        Message::Request(
            Request::History { from_height: height, .. } | Request::Chunk { first_height: height, .. },
        ) => height.0 > HANDOFF_HEIGHT,
        _ => true,
    });
    replace_disk(&mut simulation, 3);
    wait_until(&mut simulation, |simulation| get_status(simulation, 3).diagnostics.is_ready());
    assert_eq!(get_status(&simulation, 3).missing_height_count, HANDOFF_HEIGHT);
    assert_eq!(get_status(&simulation, 0).archive_margin, Some(0));
    replace_disk(&mut simulation, 2);
    let lacks_only_heights = |simulation: &Simulation| {
        let status = get_status(simulation, 2);
        status.diagnostics.unready_reasons == [UnreadyReason::MissingHeights]
            && status.missing_height_count == HANDOFF_HEIGHT
    };
    wait_until(&mut simulation, lacks_only_heights);
    assert!(
        !simulation.run_until(Duration::from_secs(20), |simulation| get_status(simulation, 2)
            .diagnostics
            .is_ready())
    );
    assert_eq!(get_status(&simulation, 0).archive_margin, Some(-1));
    record_traffic(&mut simulation, |_| true);
    wait_until(&mut simulation, |simulation| get_status(simulation, 0).archive_margin == Some(1));
    wait_until(&mut simulation, |simulation| get_status(simulation, 2).diagnostics.is_ready());
}

/// A read error can be transient, and then the store has the records that the state machine still lacks.
#[test]
fn heights_that_are_readable_again_stop_counting_as_missing() {
    let mut simulation = create_simulation(Role::Correct);
    stop_chain_at(&mut simulation, 6 * HANDOFF_HEIGHT + 6);
    record_traffic(&mut simulation, |message| !matches!(message, Message::Request(Request::History { .. })));
    simulation.deliver_input(0, Input::HistoryLost(1..=ARCHIVE_END));
    assert_eq!(get_status(&simulation, 0).missing_height_count, ARCHIVE_END);
    wait_until(&mut simulation, |simulation| get_status(simulation, 0).missing_height_count == 0);
}

#[test]
fn copy_ends_after_its_chunks_have_failed_in_earlier_copies() {
    let mut simulation = create_simulation(Role::UnreliableDisk);
    stop_chain_at(&mut simulation, 6 * HANDOFF_HEIGHT + 6);
    wait_for_seals(&mut simulation, &[0, 1, 2]);
    let is_chunk_request = |message: &Message| matches!(message, Message::Request(Request::Chunk { .. }));
    record_traffic(&mut simulation, move |message| match message {
        Message::Request(Request::History { from_height, .. }) => from_height.0 > ARCHIVE_END,
        message => !is_chunk_request(message),
    });
    replace_disk(&mut simulation, 3);
    simulation.advance_time(Duration::from_secs(120));
    record_traffic(
        &mut simulation,
        |message| !matches!(message, Message::Request(Request::History { from_height, .. }) if from_height.0 <= ARCHIVE_END),
    );
    wait_until(&mut simulation, |simulation| get_status(simulation, 3).missing_height_count == 0);
}
