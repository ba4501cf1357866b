//! The parameters of one run, drawn from its seed.

use std::time::Duration;

use fastrand::Rng;
use pelagic_certificate::MIN_COMMITTEE_SIZE;
use pelagic_dishonest::{Behavior, list_behaviors};
use pelagic_protocol::{Config, HeightLimits, Limits};

use crate::disk_faults::DiskLoss;
use crate::geography::Geography;
use crate::hardware::Hardware;
use crate::plan::{Plan, Role};

/// The size, timing and fault rates of one run. Probabilities apply during the fault phase only.
#[derive(Debug, Clone)]
pub struct Parameters {
    /// Determines every random choice of the run.
    pub seed: u64,
    /// `n`.
    pub committee_size: usize,
    /// The genesis `first_height`.
    pub first_height: u64,
    /// The genesis `epoch_length`.
    pub epoch_length: u64,
    /// The genesis `round_interval_ms`.
    pub round_interval_ms: u64,
    /// The genesis `phase_window_ms`.
    pub phase_window_ms: u64,
    /// The validators' tuning parameters.
    pub config: Config,
    /// How many heights the chain builds above the highest certified one; 0 disables block production.
    pub max_backlog: u64,
    /// The maximum delay of a message that is not held back.
    pub max_latency: Duration,
    /// If set, `geography` places the nodes, with this packet loss between its sites, and `max_latency` does not apply.
    pub regional_loss_probability: Option<f64>,
    /// The sites, if `regional_loss_probability` is set.
    pub geography: Geography,
    /// If set, messages travel in packets, and links and processors are limited. Their queues and their packet loss
    /// then replace the random and the adversary's delays.
    pub hardware: Option<Hardware>,
    /// The maximum delay from a block's production to its submission.
    pub max_block_jitter: Duration,
    /// Whether connections keep their messages in order, the chain starts after the genesis, and latency is measured.
    pub is_synchronous: bool,
    /// The latency that no height may exceed at any correct member (P6). It needs `is_synchronous`.
    pub latency_limit: Option<Duration>,
    /// Whether every handoff must end within its documented bound (P8).
    pub checks_handoffs: bool,
    /// The maximum duration of a journal write or job that is not stalled.
    pub max_disk_latency: Duration,
    /// The duration of the fault phase.
    pub fault_duration: Duration,
    /// The mean interval between crashes, partitions, pauses and disk losses.
    pub fault_interval: Duration,
    /// The probability that a message is dropped.
    pub loss_probability: f64,
    /// The probability that a message is delivered twice.
    pub duplication_probability: f64,
    /// The probability that a message, block, journal write or job is delayed by up to two seconds.
    pub stall_probability: f64,
    /// The probability that damage destroys the last journal write of a node that has crashed.
    pub commit_loss_probability: f64,
    /// The probability that a fault corrupts a public file. That happens at most once.
    pub corruption_probability: f64,
    /// The probability that a fault also corrupts or deletes a public file of a running node, one file at a time.
    pub damage_probability: f64,
    /// The losses that any honest node can have, each of which makes it faulty until it is restored. If this is empty,
    /// a node that has lost its disk stays faulty.
    pub disk_losses: Vec<DiskLoss>,
    /// Whether the product's stores run on a simulated disk, and decide what a crash leaves.
    pub has_real_stores: bool,
    /// Whether the nodes also get inputs from relays, stored rosters, the disk monitor and operators.
    pub has_driver_inputs: bool,
    /// Whether a second shadow starts with a corrupt public file.
    pub corrupts_shadows: bool,
    /// The probability that a round has competing blocks. It applies in every phase.
    pub fork_probability: f64,
    /// The probability that chain nodes first submit a block with a wrong round or parent. It applies in every phase.
    pub mistake_probability: f64,
    /// The probability that a roster replaces a member. It applies in every phase.
    pub churn_probability: f64,
    /// The probability that a roster changes the size, within the `committee_size_range` of `config`.
    pub resize_probability: f64,
    /// The probability, at each tick, that the operator of a retired leaver stops it. It applies in every phase.
    pub shutdown_probability: f64,
    /// The probability, at each new block, of a renewed identity, a withdrawn roster or an invalid one. It applies in every phase.
    pub roster_event_probability: f64,
    /// The `upgrade_height` that each operator configures at a random time.
    pub upgrade_height: Option<u64>,
    /// The roles of at most `f` random genesis members.
    pub faulty_roles: Vec<Role>,
    /// The coordinated adversary. Its members and `faulty_roles` together are at most `f`.
    pub plan: Option<Plan>,
    /// Whether to print every event to standard output.
    pub is_tracing: bool,
}

pub(crate) fn choose_item<T: Clone>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())].clone()
}

pub(crate) fn draw_duration(rng: &mut Rng, maximum: Duration) -> Duration {
    Duration::from_micros(rng.u64(..=maximum.as_micros() as u64))
}

fn draw_faulty_role(rng: &mut Rng) -> Role {
    let behaviors = list_behaviors().into_iter().filter(|behavior| *behavior != Behavior::Mixed);
    let behavior = rng.choice(behaviors.collect::<Vec<_>>()).filter(|_| rng.u8(..3) > 0);
    behavior.map_or(Role::UnreliableDisk, Role::Dishonest)
}

/// Returns `default` or, as often, a value from `minimum` to `maximum`.
fn draw_limit<T: From<u16>>(rng: &mut Rng, minimum: u16, maximum: u16, default: T) -> T {
    if rng.bool() { default } else { rng.u16(minimum..=maximum).into() }
}

/// A run has about 40 heights, and reaches few of the default limits.
fn draw_config(rng: &mut Rng) -> Config {
    let (config, limits) = (Config::default(), Limits::default());
    let mut heights = Parameters::new_fault_free(0).derive_height_limits();
    // Each seed depends on the order of these draws.
    heights.window_size = draw_limit(rng, 1, 4, heights.window_size);
    let max_blocks_per_height = draw_limit(rng, 2, 4, limits.max_blocks_per_height);
    heights.max_pending_heights = draw_limit(rng, 1, 8, heights.max_pending_heights);
    let max_orphans = draw_limit(rng, 1, 3, limits.max_orphans);
    heights.max_recent_certificates = draw_limit(rng, 1, 4, heights.max_recent_certificates);
    let min_compaction_size = choose_item(rng, &[1, 100, 300, 1000, 4000, limits.min_compaction_size]);
    let max_withheld_messages = draw_limit(rng, 1, 8, limits.max_withheld_messages);
    heights.max_deferred_messages = draw_limit(rng, 1, 2, heights.max_deferred_messages);
    Config {
        limits: Limits {
            max_blocks_per_height,
            max_orphans,
            min_compaction_size,
            max_withheld_messages,
            history_batch_size: draw_limit(rng, 1, 8, limits.history_batch_size),
            inline_history_batch_size: draw_limit(rng, 1, 2, limits.inline_history_batch_size),
            verification_batch_size: draw_limit(rng, 1, 3, limits.verification_batch_size),
            max_unverified_items: draw_limit(rng, 1, 2, limits.max_unverified_items),
            max_asked_peers: draw_limit(rng, 1, 6, limits.max_asked_peers),
            max_contacts: draw_limit(rng, 1, 3, limits.max_contacts),
            max_fetch_fan_out: draw_limit(rng, 1, 2, limits.max_fetch_fan_out),
            broadcast_batch_size: draw_limit(rng, 1, 3, limits.broadcast_batch_size),
            max_queued_requests: draw_limit(rng, 1, 3, limits.max_queued_requests),
            max_serving_jobs: draw_limit(rng, 1, 2, limits.max_serving_jobs),
            max_cached_responses: draw_limit(rng, 1, 2, limits.max_cached_responses),
        },
        // With the default counts, every member of a small committee would collect.
        collector_count: choose_item(rng, &[1, 2, 3, 10]),
        backup_count: choose_item(rng, &[2, 8]),
        height_limits: Some(HeightLimits {
            pipeline_depth: draw_limit(rng, 1, 3, heights.pipeline_depth),
            ..heights
        }),
        retry_fan_out: draw_limit(rng, 1, 2, config.retry_fan_out),
        min_aggregated_committee_size: choose_item(rng, &[4, config.min_aggregated_committee_size]),
        min_divided_committee_size: choose_item(rng, &[4, config.min_divided_committee_size]),
        aggregation_delay: Duration::from_millis(choose_item(rng, &[1, 100, 2000])),
        // As in a large committee, most members have no archive.
        archive_count: 1,
        ..config
    }
}

impl Parameters {
    /// Returns the limits that the validators use.
    pub fn derive_height_limits(&self) -> HeightLimits {
        self.config.height_limits.unwrap_or_else(|| {
            let round_interval = Duration::from_millis(self.round_interval_ms);
            HeightLimits::new(
                round_interval,
                self.epoch_length,
                self.committee_size as u16,
                self.config.max_round_trip,
            )
        })
    }

    /// Returns the round trip between two nodes without queues. Random delays count with their mean.
    pub(crate) fn get_round_trip(&self, sender: usize, recipient: usize) -> Duration {
        match self.regional_loss_probability {
            Some(_) => self.geography.get_round_trip([sender, recipient], self.committee_size),
            None => self.max_latency,
        }
    }

    /// Returns the parameters of four honest validators without faults, for directed tests.
    pub fn new_fault_free(seed: u64) -> Self {
        Self {
            seed,
            committee_size: 4,
            first_height: 1,
            epoch_length: 12,
            round_interval_ms: 500,
            phase_window_ms: 200,
            config: Config::default(),
            max_backlog: 4,
            max_latency: Duration::from_millis(5),
            regional_loss_probability: None,
            geography: Geography::ThreeRegions,
            hardware: None,
            max_block_jitter: Duration::from_millis(40),
            is_synchronous: false,
            latency_limit: None,
            checks_handoffs: false,
            max_disk_latency: Duration::from_millis(2),
            fault_duration: Duration::ZERO,
            fault_interval: Duration::from_secs(1),
            loss_probability: 0.0,
            duplication_probability: 0.0,
            stall_probability: 0.0,
            commit_loss_probability: 0.0,
            corruption_probability: 0.0,
            damage_probability: 0.0,
            disk_losses: Vec::new(),
            has_real_stores: false,
            has_driver_inputs: false,
            corrupts_shadows: true,
            fork_probability: 0.0,
            mistake_probability: 0.0,
            churn_probability: 0.0,
            resize_probability: 0.0,
            shutdown_probability: 0.0,
            roster_event_probability: 0.0,
            upgrade_height: None,
            faulty_roles: Vec::new(),
            plan: None,
            is_tracing: false,
        }
    }

    /// Lets most rosters change the size, by up to four members in all.
    pub fn enable_resizing(&mut self) {
        let size = self.committee_size as u16;
        self.config.committee_size_range = Some(size.saturating_sub(4).max(MIN_COMMITTEE_SIZE)..=size + 4);
        (self.resize_probability, self.churn_probability) = (0.8, self.churn_probability.max(0.5));
    }

    /// Draws the parameters of `seed`. Each fault kind is absent from some seeds, so that none masks another.
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let committee_size = choose_item(rng, &[4, 4, 4, 4, 4, 4, 4, 5, 5, 7]);
        let faulty_count = if rng.u8(..6) == 0 { 0 } else { (committee_size - 1) / 3 };
        let first_height = choose_item(rng, &[1, 1, 1000]);
        let (latency_ms, disk_latency_ms) =
            (choose_item(rng, &[1, 5, 20, 60]), choose_item(rng, &[1, 5, 20]));
        Self {
            committee_size,
            first_height,
            epoch_length: rng.u64(8..=16),
            round_interval_ms: choose_item(rng, &[200, 500, 500, 800]),
            // The window covers a fetch, a verification and a response, as the synchrony assumption requires.
            phase_window_ms: choose_item(rng, &[100, 200, 500]) + 4 * (latency_ms + disk_latency_ms),
            config: draw_config(rng),
            max_backlog: choose_item(rng, &[1, 2, 4, 8, 20]),
            max_latency: Duration::from_millis(latency_ms),
            max_disk_latency: Duration::from_millis(disk_latency_ms),
            fault_duration: Duration::from_secs(rng.u64(4..=24)),
            fault_interval: Duration::from_millis(choose_item(rng, &[400, 1000, 2000, 5000])),
            loss_probability: choose_item(rng, &[0.0, 0.0, 0.01, 0.05, 0.2]),
            duplication_probability: choose_item(rng, &[0.0, 0.02, 0.2]),
            stall_probability: choose_item(rng, &[0.0, 0.0, 0.005, 0.03]),
            corruption_probability: choose_item(rng, &[0.0, 0.1, 0.3]),
            fork_probability: choose_item(rng, &[0.0, 0.05, 0.2, 0.5]),
            churn_probability: choose_item(rng, &[0.0, 0.5, 1.0]),
            shutdown_probability: choose_item(rng, &[0.0, 0.1, 1.0]),
            roster_event_probability: choose_item(rng, &[0.0, 0.1, 0.3]),
            upgrade_height: (rng.u8(..4) == 0).then(|| first_height + rng.u64(..30)),
            faulty_roles: (0..faulty_count).map(|_| draw_faulty_role(rng)).collect(),
            mistake_probability: choose_item(rng, &[0.0, 0.0, 0.0, 0.2, 0.8]),
            commit_loss_probability: choose_item(rng, &[0.0, 0.0, 0.3, 1.0]),
            has_real_stores: seed % 4 == 3,
            has_driver_inputs: seed % 3 == 2,
            ..Self::new_fault_free(seed)
        }
    }
}
