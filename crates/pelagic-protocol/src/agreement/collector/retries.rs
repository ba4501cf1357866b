//! What this validator does when an outcome is late: more targets, backups and reserves (C7, C8).

use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::AgreementMessage;
use pelagic_types::report::Step;
use pelagic_types::statement::{Claim, Ticket};

use super::{Collection, Collector};
use crate::agreement::overload::{has_long_queue, is_overloaded, poll_scaled_delay};
use crate::context::Context;
use crate::io::Event;
use crate::timer::Timer;

/// From this attempt, a height has reserves (C8).
const RESERVE_ATTEMPT: u32 = 2;
/// The same under overload, which their messages would add to, and for a log entry, which P6 does not limit.
const LATE_RESERVE_ATTEMPT: u32 = 4;

impl Collector {
    /// Starts the timeout of `step` at `position`, unless this validator has signed that step before.
    pub fn record_own_signature(&mut self, context: &mut Context, position: Position, step: Step) {
        if let Some(collection) = self.collections.get_mut(&position)
            && matches!(position, Position::Height(_))
            && collection.signed_step < Some(step)
        {
            (collection.signed_step, collection.awaited_step) = (Some(step), Some((step, context.now)));
            context.set_timer(Timer::Agreement, context.now + self.sources.compute_timeout(context, step));
        }
    }

    /// Returns whether the outcome that this validator awaits at `position` has just timed out, which makes that wide (C7).
    /// In a backlog only the position that `is_lowest` can, since the others queue behind it. They follow once it
    /// has its answer, but only repeat their signatures, because any replacement is a standing collector by then.
    pub fn poll_timeout(&mut self, context: &mut Context, position: Position, is_lowest: bool) -> bool {
        // If more targets have not helped a lower height, the cause is a queue or a missing quorum.
        let is_unanswered = |lower: &Collection| {
            lower.timed_out_at.is_some_and(|time| context.now > time + context.config.max_round_trip)
        };
        if self.collections.range(..position).any(|(_, lower)| is_unanswered(lower)) {
            return false;
        }
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        let Some((step, signed_at)) = collection.awaited_step else {
            return false;
        };
        let backlog_timeout = context.config.max_round_trip * 2;
        let (start, timeout) = match context.is_lagging() {
            false => (signed_at, self.sources.compute_timeout(context, step)),
            true if is_lowest => (signed_at, backlog_timeout),
            // A source that still delivers other heights is only busy.
            true if self.sources.has_answer_since(signed_at) => {
                (signed_at.max(self.sources.get_progress_time(step)), backlog_timeout)
            }
            true => return false,
        };
        // Outside a backlog, the retry timer suffices for a queue.
        if !poll_scaled_delay(context, Timer::Agreement, start, timeout)
            || has_long_queue(context)
            || !context.is_lagging() && is_overloaded(context)
        {
            return false;
        }
        self.sources.record_duration(context, step, context.now - signed_at);
        (collection.awaited_step, collection.timed_out_at) = (None, Some(context.now));
        collection.is_wide |= is_lowest || !context.is_lagging();
        context.report_event(Event::SourceTimedOut { step });
        true
    }

    /// Gives quarantined members another chance. A stall has no latency to protect.
    pub fn clear_quarantine(&mut self) {
        self.combination.clear_quarantine();
    }

    pub fn handle_backup(
        &mut self,
        context: &mut Context,
        position: Position,
        sender: u16,
        draw: u32,
        ticket: Ticket,
    ) {
        if let Some(Collection { committee, targets, .. }) = self.collections.get_mut(&position) {
            targets.add_ticket(sender, draw, ticket);
            targets.accept_backups(context, committee);
        }
    }

    /// Takes part in the draw of `attempt`, if it has one, and announces a winning ticket (C8). Adds the reserves
    /// if they are due (C8). Returns whether this validator has become a backup or a reserve.
    pub fn start_attempt(
        &mut self,
        context: &mut Context,
        position: Position,
        attempt: u32,
        create_ticket: impl FnOnce(&Claim) -> Ticket,
    ) -> bool {
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        let is_urgent = matches!(position, Position::Height(_)) && !is_overloaded(context);
        (collection.is_wide, collection.timed_out_at) = (true, collection.timed_out_at.or(Some(context.now)));
        context.trigger_timer(Timer::Collection);
        let was_target = collection.is_target(&self.standing, Step::Vote);
        if attempt >= if is_urgent { RESERVE_ATTEMPT } else { LATE_RESERVE_ATTEMPT } {
            collection.targets.add_reserves(&collection.committee);
        }
        let is_new_reserve = collection.is_target(&self.standing, Step::Vote) && !was_target;
        // A member that missed the ticket would never sign this backup's variant (C4).
        if let Some(ticket) = &collection.ticket {
            context.send_message(collection.committee.iterate_peers(), ticket.clone());
        }
        let Some(draw) = collection.targets.start_draw(attempt) else { return is_new_reserve };
        let Collection { committee, targets, own_index, ticket: message, .. } = collection;
        targets.accept_backups(context, committee);
        if own_index.is_none_or(|index| targets.find_rank(index).is_some()) {
            return is_new_reserve;
        }
        let ticket = create_ticket(&Claim::Backup { committee_root: committee.get_root(), position, draw });
        let has_won = ticket.compute_rank(committee.get_size()) < context.config.backup_count;
        if has_won {
            let message = message.insert(AgreementMessage::Backup { position, draw, ticket });
            context.send_message(committee.iterate_peers(), message.clone());
        }
        has_won || is_new_reserve
    }

    /// Makes `position` wide and public. Its views have their own timeouts.
    pub fn record_fork(&mut self, context: &mut Context, position: Position) {
        if let Some(collection) = self.collections.get_mut(&position) {
            collection.is_wide = true;
            collection.awaited_step.take_if(|(step, _)| *step == Step::Vote);
        }
        self.include_all_members(context, position);
    }

    /// Forgets which outcomes `peer` was sent, and sends it this validator's ticket again. Returns whether this
    /// validator is a target at `position`.
    pub fn handle_reconnection(&mut self, context: &mut Context, position: Position, peer: PeerId) -> bool {
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        if let Some(index) = collection.committee.find_index(&peer) {
            collection
                .outcomes
                .broadcasts
                .iter_mut()
                .flatten()
                .for_each(|broadcast| broadcast.forget_member(index));
        }
        let collection = &self.collections[&position];
        if let Some(ticket) = &collection.ticket {
            context.send_message([peer], ticket.clone());
        }
        Step::VALUES.into_iter().any(|step| {
            collection
                .own_index
                .is_some_and(|index| self.list_step_targets(context, collection, step).contains(&index))
        })
    }
}
