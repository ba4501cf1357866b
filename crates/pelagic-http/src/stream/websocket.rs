//! WebSocket through tungstenite, which here reads and writes only memory.

use std::io::{self, ErrorKind, Read, Write};

use hyper::header::{SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use hyper::http::request::Parts;
use tungstenite::handshake::derive_accept_key;
use tungstenite::protocol::frame::{CloseFrame, Frame};
use tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tungstenite::{Error, Message};

use super::framing::Closure;
use super::subscriber::ClientMessage;
use crate::ApiError;

const MAX_MESSAGE_SIZE: usize = 256;
/// A control frame has at most 125 bytes, of which the code takes 2.
const MAX_REASON_SIZE: usize = 123;
/// The Base64 of 16 bytes.
const KEY_SIZE: usize = 24;

/// Returns the response that accepts `request`, or `None` if that is no WebSocket handshake.
pub(super) fn answer_handshake(request: &Parts) -> Result<Option<Vec<u8>>, ApiError> {
    let headers = &request.headers;
    if !headers.get(UPGRADE).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"websocket")) {
        return Ok(None);
    }
    let refuse_header = |message: &str| ApiError::invalid_parameter(message.into());
    if headers.get(SEC_WEBSOCKET_VERSION).is_none_or(|version| version != "13") {
        return Err(refuse_header("Sec-WebSocket-Version must be 13"));
    }
    let key = headers.get(SEC_WEBSOCKET_KEY).filter(|key| key.len() == KEY_SIZE);
    let key = key.ok_or_else(|| refuse_header("Sec-WebSocket-Key must be the Base64 of 16 bytes"))?;
    let head = format!(
        "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-accept: {}\r\n\r\n",
        derive_accept_key(key.as_bytes())
    );
    Ok(Some(head.into()))
}

pub(super) fn write_close_frame(closure: &Closure, output: &mut Vec<u8>) {
    let reason = &closure.reason[..closure.reason.floor_char_boundary(MAX_REASON_SIZE)];
    let frame = Frame::close(Some(CloseFrame { code: closure.code.into(), reason: reason.into() }));
    frame.format(output).expect("writing to a vector succeeds");
}

/// Parses a client's frames. It holds memory only from the first byte after a text message.
#[derive(Default)]
pub(super) struct MessageReader {
    context: Option<Box<WebSocketContext>>,
}

impl MessageReader {
    /// Consumes `input` up to the end of the next message. It appends the answer to a ping or a close frame to `output`.
    pub(super) fn read_message(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<ClientMessage>, Closure> {
        if input.is_empty() {
            return Ok(None);
        }
        let context = self.context.get_or_insert_with(|| {
            let config = WebSocketConfig::default()
                .read_buffer_size(0)
                .max_frame_size(Some(MAX_MESSAGE_SIZE))
                .max_message_size(Some(MAX_MESSAGE_SIZE));
            Box::new(WebSocketContext::new(Role::Server, Some(config)))
        });
        let mut stream = MemoryStream { input, output };
        let result = context.read(&mut stream);
        // After a close frame, this reports the closure as an error.
        let _ = context.flush(&mut stream);
        match result {
            Ok(Message::Text(query)) => {
                self.context = None;
                Ok(Some(ClientMessage::Query(query.as_str().into())))
            }
            Ok(Message::Ping(_) | Message::Pong(_)) => Ok(Some(ClientMessage::Control)),
            Ok(Message::Close(_)) => Ok(Some(ClientMessage::Close)),
            Ok(Message::Binary(_) | Message::Frame(_)) => Err(Closure::new(1003, "invalid_frame")),
            Err(Error::Io(_)) => Ok(None),
            Err(Error::Capacity(_)) => Err(Closure::new(1009, "message_too_large")),
            Err(Error::Utf8(_)) => Err(Closure::new(1007, "invalid_frame")),
            Err(_) => Err(Closure::new(1002, "invalid_frame")),
        }
    }
}

struct MemoryStream<'a, 'b> {
    input: &'a mut &'b [u8],
    output: &'a mut Vec<u8>,
}

impl Read for MemoryStream<'_, '_> {
    /// Returns one byte, so that tungstenite holds none beyond the message that it returns.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        buffer[0] = *self.input.split_off_first().ok_or(ErrorKind::WouldBlock)?;
        Ok(1)
    }
}

impl Write for MemoryStream<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
