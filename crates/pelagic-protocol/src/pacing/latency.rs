//! Compares the latency of finality with that before a ceremony (B3). With exactly `q` members it shows any host that
//! drops packets, which no queueing delay does.

use std::time::Duration;

use super::congestion::WindowedMinimum;

/// The baseline is the minimum of one to two such periods.
const BASELINE_PERIOD: Duration = Duration::from_secs(15);
/// The latency is averaged over about this time.
const SMOOTHING_DURATION: Duration = Duration::from_secs(1);
/// One height has at most this weight in that average.
const MAX_WEIGHT: f64 = 0.25;

#[derive(Default)]
pub(super) struct FinalityLatency {
    /// The average, and its minimum. `None` before the first sample.
    estimates: Option<(Duration, WindowedMinimum)>,
    /// The baseline's clock, which stops during a ceremony.
    baseline_time: Duration,
}

impl FinalityLatency {
    /// Records the `latency` of a height of `round_interval`, from its submission.
    pub fn record_height(&mut self, latency: Duration, round_interval: Duration, has_ceremony: bool) {
        self.baseline_time += round_interval * u32::from(!has_ceremony);
        let (average, baseline) =
            self.estimates.get_or_insert((latency, WindowedMinimum::new(self.baseline_time, latency)));
        let weight = round_interval.div_duration_f64(SMOOTHING_DURATION).min(MAX_WEIGHT);
        *average = average.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        baseline.record_sample(self.baseline_time, *average, BASELINE_PERIOD);
    }

    pub fn find_baseline(&self) -> Option<Duration> {
        self.estimates.as_ref().map(|(_, baseline)| baseline.get_minimum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn baseline_follows_a_higher_latency_only_outside_a_ceremony() {
        let baselines = [false, true].map(|has_ceremony| {
            let mut latency = FinalityLatency::default();
            for latency_ms in [200; 100].into_iter().chain([500; 400]) {
                latency.record_height(
                    Duration::from_millis(latency_ms),
                    Duration::from_millis(100),
                    has_ceremony,
                );
            }
            (latency.find_baseline().unwrap().as_secs_f64() * 1000.0).round()
        });
        assert_eq!(baselines, [500.0, 200.0]);
    }
}
