//! How each message of the Certification lane travels to a peer whose datagrams work.

use pelagic_protocol::types::message::{AgreementMessage, Message};

use super::packet::MAX_MESSAGE_SIZE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Delivery {
    /// In how many datagrams the message is sent; with 0, it uses the stream. In a fallback, the stream replaces one.
    pub(super) datagram_count: u8,
    /// Whether the message shows that a position is late, perhaps because datagrams are being dropped.
    pub(super) starts_fallback: bool,
}

impl Delivery {
    pub(super) fn classify_message(payload: &[u8]) -> Self {
        let (datagram_count, starts_fallback) = match Message::decode(payload) {
            Ok(Message::Agreement(message)) => match *message {
                AgreementMessage::Signature { is_retry: true, .. } => (0, true),
                AgreementMessage::Backup { .. } | AgreementMessage::Proposal { .. } => (2, true),
                // Every collector sends it, while the other messages have a single sender.
                AgreementMessage::Outcome { .. } => (1, false),
                _ => (2, false),
            },
            _ => (0, false),
        };
        Self {
            datagram_count: if payload.len() <= MAX_MESSAGE_SIZE { datagram_count } else { 0 },
            starts_fallback,
        }
    }
}
