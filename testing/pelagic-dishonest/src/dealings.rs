//! Dealers that publish something other than the dealing or completion of the wrapped validator.

use std::collections::BTreeMap;

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::polynomial::SecretPolynomial;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::Dealing;
use pelagic_protocol::types::completion::{CeremonyParameters, Completion};
use pelagic_protocol::types::entry::{CompleteDealing, Draft};
use pelagic_protocol::types::identifiers::CeremonyId;
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, Message, Request};
use pelagic_protocol::types::statement::Claim;
use pelagic_protocol::{Bytes, Hash, PeerId, SecretName};

use crate::candidates::create_candidate;
use crate::coalition::Signatures;
use crate::context::{Context, compute_portion};
use crate::strategy::{Outgoing, Strategy};

/// Among how many corrupted completions a dealer chooses.
const VARIANT_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DealingFault {
    BadSubShares {
        percent: u8,
    },
    /// If it `alternates`, a repeated announcement names the other dealing, which a restarted receiver takes for the first.
    Equivocation {
        alternates: bool,
    },
    WrongSecret,
    OversizedChunks {
        magnitude: u64,
    },
    /// The completion has a corrupted encryption, or none. If it `is_proposed`, the dealer names it in a draft.
    InvalidCompletion {
        is_proposed: bool,
    },
}

/// What the dealer publishes in one ceremony.
struct Forgery {
    parameters: CeremonyParameters,
    /// The share or seed that the wrapped validator deals.
    secret: SecretScalar,
    /// The polynomial of a dealing with invalid sub-shares, which `secret` does not determine.
    polynomial: Option<SecretPolynomial>,
    /// `None` if the dealing fails the public checks.
    dealing: Option<Dealing>,
    dealing_hash: Hash,
    /// The hash of a second valid dealing, and the peers to which it is announced until the completion.
    rival: Option<(Hash, Vec<PeerId>)>,
    acknowledgements: Signatures,
    completion_hash: Option<Hash>,
    /// The completions that the other dealers have announced, until this one has proposed a draft.
    announced: Option<BTreeMap<u16, CompleteDealing>>,
}

/// Completes its dealing at the `q`-th acknowledgement, without waiting for the other receivers.
pub(crate) struct DishonestDealer {
    fault: DealingFault,
    forgery: Option<Forgery>,
    /// A ceremony in which the wrapped validator has dealt, until its Open is on the disk.
    pending_ceremony: Option<CeremonyId>,
}

/// Serves the `encoded` dealing. Returns its hash, and its decoding if it is valid.
fn serve_dealing(
    context: &mut Context,
    parameters: &CeremonyParameters,
    encoded: Vec<u8>,
) -> (Hash, Option<Dealing>) {
    let hash = Bytes(pelagic_crypto::sha256::compute_sha256(&encoded));
    let dealing = parameters.ceremony.verify_dealings(&[&encoded], &mut context.rng).remove(0).ok();
    context.forged_responses.insert(Request::Dealing(hash), encoded);
    (hash, dealing)
}

/// Returns the share or seed that the wrapped validator deals in the ceremony of `parameters`.
pub(crate) fn read_dealer_secret(context: &Context, parameters: &CeremonyParameters) -> Option<SecretScalar> {
    let (_, secret) = context.read_secret(|name| match name {
        SecretName::Share { root, .. } => root == parameters.open.header.source,
        _ => name == SecretName::DealerSeed(parameters.get_id()),
    })?;
    SecretScalar::from_bytes(&secret)
}

impl Forgery {
    /// The dealings depend only on that of the wrapped validator, so a restart does not change them.
    fn new(context: &mut Context, ceremony: CeremonyId, fault: DealingFault) -> Option<Self> {
        let parameters = context.read_ceremony(ceremony)?;
        let (secret, keys) = (read_dealer_secret(context, &parameters)?, context.keys.clone());
        let (dealer, key) = (parameters.dealers.find_index(&context.own_peer)?, &keys.authentication_key);
        let original = parameters.ceremony.derive_dealing(dealer, key, &secret);
        let (mut content, rng) =
            (original.to_content(), &mut RandomGenerator::from_seed(original.get_hash()));
        let (mut receivers, mut rival) = (context.list_other_members(&parameters.receivers), None);
        let mut polynomial = None;
        match (fault, &mut content.genesis_term) {
            (DealingFault::BadSubShares { percent }, _) => {
                receivers.sort_by_cached_key(|peer| {
                    (!context.coalition.victims.contains(peer), rng.generate_u64())
                });
                receivers.truncate(compute_portion(parameters.receivers.get_members().len(), percent));
                let victims =
                    Vec::from_iter(receivers.iter().filter_map(|peer| parameters.receivers.find_index(peer)));
                let faulty = parameters.ceremony.create_faulty_content(dealer, &secret, &victims, rng);
                (content, polynomial) = (faulty.0, Some(faulty.1));
            }
            (DealingFault::WrongSecret, Some(term)) => {
                term.public_key = PublicKey::from_secret(&SecretScalar::generate(rng)).to_bytes();
            }
            (DealingFault::WrongSecret, None) => {
                let wrong_secret = SecretScalar::generate(rng);
                content = parameters.ceremony.derive_dealing(dealer, key, &wrong_secret).to_content();
            }
            (DealingFault::Equivocation { .. }, _) => {
                let (second, _) = parameters.ceremony.create_faulty_content(dealer, &secret, &[], rng);
                let (_, victims) =
                    context.coalition.split_peers(receivers, parameters.receivers.get_quorum() - 1);
                rival = Some((serve_dealing(context, &parameters, second.sign_and_encode(key)).0, victims));
            }
            (DealingFault::OversizedChunks { .. } | DealingFault::InvalidCompletion { .. }, _) => {}
        }
        let (dealing_hash, dealing) = serve_dealing(context, &parameters, content.sign_and_encode(key));
        let acknowledgements = Signatures::default();
        Some(Self {
            parameters,
            secret,
            polynomial,
            dealing,
            dealing_hash,
            rival,
            acknowledgements,
            completion_hash: None,
            announced: (fault == DealingFault::InvalidCompletion { is_proposed: true }).then(BTreeMap::new),
        })
    }

    fn announce_progress(&self, context: &mut Context, mut recipients: Vec<PeerId>) {
        let announcement = Contribution {
            ceremony: self.parameters.get_id(),
            dealing: Some(self.dealing_hash),
            completion: self.completion_hash,
            ..Contribution::default()
        };
        if let Some((hash, victims)) = self.rival.as_ref().filter(|_| self.completion_hash.is_none()) {
            let victims = recipients.extract_if(.., |peer| victims.contains(peer)).collect();
            context.send_message(victims, Contribution { dealing: Some(*hash), ..announcement.clone() });
        }
        context.send_message(recipients, announcement);
    }

    fn announce_other_dealing(&self, context: &mut Context, recipients: &[PeerId]) {
        let Some((rival_hash, victims)) = &self.rival else { return };
        for recipient in recipients {
            let dealing = Some(if victims.contains(recipient) { self.dealing_hash } else { *rival_hash });
            let ceremony = self.parameters.get_id();
            context.send_message(
                vec![*recipient],
                Contribution { ceremony, dealing, ..Contribution::default() },
            );
        }
    }

    fn complete_dealing(&mut self, context: &mut Context, fault: DealingFault) -> Option<()> {
        let (Self { parameters, secret, dealing_hash, .. }, rng) = (&*self, &mut context.rng);
        let dealing = self.dealing.as_ref().filter(|_| self.completion_hash.is_none())?;
        let hash_claim =
            || Claim::Acknowledgement { dealing_hash: *dealing_hash }.hash_to_curve(&parameters.genesis_hash);
        let signatures =
            context.coalition.complete_quorum(&self.acknowledgements, &parameters.receivers, hash_claim)?;
        let (bitmap, acknowledgements) = signatures.compute_sum(&parameters.receivers);
        let receivers = parameters.list_unacknowledged(&bitmap);
        let encryption = match (fault, &self.polynomial) {
            (DealingFault::OversizedChunks { magnitude }, _) if !receivers.is_empty() => parameters
                .ceremony
                .encrypt_oversized_chunks(dealing, secret, &receivers, &receivers, magnitude, rng),
            (_, Some(polynomial)) => {
                parameters.ceremony.encrypt_evaluations(dealing, polynomial, &receivers, rng)
            }
            _ => parameters.ceremony.encrypt_verifiably(dealing, secret, &receivers, rng),
        };
        let mut completion = Completion {
            dealing_hash: *dealing_hash,
            late_receivers: Vec::new(),
            bitmap,
            acknowledgements,
            encryption,
            signature: Bytes([0; 80]),
        };
        let encoded = match fault {
            DealingFault::InvalidCompletion { .. } => corrupt_completion(context, parameters, completion),
            _ => sign_completion(context, &mut completion),
        }?;
        let hash = *self.completion_hash.insert(Completion::compute_hash(&encoded));
        context.forged_responses.insert(Request::Completion(hash), encoded);
        self.announce_progress(context, context.peers.clone());
        Some(())
    }

    /// Proposes its own completion with those of `q - 1` other dealers, whatever its rank.
    fn propose_draft(&mut self, context: &mut Context) -> Option<()> {
        let (dealers, ceremony) = (&self.parameters.dealers, self.parameters.get_id());
        let own = CompleteDealing {
            dealer: dealers.find_index(&context.own_peer)?,
            dealing_hash: self.dealing_hash,
            completion_hash: self.completion_hash?,
        };
        let others = self.announced.take_if(|announced| announced.len() + 1 >= dealers.get_quorum())?;
        let mut dealings = Vec::from_iter(others.into_values().take(dealers.get_quorum() - 1).chain([own]));
        dealings.sort_by_key(|named| named.dealer);
        let draft = Draft::Activate { dealings, complaints: Vec::new(), part_digests: Vec::new() };
        context.forged_responses.insert(Request::Draft(draft.compute_hash()), borsh::to_vec(&draft).ok()?);
        let position = CeremonyId { index: ceremony.index + 1, ..ceremony };
        context.send_message(
            context.list_other_members(dealers),
            create_candidate(&context.keys, &context.genesis.hash, dealers, position, &draft),
        );
        Some(())
    }
}

/// Signs `completion`, and returns its encoding.
fn sign_completion(context: &Context, completion: &mut Completion) -> Option<Vec<u8>> {
    completion.signature.0 =
        context.keys.authentication_key.sign_message(&completion.compute_signed_digest().0);
    borsh::to_vec(completion).ok()
}

/// Returns the signed encoding of `completion` without its encryption, or with the corrupted one that the most correct
/// endorsers skip.
fn corrupt_completion(
    context: &mut Context,
    parameters: &CeremonyParameters,
    mut completion: Completion,
) -> Option<Vec<u8>> {
    if completion.encryption.is_empty() || context.draw_index(2) == 0 {
        completion.encryption.clear();
        return sign_completion(context, &mut completion);
    }
    let variants = (0..VARIANT_COUNT).filter_map(|_| {
        let mut variant = completion.clone();
        variant.encryption[context.draw_index(completion.encryption.len())] ^= 1;
        let encoded = sign_completion(context, &mut variant)?;
        let hash = Completion::compute_hash(&encoded);
        let exempt = (0..).zip(parameters.dealers.get_members()).filter(|(index, member)| {
            !context.coalition.keys.contains_key(&member.transport_key)
                && pelagic_protocol::is_endorser_exempt(parameters, *index, &variant, &hash)
        });
        Some((exempt.count(), encoded))
    });
    variants.max().map(|(_, encoded)| encoded)
}

impl DishonestDealer {
    pub fn new(fault: DealingFault) -> Self {
        Self { fault, forgery: None, pending_ceremony: None }
    }

    fn find_forgery(&mut self, ceremony: CeremonyId) -> Option<&mut Forgery> {
        self.forgery.as_mut().filter(|forgery| forgery.parameters.get_id() == ceremony)
    }

    fn forge_pending_dealing(&mut self, context: &mut Context) {
        if let Some(forgery) =
            self.pending_ceremony.and_then(|ceremony| Forgery::new(context, ceremony, self.fault))
        {
            forgery.announce_progress(context, context.peers.clone());
            (self.forgery, self.pending_ceremony) = (Some(forgery), None);
        }
    }
}

impl Strategy for DishonestDealer {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        self.forge_pending_dealing(context);
        let fault = self.fault;
        let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = message else { return };
        let Some(forgery) = self.find_forgery(contribution.ceremony) else { return };
        if let Some(signature) = &contribution.acknowledgement
            && forgery.rival.as_ref().is_none_or(|(_, victims)| !victims.contains(&peer))
        {
            forgery.acknowledgements.insert_encoded(&forgery.parameters.receivers, &peer, signature);
            forgery.complete_dealing(context, fault);
        }
        if let Some(announced) = &mut forgery.announced
            && let Some(dealer) = forgery.parameters.dealers.find_index(&peer)
            && let Some((dealing_hash, completion_hash)) = contribution.dealing.zip(contribution.completion)
            && !context.coalition.keys.contains_key(&peer)
        {
            announced.insert(dealer, CompleteDealing { dealer, dealing_hash, completion_hash });
        }
        forgery.propose_draft(context);
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = &mut outgoing.message
            && contribution.dealing.take().is_some()
        {
            (contribution.completion, contribution.encoded_completion) = (None, None);
            let alternates = self.fault == DealingFault::Equivocation { alternates: true };
            match self.find_forgery(contribution.ceremony) {
                Some(forgery) if alternates => forgery.announce_other_dealing(context, &outgoing.recipients),
                Some(forgery) => forgery.announce_progress(context, outgoing.recipients.clone()),
                None => self.pending_ceremony = Some(contribution.ceremony),
            }
            self.forge_pending_dealing(context);
            if contribution.acknowledgement.is_none() && contribution.complaints.is_empty() {
                return;
            }
        }
        context.forward_message(outgoing);
    }
}
