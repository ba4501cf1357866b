//! The responses are well-formed, and a valid request gets only errors that a client can retry.

use std::collections::BTreeSet;

use super::{Verdict, history::History};
use crate::{
    record::{Event, Request},
    scenario::{Action, DiskDamage},
};

/// A subscriber's first entry has the status 0.
const EXPECTED_STATUSES: [u16; 5] = [0, 200, 404, 429, 503];

/// Checks the client API and the chain API.
pub fn check_api(history: &History) -> Verdict {
    let certified_rounds: BTreeSet<u64> =
        history.certificates.iter().map(|certificate| certificate.round).collect();
    let has_failing_disks = history.faults.iter().any(|fault| {
        matches!(
            fault.action,
            Action::FullDisk | Action::SyncError | Action::Kill { disk: DiskDamage::Corrupt }
        )
    });
    let mut violations = Vec::new();
    let mut round_count = 0;
    for observation in &history.observations {
        let response = &observation.response;
        let (server, request, status) = (&response.server, response.request, response.status);
        if response.has_wrong_fields {
            violations.push(format!("{server} answered {request:?} with fields that differ from `encoded`"));
        }
        let is_explained = has_failing_disks && response.error_code.as_deref() == Some("storage_error");
        if !EXPECTED_STATUSES.contains(&status) && !is_explained {
            violations.push(format!("{server} answered {request:?} with status {status}"));
        }
        let Request::Round(round) = request else { continue };
        round_count += 1;
        if response.error_code.as_deref() == Some("round_skipped") && certified_rounds.contains(&round) {
            violations.push(format!("{server} reported the certified round {round} as skipped"));
        }
        let rounds =
            Vec::from_iter(history.iterate_certificates(observation).map(|certificate| certificate.round));
        if status == 200 && !observation.malformed && rounds != [round] {
            violations.push(format!("{server} answered {request:?} with rounds {rounds:?}"));
        }
    }
    for event in &history.other_events {
        // A roster that is sent again after its handoff has opened is no mistake.
        if let Event::Refused { validator, description } = event
            && !description.contains("roster_fixed")
            && !history.scenario.expect.allows_refusals
        {
            violations.push(format!("the chain API of validator {validator} refused {description}"));
        }
    }
    Verdict { name: "API", evidence: format!("{round_count} requests for rounds"), violations }
}
