//! The wait for the remaining participants of a phase, once a quorum has arrived (K8).

use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::Height;

use crate::context::Context;
use crate::timer::Timer;

/// The last third of the participants gets this multiple of the time that the middle third took.
const GROWTH_FACTOR: u32 = 2;
/// It gets at least this multiple of the window's duration, because a few hosts may throttle while the quorum is fast.
const MIN_GROWTH: u32 = 3;
/// A window grows to at most this multiple of its duration, and by at most this time.
const GROWTH_LIMITS: (u32, Duration) = (8, Duration::from_secs(60));

/// A point on the local clock and on the chain.
#[derive(Clone, Copy, Default)]
pub(super) struct Timestamp {
    pub time: Duration,
    height: Height,
}

#[derive(Default)]
pub(super) struct Window {
    /// When `f + 1` participants, and so a correct one, had arrived.
    weak_quorum_at: Option<Duration>,
    quorum_at: Option<Timestamp>,
    /// The highest number of arrivals, and since when.
    last_arrival: (usize, Timestamp),
    is_closed: bool,
}

impl Timestamp {
    pub fn new(context: &Context, next_height: Height) -> Self {
        Self { time: context.now, height: next_height }
    }

    /// Returns whether `duration` has passed. A backlog consumes the handoff lead faster than the clock runs, so the
    /// heights that have become final count as a round each, down to a wait of `endorsement_delay`.
    pub fn poll_elapsed(&self, context: &mut Context, next_height: Height, duration: Duration) -> bool {
        let height_count = u32::try_from((next_height - self.height.0).0).unwrap_or(u32::MAX);
        let duration =
            match context.genesis.schedule.round_interval.saturating_mul(height_count.saturating_sub(1))
                >= duration
            {
                true => duration.min(context.config.endorsement_delay),
                false => duration,
            };
        context.poll_deadline(Timer::Control, self.time + duration)
    }
}

impl Window {
    pub fn get_start(&self) -> Option<Timestamp> {
        self.quorum_at
    }

    /// K8: returns whether `q` of the `receivers` have arrived, and the `missing_count` others have had their time. That is
    /// `duration`, or longer while others keep arriving: each one that is left out costs
    /// everyone more arithmetic.
    pub fn poll_close(
        &mut self,
        context: &mut Context,
        receivers: &Committee,
        next_height: Height,
        arrived_count: usize,
        missing_count: usize,
        duration: Duration,
    ) -> bool {
        if arrived_count < receivers.get_weak_quorum() {
            return false;
        }
        let weak_quorum_at = *self.weak_quorum_at.get_or_insert(context.now);
        if arrived_count < receivers.get_quorum() {
            return false;
        }
        let start = *self.quorum_at.get_or_insert(Timestamp::new(context, next_height));
        let limit = (duration * GROWTH_LIMITS.0).min(duration + GROWTH_LIMITS.1);
        let grown_duration =
            ((start.time - weak_quorum_at) * GROWTH_FACTOR).max(duration * MIN_GROWTH).min(limit);
        if arrived_count > self.last_arrival.0 {
            self.last_arrival = (arrived_count, Timestamp::new(context, next_height));
        }
        self.is_closed = self.is_closed
            || missing_count == 0
            || self.last_arrival.1.poll_elapsed(context, next_height, duration)
            || start.poll_elapsed(context, next_height, grown_duration);
        self.is_closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    /// Returns after how many seconds a window closes, which has `f + 1` arrivals at 0, `q` at `quorum_s`, and then one
    /// per second for `late_count` seconds.
    fn measure_window(
        duration_s: u64,
        quorum_s: u64,
        late_count: u64,
        heights_per_second: u64,
    ) -> Option<u64> {
        let (mut context, mut window) = (Fixture::new(4).create_context(0), Window::default());
        let genesis = context.genesis.clone();
        let closed_at = (0..1000).find(|now_s: &u64| {
            context.now = Duration::from_secs(*now_s);
            let (height, count) = (
                Height(now_s * heights_per_second),
                2 + (now_s + 1).saturating_sub(quorum_s).min(late_count + 1) as usize,
            );
            window.poll_close(
                &mut context,
                &genesis.committee,
                height,
                count,
                1,
                Duration::from_secs(duration_s),
            )
        });
        Some(closed_at? - quorum_s)
    }

    #[test]
    fn grows_with_the_time_that_its_quorum_took_up_to_a_limit() {
        let cases = [(2, 0), (2, 5), (2, 100), (120, 0), (120, 500)];
        let durations = cases.map(|(duration_s, quorum_s)| measure_window(duration_s, quorum_s, 1000, 2));
        assert_eq!(durations, [6, 10, 16, 180, 180].map(Some));
    }

    #[test]
    fn grows_only_while_participants_arrive() {
        assert_eq!([0, 3].map(|late_count| measure_window(2, 100, late_count, 2)), [2, 5].map(Some));
    }

    #[test]
    fn shrinks_while_a_backlog_drains() {
        assert_eq!([0, 2, 20, 1000].map(|rate| measure_window(120, 0, 0, rate)), [120, 120, 13, 5].map(Some));
    }

    #[test]
    fn growth_also_shrinks_while_a_backlog_drains() {
        assert_eq!([2, 20, 1000].map(|rate| measure_window(120, 0, 1, rate)), [121, 14, 5].map(Some));
        assert_eq!([2, 20, 1000].map(|rate| measure_window(120, 0, 1000, rate)), [180, 19, 5].map(Some));
    }
}
