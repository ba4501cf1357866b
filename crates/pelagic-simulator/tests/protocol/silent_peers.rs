//! How soon validators stop waiting for a primary or a source that does not answer.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::State;
use pelagic_protocol::message::Message;
use pelagic_protocol::statement::Statement;
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::support::{
    create_block, list_collectors, record_traffic, stop_chain_at, wait_for_height, wait_until,
};

const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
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
    let parent_hash = simulation.get_certified_hash(2).unwrap();
    let blocks = [1, 2].map(|hash_byte| create_block(3, 100, hash_byte, parent_hash));
    for (rank, &index) in running.iter().enumerate() {
        simulation.submit_block(index, blocks[rank % 2]).unwrap();
        simulation.submit_block(index, blocks[1 - rank % 2]).unwrap();
    }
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
