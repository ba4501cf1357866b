//! This validator as a dealer: deals, gathers acknowledgements, and completes its dealing (K2, K4).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Dealing, DealingExcerpt};
use pelagic_safety::{CheckedCompletion, DealerKey, SecretName, Signer};
use pelagic_types::bytes::Bytes;
use pelagic_types::combiner::{Combiner, Keys};
use pelagic_types::completion::{CeremonyParameters, Completion, HashedCompletion};
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::message::{AggregationStep, Contribution, MAX_INLINE_COMPLETION_SIZE, MemberSignature};
use pelagic_types::report::CeremonyKind;
use pelagic_types::statement::Claim;
use pelagic_types::store::{Store, read_intact_blob};

use super::item_store::{Announcement, ItemStore};
use super::jobs::{SessionResult, spawn_session_job_with_store};
use super::registry::compute_window;
use super::window::{Window, WindowLimits};
use crate::context::Context;
use crate::io::{CeremonyStep, Event};

/// Holds this dealer's newest completion. K10 confirms only the first one that a dealer announces.
const COMPLETION_BLOB_NAME: &str = "own-completion";

enum Phase {
    /// The share or seed to deal is not durable yet.
    AwaitingSecret,
    Dealing,
    Gathering(Arc<Dealing>),
    Completing(Arc<Dealing>),
    /// With the announcement.
    Complete(Box<Contribution>),
}

pub(super) struct Dealer {
    parameters: Arc<CeremonyParameters>,
    index: u16,
    phase: Phase,
    /// By receiver: its unverified acknowledgement, or `None` if that has turned out to be invalid.
    acknowledgements: BTreeMap<u16, Option<Bytes<96>>>,
    /// The keys of `acknowledgements`, in the order of their arrival.
    arrival_order: Vec<u16>,
    window: Window,
}

/// Returns the stored completion, if it is intact and completes `dealing`.
fn read_completion(
    store: &dyn Store,
    parameters: &CeremonyParameters,
    dealing: &Arc<Dealing>,
    rng: &mut RandomGenerator,
) -> io::Result<Option<CheckedCompletion>> {
    let stored =
        read_intact_blob(store, COMPLETION_BLOB_NAME)?.and_then(|blob| HashedCompletion::decode(&blob).ok());
    Ok(stored.filter(|completion| completion.dealing_hash.0 == dealing.get_hash()).and_then(|completion| {
        CheckedCompletion::check_completions(parameters, [(dealing.clone(), completion, None)], rng).pop()?
    }))
}

impl Dealer {
    pub fn new(parameters: Arc<CeremonyParameters>, index: u16) -> Self {
        Self {
            parameters,
            index,
            phase: Phase::AwaitingSecret,
            acknowledgements: BTreeMap::new(),
            arrival_order: Vec::new(),
            window: Window::default(),
        }
    }

    pub fn handle_acknowledgement(&mut self, receiver: u16, signature: Bytes<96>) {
        self.acknowledgements.entry(receiver).or_insert_with(|| {
            self.arrival_order.push(receiver);
            Some(signature)
        });
    }

    pub fn has_acknowledgement(&self) -> bool {
        !self.acknowledgements.is_empty()
    }

    pub fn is_gathering(&self) -> bool {
        matches!(self.phase, Phase::Gathering(_))
    }

    pub fn build_announcement(&self) -> Contribution {
        let dealing = match &self.phase {
            Phase::AwaitingSecret | Phase::Dealing => None,
            Phase::Gathering(dealing) | Phase::Completing(dealing) => Some(Bytes(dealing.get_hash())),
            Phase::Complete(announcement) => return (**announcement).clone(),
        };
        Contribution { ceremony: self.parameters.get_id(), dealing, ..Contribution::default() }
    }

    /// K11: returns the part of the dealing for `peer`, if that is a receiver.
    pub fn create_excerpt(&self, peer: &PeerId) -> Option<DealingExcerpt> {
        let Phase::Gathering(dealing) = &self.phase else { return None };
        Some(dealing.create_excerpt(self.parameters.receivers.find_index(peer)?))
    }

    /// Returns the receivers whose acknowledgements would still count.
    pub fn iterate_missing(&self) -> impl Iterator<Item = u16> {
        let receivers = self.parameters.iterate_keyed_receivers();
        receivers.filter(|receiver| self.is_gathering() && !self.acknowledgements.contains_key(receiver))
    }

    /// K2: derives the dealing from the durable share or seed. Then it completes the dealing.
    pub fn advance_phase(
        &mut self,
        context: &mut Context,
        signer: &mut Signer,
        next_height: Height,
        absent: &BTreeSet<PeerId>,
    ) {
        let (header, index) = (self.parameters.open.header, self.index);
        match (&self.phase, signer.get_keys().find_dealer_key(&header)) {
            (Phase::AwaitingSecret, None) if header.kind == CeremonyKind::Genesis => {
                context.generate_secret(signer, SecretName::DealerSeed(header.ceremony));
            }
            (Phase::AwaitingSecret, Some(key)) => {
                self.phase = Phase::Dealing;
                spawn_session_job_with_store(context, &self.parameters, move |parameters, store, rng| {
                    let dealing = Arc::new(key.derive_dealing(parameters, index));
                    let completion = read_completion(store, parameters, &dealing, rng)?;
                    Ok(SessionResult::Dealt(dealing, completion))
                });
            }
            (Phase::Gathering(dealing), Some(key)) => {
                self.complete_dealing(context, next_height, absent, key, dealing.clone())
            }
            _ => {}
        }
    }

    /// Announces the dealing, with its excerpts if the ceremony has an `aggregator`.
    pub fn handle_dealt(
        &mut self,
        context: &mut Context,
        items: &mut ItemStore,
        absent: &BTreeSet<PeerId>,
        dealing: Arc<Dealing>,
        stored_completion: Option<CheckedCompletion>,
        aggregator: Option<PeerId>,
    ) {
        items.set_dealing(Bytes(dealing.get_hash()), Some(dealing.clone()));
        context.report_event(Event::CeremonyStep(CeremonyStep::Dealt));
        if let Some(completion) = stored_completion {
            self.phase = Phase::Completing(dealing);
            return self.handle_completed(context, items, absent, Ok(completion));
        }
        self.phase = Phase::Gathering(dealing);
        if let Some(aggregator) = aggregator {
            return self.announce_excerpts(context, aggregator);
        }
        self.announce_progress(context, items, absent);
    }

    pub fn handle_completed(
        &mut self,
        context: &mut Context,
        items: &mut ItemStore,
        absent: &BTreeSet<PeerId>,
        result: Result<CheckedCompletion, Vec<u16>>,
    ) {
        let Phase::Completing(dealing) = &self.phase else { return };
        match result {
            Ok(completion) => {
                let own = completion.find_completion().expect("the own completion stays in memory");
                let absent_count = self.parameters.list_unacknowledged(&own.bitmap).len();
                context.report_event(Event::CeremonyStep(CeremonyStep::Completed { absent_count }));
                self.phase = Phase::Complete(Box::new(self.describe_completion(own)));
                items.set_completion(completion.get_name().completion_hash, Some(completion));
                self.announce_progress(context, items, absent);
            }
            Err(invalid_senders) => {
                self.phase = Phase::Gathering(dealing.clone());
                self.acknowledgements.extend(invalid_senders.into_iter().map(|receiver| (receiver, None)));
            }
        }
    }

    /// K4: starts the completion once all present receivers have answered, or a quorum has for a phase window.
    fn complete_dealing(
        &mut self,
        context: &mut Context,
        next_height: Height,
        absent: &BTreeSet<PeerId>,
        key: DealerKey,
        dealing: Arc<Dealing>,
    ) {
        let arrived_count = self.acknowledgements.values().flatten().count();
        let missing_count = self
            .iterate_missing()
            .filter(|receiver| !absent.contains(&self.parameters.receivers.get_peer(*receiver)))
            .count();
        let header = &self.parameters.open.header;
        let limits =
            WindowLimits::for_acknowledgements(context, header.kind, compute_window(context, header));
        if !self.window.poll_close(
            context,
            &self.parameters.receivers,
            next_height,
            arrived_count,
            missing_count,
            limits,
        ) {
            return;
        }
        let signatures = self.acknowledgements.iter().filter_map(|(receiver, point)| {
            Some((*receiver, MemberSignature { point: (*point)?, share_key: None }))
        });
        let signatures: Vec<_> = signatures.collect();
        let late_receivers = self.list_late_receivers();
        self.phase = Phase::Completing(dealing.clone());
        spawn_session_job_with_store(context, &self.parameters, move |parameters, store, rng| {
            let claim = Claim::Acknowledgement { dealing_hash: Bytes(dealing.get_hash()) };
            let (keys, message) =
                (Keys::Votes(&parameters.receivers), claim.hash_to_curve(&parameters.genesis_hash));
            let (combination, invalid_senders) =
                Combiner { keys, message, creates_hint: false, rng }.combine_signatures(&signatures);
            let completion = combination.and_then(|sum| {
                key.complete_dealing(parameters, dealing, late_receivers, sum.bitmap, sum.signature, rng)
            });
            if let Some(own) = completion.as_ref().and_then(CheckedCompletion::find_completion) {
                store.write_blob(COMPLETION_BLOB_NAME, &own.encode())?;
            }
            Ok(SessionResult::Completed(completion.ok_or(invalid_senders)))
        });
    }

    /// R3: returns the endorsers that acknowledged last. They are probably the slowest, so they should skip the proof.
    fn list_late_receivers(&self) -> Vec<u16> {
        let CeremonyParameters { dealers, receivers, .. } = &*self.parameters;
        let is_endorser = |receiver: &u16| dealers.find_index(&receivers.get_peer(*receiver)).is_some();
        let endorsers = self.arrival_order.iter().rev().copied().filter(is_endorser);
        endorsers.take(Completion::count_max_late_receivers(&self.parameters.dealers)).collect()
    }

    fn describe_completion(&self, completion: &HashedCompletion) -> Contribution {
        let encoded = completion.encode();
        Contribution {
            completion: Some(completion.get_hash()),
            completion_size: Some(encoded.len() as u32),
            encoded_completion: (encoded.len() <= MAX_INLINE_COMPLETION_SIZE).then_some(encoded),
            ..self.build_announcement()
        }
    }

    /// K11: the `aggregator` learns of the dealing at once, since everyone waits for its downloads.
    fn announce_excerpts(&self, context: &mut Context, aggregator: PeerId) {
        let build_message = |peer: PeerId| {
            let step = AggregationStep { excerpt: self.create_excerpt(&peer), ..AggregationStep::default() };
            (peer, Contribution { aggregation: Some(Box::new(step)), ..self.build_announcement() })
        };
        let first_peers = BTreeSet::from([context.own_peer, aggregator]);
        for (peer, contribution) in first_peers.iter().copied().map(build_message) {
            context.send_message([peer], contribution);
        }
        let others = context.admitted_peers.iter().copied().filter(|peer| !first_peers.contains(peer));
        context.send_each_paced(others.map(build_message).collect());
    }

    /// The `absent` receivers get the announcement once they send anything (K9).
    fn announce_progress(&self, context: &mut Context, items: &mut ItemStore, absent: &BTreeSet<PeerId>) {
        let announcement = self.build_announcement();
        let Contribution { dealing, completion, completion_size, .. } = announcement;
        items.handle_announcement(self.index, Announcement { dealing, completion, completion_size });
        let recipients =
            Vec::from_iter(context.admitted_peers.iter().copied().filter(|peer| !absent.contains(peer)));
        context.send_spaced(recipients, announcement, context.pace.get_spacing());
    }
}
