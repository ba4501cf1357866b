//! The generic cell rate algorithm, for work whose cost is known only after it is admitted.
//!
//! A charge always succeeds, and may exceed the burst. Later work waits until the excess has drained.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A sustained rate, and how far a sender may run ahead of it.
#[derive(Clone, Copy)]
pub struct Rate {
    /// The sustained cost per second, such as bytes or requests. It must not be zero.
    pub cost_per_second: u32,
    /// The burst, as a duration at the sustained rate.
    pub burst: Duration,
}

/// The state of one sender. `Time` is an instant, or the [`Duration`] since any origin.
#[derive(Default)]
pub struct RateLimiter<Time> {
    /// When the work so far would have ended at the sustained rate.
    theoretical_time: Time,
}

impl Rate {
    fn compute_duration(self, cost: usize) -> Duration {
        Duration::from_secs(cost as u64) / self.cost_per_second
    }
}

impl<Time: Copy + Ord + Add<Duration, Output = Time> + Sub<Output = Duration>> RateLimiter<Time> {
    /// Creates a limiter whose whole burst is available.
    pub fn new(now: Time) -> Self {
        Self { theoretical_time: now }
    }

    /// Accounts for `cost`.
    pub fn charge_cost(&mut self, now: Time, rate: Rate, cost: usize) {
        self.theoretical_time = self.theoretical_time.max(now) + rate.compute_duration(cost);
    }

    /// Reverts a charge of `cost`, as far as it has not drained yet.
    pub fn refund_cost(&mut self, now: Time, rate: Rate, cost: usize) {
        let debt = self.theoretical_time.max(now) - now;
        self.theoretical_time = now + debt.saturating_sub(rate.compute_duration(cost));
    }

    /// Returns how long further work must wait.
    pub fn compute_delay(&self, now: Time, rate: Rate) -> Duration {
        (self.theoretical_time.max(now) - now).saturating_sub(rate.burst)
    }

    /// Returns whether the limiter is equivalent to a new one.
    pub fn is_idle(&self, now: Time) -> bool {
        self.theoretical_time <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_by_the_excess_over_the_burst_and_accumulates_no_credit() {
        let rate = Rate { cost_per_second: 10, burst: Duration::from_secs(1) };
        let mut limiter = RateLimiter::new(Duration::ZERO);
        let now = Duration::from_secs(60);
        limiter.charge_cost(now, rate, 10);
        assert_eq!(limiter.compute_delay(now, rate), Duration::ZERO);
        limiter.charge_cost(now, rate, 25);
        assert_eq!(limiter.compute_delay(now, rate), Duration::from_millis(2500));
        assert!(!limiter.is_idle(now + Duration::from_millis(3499)));
        assert!(limiter.is_idle(now + Duration::from_millis(3500)));
        limiter.refund_cost(now, rate, 1000);
        limiter.charge_cost(now, rate, 20);
        assert_eq!(limiter.compute_delay(now, rate), Duration::from_secs(1));
    }
}
