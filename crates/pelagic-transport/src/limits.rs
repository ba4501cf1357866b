//! The size, rate and time limits of the transport.

use std::time::Duration;

pub(super) use pelagic_rate_limit::Rate;
use pelagic_types::delivery::PEER_RATE;
pub(super) use pelagic_types::delivery::RECORD_COST;
use pelagic_types::message::Lane;

pub(super) type RateLimiter = pelagic_rate_limit::RateLimiter<tokio::time::Instant>;

/// The bytes that may be queued for all non-members together.
pub(super) const NON_MEMBER_QUEUE_LIMIT: usize = 4 << 20;
/// The most bytes in one read from a non-member, which bounds how far one read overshoots a rate limit.
pub(super) const NON_MEMBER_READ_SIZE: usize = 2 << 10;
/// The rate limit of one non-member.
pub(super) const NON_MEMBER_RATE: Rate = Rate { cost_per_second: 256 << 10, burst: Duration::from_secs(1) };
/// The rate limit of all non-members together, since a non-member's key costs nothing to make.
pub(super) const TOTAL_NON_MEMBER_RATE: Rate =
    Rate { cost_per_second: 4 << 20, burst: Duration::from_secs(1) };

/// The limits that differ between the lanes.
#[derive(Clone, Copy)]
pub(crate) struct LaneLimits {
    /// Whether every admitted peer is dialed, even with nothing to send.
    pub(super) is_full_mesh: bool,
    /// Whether too few segments are in flight for TCP's fast retransmission to detect a loss.
    pub(super) is_thin_stream: bool,
    /// The unsent bytes that the kernel may hold for one connection.
    pub(super) unsent_limit: u32,
    /// The batches of received messages that may wait for the protocol.
    pub(super) inbox_capacity: usize,
    /// The most bytes in one read from a socket.
    pub(super) read_size: usize,
    /// The rate limit of one admitted peer.
    pub(super) rate: Rate,
    /// The bytes that may be queued for one peer.
    pub(super) queue_limit: usize,
    /// The same while the peer refuses connections. All members would otherwise fill the link of one that starts with
    /// messages of final heights. The protocol repeats those of the open ones (T4).
    pub(super) refused_queue_limit: usize,
    /// How long a message waits for a connection.
    pub(super) queue_timeout: Duration,
    /// How long after the last message a peer is dialed through a network failure, with an empty queue.
    pub(super) redial_duration: Duration,
    /// The delay before the second attempt to dial a peer. It doubles with each attempt.
    pub(super) min_dial_delay: Duration,
    /// The longest delay after a refused attempt to connect, while a message waits. In a full mesh, a peer that starts
    /// dials by itself.
    pub(super) max_dial_delay: Duration,
    /// Ends an attempt to connect; by default, before the kernel's delay between two SYN segments exceeds 2 s.
    pub(super) connect_timeout: Duration,
    /// How long an unanswered attempt to connect delays the next one.
    pub(super) attempt_interval: Duration,
    /// How long a replaced connection is still read.
    pub(super) linger_timeout: Duration,
    /// How long sent data may stay unacknowledged, unless the streams are slow (T13). Closing the connection then bounds
    /// TCP's retransmission backoff, which would otherwise outlast a healed partition by minutes.
    pub(super) acknowledgement_timeout: Duration,
    /// The time between TCP's keepalive probes. A handshake sends the first after twice this.
    pub(super) keepalive_interval: Duration,
    /// The least idle time before a TCP keepalive probe. Twice this is below the 240 s after which cloud NAT
    /// gateways drop a connection.
    pub(super) keepalive_time: Duration,
}

impl LaneLimits {
    /// Returns the limits with each timeout that waits for the peer extended by [`extend_timeout`].
    pub(super) fn extend_timeouts(mut self, max_round_trip: Duration) -> Self {
        for timeout in [
            &mut self.queue_timeout,
            &mut self.connect_timeout,
            &mut self.linger_timeout,
            &mut self.acknowledgement_timeout,
            &mut self.keepalive_interval,
        ] {
            *timeout = extend_timeout(*timeout, max_round_trip);
        }
        self
    }
}

/// Returns `timeout`, or if longer, the time for TCP's handshake, the transport's, and one retransmission.
pub(super) fn extend_timeout(timeout: Duration, max_round_trip: Duration) -> Duration {
    timeout.max(4 * max_round_trip)
}

/// The timeout of a dialer's handshake, and of each stage of an accepted one. A handshake with a paused or overloaded
/// process completes as soon as that runs, whereas a new attempt would add to its load.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(120);

/// The largest [`LaneLimits::read_size`].
pub(super) const MAX_READ_SIZE: usize = 64 << 10;

/// Returns the limits of `lane` for the default `max_round_trip`.
pub(super) fn get_limits(lane: Lane) -> &'static LaneLimits {
    const CERTIFICATION: LaneLimits = LaneLimits {
        is_full_mesh: true,
        is_thin_stream: true,
        unsent_limit: 16 << 10,
        inbox_capacity: 512,
        read_size: 4 << 10,
        rate: PEER_RATE,
        queue_limit: 128 << 10,
        refused_queue_limit: 4 << 10,
        queue_timeout: Duration::from_secs(2),
        redial_duration: Duration::from_secs(5),
        min_dial_delay: Duration::from_millis(50),
        max_dial_delay: Duration::from_secs(5),
        connect_timeout: Duration::from_secs(4),
        attempt_interval: Duration::from_millis(400),
        linger_timeout: Duration::from_secs(5),
        acknowledgement_timeout: Duration::from_secs(2),
        keepalive_interval: Duration::from_secs(5),
        keepalive_time: Duration::from_secs(60),
    };
    const BACKGROUND: LaneLimits = LaneLimits {
        is_full_mesh: false,
        is_thin_stream: false,
        unsent_limit: 128 << 10,
        inbox_capacity: 16,
        read_size: MAX_READ_SIZE,
        rate: Rate { cost_per_second: 8 << 20, burst: Duration::from_millis(500) },
        queue_limit: 2 << 20,
        refused_queue_limit: 2 << 20,
        queue_timeout: Duration::from_secs(10),
        redial_duration: Duration::ZERO,
        min_dial_delay: Duration::from_millis(250),
        max_dial_delay: Duration::from_secs(2),
        connect_timeout: Duration::from_secs(4),
        attempt_interval: Duration::from_secs(2),
        linger_timeout: Duration::from_secs(15),
        acknowledgement_timeout: Duration::from_secs(10),
        keepalive_interval: Duration::from_secs(5),
        keepalive_time: Duration::from_secs(110),
    };
    match lane {
        Lane::Certification => &CERTIFICATION,
        Lane::Background => &BACKGROUND,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepalive_precedes_nat_timeouts() {
        for lane in [Lane::Certification, Lane::Background] {
            assert!(get_limits(lane).keepalive_time * 2 < Duration::from_secs(240));
        }
    }
}
