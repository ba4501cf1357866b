//! Server-sent events.
//!
//! A subscriber is always in one of two states, and its `next_height` moves between them (A3):
//! - *catching up*: a task on a request thread sends it stored heights at its own pace;
//! - *live*: a broadcast thread holds its bare socket, and writes each new height to it.
//!
//! A live subscriber has no task, buffer, timer or epoll registration. One whose socket is full goes
//! back to catching up, where it is disconnected after `write_timeout`.

mod broadcast;
mod catch_up;

use std::io;
use std::sync::Arc;

pub(crate) use broadcast::Broadcaster;
use hyper::header::HeaderValue;
use socket2::SockRef;

use crate::ApiError;
use crate::certificates::check_from_height;
use crate::limits::ConnectionPermit;
use crate::response::{ApiResponse, NO_STORE, build_full_response, encode_closing_head};
use crate::state::State;

/// A comment, which clients ignore.
const HEARTBEAT: &[u8] = b":\n\n";
/// The most events in one write, which then fits an empty send buffer.
const MAX_BATCH_SIZE: u64 = 16;
/// Bounds the kernel memory that a subscriber holds by not reading. Linux doubles it.
const SEND_BUFFER_SIZE: usize = 32 * 1024;

struct Subscriber {
    /// Non-blocking.
    socket: std::net::TcpStream,
    next_height: u64,
    permit: ConnectionPermit,
}

/// Returns the first height of a stream: `from`, or by default the latest.
pub(crate) fn resolve_start_height(state: &State, from: Option<u64>) -> Result<u64, ApiError> {
    let history = state.get_history()?;
    let final_height = state.get_progress().final_height;
    let height = match from {
        Some(from) => check_from_height(state, from).map(|()| from)?,
        None => {
            state.check_ready().map(|()| final_height.unwrap_or(history.get_anchor().get_first_height()))?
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
    state: Arc<State>,
    socket: tokio::net::TcpStream,
    permit: ConnectionPermit,
    next_height: u64,
) -> io::Result<()> {
    SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_SIZE)?;
    let mut preamble = encode_closing_head(&build_stream_response());
    // Proxies and some clients deliver the headers only with the first bytes of the body.
    preamble.extend_from_slice(HEARTBEAT);
    let subscriber = Subscriber { socket: socket.into_std()?, next_height, permit };
    tokio::spawn(catch_up::catch_up_subscriber(state, subscriber, preamble.into()));
    Ok(())
}
