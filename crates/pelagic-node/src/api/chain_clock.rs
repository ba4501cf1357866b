//! Estimates when the chain's rounds are due, so that the status page can show latency.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

const SAMPLE_COUNT: usize = 100;
/// A chain can pause or drift without skipping rounds, so only blocks that arrive within this time are compared.
const SAMPLE_WINDOW_MS: u128 = 2000;

struct Sample {
    height: u64,
    /// In Unix milliseconds.
    arrival_ms: u128,
    /// `arrival_ms` less `round` intervals.
    origin_ms: u64,
}

pub(crate) struct ChainClock {
    round_interval: Duration,
    /// The recent blocks, newest first.
    samples: Mutex<VecDeque<Sample>>,
}

impl ChainClock {
    pub(crate) fn new(round_interval: Duration) -> Self {
        Self { round_interval, samples: Mutex::default() }
    }

    /// Records that the block of `height` and `round` arrived. It skips the sample instead of waiting for a reader.
    pub(crate) fn observe_round(&self, height: u64, round: u64, arrival: SystemTime) {
        let arrival_ms = to_unix_ms(arrival);
        if let Some(origin_ms) = arrival_ms.checked_sub(u128::from(round) * self.round_interval.as_millis())
            && let Some(mut samples) = self.samples.try_lock()
        {
            samples.truncate(SAMPLE_COUNT - 1);
            samples.retain(|sample| sample.arrival_ms.abs_diff(arrival_ms) <= SAMPLE_WINDOW_MS);
            samples.push_front(Sample { height, arrival_ms, origin_ms: origin_ms as u64 });
        }
    }

    /// Returns the due time of round 0, assuming that the earliest recent block arrived when it was due.
    /// The blocks of a chain node that has gone silent say nothing about a later `final_height`.
    pub(crate) fn estimate_genesis_time_ms(&self, final_height: Option<u64>, now: SystemTime) -> Option<u64> {
        let samples = self.samples.lock();
        let newest = samples.front()?;
        if final_height > Some(newest.height)
            && newest.arrival_ms.abs_diff(to_unix_ms(now)) > SAMPLE_WINDOW_MS
        {
            return None;
        }
        samples.iter().map(|sample| sample.origin_ms).min()
    }
}

fn to_unix_ms(time: SystemTime) -> u128 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_jitter_and_follows_a_pause_that_skips_no_round() {
        let clock = ChainClock::new(Duration::from_millis(500));
        for (round, arrival_ms, expected) in
            [(1, 10_500, 10_000), (2, 11_200, 10_000), (3, 26_500, 25_000), (4, 27_100, 25_000)]
        {
            clock.observe_round(round, round, UNIX_EPOCH + Duration::from_millis(arrival_ms));
            assert_eq!(clock.estimate_genesis_time_ms(None, UNIX_EPOCH), Some(expected), "round {round}");
        }
    }

    #[test]
    fn estimate_expires_only_if_finality_passes_a_silent_chain_node() {
        let (clock, start) =
            (ChainClock::new(Duration::from_millis(500)), UNIX_EPOCH + Duration::from_secs(10));
        clock.observe_round(4, 4, start);
        for (final_height, delay_ms, expected) in
            [(4, 60_000, Some(8000)), (5, 2000, Some(8000)), (5, 2001, None)]
        {
            let now = start + Duration::from_millis(delay_ms);
            assert_eq!(clock.estimate_genesis_time_ms(Some(final_height), now), expected);
        }
    }
}
