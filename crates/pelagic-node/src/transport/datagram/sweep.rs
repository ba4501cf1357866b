//! Which peers are probed when: all in turn, in an order that no peer can influence.

use std::time::Duration;

use pelagic_protocol::PeerId;
use tokio::time::Instant;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const PROBES_PER_TICK: usize = 4;
/// Paths tend to fail together, so each failure adds this many probes to the next tick.
const PROBES_PER_FAILURE: usize = 8;

pub(super) struct Sweep {
    /// The peers that the current cycle has yet to probe.
    remaining: Vec<PeerId>,
    next_tick_at: Instant,
    failure_count: usize,
}

impl Sweep {
    pub(super) fn new(now: Instant) -> Self {
        Self { remaining: Vec::new(), next_tick_at: now, failure_count: 0 }
    }

    pub(super) fn get_deadline(&self) -> Instant {
        self.next_tick_at
    }

    pub(super) fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    /// Returns which of `peers` to probe, if a tick is due.
    pub(super) fn poll_tick(
        &mut self,
        now: Instant,
        peers: impl ExactSizeIterator<Item = PeerId>,
    ) -> Option<Vec<PeerId>> {
        if now < self.next_tick_at {
            return None;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        let probe_count = PROBES_PER_TICK.min(peers.len().div_ceil(2))
            + PROBES_PER_FAILURE * std::mem::take(&mut self.failure_count);
        if self.remaining.is_empty() {
            self.remaining.extend(peers);
            fastrand::shuffle(&mut self.remaining);
        }
        Some(self.remaining.split_off(self.remaining.len().saturating_sub(probe_count)))
    }
}
