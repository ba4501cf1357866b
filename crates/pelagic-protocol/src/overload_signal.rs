//! Decides from the round-trip samples whether this validator is overloaded (C10).
//!
//! The median of B1 does not suffice: a third of the peers is the majority of 6% of its samples, and with exactly `q`
//! correct members, one member's longer timeout delays a view change. So an overload starts only once no peer at all
//! has answered promptly for a while, or once finality lags beyond P6 anyway.
//! It lasts until the median is low too.
//!
//! Missing samples are no evidence: if datagrams are lost, only a timely retry moves agreement to the streams.

use std::time::Duration;

/// About ten samples, and more than the interval at which a small committee samples each peer.
const DETECTION_PERIOD: Duration = Duration::from_millis(625);
/// For how long an overload outlasts the newest sample.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct OverloadSignal {
    sampled_at: Duration,
    /// When a sample last stayed within the threshold.
    prompt_at: Duration,
    /// The queueing delay while an overload lasts.
    delay: Option<Duration>,
    is_lagging: bool,
}

impl OverloadSignal {
    /// While finality `is_lagging`, a high median starts an overload even if some peers answer promptly.
    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.is_lagging = is_lagging;
    }

    /// Takes in one path's queueing `delay`, and the `median` over the paths. Up to `threshold`, either is normal.
    pub fn record_sample(&mut self, now: Duration, delay: Duration, median: Duration, threshold: Duration) {
        if delay <= threshold {
            self.prompt_at = now;
        }
        self.delay = if now >= self.prompt_at + DETECTION_PERIOD {
            Some(delay.max(median))
        } else {
            ((self.is_lagging || self.find_delay(now).is_some()) && median > threshold).then_some(median)
        };
        self.sampled_at = now;
    }

    /// Returns the queueing delay, if this validator is overloaded.
    pub fn find_delay(&self, now: Duration) -> Option<Duration> {
        if now < self.sampled_at + SAMPLE_LIFETIME { self.delay } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_without_any_prompt_sample_and_ends_with_a_low_median() {
        let mut signal = OverloadSignal::default();
        for (now_ms, delay_ms, median_ms, expected_ms) in [
            (0, 0, 900, None),
            (600, 900, 900, None),
            (700, 900, 800, Some(900)),
            (800, 0, 700, Some(700)),
            (900, 0, 50, None),
        ] {
            let [now, delay, median, threshold] =
                [now_ms, delay_ms, median_ms, 50].map(Duration::from_millis);
            signal.record_sample(now, delay, median, threshold);
            assert_eq!(signal.find_delay(now), expected_ms.map(Duration::from_millis), "at {now_ms} ms");
        }
        let (now, median) = (Duration::from_secs(2), Duration::from_secs(1));
        assert_eq!(signal.find_delay(now), None);
        signal.set_lagging(true);
        signal.record_sample(now, Duration::ZERO, median, Duration::ZERO);
        assert_eq!(signal.find_delay(now), Some(median));
    }
}
