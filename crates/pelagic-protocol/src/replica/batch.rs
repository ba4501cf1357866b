//! Verifies the outcomes of several heights with one pairing per key (C9).

use std::collections::BTreeMap;

use pelagic_safety::finality::OutcomeStatus;
use pelagic_types::identifiers::Position;
use pelagic_types::message::{Outcome, WireCertificate};

use super::{Replica, VerifiedOutcome};
use crate::context::Context;

/// Microseconds without IFMA, as in `docs/cryptography-benchmarks.md`. Only their ratios matter.
const VERIFICATION_COST: usize = 820;
const HINTED_VERIFICATION_COST: usize = 340;
const BATCH_BASE_COST: usize = 760;
const BATCH_ITEM_COST: usize = 180;

/// The signed items under one key, and what verifying them one by one would cost.
struct Batch<T> {
    items: Vec<T>,
    separate_cost: usize,
}

impl<T> Batch<T> {
    fn new() -> Self {
        Self { items: Vec::new(), separate_cost: 0 }
    }

    fn push_item(&mut self, item: T, has_hint: bool) {
        self.items.push(item);
        self.separate_cost += if has_hint { HINTED_VERIFICATION_COST } else { VERIFICATION_COST };
    }

    fn is_worthwhile(&self) -> bool {
        BATCH_BASE_COST + BATCH_ITEM_COST * self.items.len() < self.separate_cost
    }
}

impl Replica {
    /// Returns the new ones among `outcomes`, each of which is paired with whether it has a hint, verified. It omits those
    /// of a key if they verify faster one by one, or if one is invalid.
    pub fn verify_outcomes(
        &self,
        context: &mut Context,
        outcomes: impl IntoIterator<Item = (Outcome, bool)>,
    ) -> Vec<VerifiedOutcome> {
        // A height's first outcome of a step makes the others copies or variants.
        let mut first_outcomes = BTreeMap::new();
        for (outcome, has_hint) in outcomes {
            let position @ Position::Height(_) = outcome.get_position() else { continue };
            if self.is_open(position) && self.classify_outcome(&outcome) == OutcomeStatus::New {
                first_outcomes.entry((position, outcome.get_step())).or_insert((outcome, has_hint));
            }
        }
        let (mut certificates, mut quorums) = (Batch::new(), BTreeMap::new());
        for ((position, _), (outcome, has_hint)) in first_outcomes {
            match outcome {
                Outcome::Certificate(WireCertificate(certificate)) => {
                    certificates.push_item((certificate, self.find_certified(position)), has_hint)
                }
                Outcome::Quorum(quorum) => {
                    let Some(epoch) = self.find_epoch(position) else { continue };
                    let key = (epoch.committee.get_root(), quorum.bitmap.clone());
                    quorums
                        .entry(key)
                        .or_insert((&epoch.committee, Batch::new()))
                        .1
                        .push_item(quorum, has_hint);
                }
            }
        }
        let ((hasher, rng), mut verified) = (context.get_hasher_and_rng(), Vec::new());
        if let Some(anchor) = self.ledger.get_anchor().filter(|_| certificates.is_worthwhile()) {
            let certificates = hasher.verify_certificates(certificates.items, anchor, rng);
            verified.extend(certificates.into_iter().flatten().map(VerifiedOutcome::Certificate));
        }
        for (committee, quorums) in quorums.into_values().filter(|(_, batch)| batch.is_worthwhile()) {
            let quorums = hasher.verify_quorums(quorums.items, committee, rng);
            verified.extend(quorums.into_iter().flatten().map(VerifiedOutcome::Quorum));
        }
        verified
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::restore_replica;
    use crate::test_support::{Fixture, MemoryStore};

    #[test]
    fn outcomes_are_verified_together_only_if_that_is_faster_than_with_their_hints() {
        let fixture = Fixture::new(4);
        let mut context = crate::context::RootContext::new(fixture.create_environment(0), [0; 32]);
        let (replica, _) =
            restore_replica(&mut context, fixture.create_startup(), &MemoryStore::default()).unwrap();
        for (count, has_hint, expected_count) in [(1, false, 0), (2, false, 2), (4, true, 0), (5, true, 5)] {
            let outcomes =
                (1..=count).map(|height| (Outcome::from(&*fixture.create_final(height)), has_hint));
            assert_eq!(
                replica.verify_outcomes(&mut context, outcomes).len(),
                expected_count,
                "count {count}"
            );
        }
    }
}
