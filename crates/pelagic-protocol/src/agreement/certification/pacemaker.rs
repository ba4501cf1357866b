//! The retry timer of one position (C7).

use std::time::Duration;

use crate::agreement::overload::{is_backlogged, poll_scaled_delay};
use crate::context::Context;
use crate::timer::Timer;

/// From this many expiries, a position counts as stalled.
const STALL_EXPIRY_COUNT: u32 = 2;
/// The notices of a source postpone every attempt up to this expiry, and then all but those of each power of two.
const FIRST_FORCED_EXPIRY: u32 = 4;
/// How often the interval between retries doubles at most.
const MAX_DOUBLING_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct Pacemaker {
    /// When this validator first waited for the position, or last retried.
    started_at: Option<Duration>,
    expiry_count: u32,
    attempt: u32,
    /// Whether the timer has expired since the last attempt and outcome.
    is_overdue: bool,
    /// The steps that had an outcome at the last poll.
    step_count: u8,
}

impl Pacemaker {
    /// Starts the timer, unless it is running.
    pub fn start_timer(&mut self, now: Duration) {
        self.started_at.get_or_insert(now);
    }

    /// Returns whether the timer expires. The lower heights last made progress at `progress_at`, and `step_count` steps have
    /// an outcome.
    pub fn poll_expiry(&mut self, context: &mut Context, progress_at: Duration, step_count: u8) -> bool {
        let Some(started_at) = self.started_at else { return false };
        self.is_overdue &= std::mem::replace(&mut self.step_count, step_count) == step_count;
        let delay = match self.expiry_count {
            // Each completed step leaves one round trip less to do after the retry.
            0 => context.config.retry_delay * (7 + 3 * u32::from(step_count)) / 10,
            count => context.config.min_retry_interval * (1 << (count - 1).min(MAX_DOUBLING_COUNT)),
        };
        if !poll_scaled_delay(context, Timer::Agreement, started_at, delay) {
            return false;
        }
        // The votes do not wait for the parent, unless both wait in one queue.
        let has_waited_for_parent = step_count > 0 || is_backlogged(context);
        let parent_delay =
            if has_waited_for_parent { context.config.min_retry_interval } else { Duration::ZERO };
        if !poll_scaled_delay(context, Timer::Agreement, progress_at, parent_delay) {
            return false;
        }
        context.set_timer(Timer::Agreement, context.now + context.config.min_retry_interval);
        (self.started_at, self.expiry_count, self.is_overdue) =
            (Some(context.now), self.expiry_count + 1, true);
        true
    }

    /// Returns whether an attempt starts. A notice that `is_trusted` postpones it, but may be a lie. So a forced attempt
    /// counts at least as the second, which has a draw in a lag too.
    pub fn poll_attempt(&mut self, is_trusted: bool) -> bool {
        let is_forced = self.expiry_count >= FIRST_FORCED_EXPIRY && self.expiry_count.is_power_of_two();
        let starts = self.is_overdue && (!is_trusted || is_forced);
        if starts {
            (self.is_overdue, self.attempt) = (false, self.attempt.max(is_forced.into()) + 1);
        }
        starts
    }

    /// Returns whether the next attempt waits only for the notices to end.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Joins the retry of a lower height, whose collectors have probably failed for the same reason.
    pub fn join_retry(&mut self) {
        self.attempt = self.attempt.max(1);
    }

    pub fn get_attempt(&self) -> u32 {
        self.attempt
    }

    /// Returns whether the timer has expired, or the position has joined a retry.
    pub fn is_late(&self) -> bool {
        self.expiry_count > 0 || self.attempt > 0
    }

    /// Returns whether an attempt has not helped.
    pub fn has_failed_attempt(&self) -> bool {
        self.is_stalled() && self.attempt > 1
    }

    pub fn is_stalled(&self) -> bool {
        self.expiry_count >= STALL_EXPIRY_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn expires_after_the_later_deadline_and_backs_off() {
        for (finalized_ms, step_count, expected) in [
            (0, 2, [1040, 1540, 2540, 4540, 6540]),
            (0, 1, [800, 1300, 2300, 4300, 6300]),
            (400, 1, [900, 1400, 2400, 4400, 6400]),
            (0, 0, [560, 1060, 2060, 4060, 6060]),
            (400, 0, [560, 1060, 2060, 4060, 6060]),
        ] {
            let (mut context, mut pacemaker) = (Fixture::new(4).create_context(0), Pacemaker::default());
            pacemaker.start_timer(Duration::ZERO);
            context.trigger_timer(Timer::Agreement);
            let expiries = (0..7000).step_by(10).filter(|now_ms| {
                context.now = Duration::from_millis(*now_ms);
                context.poll_expired_timer().is_some()
                    && pacemaker.poll_expiry(&mut context, Duration::from_millis(finalized_ms), step_count)
            });
            assert_eq!(Vec::from_iter(expiries), expected);
        }
    }

    #[test]
    fn first_attempt_that_a_notice_cannot_postpone_counts_as_the_second() {
        let mut pacemaker = Pacemaker::default();
        let attempts = (1..=8).map(|expiry_count| {
            (pacemaker.expiry_count, pacemaker.is_overdue) = (expiry_count, true);
            pacemaker.poll_attempt(true);
            pacemaker.get_attempt()
        });
        assert_eq!(Vec::from_iter(attempts), [0, 0, 0, 2, 2, 2, 2, 3]);
    }
}
