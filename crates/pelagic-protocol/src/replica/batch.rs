//! Verifies the outcomes of several heights with one pairing per key (C9).

use std::collections::BTreeMap;

use pelagic_safety::finality::OutcomeStatus;
use pelagic_types::identifiers::Position;
use pelagic_types::message::{Outcome, WireCertificate};

use super::{Replica, VerifiedOutcome};
use crate::context::Context;

/// Fewer signatures verify faster one by one.
const MIN_BATCH_SIZE: usize = 3;

impl Replica {
    /// Returns the new ones among `outcomes`, verified. It omits those that too few others share a key with, and all of a
    /// key if one is invalid.
    pub fn verify_outcomes(
        &self,
        context: &mut Context,
        outcomes: impl IntoIterator<Item = Outcome>,
    ) -> Vec<VerifiedOutcome> {
        // A height's first outcome of a step makes the others copies or variants.
        let mut first_outcomes = BTreeMap::new();
        for outcome in outcomes {
            let position @ Position::Height(_) = outcome.get_position() else { continue };
            if self.is_open(position) && self.classify_outcome(&outcome) == OutcomeStatus::New {
                first_outcomes.entry((position, outcome.get_step())).or_insert(outcome);
            }
        }
        let (mut certificates, mut quorums) = (Vec::new(), BTreeMap::<_, (_, Vec<_>)>::new());
        for ((position, _), outcome) in first_outcomes {
            match outcome {
                Outcome::Certificate(WireCertificate(certificate)) => {
                    certificates.push((certificate, self.find_certified(position)))
                }
                Outcome::Quorum(quorum) => {
                    let Some(epoch) = self.find_epoch(position) else { continue };
                    let key = (epoch.committee.get_root(), quorum.bitmap.clone());
                    quorums.entry(key).or_insert((&epoch.committee, Vec::new())).1.push(quorum);
                }
            }
        }
        let ((hasher, rng), mut verified) = (context.get_hasher_and_rng(), Vec::new());
        if let Some(anchor) = self.ledger.get_anchor().filter(|_| certificates.len() >= MIN_BATCH_SIZE) {
            let certificates = hasher.verify_certificates(certificates, anchor, rng);
            verified.extend(certificates.into_iter().flatten().map(VerifiedOutcome::Certificate));
        }
        for (committee, quorums) in quorums.into_values().filter(|(_, list)| list.len() >= MIN_BATCH_SIZE) {
            let quorums = hasher.verify_quorums(quorums, committee, rng);
            verified.extend(quorums.into_iter().flatten().map(VerifiedOutcome::Quorum));
        }
        verified
    }
}
