//! The WebSocket frames that a server sends to the client.

use crate::Seed;
use crate::network::TRACE;
use crate::properties::decode_bounded;

/// Runs [`pelagic_client::check_subscription`], whose heap use must be linear in `input`.
pub fn check_subscription(input: &[u8]) {
    let anchor = TRACE.anchor.as_ref().unwrap();
    decode_bounded(input, |input| pelagic_client::check_subscription(anchor, input));
}

/// `first_byte` has the FIN bit and the opcode.
fn encode_frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    match payload.len() {
        size @ ..126 => [&[first_byte, size as u8], payload].concat(),
        size => [&[first_byte, 126], &(size as u16).to_be_bytes(), payload].concat(),
    }
}

pub(crate) fn generate_seeds() -> Vec<Seed> {
    let find_certificate =
        |height| TRACE.certificates.iter().find(|(_, each)| each.body.height == height).unwrap().0;
    let (first_part, second_part) = find_certificate(2).split_at(20);
    // A beginning, a heartbeat, and three certificates, of which one is in two fragments around a ping.
    let frames = [
        encode_frame(0x82, &[129, 0, 0, 0, 0, 0, 0, 0, 9]),
        encode_frame(0x82, &[128]),
        encode_frame(0x82, find_certificate(1)),
        encode_frame(0x02, first_part),
        encode_frame(0x89, b"p"),
        encode_frame(0x80, second_part),
        encode_frame(0x82, find_certificate(3)),
    ]
    .concat();
    let endings = [vec![], encode_frame(0x88, b"\x03\xe9reason"), encode_frame(0x81, b"text")];
    endings.map(|ending| ("subscription", [&[6], &frames[..], &ending].concat())).into()
}
