//! Exactly `q` members at 100 ms rounds in three regions, where a failure must not multiply the traffic (C12, C13).

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{AgreementMessage, Announcement, Lane, Message};
use pelagic_protocol::types::report::Step;
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Placement, Plan, Simulation};

use crate::support::{get_agreement, record_traffic, wait_for_height};

const COMMITTEE_SIZE: usize = 19;
const QUORUM: usize = 13;

fn create_parameters(seed: u64) -> Parameters {
    Parameters {
        committee_size: COMMITTEE_SIZE,
        round_interval_ms: 100,
        epoch_length: 10_000,
        max_backlog: 1000,
        is_synchronous: true,
        regional_loss_probability: Some(0.0),
        corrupts_shadows: false,
        ..Parameters::new_fault_free(seed)
    }
}

/// Returns a chain whose collectors have settled, and a member that is no standing collector.
fn start_exact_quorum(seed: u64) -> (Simulation, usize) {
    let mut simulation = start_chain(create_parameters(seed));
    (QUORUM..COMMITTEE_SIZE).for_each(|index| simulation.crash_node(index));
    simulation.advance_time(Duration::from_secs(5));
    let collectors = list_collectors(&mut simulation);
    let index = (0..QUORUM).find(|index| collectors.iter().all(|(collector, _)| collector != index));
    simulation.take_latencies();
    (simulation, index.expect("nine collectors are fewer than `QUORUM`"))
}

/// Runs for a second, and returns who has sent the outcomes of which step for most of its heights.
fn list_collectors(simulation: &mut Simulation) -> BTreeSet<(usize, Step)> {
    let traffic = record_traffic(simulation, |_| true);
    simulation.advance_time(Duration::from_secs(1));
    let outcomes = BTreeSet::from_iter(traffic.take().into_iter().filter_map(|(envelope, message)| {
        let AgreementMessage::Outcome { outcome, .. } = get_agreement(&message)? else { return None };
        Some(((envelope.sender, outcome.get_step()), outcome.get_position()))
    }));
    let collectors = outcomes.iter().map(|(collector, _)| *collector);
    collectors
        .filter(|collector| outcomes.iter().filter(|(other, _)| other == collector).count() > 5)
        .collect()
}

/// Runs for `duration`, and returns the number of messages.
fn count_messages(simulation: &mut Simulation, duration: Duration) -> u64 {
    let start_count = simulation.get_counter("certification_messages");
    simulation.advance_time(duration);
    simulation.get_counter("certification_messages") - start_count
}

fn take_max_latency(simulation: &mut Simulation) -> Duration {
    simulation.take_latencies().into_iter().max().expect("a height was published")
}

#[test]
fn stalled_signer_causes_few_retries_and_less_than_twice_the_traffic() {
    for (seed, stall_ms) in [(0, 450), (1, 900), (2, 2500)] {
        let (mut simulation, index) = start_exact_quorum(seed);
        let (stall, period) = (Duration::from_millis(stall_ms), Duration::from_millis(stall_ms + 1500));
        let usual_count = count_messages(&mut simulation, period);
        let retry_count = simulation.get_counter("retries");
        simulation.stall_node(index, stall);
        let count = count_messages(&mut simulation, period);
        let retry_count = simulation.get_counter("retries") - retry_count;
        println!(
            "a stall of {stall:?}: {count} messages instead of {usual_count}, and {retry_count} retries"
        );
        assert!(count < 2 * usual_count && retry_count <= 3 * QUORUM as u64, "a stall of {stall:?}");
        assert!(take_max_latency(&mut simulation) < stall + Duration::from_millis(600));
    }
}

#[test]
fn collectors_repair_a_lost_signature_or_outcome_without_a_timeout() {
    let (mut simulation, index) = start_exact_quorum(0);
    let timeout_count = simulation.get_counter("source_timeouts");
    for (step, loses_outcome) in [
        (Step::Vote, false),
        (Step::Sign, false),
        (Step::Store, false),
        (Step::Vote, true),
        (Step::Sign, true),
    ] {
        let height = simulation.get_final_height().unwrap() + 8;
        let mut paths = BTreeSet::new();
        // Each path loses the first such message.
        simulation.set_message_filter(move |envelope| {
            let message = Message::decode(&envelope.payload).unwrap();
            let Some(message) = get_agreement(&message) else { return true };
            let is_affected = match message {
                AgreementMessage::Signature { subject, .. } => {
                    !loses_outcome && envelope.sender == index && subject.get_step() == step
                }
                AgreementMessage::Outcome { outcome, .. } => {
                    loses_outcome
                        && envelope.recipient == index
                        && outcome.get_step() == step
                        && paths.is_empty()
                }
                _ => false,
            };
            !(is_affected
                && message.get_position() == Position::Height(Height(height))
                && paths.insert((envelope.sender, envelope.recipient)))
        });
        wait_for_height(&mut simulation, height + 8);
        let latency = take_max_latency(&mut simulation);
        assert!(latency < Duration::from_millis(620), "{step:?}, {loses_outcome}: {latency:?}");
    }
    assert_eq!(simulation.get_counter("source_timeouts"), timeout_count);
}

/// The others finalize without it, so each history response gives it another lowest height to retry.
#[test]
fn member_that_gets_no_outcome_retries_within_its_budgets() {
    let mut simulation = start_chain(create_parameters(0));
    simulation.advance_time(Duration::from_secs(2));
    let retry_count = Rc::new(Cell::new(0));
    let counter = retry_count.clone();
    simulation.set_message_filter(move |envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        let is_retry =
            matches!(get_agreement(&message), Some(AgreementMessage::Signature { is_retry: true, .. }));
        counter.set(counter.get() + u32::from(envelope.sender == 7 && is_retry));
        envelope.recipient != 7 || envelope.lane != Lane::Certification
    });
    simulation.advance_time(Duration::from_secs(6));
    assert!((1..150 * 6).contains(&retry_count.get()), "{} retries in 6 s", retry_count.get());
}

/// A region that another one serves as fast replaces no collector, so one after another stalls until a lease has ended.
#[test]
fn collector_that_was_replaced_during_a_stall_leaves_one_in_its_region() {
    let (mut simulation, _) = start_exact_quorum(1);
    let collectors = list_collectors(&mut simulation);
    // A renewal then makes each lease outlast a stall.
    simulation.advance_time(Duration::from_secs(8));
    simulation.start_node(QUORUM);
    simulation.advance_time(Duration::from_secs(3));
    let mut collectors = Vec::from_iter(collectors);
    collectors.sort_by_key(|(index, step)| Reverse((*step, index % 3)));
    let has_resignation = collectors.into_iter().any(|(index, step)| {
        let traffic = record_traffic(&mut simulation, |_| true);
        simulation.stall_node(index, Duration::from_secs(2));
        // The stall, the lifetime of a proxy, and the time until a resignation.
        simulation.advance_time(Duration::from_secs(8));
        let has_resignation = traffic.take().iter().any(|(_, message)| {
            matches!(message, Message::Announcement(Announcement { step: other, lease_ms: 0, .. }) if *other == step)
        });
        let later_collectors = list_collectors(&mut simulation);
        let regions = later_collectors.iter().filter(|(_, other)| *other == step).map(|(index, _)| index % 3);
        assert_eq!(regions.clone().count(), BTreeSet::from_iter(regions).len(), "{step:?}: {later_collectors:?}");
        has_resignation
    });
    assert!(has_resignation);
}

#[test]
fn collectors_that_falsely_wait_and_serve_only_the_ranked_ones_cause_a_bounded_delay() {
    for (seed, delay_ms) in [(0, 450), (1, 5000), (2, 5000)] {
        let behavior = Behavior::StallingCollector { delay_ms };
        let mut simulation = Simulation::new(Parameters {
            plan: Some(Plan::new(Placement::Random, behavior, COMMITTEE_SIZE - QUORUM)),
            latency_limit: Some(LATENCY_LIMIT),
            ..create_parameters(seed)
        });
        wait_for_height(&mut simulation, 100);
        let latency = take_max_latency(&mut simulation);
        assert!(latency <= LATENCY_LIMIT, "seed {seed}: {latency:?}");
    }
}

fn create_site_parameters() -> Parameters {
    Parameters {
        committee_size: 7,
        regional_loss_probability: None,
        max_latency: Duration::from_millis(1),
        max_block_jitter: Duration::ZERO,
        ..create_parameters(0)
    }
}

#[test]
fn each_step_has_its_own_collector_on_one_site() {
    let collectors = list_collectors(&mut start_chain(create_site_parameters()));
    let indices = BTreeSet::from_iter(collectors.iter().map(|(index, _)| *index));
    assert_eq!((collectors.len(), indices.len()), (3, 3), "{collectors:?}");
}

/// Its members still send it their signatures, so nobody replaces it.
#[test]
fn collector_that_restarts_within_its_lease_announces_another() {
    let mut simulation = start_chain(create_site_parameters());
    let collectors = list_collectors(&mut simulation);
    let (index, _) = *collectors.iter().find(|(_, step)| *step == Step::Sign).unwrap();
    simulation.parameters.max_backlog = 0;
    simulation.advance_time(Duration::from_millis(500));
    simulation.crash_node(index);
    simulation.start_node(index);
    simulation.advance_time(Duration::from_millis(100));
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.parameters.max_backlog = 1;
    simulation.advance_time(Duration::from_millis(300));
    let announcers = BTreeSet::from_iter(traffic.take().into_iter().filter_map(|(envelope, message)| {
        matches!(message, Message::Announcement(Announcement { step: Step::Sign, .. }))
            .then_some(envelope.sender)
    }));
    assert_eq!(announcers, [index].into());
}
