//! The latency that the network alone imposes on each height and subscriber.

use std::{collections::BTreeSet, time::Duration};

use super::{history::History, latency::Sample};
use crate::scenario::{Action, compute_quorum};

/// Returns the floor of `sample` in milliseconds, if the run has regions and one size, and a quorum ran at its release.
/// Each of the three steps also takes `step_time`.
pub fn compute_floor_ms(history: &History, sample: &Sample, step_time: Duration) -> Option<u64> {
    let (topology, region) = history.scenario.get_topology().zip(sample.region)?;
    if !history.scenario.committee.sizes.is_empty() {
        return None;
    }
    let time_ms = history.chain_start_ms + sample.release_ms;
    let absent_indices: BTreeSet<usize> = (history.faults.iter())
        .filter(|fault| {
            matches!(fault.action, Action::Kill { .. } | Action::Pause | Action::Partition { .. })
        })
        .filter(|fault| fault.time_ms.contains(&time_ms))
        .flat_map(|fault| fault.indices.iter().copied())
        .collect();
    let mut member_counts = vec![0; topology.count_regions()];
    for (index, region) in history.member_regions.iter().enumerate() {
        member_counts[*region] += usize::from(!absent_indices.contains(&index));
    }
    let quorum = compute_quorum(history.scenario.committee.validators);
    Some(topology.compute_floor(&member_counts, quorum, step_time)?[region].as_millis() as u64)
}
