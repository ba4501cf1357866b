//! Whether datagrams reach one peer and come back.

use std::time::Duration;

use pelagic_protocol::types::delivery::{FALLBACK_DURATION, REPLY_TIMEOUT};
use tokio::time::Instant;

/// How long a probe waits before it is repeated. A later answer still counts.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(450);
/// After this many unanswered probes in a row, the stream is probed too.
const MAX_PROBE_COUNT: u8 = 3;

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
    /// The first signature since the peer's last message, counting datagrams only.
    signature_sent_at: Option<Instant>,
    fallback_until: Option<Instant>,
    fallback_requested_at: Option<Instant>,
}

impl Path {
    pub(super) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub(super) fn is_untested(&self) -> bool {
        self.probed_at.is_none()
    }

    /// Returns whether the stream is probed too.
    pub(super) fn is_silent(&self) -> bool {
        self.probe_count > MAX_PROBE_COUNT
    }

    pub(super) fn has_failed(&self) -> bool {
        self.is_silent() && !self.is_confirmed
    }

    pub(super) fn is_awaiting_answer(&self) -> bool {
        (1..=MAX_PROBE_COUNT).contains(&self.probe_count)
    }

    pub(super) fn has_probe_expired(&self, now: Instant) -> bool {
        self.probed_at.is_some_and(|probed_at| now >= probed_at + PROBE_TIMEOUT)
    }

    pub(super) fn record_probe(&mut self, now: Instant) {
        (self.probe_count, self.probed_at) = (self.probe_count.saturating_add(1), Some(now));
    }

    /// Only an answer on the stream shows that datagrams fail. A paused peer keeps getting datagrams, which cost less,
    /// and which it discards when it resumes.
    pub(super) fn record_answer(&mut self, medium: Medium) {
        match medium {
            Medium::Datagram => (self.is_confirmed, self.probe_count) = (true, 0),
            Medium::Stream => self.is_confirmed &= !self.is_silent(),
        }
    }

    pub(super) fn record_signature(&mut self, now: Instant) {
        self.signature_sent_at.get_or_insert(now);
    }

    pub(super) fn record_reply(&mut self) {
        self.signature_sent_at = None;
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
