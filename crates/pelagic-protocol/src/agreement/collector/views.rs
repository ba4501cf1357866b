//! How the collectors follow the views of a position (C1, C7).
//!
//! The timeouts of a fork and the votes of view 1 are two more steps, with the targets, sources and repair of any other.

use pelagic_types::identifiers::{Position, View};
use pelagic_types::message::Outcome;
use pelagic_types::report::Step;

use super::{Collection, Collector};
use crate::agreement::overload::is_backlogged;
use crate::context::Context;

impl Collector {
    /// Records that this validator is in `view` at `position`, and whether it `is_leaving` it with timeouts.
    pub fn record_view(&mut self, context: &Context, position: Position, view: View, is_leaving: bool) {
        let Some(collection) = self.collections.get_mut(&position) else { return };
        let phase = (view, is_leaving);
        // The next signature awaits a new outcome, and so starts a new timeout.
        if phase > std::mem::replace(&mut collection.phase, phase)
            && collection.signed_step < Some(Step::Store)
        {
            (collection.signed_step, collection.awaited) = (None, None);
        }
        // Only hidden quorums or failed collectors end view 1, unless a queue does.
        collection.is_wide |= phase >= (View(1), true) && !is_backlogged(context);
    }
}

impl Collection {
    /// Returns whether `outcome` is a vote quorum of a view that this validator has left. A member may be locked on it, and
    /// the current view fails unless everyone learns that (C4).
    pub(super) fn is_hidden_quorum(&self, outcome: &Outcome) -> bool {
        matches!(outcome, Outcome::Quorum(quorum) if quorum.get_vote().is_some_and(|vote| vote.view < self.phase.0))
    }
}
