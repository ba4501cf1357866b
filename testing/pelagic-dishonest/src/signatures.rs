//! Invalid, conflicting and unjustified signatures.

use std::collections::BTreeMap;

use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::g1::G1Affine;
use pelagic_protocol::types::identifiers::{InstanceId, View};
use pelagic_protocol::types::message::{AgreementMessage, Message, Outcome, Subject};
use pelagic_protocol::types::record::Record;
use pelagic_protocol::types::statement::{Statement, Value, Vote};
use pelagic_protocol::{Block, Bytes, Effect, Hash, PeerId};

use crate::context::{Context, trim_map};
use crate::delivery::MessageClass;
use crate::strategy::{Outgoing, Strategy, get_agreement};

/// Adds a subgroup point to signatures, so that only a pairing check can reject them.
pub(crate) enum BadSignatures {
    /// A random multiple of the generator, on the messages of one class.
    Random(MessageClass),
    /// On votes and partials: the generator at even member indices, and its negation at odd ones.
    Cancelling,
}

impl Strategy for BadSignatures {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        let generator = *HashedMessage::from_generator().get_point();
        let offset = match self {
            Self::Random(class) => class
                .contains(&outgoing.message)
                .then(|| generator.multiply_u64_vartime(context.rng.generate_u64() >> 48 | 1)),
            Self::Cancelling => get_agreement(&outgoing.message)
                .and_then(|message| {
                    context.load_committee(message.get_position())?.find_index(&context.own_peer)
                })
                .map(|index| if index % 2 == 1 { generator.negate() } else { generator }),
        };
        // A replayed signature of another dishonest member may be malformed already.
        if let Some((offset, encoded)) = offset.zip(outgoing.get_signature_point_mut())
            && let Ok(point) = G1Affine::from_uncompressed_unchecked(&encoded.0)
        {
            encoded.0 = point.to_projective().add_point(&offset).to_affine().to_uncompressed();
        }
        context.forward_message(outgoing);
    }
}

/// Ignores the voting and locking rules.
#[derive(Default)]
pub(crate) struct DoubleVotes {
    /// The view and recipients of the last vote in each recent instance.
    last_votes: BTreeMap<InstanceId, (View, Vec<PeerId>)>,
    /// The sharing under which the validator last signed.
    sharing: Option<Hash>,
    /// The collectors of its last partial signature of a certificate.
    partial_recipients: Vec<PeerId>,
}

fn send_vote(context: &mut Context, recipients: Vec<PeerId>, vote: Vote) {
    context.send_signature(recipients, Subject::Statement(Statement::Vote(vote)));
}

impl Strategy for DoubleVotes {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        match get_agreement(message) {
            Some(&AgreementMessage::Proposal { instance, view, value: Some(value), .. }) => {
                send_vote(context, vec![peer], Vote { instance, view, value })
            }
            Some(AgreementMessage::Outcome { outcome: Outcome::Quorum(quorum), .. }) => {
                let subject = quorum.get_vote().and_then(|vote| match vote.instance {
                    InstanceId::Entry(_) => Some(Subject::Statement(Statement::Commit(vote))),
                    InstanceId::Block { .. } => {
                        Some(Subject::Certificate { quorum: quorum.clone(), sharing: self.sharing? })
                    }
                });
                if let Some(subject) = subject {
                    let others = self.partial_recipients.iter().filter(|other| **other != peer);
                    context.send_signature(others.copied().chain([peer]).collect(), subject);
                }
            }
            _ => {}
        }
    }

    fn inspect_block(&mut self, context: &mut Context, block: &Block) {
        let (instance, value) = (context.get_instance(block), Value::from_block(block));
        if let Some((view, recipients)) = self.last_votes.get(&instance) {
            send_vote(context, recipients.clone(), Vote { instance, view: *view, value });
        }
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Some((Subject::Certificate { .. }, _)) = outgoing.get_signature_mut() {
            self.partial_recipients.clone_from(&outgoing.recipients);
        }
        let subject = outgoing.get_signature_mut().map(|(subject, _)| &*subject);
        self.sharing = subject.and_then(Subject::get_sharing).or(self.sharing);
        let Some(&Subject::Statement(Statement::Vote(vote))) = subject else {
            return context.forward_message(outgoing);
        };
        self.last_votes.insert(vote.instance, (vote.view, outgoing.recipients.clone()));
        trim_map(&mut self.last_votes);
        let mut values = context.list_values(vote.instance);
        values.retain(|value| *value != vote.value);
        if values.is_empty() {
            values.push(Value { hash: Bytes(vote.value.hash.0.map(|byte| !byte)), ..vote.value });
        }
        // A collector may keep either the first or the last vote of a member, so the order varies.
        values.insert(context.draw_index(values.len() + 1), vote.value);
        for value in values {
            if value == vote.value {
                context.forward_message(outgoing.clone());
            } else {
                send_vote(context, outgoing.recipients.clone(), Vote { value, ..vote });
            }
        }
    }
}

/// Signs the receipt of each certificate on arrival, and keeps the certificate out of the journal and the history.
pub(crate) struct FalseAcknowledgements;

impl Strategy for FalseAcknowledgements {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        if let Some(AgreementMessage::Outcome { outcome: Outcome::Certificate(certificate), .. }) =
            get_agreement(message)
            && certificate.0.receipt.is_none()
        {
            let sharing = Bytes(certificate.0.body.transcript_root);
            context
                .send_signature(vec![peer], Subject::Receipt { certificate: certificate.clone(), sharing });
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

/// Signs with the previous share, and names at random its sharing or the current one.
pub(crate) struct OldShares;

impl Strategy for OldShares {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Some((subject, signature)) = outgoing.get_signature_mut()
            && let Subject::Certificate { sharing, .. } | Subject::Receipt { sharing, .. } = subject
            && let Some(previous) = context.find_previous_sharing(*sharing)
        {
            if context.draw_index(2) == 0 {
                *sharing = previous;
            }
            *signature = context.sign_subject(subject, Some(previous)).unwrap_or(*signature);
        }
        context.forward_message(outgoing);
    }
}
