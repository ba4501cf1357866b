//! Ceremonies that end although something has delayed them.

use std::time::Duration;

use pelagic_simulator::{Parameters, Simulation};

use crate::support::{
    TIMEOUT, is_activate_candidate, is_ready, is_repair_message, replace_member, start_joiner, stop_chain_at,
};

const MEMBER: usize = 1;

fn has_share(simulation: &Simulation) -> bool {
    simulation.nodes[MEMBER].get_status().is_some_and(|status| status.has_share)
}

fn get_sealed_epoch(simulation: &Simulation) -> Option<u64> {
    simulation.nodes[MEMBER].get_status().unwrap().sealed_epoch
}

/// Returns a cluster whose epochs are shorter than a ceremony.
fn start_short_epochs() -> Simulation {
    let (max_latency, parameters) = (Duration::from_millis(100), Parameters::new_fault_free(1));
    let mut simulation =
        Simulation::new(Parameters { epoch_length: 4, round_interval_ms: 100, max_latency, ..parameters });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(4)));
    simulation
}

fn lose_disk_in_short_epochs() -> Simulation {
    let mut simulation = start_short_epochs();
    simulation.wipe_disk(MEMBER);
    simulation.start_node(MEMBER);
    simulation
}

#[test]
fn lost_share_is_replaced_in_epochs_that_are_shorter_than_a_ceremony() {
    let timeout = Duration::from_secs(20);
    let has_succeeded = lose_disk_in_short_epochs().run_until(timeout, has_share);
    assert!(has_succeeded, "P7: node {MEMBER} has no share after {timeout:?}");
}

/// Runs up to the first height of `epoch`, and returns the longest time in which no height became final.
fn measure_longest_stall(simulation: &mut Simulation, epoch: u64) -> Duration {
    let mut longest = Duration::ZERO;
    while simulation.get_final_height() < Some(simulation.genesis.schedule.compute_first_height(epoch)) {
        let (height, started_at) = (simulation.get_final_height(), simulation.now);
        assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > height));
        longest = longest.max(simulation.now - started_at);
    }
    longest
}

/// R7 gives the refresh of log 12 about 20 phase windows, which is 4 s. The member gets no answer to its repair.
#[test]
fn refresh_that_cannot_end_defers_a_carry_over_only_for_a_limited_time_and_an_unready_member() {
    let stalls = [start_short_epochs(), lose_disk_in_short_epochs()].map(measure_stall_without_a_refresh);
    assert!(stalls[0] < 2000 && (2000..5000).contains(&stalls[1]), "the stalls are {stalls:?} ms");
}

/// Expected to fail: "Epochs shorter than a ceremony" in docs/known-issues.md.
#[test]
#[should_panic(expected = "P6: finality paused")]
fn refresh_that_cannot_end_defers_no_carry_over() {
    let stall = measure_stall_without_a_refresh(lose_disk_in_short_epochs());
    assert!(stall < 2000, "P6: finality paused for {stall} ms");
}

/// Returns the longest stall in ms, while no refresh and no repair can end.
fn measure_stall_without_a_refresh(mut simulation: Simulation) -> u128 {
    simulation
        .set_message_filter(|envelope| !is_activate_candidate(envelope) && !is_repair_message(envelope));
    measure_longest_stall(&mut simulation, 14).as_millis()
}

#[test]
fn refresh_does_not_pause_finality_in_epochs_that_are_shorter_than_a_ceremony() {
    let [control_stall, stall] = [start_short_epochs(), lose_disk_in_short_epochs()].map(|mut simulation| {
        simulation.parameters.max_latency = Duration::from_millis(250);
        measure_longest_stall(&mut simulation, 30)
    });
    let limit = Duration::from_secs(2);
    assert!(control_stall <= limit, "control_stall is {control_stall:?}");
    assert!(stall <= limit, "P6: finality paused for {stall:?}");
}

/// Returns a cluster with short epochs, in which a second member has lost its disk, which S20 does not let a repair return.
fn lose_second_disk_in_short_epochs() -> Simulation {
    let mut simulation = start_short_epochs();
    simulation.wipe_disk(0);
    simulation.start_node(0);
    assert!(simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, 0)));
    assert_eq!(simulation.get_counter("refreshes"), 0);
    simulation.wipe_disk(MEMBER);
    simulation.start_node(MEMBER);
    simulation
}

#[test]
fn share_beyond_f_losses_is_replaced_in_epochs_that_are_shorter_than_a_ceremony() {
    assert!(lose_second_disk_in_short_epochs().run_until(Duration::from_secs(20), has_share));
}

/// Expected to fail: a CarryOver would abandon the refresh that replaces the lost share, so R7 defers it.
#[test]
#[should_panic(expected = "P6: finality paused")]
fn loss_beyond_f_does_not_pause_finality_in_epochs_that_are_shorter_than_a_ceremony() {
    let mut simulation = lose_second_disk_in_short_epochs();
    simulation.parameters.max_latency = Duration::from_millis(250);
    let stall = measure_longest_stall(&mut simulation, 50);
    assert!(stall <= Duration::from_secs(2), "P6: finality paused for {stall:?}");
}

/// The members of an earlier build would not end the refresh either.
#[test]
fn successive_restarts_defer_no_carry_over() {
    let mut simulation = start_short_epochs();
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    for (index, epoch) in (0..4).zip([10, 18, 26, 34]) {
        simulation.crash_node(index);
        simulation.start_node(index);
        let stall = measure_longest_stall(&mut simulation, epoch);
        assert!(stall < Duration::from_secs(3), "finality paused for {stall:?} before epoch {epoch}");
    }
}

#[test]
fn member_that_restarts_whenever_it_is_restored_defers_no_carry_over() {
    let mut simulation = start_short_epochs();
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    for _ in 0..8 {
        simulation.crash_node(MEMBER);
        simulation.start_node(MEMBER);
        let mut progress = (simulation.get_final_height(), simulation.now);
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            if simulation.get_final_height() > progress.0 {
                progress = (simulation.get_final_height(), simulation.now);
            }
            assert!(simulation.now < progress.1 + Duration::from_secs(3), "finality pauses at {progress:?}");
            is_ready(simulation, MEMBER)
        }));
        // Its claim reaches the others.
        simulation.advance_time(Duration::from_millis(150));
    }
}

#[test]
fn control_lost_share_is_replaced_once_the_chain_pauses() {
    let mut simulation = lose_disk_in_short_epochs();
    let first_height = simulation.genesis.schedule.compute_first_height(6);
    // R1 allows a refresh only before the lead, which starts at the third height of each epoch.
    stop_chain_at(&mut simulation, first_height);
    let has_refreshed = |simulation: &Simulation| simulation.get_counter("refreshes") > 0;
    assert!(simulation.run_until(TIMEOUT, |simulation| has_share(simulation) && has_refreshed(simulation)));
}

/// The genesis sharing is overdue in log 4, which the committee of epoch 3 keeps. In another log, the handoff's Open
/// abandons the refresh (R7).
#[test]
fn only_the_refresh_of_an_overdue_sharing_continues_in_the_lead() {
    const EPOCH_LENGTH: u64 = 40;
    let refresh_counts = [2, 3].map(|epoch| {
        let mut simulation =
            Simulation::new(Parameters { epoch_length: EPOCH_LENGTH, ..Parameters::new_fault_free(1) });
        let wait_for_offset = |simulation: &mut Simulation, offset: u64| {
            let height = Some(epoch * EPOCH_LENGTH + offset);
            assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= height));
        };
        assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(2)));
        simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
        wait_for_offset(&mut simulation, EPOCH_LENGTH * 3 / 4);
        simulation.set_message_filter(|_| true);
        wait_for_offset(&mut simulation, EPOCH_LENGTH - 1);
        simulation.get_counter("refreshes")
    });
    assert_eq!(refresh_counts, [0, 1]);
}

/// Expected to fail: each CarryOver abandons the handoff, and deferring it would pause finality in every epoch.
#[test]
#[should_panic(expected = "no roster took effect")]
fn roster_takes_effect_in_epochs_that_are_shorter_than_a_ceremony() {
    const LAST_EPOCH: u64 = 60;
    let mut simulation = start_short_epochs();
    let joiner = start_joiner(&mut simulation);
    let mut accepted_count = 0;
    for epoch in get_sealed_epoch(&simulation).unwrap() + 2..=LAST_EPOCH {
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            simulation.nodes[..4]
                .iter()
                .all(|node| node.get_status().unwrap().sealed_epoch >= Some(epoch - 1))
        }));
        if simulation.list_members(simulation.get_committee(epoch - 1).unwrap()).contains(&joiner) {
            return;
        }
        replace_member(&mut simulation, epoch, 3, joiner);
        accepted_count += 1;
    }
    assert!(accepted_count >= 16, "accepted_count is {accepted_count}");
    panic!("no roster took effect in {accepted_count} epochs");
}
