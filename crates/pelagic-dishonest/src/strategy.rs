//! The hooks through which a behavior alters a validator.

use pelagic_protocol::message::Message;
use pelagic_protocol::{Block, Effect, PeerId};

use crate::context::Context;

/// One deviation from the protocol. Every default leaves the validator honest.
pub(crate) trait Strategy: Send {
    /// Sees, and may rewrite, a message from `peer` before the wrapped validator does.
    fn inspect_input(&mut self, _context: &mut Context, _peer: PeerId, _message: &mut Message) {}

    /// Sees a block that the wrapped validator has accepted.
    fn inspect_block(&mut self, _context: &mut Context, _block: &Block) {}

    /// Sends, through `context`, whatever replaces a message of the wrapped validator.
    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, message: Message) {
        context.send_message(recipients, &message);
    }

    /// Replaces or drops an effect other than [`Effect::Send`].
    fn alter_effect(&mut self, effect: Effect) -> Option<Effect> {
        Some(effect)
    }
}
