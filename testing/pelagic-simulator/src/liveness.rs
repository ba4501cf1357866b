//! A whole run: the fault phase, then a liveness phase in which only the dishonest validators still misbehave.

use std::time::Duration;

use pelagic_protocol::{EpochReport, SecretName, read_epoch_report};

use crate::cluster::{Statistics, trace};
use crate::node::Node;
use crate::overload::ENDLESS_EPOCH_LENGTH;
use crate::parameters::Parameters;
use crate::simulation::{Simulation, borrow_cluster};

/// Longer than several views at the maximum backoff.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(600);
/// Longer than a genesis ceremony.
const PROGRESS_WINDOW_COUNT: u32 = 16;
/// One hour of rounds, within which the 99th percentile must hold.
const PERCENTILE_HEIGHT_COUNT: u64 = 7200;
const CONVERGENCE_TIMEOUT_SECONDS: u32 = 120;

/// The result of a run that violated no invariant.
#[derive(Debug, PartialEq, Eq)]
pub struct Outcome {
    /// What happened. `excused_stalls` is 1 if more than `f` members of a committee were dishonest or lost their disks.
    pub statistics: Statistics,
    /// The virtual time at the end.
    pub duration: Duration,
    /// A hash of every effect of every node, with its time.
    pub effect_hash: u64,
}

/// Runs the fault phase and the liveness phase.
///
/// # Panics
/// If an invariant is violated, or if the validator panics.
pub fn run_seed(parameters: Parameters) -> Outcome {
    let mut simulation = Simulation::new(parameters);
    trace!(simulation, "{:?}", simulation.parameters);
    trace!(
        simulation,
        "{:?}",
        simulation.nodes.iter().map(|node| (node.get_peer(), &node.role)).collect::<Vec<_>>()
    );
    simulation.execute_steps(&simulation.parameters.plan.clone().map(|plan| plan.steps).unwrap_or_default());
    simulation.advance_time(simulation.parameters.fault_duration.saturating_sub(simulation.now));
    trace!(simulation, "the liveness phase starts");
    if check_progress(&mut simulation) {
        // An overload itself delays heights, so `Step::RequireLatency` checks those after it.
        if simulation.parameters.hardware.is_none() {
            check_latency_percentile(&mut simulation, (0, 0));
        }
        check_restoration(&mut simulation);
        check_convergence(&mut simulation);
    } else {
        borrow_cluster!(simulation).increment_counter("excused_stalls");
    }
    simulation.checker.check_history(borrow_cluster!(simulation));
    borrow_cluster!(simulation).add_to_counter("final_heights", count_heights(&simulation));
    Outcome {
        statistics: simulation.statistics.into_inner(),
        duration: simulation.now,
        effect_hash: simulation.effect_hash.get_value(),
    }
}

fn count_heights(simulation: &Simulation) -> u64 {
    simulation.get_final_height().map_or(0, |height| height + 1 - simulation.parameters.first_height)
}

/// Requires final heights into the next epoch. Returns `false` for a stall that the assumptions allow.
fn check_progress(simulation: &mut Simulation) -> bool {
    let start_height = simulation.get_final_height().unwrap_or(simulation.parameters.first_height);
    let schedule = simulation.genesis.schedule;
    let target_height = match schedule.epoch_length {
        ENDLESS_EPOCH_LENGTH => start_height + 5,
        _ => schedule.compute_handoff_height(schedule.compute_epoch(start_height + 3)) + 2,
    };
    let timeout = PROGRESS_TIMEOUT + PROGRESS_WINDOW_COUNT * schedule.phase_window;
    while simulation.get_final_height() < Some(target_height) {
        let previous = simulation.get_final_height();
        if !simulation.run_until(timeout, |simulation| simulation.get_final_height() > previous) {
            trace_nodes(simulation);
            assert!(
                is_fault_bound_exceeded(simulation),
                "liveness: no height after {previous:?} became final in {timeout:?}"
            );
            return false;
        }
    }
    true
}

/// Requires P6's 99th percentile of the heights from now into the next epoch.
pub(crate) fn check_further_latency(simulation: &mut Simulation) {
    let excluded_counts = (simulation.get_counter("late_heights"), count_heights(simulation));
    if check_progress(simulation) {
        check_latency_percentile(simulation, excluded_counts);
    }
}

/// Requires P6's 99th percentile. An election that dishonest proposers win delays a few heights, so a run with late
/// heights continues until they are at most 1% of all. `excluded_counts` has the late heights and all heights to leave out.
fn check_latency_percentile(simulation: &mut Simulation, excluded_counts: (u64, u64)) {
    loop {
        let late_count = simulation.get_counter("late_heights") - excluded_counts.0;
        let height_count = count_heights(simulation) - excluded_counts.1;
        if late_count * 100 <= height_count {
            return;
        }
        assert!(
            late_count * 100 <= PERCENTILE_HEIGHT_COUNT && check_progress(simulation),
            "P6: {late_count} of {height_count} heights exceed 2 s"
        );
    }
}

/// Returns whether the dishonest members and lost disks of a committee together exceed `f`.
fn is_fault_bound_exceeded(simulation: &Simulation) -> bool {
    simulation
        .checker
        .get_log()
        .get_committees()
        .iter()
        .any(|committee| simulation.nodes.count_faulty_members(committee) >= committee.get_weak_quorum())
}

/// Requires every honest member to report that it is restored, or to leave the committee, while the chain runs.
fn check_restoration(simulation: &mut Simulation) {
    let mut indices = simulation.nodes.list_indices(|node| !node.is_dishonest());
    let deadline =
        simulation.now + PROGRESS_TIMEOUT + PROGRESS_WINDOW_COUNT * simulation.genesis.schedule.phase_window;
    loop {
        let members = simulation.list_members(simulation.checker.get_log().get_newest_committee());
        indices.retain(|index| members.contains(index) && !simulation.nodes[*index].is_ready());
        let Some(&index) = indices.first() else { return };
        if simulation.now >= deadline {
            trace_nodes(simulation);
            let reasons =
                simulation.nodes[index].get_status().map(|status| status.diagnostics.unready_reasons);
            panic!("liveness: node {index} is never restored, and has the reasons {reasons:?}");
        }
        simulation.advance_time(Duration::from_millis(50));
    }
}

/// Stops the chain, and requires every honest node to catch up, backfill, erase and, if it has left, retire.
fn check_convergence(simulation: &mut Simulation) {
    simulation.parameters.max_backlog = 0;
    let find_defect = |simulation: &Simulation| {
        (0..simulation.nodes.len())
            .find_map(|index| find_node_defect(simulation, index))
            .or_else(|| find_divergence(simulation))
    };
    for _ in 0..CONVERGENCE_TIMEOUT_SECONDS * 4 {
        if find_defect(simulation).is_none() {
            return;
        }
        simulation.advance_time(Duration::from_millis(250));
    }
    trace_nodes(simulation);
    if let Some(defect) = find_defect(simulation) {
        panic!("{defect}");
    }
}

fn find_node_defect(simulation: &Simulation, index: usize) -> Option<String> {
    let (node, final_height) = (&simulation.nodes[index], simulation.get_final_height()?);
    if node.is_dishonest() || node.is_decommissioned {
        return None;
    }
    let committee = simulation.get_committee(simulation.genesis.schedule.compute_epoch(final_height))?;
    if committee.find_index(&node.get_peer()).is_some() {
        let (published, ranges) =
            (node.get_published_height(), node.disk.lock_contents().list_history_ranges());
        if published != Some(final_height) {
            return Some(format!("liveness: node {index} serves {published:?}; expected {final_height}"));
        }
        if ranges != [simulation.parameters.first_height..=final_height] {
            return Some(format!("P4: the history of node {index} is {ranges:?} after backfill"));
        }
        if let count @ 1.. = node.get_status()?.unsealed_segment_count {
            return Some(format!("liveness: node {index} lacks the seals of {count} segments"));
        }
    }
    if let Some(name) = simulation.checker.find_obsolete_secret(borrow_cluster!(simulation), index) {
        return Some(format!("S10: node {index} never erased {name}"));
    }
    let status = node.get_status()?;
    // A key that it has registered for a replaced roster stays until a height is final under the new sharing.
    let final_ceremony =
        simulation.checker.get_log().get_retainable_activations().first()?.open.header.ceremony;
    let has_fresh_key = node.disk.lock_contents().secrets.keys().any(|name| {
        matches!(SecretName::parse_name(name), Some(SecretName::FreshKey(ceremony)) if ceremony > final_ceremony)
    });
    (!status.can_delete_data && !has_fresh_key && has_left(simulation, node, final_height))
        .then(|| format!("liveness: the leaver {index} is {:?}, and may not delete its data", status.state))
}

/// The public answers that depend only on the final heights and the control logs.
#[derive(Debug, PartialEq)]
struct Answers {
    epoch: u64,
    sealed_epoch: Option<u64>,
    carried_over: Option<bool>,
    report: Option<EpochReport>,
}

fn read_answers(simulation: &Simulation, node: &Node) -> Option<Answers> {
    let status = node.get_status()?;
    let mut report =
        read_epoch_report(&node.disk, &simulation.genesis.schedule, status.epoch, status.final_height)
            .ok()
            .flatten();
    // These include the complaints that only this node has received.
    for ceremony in report.iter_mut().flat_map(|report| &mut report.ceremonies) {
        ceremony.disqualifications.clear();
    }
    Some(Answers {
        epoch: status.epoch,
        sealed_epoch: status.sealed_epoch,
        carried_over: status.carried_over,
        report,
    })
}

/// Returns a difference between the honest members of the next height that a restart or a jump has left.
fn find_divergence(simulation: &Simulation) -> Option<String> {
    let epoch = simulation.genesis.schedule.compute_epoch(simulation.get_final_height()? + 1);
    let mut members = simulation.list_members(simulation.get_committee(epoch)?);
    members.retain(|&index| {
        !simulation.nodes[index].is_dishonest() && !simulation.nodes[index].is_decommissioned
    });
    let expected = read_answers(simulation, &simulation.nodes[members[0]]);
    members.iter().find_map(|&index| {
        let node = &simulation.nodes[index];
        let answers = read_answers(simulation, node);
        if answers != expected {
            return Some(format!(
                "replay: node {index} has {answers:?}, but node {} has {expected:?}",
                members[0]
            ));
        }
        let missing = simulation.checker.get_log().get_live_activations().iter().find(|activation| {
            !node.is_faulty()
                && activation.receivers.find_index(&node.get_peer()).is_some()
                && !node.disk.lock_contents().secrets.contains_key(&activation.get_share_name())
        })?;
        Some(format!("replay: node {index} never derived {}", missing.get_share_name()))
    })
}

/// Returns whether `node` was a member only before the epoch of `final_height`, and is in no pending roster.
fn has_left(simulation: &Simulation, node: &Node, final_height: u64) -> bool {
    let log = simulation.checker.get_log();
    let last_log =
        log.get_committees().iter().rposition(|committee| committee.find_index(&node.get_peer()).is_some());
    last_log.is_some_and(|log| log as u64 <= simulation.genesis.schedule.compute_epoch(final_height))
        && log
            .get_rosters(log.get_newest_log())
            .iter()
            .all(|roster| roster.find_index(&node.get_peer()).is_none())
}

fn trace_nodes(simulation: &Simulation) {
    for (index, node) in simulation.nodes.iter().enumerate() {
        trace!(simulation, "node {index}: {:?}", node.get_status());
        trace!(simulation, "node {index}: {:?}", node.disk.lock_contents().secrets.keys());
    }
}
