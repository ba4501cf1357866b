//! How soon validators stop waiting for a primary or a source that does not answer.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::State;
use pelagic_protocol::message::Message;
use pelagic_protocol::statement::{Multisignature, Statement};
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::support::{
    create_block, list_collectors, record_traffic, stop_chain_at, submit_fork, wait_for_height, wait_until,
};

const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
const STEP_TIMEOUT: Duration = Duration::from_millis(150);
const SHORT_TERM: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_millis(300);
/// Covers a few message delays and journal writes.
const DELIVERY_MARGIN: Duration = Duration::from_millis(50);

fn create_cluster(committee_size: usize, seed: u64) -> Simulation {
    let mut simulation = Simulation::new(Parameters { committee_size, ..Parameters::new_fault_free(seed) });
    stop_chain_at(&mut simulation, 2);
    simulation
}

/// Returns how long node `index` takes to enter `term`.
fn wait_for_term(simulation: &mut Simulation, index: usize, term: u64) -> Duration {
    let started_at = simulation.now;
    wait_until(simulation, |simulation| simulation.nodes[index].get_status().unwrap().term >= term);
    simulation.now - started_at
}

/// A member of 10 misses the four entries of a handoff. At its first request that matches `is_request`, the recipient
/// and `f - 1` others fall silent. Returns the recipient count of each such request, and the time from the first
/// until the member has the seal.
fn catch_up_with_silent_sources(is_request: fn(&Message) -> bool) -> (Vec<usize>, Duration) {
    let mut simulation = create_cluster(10, 1);
    let mut others = list_collectors(&simulation);
    let member = others.pop().unwrap();
    let is_sealed = |simulation: &Simulation, index: usize| {
        simulation.nodes[index].get_status().unwrap().sealed_epoch == Some(1)
    };
    simulation.set_message_filter(move |envelope| envelope.recipient != member);
    stop_chain_at(&mut simulation, 7);
    wait_until(&mut simulation, |simulation| others.iter().all(|index| is_sealed(simulation, *index)));

    let requests = Rc::new(RefCell::new(Vec::<Envelope>::new()));
    let (recorded, mut silent_indices) = (requests.clone(), Vec::new());
    simulation.set_message_filter(move |envelope| {
        if envelope.sender == member && is_request(&Message::decode(&envelope.payload).unwrap()) {
            if silent_indices.is_empty() {
                let source = envelope.recipient;
                silent_indices.push(source);
                silent_indices.extend(others.iter().rev().filter(|index| **index != source).take(2));
            }
            recorded.borrow_mut().push(envelope.clone());
        }
        !silent_indices.contains(&envelope.sender)
    });
    wait_until(&mut simulation, |_| !requests.borrow().is_empty());
    let started_at = simulation.now;
    wait_until(&mut simulation, |simulation| is_sealed(simulation, member));
    let requests = requests.borrow();
    let broadcasts = requests.chunk_by(|left, right| Arc::ptr_eq(&left.payload, &right.payload));
    (broadcasts.map(<[_]>::len).collect(), simulation.now - started_at)
}

#[test]
fn consecutive_silent_primaries_get_no_backoff() {
    let mut simulation = create_cluster(13, 1);
    let mut silent_indices = list_collectors(&simulation);
    let running = silent_indices.split_off(4);
    simulation.set_message_filter(move |envelope| !silent_indices.contains(&envelope.sender));
    // A fork needs a leader, so the backups cannot certify the height.
    submit_fork(&mut simulation, 3, &running);
    for term in 0..4 {
        let duration = wait_for_term(&mut simulation, running[0], term + 1);
        assert!(duration < SILENCE_TIMEOUT + DELIVERY_MARGIN, "term {term} lasted {duration:?}");
    }
    wait_for_height(&mut simulation, 3);
}

#[test]
fn unanswered_request_for_decisions_is_repeated_to_several_peers() {
    let (recipient_counts, duration) =
        catch_up_with_silent_sources(|message| matches!(message, Message::FetchDecisions { .. }));
    assert!(matches!(recipient_counts[..], [1, (2..), ..]), "recipient_counts is {recipient_counts:?}");
    assert!(duration < FETCH_TIMEOUT * 3, "duration is {duration:?}");
}

#[test]
fn silent_source_does_not_cost_a_timeout_per_entry() {
    let (recipient_counts, duration) =
        catch_up_with_silent_sources(|message| matches!(message, Message::FetchObject(_)));
    assert!(
        matches!(recipient_counts[..], [1, (2..), (2..), ..]),
        "recipient_counts is {recipient_counts:?}"
    );
    assert!(duration < FETCH_TIMEOUT * 3, "duration is {duration:?}");
}

#[test]
fn recovered_member_demotes_an_unreachable_primary_without_waiting_for_a_heartbeat() {
    let mut checked_count = 0;
    for seed in 0..8 {
        let mut simulation = create_cluster(4, seed);
        simulation.parameters.max_latency = Duration::ZERO;
        let collectors = list_collectors(&simulation);
        let member = collectors[1 + seed as usize % 3];
        let traffic = record_traffic(&mut simulation, |message| !matches!(message, Message::Status(_)));
        simulation.crash_node(member);
        simulation.start_node(member);
        // The primary's broadcasts connect it to `member`, which is still recovering.
        stop_chain_at(&mut simulation, 3);
        simulation.crash_node(collectors[0]);
        simulation.advance_time(DELIVERY_MARGIN);
        let is_demotion = |(_, message): &(Envelope, Message)| {
            matches!(message, Message::Signed { statement: Statement::Demotion { .. }, .. })
        };
        // The seed decides whether a crashed host resets its connections, which reports it as unreachable.
        if traffic.borrow().iter().any(is_demotion) {
            record_traffic(&mut simulation, |_| true);
            wait_until(&mut simulation, |simulation| {
                simulation.nodes[member].get_status().unwrap().state == State::Active
            });
            let duration = wait_for_term(&mut simulation, member, 1);
            assert!(duration < DELIVERY_MARGIN, "seed {seed}: duration is {duration:?}");
            checked_count += 1;
        }
    }
    assert_ne!(checked_count, 0);
}

/// Drops every message of `indices` but the proofs of terms, and with `keeps_view` everyone's timeouts.
fn stall_primaries(simulation: &mut Simulation, indices: Vec<usize>, keeps_view: bool) {
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Aggregate(Multisignature { statement: Statement::Demotion { .. }, .. }) => true,
        Message::Signed { statement: Statement::Timeout { .. }, .. } if keeps_view => false,
        _ => !indices.contains(&envelope.sender),
    });
}

#[test]
fn stalling_primary_is_demoted_at_the_minimum_duration_of_its_term() {
    let mut simulation = create_cluster(10, 1);
    simulation.advance_time(SHORT_TERM);
    let collectors = list_collectors(&simulation);
    // A view change counts as progress, which restarts the timer.
    stall_primaries(&mut simulation, collectors[..3].to_vec(), true);
    submit_fork(&mut simulation, 3, &collectors[3..]);
    for (term, timeout_count) in [(0, 1), (1, 1), (2, 2)] {
        let duration = wait_for_term(&mut simulation, collectors[3], term + 1);
        assert!(duration < STEP_TIMEOUT * timeout_count + DELIVERY_MARGIN, "term {term} lasted {duration:?}");
    }
}

#[test]
fn primary_that_has_finalized_a_height_gets_no_extension() {
    let mut simulation = create_cluster(13, 1);
    let collectors = list_collectors(&simulation);
    stall_primaries(&mut simulation, collectors[..3].to_vec(), false);
    for height in 3..=4 {
        submit_fork(&mut simulation, height, &collectors[3..]);
        wait_for_height(&mut simulation, height);
    }
    simulation.advance_time(DELIVERY_MARGIN);
    stall_primaries(&mut simulation, collectors[..4].to_vec(), false);
    submit_fork(&mut simulation, 5, &collectors[4..]);
    let duration = wait_for_term(&mut simulation, collectors[4], 4);
    assert!((STEP_TIMEOUT..STEP_TIMEOUT * 2).contains(&duration), "term 3 ended after {duration:?}");
}

#[test]
fn later_blocks_do_not_postpone_the_first_timeout() {
    let mut simulation = create_cluster(4, 1);
    let collectors = list_collectors(&simulation);
    stall_primaries(&mut simulation, vec![collectors[0]], false);
    let mut parent_hash = simulation.get_certified_hash(2).unwrap();
    for height in 3..=8 {
        let block = create_block(height, 100 + height, height as u8, parent_hash);
        collectors.iter().for_each(|index| _ = simulation.submit_block(*index, block).unwrap());
        parent_hash = block.block_hash;
        simulation.advance_time(STEP_TIMEOUT / 3);
    }
    assert_eq!(simulation.nodes[collectors[1]].get_status().unwrap().term, 1);
}

#[test]
fn heights_are_timely_when_all_collectors_are_cut_off_on_a_slow_network() {
    for seed in 0..3 {
        let mut simulation = Simulation::new(Parameters {
            committee_size: 13,
            epoch_length: 1000,
            ..Parameters::new_fault_free(seed)
        });
        wait_for_height(&mut simulation, 1);
        (simulation.parameters.max_latency, simulation.parameters.max_backlog) =
            (Duration::from_millis(120), 50);
        wait_for_height(&mut simulation, 30);
        let mut collectors = list_collectors(&simulation);
        collectors.rotate_left(simulation.nodes[0].get_status().unwrap().term as usize);
        let observer = collectors[5];
        simulation.set_message_filter(move |envelope| !collectors[..4].contains(&envelope.sender));
        for height in 31..=38 {
            wait_until(&mut simulation, |simulation| {
                simulation.nodes[observer].get_published_height() >= Some(height)
            });
            let round = simulation.nodes[observer].read_certificate(height).unwrap().body.round;
            let latency = simulation.now - simulation.genesis.schedule.round_interval * (round - 1) as u32;
            assert!(
                latency <= Duration::from_secs(2),
                "seed {seed}: height {height} has latency {latency:?}"
            );
        }
    }
}
