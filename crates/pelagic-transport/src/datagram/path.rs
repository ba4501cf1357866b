//! Whether datagrams reach one peer and come back.

use std::time::Duration;

use pelagic_types::delivery::{FALLBACK_DURATION, REPLY_TIMEOUT};
use tokio::time::Instant;

/// After this many unanswered probes in a row, the stream is probed too.
const MAX_PROBE_COUNT: u8 = 3;
/// A round trip is slow if it exceeds the path's lowest one, or the stream's, by this much.
const DELAY_TOLERANCE: Duration = Duration::from_millis(100);
/// A slow path is compared with the stream at most this often, since a queue that both share gains nothing from it.
pub(super) const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
/// For how long datagrams are not used after the stream was faster. Their queue drains as soon as they are not.
const SUSPENSION_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Medium {
    Datagram,
    Stream,
}

#[derive(Default)]
pub(super) struct Path {
    is_confirmed: bool,
    /// The probes since the last answer in a datagram.
    probe_count: u8,
    probed_at: Option<Instant>,
    /// Of the datagrams.
    min_round_trip: Option<Duration>,
    /// Whether the last answer in a datagram was slow.
    is_slow: bool,
    stream_probed_at: Option<Instant>,
    /// When the last answer on the stream arrived, and its round trip.
    stream_answer: Option<(Instant, Duration)>,
    suspended_until: Option<Instant>,
    /// The first signature since the peer's last message, counting datagrams only.
    signature_sent_at: Option<Instant>,
    /// The last one, unless a message has followed it.
    last_signature_at: Option<Instant>,
    fallback_until: Option<Instant>,
    fallback_requested_at: Option<Instant>,
}

impl Path {
    /// Returns an untested path that keeps only the suspension. A new connection does not remove the datagrams' queue.
    pub(super) fn create_successor(&self) -> Self {
        Self { suspended_until: self.suspended_until, ..Self::default() }
    }

    pub(super) fn is_suspended(&self, now: Instant) -> bool {
        self.suspended_until.is_some_and(|until| now < until)
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Returns the last round trip on the stream, or zero.
    pub(super) fn get_stream_round_trip(&self) -> Duration {
        self.stream_answer.map_or(Duration::ZERO, |(_, round_trip)| round_trip)
    }

    pub(super) fn is_untested(&self) -> bool {
        self.probed_at.is_none()
    }

    pub(super) fn is_silent(&self) -> bool {
        self.probe_count > MAX_PROBE_COUNT
    }

    pub(super) fn has_just_become_silent(&self) -> bool {
        self.probe_count == MAX_PROBE_COUNT + 1
    }

    pub(super) fn has_failed(&self) -> bool {
        (self.is_silent() || self.suspended_until.is_some()) && !self.is_confirmed
    }

    pub(super) fn is_awaiting_answer(&self) -> bool {
        (1..=MAX_PROBE_COUNT).contains(&self.probe_count)
    }

    pub(super) fn has_probe_expired(&self, now: Instant, timeout: Duration) -> bool {
        self.probed_at.is_some_and(|probed_at| now >= probed_at + timeout)
    }

    /// Returns whether the stream is probed too: if datagrams are slow or unanswered, or if `is_suspect`.
    pub(super) fn record_probe(&mut self, now: Instant, is_suspect: bool) -> bool {
        (self.probe_count, self.probed_at) = (self.probe_count.saturating_add(1), Some(now));
        let is_comparison_due = (is_suspect || self.is_slow || self.probe_count > 1)
            && self.stream_probed_at.is_none_or(|time| now >= time + COMPARISON_INTERVAL);
        let probes_stream = is_comparison_due || self.is_silent() || self.has_failed();
        if probes_stream {
            self.stream_probed_at = Some(now);
        }
        probes_stream
    }

    pub(super) fn is_slow_round_trip(&self, round_trip: Duration) -> bool {
        self.min_round_trip.is_some_and(|min_round_trip| round_trip > min_round_trip + DELAY_TOLERANCE)
    }

    /// Returns the round trip of the faster medium.
    ///
    /// Only an answer on the stream shows that datagrams fail. A paused peer keeps getting datagrams, which cost less,
    /// and which it discards when it resumes.
    pub(super) fn record_answer(&mut self, now: Instant, medium: Medium, round_trip: Duration) -> Duration {
        if medium == Medium::Stream {
            self.is_confirmed &= !self.is_silent();
            self.stream_answer = Some((now, round_trip));
            return round_trip;
        }
        self.min_round_trip = Some(self.min_round_trip.map_or(round_trip, |known| known.min(round_trip)));
        self.is_slow = self.is_slow_round_trip(round_trip);
        // A pause or a shared queue lets no probe on the stream overtake an earlier datagram.
        let overtaking_answer = self.stream_answer.filter(|(answered_at, stream_round_trip)| {
            let age = now - *answered_at;
            age >= DELAY_TOLERANCE && age + *stream_round_trip <= round_trip
        });
        if overtaking_answer.is_some() {
            self.suspended_until = Some(now + SUSPENSION_DURATION);
        }
        self.suspended_until.take_if(|until| now >= *until);
        (self.is_confirmed, self.probe_count) = (self.suspended_until.is_none(), 0);
        overtaking_answer.map_or(round_trip, |(_, stream_round_trip)| stream_round_trip)
    }

    pub(super) fn record_signature(&mut self, now: Instant) {
        self.signature_sent_at.get_or_insert(now);
        self.last_signature_at = Some(now);
    }

    pub(super) fn record_reply(&mut self) {
        (self.signature_sent_at, self.last_signature_at) = (None, None);
    }

    /// Returns whether a recent signature has left only in datagrams, and has had no reply.
    pub(super) fn may_have_lost_signature(&self, now: Instant) -> bool {
        !self.is_in_fallback(now) && self.last_signature_at.is_some_and(|time| now < time + FALLBACK_DURATION)
    }

    pub(super) fn is_reply_overdue(&self, now: Instant) -> bool {
        self.signature_sent_at.is_some_and(|sent_at| now >= sent_at + REPLY_TIMEOUT)
    }

    pub(super) fn is_in_fallback(&self, now: Instant) -> bool {
        self.fallback_until.is_some_and(|until| now < until)
    }

    pub(super) fn start_fallback(&mut self, now: Instant) {
        self.fallback_until = Some(now + FALLBACK_DURATION);
    }

    /// Starts a fallback, and returns whether the peer must be asked to do the same.
    pub(super) fn request_fallback(&mut self, now: Instant) -> bool {
        self.start_fallback(now);
        let is_due = self.fallback_requested_at.is_none_or(|time| now >= time + FALLBACK_DURATION / 4);
        if is_due {
            self.fallback_requested_at = Some(now);
        }
        is_due
    }
}
