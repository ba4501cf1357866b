//! Ends a view early when `q` members have acted in it and no value has a quorum.
//!
//! With `f` members down, one dissenting vote or abstention blocks a view, and a split cannot be proved. The primary
//! then sends its own timeout to everyone, and they join it. This affects liveness only.

use std::collections::BTreeSet;

use crate::bytes::PeerId;
use crate::collector::Topic;
use crate::statement::{Slot, Statement};
use crate::validator::Validator;

/// Later views have no vote without a proposal, and keep their exponential backoff.
const MAX_DEADLOCK_VIEW: u32 = 1;

impl Validator {
    /// As the primary, announces a deadlock of `view` of the block `slot` once it has lasted a step budget.
    pub(crate) fn announce_deadlock(&mut self, slot: Slot, view: u32) {
        let timeout = Statement::Timeout { slot, view };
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
            self.send_statement(epoch.committee.iterate_peers().collect(), timeout, false);
        } else if let Some(deadline) = *announcement {
            self.collector.deferred.insert((deadline, Topic::from_votes(slot)));
        }
    }

    /// Joins the timeout of `view` of the block `slot` if its sender `peer` is the primary.
    pub(crate) fn join_primary_timeout(&mut self, peer: PeerId, slot: Slot, view: u32) {
        if view <= MAX_DEADLOCK_VIEW
            && self.find_collector_rank(slot.get_log(&self.genesis.schedule), &peer) == Some(0)
            && self.lacks_vote_quorum(slot, view)
            && self.agreement.instances.get(&slot).is_some_and(|instance| instance.timeout_count == 0)
        {
            self.send_timeout(slot, None);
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
