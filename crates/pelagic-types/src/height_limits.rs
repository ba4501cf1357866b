//! The limits that count heights. Each is a time, divided by the chain's round interval.
//!
//! # Invariants
//! - S15 waits for `pipeline_depth` and `window_size` heights, which must bound those of every earlier process and peer. So
//!   both depend only on the genesis, are at least those of 0.3.0, and no later version may lower them.

use std::time::Duration;

/// Over ten times the latency across regions, so a backlog drains ten times as fast as it grew.
const PIPELINE_DURATION: Duration = Duration::from_secs(6);
/// A chain with long rounds can still submit a batch of blocks.
const MIN_PIPELINE_DEPTH: u64 = 16;
/// The `pipeline_depth` of the shortest rounds.
pub const MAX_PIPELINE_DEPTH: u64 = 256;
/// Bounds `pipeline_depth` times the committee size, and with it the signatures that dishonest members can have buffered.
const MAX_PIPELINE_VOTE_COUNT: u64 = 1 << 16;
/// Bounds `max_deferred_messages` times the committee size.
const MAX_TOTAL_DEFERRED_COUNT: usize = 32_000;
/// For how long an outage can last before blocks are refused, if that exceeds `MIN_PENDING_HEIGHT_COUNT`.
const BACKLOG_DURATION: Duration = Duration::from_secs(60);
const MIN_PENDING_HEIGHT_COUNT: u64 = 4096;
const MAX_PENDING_HEIGHT_COUNT: u64 = 16_384;

/// Returns how many rounds start within `duration`.
pub fn count_rounds(duration: Duration, round_interval: Duration) -> u64 {
    duration.as_nanos().div_ceil(round_interval.as_nanos()) as u64
}

/// Returns the highest `pipeline_depth` of a chain whose genesis has `committee_size` members.
pub fn compute_max_pipeline_depth(committee_size: u64) -> u64 {
    MAX_PIPELINE_DEPTH.min(MAX_PIPELINE_VOTE_COUNT / committee_size)
}

/// The limits of one chain. Each is at least 1, and the simulator draws most from its seed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeightLimits {
    /// How many heights above the final one are voted on at most.
    pub pipeline_depth: u64,
    /// How many of them are voted on whatever the throughput.
    pub min_pipeline_depth: u64,
    /// For how many heights above the final one messages are accepted.
    pub window_size: u64,
    /// Finality starts to lag with more pending heights than this (C9). By default that is P6's limit.
    pub lag_depth: u64,
    /// Finality stops lagging with at most this many, if no queue remains.
    pub steady_depth: u64,
    /// How many heights hold blocks.
    pub max_pending_heights: usize,
    /// How many final certificates stay in memory.
    pub max_recent_certificates: usize,
    /// How many of a peer's messages wait for the control log or the final height to catch up. A reconnection repeats
    /// an outcome and a signature for each height of the pipeline.
    pub max_deferred_messages: usize,
}

impl HeightLimits {
    /// Returns the limits for the `round_interval`, `epoch_length` and `committee_size` of a genesis, and the configured
    /// `max_round_trip`.
    pub fn new(
        round_interval: Duration,
        epoch_length: u64,
        committee_size: u16,
        max_round_trip: Duration,
    ) -> Self {
        let committee_size = u64::from(committee_size);
        // At most two epochs have a committee. S15 must also end within fewer epochs than R7 allows.
        let pipeline_depth = count_rounds(PIPELINE_DURATION, round_interval)
            .min(2 * epoch_length)
            .clamp(MIN_PIPELINE_DEPTH, compute_max_pipeline_depth(committee_size));
        let steady_depth = count_rounds(max_round_trip * 4, round_interval).clamp(2, pipeline_depth);
        Self {
            pipeline_depth,
            min_pipeline_depth: MIN_PIPELINE_DEPTH,
            window_size: 2 * pipeline_depth,
            lag_depth: 2 * steady_depth,
            steady_depth,
            max_pending_heights: count_rounds(BACKLOG_DURATION, round_interval)
                .clamp(MIN_PENDING_HEIGHT_COUNT, MAX_PENDING_HEIGHT_COUNT)
                as usize,
            max_recent_certificates: 4 * pipeline_depth as usize,
            max_deferred_messages: 2 * pipeline_depth as usize,
        }
    }

    /// Returns `max_deferred_messages`, lowered so that all `committee_size` members' messages fit the memory bound.
    pub fn compute_deferral_limit(&self, committee_size: u16) -> usize {
        self.max_deferred_messages.min(MAX_TOTAL_DEFERRED_COUNT / usize::from(committee_size))
    }
}

#[cfg(any(test, feature = "test-support"))]
impl Default for HeightLimits {
    fn default() -> Self {
        Self::new(Duration::from_millis(500), 43_200, 4, Duration::from_millis(250))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_round_interval_within_the_memory_bounds() {
        for (round_interval_ms, committee_size, expected) in [
            (12_000, 4, [16, 32, 4, 4096, 32]),
            (500, 1000, [16, 32, 4, 4096, 32]),
            (200, 1000, [30, 60, 10, 4096, 32]),
            (100, 400, [60, 120, 20, 4096, 80]),
            (5, 16, [256, 512, 400, 12_000, 512]),
            (1, 1000, [65, 130, 130, 16_384, 32]),
        ] {
            let round_interval = Duration::from_millis(round_interval_ms);
            let limits =
                HeightLimits::new(round_interval, 43_200, committee_size, Duration::from_millis(250));
            let (pending, deferred) =
                (limits.max_pending_heights as u64, limits.compute_deferral_limit(committee_size) as u64);
            assert_eq!(
                [limits.pipeline_depth, limits.window_size, limits.lag_depth, pending, deferred],
                expected
            );
            let other = HeightLimits::new(round_interval, 43_200, committee_size, Duration::from_secs(5));
            assert_eq!(
                (other.pipeline_depth, other.window_size),
                (limits.pipeline_depth, limits.window_size)
            );
        }
    }
}
