//! The retry timer of one position (C7), and the backoff that positions share (C10).

use std::time::Duration;

use crate::context::Context;
use crate::overload::{is_overloaded, poll_scaled_delay};
use crate::timer::Timer;

/// From this many expiries, a position counts as stalled.
const STALL_EXPIRY_COUNT: u32 = 2;
/// How often the interval between retries doubles at most.
const MAX_DOUBLING_COUNT: u32 = 2;

/// The state that the retry timers of successive positions share.
#[derive(Default)]
pub(super) struct Backoff {
    finalized_at: Duration,
    /// The number of expiries under overload since a height became final without it.
    expiry_count: u32,
}

#[derive(Default)]
pub(super) struct Pacemaker {
    /// When this validator first waited for the position, or last retried.
    started_at: Option<Duration>,
    expiry_count: u32,
    attempt: u32,
}

impl Backoff {
    pub fn record_finalization(&mut self, context: &Context) {
        self.finalized_at = context.now;
        if !is_overloaded(context) {
            self.expiry_count = 0;
        }
    }
}

/// Returns `min_retry_interval`, doubled `count` times.
fn compute_interval(context: &Context, count: u32) -> Duration {
    context.config.min_retry_interval * (1 << count.min(MAX_DOUBLING_COUNT))
}

impl Pacemaker {
    /// Starts the timer, unless it is running. Returns whether it was not.
    pub fn start_timer(&mut self, now: Duration) -> bool {
        let is_new = self.started_at.is_none();
        self.started_at.get_or_insert(now);
        is_new
    }

    /// Returns whether a new attempt starts. `step_count` is the number of steps that have an outcome.
    pub fn poll_expiry(&mut self, context: &mut Context, backoff: &mut Backoff, step_count: u8) -> bool {
        let Some(started_at) = self.started_at else { return false };
        let delay = match self.expiry_count {
            // Each completed step leaves one round trip less to do after the retry.
            0 => context.config.retry_delay * (7 + 3 * u32::from(step_count)) / 10,
            count => compute_interval(context, (count - 1).max(backoff.expiry_count)),
        };
        let quiet_period = compute_interval(context, backoff.expiry_count);
        if !poll_scaled_delay(context, Timer::Agreement, started_at, delay)
            || !poll_scaled_delay(context, Timer::Agreement, backoff.finalized_at, quiet_period)
        {
            return false;
        }
        context.set_timer(Timer::Agreement, context.now + context.config.min_retry_interval);
        backoff.expiry_count += u32::from(is_overloaded(context));
        *self = Self {
            started_at: Some(context.now),
            expiry_count: self.expiry_count + 1,
            attempt: self.attempt + 1,
        };
        true
    }

    /// Joins the retry of a lower height, whose collectors have probably failed for the same reason.
    pub fn join_retry(&mut self) {
        self.attempt = self.attempt.max(1);
    }

    pub fn get_attempt(&self) -> u32 {
        self.attempt
    }

    pub fn is_stalled(&self) -> bool {
        self.expiry_count >= STALL_EXPIRY_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    /// Member 0 of 4, whose round trips have `queueing_ms` of queueing delay.
    struct Harness {
        fixture: Fixture,
        context: Context,
        backoff: Backoff,
        queueing_ms: u64,
    }

    impl Harness {
        fn new() -> Self {
            let fixture = Fixture::new(4);
            Self { context: fixture.create_context(0), fixture, backoff: Backoff::default(), queueing_ms: 0 }
        }

        /// Returns the times of the first `count` expiries of a new timer, from its start.
        fn list_expiries(&mut self, step_count: u8, count: usize) -> Vec<u64> {
            let Self { fixture, context, backoff, queueing_ms } = self;
            let (start, mut pacemaker) = (context.now, Pacemaker::default());
            pacemaker.start_timer(start);
            context.trigger_timer(Timer::Agreement);
            let expiries = (0..10_000).step_by(10).filter(|elapsed_ms| {
                fixture.advance_with_queue(context, start + Duration::from_millis(*elapsed_ms), *queueing_ms);
                context.poll_expired_timer().is_some() && pacemaker.poll_expiry(context, backoff, step_count)
            });
            expiries.take(count).collect()
        }
    }

    #[test]
    fn expires_after_the_later_deadline_and_backs_off() {
        for (finalized_ms, step_count, expected) in [
            (0, 2, [1040, 1540, 2540, 4540, 6540]),
            (0, 1, [800, 1300, 2300, 4300, 6300]),
            (400, 1, [900, 1400, 2400, 4400, 6400]),
            (0, 0, [560, 1060, 2060, 4060, 6060]),
        ] {
            let mut harness = Harness::new();
            harness.backoff.finalized_at = Duration::from_millis(finalized_ms);
            assert_eq!(harness.list_expiries(step_count, 5), expected);
        }
    }

    #[test]
    fn backoff_persists_across_heights_until_the_queue_drains() {
        let mut harness = Harness::new();
        let first_expiries = [125, 125, 125, 0].map(|queueing_ms| {
            let end = harness.context.now + Duration::from_secs(1);
            harness.queueing_ms = queueing_ms;
            harness.fixture.advance_with_queue(&mut harness.context, end, queueing_ms);
            harness.backoff.record_finalization(&harness.context);
            harness.list_expiries(1, 1)[0]
        });
        assert_eq!(first_expiries, [1600, 2000, 4000, 800]);
    }
}
