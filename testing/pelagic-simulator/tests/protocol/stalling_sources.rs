//! Dishonest collectors take a lease of each step, say that they lack signatures, and serve only the ranked ones (C15).

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::Config;
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Percentiles, Placement, Plan, Role, Simulation};

/// Returns the latencies of `duration` from 10 s on, with exactly `q` correct members in three regions.
fn measure_latencies(
    parameters: Parameters,
    dishonest_count: usize,
    delay_ms: u64,
    duration: Duration,
) -> Percentiles {
    let plan = Plan::new(Placement::Random, Behavior::StallingCollector { delay_ms }, dishonest_count);
    let mut simulation = start_chain(Parameters { plan: Some(plan), ..parameters });
    let mut correct = Vec::from_iter(0..simulation.nodes.len());
    correct.retain(|index| simulation.nodes[*index].role == Role::Correct);
    let crash_count = simulation.get_fault_bound() - dishonest_count;
    correct.into_iter().rev().take(crash_count).for_each(|index| simulation.crash_node(index));
    simulation.advance_time(Duration::from_secs(10));
    simulation.take_latencies();
    simulation.advance_time(duration);
    Percentiles::from_latencies(simulation.take_latencies())
}

/// Three steps take 330 ms.
#[test]
fn one_stalling_source_costs_at_most_the_hedging_delay() {
    for seed in 0..3 {
        let parameters = Parameters::new_with_round_interval(seed, 22, 500);
        let limit = Duration::from_millis(330) + parameters.config.hedging_delay;
        let latencies = measure_latencies(parameters, 1, 5000, Duration::from_secs(10));
        assert!(latencies.median < limit && latencies.tail < 2 * limit, "seed {seed}: {latencies}");
    }
}

/// Each outcome precedes the timeout of a lag, and the pipeline is shorter than three such steps.
#[test]
fn sources_that_hold_every_lease_sustain_no_backlog_at_short_rounds() {
    for seed in 3..6 {
        let parameters = Parameters::new_with_round_interval(seed, 7, 20);
        let latencies = measure_latencies(parameters, 2, 450, Duration::from_secs(2));
        assert!(latencies.tail < LATENCY_LIMIT / 2, "seed {seed}: {latencies}");
    }
}

/// Ranks are predictable, so the coalition holds those of the first heights. Only a backup can refute its notices.
#[test]
fn false_notices_of_every_ranked_collector_postpone_no_first_draw() {
    assert_timely_under_false_notices(4, Config::default().retry_fan_out);
}

/// Expected to fail: "Collectors that stall" in docs/known-issues.md. One attempt costs as much as two false alarms (C13).
#[test]
#[should_panic(expected = "P6: ")]
fn false_notices_postpone_no_draw_while_the_debt_is_high() {
    assert_timely_under_false_notices(24, 256);
}

fn assert_timely_under_false_notices(seed_count: u64, retry_fan_out: usize) {
    for seed in 0..seed_count {
        for behavior in [Behavior::SilentCollector, Behavior::HiddenLocks] {
            let behaviors = vec![Behavior::StallingCollector { delay_ms: 60_000 }, behavior];
            let mut simulation = Simulation::new(Parameters {
                committee_size: 7,
                round_interval_ms: 500,
                epoch_length: 10_000,
                max_backlog: 1000,
                is_synchronous: true,
                latency_limit: Some(LATENCY_LIMIT),
                regional_loss_probability: Some(0.0),
                config: Config { collector_count: 1, retry_fan_out, ..Config::default() },
                plan: Some(Plan::new(Placement::Collectors(1), Behavior::Combined(behaviors), 2)),
                ..Parameters::new_fault_free(seed)
            });
            simulation
                .run_until(Duration::from_secs(60), |simulation| simulation.get_final_height() >= Some(12));
            assert!(
                simulation.get_final_height() >= Some(12),
                "seed {seed}: height 12 is not final after 60 s"
            );
        }
    }
}
