//! Exactly `q` members that can sign, of which one is slow. No further collector can help, so the wait must add little
//! work (C7, C13).

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_protocol::types::identifiers::{InstanceId, Position};
use pelagic_protocol::types::message::{AgreementMessage, Subject};
use pelagic_protocol::types::statement::Statement;
use pelagic_simulator::overload::{measure_backlog, start_chain};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{Traffic, get_agreement, get_subject, record_traffic};

const COMMITTEE_SIZE: usize = 22;
const QUORUM: usize = 15;

/// Returns a chain on one site whose last `f` members are down, and a running member that is no collector.
fn start_exact_quorum(seed: u64) -> (Simulation, usize) {
    start_with_collector_count(seed, Config::default().collector_count)
}

fn start_with_collector_count(seed: u64, collector_count: usize) -> (Simulation, usize) {
    let parameters = Parameters::new_with_hardware(seed, COMMITTEE_SIZE);
    let mut simulation = start_chain(Parameters {
        config: Config { collector_count, ..parameters.config.clone() },
        max_latency: Duration::from_millis(1),
        corrupts_shadows: false,
        ..parameters
    });
    (QUORUM..COMMITTEE_SIZE).for_each(|index| simulation.crash_node(index));
    simulation.advance_time(Duration::from_secs(5));
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.advance_time(Duration::from_secs(5));
    let collectors = list_senders(&traffic, |message| matches!(message, AgreementMessage::Outcome { .. }));
    let index = (0..QUORUM).find(|index| !collectors.contains(index));
    (simulation, index.expect("the collectors are fewer than `QUORUM`"))
}

fn list_senders(traffic: &Traffic, is_selected: fn(&AgreementMessage) -> bool) -> BTreeSet<usize> {
    let traffic = traffic.borrow();
    let selected = traffic.iter().filter(|(_, message)| get_agreement(message).is_some_and(is_selected));
    selected.map(|(envelope, _)| envelope.sender).collect()
}

fn is_ticket(message: &AgreementMessage) -> bool {
    matches!(message, AgreementMessage::Backup { .. })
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
        let (mut simulation, index) = start_exact_quorum(seed);
        let traffic = record_traffic(&mut simulation, |_| true);
        let retry_count = simulation.get_counter("retries");
        simulation.stall_node(index, Duration::from_millis(3100));
        simulation.advance_time(Duration::from_secs(3));
        assert_eq!(list_senders(&traffic, is_ticket), BTreeSet::new(), "seed {seed}");
        // A fallback of all paths needs two retries.
        assert_eq!(simulation.get_counter("retries"), retry_count, "seed {seed}");
    }
}

/// With fewer than `f + 1` ranked collectors, only a backup can confirm the source's notices.
#[test]
fn signer_that_stalls_for_three_seconds_causes_one_draw_beside_few_ranked_collectors() {
    for seed in 0..3 {
        let (mut simulation, index) = start_with_collector_count(seed, 4);
        let traffic = record_traffic(&mut simulation, |_| true);
        simulation.stall_node(index, Duration::from_millis(3100));
        simulation.advance_time(Duration::from_secs(3));
        let draws =
            BTreeSet::from_iter(traffic.borrow().iter().filter_map(|(_, message)| {
                match get_agreement(message)? {
                    AgreementMessage::Backup { position, draw, .. } => Some((*position, *draw)),
                    _ => None,
                }
            }));
        assert_eq!(draws.len(), 1, "seed {seed}: {draws:?}");
    }
}

/// The signer runs for 20 ms in every 3 s, so finality lags throughout.
#[test]
fn late_height_takes_no_more_packets_than_a_timely_one() {
    for seed in 0..3 {
        let (mut simulation, index) = start_exact_quorum(seed);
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
        println!(
            "seed {seed}: {late_count:.0} packets instead of {usual_count:.0}, with a backlog of {backlog}"
        );
        assert!(backlog > 4 && late_count <= usual_count, "seed {seed}");
    }
}

#[test]
fn members_without_a_share_neither_end_a_view_nor_draw_tickets() {
    for seed in 0..3 {
        let (mut simulation, index) = start_exact_quorum(seed);
        for index in QUORUM..COMMITTEE_SIZE {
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
            envelope.sender >= QUORUM && get_subject(message).is_some_and(is_timeout)
        });
        let ticket_senders = list_senders(&traffic, |message| {
            is_ticket(message) && matches!(message.get_position(), Position::Height(_))
        });
        assert_eq!((has_timeout, ticket_senders), (false, BTreeSet::new()), "seed {seed}");
    }
}
