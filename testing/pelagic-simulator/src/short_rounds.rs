//! Latency and throughput at a given round interval, in three regions, with the hardware's costs and 0.2% packet loss.

use std::fmt;
use std::time::Duration;

use crate::overload::start_chain;
use crate::parameters::Parameters;
use crate::percentiles::Percentiles;
use crate::simulation::Simulation;

/// In this time, the connections open and the leader settles.
const WARM_UP_DURATION: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A backlog is final once no height is older than this.
const MAX_DRAINED_AGE: Duration = Duration::from_secs(1);

/// What happens while the chain keeps its round interval.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Condition {
    /// No fault.
    AllPresent,
    /// A third of each region is paused.
    ThirdPaused,
    /// A fifth of the rounds fork.
    Forks,
    /// Both of these.
    ThirdPausedAndForks,
    /// 40% of the members crash, and start again at the end.
    Outage,
}

/// What the correct members saw under a condition.
pub struct ThroughputReport {
    /// The latency of each height at each correct member.
    pub latencies: Vec<Duration>,
    /// The heights that became final per second, under the condition.
    pub height_rate: f64,
    /// The time from the condition's end until the backlog was final, or `None` on a timeout.
    pub drain_time: Option<Duration>,
    /// The packets that a member sent per final height: under the condition, and from then until the backlog was final.
    pub packet_counts: [Option<f64>; 2],
}

impl Parameters {
    /// Returns the parameters of [`Condition::measure_throughput`].
    pub fn new_with_round_interval(seed: u64, committee_size: usize, round_interval_ms: u64) -> Self {
        let mut parameters = Self {
            round_interval_ms,
            regional_loss_probability: Some(0.0),
            corrupts_shadows: false,
            max_backlog: 4000,
            ..Self::new_with_hardware(seed, committee_size)
        };
        parameters.get_hardware().loss_probability = 0.002;
        parameters
    }
}

impl Condition {
    /// Applies the condition for `duration`.
    pub fn measure_throughput(self, parameters: Parameters, duration: Duration) -> ThroughputReport {
        let mut simulation = start_chain(parameters);
        simulation.advance_time(WARM_UP_DURATION);
        let outage_indices = 0..(simulation.nodes.len() * 2).div_ceil(5);
        if self == Self::Outage {
            outage_indices.clone().for_each(|index| simulation.crash_node(index));
        }
        if matches!(self, Self::ThirdPaused | Self::ThirdPausedAndForks) {
            let indices = (0..).filter(|index| index / 3 % 3 == index % 3).take(simulation.get_fault_bound());
            indices.for_each(|index| simulation.pause_node(index));
        }
        if matches!(self, Self::Forks | Self::ThirdPausedAndForks) {
            simulation.parameters.fork_probability = 0.2;
        }
        let first_height = simulation.get_final_height().unwrap_or(0);
        simulation.take_latencies();
        let packet_count = measure_packets(&mut simulation, |simulation| simulation.advance_time(duration));
        let height_count = simulation.get_final_height().unwrap_or(0) - first_height;
        let latencies = simulation.take_latencies();
        simulation.parameters.fork_probability = 0.0;
        if self == Self::Outage {
            outage_indices.for_each(|index| simulation.start_node(index));
        }
        let started_at = simulation.now;
        let drain_count = measure_packets(&mut simulation, |simulation| {
            _ = simulation.run_until(DRAIN_TIMEOUT, is_drained)
        });
        ThroughputReport {
            latencies,
            height_rate: height_count as f64 / duration.as_secs_f64(),
            drain_time: is_drained(&simulation).then(|| simulation.now - started_at),
            packet_counts: [packet_count, drain_count],
        }
    }
}

/// Returns the packets per member and height that became final during `run`, if one did.
fn measure_packets(simulation: &mut Simulation, run: impl FnOnce(&mut Simulation)) -> Option<f64> {
    let read_counts = |simulation: &Simulation| {
        (simulation.get_counter("sent_packets"), simulation.get_final_height().unwrap_or(0))
    };
    let (first_count, first_height) = read_counts(simulation);
    run(simulation);
    let (last_count, last_height) = read_counts(simulation);
    let divisor = (last_height - first_height) * simulation.nodes.len() as u64;
    (divisor > 0).then(|| (last_count - first_count) as f64 / divisor as f64)
}

fn is_drained(simulation: &Simulation) -> bool {
    let backlog = simulation.chain.get_height().unwrap_or(0) - simulation.get_final_height().unwrap_or(0);
    simulation.genesis.schedule.round_interval * backlog as u32 <= MAX_DRAINED_AGE
}

impl fmt::Display for ThroughputReport {
    /// Writes the cells of a Markdown table row.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.latencies.is_empty() {
            write!(formatter, "{}", Percentiles::from_latencies(self.latencies.clone()))?;
        }
        write!(formatter, " | {:.1} | ", self.height_rate)?;
        match self.drain_time {
            Some(duration) => write!(formatter, "{:.1} s", duration.as_secs_f64())?,
            None => write!(formatter, "does not end")?,
        }
        let [count, drain_count] =
            self.packet_counts.map(|count| count.map(|count| format!("{count:.1}")).unwrap_or_default());
        write!(formatter, " | {count} | {drain_count}")
    }
}
