//! Which members get an outcome from this collector: those that name it as a source (C3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::message::{AgreementMessage, MAX_SOURCE_COUNT};
use pelagic_types::report::Step;
use pelagic_types::statement::{build_bitmap, contains_index};

use crate::context::Context;

/// The member indices of the sources that a signature names. A single one is repeated.
pub(super) type NamedSources = [u16; MAX_SOURCE_COUNT];

/// The sources that a member named with its newest signature of a step.
#[derive(Clone, Copy)]
struct Subscription {
    height: Height,
    received_at: Duration,
    /// `None` asks every collector.
    sources: Option<NamedSources>,
}

/// What the members of one committee have named. It outlasts a height, since a quorum forms before all have signed.
#[derive(Default)]
pub(super) struct Subscriptions {
    committee_root: Option<Hash>,
    /// By member index and step.
    members: Vec<[Option<Subscription>; Step::COUNT]>,
}

/// Whom a member expects the outcome of a step from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// It has not signed that step recently.
    Unknown,
    Everyone,
    /// The first one delivered its last outcome.
    Members(NamedSources),
}

/// The first outcome of a step, with the members that this validator has sent it to.
pub(super) struct Broadcast {
    pub message: AgreementMessage,
    /// A bitmap, which is empty until the first recipient.
    informed: Vec<u8>,
    /// Whether it was sent to every member.
    pub is_public: bool,
}

/// The outcomes of one position, and who has asked every collector for them.
#[derive(Default)]
pub(super) struct Outcomes {
    pub broadcasts: [Option<Broadcast>; Step::COUNT],
    /// By step, who has named this validator here. A later signature may have named others.
    pub subscribers: [BTreeSet<u16>; Step::COUNT],
    pub requesters: BTreeSet<u16>,
    /// Whether this validator has just combined an outcome for a late collector, and so sends it to everyone.
    pub is_rescue: bool,
}

/// Returns the first and the last of `sources`, or `None` for an empty list.
pub(super) fn pack_sources(sources: &[u16]) -> Option<NamedSources> {
    Some([*sources.first()?, *sources.last()?])
}

/// Returns, by the index of a collector, how many of `sources` got their last outcome from it.
pub(super) fn count_subscribers<'a>(sources: impl Iterator<Item = &'a Source>) -> BTreeMap<u16, usize> {
    let mut counts = BTreeMap::new();
    for source in sources {
        if let Source::Members([first, _]) = source {
            *counts.entry(*first).or_default() += 1;
        }
    }
    counts
}

impl Source {
    /// Returns whether the member relies on the collector `index`.
    pub fn starts_with(self, index: Option<u16>) -> bool {
        match self {
            Self::Unknown => false,
            Self::Everyone => true,
            Self::Members([first, _]) => Some(first) == index,
        }
    }
}

impl Subscriptions {
    /// Returns the highest height for which `member` has sent a signature of `step`, and when.
    pub fn find_newest_signature(&self, member: u16, step: Step) -> Option<(Height, Duration)> {
        let subscription = self.members.get(usize::from(member))?[step as usize]?;
        Some((subscription.height, subscription.received_at))
    }

    pub fn record_sources(
        &mut self,
        now: Duration,
        committee: &Committee,
        height: Height,
        step: Step,
        member: u16,
        sources: &[u16],
    ) {
        if self.committee_root != Some(committee.get_root()) {
            self.committee_root = Some(committee.get_root());
            self.members = vec![Default::default(); committee.get_size().into()];
        }
        let subscription = &mut self.members[usize::from(member)][step as usize];
        if subscription.is_none_or(|known| known.height <= height) {
            *subscription = Some(Subscription { height, received_at: now, sources: pack_sources(sources) });
        }
    }

    /// Returns the source of each member of `committee` for `step` of `height`.
    pub fn iterate_sources(
        &self,
        context: &Context,
        committee: &Committee,
        height: Height,
        step: Step,
    ) -> impl Iterator<Item = Source> {
        // The signatures of a distant member trail by up to a round trip, which a burst makes any number of heights. Its chain
        // node may skip a block, and a pause of the chain ends no subscription.
        let lifetime = 4 * context.config.max_round_trip;
        let min_height =
            height - (2 + lifetime.div_duration_f64(context.genesis.schedule.round_interval) as u64);
        let members = if self.committee_root == Some(committee.get_root()) { &self.members[..] } else { &[] };
        (0..committee.get_members().len()).map(move |index| {
            match members
                .get(index)
                .and_then(|steps| steps[step as usize])
                .filter(|known| known.height >= min_height || context.now < known.received_at + lifetime)
            {
                Some(Subscription { sources: Some(sources), .. }) => Source::Members(sources),
                Some(_) => Source::Everyone,
                None => Source::Unknown,
            }
        })
    }
}

impl Broadcast {
    pub fn new(message: AgreementMessage) -> Self {
        Self { message, informed: Vec::new(), is_public: false }
    }

    /// Lets member `index` get the outcome again when it next asks.
    pub fn forget_member(&mut self, index: u16) {
        if let Some(byte) = self.informed.get_mut(usize::from(index / 8)) {
            *byte &= !(1 << (index % 8));
        }
    }

    /// Sends the outcome to those of the members `indices` that lack it, in that order, and then to `joiners`.
    pub fn send_outcome(
        &mut self,
        context: &mut Context,
        committee: &Committee,
        indices: impl IntoIterator<Item = u16>,
        joiners: impl IntoIterator<Item = PeerId>,
    ) {
        if self.informed.is_empty() {
            self.informed = build_bitmap(committee.get_size(), committee.find_index(&context.own_peer));
        }
        let mut peers = Vec::new();
        for index in indices {
            if !contains_index(&self.informed, index) {
                self.informed[usize::from(index / 8)] |= 1 << (index % 8);
                peers.push(committee.get_peer(index));
            }
        }
        peers.extend(joiners);
        if !peers.is_empty() {
            context.send_message(peers, self.message.clone());
        }
    }
}

impl Outcomes {
    /// Returns the outcome of the latest step that has one.
    pub fn find_newest_mut(&mut self) -> Option<(Step, &mut Broadcast)> {
        let steps = Step::VALUES.into_iter().zip(&mut self.broadcasts);
        steps.rev().find_map(|(step, broadcast)| Some((step, broadcast.as_mut()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn keeps_the_sources_of_the_newest_height_for_a_limited_time() {
        let fixture = Fixture::new(4);
        let (mut context, committee) = (fixture.create_context(0), &fixture.genesis.committee);
        let mut subscriptions = Subscriptions::default();
        for (height, member, sources) in [(100, 0, &[2][..]), (99, 0, &[3]), (100, 1, &[]), (50, 2, &[1, 0])]
        {
            subscriptions.record_sources(
                Duration::ZERO,
                committee,
                Height(height),
                Step::Sign,
                member,
                sources,
            );
        }
        for (now_ms, trailing_source) in [(999, Source::Members([1, 0])), (1000, Source::Unknown)] {
            context.now = Duration::from_millis(now_ms);
            let list_sources =
                |step| Vec::from_iter(subscriptions.iterate_sources(&context, committee, Height(101), step));
            assert_eq!(
                list_sources(Step::Sign),
                [Source::Members([2, 2]), Source::Everyone, trailing_source, Source::Unknown]
            );
            assert_eq!(list_sources(Step::Store), [Source::Unknown; 4]);
        }
    }
}
