//! Outgoing connections, to admitted peers on demand and to seed addresses.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::PeerId;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

use super::TransportError;
use super::connection::Direction;
use super::handshake::Session;
use super::limits::LaneLimits;
use super::peer::Peer;
use super::router::Router;

const MIN_SEED_DELAY: Duration = Duration::from_millis(250);
const MAX_SEED_DELAY: Duration = Duration::from_secs(30);
const SEED_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Dials `peer`, with backoff, for as long as [`Router::needs_connection`] holds.
pub(super) async fn dial_peer(router: Arc<Router>, peer: Arc<Peer>) {
    loop {
        let next_dial = peer.state.lock().next_dial;
        if next_dial > Instant::now() {
            sleep_until(next_dial).await;
        }
        let address = {
            let (mut state, now) = (peer.state.lock(), Instant::now());
            if state.connections.is_empty() {
                router
                    .metrics
                    .dropped_messages
                    .inc_by(state.queue.drop_expired(now, router.limits.queue_timeout));
            }
            let Some(address) = state.address.clone().filter(|_| router.needs_connection(&state)) else {
                state.is_dialing = false;
                return;
            };
            state.dial_delay =
                (state.dial_delay * 2).clamp(router.limits.min_dial_delay, router.limits.max_dial_delay);
            state.next_dial = now + state.dial_delay;
            address
        };
        match Box::pin(open_session(&router, &address, Some(peer.id))).await {
            Ok(session) => {
                router.register_session(session, Direction::Outbound);
                let mut state = peer.state.lock();
                if !router.needs_connection(&state) {
                    state.is_dialing = false;
                    return;
                }
            }
            Err(error) => {
                log_dial_failure(&router, &address, &error);
                let mut state = peer.state.lock();
                if state.connections.is_empty() {
                    state.has_network_failure = error.is_network_failure();
                    router.report_unreachable(peer.id);
                }
            }
        }
    }
}

/// Keeps a connection to whichever validator listens on `address`.
pub(super) async fn maintain_seed(router: Arc<Router>, address: String) {
    let mut delay = MIN_SEED_DELAY;
    loop {
        match Box::pin(open_session(&router, &address, None)).await {
            Ok(session) if session.peer_id == router.credentials.get_peer_id() => return,
            Ok(session) => {
                let peer_id = session.peer_id;
                router.register_session(session, Direction::Outbound);
                while router.is_connected(&peer_id) {
                    sleep(SEED_CHECK_INTERVAL).await;
                }
                delay = MIN_SEED_DELAY;
            }
            Err(error) => log_dial_failure(&router, &address, &error),
        }
        sleep(delay).await;
        delay = MAX_SEED_DELAY.min(delay * 2);
    }
}

/// Sets the options of a dialed or accepted socket.
pub(super) fn configure_socket(stream: &TcpStream, limits: &LaneLimits) -> io::Result<()> {
    // The jitter keeps the connections that a ceremony opened together from probing together.
    let jitter = f64::from(getrandom::u32().map_err(|error| io::Error::other(error.to_string()))?);
    let keepalive_time = limits.keepalive_time.mul_f64(1.0 + jitter / f64::from(u32::MAX));
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(limits.acknowledgement_timeout))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(keepalive_time))
}

/// Lets each step of a handshake acknowledge the preceding one, instead of a packet of its own doing so.
/// Accepted sockets inherit the option from their listener.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(super) fn delay_acknowledgements(socket: SockRef<'_>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_quickack(false)?;
    Ok(())
}

async fn open_session(
    router: &Router,
    address: &str,
    expected_peer_id: Option<PeerId>,
) -> Result<Session, TransportError> {
    let attempt = async {
        let stream = connect_socket(address, router.limits.max_dial_delay).await?;
        configure_socket(&stream, router.limits)?;
        router.credentials.initiate_handshake(stream, router.lane, expected_peer_id).await
    };
    timeout(router.limits.handshake_timeout, attempt).await.map_err(|_| TransportError::create_timeout())?
}

/// Starts one more attempt after each `attempt_interval` without an answer. A healed partition is thus
/// noticed within that interval, and a path with a longer round trip still connects.
async fn connect_socket(address: &str, attempt_interval: Duration) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    let mut ticks = interval(attempt_interval);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(result) = attempts.join_next() => return result?,
            _ = ticks.tick() => attempts.spawn(connect_once(address.to_owned())),
        };
    }
}

/// Connects to the first socket address of `address` that accepts.
async fn connect_once(address: String) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for socket_address in lookup_host(address).await? {
        let attempt = async {
            let socket = if socket_address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            delay_acknowledgements(SockRef::from(&socket))?;
            socket.connect(socket_address).await
        };
        result = attempt.await;
        if result.is_ok() {
            break;
        }
    }
    result
}

fn log_dial_failure(router: &Router, address: &str, error: &TransportError) {
    router.metrics.failed_dials.inc();
    if matches!(error, TransportError::Io(_)) {
        tracing::debug!(address, lane = ?router.lane, %error, "cannot connect to a peer");
    } else {
        tracing::warn!(address, lane = ?router.lane, %error, "cannot authenticate a peer");
    }
}
