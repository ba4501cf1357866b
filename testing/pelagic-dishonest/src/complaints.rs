//! False complaints against every dealer.

use std::collections::BTreeMap;

use pelagic_dkg::{Complaint, DecryptionKey};
use pelagic_protocol::types::identifiers::{CeremonyId, Position};
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, Message, Request};
use pelagic_protocol::{Hash, PeerId, SecretName};

use crate::context::Context;
use crate::strategy::{Outgoing, Strategy};

/// How many complaints get a valid proof, which takes a retained and verified dealing each.
const PROVED_COUNT: usize = 8;

/// Complains once per ceremony, when a quorum of dealers have announced their dealings.
#[derive(Default)]
pub(crate) struct FalseComplaints {
    ceremony: CeremonyId,
    announcements: BTreeMap<PeerId, Hash>,
    /// The first downloads of `ceremony`.
    dealings: Vec<Vec<u8>>,
    has_complained: bool,
}

impl FalseComplaints {
    /// Returns one complaint per dealer: first those with a valid proof, then those with a copied one.
    fn create_complaints(&self, context: &mut Context) -> Option<Vec<Complaint>> {
        let (_, key) = context.read_secret(|name| name == SecretName::FreshKey(self.ceremony))?;
        let (key, parameters) = (DecryptionKey::from_bytes(&key)?, context.read_ceremony(self.ceremony)?);
        let (receiver, rng) = (parameters.receivers.find_index(&context.own_peer)?, &mut context.rng);
        let encoded: Vec<&[u8]> = self.dealings.iter().map(Vec::as_slice).collect();
        let dealings = parameters.ceremony.verify_dealings(&encoded, rng).into_iter().flatten();
        let mut complaints: Vec<Complaint> = dealings
            .map(|dealing| parameters.ceremony.create_complaint(receiver, &key, &dealing, rng))
            .collect();
        let template = complaints.first()?.clone();
        for (peer, hash) in &self.announcements {
            if let Some(dealer) = parameters.dealers.find_index(peer)
                && complaints.iter().all(|complaint| complaint.dealer != dealer)
            {
                complaints.push(Complaint { dealer, dealing_hash: hash.0, ..template.clone() });
            }
        }
        Some(complaints)
    }
}

impl Strategy for FalseComplaints {
    fn inspect_input(&mut self, _: &mut Context, peer: PeerId, message: &Message) {
        match message {
            Message::Ceremony(CeremonyMessage::Contribution(contribution))
                if contribution.ceremony >= self.ceremony =>
            {
                if contribution.ceremony > self.ceremony {
                    *self = Self { ceremony: contribution.ceremony, ..Self::default() };
                }
                self.announcements.extend(contribution.dealing.map(|hash| (peer, hash)));
            }
            Message::Response { request: Request::Dealing(_), payload }
                if self.dealings.len() < PROVED_COUNT =>
            {
                self.dealings.push(payload.clone());
            }
            _ => {}
        }
    }

    fn alter_message(&mut self, context: &mut Context, outgoing: Outgoing) {
        if !self.has_complained
            && let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = &outgoing.message
            && let Some(dealers) = context.load_committee(Position::Entry(contribution.ceremony))
            && self.announcements.len() + 1 >= dealers.get_quorum()
            && contribution.acknowledgement.is_some()
            && let Some(complaints) = self.create_complaints(context)
        {
            self.has_complained = true;
            let contribution =
                Contribution { ceremony: self.ceremony, complaints, ..Contribution::default() };
            context.send_message(context.peers.clone(), contribution);
        }
        context.forward_message(outgoing);
    }
}
