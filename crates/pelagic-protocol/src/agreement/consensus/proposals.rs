//! The prepares and proposals of one position (V4). A ticket or a quorum is verified only when the vote depends on it.

use std::collections::BTreeMap;

use pelagic_safety::Signer;
use pelagic_types::committee::Committee;
use pelagic_types::message::Outcome;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::statement::{QuorumCertificate, Statement, Ticket, Value};

use super::{Instance, ViewId};
use crate::context::Context;

pub(crate) struct Proposal {
    view_id: ViewId,
    ticket: Ticket,
    priority: u64,
    is_verified: bool,
    /// `None` in a prepare.
    value: Option<Value>,
    /// An unverified quorum of votes or timeouts for `value` in the same instance.
    quorum: Option<QuorumCertificate>,
}

/// The newest prepare or proposal of each member.
#[derive(Default)]
pub(super) struct Proposals(BTreeMap<u16, Proposal>);

impl Proposal {
    pub fn new(view_id: ViewId, ticket: Ticket, value: Option<Value>, outcomes: &[Outcome]) -> Self {
        let is_justification = |statement: Statement| {
            statement.get_instance() == view_id.instance && statement.get_value() == value
        };
        let quorum = outcomes.iter().find_map(|outcome| match outcome {
            Outcome::Quorum(quorum) if is_justification(quorum.statement) => Some(quorum.clone()),
            _ => None,
        });
        Self { view_id, ticket, priority: ticket.compute_priority(), is_verified: false, value, quorum }
    }
}

impl Proposals {
    /// Keeps `proposal`, unless `sender` has sent one of the same or a later step in that instance.
    pub fn insert_proposal(&mut self, sender: u16, proposal: Proposal) {
        let get_step = |proposal: &Proposal| (proposal.view_id.view, proposal.value.is_some());
        let is_older = |known: &Proposal| {
            known.view_id.instance != proposal.view_id.instance || get_step(known) < get_step(&proposal)
        };
        if self.0.get(&sender).is_none_or(is_older) {
            self.0.insert(sender, proposal);
        }
    }

    pub fn contains_sender(&self, sender: u16, view_id: ViewId) -> bool {
        self.0.get(&sender).is_some_and(|proposal| proposal.view_id == view_id)
    }

    pub fn iterate_senders(&self, view_id: ViewId) -> impl Iterator<Item = u16> {
        self.0.iter().filter(move |(_, proposal)| proposal.view_id == view_id).map(|(sender, _)| *sender)
    }

    /// Returns the sender of the valid ticket with the lowest priority.
    pub fn find_lowest_ticket(
        &mut self,
        context: &mut Context,
        view_id: ViewId,
        committee: &Committee,
    ) -> Option<u16> {
        loop {
            let proposals = self.0.iter_mut().filter(|(_, proposal)| proposal.view_id == view_id);
            let (&index, proposal) = proposals.min_by_key(|(_, proposal)| proposal.priority)?;
            let claim = view_id.build_claim(committee);
            if proposal.is_verified
                || proposal.ticket.verify_claim(&claim, &context.genesis.hash, committee, index)
            {
                proposal.is_verified = true;
                return Some(index);
            }
            self.0.remove(&index);
            let misbehavior = Misbehavior::InvalidTicket(view_id.instance.get_position());
            context.report_misbehavior(committee.get_peer(index), misbehavior);
        }
    }

    /// Votes for the value that `sender` proposes in the current view, if it is a candidate or has a quorum, and S3
    /// allows it. Returns whether it did.
    pub fn vote_for_proposal(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        instance: &Instance<'_>,
        sender: u16,
    ) -> bool {
        let Some(Proposal { value: Some(value), quorum, .. }) = self.0.get_mut(&sender) else { return false };
        let is_valid = instance.candidates.contains(value)
            || signer.get_state(&instance.id).iterate_quorum_values().any(|proven| proven == *value);
        if is_valid && signer.cast_vote(instance.id, *value) {
            return true;
        }
        // The signer keeps one quorum of each kind, and the proposer may hold another.
        let Some(quorum) = quorum.take() else { return false };
        match context.get_hasher().verify_quorum(quorum, instance.committee, None) {
            Ok(quorum) => signer.cast_justified_vote(&quorum),
            Err(misbehavior) => {
                context.report_misbehavior(instance.committee.get_peer(sender), misbehavior);
                false
            }
        }
    }
}
