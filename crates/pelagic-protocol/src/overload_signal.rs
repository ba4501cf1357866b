//! Decides from the round-trip samples whether this validator is overloaded (C10).
//!
//! The median of B1 does not suffice: a third of the peers is the majority of 6% of its samples, and with exactly `q`
//! correct members, one member's longer timeout delays a view change. So an overload starts only once no peer at all
//! has answered promptly for a while. It lasts until the median is low too.

use std::time::Duration;

/// About ten samples, and more than the interval at which a small committee samples each peer.
const DETECTION_PERIOD: Duration = Duration::from_millis(625);
/// No sample is later than this, so a longer silence is a lack of peers.
const MAX_SILENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct OverloadSignal {
    /// The time and the queueing delay of the newest sample.
    newest_sample: Option<(Duration, Duration)>,
    /// When a sample last stayed within the threshold.
    prompt_at: Duration,
    /// The median queueing delay while an overload lasts.
    sustained_delay: Option<Duration>,
}

impl OverloadSignal {
    /// Takes in one path's queueing `delay`, and the `median` over the paths. Up to `threshold`, either is normal.
    pub fn record_sample(&mut self, now: Duration, delay: Duration, median: Duration, threshold: Duration) {
        let is_sustained = self.find_delay(now).is_some() && median > threshold;
        self.sustained_delay = is_sustained.then_some(median);
        self.newest_sample = Some((now, delay));
        if delay <= threshold {
            self.prompt_at = now;
        }
    }

    /// Returns the queueing delay, if this validator is overloaded.
    pub fn find_delay(&self, now: Duration) -> Option<Duration> {
        let (sampled_at, delay) = self.newest_sample?;
        let silence = now.saturating_sub(sampled_at);
        if silence > MAX_SILENCE {
            None
        } else if now >= self.prompt_at + DETECTION_PERIOD {
            Some(delay.max(silence).max(self.sustained_delay.unwrap_or_default()))
        } else {
            self.sustained_delay
        }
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
        let silent_delays =
            [1500, 1900, 11_000].map(|now_ms| signal.find_delay(Duration::from_millis(now_ms)));
        assert_eq!(silent_delays, [None, Some(Duration::from_secs(1)), None]);
    }
}
