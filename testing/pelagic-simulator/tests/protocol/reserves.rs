//! An attacker that pauses each collector as soon as any member lists it (C8).

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

use crate::support::wait_for_height;

const COMMITTEE_SIZE: usize = 31;

/// `f` exceeds the ranked collectors and the backups of several draws together, as it does in a large committee.
fn start_chain(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(Parameters {
        committee_size: COMMITTEE_SIZE,
        epoch_length: 1000,
        config: Config { collector_count: 2, backup_count: 1, ..Config::default() },
        is_synchronous: true,
        regional_loss_probability: Some(0.0),
        ..Parameters::new_fault_free(seed)
    });
    wait_for_height(&mut simulation, 2);
    simulation
}

/// Pauses the listed collectors for `duration`, until `paused` has `f` members. Returns the longest time between two
/// final heights.
fn pause_collectors(
    simulation: &mut Simulation,
    paused: &mut BTreeSet<usize>,
    duration: Duration,
) -> Duration {
    let (mut final_height, mut finalized_at) = (simulation.get_final_height(), simulation.now);
    let (deadline, mut max_interval) = (simulation.now + duration, Duration::ZERO);
    while simulation.now < deadline {
        let observer = (0..COMMITTEE_SIZE).find(|index| !paused.contains(index)).unwrap();
        for index in simulation.nodes[observer].get_status().unwrap().collector_indices {
            if paused.len() < simulation.get_fault_bound() && paused.insert(index.into()) {
                simulation.pause_node(index.into());
            }
        }
        simulation.advance_time(Duration::from_millis(2));
        max_interval = max_interval.max(simulation.now - finalized_at);
        if simulation.get_final_height() != final_height {
            (final_height, finalized_at) = (simulation.get_final_height(), simulation.now);
        }
    }
    max_interval
}

#[test]
fn pausing_each_announced_collector_keeps_finality_within_its_limit() {
    for seed in 0..2 {
        let (mut simulation, mut paused) = (start_chain(seed), BTreeSet::new());
        let max_interval = pause_collectors(&mut simulation, &mut paused, Duration::from_secs(5));
        // A height that is still pending has no latency yet.
        let final_height = simulation.get_final_height().unwrap();
        wait_for_height(&mut simulation, final_height + 2);
        let max_latency = simulation.take_latencies().into_iter().max().unwrap();
        assert!(
            max_interval.max(max_latency) <= LATENCY_LIMIT,
            "seed {seed}: {max_interval:?}, {max_latency:?}"
        );
        assert_eq!(paused.len(), simulation.get_fault_bound(), "seed {seed}");
    }
}
