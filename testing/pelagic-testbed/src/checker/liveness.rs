//! P6 apart from timing: every height arrives, and nothing is certified without a quorum.

use std::collections::BTreeMap;

use super::{Verdict, history::History};
use crate::scenario::{Action, compute_quorum};

/// P6.
pub fn check_liveness(history: &History) -> Verdict {
    let mut violations = Vec::new();
    let receipts = history.collect_first_receipts();
    let mut least_signer_count = history.scenario.committee.validators;
    for certificate in &history.certificates {
        let size = history.list_member_indices(certificate).len();
        let quorum = compute_quorum(size);
        let signer_count = (0..size).filter(|index| certificate.has_signer(*index)).count();
        least_signer_count = least_signer_count.min(signer_count);
        if signer_count < quorum || usize::from(certificate.committee_size) != size {
            violations.push(format!(
                "height {} has {signer_count} of {} signers; the quorum is {quorum} of {size}",
                certificate.height, certificate.committee_size
            ));
        }
    }
    // Each variant of a height has its own signers, and its own first receipt.
    let mut variants = BTreeMap::new();
    for observation in &history.observations {
        for certificate in history.iterate_certificates(observation) {
            let key = (certificate.height, certificate.signature);
            variants.entry(key).or_insert((certificate, observation.received_ms));
        }
    }
    for (&(height, _), (certificate, received_ms)) in &variants {
        let Some(release_ms) = history.get_release_ms(height) else { continue };
        let members = history.list_member_indices(certificate);
        let has_signed = |index| members.binary_search(index).is_ok_and(|bit| certificate.has_signer(bit));
        // These faults were in effect during the block's whole certification.
        let faults = history.faults.iter();
        for fault in
            faults.filter(|fault| fault.time_ms.start < release_ms && *received_ms < fault.time_ms.end)
        {
            if fault.stall {
                violations.push(format!(
                    "height {height} was certified while fault {} left no quorum",
                    fault.fault
                ));
            }
            let is_stopped = matches!(fault.action, Action::Kill { .. } | Action::Pause);
            if let Some(index) = fault.indices.iter().find(|index| is_stopped && has_signed(*index)) {
                violations.push(format!("height {height} lists member {index}, whose process was stopped"));
            }
        }
    }
    let last_height = history.schedule.get_last_height();
    let subscriber_heights = history.collect_subscriber_heights();
    for ((host, client), height) in subscriber_heights.iter().filter(|(_, height)| **height < last_height) {
        violations.push(format!("{client} on host {host} stopped at height {height} of {last_height}"));
    }
    if subscriber_heights.is_empty() {
        violations.push("no subscriber ran to the end of the scenario".to_owned());
    }
    let evidence = format!(
        "{} of {last_height} heights, {} subscribers, at least {least_signer_count} signers",
        receipts.len(),
        subscriber_heights.len()
    );
    Verdict { name: "P6", evidence, violations }
}
