//! How each message of the Certification lane travels to a peer whose datagrams work. See `docs/transport.md`.

use std::ops::{Add, Sub};
use std::time::Duration;

use pelagic_rate_limit::{Rate, RateLimiter};

use super::message::{AgreementMessage, Message};

/// The size of the largest message that fits a datagram.
pub const MAX_DATAGRAM_MESSAGE_SIZE: usize = 1166;
/// The time from a datagram to its second copy. `journal/design/datagrams.md` compares other values.
pub const COPY_DELAY: Duration = Duration::from_millis(5);
/// For how long a fallback puts every message of a pair on the stream. It outlasts the height that caused it.
pub const FALLBACK_DURATION: Duration = Duration::from_secs(2);
/// A collector normally follows a signature with an outcome within this time. It is shorter than a first retry.
pub const REPLY_TIMEOUT: Duration = Duration::from_millis(400);

/// What one message or record costs against a [`Rate`], on top of its bytes.
pub const RECORD_COST: usize = 1 << 10;
/// The rate limit of one admitted peer, on each medium.
pub const PEER_RATE: Rate = Rate { cost_per_second: 2 << 20, burst: Duration::from_millis(500) };
/// A datagram that would wait longer is discarded. Its sender has retried on the stream whatever it still needs.
pub const MAX_DATAGRAM_DELAY: Duration = Duration::from_secs(2);

/// Both directions of the rate limit of the datagrams between two peers. `Time` is as in [`RateLimiter`].
#[derive(Default)]
pub struct DatagramLimiter<Time> {
    sent: RateLimiter<Time>,
    received: RateLimiter<Time>,
}

impl<Time: Copy + Ord + Add<Duration, Output = Time> + Sub<Output = Duration>> DatagramLimiter<Time> {
    /// A queue or a pause of the receiver turns the sender's pace into a burst.
    const RECEIVE_RATE: Rate =
        Rate { burst: PEER_RATE.burst.saturating_add(MAX_DATAGRAM_DELAY), ..PEER_RATE };

    pub fn new(now: Time) -> Self {
        Self { sent: RateLimiter::new(now), received: RateLimiter::new(now) }
    }

    /// Returns how long a datagram of `size` bytes must wait so that the peer accepts it, or `None` if it is dropped.
    pub fn schedule_datagram(&mut self, now: Time, size: usize, message_count: usize) -> Option<Duration> {
        let delay = self.sent.compute_delay(now, PEER_RATE);
        (delay <= MAX_DATAGRAM_DELAY).then(|| {
            self.sent.charge_cost(now, PEER_RATE, size + message_count * RECORD_COST);
            delay
        })
    }

    /// Returns whether the peer's next datagram exceeds the limit.
    pub fn is_throttled(&self, now: Time) -> bool {
        !self.received.compute_delay(now, Self::RECEIVE_RATE).is_zero()
    }

    /// Charges a datagram of `size` bytes from the peer.
    pub fn record_received(&mut self, now: Time, size: usize, message_count: usize) {
        self.received.charge_cost(now, Self::RECEIVE_RATE, size + message_count * RECORD_COST);
    }
}

/// What a validator knows about its network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkConditions {
    /// Whether its own link or host has a standing queue.
    pub is_congested: bool,
    /// Whether a queue or a slow signer, on any host, limits agreement (C10). Jitter does not count.
    pub is_overloaded: bool,
    /// Whether finality waits, perhaps for a peer that is not connected.
    pub is_stalled: bool,
    /// Whether retries have brought no answer, perhaps because datagrams are dropped. Each message then starts a fallback.
    pub is_unanswered: bool,
    /// Whether a datagram was lost recently. Only the driver knows.
    pub has_loss: bool,
    /// The bytes per second that each Background stream may write, if that is limited (B6).
    pub stream_rate: Option<u32>,
}

/// The class of a message, which determines its medium and its redundancy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// Whether the message travels in a datagram, outside a fallback.
    pub uses_datagram: bool,
    /// How many of the first recipients get a second copy.
    pub copied_recipient_count: usize,
    /// How many do after a recent loss.
    pub lossy_recipient_count: usize,
    /// Whether a collector normally answers the message with an outcome.
    pub is_signature: bool,
    /// Whether the message starts a fallback with a peer that has been silent for [`REPLY_TIMEOUT`].
    pub is_retry: bool,
}

impl Delivery {
    /// That of a signature that is sent again (C7).
    pub const RETRY: Self = Self {
        uses_datagram: false,
        copied_recipient_count: 0,
        lossy_recipient_count: 0,
        is_signature: true,
        is_retry: true,
    };

    /// That of the messages of a repair, which the collector starts again if one is lost (C12).
    const WAIT: Self = Self { uses_datagram: true, is_signature: false, is_retry: false, ..Self::RETRY };

    /// Returns the delivery of the encoded message `payload`.
    pub fn classify_message(payload: &[u8]) -> Self {
        let (uses_datagram, copied_recipient_count, is_signature) = match Message::decode(payload) {
            Ok(Message::Agreement(message)) => match *message {
                AgreementMessage::Signature { is_retry: true, .. } => return Self::RETRY,
                // These are almost all of the traffic, and a witness or a timeout repairs the first loss.
                AgreementMessage::Signature { sources, .. } if !sources.is_empty() => (true, 0, true),
                AgreementMessage::Outcome { .. } => (true, 0, false),
                // A wide position has had a failure, or is a log entry. Its first target normally combines.
                AgreementMessage::Signature { .. } => (true, 1, true),
                _ => (true, usize::MAX, false),
            },
            Ok(Message::Wait(_) | Message::OutcomeOffer(_) | Message::OutcomeRequest(_)) => {
                return Self::WAIT;
            }
            Ok(Message::Announcement(_)) => (true, usize::MAX, false),
            _ => (false, 0, false),
        };
        let uses_datagram = uses_datagram && payload.len() <= MAX_DATAGRAM_MESSAGE_SIZE;
        Self {
            uses_datagram,
            copied_recipient_count,
            lossy_recipient_count: usize::MAX,
            is_signature,
            is_retry: false,
        }
    }

    /// Returns the delivery of a message of `size` bytes under `conditions`. A stream would not bypass a queue, and its
    /// retransmissions would add to it.
    pub fn adapt_retry(self, size: usize, conditions: NetworkConditions) -> Self {
        match self.is_retry && conditions.is_overloaded && size <= MAX_DATAGRAM_MESSAGE_SIZE {
            true => Self { uses_datagram: true, is_retry: false, ..self },
            false => self,
        }
    }

    /// Returns how many datagrams carry the message to the recipient at `index`. In a fallback, the stream replaces one
    /// of them. A queue on the way gets no second copy, which would feed it.
    pub fn count_datagrams(self, index: usize, is_in_fallback: bool, conditions: NetworkConditions) -> u8 {
        let count =
            if conditions.has_loss { self.lossy_recipient_count } else { self.copied_recipient_count };
        let has_copy = index < count && !conditions.is_overloaded;
        if self.uses_datagram { u8::from(!is_in_fallback) + u8::from(has_copy) } else { 0 }
    }
}
