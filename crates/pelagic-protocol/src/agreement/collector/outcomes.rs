//! Passes outcomes on to the members that expect them from this validator, and notes who delivers its own (C3).

use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::message::{AgreementMessage, Hint, Outcome, Subject};
use pelagic_types::report::Step;
use pelagic_types::statement::Statement;

use super::Collector;
use super::recipients::{Broadcast, Source, count_subscribers};
use super::standing::{find_round_trip, is_nearby};
use super::targets::Width;
use crate::agreement::overload::is_overloaded;
use crate::context::Context;

/// Returns whether `peer` has stopped answering probes.
fn is_absent(context: &Context, peer: &PeerId) -> bool {
    context.find_base_round_trip(peer).is_some() && !context.is_responsive(peer)
}

/// Returns whether a joiner cannot proceed without `position`: a log entry, or the last height of an epoch.
fn is_needed_by_joiners(context: &Context, position: Position) -> bool {
    let Position::Height(Height(height)) = position else { return true };
    let schedule = context.genesis.schedule;
    height == schedule.compute_handoff_height(schedule.compute_epoch(height))
}

impl Collector {
    /// Takes in the `sources` that member `sender` has named with a signature of `step`. If the outcome has left without
    /// it, it gets that now, unless its signature `is_retry`, which has been answered already.
    pub fn record_sources(
        &mut self,
        context: &mut Context,
        position: Position,
        step: Step,
        sender: u16,
        sources: &[u16],
        is_retry: bool,
    ) {
        let Some(collection) = self.collections.get_mut(&position) else { return };
        let Position::Height(height) = position else {
            return collection.outcomes.requesters.extend(sources.is_empty().then_some(sender));
        };
        self.subscriptions.record_sources(context.now, &collection.committee, height, step, sender, sources);
        let broadcast = if sources.is_empty() {
            // A random recipient of a retry only answers it.
            if !collection.is_target(&self.standing, step) {
                return;
            }
            collection.outcomes.requesters.insert(sender);
            let newest = collection.outcomes.find_newest_mut();
            newest.and_then(|(newest_step, broadcast)| (newest_step >= step).then_some(broadcast))
        } else {
            let is_named = collection.own_index.is_some_and(|index| sources.contains(&index));
            collection.outcomes.subscribers[step as usize].extend(is_named.then_some(sender));
            collection.outcomes.broadcasts[step as usize].as_mut().filter(|_| is_named)
        };
        if let Some(broadcast) = broadcast.filter(|_| !is_retry) {
            broadcast.send_outcome(context, &collection.committee, [sender], []);
        }
    }

    /// Takes in the `sources` that `sender` has named with a partial signature or receipt for a height that is final here.
    /// Those of the farthest region always arrive that late.
    pub fn record_late_sources(
        &mut self,
        context: &Context,
        committee: &Committee,
        subject: &Subject,
        sender: PeerId,
        sources: &[u16],
    ) {
        if let (Position::Height(height), Some(index), Step::Sign | Step::Store) =
            (subject.get_position(), committee.find_index(&sender), subject.get_step())
            && !sources.is_empty()
            && committee.get_root() == context.get_certifying_committee().get_root()
        {
            self.subscriptions.record_sources(
                context.now,
                committee,
                height,
                subject.get_step(),
                index,
                sources,
            );
        }
    }

    /// Records the first `outcome` of a step, and as a collector sends it on: to the other targets first.
    pub fn broadcast_outcome(&mut self, context: &mut Context, outcome: Outcome, hint: Option<Box<Hint>>) {
        let (position, step, is_final) = (outcome.get_position(), outcome.get_step(), outcome.is_final());
        let committee = self.collections.get(&position).map(|collection| &collection.committee);
        let sole_collector =
            committee.and_then(|committee| self.find_sole_collector(context, committee, step));
        let Some(collection) = self.collections.get_mut(&position) else { return };
        if let Some(awaited) = collection.awaited.take_if(|awaited| awaited.step <= step)
            && awaited.step == step
        {
            let duration = context.now - awaited.signed_at;
            let is_timeout_quorum = matches!(&outcome, Outcome::Quorum(quorum) if matches!(quorum.statement, Statement::Timeout { .. }));
            self.sources.detect_queue(context, duration, is_timeout_quorum);
            self.sources.record_duration(context, step, duration);
            self.suspects.expect_copy(context, collection, awaited);
        }
        // The attempts that precede the reserves may have used up the budget, which the next step would then await (C13).
        collection.is_wide &=
            collection.is_public() || collection.targets.has_reserves() || !context.is_lagging();
        let is_standing = self.standing.contains_peer(step, &context.own_peer);
        let is_for_all = std::mem::take(&mut collection.outcomes.is_rescue)
            || (collection.is_public() || collection.is_hidden_quorum(&outcome))
                && collection.is_relay(context, &self.standing, step);
        let mut broadcast = Broadcast::new(AgreementMessage::Outcome { outcome, hint });
        broadcast.is_public = is_for_all;
        // A joiner has no timeout to replace dishonest standing collectors.
        let serves_joiners = is_final
            && (is_standing
                || is_for_all
                || is_needed_by_joiners(context, position) && collection.is_target(&self.standing, step));
        if let Some(own_index) = collection.own_index
            && (is_for_all || is_standing || serves_joiners || collection.pool.count_senders() > 0)
        {
            let committee = &collection.committee;
            // A log entry has the sources of the newest height.
            let height = match position {
                Position::Height(height) => height,
                Position::Entry(_) => self.sources.find_highest_height(step),
            };
            let sources =
                Vec::from_iter(self.subscriptions.iterate_sources(context, committee, height, step));
            let subscriber_counts = count_subscribers(sources.iter());
            let collectors = self.standing.iterate_indices(step, committee);
            let main_source = collectors.max_by_key(|index| (subscriber_counts.get(index).copied(), *index));
            let serves_others = is_for_all || main_source == Some(own_index);
            let list_members = |is_selected: &dyn Fn(&Source) -> bool| {
                // Each collector starts at another member, so that the first copy reaches everyone early.
                let indices = (own_index..committee.get_size()).chain(0..own_index);
                Vec::from_iter(indices.filter(|index| is_selected(&sources[usize::from(*index)])))
            };
            let mut others = list_members(&|source| serves_others && *source == Source::Unknown);
            others.retain(|index| !is_absent(context, &committee.get_peer(*index)));
            // A member keeps a slow source unless a faster one serves it unasked (C15).
            let is_contested = self.standing.trials.is_contested(context, step);
            let competes = is_standing
                && (is_contested || self.standing.is_full(step))
                && !context.is_lagging()
                && !is_overloaded(context);
            let mut unasked = list_members(&|source| competes && matches!(source, Source::Members(_)));
            unasked.retain(|index| is_contested || is_nearby(context, &committee.get_peer(*index)));
            let width = if context.is_lagging() { Width::Narrow } else { Width::Normal };
            let recipients = [
                if is_standing && sole_collector.is_none_or(|index| index == own_index) || is_for_all {
                    collection.list_targets(&self.standing, step, width)
                } else {
                    Vec::new()
                },
                list_members(
                    &|source| matches!(source, Source::Members(named) if named.contains(&own_index)),
                ),
                collection.outcomes.subscribers[step as usize].iter().copied().collect(),
                collection.outcomes.requesters.iter().copied().collect(),
                list_members(&|source| match source {
                    Source::Members(_) => is_for_all,
                    Source::Everyone => is_for_all || is_standing,
                    Source::Unknown => false,
                }),
                unasked,
                others,
            ];
            let peers = if serves_joiners { &context.admitted_peers[..] } else { &[] };
            let joiners =
                Vec::from_iter(peers.iter().copied().filter(|peer| committee.find_index(peer).is_none()));
            broadcast.send_outcome(context, committee, recipients.into_iter().flatten(), joiners);
            if matches!(position, Position::Height(_)) {
                self.standing.review_lease(context, step, committee, &sources);
            }
        }
        collection.outcomes.broadcasts[step as usize] = Some(broadcast);
        if matches!(position, Position::Height(_)) {
            self.standing.poll_trial(context, step);
            self.suspects.replace_suspects(context, &mut self.standing, collection, step);
        }
        // In a backlog, those who still need this validator ask again with their next signature.
        if context.is_lagging() && matches!(position, Position::Height(_)) {
            collection.outcomes.requesters.clear();
        }
    }

    /// Takes in that the collector `sender` has sent a variant of the outcome of `step` at `position`.
    pub fn record_variant(&mut self, context: &mut Context, position: Position, step: Step, sender: PeerId) {
        self.suspects.record_copy(context.now, position, step, sender);
        if matches!(position, Position::Height(_)) {
            self.standing.trials.record_variant(context);
            self.collections.entry(position).and_modify(|collection| collection.has_variant = true);
        }
        self.include_all_members(context, position);
    }

    /// As a collector of the next step, or of a public position, sends the newest outcome of `position` to every member (C4).
    pub fn include_all_members(&mut self, context: &mut Context, position: Position) {
        let Some(collection) = self.collections.get_mut(&position) else { return };
        if let Some((step, Broadcast { is_public: false, .. })) = collection.outcomes.find_newest_mut()
            && (collection.collects_variant(context, &self.standing, step)
                || collection.is_public() && collection.is_relay(context, &self.standing, step))
            && let Some(broadcast) = &mut collection.outcomes.broadcasts[step as usize]
        {
            broadcast.is_public = true;
            broadcast.send_outcome(context, &collection.committee, 0..collection.committee.get_size(), []);
        }
    }

    /// Records that `sender`, perhaps this validator, has supplied the first outcome of `step` at `position`.
    pub fn record_first_copy(&mut self, context: &Context, position: Position, step: Step, sender: PeerId) {
        self.suspects.record_copy(context.now, position, step, sender);
        if !matches!(position, Position::Height(_)) || !self.collections.contains_key(&position) {
            return;
        }
        for (higher, collection) in self.collections.range_mut(position..) {
            if let Some(awaited) = collection.awaited.as_mut().filter(|awaited| awaited.step == step)
                && !self.sources.has_delivered_above(step, *higher)
            {
                awaited.progress_at = context.now;
            }
        }
        self.proxies[step as usize].record_copy(context, position, sender, true);
        self.standing.record_delivery(context.now, step, &sender);
        self.sources.set_deliverer(step, sender);
        self.sources.set_delivery(step, position, context.now);
        self.review_suspicion(context, position, step, sender);
    }

    /// Records that `sender` has sent a further copy. It replaces a deliverer that is no standing collector, and one that
    /// is farther and hardly earlier.
    pub fn record_further_copy(&mut self, context: &Context, position: Position, step: Step, sender: PeerId) {
        self.standing.record_delivery(context.now, step, &sender);
        self.suspects.record_copy(context.now, position, step, sender);
        self.proxies[step as usize].record_copy(context, position, sender, false);
        self.review_suspicion(context, position, step, sender);
        let Some(deliverer) = self.sources.get_deliverer(step) else { return };
        let Some(delivered_at) = self.sources.find_delivery_time(step, position) else { return };
        let measure_round_trip = |peer| find_round_trip(context, peer).unwrap_or(Duration::MAX);
        let is_better = !self.standing.contains_peer(step, &deliverer)
            || context.now <= delivered_at + context.config.hedging_delay / 8
                && measure_round_trip(&sender) < measure_round_trip(&deliverer);
        if is_better && self.standing.contains_peer(step, &sender) {
            self.sources.set_deliverer(step, sender);
        }
    }
}
