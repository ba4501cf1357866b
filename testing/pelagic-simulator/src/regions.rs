//! Three regions, and the latency of certification in them under each kind of fault.

use std::fmt;
use std::time::Duration;

use pelagic_dishonest::Behavior;

use crate::network::MAX_REGIONAL_JITTER;
use crate::parameters::Parameters;
use crate::percentiles::Percentiles;
use crate::plan::{Placement, Plan};
use crate::simulation::Simulation;

/// The faults start after this many heights, in which the leader settles.
const WARM_UP_HEIGHT_COUNT: u64 = 20;

/// A fault of `f` members of a committee in three regions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// No fault.
    NoFaults,
    /// Random members stop.
    Crashes,
    /// The same, with 0.2% packet loss between regions.
    CrashesAndLoss,
    /// The leader, its deputies and the collectors of the next heights stop.
    CollectorCrashes,
    /// Random members withhold their signatures, and equivocate just before the hedging delay ends.
    Equivocation,
    /// The same, by the collectors of consecutive heights.
    CollectorEquivocation,
    /// No member is faulty, and half of the rounds fork.
    Forks,
    /// Random members stop, and half of the rounds fork.
    CrashesAndForks,
}

/// What the correct members saw in a scenario.
pub struct Measurement {
    /// The latency of each height at each correct member, ascending.
    pub latencies: Vec<Duration>,
    /// The mean number of messages on the certification lane.
    pub messages_per_height: u64,
    /// The portion of the heights that have certificates with different bitmaps.
    pub variant_percent: u64,
}

impl Scenario {
    /// Measures `height_count` heights. The scenario sets the epoch, the network and the faults of `parameters`.
    pub fn measure_latency(self, parameters: Parameters, height_count: u64) -> Measurement {
        let fault_bound = (parameters.committee_size - 1) / 3;
        let placement = match self {
            Self::CollectorCrashes | Self::CollectorEquivocation => {
                Placement::Collectors(WARM_UP_HEIGHT_COUNT + 1)
            }
            _ => Placement::Random,
        };
        // A correct collector has its last vote at least 80 ms after the coalition.
        let delay_ms = parameters.config.hedging_delay.as_millis() as u64 + 75;
        let plan = matches!(self, Self::Equivocation | Self::CollectorEquivocation)
            .then(|| Plan::new(placement, Behavior::LateEquivocatingCollector { delay_ms }, fault_bound));
        let crash_count =
            if plan.is_some() || matches!(self, Self::NoFaults | Self::Forks) { 0 } else { fault_bound };
        let mut simulation = Simulation::new(Parameters {
            first_height: 1,
            epoch_length: 1 << 20,
            phase_window_ms: 5000,
            max_backlog: 1000,
            // Without any jitter, the blocks of a fork would arrive everywhere in the same order.
            max_block_jitter: parameters.max_block_jitter.max(MAX_REGIONAL_JITTER),
            is_synchronous: true,
            regional_loss_probability: Some(0.0),
            plan,
            ..parameters
        });
        await_publication(&mut simulation, WARM_UP_HEIGHT_COUNT);

        let mut indices = simulation.rank_placement(placement);
        if self == Self::CollectorCrashes {
            let targets = simulation.nodes[0].get_status().expect("every node is running").collector_indices;
            indices.sort_by_key(|index| !targets.contains(&(*index as u16)));
        }
        indices[..crash_count].iter().for_each(|index| simulation.crash_node(*index));
        match self {
            Self::CrashesAndLoss => simulation.parameters.regional_loss_probability = Some(0.002),
            Self::Forks | Self::CrashesAndForks => simulation.parameters.fork_probability = 0.5,
            _ => {}
        }
        simulation.take_latencies();
        simulation.statistics.get_mut().clear();
        await_publication(&mut simulation, WARM_UP_HEIGHT_COUNT + height_count);

        let mut latencies = simulation.take_latencies();
        latencies.sort_unstable();
        Measurement {
            latencies,
            messages_per_height: simulation.get_counter("certification_messages") / height_count,
            variant_percent: 100 * simulation.get_counter("heights_with_variants") / height_count,
        }
    }
}

fn await_publication(simulation: &mut Simulation, height: u64) {
    let deadline = simulation.now
        + Duration::from_secs(120)
        + 2 * simulation.genesis.schedule.round_interval * height as u32;
    while simulation.get_final_height() < Some(height)
        || simulation
            .nodes
            .iter()
            .any(|node| node.is_running() && !node.is_faulty() && node.get_published_height() < Some(height))
    {
        assert!(simulation.now < deadline, "liveness: height {height} is not published at {deadline:?}");
        simulation.advance_time(Duration::from_millis(10));
    }
}

impl fmt::Display for Measurement {
    /// Writes the cells of a Markdown table row.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percentiles = Percentiles::from_latencies(self.latencies.clone());
        write!(formatter, "{percentiles} | {} | {}%", self.messages_per_height, self.variant_percent)
    }
}
