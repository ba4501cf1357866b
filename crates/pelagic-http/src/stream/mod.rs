//! Server-sent events.
//!
//! A subscriber is always in one of two states, and its `next_height` moves between them (A3):
//! - *catching up*: a task on a request thread sends it stored heights at its own pace;
//! - *live*: a broadcast thread holds its bare socket, and writes each new height to it.
//!
//! A live subscriber has no task, buffer, timer or epoll registration. One whose socket is full goes
//! back to catching up, where it is disconnected once it has read nothing for `write_timeout`.

mod broadcast;
mod catch_up;
mod subscriber;

use std::io;
use std::sync::Arc;
use std::time::Instant;

pub(crate) use broadcast::Broadcaster;
use hyper::header::HeaderValue;
use socket2::SockRef;

use self::subscriber::{HEARTBEAT, Subscriber};
use crate::ApiError;
use crate::chain_view::ChainView;
use crate::headers::{NO_STORE, encode_closing_head};
use crate::limits::ConnectionPermit;
use crate::response::{ApiResponse, build_full_response};

/// Bounds the kernel memory that a subscriber holds by not reading. Linux doubles it.
const SEND_BUFFER_SIZE: usize = 32 * 1024;

/// Returns the first height of a stream: `from`, or by default the latest.
pub(crate) fn resolve_start_height(chain: &ChainView, from: Option<u64>) -> Result<u64, ApiError> {
    let history = chain.get_history()?;
    let final_height = chain.get_progress().final_height;
    let height = match from {
        Some(from) => chain.check_from_height(from).map(|()| from)?,
        None => {
            chain.check_ready().map(|()| final_height.unwrap_or(history.get_anchor().get_first_height()))?
        }
    };
    if Some(height) <= final_height && history.find_range(height).is_none() {
        return Err(ApiError::history_unavailable(height));
    }
    Ok(height)
}

/// Returns the status and headers of a stream.
pub(crate) fn build_stream_response() -> ApiResponse {
    let mut response = build_full_response(HeaderValue::from_static("text/event-stream"), NO_STORE, "");
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}

/// Turns `socket` into a stream that starts at `next_height`.
pub(crate) fn start_stream(
    broadcaster: Arc<Broadcaster>,
    socket: tokio::net::TcpStream,
    permit: ConnectionPermit,
    next_height: u64,
    readiness_deadline: Option<Instant>,
) -> io::Result<()> {
    SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_SIZE)?;
    let mut preamble = encode_closing_head(&build_stream_response());
    // Proxies and some clients deliver the headers only with the first bytes of the body.
    preamble.extend_from_slice(HEARTBEAT);
    let subscriber = Subscriber { socket: socket.into_std()?, next_height, readiness_deadline, permit };
    tokio::spawn(broadcaster.serve_subscriber(subscriber, preamble.into()));
    Ok(())
}
