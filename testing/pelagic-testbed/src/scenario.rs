//! The scenario file: committee, block feed, client traffic, groups, faults and expectations.
//!
//! Sizes may be relative to the committee and times are in rounds, so one file serves every
//! committee size and round interval.

use std::{collections::BTreeMap, fs, num::NonZeroU64, ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, bail, ensure};
use pelagic_devnet::plan::Plan;
use pelagic_dishonest::Behavior;
use pelagic_protocol::Phase;
use serde::{Deserialize, Serialize};

use crate::topology::{NetworkSettings, Topology};

/// The built-in fault target that names every member index.
pub const TARGET_ALL: &str = "all";
/// The built-in fault target that names the leader at the time of the fault.
pub const TARGET_COLLECTOR: &str = "collector";
/// The default ceremony window is 1/32 of an epoch, or minutes in production. Scenarios with longer
/// epochs than this get a devnet's window instead.
const LONG_EPOCH_LENGTH: u64 = 256;
const LONG_EPOCH_WINDOW_ROUNDS: u64 = 8;

/// One run of real processes.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// What the run demonstrates.
    pub description: String,
    /// Determines keys, block hashes and every random choice of the feed and the clients.
    pub seed: u64,
    /// The number of rounds that the chain runs for.
    pub rounds: u64,
    /// The first rounds, which the measurements leave out. The verdicts cover them.
    #[serde(default)]
    pub warm_up_rounds: u64,
    /// Traces the heights that are multiples of this. Every validator then runs in the testbed's own program.
    pub trace_every_heights: Option<NonZeroU64>,
    /// The committee and its epochs.
    #[serde(default)]
    pub committee: CommitteeSettings,
    /// The block feed.
    #[serde(default)]
    pub feed: FeedSettings,
    /// The traffic of each client host.
    #[serde(default)]
    pub clients: ClientSettings,
    /// Named sets of member indices. A joiner belongs to the groups of the index that it takes.
    #[serde(default)]
    pub groups: BTreeMap<String, Group>,
    /// The regions. A run on one machine emulates them.
    pub network: Option<NetworkSettings>,
    /// Groups that run altered protocol code.
    #[serde(default)]
    pub dishonest: Vec<DishonestGroup>,
    /// Faults, which may overlap.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Faults in a random order. `expand_episodes` moves them to `faults`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub episodes: Vec<Episode>,
    /// What the checker requires besides the promises.
    #[serde(default)]
    pub expect: Expectations,
}

/// The `[committee]` table.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct CommitteeSettings {
    /// The committee size `n`. With `sizes`, the number of member indices, of which a smaller committee omits some.
    pub validators: usize,
    /// The size of the genesis committee, and then those to which the first handoffs take it in turn.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sizes: Vec<u16>,
    /// Heights per epoch.
    pub epoch_length: u64,
    /// Overrides the heights of a handoff's lead, which no release allows, so it needs `trace_every_heights`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handoff_lead: Option<u64>,
    /// Overrides the length of a ceremony's windows.
    pub phase_window_ms: Option<u64>,
    /// The number of rosters that the chain submits, one per epoch.
    pub handoffs: usize,
    /// Members replaced by each roster.
    pub churn: Count,
}

impl Default for CommitteeSettings {
    fn default() -> Self {
        Self {
            validators: 400,
            sizes: Vec::new(),
            epoch_length: 43_200,
            handoff_lead: None,
            phase_window_ms: None,
            handoffs: 0,
            churn: Count::Relative("10%".to_owned()),
        }
    }
}

/// The `[feed]` table.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct FeedSettings {
    /// The time between rounds.
    pub round_interval_ms: u64,
    /// The genesis counts as ended at the first share, so blocks reach members that still derive theirs.
    pub starts_at_first_share: bool,
    /// Each validator receives each block after a random delay of up to this much.
    pub jitter_ms: u64,
    /// The share of rounds without a block.
    pub skip_percent: u64,
    /// The share of heights with two blocks, each of which reaches half of the committee first.
    pub fork_percent: u64,
    /// The period of further forks; 0 disables them.
    pub fork_every_rounds: u64,
    /// The number of blocks at a fork. Member `index` sees block `index % fork_side_count` first.
    pub fork_side_count: u32,
    /// The group that replaces the second half. It also receives the first half's blocks without delay.
    pub fork_group: Option<String>,
    /// How much later a validator receives the other half's blocks.
    pub fork_delay_ms: u64,
    /// The period of bursts; 0 disables them.
    pub burst_every_rounds: u64,
    /// A burst withholds the blocks of this many rounds and releases them together.
    pub burst_rounds: u64,
    /// The group that receives every block `late_ms` late.
    pub late_group: Option<String>,
    /// The delay of `late_group`.
    pub late_ms: u64,
}

impl Default for FeedSettings {
    fn default() -> Self {
        Self {
            round_interval_ms: 500,
            starts_at_first_share: false,
            jitter_ms: 0,
            skip_percent: 0,
            fork_percent: 0,
            fork_every_rounds: 0,
            fork_side_count: 2,
            fork_group: None,
            fork_delay_ms: 100,
            burst_every_rounds: 0,
            burst_rounds: 0,
            late_group: None,
            late_ms: 0,
        }
    }
}

/// The `[clients]` table.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientSettings {
    /// Clients that follow the stream, and whose latency is measured.
    pub subscribers: usize,
    /// Clients that request `latest`. Half stay with one server; half move with `min_height`.
    pub pollers: usize,
    /// Clients that request single heights and ranges, mostly recent ones.
    pub readers: usize,
    /// Whether one more client per server follows its stream through every fault. Its latency is not measured.
    pub follows_every_server: bool,
    /// The pause between the requests of one poller or reader.
    pub request_interval_ms: u64,
    /// Relay processes of a run on one machine, per region. A hosts file sets them per host instead.
    pub relays: usize,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self {
            subscribers: 8,
            pollers: 16,
            readers: 8,
            follows_every_server: false,
            request_interval_ms: 100,
            relays: 1,
        }
    }
}

/// A number of validators: an integer, `"f"`, `"f+1"`, `"f-1"`, or a percentage of `n` rounded up.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Count {
    /// Independent of the committee size.
    Absolute(usize),
    /// Relative to the committee size.
    Relative(String),
}

/// The member indices `first`, `first + step`, ..., wrapping around the committee.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The first index.
    #[serde(default)]
    pub first: usize,
    /// The number of indices.
    pub count: Count,
    /// The distance between indices.
    #[serde(default = "get_one")]
    pub step: usize,
    /// Replaces `first` and `step`: the collectors of as many consecutive heights from this one as fit.
    pub collectors_from_height: Option<u64>,
    /// Replaces `first` and `step`: the lowest member indices of these regions.
    pub regions: Option<Vec<usize>>,
    /// Replaces `first` and `step`: the `count` indices themselves.
    pub indices: Option<Vec<usize>>,
}

/// A target whose members are selected when its fault starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Selector {
    /// The leader, and the members that would collect in its stead.
    Collectors,
    /// The members that send the most bytes.
    Busiest,
}

/// One `[[dishonest]]` entry.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct DishonestGroup {
    /// The name of a group.
    pub group: String,
    /// Behaviors, assigned to the group's members in turn.
    pub behaviors: Vec<Behavior>,
}

/// One `[[faults]]` entry. It starts once all of its `at_` conditions hold.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// A group name, `"all"` or `"collector"`; with a `count`, `"collectors"` or `"busiest"`.
    pub target: String,
    /// The number of members to select.
    pub count: Option<Count>,
    /// What happens to the target.
    pub action: Action,
    /// A kill also hits the first relay, if it runs on a host with validators.
    #[serde(default)]
    pub includes_relay: bool,
    /// The round whose due time has passed. With no condition, the fault starts before the genesis ceremony.
    pub at_round: Option<u64>,
    /// The height that is final.
    pub at_height: Option<u64>,
    /// The phase that the present epoch's handoff has reached. Each occurrence needs another handoff.
    pub at_phase: Option<Phase>,
    /// How long the fault lasts; by default, until the end of the run.
    pub duration_rounds: Option<u64>,
    /// After `duration_rounds`, the fault goes on until this height is final.
    pub until_height: Option<u64>,
    /// How many times the fault occurs.
    #[serde(default = "get_one")]
    pub occurrences: usize,
    /// The least time between the end of one occurrence and the start of the next.
    #[serde(default)]
    pub gap_rounds: u64,
    /// The fault leaves fewer than `q` validators, so certification must stall while it lasts.
    #[serde(default)]
    pub stall: bool,
}

impl Fault {
    /// Returns the selector that `target` and `count` name, if any.
    pub fn get_selector(&self) -> Option<Selector> {
        match (self.target.as_str(), &self.count) {
            ("collectors", Some(_)) => Some(Selector::Collectors),
            ("busiest", Some(_)) => Some(Selector::Busiest),
            _ => None,
        }
    }
}

/// One `[[episodes]]` entry: faults that belong together, and get an epoch of their own.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Episode {
    /// The rounds, from the start of that epoch, of which one is the episode's start.
    pub start_rounds: RangeInclusive<u64>,
    /// Their `at_round` counts from the episode's start.
    pub faults: Vec<Fault>,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case", tag = "kind")]
pub enum Action {
    /// `SIGKILL`, and a restart when the fault ends.
    Kill {
        /// What happens to the data directory before the restart.
        #[serde(default)]
        disk: DiskDamage,
    },
    /// `SIGSTOP`, and `SIGCONT` when the fault ends.
    Pause,
    /// Copies the data directory, for a later `roll_back`.
    Snapshot,
    /// Loses messages between the target and the other validators.
    Partition {
        /// Which messages are lost.
        #[serde(default)]
        direction: Direction,
    },
    /// Delays messages between the target and the other validators.
    Delay {
        /// The delay in each direction.
        delay_ms: u64,
    },
    /// Limits the rate of the target's link to the other validators.
    LimitLink {
        /// The rate in each direction, with headers.
        rate_kbit_s: u64,
        /// The size of the queue in each direction.
        queue_kib: u64,
    },
    /// Drops packets that the target receives from other validators.
    PacketLoss {
        /// The share of the packets that is dropped.
        percent: f64,
        /// Spares the streams.
        #[serde(default)]
        only_datagrams: bool,
    },
    /// Slows every sync.
    SlowDisk {
        /// The added time.
        delay_ms: u64,
    },
    /// Fails every write with `ENOSPC`. The validator must stop; it restarts when the fault ends.
    FullDisk,
    /// Fails every sync with `EIO`. The validator must stop; it restarts when the fault ends.
    SyncError,
    /// Makes syncs succeed without effect. This breaks an assumption of P4, to test the checker.
    IgnoreSyncs,
    /// Steps the wall clock.
    ClockStep {
        /// The signed step.
        seconds: i64,
    },
    /// Cuts the power of each validator just before or after a sync of its ceremony state, and restarts
    /// it. Each validator starts at a different sync, and advances by one on every restart.
    CrashAtSyncs {
        /// The number of distinct crash points to cycle through; each sync has two.
        crash_points: u64,
    },
}

impl Action {
    /// Returns whether the action alters messages, which the testbed's own node does.
    pub fn is_link_fault(&self) -> bool {
        matches!(self, Self::Partition { .. } | Self::Delay { .. })
    }

    /// Returns whether the action delays or drops packets, which the kernel does. The target stays a correct member.
    pub fn is_packet_fault(&self) -> bool {
        matches!(self, Self::LimitLink { .. } | Self::PacketLoss { .. })
    }

    /// Returns whether the action needs the `LD_PRELOAD` library for disk and clock faults.
    pub fn needs_shim(&self) -> bool {
        match self {
            Self::Kill { disk } => *disk == DiskDamage::PowerLoss,
            Self::Pause | Self::Snapshot => false,
            _ => !self.is_link_fault() && !self.is_packet_fault(),
        }
    }
}

/// The state of a killed validator's data directory at its restart.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskDamage {
    /// Unchanged.
    #[default]
    Intact,
    /// Unsynced writes are lost.
    PowerLoss,
    /// Deleted.
    Wipe,
    /// Replaced with its last snapshot.
    RollBack,
    /// One byte is inverted. A validator that then refuses to run is wiped and restarted.
    Corrupt,
}

/// The messages that a partition loses, seen from its target.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Sent and received ones.
    #[default]
    Both,
    /// Received ones.
    Inbound,
    /// Sent ones.
    Outbound,
}

/// The `[expect]` table.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    /// The least number of completed handoffs; by default, every submitted roster.
    pub handoffs: Option<usize>,
    /// A group whose every member must be disqualified as a dealer in some ceremony.
    pub disqualified: Option<String>,
    /// The chain API may refuse the chain's blocks and rosters.
    pub allows_refusals: bool,
    /// The time within which the genesis ceremony must end.
    pub genesis_ms: u64,
    /// The limit on the p99 latency of every 30-second window.
    pub latency_ms: u64,
    /// The limit on the p99 of the whole run.
    pub overall_latency_ms: Option<u64>,
    /// The time after a stall within which the backlog must be final.
    pub recovery_ms: u64,
    /// The time after the last round in which every healthy server must become current.
    pub convergence_ms: u64,
    /// The most bytes that a limited link may carry in either direction.
    pub max_link_bytes: Option<u64>,
}

impl Default for Expectations {
    fn default() -> Self {
        Self {
            handoffs: None,
            disqualified: None,
            allows_refusals: false,
            genesis_ms: 300_000,
            latency_ms: 2_000,
            overall_latency_ms: None,
            recovery_ms: 15_000,
            convergence_ms: 60_000,
            max_link_bytes: None,
        }
    }
}

fn get_one() -> usize {
    1
}

/// Returns `f` for a committee of `size`.
pub fn compute_fault_bound(size: usize) -> usize {
    size.saturating_sub(1) / 3
}

/// Returns `q` for a committee of `size`.
pub fn compute_quorum(size: usize) -> usize {
    size - compute_fault_bound(size)
}

impl Scenario {
    /// Reads a scenario file. Call [`Self::validate`] after any overrides.
    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Checks ranges and group references. The other methods require that this succeeded.
    pub fn validate(&self) -> Result<()> {
        let size = self.committee.validators;
        ensure!((4..=1000).contains(&size), "committee.validators {size} is outside 4..=1000");
        ensure!(self.committee.epoch_length > 0, "committee.epoch_length must be positive");
        if let Some(lead) = self.committee.handoff_lead {
            ensure!(self.trace_every_heights.is_some(), "committee.handoff_lead needs --trace");
            ensure!(
                (1..self.committee.epoch_length).contains(&lead),
                "committee.handoff_lead {lead} must be positive and below epoch_length"
            );
        }
        ensure!(self.feed.round_interval_ms > 0, "feed.round_interval_ms must be positive");
        ensure!(self.feed.skip_percent < 100, "feed.skip_percent must be below 100");
        ensure!(
            self.feed.burst_rounds <= self.feed.burst_every_rounds,
            "feed.burst_rounds exceeds feed.burst_every_rounds"
        );
        self.resolve_count(&self.committee.churn).context("committee.churn")?;
        // These identify members by the indices that the protocol reports.
        let has_reported_indices = !self.dishonest.is_empty()
            || self.faults.iter().any(|fault| fault.target == TARGET_COLLECTOR || fault.count.is_some())
            || self.groups.values().any(|group| group.collectors_from_height.is_some());
        ensure!(
            self.committee.sizes.is_empty() || !has_reported_indices,
            "committee.sizes excludes dishonest members, and targets that are selected by rank or traffic"
        );
        self.network.iter().try_for_each(NetworkSettings::validate).context("network")?;
        for (name, group) in &self.groups {
            let count = self.resolve_count(&group.count).with_context(|| format!("groups.{name}.count"))?;
            let mut indices = self.get_indices(name);
            indices.sort_unstable();
            indices.dedup();
            indices.retain(|index| *index < size);
            ensure!(
                indices.len() == count && group.indices.as_ref().is_none_or(|listed| listed.len() == count),
                "groups.{name} does not have {count} distinct indices in a committee of {size}"
            );
        }
        for fault in &self.faults {
            match fault.action {
                Action::LimitLink { rate_kbit_s, queue_kib } => {
                    ensure!(
                        (1..=10_000_000).contains(&rate_kbit_s),
                        "rate_kbit_s {rate_kbit_s} is outside 1..=10000000"
                    );
                    ensure!(
                        (2..=1_000_000).contains(&queue_kib),
                        "queue_kib {queue_kib} is outside 2..=1000000"
                    );
                }
                Action::PacketLoss { percent, .. } => {
                    ensure!((0.0..=100.0).contains(&percent), "percent {percent} is outside 0..=100");
                }
                _ => {}
            }
            ensure!(
                !fault.includes_relay
                    || matches!(
                        fault.action,
                        Action::Kill { disk: DiskDamage::Intact | DiskDamage::PowerLoss | DiskDamage::Wipe }
                    ),
                "faults.includes_relay needs a kill whose disk is intact, power_loss or wipe"
            );
            let Some(count) = &fault.count else { continue };
            let (target, count) = (&fault.target, self.resolve_count(count).context("faults.count")?);
            ensure!(
                fault.get_selector().is_some(),
                "faults.count needs the target \"collectors\" or \"busiest\", not {target:?}"
            );
            ensure!((1..=size).contains(&count), "faults.count {count} is outside 1..={size}");
        }
        let side_count = self.feed.fork_side_count;
        ensure!((2..=4).contains(&side_count), "fork_side_count {side_count} is outside 2..=4");
        let fault_targets = (self.faults.iter())
            .filter(|fault| fault.target != TARGET_COLLECTOR && fault.count.is_none())
            .map(|fault| &fault.target);
        let dishonest_groups = self.dishonest.iter().map(|entry| &entry.group);
        for name in fault_targets
            .chain(dishonest_groups)
            .chain(&self.feed.late_group)
            .chain(&self.feed.fork_group)
            .chain(&self.expect.disqualified)
        {
            ensure!(name == TARGET_ALL || self.groups.contains_key(name), "group {name:?} is not defined");
        }
        for entry in &self.dishonest {
            ensure!(!entry.behaviors.is_empty(), "dishonest group {:?} has no behaviors", entry.group);
        }
        Ok(())
    }

    /// Returns a plan for one machine with this scenario's succession of committees.
    pub fn build_plan(&self) -> Plan {
        let committee = &self.committee;
        Plan {
            sizes: committee.sizes.clone(),
            churn: if committee.handoffs == 0 { 0 } else { self.get_churn().try_into().unwrap_or(u16::MAX) },
            handoff_count: Some(committee.handoffs.try_into().unwrap_or(u32::MAX)),
            ..Plan::new_local(committee.validators as u16, 0)
        }
    }

    /// Returns the member indices of the committee after `handoff_count` handoffs, in the order of its bitmaps.
    pub fn list_member_indices(&self, handoff_count: usize) -> Vec<usize> {
        let plan = self.build_plan();
        let roster = plan.get_roster(handoff_count as u32);
        roster.into_iter().map(|validator| plan.get_member_index(validator).into()).collect()
    }

    /// Returns the number of members that each roster replaces.
    pub fn get_churn(&self) -> usize {
        self.resolve_count(&self.committee.churn).expect("the scenario is valid")
    }

    /// Returns the number of members that the selector of `fault` picks.
    pub fn get_target_count(&self, fault: &Fault) -> usize {
        fault.count.as_ref().map_or(0, |count| self.resolve_count(count).expect("the scenario is valid"))
    }

    /// Returns the heights of a handoff's lead, in epochs of up to an hour.
    pub fn compute_handoff_lead(&self) -> u64 {
        self.committee.handoff_lead.unwrap_or(self.committee.epoch_length / 2)
    }

    /// Returns the length of a ceremony's windows, unless it is the genesis file's default.
    pub fn find_phase_window_ms(&self) -> Option<u64> {
        let is_long = self.committee.epoch_length > LONG_EPOCH_LENGTH;
        (self.committee.phase_window_ms)
            .or(is_long.then_some(LONG_EPOCH_WINDOW_ROUNDS * self.feed.round_interval_ms))
    }

    /// Returns the regions, if the scenario has any.
    pub fn get_topology(&self) -> Option<Topology> {
        self.network.as_ref().map(NetworkSettings::get_topology)
    }

    /// Returns whether a fault needs the shaper.
    pub fn has_packet_faults(&self) -> bool {
        self.faults.iter().any(|fault| fault.action.is_packet_fault())
    }

    /// Returns whether a fault alters the messages of member `index`.
    pub fn has_altered_links(&self, index: usize) -> bool {
        self.iterate_faults(index).any(|fault| fault.action.is_link_fault())
    }

    /// Returns the member indices of the group `name`. A built-in target can be any index, so it names all.
    pub fn get_indices(&self, name: &str) -> Vec<usize> {
        let size = self.committee.validators;
        let Some(group) = self.groups.get(name) else { return (0..size).collect() };
        let count = self.resolve_count(&group.count).expect("the scenario is valid");
        let list_steps = || (0..count).map(|position| (group.first + position * group.step) % size).collect();
        group.indices.clone().unwrap_or_else(list_steps)
    }

    /// Returns the behavior of the validator at member `index`, if it is dishonest.
    pub fn get_behavior(&self, index: usize) -> Option<&Behavior> {
        self.dishonest.iter().find_map(|entry| {
            let position = self.get_indices(&entry.group).iter().position(|member| *member == index)?;
            Some(&entry.behaviors[position % entry.behaviors.len()])
        })
    }

    /// Iterates over the faults that can affect member `index`.
    pub fn iterate_faults(&self, index: usize) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| self.get_indices(&fault.target).contains(&index))
    }

    fn resolve_count(&self, count: &Count) -> Result<usize> {
        let text = match count {
            Count::Absolute(count) => return Ok(*count),
            Count::Relative(text) => text.as_str(),
        };
        let fault_bound = compute_fault_bound(self.committee.validators);
        Ok(match (text, text.strip_suffix('%').map(str::parse::<usize>)) {
            ("f", _) => fault_bound,
            ("f+1", _) => fault_bound + 1,
            ("f-1", _) => fault_bound - 1,
            (_, Some(Ok(percent))) => (self.committee.validators * percent).div_ceil(100),
            _ => bail!("{text:?} is not an integer, \"f\", \"f+1\", \"f-1\" or a percentage"),
        })
    }
}
