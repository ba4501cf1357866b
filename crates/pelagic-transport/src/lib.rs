//! Best-effort, authenticated message delivery between validators. `docs/transport.md` specifies it, with the rules
//! T1 to T19 that the comments cite.
//!
//! Each [`Lane`] has its own `Router`, TCP connections and thread. The protocol thread polls the Certification lane
//! and its `Datagrams`, so a vote costs no hop between threads; that lane's handshakes run on the listener thread.
//! The Background lane does everything on a low-priority thread.

mod backoff;
mod datagram;
mod duplicates;
mod error;
mod limits;
mod message_kind;
mod metrics;
mod monitor;
mod network;
mod own_address;
mod peer_set;
mod peers;
mod queue;
mod session;
mod slowdown;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use pelagic_types::delivery::NetworkConditions;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use self::datagram::Datagrams;
#[cfg(feature = "fuzzing")]
pub use self::datagram::fixture::check_datagram;
pub use self::datagram::{FIRST_NONCE, ReplayWindow, bind_datagram_socket};
use self::duplicates::DuplicateDetector;
pub use self::duplicates::{DuplicateReport, wait_for_duplicate};
use self::limits::{RateLimiter, get_limits};
use self::message_kind::wrap_background_message;
pub use self::metrics::{TransportMetrics, register_metric};
pub use self::monitor::{PeerMonitor, PeerReport};
use self::network::Network;
pub use self::network::{BoxFuture, Tunnel, create_socket};
use self::own_address::OwnAddress;
use self::peer_set::PeerSet;
pub use self::session::announcement::AnnouncedCertificate;
pub use self::session::announcement::Announcement;
pub use self::session::announcement::Version;
pub use self::session::handshake::{ChainState, Credentials};
pub use self::session::noise::{KeyPair, create_noise_builder};
use self::slowdown::Slowdown;
use self::stream::dial_gate::DialGate;
use self::stream::lane::LaneContext;
pub use self::stream::listener::accept_connection;
use self::stream::router::Router;
pub use self::stream::socket::configure_forwarded_socket;
use self::stream::socket::prepare_socket;
use self::stream::{address, listener, seeds};

/// Bounds the payloads that wait for the Background thread.
const MAX_COMMAND_BYTES: usize = 16 << 20;

/// The most sockets of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketLimits {
    /// Concurrent connection attempts, beyond one per peer and lane.
    pub spare_dial_sockets: usize,
    /// Accepted peer connections that are not yet authenticated.
    pub pending_handshakes: usize,
    /// Unadmitted peers on the Background lane, such as joiners.
    pub non_members: usize,
    /// The streams per lane up to which an idle one stays open (T14).
    pub retained_streams: usize,
}

/// What the transport has received.
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum TransportEvent {
    /// A message from an authenticated peer.
    Message { peer: PeerId, lane: Lane, payload: Vec<u8> },
    /// A connection was established, in either direction.
    PeerConnected { peer: PeerId, lane: Lane },
    /// Round trips to admitted peers that have just ended.
    RoundTrips(Vec<(PeerId, Duration)>),
}

/// The runtimes on which the transport spawns its tasks.
pub struct Runtimes {
    /// Polls the Certification sockets.
    pub protocol: Handle,
    /// Accepts connections and runs the Certification handshakes.
    pub listener: Handle,
    /// Runs the Background lane.
    pub background: Handle,
}

/// The settings of a [`Transport`].
pub struct TransportConfig {
    /// This node's side of each handshake.
    pub credentials: Arc<Credentials>,
    /// From [`bind_datagram_socket`].
    pub datagram_socket: socket2::Socket,
    /// If set, nothing is sent or looked up except through it.
    pub tunnel: Option<Arc<dyn Tunnel>>,
    /// Bounds the descriptors.
    pub socket_limits: SocketLimits,
    /// Extends the timeouts.
    pub max_round_trip: Duration,
    /// Where to dial these peers, in place of their listed addresses.
    pub address_overrides: BTreeMap<PeerId, String>,
    /// Receives the unverified final certificates that peers with a higher wire version announce.
    pub announced_certificates: mpsc::Sender<AnnouncedCertificate>,
}

/// The batches of events that each lane has received.
pub struct Inbox {
    /// From the Certification streams.
    pub certification: mpsc::Receiver<Vec<TransportEvent>>,
    /// From the Background streams.
    pub background: mpsc::Receiver<Vec<TransportEvent>>,
}

/// The protocol thread takes no lock of the Background lane, whose holder may be descheduled for long.
enum BackgroundCommand {
    Send { recipients: Vec<PeerId>, payload: Arc<[u8]> },
    SetPeers(Vec<(PeerId, String)>),
    SetStalled(bool),
}

/// The recipients and the payload of a message.
type OutgoingMessage = (Vec<PeerId>, Arc<[u8]>);

/// The protocol thread's handle to both lanes.
pub struct Transport {
    datagrams: Datagrams,
    admitted_peers: HashSet<PeerId>,
    certification: Arc<Router>,
    background: Arc<Router>,
    background_commands: mpsc::UnboundedSender<Vec<BackgroundCommand>>,
    /// The commands that [`Self::flush_messages`] has yet to pass to the Background thread.
    unflushed_commands: Vec<BackgroundCommand>,
    /// The Certification messages that await the check of a first address, if a connection was open before it (T5).
    held_messages: Option<Vec<OutgoingMessage>>,
    command_bytes: Arc<AtomicUsize>,
    metrics: Arc<TransportMetrics>,
    monitor: Arc<PeerMonitor>,
    max_pending_handshakes: usize,
}

impl Transport {
    /// Creates both lanes, which accept no connection before [`Self::start_listening`].
    pub fn new(
        config: TransportConfig,
        runtimes: &Runtimes,
        metrics: &Arc<TransportMetrics>,
    ) -> io::Result<(Self, Inbox)> {
        let _context = runtimes.protocol.enter();
        let (event_sender, stream_events) = mpsc::unbounded_channel();
        let datagrams =
            Datagrams::new(config.datagram_socket, config.tunnel.clone(), stream_events, metrics.clone())?;
        let network = Arc::new(Network::new(config.socket_limits.spare_dial_sockets, config.tunnel));
        let own_address = Arc::new(OwnAddress::default());
        let duplicates = Arc::new(DuplicateDetector::new(
            config.credentials.clone(),
            metrics.duplicate_handshakes.clone(),
        ));
        let slowdown = Arc::new(Slowdown::new(Instant::now()));
        let create_router = |lane,
                             runtime: &Handle,
                             handshake_runtime: &Handle,
                             stream_events,
                             max_non_member_count,
                             certification| {
            let (sender, receiver) = mpsc::channel(get_limits(lane).inbox_capacity);
            let context = LaneContext {
                lane,
                created_at: Instant::now(),
                limits: get_limits(lane).extend_timeouts(config.max_round_trip),
                credentials: config.credentials.clone(),
                own_address: own_address.clone(),
                is_stalled: watch::Sender::new(false),
                stream_rate: AtomicU32::new(0),
                admitted_count: AtomicU32::new(0),
                dial_gate: DialGate::new(config.max_round_trip),
                runtime: runtime.clone(),
                handshake_runtime: handshake_runtime.clone(),
                inbox: sender,
                stream_events,
                announced_certificates: config.announced_certificates.clone(),
                connected_peers: PeerSet::new(metrics.get_lane(lane).connected_peers.clone()),
                stream_peers: PeerSet::new(metrics.get_lane(lane).stream_peers.clone()),
                datagram_peers: datagrams.get_confirmed_peers().clone(),
                retained_stream_count: config.socket_limits.retained_streams,
                slowdown: slowdown.clone(),
                seed_announcements: Mutex::default(),
                metrics: metrics.get_lane(lane).clone(),
                duplicates: duplicates.clone(),
                network: network.clone(),
                non_member_rate_limiter: Mutex::new(RateLimiter::new(Instant::now())),
                warning_rate_limiter: Mutex::new(RateLimiter::new(Instant::now())),
            };
            (Arc::new(Router::new(context, max_non_member_count, certification)), receiver)
        };
        let (certification, certification_inbox) = create_router(
            Lane::Certification,
            &runtimes.protocol,
            &runtimes.listener,
            Some(event_sender),
            0,
            None,
        );
        let (background, background_inbox) = create_router(
            Lane::Background,
            &runtimes.background,
            &runtimes.background,
            None,
            config.socket_limits.non_members,
            Some(certification.clone()),
        );

        let (background_commands, commands) = mpsc::unbounded_channel();
        let command_bytes = Arc::new(AtomicUsize::new(0));
        runtimes.background.spawn(execute_commands(background.clone(), commands, command_bytes.clone()));

        let metrics = metrics.clone();
        let transport = Self {
            monitor: Arc::new(PeerMonitor::new(
                certification.clone(),
                background.clone(),
                datagrams.get_confirmed_peers().clone(),
                datagrams.get_responsive_peers().clone(),
                config.address_overrides,
                config.max_round_trip,
            )),
            max_pending_handshakes: config.socket_limits.pending_handshakes,
            datagrams,
            admitted_peers: HashSet::default(),
            certification,
            background,
            background_commands,
            unflushed_commands: Vec::new(),
            held_messages: None,
            command_bytes,
            metrics,
        };
        Ok((transport, Inbox { certification: certification_inbox, background: background_inbox }))
    }

    /// Returns the view of the peers for other threads.
    pub fn get_monitor(&self) -> &Arc<PeerMonitor> {
        &self.monitor
    }

    /// Serves the nonblocking `listener`, or without one the tunnel, and dials `seeds`.
    pub fn start_listening(
        &self,
        listener: Option<std::net::TcpListener>,
        seeds: &[String],
    ) -> io::Result<()> {
        let _context = self.certification.context.handshake_runtime.enter();
        let has_short_timeout = match &listener {
            Some(listener) => prepare_socket(listener.into())?,
            None => prepare_socket((&tokio::net::TcpSocket::new_v4()?).into())?,
        };
        self.metrics.has_short_retransmission_timeout.set(has_short_timeout.into());
        if !has_short_timeout {
            tracing::warn!(
                "the kernel lacks TCP_RTO_MIN_US, so each lost packet costs up to 150 ms more; use Linux 6.15 or later"
            );
        }
        let listener = listener.map(tokio::net::TcpListener::from_std).transpose()?;
        if let Some(tunnel) = self.certification.context.network.tunnel.clone() {
            let router = self.certification.clone();
            tokio::spawn(async move {
                loop {
                    tunnel.wait_for_failure().await;
                    router.renew_sessions();
                }
            });
        }
        tokio::spawn(listener::accept_connections(
            listener,
            self.certification.clone(),
            self.background.clone(),
            self.max_pending_handshakes,
        ));
        for seed in seeds {
            self.background
                .context
                .handshake_runtime
                .spawn(seeds::maintain_seed(self.background.clone(), address::Address::new(seed)));
        }
        Ok(())
    }

    /// Makes each connection end with one packet instead of four, and without `TIME_WAIT`. Unsent data is then lost.
    pub fn reset_connections_on_close(&self) {
        for router in [&self.certification, &self.background] {
            router.access_table(|table| {
                let connections = table.iterate_peers().filter_map(|(_, peer)| peer.get_connection());
                connections.for_each(|connection| _ = connection.reset_on_close());
            });
        }
    }

    /// Sets the address under which this validator is listed (T5).
    pub fn set_own_address(&mut self, address: String) {
        let is_connected = !self.monitor.list_connected_peers().is_empty();
        if is_connected && self.monitor.get_own_address().get_address().is_none() {
            self.held_messages = Some(Vec::new());
        }
        self.monitor.get_own_address().set_address(address);
    }

    /// Replaces the admitted peers.
    pub fn set_peers(&mut self, mut peers: Vec<(PeerId, String)>) {
        self.monitor.override_addresses(&mut peers);
        self.admitted_peers = peers.iter().map(|(id, _)| *id).collect();
        self.datagrams.set_admitted_count(peers.len());
        self.certification.set_peers(&peers);
        self.unflushed_commands.push(BackgroundCommand::SetPeers(peers));
    }

    /// Sets the conditions under which later messages are sent.
    pub fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.datagrams.set_conditions(conditions);
        let NetworkConditions { is_stalled, stream_rate, .. } = conditions;
        self.background.context.stream_rate.store(stream_rate.unwrap_or(0), Ordering::Relaxed);
        let stall = &self.certification.context.is_stalled;
        if stall.send_if_modified(|value| std::mem::replace(value, is_stalled) != is_stalled) {
            self.unflushed_commands.push(BackgroundCommand::SetStalled(is_stalled));
        }
    }

    /// Queues `payload` until [`Self::flush_messages`].
    pub fn send_message(&mut self, recipients: Vec<PeerId>, lane: Lane, payload: Arc<[u8]>) {
        let size = payload.len();
        if size == 0 || size > lane.get_message_limit() {
            tracing::error!(
                size,
                ?lane,
                "dropped an outgoing message whose size is outside the lane's limit"
            );
            return;
        }
        match lane {
            Lane::Certification => match &mut self.held_messages {
                Some(messages) => messages.push((recipients, payload)),
                None => self.datagrams.send_message(recipients, payload),
            },
            Lane::Background => self.send_background_message(recipients, payload),
        }
    }

    fn send_background_message(&mut self, mut recipients: Vec<PeerId>, payload: Arc<[u8]>) {
        self.datagrams.record_background_traffic(recipients.len());
        // T18. Only the Background thread waits for the check of T5.
        if let Some(wrapped) = wrap_background_message(&payload)
            && !self.monitor.get_own_address().awaits_check()
        {
            let admitted = recipients.extract_if(.., |peer| self.admitted_peers.contains(peer)).collect();
            self.datagrams.send_message(admitted, wrapped.into());
        }
        if self.command_bytes.load(Ordering::Relaxed) > MAX_COMMAND_BYTES {
            self.metrics.get_lane(Lane::Background).dropped_messages.inc_by(recipients.len() as u64);
        } else if !recipients.is_empty() {
            self.command_bytes.fetch_add(payload.len(), Ordering::Relaxed);
            self.unflushed_commands.push(BackgroundCommand::Send { recipients, payload });
        }
    }

    /// Waits until [`Self::receive_datagrams`] has work. It is cancellation-safe.
    pub async fn wait_for_datagrams(&mut self) {
        self.datagrams.wait_for_input().await;
    }

    /// Returns the messages that have arrived in datagrams, and the round trips that have ended.
    pub fn receive_datagrams(&mut self) -> Vec<TransportEvent> {
        self.datagrams.receive_inputs()
    }

    /// Returns when [`Self::flush_messages`] must be called at the latest.
    pub fn get_deadline(&self) -> Instant {
        self.datagrams.get_deadline()
    }

    /// Sends the queued messages: the datagrams that are due with one system call, and each stream's with another.
    pub fn flush_messages(&mut self) {
        let released = self.held_messages.take_if(|_| !self.monitor.get_own_address().awaits_check());
        for (recipients, payload) in released.into_iter().flatten() {
            self.datagrams.send_message(recipients, payload);
        }
        self.certification.send_messages(self.datagrams.flush_messages());
        if !self.unflushed_commands.is_empty() {
            let _ = self.background_commands.send(std::mem::take(&mut self.unflushed_commands));
        }
    }
}

async fn execute_commands(
    router: Arc<Router>,
    mut commands: mpsc::UnboundedReceiver<Vec<BackgroundCommand>>,
    command_bytes: Arc<AtomicUsize>,
) {
    while let Some(batch) = commands.recv().await {
        // T5: a member that the genesis file does not list learns its address over connections that are already open.
        router.context.own_address.wait_until_checked().await;
        let mut messages = Vec::new();
        for command in batch {
            match command {
                BackgroundCommand::SetPeers(peers) => {
                    router.send_messages(std::mem::take(&mut messages));
                    router.set_peers(&peers);
                }
                BackgroundCommand::SetStalled(is_stalled) => {
                    router.context.is_stalled.send_replace(is_stalled);
                }
                BackgroundCommand::Send { recipients, payload } => {
                    command_bytes.fetch_sub(payload.len(), Ordering::Relaxed);
                    messages.push((recipients, payload));
                }
            }
        }
        router.send_messages(messages);
    }
}
