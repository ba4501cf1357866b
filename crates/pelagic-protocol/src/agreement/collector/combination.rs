//! Turns a quorum of signatures into an outcome, and remembers what that has shown about their senders.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::threshold::Interpolator;
use pelagic_types::bytes::Hash;
use pelagic_types::combiner::{Combined, CombinedSubject, Keys, combine_subject, prepare_combination};
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::{MemberSignature, Subject};
use pelagic_types::pool::Group;

use crate::context::Context;
use crate::io::Event;
use crate::replica::{Progress, VerifiedOutcome};

/// How long a collector ignores a member that sent an invalid signature, unless certification stalls.
const QUARANTINE_DURATION: Duration = Duration::from_secs(600);
/// With such rounds, verifying without hints would take a third of a core without IFMA.
const MAX_SHORT_ROUND_INTERVAL: Duration = Duration::from_millis(10);
/// With longer rounds, too few outcomes of a backlog arrive together to verify faster in a batch than with hints.
const MAX_UNHINTED_ROUND_INTERVAL: Duration = Duration::from_millis(200);

/// A hint triples the size of an outcome. A small committee may have slow links, unless its rounds are short. Without hints,
/// twice as many outcomes of a run fit a datagram.
fn is_hint_worthwhile(context: &Context, committee: &Committee) -> bool {
    let round_interval = context.genesis.schedule.round_interval;
    (committee.get_size() >= context.config.min_hinted_committee_size
        || round_interval <= MAX_SHORT_ROUND_INTERVAL)
        && !(context.is_batching() && round_interval <= MAX_UNHINTED_ROUND_INTERVAL)
}

#[derive(Default)]
pub(super) struct Combination {
    /// The senders of invalid signatures, and until when they are ignored.
    quarantine: BTreeMap<PeerId, Duration>,
    share_keys: BTreeMap<Hash, BTreeMap<u16, PublicKey>>,
    interpolator: Interpolator,
}

impl Combination {
    pub fn is_quarantined(&self, now: Duration, peer: &PeerId) -> bool {
        self.quarantine.get(peer).is_some_and(|until| now < *until)
    }

    pub fn clear_quarantine(&mut self) {
        self.quarantine.clear();
    }

    pub fn retain_sharings(&mut self, live_sharings: &[Hash]) {
        self.share_keys.retain(|root, _| live_sharings.contains(root));
    }

    /// Does the arithmetic that need not wait for the last signatures of `group`.
    pub fn prepare_combination(&mut self, group: &Group<Subject>) {
        prepare_combination(&mut self.interpolator, group);
    }

    /// Quarantines the senders of invalid `signatures`. There is no result if the sharing of `subject` is unknown.
    pub fn combine_outcome(
        &mut self,
        context: &mut Context,
        progress: &impl Progress,
        subject: Subject,
        signatures: &[(u16, MemberSignature)],
        committee: &Committee,
    ) -> Combined<VerifiedOutcome> {
        let sharing_keys = match subject.get_sharing().map(|root| (progress.find_sharing(root), root)) {
            Some((None, _)) => return (None, Vec::new()),
            Some((Some(keys), root)) => Some((keys, root)),
            None => None,
        };
        let genesis = context.genesis.clone();
        let signers = match &subject {
            Subject::Statement(statement) => genesis.select_signers(statement, committee),
            _ => committee,
        };
        let keys =
            sharing_keys.as_ref().map_or(Keys::Votes(signers), |((anchor, sharing), root)| Keys::Shares {
                group_key: anchor.get_group_key(),
                sharing,
                share_keys: self.share_keys.entry(*root).or_default(),
                interpolator: &mut self.interpolator,
            });
        let creates_hint = is_hint_worthwhile(context, committee);
        let (hasher, rng) = context.get_hasher_and_rng();
        let (combined, invalid_senders) =
            combine_subject(hasher, rng, subject, signatures, committee, keys, creates_hint);
        for &index in &invalid_senders {
            self.quarantine.retain(|_, until| context.now < *until);
            if self.quarantine.insert(committee.get_peer(index), context.now + QUARANTINE_DURATION).is_none()
            {
                context.report_event(Event::Quarantined { index });
            }
        }
        let build_outcome = |(combined, hint)| match combined {
            CombinedSubject::Quorum(quorum) => (VerifiedOutcome::Quorum(quorum), hint),
            CombinedSubject::Certificate(certificate) => (VerifiedOutcome::Certificate(certificate), hint),
        };
        (combined.map(build_outcome), invalid_senders)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn backlog_keeps_its_hints_unless_its_rounds_are_short() {
        for (interval_ms, is_batching, expected) in
            [(500, true, true), (200, true, false), (200, false, true)]
        {
            let mut environment = Fixture::new(4).create_environment(0);
            let genesis = std::sync::Arc::get_mut(&mut environment.genesis).unwrap();
            genesis.schedule.round_interval = Duration::from_millis(interval_ms);
            let mut context = Context::new(environment, [0; 32]);
            context.config.min_hinted_committee_size = 4;
            context.set_batching(is_batching);
            assert_eq!(
                is_hint_worthwhile(&context, &context.genesis.committee),
                expected,
                "interval_ms {interval_ms}"
            );
        }
    }
}
