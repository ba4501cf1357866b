//! Equivocating collectors, and equivocating and censoring leaders.

use std::collections::BTreeMap;

use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_protocol::entry::Entry;
use pelagic_protocol::message::Message;
use pelagic_protocol::statement::{Multisignature, Slot, Statement, build_bitmap};
use pelagic_protocol::{Block, Bytes, Hash, PeerId};

use crate::context::{Context, split_recipients, trim_map};
use crate::signatures::DoubleVotes;
use crate::strategy::Strategy;

/// Reduces `entry` to the minimum that is still well-formed: `quorum` participants, and no complaints.
fn censor_entry(entry: &mut Entry, quorum: usize) {
    match entry {
        Entry::Open(open) => {
            let present = open.registrations.iter_mut().filter(|registration| registration.is_some());
            present.skip(quorum).for_each(|registration| *registration = None);
        }
        Entry::Close(dealings) => dealings.truncate(quorum),
        Entry::Qualify(complaints) => complaints.clear(),
        Entry::Activate { .. } | Entry::CarryOver => {}
    }
}

fn censor_proposal(context: &mut Context, message: &Message) -> Option<Message> {
    let quorum = context.genesis.committee.get_quorum();
    context.forge_proposal(message, |entry| censor_entry(entry, quorum))
}

pub(crate) struct CensoringLeader;

impl Strategy for CensoringLeader {
    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        let censored = censor_proposal(context, &message);
        context.send_message(recipients, &censored.unwrap_or(message));
    }
}

/// A sign request that half of the committee has received.
struct PendingRequest {
    quorum: Multisignature,
    sharing: Hash,
    halves: (Vec<PeerId>, Vec<PeerId>),
}

#[derive(Default)]
pub(crate) struct EquivocatingCollector {
    /// Whether it also equivocates on log entries, which tends to end its term before the first block.
    includes_entries: bool,
    voter: DoubleVotes,
    /// Unverified votes on blocks, by statement and member index.
    votes: BTreeMap<Statement, BTreeMap<u16, G1Affine>>,
    requests: BTreeMap<Slot, PendingRequest>,
}

impl EquivocatingCollector {
    pub fn new(includes_entries: bool) -> Self {
        Self { includes_entries, ..Self::default() }
    }

    /// Once the votes on `slot` form a second quorum, sends both requests to both halves in opposite orders.
    fn send_conflicting_request(&mut self, context: &mut Context, slot: Slot) -> Option<()> {
        let first = &self.requests.get(&slot)?.quorum;
        let committee = context.load_committee(slot.get_log(&context.genesis.schedule))?;
        let own_index = committee.find_index(&context.own_peer)?;
        let is_conflicting = |(statement, votes): &(&Statement, &BTreeMap<u16, G1Affine>)| {
            let required = if **statement == first.statement {
                first.count_signers() + 1
            } else {
                committee.get_quorum()
            };
            matches!(statement, Statement::Vote { slot: voted, .. } if *voted == slot)
                && votes.len() + 1 >= required
        };
        let (statement, votes) = self.votes.iter().rfind(is_conflicting)?;
        let own_vote = context.sign_statement(statement);
        let points: Vec<&G1Affine> = votes.values().chain([own_vote.get_point()]).collect();
        let second = Multisignature {
            statement: *statement,
            bitmap: build_bitmap(committee.get_size(), votes.keys().copied().chain([own_index])),
            signature: Bytes(G1Projective::sum_affine_vartime(&points).to_affine().to_compressed()),
        };
        let PendingRequest { quorum, sharing, halves } = self.requests.remove(&slot)?;
        let recipients = [halves.0, halves.1.clone()].concat();
        context.send_message(recipients, &Message::SignRequest { quorum: second, sharing, hint: None });
        context.send_message(halves.1, &Message::SignRequest { quorum, sharing, hint: None });
        Some(())
    }
}

impl Strategy for EquivocatingCollector {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &mut Message) {
        self.voter.inspect_input(context, peer, message);
        if let Message::Signed { statement, signature, .. } = *message
            && let Statement::Vote { slot: slot @ Slot::Block { .. }, .. } = statement
            && let Ok(point) = G1Affine::from_uncompressed_unchecked(&signature.0)
            && let Some(committee) = context.load_committee(slot.get_log(&context.genesis.schedule))
            && let Some(index) = committee.find_index(&peer)
        {
            self.votes.entry(statement).or_default().insert(index, point);
            trim_map(&mut self.votes);
            self.send_conflicting_request(context, slot);
        }
    }

    fn inspect_block(&mut self, context: &mut Context, block: &Block) {
        self.voter.inspect_block(context, block);
    }

    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        match message {
            Message::SignRequest { ref quorum, sharing, .. }
                if recipients.len() > 1
                    && let Some((slot @ Slot::Block { .. }, ..)) = quorum.get_vote() =>
            {
                let halves = split_recipients(recipients);
                context.send_message(halves.0.clone(), &message);
                self.requests.insert(slot, PendingRequest { quorum: quorum.clone(), sharing, halves });
                trim_map(&mut self.requests);
                self.send_conflicting_request(context, slot);
            }
            Message::Proposal { slot, view, value, .. }
                if self.includes_entries || matches!(slot, Slot::Block { .. }) =>
            {
                let conflicting = censor_proposal(context, &message).unwrap_or_else(|| {
                    let value = context.list_conflicting_values(slot, value)[0];
                    Message::Proposal { slot, view, value, support: None }
                });
                let (first_half, second_half) = split_recipients(recipients);
                context.send_message(first_half, &message);
                context.send_message(second_half, &conflicting);
            }
            _ => self.voter.alter_message(context, recipients, message),
        }
    }
}
