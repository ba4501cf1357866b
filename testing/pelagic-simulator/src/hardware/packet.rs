//! What travels between two nodes, and in which medium.

use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::Lane;
use pelagic_protocol::types::bytes::encode_value;
use pelagic_protocol::types::message::{AgreementMessage, Message};

use super::stream::Segment;

const ETHERNET_HEADER_SIZE: usize = 14;
/// IPv4, and TCP with timestamps.
pub(super) const SEGMENT_HEADER_SIZE: usize = 52;
/// IPv4, UDP, the session, the nonce and the authentication tag.
const DATAGRAM_HEADER_SIZE: usize = 60;
const MAX_DATAGRAM_CONTENT_SIZE: usize = 1168;
const MESSAGE_HEADER_SIZE: usize = 2;
/// A digest of the transport's compression, with its copy and the next literal's header.
const REFERENCE_SIZE: usize = 20;
const PROBE_SIZE: usize = 11;

pub(crate) struct Packet {
    pub sender: usize,
    pub recipient: usize,
    pub(super) content: Content,
}

#[derive(Clone)]
pub(super) struct Datagram {
    pub messages: Vec<Arc<[u8]>>,
    /// The sum of their compressed sizes.
    size: usize,
}

pub(super) enum Content {
    Segment {
        lane: Lane,
        connection_id: u64,
        segment: Segment,
    },
    /// The recipient charges no second copy to the rate limit.
    Messages {
        datagram: Datagram,
        is_copy: bool,
    },
    Probe {
        sent_at: Duration,
    },
    Answer {
        sent_at: Duration,
    },
}

impl Packet {
    pub(super) fn is_datagram(&self) -> bool {
        !matches!(self.content, Content::Segment { .. })
    }

    /// Returns the number of messages of a datagram, or 0 for a segment.
    pub(super) fn count_messages(&self) -> usize {
        match &self.content {
            Content::Segment { .. } => 0,
            Content::Messages { datagram, .. } => datagram.messages.len(),
            Content::Probe { .. } | Content::Answer { .. } => 1,
        }
    }

    /// Returns its size on a link.
    pub(super) fn get_size(&self) -> usize {
        ETHERNET_HEADER_SIZE
            + match &self.content {
                Content::Segment { segment, .. } => SEGMENT_HEADER_SIZE + segment.get_size(),
                Content::Messages { datagram, .. } => DATAGRAM_HEADER_SIZE + datagram.size,
                Content::Probe { .. } | Content::Answer { .. } => DATAGRAM_HEADER_SIZE + PROBE_SIZE,
            }
    }
}

/// A signature names its subject and its share key by a digest. Outcomes count whole, as for a member that has not signed.
pub(super) fn compute_message_size(message: &[u8]) -> usize {
    let mut size = MESSAGE_HEADER_SIZE + message.len();
    if let Ok(Message::Agreement(message)) = Message::decode(message)
        && let AgreementMessage::Signature { subject, signature, .. } = *message
    {
        size -= encode_value(&subject).len().saturating_sub(REFERENCE_SIZE);
        size -= signature.share_key.map_or(0, |key| key.0.len() - REFERENCE_SIZE);
    }
    size
}

/// Appends `message`, which takes `size` bytes, to the last of `datagrams`, or to a new one if it does not fit.
pub(super) fn pack_message(datagrams: &mut Vec<Datagram>, message: Arc<[u8]>, size: usize) {
    match datagrams.last_mut() {
        Some(last) if last.size + size <= MAX_DATAGRAM_CONTENT_SIZE => {
            last.messages.push(message);
            last.size += size;
        }
        _ => datagrams.push(Datagram { messages: vec![message], size }),
    }
}
