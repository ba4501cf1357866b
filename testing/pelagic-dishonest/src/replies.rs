//! Well-formed answers that are useless or false.

use pelagic_protocol::PeerId;
use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::Message;

use crate::context::Context;
use crate::strategy::{Outgoing, Strategy};

/// Answers every request at once, with nothing or with the answer to an earlier request.
#[derive(Default)]
pub(crate) struct UselessReplies {
    earlier_payload: Vec<u8>,
}

impl Strategy for UselessReplies {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        if let Message::Request(request) = *message {
            let is_empty = context.draw_index(4) > 0;
            let payload = if is_empty { Vec::new() } else { std::mem::take(&mut self.earlier_payload) };
            context.send_message(vec![peer], Message::Response { request, payload });
        }
    }

    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        match outgoing.message {
            Message::Response { payload, .. } => self.earlier_payload = payload,
            _ => context.forward_message(outgoing),
        }
    }
}

/// Answers polls without certificates or vote quorums, and with an earlier or later head of the log.
pub(crate) struct FalseStatus;

impl Strategy for FalseStatus {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Message::Status(status) = &mut outgoing.message {
            let LogPosition { log, index } = status.log_position;
            let positions = [
                LogPosition::default(),
                LogPosition { log, index: index.saturating_add(1) },
                LogPosition { log: log + 1, index },
                LogPosition { log: log + u64::MAX, index: u32::MAX },
            ];
            status.log_position = positions[context.draw_index(positions.len())];
            (status.final_certificate, status.certificate, status.has_intact_journal) = (None, None, true);
            status.quorums.clear();
        }
        context.forward_message(outgoing);
    }
}
