//! The sentry process.

mod datagrams;
mod metrics;
mod pool;
mod sessions;
mod streams;

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use clap::Args;
use parking_lot::Mutex;
use pelagic_transport::{bind_datagram_socket, create_socket};
use pelagic_types::identifiers::PeerId;
use socket2::{SockRef, Socket};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::task::JoinSet;

use self::metrics::Metrics;
use self::pool::Pool;
use self::sessions::Session;
use crate::control::Token;

const BACKLOG: u32 = 4096;
/// For listeners, the event loop, control connections and scrapes.
const RESERVED_FILE_COUNT: usize = 64;
/// The descriptors with which no limit is scaled down.
const FULL_FILE_COUNT: usize = 32_768;
/// For the first bytes of a connection, and for the validator to claim it.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that a validator waits for a connection, and still reads one that it has closed.
const PEER_TIMEOUT: Duration = Duration::from_secs(20);
const EAFNOSUPPORT: i32 = 97;

/// The options of `pelagic sentry`.
#[derive(Args, Clone)]
pub struct SentryOptions {
    /// The transport_key in the validator's public identity. The sentry serves nobody else
    #[arg(long, value_name = "HEX", env = "PELAGIC_VALIDATOR_KEY", value_parser = parse_key)]
    pub validator_key: PeerId,
    /// The address on which the validator connects, for TCP and UDP. It is an entry of the validator's `sentries`
    #[arg(long, value_name = "ADDRESS", env = "PELAGIC_VALIDATOR_LISTEN")]
    pub validator_listen: SocketAddr,
    /// The address on which other validators connect, for TCP and UDP
    #[arg(long, value_name = "ADDRESS", env = "PELAGIC_SENTRY_LISTEN", default_value = "[::]:7400")]
    pub listen: SocketAddr,
    /// The validator's entry for this sentry, if NAT or a port mapping makes it differ from --validator-listen
    #[arg(long, value_name = "ADDRESS", env = "PELAGIC_TRANSLATED_ADDRESS")]
    pub translated_address: Option<SocketAddr>,
    /// Serve /metrics, /healthz and /readyz on this address
    #[arg(long, value_name = "ADDRESS", env = "PELAGIC_METRICS_LISTEN")]
    pub metrics_listen: Option<SocketAddr>,
}

fn parse_key(text: &str) -> Result<PeerId, &'static str> {
    text.trim()
        .parse()
        .map_err(|_| "expected the 64 hex digits of transport_key in the validator's public identity")
}

/// A socket could not be bound.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {option} {address}: {cause}")]
pub struct ListenError {
    option: &'static str,
    address: SocketAddr,
    cause: io::Error,
}

/// A sentry with bound sockets.
pub struct Sentry {
    state: Arc<State>,
    validator_listener: TcpListener,
    metrics_listener: Option<TcpListener>,
}

/// What the tasks of a sentry share.
struct State {
    options: SentryOptions,
    /// It listens only while there is a session, so that peers try the next sentry at once.
    peer_listener: Socket,
    peer_datagrams: UdpSocket,
    validator_datagrams: UdpSocket,
    /// The oldest comes first. It alone gets the peers' connections and datagrams, so a duplicate finds it at the listed
    /// address (T5).
    sessions: watch::Sender<Vec<Arc<Session>>>,
    /// The peers' connections that await one of the validator.
    claims: Mutex<HashMap<Token, oneshot::Sender<TcpStream>>>,
    /// The connections on `--validator-listen` that are not yet authenticated.
    handshakes: Pool,
    /// Those on `--listen` that have sent nothing.
    silent_connections: Pool,
    unclaimed_connections: Pool,
    dials: Pool,
    /// The streams that one side has closed.
    closing_streams: Pool,
    /// Each direction has its own limit, so that nobody can keep the validator from dialing.
    inbound_streams: Semaphore,
    outbound_streams: Semaphore,
    lookups: Arc<Semaphore>,
    metrics: Metrics,
}

impl Sentry {
    /// Binds the sockets on the current runtime. The limits on connections are scaled down to fit `file_limit`.
    pub fn bind_sockets(mut options: SentryOptions, file_limit: usize) -> Result<Self, ListenError> {
        if options.listen.ip().is_unspecified()
            && create_socket(options.listen).is_err_and(|error| error.raw_os_error() == Some(EAFNOSUPPORT))
        {
            options.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let attribute_error = |option, address| move |cause| ListenError { option, address, cause };
        let (validator_listener, validator_datagrams) = bind_pair(&mut options.validator_listen)
            .and_then(|(socket, datagrams)| Ok((socket.listen(BACKLOG)?, datagrams)))
            .map_err(attribute_error("--validator-listen", options.validator_listen))?;
        let (peer_listener, peer_datagrams) = bind_pair(&mut options.listen)
            .and_then(|(socket, datagrams)| Ok((SockRef::from(&socket).try_clone()?, datagrams)))
            .map_err(attribute_error("--listen", options.listen))?;
        let metrics_listener = options.metrics_listen.map(|address| {
            let listener = bind_stream_socket(address).and_then(|socket| socket.listen(BACKLOG));
            listener.map_err(attribute_error("--metrics-listen", address))
        });
        if file_limit < FULL_FILE_COUNT {
            tracing::warn!(
                file_limit,
                "fewer connections fit; raise the limit on open files to {FULL_FILE_COUNT}"
            );
        }
        let file_count = file_limit.min(FULL_FILE_COUNT).saturating_sub(RESERVED_FILE_COUNT);
        let scale_limit = |limit: usize| (limit * file_count).div_ceil(FULL_FILE_COUNT - RESERVED_FILE_COUNT);
        let metrics = Metrics::new();
        let create_pool =
            |limit, timeout| Pool::new(scale_limit(limit), timeout, metrics.evicted_connections.clone());
        let state = State {
            options,
            peer_listener,
            peer_datagrams,
            validator_datagrams,
            sessions: watch::Sender::default(),
            claims: Mutex::default(),
            handshakes: create_pool(2048, CLAIM_TIMEOUT),
            silent_connections: create_pool(2048, CLAIM_TIMEOUT),
            unclaimed_connections: create_pool(2048, CLAIM_TIMEOUT),
            dials: create_pool(2048, PEER_TIMEOUT),
            closing_streams: create_pool(1024, PEER_TIMEOUT),
            inbound_streams: Semaphore::new(scale_limit(8192)),
            outbound_streams: Semaphore::new(scale_limit(3072)),
            lookups: Arc::new(Semaphore::new(scale_limit(256))),
            metrics,
        };
        Ok(Self {
            state: Arc::new(state),
            validator_listener,
            metrics_listener: metrics_listener.transpose()?,
        })
    }

    /// Returns the options, with the ports that were bound.
    pub fn get_options(&self) -> &SentryOptions {
        &self.state.options
    }

    /// Serves until the peers' listener fails.
    pub async fn serve_forever(self) -> ListenError {
        let Self { state, validator_listener, metrics_listener } = self;
        let SentryOptions { validator_key, listen, validator_listen, .. } = state.options;
        tracing::info!(%validator_key, %listen, %validator_listen, "the sentry started");
        let mut tasks = JoinSet::new();
        tasks.spawn(sessions::accept_validator_connections(state.clone(), validator_listener));
        tasks.spawn(datagrams::forward_inbound(state.clone()));
        tasks.spawn(datagrams::forward_outbound(state.clone()));
        if let Some(listener) = metrics_listener {
            tasks.spawn(metrics::serve_metrics(state.clone(), listener));
        }
        let Err(cause) = streams::accept_peer_connections(&state).await;
        ListenError { option: "--listen", address: listen, cause }
    }
}

impl State {
    /// Returns the session that gets the peers' connections and datagrams.
    fn get_serving_session(&self) -> Option<Arc<Session>> {
        self.sessions.borrow().first().cloned()
    }
}

/// Binds TCP and UDP to `address`. Replaces a port of 0 with one that is free for both.
fn bind_pair(address: &mut SocketAddr) -> io::Result<(TcpSocket, UdpSocket)> {
    loop {
        let datagrams = UdpSocket::from_std(bind_datagram_socket(*address)?.into())?;
        let bound_address = datagrams.local_addr()?;
        match bind_stream_socket(bound_address) {
            Err(error) if address.port() == 0 && error.kind() == io::ErrorKind::AddrInUse => {}
            result => {
                *address = bound_address;
                return Ok((result?, datagrams));
            }
        }
    }
}

fn bind_stream_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = create_socket(address)?;
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}
