//! The wire format of a datagram, and its replay protection.
//!
//! A datagram is a session identifier, a nonce, and one Noise transport message; both numbers are big-endian `u64`s.
//! The plaintext is a sequence of messages, each after its big-endian `u16` size. The keys are those of a
//! Certification connection, whose records count their nonces from 0, while datagrams count from 2^63.

use std::sync::Arc;

use pelagic_crypto::aead::TAG_SIZE;
use pelagic_types::delivery::MAX_DATAGRAM_MESSAGE_SIZE;
use snow::StatelessTransportState;

/// With its headers, such a datagram fits the 1,280 bytes that every IPv6 path and common tunnel carries.
pub(super) const MAX_DATAGRAM_SIZE: usize = 1200;
const HEADER_SIZE: usize = 16;
pub(super) const MAX_PLAINTEXT_SIZE: usize = MAX_DATAGRAM_SIZE - HEADER_SIZE - TAG_SIZE;
const MESSAGE_HEADER_SIZE: usize = 2;
const _: () = assert!(MESSAGE_HEADER_SIZE + MAX_DATAGRAM_MESSAGE_SIZE == MAX_PLAINTEXT_SIZE);
/// The nonce of a session's first datagram.
pub const FIRST_NONCE: u64 = 1 << 63;

/// The first bytes of a connection's handshake hash. It selects the keys, and is not secret.
pub(crate) type SessionId = u64;

/// Why a received datagram is discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rejection {
    /// It is malformed, fails authentication, or names no current session.
    Invalid,
    /// Its nonce was already received, as that of a second copy is, or lies below the replay window.
    Duplicate,
    /// Its sender exceeds the rate limit.
    Throttled,
}

/// The nonces received, as in RFC 4303.
pub struct ReplayWindow {
    highest_nonce: u64,
    /// Bit `i` is set if `highest_nonce - i` was received.
    bitmap: u128,
}

impl ReplayWindow {
    /// Every nonce of the stream counts as received.
    pub const INITIAL: Self = Self { highest_nonce: FIRST_NONCE - 1, bitmap: u128::MAX };
    const SIZE: u64 = u128::BITS as u64;

    /// Returns whether `nonce` may be accepted.
    pub fn is_new(&self, nonce: u64) -> bool {
        self.highest_nonce
            .checked_sub(nonce)
            .is_none_or(|age| age < Self::SIZE && self.bitmap >> age & 1 == 0)
    }

    /// Requires [`Self::is_new`]. Returns the change in the number of nonces that are missing after the first.
    pub fn record_nonce(&mut self, nonce: u64) -> i64 {
        let mut gap_change = -1;
        if let Some(advance) = nonce.checked_sub(self.highest_nonce) {
            gap_change =
                if self.highest_nonce < FIRST_NONCE { 0 } else { advance.min(Self::SIZE) as i64 - 1 };
            self.bitmap = if advance < Self::SIZE { self.bitmap << advance } else { 0 };
            self.highest_nonce = nonce;
        }
        self.bitmap |= 1 << (self.highest_nonce - nonce);
        gap_change
    }
}

/// Both directions of one session.
pub(super) struct PacketCodec {
    session_id: SessionId,
    cipher: Arc<StatelessTransportState>,
    next_nonce: u64,
    window: ReplayWindow,
    gap_change: i64,
}

pub(super) fn read_session_id(datagram: &[u8]) -> Option<SessionId> {
    datagram.first_chunk().copied().map(u64::from_be_bytes)
}

impl PacketCodec {
    /// No other codec may use `cipher`, or nonces would repeat.
    pub(super) fn new(session_id: SessionId, cipher: Arc<StatelessTransportState>) -> Self {
        Self { session_id, cipher, next_nonce: FIRST_NONCE, window: ReplayWindow::INITIAL, gap_change: 0 }
    }

    pub(super) fn get_session_id(&self) -> SessionId {
        self.session_id
    }

    /// Returns how the last authentic datagram changed the number of missing nonces.
    pub(super) fn get_gap_change(&self) -> i64 {
        self.gap_change
    }

    /// Packs `messages`, each of at most [`MAX_DATAGRAM_MESSAGE_SIZE`] bytes, and passes each datagram to `emit`, with
    /// the number of its messages.
    pub(super) fn encode_messages<'a>(
        &mut self,
        messages: impl IntoIterator<Item = &'a [u8]>,
        mut emit: impl FnMut(Vec<u8>, usize),
    ) {
        let (mut plaintext, mut size, mut count) = ([0; MAX_PLAINTEXT_SIZE], 0, 0);
        for message in messages {
            if size + MESSAGE_HEADER_SIZE + message.len() > MAX_PLAINTEXT_SIZE {
                emit(
                    self.encrypt_datagram(&plaintext[..std::mem::take(&mut size)]),
                    std::mem::take(&mut count),
                );
            }
            count += 1;
            for part in [&(message.len() as u16).to_be_bytes(), message] {
                plaintext[size..size + part.len()].copy_from_slice(part);
                size += part.len();
            }
        }
        if size > 0 {
            emit(self.encrypt_datagram(&plaintext[..size]), count);
        }
    }

    pub(super) fn encrypt_datagram(&mut self, plaintext: &[u8]) -> Vec<u8> {
        let mut datagram = vec![0; HEADER_SIZE + plaintext.len() + TAG_SIZE];
        let (header, body) = datagram.split_at_mut(HEADER_SIZE);
        header.copy_from_slice([self.session_id, self.next_nonce].map(u64::to_be_bytes).as_flattened());
        self.cipher
            .write_message(self.next_nonce, plaintext, body)
            .expect("body fits the ciphertext and 2^63 nonces are never exhausted");
        self.next_nonce += 1;
        datagram
    }

    /// Decrypts `datagram` into `buffer`. A duplicate costs no decryption, and a forgery changes no state.
    pub(super) fn decode_datagram<'a>(
        &mut self,
        datagram: &[u8],
        buffer: &'a mut [u8; MAX_PLAINTEXT_SIZE],
    ) -> Result<Messages<'a>, Rejection> {
        let body = datagram.strip_prefix(&self.session_id.to_be_bytes()).ok_or(Rejection::Invalid)?;
        let (nonce, ciphertext) = body.split_first_chunk().ok_or(Rejection::Invalid)?;
        let nonce = u64::from_be_bytes(*nonce);
        if !self.window.is_new(nonce) {
            return Err(Rejection::Duplicate);
        }
        let size = self.cipher.read_message(nonce, ciphertext, buffer).map_err(|_| Rejection::Invalid)?;
        self.gap_change = self.window.record_nonce(nonce);
        let mut remainder = Messages(&buffer[..size]);
        let is_valid = remainder.by_ref().count() > 0 && remainder.0.is_empty();
        is_valid.then_some(Messages(&buffer[..size])).ok_or(Rejection::Invalid)
    }
}

/// The messages of a plaintext.
#[derive(Clone)]
pub(super) struct Messages<'a>(&'a [u8]);

impl<'a> Iterator for Messages<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (header, body) = self.0.split_first_chunk()?;
        let size = usize::from(u16::from_be_bytes(*header));
        let (message, remainder) = body.split_at_checked(size).filter(|_| size > 0)?;
        self.0 = remainder;
        Some(message)
    }
}
