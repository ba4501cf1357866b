//! Verifies received aggregates of votes, timeouts and demotions, and enters the views that they prove.

use std::time::Duration;

use crate::agreement::Instance;
use crate::bytes::PeerId;
use crate::committee::Committee;
use crate::io::Event;
use crate::message::{Hint, Misbehavior, ViewProof};
use crate::statement::{Multisignature, Slot, Statement};
use crate::validator::Validator;

/// Bounds the cost of verifying a [`ViewProof::Split`].
pub(crate) const MAX_SPLIT_GROUPS: usize = 8;

/// Returns whether disjoint groups of votes with these `counts` leave no value able to reach a quorum.
pub(crate) fn is_split(counts: impl Iterator<Item = usize> + Clone, committee: &Committee) -> bool {
    counts.clone().sum::<usize>() - counts.max().unwrap_or(0) >= committee.get_weak_quorum()
}

impl Validator {
    /// Returns whether a quorum on `statement` would change this validator's state.
    pub(crate) fn is_aggregate_useful(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Vote { slot, view, .. } => {
                let highest = self.agreement.instances.get(&slot).and_then(Instance::get_highest_vote);
                self.is_undecided(slot, true) && highest.is_none_or(|(highest_view, _)| highest_view < view)
            }
            Statement::Commit { slot, .. } => self.is_undecided(slot, true),
            Statement::Timeout { slot, view } => {
                self.is_undecided(slot, true) && view >= self.agreement.get_view(&slot)
            }
            Statement::Demotion { term, .. } => term >= self.terms.term,
        }
    }

    /// Verifies `aggregate`, unless this validator made it. Returns `false` if its committee is unknown.
    pub(crate) fn verify_aggregate(
        &mut self,
        peer: PeerId,
        aggregate: &Multisignature,
        is_quorum: bool,
    ) -> Result<bool, Misbehavior> {
        self.verify_hinted_aggregate(peer, aggregate, is_quorum, None)
    }

    pub(crate) fn verify_hinted_aggregate(
        &mut self,
        peer: PeerId,
        aggregate: &Multisignature,
        is_quorum: bool,
        hint: Option<Hint>,
    ) -> Result<bool, Misbehavior> {
        let Some(committee) = self.get_committee(aggregate.statement.get_log(&self.genesis.schedule)) else {
            return Ok(false);
        };
        let is_valid = peer == self.own_peer || {
            let message = self.hash_statement(&aggregate.statement);
            (!is_quorum || aggregate.count_signers() >= committee.get_quorum())
                && aggregate.verify_signature(&committee, &message, hint)
        };
        if is_valid {
            Ok(true)
        } else {
            Err(Misbehavior::InvalidMultisignature(Box::new(aggregate.statement)))
        }
    }

    pub(crate) fn handle_aggregate(
        &mut self,
        peer: PeerId,
        aggregate: Multisignature,
    ) -> Result<(), Misbehavior> {
        let Some(committee) = self.get_committee(aggregate.statement.get_log(&self.genesis.schedule)) else {
            return Ok(());
        };
        if aggregate.count_signers() < committee.get_weak_quorum() {
            return Err(Misbehavior::Inconsistent("aggregate of fewer than f + 1 signatures"));
        }
        let is_quorum = aggregate.count_signers() >= committee.get_quorum();
        match aggregate.statement {
            Statement::Vote { slot, view, .. } => {
                self.observe_quorum(peer, aggregate)?;
                self.send_later_result(peer, slot, view);
                self.request_signatures(slot, Some(peer));
            }
            Statement::Commit { .. } => self.handle_decision(peer, aggregate)?,
            Statement::Timeout { slot, view } => {
                if !self.is_aggregate_useful(&aggregate.statement)
                    || !self.verify_aggregate(peer, &aggregate, false)?
                {
                    return Ok(());
                }
                if is_quorum {
                    self.enter_view(slot, view.saturating_add(1), ViewProof::Quorum(aggregate));
                } else if view == self.agreement.get_view(&slot) {
                    self.send_timeout(slot, Some(peer));
                } else {
                    self.send_statement(vec![peer], aggregate.statement, false);
                }
            }
            Statement::Demotion { log, term } => {
                if self.are_demotions_relevant(term, is_quorum)
                    && (term >= self.terms.term || self.agreement.answered_laggards.insert(peer))
                    && self.verify_aggregate(peer, &aggregate, false)?
                {
                    self.handle_demotions(peer, aggregate, log, term, is_quorum);
                }
            }
        }
        Ok(())
    }

    /// Takes in a vote quorum if it is higher than any known. Returns whether it was verified.
    pub(crate) fn observe_quorum(
        &mut self,
        peer: PeerId,
        quorum: Multisignature,
    ) -> Result<bool, Misbehavior> {
        let (slot, view, _) =
            quorum.get_vote().ok_or(Misbehavior::Inconsistent("vote quorum on another statement"))?;
        if !self.is_aggregate_useful(&quorum.statement) || !self.verify_aggregate(peer, &quorum, true)? {
            return Ok(false);
        }
        self.adopt_quorum(slot, view, quorum);
        Ok(true)
    }

    pub(crate) fn adopt_quorum(&mut self, slot: Slot, view: u32, quorum: Multisignature) {
        self.agreement.modify_instance(slot).highest = Some(quorum.clone());
        if let Slot::Block { height, .. } = slot {
            self.heights.record_quorum_time(height, self.now);
        }
        self.enter_view(slot, view, ViewProof::Quorum(quorum));
    }

    pub(crate) fn handle_split(
        &mut self,
        peer: PeerId,
        groups: Vec<Multisignature>,
    ) -> Result<(), Misbehavior> {
        let invalid = Misbehavior::Inconsistent("split proof that does not rule out a quorum");
        let Some((slot, view, _)) = groups.first().and_then(Multisignature::get_vote) else {
            return Err(invalid);
        };
        let Some(committee) = self.get_committee(slot.get_log(&self.genesis.schedule)) else { return Ok(()) };
        if !self.is_aggregate_useful(&Statement::Timeout { slot, view }) {
            return Ok(());
        }
        let is_well_formed = groups.len() <= MAX_SPLIT_GROUPS
            && is_split(groups.iter().map(Multisignature::count_signers), &committee)
            && groups.iter().enumerate().all(|(position, group)| {
                group.get_vote().is_some_and(|vote| (vote.0, vote.1) == (slot, view))
                    && groups[..position].iter().all(|other| {
                        other.statement != group.statement
                            && other.bitmap.iter().zip(&group.bitmap).all(|(left, right)| left & right == 0)
                    })
            });
        if !is_well_formed {
            return Err(invalid);
        }
        for group in &groups {
            self.verify_aggregate(peer, group, false)?;
        }
        self.enter_view(slot, view.saturating_add(1), ViewProof::Split(groups));
        if view > 0 {
            // The leader equivocated. It could repeat that forever, because each new view restarts the timers.
            self.demote_primary(slot.get_log(&self.genesis.schedule));
        }
        Ok(())
    }

    fn enter_view(&mut self, slot: Slot, view: u32, proof: ViewProof) {
        let instance = self.agreement.modify_instance(slot);
        if !instance.safety.enter_view(view) {
            return;
        }
        instance.view_proof = Some(proof.clone());
        instance.reporters.clear();
        (instance.timeout_count, instance.reported_at, instance.own_proposal) = (0, None, None);
        self.outbox.report_event(Event::ViewAdvanced { view });
        let log = slot.get_log(&self.genesis.schedule);
        if self.find_collector_rank(log, &self.own_peer) == Some(0) {
            let peers = self.epochs[&log].committee.iterate_peers().filter(|peer| *peer != self.own_peer);
            self.outbox.send_message(peers, proof.into());
        }
        self.send_view_change(slot);
        self.schedule_control(Duration::ZERO);
    }
}
