//! The timing half of P6: latency from a block's release to its receipt by each subscriber.
//!
//! Heights that an outage delays are left out of the windows. They have a deadline instead: the end of
//! the outage plus the scenario's `recovery_ms`.

use std::{
    collections::{BTreeMap, HashMap},
    fmt,
    ops::Range,
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use super::{Verdict, history::History};
use crate::{record::Request, scenario::Expectations};

/// The length of a latency window.
pub const WINDOW_MS: u64 = 30_000;

/// A period without a quorum, or without a path from one host's clients to it.
#[derive(Clone, Debug, PartialEq)]
pub struct Outage {
    /// Unix milliseconds.
    pub time_ms: Range<u64>,
    /// The only host whose clients are affected, if not all are.
    pub host: Option<usize>,
}

impl FromStr for Outage {
    type Err = String;

    /// Parses `START..END` or `START..END@HOST`, with times in Unix seconds.
    fn from_str(text: &str) -> Result<Self, String> {
        let parse_outage = || {
            let (times, host) =
                text.split_once('@').map_or((text, None), |(times, host)| (times, Some(host)));
            let (start, end) = times.split_once("..")?;
            let parse_time = |time: &str| Some((time.parse::<f64>().ok()? * 1000.0) as u64);
            Some(Self {
                time_ms: parse_time(start)?..parse_time(end)?,
                host: host.map(str::parse).transpose().ok()?,
            })
        };
        parse_outage().ok_or_else(|| format!("{text:?} is not START..END or START..END@HOST in Unix seconds"))
    }
}

/// One height at one subscriber.
pub struct Sample {
    /// The subscriber's host.
    pub host: usize,
    /// The subscriber's region, if the run has regions.
    pub region: Option<usize>,
    /// The subscriber's server.
    pub server: String,
    /// The height.
    pub height: u64,
    /// The block's release, in milliseconds from the start of the chain.
    pub release_ms: u64,
    /// The time from release to receipt.
    pub latency_ms: u64,
    /// An outage delayed the height.
    pub in_outage: bool,
}

/// Nearest-rank percentiles of a set of samples. They print as milliseconds.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub maximum: u64,
}

impl Percentiles {
    /// Computes the percentiles of `latencies`, which are all 0 if it is empty.
    pub fn compute(mut latencies: Vec<u64>) -> Self {
        latencies.sort_unstable();
        let get_percentile = |percent: usize| {
            latencies.get((latencies.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0)
        };
        Self { p50: get_percentile(50), p99: get_percentile(99), maximum: get_percentile(100) }
    }
}

/// How certification resumed after an outage, in milliseconds from the outage's end.
#[derive(Default)]
pub struct Recovery {
    /// Until a subscriber received a height that was released during the outage.
    pub first_ms: Option<u64>,
    /// Until the last receipt that exceeded the latency limit.
    pub backlog_ms: u64,
}

/// The latency of a run.
pub struct LatencyReport {
    /// Every sample.
    pub samples: Vec<Sample>,
    /// The percentiles of each window, by its start in milliseconds from the start of the chain.
    pub windows: BTreeMap<u64, Percentiles>,
    /// The percentiles of each host's subscribers.
    pub hosts: BTreeMap<usize, Percentiles>,
    /// The percentiles of the whole run.
    pub total: Percentiles,
    /// The recovery from each outage, by its end in milliseconds from the start of the chain.
    pub recoveries: BTreeMap<u64, Recovery>,
    /// The number of heights that some subscriber never received.
    pub missing_height_count: u64,
}

impl LatencyReport {
    /// Measures `history`, leaving the heights that `outages` delay out of the percentiles.
    pub fn measure(history: &History, outages: &[Outage]) -> Self {
        let expect = &history.scenario.expect;
        let mut samples = Vec::new();
        let mut recoveries = BTreeMap::<u64, Recovery>::new();
        let mut subscription_times = HashMap::new();
        for observation in &history.observations {
            let response = &observation.response;
            let Request::Stream { .. } = response.request else { continue };
            let subscribed_ms =
                *subscription_times.entry((observation.file, &response.client)).or_insert(response.sent_ms);
            let Some(certificate) = history.iterate_certificates(observation).next() else { continue };
            // A part that was restarted also receives heights from before its start.
            let Some(release_ms) =
                history.get_release_ms(certificate.height).filter(|time| *time >= subscribed_ms)
            else {
                continue;
            };
            let latency_ms = observation.received_ms.saturating_sub(release_ms);
            let delays_height = |outage: &&Outage| {
                outage.host.is_none_or(|host| host == observation.host)
                    && outage.time_ms.start < release_ms + latency_ms.min(expect.latency_ms)
                    && release_ms < outage.time_ms.end + expect.recovery_ms
            };
            let outage = outages.iter().filter(delays_height).max_by_key(|outage| outage.time_ms.end);
            if let Some(outage) = outage {
                let recovery =
                    recoveries.entry(outage.time_ms.end.saturating_sub(history.chain_start_ms)).or_default();
                let elapsed_ms = observation.received_ms.saturating_sub(outage.time_ms.end);
                if outage.time_ms.contains(&release_ms) {
                    recovery.first_ms.get_or_insert(elapsed_ms);
                }
                if latency_ms > expect.latency_ms {
                    recovery.backlog_ms = elapsed_ms;
                }
            }
            let release_ms = release_ms - history.chain_start_ms;
            samples.push(Sample {
                host: observation.host,
                region: response.region,
                server: response.server.clone(),
                height: certificate.height,
                release_ms,
                latency_ms,
                in_outage: outage.is_some(),
            });
        }
        let reached_height = history.collect_subscriber_heights().into_values().min().unwrap_or(0);
        Self {
            missing_height_count: history.schedule.get_last_height().saturating_sub(reached_height),
            windows: group_samples(&samples, |sample| sample.release_ms / WINDOW_MS * WINDOW_MS),
            hosts: group_samples(&samples, |sample| sample.host),
            total: group_samples(&samples, |_| ()).remove(&()).unwrap_or_default(),
            samples,
            recoveries,
        }
    }

    /// Returns the highest p99 of any window.
    pub fn get_worst_p99(&self) -> u64 {
        self.windows.values().map(|window| window.p99).max().unwrap_or(0)
    }

    /// Checks every window's p99 and every recovery against `expect`.
    pub fn check_limits(&self, expect: &Expectations) -> Verdict {
        let mut violations = Vec::new();
        for (start_ms, window) in self.windows.iter().filter(|(_, window)| window.p99 > expect.latency_ms) {
            violations.push(format!("the window at {} s has p99 {} ms", start_ms / 1000, window.p99));
        }
        if expect.overall_latency_ms.is_some_and(|limit_ms| self.total.p99 > limit_ms) {
            violations.push(format!("the whole run has p99 {} ms", self.total.p99));
        }
        if self.missing_height_count > 0 {
            violations.push(format!("{} heights never arrived", self.missing_height_count));
        }
        if self.windows.is_empty() {
            violations.push("no height was received outside an outage".to_owned());
        }
        let mut evidence = format!("{}, worst window p99 {} ms", self.total, self.get_worst_p99());
        for (end_ms, Recovery { first_ms, backlog_ms }) in &self.recoveries {
            let first = first_ms.map_or("none".to_owned(), |first_ms| format!("+{first_ms} ms"));
            let description =
                format!("outage until {} s: first {first}, backlog +{backlog_ms} ms", end_ms / 1000);
            evidence += &format!("; {description}");
            violations.extend((*backlog_ms > expect.recovery_ms).then_some(description));
        }
        Verdict { name: "latency", evidence, violations }
    }
}

fn group_samples<Key: Ord>(
    samples: &[Sample],
    get_key: impl Fn(&Sample) -> Key,
) -> BTreeMap<Key, Percentiles> {
    let mut groups = BTreeMap::<Key, Vec<u64>>::new();
    for sample in samples.iter().filter(|sample| !sample.in_outage) {
        groups.entry(get_key(sample)).or_default().push(sample.latency_ms);
    }
    groups.into_iter().map(|(key, latencies)| (key, Percentiles::compute(latencies))).collect()
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "p50 {} ms, p99 {} ms, maximum {} ms", self.p50, self.p99, self.maximum)
    }
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (start_ms, window) in &self.windows {
            writeln!(formatter, "window {:>4} s: {window}", start_ms / 1000)?;
        }
        if self.hosts.len() > 1 {
            for (host, percentiles) in &self.hosts {
                writeln!(formatter, "clients on host {host}: {percentiles}")?;
            }
        }
        Ok(())
    }
}
