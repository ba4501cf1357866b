//! The delay between the first request for a refresh and its Open entry.

use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{record_traffic, stop_chain_at, wait_until};

/// Wipes two of 16 validators, starts the second `gap` after the first has requested a refresh, and returns the
/// number of refreshes until both have a share. The refresh delay is 240 ms at this size.
fn count_refreshes(gap: Duration) -> u64 {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 16,
        epoch_length: 1000,
        // A second refresh needs a final height under the first, which waits this long for the wiped member (K7).
        config: Config { refresh_grace_period: Duration::from_secs(1), ..Config::default() },
        ..Parameters::new_fault_free(1)
    });
    stop_chain_at(&mut simulation, 1);
    (0..2).for_each(|index| simulation.wipe_disk(index));
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.start_node(0);
    wait_until(&mut simulation, |_| {
        traffic.take().iter().any(|(_, message)| {
            matches!(message, Message::Ceremony(CeremonyMessage::Registration { registration, .. }) if registration.needs_share)
        })
    });
    simulation.advance_time(gap);
    simulation.start_node(1);
    simulation.parameters.max_backlog = 1;
    simulation.advance_time(Duration::from_secs(5));
    assert!(simulation.nodes.iter().all(|node| node.get_status().unwrap().has_share));
    simulation.get_counter("refreshes")
}

#[test]
fn requests_within_the_delay_share_one_refresh() {
    assert_eq!(count_refreshes(Duration::from_millis(100)), 1);
}

/// The first refresh encrypts to its authentication key.
#[test]
fn member_that_starts_after_the_window_needs_no_other_refresh() {
    assert_eq!(count_refreshes(Duration::from_secs(1)), 1);
}
