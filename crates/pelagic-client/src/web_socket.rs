//! A WebSocket on one of an endpoint's HTTP connections.

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hyper::body::Incoming;
use hyper::header::{
    CONNECTION, HeaderValue, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE,
};
use hyper::upgrade::Upgraded;
use hyper::{HeaderMap, StatusCode};
use hyper_util::rt::TokioIo;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use crate::events::EVENT_MEDIA_TYPE;
use crate::{Endpoint, EndpointError};

/// Ten times the largest certificate.
const MAX_MESSAGE_SIZE: usize = 4096;
const READ_BUFFER_SIZE: usize = 16 << 10;
/// Bounds the pongs for a server that sends pings and does not read. Beyond it, only the last ping is answered.
const MAX_WRITE_BUFFER_SIZE: usize = 4 << 10;
/// The statuses with which proxies refuse to upgrade a connection.
const REFUSAL_STATUSES: [u16; 7] = [400, 403, 404, 405, 426, 501, 502];

pub(crate) struct WebSocket(WebSocketStream<TokioIo<Upgraded>>);

/// Returns the WebSocket at `path`, or else the body of the server-sent events there.
pub(crate) async fn open_web_socket(
    endpoint: &Endpoint,
    path: &str,
) -> Result<Result<WebSocket, Incoming>, EndpointError> {
    let key = generate_key();
    let headers = HeaderMap::from_iter([
        (CONNECTION, HeaderValue::from_static("Upgrade")),
        (UPGRADE, HeaderValue::from_static("websocket")),
        (SEC_WEBSOCKET_VERSION, HeaderValue::from_static("13")),
        (SEC_WEBSOCKET_KEY, HeaderValue::try_from(&key).expect("Base64 is valid in a header")),
    ]);
    let response = endpoint.send_request(path, EVENT_MEDIA_TYPE, headers).await?;
    if response.status() != StatusCode::SWITCHING_PROTOCOLS {
        return match endpoint.check_response(response).await?.map_err(EndpointError::from) {
            Err(EndpointError::Status { status, code, .. })
                if code.is_empty() && REFUSAL_STATUSES.contains(&status) =>
            {
                endpoint.open_body(path, EVENT_MEDIA_TYPE).await.map(Err)
            }
            result => result.map(Err),
        };
    }
    if response
        .headers()
        .get(SEC_WEBSOCKET_ACCEPT)
        .is_none_or(|value| *value != derive_accept_key(key.as_bytes()))
    {
        return Err(EndpointError::from_malformed("Sec-WebSocket-Accept does not match the key"));
    }
    let connection =
        hyper::upgrade::on(response).await.map_err(|error| EndpointError::from_transport(&error))?;
    Ok(Ok(WebSocket::from_connection(connection).await))
}

impl WebSocket {
    pub(crate) async fn from_connection(connection: Upgraded) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_SIZE)
            .write_buffer_size(0)
            .max_write_buffer_size(MAX_WRITE_BUFFER_SIZE)
            .max_message_size(Some(MAX_MESSAGE_SIZE))
            .max_frame_size(Some(MAX_MESSAGE_SIZE));
        Self(WebSocketStream::from_raw_socket(TokioIo::new(connection), Role::Client, Some(config)).await)
    }

    pub(crate) async fn send_text(&mut self, text: String) -> Result<(), EndpointError> {
        self.0.send(Message::text(text)).await.map_err(|error| EndpointError::from_transport(&error))
    }

    /// Returns the next binary message. Cancelling it loses nothing.
    pub(crate) async fn read_message(&mut self) -> Result<Bytes, EndpointError> {
        loop {
            match self.0.next().await {
                Some(Ok(Message::Binary(bytes))) => return Ok(bytes),
                Some(Ok(Message::Text(_))) => return Err(EndpointError::from_malformed("a message is text")),
                // Its reason may quote the credentials (Q6).
                Some(Ok(Message::Close(Some(frame)))) => {
                    let message = format!("the server closed the stream with code {}", frame.code);
                    return Err(EndpointError::Connection { message });
                }
                Some(Ok(Message::Close(None))) | None => return Err(EndpointError::from_closed_stream()),
                Some(Ok(_)) => tokio::task::coop::consume_budget().await,
                Some(Err(Error::Capacity(_))) => {
                    return Err(EndpointError::TooLarge { limit: MAX_MESSAGE_SIZE });
                }
                Some(Err(error)) => return Err(EndpointError::from_transport(&error)),
            }
        }
    }
}
