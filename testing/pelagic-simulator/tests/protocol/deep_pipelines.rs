//! Exactly `q` members with many open heights, where a loss or a burst affects a whole run of them.

use std::time::Duration;

use pelagic_simulator::overload::{measure_backlog, start_chain};
use pelagic_simulator::{Geography, LATENCY_LIMIT, Parameters, Simulation};

/// More than a sixteenth of any route, so that no rule can take the changed delay for a constant one.
const ROUTE_JITTER: Duration = Duration::from_millis(30);

fn start_exact_quorum(parameters: Parameters) -> Simulation {
    let committee_size = parameters.committee_size;
    let mut simulation = start_chain(Parameters { max_backlog: 4000, corrupts_shadows: false, ..parameters });
    (committee_size - simulation.get_fault_bound()..committee_size)
        .for_each(|index| simulation.crash_node(index));
    simulation
}

/// Returns the age of the oldest block that a running member does not serve.
fn measure_lag(simulation: &Simulation) -> Duration {
    simulation.genesis.schedule.round_interval * measure_backlog(simulation) as u32
}

/// Submits the blocks of `round_count` rounds at once, and requires that the lag falls to half of P6's limit in `timeout`.
fn assert_burst_drains(simulation: &mut Simulation, round_count: u32, timeout: Duration) {
    simulation.withhold_blocks(round_count);
    let (started_at, packet_count) = (simulation.now, simulation.get_counter("sent_packets"));
    let is_drained = simulation.run_until(timeout, |simulation| measure_lag(simulation) <= LATENCY_LIMIT / 2);
    println!(
        "the lag is {:?} after {:?} and {} packets",
        measure_lag(simulation),
        simulation.now - started_at,
        simulation.get_counter("sent_packets") - packet_count
    );
    assert!(is_drained, "P6: finality is {:?} behind after {timeout:?}", measure_lag(simulation));
}

/// Each member in turn receives no message for a second.
fn assert_timely_after_brief_losses(parameters: Parameters) {
    let mut simulation = start_exact_quorum(parameters);
    simulation.advance_time(Duration::from_secs(3));
    for index in 0..simulation.nodes.len() - simulation.get_fault_bound() {
        simulation.set_message_filter(move |envelope| envelope.recipient != index);
        simulation.advance_time(Duration::from_secs(1));
        simulation.set_message_filter(|_| true);
        let (started_at, mut max_latency) = (simulation.now, Duration::ZERO);
        while measure_lag(&simulation) > LATENCY_LIMIT / 3 || simulation.now < started_at + LATENCY_LIMIT {
            simulation.advance_time(Duration::from_millis(20));
            max_latency = max_latency.max(measure_lag(&simulation).min(simulation.now - started_at));
            assert!(max_latency <= LATENCY_LIMIT, "P6: a height after the loss at node {index} is late");
        }
        println!("the heights after the loss at node {index} take up to {max_latency:?}");
    }
}

/// Every packet takes a second for 8 s, which saturates the members. Afterward no round trip exceeds `max_round_trip`.
#[test]
fn saturation_ends_under_jitter_and_loss() {
    let round_trip = Duration::from_millis(40);
    let mut simulation = start_exact_quorum(Parameters {
        round_interval_ms: 100,
        max_latency: round_trip,
        ..Parameters::new_with_hardware(0, 13)
    });
    let hardware = simulation.parameters.get_hardware();
    (hardware.max_jitter, hardware.loss_probability) = (Duration::from_millis(100), 0.02);
    simulation.advance_time(Duration::from_secs(10));
    simulation.parameters.max_latency = Duration::from_secs(2);
    simulation.advance_time(Duration::from_secs(8));
    simulation.parameters.max_latency = round_trip;
    assert_burst_drains(&mut simulation, 0, Duration::from_secs(40));
}

#[test]
fn loss_of_a_second_delays_no_later_height_in_three_regions() {
    assert_timely_after_brief_losses(Parameters::new_with_round_interval(0, 7, 20));
}

#[test]
#[ignore = "with 256 open heights, the simulation takes minutes"]
fn burst_at_5_ms_rounds_drains_within_the_rate_limit_of_the_datagrams() {
    let mut simulation = start_exact_quorum(Parameters {
        round_interval_ms: 5,
        max_latency: Duration::from_millis(1),
        ..Parameters::new_with_hardware(0, 4)
    });
    simulation.advance_time(Duration::from_secs(2));
    assert_burst_drains(&mut simulation, 1000, Duration::from_secs(20));
    assert_eq!(simulation.get_counter("throttled_datagrams"), 0);
}

/// Round trips take 40 to 240 ms.
#[test]
fn burst_drains_under_jitter_and_loss() {
    let mut simulation = start_exact_quorum(Parameters {
        round_interval_ms: 100,
        max_latency: Duration::from_millis(40),
        ..Parameters::new_with_hardware(0, 25)
    });
    let hardware = simulation.parameters.get_hardware();
    (hardware.max_jitter, hardware.loss_probability) = (Duration::from_millis(100), 0.02);
    simulation.advance_time(Duration::from_secs(5));
    assert_burst_drains(&mut simulation, 60, Duration::from_secs(30));
    simulation.advance_time(LATENCY_LIMIT);
    simulation.take_latencies();
    simulation.advance_time(Duration::from_secs(5));
    let mut latencies = simulation.take_latencies();
    latencies.sort();
    let median = latencies[latencies.len() / 2];
    assert!(median <= LATENCY_LIMIT / 2, "P6: the median latency after the burst is {median:?}");
}

/// With 4% loss, a step of 49 members loses as many datagrams as one of 1,000 with 0.2%.
#[test]
fn saturation_ends_on_lossy_links_after_its_queue_has_drained() {
    let mut simulation = start_exact_quorum(Parameters::new_with_round_interval(0, 49, 200));
    simulation.parameters.get_hardware().loss_probability = 0.04;
    simulation.advance_time(Duration::from_secs(5));
    simulation.parameters.get_hardware().max_jitter = Duration::from_millis(2500);
    simulation.advance_time(Duration::from_secs(10));
    simulation.parameters.get_hardware().max_jitter = Duration::ZERO;
    let (started_at, timeout) = (simulation.now, Duration::from_secs(30));
    let is_drained = simulation.run_until(timeout, |simulation| measure_lag(simulation) <= LATENCY_LIMIT / 2);
    println!("the lag is {:?} after {:?}", measure_lag(&simulation), simulation.now - started_at);
    assert!(is_drained, "P6: finality is {:?} behind after {timeout:?}", measure_lag(&simulation));
}

/// The quorum consists of 14 European members and 3 distant ones. The chain starts with the round trips of `first_geography`.
fn assert_drains_beside_distant_members(seed: u64, first_geography: Geography, max_jitter: Duration) {
    let mut simulation = start_chain(Parameters {
        geography: first_geography,
        ..Parameters::new_with_round_interval(seed, 25, 50)
    });
    (0..3).chain(17..22).for_each(|index| simulation.crash_node(index));
    let hardware = simulation.parameters.get_hardware();
    (hardware.loss_probability, hardware.max_jitter) = (0.02, max_jitter);
    simulation.advance_time(Duration::from_secs(3));
    simulation.parameters.geography = Geography::EightSites;
    assert_burst_drains(&mut simulation, 160, Duration::from_secs(10));
}

#[test]
fn burst_drains_beside_distant_members() {
    assert_drains_beside_distant_members(0, Geography::EightSites, Duration::ZERO);
}

/// Expected to fail: "A longer route to a few members" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn burst_drains_after_the_route_to_a_few_members_has_changed() {
    (0..16).for_each(|seed| assert_drains_beside_distant_members(seed, Geography::OneSite, Duration::ZERO));
}

#[test]
fn burst_drains_under_jitter_beside_distant_members() {
    assert_drains_beside_distant_members(0, Geography::EightSites, ROUTE_JITTER);
}

/// Expected to fail: "A longer route to a few members" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn burst_drains_under_jitter_after_the_route_to_a_few_members_has_changed() {
    (0..16).for_each(|seed| assert_drains_beside_distant_members(seed, Geography::OneSite, ROUTE_JITTER));
}
