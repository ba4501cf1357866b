//! Two endpoints without sockets, for the unit tests and the fuzz target.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_types::delivery::MAX_DATAGRAM_MESSAGE_SIZE;
use pelagic_types::identifiers::PeerId;
use snow::StatelessTransportState;
use tokio::time::Instant;

use super::control::Control;
use super::endpoint::{Endpoint, StreamEvent};
use super::packet::{MAX_DATAGRAM_SIZE, PacketCodec, SessionId};
use crate::TransportEvent;
use crate::limits::RECORD_COST;
use crate::session::noise::{KeyPair, start_handshake};

/// What each endpoint calls the other.
pub(super) const PEER: PeerId = PeerId([1; 32]);
/// Of a request for a fragment, with its header.
const REQUEST_SIZE: usize = 19;

#[cfg(test)]
pub(super) fn create_peer(index: usize) -> PeerId {
    PeerId(std::array::from_fn(|byte| index.to_le_bytes()[byte % 2]))
}

#[cfg(test)]
pub(super) fn get_index(peer: PeerId) -> usize {
    usize::from(u16::from_le_bytes([peer.0[0], peer.0[1]]))
}

/// Returns both sides of a new session.
pub(super) fn run_handshake() -> [Arc<StatelessTransportState>; 2] {
    let mut states = [true, false].map(|is_initiator| {
        let key_pair = KeyPair::new(&X25519SecretKey::from_bytes([u8::from(is_initiator); 32]));
        start_handshake(&key_pair, &[], is_initiator).unwrap()
    });
    for sender in [0, 1, 0] {
        let mut message = [0; 128];
        let size = states[sender].write_message(&[], &mut message).unwrap();
        states[1 - sender].read_message(&message[..size], &mut []).unwrap();
    }
    states.map(|state| Arc::new(state.into_stateless_transport_mode().unwrap()))
}

pub(super) fn open_session(
    endpoint: &mut Endpoint,
    now: Instant,
    session_id: SessionId,
    cipher: Arc<StatelessTransportState>,
) {
    let address = ([127, 0, 0, 1], 1).into();
    endpoint.handle_stream_event(now, PEER, StreamEvent::Opened { session_id, cipher, address });
}

/// Gives an endpoint `input` as a datagram, as the plaintext of an authentic one, and as a message on the stream.
///
/// # Panics
/// If the endpoint accepts a forgery or a replay, delivers more than it received, or amplifies the traffic.
pub fn check_datagram(input: &[u8]) {
    static CIPHERS: LazyLock<[Arc<StatelessTransportState>; 2]> = LazyLock::new(run_handshake);
    let origin = Instant::now();
    let (mut endpoint, now) = (Endpoint::new(origin), origin + Duration::from_secs(1));
    open_session(&mut endpoint, origin, 0, CIPHERS[0].clone());
    let authentic = PacketCodec::new(0, CIPHERS[1].clone()).encrypt_datagram(input);
    let mut altered = authentic.clone();
    altered[input.iter().map(|byte| usize::from(*byte)).sum::<usize>() % authentic.len()] ^= 1;
    for forgery in [input, &altered] {
        assert!(endpoint.handle_datagram(now, forgery).is_err() && endpoint.output.inputs.is_empty());
    }
    assert!(endpoint.handle_datagram(now, &authentic).is_ok() || endpoint.output.inputs.is_empty());
    assert!(endpoint.handle_datagram(now, &authentic).is_err());
    if let Some(control) = Control::decode(input) {
        endpoint.handle_stream_event(now, PEER, StreamEvent::Control(control));
    }
    let is_sample = |delivered: &mut TransportEvent| matches!(delivered, TransportEvent::RoundTrips(_));
    assert!(endpoint.output.inputs.extract_if(.., is_sample).count() <= 1);
    // Only frames are expanded or joined, or have a longer reply. Their tags are 0xe0 to 0xe4.
    let has_frame = input.iter().any(|byte| (0xe0..=0xe4).contains(byte));
    for delivered in &endpoint.output.inputs {
        let TransportEvent::Message { payload, .. } = delivered else { panic!("an input is a message") };
        let is_verbatim = input.windows(payload.len()).any(|part| part == payload);
        assert!(is_verbatim || has_frame && payload.len() <= MAX_DATAGRAM_MESSAGE_SIZE.max(input.len()));
    }
    // The answers, and the endpoint's own probe. The rate limit charges each request more than its reply.
    let replies = endpoint.poll_datagrams(now);
    let reply_size: usize = replies.iter().map(|reply| reply.bytes.len()).sum();
    assert!(replies.len() <= 2 || has_frame && reply_size <= input.len() / REQUEST_SIZE * RECORD_COST);
    assert!(replies.iter().all(|reply| reply.bytes.len() <= MAX_DATAGRAM_SIZE));
}
