//! Invalid, conflicting and unjustified signatures.

use std::collections::BTreeMap;

use pelagic_certificate::Certificate;
use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::g1::G1Affine;
use pelagic_protocol::message::{Message, Partial, ShareStep};
use pelagic_protocol::record::Record;
use pelagic_protocol::statement::{Multisignature, Slot, Statement, Value};
use pelagic_protocol::{Block, Bytes, Effect, Hash, PeerId};

use crate::context::{Context, trim_map};
use crate::delivery::MessageClass;
use crate::strategy::Strategy;

/// Adds a subgroup point to signatures, so that only a pairing check can reject them.
pub(crate) enum BadSignatures {
    /// A random multiple of the generator, on the messages of one class.
    Random(MessageClass),
    /// The generator at even member indices, and its negation at odd ones.
    Cancelling,
}

impl Strategy for BadSignatures {
    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, mut message: Message) {
        let is_selected = !matches!(self, Self::Random(class) if !class.contains(&message));
        let schedule = context.genesis.schedule;
        let (log, signature) = match &mut message {
            Message::Partial(partial) if is_selected => {
                (schedule.compute_log(partial.height), &mut partial.signature)
            }
            Message::Signed { statement, signature, .. } if is_selected => {
                (statement.get_log(&schedule), signature)
            }
            _ => return context.send_message(recipients, &message),
        };
        let generator = *HashedMessage::from_generator().get_point();
        let offset = match self {
            Self::Random(_) => generator.multiply_u64_vartime(context.rng.generate_u64() >> 48 | 1),
            Self::Cancelling => {
                let index =
                    context.load_committee(log).and_then(|members| members.find_index(&context.own_peer));
                if index.is_some_and(|index| index % 2 == 1) { generator.negate() } else { generator }
            }
        };
        let point =
            G1Affine::from_uncompressed_unchecked(&signature.0).expect("the validator's own signature");
        signature.0 = point.to_projective().add_point(&offset).to_affine().to_uncompressed();
        context.send_message(recipients, &message);
    }
}

/// Ignores the voting and locking rules.
#[derive(Default)]
pub(crate) struct DoubleVotes {
    /// The view and recipients of the last vote on each recent block slot.
    last_votes: BTreeMap<Slot, (u32, Vec<PeerId>)>,
}

fn answer_sign_request(
    context: &mut Context,
    peer: PeerId,
    quorum: &Multisignature,
    root: Hash,
) -> Option<()> {
    let (slot, view, value) = quorum.get_vote()?;
    if matches!(slot, Slot::Entry { .. }) {
        context.send_statement(vec![peer], Statement::Commit { slot, view, value });
        return Some(());
    }
    let committee = context.load_committee(slot.get_log(&context.genesis.schedule))?;
    let body = quorum.build_certificate_body(&context.genesis, &committee, root)?;
    let digest = Bytes(body.compute_digest(&context.genesis.chain_id));
    let partial = context.load_share(root)?.sign_partial(ShareStep::Sign, body.height, digest);
    context.send_message(vec![peer], &Message::Partial(partial));
    Some(())
}

impl Strategy for DoubleVotes {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &mut Message) {
        match *message {
            Message::Proposal { slot, view, value, .. } => {
                context.send_statement(vec![peer], Statement::Vote { slot, view, value });
            }
            Message::SignRequest { ref quorum, sharing, .. } => {
                answer_sign_request(context, peer, quorum, sharing);
            }
            _ => {}
        }
    }

    fn inspect_block(&mut self, context: &mut Context, block: &Block) {
        let (slot, value) = (Slot::from_block(block, &context.genesis.schedule), Value::from_block(block));
        if let Some((view, recipients)) = self.last_votes.get(&slot) {
            context.send_statement(recipients.clone(), Statement::Vote { slot, view: *view, value });
        }
    }

    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        let Message::Signed { statement: Statement::Vote { slot, view, value }, .. } = message else {
            return context.send_message(recipients, &message);
        };
        if matches!(slot, Slot::Block { .. }) {
            self.last_votes.insert(slot, (view, recipients.clone()));
            trim_map(&mut self.last_votes);
        }
        // A collector may keep either the first or the last vote of a member, so the order varies.
        let mut values = context.list_conflicting_values(slot, value);
        values.insert(context.draw_index(values.len() + 1), value);
        for other in values {
            if other == value {
                context.send_message(recipients.clone(), &message);
            } else {
                context.send_statement(recipients.clone(), Statement::Vote { slot, view, value: other });
            }
        }
    }
}

/// Acknowledges each certificate on arrival, and keeps it out of the journal and the history.
pub(crate) struct FalseAcknowledgements;

impl Strategy for FalseAcknowledgements {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &mut Message) {
        let Message::Certificate { encoded, .. } = message else { return };
        let Ok(Certificate { body, .. }) = Certificate::decode(encoded) else { return };
        let digest = Bytes(body.compute_digest(&context.genesis.chain_id));
        if let Some(share) = context.load_share(Bytes(body.transcript_root)) {
            let partial = share.sign_partial(ShareStep::Store, body.height, digest);
            context.send_message(vec![peer], &Message::Partial(partial));
        }
    }

    fn alter_effect(&mut self, effect: Effect) -> Option<Effect> {
        match effect {
            Effect::StoreHistory(_) | Effect::PublishHeight(_) => None,
            Effect::WriteJournal(mut write) => {
                write
                    .records
                    .retain(|record| !matches!(borsh::from_slice(record), Ok(Record::Certificate(_))));
                Some(Effect::WriteJournal(write))
            }
            effect => Some(effect),
        }
    }
}

/// Signs with the previous share: under its own sharing at even heights, and under the current one at odd heights.
pub(crate) struct OldShares;

impl Strategy for OldShares {
    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, mut message: Message) {
        if let Message::Partial(partial) = &mut message
            && let Some(share) = context.load_previous_share(partial.sharing)
        {
            let old = share.sign_partial(partial.step, partial.height, partial.digest);
            *partial =
                if partial.height % 2 == 0 { old } else { Partial { sharing: partial.sharing, ..old } };
        }
        context.send_message(recipients, &message);
    }
}
