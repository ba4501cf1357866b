//! The collectors that have withheld an outcome from this validator, and are therefore never its only source (C15).
//!
//! A timeout cannot identify them: a notice postpones it, and the next step's repair precedes it. But a source that has not
//! sent what another member has sent cannot claim to lack signatures.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::report::Step;

use super::collection::Collection;
use super::standing::{StandingCollectors, find_round_trip, is_distant};
use super::targets::Width;
use super::timeouts::AwaitedOutcome;
use crate::agreement::overload::is_overloaded;
use crate::context::Context;

/// A dishonest source can delay each member once per this time.
const SUSPICION_DURATION: Duration = Duration::from_secs(600);

/// The copy of an outcome that `source` has yet to send.
#[derive(Clone, Copy)]
struct ExpectedCopy {
    source: PeerId,
    position: Position,
    deadline: Duration,
}

#[derive(Default)]
pub(super) struct Suspects {
    /// By step. One at a time is a sufficient sample.
    expected_copies: [Option<ExpectedCopy>; Step::COUNT],
    /// When each suspect last missed a deadline.
    missed_deadlines: BTreeMap<PeerId, Duration>,
}

impl Suspects {
    /// Awaits the first source's copy of the `awaited` outcome, whose first copy has just arrived.
    pub fn expect_copy(&mut self, context: &Context, collection: &Collection, awaited: AwaitedOutcome) {
        let expected = &mut self.expected_copies[awaited.step as usize];
        if let Some(missed) = expected.take_if(|earlier| context.now > earlier.deadline) {
            self.missed_deadlines.retain(|_, deadline| context.now < *deadline + SUSPICION_DURATION);
            self.missed_deadlines.insert(missed.source, missed.deadline);
        }
        let source = awaited.sources.map(|[index, _]| collection.committee.get_peer(index));
        if let Some(source) = source.filter(|peer| *peer != context.own_peer && !is_overloaded(context)) {
            // A new source sends nothing before the signature that names it.
            let round_trip = find_round_trip(context, &source).unwrap_or(context.config.max_round_trip);
            let deadline = context.now.max(awaited.signed_at + round_trip) + context.config.hedging_delay;
            expected.get_or_insert(ExpectedCopy { source, position: collection.position, deadline });
        }
    }

    /// Records that `sender` has sent an outcome of `step` at `position`.
    pub fn record_copy(&mut self, now: Duration, position: Position, step: Step, sender: PeerId) {
        self.expected_copies[step as usize]
            .take_if(|copy| (copy.source, copy.position) == (sender, position) && now <= copy.deadline);
    }

    /// Adds the first of `collectors` that is no suspect to `sources`, if those are all suspects.
    pub fn add_trusted_source(
        &self,
        context: &Context,
        committee: &Committee,
        sources: &mut Vec<u16>,
        collectors: &[u16],
    ) {
        let is_trusted = |index: &u16| !self.contains_peer(context.now, &committee.get_peer(*index));
        if !sources.iter().any(is_trusted)
            && let Some(index) = collectors.iter().copied().find(is_trusted)
        {
            sources.truncate(1);
            // A nearby replacement resigns unless it is the first source (C11).
            sources.insert(usize::from(is_distant(context, &committee.get_peer(index))), index);
        }
    }

    /// Makes the first rank of `step` a standing collector if the nearby ones, or else all, are suspects. They may serve each
    /// witness promptly, so that none would replace them for being late.
    pub fn replace_suspects(
        &self,
        context: &mut Context,
        standing: &mut StandingCollectors,
        collection: &Collection,
        step: Step,
    ) {
        let Collection { committee, targets, own_index, .. } = collection;
        // At short rounds, most heights have no witness, but each has its rank.
        if targets.iterate_targets(step, Width::Wide).next() != *own_index {
            return;
        }
        let (nearby, distant): (Vec<_>, Vec<_>) = standing
            .iterate_indices(step, committee)
            .map(|index| committee.get_peer(index))
            .partition(|peer| !is_distant(context, peer));
        let collectors = if nearby.is_empty() { distant } else { nearby };
        if !collectors.is_empty()
            && collectors.iter().all(|peer| self.contains_peer(context.now, peer))
            && !is_overloaded(context)
        {
            standing.start_lease(context, step);
        }
    }

    fn contains_peer(&self, now: Duration, peer: &PeerId) -> bool {
        let expected = self.expected_copies.iter().flatten().filter(|copy| copy.source == *peer);
        let mut deadlines = expected.map(|copy| &copy.deadline).chain(self.missed_deadlines.get(peer));
        deadlines.any(|deadline| *deadline < now && now < *deadline + SUSPICION_DURATION)
    }
}
