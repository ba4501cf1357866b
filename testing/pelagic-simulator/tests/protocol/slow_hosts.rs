//! A quorum that needs the members of a host with little processor time.

use std::time::Duration;

use pelagic_simulator::overload::{measure_backlog, start_chain};
use pelagic_simulator::{LATENCY_LIMIT, Parameters, Simulation};

const COMMITTEE_SIZE: usize = 31;
const HOST_COUNT: usize = 6;
/// As for 16 members on one core, of which a hypervisor takes 80%.
const SLOW_CORES_PER_MEMBER: f64 = 0.0125;
/// The time within which a member that has lost its disk has a share again.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a chain on one site, 3 s after `f` members outside the slow host 0 have lost their disks, and those members.
fn wipe_disks_beside_slow_host() -> (Simulation, Vec<usize>) {
    let mut parameters = Parameters {
        phase_window_ms: 4000,
        max_latency: Duration::from_millis(1),
        corrupts_shadows: false,
        ..Parameters::new_with_hardware(0, COMMITTEE_SIZE)
    };
    parameters.get_hardware().host_count = HOST_COUNT;
    let mut simulation = start_chain(parameters);
    let core_count = SLOW_CORES_PER_MEMBER * COMMITTEE_SIZE.div_ceil(HOST_COUNT) as f64;
    simulation.parameters.get_hardware().host_core_counts.insert(0, core_count);
    simulation.advance_time(Duration::from_secs(10));
    let indices = Vec::from_iter((1..COMMITTEE_SIZE).step_by(3));
    indices.iter().for_each(|index| simulation.wipe_disk(*index));
    simulation.advance_time(Duration::from_secs(3));
    (simulation, indices)
}

fn count_share_holders(simulation: &Simulation) -> usize {
    simulation.nodes.iter().filter(|node| node.get_status().is_some_and(|status| status.has_share)).count()
}

/// Runs until every member has a share, or for `timeout`. Requires P6 of every height so far.
fn assert_timely_finality(simulation: &mut Simulation, timeout: Duration) {
    let (deadline, mut max_latency) = (simulation.now + timeout, Duration::ZERO);
    while simulation.now < deadline && count_share_holders(simulation) < COMMITTEE_SIZE {
        simulation.statistics.get_mut().clear();
        simulation.advance_time(Duration::from_secs(2));
        let latency = simulation.take_latencies().into_iter().max().unwrap_or_default();
        let backlog = measure_backlog(simulation);
        let [packet_count, retry_count] =
            ["sent_packets", "retries"].map(|name| simulation.get_counter(name));
        println!(
            "{:.1?}: latency {latency:.1?}, backlog {backlog}, {} shares, {packet_count} packets, {retry_count} retries",
            simulation.now,
            count_share_holders(simulation)
        );
        let min_pending_latency =
            simulation.genesis.schedule.round_interval * backlog.saturating_sub(1) as u32;
        max_latency = max_latency.max(latency).max(min_pending_latency);
    }
    assert!(max_latency <= LATENCY_LIMIT, "P6: a height takes {max_latency:?}");
}

#[test]
fn exact_quorum_beside_a_slow_host_keeps_finality_within_its_limit() {
    let (mut simulation, _) = wipe_disks_beside_slow_host();
    assert_timely_finality(&mut simulation, Duration::from_secs(10));
}

/// Expected to fail: "Short rounds on saturated hosts" in docs/known-issues.md. The handshakes and polls of the wiped
/// members take several seconds of the slow host's spare capacity.
#[test]
#[should_panic(expected = "P6")]
fn wiped_members_get_shares_beside_a_slow_host_while_finality_keeps_its_limit() {
    let (mut simulation, indices) = wipe_disks_beside_slow_host();
    indices.into_iter().for_each(|index| simulation.start_node(index));
    assert_timely_finality(&mut simulation, REFRESH_TIMEOUT);
    assert_eq!(count_share_holders(&simulation), COMMITTEE_SIZE, "P7: the refresh has not ended");
}
