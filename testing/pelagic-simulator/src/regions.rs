//! The latency and the cost of certification in several regions, under each kind of fault.

use std::fmt;
use std::time::Duration;

use pelagic_dishonest::Behavior;

use crate::network::MAX_REGIONAL_JITTER;
use crate::parameters::Parameters;
use crate::percentiles::Percentiles;
use crate::plan::{Placement, Plan, Role};
use crate::simulation::Simulation;

/// The faults start after this long, in which the collectors settle.
const WARM_UP_DURATION: Duration = Duration::from_secs(10);
/// For this long after the faults, only the highest latency is reported.
const TRANSITION_DURATION: Duration = Duration::from_secs(5);

/// A fault of up to `f` members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// No fault.
    NoFaults,
    /// Random members stop.
    Crashes,
    /// One member less stops, so a vote quorum has a choice of bitmaps.
    FewerCrashes,
    /// Random members stop, and streams lose 0.2% of their packets between regions if there is no packet model.
    CrashesAndLoss,
    /// The leader loses power.
    LeaderCrash,
    /// Every collector that a member lists stops, with the ranked ones of the next heights.
    CollectorCrashes,
    /// Random members withhold their signatures, and delay their outcomes by 100 ms.
    SlowCollectors,
    /// Random members withhold their signatures, take every lease, and say that they lack signatures instead of serving.
    StallingCollectors,
    /// Random members withhold their signatures, and equivocate just before the hedging delay ends.
    Equivocation,
    /// The same, by the collectors of consecutive heights.
    CollectorEquivocation,
    /// As in `equivocation`, but each acts alone and over the network, as in the testbed.
    IndependentEquivocation,
    /// No member is faulty, and half of the rounds fork.
    Forks,
    /// Random members stop, and half of the rounds fork.
    CrashesAndForks,
}

/// What the correct members saw in a scenario.
pub struct Measurement {
    /// The latency of three steps in which every correct member sends to all, without computation.
    pub floor: Percentiles,
    /// The highest latency during `TRANSITION_DURATION`.
    pub transition_latency: Duration,
    /// The latency of each later height at each correct member, ascending.
    pub latencies: Vec<Duration>,
    /// The bytes sent per height and running member, with headers. The packet model counts them.
    pub sent_size: u64,
    /// The packets sent per height and running member, with the streams' segments and acknowledgements.
    pub packet_count: u64,
    /// The processor time per height of the busiest host in the packet model.
    pub peak_core_time: Duration,
    /// The portion of the heights that have certificates with different bitmaps.
    pub variant_percent: u64,
}

impl Scenario {
    /// Measures `height_count` heights. The scenario sets the epoch, the network and the faults of `parameters`.
    pub fn measure_latency(self, parameters: Parameters, height_count: u64) -> Measurement {
        let fault_bound = (parameters.committee_size - 1) / 3;
        let [warm_up_count, transition_count] = [WARM_UP_DURATION, TRANSITION_DURATION]
            .map(|duration| (duration.as_millis() as u64).div_ceil(parameters.round_interval_ms));
        let placement = match self {
            Self::CollectorCrashes | Self::CollectorEquivocation => Placement::Collectors(warm_up_count + 1),
            _ => Placement::Random,
        };
        // A correct collector has its last vote at least 80 ms after the coalition.
        let delay_ms = parameters.config.hedging_delay.as_millis() as u64 + 75;
        let behavior = match self {
            Self::Equivocation | Self::CollectorEquivocation => {
                Some(Behavior::LateEquivocatingCollector { delay_ms })
            }
            Self::StallingCollectors => Some(Behavior::StallingCollector { delay_ms: 5000 }),
            Self::SlowCollectors => Some(Behavior::Combined(vec![
                Behavior::SlowCollector { delay_ms: 100 },
                Behavior::WithheldVotes,
                Behavior::WithheldPartials,
            ])),
            _ => None,
        };
        let plan = behavior.map(|behavior| Plan::new(placement, behavior, fault_bound));
        let role = Role::Dishonest(Behavior::LateEquivocatingCollector { delay_ms: 110 });
        let faulty_roles = vec![role; if self == Self::IndependentEquivocation { fault_bound } else { 0 }];
        let crash_count = match self {
            _ if plan.is_some() || !faulty_roles.is_empty() => 0,
            Self::NoFaults | Self::Forks => 0,
            Self::LeaderCrash => 1,
            Self::FewerCrashes => fault_bound - 1,
            _ => fault_bound,
        };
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
            faulty_roles,
            ..parameters
        });
        await_publication(&mut simulation, warm_up_count);

        let mut indices = simulation.rank_placement(placement);
        if matches!(self, Self::CollectorCrashes | Self::LeaderCrash) {
            let targets = simulation.nodes[0].get_status().expect("every node is running").collector_indices;
            indices.sort_by_key(|index| {
                targets.iter().position(|target| usize::from(*target) == *index).unwrap_or(usize::MAX)
            });
        }
        indices[..crash_count].iter().for_each(|index| simulation.crash_node(*index));
        match self {
            Self::CrashesAndLoss => simulation.parameters.regional_loss_probability = Some(0.002),
            Self::Forks | Self::CrashesAndForks => simulation.parameters.fork_probability = 0.5,
            _ => {}
        }
        simulation.take_latencies();
        await_publication(&mut simulation, warm_up_count + transition_count);
        let transition_latency = simulation.take_latencies().into_iter().max().unwrap_or_default();
        simulation.statistics.get_mut().clear();
        simulation.network.take_peak_usage();
        let final_height = simulation.get_final_height().expect("a height was published");
        await_publication(&mut simulation, final_height + height_count);

        let mut latencies = simulation.take_latencies();
        latencies.sort_unstable();
        let (nodes, committee) = (&simulation.nodes, &simulation.genesis.committee);
        let correct = nodes.list_indices(|node| node.is_running() && !node.is_faulty());
        let running_count = nodes.iter().filter(|node| node.is_running()).count() as u64;
        Measurement {
            floor: simulation.parameters.geography.compute_floor(
                &correct,
                committee.get_size().into(),
                committee.get_quorum(),
            ),
            transition_latency,
            latencies,
            sent_size: simulation.get_counter("sent_bytes") / height_count / running_count,
            packet_count: simulation.get_counter("sent_packets") / height_count / running_count,
            peak_core_time: simulation.network.take_peak_usage().core_time / height_count as u32,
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
        write!(
            formatter,
            "{} / {} | {} | {percentiles} | {:.1} | {} | {:.1} | {}%",
            self.floor.median.as_millis(),
            self.floor.tail.as_millis(),
            self.transition_latency.as_millis(),
            self.sent_size as f64 / 1024.0,
            self.packet_count,
            self.peak_core_time.as_secs_f64() * 1000.0,
            self.variant_percent
        )
    }
}
