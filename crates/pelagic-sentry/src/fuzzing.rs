//! The body of the fuzz target `sentry`.

use std::fmt::Debug;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_transport::{FIRST_NONCE, KeyPair};
use snow::StatelessTransportState;

use crate::control::{Hello, Request, Response, Verdict, create_state};
use crate::datagram::{DatagramDecoder, DatagramEncoder, MAX_DATAGRAM_SIZE, MAX_PAYLOAD_SIZE};

/// Passes `input` to each parser: as a handshake message, a control message, a datagram, and the plaintext of one.
///
/// # Panics
/// If a parser accepts a forged or replayed datagram, or loses information.
pub fn check_sentry_input(input: &[u8]) {
    check_round_trip::<Hello>(input);
    check_round_trip::<Verdict>(input);
    check_round_trip::<Request>(input);
    check_round_trip::<Response>(input);
    let mut buffer = [0; MAX_DATAGRAM_SIZE];
    let _ = create_state(None).unwrap().read_message(input, &mut buffer);

    let [validator, sentry] = create_ciphers();
    let mut decoder = DatagramDecoder::new(sentry);
    assert_eq!(decoder.decode_datagram(input, &mut buffer), None);
    let plaintext = &input[..input.len().min(MAX_PAYLOAD_SIZE)];
    let size = validator.write_message(FIRST_NONCE, plaintext, &mut buffer).unwrap();
    let datagram = [&[0; 4][..], &FIRST_NONCE.to_be_bytes(), &buffer[..size]].concat();
    if let Some((destination, payload)) = decoder.decode_datagram(&datagram, &mut buffer) {
        assert_eq!(DatagramEncoder::new(0, validator).encode_datagram(destination, payload), datagram);
    }
    assert_eq!(decoder.decode_datagram(&datagram, &mut buffer), None);
}

fn check_round_trip<T: BorshDeserialize + BorshSerialize + Debug>(input: &[u8]) {
    if let Ok(value) = borsh::from_slice::<T>(input) {
        assert_eq!(borsh::to_vec(&value).unwrap(), input, "{value:?}");
    }
}

/// Returns the validator's cipher and the sentry's.
fn create_ciphers() -> [Arc<StatelessTransportState>; 2] {
    let key_pair = KeyPair::new(&X25519SecretKey::from_bytes([1; 32]));
    let mut states = [Some(&key_pair), None].map(|key_pair| create_state(key_pair).unwrap());
    for sender_index in [0, 1, 0] {
        let mut message = [0; 128];
        let size = states[sender_index].write_message(&[], &mut message).unwrap();
        states[1 - sender_index].read_message(&message[..size], &mut []).unwrap();
    }
    states.map(|state| Arc::new(state.into_stateless_transport_mode().unwrap()))
}
