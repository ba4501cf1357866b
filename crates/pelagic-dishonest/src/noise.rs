//! Replayed, malformed and useless messages, sent in addition to the validator's own.

use std::time::Duration;

use pelagic_protocol::message::{Message, Stage};
use pelagic_protocol::object::ObjectId;
use pelagic_protocol::statement::{Slot, Statement};
use pelagic_protocol::{Bytes, Lane, PeerId};

use crate::context::{Context, RECENT_COUNT};
use crate::strategy::Strategy;

/// Follows one message in four with an earlier one of any sender, to the same recipients.
#[derive(Default)]
pub(crate) struct Replays {
    /// Replacement is random, so that some messages outlive their epoch.
    recorded: Vec<Message>,
}

impl Replays {
    fn record_message(&mut self, context: &mut Context, message: &Message) {
        if self.recorded.len() == RECENT_COUNT {
            self.recorded.swap_remove(context.draw_index(RECENT_COUNT));
        }
        self.recorded.push(message.clone());
    }
}

impl Strategy for Replays {
    fn inspect_input(&mut self, context: &mut Context, _: PeerId, message: &mut Message) {
        self.record_message(context, message);
    }

    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        context.send_message(recipients.clone(), &message);
        self.record_message(context, &message);
        // A request and its reply would otherwise cause two more replays, without bound.
        if context.draw_index(4) == 0 {
            let index = context.draw_index(self.recorded.len());
            context.send_message(recipients, &self.recorded[index]);
        }
    }
}

/// Follows each message with a corrupted copy. The copy stays within its lane's size limit.
pub(crate) struct MalformedFrames;

impl Strategy for MalformedFrames {
    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        context.send_message(recipients.clone(), &message);
        let (mut lane, mut payload) = (message.get_lane(), message.encode());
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
        context.send_payload(Duration::ZERO, recipients, lane, payload);
    }
}

/// Queues one second of evenly spaced messages whenever the validator votes and the previous second has ended.
pub(crate) struct Flood {
    messages_per_second: u16,
    queued_until: Duration,
}

impl Flood {
    pub fn new(messages_per_second: u16) -> Self {
        Self { messages_per_second, queued_until: Duration::ZERO }
    }
}

/// Returns a message that costs its recipient a reply, a disk read or memory. `log` is a recent control log.
fn create_useless_message(context: &mut Context, log: u64, signature: Bytes<96>) -> Message {
    let number = context.rng.generate_u64();
    let build_signed = |statement| Message::Signed { statement, signature, is_retry: true };
    let height = context.genesis.schedule.compute_first_height(log.saturating_sub(1));
    let slot = Slot::Block {
        height: height + number % context.genesis.schedule.epoch_length,
        parent: Bytes(context.rng.generate_array()),
    };
    match context.draw_index(7) {
        0 => Message::Poll { nonce: Bytes(context.rng.generate_array()), is_recovering: true },
        1 => Message::FetchHistory { from_height: height, limit: u16::MAX },
        2 => Message::FetchObject(ObjectId::Entry(Bytes(context.rng.generate_array()))),
        3 => Message::FetchDecisions { log, from_index: 0 },
        4 => Message::FetchContribution(Stage::Close),
        5 => build_signed(Statement::Demotion { log, term: number }),
        _ => build_signed(Statement::Timeout { slot, view: number as u32 }),
    }
}

impl Strategy for Flood {
    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        const PERIOD: Duration = Duration::from_secs(1);
        context.send_message(recipients, &message);
        let Message::Signed { statement, signature, .. } = message else { return };
        if context.now < self.queued_until {
            return;
        }
        self.queued_until = context.now + PERIOD;
        let (log, count) =
            (statement.get_log(&context.genesis.schedule), u32::from(self.messages_per_second));
        for index in 0..count {
            let (useless, recipients) =
                (create_useless_message(context, log, signature), context.draw_recipients());
            context.send_payload(PERIOD * index / count, recipients, useless.get_lane(), useless.encode());
        }
    }
}
