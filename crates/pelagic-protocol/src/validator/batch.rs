//! Holds the agreement messages of a backlog, so that many share one verification, one pass, one commit and one
//! datagram per peer (C9).

use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::AgreementMessage;

use crate::context::Context;

/// The least time between two batches, as a fraction of `max_round_trip`. A height passes through six.
const INTERVAL_DIVISOR: u32 = 20;
/// A batch of this many messages is due at once, which bounds its memory and the time that it takes.
const MAX_MESSAGE_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct MessageBatch {
    /// With their senders, in order of arrival.
    messages: Vec<(PeerId, AgreementMessage)>,
    due_at: Duration,
}

impl MessageBatch {
    pub fn push_message(&mut self, sender: PeerId, message: AgreementMessage) {
        self.messages.push((sender, message));
    }

    pub fn is_full(&self) -> bool {
        self.messages.len() >= MAX_MESSAGE_COUNT
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.messages.is_empty()).then_some(self.due_at)
    }

    /// Returns the messages, and starts the next interval.
    pub fn take_messages(&mut self, context: &Context) -> Vec<(PeerId, AgreementMessage)> {
        self.due_at = context.now + context.config.max_round_trip / INTERVAL_DIVISOR;
        std::mem::take(&mut self.messages)
    }
}
