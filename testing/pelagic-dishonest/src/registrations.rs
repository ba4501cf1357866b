//! Conflicting registrations, and unnecessary requests for a refresh.

use std::time::Duration;

use pelagic_dkg::{DecryptionKey, Registration};
use pelagic_protocol::types::entry::KeyRegistration;
use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_protocol::{PeerId, SecretName};

use crate::context::Context;
use crate::strategy::{Outgoing, Strategy};

/// Longer than a ban.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);

/// Returns a valid registration for `position`: of the stored key if `uses_stored_key` and there is one.
fn create_registration(
    context: &mut Context,
    position: LogPosition,
    needs_share: bool,
    uses_stored_key: bool,
) -> CeremonyMessage {
    let stored = context.read_secret(|name| uses_stored_key && name == SecretName::FreshKey(position));
    let key = stored.and_then(|(_, bytes)| DecryptionKey::from_bytes(&bytes));
    let key = key.unwrap_or_else(|| DecryptionKey::generate(&mut context.rng));
    let binding =
        KeyRegistration::compute_context(&context.genesis.hash, &context.own_peer, position, needs_share);
    let proof = Registration::create(&binding, &key, &context.keys.authentication_key, &mut context.rng);
    CeremonyMessage::Registration { position, registration: KeyRegistration { needs_share, proof } }
}

/// Sends each peer another registration.
pub(crate) struct ConflictingRegistrations;

impl Strategy for ConflictingRegistrations {
    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        let Message::Ceremony(CeremonyMessage::Registration { position, .. }) = outgoing.message else {
            return context.forward_message(outgoing);
        };
        for peer in outgoing.recipients {
            let (needs_share, uses_stored_key) = (context.draw_index(2) == 0, context.draw_index(3) > 0);
            let message = create_registration(context, position, needs_share, uses_stored_key);
            context.forward_message(Outgoing { delay: outgoing.delay, ..Outgoing::new(vec![peer], message) });
        }
    }
}

/// Asks for a refresh at each head of the log that a peer reports, and again in case it was banned.
#[derive(Default)]
pub(crate) struct RefreshRequests {
    requested_position: LogPosition,
    repeat_at: Duration,
}

impl Strategy for RefreshRequests {
    fn inspect_input(&mut self, context: &mut Context, _: PeerId, message: &Message) {
        if let Message::Status(status) = message
            && (status.log_position != self.requested_position || context.now >= self.repeat_at)
        {
            (self.requested_position, self.repeat_at) = (status.log_position, context.now + REPEAT_INTERVAL);
            let request = create_registration(context, status.log_position, true, true);
            context.send_message(context.peers.clone(), request);
        }
    }

    /// The wrapped validator's registration would withdraw the request.
    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Message::Ceremony(CeremonyMessage::Registration { position, .. }) = outgoing.message {
            outgoing.message = create_registration(context, position, true, true).into();
        }
        context.forward_message(outgoing);
    }
}
