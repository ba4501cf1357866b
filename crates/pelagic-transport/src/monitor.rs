//! What other threads may ask about peers: their state, and whether an address answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use pelagic_types::identifiers::PeerId;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::duplicates::DuplicateReport;
use super::error::TransportError;
use super::limits::extend_timeout;
use super::network::Network;
use super::own_address::OwnAddress;
use super::peer_set::PeerSet;
use super::peers::Direction;
use super::session::announcement::Announcement;
use super::session::handshake::{Purpose, Session};
use super::stream::address::Address;
use super::stream::dialer::{open_session, run_probe};
use super::stream::router::Router;

/// For the node's own probes, and as many for the requested ones.
const MAX_CONCURRENT_PROBES: usize = 16;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between the starts of two probes. All members probe the same roster at once.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const REDUNDANT_ATTEMPT_COUNT: u32 = 3;
const REDUNDANT_ATTEMPT_INTERVAL: Duration = Duration::from_millis(150);

/// The state of an admitted peer on the Certification lane.
pub struct PeerReport {
    /// Its transport key.
    pub id: PeerId,
    /// The address that this node dials.
    pub address: String,
    /// Whether it has a stream, or a session that has outlived one and answers probes.
    pub is_connected: bool,
    /// Whether datagrams work in both directions.
    pub uses_datagrams: bool,
    /// From the last handshake, even one that found another wire version.
    pub announcement: Option<Announcement>,
}

/// Its work runs on the listener thread, so a low-priority caller holds no lock that the protocol thread needs.
pub struct PeerMonitor {
    router: Arc<Router>,
    background: Arc<Router>,
    datagram_peers: Arc<PeerSet>,
    responsive_peers: Arc<PeerSet>,
    address_overrides: BTreeMap<PeerId, String>,
    probe_permits: Semaphore,
    requested_probe_permits: Semaphore,
    /// [`PROBE_TIMEOUT`], extended for `max_round_trip`.
    probe_timeout: Duration,
}

impl PeerMonitor {
    pub(super) fn new(
        router: Arc<Router>,
        background: Arc<Router>,
        datagram_peers: Arc<PeerSet>,
        responsive_peers: Arc<PeerSet>,
        address_overrides: BTreeMap<PeerId, String>,
        max_round_trip: Duration,
    ) -> Self {
        Self {
            router,
            background,
            datagram_peers,
            responsive_peers,
            address_overrides,
            probe_permits: Semaphore::new(MAX_CONCURRENT_PROBES),
            requested_probe_permits: Semaphore::new(MAX_CONCURRENT_PROBES),
            probe_timeout: extend_timeout(PROBE_TIMEOUT, max_round_trip),
        }
    }

    /// Replaces the addresses that the configuration overrides.
    pub(super) fn override_addresses(&self, peers: &mut [(PeerId, String)]) {
        for (id, address) in peers {
            if let Some(replacement) = self.address_overrides.get(id) {
                address.clone_from(replacement);
            }
        }
    }

    /// Returns the admitted peers, in any order. During shutdown there are none.
    pub async fn list_peers(&self) -> Vec<PeerReport> {
        let (router, datagram_peers) = (self.router.clone(), self.datagram_peers.clone());
        let responsive_peers = self.list_responsive_peers();
        let task = self.router.context.handshake_runtime.spawn(async move {
            let datagram_peers = datagram_peers.list_peers();
            router.access_table(|table| {
                let reports = table.iterate_peers().filter_map(|(id, peer)| {
                    Some(PeerReport {
                        id: *id,
                        address: peer.get_address()?.text.clone(),
                        is_connected: peer.get_connection().is_some()
                            || peer.get_suspended().is_some() && responsive_peers.contains(id),
                        uses_datagrams: datagram_peers.contains(id),
                        announcement: peer.announcement.as_deref().cloned(),
                    })
                });
                reports.collect()
            })
        });
        task.await.unwrap_or_default()
    }

    /// Returns the last announcement of each admitted peer. Unlike [`Self::list_peers`], it allocates nothing per peer.
    pub async fn list_announcements(&self) -> Vec<(PeerId, Arc<Announcement>)> {
        let router = self.router.clone();
        let task = self.router.context.handshake_runtime.spawn(async move {
            router.access_table(|table| {
                table
                    .iterate_peers()
                    .filter_map(|(id, peer)| Some((*id, peer.announcement.clone()?)))
                    .collect()
            })
        });
        task.await.unwrap_or_default()
    }

    /// Returns the last announcement of each seed that has answered.
    pub fn list_seed_announcements(&self) -> Vec<Arc<Announcement>> {
        self.background.context.seed_announcements.lock().values().cloned().map(Arc::new).collect()
    }

    /// Returns the admitted peers that have a stream on either lane, or a session that answers probes.
    pub fn list_connected_peers(&self) -> Arc<HashSet<PeerId>> {
        let mut peers = self.list_responsive_peers();
        for router in [&self.router, &self.background] {
            for peer in router.context.stream_peers.list_peers().iter() {
                if !peers.contains(peer) {
                    Arc::make_mut(&mut peers).insert(*peer);
                }
            }
        }
        peers
    }

    /// Returns the peers that have a Certification connection, and have left no probe unanswered.
    pub fn list_responsive_peers(&self) -> Arc<HashSet<PeerId>> {
        self.responsive_peers.list_peers()
    }

    /// Runs a handshake with each of `peers` but this node, on a new connection, which also exchanges announcements.
    /// Returns the peers that failed, each with the cause.
    pub async fn probe_peers(
        self: &Arc<Self>,
        mut peers: Vec<(PeerId, String)>,
    ) -> Vec<((PeerId, String), String)> {
        let context = &self.router.context;
        peers.retain(|(id, _)| *id != context.credentials.get_peer_id());
        self.override_addresses(&mut peers);
        fastrand::shuffle(&mut peers);
        let mut probes = JoinSet::new();
        for peer in peers {
            let monitor = self.clone();
            let probe = async move {
                let _permit = monitor.probe_permits.acquire().await;
                let error = monitor
                    .probe_peer(peer.0, &peer.1, Instant::now() + monitor.probe_timeout)
                    .await
                    .err()?;
                Some((peer, error.to_string()))
            };
            probes.spawn_on(probe, &context.handshake_runtime);
            sleep(PROBE_INTERVAL).await;
        }
        let mut failures = Vec::new();
        while let Some(Ok(failure)) = probes.join_next().await {
            failures.extend(failure);
        }
        failures
    }

    /// Runs a handshake with `id`, which may be this node, at `address`. Returns its announcement or the cause of a failure
    /// within `probe_timeout`, or `None` if other requests leave this one less than half of that time.
    pub async fn probe_address(
        self: &Arc<Self>,
        id: PeerId,
        address: String,
    ) -> Option<Result<Announcement, String>> {
        let (monitor, deadline) = (self.clone(), Instant::now() + self.probe_timeout);
        let probe = async move {
            let _permit =
                timeout(monitor.probe_timeout / 2, monitor.requested_probe_permits.acquire()).await.ok()?;
            Some(monitor.probe_peer(id, &address, deadline).await.map_err(|error| error.to_string()))
        };
        let mut probes = JoinSet::new();
        probes.spawn_on(probe, &self.router.context.handshake_runtime);
        probes.join_next().await?.ok()?
    }

    pub(crate) fn get_own_address(&self) -> &OwnAddress {
        &self.router.context.own_address
    }

    pub(crate) fn get_network(&self) -> &Network {
        &self.router.context.network
    }

    /// Returns where this node dials its own `listed_address`.
    pub(crate) fn create_own_address(&self, listed_address: &str) -> Arc<Address> {
        Arc::new(self.create_address(self.router.context.credentials.get_peer_id(), listed_address))
    }

    /// Returns the first result of several attempts to connect to `address`, so that a lost SYN delays it little.
    pub(crate) async fn connect_redundantly(&self, address: &Arc<Address>) -> Option<TcpStream> {
        let mut attempts = JoinSet::new();
        for index in 0..REDUNDANT_ATTEMPT_COUNT {
            let (address, network) = (address.clone(), self.router.context.network.clone());
            attempts.spawn(async move {
                sleep(REDUNDANT_ATTEMPT_INTERVAL * index).await;
                address.connect_socket(&network).await.ok()
            });
        }
        timeout(self.probe_timeout, attempts.join_next()).await.ok()??.ok()?
    }

    /// Returns the last sign of another process with this identity.
    pub fn get_duplicate_report(&self) -> Option<DuplicateReport> {
        self.router.context.duplicates.get_last_report()
    }

    /// Returns whether this process answered at its listed address when it last checked.
    pub fn is_listed_process(&self) -> bool {
        self.get_own_address().is_reachable()
    }

    /// Succeeds if this process answers on `stream` within `probe_timeout`, and fails with
    /// [`TransportError::DuplicateIdentity`] if another one with its transport key does.
    pub(crate) async fn probe_own_address(
        &self,
        address: &Address,
        stream: TcpStream,
    ) -> Result<(), TransportError> {
        let context = &self.router.context;
        let handshake = run_probe(context, address, stream, Some(context.credentials.get_peer_id()));
        self.finish_probe(handshake, Instant::now() + self.probe_timeout).await.map(drop)
    }

    fn create_address(&self, id: PeerId, listed_address: &str) -> Address {
        Address::new(self.address_overrides.get(&id).map_or(listed_address, String::as_str))
    }

    async fn probe_peer(
        &self,
        id: PeerId,
        address: &str,
        deadline: Instant,
    ) -> Result<Announcement, TransportError> {
        let address = self.create_address(id, address);
        let handshake = open_session(&self.router.context, &address, Purpose::Probe, Some(id));
        self.finish_probe(Box::pin(handshake), deadline).await
    }

    async fn finish_probe(
        &self,
        handshake: impl Future<Output = Result<Session, TransportError>>,
        deadline: Instant,
    ) -> Result<Announcement, TransportError> {
        let mut session =
            timeout_at(deadline, handshake).await.map_err(|_| TransportError::create_timeout())??;
        self.router.check_announcement(&mut session, Direction::Outbound)?;
        Ok(session.announcement)
    }
}
