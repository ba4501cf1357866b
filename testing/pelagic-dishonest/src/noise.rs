//! Replayed, malformed and useless messages, sent in addition to the validator's own.

use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, InstanceId, LogPosition, Position, View};
use pelagic_protocol::types::message::{
    AgreementMessage, CeremonyMessage, DraftKind, MemberSignature, Message, Request, Subject,
};
use pelagic_protocol::types::object::ObjectId;
use pelagic_protocol::types::statement::{Statement, Ticket, Value};
use pelagic_protocol::{Bytes, Lane, PeerId};

use crate::context::{Context, RECENT_COUNT};
use crate::strategy::{Outgoing, Strategy};

/// Follows one message in four with an earlier one of any sender, to the same recipients.
#[derive(Default)]
pub(crate) struct Replays {
    /// Replacement is random, so that some messages outlive their epoch.
    recorded: Vec<Message>,
}

impl Strategy for Replays {
    fn inspect_input(&mut self, context: &mut Context, _: PeerId, message: &Message) {
        if self.recorded.len() == RECENT_COUNT {
            self.recorded.swap_remove(context.draw_index(RECENT_COUNT));
        }
        self.recorded.push(message.clone());
    }

    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        context.forward_message(outgoing.clone());
        self.inspect_input(context, context.own_peer, &outgoing.message);
        // A request and its reply would otherwise cause two more replays, without bound.
        if context.draw_index(4) == 0 {
            let index = context.draw_index(self.recorded.len());
            context.send_message(outgoing.recipients, self.recorded[index].clone());
        }
    }
}

/// Follows each message with a corrupted copy. The copy stays within its lane's size limit.
pub(crate) struct MalformedFrames;

impl Strategy for MalformedFrames {
    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        context.forward_message(outgoing.clone());
        let (mut lane, mut payload) = (outgoing.lane, outgoing.message.encode());
        let offset = context.draw_index(payload.len());
        match context.draw_index(6) {
            0 => payload.truncate(offset.max(1)),
            1 => payload.push(0),
            2 => payload[offset] ^= 1 << context.draw_index(8),
            3 => payload[offset..].iter_mut().take(8).for_each(|byte| *byte = u8::MAX),
            4 => context.rng.fill_bytes(&mut payload),
            _ => lane = if lane == Lane::Background { Lane::Certification } else { Lane::Background },
        }
        payload.truncate(lane.get_message_limit());
        let delay = outgoing.delay + Duration::from_micros(1);
        context.schedule_payload(Outgoing { lane, delay, ..outgoing }, payload);
    }
}

/// Queues one second of evenly spaced messages whenever the validator signs and the previous second has ended.
pub(crate) struct Flood {
    messages_per_second: u16,
    queued_until: Duration,
}

impl Flood {
    pub fn new(messages_per_second: u16) -> Self {
        Self { messages_per_second, queued_until: Duration::ZERO }
    }
}

/// Returns a message that costs its recipient a reply, a disk read or memory. `height` is an open height.
fn create_useless_message(context: &mut Context, height: Height, signature: MemberSignature) -> Message {
    let (number, hash) = (context.rng.generate_u64(), Bytes(context.rng.generate_array()));
    let schedule = context.genesis.schedule;
    let position =
        LogPosition { log: schedule.compute_log(Position::Height(height)), index: number as u32 % 2 };
    match context.draw_index(7) {
        0 => Message::Poll { nonce: Bytes(context.rng.generate_array()) },
        1 => {
            Message::Request(Request::History { from_height: Height(schedule.first_height), limit: u16::MAX })
        }
        2 => Message::Request(Request::Object(ObjectId::Entry(hash))),
        3 => Message::Request(Request::Decision(position)),
        4 => Message::Request(Request::Registration(position)),
        5 => {
            let kind = DraftKind::Activate(Ticket(Bytes(context.rng.generate_array())));
            CeremonyMessage::Candidate { position, draft: hash, kind }.into()
        }
        _ => {
            let instance = InstanceId::Block { height: height + number % 32, parent: hash };
            let subject = Subject::Statement(Statement::Timeout {
                instance,
                view: View(number as u32),
                value: Value::from_entry(hash),
            });
            AgreementMessage::Signature {
                subject,
                signature,
                outcomes: Vec::new(),
                sources: Vec::new(),
                is_retry: true,
            }
            .into()
        }
    }
}

impl Strategy for Flood {
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        const PERIOD: Duration = Duration::from_secs(1);
        if context.now >= self.queued_until
            && let Some((subject, signature)) = outgoing.get_signature_mut()
            && let Position::Height(height) = subject.get_position()
        {
            self.queued_until = context.now + PERIOD;
            let count = u32::from(self.messages_per_second);
            for index in 0..count {
                let peer_index = context.draw_index(context.peers.len().max(1));
                let recipients = context.peers.get(peer_index).copied().into_iter().collect();
                let useless = Outgoing::new(recipients, create_useless_message(context, height, *signature));
                context.forward_message(Outgoing { delay: PERIOD * index / count, ..useless });
            }
        }
        context.forward_message(outgoing);
    }
}
