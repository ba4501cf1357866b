//! Streams of certificates, as server-sent events or WebSocket messages.
//!
//! A broadcast thread owns each subscriber for its whole life. [`subscription`] decides which heights are due,
//! [`Framing`] encodes them, and the [`Connection`] encrypts them. Each height is encoded once per framing and thread.
//! A subscriber has no task or buffer of its own, unless its socket is full or it needs old heights.

mod broadcast;
mod catch_up;
mod framing;
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod recent_heights;
mod subscriber;
mod subscription;
#[cfg_attr(not(feature = "https"), path = "websocket_absent.rs")]
mod websocket;
mod worker;

use std::io;
use std::time::{Duration, Instant};

use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use socket2::SockRef;

pub(crate) use self::broadcast::{Broadcaster, StreamContext};
use self::framing::Framing;
use self::subscription::{Selection, Subscription};
use crate::ApiError;
use crate::chain_view::ChainView;
use crate::connection::Connection;
use crate::headers::{NO_STORE, encode_closing_head};
use crate::limits::ConnectionPermit;
use crate::request::parse_resume_height;
use crate::response::{ApiResponse, build_full_response};

/// Bounds the kernel memory that a subscriber holds by not reading. Linux doubles it.
const SEND_BUFFER_SIZE: usize = 32 * 1024;

/// An accepted request for a stream.
pub(crate) struct StreamRequest {
    framing: Framing,
    response_head: Vec<u8>,
    subscription: Subscription,
    /// From this time on, the stream ends if the host is unready.
    pub(crate) readiness_deadline: Option<Instant>,
}

impl StreamRequest {
    pub(crate) fn parse(
        chain: &ChainView,
        heartbeat_interval: Duration,
        request: &Parts,
        readiness_deadline: Option<Instant>,
    ) -> Result<Self, ApiError> {
        let (framing, response_head) = match websocket::answer_handshake(request)? {
            Some(response_head) => (Framing::WebSocket, response_head),
            None => (Framing::Events, encode_closing_head(&build_stream_response(String::new()))),
        };
        let query = request.uri.query().unwrap_or_default();
        let mut subscription = Subscription::parse(query, parse_resume_height(request)?, heartbeat_interval)?;
        match &mut subscription.selection {
            Selection::Gapless { from } => *from = Some(resolve_start_height(chain, *from)?),
            Selection::Newest { .. } => {
                chain.get_history().and_then(|_| chain.get_progress().check_ready())?
            }
            Selection::Standby if framing == Framing::Events => {
                return Err(ApiError::invalid_parameter("standby requires a WebSocket handshake".into()));
            }
            Selection::Standby => {}
        }
        Ok(Self { framing, response_head, subscription, readiness_deadline })
    }
}

/// Returns the first height of a gapless stream: `from`, or by default the latest.
fn resolve_start_height(chain: &ChainView, from: Option<u64>) -> Result<u64, ApiError> {
    let history = chain.get_history()?;
    let progress = chain.get_progress();
    let final_height = progress.final_height;
    let height = match from {
        Some(from) => chain.check_from_height(from).map(|()| from)?,
        None => progress
            .check_ready()
            .map(|()| final_height.unwrap_or(history.get_anchor().get_first_height()))?,
    };
    // A pruned height is fetched once the stream has started.
    let is_retained = height >= history.get_first_retained_height();
    if Some(height) <= final_height && is_retained && history.find_range(height).is_none() {
        return Err(ApiError::history_unavailable(height));
    }
    Ok(height)
}

/// Returns a stream of events that ends after `body`.
pub(crate) fn build_stream_response(body: String) -> ApiResponse {
    let mut response = build_full_response(HeaderValue::from_static("text/event-stream"), NO_STORE, body);
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}

/// Turns `connection` into the stream of `request`.
pub(crate) fn start_stream(
    broadcaster: &Broadcaster,
    connection: Connection,
    permit: ConnectionPermit,
    request: StreamRequest,
) -> io::Result<()> {
    SockRef::from(connection.get_socket()).set_send_buffer_size(SEND_BUFFER_SIZE)?;
    broadcaster.add_subscriber(connection, permit, request);
    Ok(())
}
