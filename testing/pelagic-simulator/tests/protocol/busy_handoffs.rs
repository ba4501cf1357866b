//! Handoffs of exactly a quorum, which needs the members of a host that stalls or drops packets.

use std::thread;

use pelagic_simulator::LATENCY_LIMIT;
use pelagic_simulator::busy_handoff::BusyHandoff;

/// The slowest host loses two thirds of its time, so its queueing delay exceeds the usual target at any rate.
const STALLING_HOST: BusyHandoff = BusyHandoff {
    validators: 31,
    round_interval_ms: 500,
    lead_seconds: 24,
    hosts: 6,
    packets_per_second: 12_000,
    queue_ms: 35,
    steal_percent: 66,
    max_stall_ms: 160,
    seed: 0,
};

fn assert_timely_handoff(handoff: BusyHandoff) {
    let report = handoff.measure_handoff();
    println!("{report}");
    assert!(
        report.duration.is_some() && report.latency.tail <= LATENCY_LIMIT,
        "P6 or P8: seed {}\n{report}",
        handoff.seed
    );
}

#[test]
fn handoff_ends_in_time_beside_a_host_that_stalls() {
    thread::scope(|scope| {
        (0..2).for_each(|seed| {
            drop(scope.spawn(move || assert_timely_handoff(BusyHandoff { seed, ..STALLING_HOST })))
        })
    });
}

/// Expected to fail: "Short rounds on saturated hosts" in docs/known-issues.md. The slow hosts carry the heights, but not
/// the ceremony beside them.
#[test]
#[should_panic(expected = "P6 or P8")]
fn handoff_ends_in_time_beside_hosts_that_drop_packets() {
    assert_timely_handoff(BusyHandoff {
        round_interval_ms: 250,
        packets_per_second: 850,
        queue_ms: 50,
        steal_percent: 10,
        max_stall_ms: 50,
        ..STALLING_HOST
    });
}
