//! Acknowledged delivery in datagrams, for the messages of a stream that was closed for being idle (T14). It does no I/O.
//!
//! Each peer has one message in flight, which keeps their order and bounds the load on a slow peer. Its parts are frames:
//! [`TAG`], a little-endian `u32` identifier, the part's index, the number of parts, and the bytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use pelagic_types::delivery::MAX_DATAGRAM_MESSAGE_SIZE;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use tokio::time::Instant;

use super::control::Control;

const TAG: u8 = 0xe4;
const HEADER_SIZE: usize = 7;
const PART_SIZE: usize = MAX_DATAGRAM_MESSAGE_SIZE - HEADER_SIZE;
/// The wait for an acknowledgement doubles with each attempt, up to this.
const MAX_TIMEOUT: Duration = Duration::from_secs(15);
/// After these, the message needs the stream.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// The messages that wait for one peer.
const MAX_QUEUE_LENGTH: usize = 8;

/// A message whose acknowledgement is overdue.
pub(super) struct OverdueMessage {
    pub(super) peer: PeerId,
    pub(super) part_count: usize,
    /// Whether it has had [`MAX_ATTEMPT_COUNT`] attempts.
    pub(super) needs_stream: bool,
}

/// The messages for one peer. The first is in flight.
struct Transfer {
    messages: VecDeque<Arc<[u8]>>,
    id: u32,
    attempt_count: u32,
    started_at: Instant,
    attempted_at: Instant,
}

/// The first parts of a message.
struct Assembly {
    id: u32,
    next_index: u8,
    bytes: Vec<u8>,
}

/// What the last transfers with one peer have shown.
#[derive(Default)]
struct PeerHistory {
    /// From the first attempt of the last message to its acknowledgement.
    round_trip: Duration,
    /// Of the last message from the peer. A repetition of it is only acknowledged, since it would cause another answer.
    delivered_id: Option<u32>,
}

pub(super) struct Channel {
    /// What to send in datagrams, with the recipients. The owner drains it.
    pub(super) frames: Vec<(PeerId, Arc<[u8]>)>,
    /// What the stream must carry after all, in order. The owner drains it.
    pub(super) stream_messages: Vec<(PeerId, Arc<[u8]>)>,
    transfers: HashMap<PeerId, Transfer>,
    assemblies: HashMap<PeerId, Assembly>,
    histories: HashMap<PeerId, PeerHistory>,
    next_id: u32,
}

impl Channel {
    /// `first_id` should be random, so that no message is taken for the last one of an earlier process.
    pub(super) fn new(first_id: u32) -> Self {
        let (frames, stream_messages, transfers, assemblies, histories) = Default::default();
        Self { frames, stream_messages, transfers, assemblies, histories, next_id: first_id }
    }

    pub(super) fn is_frame(message: &[u8]) -> bool {
        message.first() == Some(&TAG)
    }

    /// Returns the start of the message of which `frame` is the first part.
    pub(super) fn find_message_start(frame: &[u8]) -> Option<&[u8]> {
        let (header, part) = frame.split_first_chunk::<HEADER_SIZE>()?;
        matches!(header, [TAG, .., 0, _]).then_some(part)
    }

    /// Queues `message`, unless it equals the last one that waits. Returns whether the queue is within its limit.
    pub(super) fn send_message(&mut self, now: Instant, peer: PeerId, message: Arc<[u8]>) -> bool {
        let Some(Transfer { messages, .. }) = self.transfers.get_mut(&peer) else {
            self.start_transfer(now, peer, [message].into());
            return true;
        };
        if messages.back() != Some(&message) {
            messages.push_back(message);
        }
        messages.len() <= MAX_QUEUE_LENGTH
    }

    /// Drops the oldest message for `peer` that is not in flight.
    pub(super) fn drop_oldest(&mut self, peer: PeerId) {
        self.transfers.get_mut(&peer).and_then(|transfer| transfer.messages.remove(1));
    }

    /// Returns whether `id` is that of the message in flight.
    pub(super) fn handle_acknowledgement(&mut self, now: Instant, peer: PeerId, id: u32) -> bool {
        let is_awaited = self.transfers.get(&peer).is_some_and(|transfer| transfer.id == id);
        if is_awaited && let Some(Transfer { mut messages, started_at, .. }) = self.transfers.remove(&peer) {
            self.histories.entry(peer).or_default().round_trip = now - started_at;
            messages.pop_front();
            self.start_transfer(now, peer, messages);
        }
        is_awaited
    }

    /// Returns the message that `frame` completes. A part out of order is dropped, since the next attempt repeats all.
    pub(super) fn handle_frame(&mut self, peer: PeerId, frame: &[u8]) -> Option<Vec<u8>> {
        let (&[_, ref id @ .., index, part_count], part) = frame.split_first_chunk::<HEADER_SIZE>()?;
        let id = u32::from_le_bytes(*id);
        let mut bytes = match self.assemblies.remove(&peer) {
            _ if index == 0 => Vec::new(),
            assembly => assembly.filter(|known| (known.id, known.next_index) == (id, index))?.bytes,
        };
        bytes.extend_from_slice(part);
        if part.is_empty() || index >= part_count || bytes.len() > Lane::Certification.get_message_limit() {
            return None;
        } else if index + 1 < part_count {
            self.assemblies.insert(peer, Assembly { id, next_index: index + 1, bytes });
            return None;
        }
        self.frames.push((peer, Control::Acknowledgement { id }.encode().into()));
        (self.histories.entry(peer).or_default().delivered_id.replace(id) != Some(id)).then_some(bytes)
    }

    /// Returns the messages that were not acknowledged in time, by their last attempt, so that each gets its turn. A first
    /// attempt has `min_timeout`, or twice the peer's last round trip up to four times that.
    pub(super) fn list_overdue(&self, now: Instant, min_timeout: Duration) -> Vec<OverdueMessage> {
        let overdue = self.transfers.iter().filter(|(peer, transfer)| {
            let round_trip = self.histories.get(peer).map_or(Duration::ZERO, |history| history.round_trip);
            let timeout = (2 * round_trip).clamp(min_timeout, 4 * min_timeout);
            now >= transfer.attempted_at
                + MAX_TIMEOUT.min(timeout * (1 << (transfer.attempt_count - 1).min(8)))
        });
        let mut overdue = Vec::from_iter(overdue);
        overdue.sort_unstable_by_key(|(_, transfer)| transfer.attempted_at);
        Vec::from_iter(overdue.into_iter().map(|(peer, transfer)| OverdueMessage {
            peer: *peer,
            part_count: transfer.messages[0].len().div_ceil(PART_SIZE),
            needs_stream: transfer.attempt_count >= MAX_ATTEMPT_COUNT,
        }))
    }

    pub(super) fn repeat_message(&mut self, now: Instant, peer: PeerId) {
        if let Some(transfer) = self.transfers.get_mut(&peer) {
            transfer.start_attempt(now, peer, &mut self.frames);
        }
    }

    /// Gives up the unacknowledged messages for `peer`.
    pub(super) fn move_to_stream(&mut self, peer: PeerId) {
        let messages = self.transfers.remove(&peer).into_iter().flat_map(|transfer| transfer.messages);
        self.stream_messages.extend(messages.map(|message| (peer, message)));
    }

    /// Follows the start or the end of a session.
    pub(super) fn reset_peer(&mut self, peer: PeerId) {
        self.assemblies.remove(&peer);
        self.histories.remove(&peer);
        self.move_to_stream(peer);
    }

    fn start_transfer(&mut self, now: Instant, peer: PeerId, messages: VecDeque<Arc<[u8]>>) {
        if !messages.is_empty() {
            self.next_id = self.next_id.wrapping_add(1);
            let mut transfer =
                Transfer { messages, id: self.next_id, attempt_count: 0, started_at: now, attempted_at: now };
            transfer.start_attempt(now, peer, &mut self.frames);
            self.transfers.insert(peer, transfer);
        }
    }
}

impl Transfer {
    fn start_attempt(&mut self, now: Instant, peer: PeerId, frames: &mut Vec<(PeerId, Arc<[u8]>)>) {
        (self.attempted_at, self.attempt_count) = (now, self.attempt_count.saturating_add(1));
        let parts = self.messages[0].chunks(PART_SIZE);
        let part_count = parts.len() as u8;
        frames.extend(parts.zip(0..).map(|(part, index)| {
            (peer, [&[TAG][..], &self.id.to_le_bytes(), &[index, part_count], part].concat().into())
        }));
    }
}
