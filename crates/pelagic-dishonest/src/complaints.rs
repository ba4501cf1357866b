//! False complaints against every dealer.

use pelagic_dkg::{Complaint, DecryptionKey};
use pelagic_protocol::entry::{CeremonyKey, Entry};
use pelagic_protocol::message::{Contribution, Message};
use pelagic_protocol::{Bytes, Hash, PeerId, load_ceremony};

use crate::context::Context;
use crate::strategy::Strategy;

/// How many complaints get a valid proof, which takes a retained and verified dealing each.
const PROVED_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct FalseComplaints {
    /// The newest ceremony, and the first dealings received in it.
    ceremony: Option<CeremonyKey>,
    dealings: Vec<Vec<u8>>,
    /// The complaints about the dealings of one Close entry.
    response: Option<(Hash, Vec<Complaint>)>,
}

impl FalseComplaints {
    /// Returns one complaint per dealer: first those with a valid proof, then those with a copied one.
    fn create_complaints(&self, context: &mut Context, close: Hash) -> Option<Vec<Complaint>> {
        let (key, Entry::Close(listed)) = (self.ceremony?, context.read_entry(close)?) else { return None };
        let decryption_key =
            DecryptionKey::from_bytes(&context.read_secrets(&format!("key-{key}")).pop()?.1)?;
        let encryption_key = decryption_key.get_encryption_key();
        let receiver = context.read_opens(key).iter().find_map(|open| {
            open.registrations.iter().position(|registration| {
                registration.as_ref().is_some_and(|present| present.proof.encryption_key == encryption_key)
            })
        })? as u16;
        let ceremony = load_ceremony(&*context.store, key).ok()??;
        let encoded: Vec<&[u8]> = self.dealings.iter().map(Vec::as_slice).collect();
        let dealings = ceremony.verify_dealings(&encoded, &mut context.rng).into_iter().flatten();
        let proved: Vec<Complaint> = dealings
            .map(|dealing| ceremony.create_complaint(receiver, &decryption_key, &dealing, &mut context.rng))
            .collect();
        let (template, mut complaints) = (proved.first()?, Vec::new());
        for (dealer, hash) in listed {
            match proved.iter().find(|complaint| Bytes(complaint.dealing_hash) == hash) {
                Some(complaint) => complaints.insert(0, complaint.clone()),
                None => complaints.push(Complaint { dealer, dealing_hash: hash.0, ..template.clone() }),
            }
        }
        Some(complaints)
    }
}

impl Strategy for FalseComplaints {
    fn inspect_input(&mut self, _: &mut Context, _: PeerId, message: &mut Message) {
        let (key, dealings) = match &*message {
            Message::Contribution(Contribution::Dealing { ceremony, dealing }) => {
                (ceremony, dealing.as_slice())
            }
            Message::Dealings { ceremony, dealings } => (ceremony, dealings.as_slice()),
            _ => return,
        };
        if self.ceremony < Some(*key) {
            (self.ceremony, self.dealings) = (Some(*key), Vec::new());
        }
        if self.ceremony == Some(*key) {
            self.dealings.extend(dealings.iter().take(PROVED_COUNT - self.dealings.len()).cloned());
        }
    }

    fn alter_message(&mut self, context: &mut Context, recipients: Vec<PeerId>, mut message: Message) {
        if let Message::Contribution(Contribution::Response { close, complaints }) = &mut message {
            if self.response.as_ref().is_none_or(|(answered, _)| answered != close) {
                self.response = self.create_complaints(context, *close).map(|created| (*close, created));
            }
            if let Some((_, created)) = &self.response {
                complaints.clone_from(created);
            }
        }
        context.send_message(recipients, &message);
    }
}
