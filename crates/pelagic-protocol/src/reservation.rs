//! Lets a validator vote in view 0 without waiting for its disk.
//!
//! The commit that stores a certificate also reserves the instance of its child. The vote in that instance leaves at
//! once, and its record shares the commit of the lock.
//!
//! # Invariants
//! - V1: a vote leaves before its record is durable only in view 0, under a durable reservation by this process.
//! - V2: a validator that restarts with a reservation casts no new vote in that view 0, which preserves A1.

use std::time::Duration;

use crate::record::Record;
use crate::statement::{Slot, Statement, Value};
use crate::validator::Validator;

/// Bounds how long the record of a reserved vote, and with it the reply to the chain node, awaits the lock's commit.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reservation {
    /// Made by this process, in the journal write `sequence`.
    Current { sequence: u64 },
    /// Made by an earlier process, whose vote may have been lost.
    Restored,
}

impl Validator {
    /// Reserves view 0 of `slot`, unless this validator is already active in it.
    pub(crate) fn reserve_vote(&mut self, slot: Slot) {
        if !self.can_sign(slot.get_log(&self.genesis.schedule)) || !self.is_undecided(slot, true) {
            return;
        }
        let instance = self.agreement.modify_instance(slot);
        if instance.reservation.is_none() && !instance.is_active() {
            self.outbox.append_record(&Record::Reservation(slot));
            instance.reservation =
                Some(Reservation::Current { sequence: self.outbox.get_pending_sequence() });
        }
    }

    /// Sends the vote whose record was just appended: at once if V1 allows, and otherwise when that is durable.
    pub(crate) fn send_new_vote(&mut self, slot: Slot, view: u32, value: Value) {
        let collectors = self.list_collectors(slot.get_log(&self.genesis.schedule), false);
        let statement = Statement::Vote { slot, view, value };
        match self.agreement.instances[&slot].reservation {
            Some(Reservation::Current { sequence }) if view == 0 && self.outbox.is_durable(sequence) => {
                let message = self.sign_statement(statement, false);
                self.outbox.send_message(collectors, message);
                // A chain node may wait for the reply before it submits the next block.
                let delay = MAX_COMMIT_DELAY.min(self.genesis.schedule.round_interval / 2);
                self.outbox.defer_write(self.now + delay);
            }
            _ => self.send_statement(collectors, statement, false),
        }
    }
}
