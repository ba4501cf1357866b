//! Overload of links and processors, and the invariant that no overload outlasts its cause.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::Lane;
use pelagic_protocol::types::bytes::encode_value;
use pelagic_protocol::types::message::{Message, Request};

use crate::hardware::{Hardware, Link};
use crate::parameters::Parameters;
use crate::percentiles::Percentiles;
use crate::scheduler::Envelope;
use crate::simulation::{Simulation, borrow_cluster};

/// More heights than any run has.
pub(crate) const ENDLESS_EPOCH_LENGTH: u64 = 1 << 20;
/// More than any run uses.
const AMPLE_BITS_PER_SECOND: u64 = 10_000_000_000;
/// The lowest planned rate of one member's ceremony (B2).
const CEREMONY_BITS_PER_SECOND: u64 = 500_000;
/// The same rate in packets of 125 bytes.
const CEREMONY_PACKETS_PER_SECOND: u32 = 500;
/// The queue of a link that is limited in packets.
const MAX_PACKET_DELAY: Duration = Duration::from_secs(1);
/// In this many rounds, the connections open and the leader settles.
const WARM_UP_ROUND_COUNT: u32 = 10;
const CALIBRATION_ROUND_COUNT: u32 = 10;
const GENESIS_TIMEOUT: Duration = Duration::from_secs(300);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);
/// A backlog has drained if it has at most this many heights, which at 500 ms a round is within P6's limit.
const MAX_DRAINED_BACKLOG: u64 = 3;
/// It must stay that small for this many rounds.
const DRAINED_ROUND_COUNT: u32 = 8;

/// What a run is short of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resource {
    /// The rate of each host's link.
    Link,
    /// The rate of the link of host 0, whose queue the other hosts' signals do not show.
    OneLink,
    /// The packet rate of each host's link.
    Packets,
    /// The cores of each host.
    Processor,
}

impl Parameters {
    /// Returns the parameters of honest validators in one site, on ample hardware, in an epoch that does not end.
    pub fn new_with_hardware(seed: u64, committee_size: usize) -> Self {
        Self {
            committee_size,
            epoch_length: ENDLESS_EPOCH_LENGTH,
            phase_window_ms: 2500,
            max_backlog: 1000,
            max_block_jitter: Duration::from_millis(1),
            is_synchronous: true,
            hardware: Some(Hardware::new(Link::new(AMPLE_BITS_PER_SECOND))),
            ..Self::new_fault_free(seed)
        }
    }

    /// Returns `hardware`, which must be set.
    pub fn get_hardware(&mut self) -> &mut Hardware {
        self.hardware.as_mut().expect("`hardware` is set")
    }
}

/// Runs until every genesis member has its share. Returns `false` on a timeout.
fn run_genesis(simulation: &mut Simulation) -> bool {
    while !simulation.nodes.iter().all(|node| node.get_status().is_some_and(|status| status.has_share)) {
        if simulation.now >= GENESIS_TIMEOUT {
            return false;
        }
        simulation.advance_time(Duration::from_millis(100));
    }
    true
}

/// Returns a simulation that has finished genesis and its first heights.
pub fn start_chain(parameters: Parameters) -> Simulation {
    let mut simulation = Simulation::new(parameters);
    assert!(run_genesis(&mut simulation), "liveness: genesis has not ended after {GENESIS_TIMEOUT:?}");
    simulation.advance_time(WARM_UP_ROUND_COUNT * simulation.genesis.schedule.round_interval);
    simulation
}

/// Measures the busiest host's use of `resource`, and limits every host so that this is `utilization` of its capacity.
pub fn limit_capacity(simulation: &mut Simulation, resource: Resource, utilization: f64) {
    let duration = CALIBRATION_ROUND_COUNT * simulation.genesis.schedule.round_interval;
    simulation.network.take_peak_usage();
    simulation.advance_time(duration);
    let (usage, seconds) = (simulation.network.take_peak_usage(), duration.as_secs_f64() * utilization);
    let hardware = simulation.parameters.get_hardware();
    match find_link(hardware, resource) {
        Some(link) if resource == Resource::Packets => {
            *link = link.limit_packets((usage.packet_count as f64 / seconds).ceil() as u32, MAX_PACKET_DELAY)
        }
        Some(link) => link.bits_per_second = (8.0 * usage.link_bytes as f64 / seconds) as u64,
        None => hardware.core_count = usage.core_time.as_secs_f64() / seconds,
    }
}

pub(crate) fn scale_capacity(hardware: &mut Hardware, resource: Resource, factor: f64) {
    match find_link(hardware, resource) {
        Some(link) if resource == Resource::Packets => {
            link.packets_per_second = (f64::from(link.packets_per_second) * factor).ceil() as u32
        }
        Some(link) => link.bits_per_second = (link.bits_per_second as f64 * factor) as u64,
        None => hardware.core_count *= factor,
    }
}

pub(crate) fn add_ceremony_rate(parameters: &mut Parameters) {
    let hardware = parameters.get_hardware();
    for link in hardware.host_links.values_mut().chain([&mut hardware.link]) {
        link.bits_per_second += CEREMONY_BITS_PER_SECOND;
        link.packets_per_second += CEREMONY_PACKETS_PER_SECOND;
    }
}

fn find_link(hardware: &mut Hardware, resource: Resource) -> Option<&mut Link> {
    match resource {
        Resource::Link | Resource::Packets => Some(&mut hardware.link),
        Resource::OneLink => Some(hardware.host_links.entry(0).or_insert(hardware.link)),
        Resource::Processor => None,
    }
}

/// Requires the backlog to drain. The usual load must be below the capacity.
pub(crate) fn check_backlog_drains(simulation: &mut Simulation) {
    let initial_backlog = measure_backlog(simulation);
    let Some(duration) = measure_drain_time(simulation) else {
        let backlog = measure_backlog(simulation);
        panic!("overload: a backlog of {initial_backlog} heights has {backlog} after {DRAIN_TIMEOUT:?}");
    };
    borrow_cluster!(simulation).add_to_counter("drained_backlogs", (!duration.is_zero()).into());
}

/// Returns after how long every running correct member keeps up with the chain again, or `None` on a timeout.
pub fn measure_drain_time(simulation: &mut Simulation) -> Option<Duration> {
    let (started_at, round_interval) = (simulation.now, simulation.genesis.schedule.round_interval);
    let mut drained_at = started_at;
    while simulation.now < drained_at + DRAINED_ROUND_COUNT * round_interval {
        if drained_at >= started_at + DRAIN_TIMEOUT {
            return None;
        }
        simulation.advance_time(round_interval / 5);
        if measure_backlog(simulation) > MAX_DRAINED_BACKLOG {
            drained_at = simulation.now;
        }
    }
    Some(drained_at - started_at)
}

/// Returns how many of the chain's heights the slowest running correct member does not serve.
pub fn measure_backlog(simulation: &Simulation) -> u64 {
    let epoch =
        simulation.get_final_height().map_or(0, |height| simulation.genesis.schedule.compute_epoch(height));
    let members =
        simulation.list_members(simulation.get_committee(epoch).unwrap_or(&simulation.genesis.committee));
    let nodes = members.into_iter().map(|index| &simulation.nodes[index]);
    let heights =
        nodes.filter(|node| node.is_running() && !node.is_faulty()).map(|node| node.get_published_height());
    let height = heights.min().flatten().unwrap_or(simulation.parameters.first_height - 1);
    simulation.chain.get_height().map_or(0, |chain_height| chain_height - height)
}

/// An input that overloads links or processors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Overload {
    /// A handoff of 31 members, 10 of them down, on links of 2 Mbit/s.
    SmallHandoff,
    /// A handoff of 400 members on 24 hosts in three regions, with 200 Mbit/s per host, 0.2% loss and 133 paused.
    LargeHandoff,
    /// Four extra blocks for 10 members on links of 0.5 Mbit/s.
    LinkBurst,
    /// The same on processors that the usual load uses to 74%.
    ProcessorBurst,
    /// The member that completes the quorum returns at 1 Mbit/s, 3,000 heights behind.
    CatchUp,
    /// The genesis of 400 members on 24 hosts in three regions, each with one core and 18,000 packets per second.
    OneCoreGenesis,
    /// The genesis of 120 members on 12 hosts in three regions, with 100 kbit/s per host for each member, and short queues.
    SharedGenesis,
    /// A minute of 31 members with a round trip of 1 s.
    LongRoundTrip,
    /// A minute of rounds of 50 ms, for 7 members with a round trip of 200 ms.
    ShortRounds,
}

/// What happened from the start of an overload to its end.
#[derive(Debug)]
pub struct OverloadReport {
    /// How long the handoff, backlog or genesis lasted, or `None` if it did not end.
    pub duration: Option<Duration>,
    /// The latency of each height at each correct member, ascending.
    pub latencies: Vec<Duration>,
    /// The bytes that all nodes sent, with headers and retransmissions.
    pub sent_bytes: u64,
    /// The packets that a full queue dropped.
    pub dropped_packet_count: u64,
    /// For a catch-up, the Background lane's bytes for the returning member, divided by those of the missed certificates.
    /// For a genesis, the bytes of all responses, divided by those of one copy of each without any encryption.
    pub copy_count: Option<f64>,
}

impl OverloadReport {
    /// Reports what happens during `run`, which returns the `duration`.
    fn record_run(
        simulation: &mut Simulation,
        run: impl FnOnce(&mut Simulation) -> Option<Duration>,
    ) -> Self {
        simulation.take_latencies();
        simulation.statistics.get_mut().clear();
        let duration = run(simulation);
        let mut latencies = simulation.take_latencies();
        latencies.sort_unstable();
        Self {
            duration,
            latencies,
            sent_bytes: simulation.get_counter("sent_bytes"),
            dropped_packet_count: simulation.get_counter("dropped_packets"),
            copy_count: None,
        }
    }
}

impl fmt::Display for OverloadReport {
    /// Writes the cells of a Markdown table row.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.duration {
            Some(duration) => write!(formatter, "{:.1} s | ", duration.as_secs_f64())?,
            None => write!(formatter, "does not end | ")?,
        }
        if !self.latencies.is_empty() {
            write!(formatter, "{}", Percentiles::from_latencies(self.latencies.clone()))?;
        }
        write!(formatter, " | {:.1} MB", self.sent_bytes as f64 / 1e6)?;
        if let Some(copy_count) = self.copy_count {
            write!(formatter, "; {copy_count:.2} copies")?;
        }
        write!(formatter, " | {}", self.dropped_packet_count)
    }
}

impl Overload {
    /// Returns the parameters with which the run starts.
    pub fn build_parameters(self, seed: u64) -> Parameters {
        let (committee_size, epoch_length) = match self {
            Self::SmallHandoff => (31, 240),
            Self::LargeHandoff => (400, 520),
            Self::OneCoreGenesis => (400, 160),
            Self::SharedGenesis => (120, 256),
            Self::LinkBurst | Self::ProcessorBurst => return Parameters::new_with_hardware(seed, 10),
            Self::LongRoundTrip => {
                return Parameters {
                    max_latency: Duration::from_secs(1),
                    ..Parameters::new_with_hardware(seed, 31)
                };
            }
            Self::ShortRounds => {
                let max_latency = Duration::from_millis(200);
                return Parameters {
                    round_interval_ms: 50,
                    max_latency,
                    ..Parameters::new_with_hardware(seed, 7)
                };
            }
            Self::CatchUp => return Parameters::new_with_hardware(seed, 4),
        };
        let mut parameters = Parameters::new_with_hardware(seed, committee_size);
        parameters.epoch_length = epoch_length;
        parameters.phase_window_ms = epoch_length * parameters.round_interval_ms / 32;
        if self != Self::SmallHandoff {
            parameters.regional_loss_probability = Some(0.0);
            parameters.get_hardware().host_count = 24;
        }
        parameters
    }

    /// Runs the input. `parameters` derive from [`Self::build_parameters`].
    pub fn measure_overload(self, mut parameters: Parameters) -> OverloadReport {
        match self {
            Self::SmallHandoff => measure_handoff(parameters, Link::new(2_000_000), Simulation::crash_node),
            Self::LargeHandoff => {
                parameters.get_hardware().loss_probability = 0.002;
                let link = Link { queue_size: 4 << 20, ..Link::new(200_000_000) };
                measure_handoff(parameters, link, Simulation::pause_node)
            }
            Self::LinkBurst | Self::ProcessorBurst => {
                let mut simulation = start_chain(parameters);
                match self {
                    Self::LinkBurst => simulation.parameters.get_hardware().link = Link::new(500_000),
                    _ => limit_capacity(&mut simulation, Resource::Processor, 0.74),
                }
                simulation.advance_time(WARM_UP_ROUND_COUNT * simulation.genesis.schedule.round_interval);
                simulation.withhold_blocks(4);
                OverloadReport::record_run(&mut simulation, measure_drain_time)
            }
            Self::LongRoundTrip | Self::ShortRounds => {
                OverloadReport::record_run(&mut start_chain(parameters), |simulation| {
                    let duration = Duration::from_secs(60);
                    simulation.advance_time(duration);
                    Some(duration)
                })
            }
            Self::CatchUp => measure_catch_up(parameters, Link::new(1_000_000), 3000),
            Self::SharedGenesis => {
                let bits_per_second = 100_000 * parameters.committee_size as u64;
                let hardware = parameters.get_hardware();
                (hardware.host_count, hardware.loss_probability) = (12, 0.002);
                measure_genesis(parameters, Link { queue_size: 64 << 10, ..Link::new(bits_per_second) })
            }
            Self::OneCoreGenesis => {
                let hardware = parameters.get_hardware();
                hardware.core_count = 1.0;
                hardware.link = Link { packets_per_second: 9000, ..Link::new(100_000_000) };
                OverloadReport::record_run(&mut Simulation::new(parameters), |simulation| {
                    (run_genesis(simulation) && measure_drain_time(simulation).is_some())
                        .then_some(simulation.now)
                })
            }
        }
    }
}

/// Runs the genesis on `link`.
pub fn measure_genesis(mut parameters: Parameters, link: Link) -> OverloadReport {
    parameters.get_hardware().link = link;
    let mut simulation = Simulation::new(parameters);
    let sizes = Rc::new(RefCell::new(HashMap::<_, (usize, usize)>::new()));
    let recorded_sizes = sizes.clone();
    simulation.set_message_filter(move |Envelope { recipient, lane, payload, .. }| {
        if *lane == Lane::Background
            && let Ok(Message::Response { request, .. }) = Message::decode(payload)
        {
            let mut sizes = recorded_sizes.borrow_mut();
            let (total_size, needed_size) = sizes.entry((*recipient, encode_value(&request))).or_default();
            *total_size += payload.len();
            *needed_size = if matches!(request, Request::Completion(_)) { 0 } else { payload.len() };
        }
        true
    });
    let report = OverloadReport::record_run(&mut simulation, |simulation| {
        run_genesis(simulation).then_some(simulation.now)
    });
    let (total_size, needed_size) =
        sizes.borrow().values().fold((0, 0), |sums, sizes| (sums.0 + sizes.0, sums.1 + sizes.1));
    OverloadReport {
        copy_count: Some(total_size as f64 / needed_size as f64),
        latencies: Vec::new(),
        ..report
    }
}

/// Runs the first epoch, whose second half has `link` and lacks every third member, which `stop_node` stops.
/// The duration is that from the handoff's first possible height to its seal; a carry-over has none.
pub fn measure_handoff(
    parameters: Parameters,
    link: Link,
    stop_node: fn(&mut Simulation, usize),
) -> OverloadReport {
    let mut simulation = start_chain(parameters);
    let schedule = simulation.genesis.schedule;
    let run_to_height = |simulation: &mut Simulation, height| {
        simulation
            .run_until(Duration::from_secs(3600), |simulation| simulation.chain.get_height() >= Some(height))
    };
    let start_height = schedule.compute_first_height(1) - schedule.handoff_lead;
    run_to_height(&mut simulation, start_height - 2 * u64::from(WARM_UP_ROUND_COUNT));
    simulation.parameters.get_hardware().link = link;
    // Each region loses a third of its members.
    let indices = (0..).filter(|index| index / 3 % 3 == index % 3).take(simulation.get_fault_bound());
    indices.for_each(|index| stop_node(&mut simulation, index));
    run_to_height(&mut simulation, start_height);
    OverloadReport::record_run(&mut simulation, |simulation| {
        let started_at = simulation.now;
        let timeout = schedule.round_interval * schedule.handoff_lead as u32 + DRAIN_TIMEOUT;
        simulation.run_until(timeout, |simulation| simulation.get_committee(1).is_some());
        let duration = simulation.now - started_at;
        measure_drain_time(simulation)?;
        (simulation.get_counter("handoffs") > 0).then_some(duration)
    })
}

/// Node 0 of 4 misses `height_count` heights, and returns on `link` when node 1 stops.
/// The duration is that until the next height is final.
pub fn measure_catch_up(parameters: Parameters, link: Link, height_count: u64) -> OverloadReport {
    let mut simulation = start_chain(parameters);
    simulation.crash_node(0);
    simulation.advance_time(simulation.genesis.schedule.round_interval * height_count as u32);
    simulation.crash_node(1);
    simulation.advance_time(Duration::from_secs(1));
    let final_height = simulation.get_final_height().expect("three of four members are a quorum");
    let certificate =
        simulation.nodes[2].read_certificate(final_height - 1).expect("node 2 has the whole history");
    let downloaded_size = Rc::new(Cell::new(0));
    let total = downloaded_size.clone();
    simulation.set_message_filter(move |envelope| {
        if envelope.recipient == 0 && envelope.lane == Lane::Background {
            total.update(|size| size + envelope.payload.len());
        }
        true
    });
    simulation.parameters.get_hardware().host_links.insert(0, link);
    let report = OverloadReport::record_run(&mut simulation, |simulation| {
        let started_at = simulation.now;
        simulation.start_node(0);
        let is_final = simulation
            .run_until(DRAIN_TIMEOUT, |simulation| simulation.get_final_height() > Some(final_height));
        is_final.then(|| simulation.now - started_at)
    });
    let copy_count = downloaded_size.get() as f64 / (certificate.encode().len() as u64 * height_count) as f64;
    OverloadReport { copy_count: Some(copy_count), latencies: Vec::new(), ..report }
}
