//! Limited links and processors. `pelagic-simulator overload` runs the same inputs at full size.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::identifiers::{Height, InstanceId};
use pelagic_protocol::types::statement::Vote;
use pelagic_simulator::overload::{
    Overload, Resource, measure_catch_up, measure_drain_time, measure_genesis, measure_handoff, start_chain,
};
use pelagic_simulator::{LATENCY_LIMIT, Link, Parameters, Placement, Plan, Simulation, Step};

use crate::support::{get_vote, record_traffic, wait_for_height, wait_until};

/// A test that is expected to fail ends at its first late seed.
const SEARCHED_SEED_COUNT: u64 = 48;

fn assert_backlog_drains(overload: Overload) {
    let report = overload.measure_overload(overload.build_parameters(0));
    assert!(report.duration.is_some_and(|duration| duration < Duration::from_secs(6)), "{report}");
}

#[test]
fn backlog_drains_on_a_busy_link() {
    assert_backlog_drains(Overload::LinkBurst);
}

#[test]
fn backlog_drains_on_a_busy_processor() {
    assert_backlog_drains(Overload::ProcessorBurst);
}

#[test]
fn backlog_drains_if_the_quorum_needs_one_member_with_a_half_full_link() {
    assert_drains_behind_one_link(0, 0.5);
}

/// Expected to fail in about a third of the seeds: the timeouts of the burst fill that link before a probe shows it.
#[test]
#[should_panic(expected = "P6: ")]
fn backlog_drains_if_the_quorum_needs_one_member_with_a_link_at_75_percent() {
    (0..32).for_each(|seed| assert_drains_behind_one_link(seed, 0.75));
}

fn assert_drains_behind_one_link(seed: u64, utilization: f64) {
    let mut simulation = start_chain(Parameters::new_with_hardware(seed, 10));
    (7..10).for_each(|index| simulation.crash_node(index));
    let limit = Step::LimitCapacity(Resource::OneLink, utilization);
    simulation.execute_steps(&[Step::AwaitHeights(4), limit, Step::WithholdBlocks(12)]);
    let duration = measure_drain_time(&mut simulation);
    assert!(
        duration.is_some_and(|duration| duration < Duration::from_secs(20)),
        "P6: seed {seed} takes {duration:?}"
    );
    println!("the backlog drains in {duration:?}");
}

#[test]
fn handoff_on_slow_links_ends_and_keeps_finality_within_its_limit() {
    let parameters =
        Parameters { epoch_length: 120, phase_window_ms: 1875, ..Parameters::new_with_hardware(0, 13) };
    let report = measure_handoff(parameters, Link::new(900_000), Simulation::crash_node);
    assert!(report.duration.is_some(), "{report}");
    assert!(report.latencies.last().is_some_and(|latency| *latency <= LATENCY_LIMIT), "{report}");
}

/// The dealings alone fill the links for 8 s, and the queues are too short for the probes to show.
#[test]
fn genesis_on_saturated_links_downloads_each_dealing_once_and_needs_no_encryption() {
    let mut parameters = Parameters { committee_size: 48, ..Overload::SharedGenesis.build_parameters(0) };
    parameters.get_hardware().host_count = 12;
    let report = measure_genesis(parameters, Link { queue_size: 8 << 10, ..Link::new(500_000) });
    println!("{report}");
    assert!(report.duration.is_some() && report.copy_count < Some(1.2), "{report}");
}

/// One copy takes 6 s.
#[test]
fn member_on_a_slow_link_downloads_its_history_once() {
    let report = measure_catch_up(Parameters::new_with_hardware(0, 4), Link::new(100_000), 300);
    assert!(report.duration.is_some() && report.copy_count < Some(2.0), "{report}");
}

/// The jitter holds the brake of both sources at its minimum.
#[test]
fn long_stall_does_not_slow_the_catch_up_that_ends_it() {
    for seed in 0..3 {
        let [early, late] =
            [1, 30].map(|seconds| measure_jittered_catch_up(seed, 635, Duration::from_secs(seconds)));
        println!("seed {seed}: {early:?} after a short stall, and {late:?} after a long one");
        assert!(late < 2 * early && late < Duration::from_secs(8), "seed {seed}");
    }
}

/// The simulated streams take reordering for loss, so each carries only about 25 kB/s.
#[test]
fn member_that_the_quorum_needs_fetches_2000_heights_within_14_seconds_under_jitter() {
    let duration = measure_jittered_catch_up(0, 2000, Duration::from_secs(1));
    println!("the stall ends after {duration:?}");
    assert!(duration < Duration::from_secs(14), "P6: the stall ends after {duration:?}");
}

/// Node 0 of 4 misses `height_count` heights, and returns `stall_duration` after node 1 has stopped. Returns how long the
/// next height then takes.
fn measure_jittered_catch_up(seed: u64, height_count: u32, stall_duration: Duration) -> Duration {
    let mut simulation = start_chain(Parameters::new_with_hardware(seed, 4));
    simulation.crash_node(0);
    simulation.parameters.get_hardware().max_jitter = Duration::from_millis(100);
    simulation.advance_time(simulation.genesis.schedule.round_interval * height_count);
    simulation.crash_node(1);
    simulation.advance_time(stall_duration);
    let (started_at, final_height) = (simulation.now, simulation.get_final_height());
    simulation.start_node(0);
    wait_until(&mut simulation, |simulation| simulation.get_final_height() > final_height);
    simulation.now - started_at
}

/// Returns a chain without datagrams whose last `f` members are down, on links that its usual load uses to
/// `utilization`.
fn start_chain_on_busy_links(mut parameters: Parameters, utilization: f64) -> Simulation {
    let committee_size = parameters.committee_size;
    let hardware = parameters.get_hardware();
    (hardware.has_datagrams, hardware.host_count, hardware.link.queue_size) = (false, 4, 32 << 10);
    let mut simulation = start_chain(parameters);
    (committee_size - simulation.get_fault_bound()..committee_size)
        .for_each(|index| simulation.crash_node(index));
    simulation.execute_steps(&[Step::AwaitHeights(4), Step::LimitCapacity(Resource::Link, utilization)]);
    simulation
}

#[test]
fn backlog_drains_if_votes_wait_in_queues_until_their_view_expires() {
    (0..3).for_each(|seed| assert_drains_behind_queued_votes(seed, 0.5));
}

/// Expected to fail in about a fifth of the seeds: "The slowest links" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn backlog_drains_if_votes_wait_in_queues_of_links_at_75_percent() {
    (0..SEARCHED_SEED_COUNT).for_each(|seed| assert_drains_behind_queued_votes(seed, 0.75));
}

/// No ceremony runs, and the queueing delay exceeds `max_round_trip`.
fn assert_drains_behind_queued_votes(seed: u64, utilization: f64) {
    let mut simulation = start_chain_on_busy_links(Parameters::new_with_hardware(seed, 16), utilization);
    simulation.withhold_blocks(15);
    let duration = measure_drain_time(&mut simulation);
    assert!(
        duration.is_some_and(|duration| duration < Duration::from_secs(40)),
        "P6: seed {seed} takes {duration:?}"
    );
}

/// Restarts all but `down_count` members, on links without datagrams that lose 2% and are used to `utilization`.
fn assert_restart_drains(parameters: Parameters, down_count: usize, utilization: f64, limit: Duration) {
    let mut parameters = Parameters { epoch_length: 96, phase_window_ms: 1500, ..parameters };
    let (seed, hardware) = (parameters.seed, parameters.get_hardware());
    (hardware.has_datagrams, hardware.host_count, hardware.link.queue_size) = (false, 4, 32 << 10);
    (hardware.loss_probability, hardware.loss_burst_duration) = (0.02, Duration::from_millis(2));
    let mut simulation = start_chain(parameters);
    (0..down_count).for_each(|index| simulation.crash_node(index));
    simulation.execute_steps(&[Step::LimitCapacity(Resource::Link, utilization), Step::RestartAll]);
    let duration = measure_drain_time(&mut simulation);
    println!("the backlog drains in {duration:?}");
    assert!(duration.is_some_and(|duration| duration <= limit), "P6: seed {seed} takes {duration:?}");
}

#[test]
fn backlog_drains_after_a_restart_of_all_behind_full_queues() {
    (0..3).for_each(|seed| assert_drains_behind_full_queues(seed, 0.5));
}

/// Expected to fail in most seeds: "The slowest links" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn backlog_drains_after_a_restart_of_all_behind_full_queues_of_links_at_75_percent() {
    (0..SEARCHED_SEED_COUNT).for_each(|seed| assert_drains_behind_full_queues(seed, 0.75));
}

/// The restart fills the queues before the first probe.
fn assert_drains_behind_full_queues(seed: u64, utilization: f64) {
    let parameters =
        Parameters { max_latency: Duration::from_millis(20), ..Parameters::new_with_hardware(seed, 16) };
    assert_restart_drains(parameters, 0, utilization, Duration::from_secs(60));
}

/// With datagrams, on one site, and beside handoffs. `first_step` precedes the calibration of the links.
fn assert_restart_drains_on_one_site(
    committee_size: usize,
    host_count: usize,
    loss_probability: f64,
    first_step: Step,
) {
    for seed in 0..2 {
        let steps = vec![
            Step::AwaitHeights(4),
            first_step,
            Step::AwaitHeights(6),
            Step::LimitCapacity(Resource::Link, 0.75),
            Step::RestartAll,
            Step::RequireDrain,
        ];
        let mut parameters = Parameters {
            epoch_length: 96,
            phase_window_ms: 1500,
            max_latency: Duration::from_millis(1),
            corrupts_shadows: false,
            plan: Some(Plan::new(Placement::Random, Behavior::Mixed, 0)),
            ..Parameters::new_with_hardware(seed, committee_size)
        };
        let hardware = parameters.get_hardware();
        (hardware.host_count, hardware.loss_probability) = (host_count, loss_probability);
        (hardware.loss_burst_duration, hardware.link.queue_size) = match host_count < committee_size {
            true => (Duration::ZERO, 32 << 10),
            false => (Duration::from_millis(2), 256 << 10),
        };
        Simulation::new(parameters).execute_steps(&steps);
    }
}

#[test]
fn backlog_drains_after_a_restart_of_all_on_shared_lossy_links() {
    assert_restart_drains_on_one_site(16, 4, 0.002, Step::AwaitHeights(0));
}

#[test]
fn backlog_drains_after_a_restart_of_an_exact_quorum_on_lossy_links() {
    assert_restart_drains_on_one_site(7, 7, 0.02, Step::CrashVictims);
}

/// Expected to fail in some seeds: "The slowest links" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn handoffs_after_a_restart_on_processors_at_75_percent_keep_finality_within_its_limit() {
    for seed in 0..48 {
        let mut simulation = start_chain(Parameters {
            epoch_length: 96,
            phase_window_ms: 1500,
            max_latency: Duration::from_millis(20),
            ..Parameters::new_with_hardware(seed, 4)
        });
        simulation.parameters.get_hardware().loss_probability = 0.02;
        simulation.crash_node(3);
        simulation.execute_steps(&[
            Step::LimitCapacity(Resource::Processor, 0.75),
            Step::RestartAll,
            Step::RequireDrain,
        ]);
        assert_timely_rounds(&mut simulation, 192);
    }
}

/// Four of exactly `q` members share a lossy link that certification fills to 60%, and that then gains
/// `added_bits_per_second`. A ceremony is always due.
fn assert_timely_ceremonies_on_a_shared_link(seed: u64, added_bits_per_second: u64) {
    let mut parameters = Parameters {
        epoch_length: 96,
        phase_window_ms: 1500,
        max_latency: Duration::from_millis(20),
        ..Parameters::new_with_hardware(seed, 16)
    };
    let hardware = parameters.get_hardware();
    (hardware.host_count, hardware.loss_probability) = (4, 0.02);
    let mut simulation = start_chain(parameters);
    [1, 3, 5, 10, 13].into_iter().for_each(|index| simulation.crash_node(index));
    simulation.execute_steps(&[Step::AwaitHeights(6), Step::LimitCapacity(Resource::OneLink, 0.6)]);
    let link = simulation.parameters.get_hardware().host_links.get_mut(&0).expect("host 0 has a limit");
    link.bits_per_second += added_bits_per_second;
    assert_timely_rounds(&mut simulation, 144);
}

#[test]
fn ceremonies_are_timely_on_a_shared_link_with_500_kilobits_to_spare_per_member() {
    assert_timely_ceremonies_on_a_shared_link(0, 4 * 500_000);
}

/// Expected to fail: "The slowest links" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn ceremonies_are_timely_on_a_shared_link_at_60_percent() {
    (0..SEARCHED_SEED_COUNT).for_each(|seed| assert_timely_ceremonies_on_a_shared_link(seed, 0));
}

/// Certification leaves about 4 kB/s of each link, and a ceremony is always due.
fn assert_drains_on_the_slowest_links(limit: Duration) {
    let parameters =
        Parameters { max_latency: Duration::from_millis(200), ..Parameters::new_with_hardware(0, 4) };
    (0..20).for_each(|seed| assert_restart_drains(Parameters { seed, ..parameters.clone() }, 1, 0.75, limit));
}

#[test]
fn backlog_drains_beside_ceremonies_on_the_slowest_links() {
    assert_drains_on_the_slowest_links(Duration::from_secs(120));
}

/// Expected to fail: retransmissions and ceremonies take most of the spare capacity. One run in 600 exceeds even 120 s.
#[test]
#[should_panic(expected = "P6: ")]
fn backlog_drains_within_20_seconds_beside_ceremonies_on_the_slowest_links() {
    assert_drains_on_the_slowest_links(Duration::from_secs(20));
}

#[test]
fn reconnections_repeat_only_the_lowest_heights_of_a_backlog_under_overload() {
    let voting_count = (0..16).filter(|seed| check_reconnections_under_overload(*seed, 0.5)).take(4).count();
    assert_eq!(voting_count, 4, "too few seeds send a vote above the lowest heights");
}

/// Expected to fail in about a fifth of the seeds: "The slowest links" in docs/known-issues.md.
#[test]
#[should_panic(expected = "overload: ")]
fn reconnections_repeat_only_the_lowest_heights_on_links_at_75_percent() {
    (0..SEARCHED_SEED_COUNT).for_each(|seed| _ = check_reconnections_under_overload(seed, 0.75));
}

/// The queues exceed the acknowledgement timeout, so the streams close. Returns whether a vote above the lowest heights was sent.
fn check_reconnections_under_overload(seed: u64, utilization: f64) -> bool {
    let mut parameters = Parameters::new_with_hardware(seed, 4);
    parameters.get_hardware().has_datagrams = false;
    let mut simulation = start_chain(parameters);
    let limit = Step::LimitCapacity(Resource::Link, utilization);
    simulation.execute_steps(&[limit, Step::ScaleCapacity(Resource::Link, 0.25)]);
    simulation.advance_time(Duration::from_secs(5));
    simulation.execute_steps(&[Step::ScaleCapacity(Resource::Link, 4.0)]);
    let (traffic, stall_count) =
        (record_traffic(&mut simulation, |_| true), simulation.get_counter("stalled_connections"));
    let mut copy_counts = BTreeMap::new();
    for _ in 0..100 {
        simulation.advance_time(Duration::from_millis(100));
        let max_height = Height(simulation.get_final_height().unwrap() + 3);
        for (envelope, message) in traffic.take() {
            if let Some(Vote { instance: InstanceId::Block { height, .. }, .. }) = get_vote(&message)
                && height > max_height
            {
                *copy_counts.entry((envelope.sender, envelope.recipient, height)).or_insert(0) += 1;
            }
        }
    }
    let new_stall_count = simulation.get_counter("stalled_connections") - stall_count;
    assert!(new_stall_count > 6, "only {new_stall_count} connections stall in seed {seed}");
    // A vote travels again with the first timeout.
    assert!(copy_counts.values().all(|count| *count <= 2), "overload: seed {seed} sends {copy_counts:?}");
    assert!(measure_drain_time(&mut simulation).is_some(), "overload: seed {seed} does not drain");
    !copy_counts.is_empty()
}

#[test]
fn handoff_ends_on_idle_links_after_a_change_of_route() {
    let mut simulation = start_chain(Parameters {
        epoch_length: 100,
        phase_window_ms: 500,
        max_latency: Duration::from_millis(20),
        ..Parameters::new_with_hardware(0, 7)
    });
    (5..7).for_each(|index| simulation.crash_node(index));
    simulation.parameters.max_latency = Duration::from_millis(170);
    wait_until(&mut simulation, |simulation| simulation.get_committee(1).is_some());
    assert_eq!([simulation.get_counter("handoffs"), simulation.get_counter("late_heights")], [1, 0]);
}

/// The brake takes the longer route for a queue, and must not hold the repair for which S6 waits.
#[test]
fn repair_after_a_change_of_route_keeps_finality_within_its_limit() {
    let mut simulation = start_chain(Parameters::new_with_hardware(0, 4));
    simulation.crash_node(3);
    simulation.advance_time(simulation.genesis.schedule.round_interval * 400);
    simulation.parameters.max_latency = Duration::from_millis(160);
    simulation.advance_time(Duration::from_secs(5));
    (1..=400).for_each(|height| simulation.corrupt_history_record(0, height));
    let (started_at, final_height) = (simulation.now, simulation.get_final_height().unwrap());
    wait_for_height(&mut simulation, final_height + 3);
    let duration = simulation.now - started_at;
    assert!(duration < LATENCY_LIMIT, "P6: the stall lasts {duration:?}");
}

#[test]
fn small_repair_is_timely_after_either_a_handoff_or_a_change_of_route() {
    assert_timely_small_repair(true, Duration::from_millis(160));
    assert_timely_small_repair(false, Duration::from_millis(10));
}

#[test]
fn small_repair_is_timely_after_a_handoff_and_a_change_of_route() {
    assert_timely_small_repair(true, Duration::from_millis(10));
}

/// One of exactly `q` members finds 64 corrupt records, 5 s after `initial_latency` has become 160 ms.
fn assert_timely_small_repair(has_handoff: bool, initial_latency: Duration) {
    let mut simulation = start_chain(Parameters {
        epoch_length: if has_handoff { 300 } else { 43_200 },
        max_latency: initial_latency,
        ..Parameters::new_with_hardware(0, 4)
    });
    simulation.crash_node(3);
    wait_for_height(&mut simulation, 130);
    if has_handoff {
        wait_until(&mut simulation, |simulation| simulation.get_committee(1).is_some());
    }
    simulation.advance_time(Duration::from_secs(1));
    simulation.parameters.max_latency = Duration::from_millis(160);
    simulation.advance_time(Duration::from_secs(5));
    (1..=64).for_each(|height| simulation.corrupt_history_record(0, height));
    let (started_at, final_height) = (simulation.now, simulation.get_final_height().unwrap());
    // The next height's receipt may be signed already.
    wait_for_height(&mut simulation, final_height + 2);
    let duration = simulation.now - started_at;
    println!("two heights after {final_height} take {duration:?}");
    assert!(duration < LATENCY_LIMIT, "P6: the repair delays finality by {duration:?}");
}

/// Requires a handoff within a lead of 75 s, with exactly `q` members whose chain nodes submit four blocks at a time.
/// `change_network` is applied 10 s before the lead.
fn assert_handoff_with_batched_blocks(round_trip: Duration, change_network: fn(&mut Parameters)) {
    for seed in 0..3 {
        let mut simulation = start_chain(Parameters {
            epoch_length: 300,
            max_latency: round_trip,
            ..Parameters::new_with_hardware(seed, 7)
        });
        (5..7).for_each(|index| simulation.crash_node(index));
        wait_for_height(&mut simulation, 130);
        change_network(&mut simulation.parameters);
        for _ in 0..45 {
            simulation.withhold_blocks(3);
            simulation.advance_time(simulation.genesis.schedule.round_interval);
        }
        assert_eq!(simulation.get_counter("handoffs"), 1, "seed {seed}");
    }
}

#[test]
fn batched_blocks_prevent_no_handoff_under_jitter() {
    assert_handoff_with_batched_blocks(Duration::from_millis(80), |parameters| {
        parameters.get_hardware().max_jitter = Duration::from_millis(100);
    });
}

#[test]
fn batched_blocks_prevent_no_handoff_after_a_change_of_route() {
    assert_handoff_with_batched_blocks(Duration::from_millis(20), |parameters| {
        parameters.max_latency = Duration::from_millis(220);
    });
}

/// A lead of 10 s plans several times the links' rate, and the first handoff starts before the brake has seen a queue.
#[test]
fn handoffs_that_the_links_cannot_carry_keep_finality_within_its_limit() {
    assert_timely_rounds(&mut start_regional_chain(0, 40, 1_300_000), 60);
}

#[test]
fn links_with_little_spare_capacity_keep_finality_within_its_limit() {
    assert_timely_rounds(&mut start_regional_chain(0, 1000, 800_000), 60);
}

/// One completion takes a quarter of a second, and several members ask its dealer at once.
#[test]
fn first_handoff_on_links_with_little_spare_capacity_keeps_finality_within_its_limit() {
    (0..20).for_each(|seed| assert_timely_rounds(&mut start_regional_chain(seed, 40, 800_000), 60));
}

/// Returns exactly `q` of 22 members in three regions, on links with a queue of several seconds.
fn start_regional_chain(seed: u64, epoch_length: u64, bits_per_second: u64) -> Simulation {
    let mut simulation = start_chain(Parameters {
        epoch_length,
        phase_window_ms: 625,
        regional_loss_probability: Some(0.0),
        ..Parameters::new_with_hardware(seed, 22)
    });
    (15..22).for_each(|index| simulation.crash_node(index));
    simulation.parameters.get_hardware().link = Link { queue_size: 650_000, ..Link::new(bits_per_second) };
    simulation
}

/// One completion that left at once would fill such a link for over a second.
fn start_ceremonies_on_the_slowest_links(seed: u64) -> Simulation {
    start_chain_on_busy_links(
        Parameters {
            epoch_length: 96,
            phase_window_ms: 1500,
            max_latency: Duration::from_millis(200),
            ..Parameters::new_with_hardware(seed, 4)
        },
        0.75,
    )
}

#[test]
fn ceremonies_on_the_slowest_links_keep_finality_within_its_limit() {
    (0..10).for_each(|seed| assert_timely_rounds(&mut start_ceremonies_on_the_slowest_links(seed), 200));
}

#[test]
fn handoff_on_the_slowest_links_ends_within_a_lead_of_100_seconds() {
    let mut simulation = start_chain_on_busy_links(
        Parameters {
            epoch_length: 400,
            phase_window_ms: 1500,
            max_latency: Duration::from_millis(200),
            ..Parameters::new_with_hardware(0, 4)
        },
        0.75,
    );
    assert_timely_rounds(&mut simulation, 400);
    assert_eq!(simulation.get_counter("handoffs"), 1);
}

#[test]
fn burst_of_30_blocks_drains_within_the_latency_limit_on_idle_processors() {
    assert_timely_burst(0.02);
}

/// Expected to fail: the usual load is 35% of the processors, as that of 400 validators with a handoff is on 32 cores. So
/// the blocks of 15 s need over 2 s of them.
#[test]
#[should_panic(expected = "P6: ")]
fn burst_of_30_blocks_drains_within_the_latency_limit_on_shared_processors() {
    assert_timely_burst(0.35);
}

fn assert_timely_burst(utilization: f64) {
    let mut simulation = start_chain(Parameters::new_with_hardware(0, 10));
    simulation
        .execute_steps(&[Step::LimitCapacity(Resource::Processor, utilization), Step::WithholdBlocks(30)]);
    let duration = measure_drain_time(&mut simulation).expect("the backlog drains");
    println!("the backlog drains in {duration:?}");
    assert!(duration <= LATENCY_LIMIT, "P6: the backlog drains in {duration:?}");
}

#[track_caller]
fn assert_timely_rounds(simulation: &mut Simulation, round_count: u32) {
    simulation.take_latencies();
    simulation.advance_time(simulation.genesis.schedule.round_interval * round_count);
    let latencies = simulation.take_latencies();
    let late_count = latencies.iter().filter(|latency| **latency > LATENCY_LIMIT).count();
    println!(
        "{late_count} of {} publications are late, at most {:?}",
        latencies.len(),
        latencies.iter().max()
    );
    assert!(
        100 * late_count < latencies.len(),
        "P6: {late_count} of {} publications are late",
        latencies.len()
    );
}
