//! What a lane keeps per peer: the outgoing queue, the connections and the rate limiter.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use pelagic_protocol::PeerId;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::address::Address;
use super::announcement::Announcement;
use super::backoff::Backoff;
use super::connection::Connection;
use super::limits::{LaneLimits, RateLimiter};
use super::queue::MessageQueue;
use super::socket::SegmentSize;
use crate::telemetry::metrics::LaneMetrics;

pub(super) struct Peer {
    pub(super) id: PeerId,
    pub(super) state: Mutex<PeerState>,
    /// Wakes the dialing task after a change to the address, the connections or the demand.
    pub(super) state_changed: Notify,
}

pub(super) struct PeerState {
    /// The address of an admitted peer; `None` for a guest.
    pub(super) address: Option<Arc<Address>>,
    /// From the last completed handshake.
    pub(super) announcement: Option<Announcement>,
    /// At most one per direction. The last one carries outgoing messages.
    pub(super) connections: Vec<Arc<Connection>>,
    pub(super) queue: MessageQueue,
    pub(super) rate_limiter: RateLimiter,
    pub(super) last_received: Instant,
    pub(super) last_queued: Option<Instant>,
    /// Whether the peer has a dialing task.
    pub(super) is_dialing: bool,
    pub(super) backoff: Backoff,
    /// Whether the last connection ended with a timeout or a reset, as a stalled one does on both sides.
    pub(super) has_aborted_connection: bool,
}

impl PeerState {
    /// Returns the segment size for the next dialed connection. A thin stream gains nothing from large segments.
    pub(super) fn select_segment_size(&self, limits: &LaneLimits) -> SegmentSize {
        if limits.is_thin_stream || self.has_aborted_connection {
            SegmentSize::Conservative
        } else {
            SegmentSize::Discovered
        }
    }

    /// Returns whether a message awaits a connection, or was recently sent into a failed network path.
    pub(super) fn has_demand(&self, limits: &LaneLimits) -> bool {
        let is_recent = self.last_queued.is_some_and(|time| time.elapsed() < limits.redial_duration);
        !self.queue.is_empty() || (is_recent && self.backoff.has_network_failure())
    }

    /// Returns the address to dial, if the peer is admitted and lacks a connection that the lane needs.
    pub(super) fn get_dial_address(&self, limits: &LaneLimits) -> Option<&Arc<Address>> {
        self.address
            .as_ref()
            .filter(|_| self.connections.is_empty() && (limits.is_full_mesh || self.has_demand(limits)))
    }
}

impl Peer {
    pub(super) fn new(id: PeerId) -> Self {
        let now = Instant::now();
        let state = PeerState {
            address: None,
            announcement: None,
            connections: Vec::new(),
            queue: MessageQueue::default(),
            rate_limiter: RateLimiter::new(now),
            last_received: now,
            last_queued: None,
            is_dialing: false,
            backoff: Backoff::new(now),
            has_aborted_connection: false,
        };
        Self { id, state: Mutex::new(state), state_changed: Notify::new() }
    }

    /// Writes as much of the queue as the socket accepts, and leaves the rest to the connection's task.
    pub(super) fn flush_queue(&self, metrics: &LaneMetrics) {
        let state = &mut *self.state.lock();
        if let Some(connection) = state.connections.last()
            && let Err(error) = connection.write_messages(&mut state.queue, metrics)
        {
            connection.report_write_error(error);
        }
    }

    /// Writes the queue if `connection` is the one that carries outgoing messages.
    pub(super) fn flush_connection(
        &self,
        connection: &Arc<Connection>,
        metrics: &LaneMetrics,
    ) -> io::Result<()> {
        let state = &mut *self.state.lock();
        match state.connections.last() {
            Some(last) if Arc::ptr_eq(last, connection) => {
                connection.write_messages(&mut state.queue, metrics)
            }
            _ => connection.write_messages(&mut MessageQueue::default(), metrics),
        }
    }
}
