//! When each round is due, on the wall clock that hosts and clients share.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Round `r` is due at `genesis_time_ms + r * round_interval_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundClock {
    /// The Unix time of round 0, in milliseconds.
    pub genesis_time_ms: u64,
    /// The time between two rounds; at least 1.
    pub round_interval_ms: u64,
}

/// Returns the time since the Unix epoch.
pub fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the system clock is past 1970")
}

impl RoundClock {
    /// Returns the Unix time at which `round` is due.
    pub fn compute_due_time(&self, round: u64) -> Duration {
        Duration::from_millis(
            self.genesis_time_ms.saturating_add(round.saturating_mul(self.round_interval_ms)),
        )
    }

    /// Returns the lowest round that is due after `unix_time`.
    pub fn compute_next_round(&self, unix_time: Duration) -> u64 {
        let elapsed_ms = (unix_time.as_millis() as u64).checked_sub(self.genesis_time_ms);
        elapsed_ms.map_or(0, |elapsed_ms| elapsed_ms / self.round_interval_ms + 1)
    }

    /// Returns the milliseconds from the due time of `round` to `unix_time`; negative if that is earlier.
    pub fn compute_latency_ms(&self, round: u64, unix_time: Duration) -> f64 {
        (unix_time.as_micros() as i128 - self.compute_due_time(round).as_micros() as i128) as f64 / 1000.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_between_rounds_and_times() {
        let clock = RoundClock { genesis_time_ms: 1000, round_interval_ms: 500 };
        let next_rounds =
            [999, 1000, 1499, 1500].map(|time| clock.compute_next_round(Duration::from_millis(time)));
        assert_eq!(next_rounds, [0, 1, 1, 2]);
        assert_eq!(clock.compute_latency_ms(2, Duration::from_micros(2_070_500)), 70.5);
        assert_eq!(clock.compute_latency_ms(2, Duration::from_millis(1990)), -10.0);
    }
}
