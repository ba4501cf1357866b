//! The task of one established connection: it reads, and continues the writes that found the socket full.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use snow::StatelessTransportState;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};

use super::connection::{Connection, Reader};
use super::router::Router;
use super::watchdogs::Watchdogs;
use crate::TransportEvent;
use crate::datagram::{Control, StreamEvent};
use crate::error::TransportError;
use crate::limits::{NON_MEMBER_RATE, NON_MEMBER_READ_SIZE, RECORD_COST, RateLimiter, TOTAL_NON_MEMBER_RATE};
use crate::message_kind::create_message_event;
use crate::peers::{Closure, Direction, RemoteProcess};
use crate::queue::MessageQueue;

/// Serves `connection` until it fails or either side closes it. It replaces the session of `predecessor`, whose stream was
/// closed for being idle.
pub(super) async fn serve_connection(
    router: Arc<Router>,
    peer: PeerId,
    connection: Arc<Connection>,
    mut reader: Reader,
    cipher: Arc<StatelessTransportState>,
    predecessor: Option<RemoteProcess>,
) {
    let (router, context, connection) = (&router, &router.context, &connection);
    let (session_id, watchdogs) = (connection.process.session_id, Watchdogs { router, peer, connection });
    let close_predecessor = || {
        if let Some(RemoteProcess { session_id, .. }) = predecessor {
            context.send_stream_event(peer, StreamEvent::Closed { session_id });
        }
    };
    let share_session = async {
        if context.stream_events.is_some() {
            let mut cipher = Some(cipher);
            let report_address = |address: Option<SocketAddr>| match address
                .and_then(|address| Some((address, cipher.take()?)))
            {
                Some((address, cipher)) => {
                    context.send_stream_event(peer, StreamEvent::Opened { session_id, cipher, address });
                    close_predecessor();
                    if connection.direction == Direction::Inbound {
                        context.send_stream_event(peer, StreamEvent::Accepted);
                    }
                }
                None => context.send_stream_event(peer, StreamEvent::Moved { session_id, address }),
            };
            follow_datagram_address(router, peer, connection, report_address).await;
        }
        std::future::pending().await
    };
    let is_resumed = predecessor.is_some_and(|process| process.instance_id == connection.process.instance_id);
    // A sentry acknowledges data that it may never forward.
    let may_be_silent = context.lane == Lane::Background || context.network.tunnel.is_some();
    // The records that came with the handshake's last message are then read at once, and answered in the first write.
    if connection.direction == Direction::Inbound {
        yield_now().await;
    }
    let write_messages = async {
        // The protocol first reacts to the connection. Its messages share a packet with the queued ones, and T6 drops the copies.
        yield_now().await;
        resume_writes(router, peer, connection).await
    };
    let result = tokio::select! {
        biased;
        result = write_messages => result.map_err(TransportError::from),
        result = share_session => result,
        result = read_messages(router, peer, connection, &mut reader, is_resumed) => result,
        result = watchdogs.abort_on_stall() => result,
        result = watchdogs.abort_on_silence(), if may_be_silent => result,
        result = watchdogs.abort_with_route() => result,
        result = watchdogs.close_when_idle(context.lane == Lane::Certification && !is_resumed) => result,
    };
    close_predecessor();
    if connection.poll_writer().1 != Some(Closure::Idle) {
        context.send_stream_event(peer, StreamEvent::Closed { session_id });
    }
    if let Err(error) = &result {
        tracing::debug!(%peer, lane = ?context.lane, %error, "a peer connection failed");
        if !matches!(error, TransportError::Io(_)) {
            context.metrics.invalid_frames.inc();
        }
    }
    let is_ended = |other: &Arc<Connection>| Arc::ptr_eq(other, connection);
    router
        .access_table(|table| table.remove_connection(Instant::now(), peer, is_ended, result.err().as_ref()));
}

/// Passes each change of the socket address at which `peer` is listed to `report_address`, until the peer is removed.
/// The source of a datagram is never used, so no one can redirect the traffic (T7).
async fn follow_datagram_address(
    router: &Arc<Router>,
    peer: PeerId,
    connection: &Connection,
    mut report_address: impl FnMut(Option<SocketAddr>),
) {
    let Some(remote) = connection.get_remote_address(&router.context) else { return };
    let find_listed_address = || router.access_table(|table| table.find_peer(peer)?.get_address().cloned());
    while let Some(address) = find_listed_address() {
        let mut current = address.text.parse().ok();
        report_address(current);
        while find_listed_address().is_some_and(|listed| Arc::ptr_eq(&listed, &address)) {
            // Dropping the set aborts its task, which may otherwise never end.
            let (mut lookups, address) = (JoinSet::new(), address.clone());
            if address.text.parse::<SocketAddr>().is_err() {
                let network = router.context.network.clone();
                let lookup = async move { address.resolve_nearest(&network, remote.ip(), current).await };
                lookups.spawn_on(lookup, &router.context.handshake_runtime);
            }
            tokio::select! {
                Some(Ok(resolved)) = lookups.join_next() => {
                    current = Some(resolved);
                    report_address(current);
                }
                () = connection.peer_updated.notified() => {}
            }
        }
    }
}

fn handle_control(router: &Arc<Router>, peer: PeerId, connection: &Arc<Connection>, control: Control) {
    let duplicates = &router.context.duplicates;
    match (control, &router.context.stream_events) {
        (Control::Challenge { instance_id }, _) => {
            if let Some(proof) = duplicates.create_proof(instance_id) {
                router.send_control(peer, Control::Proof(proof));
            }
        }
        (Control::Proof(proof), _) => {
            duplicates.handle_proof(peer, proof);
            connection.last_proof.send_replace(Some(proof));
        }
        (Control::Idle, Some(_)) => router.suspend_connection(peer, connection),
        (_, Some(events)) => drop(events.send((peer, StreamEvent::Control(control)))),
        (Control::Probe { sent_at_us }, None) => router.send_control(peer, Control::Answer { sent_at_us }),
        _ => {}
    }
}

/// Continues the writes that found the socket full, and carries out [`Connection::close_socket`].
async fn resume_writes(router: &Arc<Router>, peer: PeerId, connection: &Arc<Connection>) -> io::Result<()> {
    loop {
        let (error, closure) = connection.poll_writer();
        if closure == Some(Closure::Immediate) {
            return Ok(());
        }
        match error.map_or_else(|| flush_connection(router, peer, connection), Err) {
            Ok(()) if closure.is_some() => {
                connection.shut_down_writes()?;
                let context = &router.context;
                sleep(context.limits.linger_timeout.max(context.compute_stall_timeout())).await;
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

/// Writes the remaining ciphertext, and the queue if `connection` is the one that carries outgoing messages.
fn flush_connection(router: &Arc<Router>, peer: PeerId, connection: &Arc<Connection>) -> io::Result<()> {
    router.access_table(|table| match table.find_peer(peer) {
        Some(peer) if peer.get_connection().is_some_and(|sender| Arc::ptr_eq(sender, connection)) => {
            connection.write_messages(&mut peer.queue, &router.context)
        }
        _ => connection.write_messages(&mut MessageQueue::default(), &router.context),
    })
}

/// A connection that `is_resumed` is reported only if the peer's first message shows that it has not kept the session (T4).
async fn read_messages(
    router: &Arc<Router>,
    peer: PeerId,
    connection: &Arc<Connection>,
    reader: &mut Reader,
    mut is_resumed: bool,
) -> Result<(), TransportError> {
    let (context, lane) = (&router.context, router.context.lane);
    // It applies once the table has removed the peer, and the connection is closing.
    let mut closing_limiter = RateLimiter::new(Instant::now());
    if !is_resumed {
        let _ = context.inbox.send(vec![TransportEvent::PeerConnected { peer, lane }]).await;
    }
    loop {
        connection.set_unread_data(false);
        reader.wait_until_readable().await?;
        connection.set_unread_data(true);
        let is_non_member = connection.direction == Direction::Inbound
            && !router.access_table(|table| table.is_admitted(peer));
        let rate = if is_non_member { NON_MEMBER_RATE } else { context.limits.rate };
        // A non-member may be a leaver, which answers any request.
        let message_limit = lane.get_message_limit();
        let now = Instant::now();
        let mut delay = router.access_table(|table| {
            table.find_peer(peer).map_or(&closing_limiter, |peer| &peer.rate_limiter).compute_delay(now, rate)
        });
        if is_non_member {
            delay =
                delay.max(context.non_member_rate_limiter.lock().compute_delay(now, TOTAL_NON_MEMBER_RATE));
        }
        if !delay.is_zero() {
            context.metrics.throttled_reads.inc();
            sleep(delay).await;
        }
        // T2: the permit precedes the read. Permits are granted in order, so peers take turns.
        let Ok(permit) = context.inbox.reserve().await else { return Ok(()) };
        let read_size = if is_non_member { NON_MEMBER_READ_SIZE } else { context.limits.read_size };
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
        if is_non_member {
            context.non_member_rate_limiter.lock().charge_cost(now, TOTAL_NON_MEMBER_RATE, cost);
        }
        router.access_table(|table| match table.find_peer(peer) {
            Some(peer) => {
                peer.last_received = now;
                peer.rate_limiter.charge_cost(now, rate, cost);
            }
            None => closing_limiter.charge_cost(now, rate, cost),
        });
        if record_count > 0 {
            connection.record_answer();
        }
        if payloads.is_empty() || !payloads.iter().all(|payload| Control::is_probing(payload)) {
            connection.record_activity();
        }
        let mut events = Vec::with_capacity(payloads.len());
        for payload in payloads {
            let control = Control::decode(&payload);
            if std::mem::take(&mut is_resumed) && control != Some(Control::Resumed) {
                events.push(TransportEvent::PeerConnected { peer, lane });
            }
            match control {
                Some(control) => handle_control(router, peer, connection, control),
                None => events.push(create_message_event(peer, lane, payload)),
            }
        }
        if events.is_empty() {
            drop(permit);
        } else {
            permit.send(events);
        }
        if lane == Lane::Background
            && size < read_size
            && let Some(delay) = reader.compute_read_delay()?
        {
            sleep(delay).await;
        }
    }
}
