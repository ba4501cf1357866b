//! What all connections of one lane share.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::dial_gate::DialGate;
use crate::AnnouncedCertificate;
use crate::TransportEvent;
use crate::datagram::StreamEvent;
use crate::duplicates::DuplicateDetector;
use crate::error::TransportError;
use crate::limits::{LaneLimits, Rate, RateLimiter, extend_timeout};
use crate::metrics::LaneMetrics;
use crate::network::Network;
use crate::own_address::OwnAddress;
use crate::peer_set::PeerSet;
use crate::session::announcement::Announcement;
use crate::session::handshake::Credentials;
use crate::slowdown::Slowdown;

/// With [`WARNING_COST`], one warning per 10 s after the first three.
const WARNING_RATE: Rate = Rate { cost_per_second: 1, burst: Duration::from_secs(20) };
const WARNING_COST: usize = 10;
/// A slow validator gets the retransmissions and dials of all its peers, none of which notices more than that one peer is
/// slow. Intervals that grow with their number keep the sum constant (T13).
const ROUND_TRIP_PER_PEER: Duration = Duration::from_millis(5);
/// Above this round trip, TCP's backoff is exponential from the first timeout.
const MAX_THIN_STREAM_ROUND_TRIP: Duration = Duration::from_millis(500);

/// Each distinct deadline of a long sleep wakes the thread up to three times, once per level of the runtime's timer wheel.
pub(super) const TIMER_GRID: Duration = Duration::from_secs(2);

fn shorten_to_grid(start: Duration, duration: Duration) -> Duration {
    let excess = Duration::from_nanos(((start + duration).as_nanos() % TIMER_GRID.as_nanos()) as u64);
    if duration < TIMER_GRID { duration } else { duration - excess }
}

pub(crate) struct LaneContext {
    pub(crate) lane: Lane,
    pub(crate) created_at: Instant,
    pub(crate) limits: LaneLimits,
    pub(crate) credentials: Arc<Credentials>,
    pub(crate) own_address: Arc<OwnAddress>,
    /// Whether an open height or log entry has needed a second retry.
    pub(crate) is_stalled: watch::Sender<bool>,
    /// The bytes per second that each connection may write, or 0 without a limit.
    pub(crate) stream_rate: AtomicU32,
    pub(crate) admitted_count: AtomicU32,
    pub(crate) dial_gate: DialGate,
    /// Polls the established connections.
    pub(crate) runtime: Handle,
    pub(crate) handshake_runtime: Handle,
    pub(crate) inbox: mpsc::Sender<Vec<TransportEvent>>,
    /// Present if this lane's sessions key the datagrams.
    pub(crate) stream_events: Option<mpsc::UnboundedSender<(PeerId, StreamEvent)>>,
    /// Receives the unverified final certificates that peers with a higher wire version announce.
    pub(crate) announced_certificates: mpsc::Sender<AnnouncedCertificate>,
    /// The admitted peers that have a stream, or a session that has outlived one.
    pub(crate) connected_peers: PeerSet,
    /// Those that have a stream.
    pub(crate) stream_peers: PeerSet,
    /// Those whose datagrams work in both directions.
    pub(crate) datagram_peers: Arc<PeerSet>,
    /// See [`crate::SocketLimits::retained_streams`].
    pub(crate) retained_stream_count: usize,
    pub(crate) slowdown: Arc<Slowdown>,
    /// By address, the last announcement of each seed other than this node.
    pub(crate) seed_announcements: Mutex<BTreeMap<String, Announcement>>,
    pub(crate) metrics: LaneMetrics,
    pub(crate) duplicates: Arc<DuplicateDetector>,
    pub(crate) network: Arc<Network>,
    pub(crate) non_member_rate_limiter: Mutex<RateLimiter>,
    pub(crate) warning_rate_limiter: Mutex<RateLimiter>,
}

impl LaneContext {
    /// Returns the limits for the round trips that the streams have now (T13).
    pub(crate) fn compute_measured_limits(&self) -> LaneLimits {
        self.limits.extend_timeouts(self.slowdown.round_trip.get_delay(Instant::now()))
    }

    /// Returns those limits, with each interval between repetitions also extended for the number of peers (T13).
    pub(crate) fn compute_limits(&self) -> LaneLimits {
        let assumed_round_trip = ROUND_TRIP_PER_PEER * self.admitted_count.load(Ordering::Relaxed);
        let round_trip = self.slowdown.round_trip.get_delay(Instant::now()).max(assumed_round_trip);
        LaneLimits {
            attempt_interval: self.limits.attempt_interval.max(2 * round_trip),
            connect_timeout: self.compute_measured_limits().connect_timeout,
            is_thin_stream: self.limits.is_thin_stream && round_trip <= MAX_THIN_STREAM_ROUND_TRIP,
            ..self.limits.extend_timeouts(round_trip)
        }
    }

    /// Returns how long a stream may make no progress (T13).
    pub(crate) fn compute_stall_timeout(&self) -> Duration {
        let recovery_time = self.slowdown.recovery.get_delay(Instant::now());
        extend_timeout(self.compute_limits().acknowledgement_timeout, recovery_time)
    }

    /// Sleeps for `duration`. From [`TIMER_GRID`] on, the sleep ends up to that much earlier, together with those of other tasks.
    pub(super) async fn sleep_coarsely(&self, duration: Duration) {
        sleep(shorten_to_grid(self.created_at.elapsed(), duration)).await;
    }

    /// Does nothing on the Background lane.
    pub(crate) fn send_stream_event(&self, peer: PeerId, event: StreamEvent) {
        if let Some(events) = &self.stream_events {
            let _ = events.send((peer, event));
        }
    }

    /// Logs a failed connection to or from `address`: a misconfiguration as a rate-limited warning.
    pub(crate) fn log_failure(&self, address: &str, error: &TransportError) {
        if !matches!(error, TransportError::Io(_) | TransportError::Preamble { .. }) && self.admit_warning() {
            tracing::warn!(address, lane = ?self.lane, %error, "cannot connect to a peer");
        } else {
            tracing::debug!(address, lane = ?self.lane, %error, "cannot connect to a peer");
        }
    }

    /// Counts and logs a connection to `peer` whose data stayed unacknowledged.
    pub(crate) fn report_stall(&self, peer: PeerId, address: Option<SocketAddr>) {
        self.metrics.stalled_connections.inc();
        if self.admit_warning() {
            tracing::warn!(
                %peer,
                address = address.map(tracing::field::display),
                "a transfer stalled: the peer's host is down, or the path drops packets"
            );
        }
    }

    fn admit_warning(&self) -> bool {
        let (mut limiter, now) = (self.warning_rate_limiter.lock(), Instant::now());
        let is_admitted = limiter.compute_delay(now, WARNING_RATE).is_zero();
        if is_admitted {
            limiter.charge_cost(now, WARNING_RATE, WARNING_COST);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_sleeps_share_their_deadlines() {
        let ends_ms =
            [(300, 10_000), (1900, 10_000), (2100, 2000), (300, 1000)].map(|(start_ms, duration_ms)| {
                let start = Duration::from_millis(start_ms);
                (start + shorten_to_grid(start, Duration::from_millis(duration_ms))).as_millis()
            });
        assert_eq!(ends_ms, [10_000, 10_000, 4000, 1300]);
    }
}
