//! Dealers and aggregators that deviate within the aggregated check (K11), without causing its fallback at once.

use std::collections::BTreeMap;

use pelagic_crypto::bls::sign_message;
use pelagic_protocol::types::aggregate::Aggregate;
use pelagic_protocol::types::completion::CeremonyParameters;
use pelagic_protocol::types::identifiers::CeremonyId;
use pelagic_protocol::types::message::{AggregationStep, CeremonyMessage, Contribution, Message, Request};
use pelagic_protocol::types::statement::Claim;
use pelagic_protocol::{Bytes, Hash, PeerId};

use crate::coalition::Signatures;
use crate::context::{Context, compute_portion};
use crate::dealings::read_dealer_secret;
use crate::strategy::{Outgoing, Strategy};

/// Its excerpts name a false `dealing_hash`. As the aggregator, it names the hashes of the excerpts, and sends the sum of
/// the acknowledgements to `percent` of its peers.
pub(crate) struct ForgedAggregates {
    percent: u8,
    attempt: Attempt,
}

/// The state of the newest ceremony.
#[derive(Default)]
struct Attempt {
    ceremony: Option<CeremonyId>,
    /// By dealer, with this one: the hash in its excerpts.
    hashes: BTreeMap<u16, Hash>,
    /// The encoded dealings that the wrapped validator has downloaded.
    dealings: Vec<Vec<u8>>,
    /// The forged aggregate's `transcript_root`.
    root: Option<(CeremonyParameters, Hash)>,
    acknowledgements: Signatures,
}

fn get_step(message: &Message) -> Option<(CeremonyId, &AggregationStep)> {
    let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = message else { return None };
    Some((contribution.ceremony, contribution.aggregation.as_deref()?))
}

impl Attempt {
    /// Returns whether `ceremony` is the newest one.
    fn follow_ceremony(&mut self, ceremony: CeremonyId) -> bool {
        if Some(ceremony) > self.ceremony {
            *self = Self { ceremony: Some(ceremony), ..Self::default() };
        }
        Some(ceremony) == self.ceremony
    }

    /// Returns the hash of the last dealer that has sent an excerpt, or one that no dealing has.
    fn forge_hash(&mut self, dealer: u16) -> Hash {
        let foreign_hash = self.hashes.values().next_back().copied();
        *self.hashes.entry(dealer).or_insert(foreign_hash.unwrap_or(Bytes([1; 32])))
    }

    /// Serves the combination of the real dealings under the hashes of the excerpts. Returns its root.
    fn forge_root(&mut self, context: &mut Context) -> Option<Hash> {
        if let Some((_, root)) = self.root {
            return Some(root);
        }
        let parameters = context.read_ceremony(self.ceremony?)?;
        let (own_index, secret) =
            (parameters.dealers.find_index(&context.own_peer)?, read_dealer_secret(context, &parameters)?);
        let own = parameters.ceremony.derive_dealing(own_index, &context.keys.authentication_key, &secret);
        let encodings = Vec::from_iter(self.dealings.iter().map(Vec::as_slice));
        let verdicts = parameters.ceremony.verify_dealings(&encodings, &mut context.rng);
        let dealings = BTreeMap::from_iter(
            verdicts.iter().flatten().chain([&own]).map(|item| (item.get_dealer(), item)),
        );
        let dealers = parameters.list_aggregated_dealers()?;
        let dealings: Vec<_> =
            dealers.iter().map(|dealer| dealings.get(dealer).copied()).collect::<Option<_>>()?;
        let mut aggregate = Aggregate::from_dealings(&parameters, &dealings).ok()?;
        for (dealer, hash) in dealers.iter().zip(&mut aggregate.dealing_hashes) {
            *hash = *self.hashes.get(dealer).unwrap_or(hash);
        }
        let root = aggregate.compute_root(&parameters)?;
        context.forged_responses.insert(Request::Aggregate(root), borsh::to_vec(&aggregate).ok()?);
        let message = Claim::Aggregate { transcript_root: root }.hash_to_curve(&parameters.genesis_hash);
        for (peer, keys) in &context.coalition.keys {
            let signature = Bytes(sign_message(&keys.vote_key, &message).to_uncompressed());
            self.acknowledgements.insert_encoded(&parameters.receivers, peer, &signature);
        }
        self.root = Some((parameters, root));
        Some(root)
    }
}

impl ForgedAggregates {
    pub fn new(percent: u8) -> Self {
        Self { percent, attempt: Attempt::default() }
    }
}

impl Strategy for ForgedAggregates {
    fn inspect_input(&mut self, context: &mut Context, peer: PeerId, message: &Message) {
        let attempt = &mut self.attempt;
        if let Message::Response { request: Request::Dealing(_), payload } = message {
            attempt.dealings.push(payload.clone());
        }
        let Some((ceremony, step)) = get_step(message).filter(|step| attempt.follow_ceremony(step.0)) else {
            return;
        };
        let sub_share = step.excerpt.map(|excerpt| excerpt.sub_share);
        attempt.hashes.extend(sub_share.map(|sub_share| (sub_share.dealer, Bytes(sub_share.dealing_hash))));
        let Some(((parameters, root), signature)) = attempt.root.as_ref().zip(step.acknowledgement) else {
            return;
        };
        attempt.acknowledgements.insert_encoded(&parameters.receivers, &peer, &signature);
        if attempt.acknowledgements.0.len() == parameters.receivers.get_members().len() {
            let (_, sum) = attempt.acknowledgements.compute_sum(&parameters.receivers);
            let step =
                AggregationStep { root: Some(*root), acknowledgements: Some(sum), ..Default::default() };
            let peer_count = compute_portion(context.peers.len(), self.percent);
            let (recipients, _) = context.coalition.split_peers(context.peers.clone(), peer_count);
            let aggregation = Some(Box::new(step));
            context.send_message(recipients, Contribution { ceremony, aggregation, ..Default::default() });
        }
    }

    /// The wrapped validator would find the forged aggregate or its acknowledgements invalid, and fall back.
    fn hides_input(&self, _: &PeerId, message: &Message) -> bool {
        get_step(message).is_some_and(|(_, step)| step.root.is_some() || step.acknowledgement.is_some())
    }

    fn alter_message(&mut self, context: &mut Context, mut outgoing: Outgoing) {
        if let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = &mut outgoing.message
            && self.attempt.follow_ceremony(contribution.ceremony)
        {
            let Some(step) = &mut contribution.aggregation else {
                // An aggregator conceals the fallback that the coalition's excerpts cause in the wrapped validator.
                return if self.attempt.root.is_none() {
                    context.forward_message(outgoing)
                };
            };
            if let Some(excerpt) = &mut step.excerpt {
                excerpt.sub_share.dealing_hash = self.attempt.forge_hash(excerpt.sub_share.dealer).0;
            }
            step.root = step.root.and_then(|_| self.attempt.forge_root(context));
        }
        context.forward_message(outgoing);
    }
}
