//! Limits on what a member sends because of a failure (C13). Its usual messages need no budget, and nothing that fails
//! can multiply them.

use std::time::Duration;

use pelagic_rate_limit::{Rate, RateLimiter};

use crate::context::Context;
use crate::timer::Timer;

/// How much of one kind of traffic is allowed, in terms of `max_round_trip`.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    /// `count` units take `round_trip_count` times `max_round_trip`.
    count: u32,
    round_trip_count: u32,
    /// The units that may precede another at once.
    burst_count: u32,
}

/// The timeouts of all positions. Each costs about a third of the packets of a height.
pub(super) const TIMEOUT_LIMIT: Limit = Limit { count: 1, round_trip_count: 1, burst_count: 8 };
/// The positions that timeouts make wide. Each costs about as much as a whole height.
pub(super) const WIDENING_LIMIT: Limit = Limit { count: 1, round_trip_count: 8, burst_count: 4 };
/// The messages of retries. The burst lets the reserves follow the backups without a delay.
pub(super) const RETRY_LIMIT: Limit = Limit { count: 16, round_trip_count: 1, burst_count: 192 };
/// The signatures and outcomes that one peer asks for, beyond the first repetition of each.
pub(super) const REQUEST_LIMIT: Limit = Limit { count: 3, round_trip_count: 1, burst_count: 24 };

/// What has been used of one [`Limit`].
#[derive(Default)]
pub(super) struct Budget(RateLimiter<Duration>);

impl Limit {
    fn compute_duration(self, context: &Context, count: u32) -> Duration {
        context.config.max_round_trip * self.round_trip_count * count / self.count
    }

    /// Returns a rate whose costs are microseconds.
    fn build_rate(self, context: &Context) -> Rate {
        Rate { cost_per_second: 1_000_000, burst: self.compute_duration(context, self.burst_count) }
    }
}

impl Budget {
    /// Returns whether `limit` allows more, and otherwise sets the timer for that.
    pub fn poll_capacity(&self, context: &mut Context, limit: Limit) -> bool {
        let delay = self.0.compute_delay(context.now, limit.build_rate(context));
        context.poll_deadline(Timer::Agreement, context.now + delay)
    }

    pub fn charge_count(&mut self, context: &Context, limit: Limit, count: usize) {
        let cost = limit.compute_duration(context, count as u32).as_micros() as usize;
        self.0.charge_cost(context.now, limit.build_rate(context), cost);
    }

    /// Charges one unit, if `limit` allows that.
    pub fn poll_unit(&mut self, context: &mut Context, limit: Limit) -> bool {
        let has_capacity = self.poll_capacity(context, limit);
        self.charge_count(context, limit, has_capacity.into());
        has_capacity
    }

    pub fn is_unused(&self, now: Duration) -> bool {
        self.0.is_idle(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn admits_a_burst_and_then_the_rate() {
        let (mut context, mut budget) = (Fixture::new(4).create_context(0), Budget::default());
        let admitted_ms = (0..5000).step_by(100).filter(|now_ms| {
            context.now = Duration::from_millis(*now_ms);
            budget.poll_unit(&mut context, WIDENING_LIMIT)
        });
        assert_eq!(Vec::from_iter(admitted_ms), [0, 100, 200, 300, 400, 2000, 4000]);
    }
}
