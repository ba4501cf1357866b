//! The wait for the remaining participants of a phase, once a quorum has arrived (K8).

use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::Height;
use pelagic_types::report::CeremonyKind;

use crate::context::Context;
use crate::timer::Timer;

/// The last third of the participants gets this multiple of the time that the middle third took.
const GROWTH_FACTOR: u32 = 2;
/// It gets at least this multiple of the window's duration, because a few hosts may throttle while the quorum is fast.
const MIN_GROWTH: u32 = 3;
/// A window grows to at most this multiple of its duration, and by at most this time.
const GROWTH_LIMITS: (u32, Duration) = (8, Duration::from_secs(60));

/// The acknowledgements follow the downloads, so their window may also grow to the handoff lead over this.
const LEAD_DIVISOR: u32 = 4;
/// At genesis, which has no deadline, each window grows by this factor up to this time. That covers a host at half the speed.
const GENESIS_GROWTH: (u32, Duration) = (4, Duration::from_secs(900));

/// How long a window stays open.
#[derive(Clone, Copy)]
pub(super) struct WindowLimits {
    /// After the last arrival.
    duration: Duration,
    /// After the quorum, as a multiple of the time that its second half took, and at most `max_scaled_duration`.
    growth_factor: u32,
    max_scaled_duration: Duration,
}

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

/// Returns `duration` with the growth that every window may have.
fn add_min_growth(duration: Duration) -> Duration {
    (duration * MIN_GROWTH).min(duration + GROWTH_LIMITS.1)
}

/// K1: returns for how long `f` members can delay a handoff's Open, before its tiers, by registering late.
pub(super) fn compute_max_open_delay(phase_window: Duration) -> Duration {
    add_min_growth(phase_window) + phase_window
}

impl Timestamp {
    pub fn new(context: &Context, next_height: Height) -> Self {
        Self { time: context.now, height: next_height }
    }

    /// Returns the time since then, on the clock or on the chain, whichever is longer.
    pub fn compute_elapsed(&self, context: &Context, next_height: Height) -> Duration {
        (context.now - self.time).max(self.compute_chain_time(context, next_height))
    }

    fn compute_chain_time(&self, context: &Context, next_height: Height) -> Duration {
        let height_count = u32::try_from((next_height - self.height.0).0).unwrap_or(u32::MAX);
        context.genesis.schedule.round_interval.saturating_mul(height_count.saturating_sub(1))
    }

    /// Returns whether `duration` has passed. A backlog consumes the handoff lead faster than the clock runs, so the
    /// heights that have become final count as a round each, down to a wait of `endorsement_delay`.
    pub fn poll_elapsed(&self, context: &mut Context, next_height: Height, duration: Duration) -> bool {
        let duration = match self.compute_chain_time(context, next_height) >= duration {
            true => duration.min(context.config.endorsement_delay),
            false => duration,
        };
        context.poll_deadline(Timer::Control, self.time + duration)
    }
}

impl WindowLimits {
    fn new(duration: Duration) -> Self {
        let max_scaled_duration = (duration * GROWTH_LIMITS.0).min(duration + GROWTH_LIMITS.1);
        Self { duration, growth_factor: GROWTH_FACTOR, max_scaled_duration }
    }

    /// Returns the limits for the registrations of a ceremony of this `kind`.
    pub fn for_registrations(kind: CeremonyKind, duration: Duration) -> Self {
        Self::with_limit(kind, duration, Duration::ZERO)
    }

    /// Returns the limits for the acknowledgements of a ceremony of this `kind`.
    pub fn for_acknowledgements(context: &Context, kind: CeremonyKind, duration: Duration) -> Self {
        Self::with_limit(kind, duration, context.genesis.schedule.compute_handoff_duration() / LEAD_DIVISOR)
    }

    fn with_limit(kind: CeremonyKind, duration: Duration, reshare_limit: Duration) -> Self {
        let (growth_factor, limit) = match kind {
            CeremonyKind::Genesis => GENESIS_GROWTH,
            CeremonyKind::Handoff | CeremonyKind::Refresh => (GROWTH_FACTOR, reshare_limit),
        };
        Self {
            duration,
            growth_factor,
            max_scaled_duration: limit.max(Self::new(duration).max_scaled_duration),
        }
    }

    /// Returns the longest wait after a quorum whose second half took `arrival_duration`.
    fn compute_grown_duration(&self, arrival_duration: Duration) -> Duration {
        (arrival_duration * self.growth_factor).clamp(add_min_growth(self.duration), self.max_scaled_duration)
    }
}

impl Window {
    pub fn get_start(&self) -> Option<Timestamp> {
        self.quorum_at
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// K8: returns whether `q` of the `receivers` have arrived, and the `missing_count` others have had their time. That is
    /// the duration of `limits`, or longer while others keep arriving: each one that is left out costs
    /// everyone more arithmetic.
    pub fn poll_close(
        &mut self,
        context: &mut Context,
        receivers: &Committee,
        next_height: Height,
        arrived_count: usize,
        missing_count: usize,
        limits: WindowLimits,
    ) -> bool {
        if arrived_count < receivers.get_weak_quorum() {
            return false;
        }
        let weak_quorum_at = *self.weak_quorum_at.get_or_insert(context.now);
        if arrived_count < receivers.get_quorum() {
            return false;
        }
        let start = *self.quorum_at.get_or_insert(Timestamp::new(context, next_height));
        let grown_duration = limits.compute_grown_duration(start.time - weak_quorum_at);
        if arrived_count > self.last_arrival.0 {
            self.last_arrival = (arrived_count, Timestamp::new(context, next_height));
        }
        self.is_closed = self.is_closed
            || missing_count == 0
            || self.last_arrival.1.poll_elapsed(context, next_height, limits.duration)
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
                WindowLimits::new(Duration::from_secs(duration_s)),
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
    fn acknowledgements_of_a_slow_genesis_get_a_multiple_of_the_time_that_their_quorum_took() {
        let limits = WindowLimits::for_acknowledgements(
            &Fixture::new(4).create_context(0),
            CeremonyKind::Genesis,
            Duration::from_secs(16),
        );
        let durations =
            [1, 100, 1000].map(|seconds| limits.compute_grown_duration(Duration::from_secs(seconds)));
        assert_eq!(durations, [48, 400, 900].map(Duration::from_secs));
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
