//! Which peers are probed when: all in turn, in an order that no peer can influence.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const MIN_PROBES_PER_TICK: usize = 2;
/// A tick has up to this many probes for the Background messages since the last one, or under congestion.
const MAX_DEMANDED_PROBES: usize = 4;
/// A cycle ends before the protocol polls a peer that it has not heard, after five sixths of `presence_timeout`.
const MAX_TICKS_PER_CYCLE: usize = 188;
/// Paths tend to fail together, so each failure adds this many probes to the next tick.
pub(super) const PROBES_PER_FAILURE: usize = 8;
/// Hosts do too, so a silent one causes a cycle of this many ticks, unless the link is congested.
const TICKS_PER_FAST_CYCLE: usize = 16;
/// A cycle of over 256 peers takes longer, since every validator starts one when many hosts fail.
const MAX_FAST_PROBES_PER_TICK: usize = 16;
/// The least time between the starts of two such cycles.
const FAST_CYCLE_INTERVAL: Duration = Duration::from_secs(15);
/// That time doubles this often while each cycle is followed by another. Peers that keep falling silent are only slow.
const MAX_DOUBLING_COUNT: u32 = 4;
/// A peer that falls silent this soon after such a cycle was found by it, and causes no other.
const FAST_CYCLE_LINGER: Duration = Duration::from_secs(5);

pub(super) struct Sweep {
    /// The peers that the current cycle has yet to probe.
    remaining: Vec<PeerId>,
    /// Every cycle has the same order, so the probes of one peer are evenly spaced.
    order: RandomState,
    next_tick_at: Instant,
    background_message_count: usize,
    failure_count: usize,
    is_fast_cycle_requested: bool,
    next_fast_cycle_at: Instant,
    /// Until then, a request is covered by the last fast cycle.
    covered_until: Instant,
    doubling_count: u32,
    /// The probes that remain of the fast cycle.
    fast_probe_count: usize,
    /// The fraction of a probe that the last ticks have left, in units of one over [`MAX_TICKS_PER_CYCLE`].
    probe_credit: usize,
}

impl Sweep {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            remaining: Vec::new(),
            order: RandomState::new(),
            next_tick_at: now,
            background_message_count: 0,
            failure_count: 0,
            is_fast_cycle_requested: false,
            next_fast_cycle_at: now,
            covered_until: now,
            doubling_count: 0,
            fast_probe_count: 0,
            probe_credit: 0,
        }
    }

    pub(super) fn get_deadline(&self) -> Instant {
        self.next_tick_at
    }

    pub(super) fn record_background_traffic(&mut self, message_count: usize) {
        self.background_message_count += message_count;
    }

    pub(super) fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    pub(super) fn request_fast_cycle(&mut self) {
        self.is_fast_cycle_requested |= self.next_tick_at >= self.covered_until;
    }

    /// Returns which of `peers` to probe, if a tick is due.
    pub(super) fn poll_tick(
        &mut self,
        now: Instant,
        peers: impl ExactSizeIterator<Item = PeerId>,
        is_congested: bool,
    ) -> Option<Vec<PeerId>> {
        if now < self.next_tick_at {
            return None;
        }
        self.next_tick_at = now + TICK_INTERVAL;
        let message_count = std::mem::take(&mut self.background_message_count);
        let demand = if is_congested { MAX_DEMANDED_PROBES } else { message_count.min(MAX_DEMANDED_PROBES) };
        if self.is_fast_cycle_requested && !is_congested && now >= self.next_fast_cycle_at {
            (self.is_fast_cycle_requested, self.fast_probe_count) = (false, peers.len());
            if now >= self.next_fast_cycle_at + FAST_CYCLE_INTERVAL {
                self.doubling_count = 0;
            }
            self.next_fast_cycle_at = now + FAST_CYCLE_INTERVAL * (1 << self.doubling_count);
            self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
        }
        self.probe_credit = self.probe_credit % MAX_TICKS_PER_CYCLE + peers.len();
        let paced_count = match self.fast_probe_count {
            0 => self.probe_credit / MAX_TICKS_PER_CYCLE,
            _ => peers.len().div_ceil(TICKS_PER_FAST_CYCLE).min(MAX_FAST_PROBES_PER_TICK),
        };
        let probe_count = demand.max(paced_count).max(MIN_PROBES_PER_TICK).min(peers.len().div_ceil(2))
            + PROBES_PER_FAILURE * std::mem::take(&mut self.failure_count);
        if self.remaining.is_empty() {
            self.remaining.extend(peers);
            self.remaining.sort_by_cached_key(|peer| self.order.hash_one(peer));
        }
        let sampled_peers = self.remaining.split_off(self.remaining.len().saturating_sub(probe_count));
        if self.fast_probe_count > 0 {
            self.covered_until = now + FAST_CYCLE_LINGER;
        }
        self.fast_probe_count = self.fast_probe_count.saturating_sub(sampled_peers.len());
        Some(sampled_peers)
    }
}
