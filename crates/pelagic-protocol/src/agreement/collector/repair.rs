//! What a standing collector does while it lacks signatures (C12). Only it knows whose they are, so it asks those
//! members, and tells the others that more collectors would not help.
//!
//! A silent member may be slow, or may have lost a whole run of outcomes. Only it knows which, so the collector offers
//! its outcomes, and the member asks for those that it lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::message::{MAX_REQUESTED_OUTCOME_COUNT, Message, Wait};
use pelagic_types::report::Step;

use super::budget::{Budget, OFFER_LIMIT, REQUEST_LIMIT};
use super::collection::Collection;
use super::recipients::Source;
use super::standing::is_distant;
use super::{Collector, timeouts::AwaitedOutcome};
use crate::agreement::overload::{compute_queueing_delay, is_overloaded, poll_collector_delay};
use crate::context::Context;
use crate::timer::Timer;

/// After this many times `max_round_trip` without progress, the members' retries take over the repair of a higher height.
const MAX_WAIT_ROUND_TRIP_COUNT: u32 = 12;
/// How often a collector asks for the signatures of one step of a higher height.
const MAX_REQUEST_COUNT: u32 = 6;
/// The requests for the first height of a step never end, and their interval doubles only this often.
const FIRST_HEIGHT_DOUBLING_COUNT: u32 = 3;

/// What a peer asks for again at one position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Repetition {
    Signature(Step),
    Outcome(Step),
}

#[derive(Default)]
pub(super) struct Repair {
    /// By step, when the next notice may leave.
    next_notice_times: [Duration; Step::COUNT],
    /// The requests of each peer that has recently sent one.
    budgets: BTreeMap<PeerId, Budget>,
    /// The answers to the offers of each collector that has recently got one.
    offer_budgets: BTreeMap<PeerId, Budget>,
}

/// Returns the time between two notices. A member's timeout survives the loss of one.
fn get_notice_interval(context: &Context) -> Duration {
    context.config.max_round_trip * 2 / 5
}

/// Returns how much longer a silent member may take, because its signature is probably in a queue.
fn compute_silence_allowance(context: &Context) -> Duration {
    let max_round_trip = context.config.max_round_trip;
    let slow_signer_delay = compute_queueing_delay(context).saturating_sub(context.get_queueing_delay());
    let is_queued = context.is_lagging() && is_overloaded(context);
    slow_signer_delay.min(max_round_trip * 4) + max_round_trip * 2 * u32::from(is_queued)
}

/// Returns which members have sent a signature of `step`, by index, unless they are a quorum.
fn find_partial_signers(collection: &Collection, step: Step) -> Option<Vec<bool>> {
    let mut has_signed = vec![false; collection.committee.get_size().into()];
    let groups = collection.pool.iterate_groups().filter(|group| collection.is_current(&group.subject, step));
    groups.flat_map(|group| &group.signatures).for_each(|(index, _)| has_signed[usize::from(*index)] = true);
    let signer_count = has_signed.iter().filter(|has_signed| **has_signed).count();
    (signer_count < collection.committee.get_quorum()).then_some(has_signed)
}

/// As a backup that has had time to get every signature, tells the signers that it lacks a quorum (C8).
fn send_backup_notice(context: &mut Context, collection: &mut Collection) {
    let max_round_trip = context.config.max_round_trip;
    if let (Position::Height(height), Some(awaited)) = (collection.position, collection.awaited)
        && let Some(next_notice_at) = &mut collection.next_backup_notice_at
        && context.now <= awaited.signed_at + max_round_trip * MAX_WAIT_ROUND_TRIP_COUNT
        && context.poll_deadline(Timer::Collection, awaited.signed_at + max_round_trip)
        && context.poll_interval(Timer::Collection, next_notice_at, max_round_trip * 3 / 2)
        && let Some(has_signed) = find_partial_signers(collection, awaited.step)
    {
        let signers =
            collection.committee.iterate_peers().zip(has_signed).filter(|(_, has_signed)| *has_signed);
        let wait = Wait { height, step: awaited.step, is_request: false };
        context.send_message(signers.map(|(peer, _)| peer), Message::Wait(wait));
    }
}

impl Collector {
    /// Sends the notices and requests that are due.
    pub fn repair_steps(&mut self, context: &mut Context) {
        self.collections.values_mut().for_each(|collection| send_backup_notice(context, collection));
        // A restart makes a collector forget its lease, but not the members that name it.
        let steps = Step::VALUES.map(|step| {
            self.standing.contains_peer(step, &context.own_peer)
                || self.collections.values().any(|collection| collection.is_proxy(step))
        });
        let awaited = Vec::from_iter(self.collections.iter().filter_map(|(position, collection)| {
            let Position::Height(height) = position else { return None };
            Some((*height, collection.awaited.filter(|awaited| steps[awaited.step as usize])?))
        }));
        // By step, whether no lower height awaits it.
        let mut is_first = [true; Step::COUNT];
        for (height, awaited) in awaited {
            let is_first = std::mem::take(&mut is_first[awaited.step as usize]);
            let delay = self.sources.compute_repair_delay(context, awaited.step);
            let near_delay = self.sources.compute_near_repair_delay(context, awaited.step);
            let end = awaited.progress_at + context.config.max_round_trip * MAX_WAIT_ROUND_TRIP_COUNT;
            if !poll_collector_delay(context, awaited.signed_at, near_delay) {
                continue;
            }
            if is_first && poll_collector_delay(context, awaited.progress_at, delay) {
                self.send_notice(context, height, awaited);
            }
            if is_first || context.now <= end {
                self.request_signatures(context, height, awaited, is_first);
            }
        }
    }

    /// Returns whether `sender` gets `repetition` at the open `position`. The first needs no budget: it at most doubles what
    /// a height sends to that peer, and a budget would repair a run one height at a time.
    pub fn admit_repetition(
        &mut self,
        context: &mut Context,
        sender: PeerId,
        position: Position,
        repetition: Repetition,
    ) -> bool {
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        let is_permitted = match repetition {
            Repetition::Signature(step) => self.standing.contains_peer(step, &sender),
            Repetition::Outcome(_) => self.standing.is_collector(&context.own_peer),
        };
        self.repair.budgets.retain(|_, budget| !budget.is_unused(context.now));
        is_permitted
            && (collection.repetitions.insert((sender, repetition))
                || self.repair.budgets.entry(sender).or_default().poll_unit(context, REQUEST_LIMIT))
    }

    /// Returns the latest step that has an outcome at the open `position`.
    pub fn find_newest_outcome_step(&self, position: Position) -> Option<Step> {
        let broadcasts = &self.collections.get(&position)?.outcomes.broadcasts;
        Step::VALUES.into_iter().rfind(|step| broadcasts[*step as usize].is_some())
    }

    /// As a standing collector, tells `peers`, which lack the outcome of `step` at `position`, if it has higher ones.
    pub fn offer_outcomes(
        &self,
        context: &mut Context,
        peers: impl IntoIterator<Item = PeerId>,
        position: Position,
        step: Step,
    ) {
        // No source has delivered an outcome that came with a signature.
        let heights = Step::VALUES.map(|step| {
            let mut positions = self.collections.keys().rev();
            let highest = positions.find_map(|position| match position {
                Position::Height(height) if self.find_newest_outcome_step(*position) >= Some(step) => {
                    Some(*height)
                }
                _ => None,
            });
            highest.unwrap_or_default().max(self.sources.find_highest_height(step))
        });
        if matches!(position, Position::Height(height) if height < heights[step as usize])
            && self.standing.is_collector(&context.own_peer)
        {
            context.send_message(peers, Message::OutcomeOffer(heights));
        }
    }

    /// Asks `sender` for each late outcome up to the offered `heights`. One that is only in a queue has preceded the offer.
    /// An answer is up to 40 times as long as the offer.
    pub fn handle_offer(&mut self, context: &mut Context, sender: PeerId, heights: [Height; Step::COUNT]) {
        if !self.standing.is_collector(&sender) {
            return;
        }
        let missing = Vec::from_iter(self.collections.iter().filter_map(|(position, collection)| {
            let (Position::Height(height), Some(awaited)) = (*position, collection.awaited) else {
                return None;
            };
            let is_late =
                context.now >= awaited.signed_at + self.sources.compute_repair_delay(context, awaited.step);
            (is_late && height <= heights[awaited.step as usize]).then_some(height)
        }));
        self.repair.offer_budgets.retain(|_, budget| !budget.is_unused(context.now));
        for heights in missing.chunks(MAX_REQUESTED_OUTCOME_COUNT) {
            if self.repair.offer_budgets.entry(sender).or_default().poll_unit(context, OFFER_LIMIT) {
                context.send_message([sender], Message::OutcomeRequest(heights.to_vec()));
            }
        }
    }

    /// Tells the members that await the same outcome of `height` from this validator that it lacks signatures.
    fn send_notice(&mut self, context: &mut Context, height: Height, awaited: AwaitedOutcome) {
        let (collection, step) = (&self.collections[&Position::Height(height)], awaited.step);
        let next_notice_at = &mut self.repair.next_notice_times[step as usize];
        let interval = get_notice_interval(context) + awaited.compute_notice_backoff(context, context.now);
        if context.poll_interval(Timer::Collection, next_notice_at, interval)
            && let Some(has_signed) = find_partial_signers(collection, step)
        {
            let committee = &collection.committee;
            let sources = self.subscriptions.iterate_sources(context, committee, height, step);
            let subscribers = (0..).zip(sources).filter(|(index, source)| {
                has_signed[usize::from(*index)] && source.starts_with(collection.own_index)
            });
            let recipients = Vec::from_iter(subscribers.map(|(index, _)| committee.get_peer(index)));
            context.send_message(recipients, Message::Wait(Wait { height, step, is_request: false }));
        }
    }

    /// Asks for the missing signatures of those members that have signed a higher height. A silent member is probably only
    /// slow, and is asked only for its next height, or if `height` `is_first` of its step.
    fn request_signatures(
        &mut self,
        context: &mut Context,
        height: Height,
        awaited: AwaitedOutcome,
        is_first: bool,
    ) {
        let Some(collection) = self.collections.get_mut(&Position::Height(height)) else { return };
        let AwaitedOutcome { step, requests: (count, requested_at), .. } = awaited;
        let max_doubling_count = if is_first { FIRST_HEIGHT_DOUBLING_COUNT } else { MAX_REQUEST_COUNT };
        let interval = get_notice_interval(context) * (1 << count.min(max_doubling_count)) / 2;
        if !is_first && count >= MAX_REQUEST_COUNT || !poll_collector_delay(context, requested_at, interval) {
            return;
        }
        let Some(has_signed) = find_partial_signers(collection, step) else { return };
        let committee = collection.committee.clone();
        let delays = [
            self.sources.compute_near_repair_delay(context, step),
            self.sources.compute_repair_delay(context, step),
        ];
        let is_late = poll_collector_delay(context, awaited.signed_at, delays[1]);
        let queue_delay = compute_silence_allowance(context);
        let is_overdue = |index: u16| {
            let is_distant = is_distant(context, &committee.get_peer(index));
            self.subscriptions.find_newest_signature(index, step).is_some_and(
                |(signed_height, received_at)| {
                    let is_silent =
                        context.now >= received_at + delays[usize::from(is_distant)] + queue_delay;
                    (is_late || !is_distant)
                        && (signed_height > height || (is_first || signed_height + 1 == height) && is_silent)
                },
            )
        };
        let sources = self.subscriptions.iterate_sources(context, &committee, height, step);
        let missing = Vec::from_iter((0..).zip(sources).filter(|(index, source)| {
            !has_signed[usize::from(*index)] && *source != Source::Unknown && is_overdue(*index)
        }));
        let requests = (count + u32::from(!missing.is_empty()), context.now);
        collection.awaited = Some(AwaitedOutcome { requests, ..awaited });
        context.set_timer(Timer::Collection, context.now + interval);
        if missing.is_empty() {
            return;
        }
        // A member that has lost the preceding outcome cannot sign. Its own source supplies that first.
        let preceding = collection.outcomes.broadcasts[..step as usize].last().and_then(Option::as_ref);
        if let Some(broadcast) = preceding {
            let uninformed =
                missing.iter().filter(|(_, source)| count > 0 || source.starts_with(collection.own_index));
            let uninformed = Vec::from_iter(uninformed.map(|(index, _)| *index));
            context.send_message(
                uninformed.iter().map(|index| committee.get_peer(*index)),
                broadcast.message.clone(),
            );
            let silent = uninformed.into_iter().filter(|index| {
                self.subscriptions
                    .find_newest_signature(*index, step)
                    .is_some_and(|(signed_height, _)| signed_height < height)
            });
            let (peers, preceding_step) =
                (silent.map(|index| committee.get_peer(index)), Step::VALUES[step as usize - 1]);
            self.offer_outcomes(context, peers, Position::Height(height), preceding_step);
        }
        let recipients = missing.iter().map(|(index, _)| committee.get_peer(*index));
        context.send_message(recipients, Message::Wait(Wait { height, step, is_request: true }));
    }
}
