//! Reduces background traffic while the queueing delay exceeds its target (B3). It never exceeds the planned rate,
//! because probing for the link's capacity is itself what delays votes.

use std::time::Duration;

/// About the time in which the median queueing delay reflects a change.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_FACTOR: f64 = 1.0 / 256.0;
/// The bounds on one multiplicative decrease.
const DECREASE_RANGE: (f64, f64) = (0.25, 0.9);
/// One increase multiplies by the first number, and adds the second.
const INCREASE: (f64, f64) = (1.25, 0.005);

pub(super) struct Brake {
    factor: f64,
    update_at: Duration,
    throttled_at: Option<Duration>,
}

impl Default for Brake {
    fn default() -> Self {
        Self { factor: 1.0, update_at: Duration::ZERO, throttled_at: None }
    }
}

impl Brake {
    /// Returns the fraction of the planned rate that may be used.
    pub fn get_factor(&self) -> f64 {
        self.factor
    }

    pub fn get_throttled_time(&self) -> Option<Duration> {
        self.throttled_at
    }

    pub fn record_delay(&mut self, now: Duration, queueing_delay: Duration, target_delay: Duration) {
        if now < self.update_at {
            return;
        }
        let factor = if queueing_delay > target_delay {
            let ratio = target_delay.div_duration_f64(queueing_delay);
            (self.factor * ratio.sqrt().clamp(DECREASE_RANGE.0, DECREASE_RANGE.1)).max(MIN_FACTOR)
        } else {
            (self.factor * INCREASE.0 + INCREASE.1).min(1.0)
        };
        if factor != self.factor {
            (self.factor, self.update_at) = (factor, now + UPDATE_INTERVAL);
        }
        if factor <= 0.5 {
            self.throttled_at.get_or_insert(now);
        } else if factor == 1.0 {
            self.throttled_at = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decreases_once_per_interval_and_recovers_to_the_planned_rate() {
        let (mut brake, target_delay) = (Brake::default(), Duration::from_millis(25));
        let mut record_delay = |now_ms, delay_ms| {
            brake.record_delay(Duration::from_millis(now_ms), Duration::from_millis(delay_ms), target_delay);
            brake.get_factor()
        };
        let samples = [(0, 25), (100, 100), (500, 100), (600, 9000)];
        assert_eq!(samples.map(|(now_ms, delay_ms)| record_delay(now_ms, delay_ms)), [1.0, 0.5, 0.5, 0.125]);
        let factors: Vec<f64> = (3..20).map(|step| record_delay(step * 500, 0)).collect();
        assert!(factors.is_sorted() && factors[0] < 0.2 && factors[16] == 1.0, "{factors:?}");
    }
}
