//! P1 and P6 while `f` dishonest members hold the first `f` terms, and the primary announces false deadlocks.
//!
//! The simulator checks P1 on every message and every write.

use std::time::Duration;

use pelagic_dishonest::{Behavior, DeadlockTarget};
use pelagic_protocol::State;
use pelagic_protocol::message::Message;
use pelagic_protocol::statement::{Slot, Statement};
use pelagic_simulator::{Parameters, Role, Simulation};

use crate::support::{Traffic, list_collectors, record_traffic, wait_until};

/// The limit of P6, applied to every height.
const LATENCY_LIMIT: Duration = Duration::from_secs(2);
/// Spans two handoffs.
const HEIGHT_COUNT: u64 = 50;
const EPOCH_LENGTH: u64 = 24;

struct Cluster {
    simulation: Simulation,
    honest_indices: Vec<usize>,
    traffic: Traffic,
    /// Identifies the run in a failure message.
    description: String,
}

impl Cluster {
    /// Finishes genesis with no block produced. `others` is the behavior of the `f - 1` next primaries.
    fn start(parameters: Parameters, primary: &Behavior, others: &Behavior) -> Self {
        let description = format!("primary {primary:?}, others {others:?}, {parameters:?}");
        let mut simulation = Simulation::new(Parameters { max_backlog: 0, ..parameters });
        let mut dishonest_indices = list_collectors(&simulation);
        let honest_indices = dishonest_indices.split_off((dishonest_indices.len() - 1) / 3);
        for (rank, index) in dishonest_indices.into_iter().enumerate() {
            simulation.nodes[index].role = Role::Dishonest(if rank == 0 { primary } else { others }.clone());
        }
        wait_until(&mut simulation, |simulation| {
            honest_indices.iter().all(|index| {
                let status = simulation.nodes[*index].get_status();
                status.is_some_and(|status| status.state == State::Active && status.term == 0)
            })
        });
        let traffic = record_traffic(&mut simulation, |_| true);
        Self { simulation, honest_indices, traffic, description }
    }

    /// Produces a block per round, and asserts that every honest validator publishes each of the next
    /// `height_count` heights within [`LATENCY_LIMIT`] of its round's start.
    fn assert_timely_heights(&mut self, height_count: u64) {
        let Self { simulation, honest_indices, description, .. } = self;
        simulation.parameters.max_backlog = HEIGHT_COUNT;
        let first_height = simulation.get_final_height().unwrap_or(0) + 1;
        for height in first_height..first_height + height_count {
            wait_until(simulation, |simulation| {
                honest_indices
                    .iter()
                    .all(|index| simulation.nodes[*index].get_published_height() >= Some(height))
            });
            let round = simulation.nodes[honest_indices[0]].read_certificate(height).unwrap().body.round;
            let latency = simulation.now - simulation.genesis.schedule.round_interval * (round - 1) as u32;
            assert!(latency <= LATENCY_LIMIT, "height {height} has latency {latency:?} with {description}");
        }
    }

    /// Returns whether an honest validator has sent a timeout of `view` of any block.
    fn has_honest_timeout(&self, view: u32) -> bool {
        self.traffic.borrow().iter().any(|(envelope, message)| match message {
            Message::Signed {
                statement: Statement::Timeout { slot: Slot::Block { .. }, view: signed_view },
                ..
            } => *signed_view == view && self.honest_indices.contains(&envelope.sender),
            _ => false,
        })
    }
}

/// Yields clusters of several sizes and latencies, whose other dishonest members also announce or are silent.
fn iterate_clusters(
    target: DeadlockTarget,
    max_view: u32,
    fork_probability: f64,
) -> impl Iterator<Item = Cluster> {
    let primary = Behavior::FalseDeadlocks { target, max_view };
    let committees = [(4, primary.clone()), (10, primary.clone()), (10, Behavior::Silent)];
    let cases = committees
        .into_iter()
        .flat_map(|committee| [5, 60].map(|latency_ms| (committee.clone(), latency_ms)));
    cases.zip(0..).map(move |(((committee_size, others), latency_ms), seed)| {
        let parameters = Parameters {
            committee_size,
            epoch_length: EPOCH_LENGTH,
            phase_window_ms: 200 + 4 * latency_ms,
            max_latency: Duration::from_millis(latency_ms),
            fork_probability,
            ..Parameters::new_fault_free(seed)
        };
        Cluster::start(parameters, &primary, &others)
    })
}

/// Asserts P6, and that the honest validators joined the announcements of views 0 and 1.
fn assert_timely_despite_announcements(max_view: u32, fork_probability: f64) {
    for mut cluster in iterate_clusters(DeadlockTarget::Current, max_view, fork_probability) {
        cluster.assert_timely_heights(HEIGHT_COUNT);
        for view in 0..=max_view.min(1) {
            assert!(
                cluster.has_honest_timeout(view),
                "nobody joined view {view} with {}",
                cluster.description
            );
        }
    }
}

#[test]
fn heights_are_timely_when_the_primary_ends_view_0() {
    assert_timely_despite_announcements(0, 0.0);
}

#[test]
fn heights_are_timely_when_the_primary_announces_every_view() {
    assert_timely_despite_announcements(u32::MAX, 0.0);
}

#[test]
fn one_fork_is_certified_in_time_when_the_primary_announces_every_view() {
    assert_timely_despite_announcements(u32::MAX, 0.5);
}

#[test]
fn heights_are_timely_when_the_announcement_precedes_the_block() {
    for max_view in [0, u32::MAX] {
        for mut cluster in iterate_clusters(DeadlockTarget::Next, max_view, 0.0) {
            cluster.assert_timely_heights(HEIGHT_COUNT);
        }
    }
}

#[test]
fn heights_are_timely_when_the_chain_pauses_after_the_announcement() {
    for mut cluster in iterate_clusters(DeadlockTarget::Next, 0, 0.0) {
        for pause_seconds in [30, 10, 60] {
            cluster.assert_timely_heights(1);
            cluster.simulation.parameters.max_backlog = 0;
            cluster.simulation.advance_time(Duration::from_secs(pause_seconds));
        }
        cluster.assert_timely_heights(4);
    }
}

#[test]
fn announcement_for_a_slot_without_a_block_is_ignored() {
    let targets = [DeadlockTarget::Next, DeadlockTarget::Nonexistent];
    for mut cluster in targets.into_iter().flat_map(|target| iterate_clusters(target, 0, 0.0)) {
        cluster.assert_timely_heights(8);
        assert!(!cluster.has_honest_timeout(0), "a validator joined with {}", cluster.description);
    }
}
