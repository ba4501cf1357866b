//! The task of one established connection: it reads, and continues the writes that found the socket full.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use pelagic_protocol::Input;
use snow::StatelessTransportState;
use tokio::time::{Instant, sleep};

use super::connection::{Closure, Connection, Direction, Reader};
use super::datagram::{Control, SessionId, StreamEvent};
use super::error::TransportError;
use super::lane::LaneContext;
use super::limits::{GUEST_MESSAGE_LIMIT, GUEST_RATE, GUEST_READ_SIZE, RECORD_COST, TOTAL_GUEST_RATE};
use super::peer::Peer;

/// Serves `connection` until it fails or either side closes it.
pub(super) async fn serve_connection(
    context: &LaneContext,
    peer: &Peer,
    connection: &Arc<Connection>,
    mut reader: Reader,
    (session_id, cipher): (SessionId, Arc<StatelessTransportState>),
) -> Result<(), TransportError> {
    let share_session = async {
        if let Some(events) = &context.stream_events
            && let Some(address) = find_datagram_address(context, peer, connection).await
        {
            let _ = events.send((peer.id, StreamEvent::Opened { session_id, cipher, address }));
        }
        std::future::pending().await
    };
    let result = tokio::select! {
        biased;
        result = resume_writes(context, peer, connection) => result.map_err(TransportError::from),
        result = share_session => result,
        result = read_messages(context, peer, connection.direction, &mut reader) => result,
        result = abort_on_stall(context, peer, connection), if !context.limits.is_thin_stream => result,
    };
    if let Some(events) = &context.stream_events {
        let _ = events.send((peer.id, StreamEvent::Closed { session_id }));
    }
    result
}

/// Returns where `peer` listens. The source of a datagram is never used, so no one can redirect the traffic.
async fn find_datagram_address(
    context: &LaneContext,
    peer: &Peer,
    connection: &Connection,
) -> Option<SocketAddr> {
    let remote = connection.get_remote_address()?;
    if connection.direction == Direction::Outbound {
        return Some(remote);
    }
    let address = peer.state.lock().address.clone()?;
    context.handshake_runtime.spawn(async move { address.resolve_nearest(remote.ip()).await }).await.ok()
}

/// Enforces `acknowledgement_timeout` where the kernel does not. The peer sees a reset, so whichever side dials next
/// uses small segments.
async fn abort_on_stall(
    context: &LaneContext,
    peer: &Peer,
    connection: &Connection,
) -> Result<(), TransportError> {
    connection.wait_for_stall(context.limits.acknowledgement_timeout).await?;
    context.report_stall(peer.id, connection.get_remote_address());
    connection.reset_on_close()?;
    Err(TransportError::create_timeout())
}

/// Continues the writes that found the socket full, and carries out [`Connection::close_socket`].
async fn resume_writes(context: &LaneContext, peer: &Peer, connection: &Arc<Connection>) -> io::Result<()> {
    loop {
        let (error, closure) = connection.poll_writer();
        if closure == Some(Closure::Immediate) {
            return Ok(());
        }
        match error.map_or_else(|| peer.flush_connection(connection, &context.metrics), Err) {
            Ok(()) if closure.is_some() => {
                connection.shut_down_writes()?;
                sleep(context.limits.handshake_timeout).await;
                return Ok(());
            }
            Ok(()) => connection.wait_for_change().await,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => tokio::select! {
                result = connection.wait_until_writable() => result?,
                () = connection.wait_for_change() => {}
            },
            Err(error) => return Err(error),
        }
    }
}

async fn read_messages(
    context: &LaneContext,
    peer: &Peer,
    direction: Direction,
    reader: &mut Reader,
) -> Result<(), TransportError> {
    let lane = context.lane;
    let _ = context.inbox.send(vec![Input::PeerConnected { peer: peer.id, lane }]).await;
    loop {
        reader.wait_until_readable().await?;
        let is_guest = direction == Direction::Inbound && peer.state.lock().address.is_none();
        let (rate, message_limit) = if is_guest {
            (GUEST_RATE, GUEST_MESSAGE_LIMIT)
        } else {
            (context.limits.rate, lane.get_message_limit())
        };
        let now = Instant::now();
        let mut delay = peer.state.lock().rate_limiter.compute_delay(now, rate);
        if is_guest {
            delay = delay.max(context.guest_rate_limiter.lock().compute_delay(now, TOTAL_GUEST_RATE));
        }
        if !delay.is_zero() {
            context.metrics.throttled_reads.inc();
            sleep(delay).await;
        }
        // T2: the permit precedes the read. Permits are granted in order, so peers take turns.
        let Ok(permit) = context.inbox.reserve().await else { return Ok(()) };
        let read_size = if is_guest { GUEST_READ_SIZE } else { context.limits.read_size };
        let mut payloads = Vec::new();
        let Some((size, record_count)) = reader.read_once(read_size, message_limit, &mut payloads).await?
        else {
            continue;
        };
        if size == 0 {
            return Ok(());
        }
        context.metrics.received_bytes.inc_by(size as u64);
        let (now, cost) = (Instant::now(), size + record_count.max(1) * RECORD_COST);
        if is_guest {
            context.guest_rate_limiter.lock().charge_cost(now, TOTAL_GUEST_RATE, cost);
        }
        {
            let mut state = peer.state.lock();
            state.last_received = now;
            state.rate_limiter.charge_cost(now, rate, cost);
        }
        if let Some(events) = &context.stream_events {
            payloads.retain(|payload| {
                Control::decode(payload)
                    .map(|control| events.send((peer.id, StreamEvent::Control(control))))
                    .is_none()
            });
        }
        if !payloads.is_empty() {
            let create_input = |payload| Input::Message { peer: peer.id, lane, payload };
            permit.send(payloads.into_iter().map(create_input).collect());
        }
    }
}
