//! The hooks through which a behavior alters a validator.

use std::time::Duration;

use pelagic_protocol::types::message::{
    AgreementMessage, CeremonyMessage, MemberSignature, Message, Outcome, Subject,
};
use pelagic_protocol::{Block, Bytes, Effect, Lane, PeerId};

use crate::context::Context;

/// A message on its way through the strategies.
#[derive(Clone)]
pub(crate) struct Outgoing {
    pub recipients: Vec<PeerId>,
    pub lane: Lane,
    pub message: Message,
    pub delay: Duration,
}

/// One deviation from the protocol. Every default leaves the validator honest. What a strategy sends passes
/// through `alter_message` of the strategies after it.
pub(crate) trait Strategy: Send {
    /// Sees a message from `peer` before the wrapped validator does.
    fn inspect_input(&mut self, _context: &mut Context, _peer: PeerId, _message: &Message) {}

    /// Returns whether to keep the inspected `message` of `peer` from the wrapped validator.
    fn hides_input(&self, _peer: &PeerId, _message: &Message) -> bool {
        false
    }

    /// Sees a block that the wrapped validator has accepted.
    fn inspect_block(&mut self, _context: &mut Context, _block: &Block) {}

    /// Sends, through `context`, whatever replaces `outgoing`.
    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        context.forward_message(outgoing);
    }

    /// Replaces or drops an effect other than [`Effect::Send`].
    fn alter_effect(&mut self, effect: Effect) -> Option<Effect> {
        Some(effect)
    }
}

impl Outgoing {
    pub fn new(recipients: Vec<PeerId>, message: impl Into<Message>) -> Self {
        let message = message.into();
        let lane = message.get_lane().unwrap_or(Lane::Background);
        Self { recipients, lane, message, delay: Duration::ZERO }
    }

    pub fn get_signature_mut(&mut self) -> Option<(&mut Subject, &mut MemberSignature)> {
        let Message::Agreement(message) = &mut self.message else { return None };
        let AgreementMessage::Signature { subject, signature, .. } = &mut **message else { return None };
        Some((subject, signature))
    }

    /// Returns the uncompressed signature of a vote, partial, acknowledgement or endorsement.
    pub fn get_signature_point_mut(&mut self) -> Option<&mut Bytes<96>> {
        match self.message {
            Message::Ceremony(CeremonyMessage::Contribution(ref mut contribution)) => {
                let step = contribution.aggregation.as_mut();
                contribution.acknowledgement.as_mut().or(step.and_then(|step| step.acknowledgement.as_mut()))
            }
            Message::Ceremony(CeremonyMessage::Endorsement { ref mut signature, .. }) => Some(signature),
            _ => self.get_signature_mut().map(|(_, signature)| &mut signature.point),
        }
    }
}

pub(crate) fn get_agreement(message: &Message) -> Option<&AgreementMessage> {
    if let Message::Agreement(message) = message { Some(message) } else { None }
}

/// Returns every outcome that `message` carries.
pub(crate) fn list_outcomes(message: &Message) -> Vec<Outcome> {
    match get_agreement(message) {
        Some(AgreementMessage::Signature { subject, outcomes, .. }) => {
            outcomes.iter().cloned().chain(subject.to_outcome()).collect()
        }
        Some(AgreementMessage::Outcome { outcome, .. }) => vec![outcome.clone()],
        Some(AgreementMessage::Proposal { outcomes, .. } | AgreementMessage::ViewEntry { outcomes, .. }) => {
            outcomes.clone()
        }
        Some(AgreementMessage::Backup { .. }) | None => Vec::new(),
    }
}
