//! Exactly `q` members that can sign, of which one is slow. No further collector can help, so the wait must add little
//! work (C7, C13).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_protocol::types::identifiers::{InstanceId, Position};
use pelagic_protocol::types::message::{AgreementMessage, Subject};
use pelagic_protocol::types::statement::Statement;
use pelagic_simulator::overload::{measure_backlog, start_chain};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{Traffic, get_agreement, get_subject, record_traffic};

/// Its ranked collectors include a correct one.
const SMALL_SIZE: usize = 22;
/// It has fewer than `f + 1` ranked collectors, so only a backup can confirm the source's notices.
const LARGE_SIZE: usize = 31;

/// Returns a chain on one site whose last `f` members are down, and a running member that is no collector.
fn start_exact_quorum(seed: u64, committee_size: usize) -> (Simulation, usize) {
    let mut simulation = start_chain(Parameters {
        max_latency: Duration::from_millis(1),
        corrupts_shadows: false,
        ..Parameters::new_with_hardware(seed, committee_size)
    });
    let quorum = simulation.genesis.committee.get_quorum();
    (quorum..committee_size).for_each(|index| simulation.crash_node(index));
    simulation.advance_time(Duration::from_secs(5));
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.advance_time(Duration::from_secs(5));
    let collectors = list_senders(&traffic, |message| matches!(message, AgreementMessage::Outcome { .. }));
    let index = (0..quorum).find(|index| !collectors.contains(index));
    (simulation, index.expect("the collectors are fewer than `quorum`"))
}

fn list_senders(traffic: &Traffic, is_selected: fn(&AgreementMessage) -> bool) -> BTreeSet<usize> {
    let traffic = traffic.borrow();
    let selected = traffic.iter().filter(|(_, message)| get_agreement(message).is_some_and(is_selected));
    selected.map(|(envelope, _)| envelope.sender).collect()
}

fn is_ticket(message: &AgreementMessage) -> bool {
    matches!(message, AgreementMessage::Backup { .. })
}

/// Returns the heights and draws of the tickets in `traffic`, each with its senders.
fn list_draws(traffic: &Traffic) -> BTreeMap<(Position, u32), BTreeSet<usize>> {
    let mut draws = BTreeMap::<_, BTreeSet<_>>::new();
    for (envelope, message) in traffic.borrow().iter() {
        if let Some(&AgreementMessage::Backup { position: position @ Position::Height(_), draw, .. }) =
            get_agreement(message)
        {
            draws.entry((position, draw)).or_default().insert(envelope.sender);
        }
    }
    draws
}

/// Returns the packets per height that becomes final during `run`.
fn measure_packets(simulation: &mut Simulation, run: impl FnOnce(&mut Simulation)) -> f64 {
    let (packet_count, height) =
        (simulation.get_counter("sent_packets"), simulation.get_final_height().unwrap());
    run(simulation);
    (simulation.get_counter("sent_packets") - packet_count) as f64
        / (simulation.get_final_height().unwrap() - height) as f64
}

#[test]
fn signer_that_stalls_for_three_seconds_causes_no_retry_draw_or_fallback() {
    for seed in 0..3 {
        let (mut simulation, index) = start_exact_quorum(seed, SMALL_SIZE);
        let traffic = record_traffic(&mut simulation, |_| true);
        let retry_count = simulation.get_counter("retries");
        simulation.stall_node(index, Duration::from_millis(3100));
        simulation.advance_time(Duration::from_secs(3));
        assert_eq!(list_senders(&traffic, is_ticket), BTreeSet::new(), "seed {seed}");
        // A fallback of all paths needs two retries.
        assert_eq!(simulation.get_counter("retries"), retry_count, "seed {seed}");
    }
}

#[test]
fn signer_that_stalls_for_three_seconds_causes_one_draw_and_no_fallback_in_a_large_committee() {
    for seed in 0..3 {
        let (mut simulation, index) = start_exact_quorum(seed, LARGE_SIZE);
        let traffic = record_traffic(&mut simulation, |_| true);
        let retry_count = simulation.get_counter("retries");
        simulation.stall_node(index, Duration::from_millis(3100));
        simulation.advance_time(Duration::from_secs(3));
        assert_eq!(list_draws(&traffic).len(), 1, "seed {seed}");
        // Each running member but the stalled one retries for that draw. A fallback of all paths needs two retries.
        let other_count = simulation.genesis.committee.get_quorum() as u64 - 1;
        assert!(simulation.get_counter("retries") <= retry_count + other_count, "seed {seed}");
    }
}

/// Returns the packets of a late height and of a timely one. The signer runs for 20 ms in every 3 s, so finality lags throughout.
fn measure_late_heights(seed: u64, committee_size: usize) -> (f64, f64) {
    let (mut simulation, index) = start_exact_quorum(seed, committee_size);
    let usual_count =
        measure_packets(&mut simulation, |simulation| simulation.advance_time(Duration::from_secs(10)));
    let repeat_stalls = |simulation: &mut Simulation, stall_count| {
        for _ in 0..stall_count {
            simulation.stall_node(index, Duration::from_secs(3));
            simulation.advance_time(Duration::from_millis(3020));
        }
    };
    // The first stalls use up the budget. The heights that are open at either end must be a small part of the others.
    repeat_stalls(&mut simulation, 10);
    let late_count = measure_packets(&mut simulation, |simulation| repeat_stalls(simulation, 30));
    let backlog = measure_backlog(&simulation);
    println!("seed {seed}: {late_count:.0} packets instead of {usual_count:.0}, with a backlog of {backlog}");
    assert!(backlog > 4, "seed {seed}");
    (late_count, usual_count)
}

#[test]
fn late_height_takes_no_more_packets_than_a_timely_one() {
    for seed in 0..3 {
        let (late_count, usual_count) = measure_late_heights(seed, SMALL_SIZE);
        assert!(late_count <= usual_count, "seed {seed}");
    }
}

/// The draws use most of the saving, and the timely count of one seed varies by as much as the rest.
#[test]
fn mean_late_height_takes_no_more_packets_than_a_timely_one_in_a_large_committee() {
    let counts = (0..3).map(|seed| measure_late_heights(seed, LARGE_SIZE));
    assert!(counts.map(|(late_count, usual_count)| late_count - usual_count).sum::<f64>() <= 0.0);
}

#[test]
fn members_without_a_share_neither_end_a_view_nor_draw_tickets() {
    assert_passive_members_without_a_share(SMALL_SIZE, 0);
}

#[test]
fn members_without_a_share_neither_end_a_view_nor_draw_tickets_in_a_large_committee() {
    assert_passive_members_without_a_share(LARGE_SIZE, 1);
}

/// The share holders make `expected_draw_count` draws, as they do without those members.
fn assert_passive_members_without_a_share(committee_size: usize, expected_draw_count: usize) {
    for seed in 0..3 {
        let (mut simulation, index) = start_exact_quorum(seed, committee_size);
        let quorum = simulation.genesis.committee.get_quorum();
        for index in quorum..committee_size {
            simulation.wipe_disk(index);
            simulation.start_node(index);
        }
        simulation.advance_time(Duration::from_millis(300));
        let traffic = record_traffic(&mut simulation, |_| true);
        simulation.stall_node(index, Duration::from_millis(3100));
        simulation.advance_time(Duration::from_secs(3));
        let has_timeout = traffic.borrow().iter().any(|(envelope, message)| {
            let is_timeout = |subject: &Subject| {
                matches!(
                    subject,
                    Subject::Statement(Statement::Timeout { instance: InstanceId::Block { .. }, .. })
                )
            };
            envelope.sender >= quorum && get_subject(message).is_some_and(is_timeout)
        });
        let draws = list_draws(&traffic);
        let has_ticket = draws.values().flatten().any(|sender| *sender >= quorum);
        assert_eq!(
            (has_timeout, has_ticket, draws.len()),
            (false, false, expected_draw_count),
            "seed {seed}"
        );
    }
}
