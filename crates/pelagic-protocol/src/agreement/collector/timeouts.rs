//! When this validator stops waiting for the source of an outcome, and how much it may then send (C7).

use std::time::Duration;

use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::Wait;
use pelagic_types::report::Step;

use super::budget::Urgency;
use super::recipients::{NamedSources, pack_sources};
use super::{Collection, Collector};
use crate::agreement::overload::{is_backlogged, is_overloaded, poll_scaled_delay};
use crate::context::Context;
use crate::io::Event;
use crate::timer::Timer;

/// For how many times `max_round_trip` the outcomes of a backlog postpone the timers of its lowest height.
const MAX_PROGRESS_ROUND_TRIP_COUNT: u32 = 10;

/// The outcome of the newest step that this validator has signed at a height.
#[derive(Clone, Copy)]
pub(super) struct AwaitedOutcome {
    pub step: Step,
    pub signed_at: Duration,
    /// `signed_at`, or when it last timed out, or the source delivered that step of a lower height.
    pub progress_at: Duration,
    pub has_timed_out: bool,
    /// The sources that its signatures have named, unless one has asked every target or a new source.
    pub sources: Option<NamedSources>,
    /// How often and when last this validator, as a collector, has asked for the missing signatures (C12).
    pub requests: (u32, Duration),
}

impl AwaitedOutcome {
    /// Returns by how much the interval between two notices has grown at `time`. A short wait has none, since a source
    /// that fails after a notice would be replaced later (C12).
    pub fn compute_notice_backoff(&self, context: &Context, time: Duration) -> Duration {
        let max_round_trip = context.config.max_round_trip;
        let start = self.signed_at + max_round_trip * if context.is_lagging() { 2 } else { 4 };
        time.saturating_sub(start).min(max_round_trip * 4) / 2
    }
}

impl Collector {
    /// Starts the timeout of `step` at `position`, unless this validator has signed that step before.
    pub fn record_own_signature(
        &mut self,
        context: &mut Context,
        position: Position,
        step: Step,
        sources: &[u16],
    ) {
        if let Some(collection) = self.collections.get_mut(&position)
            && matches!(position, Position::Height(_))
            && collection.signed_step < Some(step)
        {
            let now = context.now;
            collection.signed_step = Some(step);
            collection.awaited = Some(AwaitedOutcome {
                step,
                signed_at: now,
                progress_at: now,
                has_timed_out: false,
                sources: pack_sources(sources),
                requests: (0, now),
            });
            context.set_timer(Timer::Agreement, now + self.sources.compute_timeout(context, step));
            if self.standing.contains_peer(step, &context.own_peer) {
                context.set_timer(
                    Timer::Collection,
                    now + self.sources.compute_near_repair_delay(context, step),
                );
            }
        }
    }

    /// Returns, once, the present source of the outcome that `position` awaits, if those that its signature has named have
    /// left or failed (C3).
    pub fn poll_new_source(&mut self, context: &Context, position: Position) -> Option<PeerId> {
        let Collection { awaited, committee, .. } = self.collections.get(&position)?;
        let AwaitedOutcome { step, sources: Some(named), .. } = (*awaited)? else { return None };
        let is_working =
            |peer: PeerId| self.standing.contains_peer(step, &peer) && !self.sources.has_failed(step, &peer);
        if named.iter().any(|index| is_working(committee.get_peer(*index))) {
            return None;
        }
        let sources = pack_sources(&self.select_sources(context, committee, step))?;
        let source = (!named.contains(&sources[0])).then(|| committee.get_peer(sources[0]))?;
        self.collections.get_mut(&position)?.awaited.as_mut()?.sources = None;
        Some(source)
    }

    /// Takes in the notice that the collector `sender` lacks signatures.
    pub fn record_wait(&mut self, context: &Context, sender: PeerId, wait: Wait) {
        if let Some(collection) = self.collections.get_mut(&Position::Height(wait.height))
            && let Some(index) = collection.committee.find_index(&sender)
        {
            collection.targets.record_wait(context.now, index, wait.step);
        }
        let source = self.sources.get_deliverer(wait.step);
        let source = source.filter(|peer| self.standing.contains_peer(wait.step, peer));
        if source.map_or(self.standing.contains_peer(wait.step, &sender), |source| source == sender) {
            self.sources.record_wait(context.now, wait.step, Position::Height(wait.height));
        }
    }

    /// Returns until when the last notice of its source explains the wait of `position`.
    pub(super) fn find_wait_end(&self, context: &Context, position: Position) -> Option<Duration> {
        let awaited = self.collections.get(&position)?.awaited?;
        let time = self.sources.find_wait_time(awaited.step, position)?;
        Some(time + context.config.max_round_trip + awaited.compute_notice_backoff(context, time) * 2)
    }

    /// Returns whether the source of the outcome that `position` awaits has just said that it lacks signatures.
    pub fn is_source_waiting(&self, context: &Context, position: Position) -> bool {
        self.find_wait_end(context, position).is_some_and(|end| context.now < end)
    }

    /// Returns whether a higher height has the outcome that `position` awaits. Neither a queue nor a slow signer does that.
    pub(super) fn is_overtaken(&self, position: Position) -> bool {
        let awaited = self.collections.get(&position).and_then(|collection| collection.awaited);
        awaited.is_some_and(|awaited| self.sources.has_delivered_above(awaited.step, position))
    }

    /// Returns `start`, or in a lag the time of a later, slow outcome. The one that `position` awaits is probably in the same
    /// queue, which the probes show only when their answers have passed it.
    pub fn extend_by_progress(&self, context: &Context, position: Position, start: Duration) -> Duration {
        if !context.is_lagging() || self.is_overtaken(position) {
            return start;
        }
        let max_extension = context.config.max_round_trip * MAX_PROGRESS_ROUND_TRIP_COUNT;
        self.sources.get_queued_delivery_time().clamp(start, start + max_extension)
    }

    /// Returns whether the signature of `position` is to be sent again, because its outcome has timed out or its
    /// position has become wide. It `is_lowest` if no other is open below it, and `is_overdue` if a notice postpones its
    /// retry. The ranked collectors then show whether that notice is true.
    pub fn poll_timeout(
        &mut self,
        context: &mut Context,
        position: Position,
        is_lowest: bool,
        is_overdue: bool,
    ) -> bool {
        let Some(collection) = self.collections.get(&position) else { return false };
        let Some(awaited) = collection.awaited else { return false };
        let (step, is_overdue) = (awaited.step, is_overdue && !collection.is_wide);
        // The higher positions have the same source, and follow its replacement. A ranked collector also needs `q`
        // signatures, so all members must make the same position wide.
        let mut lower = self.collections.range(..position).rev().filter_map(|(_, lower)| lower.awaited);
        if awaited.has_timed_out && collection.is_wide
            || context.is_lagging() && !is_lowest
            || lower.any(|other| other.step == step)
            || !(is_overdue || self.poll_expiry(context, position, awaited, is_lowest))
        {
            return false;
        }
        // A source that has delivered a higher height works, and this outcome was probably lost.
        let is_lost = self.is_overtaken(position) && !awaited.has_timed_out && !is_overdue;
        let is_waiting = self.is_source_waiting(context, position);
        let urgency =
            if context.is_lagging() || is_waiting && !is_overdue { Urgency::Low } else { Urgency::High };
        let widens = !is_lost && !collection.is_wide && self.budget.poll_capacity(context, urgency);
        let may_repeat = !awaited.has_timed_out && (is_lost || !is_waiting);
        if !(widens || may_repeat && self.budget.poll_capacity(context, Urgency::High)) {
            return false;
        }
        // Each ranked collector gets a signature, and sends an outcome.
        let ranked_count = if widens { 2 * context.config.collector_count } else { 0 };
        self.budget
            .charge_count(context, self.list_step_targets(context, collection, step).len() + ranked_count);
        if widens {
            self.sources.suspect_deliverer(step, position);
        }
        if !is_lost && !is_waiting {
            self.sources.forget_deliverer(step);
        }
        let collection = self.collections.get_mut(&position).expect("`position` was just found");
        collection.awaited =
            Some(AwaitedOutcome { has_timed_out: true, progress_at: context.now, ..awaited });
        collection.is_wide |= widens;
        if widens {
            self.sources.record_timeout(context.now, step);
        }
        self.start_election(context, position);
        context.report_event(Event::SourceTimedOut { step });
        true
    }

    /// Takes in a copy of the outcome of `step` at `position`. If a suspected `sender` is among the first, it has not failed.
    pub(super) fn review_suspicion(
        &mut self,
        context: &Context,
        position: Position,
        step: Step,
        sender: PeerId,
    ) {
        if self.sources.clear_suspicion(context, step, position, sender) {
            self.budget.record_false_alarm(context);
            // The next step's source may fail or lie, and after a draw the budget may not suffice to replace it (C13).
            // In a backlog, a draw is too common for that.
            if let Some(Collection { is_wide, targets, .. }) = self.collections.get_mut(&position) {
                *is_wide &= targets.has_reserves() || targets.has_draw() && !is_backlogged(context);
            }
        }
    }

    /// Looks for a proxy among the collectors of `position`, if they have all been asked.
    pub(super) fn start_election(&mut self, context: &Context, position: Position) {
        if let Some(Collection { awaited: Some(awaited), is_wide: true, targets, committee, .. }) =
            self.collections.get(&position)
        {
            let candidates = targets.iterate_collectors().map(|index| committee.get_peer(index));
            let is_eligible =
                |peer: &PeerId| *peer != context.own_peer && !self.standing.contains_peer(awaited.step, peer);
            self.proxies[awaited.step as usize].start_election(
                context,
                position,
                candidates.filter(is_eligible).collect(),
            );
        }
    }

    /// Returns whether the source has been silent about `awaited` for too long.
    fn poll_expiry(
        &self,
        context: &mut Context,
        position: Position,
        AwaitedOutcome { step, signed_at, progress_at, has_timed_out, .. }: AwaitedOutcome,
        is_lowest: bool,
    ) -> bool {
        let max_timeout = context.config.max_round_trip * 2;
        let timeout =
            if context.is_lagging() { max_timeout } else { self.sources.compute_timeout(context, step) };
        let wait_end = self.find_wait_end(context, position).unwrap_or_default();
        let signed_at = signed_at.max(self.proxies[step as usize].get_change_time());
        let [progress_at, signed_at] =
            [progress_at, signed_at].map(|time| self.extend_by_progress(context, position, time));
        let has_expired = poll_scaled_delay(context, Timer::Agreement, progress_at, timeout)
            && context.poll_deadline(Timer::Agreement, wait_end)
            || is_lowest
                && !has_timed_out
                && poll_scaled_delay(context, Timer::Agreement, signed_at, max_timeout);
        // The retry timer suffices for a queue.
        has_expired && (context.is_lagging() || !is_overloaded(context))
    }
}
