//! Bounds the load that probes add to a saturated link. `journal/bugs/saturation-collapse.md` has the measurements.

use std::time::Duration;

use pelagic_types::delivery::REPLY_TIMEOUT;
use tokio::time::Instant;

use crate::limits::{Rate, RateLimiter};

/// How long a probe waits before it is repeated, unless all round trips are long. A later answer still counts.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(450);
/// A dishonest third of the peers gives this many answers in a row with a probability of 0.015%.
const ANSWER_COUNT: usize = 8;
/// The probes on a stream that only compare it with datagrams. A queue that only those have affects every path.
const COMPARISON_RATE: Rate = Rate { cost_per_second: 2, burst: Duration::from_secs(4) };
/// The idle streams that are opened under congestion. Datagrams are then late, but probably work.
const CONGESTED_OPENING_RATE: Rate = Rate { cost_per_second: 8, burst: Duration::from_secs(2) };
/// The probes outside the sweep: repeated ones, and those that a report or a failed path causes. The burst finds a silent
/// third of 1,000 members at once.
const EXTRA_PROBE_RATE: Rate = Rate { cost_per_second: 24, burst: Duration::from_secs(45) };

/// Datagrams have failed altogether once this many responsive peers in a row have not answered. That takes three ticks.
const OUTAGE_PROBE_COUNT: usize = 6;

pub(super) struct ProbeLoad {
    /// Of the last answers in datagrams, from any peer.
    round_trips: [Duration; ANSWER_COUNT],
    answered_at: Instant,
    /// The responsive peers that have had their turn since then.
    unanswered_count: usize,
    comparison_limiter: RateLimiter,
    opening_limiter: RateLimiter,
    extra_probe_limiter: RateLimiter,
}

fn admit_events(limiter: &mut RateLimiter, now: Instant, rate: Rate, count: usize) -> bool {
    let is_admitted = limiter.compute_delay(now, rate).is_zero();
    limiter.charge_cost(now, rate, if is_admitted { count } else { 0 });
    is_admitted
}

impl ProbeLoad {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            round_trips: Default::default(),
            answered_at: now,
            unanswered_count: 0,
            comparison_limiter: RateLimiter::new(now),
            opening_limiter: RateLimiter::new(now),
            extra_probe_limiter: RateLimiter::new(now),
        }
    }

    /// Records an answer in a datagram.
    pub(super) fn record_answer(&mut self, now: Instant, round_trip: Duration) {
        self.round_trips.rotate_right(1);
        (self.round_trips[0], self.answered_at, self.unanswered_count) = (round_trip, now, 0);
    }

    /// Records the turn of a responsive peer in the sweep.
    pub(super) fn record_turn(&mut self) {
        self.unanswered_count += 1;
    }

    /// Returns whether datagrams have stopped working with every peer.
    pub(super) fn has_outage(&self, now: Instant) -> bool {
        self.unanswered_count >= OUTAGE_PROBE_COUNT && now >= self.answered_at + self.get_probe_timeout()
    }

    /// Returns the round trip that every path has had lately.
    pub(super) fn get_shared_round_trip(&self) -> Duration {
        self.round_trips.into_iter().fold(Duration::MAX, Duration::min)
    }

    pub(super) fn get_probe_timeout(&self) -> Duration {
        MIN_PROBE_TIMEOUT.max(2 * self.get_shared_round_trip())
    }

    /// Returns whether datagrams have lately worked with some peer.
    pub(super) fn has_recent_answer(&self, now: Instant) -> bool {
        now < self.answered_at + REPLY_TIMEOUT
    }

    /// Returns whether `probe_count` probes may be sent outside the sweep.
    pub(super) fn admit_extra_probes(&mut self, now: Instant, probe_count: usize) -> bool {
        admit_events(&mut self.extra_probe_limiter, now, EXTRA_PROBE_RATE, probe_count)
    }

    pub(super) fn admit_comparison(&mut self, now: Instant) -> bool {
        admit_events(&mut self.comparison_limiter, now, COMPARISON_RATE, 1)
    }

    /// Returns whether an idle stream may be opened because datagrams might fail.
    pub(super) fn admit_opening(&mut self, now: Instant, is_congested: bool) -> bool {
        !is_congested || admit_events(&mut self.opening_limiter, now, CONGESTED_OPENING_RATE, 1)
    }
}
