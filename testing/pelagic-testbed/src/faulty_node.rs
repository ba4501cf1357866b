//! A validator process with link faults, a dishonest behavior or a trace.
//!
//! It is the production node around a wrapped state machine. A partition loses messages silently, with
//! no connection event at its start or end, which is the least that the protocol may assume.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use pelagic_dishonest::{Behavior, DishonestValidator};
use pelagic_node::{NodeConfig, StateMachine, run_node_with};
use pelagic_protocol::{
    Block, BlockError, Committee, Effect, Input, MemberList, NetworkConditions, PeerId, RosterError,
    SecretStore, StartError, StatusReport, Submission, Validator,
};
use serde::{Deserialize, Serialize};

use crate::trace::Tracer;

const LINK_FAULTS_FILE: &str = "link-faults.json";
const RELOAD_INTERVAL: Duration = Duration::from_millis(50);

/// The link faults of one validator. The runner replaces their file while the validator runs.
#[derive(Default, Deserialize, Serialize)]
pub struct LinkFaults {
    /// Messages from these peers are lost.
    pub blocked_senders: BTreeSet<PeerId>,
    /// Messages to these peers are lost.
    pub blocked_recipients: BTreeSet<PeerId>,
    /// Messages to and from these peers are delayed.
    pub delays_ms: BTreeMap<PeerId, u64>,
}

impl LinkFaults {
    /// Atomically replaces the file in the validator's `directory`.
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let temporary_path = directory.join(LINK_FAULTS_FILE).with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        Ok(fs::rename(temporary_path, directory.join(LINK_FAULTS_FILE))?)
    }

    /// Returns the sample that a probe would give if these faults applied to it.
    fn adjust_round_trip(&self, (peer, round_trip): (PeerId, Duration)) -> Option<(PeerId, Duration)> {
        let delay = self.get_delay(&peer);
        let is_blocked = self.blocked_senders.contains(&peer) || self.blocked_recipients.contains(&peer);
        (!is_blocked).then_some((peer, round_trip + 2 * delay))
    }

    fn get_delay(&self, peer: &PeerId) -> Duration {
        Duration::from_millis(self.delays_ms.get(peer).copied().unwrap_or(0))
    }
}

/// Runs the validator of `config_path`. `behavior` is the JSON of a [`Behavior`].
/// With a `trace_interval`, it traces the heights that are multiples of that, and `handoff_lead` applies.
pub fn run_faulty_node(
    config_path: &Path,
    behavior: Option<&str>,
    trace_interval: Option<u64>,
    handoff_lead: Option<u64>,
) -> Result<()> {
    pelagic_devnet::process::exit_with_supervisor()?;
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let config = NodeConfig::load(config_path)?;
    let path = config_path.with_file_name(LINK_FAULTS_FILE);
    let behavior: Option<Behavior> = behavior.map(serde_json::from_str).transpose()?;
    let create_machine =
        |startup, store: Arc<dyn SecretStore>, now| -> Result<Box<dyn StateMachine>, StartError> {
            Ok(match behavior {
                Some(behavior) => Box::new(DishonestValidator::new(behavior, startup, store, now)?),
                None => Box::new(Validator::new(startup, &*store, now)?),
            })
        };
    let Some(trace_interval) = trace_interval else {
        return Ok(run_node_with(config, |startup, store, now| {
            Ok(FaultyLinks::new(create_machine(startup, store, now)?, path))
        })?);
    };
    let file = Tracer::open_file(&config_path.with_file_name(""))?;
    let mut genesis = pelagic_node::files::read_genesis_file(&config.genesis_file)?;
    genesis.schedule.handoff_lead = handoff_lead.unwrap_or(genesis.schedule.handoff_lead);
    Ok(run_node_with(config, |mut startup, store, now| {
        startup.genesis = Arc::new(genesis);
        let mut machine = create_machine(startup, store, now)?;
        if path.exists() {
            machine = Box::new(FaultyLinks::new(machine, path));
        }
        Ok(Tracer::new(machine, trace_interval, file))
    })?)
}

enum DelayedMessage {
    Received(Input),
    Sent(Effect),
}

struct FaultyLinks {
    machine: Box<dyn StateMachine>,
    faults: LinkFaults,
    path: PathBuf,
    file_contents: Vec<u8>,
    next_reload: Duration,
    /// By release time, then by arrival.
    delayed_messages: BTreeMap<(Duration, u64), DelayedMessage>,
    delayed_count: u64,
}

impl FaultyLinks {
    fn new(machine: Box<dyn StateMachine>, path: PathBuf) -> Self {
        Self {
            machine,
            faults: LinkFaults::default(),
            path,
            file_contents: Vec::new(),
            next_reload: Duration::ZERO,
            delayed_messages: BTreeMap::new(),
            delayed_count: 0,
        }
    }

    fn reload_faults(&mut self, now: Duration) {
        if now >= self.next_reload {
            self.next_reload = now + RELOAD_INTERVAL;
            let contents = fs::read(&self.path).expect("the runner wrote the link faults");
            if contents != self.file_contents {
                self.faults = serde_json::from_slice(&contents).expect("the link faults are valid");
                self.file_contents = contents;
            }
        }
    }

    fn delay_message(&mut self, release_time: Duration, message: DelayedMessage) {
        self.delayed_count += 1;
        self.delayed_messages.insert((release_time, self.delayed_count), message);
    }
}

impl StateMachine for FaultyLinks {
    fn handle_input(&mut self, now: Duration, input: Input) {
        self.reload_faults(now);
        match &input {
            Input::Message { peer, .. } if self.faults.blocked_senders.contains(peer) => {}
            Input::Message { peer, .. } if self.faults.delays_ms.contains_key(peer) => {
                self.delay_message(now + self.faults.get_delay(peer), DelayedMessage::Received(input));
            }
            Input::RoundTrips(samples) => {
                let samples = samples.iter().filter_map(|sample| self.faults.adjust_round_trip(*sample));
                self.machine.handle_input(now, Input::RoundTrips(samples.collect()));
            }
            _ => self.machine.handle_input(now, input),
        }
    }

    fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        self.reload_faults(now);
        loop {
            if let Some(entry) = self.delayed_messages.first_entry().filter(|entry| entry.key().0 <= now) {
                match entry.remove() {
                    DelayedMessage::Received(input) => self.machine.handle_input(now, input),
                    DelayedMessage::Sent(effect) => return Some(effect),
                }
                continue;
            }
            let (recipients, lane, payload) = match self.machine.poll_effect(now)? {
                Effect::Send { recipients, lane, payload } => (recipients, lane, payload),
                effect => return Some(effect),
            };
            let mut groups = BTreeMap::<Duration, Vec<PeerId>>::new();
            for peer in recipients.into_iter().filter(|peer| !self.faults.blocked_recipients.contains(peer)) {
                groups.entry(self.faults.get_delay(&peer)).or_default().push(peer);
            }
            for (delay, recipients) in groups {
                let effect = Effect::Send { recipients, lane, payload: Arc::clone(&payload) };
                self.delay_message(now + delay, DelayedMessage::Sent(effect));
            }
        }
    }

    fn get_deadline(&self) -> Duration {
        let next_release = self.delayed_messages.keys().next().map_or(Duration::MAX, |(time, _)| *time);
        self.machine.get_deadline().min(next_release)
    }

    fn submit_block(&mut self, now: Duration, block: Block) -> Result<Submission, BlockError> {
        self.machine.submit_block(now, block)
    }

    fn list_blocks(&self) -> Vec<Block> {
        self.machine.list_blocks()
    }

    fn submit_roster(
        &mut self,
        now: Duration,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<(), RosterError> {
        self.machine.submit_roster(now, epoch, roster)
    }

    fn list_members(&mut self, now: Duration) -> MemberList {
        self.machine.list_members(now)
    }

    fn get_network_conditions(&self) -> NetworkConditions {
        self.machine.get_network_conditions()
    }

    fn get_status(&self) -> StatusReport {
        self.machine.get_status()
    }
}
