//! When a peer is dialed next.

use std::time::Duration;

use tokio::time::Instant;

use super::limits::LaneLimits;

/// The longest delay without demand after a refusal. The peer dials by itself once it starts or admits this node.
const MAX_IDLE_DELAY: Duration = Duration::from_secs(30);

/// An older failure says nothing about the next attempt. The Background lane may dial a peer only once per epoch.
const FAILURE_LIFETIME: Duration = Duration::from_secs(120);

/// A rejection costs both sides a handshake, so it counts as this many failures.
const REJECTION_WEIGHT: u32 = 4;

/// The recent failures of one peer's connections.
#[derive(Clone, Copy)]
pub(super) struct Backoff {
    failure_count: u32,
    failed_at: Instant,
    /// Whether the last failure is one that the peer may not have noticed.
    has_network_failure: bool,
    /// Whether the last attempt failed before a handshake, which a firewall may cause although the peer is running.
    is_refused: bool,
}

impl Backoff {
    pub(super) fn new(now: Instant) -> Self {
        Self { failure_count: 0, failed_at: now, has_network_failure: false, is_refused: false }
    }

    pub(super) fn has_network_failure(&self) -> bool {
        self.has_network_failure
    }

    /// Returns the failures in a row, unless the last one is too old to predict the next attempt.
    pub(super) fn count_recent_failures(&self, now: Instant) -> u32 {
        if now < self.failed_at + FAILURE_LIFETIME { self.failure_count } else { 0 }
    }

    pub(super) fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub(super) fn record_refusal(&mut self, now: Instant) {
        self.record_failure(now, false, false);
        self.is_refused = true;
    }

    /// Records the end of an attempt or a connection. After a connection that `was_stable`, the delay is zero.
    pub(super) fn record_failure(&mut self, now: Instant, is_network_failure: bool, was_stable: bool) {
        let failure_count = if was_stable { 0 } else { self.failure_count.saturating_add(1) };
        *self = Self {
            failure_count,
            failed_at: now,
            has_network_failure: is_network_failure,
            is_refused: false,
        };
    }

    /// Records that the peer has closed a new connection, as it does until it admits this node.
    pub(super) fn record_rejection(&mut self, now: Instant) {
        (0..REJECTION_WEIGHT).for_each(|_| self.record_failure(now, false, false));
    }

    /// Returns the time of the next attempt. Only an attempt without demand waits for `stagger`.
    pub(super) fn compute_dial_time(
        &self,
        limits: &LaneLimits,
        has_demand: bool,
        is_stalled: bool,
        stagger: Duration,
    ) -> Instant {
        let delay = limits.min_dial_delay * ((1 << self.failure_count.min(16)) / 2);
        let max_delay = match (self.has_network_failure, has_demand) {
            (true, _) => limits.attempt_interval,
            (false, true) if self.is_refused && is_stalled => limits.attempt_interval,
            (false, true) => limits.max_dial_delay,
            (false, false) => MAX_IDLE_DELAY,
        };
        self.failed_at + delay.min(max_delay) + if has_demand { Duration::ZERO } else { stagger }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::message::Lane;

    use super::super::limits::get_limits;
    use super::*;

    #[test]
    fn delay_depends_on_the_demand_and_the_failure() {
        let (now, limits) = (Instant::now(), get_limits(Lane::Certification));
        let compute_delays_ms = |backoff: &Backoff| {
            [true, false].map(|has_demand| {
                (backoff.compute_dial_time(limits, has_demand, false, Duration::from_millis(7)) - now)
                    .as_millis()
            })
        };
        let mut backoff = Backoff::new(now);
        assert_eq!(compute_delays_ms(&backoff), [0, 7]);
        (0..100).for_each(|_| backoff.record_failure(now, false, false));
        assert_eq!(compute_delays_ms(&backoff), [5000, 30_007]);
        backoff.record_failure(now, true, false);
        assert_eq!(compute_delays_ms(&backoff), [400, 407]);
        backoff.record_failure(now, true, true);
        assert_eq!(compute_delays_ms(&backoff), [0, 7]);
        backoff.record_rejection(now);
        assert_eq!(compute_delays_ms(&backoff), [400, 407]);
    }
}
