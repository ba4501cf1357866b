//! Latency statistics and the benchmark's report.

use std::fmt;

use serde::Serialize;

use super::metrics::ResourceUsage;

const WINDOW_MS: u64 = 30_000;

/// The latency of one height.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Sample {
    /// The certified height.
    pub height: u64,
    /// The Unix time at which its round was due.
    pub due_time_ms: u64,
    /// From the due time to the end of verification.
    pub latency_ms: f64,
}

/// Nearest-rank percentiles over a run of heights.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub struct LatencySummary {
    pub first_height: u64,
    pub last_height: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl LatencySummary {
    pub(super) fn summarize_samples(samples: &[Sample]) -> Option<Self> {
        let mut latencies: Vec<f64> = samples.iter().map(|sample| sample.latency_ms).collect();
        latencies.sort_by(f64::total_cmp);
        let get_percentile = |percent: usize| latencies[(latencies.len() * percent).div_ceil(100) - 1];
        Some(Self {
            first_height: samples.first()?.height,
            last_height: samples.last()?.height,
            p50_ms: get_percentile(50),
            p99_ms: get_percentile(99),
            max_ms: get_percentile(100),
        })
    }

    /// Splits `samples` into consecutive 30-second windows of due time, and returns the highest p99.
    pub(super) fn find_worst_window(samples: &[Sample]) -> Option<Self> {
        let start_time_ms = samples.first()?.due_time_ms;
        let get_window = |sample: &Sample| sample.due_time_ms.saturating_sub(start_time_ms) / WINDOW_MS;
        let windows = samples.chunk_by(|left, right| get_window(left) == get_window(right));
        windows.filter_map(Self::summarize_samples).max_by(|left, right| left.p99_ms.total_cmp(&right.p99_ms))
    }
}

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// The number of members; 0 if no certificate arrived.
    pub committee_size: u16,
    /// The heights that arrived, verified and linked to their parents.
    pub verified_count: u64,
    /// The requested heights that never arrived. Anything above 0 is a failure.
    pub missing_count: u64,
    /// The certificates from a view above 0.
    pub view_change_count: u64,
    /// The epoch boundaries crossed with new shares.
    pub handoff_count: u64,
    /// The epoch boundaries crossed with the old shares.
    pub carry_over_count: u64,
    /// Over every verified height.
    pub latency: Option<LatencySummary>,
    /// The 30-second window with the highest p99.
    pub worst_window: Option<LatencySummary>,
    /// Absent if no node's metrics were read.
    pub resources: Option<ResourceUsage>,
    /// One per verified height.
    pub samples: Vec<Sample>,
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_height, last_height, p50_ms, p99_ms, max_ms } = self;
        write!(
            formatter,
            "p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms (heights {first_height} to {last_height})"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "validators         {}", self.committee_size)?;
        writeln!(
            formatter,
            "heights            {} verified, {} missing",
            self.verified_count, self.missing_count
        )?;
        write!(
            formatter,
            "events             {} handoffs, {} carry-overs, {} view changes",
            self.handoff_count, self.carry_over_count, self.view_change_count
        )?;
        if let (Some(latency), Some(worst_window)) = (&self.latency, &self.worst_window) {
            write!(formatter, "\nlatency            {latency}\nworst 30 s window  {worst_window}")?;
        }
        let Some(usage) = &self.resources else { return Ok(()) };
        if let Some(steps) = &usage.steps {
            write!(
                formatter,
                "\nmean step          vote {:.1} ms, sign {:.1} ms, store {:.1} ms",
                steps.vote_ms, steps.sign_ms, steps.store_ms
            )?;
        }
        write!(
            formatter,
            "\nper height         {:.3} core-seconds, {:.1} KiB sent, {:.0} fsyncs (sum over {} nodes)",
            usage.cpu_seconds_per_height,
            usage.sent_bytes_per_height / 1024.0,
            usage.fsyncs_per_height,
            usage.node_count
        )?;
        write!(
            formatter,
            "\nmemory per node    median {:.1} MiB, max {:.1} MiB, peak {:.1} MiB",
            usage.median_memory_mib, usage.max_memory_mib, usage.peak_memory_mib
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worst_window_shows_a_spike_that_the_overall_p99_hides() {
        let create_sample = |height| Sample {
            height,
            due_time_ms: 7 + 500 * height,
            latency_ms: if height == 130 { 3000.0 } else { (height % 100) as f64 },
        };
        let samples: Vec<_> = (0..600).map(create_sample).collect();
        let overall = LatencySummary::summarize_samples(&samples).unwrap();
        assert_eq!((overall.p50_ms, overall.p99_ms, overall.max_ms), (50.0, 99.0, 3000.0));
        let window = LatencySummary::find_worst_window(&samples).unwrap();
        assert_eq!((window.first_height, window.last_height, window.p99_ms), (120, 179, 3000.0));
        assert_eq!(LatencySummary::summarize_samples(&[]), None);
    }
}
