//! Runs one host's validators, and optionally plays the part of their chain nodes.

mod handoff;
mod nodes;
mod proxy;
mod state;

use std::fs::File;
use std::net::SocketAddr;
use std::ops::Range;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use pelagic_certificate::{CertificateBody, FinalCertificate, TrustAnchor};
use pelagic_client::Endpoint;
use pelagic_protocol::CeremonyReport;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

use self::nodes::{NodeSet, wait_for_resources};
use self::proxy::forward_connections;
use self::state::SavedState;
use crate::clock::{RoundClock, get_unix_time};
use crate::deployment::{ANCHOR_FILE, Deployment, MANIFEST_FILE};
use crate::feeder::{BlockProducer, Feeder};
use crate::files::{read_optional_json, write_json};
use crate::manifest::{MANIFEST_VERSION, Manifest, NodeEntry};
use crate::observer::follow_certificates;
use crate::status::{Status, poll_retirements, poll_statuses, wait_for_shares};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const RETIREMENT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long the first block waits for the slowest members' shares, once one member has the group key.
const GENESIS_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// How far ahead of the clock rounds are reserved; the reservation is renewed when half of it is left.
const RESERVATION_PERIOD: Duration = Duration::from_secs(10);

/// Who submits blocks and rosters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainMode {
    /// Someone else submits the blocks. The supervisor submits rosters only if the plan has churn.
    External,
    /// The chain starts once the group key exists, and skips the rounds that it was stopped for.
    Standalone,
    /// The chain produces every round from an agreed time, exactly as the other hosts do.
    Replicated {
        /// The Unix time of round 0, in milliseconds.
        genesis_time_ms: u64,
    },
}

/// Something that the supervisor did or saw.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Event {
    /// The processes have been started.
    Started { nodes: Vec<NodeEntry> },
    /// A ceremony entered a phase, or disqualified a dealer.
    CeremonyProgressed(CeremonyReport),
    /// `anchor.json` and `devnet.json` are complete. `client_url` stays valid through handoffs.
    Ready { anchor: TrustAnchor, client_url: String },
    /// A certificate was verified; the latency is known if the chain is simulated.
    Certified { certificate: FinalCertificate, latency_ms: Option<f64> },
    /// The roster of `epoch` was submitted and its local joiners were started.
    RosterSubmitted { epoch: u64, change: MemberChange },
    /// `epoch` began, with or without new shares and members.
    EpochStarted { epoch: u64, change: MemberChange, is_carry_over: bool },
    /// These leavers erased their shares and were stopped.
    Retired { validators: Vec<u32> },
    /// A process ended without being stopped by the supervisor.
    NodeExited { node: NodeEntry, status: ExitStatus },
}

/// How a committee differs from an earlier one.
#[derive(Clone, Copy, Debug)]
pub struct MemberChange {
    /// The members that it lacks.
    pub leaver_count: u32,
    /// The members that it adds.
    pub joiner_count: u32,
    /// Its size.
    pub member_count: usize,
}

impl MemberChange {
    fn new(earlier: Range<u32>, later: Range<u32>) -> Self {
        Self {
            leaver_count: later.start - earlier.start,
            joiner_count: later.end - earlier.end,
            member_count: later.len(),
        }
    }
}

/// Takes the lock that keeps two supervisors out of one directory, which must exist.
pub fn lock_directory(directory: &std::path::Path) -> Result<File> {
    let file = File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    file.try_lock()
        .with_context(|| format!("directory {} is in use by another process", directory.display()))?;
    Ok(file)
}

/// Runs the deployment until `shutdown` completes or an error occurs, then stops every process.
///
/// It makes blocking calls, so run it with `Runtime::block_on` on a multi-threaded runtime.
pub async fn run_supervisor(
    deployment: Deployment,
    chain_mode: ChainMode,
    events: UnboundedSender<Event>,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let state = SavedState::load(&deployment)?;
    let anchor = read_optional_json(&deployment.get_directory().join(ANCHOR_FILE))?;
    // A new copy of the directory on a running chain replaces a lost disk, from which any joiner may have voted (S17).
    if anchor.is_some() && !SavedState::exists(deployment.get_directory()) {
        deployment.erase_joiner_first_starts()?;
    }
    let mut supervisor = Supervisor {
        feeder: Feeder::new(state.chain.clone()),
        anchor,
        deployment,
        chain_mode,
        events,
        state,
        nodes: NodeSet::default(),
        producer: None,
        endpoints: watch::Sender::new(Vec::new()),
        last_body: None,
        last_ceremony: None,
        has_pending_joiners: false,
    };
    let result = tokio::select! {
        biased;
        () = shutdown => Ok(()),
        result = supervisor.supervise_nodes() => result,
    };
    result.and(supervisor.stop().await)
}

struct Supervisor {
    deployment: Deployment,
    chain_mode: ChainMode,
    events: UnboundedSender<Event>,
    state: SavedState,
    nodes: NodeSet,
    feeder: Feeder,
    producer: Option<BlockProducer>,
    anchor: Option<TrustAnchor>,
    endpoints: watch::Sender<Vec<Endpoint>>,
    last_body: Option<CertificateBody>,
    last_ceremony: Option<CeremonyReport>,
    has_pending_joiners: bool,
}

impl Supervisor {
    async fn supervise_nodes(&mut self) -> Result<()> {
        let validators = self.state.validators.clone();
        wait_for_resources(&self.deployment, &validators).await?;
        self.publish_endpoints()?;
        self.start_nodes(&validators)?;
        self.report_event(Event::Started { nodes: self.list_entries() });

        let (status_sender, mut statuses) = mpsc::unbounded_channel();
        let (delivery_sender, mut deliveries) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        self.spawn_status_tasks(&mut tasks, status_sender).await?;
        let mut retirement_checks = JoinSet::new();
        let [mut poll_timer, mut retirement_timer] =
            [POLL_INTERVAL, RETIREMENT_POLL_INTERVAL].map(|period| {
                let mut timer = interval(period);
                timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
                timer
            });

        let first_height = self.anchor.is_none().then_some(self.deployment.get_plan().first_height);
        let anchor = loop {
            tokio::select! {
                Some(status) = statuses.recv() => self.handle_status(status),
                _ = poll_timer.tick() => {
                    self.reap_nodes()?;
                    if let Some(anchor) = self.find_anchor()? {
                        break anchor;
                    }
                }
            }
        };
        if self.anchor.is_none() {
            let endpoints = self.endpoints.borrow().clone();
            // A member that is still without a share only counts as absent.
            let _ = timeout(GENESIS_GRACE_PERIOD, wait_for_shares(&endpoints, POLL_INTERVAL)).await;
            std::iter::from_fn(|| statuses.try_recv().ok()).for_each(|status| self.handle_status(status));
        }
        self.start_chain(&anchor)?;
        let round_interval_ms = self.deployment.get_plan().round_interval_ms;
        tasks.spawn(follow_certificates(
            anchor,
            round_interval_ms,
            first_height,
            self.endpoints.subscribe(),
            delivery_sender,
        ));

        loop {
            tokio::select! {
                Some(delivery) = deliveries.recv() => self.handle_delivery(delivery).await?,
                Some(status) = statuses.recv() => self.handle_status(status),
                Some(result) = tasks.join_next() => result??,
                Some(polls) = retirement_checks.join_next() => self.retire_nodes(polls?).await?,
                _ = retirement_timer.tick(), if retirement_checks.is_empty() => {
                    retirement_checks.spawn(poll_retirements(self.list_leavers()?));
                }
                _ = poll_timer.tick() => {
                    self.reap_nodes()?;
                    self.renew_reservation()?;
                }
            }
        }
    }

    /// Follows the status of one active member, and forwards the proxy's connections to that member.
    async fn spawn_status_tasks(
        &self,
        tasks: &mut JoinSet<Result<()>>,
        statuses: UnboundedSender<Status>,
    ) -> Result<()> {
        let endpoints = self.endpoints.subscribe();
        let (member_sender, member) = watch::channel(endpoints.borrow()[0].clone());
        if let Some(address) = self.get_proxy_address() {
            let listener = TcpListener::bind(address).await;
            let listener =
                listener.with_context(|| format!("cannot listen on {address} for the client API"))?;
            tasks.spawn(forward_connections(listener, member).map(Ok));
        }
        let mut attempt_count = 0;
        let select_endpoint = move || {
            let endpoints = endpoints.borrow();
            attempt_count += 1;
            endpoints[(attempt_count - 1) % endpoints.len()].clone()
        };
        let handle_status = move |endpoint: &Endpoint, status| {
            member_sender.send_replace(endpoint.clone());
            // The receiver is dropped only together with this task.
            let _ = statuses.send(status);
        };
        tasks.spawn(poll_statuses(STATUS_INTERVAL, select_endpoint, handle_status).map(Ok));
        Ok(())
    }

    /// Returns `None` without churn, when every validator's own address stays valid. The proxy hides its
    /// clients' addresses from the validators' rate limits, so it listens on loopback only.
    fn get_proxy_address(&self) -> Option<SocketAddr> {
        let (plan, host) = (self.deployment.get_plan(), self.deployment.get_local_host());
        plan.has_rosters().then(|| host.get_loopback_address(plan.get_supervisor_port(host)))
    }

    fn get_client_url(&self) -> Option<String> {
        let proxy_url = self.get_proxy_address().map(|address| format!("http://{address}"));
        proxy_url.or_else(|| self.endpoints.borrow().first().map(Endpoint::to_string))
    }

    async fn stop(mut self) -> Result<()> {
        let was_producing = self.producer.take().is_some();
        if was_producing {
            self.state.reserved_round = 0;
        }
        let saved = if was_producing { self.save_state() } else { Ok(()) };
        let entries = std::mem::take(&mut self.nodes).stop_nodes().await;
        saved.and(if entries.is_empty() { Ok(()) } else { self.write_manifest(entries) })
    }

    fn start_nodes(&mut self, validators: &[u32]) -> Result<()> {
        for &validator in validators {
            if let Some(anchor) = &self.anchor {
                self.deployment.install_anchor(validator, anchor)?;
            }
            let entry = self.nodes.start_node(&self.deployment, validator)?;
            if self.chain_mode != ChainMode::External || self.deployment.get_plan().has_rosters() {
                self.feeder.add_link(validator, entry);
            }
        }
        self.publish_nodes()
    }

    fn reap_nodes(&mut self) -> Result<()> {
        let exited_nodes = self.nodes.reap_exited_nodes();
        let Some((first_node, _)) = exited_nodes.first() else { return Ok(()) };
        let log_file = first_node.log_file.clone();
        self.write_manifest(self.list_entries())?;
        for (node, status) in exited_nodes {
            self.report_event(Event::NodeExited { node, status });
        }
        ensure!(!self.nodes.have_all_failed(), "every validator failed; see {}", log_file.display());
        Ok(())
    }

    /// Returns the trust anchor once every running node has it, or the grace period has ended.
    fn find_anchor(&self) -> Result<Option<TrustAnchor>> {
        if self.anchor.is_some() {
            return Ok(self.anchor.clone());
        }
        let has_anchor =
            |validator| self.deployment.get_validator_directory(validator).join(ANCHOR_FILE).exists();
        let validator = self.nodes.iterate_entries().find(|(validator, _)| has_anchor(*validator));
        validator.map_or(Ok(None), |(validator, _)| self.deployment.read_validator_anchor(validator))
    }

    fn start_chain(&mut self, anchor: &TrustAnchor) -> Result<()> {
        match self.chain_mode {
            ChainMode::External => {}
            ChainMode::Standalone => {
                let start_time = get_unix_time() + POLL_INTERVAL;
                self.state.genesis_time_ms.get_or_insert(start_time.as_millis() as u64);
            }
            ChainMode::Replicated { genesis_time_ms } => {
                let saved_time_ms = *self.state.genesis_time_ms.get_or_insert(genesis_time_ms);
                ensure!(
                    saved_time_ms == genesis_time_ms,
                    "genesis_time_ms is {genesis_time_ms}, but this chain was started with {saved_time_ms}"
                );
            }
        }
        if let Some(clock) = self.get_clock() {
            let first_round = match self.chain_mode {
                ChainMode::Standalone => clock.compute_next_round(get_unix_time()),
                _ => 0,
            };
            self.feeder.produce_rounds_below(self.state.reserved_round.min(first_round));
            self.reserve_rounds(clock)?;
            self.producer = Some(self.feeder.start_producer(clock, first_round)?);
        }
        self.write_manifest(self.list_entries())?;
        write_json(&self.deployment.get_directory().join(ANCHOR_FILE), anchor)?;
        self.anchor = Some(anchor.clone());
        let client_url = self.get_client_url().context("this host has no member")?;
        self.report_event(Event::Ready { anchor: anchor.clone(), client_url });
        Ok(())
    }

    fn get_clock(&self) -> Option<RoundClock> {
        let genesis_time_ms =
            self.state.genesis_time_ms.filter(|_| self.chain_mode != ChainMode::External)?;
        Some(RoundClock { genesis_time_ms, round_interval_ms: self.deployment.get_plan().round_interval_ms })
    }

    fn renew_reservation(&mut self) -> Result<()> {
        match self.get_clock() {
            Some(clock)
                if clock.compute_next_round(get_unix_time() + RESERVATION_PERIOD / 2)
                    > self.state.reserved_round =>
            {
                self.reserve_rounds(clock)
            }
            _ => Ok(()),
        }
    }

    fn reserve_rounds(&mut self, clock: RoundClock) -> Result<()> {
        self.state.reserved_round = clock.compute_next_round(get_unix_time() + RESERVATION_PERIOD);
        self.save_state()
    }

    fn handle_status(&mut self, status: Status) {
        let Some(ceremony) = status.ceremony else { return };
        let get_progress = |ceremony: &CeremonyReport| {
            (ceremony.kind, ceremony.phase, ceremony.disqualifications.len(), ceremony.transcript_root)
        };
        if self.last_ceremony.as_ref().map(get_progress) != Some(get_progress(&ceremony)) {
            self.last_ceremony = Some(ceremony.clone());
            self.report_event(Event::CeremonyProgressed(ceremony));
        }
    }

    fn publish_nodes(&mut self) -> Result<()> {
        self.state.validators = self.nodes.iterate_entries().map(|(validator, _)| validator).collect();
        self.save_state()?;
        self.write_manifest(self.list_entries())
    }

    fn list_entries(&self) -> Vec<NodeEntry> {
        self.nodes.iterate_entries().map(|(_, entry)| entry.clone()).collect()
    }

    fn save_state(&mut self) -> Result<()> {
        self.state.chain = self.feeder.copy_chain();
        self.state.save(self.deployment.get_directory())
    }

    fn write_manifest(&self, nodes: Vec<NodeEntry>) -> Result<()> {
        let manifest = Manifest {
            version: MANIFEST_VERSION,
            genesis_time_ms: self.get_clock().map(|clock| clock.genesis_time_ms),
            round_interval_ms: self.deployment.get_plan().round_interval_ms,
            client_url: self.get_client_url(),
            nodes,
        };
        Ok(write_json(&self.deployment.get_directory().join(MANIFEST_FILE), &manifest)?)
    }

    fn report_event(&self, event: Event) {
        // The caller may drop the receiver if it has no use for events.
        let _ = self.events.send(event);
    }
}
