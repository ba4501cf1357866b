//! The measurements of a run, on one screen. Nothing here decides a verdict.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::{Duration, Instant},
};

use itertools::Itertools;
use pelagic_certificate::TrustAnchor;
use pelagic_devnet::benchmark::metrics::STEPS;

use super::{
    floor::compute_floor_ms,
    history::History,
    latency::{LatencyReport, Percentiles},
};
use crate::{
    certificate::Certificate,
    network::emulator::EmulationReport,
    record::{Event, Metrics},
};

const MAX_TIMED_CERTIFICATES: usize = 200;
const MIB: f64 = 1024.0 * 1024.0;

/// Two successive samples of one process.
struct Interval<'a> {
    validator: usize,
    rounds: Range<u64>,
    before: &'a Metrics,
    after: &'a Metrics,
}

/// Returns one line per measurement that `history` has data for.
pub fn summarize_run(history: &History, latency: &LatencyReport) -> Vec<String> {
    let intervals = list_intervals(history);
    let mut lines = vec![describe_latency(history, latency)];
    lines.extend(
        (0..history.scenario.faults.len()).filter_map(|fault| describe_fault(history, latency, fault)),
    );
    lines.extend(describe_verification(history));
    if !intervals.is_empty() {
        lines.extend([describe_steps(&intervals), describe_resources(history, &intervals)]);
    }
    lines.extend(describe_durations(
        "handoff, as each host saw it",
        history.handoffs.iter().map(|time| time.end - time.start),
    ));
    lines.extend(describe_handoff_cost(history, intervals));
    let share_delays = history.other_events.iter().filter_map(|event| match event {
        Event::ShareRestored { elapsed_ms, .. } => Some(*elapsed_ms),
        _ => None,
    });
    lines.extend(describe_durations("returning member active with a share", share_delays));
    lines.extend(describe_links(history));
    lines.extend(history.other_events.iter().filter_map(describe_setup));
    lines
}

fn describe_links(history: &History) -> Option<String> {
    let usages = history.other_events.iter().filter_map(|event| match *event {
        Event::LinkUsage { sent_bytes, received_bytes, dropped_packet_count, .. } => {
            Some((sent_bytes, received_bytes, dropped_packet_count))
        }
        _ => None,
    });
    let (sent_bytes, received_bytes, dropped_packet_count) =
        usages.reduce(|total, usage| (total.0.max(usage.0), total.1.max(usage.1), total.2 + usage.2))?;
    Some(format!(
        "limited links: at most {} KB sent and {} KB received; their queues dropped {dropped_packet_count} packets",
        sent_bytes / 1000,
        received_bytes / 1000,
    ))
}

fn describe_latency(history: &History, latency: &LatencyReport) -> String {
    let scenario = &history.scenario;
    let warm_up_ms = scenario.warm_up_rounds * scenario.feed.round_interval_ms;
    let last_height = history.schedule.get_last_height();
    format!(
        "from round {}: {}; worst window p99 {} ms; {} of {last_height} heights missing",
        scenario.warm_up_rounds,
        describe_samples(history, latency, |release_ms| release_ms >= warm_up_ms),
        latency.get_worst_p99(),
        latency.missing_height_count,
    )
}

fn describe_fault(history: &History, latency: &LatencyReport, fault: usize) -> Option<String> {
    let occurrences =
        history.faults.iter().filter(|interval| interval.fault == fault && !interval.stall).collect_vec();
    let indices: BTreeSet<_> = occurrences.iter().flat_map(|interval| &interval.indices).collect();
    // A fault also delays the height that was released in the round before its start.
    let round_interval_ms = history.scenario.feed.round_interval_ms;
    let is_affected = |release_ms| {
        let time_ms = history.chain_start_ms + release_ms;
        (occurrences.iter())
            .any(|fault| fault.time_ms.start < time_ms + round_interval_ms && time_ms < fault.time_ms.end)
    };
    (!indices.is_empty()).then(|| {
        format!(
            "during fault {fault} ({} members): {}",
            indices.len(),
            describe_samples(history, latency, is_affected)
        )
    })
}

/// Describes the samples whose release time `is_selected` accepts, and their floor.
fn describe_samples(history: &History, latency: &LatencyReport, is_selected: impl Fn(u64) -> bool) -> String {
    let samples = latency.samples.iter().filter(|sample| !sample.in_outage && is_selected(sample.release_ms));
    let samples = samples.collect_vec();
    if samples.is_empty() {
        return "no certificate".to_owned();
    }
    let mut text = Percentiles::compute(samples.iter().map(|sample| sample.latency_ms).collect()).to_string();
    let floors_ms =
        samples.iter().filter_map(|sample| compute_floor_ms(history, sample, Duration::ZERO)).collect_vec();
    if !floors_ms.is_empty() {
        let Percentiles { p50, p99, .. } = Percentiles::compute(floors_ms);
        let by_region = samples.iter().map(|sample| (sample.region, sample.latency_ms)).into_group_map();
        let by_region = by_region.into_iter().sorted().map(|(_, latencies)| Percentiles::compute(latencies));
        let regions = by_region.map(|region| format!("{} / {}", region.p50, region.p99)).join(", ");
        text += &format!("; floor {p50} / {p99}; by region {regions}");
    }
    text
}

/// Times the client library's verification of each distinct certificate, on this machine.
fn describe_verification(history: &History) -> Option<String> {
    let anchor = TrustAnchor::parse(&serde_json::to_vec(history.get_anchor()).ok()?).ok()?;
    let measure_verification = |certificate: &Certificate| {
        let (encoded, start) = (certificate.encode(), Instant::now());
        pelagic_certificate::Certificate::decode(&encoded).ok()?.verify_final(&anchor).ok()?;
        Some(start.elapsed().as_micros() as u64)
    };
    let certificates = history.certificates.iter().take(MAX_TIMED_CERTIFICATES);
    let durations_us = certificates.map(measure_verification).collect::<Option<_>>()?;
    let Percentiles { p50, maximum, .. } = Percentiles::compute(durations_us);
    Some(format!("a client's verification adds p50 {p50} µs, maximum {maximum} µs"))
}

fn describe_setup(event: &Event) -> Option<String> {
    match event {
        Event::GenesisEnded { elapsed_ms } => Some(format!("genesis: {elapsed_ms} ms")),
        Event::Emulation(EmulationReport {
            packet_count,
            peak_packet_rate,
            lost_count,
            overflow_count,
            error_us,
        }) => Some(format!(
            "emulator: {packet_count} packets, at most {peak_packet_rate} per second; {lost_count} lost, \
                 {overflow_count} overflowed; error p50 {} µs, p99 {} µs, maximum {} µs",
            error_us.p50, error_us.p99, error_us.maximum
        )),
        _ => None,
    }
}

fn describe_durations(label: &str, durations_ms: impl Iterator<Item = u64>) -> Option<String> {
    let durations_ms = durations_ms.collect_vec();
    let count = durations_ms.len();
    let Percentiles { p50, maximum, .. } = Percentiles::compute(durations_ms);
    (count > 0).then(|| format!("{label}: p50 {p50} ms, maximum {maximum} ms, {count} samples"))
}

fn list_intervals(history: &History) -> Vec<Interval<'_>> {
    let mut samples = BTreeMap::new();
    for event in &history.other_events {
        if let Event::Metrics { validator, round, metrics } = event {
            samples.insert((*validator, *round), metrics);
        }
    }
    (samples.into_iter().tuple_windows())
        // A counter that decreased was reset by a restart.
        .filter(|((first, before), (second, after))| {
            first.0 == second.0 && before.cpu_seconds <= after.cpu_seconds
        })
        .map(|(((validator, start), before), ((_, end), after))| Interval {
            validator,
            rounds: start..end,
            before,
            after,
        })
        .collect()
}

fn sum_increases(intervals: &[Interval], get_counter: impl Fn(&Metrics) -> f64) -> f64 {
    intervals.iter().map(|interval| get_counter(interval.after) - get_counter(interval.before)).sum()
}

fn count_rounds(intervals: &[Interval]) -> f64 {
    intervals.iter().map(|interval| (interval.rounds.end - interval.rounds.start) as f64).sum()
}

/// Returns the mean increase of a counter per validator and round.
fn compute_rate(intervals: &[Interval], get_counter: fn(&Metrics) -> f64) -> f64 {
    sum_increases(intervals, get_counter) / count_rounds(intervals)
}

fn describe_steps(intervals: &[Interval]) -> String {
    let mut steps = STEPS.iter().enumerate().map(|(index, step)| {
        let seconds = sum_increases(intervals, |metrics| metrics.step_seconds[index]);
        let count = sum_increases(intervals, |metrics| metrics.step_counts[index]);
        if count > 0.0 {
            format!("{step} {:.0} ms", 1000.0 * seconds / count)
        } else {
            format!("{step} none")
        }
    });
    format!("mean step at a validator: {}", steps.join(", "))
}

fn describe_resources(history: &History, intervals: &[Interval]) -> String {
    let memory = intervals.iter().map(|interval| interval.after.memory_bytes as u64).collect();
    let scenario = &history.scenario;
    let peaks_kib = history.other_events.iter().filter_map(|event| match event {
        Event::Usage { validator, peak_memory_kib } => scenario
            .get_behavior(validator % scenario.committee.validators)
            .is_none()
            .then_some(*peak_memory_kib),
        _ => None,
    });
    format!(
        "per validator: {:.1} core-ms and {:.1} KiB sent per round; memory p50 {:.0} MiB, peak {} MiB",
        1000.0 * compute_rate(intervals, |metrics| metrics.cpu_seconds),
        compute_rate(intervals, |metrics| metrics.sent_bytes) / 1024.0,
        Percentiles::compute(memory).p50 as f64 / MIB,
        peaks_kib.max().unwrap_or(0) / 1024,
    )
}

/// Compares the intervals that overlap the first handoff with those before it.
fn describe_handoff_cost(history: &History, intervals: Vec<Interval>) -> Option<String> {
    let handoff = history.handoffs.iter().min_by_key(|time| time.start)?;
    let get_time_ms = |round: u64| history.chain_start_ms + round * history.scenario.feed.round_interval_ms;
    let (steady, ceremony): (Vec<_>, Vec<_>) = (intervals.into_iter())
        .filter(|interval| get_time_ms(interval.rounds.start) < handoff.end)
        .partition(|interval| get_time_ms(interval.rounds.end + 1) <= handoff.start);
    let validator_count = ceremony.iter().unique_by(|interval| interval.validator).count() as f64;
    let compute_excess = |get_counter| {
        let excess_rate = compute_rate(&ceremony, get_counter) - compute_rate(&steady, get_counter);
        excess_rate * count_rounds(&ceremony) / validator_count
    };
    (!steady.is_empty() && !ceremony.is_empty()).then(|| {
        format!(
            "per validator: {:.1} core-ms per round before the first handoff, which adds {:.2} core-s and {:.1} MB received",
            1000.0 * compute_rate(&steady, |metrics| metrics.cpu_seconds),
            compute_excess(|metrics| metrics.cpu_seconds),
            compute_excess(|metrics| metrics.received_bytes) / 1e6,
        )
    })
}
