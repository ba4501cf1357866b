//! Further variants of a step's result. Each is signed only for the target that broadcast it (C4).

use std::collections::BTreeMap;

use pelagic_safety::finality::OutcomeStatus;
use pelagic_types::identifiers::{PeerId, View};
use pelagic_types::message::Outcome;

use crate::context::Context;
use crate::replica::{Replica, VerifiedOutcome};

struct Variant {
    outcome: Outcome,
    verified: Option<VerifiedOutcome>,
}

/// The first variant of the newest step from each sender.
#[derive(Default)]
pub(super) struct Variants(BTreeMap<PeerId, Variant>);

/// Orders the vote quorums by view, and before the certificate.
fn get_step(outcome: &Outcome) -> (bool, Option<View>) {
    match outcome {
        Outcome::Quorum(quorum) => (false, quorum.get_vote().map(|vote| vote.view)),
        _ => (true, None),
    }
}

impl Variants {
    pub fn insert_variant(&mut self, sender: PeerId, outcome: Outcome) {
        if self.0.get(&sender).is_none_or(|known| get_step(&known.outcome) < get_step(&outcome)) {
            self.0.insert(sender, Variant { outcome, verified: None });
        }
    }

    /// Returns each of `targets` that has broadcast a valid variant of the outcome `first`, with that variant.
    pub fn verify_variants(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        first: &VerifiedOutcome,
        targets: &[PeerId],
    ) -> Vec<(PeerId, VerifiedOutcome)> {
        let mut results: Vec<(PeerId, VerifiedOutcome)> = Vec::new();
        if self.0.is_empty() {
            return results;
        }
        let step = get_step(&first.to_outcome());
        self.0.retain(|_, variant| {
            get_step(&variant.outcome) == step
                && replica.classify_outcome(&variant.outcome) == OutcomeStatus::Variant
        });
        for target in targets {
            let Some(Variant { outcome, verified }) = self.0.remove(target) else { continue };
            let twins = self.0.values().filter(|other| other.outcome == outcome);
            let known = verified.or_else(|| twins.filter_map(|twin| twin.verified.clone()).next());
            match known.map_or_else(|| replica.verify_outcome(context, outcome.clone(), None), Ok) {
                Ok(verified) => {
                    results.push((*target, verified.clone()));
                    self.0.insert(*target, Variant { outcome, verified: Some(verified) });
                }
                Err(misbehavior) => context.report_misbehavior(*target, misbehavior),
            }
        }
        results
    }
}
