//! The scenario ran as written: faults occurred, handoffs completed, the right dealers were disqualified,
//! and no process crashed.

use std::collections::BTreeSet;

use super::{Verdict, history::History};
use crate::record::Event;

/// Checks the scenario's expectations and the runner's own findings.
pub fn check_expectations(history: &History) -> Verdict {
    let scenario = &history.scenario;
    let mut violations = Vec::new();
    let mut disqualified = BTreeSet::new();
    let mut exit_count = 0;
    for event in &history.other_events {
        match event {
            Event::Failure(message) => violations.push(message.clone()),
            Event::Exited { validator, status, expected: false } => {
                violations.push(format!("validator {validator} ended unexpectedly: {status}"));
            }
            Event::LinkUsage { index, sent_bytes, received_bytes, .. } => {
                let size = *sent_bytes.max(received_bytes);
                if let Some(limit) = scenario.expect.max_link_bytes.filter(|limit| size > *limit) {
                    violations.push(format!(
                        "the link of member {index} carried {size} bytes; max_link_bytes is {limit}"
                    ));
                }
            }
            Event::Exited { .. } => exit_count += 1,
            Event::Disqualified { epoch, dealer } => {
                let is_new = disqualified.insert(*dealer);
                if is_new && scenario.get_behavior(*dealer).is_none() {
                    violations.push(format!("honest dealer {dealer} was disqualified in epoch {epoch}"));
                }
            }
            _ => {}
        }
    }
    for dealer in scenario.expect.disqualified.iter().flat_map(|group| scenario.get_indices(group)) {
        if !disqualified.contains(&dealer) {
            violations.push(format!("cheating dealer {dealer} was not disqualified"));
        }
    }
    let handoff_count =
        history.certificates.iter().filter_map(|certificate| history.count_handoffs(certificate)).max();
    let handoff_count = handoff_count.unwrap_or(0);
    let expected_count = scenario.expect.handoffs.unwrap_or(scenario.committee.handoffs);
    if handoff_count < expected_count {
        violations.push(format!("{handoff_count} of {expected_count} handoffs completed"));
    }
    for (number, fault) in scenario.faults.iter().enumerate() {
        let count = history.faults.iter().filter(|interval| interval.fault == number).count();
        if count < fault.occurrences {
            violations.push(format!("fault {number} occurred {count} of {} times", fault.occurrences));
        }
    }
    violations.extend(
        history.unfinished_hosts.iter().map(|host| format!("the part of host {host} did not finish")),
    );
    let evidence = format!(
        "{} faults, {exit_count} induced exits, {} disqualified",
        history.faults.len(),
        disqualified.len()
    );
    Verdict { name: "run", evidence, violations }
}
