//! Resource use and step durations, from the nodes' Prometheus metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pelagic_client::Endpoint;
use serde::Serialize;
use tokio::time::timeout;

/// The labels of `pelagic_step_duration_seconds`, in the order in which a height passes them.
pub const STEPS: [&str; 3] = ["vote", "sign", "store"];
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const MIB: f64 = 1024.0 * 1024.0;

/// The mean time that a validator spent in each step of a height, in milliseconds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StepLatencies {
    /// From the block's submission to the vote quorum.
    pub vote_ms: f64,
    /// From the vote quorum to the certificate.
    pub sign_ms: f64,
    /// From the certificate to the receipt.
    pub store_ms: f64,
}

/// What the measured nodes used during the run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ResourceUsage {
    /// The nodes whose metrics were read, joiners and leavers included.
    pub node_count: usize,
    /// CPU time per height, summed over the nodes.
    pub cpu_seconds_per_height: f64,
    /// Bytes sent to peers per height, summed over the nodes.
    pub sent_bytes_per_height: f64,
    /// `fsync` calls per height, summed over the nodes.
    pub fsyncs_per_height: f64,
    /// The median resident memory of a node, at its last scrape.
    pub median_memory_mib: f64,
    /// The highest resident memory of a node, at its last scrape.
    pub max_memory_mib: f64,
    /// The highest resident memory that any node has had since it started.
    pub peak_memory_mib: f64,
    /// Absent if no node reported a step.
    pub steps: Option<StepLatencies>,
}

/// Values by series, with its labels.
pub type Samples = BTreeMap<String, f64>;

#[derive(Default)]
struct NodeCounters {
    last_samples: Samples,
    increases: Samples,
}

/// Accumulates counter increases over scrapes, while nodes join, leave and restart.
#[derive(Default)]
pub(super) struct MetricsRecorder {
    nodes: BTreeMap<String, NodeCounters>,
}

impl MetricsRecorder {
    /// Records one scrape of `url`. Its first scrape is the baseline, unless `is_new_process`.
    pub(super) fn record_samples(&mut self, url: String, text: &str, is_new_process: bool) {
        let samples = parse_samples(text);
        let is_baseline = !is_new_process && !self.nodes.contains_key(&url);
        let node = self.nodes.entry(url).or_default();
        if !is_baseline {
            for (series, &value) in &samples {
                // A counter that decreased was reset by a restart.
                let previous = node.last_samples.get(series).copied().filter(|&previous| previous <= value);
                *node.increases.entry(series.clone()).or_default() += value - previous.unwrap_or(0.0);
            }
        }
        node.last_samples = samples;
    }

    pub(super) fn summarize_usage(&self, height_count: usize) -> Option<ResourceUsage> {
        let sum_increases = |series: &str| -> f64 {
            self.nodes.values().map(|node| sum_series(&node.increases, series)).sum()
        };
        let list_mebibytes = |series: &str| {
            let values = self.nodes.values().filter_map(|node| node.last_samples.get(series));
            let mut mebibytes: Vec<f64> = values.map(|bytes| bytes / MIB).collect();
            mebibytes.sort_by(f64::total_cmp);
            mebibytes
        };
        let compute_step_ms = |step: &str| {
            let [sum, count] = ["sum", "count"].map(|suffix| {
                sum_increases(&format!("pelagic_step_duration_seconds_{suffix}{{step=\"{step}\"}}"))
            });
            (count > 0.0).then(|| 1000.0 * sum / count)
        };
        let compute_steps = || {
            let [vote_ms, sign_ms, store_ms] = STEPS.map(compute_step_ms);
            Some(StepLatencies { vote_ms: vote_ms?, sign_ms: sign_ms?, store_ms: store_ms? })
        };
        let memory = list_mebibytes("process_resident_memory_bytes");
        let compute_rate = |series| sum_increases(series) / height_count as f64;
        Some(ResourceUsage {
            node_count: self.nodes.len(),
            cpu_seconds_per_height: compute_rate("process_cpu_seconds_total"),
            sent_bytes_per_height: compute_rate("pelagic_peer_sent_bytes_total"),
            fsyncs_per_height: compute_rate("pelagic_fsyncs_total"),
            median_memory_mib: *memory.get(memory.len() / 2)?,
            max_memory_mib: *memory.last()?,
            peak_memory_mib: *list_mebibytes("pelagic_peak_resident_memory_bytes").last()?,
            steps: compute_steps(),
        })
    }
}

/// Returns the value of `series`, summed over its labels if it names none.
pub fn sum_series(samples: &Samples, series: &str) -> f64 {
    let is_match =
        |name: &str| name == series || name.split_once('{').is_some_and(|(name, _)| name == series);
    samples.iter().filter(|(name, _)| is_match(name)).map(|(_, value)| value).sum()
}

/// Parses the Prometheus text format, without histogram buckets.
pub fn parse_samples(text: &str) -> Samples {
    let lines = text.lines().filter(|line| !line.starts_with('#') && !line.contains("_bucket{"));
    let samples = lines.filter_map(|line| line.rsplit_once(' '));
    samples.filter_map(|(series, value)| Some((series.to_owned(), value.parse().ok()?))).collect()
}

/// Returns the base URL and metrics text of each endpoint that answers, with `concurrency` requests at a time.
pub async fn scrape_nodes(endpoints: Vec<Endpoint>, concurrency: usize) -> Vec<(String, String)> {
    let scrape_node = |endpoint: Endpoint| async move {
        let body = timeout(SCRAPE_TIMEOUT, endpoint.fetch_body("/metrics", "text/plain")).await.ok()?.ok()?;
        Some((endpoint.to_string(), String::from_utf8(body.into()).ok()?))
    };
    let results: Vec<_> =
        stream::iter(endpoints).map(scrape_node).buffer_unordered(concurrency).collect().await;
    results.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_metrics(cpu_seconds: f64, memory_mib: u64) -> String {
        let memory = memory_mib << 20;
        format!(
            "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total {cpu_seconds}\n\
             pelagic_fsyncs_total{{file=\"a\"}} {cpu_seconds}\npelagic_fsyncs_total{{file=\"b\"}} {cpu_seconds}\n\
             process_resident_memory_bytes {memory}\npelagic_peak_resident_memory_bytes {}\n",
            2 * memory
        )
    }

    #[test]
    fn sums_increases_across_baselines_joiners_and_restarts() {
        let mut recorder = MetricsRecorder::default();
        for (url, cpu_seconds, memory_mib, is_new_process) in [
            ("member", 100.0, 1, false),
            ("restarted", 50.0, 1, false),
            ("member", 104.0, 10, true),
            ("restarted", 1.0, 20, true),
            ("joiner", 3.0, 30, true),
        ] {
            recorder.record_samples(url.into(), &format_metrics(cpu_seconds, memory_mib), is_new_process);
        }
        let usage = recorder.summarize_usage(2).unwrap();
        assert_eq!((usage.node_count, usage.cpu_seconds_per_height, usage.fsyncs_per_height), (3, 4.0, 8.0));
        assert_eq!(
            (usage.median_memory_mib, usage.max_memory_mib, usage.peak_memory_mib),
            (20.0, 30.0, 60.0)
        );
        assert_eq!(usage.steps, None);
    }
}
