//! Dealers that publish something other than the dealing of the wrapped validator.

use std::collections::{BTreeMap, BTreeSet};

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::sha256::{Sha256, compute_sha256};
use pelagic_dkg::DealingContent;
use pelagic_protocol::entry::{CeremonyKey, Entry};
use pelagic_protocol::message::{Contribution, Message};
use pelagic_protocol::{Bytes, Hash, PeerId, load_ceremony};

use crate::context::{Context, STORE_IS_READABLE, compute_portion, split_recipients};
use crate::strategy::Strategy;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DealingFault {
    BadSubShares { percent: u8 },
    Equivocation,
    WrongSecret,
}

/// Both dealings of one ceremony, in the compact encoding.
struct Forgery {
    original: Vec<u8>,
    original_hash: Hash,
    forged: Vec<u8>,
    forged_hash: Hash,
    /// The peers that receive `forged` from an equivocating dealer.
    recipients: BTreeSet<PeerId>,
}

pub(crate) struct DishonestDealer {
    fault: DealingFault,
    forgeries: BTreeMap<CeremonyKey, Forgery>,
}

/// Flips one plaintext bit in the ciphertexts of `percent` of the registered receivers.
fn corrupt_sub_shares(content: &mut DealingContent, percent: u8, rng: &mut RandomGenerator) {
    let mut registered: Vec<_> = content.ciphertexts.iter_mut().filter(|bytes| **bytes != [0; 32]).collect();
    registered.sort_by_cached_key(|_| rng.generate_u64());
    let victim_count = compute_portion(registered.len(), percent);
    registered.into_iter().take(victim_count).for_each(|ciphertext| ciphertext[31] ^= 1);
}

/// Returns the dealing that replaces `original`. It depends only on `original`, so a restart does not change it.
fn forge_dealing(
    fault: DealingFault,
    context: &mut Context,
    key: CeremonyKey,
    original: &[u8],
) -> Option<Vec<u8>> {
    let mut content = DealingContent::decode_unchecked(original).expect("the validator's own dealing");
    let mut rng = RandomGenerator::from_seed(Sha256::new().chain("forgery").chain(original).finalize());
    let keys = context.keys.clone();
    match (fault, &mut content.genesis_term) {
        (DealingFault::BadSubShares { percent }, _) => corrupt_sub_shares(&mut content, percent, &mut rng),
        (DealingFault::WrongSecret, Some(term)) => {
            term.public_key = PublicKey::from_secret(&SecretScalar::generate(&mut rng)).to_bytes();
        }
        (_, genesis_term) => {
            let secret = match (fault, genesis_term) {
                (_, Some(_)) => None,
                (DealingFault::WrongSecret, None) => Some(SecretScalar::generate(&mut rng)),
                (_, None) => {
                    Some(context.load_share(context.read_opens(key).first()?.source)?.secret.clone())
                }
            };
            let ceremony = load_ceremony(&*context.store, key).ok()??;
            let dealing =
                ceremony.create_dealing(content.dealer, &keys.authentication_key, secret.as_ref(), &mut rng);
            return Some(dealing.encode_compact());
        }
    }
    Some(content.sign_and_encode(&keys.authentication_key))
}

impl Forgery {
    /// Replaces `dealing` if it is the original, in either encoding.
    fn substitute_dealing(&self, dealing: &mut Vec<u8>, fault: DealingFault) {
        if dealing.starts_with(&self.original) {
            // With unchanged commitments, the y coordinates of the expanded encoding remain valid.
            let keeps_commitments = matches!(fault, DealingFault::BadSubShares { .. });
            let end = if keeps_commitments { self.original.len() } else { dealing.len() };
            dealing.splice(..end, self.forged.iter().copied());
        }
    }
}

impl DishonestDealer {
    pub fn new(fault: DealingFault) -> Self {
        Self { fault, forgeries: BTreeMap::new() }
    }

    fn load_forgery(&mut self, context: &mut Context, key: CeremonyKey) -> Option<&mut Forgery> {
        if !self.forgeries.contains_key(&key) {
            let original = context.store.read_blob(&format!("dealing-{key}")).expect(STORE_IS_READABLE)?;
            let forged = forge_dealing(self.fault, context, key, &original)?;
            let (original_hash, forged_hash) =
                (Bytes(compute_sha256(&original)), Bytes(compute_sha256(&forged)));
            let recipients = BTreeSet::new();
            self.forgeries.insert(key, Forgery { original, original_hash, forged, forged_hash, recipients });
        }
        self.forgeries.get_mut(&key)
    }

    /// As the leader, names the forged dealing in a proposed Close.
    fn substitute_proposal(&self, context: &mut Context, message: &Message) -> Option<Message> {
        let forgery = self.forgeries.values().next_back()?;
        context.forge_proposal(message, |entry| {
            if let Entry::Close(dealings) = entry {
                let own = dealings.iter_mut().filter(|(_, hash)| *hash == forgery.original_hash);
                own.for_each(|(_, hash)| *hash = forgery.forged_hash);
            }
        })
    }
}

impl Strategy for DishonestDealer {
    /// Turns a request for the forged dealing into one for the original, whose reply is then substituted.
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &mut Message) {
        let Message::FetchDealings { ceremony, dealings } = message else { return };
        let Some(forgery) = self.load_forgery(context, *ceremony) else { return };
        for hash in dealings.iter_mut().filter_map(|(_, hash)| hash.as_mut()) {
            if *hash == forgery.original_hash {
                forgery.recipients.remove(&peer);
            } else if *hash == forgery.forged_hash {
                forgery.recipients.insert(peer);
                *hash = forgery.original_hash;
            }
        }
    }

    fn alter_message(&mut self, context: &mut Context, mut recipients: Vec<PeerId>, mut message: Message) {
        let (fault, is_equivocating) = (self.fault, self.fault == DealingFault::Equivocation);
        let key = match &message {
            Message::Contribution(Contribution::Dealing { ceremony, dealing: Some(_) })
            | Message::Dealings { ceremony, .. } => *ceremony,
            _ => {
                let proposal = self.substitute_proposal(context, &message);
                return context.send_message(recipients, &proposal.unwrap_or(message));
            }
        };
        let Some(forgery) = self.load_forgery(context, key) else {
            return context.send_message(recipients, &message);
        };
        if is_equivocating {
            if recipients.len() > 1 {
                forgery.recipients.extend(split_recipients(recipients.clone()).1);
            }
            let others = recipients.extract_if(.., |peer| !forgery.recipients.contains(peer)).collect();
            context.send_message(others, &message);
        }
        let dealings = match &mut message {
            Message::Contribution(Contribution::Dealing { dealing, .. }) => dealing.as_mut_slice(),
            Message::Dealings { dealings, .. } => dealings.as_mut_slice(),
            _ => &mut [],
        };
        dealings.iter_mut().for_each(|dealing| forgery.substitute_dealing(dealing, fault));
        context.send_message(recipients, &message);
    }
}
