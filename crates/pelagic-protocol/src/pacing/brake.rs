//! Reduces background traffic while the queueing delay exceeds its target (B3). It never exceeds the planned rate,
//! because probing for the link's capacity is itself what delays votes.

use std::time::Duration;

/// About the time in which the median queueing delay reflects a change.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_FACTOR: f64 = 1.0 / 1024.0;
/// The bounds on one multiplicative decrease.
const DECREASE_RANGE: (f64, f64) = (0.25, 0.9);
/// One increase multiplies by the first number, and adds the second.
const INCREASE: (f64, f64) = (1.25, 0.002);
/// Above this fraction of the last rate that caused a queue, an increase only multiplies by [`SLOW_INCREASE`].
const SLOW_INCREASE_THRESHOLD: f64 = 0.7;
const SLOW_INCREASE: f64 = 1.05;
/// For how long after a decrease that rate is remembered.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(10);

/// The last run of decreases.
struct Congestion {
    /// The factor before the first of them.
    factor: f64,
    decreased_at: Duration,
}

pub(super) struct Brake {
    factor: f64,
    update_at: Duration,
    throttled_at: Option<Duration>,
    congestion: Option<Congestion>,
}

impl Default for Brake {
    fn default() -> Self {
        Self { factor: 1.0, update_at: Duration::ZERO, throttled_at: None, congestion: None }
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

    /// Keeps the rate of a recently congested link unchanged when the planned rate is multiplied by `ratio`, since a
    /// nearer deadline adds no capacity.
    pub fn compensate_plan(&mut self, ratio: f64) {
        if let Some(congestion) = &mut self.congestion {
            self.factor = (self.factor / ratio).clamp(MIN_FACTOR, 1.0);
            congestion.factor /= ratio;
        }
    }

    pub fn record_delay(&mut self, now: Duration, queueing_delay: Duration, target_delay: Duration) {
        if now < self.update_at {
            return;
        }
        self.congestion.take_if(|congestion| now >= congestion.decreased_at + CONGESTION_LIFETIME);
        let factor = if queueing_delay > target_delay {
            let ongoing =
                self.congestion.take_if(|congestion| now < congestion.decreased_at + 2 * UPDATE_INTERVAL);
            let factor = ongoing.map_or(self.factor, |congestion| congestion.factor);
            self.congestion = Some(Congestion { factor, decreased_at: now });
            let ratio = target_delay.div_duration_f64(queueing_delay);
            (self.factor * ratio.sqrt().clamp(DECREASE_RANGE.0, DECREASE_RANGE.1)).max(MIN_FACTOR)
        } else if self
            .congestion
            .as_ref()
            .is_some_and(|congestion| self.factor >= congestion.factor * SLOW_INCREASE_THRESHOLD)
        {
            (self.factor * SLOW_INCREASE).min(1.0)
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
        assert!(factors.windows(2).all(|pair| pair[0] < 0.7 || pair[1] <= pair[0] * 1.05), "{factors:?}");
    }

    #[test]
    fn higher_planned_rate_applies_at_once_only_without_recent_congestion() {
        let mut brake = Brake::default();
        brake.compensate_plan(4.0);
        assert_eq!(brake.get_factor(), 1.0);
        brake.record_delay(Duration::ZERO, Duration::from_millis(100), Duration::from_millis(25));
        brake.compensate_plan(4.0);
        assert_eq!(brake.get_factor(), 0.125);
    }
}
