//! Proposers of log entries that compete with every draft that they see.

use std::collections::BTreeMap;

use pelagic_crypto::bls::sign_message;
use pelagic_protocol::types::entry::{Draft, ReceiverKey};
use pelagic_protocol::types::identifiers::{LogPosition, Position};
use pelagic_protocol::types::message::{CeremonyMessage, DraftKind, Message, Outcome, Request};
use pelagic_protocol::types::statement::{Claim, Statement, Ticket};
use pelagic_protocol::{Bytes, Committee, Hash, IdentityKeys, PeerId};

use crate::coalition::Signatures;
use crate::context::{Context, trim_map};
use crate::strategy::{Outgoing, Strategy};

/// Proposes, whatever its rank, a valid draft with only `q` fresh keys or without complaints.
pub(crate) struct RivalProposer {
    /// Whether `f` members get the original draft instead, and only half get the quorum of endorsements.
    equivocates: bool,
    /// The position of each announced draft.
    positions: BTreeMap<Hash, LogPosition>,
    proposed_position: Option<LogPosition>,
    endorsements: BTreeMap<(LogPosition, Hash), Signatures>,
}

/// Returns the valid announcement of `draft` by the member of `committee` that has `keys`.
pub fn create_candidate(
    keys: &IdentityKeys,
    genesis_hash: &Hash,
    committee: &Committee,
    position: LogPosition,
    draft: &Draft,
) -> CeremonyMessage {
    let kind = match draft {
        Draft::Open(open) => DraftKind::Open(open.header),
        Draft::Activate { .. } | Draft::Aggregate { .. } => {
            DraftKind::Activate(create_ticket(keys, genesis_hash, committee, position))
        }
    };
    CeremonyMessage::Candidate { position, draft: draft.compute_hash(), kind }
}

/// Returns the ticket that ranks that member's drafts of an Activate at `position`.
pub fn create_ticket(
    keys: &IdentityKeys,
    genesis_hash: &Hash,
    committee: &Committee,
    position: LogPosition,
) -> Ticket {
    let claim = Claim::Candidate { committee_root: committee.get_root(), position };
    Ticket(Bytes(sign_message(&keys.vote_key, &claim.hash_to_curve(genesis_hash)).to_bytes()))
}

fn censor_draft(context: &Context, mut draft: Draft) -> Option<Draft> {
    match &mut draft {
        Draft::Activate { complaints, .. } => complaints.clear(),
        Draft::Aggregate { .. } => {}
        Draft::Open(open) => {
            let receivers = context.read_object::<Committee>(open.header.receivers)?;
            let keys = receivers.get_members().iter().zip(&open.keys);
            let fresh = keys.filter(|(_, key)| matches!(key, ReceiverKey::Fresh(_)));
            let owners = fresh.map(|(member, _)| member.transport_key).collect();
            for peer in context.coalition.split_peers(owners, receivers.get_quorum()).1 {
                let index = usize::from(receivers.find_index(&peer)?);
                open.keys[index] =
                    ReceiverKey::Unregistered(Some(receivers.get_members()[index].authentication_key));
            }
        }
    }
    Some(draft)
}

impl RivalProposer {
    pub fn new(equivocates: bool) -> Self {
        Self {
            equivocates,
            positions: BTreeMap::new(),
            proposed_position: None,
            endorsements: BTreeMap::new(),
        }
    }

    fn propose_rival(&mut self, context: &mut Context, hash: Hash, encoded: &[u8]) -> Option<()> {
        let position =
            *self.positions.get(&hash).filter(|position| Some(**position) > self.proposed_position)?;
        let original: Draft = borsh::from_slice(encoded).ok()?;
        self.proposed_position = Some(position);
        self.positions.retain(|_, other| *other > position);
        let censored = censor_draft(context, original.clone()).unwrap_or_else(|| original.clone());
        let committee = context.load_committee(Position::Entry(position))?;
        let count = if self.equivocates { committee.get_quorum() - 1 } else { usize::MAX };
        let (first, rest) = context.coalition.split_peers(context.list_other_members(&committee), count);
        for (recipients, draft) in [(first, censored), (rest, original)] {
            context
                .forged_responses
                .insert(Request::Draft(draft.compute_hash()), borsh::to_vec(&draft).ok()?);
            context.send_message(
                recipients,
                create_candidate(&context.keys, &context.genesis.hash, &committee, position, &draft),
            );
        }
        Some(())
    }

    fn add_endorsement(
        &mut self,
        context: &mut Context,
        (position, entry): (LogPosition, Hash),
        (peer, signature): (PeerId, Bytes<96>),
    ) -> Option<()> {
        trim_map(&mut self.endorsements);
        let committee = context.load_committee(Position::Entry(position))?;
        let received = self.endorsements.entry((position, entry)).or_default();
        received.insert_encoded(&committee, &peer, &signature);
        let statement = Statement::Endorsement { position, entry };
        let hash_message = || statement.hash_to_curve(&context.genesis.hash);
        let signatures = context.coalition.complete_quorum(received, &committee, hash_message)?;
        let count = if self.equivocates { usize::from(committee.get_size()) / 2 } else { usize::MAX };
        let (recipients, _) = context.coalition.split_peers(context.list_other_members(&committee), count);
        context.send_message(recipients, Outcome::Quorum(signatures.build_quorum(&committee, statement)));
        Some(())
    }
}

impl Strategy for RivalProposer {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        match *message {
            Message::Ceremony(CeremonyMessage::Candidate { position, draft, .. }) => {
                // The wrapped validator does not download a draft that it can build.
                if self.positions.insert(draft, position).is_none() {
                    context.send_message(vec![peer], Message::Request(Request::Draft(draft)));
                }
                trim_map(&mut self.positions);
            }
            Message::Response { request: Request::Draft(hash), ref payload } => {
                self.propose_rival(context, hash, payload);
            }
            Message::Ceremony(CeremonyMessage::Endorsement { position, entry, signature }) => {
                self.add_endorsement(context, (position, entry), (peer, signature));
            }
            _ => {}
        }
    }

    /// Drops the wrapped validator's candidates, because an endorser considers only two drafts per proposer.
    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        if !matches!(outgoing.message, Message::Ceremony(CeremonyMessage::Candidate { .. })) {
            context.forward_message(outgoing);
        }
    }
}
