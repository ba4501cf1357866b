//! The end of a stall whose retries have used up the budget (C13).

use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

use crate::support::wait_for_height;

const COMMITTEE_SIZE: usize = 22;
const FAULT_BOUND: usize = (COMMITTEE_SIZE - 1) / 3;
/// An attempt then costs about as much as one with the reserves of 400 members.
const RETRY_FAN_OUT: usize = 128;

/// Returns the time until the next height is final.
fn measure_next_height(simulation: &mut Simulation) -> Duration {
    let (started_at, final_height) = (simulation.now, simulation.get_final_height().unwrap());
    wait_for_height(simulation, final_height + 1);
    simulation.now - started_at
}

/// Stops `f + 1` members for `duration`: the standing collectors, the leader first, and then others. Only the one at
/// `resumed_offset` of that list returns. The steps after the votes can then afford neither a timeout nor an attempt.
fn assert_timely_after_stall(seed: u64, resumed_offset: usize, duration: Duration) {
    let mut simulation = start_chain(Parameters {
        committee_size: COMMITTEE_SIZE,
        epoch_length: 1000,
        max_backlog: 1000,
        config: Config { retry_fan_out: RETRY_FAN_OUT, ..Config::default() },
        is_synchronous: true,
        ..Parameters::new_fault_free(seed)
    });
    // Every member has the final height, and no higher block, when the stall starts.
    measure_next_height(&mut simulation);
    simulation.advance_time(Duration::from_millis(100));
    let collector_indices = simulation.nodes[0].get_status().unwrap().collector_indices;
    let mut stopped = Vec::from_iter(collector_indices.into_iter().map(usize::from));
    stopped.extend(Vec::from_iter((0..COMMITTEE_SIZE).filter(|index| !stopped.contains(index))));
    let resumed_index = stopped.remove(resumed_offset);
    stopped[..FAULT_BOUND].iter().for_each(|index| simulation.crash_node(*index));
    simulation.stall_node(resumed_index, duration);
    simulation.advance_time(duration);
    let intervals = [(); 4].map(|()| measure_next_height(&mut simulation));
    println!("seed {seed}: {intervals:?}");
    assert!(intervals.iter().all(|interval| *interval <= LATENCY_LIMIT), "P6: seed {seed}");
}

#[test]
fn heights_after_a_stall_are_timely_although_the_standing_collectors_stay_down() {
    (0..3).for_each(|seed| assert_timely_after_stall(seed, FAULT_BOUND, Duration::from_secs(30 + seed)));
}

/// Its vote quorum shows that the attempts were a false alarm, but says nothing about the collectors of the other steps.
#[test]
fn heights_after_a_stall_are_timely_if_the_leader_is_the_only_collector_that_returns() {
    (0..6).for_each(|seed| assert_timely_after_stall(seed, 0, Duration::from_secs(60 + seed)));
}
