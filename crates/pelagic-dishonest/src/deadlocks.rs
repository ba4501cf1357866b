//! Announcements of deadlocks that do not exist.

use std::collections::BTreeMap;

use pelagic_certificate::Certificate;
use pelagic_protocol::message::Message;
use pelagic_protocol::statement::{Slot, Statement};
use pelagic_protocol::{Block, Bytes, PeerId};
use serde::{Deserialize, Serialize};

use crate::context::{Context, trim_map};
use crate::strategy::Strategy;

/// The slots for which [`crate::Behavior::FalseDeadlocks`] announces a deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeadlockTarget {
    /// The slot of each block, as soon as the block or a vote for it arrives.
    Current,
    /// The slot that follows each certificate, which may have no block yet.
    Next,
    /// Slots whose parent does not exist.
    Nonexistent,
}

pub(crate) struct FalseDeadlocks {
    target: DeadlockTarget,
    max_view: u32,
    /// The highest announced view of each recent slot.
    announced_views: BTreeMap<Slot, u32>,
}

impl FalseDeadlocks {
    pub fn new(target: DeadlockTarget, max_view: u32) -> Self {
        Self { target, max_view, announced_views: BTreeMap::new() }
    }

    /// Sends a timeout of `view` of `slot` to every admitted peer, at most once.
    fn announce_deadlock(&mut self, context: &mut Context, slot: Slot, view: u32) {
        if view <= self.max_view && self.announced_views.get(&slot) < Some(&view) {
            self.announced_views.insert(slot, view);
            trim_map(&mut self.announced_views);
            context.send_statement(context.peers.clone(), Statement::Timeout { slot, view });
        }
    }
}

impl Strategy for FalseDeadlocks {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &mut Message) {
        match *message {
            Message::Signed {
                statement: Statement::Vote { slot: slot @ Slot::Block { .. }, view: 0, .. },
                ..
            } if self.target == DeadlockTarget::Current => {
                self.announce_deadlock(context, slot, 0);
                // `peer` may have ignored an announcement that preceded its vote.
                context.send_statement(vec![peer], Statement::Timeout { slot, view: 0 });
            }
            Message::ViewChange { slot: slot @ Slot::Block { .. }, view, .. } => {
                self.announce_deadlock(context, slot, view);
            }
            _ => {}
        }
    }

    fn inspect_block(&mut self, context: &mut Context, block: &Block) {
        match self.target {
            DeadlockTarget::Current => {
                self.announce_deadlock(context, Slot::from_block(block, &context.genesis.schedule), 0);
            }
            DeadlockTarget::Next => {}
            DeadlockTarget::Nonexistent => {
                // A slot on a nonexistent parent stays undecided until the parent's height is certified.
                let slot =
                    Slot::Block { height: block.height + 2, parent: Bytes(context.rng.generate_array()) };
                self.announce_deadlock(context, slot, 0);
            }
        }
    }

    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        context.send_message(recipients, &message);
        if self.target == DeadlockTarget::Next
            && let Message::Certificate { encoded, .. } = &message
            && let Ok(Certificate { body, .. }) = Certificate::decode(encoded)
        {
            let slot = Slot::Block { height: body.height + 1, parent: Bytes(body.block_hash) };
            self.announce_deadlock(context, slot, 0);
        }
    }
}
