//! The retry timer of one position (C7).

use std::time::Duration;

use crate::agreement::overload::{is_backlogged, poll_scaled_delay};
use crate::context::Context;
use crate::timer::Timer;

/// From this many expiries, a position counts as stalled.
const STALL_EXPIRY_COUNT: u32 = 2;
/// How often the interval between retries doubles at most.
const MAX_DOUBLING_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct Pacemaker {
    /// When this validator first waited for the position, or last retried.
    started_at: Option<Duration>,
    expiry_count: u32,
    attempt: u32,
}

impl Pacemaker {
    /// Starts the timer, unless it is running.
    pub fn start_timer(&mut self, now: Duration) {
        self.started_at.get_or_insert(now);
    }

    /// Returns whether a new attempt starts. The last height became final at `finalized_at`, and `step_count` steps have
    /// an outcome.
    pub fn poll_expiry(&mut self, context: &mut Context, finalized_at: Duration, step_count: u8) -> bool {
        let Some(started_at) = self.started_at else { return false };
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
        if !poll_scaled_delay(context, Timer::Agreement, finalized_at, parent_delay) {
            return false;
        }
        context.set_timer(Timer::Agreement, context.now + context.config.min_retry_interval);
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
}
