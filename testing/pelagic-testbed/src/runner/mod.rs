//! Runs one host's part of a scenario.
//!
//! Each part derives rosters, blocks and fault times from the scenario and the common start time, and
//! learns the rest from the client API. Parts exchange only what the first host decides. A part
//! can be killed at any time and started again, with or without its directory.

mod clients;
mod context;
mod convergence;
mod coordination;
mod feed;
pub mod layout;
mod member;
mod metrics;
mod observer;
pub mod provision;
mod relays;
mod status;
mod supervisor;
mod targets;
mod triggers;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context as _, Result, bail, ensure};
use pelagic_devnet::deployment::Deployment;
use pelagic_node::files::{read_json_file, read_text_file, replace_file};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use self::{
    context::{Context, Progress, RETRY_INTERVAL, build_http_client},
    layout::Layout,
    relays::Relay,
    supervisor::Supervisor,
    targets::TargetResolver,
};
use crate::{
    disk::census::Census,
    network::{self, emulator::Emulator},
    record::{Anchor, Event, Recorder, get_time_ms},
    scenario::Scenario,
    schedule::Schedule,
};

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// How many of a host's newest members must serve the whole history at the end of a run on one machine.
const FULL_HISTORY_SERVERS: usize = 16;
/// On one machine, how long erasures may continue after the members have converged. The last height can start them.
const ERASURE_TIMEOUT_MS: u64 = 10_000;
const ANCHOR_FILE: &str = "anchor.json";
const HANDOFF_COUNT_FILE: &str = "handoff-count.json";

/// What one part runs, and where.
pub struct PartOptions {
    /// The validated scenario.
    pub scenario: Scenario,
    /// The text of the hosts file.
    pub hosts: String,
    /// The lowest port of every host.
    pub base_port: u16,
    /// This part's host.
    pub address: String,
    /// Other parts run too, so this one serves them until the scenario's deadline.
    pub is_distributed: bool,
    /// When round 0 is due, in Unix milliseconds. `None` starts the chain when the genesis ceremony has ended.
    pub chain_start_ms: Option<u64>,
    /// The directory for keys, logs and data directories.
    pub directory: PathBuf,
    /// The directory for this part's record.
    pub output_directory: PathBuf,
    /// The `pelagic` binary.
    pub program: PathBuf,
}

struct Part {
    context: Arc<Context>,
    directory: PathBuf,
    program: PathBuf,
    deployment: Arc<Deployment>,
    /// `None` on a host without validators.
    supervisor: Option<Supervisor>,
    relays: Vec<Relay>,
    /// The tasks that run until the part ends.
    tasks: JoinSet<()>,
    saved_handoff_count: u32,
    emulator: Option<Emulator>,
    /// When this part started its validators.
    genesis_start_ms: u64,
    /// Where the start of the chain is saved, for a restart.
    chain_start_path: PathBuf,
}

/// Runs a part to the end of the scenario. Every process that it started has ended on return.
pub async fn run_part(options: PartOptions) -> Result<()> {
    let is_distributed = options.is_distributed;
    let mut part = Part::new(options)?;
    let context = Arc::clone(&part.context);
    let anchor = part.obtain_anchor().await?;
    let start_ms = part.obtain_chain_start().await?;
    context.recorder.record_event(Event::ChainStarted { start_ms });
    part.emulator.iter().for_each(Emulator::reset_probe);

    part.relays =
        relays::prepare_relays(&context, &part.program, &part.directory, &part.directory.join(ANCHOR_FILE))?;
    if part.supervisor.is_some() {
        let feed = feed::feed_validators(Arc::clone(&context), Arc::clone(&part.deployment), start_ms);
        part.tasks.spawn(async { feed.await.expect("the deployment's files are readable") });
        part.tasks.spawn(metrics::record_metrics(Arc::clone(&context)));
    }
    let mut final_tasks = JoinSet::new();
    for consumer in context.layout.clients.iter().filter(|consumer| consumer.address == context.address) {
        clients::spawn_clients(&context, consumer, &mut final_tasks, &mut part.tasks)?;
    }

    let last_height = context.schedule.get_last_height();
    let end_ms = context.get_release_ms(last_height).context("the scenario has no blocks")?;
    let deadline_ms = end_ms + context.scenario.expect.convergence_ms;
    part.supervise_until(|_| context.get_progress().height >= last_height || get_time_ms() > deadline_ms)
        .await?;
    part.spawn_final_checks(
        &mut final_tasks,
        if is_distributed { 1 } else { FULL_HISTORY_SERVERS },
        deadline_ms,
    );
    part.supervise_until(|part| {
        while final_tasks.try_join_next().is_some() {}
        let has_converged =
            final_tasks.is_empty() && !part.supervisor.iter().any(Supervisor::has_pending_leavers);
        // The margin lets each final check record its own failure.
        (has_converged && !is_distributed) || get_time_ms() > deadline_ms + 3_000
    })
    .await?;
    let erasure_deadline_ms = get_time_ms() + ERASURE_TIMEOUT_MS;
    part.supervise_until(|part| {
        let is_overdue = is_distributed || get_time_ms() > erasure_deadline_ms;
        is_overdue || !part.supervisor.iter().any(Supervisor::has_pending_erasures)
    })
    .await?;

    part.tasks.shutdown().await;
    final_tasks.shutdown().await;
    if let Some(emulator) = part.emulator.take() {
        context.recorder.record_event(Event::Emulation(emulator.stop()?));
    }
    if let Some(supervisor) = &mut part.supervisor {
        supervisor.stop_members(&anchor.group_public_key)?;
        if !is_distributed {
            supervisor.probe_group_secret(&part.directory.join(ANCHOR_FILE), &anchor)?;
        }
    }
    context.recorder.record_event(Event::Finished);
    Ok(())
}

/// Records a census, named `label`, of the stopped validators that a part keeps under `directory`.
pub fn record_census(
    directory: &Path,
    output_directory: &Path,
    label: &str,
    program: &Path,
) -> Result<Census> {
    let deployment = Deployment::open(directory)?;
    let mut disks = Vec::new();
    for validator in
        (0..deployment.get_plan().get_committee(u32::MAX).end).filter(|number| deployment.is_local(*number))
    {
        let data_directory = deployment.get_node_entry(validator)?.data_directory;
        disks.extend(data_directory.exists().then_some((validator as usize, data_directory)));
    }
    let census = Census::take(program, &disks);
    let first_validator = disks.first().map_or(0, |(validator, _)| *validator);
    let recorder = Recorder::create(output_directory, &format!("census-{first_validator}"))?;
    recorder.record_event(Event::Census { label: label.to_owned(), census: census.clone() });
    Ok(census)
}

impl Part {
    fn new(options: PartOptions) -> Result<Self> {
        let PartOptions {
            mut scenario,
            hosts,
            base_port,
            address,
            is_distributed: _,
            chain_start_ms,
            directory,
            output_directory,
            program,
        } = options;
        let layout = Layout::parse(&hosts, &scenario, base_port).context("invalid hosts file")?;
        let host = layout.addresses.iter().position(|listed| *listed == address);
        let host = host.with_context(|| format!("host {address} is not in the hosts file"))?;
        fs::create_dir_all(&directory)?;
        let directory = directory.canonicalize()?;
        let deployment = Arc::new(provision::provision_host(&scenario, &layout, &address, &directory)?);
        targets::resolve_groups(&mut scenario, &deployment, &layout.member_regions)?;
        // The groups decide which servers are honest, and which are fault targets.
        let layout = Layout::parse(&hosts, &scenario, base_port)?;
        let committee_roots = provision::compute_committee_roots(&scenario, &deployment)?;
        let recorder = Recorder::create(&output_directory, &format!("host-{host}"))?;
        recorder.record_event(Event::Started {
            host,
            scenario: Box::new(scenario.clone()),
            committee_roots: committee_roots.clone(),
        });
        recorder.record_event(Event::MemberRegions(layout.member_regions.clone()));
        let chain_start_path = output_directory.join(format!("chain-start-{host}.json"));
        let saved_start_ms =
            chain_start_path.exists().then(|| read_text_file(&chain_start_path)).transpose()?;
        let chain_start_ms = chain_start_ms.or(saved_start_ms.map(|text| text.parse()).transpose()?);
        network::reset_namespace()?;
        let emulator = (scenario.network.as_ref().filter(|_| layout.is_emulated))
            .map(|settings| Emulator::start(settings, layout.map_endpoints(), scenario.seed))
            .transpose()?;
        let count_path = directory.join(HANDOFF_COUNT_FILE);
        let handoff_count = if count_path.exists() { read_text_file(&count_path)?.parse()? } else { 0 };
        let has_validators = host < layout.plan.hosts.len();
        let context = Arc::new(Context {
            schedule: Schedule::new(&scenario),
            scenario,
            layout,
            address,
            committee_roots,
            recorder,
            http: build_http_client(None)?,
            chain_start_ms: chain_start_ms.map_or_else(OnceLock::new, OnceLock::from),
            progress: watch::Sender::new(Progress { handoff_count, ..Progress::default() }),
            status: watch::Sender::new(None),
        });
        let mut tasks = JoinSet::new();
        for local in [true, false] {
            tasks.spawn(observer::follow_certificates(Arc::clone(&context), local));
        }
        if has_validators {
            tasks.spawn(observer::follow_status(Arc::clone(&context)));
        }
        let resolver = TargetResolver::new(Arc::clone(&context), Arc::clone(&deployment));
        let server = coordination::serve_queries(Arc::clone(&context), Arc::clone(&resolver));
        let server_context = Arc::clone(&context);
        tasks.spawn(async move {
            if let Err(error) = server.await {
                server_context.recorder.record_event(Event::Failure(format!("{error:#}")));
            }
        });
        let supervisor = has_validators
            .then(|| Supervisor::new(Arc::clone(&context), Arc::clone(&deployment), resolver, &program))
            .transpose()?;
        let relays = Vec::new();
        Ok(Self {
            context,
            directory,
            program,
            deployment,
            supervisor,
            relays,
            tasks,
            saved_handoff_count: handoff_count,
            emulator,
            genesis_start_ms: get_time_ms(),
            chain_start_path,
        })
    }

    /// Returns the saved trust anchor, or else waits until a server has one, and saves it.
    async fn obtain_anchor(&mut self) -> Result<Anchor> {
        let context = Arc::clone(&self.context);
        let path = self.directory.join(ANCHOR_FILE);
        if !path.exists() {
            let genesis_timeout = Duration::from_millis(context.scenario.expect.genesis_ms);
            let fetch = tokio::spawn(timeout(genesis_timeout, fetch_anchor(Arc::clone(&context))));
            // A part that lost its directory must not start validators before it knows the committee.
            let is_late = context.get_due_ms(0).is_some_and(|start_ms| start_ms < get_time_ms());
            if is_late {
                let plan = &context.layout.plan;
                let members =
                    plan.get_committee(0).filter(|member| plan.get_host(*member).address == context.address);
                context.recorder.record_event(Event::DisksLost {
                    indices: members.map(|member| member as usize).collect(),
                });
                context.progress.subscribe().wait_for(|progress| progress.height > 0).await?;
            } else {
                self.supervise_until(|_| fetch.is_finished()).await?;
            }
            let Ok((server, anchor)) = fetch.await? else {
                bail!("no server published a trust anchor within {genesis_timeout:?}");
            };
            replace_file(&path, &serde_json::to_vec(&anchor)?)?;
            context.recorder.record_event(Event::Anchor { server, anchor });
        }
        if let Some(supervisor) = &mut self.supervisor {
            supervisor.anchor = Some(read_json_file(&path)?);
        }
        Ok(read_json_file(&path)?)
    }

    /// Returns when round 0 is due. Unless that is given or saved, waits for the end of the genesis, and saves it.
    async fn obtain_chain_start(&mut self) -> Result<u64> {
        let context = Arc::clone(&self.context);
        if let Some(start_ms) = context.chain_start_ms.get() {
            return Ok(*start_ms);
        }
        let faulty_indices = self.supervisor.iter().flat_map(Supervisor::list_faulty_indices).collect();
        let decision = tokio::spawn(coordination::decide_chain_start(
            Arc::clone(&context),
            self.genesis_start_ms,
            faulty_indices,
        ));
        let genesis_ms = context.scenario.expect.genesis_ms;
        let deadline_ms = self.genesis_start_ms + genesis_ms;
        self.supervise_until(|_| decision.is_finished() || get_time_ms() > deadline_ms).await?;
        ensure!(
            decision.is_finished(),
            "a member without a fault had no share after expect.genesis_ms {genesis_ms}"
        );
        let start_ms = decision.await?;
        if let Some(delay_ms) = get_time_ms().checked_sub(start_ms) {
            let message = format!("host {} learned of round 0 only {delay_ms} ms after it", context.address);
            context.recorder.record_event(Event::Failure(message));
        }
        replace_file(&self.chain_start_path, start_ms.to_string().as_bytes())?;
        Ok(*context.chain_start_ms.get_or_init(|| start_ms))
    }

    async fn supervise_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) -> Result<()> {
        while !is_done(self) {
            self.supervisor.iter_mut().try_for_each(Supervisor::apply_due_changes)?;
            let damage = self.supervisor.as_ref().and_then(Supervisor::find_relay_damage);
            self.relays.iter_mut().try_for_each(|relay| relay.supervise_process(&self.context, damage))?;
            let handoff_count = self.context.get_progress().handoff_count;
            if handoff_count != self.saved_handoff_count {
                replace_file(&self.directory.join(HANDOFF_COUNT_FILE), handoff_count.to_string().as_bytes())?;
                self.saved_handoff_count = handoff_count;
            }
            if let Some(result) = self.tasks.try_join_next() {
                result?;
            }
            sleep(TICK_INTERVAL).await;
        }
        Ok(())
    }

    /// Checks every local relay and healthy member. The newest `history_count` of them serve all history.
    fn spawn_final_checks(&self, tasks: &mut JoinSet<()>, history_count: usize, deadline_ms: u64) {
        let context = &self.context;
        let committee = context.layout.plan.get_committee(context.get_progress().handoff_count);
        let is_healthy_member = |validator| {
            let member = self.supervisor.as_ref().and_then(|supervisor| supervisor.members.get(&validator));
            committee.contains(&validator) && member.is_some_and(member::Member::is_healthy)
        };
        let servers = context.layout.servers.iter().rev().filter(|server| server.address == context.address);
        for (position, server) in
            servers.filter(|server| server.validator.is_none_or(is_healthy_member)).enumerate()
        {
            tasks.spawn(convergence::verify_server(
                Arc::clone(context),
                server.clone(),
                position < history_count,
                deadline_ms,
            ));
        }
    }
}

async fn fetch_anchor(context: Arc<Context>) -> (String, Anchor) {
    let mut generate_random = context.create_random_source("anchor");
    loop {
        let server = context.select_server(generate_random(), &[&|server| context.is_server_staying(server)]);
        if let Ok(anchor) = context.fetch_json(format!("{}/v1/info", server.url)).await {
            return (server.name.clone(), anchor);
        }
        sleep(RETRY_INTERVAL).await;
    }
}
