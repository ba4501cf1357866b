//! Collectors, which turn signatures into quorums, certificates and receipts. Nobody trusts them.
//!
//! A threshold signature is the same whoever combines it, so each region has its own standing collector of each step.
//! Only a vote quorum's bitmap is a choice, which is left to the leader. `docs/protocol/collectors.md` has the rules.

mod budget;
mod collection;
mod combination;
mod inspection;
mod leadership;
mod leases;
mod outcomes;
mod proxy;
mod recipients;
mod repair;
mod retries;
mod sources;
mod standing;
mod suspects;
mod targets;
mod timeouts;
mod trials;
mod views;
mod voters;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use budget::RetryBudget;
use collection::{Collection, DueSubject, Promotion, get_block_vote};
use combination::Combination;
use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::{Announcement, Hint, MAX_SOURCE_COUNT, MemberSignature, Outcome, Subject};
use pelagic_types::report::Step;
use proxy::Proxy;
use recipients::Subscriptions;
use repair::Repair;
pub(super) use repair::Repetition;
use sources::Sources;
use standing::{StandingCollectors, find_round_trip, is_distant, is_nearby};
use suspects::Suspects;
use targets::Width;

use crate::agreement::overload::compute_queueing_delay;
use crate::context::Context;
use crate::replica::{Progress, VerifiedOutcome};
use crate::timer::Timer;

/// A saturation ends this many times `max_round_trip` after its queue.
const SATURATION_ROUND_TRIP_COUNT: u32 = 16;

/// A stall of this many times `max_round_trip` can use up the budget. Its end cancels that debt, since the collectors may
/// have failed meanwhile (C13).
const STALL_ROUND_TRIP_COUNT: u32 = 24;

/// A height is queued if it opens while this many lower ones await their vote quorum. At the chain's own pace a longer
/// wait would add to every height without a prompt leader, and so sustain the lag.
const MIN_QUEUED_HEIGHT_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Collector {
    collections: BTreeMap<Position, Collection>,
    standing: StandingCollectors,
    sources: Sources,
    suspects: Suspects,
    /// By step.
    proxies: [Proxy; Step::COUNT],
    subscriptions: Subscriptions,
    combination: Combination,
    repair: Repair,
    budget: RetryBudget,
    /// Until when a signer counts as slow.
    slow_signer_until: Duration,
    /// Whether the present lag has shown that capacity limits it, and not the round trips.
    is_saturated: bool,
    saturated_until: Duration,
    /// When a height last became final.
    finalized_at: Duration,
}

impl VerifiedOutcome {
    pub fn to_outcome(&self) -> Outcome {
        match self {
            Self::Quorum(quorum) => Outcome::from(&**quorum),
            Self::Certificate(certificate) => Outcome::from(&**certificate),
        }
    }
}

impl Collector {
    /// Starts to track `position`, which `committee` decides.
    pub fn open_position(&mut self, context: &Context, position: Position, committee: &Arc<Committee>) {
        if !self.collections.contains_key(&position) {
            let mut queued_heights =
                self.collections.range(..position).rev().filter(|(lower, collection)| {
                    matches!(lower, Position::Height(_))
                        && collection.outcomes.broadcasts.iter().all(Option::is_none)
                });
            let is_queued = queued_heights.nth(MIN_QUEUED_HEIGHT_COUNT - 1).is_some();
            let is_wide = matches!(position, Position::Entry(_))
                && self.standing.iterate_indices(Step::Vote, committee).next().is_none();
            let collection =
                Collection { is_queued, is_wide, ..Collection::new(context, position, committee) };
            self.collections.insert(position, collection);
        }
    }

    /// Forgets the positions that are no longer open. A lease ends only if it has not been renewed during a whole height,
    /// so a pause of the chain ends none (C11).
    pub fn close_positions(&mut self, context: &Context, is_open: impl Fn(&Position) -> bool) {
        let closed = self.collections.extract_if(.., |position, _| !is_open(position));
        let height_count = closed.filter(|(position, _)| matches!(position, Position::Height(_))).count();
        if height_count > 0 {
            self.budget.record_finalization(context, height_count);
            if context.now >= self.finalized_at + context.config.max_round_trip * STALL_ROUND_TRIP_COUNT {
                self.budget = RetryBudget::default();
            }
            self.standing.remove_expired(std::mem::replace(&mut self.finalized_at, context.now));
        }
    }

    /// A saturation outlasts its queue, which the sole collectors hide from the probes. It has no second copies, so random
    /// loss alone could sustain its lag. Only a delay above `max_round_trip`, which no jitter or route explains, renews it (C10).
    pub fn update_saturation(&mut self, context: &Context) {
        let max_round_trip = context.config.max_round_trip;
        if !context.is_lagging() {
            self.saturated_until = Duration::ZERO;
        } else if compute_queueing_delay(context) > max_round_trip {
            self.saturated_until = context.now + max_round_trip * SATURATION_ROUND_TRIP_COUNT;
        }
        self.is_saturated = context.now < self.saturated_until;
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Returns whether a member of `committee` is a standing collector of any step.
    pub fn has_standing_collector(&self, committee: &Committee) -> bool {
        Step::VALUES.iter().any(|step| self.standing.iterate_indices(*step, committee).next().is_some())
    }

    pub fn retain_sharings(&mut self, live_sharings: &[Hash]) {
        self.combination.retain_sharings(live_sharings);
    }

    /// Returns whether this validator has signatures of a step without an outcome.
    pub fn is_collecting(&self) -> bool {
        self.collections.values().any(|Collection { pool, outcomes, .. }| {
            pool.iterate_groups()
                .any(|group| outcomes.broadcasts[group.subject.get_step() as usize].is_none())
        })
    }

    /// Returns the member indices of the targets of `step` at the open `position` (C1).
    pub fn list_targets(&self, context: &Context, position: Position, step: Step) -> Vec<u16> {
        let list_targets = |collection| self.list_step_targets(context, collection, step);
        self.collections.get(&position).map(list_targets).unwrap_or_default()
    }

    /// Returns the collectors from which this validator expects the outcome of `step`. An empty list asks all (C3).
    pub fn list_sources(&self, context: &Context, position: Position, step: Step) -> Vec<u16> {
        let collection = self.collections.get(&position).filter(|collection| !self.is_wide(collection, step));
        collection
            .map(|collection| self.select_sources(context, &collection.committee, step))
            .unwrap_or_default()
    }

    /// Makes member `index` a target of `position`, and its leader (C5).
    pub fn set_proposer(&mut self, context: &mut Context, position: Position, index: u16) {
        if self
            .collections
            .get_mut(&position)
            .is_some_and(|collection| collection.targets.set_proposer(index))
        {
            context.trigger_timer(Timer::Collection);
        }
    }

    pub fn add_signature(
        &mut self,
        context: &mut Context,
        sender: u16,
        subject: Subject,
        signature: MemberSignature,
    ) {
        if let Some(collection) = self.collections.get_mut(&subject.get_position())
            && !self.combination.is_quarantined(context.now, &collection.committee.get_peer(sender))
        {
            let is_standing = self.standing.contains_peer(subject.get_step(), &context.own_peer);
            let group = collection.pool.add_signature(subject, sender, signature);
            if is_standing {
                self.combination.prepare_combination(group);
            }
            if collection.pool.count_senders() >= collection.committee.get_quorum() {
                context.trigger_timer(Timer::Collection);
            }
        }
    }

    pub fn handle_announcement(&mut self, context: &mut Context, sender: PeerId, announcement: Announcement) {
        self.standing.record_announcement(context, sender, announcement);
        [Timer::Collection, Timer::Agreement].into_iter().for_each(|timer| context.trigger_timer(timer));
    }

    /// Sends `peer` this validator's announcements again.
    pub fn repeat_announcements(&self, context: &mut Context, peer: PeerId) {
        self.standing.repeat_announcements(context, peer);
    }

    /// Returns the next result that the signatures complete.
    pub fn poll_outcome(
        &mut self,
        context: &mut Context,
        progress: &impl Progress,
    ) -> Option<(VerifiedOutcome, Option<Box<Hint>>)> {
        let Self { collections, standing, sources, subscriptions, combination, .. } = self;
        for (depth, collection) in collections.values_mut().enumerate() {
            if collection.own_index.is_none()
                || collection.pool.count_senders() < collection.committee.get_quorum()
            {
                continue;
            }
            if standing.contains_peer(Step::Vote, &context.own_peer)
                && let Some((height, voters)) = collection.poll_prompt_voters(context)
            {
                standing.review_voters(context, &collection.committee, height, &voters);
            }
            for DueSubject { subject, signatures, promotion } in collection.poll_due_subjects(
                context,
                standing,
                (sources, subscriptions),
                progress,
                depth == 0,
            ) {
                let (step, vote, committee) =
                    (subject.get_step(), get_block_vote(&subject), &collection.committee);
                let Some(signatures) = signatures else {
                    standing.start_lease(context, step);
                    continue;
                };
                let (result, invalid_senders) =
                    combination.combine_outcome(context, progress, subject, &signatures, committee);
                invalid_senders.iter().for_each(|index| collection.pool.remove_sender(*index));
                if result.is_none() {
                    // The other signatures may still be a quorum, if these were only the fixed voters'.
                    if !invalid_senders.is_empty() {
                        context.trigger_timer(Timer::Collection);
                    }
                    continue;
                }
                if let Some((height, _)) = vote {
                    standing.record_vote_quorum(height);
                }
                match promotion {
                    Some(Promotion::Leader) => {
                        let voters = Vec::from_iter(signatures.iter().map(|(index, _)| *index));
                        standing.take_lead(context, committee, &voters);
                    }
                    Some(Promotion::StandingCollector) => standing.start_lease(context, step),
                    None => {}
                }
                collection.outcomes.is_rescue = promotion.is_some();
                return result;
            }
        }
        None
    }

    /// Returns whether `step` has all ranked collectors as targets (C7).
    fn is_wide(&self, collection: &Collection, step: Step) -> bool {
        collection.is_wide || self.standing.iterate_indices(step, &collection.committee).next().is_none()
    }

    fn list_step_targets(&self, context: &Context, collection: &Collection, step: Step) -> Vec<u16> {
        let width = match self.is_wide(collection, step) {
            true => Width::Wide,
            false if context.is_lagging() => Width::Narrow,
            false => Width::Normal,
        };
        if let Some(index) = self.find_sole_collector(context, &collection.committee, step)
            && width == Width::Narrow
            && collection.targets.get_proposer().is_none()
        {
            return vec![index];
        }
        let mut targets = collection.list_targets(&self.standing, step, width);
        // This validator may be the others' proxy, and then needs its own signature.
        let proxy = self.find_proxy(context, &collection.committee, step);
        for index in proxy.into_iter().chain(proxy.and(collection.own_index)) {
            targets.extend((!targets.contains(&index)).then_some(index));
        }
        targets
    }

    /// Returns the only collector of `step` that a saturated backlog uses, unless that step has just failed (C10).
    fn find_sole_collector(&self, context: &Context, committee: &Committee, step: Step) -> Option<u16> {
        if !self.is_saturated
            || self.sources.has_recent_timeout(context, step)
            || self.find_proxy(context, committee, step).is_some()
        {
            return None;
        }
        // One link that carried the outcomes of two steps would halve the throughput.
        let mut collectors = [self.standing.find_leader_index(committee), None, None];
        for later_step in &Step::VALUES[1..step as usize + 1] {
            let indices = self.standing.iterate_indices(*later_step, committee);
            collectors[*later_step as usize] =
                indices.min_by_key(|index| (collectors.contains(&Some(*index)), *index));
        }
        collectors[step as usize]
    }

    fn find_proxy(&self, context: &Context, committee: &Committee, step: Step) -> Option<u16> {
        committee.find_index(&self.proxies[step as usize].find_peer(context.now)?)
    }

    /// Returns the standing collector of `step` that delivered the last outcome, and then the proxy or the nearest one.
    fn select_sources(&self, context: &Context, committee: &Committee, step: Step) -> Vec<u16> {
        if let Some(index) = self.find_sole_collector(context, committee, step) {
            return vec![index];
        }
        let deliverer =
            self.sources.get_deliverer(step).filter(|peer| self.standing.contains_peer(step, peer));
        let proxy = self.find_proxy(context, committee, step);
        if proxy.is_none() && self.sources.has_lost_deliverer(step) {
            return Vec::new();
        }
        let mut others = Vec::from_iter(self.standing.iterate_indices(step, committee));
        // The nearest one may have failed and still hold its lease. Its successor has then announced later.
        let lacks_near_source = deliverer.is_none_or(|peer| is_distant(context, &peer));
        others.sort_by_key(|index| {
            let peer = committee.get_peer(*index);
            let announced_at = self.standing.find_announcement_time(step, &peer);
            (
                peer != context.own_peer,
                Reverse(announced_at.filter(|_| lacks_near_source && is_nearby(context, &peer))),
                find_round_trip(context, &peer).unwrap_or(Duration::MAX),
            )
        });
        // The others may have seen this validator's lease end, and a slow step may be a queue at one source.
        let is_own = others.first().is_some_and(|index| committee.get_peer(*index) == context.own_peer);
        let count = if is_own || self.sources.is_slow(context, step) { MAX_SOURCE_COUNT } else { 1 };
        let mut sources = Vec::from_iter(deliverer.and_then(|peer| committee.find_index(&peer)));
        for index in others.iter().copied().take(count) {
            sources.extend((!sources.contains(&index) && sources.len() < MAX_SOURCE_COUNT).then_some(index));
        }
        self.suspects.add_trusted_source(context, committee, &mut sources, &others);
        if let Some(proxy) = proxy.filter(|proxy| !sources.contains(proxy)) {
            sources.truncate(1);
            sources.push(proxy);
        }
        sources
    }
}

#[cfg(test)]
mod tests;
