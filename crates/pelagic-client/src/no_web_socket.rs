//! Replaces `web_socket.rs` without the `https` feature: the handshake needs SHA-1.

use bytes::Bytes;
use hyper::body::Incoming;

use crate::events::EVENT_MEDIA_TYPE;
use crate::{Endpoint, EndpointError};

pub(crate) enum WebSocket {}

/// Returns the body of the server-sent events at `path`.
pub(crate) async fn open_web_socket(
    endpoint: &Endpoint,
    path: &str,
) -> Result<Result<WebSocket, Incoming>, EndpointError> {
    endpoint.open_body(path, EVENT_MEDIA_TYPE).await.map(Err)
}

impl WebSocket {
    pub(crate) async fn send_text(&mut self, _text: String) -> Result<(), EndpointError> {
        match *self {}
    }

    pub(crate) async fn read_message(&mut self) -> Result<Bytes, EndpointError> {
        match *self {}
    }
}
