//! Ends a view early when `q` members have acted in it and no value has a quorum.
//!
//! With `f` members down, one dissenting vote or abstention blocks a view, and a split cannot be proved. The primary
//! then sends its own timeout to everyone, and they join it. This affects liveness only.
//!
//! Voters may take seconds to check a log entry, so a log view ends this way only once a CarryOver is due.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::agreement::Instance;
use crate::bytes::PeerId;
use crate::collector::Topic;
use crate::entry::is_carry_over;
use crate::message::{Message, Stage};
use crate::statement::{Slot, Statement};
use crate::validator::Validator;

/// Later views have no vote without a proposal, and keep their exponential backoff.
const MAX_DEADLOCK_VIEW: u32 = 1;

impl Validator {
    /// As the primary, announces a deadlock of `view` of the block `slot` once it has lasted a step budget.
    pub(crate) fn announce_deadlock(&mut self, slot: Slot, view: u32) {
        if view > MAX_DEADLOCK_VIEW || !self.lacks_vote_quorum(slot, view) {
            return;
        }
        let epoch = &self.epochs[&slot.get_log(&self.genesis.schedule)];
        let senders: BTreeSet<u16> = self.collector.iterate_view_senders(slot, view).collect();
        if senders.difference(&epoch.quarantined).count() < epoch.committee.get_quorum() {
            return;
        }
        // Deadlocks themselves grow the slack. Leaving view 0 too early is cheap, but leaving view 1 costs the term.
        let pace = &self.terms.pace;
        let deadline = self.now + if view == 0 { pace.get_base_budget() } else { pace.get_step_budget() };
        let announcement =
            self.collector.deadlocks.entry((slot, view, self.terms.term)).or_insert(Some(deadline));
        if announcement.take_if(|deadline| *deadline <= self.now).is_some() {
            self.broadcast_timeout(slot, view);
        } else if let Some(deadline) = *announcement {
            self.collector.deferred.insert((deadline, Topic::from_votes(slot)));
        }
    }

    /// If a CarryOver is due in `slot` and this validator has proposed in `view`, returns how long it lets another
    /// entry occupy that view. Those who proposed it or voted for it cannot do so again there.
    pub(crate) fn find_obstruction_timeout(&self, slot: Slot, view: u32) -> Option<Duration> {
        let view_count = self.stages.count_carry_over_views(slot, view)?;
        let Some(Message::Proposal { value, .. }) = self.agreement.instances.get(&slot)?.own_proposal else {
            return None;
        };
        let mut values = self.collector.iterate_voted_values(slot, view).chain([value]);
        let is_obstructed = view_count <= MAX_DEADLOCK_VIEW
            && self.lacks_vote_quorum(slot, view)
            && values.any(|value| !is_carry_over(&value.hash));
        // Ending a later view costs the term, and an Activate can still succeed.
        let is_cheap = view_count == 0 && !self.stages.is_due(Stage::Activate);
        let pace = &self.terms.pace;
        is_obstructed.then(|| if is_cheap { pace.get_step_budget() } else { pace.get_step_timeout() })
    }

    /// Sends the timeout that [`Self::join_primary_timeout`] answers.
    pub(crate) fn broadcast_timeout(&mut self, slot: Slot, view: u32) {
        let members = self.epochs[&slot.get_log(&self.genesis.schedule)].committee.iterate_peers().collect();
        self.send_statement(members, Statement::Timeout { slot, view }, false);
    }

    /// Joins the timeout of `view` of `slot` if its sender `peer` is the primary.
    pub(crate) fn join_primary_timeout(&mut self, peer: PeerId, slot: Slot, view: u32) {
        let instance = self.agreement.instances.get(&slot);
        let view_count = match slot {
            // Without a block, later views would fail too and accumulate backoff.
            Slot::Block { .. } => instance.is_some_and(Instance::is_active).then_some(view),
            Slot::Entry { .. } => self.stages.count_carry_over_views(slot, view),
        };
        if let Some(view_count @ ..=MAX_DEADLOCK_VIEW) = view_count
            && self.find_collector_rank(slot.get_log(&self.genesis.schedule), &peer) == Some(0)
            && self.lacks_vote_quorum(slot, view)
            && instance.is_none_or(|instance| instance.timeout_count == 0)
        {
            self.sign_timeout(slot, None, view_count > 0);
        }
    }

    fn lacks_vote_quorum(&self, slot: Slot, view: u32) -> bool {
        self.is_undecided(slot, true)
            && self.agreement.get_view(&slot) == view
            && self
                .agreement
                .instances
                .get(&slot)
                .is_none_or(|instance| instance.get_current_quorum().is_none())
    }
}
