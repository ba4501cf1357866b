//! Seeded mutation of real messages and journal records.

use std::time::Duration;

use fastrand::Rng;
use pelagic_protocol::read_journal_certificates;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::types::record::Record;
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::support::{HANDOFF_HEIGHT, TIMEOUT, mark_dishonest, record_traffic, wait_for_height, wait_until};

/// Exceeds the time for which a validator ignores the sender of an invalid message.
const MUTE_DURATION: Duration = Duration::from_secs(11);
const INJECTION_INTERVAL: Duration = Duration::from_millis(2);
const RECENT_COUNT: usize = 64;

fn mutate_bytes(original: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    // Tags, heights, views and lengths are near the start.
    let limit = if rng.bool() { 64 } else { usize::MAX };
    let offset = rng.usize(..bytes.len().min(limit));
    let end = bytes.len().min(offset + (1 << rng.usize(..4)));
    match rng.u8(..8) {
        0 => bytes.truncate(offset),
        1 => bytes.insert(offset, rng.u8(..)),
        2 => bytes[offset..end].fill(0),
        3 | 4 => bytes[offset..end].fill(u8::MAX),
        5 => bytes[offset] = bytes[offset].wrapping_add(1),
        6 => bytes[offset] ^= 1 << rng.u8(..8),
        _ => rng.fill(&mut bytes[offset..end]),
    }
    bytes
}

fn create_forking_chain(seed: u64) -> Simulation {
    Simulation::new(Parameters {
        fork_probability: 0.3,
        churn_probability: 0.5,
        ..Parameters::new_fault_free(seed)
    })
}

/// Asserts that `reencode` accepts some mutations and refuses others, and that what it accepts is canonical.
fn fuzz_decoder(corpus: &[Vec<u8>], reencode: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let (mut rng, mut accepted_count) = (Rng::with_seed(1), 0);
    for _ in 0..100_000 {
        let mutated = mutate_bytes(&corpus[rng.usize(..corpus.len())], &mut rng);
        if let Some(encoded) = reencode(&mutated) {
            assert_eq!(encoded, mutated);
            accepted_count += 1;
        }
    }
    assert!((1000..99_000).contains(&accepted_count), "accepted_count is {accepted_count}");
}

#[test]
fn decoders_accept_only_canonical_encodings() {
    let mut simulation = create_forking_chain(1);
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_for_height(&mut simulation, HANDOFF_HEIGHT + 2);
    let messages: Vec<Vec<u8>> =
        traffic.take().iter().map(|(envelope, _)| envelope.payload.to_vec()).collect();
    fuzz_decoder(&messages, |bytes| Some(Message::decode(bytes).ok()?.encode()));
    let records: Vec<Vec<u8>> = simulation.nodes.iter().flat_map(|node| node.read_journal()).collect();
    fuzz_decoder(&records, |bytes| {
        read_journal_certificates(&[bytes.to_vec()]).ok()?;
        borsh::to_vec(&borsh::from_slice::<Record>(bytes).ok()?).ok()
    });
}

/// Node 3 sends node 0 mutations of the live traffic, through genesis and a handoff.
fn fuzz_validator(seed: u64) {
    let (mut simulation, mut rng) = (create_forking_chain(seed), Rng::with_seed(seed));
    wait_until(&mut simulation, |simulation| simulation.nodes.iter().all(|node| node.is_running()));
    mark_dishonest(&mut simulation, 3);
    let traffic = record_traffic(&mut simulation, |_| true);
    let (mut invalid_count, mut injected_count, mut recent) = (0, 0, Vec::new());
    while simulation.get_final_height() < Some(HANDOFF_HEIGHT + 2) {
        assert!(simulation.now < TIMEOUT, "seed {seed} stalls at {:?}", simulation.get_final_height());
        simulation.advance_time(INJECTION_INTERVAL);
        if simulation.nodes[0].invalid_message_count > invalid_count {
            invalid_count = simulation.nodes[0].invalid_message_count;
            simulation.advance_clock(0, MUTE_DURATION);
        }
        // Each advance of the clock causes polls, which would crowd out the other messages.
        let is_poll = |message: &Message| matches!(message, Message::Poll { .. } | Message::Status(_));
        let traffic = traffic.take().into_iter();
        recent.extend(
            traffic
                .filter(|(_, message)| !is_poll(message) || rng.u8(..8) == 0)
                .map(|(envelope, _)| envelope),
        );
        if let Some(envelope) = rng.choice(&recent[recent.len().saturating_sub(RECENT_COUNT)..]) {
            let payload = mutate_bytes(&envelope.payload, &mut rng).into();
            simulation.inject_message(Envelope { sender: 3, recipient: 0, lane: envelope.lane, payload });
            injected_count += 1;
        }
    }
    assert!(
        invalid_count > 50 && injected_count > invalid_count + 500,
        "{invalid_count} of {injected_count}"
    );
    wait_until(&mut simulation, |simulation| {
        simulation.nodes[0].get_published_height() > Some(HANDOFF_HEIGHT)
    });
}

#[test]
fn validator_survives_mutated_messages() {
    (0..6).for_each(fuzz_validator);
}
