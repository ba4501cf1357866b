//! Limits on what a member sends because of a failure (C13). Its usual messages need no budget.

use std::time::Duration;

use pelagic_rate_limit::{Rate, RateLimiter};

use crate::context::Context;
use crate::timer::Timer;

/// A number of messages, in terms of `max_round_trip`.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    /// The messages per `max_round_trip`.
    count: u32,
    /// The messages that may precede another at once.
    burst_count: u32,
}

/// The answers to the offers of one collector.
pub(super) const OFFER_LIMIT: Limit = Limit { count: 16, burst_count: 192 };
/// The signatures and outcomes that one peer asks for, beyond the first repetition of each.
pub(super) const REQUEST_LIMIT: Limit = Limit { count: 3, burst_count: 24 };

/// What the [`RetryBudget`] earns per `max_round_trip` without any final height: about the usual load.
const RETRY_FLOOR_COUNT: u32 = 4;
/// What a final height earns.
const TIMELY_HEIGHT_CREDIT: usize = 16;
/// The same in a lag: the signatures that its witnesses were not sent.
const LATE_HEIGHT_CREDIT: usize = 3;
/// The further cost of asking other collectors, if the source then delivers.
const FALSE_ALARM_COST: usize = 128;

/// What has been used of one [`Limit`].
#[derive(Default)]
pub(super) struct Budget(RateLimiter<Duration>);

/// The messages of all timeouts, draws and retries. Final heights earn them.
#[derive(Default)]
pub(super) struct RetryBudget(Budget);

/// How much of the [`RetryBudget`] a use may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    /// A slow signer or a queue probably explains the wait, or P6 does not limit it.
    Low,
    /// A collector has probably failed. What the others leave suffices for the backups and the reserves.
    High,
}

impl Limit {
    /// Returns the cost of `count` messages, in microseconds.
    fn compute_cost(self, context: &Context, count: usize) -> usize {
        context.config.max_round_trip.as_micros() as usize * count / self.count as usize
    }

    fn build_rate(self, context: &Context) -> Rate {
        let burst = context.config.max_round_trip * self.burst_count / self.count;
        Rate { cost_per_second: 1_000_000, burst }
    }
}

impl Urgency {
    fn get_limit(self) -> Limit {
        let burst_count = match self {
            Self::Low => 256,
            Self::High => 768,
        };
        Limit { count: RETRY_FLOOR_COUNT, burst_count }
    }
}

impl Budget {
    /// Returns whether `limit` allows more, and otherwise sets the timer for that.
    fn poll_capacity(&self, context: &mut Context, limit: Limit) -> bool {
        let delay = self.0.compute_delay(context.now, limit.build_rate(context));
        context.poll_deadline(Timer::Agreement, context.now + delay)
    }

    fn charge_count(&mut self, context: &Context, limit: Limit, count: usize) {
        self.0.charge_cost(context.now, limit.build_rate(context), limit.compute_cost(context, count));
    }

    /// Charges one message, if `limit` allows that.
    pub fn poll_unit(&mut self, context: &mut Context, limit: Limit) -> bool {
        let has_capacity = self.poll_capacity(context, limit);
        self.charge_count(context, limit, has_capacity.into());
        has_capacity
    }

    pub fn is_unused(&self, now: Duration) -> bool {
        self.0.is_idle(now)
    }
}

impl RetryBudget {
    /// Returns whether a use of `urgency` is allowed, and otherwise sets the timer for that.
    pub fn poll_capacity(&self, context: &mut Context, urgency: Urgency) -> bool {
        self.0.poll_capacity(context, urgency.get_limit())
    }

    pub fn charge_count(&mut self, context: &Context, count: usize) {
        self.0.charge_count(context, Urgency::High.get_limit(), count);
    }

    /// Records that other collectors were asked in vain. That takes little from the uses of [`Urgency::High`].
    pub fn record_false_alarm(&mut self, context: &Context) {
        let rate = Urgency::Low.get_limit().build_rate(context);
        if self.0.0.compute_delay(context.now, rate) <= rate.burst / 4 {
            self.charge_count(context, FALSE_ALARM_COST);
        }
    }

    /// Records that `height_count` heights have become final.
    pub fn record_finalization(&mut self, context: &Context, height_count: usize) {
        let credit = if context.is_lagging() { LATE_HEIGHT_CREDIT } else { TIMELY_HEIGHT_CREDIT };
        let limit = Urgency::High.get_limit();
        let cost = limit.compute_cost(context, height_count * credit);
        self.0.0.refund_cost(context.now, limit.build_rate(context), cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn admits_a_burst_and_then_the_rate() {
        let (mut context, mut budget) = (Fixture::new(4).create_context(0), Budget::default());
        let admitted_ms = (0..1000).step_by(10).filter(|now_ms| {
            context.now = Duration::from_millis(*now_ms);
            budget.poll_unit(&mut context, Limit { count: 1, burst_count: 2 })
        });
        assert_eq!(Vec::from_iter(admitted_ms), [0, 10, 20, 250, 500, 750]);
    }

    #[test]
    fn false_alarms_leave_a_reserve_and_final_heights_repay_them() {
        for (is_lagging, expected_count) in [(false, 8), (true, 43)] {
            let (mut context, mut budget) = (Fixture::new(4).create_context(0), RetryBudget::default());
            context.set_lagging(is_lagging);
            (0..100).for_each(|_| budget.record_false_alarm(&context));
            assert!(budget.poll_capacity(&mut context, Urgency::High));
            let height_count = (0..).position(|_| {
                let has_capacity = budget.poll_capacity(&mut context, Urgency::Low);
                budget.record_finalization(&context, 1);
                has_capacity
            });
            assert_eq!(height_count, Some(expected_count));
        }
    }
}
