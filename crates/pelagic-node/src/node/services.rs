//! Starts the transport, the HTTP server and the tasks around the driver.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use pelagic_http::{Server, ServerConfig};
use pelagic_progress::SignedClientUrl;
use pelagic_sentry::Sentries;
use pelagic_storage::first_start::FirstStart;
use pelagic_transport::{
    AnnouncedCertificate, Credentials, Inbox, KeyPair, PeerMonitor, Runtimes, SocketLimits, Transport,
    TransportConfig, Version,
};
use tokio::signal::unix::Signal;
use tokio::sync::{mpsc, watch};

use super::local_state::LocalState;
use crate::api::chain_clock::ChainClock;
use crate::api::client::ClientApiHost;
use crate::api::rosters::Rosters;
use crate::descriptors::ConnectionLimits;
use crate::diagnostics::{ChainFeed, HealthMonitor, MemberProber};
use crate::runtime::challenges::Challenges;
use crate::runtime::commands::DriverHandle;
use crate::runtime::history_sources::copy_from_sources;
use crate::runtime::peer_checks::{check_announcements, check_roster_addresses};
use crate::runtime::relays::poll_relay;
use crate::runtime::threads::{Priority, RuntimeThread};
use crate::runtime::upgrade::{MembershipProver, Upgrade, UpgradeProblems, Upgrader};
use crate::telemetry::heights::HeightLog;
use crate::telemetry::metrics::Metrics;
use crate::{NodeConfig, NodeError, create_random_generator};

/// How many certificates from handshakes may await verification.
const ANNOUNCED_CERTIFICATE_CAPACITY: usize = 256;

/// What the services share.
pub(super) struct Services<'a> {
    config: &'a NodeConfig,
    local: &'a LocalState,
    runtimes: Runtimes,
    driver: DriverHandle,
    credentials: Arc<Credentials>,
    sentries: Option<Arc<Sentries>>,
    pub(super) metrics: Arc<Metrics>,
    pub(super) heights: Arc<HeightLog>,
    pub(super) chain_clock: Arc<ChainClock>,
    pub(super) feed: Arc<ChainFeed>,
    pub(super) challenges: Arc<Challenges>,
    /// The last published height.
    pub(super) final_height: watch::Sender<Option<u64>>,
}

impl<'a> Services<'a> {
    pub(super) fn new(
        config: &'a NodeConfig,
        local: &'a LocalState,
        runtimes: Runtimes,
        driver: DriverHandle,
        upgrade_height: Option<u64>,
    ) -> Self {
        let client_url = config.find_client_url().map(|url| {
            SignedClientUrl::sign(
                &local.genesis.chain_id,
                url,
                local.owner.transport_key.0,
                &local.keys.vote_key,
            )
        });
        let credentials = Arc::new(Credentials {
            client_url: client_url.map(|signed| (signed.url, signed.signature.0)),
            key_proof: local.keys.create_key_proof(),
            key_pair: KeyPair::new(&local.keys.transport_key),
            genesis_hash: local.owner.genesis_hash.0,
            version: Version::new(config.wire_version),
            instance_id: create_random_generator().generate_u64(),
            upgrade_height: upgrade_height.into(),
            chain: Arc::new(MembershipProver::new(local.directory.clone(), local.owner.transport_key)),
        });
        let stored_height = local.directory.get_history().and_then(|history| history.get_highest_height());
        Self {
            config,
            local,
            runtimes,
            challenges: Arc::new(Challenges::new(driver.clone())),
            driver,
            credentials,
            sentries: None,
            metrics: Arc::new(Metrics::new(config.wire_version)),
            heights: Arc::default(),
            chain_clock: Arc::new(ChainClock::new(local.genesis.schedule.round_interval)),
            feed: Arc::new(ChainFeed::new()),
            final_height: watch::Sender::new(stored_height),
        }
    }

    /// Connects to the sentries, if any, and returns the thread that serves them. It must precede the transport.
    pub(super) fn connect_sentries(
        &mut self,
        datagram_socket: &socket2::Socket,
    ) -> io::Result<Option<RuntimeThread>> {
        let addresses = self.config.parse_sentries().map_err(io::Error::other)?;
        if addresses.is_empty() {
            return Ok(None);
        }
        // A burst of handshakes on the listener thread must not delay the heartbeats.
        let thread = RuntimeThread::spawn("sentries", Priority::Normal)?;
        self.sentries = Some(Sentries::start_sessions(
            &addresses,
            (self.credentials.key_pair.clone(), self.credentials.instance_id),
            datagram_socket.try_clone()?.into(),
            &thread.handle,
            self.metrics.lost_sentries.clone(),
        ));
        Ok(Some(thread))
    }

    /// Also returns the certificates that peers announce in handshakes.
    pub(super) fn create_transport(
        &self,
        datagram_socket: socket2::Socket,
        socket_limits: SocketLimits,
    ) -> io::Result<(Transport, Inbox, mpsc::Receiver<AnnouncedCertificate>)> {
        let (announced_certificates, receiver) = mpsc::channel(ANNOUNCED_CERTIFICATE_CAPACITY);
        let config = TransportConfig {
            credentials: self.credentials.clone(),
            datagram_socket,
            tunnel: self.sentries.clone().map(|sentries| sentries as _),
            socket_limits,
            max_round_trip: self.config.build_protocol_config().max_round_trip,
            address_overrides: self.config.peer_addresses.clone(),
            announced_certificates,
        };
        let (transport, inbox) = Transport::new(config, &self.runtimes, &self.metrics.transport)?;
        Ok((transport, inbox, receiver))
    }

    /// Returns the upgrader's problems.
    pub(super) fn spawn_upgrader(
        &self,
        monitor: &Arc<PeerMonitor>,
        (upgrade, problems): (Option<Upgrade>, UpgradeProblems),
        hangups: Signal,
        announced_certificates: mpsc::Receiver<AnnouncedCertificate>,
    ) -> watch::Receiver<UpgradeProblems> {
        let (problems, receiver) = watch::channel(problems);
        let upgrader = Upgrader {
            config: self.config.clone(),
            upgrade,
            driver: self.driver.clone(),
            hangups,
            final_height: self.final_height.subscribe(),
            announced_certificates,
            credentials: self.credentials.clone(),
            monitor: monitor.clone(),
            directory: self.local.directory.clone(),
            genesis: self.local.genesis.clone(),
            scheduled_at: *self.final_height.borrow(),
            problems,
        };
        self.runtimes.listener.spawn(upgrader.run());
        receiver
    }

    /// Starts the diagnostics, and serves the client API on `listener`.
    pub(super) fn start_client_api(
        &self,
        listener: TcpListener,
        limits: &ConnectionLimits,
        monitor: &Arc<PeerMonitor>,
        upgrade_problems: watch::Receiver<UpgradeProblems>,
    ) -> io::Result<Arc<Server>> {
        let Self { config, local, driver, .. } = self;
        let health_monitor = Arc::new(HealthMonitor::new(
            driver.clone(),
            monitor.clone(),
            self.feed.clone(),
            upgrade_problems,
            self.sentries.clone(),
            &local.genesis,
            config,
        ));
        let prober = Arc::new(MemberProber::new(driver.clone(), monitor.clone(), self.credentials.clone()));
        self.runtimes.listener.spawn(health_monitor.clone().watch_problems(prober.clone()));
        let host = ClientApiHost {
            driver: driver.clone(),
            directory: local.directory.clone(),
            directory_id: local.directory_id.clone(),
            first_start_path: FirstStart::locate_file(&config.identity_file),
            metrics: self.metrics.clone(),
            heights: self.heights.clone(),
            genesis: local.genesis.clone(),
            chain_clock: self.chain_clock.clone(),
            health_monitor,
            prober,
            challenges: self.challenges.clone(),
            monitor: monitor.clone(),
            credentials: self.credentials.clone(),
            read_lock: Default::default(),
        };
        let server_config = ServerConfig {
            max_connections: limits.client_connections,
            max_excess_connections: limits.excess_client_connections,
            ..self.config.build_server_config()
        };
        let server = Arc::new(Server::start(listener, server_config, Arc::new(host))?);
        if let Some(history) = local.directory.get_history() {
            server.attach_history(history.clone());
        }
        Ok(server)
    }

    /// Starts the checks of the peers, the resubmission of stored rosters and the polls of relays.
    pub(super) fn spawn_background_tasks(
        &self,
        monitor: &Arc<PeerMonitor>,
    ) -> Result<Arc<Rosters>, NodeError> {
        let (Self { local, driver, metrics, .. }, background) = (self, &self.runtimes.background);
        let rosters = Arc::new(Rosters::new(
            driver.clone(),
            local.directory.clone(),
            background.clone(),
            &local.genesis,
            self.config.get_committee_size_range(),
        ));
        background.spawn(check_announcements(self.credentials.clone(), monitor.clone(), metrics.clone()));
        background.spawn(check_roster_addresses(
            local.genesis.committee.clone(),
            rosters.subscribe(),
            monitor.clone(),
            metrics.clone(),
        ));
        rosters.start_resubmission()?;
        for relay in self.config.parse_relays().map_err(NodeError::Config)? {
            background.spawn(poll_relay(relay, driver.clone()));
        }
        let sources = self.config.parse_history_sources().map_err(NodeError::Config)?;
        if !sources.is_empty() {
            background.spawn(copy_from_sources(sources, self.local.directory.clone(), driver.clone()));
        }
        Ok(rosters)
    }
}
