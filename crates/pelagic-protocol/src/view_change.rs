//! Timeouts, reports to the leader, and the leader's choice of a value.

use crate::bytes::PeerId;
use crate::message::{Message, Misbehavior};
use crate::statement::{Multisignature, Slot, Statement, Value};
use crate::validator::Validator;

impl Validator {
    /// Signs a timeout of the current view of `slot`. A view that had a leader also counts against that leader.
    pub(crate) fn send_timeout(&mut self, slot: Slot, aggregator: Option<PeerId>) {
        let has_leader = self.agreement.get_view(&slot) > 0 || matches!(slot, Slot::Entry { .. });
        self.sign_timeout(slot, aggregator, has_leader);
    }

    /// Sends a timeout of the current view of `slot` to the aggregators and `aggregator`.
    pub(crate) fn sign_timeout(&mut self, slot: Slot, aggregator: Option<PeerId>, demotes_leader: bool) {
        let log = slot.get_log(&self.genesis.schedule);
        let instance = self.agreement.modify_instance(slot);
        let (view, attempt) = (instance.safety.get_view(), instance.timeout_count);
        instance.timeout_count += 1;
        let mut recipients = self.list_aggregators(log, self.terms.term, attempt);
        recipients.extend(aggregator.filter(|aggregator| !recipients.contains(aggregator)));
        self.send_statement(recipients, Statement::Timeout { slot, view }, true);
        if demotes_leader {
            self.demote_leader(log, attempt > 0);
        }
    }

    /// Reports this validator's view, highest quorum and newest vote to the leader.
    pub(crate) fn send_view_change(&mut self, slot: Slot) {
        let log = slot.get_log(&self.genesis.schedule);
        let instance = &self.agreement.instances[&slot];
        let Some(proof) = instance.view_proof.clone().filter(|_| self.can_sign(log)) else { return };
        let (leader, vote) = (self.list_primary(log), instance.safety.get_vote());
        let report =
            Message::ViewChange { slot, view: instance.safety.get_view(), highest: instance.highest.clone() };
        self.outbox.send_message(leader.iter().copied().filter(|peer| *peer != self.own_peer), proof.into());
        if let Some((view, value)) = vote {
            self.send_statement(leader.clone(), Statement::Vote { slot, view, value }, false);
        }
        self.outbox.send_after_persist(leader, report);
    }

    pub(crate) fn handle_view_change(
        &mut self,
        peer: PeerId,
        slot: Slot,
        view: u32,
        highest: Option<Multisignature>,
    ) -> Result<(), Misbehavior> {
        let log = slot.get_log(&self.genesis.schedule);
        let Some(index) = self.find_member_index(log, &peer) else { return Ok(()) };
        if let Some(quorum) = highest {
            self.observe_quorum(peer, quorum)?;
        }
        self.send_later_result(peer, slot, view);
        let quorum = self.epochs[&log].committee.get_quorum();
        if let Some(instance) =
            self.agreement.instances.get_mut(&slot).filter(|instance| instance.safety.get_view() == view)
        {
            instance.reporters.insert(index);
            if instance.reporters.len() >= quorum && instance.own_proposal.is_none() {
                instance.reported_at.get_or_insert(self.now);
                self.agreement.has_changes = true;
            }
        }
        Ok(())
    }

    /// As a collector, sends `peer` the views, proposals and sign requests that it may have lost in a restart.
    pub(crate) fn repeat_broadcasts(&mut self, peer: PeerId) {
        for slot in self.agreement.instances.keys().copied().collect::<Vec<_>>() {
            let rank = self.find_collector_rank(slot.get_log(&self.genesis.schedule), &self.own_peer);
            if rank.is_none() || peer == self.own_peer || !self.is_undecided(slot, true) {
                continue;
            }
            self.send_later_result(peer, slot, 0);
            if let Some(proposal) = self.agreement.instances[&slot].own_proposal.clone() {
                self.outbox.send_message([peer], proposal);
            }
            if rank == Some(0) {
                self.request_signatures(slot, Some(peer));
            }
        }
    }

    /// As the leader, proposes a value for the current view of `slot` once it has heard enough.
    pub(crate) fn propose_value(&mut self, slot: Slot) {
        let log = slot.get_log(&self.genesis.schedule);
        let instance = &self.agreement.instances[&slot];
        let view = instance.safety.get_view();
        let is_leaderless = view == 0 && matches!(slot, Slot::Block { .. });
        if is_leaderless
            || instance.own_proposal.is_some()
            || self.find_collector_rank(log, &self.own_peer) != Some(0)
            || !self.is_undecided(slot, true)
        {
            return;
        }
        let committee = self.epochs[&log].committee.clone();
        if view > 0 && instance.reporters.len() < usize::from(committee.get_size()) {
            // One more delay bound lets every honest validator's lock arrive.
            let Some(due) =
                instance.reported_at.map(|reported_at| reported_at + self.terms.pace.get_step_budget())
            else {
                return;
            };
            if self.now < due {
                return self.agreement.timers.request_wakeup(due);
            }
        }
        let is_valid = |value: &Value| match slot {
            Slot::Block { height, .. } => self.heights.is_round_valid(height, value),
            Slot::Entry { .. } => true,
        };
        let choice = match (instance.get_highest_vote().filter(|(_, value)| is_valid(value)), slot) {
            (Some((_, value)), _) => Some((value, instance.highest.clone())),
            (None, Slot::Block { height, .. }) => self.choose_block(slot, height),
            // Repeating a predecessor's proposal keeps the votes of this view together.
            (None, Slot::Entry { .. }) => instance
                .safety
                .get_current_vote()
                .or(self.stages.get_draft(slot).map(Value::from_entry))
                .map(|value| (value, None)),
        };
        if let Some((value, support)) = choice {
            let proposal = Message::Proposal { slot, view, value, support };
            self.outbox.send_message(committee.iterate_peers(), proposal.clone());
            self.agreement.modify_instance(slot).own_proposal = Some(proposal);
        }
    }

    /// Prefers a block that every validator can vote for without having it, then one that the chain has built on.
    fn choose_block(&mut self, slot: Slot, height: u64) -> Option<(Value, Option<Multisignature>)> {
        let supported = self.collect_support(slot).into_iter().map(|(value, support)| (value, Some(support)));
        let submitted = self.list_candidates(slot).into_iter().map(|value| (value, None));
        supported
            .chain(submitted)
            .filter(|(value, _)| self.heights.is_round_valid(height, value))
            .min_by_key(|(value, support)| (support.is_none(), !self.blocks.has_child(height, &value.hash)))
    }
}
