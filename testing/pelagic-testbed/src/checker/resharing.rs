//! P7 (the group key survives) and P8 (no `f` members prevent a handoff), as far as a record shows them.

use std::collections::{BTreeMap, BTreeSet};

use super::{Verdict, history::History, latency::Outage};
use crate::{
    record::Event,
    scenario::{Scenario, compute_fault_bound, compute_quorum},
    schedule::FIRST_HEIGHT,
};

/// P7: the key can still sign at the end, and every reachable member that kept its disk has a share.
/// Unless `ignore_latency`, a returning member has one within an epoch and a half, which contain a whole handoff.
pub fn check_key_survival(history: &History, ignore_latency: bool) -> Verdict {
    let size = history.scenario.committee.validators;
    let handoff_count =
        history.certificates.iter().filter_map(|certificate| history.count_handoffs(certificate)).max();
    let quorum = compute_quorum(history.scenario.list_member_indices(handoff_count.unwrap_or(0)).len());
    let lost_indices = history.collect_lost_disks();
    let mut violations = Vec::new();
    let limit_ms = history.scenario.committee.epoch_length * history.scenario.feed.round_interval_ms * 3 / 2;
    let mut holders = BTreeSet::new();
    for event in &history.other_events {
        match event {
            Event::FinalShare { validator, has_share: true } => drop(holders.insert(validator % size)),
            Event::FinalShare { validator, .. } if !lost_indices.contains(&(validator % size)) => {
                violations.push(format!("validator {validator} kept its disk and ended without a share"));
            }
            Event::ShareRestored { validator, elapsed_ms } if *elapsed_ms > limit_ms && !ignore_latency => {
                violations.push(format!(
                    "validator {validator} had no share for {elapsed_ms} ms; the limit is {limit_ms}"
                ));
            }
            _ => {}
        }
    }
    let last_height = history.schedule.get_last_height();
    if holders.len() < quorum
        && history.certificates.iter().all(|certificate| certificate.height < last_height)
    {
        let holder_count = holders.len();
        violations.insert(
            0,
            format!("height {last_height} is not certified, and {holder_count} members report a share; the quorum is {quorum}"),
        );
    }
    let evidence =
        format!("{} members end with a share, {} disks were lost", holders.len(), lost_indices.len());
    Verdict { name: "P7", evidence, violations }
}

/// P8: an epoch with a pending roster carries over only if an outage, or more than `f` faulty members,
/// affected the half of it in which the handoff runs. Unless `ignore_latency`, a handoff also keeps its time bound.
pub fn check_handoffs(history: &History, outages: &[Outage], ignore_latency: bool) -> Verdict {
    let scenario = &history.scenario;
    let epoch_length = scenario.committee.epoch_length;
    // The number of handoffs before each epoch, and when a client first saw that epoch.
    let mut epochs = BTreeMap::new();
    for (height, (certificate, received_ms)) in history.collect_first_receipts() {
        if let Some(count) = history.count_handoffs(certificate) {
            let epoch = height.saturating_sub(FIRST_HEIGHT) / epoch_length;
            epochs.entry(epoch).or_insert((count, received_ms)).0 = count;
        }
    }
    let mut violations = Vec::new();
    let (mut completed_count, mut excused_count) = (0, 0);
    for (&epoch, &(count, _)) in epochs.iter().filter(|(_, (count, _))| *count < scenario.committee.handoffs)
    {
        let next_height = FIRST_HEIGHT + (epoch + 1) * epoch_length;
        let open_ms = history.get_release_ms(next_height - 1 - scenario.compute_handoff_lead());
        let Some((open_ms, boundary_ms)) = open_ms.zip(history.get_release_ms(next_height)) else { continue };
        let (next_count, end_ms) = epochs.get(&(epoch + 1)).copied().unwrap_or((count, boundary_ms));
        let faults =
            history.faults.iter().filter(|fault| fault.time_ms.start < end_ms && open_ms < fault.time_ms.end);
        let faulty_indices: BTreeSet<usize> = (0..scenario.committee.validators)
            .filter(|index| scenario.get_behavior(*index).is_some())
            .chain(faults.flat_map(|fault| fault.indices.iter().copied()))
            .collect();
        let exceeds_fault_bound = [count, count + 1].into_iter().any(|count| {
            let members = scenario.list_member_indices(count);
            members.iter().filter(|index| faulty_indices.contains(index)).count()
                > compute_fault_bound(members.len())
        });
        let has_outage = outages.iter().any(|outage| {
            outage.host.is_none() && outage.time_ms.start < end_ms && open_ms < outage.time_ms.end
        });
        if next_count > count {
            completed_count += 1;
        } else if has_outage || exceeds_fault_bound {
            excused_count += 1;
        } else {
            let faulty_count = faulty_indices.len();
            violations.push(format!("epoch {epoch} did not hand off, with {faulty_count} faulty members"));
        }
    }
    let limit_ms = compute_handoff_limit_ms(scenario);
    for time_ms in
        history.handoffs.iter().filter(|time_ms| time_ms.end - time_ms.start > limit_ms && !ignore_latency)
    {
        if outages
            .iter()
            .all(|outage| outage.time_ms.end < time_ms.start || time_ms.end < outage.time_ms.start)
        {
            violations
                .push(format!("a handoff took {} ms; the limit is {limit_ms}", time_ms.end - time_ms.start));
        }
    }
    let evidence = format!("{completed_count} handoffs, {excused_count} missed without a quorum");
    Verdict { name: "P8", evidence, violations }
}

/// Returns the windows of P8 in `docs/protocol/promises.md`, plus 2 s and 100 ms per member for computation and agreement.
fn compute_handoff_limit_ms(scenario: &Scenario) -> u64 {
    let committee = &scenario.committee;
    let fault_bound = compute_fault_bound(committee.validators) as u64;
    let window_ms = scenario
        .find_phase_window_ms()
        .unwrap_or(committee.epoch_length * scenario.feed.round_interval_ms / 32);
    let window_count = 4 + 2 * u64::from((fault_bound + 1).ilog2()) + 3 * fault_bound.min(6);
    window_count * window_ms + 2_000 + 100 * committee.validators as u64
}
