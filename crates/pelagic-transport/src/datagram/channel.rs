//! Acknowledged delivery in datagrams, for the messages of a stream that was closed for being idle (T14). It does no I/O.
//!
//! Each peer has one message in flight, which keeps their order. Its parts are frames: [`TAG`], a little-endian `u32`
//! identifier, the part's index, the number of parts, and the bytes.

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
/// The wait for an acknowledgement. It doubles with each attempt.
const MIN_TIMEOUT: Duration = Duration::from_millis(450);
/// After these, the stream is opened.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// A longer queue needs the stream's throughput.
const MAX_QUEUE_LENGTH: usize = 8;

/// The messages for one peer. The first is in flight.
struct Transfer {
    messages: VecDeque<Arc<[u8]>>,
    id: u32,
    attempt_count: u32,
    deadline: Instant,
}

/// The first parts of a message.
struct Assembly {
    id: u32,
    next_index: u8,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Channel {
    /// What to send in datagrams, with the recipients. The owner drains it.
    pub(super) frames: Vec<(PeerId, Arc<[u8]>)>,
    /// What the stream must carry after all, in order. The owner drains it.
    pub(super) stream_messages: Vec<(PeerId, Arc<[u8]>)>,
    transfers: HashMap<PeerId, Transfer>,
    assemblies: HashMap<PeerId, Assembly>,
    next_id: u32,
}

impl Channel {
    pub(super) fn is_frame(message: &[u8]) -> bool {
        message.first() == Some(&TAG)
    }

    pub(super) fn send_message(&mut self, now: Instant, peer: PeerId, message: Arc<[u8]>) {
        match self.transfers.get_mut(&peer) {
            Some(transfer) => {
                transfer.messages.push_back(message);
                if transfer.messages.len() > MAX_QUEUE_LENGTH {
                    self.move_to_stream(peer);
                }
            }
            None => self.start_transfer(now, peer, [message].into()),
        }
    }

    pub(super) fn handle_acknowledgement(&mut self, now: Instant, peer: PeerId, id: u32) {
        if self.transfers.get(&peer).is_some_and(|transfer| transfer.id == id)
            && let Some(Transfer { mut messages, .. }) = self.transfers.remove(&peer)
        {
            messages.pop_front();
            self.start_transfer(now, peer, messages);
        }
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
        Some(bytes)
    }

    /// Repeats the messages that were not acknowledged in time.
    pub(super) fn poll_timeouts(&mut self, now: Instant) {
        let mut failed_peers = Vec::new();
        for (peer, transfer) in self.transfers.iter_mut().filter(|(_, transfer)| now >= transfer.deadline) {
            match transfer.attempt_count {
                MAX_ATTEMPT_COUNT => failed_peers.push(*peer),
                _ => transfer.start_attempt(now, *peer, &mut self.frames),
            }
        }
        failed_peers.into_iter().for_each(|peer| self.move_to_stream(peer));
    }

    /// Gives up the unacknowledged messages for `peer`.
    pub(super) fn move_to_stream(&mut self, peer: PeerId) {
        let messages = self.transfers.remove(&peer).into_iter().flat_map(|transfer| transfer.messages);
        self.stream_messages.extend(messages.map(|message| (peer, message)));
    }

    pub(super) fn drop_assembly(&mut self, peer: PeerId) {
        self.assemblies.remove(&peer);
    }

    fn start_transfer(&mut self, now: Instant, peer: PeerId, messages: VecDeque<Arc<[u8]>>) {
        if !messages.is_empty() {
            self.next_id = self.next_id.wrapping_add(1);
            let mut transfer = Transfer { messages, id: self.next_id, attempt_count: 0, deadline: now };
            transfer.start_attempt(now, peer, &mut self.frames);
            self.transfers.insert(peer, transfer);
        }
    }
}

impl Transfer {
    fn start_attempt(&mut self, now: Instant, peer: PeerId, frames: &mut Vec<(PeerId, Arc<[u8]>)>) {
        self.deadline = now + MIN_TIMEOUT * (1 << self.attempt_count);
        self.attempt_count += 1;
        let parts = self.messages[0].chunks(MAX_DATAGRAM_MESSAGE_SIZE - HEADER_SIZE);
        let part_count = parts.len() as u8;
        frames.extend(parts.zip(0..).map(|(part, index)| {
            (peer, [&[TAG][..], &self.id.to_le_bytes(), &[index, part_count], part].concat().into())
        }));
    }
}
