//! Withheld, delayed and selectively sent messages.

use std::time::Duration;

use pelagic_protocol::PeerId;
use pelagic_protocol::message::Message;

use crate::context::{Context, compute_portion};
use crate::strategy::Strategy;

#[derive(Clone, Copy)]
pub(crate) enum MessageClass {
    All,
    /// Signatures of the vote key.
    Votes,
    /// Signatures of a share.
    Partials,
    /// What a collector or leader sends.
    Collector,
}

impl MessageClass {
    pub fn contains(self, message: &Message) -> bool {
        match self {
            Self::All => true,
            Self::Votes => matches!(message, Message::Signed { .. }),
            Self::Partials => matches!(message, Message::Partial(_)),
            Self::Collector => matches!(
                message,
                Message::Aggregate(_)
                    | Message::Split(_)
                    | Message::SignRequest { .. }
                    | Message::Certificate { is_retry: false, .. }
                    | Message::Final { .. }
                    | Message::Proposal { .. }
            ),
        }
    }
}

/// Sends the messages of `class` to the first `percent` of their recipients, after `delay`.
pub(crate) struct DeliveryFault {
    pub class: MessageClass,
    pub percent: u8,
    pub delay: Duration,
}

impl Strategy for DeliveryFault {
    fn alter_message(&mut self, context: &mut Context, mut recipients: Vec<PeerId>, message: Message) {
        if !self.class.contains(&message) {
            return context.send_message(recipients, &message);
        }
        recipients.truncate(compute_portion(recipients.len(), self.percent));
        context.send_payload(self.delay, recipients, message.get_lane(), message.encode());
    }
}
