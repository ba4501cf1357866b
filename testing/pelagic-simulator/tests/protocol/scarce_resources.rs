//! Backlogs of exactly `q` members in three regions, whose queues are short or whose processors are busy.

use std::time::Duration;

use pelagic_simulator::overload::{Resource, measure_backlog, start_chain};
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation, Step};

use crate::support::wait_for_height;

/// A test that is expected to fail ends at its first late seed.
const SEARCHED_SEED_COUNT: u64 = 24;

/// Returns a chain with 0.2% loss, whose usual load takes `utilization` of `resource`.
fn start_exact_quorum(parameters: Parameters, resource: Resource, utilization: f64) -> Simulation {
    let committee_size = parameters.committee_size;
    let mut simulation = start_chain(Parameters {
        regional_loss_probability: Some(0.0),
        max_backlog: 4000,
        corrupts_shadows: false,
        ..parameters
    });
    simulation.parameters.get_hardware().loss_probability = 0.002;
    (committee_size - simulation.get_fault_bound()..committee_size)
        .for_each(|index| simulation.crash_node(index));
    simulation
        .execute_steps(&[Step::Wait(Duration::from_secs(5)), Step::LimitCapacity(resource, utilization)]);
    simulation
}

/// The chain submits 15 s of blocks at once, on links at 60% that queue for `queue_duration`.
fn assert_burst_drains(seed: u64, queue_duration: Duration) {
    let parameters = Parameters { round_interval_ms: 100, ..Parameters::new_with_hardware(seed, 10) };
    let mut simulation = start_exact_quorum(parameters, Resource::Link, 0.6);
    let link = &mut simulation.parameters.get_hardware().link;
    link.queue_size = (link.bits_per_second as f64 / 8.0 * queue_duration.as_secs_f64()) as _;
    simulation.withhold_blocks(150);
    assert!(measure_backlog(&simulation) > 100);
    let timeout = Duration::from_secs(20);
    let is_drained = simulation.run_until(timeout, |simulation| measure_backlog(simulation) <= 10);
    assert!(
        is_drained,
        "P6: seed {seed} is {} heights behind after {timeout:?}",
        measure_backlog(&simulation)
    );
}

#[test]
fn burst_drains_behind_queues_of_2_seconds() {
    assert_burst_drains(0, Duration::from_secs(2));
}

/// Expected to fail in about half of the seeds: "The slowest links" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn burst_drains_behind_queues_of_150_milliseconds() {
    (0..SEARCHED_SEED_COUNT).for_each(|seed| assert_burst_drains(seed, Duration::from_millis(150)));
}

/// The partition closes the connections of its members, which the simulator opens again without a delay.
fn assert_timely_height_after_a_partition(seed: u64, utilization: f64) {
    let parameters = Parameters::new_with_hardware(seed, 22);
    let mut simulation = start_exact_quorum(parameters, Resource::Processor, utilization);
    let stopped = Vec::from_iter((0..22).filter(|index| !simulation.nodes[*index].is_running()));
    let partition =
        [Step::ChooseVictims, Step::IsolateVictims, Step::Wait(Duration::from_secs(40)), Step::Heal];
    simulation.execute_steps(&partition);
    stopped.into_iter().for_each(|index| simulation.crash_node(index));
    assert!(measure_backlog(&simulation) > 70);
    let (started_at, final_height) = (simulation.now, simulation.get_final_height().unwrap());
    wait_for_height(&mut simulation, final_height + 1);
    let duration = simulation.now - started_at;
    assert!(duration <= LATENCY_LIMIT, "P6: seed {seed} takes {duration:?}");
}

#[test]
fn first_height_after_a_partition_of_40_seconds_is_timely_on_idle_processors() {
    assert_timely_height_after_a_partition(0, 0.02);
}

/// Expected to fail: "Restarts and partitions with exactly a quorum" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn first_height_after_a_partition_of_40_seconds_is_timely_on_processors_at_75_percent() {
    (0..SEARCHED_SEED_COUNT).for_each(|seed| assert_timely_height_after_a_partition(seed, 0.75));
}
