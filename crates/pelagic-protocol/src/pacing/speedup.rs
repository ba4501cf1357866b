//! Lets a ceremony exceed its planned rate while the latency of finality shows spare capacity (B2).
//!
//! That latency includes every host that the quorum needs, also one that drops packets without a long queue. Dishonest
//! members can raise it at will, so it never lowers the rate below the plan.

use std::time::Duration;

use super::congestion::WindowedMinimum;

/// The highest multiple of the planned rate.
const MAX_SPEEDUP: f64 = 3.0;
/// The baseline is the minimum of one to two such periods.
const BASELINE_PERIOD: Duration = Duration::from_secs(15);
/// The latency is averaged over about this time.
const SMOOTHING_DURATION: Duration = Duration::from_secs(1);
/// One height has at most this weight in that average.
const MAX_WEIGHT: f64 = 0.25;
/// There is spare capacity while the average exceeds the baseline by at most this time, or the baseline over this number.
const TOLERANCE: (Duration, u32) = (Duration::from_millis(30), 8);
/// The factors by which the speedup changes per second, with and without spare capacity.
const INCREASE: f64 = 1.1;
const DECREASE: f64 = 0.5;

pub(super) struct Speedup {
    multiple: f64,
    /// The average latency, and its minimum. `None` before the first sample.
    estimates: Option<(Duration, WindowedMinimum)>,
    /// The baseline's clock, which stops during a ceremony.
    baseline_time: Duration,
}

impl Default for Speedup {
    fn default() -> Self {
        Self { multiple: 1.0, estimates: None, baseline_time: Duration::ZERO }
    }
}

impl Speedup {
    /// Records the `latency` of a height of `round_interval`, from its submission.
    pub fn record_height(&mut self, latency: Duration, round_interval: Duration, has_ceremony: bool) {
        self.baseline_time += round_interval * u32::from(!has_ceremony);
        let (average, baseline) =
            self.estimates.get_or_insert((latency, WindowedMinimum::new(self.baseline_time, latency)));
        let weight = round_interval.div_duration_f64(SMOOTHING_DURATION).min(MAX_WEIGHT);
        *average = average.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        baseline.record_sample(self.baseline_time, *average, BASELINE_PERIOD);
        let baseline = baseline.get_minimum();
        let has_spare_capacity = *average <= baseline + TOLERANCE.0.max(baseline / TOLERANCE.1);
        let factor = if has_spare_capacity { INCREASE } else { DECREASE };
        let max_multiple = if has_ceremony { MAX_SPEEDUP } else { 1.0 };
        self.multiple = (self.multiple * factor.powf(round_interval.as_secs_f64())).clamp(1.0, max_multiple);
    }

    /// Ends the speedup at once. Heights that are not final yield no sample.
    pub fn record_lag(&mut self) {
        self.multiple = 1.0;
    }

    pub fn get_multiple(&self) -> f64 {
        self.multiple
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the multiple after 10 s at a latency of 400 ms, and then each of `phases`: 40 s at a latency in milliseconds,
    /// with or without a ceremony.
    fn measure_multiple(phases: &[(u64, bool)]) -> f64 {
        let mut speedup = Speedup::default();
        let heights = [(400, false); 100].into_iter().chain(phases.iter().flat_map(|phase| [*phase; 400]));
        for (latency_ms, has_ceremony) in heights {
            speedup.record_height(
                Duration::from_millis(latency_ms),
                Duration::from_millis(100),
                has_ceremony,
            );
        }
        speedup.get_multiple()
    }

    #[test]
    fn ends_once_a_ceremony_adds_an_eighth_to_the_latency() {
        let multiples = [445, 455].map(|latency_ms| measure_multiple(&[(400, true), (latency_ms, true)]));
        assert_eq!(multiples, [MAX_SPEEDUP, 1.0]);
    }

    #[test]
    fn baseline_follows_a_higher_latency_only_outside_a_ceremony() {
        let multiples =
            [false, true].map(|has_ceremony| measure_multiple(&[(500, has_ceremony), (500, true)]));
        assert_eq!(multiples, [MAX_SPEEDUP, 1.0]);
    }
}
