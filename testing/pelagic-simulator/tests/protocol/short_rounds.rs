//! Rounds that are shorter than a height's latency, with the default settings, in three regions.

use std::thread;
use std::time::Duration;

use pelagic_simulator::short_rounds::{Condition, ThroughputReport};
use pelagic_simulator::{LATENCY_LIMIT, Link, Parameters};

fn measure_throughput(condition: Condition, round_interval_ms: u64, seconds: u64) -> ThroughputReport {
    let parameters = Parameters::new_with_round_interval(0, 4, round_interval_ms);
    condition.measure_throughput(parameters, Duration::from_secs(seconds))
}

fn assert_max_latency(report: &ThroughputReport, limit: Duration) {
    assert!(*report.latencies.iter().max().unwrap() < limit, "{report}");
}

#[test]
fn exact_quorum_keeps_up_with_20_ms_rounds() {
    assert_max_latency(&measure_throughput(Condition::ThirdPaused, 20, 3), Duration::from_secs(1));
}

#[test]
fn forks_are_timely_at_100_ms_rounds() {
    assert_max_latency(&measure_throughput(Condition::ThirdPausedAndForks, 100, 20), LATENCY_LIMIT);
}

#[test]
fn backlog_of_a_minute_of_100_ms_rounds_is_final_in_10_s() {
    let report = measure_throughput(Condition::Outage, 100, 60);
    assert!(report.drain_time.is_some_and(|time| time < Duration::from_secs(10)), "{report}");
}

#[test]
fn height_of_a_backlog_takes_under_a_third_of_the_usual_packets() {
    let [usual, outage] =
        [(Condition::AllPresent, 5), (Condition::Outage, 40)].map(|(condition, seconds)| {
            condition.measure_throughput(
                Parameters::new_with_round_interval(0, 7, 100),
                Duration::from_secs(seconds),
            )
        });
    assert!(3.0 * outage.packet_counts[1].unwrap() < usual.packet_counts[0].unwrap(), "{usual}; {outage}");
}

/// Offers 10 and then 40 blocks per second to links that carry about five.
fn assert_throughput_under_overload(seed: u64) {
    let [rate, overloaded_rate] = [100, 25].map(|round_interval_ms| {
        let mut parameters = Parameters::new_with_round_interval(seed, 7, round_interval_ms);
        parameters.get_hardware().link = Link::new(300_000);
        Condition::AllPresent.measure_throughput(parameters, Duration::from_secs(20)).height_rate
    });
    assert!(overloaded_rate >= 0.9 * rate, "seed {seed}: {rate} heights/s fall to {overloaded_rate}");
}

#[test]
fn throughput_does_not_fall_as_the_overload_grows() {
    thread::scope(|scope| {
        (0..5).for_each(|seed| drop(scope.spawn(move || assert_throughput_under_overload(seed))))
    });
}
