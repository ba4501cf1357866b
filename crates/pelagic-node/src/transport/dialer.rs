//! Opens outgoing connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::PeerId;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::address::Address;
use super::error::TransportError;
use super::handshake::{Purpose, Session};
use super::lane::LaneContext;
use super::peer::Peer;
use super::socket::{SegmentSize, configure_socket};

/// Ends an attempt before the kernel's delay between two SYN segments exceeds 2 s.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// How long a dialer waits for a process whose kernel has accepted the connection. Dialing a paused or overloaded
/// process again would only fill its backlog, while the pending handshake completes as soon as it runs.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes one attempt to connect to `peer`, at the time that its backoff allows. Returns `None` once the lane no
/// longer needs a connection to `address`.
pub(super) async fn dial_peer(
    context: &Arc<LaneContext>,
    peer: &Peer,
    address: &Arc<Address>,
    stagger: Duration,
) -> Option<Result<Session, TransportError>> {
    let dialer = Dialer { context, peer, address };
    loop {
        let has_demand = dialer.poll_demand()?;
        let dial_time = peer.state.lock().backoff.compute_dial_time(context.limits, has_demand, stagger);
        if dial_time <= Instant::now() {
            break;
        }
        let _ = tokio::time::timeout_at(dial_time, peer.state_changed.notified()).await;
    }
    context.own_address.wait_until_checked().await;
    let stream = match Box::pin(dialer.connect_socket()).await? {
        Ok(stream) => stream,
        Err(error) => return Some(Err(error.into())),
    };
    let mut handshake = Box::pin(run_handshake(context, stream, Purpose::Lane(context.lane), Some(peer.id)));
    loop {
        tokio::select! {
            biased;
            () = peer.state_changed.notified() => dialer.poll_demand()?,
            result = &mut handshake => return Some(result),
        };
    }
}

struct Dialer<'a> {
    context: &'a Arc<LaneContext>,
    peer: &'a Peer,
    address: &'a Arc<Address>,
}

impl Dialer<'_> {
    /// Drops expired messages. Returns whether the peer has demand, or `None` if dialing must stop.
    fn poll_demand(&self) -> Option<bool> {
        let (mut state, limits) = (self.peer.state.lock(), self.context.limits);
        if state.connections.is_empty() {
            let dropped_count = state.queue.drop_expired(Instant::now(), limits.queue_timeout);
            self.context.metrics.dropped_messages.inc_by(dropped_count);
        }
        Arc::ptr_eq(state.get_dial_address(limits)?, self.address).then(|| state.has_demand(limits))
    }

    /// With demand, starts one more attempt after each `attempt_interval` without an answer. A healed partition
    /// is thus noticed before the kernel's next SYN, and a path with a longer round trip still connects.
    async fn connect_socket(&self) -> Option<io::Result<TcpStream>> {
        let mut attempts = JoinSet::new();
        let mut next_attempt = Instant::now();
        let segment_size = self.peer.state.lock().select_segment_size(self.context.limits);
        loop {
            let has_demand = self.poll_demand()?;
            let attempt_limit = if has_demand { MAX_CONCURRENT_ATTEMPTS } else { 1 };
            if attempts.len() < attempt_limit && next_attempt <= Instant::now() {
                next_attempt = Instant::now() + self.context.limits.attempt_interval;
                let (context, address) = (self.context.clone(), self.address.clone());
                if let Ok(permit) =
                    context.spare_sockets.clone().try_acquire_many_owned(u32::from(!attempts.is_empty()))
                {
                    attempts.spawn(async move {
                        let _permit = permit;
                        timeout(CONNECT_TIMEOUT, address.connect_socket(&context.spare_sockets, segment_size))
                            .await?
                    });
                }
            }
            tokio::select! {
                Some(result) = attempts.join_next() => return result.ok(),
                () = self.peer.state_changed.notified() => {}
                () = sleep_until(next_attempt), if attempts.len() < attempt_limit => {}
            }
        }
    }
}

/// Connects to `address` once, and runs the handshake. Nothing is known about the path, so segments are small.
pub(super) async fn open_session(
    context: &LaneContext,
    address: &Address,
    connect_timeout: Duration,
    purpose: Purpose,
    expected_peer_id: Option<PeerId>,
) -> Result<Session, TransportError> {
    let attempt = address.connect_socket(&context.spare_sockets, SegmentSize::Conservative);
    run_handshake(
        context,
        timeout(connect_timeout, attempt).await.map_err(io::Error::from)??,
        purpose,
        expected_peer_id,
    )
    .await
}

async fn run_handshake(
    context: &LaneContext,
    stream: TcpStream,
    purpose: Purpose,
    expected_peer_id: Option<PeerId>,
) -> Result<Session, TransportError> {
    configure_socket(&stream, context.limits)?;
    let handshake = context.credentials.initiate_handshake(stream, purpose, expected_peer_id);
    timeout(RESPONSE_TIMEOUT, handshake).await.map_err(|_| TransportError::create_timeout())?
}
