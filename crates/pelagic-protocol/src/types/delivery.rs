//! How each message of the Certification lane travels to a peer whose datagrams work. See `docs/transport.md`.

use std::time::Duration;

use super::message::{AgreementMessage, Message};

/// The size of the largest message that fits a datagram.
pub const MAX_DATAGRAM_MESSAGE_SIZE: usize = 1166;
/// The time from a datagram to its second copy. `journal/datagrams.md` compares other values.
pub const COPY_DELAY: Duration = Duration::from_millis(5);
/// For how long a fallback puts every message of a pair on the stream. It outlasts the height that caused it.
pub const FALLBACK_DURATION: Duration = Duration::from_secs(2);

/// The redundancy of one message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delivery {
    /// In how many datagrams the message is sent; with 0, it uses the stream.
    pub datagram_count: u8,
    /// Whether the message shows that a position is late, perhaps because datagrams are being dropped.
    pub starts_fallback: bool,
}

impl Delivery {
    /// Returns the delivery of the encoded message `payload`.
    pub fn classify_message(payload: &[u8]) -> Self {
        let Ok(Message::Agreement(message)) = Message::decode(payload) else { return Self::default() };
        let (datagram_count, starts_fallback) = match *message {
            AgreementMessage::Signature { is_retry: true, .. } => (0, true),
            AgreementMessage::Backup { .. } | AgreementMessage::Proposal { .. } => (2, true),
            // Every collector sends it, while the other messages have a single sender.
            AgreementMessage::Outcome { .. } => (1, false),
            _ => (2, false),
        };
        let is_small = payload.len() <= MAX_DATAGRAM_MESSAGE_SIZE;
        Self { datagram_count: datagram_count * u8::from(is_small), starts_fallback }
    }

    /// Returns how many datagrams carry the message to one peer. In a fallback, the stream replaces one of them.
    /// A congested sender adds no second copy, since that would feed its queue.
    pub fn count_datagrams(self, is_in_fallback: bool, is_congested: bool) -> u8 {
        let copy_count = if is_congested { self.datagram_count.min(1) } else { self.datagram_count };
        copy_count.saturating_sub(is_in_fallback.into())
    }
}
