//! Unjustified view changes, late locks, and proposers that fork, fail or delay a view.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_crypto::bls::sign_message;
use pelagic_protocol::types::identifiers::{Height, InstanceId, View};
use pelagic_protocol::types::message::{AgreementMessage, Message, Outcome, Subject};
use pelagic_protocol::types::statement::{Claim, Statement, Ticket, Value, Vote};
use pelagic_protocol::{Block, Bytes, PeerId};
use serde::{Deserialize, Serialize};

use crate::coalition::Signatures;
use crate::context::{Context, trim_map};
use crate::strategy::{Outgoing, Strategy, get_agreement, list_outcomes};

/// Bounds the signatures per block.
const MAX_TIMEOUT_VIEW: u32 = 16;
/// No correct member reaches this view.
const MARKER_VIEW: View = View(u32::MAX);

/// The instance whose views [`crate::Behavior::FalseDeadlocks`] tries to end when a block arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeadlockTarget {
    /// That of the block.
    Current,
    /// That of its children.
    Next,
    /// That of its height on an invented parent.
    Nonexistent,
}

/// Signs the timeouts of views 0 to `max_view`.
pub(crate) struct FalseDeadlocks {
    pub target: DeadlockTarget,
    pub max_view: u32,
}

impl Strategy for FalseDeadlocks {
    fn inspect_block(&mut self, context: &mut Context, block: &Block) {
        let height = Height(block.height);
        let instance = match self.target {
            DeadlockTarget::Current => context.get_instance(block),
            DeadlockTarget::Next => InstanceId::Block { height: height + 1, parent: block.block_hash },
            DeadlockTarget::Nonexistent => InstanceId::Block { height, parent: Bytes([u8::MAX; 32]) },
        };
        for view in (0..=self.max_view.min(MAX_TIMEOUT_VIEW)).map(View) {
            context.send_signature(
                context.peers.clone(),
                Subject::Statement(Statement::Timeout { instance, view, value: Value::from_block(block) }),
            );
        }
    }
}

/// As soon as a view ends, proposes a random candidate to each member, without the vote quorums that it knows.
/// It attaches any timeout quorum for that value instead.
#[derive(Default)]
pub(crate) struct ForkingProposer {
    /// The recent instances of blocks, and those of log entries, which would sort above all blocks.
    instances: [BTreeMap<InstanceId, ProposerState>; 2],
    /// The newest timeout quorum for each value.
    timeouts: BTreeMap<(InstanceId, Value), Outcome>,
}

/// The newest view with a proposal, and the endorsed entries with their proofs.
type ProposerState = (View, BTreeMap<Value, Outcome>);

/// Returns the state of `instance`, unless it is too old to be kept. Without a state, two such proposers would answer each
/// other's proposals forever.
fn track_instance(
    instances: &mut [BTreeMap<InstanceId, ProposerState>; 2],
    instance: InstanceId,
) -> Option<&mut ProposerState> {
    let states = &mut instances[usize::from(matches!(instance, InstanceId::Entry(_)))];
    states.entry(instance).or_default();
    trim_map(states);
    states.get_mut(&instance)
}

impl ForkingProposer {
    fn inspect_outcome(&mut self, context: &mut Context, outcome: Outcome) {
        let Outcome::Quorum(quorum) = &outcome else { return };
        let instance = quorum.statement.get_instance();
        let Some((proposed_view, entries)) = track_instance(&mut self.instances, instance) else { return };
        if let Statement::Timeout { value, .. } = quorum.statement {
            self.timeouts.insert((instance, value), outcome.clone());
        }
        match quorum.statement {
            Statement::Endorsement { entry, .. } => drop(entries.insert(Value::from_entry(entry), outcome)),
            Statement::Timeout { view, .. } if view >= *proposed_view => {
                *proposed_view = view + 1;
                let position = instance.get_position();
                let Some(committee) = context.load_committee(position) else { return };
                let claim =
                    Claim::Proposer { committee_root: committee.get_root(), position, view: view + 1 }
                        .hash_to_curve(&context.genesis.hash);
                let ticket = Ticket(Bytes(sign_message(&context.keys.vote_key, &claim).to_bytes()));
                let values = [context.list_values(instance), entries.keys().copied().collect()].concat();
                for peer in context.peers.clone().into_iter().filter(|_| !values.is_empty()) {
                    let value = values[context.draw_index(values.len())];
                    let timeout =
                        self.timeouts.get(&(instance, value)).filter(|timeout| **timeout != outcome);
                    let outcomes =
                        entries.get(&value).into_iter().chain(timeout).chain([&outcome]).cloned().collect();
                    let (view, value) = (view + 1, Some(value));
                    context.send_message(
                        vec![peer],
                        AgreementMessage::Proposal { instance, view, ticket, value, outcomes },
                    );
                }
            }
            _ => {}
        }
        trim_map(&mut self.timeouts);
    }
}

impl Strategy for ForkingProposer {
    fn inspect_input(&mut self, context: &mut Context, _: PeerId, message: &Message) {
        list_outcomes(message).into_iter().for_each(|outcome| self.inspect_outcome(context, outcome));
    }

    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        self.inspect_input(context, context.own_peer, &outgoing.message);
        if !matches!(get_agreement(&outgoing.message), Some(AgreementMessage::Proposal { .. })) {
            context.forward_message(outgoing);
        }
    }
}

/// Sends its prepares at once, and its proposals after `delay` to all but `omitted_count` members.
pub(crate) struct ObstructingProposer {
    pub omitted_count: usize,
    pub delay: Duration,
}

impl Strategy for ObstructingProposer {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Some(&AgreementMessage::Proposal { instance, view, ticket, value: Some(_), .. }) =
            get_agreement(&outgoing.message)
        {
            // A proposal that is due on entry has no separate prepare.
            let prepare =
                AgreementMessage::Proposal { instance, view, ticket, value: None, outcomes: Vec::new() };
            context.send_message(outgoing.recipients.clone(), prepare);
            let count = outgoing.recipients.len().saturating_sub(self.omitted_count);
            (outgoing.recipients, _) = context.coalition.split_peers(outgoing.recipients, count);
            outgoing.delay += self.delay;
        }
        context.forward_message(outgoing);
    }
}

/// Sends its votes only to the other members with this strategy. As a collector it sends nothing but each view's
/// vote quorum, to one correct member, just before that view ends.
#[derive(Default)]
pub(crate) struct LateLocks {
    /// The senders of a view entry with [`MARKER_VIEW`], by which separate processes find each other.
    accomplices: BTreeSet<PeerId>,
    /// The peers that have been sent that marker.
    notified_peers: BTreeSet<PeerId>,
    votes: BTreeMap<Vote, Signatures>,
    /// The correct members that have signed a timeout.
    timeouts: BTreeMap<(InstanceId, View), BTreeSet<PeerId>>,
}

impl LateLocks {
    /// Reveals the vote quorum of `view` once most of the timeouts that end it have arrived.
    fn reveal_quorum(&mut self, context: &mut Context, instance: InstanceId, view: View) -> Option<()> {
        let committee = context.load_committee(instance.get_position())?;
        if self.timeouts.get(&(instance, view))?.len() < committee.get_quorum() * 3 / 4 {
            return None;
        }
        let mut votes = self.votes.iter().filter(|(vote, _)| (vote.instance, vote.view) == (instance, view));
        let (vote, signatures) = votes.find_map(|(vote, received)| {
            let hash_message = || Statement::Vote(*vote).hash_to_curve(&context.genesis.hash);
            Some((*vote, context.coalition.complete_quorum(received, &committee, hash_message)?))
        })?;
        self.votes.remove(&vote);
        let members = context.list_other_members(&committee).into_iter();
        let victim = members.filter(|peer| !self.accomplices.contains(peer)).max()?;
        context.send_message(
            vec![victim],
            Outcome::Quorum(signatures.build_quorum(&committee, Statement::Vote(vote))),
        );
        Some(())
    }
}

impl Strategy for LateLocks {
    fn inspect_block(&mut self, context: &mut Context, block: &Block) {
        let recipients =
            context.peers.iter().copied().filter(|peer| self.notified_peers.insert(*peer)).collect();
        let instance = context.get_instance(block);
        context.send_message(
            recipients,
            AgreementMessage::ViewEntry { instance, view: MARKER_VIEW, outcomes: Vec::new() },
        );
    }

    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        let (statement, signature) = match get_agreement(message) {
            Some(AgreementMessage::ViewEntry { view: MARKER_VIEW, .. }) => {
                self.accomplices.insert(peer);
                return;
            }
            Some(AgreementMessage::Signature {
                subject: Subject::Statement(statement), signature, ..
            }) => (*statement, signature),
            _ => return,
        };
        let Some(committee) = context.load_committee(statement.get_instance().get_position()) else { return };
        match statement {
            Statement::Vote(vote) => {
                self.votes.entry(vote).or_default().insert_encoded(&committee, &peer, &signature.point)
            }
            Statement::Timeout { instance, view, .. } if !self.accomplices.contains(&peer) => {
                self.timeouts.entry((instance, view)).or_default().insert(peer);
                self.reveal_quorum(context, instance, view);
            }
            _ => {}
        }
        trim_map(&mut self.votes);
        trim_map(&mut self.timeouts);
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        match get_agreement(&outgoing.message) {
            None | Some(AgreementMessage::Proposal { .. }) => {}
            Some(AgreementMessage::Signature { subject: Subject::Statement(Statement::Vote(_)), .. }) => {
                outgoing.recipients.retain(|peer| self.accomplices.contains(peer))
            }
            Some(_) => return,
        }
        context.forward_message(outgoing);
    }

    /// The wrapped validator would combine the accomplices' votes, and then stop taking part in the view.
    fn hides_input(&self, peer: &PeerId, message: &Message) -> bool {
        self.accomplices.contains(peer)
            && matches!(get_agreement(message), Some(AgreementMessage::Signature { .. }))
    }
}

#[cfg(test)]
mod tests {
    use pelagic_protocol::types::identifiers::LogPosition;

    use super::*;
    use crate::context::RECENT_COUNT;

    #[test]
    fn forking_proposer_remembers_each_instance_that_it_proposes_in() {
        let mut instances = ForkingProposer::default().instances;
        let create_entry =
            |index: usize| InstanceId::Entry(LogPosition { index: index as u32, ..LogPosition::default() });
        for index in 0..=RECENT_COUNT {
            track_instance(&mut instances, create_entry(index));
        }
        assert!(track_instance(&mut instances, create_entry(0)).is_none());
        let block = InstanceId::Block { height: Height(1), parent: Bytes([0; 32]) };
        track_instance(&mut instances, block).unwrap().0 = View(1);
        assert_eq!(track_instance(&mut instances, block).unwrap().0, View(1));
    }
}
