//! Forwards datagrams. Each that arrives causes at most one that is no larger, and only the validator chooses a destination.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pelagic_rate_limit::{Rate, RateLimiter};
use tokio::net::UdpSocket;
use tokio::time::Instant;

use super::State;
use super::metrics::DirectionMetrics;
use crate::datagram::{MAX_DATAGRAM_SIZE, MAX_PAYLOAD_SIZE, read_session_id};

/// Below the rate at which the validator's socket counts as flooded, so that the datagrams of its other sentries still work.
const INBOUND_RATE: Rate = Rate { cost_per_second: 40_000, burst: Duration::from_millis(100) };

/// Passes the peers' datagrams to the validator, which authenticates them.
pub(super) async fn forward_inbound(state: Arc<State>) {
    let (mut buffer, mut limiter) = ([0; MAX_PAYLOAD_SIZE + 1], RateLimiter::new(Instant::now()));
    loop {
        let Ok(size) = state.peer_datagrams.recv(&mut buffer).await else { continue };
        let (now, metrics) = (Instant::now(), &state.metrics.inbound);
        match state.get_serving_session().and_then(|session| *session.last_datagram.lock()) {
            Some((destination, _))
                if size <= MAX_PAYLOAD_SIZE && limiter.compute_delay(now, INBOUND_RATE).is_zero() =>
            {
                limiter.charge_cost(now, INBOUND_RATE, 1);
                send_datagram(&state.validator_datagrams, &buffer[..size], destination, metrics).await;
            }
            _ => drop(metrics.dropped_datagrams.inc()),
        }
    }
}

/// Sends the payloads of the validator's authentic datagrams.
pub(super) async fn forward_outbound(state: Arc<State>) {
    let ([mut buffer, mut plaintext], metrics) = ([[0; MAX_DATAGRAM_SIZE]; 2], &state.metrics.outbound);
    loop {
        let Ok((size, source)) = state.validator_datagrams.recv_from(&mut buffer).await else { continue };
        let session_id = read_session_id(&buffer[..size]);
        let session = state.sessions.borrow().iter().find(|session| Some(session.id) == session_id).cloned();
        let decoded = session.and_then(|session| {
            let decoded = session.decoder.lock().decode_datagram(&buffer[..size], &mut plaintext)?;
            *session.last_datagram.lock() = Some((source, Instant::now()));
            Some(decoded)
        });
        match decoded {
            Some((_, [])) => {}
            Some((destination, payload)) => {
                send_datagram(&state.peer_datagrams, payload, destination, metrics).await
            }
            None => drop(metrics.dropped_datagrams.inc()),
        }
    }
}

async fn send_datagram(
    socket: &UdpSocket,
    bytes: &[u8],
    destination: SocketAddr,
    metrics: &DirectionMetrics,
) {
    match socket.send_to(bytes, destination).await {
        Ok(_) => metrics.datagrams.inc(),
        Err(_) => metrics.dropped_datagrams.inc(),
    };
}
