//! Replaces the WebSocket module in a build without the feature `https`, since the handshake needs SHA-1.
//! Every stream then carries events.

use hyper::http::request::Parts;

use super::framing::Closure;
use super::subscriber::ClientMessage;
use crate::ApiError;

const ABSENCE: &str = "this build accepts no WebSocket handshake";

pub(super) fn answer_handshake(_: &Parts) -> Result<Option<Vec<u8>>, ApiError> {
    Ok(None)
}

pub(super) fn write_close_frame(_: &Closure, _: &mut Vec<u8>) {
    unreachable!("{ABSENCE}")
}

#[derive(Default)]
pub(super) struct MessageReader {}

impl MessageReader {
    pub(super) fn read_message(
        &mut self,
        _: &mut &[u8],
        _: &mut Vec<u8>,
    ) -> Result<Option<ClientMessage>, Closure> {
        unreachable!("{ABSENCE}")
    }
}
