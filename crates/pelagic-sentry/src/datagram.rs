//! The datagrams from a validator to its sentry. The other direction needs no header, because the transport ignores the
//! source of a datagram (T7).
//!
//! A datagram is a big-endian `u32` session identifier and `u64` nonce, and a Noise transport message. Its plaintext is the
//! destination, as an IPv6 or IPv4-mapped address and a big-endian port, and then the peer's datagram. A keepalive has no such
//! datagram.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pelagic_crypto::aead::TAG_SIZE;
use pelagic_transport::{FIRST_NONCE, ReplayWindow};
use snow::StatelessTransportState;

/// The transport's largest datagram.
pub(crate) const MAX_PAYLOAD_SIZE: usize = 1200;
const HEADER_SIZE: usize = 12;
const DESTINATION_SIZE: usize = 18;
pub(crate) const MAX_DATAGRAM_SIZE: usize = HEADER_SIZE + DESTINATION_SIZE + MAX_PAYLOAD_SIZE + TAG_SIZE;

pub(crate) struct DatagramEncoder {
    session_id: u32,
    cipher: Arc<StatelessTransportState>,
    next_nonce: AtomicU64,
}

pub(crate) struct DatagramDecoder {
    cipher: Arc<StatelessTransportState>,
    window: ReplayWindow,
}

pub(crate) fn read_session_id(datagram: &[u8]) -> Option<u32> {
    datagram.first_chunk().copied().map(u32::from_be_bytes)
}

impl DatagramEncoder {
    /// No other encoder may use `cipher`, or nonces would repeat.
    pub(crate) fn new(session_id: u32, cipher: Arc<StatelessTransportState>) -> Self {
        Self { session_id, cipher, next_nonce: FIRST_NONCE.into() }
    }

    pub(crate) fn encode_datagram(&self, destination: SocketAddr, payload: &[u8]) -> Vec<u8> {
        let ip = match destination.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let plaintext = [&ip.octets()[..], &destination.port().to_be_bytes(), payload].concat();
        let nonce = self.next_nonce.fetch_add(1, Ordering::Relaxed);
        let mut datagram = vec![0; HEADER_SIZE + plaintext.len() + TAG_SIZE];
        datagram[..4].copy_from_slice(&self.session_id.to_be_bytes());
        datagram[4..HEADER_SIZE].copy_from_slice(&nonce.to_be_bytes());
        self.cipher
            .write_message(nonce, &plaintext, &mut datagram[HEADER_SIZE..])
            .expect("datagram fits the ciphertext and 2^63 nonces are never exhausted");
        datagram
    }
}

impl DatagramDecoder {
    pub(crate) fn new(cipher: Arc<StatelessTransportState>) -> Self {
        Self { cipher, window: ReplayWindow::INITIAL }
    }

    /// Returns the destination and the payload, unless `datagram` is malformed, forged or replayed.
    pub(crate) fn decode_datagram<'a>(
        &mut self,
        datagram: &[u8],
        buffer: &'a mut [u8; MAX_DATAGRAM_SIZE],
    ) -> Option<(SocketAddr, &'a [u8])> {
        let (nonce, ciphertext) = datagram.get(4..)?.split_first_chunk()?;
        let nonce = Some(u64::from_be_bytes(*nonce)).filter(|nonce| self.window.is_new(*nonce))?;
        let size = self.cipher.read_message(nonce, ciphertext, buffer).ok()?;
        self.window.record_nonce(nonce);
        let (ip, remainder) = buffer[..size].split_first_chunk::<16>()?;
        let (port, payload) = remainder.split_first_chunk()?;
        Some((SocketAddr::new(Ipv6Addr::from(*ip).to_canonical(), u16::from_be_bytes(*port)), payload))
    }
}
