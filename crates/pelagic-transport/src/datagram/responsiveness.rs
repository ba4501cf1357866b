//! Which connected peers answer probes on either medium. A host that fails silently closes no connection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

/// By how much the answer to a probe on the stream may exceed twice the last round trip there.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Responsiveness {
    deadlines: BTreeMap<PeerId, Instant>,
    silent_peers: BTreeSet<PeerId>,
    last_selected: Option<PeerId>,
    /// Whether each peer is now responsive. The endpoint's owner drains it.
    pub(super) changes: Vec<(PeerId, bool)>,
}

impl Responsiveness {
    /// Records a repeated or slow probe, whose answer on either medium should take `round_trip`.
    pub(super) fn record_probe(&mut self, now: Instant, peer: PeerId, round_trip: Duration) {
        if !self.silent_peers.contains(&peer) {
            self.deadlines.entry(peer).or_insert(now + ANSWER_TIMEOUT + round_trip * 2);
        }
    }

    pub(super) fn is_responsive(&self, peer: &PeerId) -> bool {
        !self.silent_peers.contains(peer) && !self.deadlines.contains_key(peer)
    }

    pub(super) fn is_silent(&self, peer: &PeerId) -> bool {
        self.silent_peers.contains(peer)
    }

    /// Returns whether a peer that is not silent yet owes the answer to a repeated or slow probe.
    pub(super) fn has_overdue_peer(&self) -> bool {
        !self.deadlines.is_empty()
    }

    /// Returns up to `count` silent peers: those after the ones of the last call.
    pub(super) fn select_silent_peers(&mut self, count: usize) -> Vec<PeerId> {
        let cursor = self.last_selected.unwrap_or(PeerId([0; 32]));
        let later_peers = self.silent_peers.range((Bound::Excluded(cursor), Bound::Unbounded));
        let peers =
            Vec::from_iter(later_peers.chain(self.silent_peers.range(..=cursor)).take(count).copied());
        self.last_selected = peers.last().copied();
        peers
    }

    /// Returns whether `peer` was silent.
    pub(super) fn record_answer(&mut self, peer: PeerId) -> bool {
        self.deadlines.remove(&peer);
        let was_silent = self.silent_peers.remove(&peer);
        self.changes.extend(was_silent.then_some((peer, true)));
        was_silent
    }

    /// Records whether `peer` `is_connected`. Returns whether a probe was awaiting its answer.
    pub(super) fn record_connection(&mut self, peer: PeerId, is_connected: bool) -> bool {
        self.silent_peers.remove(&peer);
        self.changes.push((peer, is_connected));
        self.deadlines.remove(&peer).is_some()
    }

    /// Returns the peers that have become silent.
    pub(super) fn poll_timeouts(&mut self, now: Instant) -> Vec<PeerId> {
        let expired = self.deadlines.extract_if(.., |_, deadline| now >= *deadline);
        let peers = Vec::from_iter(expired.map(|(peer, _)| peer));
        self.silent_peers.extend(&peers);
        self.changes.extend(peers.iter().map(|peer| (*peer, false)));
        peers
    }
}
