//! The time from the end of a fault to the next final heights, where the quorum needs every running member.

use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

use crate::support::wait_for_height;

const COMMITTEE_SIZE: usize = 22;
/// A test that is expected to fail ends at its first late seed.
const SEARCHED_SEED_COUNT: u64 = 48;
/// An attempt then costs about as much as one with the reserves of 400 members.
const RETRY_FAN_OUT: usize = 128;

/// Returns a chain in three regions.
fn start_regional_chain(seed: u64) -> Simulation {
    start_chain(Parameters {
        committee_size: COMMITTEE_SIZE,
        epoch_length: 1000,
        max_backlog: 1000,
        regional_loss_probability: Some(0.0),
        config: Config { retry_fan_out: RETRY_FAN_OUT, ..Config::default() },
        is_synchronous: true,
        corrupts_shadows: false,
        ..Parameters::new_fault_free(seed)
    })
}

/// Returns the running members, those that `observer` knows as standing collectors first.
fn list_collectors_first(simulation: &Simulation, observer: usize) -> Vec<usize> {
    let collector_indices = simulation.nodes[observer].get_status().unwrap().collector_indices;
    let mut indices =
        Vec::from_iter((0..COMMITTEE_SIZE).filter(|index| simulation.nodes[*index].is_running()));
    indices.sort_by_key(|index| !collector_indices.contains(&(*index as u16)));
    indices
}

/// Returns the longest time that one of the next four heights takes after its predecessor.
fn measure_next_heights(simulation: &mut Simulation) -> Duration {
    let intervals = [(); 4].map(|()| {
        let (started_at, final_height) = (simulation.now, simulation.get_final_height().unwrap());
        wait_for_height(simulation, final_height + 1);
        simulation.now - started_at
    });
    intervals.into_iter().max().unwrap()
}

/// `apply_fault` returns when its fault ends.
fn assert_timely_heights_after(seed_count: u64, apply_fault: fn(&mut Simulation)) {
    for seed in 0..seed_count {
        let mut simulation = start_regional_chain(seed);
        simulation.advance_time(Duration::from_millis(70 * seed));
        apply_fault(&mut simulation);
        let duration = measure_next_heights(&mut simulation);
        println!("seed {seed}: {duration:?}");
        assert!(duration <= LATENCY_LIMIT, "P6: seed {seed} takes {duration:?}");
    }
}

fn crash_last_members(simulation: &mut Simulation) {
    (COMMITTEE_SIZE - simulation.get_fault_bound()..COMMITTEE_SIZE)
        .for_each(|index| simulation.crash_node(index));
    simulation.advance_time(Duration::from_secs(5));
}

/// Expected to fail: "Restarts and partitions with exactly a quorum" in docs/known-issues.md. The restarted member has reserved the next
/// height, so that needs view 2 (S17).
#[test]
#[should_panic(expected = "P6: ")]
fn heights_are_timely_after_the_restart_of_a_collector() {
    for seed in 0..SEARCHED_SEED_COUNT {
        let mut simulation = start_regional_chain(seed);
        crash_last_members(&mut simulation);
        simulation.advance_time(Duration::from_millis(80 * seed));
        let index = list_collectors_first(&simulation, 0)[0];
        simulation.crash_node(index);
        simulation.start_node(index);
        simulation.take_latencies();
        simulation.advance_time(Duration::from_secs(5));
        let latency = simulation.take_latencies().into_iter().max().unwrap();
        println!("seed {seed}: {latency:?}");
        assert!(latency <= LATENCY_LIMIT, "P6: seed {seed} takes {latency:?}");
    }
}

#[test]
fn heights_are_timely_after_a_partition_of_40_seconds() {
    assert_timely_heights_after(2, |simulation| {
        crash_last_members(simulation);
        simulation.set_message_filter(|envelope| envelope.sender % 2 == envelope.recipient % 2);
        simulation.advance_time(Duration::from_secs(40));
        simulation.set_message_filter(|_| true);
    });
}

/// Expected to fail: "Restarts and partitions with exactly a quorum" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: ")]
fn heights_are_timely_once_a_member_resumes_whose_collectors_have_died() {
    assert_timely_heights_after(SEARCHED_SEED_COUNT, |simulation| {
        let (indices, duration) = (list_collectors_first(simulation, 0), Duration::from_secs(60));
        simulation.stall_node(indices[COMMITTEE_SIZE - 1], duration);
        simulation.advance_time(duration / 2);
        indices[..simulation.get_fault_bound()].iter().for_each(|index| simulation.crash_node(*index));
        simulation.advance_time(duration / 2);
    });
}

/// Expected to fail, as the same issue. In a lag, only the lowest height replaces its collectors.
#[test]
#[should_panic(expected = "P6: ")]
fn heights_are_timely_if_the_collectors_fail_just_after_a_stall() {
    assert_timely_heights_after(SEARCHED_SEED_COUNT, |simulation| {
        let (fault_bound, duration) = (simulation.get_fault_bound(), Duration::from_secs(30));
        (0..=fault_bound).for_each(|index| simulation.stall_node(index, duration));
        simulation.advance_time(duration);
        measure_next_heights(simulation);
        let indices = list_collectors_first(simulation, COMMITTEE_SIZE - 1);
        indices[..fault_bound].iter().for_each(|index| simulation.crash_node(*index));
    });
}
