//! What this validator does when a position is stuck: more targets, backups and reserves (C7, C8).

use std::time::Duration;

use pelagic_types::identifiers::{PeerId, Position};
use pelagic_types::message::AgreementMessage;
use pelagic_types::report::Step;
use pelagic_types::statement::{Claim, Ticket};

use super::budget::Urgency;
use super::{Collection, Collector};
use crate::agreement::overload::is_backlogged;
use crate::context::Context;
use crate::timer::Timer;

/// From this attempt, a height has reserves (C8).
const RESERVE_ATTEMPT: u32 = 2;
/// The same under overload, which their messages would add to, and for a log entry, which P6 does not limit.
const LATE_RESERVE_ATTEMPT: u32 = 4;
/// For how many times `max_round_trip` a signer counts as slow after a stall.
const SLOW_SIGNER_ROUND_TRIP_COUNT: u32 = 8;

impl Collector {
    /// Returns whether a notice of its source postpones the attempt of `position`, and then sets the timer for its end. If
    /// the position `is_stalled`, the missing signature is not merely lost.
    pub fn poll_source_wait(&mut self, context: &mut Context, position: Position, is_stalled: bool) -> bool {
        // Variants split the signatures of the correct collectors, and only retries join them (C4).
        let end = self
            .find_wait_end(context, position)
            .filter(|_| !self.collections[&position].has_variant && !self.is_overtaken(position));
        let is_waiting = end.is_some_and(|end| !context.poll_deadline(Timer::Agreement, end));
        if is_waiting && is_stalled {
            self.slow_signer_until =
                context.now + context.config.max_round_trip * SLOW_SIGNER_ROUND_TRIP_COUNT;
        }
        // Only a correct target can check a notice. False alarms use up the budget for its draw.
        is_waiting && (self.has_correct_target(position) || !self.budget.poll_capacity(context, Urgency::Low))
    }

    fn has_correct_target(&self, position: Position) -> bool {
        let collection = self.collections.get(&position);
        collection.is_some_and(|collection| collection.targets.has_correct_target(&collection.committee))
    }

    /// Returns whether a height has recently stalled while its source lacked signatures.
    pub fn has_slow_signer(&self, now: Duration) -> bool {
        now < self.slow_signer_until
    }

    /// Returns whether the budget allows a retry of `position` to add targets (C13).
    pub fn may_add_targets(&self, context: &mut Context, position: Position) -> bool {
        let is_urgent = matches!(position, Position::Height(_))
            && !(self.has_correct_target(position) && self.is_source_waiting(context, position));
        self.budget.poll_capacity(context, if is_urgent { Urgency::High } else { Urgency::Low })
    }

    /// Records that a retry has sent `count` messages.
    pub fn record_retry(&mut self, context: &Context, count: usize) {
        self.budget.charge_count(context, count);
    }

    /// Returns whether the backups of `position` work, and lack a quorum as well. Further collectors would then not help (C8).
    pub fn is_quorum_missing(&self, context: &mut Context, position: Position) -> bool {
        let Some(Collection { targets, awaited: Some(awaited), .. }) = self.collections.get(&position) else {
            return false;
        };
        let lifetime = context.config.max_round_trip * 4;
        targets
            .find_common_wait_time(awaited.step)
            .is_some_and(|time| !context.poll_deadline(Timer::Agreement, time + lifetime))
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
        self.widen_position(position);
        self.start_election(context, position);
        let Some(collection) = self.collections.get_mut(&position) else { return false };
        if let Some(awaited) = collection.awaited {
            self.sources.suspect_deliverer(awaited.step, position);
        }
        let is_urgent = matches!(position, Position::Height(_)) && !is_backlogged(context);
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
        // Every member verifies the ticket of each backup.
        self.budget.charge_count(context, context.config.backup_count.into());
        let Collection { committee, targets, own_index, ticket: message, next_backup_notice_at, .. } =
            collection;
        targets.accept_backups(context, committee);
        if own_index.is_none_or(|index| targets.find_rank(index).is_some()) {
            return is_new_reserve;
        }
        let ticket = create_ticket(&Claim::Backup { committee_root: committee.get_root(), position, draw });
        let has_won = ticket.compute_rank(committee.get_size()) < context.config.backup_count;
        if has_won {
            *next_backup_notice_at = Some(context.now + context.config.max_round_trip);
            let message = message.insert(AgreementMessage::Backup { position, draw, ticket });
            context.send_message(committee.iterate_peers(), message.clone());
        }
        has_won || is_new_reserve
    }

    pub fn widen_position(&mut self, position: Position) {
        self.collections.entry(position).and_modify(|collection| collection.is_wide = true);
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
