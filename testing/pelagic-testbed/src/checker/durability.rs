//! P4: every height reported final is on `f + 1` disks, and the reported heights have no gap.

use std::collections::{BTreeSet, HashMap};

use super::{Verdict, history::History};
use crate::{disk::census::Census, record::Request, scenario::compute_fault_bound, schedule::FIRST_HEIGHT};

/// P4.
pub fn check_durability(history: &History) -> Verdict {
    let mut violations = Vec::new();
    let mut evidence = Vec::new();
    for label in history.censuses.keys() {
        let verdict = count_durable_copies(history, label);
        evidence.push(verdict.evidence);
        violations.extend(verdict.violations);
    }
    if evidence.is_empty() {
        violations.push("the record has no census of the disks".to_owned());
    }
    let receipts = history.collect_first_receipts();
    let highest = receipts.keys().next_back().copied().unwrap_or(0);
    for height in (FIRST_HEIGHT..highest).filter(|height| !receipts.contains_key(height)) {
        violations.push(format!("height {height} was never served, although height {highest} is final"));
    }
    check_retractions(history, &mut violations);
    Verdict { name: "P4", evidence: evidence.join("; "), violations }
}

/// Counts, in the census `label`, the disks that hold each height that a client had received by then.
pub fn count_durable_copies(history: &History, label: &str) -> Verdict {
    let censuses: &[(u64, Census)] = history.censuses.get(label).map_or(&[], Vec::as_slice);
    let census_ms = censuses.iter().map(|(time_ms, _)| *time_ms).min().unwrap_or(0);
    let mut block_holders = HashMap::<_, BTreeSet<usize>>::new();
    for (validator, stored) in censuses.iter().flat_map(|(_, census)| census.iterate_copies()) {
        block_holders.entry((stored.height, stored.block_hash)).or_default().insert(validator);
    }
    let mut violations = Vec::new();
    let mut counts = Vec::new();
    // A height needs the copies of the smallest committee since then.
    let mut required_count = usize::MAX;
    for (height, (certificate, received_ms)) in history.collect_first_receipts().into_iter().rev() {
        if received_ms > census_ms {
            continue;
        }
        required_count =
            required_count.min(compute_fault_bound(history.list_member_indices(certificate).len()) + 1);
        let count = block_holders.get(&(height, certificate.block_hash)).map_or(0, BTreeSet::len);
        if count < required_count {
            violations
                .push(format!("{label}: final height {height} is on {count} disks, below {required_count}"));
        }
        counts.push((count, certificate));
    }
    violations.reverse();
    for (validator, error) in censuses.iter().flat_map(|(_, census)| &census.errors) {
        violations.push(format!("{label}: the disk of validator {validator} is unreadable: {error}"));
    }
    let Some((last_count, last)) = counts.first() else {
        violations.push(format!("{label}: no height was reported final before this census"));
        return Verdict { name: "P4", evidence: format!("{label}: no heights"), violations };
    };
    let digest = last.compute_digest(&history.get_anchor().chain_id);
    let copies = censuses.iter().flat_map(|(_, census)| census.iterate_copies());
    let identical_count = copies.filter(|(_, stored)| digest.starts_with(&stored.digest_prefix)).count();
    let evidence = format!(
        "{label}: height {} on {last_count} of {} disks ({identical_count} identical), every height on {} or more",
        last.height,
        censuses.iter().map(|(_, census)| census.disks.len()).sum::<usize>(),
        counts.iter().map(|(count, _)| *count).min().unwrap_or(0),
    );
    Verdict { name: "P4", evidence, violations }
}

/// A server must not answer "not yet final" for a height at or below one that it has served.
fn check_retractions(history: &History, violations: &mut Vec<String>) {
    let served = super::monotonicity::ServedHeights::collect(history, |_| true);
    for response in history.observations.iter().map(|observation| &observation.response) {
        if let (Request::Height(height), 404) = (response.request, response.status) {
            let highest = served.get_highest(&response.server, response.sent_ms);
            if height <= highest {
                violations.push(format!(
                    "{} returned 404 for height {height} after serving {highest}",
                    response.server
                ));
            }
        }
    }
}
