//! What the endpoint keeps for one peer: its sessions, its path, and the messages of the next flush.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::delivery::DatagramLimiter;
use tokio::time::Instant;

use super::loss::LossDetector;
use super::pacer::Datagram;
use super::packet::{MAX_PLAINTEXT_SIZE, Messages, PacketCodec, Rejection, SessionId};
use super::path::Path;

/// One per direction. After simultaneous dials, the two sides briefly disagree on which one remains.
const MAX_SESSION_COUNT: usize = 2;
/// The capacity that the queue keeps between flushes, so that a step allocates nothing.
const RETAINED_MESSAGE_COUNT: usize = 4;

/// The state of the stream whose handshake has keyed a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamState {
    Open,
    /// It has messages that it cannot deliver yet: it is being opened again, or is stalled.
    Pending,
    /// It was closed for being idle (T14).
    Idle,
}

struct Session {
    codec: PacketCodec,
    address: Option<SocketAddr>,
    /// A closed session only receives.
    is_open: bool,
    stream_state: StreamState,
}

pub(super) struct Link {
    pub(super) path: Path,
    /// The peer's last turn in the sweep, until it answers a probe from no later. Only that answer is a sample, so
    /// no peer adds samples, or moves its turn.
    pub(super) swept_at: Option<Instant>,
    /// Whether its datagrams worked at that turn.
    pub(super) was_confirmed_at_turn: bool,
    /// Whether another peer has reported this one as silent since its last answer.
    pub(super) is_suspected: bool,
    /// When this validator last sent or heeded such a report.
    pub(super) reported_at: Option<Instant>,
    /// Whether it is silent, and gets a probe as soon as possible because another has returned.
    pub(super) may_have_returned: bool,
    /// Whether messages for it were dropped since the protocol last learned of a connection.
    pub(super) has_lost_messages: bool,
    /// From when this peer's next report of a silent one is heeded.
    pub(super) next_report_at: Instant,
    /// When it was last sent a [`super::Control::Loss`].
    pub(super) loss_reported_at: Option<Instant>,
    /// Closed ones first, and then by age. The last one sends.
    sessions: Vec<Session>,
    limiter: DatagramLimiter<Instant>,
    /// Each with whether it is sent twice.
    unflushed: Vec<(Arc<[u8]>, bool)>,
}

impl Link {
    pub(super) fn new(now: Instant, path: Path) -> Self {
        Self {
            path,
            swept_at: None,
            was_confirmed_at_turn: false,
            is_suspected: false,
            reported_at: None,
            may_have_returned: false,
            has_lost_messages: false,
            next_report_at: now,
            loss_reported_at: None,
            sessions: Vec::new(),
            limiter: DatagramLimiter::new(now),
            unflushed: Vec::new(),
        }
    }

    /// Adds a session, whose path is untested. Returns the one that it displaces.
    pub(super) fn open_session(&mut self, codec: PacketCodec, address: SocketAddr) -> Option<SessionId> {
        self.path = self.path.create_successor();
        self.sessions.reserve_exact(1);
        self.sessions.push(Session {
            codec,
            address: Some(address),
            is_open: true,
            stream_state: StreamState::Open,
        });
        let is_displaced = self.sessions.len() > MAX_SESSION_COUNT && !self.sessions[0].is_open;
        is_displaced.then(|| self.sessions.remove(0).codec.get_session_id())
    }

    /// Changes the address of a session, whose path is then untested. Returns whether the session exists.
    pub(super) fn move_session(&mut self, session_id: SessionId, address: Option<SocketAddr>) -> bool {
        let Some(session) = self.find_session(session_id) else { return false };
        session.address = address;
        self.path = self.path.create_successor();
        true
    }

    /// Returns whether an open session remains.
    pub(super) fn close_session(&mut self, session_id: SessionId) -> bool {
        if let Some(session) = self.find_session(session_id) {
            session.is_open = false;
        }
        self.sessions.sort_by_key(|session| session.is_open);
        self.sessions.iter().any(|session| session.is_open)
    }

    /// Returns where the datagrams go.
    pub(super) fn get_address(&self) -> Option<SocketAddr> {
        self.sessions.last()?.address
    }

    /// Returns that of the session that sends.
    pub(super) fn get_stream_state(&self) -> StreamState {
        self.sessions.last().map_or(StreamState::Open, |session| session.stream_state)
    }

    pub(super) fn set_stream_state(&mut self, session_id: SessionId, state: StreamState) {
        if let Some(session) = self.find_session(session_id) {
            session.stream_state = state;
        }
    }

    /// Records a message for the stream, which opens an idle one again. Returns whether it was idle.
    pub(super) fn request_stream(&mut self) -> bool {
        let session = self.sessions.last_mut().filter(|session| session.stream_state == StreamState::Idle);
        session.map(|session| session.stream_state = StreamState::Pending).is_some()
    }

    pub(super) fn iterate_session_ids(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().map(|session| session.codec.get_session_id())
    }

    fn find_session(&mut self, session_id: SessionId) -> Option<&mut Session> {
        self.sessions.iter_mut().find(|session| session.codec.get_session_id() == session_id)
    }

    /// Returns the messages of `datagram`, unless it exceeds the rate limit.
    pub(super) fn decode_datagram<'a>(
        &mut self,
        now: Instant,
        session_id: SessionId,
        datagram: &[u8],
        buffer: &'a mut [u8; MAX_PLAINTEXT_SIZE],
        loss_detector: &mut LossDetector,
    ) -> Result<Messages<'a>, Rejection> {
        if self.limiter.is_throttled(now) {
            return Err(Rejection::Throttled);
        }
        let codec = &mut self.find_session(session_id).ok_or(Rejection::Invalid)?.codec;
        let messages = codec.decode_datagram(datagram, buffer)?;
        loss_detector.record_datagram(now, codec.get_gap_change());
        self.limiter.record_received(now, datagram.len(), messages.clone().count());
        Ok(messages)
    }

    /// Returns whether `message` is the first since the last flush.
    pub(super) fn queue_message(&mut self, message: Arc<[u8]>, needs_copy: bool) -> bool {
        self.unflushed.push((message, needs_copy));
        self.unflushed.len() == 1
    }

    /// Packs the queued messages, and passes each datagram to `emit` with the delay that the peer's rate limit needs. Those
    /// that are sent twice share no datagram with the others.
    pub(super) fn flush_messages(&mut self, now: Instant, mut emit: impl FnMut(Datagram, Duration)) {
        if let Some(Session { codec, address: Some(address), .. }) = self.sessions.last_mut() {
            for needs_copy in [false, true] {
                let entries = self.unflushed.iter().filter(|entry| entry.1 == needs_copy);
                codec.encode_messages(entries.map(|entry| &*entry.0), |bytes, message_count| {
                    if let Some(delay) = self.limiter.schedule_datagram(now, bytes.len(), message_count) {
                        emit(Datagram { address: *address, bytes, needs_copy }, delay);
                    }
                });
            }
        }
        self.unflushed.clear();
        self.unflushed.shrink_to(RETAINED_MESSAGE_COUNT);
    }
}
