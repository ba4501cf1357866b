//! This validator as a proposer in one view (V3).

use std::time::Duration;

use pelagic_safety::SigningState;
use pelagic_types::statement::{Ticket, Value};

use crate::context::Context;
use crate::timer::Timer;

pub(super) enum Proposer {
    /// The prepare is due.
    Elected(Ticket),
    /// The other members' vote quorums are arriving.
    Prepared {
        ticket: Ticket,
        prepared_at: Duration,
    },
    Proposed,
}

impl Proposer {
    /// Returns the ticket with `value`, or without it for a prepare, when either is due.
    ///
    /// The proposal waits `delay` for the other members' vote quorums, unless none can be higher.
    pub fn poll_proposal(
        &mut self,
        context: &mut Context,
        state: &SigningState,
        delay: Duration,
        value: Option<Value>,
    ) -> Option<(Ticket, Option<Value>)> {
        let (ticket, prepared_at, is_prepare_due) = match *self {
            Self::Elected(ticket) => (ticket, context.now, true),
            Self::Prepared { ticket, prepared_at } => (ticket, prepared_at, false),
            Self::Proposed => return None,
        };
        let is_due = state.get_highest_vote().is_some_and(|vote| vote.view + 1 == state.rules.get_view())
            || context.poll_deadline(Timer::Agreement, prepared_at + delay);
        if is_due && value.is_some() {
            *self = Self::Proposed;
            return Some((ticket, value));
        }
        *self = Self::Prepared { ticket, prepared_at };
        is_prepare_due.then_some((ticket, None))
    }
}
