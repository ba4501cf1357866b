//! The adversary's seeded strategies.

use std::time::Duration;

use fastrand::Rng;
use pelagic_dishonest::{Behavior, DeadlockTarget, MessageClass, list_behaviors};
use pelagic_protocol::Config;

use crate::disk_faults::DiskLoss;
use crate::hardware::Steal;
use crate::overload::Resource;
use crate::parameters::{Parameters, choose_item, draw_duration};
use crate::plan::{MessageOrdering, Placement, Plan, Role, Step};

/// The limit of P6.
pub const LATENCY_LIMIT: Duration = Duration::from_secs(2);
/// The limit for one height. Seeds with forks must also keep [`LATENCY_LIMIT`] at the 99th percentile.
const FORK_LATENCY_LIMIT: Duration = Duration::from_secs(10);
/// Half of the longest round trip that the default parameters suit.
const MAX_LATENCY_MS: u64 = 110;

/// What a seed tries to violate. Every run checks all invariants whose assumptions it meets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    /// Independent crashes, partitions, disk losses and dishonest members.
    Random,
    /// P1: forks, hidden locks and equivocation, on a network without a delay bound.
    Agreement,
    /// P7: absences of several epochs, cheating dealers, and then disk losses and silence.
    Key,
    /// P8: obstruction of handoffs, within the delay bound.
    Handoff,
    /// P6: dishonest collectors and proposers, within the delay bound.
    Latency,
    /// Bursts, outages and losses of capacity on links or processors that the usual load nearly fills.
    Overload,
    /// Like `Overload`, with the whole drawn load on one site too. Some seeds fail: "The slowest links" in docs/known-issues.md.
    FullOverload,
    /// S15: each loss of data may follow as soon as the previous node is restored, while public files decay.
    DiskLosses,
    /// S9 and S15: nodes restart or are rolled back while a step of a ceremony stalls for longer than their restoration.
    StalledCeremonies,
}

impl Attack {
    /// Returns the attack of `seed`. `Overload` is the slowest, so it has one seed in 17. The others take turns,
    /// except `FullOverload`, `DiskLosses` and `StalledCeremonies`, which have searches of their own.
    pub fn from_seed(seed: u64) -> Self {
        if seed % 17 == 16 {
            return Self::Overload;
        }
        let attacks = [Self::Random, Self::Agreement, Self::Key, Self::Handoff, Self::Latency];
        attacks[(seed % attacks.len() as u64) as usize]
    }

    /// Draws the parameters of `seed`.
    pub fn draw_parameters(self, seed: u64) -> Parameters {
        let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 0x5eed);
        let committee_size = match rng.u8(..100) {
            0 => 31,
            1..3 => rng.usize(14..31),
            3..15 => rng.usize(8..14),
            _ => choose_item(rng, &[4, 4, 4, 5, 6, 7, 7]),
        };
        let mut parameters =
            Parameters { committee_size, faulty_roles: Vec::new(), ..Parameters::from_seed(seed) };
        let fault_bound = (committee_size - 1) / 3;
        let (behavior_count, draw_behavior, steps): (_, fn(&mut Rng, &Parameters) -> Behavior, _) = match self
        {
            Self::Random => return Parameters::from_seed(seed),
            Self::Overload | Self::FullOverload => {
                return draw_overload_parameters(rng, seed, self == Self::FullOverload);
            }
            Self::StalledCeremonies => return draw_stalled_ceremony_parameters(rng, seed),
            Self::Agreement => {
                let unreliable_count = if rng.u8(..4) == 0 { rng.usize(..=fault_bound) } else { 0 };
                parameters.faulty_roles = vec![Role::UnreliableDisk; unreliable_count];
                parameters.fork_probability = choose_item(rng, &[0.3, 0.7, 1.0]);
                (fault_bound - unreliable_count, draw_agreement_behavior, draw_agreement_steps(rng))
            }
            Self::Key => {
                parameters.fault_duration *= u32::from(rng.u8(..4) == 0);
                (parameters.round_interval_ms, parameters.fork_probability) =
                    (choose_item(rng, &[500, 1500]), 0.0);
                (
                    rng.usize(..=2 * fault_bound).min(fault_bound),
                    draw_ceremony_behavior,
                    draw_key_steps(rng, &parameters),
                )
            }
            Self::DiskLosses => {
                parameters = draw_disk_loss_parameters(rng, parameters);
                let draw_behavior = if rng.bool() { draw_agreement_behavior } else { draw_ceremony_behavior };
                (rng.usize(..(parameters.committee_size - 1) / 3), draw_behavior, Vec::new())
            }
            Self::Handoff => {
                parameters = draw_synchronous_parameters(rng, parameters);
                // The first pair gives the production window, handoff lead and CarryOver margin.
                let has_production_deadlines = committee_size < 14 && rng.u8(..16) == 0;
                (parameters.round_interval_ms, parameters.phase_window_ms) =
                    if has_production_deadlines { (56_250, 120_000) } else { (2000, 1000) };
                (parameters.epoch_length, parameters.checks_handoffs) = (64, true);
                (fault_bound, draw_ceremony_behavior, Vec::new())
            }
            Self::Latency => {
                parameters = draw_synchronous_parameters(rng, parameters);
                let has_forks = rng.u8(..3) == 0;
                parameters.fork_probability = if has_forks { choose_item(rng, &[0.05, 0.5]) } else { 0.0 };
                parameters.latency_limit = Some(if has_forks { FORK_LATENCY_LIMIT } else { LATENCY_LIMIT });
                (fault_bound, draw_collector_behavior, Vec::new())
            }
        };
        let draw_combination = |rng: &mut Rng| {
            let count = rng.usize(1..=3);
            let mut behaviors: Vec<Behavior> = (0..count).map(|_| draw_behavior(rng, &parameters)).collect();
            behaviors.extend(rng.choice(list_behaviors()).filter(|_| rng.u8(..3) == 0));
            Behavior::Combined(behaviors)
        };
        let combinations: Vec<Behavior> = (0..rng.usize(1..=2)).map(|_| draw_combination(rng)).collect();
        let placements = [
            Placement::Random,
            Placement::Collectors(parameters.first_height + rng.u64(..8)),
            Placement::Proposers(rng.u32(..2)),
        ];
        let orderings = [
            MessageOrdering::Random,
            MessageOrdering::Extremes,
            MessageOrdering::Slowest,
            MessageOrdering::VictimsLast,
        ];
        parameters.plan = Some(Plan {
            placement: choose_item(rng, &placements),
            behaviors: combinations.into_iter().cycle().take(behavior_count).collect(),
            ordering: choose_item(rng, &orderings),
            steps,
        });
        parameters
    }
}

/// Removes the faults of `parameters`, so that the correct members are reachable throughout.
fn draw_synchronous_parameters(rng: &mut Rng, parameters: Parameters) -> Parameters {
    Parameters {
        committee_size: parameters.committee_size,
        epoch_length: 32,
        phase_window_ms: 1000,
        config: Config {
            collector_count: parameters.config.collector_count,
            min_aggregated_committee_size: parameters.config.min_aggregated_committee_size,
            min_divided_committee_size: parameters.config.min_divided_committee_size,
            archive_count: parameters.config.archive_count,
            aggregation_delay: parameters.config.aggregation_delay,
            ..Config::default()
        },
        max_backlog: 1000,
        max_latency: Duration::from_millis(choose_item(rng, &[5, 40, 80, MAX_LATENCY_MS])),
        is_synchronous: true,
        churn_probability: parameters.churn_probability,
        ..Parameters::new_fault_free(parameters.seed)
    }
}

/// Adds successive disk faults to `parameters`. Slow rounds let a sharing stay live for several scrubs.
fn draw_disk_loss_parameters(rng: &mut Rng, parameters: Parameters) -> Parameters {
    let losses = [DiskLoss::Wipe, DiskLoss::Rollback, DiskLoss::RemovedSecret, DiskLoss::RemovedJournal];
    let round_interval_ms = choose_item(rng, &[parameters.round_interval_ms, 500, 3000]);
    let round_interval = Duration::from_millis(round_interval_ms);
    Parameters {
        committee_size: choose_item(rng, &[4, 4, 4, 4, 5, 7, 7]),
        epoch_length: choose_item(rng, &[parameters.epoch_length, parameters.epoch_length, 32]),
        round_interval_ms,
        // Each restoration takes up to 16 heights.
        fault_duration: round_interval * rng.u32(80..=200),
        fault_interval: round_interval * choose_item(rng, &[1, 2, 4, 8]),
        corruption_probability: 0.0,
        damage_probability: choose_item(rng, &[0.0, 0.3, 1.0]),
        disk_losses: (0..rng.usize(1..=4)).map(|_| choose_item(rng, &losses)).collect(),
        upgrade_height: None,
        ..parameters
    }
}

/// One of four members is either a dishonest dealer, while the others crash, or rolled back around the first handoff's Open.
fn draw_stalled_ceremony_parameters(rng: &mut Rng, seed: u64) -> Parameters {
    let (has_dealer, epoch_length) = (rng.u8(..4) == 0, 96);
    // A step of the ceremony stalls, and the omission keeps the victim from replacing its registration or its acknowledgements.
    let (stalled_class, omission) = choose_item(
        rng,
        &[
            (MessageClass::Candidates, Step::StarveOthers(MessageClass::Registrations)),
            (MessageClass::Completions, Step::StarveVictims(MessageClass::Dealings)),
        ],
    );
    let steps = vec![
        Step::AwaitHeights(rng.u64(epoch_length / 4..epoch_length / 2)),
        Step::ChooseVictims,
        Step::BackUpVictims,
        Step::StarveVictims(stalled_class),
        Step::StarveOthers(stalled_class),
        Step::AwaitHeights(rng.u64(..epoch_length / 3)),
        omission,
        Step::RestoreBackups,
        // A restoration takes up to 16 heights.
        Step::AwaitHeights(rng.u64(16..24)),
        Step::Heal,
        omission,
        Step::AwaitEntries(rng.usize(1..=2)),
        Step::Heal,
    ];
    let parameters = Parameters::new_fault_free(seed);
    let round_interval = Duration::from_millis(parameters.round_interval_ms);
    Parameters {
        epoch_length,
        phase_window_ms: 500,
        fault_duration: round_interval * epoch_length as u32 * u32::from(has_dealer),
        fault_interval: round_interval * 4,
        disk_losses: vec![DiskLoss::Rollback],
        churn_probability: 0.5,
        corrupts_shadows: false,
        plan: Some(Plan {
            steps,
            ..Plan::new(Placement::Random, Behavior::AlternatingDealings, has_dealer.into())
        }),
        ..parameters
    }
}

fn draw_overload_parameters(rng: &mut Rng, seed: u64, has_full_load: bool) -> Parameters {
    let resource = choose_item(
        rng,
        &[
            Resource::Link,
            Resource::Link,
            Resource::Link,
            Resource::OneLink,
            Resource::Processor,
            Resource::Processor,
        ],
    );
    let has_virtual_hosts = seed.is_multiple_of(5);
    let resource = if has_virtual_hosts { Resource::Packets } else { resource };
    let outage = Step::Wait(draw_duration(rng, Duration::from_secs(6)));
    let causes = [
        vec![Step::WithholdBlocks(rng.u32(2..=16))],
        vec![Step::ScaleCapacity(resource, 0.25), outage, Step::ScaleCapacity(resource, 4.0)],
        vec![Step::CrashVictims, outage, Step::Heal],
        vec![Step::RestartAll],
    ];
    let cause_index = rng.usize(..causes.len());
    let mut steps = vec![Step::AwaitHeights(4)];
    // Members that return would raise the usual load.
    steps.extend((cause_index != 2 && rng.bool()).then_some(Step::CrashVictims));
    let utilization = choose_item(rng, &[0.4, 0.6, 0.75]);
    steps.push(Step::AwaitHeights(6));
    let limit_index = steps.len();
    if has_virtual_hosts {
        let max_stall = Duration::from_millis(choose_item(rng, &[50, 200, 1000]));
        steps.extend([Step::SetSteal(Steal { max_portion: 0.6, max_stall }), Step::AwaitHeights(10)]);
    }
    steps.extend(&causes[cause_index]);
    steps.extend(has_virtual_hosts.then_some(Step::SetSteal(Steal::default())));
    steps.push(Step::RequireDrain);
    if seed % 4 < 2 {
        steps.extend([Step::AwaitEntries(2), Step::RequireDrain]);
    }
    steps.extend([Step::RequireLatency, Step::ScaleCapacity(resource, 100.0), Step::Heal]);
    let mut parameters = Parameters {
        epoch_length: 96,
        phase_window_ms: 1500,
        max_latency: Duration::from_millis(choose_item(rng, &[1, 20, 80, 200])),
        corrupts_shadows: false,
        ..Parameters::new_with_hardware(seed, choose_item(rng, &[4, 7, 7, 10, 16]))
    };
    let hardware = parameters.get_hardware();
    hardware.host_count = choose_item(rng, &[4, usize::MAX]);
    hardware.link.queue_size = choose_item(rng, &[32 << 10, 256 << 10]);
    hardware.loss_probability = choose_item(rng, &[0.0, 0.002, 0.02]);
    hardware.loss_burst_duration = Duration::from_millis(choose_item(rng, &[0, 2, 20]));
    hardware.has_datagrams = rng.u8(..4) > 0;
    // With one collector per step and no second copies, the usual load is so low that one wide position exceeds it manyfold.
    let has_copies = hardware.has_datagrams && hardware.loss_probability > 0.0;
    let utilization = match resource {
        _ if has_full_load
            || has_copies
            || parameters.max_latency > parameters.config.max_round_trip / 10 =>
        {
            utilization
        }
        Resource::Link | Resource::OneLink | Resource::Packets => utilization / 2.0,
        Resource::Processor => utilization / 1.5,
    };
    steps.insert(limit_index, Step::LimitCapacity(resource, utilization));
    parameters.plan = Some(Plan { steps, ..Plan::new(Placement::Random, Behavior::Mixed, 0) });
    parameters
}

/// Returns a delay just inside one of the protocol's timeouts.
fn draw_deadline_ms(rng: &mut Rng, parameters: &Parameters) -> u64 {
    let config = &parameters.config;
    let timeouts = [
        config.hedging_delay,
        config.fetch_timeout,
        config.min_retry_interval,
        config.candidate_delay,
        config.retry_delay,
        config.retry_delay / 3,
        config.proposal_delay * 3,
        Duration::from_millis(parameters.phase_window_ms),
    ];
    let margin = parameters.max_latency * rng.u32(..3) + Duration::from_millis(rng.u64(1..10));
    choose_item(rng, &timeouts).saturating_sub(margin).as_millis() as u64
}

fn draw_delivery(rng: &mut Rng, parameters: &Parameters, classes: &[MessageClass]) -> Behavior {
    let percent = choose_item(rng, &[0, 34, 50, 67, 100]);
    let delay_ms = if percent == 100 || rng.bool() { draw_deadline_ms(rng, parameters) } else { 0 };
    Behavior::Delivery { class: choose_item(rng, classes), percent, delay_ms }
}

fn draw_agreement_behavior(rng: &mut Rng, parameters: &Parameters) -> Behavior {
    let behaviors = [
        Behavior::EquivocatingLeader,
        Behavior::HiddenLocks,
        Behavior::DoubleVotes,
        Behavior::ForkingProposer,
        Behavior::FalseStatus,
        Behavior::FalseAcknowledgements,
        Behavior::FalseDeadlocks {
            target: choose_item(rng, &[DeadlockTarget::Current, DeadlockTarget::Next]),
            max_view: rng.u32(..4),
        },
        draw_delivery(rng, parameters, &[MessageClass::Collector, MessageClass::Partials]),
    ];
    choose_item(rng, &behaviors)
}

fn draw_ceremony_behavior(rng: &mut Rng, parameters: &Parameters) -> Behavior {
    let behaviors = [
        Behavior::BadSubShares { percent: choose_item(rng, &[1, 25, 60]) },
        Behavior::EquivocatingDealings,
        Behavior::OversizedChunks { magnitude_bits: 18 },
        Behavior::InvalidCompletions,
        Behavior::InvalidDrafts,
        Behavior::ForgedAggregates { percent: choose_item(rng, &[0, 50, 100]) },
        Behavior::ConflictingRegistrations,
        Behavior::RefreshRequests,
        Behavior::BadCeremonySignatures,
        Behavior::UselessReplies,
        Behavior::FalseStatus,
        Behavior::FalseComplaints,
        Behavior::CensoringLeader,
        Behavior::EquivocatingLeader,
    ];
    if rng.u8(..3) == 0 {
        draw_delivery(rng, parameters, &MessageClass::VALUES)
    } else {
        choose_item(rng, &behaviors)
    }
}

fn draw_collector_behavior(rng: &mut Rng, parameters: &Parameters) -> Behavior {
    let behaviors = [
        Behavior::LateEquivocatingCollector { delay_ms: draw_deadline_ms(rng, parameters) },
        Behavior::StallingCollector { delay_ms: draw_deadline_ms(rng, parameters) },
        Behavior::PacedCollector { interval_ms: parameters.round_interval_ms + rng.u64(..100) },
        Behavior::Combined(vec![Behavior::WithheldVotes, Behavior::WithheldPartials]),
        Behavior::BadPartials,
        Behavior::BadVotes,
        Behavior::HiddenLocks,
        Behavior::EquivocatingCollector,
        draw_delivery(rng, parameters, &[MessageClass::Collector]),
        draw_delivery(rng, parameters, &[MessageClass::All]),
    ];
    choose_item(rng, &behaviors)
}

/// Hides the steps of agreement from changing subsets, which leaves locks and a backlog of forks behind.
fn draw_agreement_steps(rng: &mut Rng) -> Vec<Step> {
    let mut steps = vec![Step::AwaitHeights(rng.u64(..4))];
    for _ in 0..rng.usize(2..10) {
        for _ in 0..rng.usize(1..=2) {
            let class = choose_item(
                rng,
                &[MessageClass::Votes, MessageClass::Partials, MessageClass::Collector, MessageClass::All],
            );
            steps.push(choose_item(
                rng,
                &[Step::StarveVictims(class), Step::StarveOthers(class), Step::IsolateVictims],
            ));
        }
        steps.push(Step::Wait(draw_duration(rng, Duration::from_secs(4))));
        steps.extend((rng.u8(..6) == 0).then_some(Step::RestartAll));
        steps.extend([Step::Heal, Step::ChooseVictims]);
    }
    steps
}

/// Keeps the victims away for up to three epochs, and takes all `f` faulty shares away near their return.
fn draw_key_steps(rng: &mut Rng, parameters: &Parameters) -> Vec<Step> {
    let draw_wait = |rng: &mut Rng, epoch_count: u64| {
        let waits = [
            Step::AwaitEntries(rng.usize(..=2 * epoch_count as usize)),
            Step::AwaitHeights(rng.u64(..=epoch_count * parameters.epoch_length)),
        ];
        choose_item(rng, &waits)
    };
    let mut steps = Vec::new();
    for is_last in [false, true].into_iter().skip(rng.usize(..2)) {
        let absences = [
            Step::IsolateVictims,
            Step::CrashVictims,
            Step::StarveVictims(choose_item(rng, &MessageClass::VALUES)),
        ];
        steps.extend([draw_wait(rng, 2), choose_item(rng, &absences), draw_wait(rng, 3)]);
        // The victims then learn of later epochs long before they can fetch anything.
        if rng.u8(..3) == 0 {
            steps.extend([
                Step::Heal,
                Step::StarveVictims(MessageClass::Responses),
                Step::AwaitHeights(rng.u64(1..6)),
            ]);
        }
        let mut endings = vec![Step::Heal, draw_wait(rng, 0)];
        endings.extend(rng.bool().then_some(Step::RestartAll));
        endings.extend([Step::WipeDisks, Step::GoSilent].into_iter().filter(|_| is_last));
        rng.shuffle(&mut endings);
        steps.extend(endings.into_iter().chain([Step::ChooseVictims]));
    }
    steps
}
