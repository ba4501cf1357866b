//! This validator as a dealer: deals, gathers acknowledgements, and completes its dealing (K2, K4).

use std::collections::BTreeMap;
use std::sync::Arc;

use pelagic_dkg::Dealing;

use super::board::Board;
use super::window::Window;
use crate::context::Context;
use crate::job::SessionResult;
use crate::safety::{CheckedCompletion, DealerKey, SecretName, Signer};
use crate::types::bytes::{Bytes, Hash};
use crate::types::combiner::{Combiner, Keys};
use crate::types::completion::CeremonyParameters;
use crate::types::message::{Contribution, MemberSignature};
use crate::types::report::CeremonyKind;
use crate::types::statement::Claim;

enum Phase {
    /// The share or seed to deal is not durable yet.
    AwaitingSecret,
    Dealing,
    Gathering(Arc<Dealing>),
    Completing(Arc<Dealing>),
    Complete {
        dealing: Hash,
        completion: Hash,
    },
}

pub(super) struct Dealer {
    parameters: Arc<CeremonyParameters>,
    index: u16,
    phase: Phase,
    /// By receiver: its unverified acknowledgement, or `None` if that has turned out to be invalid.
    acknowledgements: BTreeMap<u16, Option<Bytes<96>>>,
    window: Window,
}

impl Dealer {
    pub fn new(parameters: Arc<CeremonyParameters>, index: u16) -> Self {
        Self {
            parameters,
            index,
            phase: Phase::AwaitingSecret,
            acknowledgements: BTreeMap::new(),
            window: Window::default(),
        }
    }

    pub fn handle_acknowledgement(&mut self, receiver: u16, signature: Bytes<96>) {
        self.acknowledgements.entry(receiver).or_insert(Some(signature));
    }

    pub fn build_announcement(&self) -> Contribution {
        let (dealing, completion) = match &self.phase {
            Phase::AwaitingSecret | Phase::Dealing => (None, None),
            Phase::Gathering(dealing) | Phase::Completing(dealing) => (Some(Bytes(dealing.get_hash())), None),
            Phase::Complete { dealing, completion } => (Some(*dealing), Some(*completion)),
        };
        Contribution { ceremony: self.parameters.get_id(), dealing, completion, ..Contribution::default() }
    }

    /// Returns the receivers whose acknowledgements are awaited.
    pub fn iterate_missing(&self) -> impl Iterator<Item = u16> {
        let is_gathering = matches!(self.phase, Phase::Gathering(_));
        let receivers = self.parameters.iterate_keyed_receivers();
        receivers.filter(move |receiver| is_gathering && !self.acknowledgements.contains_key(receiver))
    }

    pub fn advance_phase(&mut self, context: &mut Context, signer: &mut Signer) {
        let (header, index) = (self.parameters.open.header, self.index);
        match (&self.phase, signer.get_keys().find_dealer_key(&header)) {
            (Phase::AwaitingSecret, None) if header.kind == CeremonyKind::Genesis => {
                context.generate_secret(signer, SecretName::DealerSeed(header.ceremony));
            }
            (Phase::AwaitingSecret, Some(key)) => {
                self.phase = Phase::Dealing;
                context.spawn_session_job(&self.parameters, move |parameters, _| {
                    SessionResult::Dealt(Arc::new(key.derive_dealing(parameters, index)))
                });
            }
            (Phase::Gathering(dealing), Some(key)) => self.complete_dealing(context, key, dealing.clone()),
            _ => {}
        }
    }

    pub fn handle_dealt(&mut self, context: &mut Context, board: &mut Board, dealing: Arc<Dealing>) {
        board.insert_dealing(dealing.clone());
        self.phase = Phase::Gathering(dealing);
        self.announce_progress(context, board);
    }

    pub fn handle_completed(
        &mut self,
        context: &mut Context,
        board: &mut Board,
        result: Result<CheckedCompletion, Vec<u16>>,
    ) {
        let Phase::Completing(dealing) = &self.phase else { return };
        match result {
            Ok(completion) => {
                let name = completion.get_name();
                self.phase = Phase::Complete { dealing: name.dealing_hash, completion: name.completion_hash };
                board.insert_completion(completion);
                self.announce_progress(context, board);
            }
            Err(invalid_senders) => {
                self.phase = Phase::Gathering(dealing.clone());
                self.acknowledgements.extend(invalid_senders.into_iter().map(|receiver| (receiver, None)));
            }
        }
    }

    /// Starts the completion once all receivers have answered, or a quorum has for a phase window.
    fn complete_dealing(&mut self, context: &mut Context, key: DealerKey, dealing: Arc<Dealing>) {
        if self.acknowledgements.values().flatten().count() < context.get_quorum() {
            return;
        }
        let missing_count = self.iterate_missing().count();
        if !self.window.poll_close(context, missing_count, context.get_phase_window()) {
            return;
        }
        let signatures = self.acknowledgements.iter().filter_map(|(receiver, point)| {
            Some((*receiver, MemberSignature { point: (*point)?, share_key: None }))
        });
        let signatures: Vec<_> = signatures.collect();
        self.phase = Phase::Completing(dealing.clone());
        context.spawn_session_job(&self.parameters, move |parameters, rng| {
            let claim = Claim::Acknowledgement { dealing_hash: Bytes(dealing.get_hash()) };
            let (keys, message) =
                (Keys::Votes(&parameters.receivers), claim.hash_to_curve(&parameters.genesis_hash));
            let (combination, invalid_senders) =
                Combiner { keys, message, creates_hint: false, rng }.combine_signatures(&signatures);
            let completion = combination
                .and_then(|sum| key.complete_dealing(parameters, dealing, sum.bitmap, sum.signature, rng));
            SessionResult::Completed(completion.ok_or(invalid_senders))
        });
    }

    fn announce_progress(&self, context: &mut Context, board: &mut Board) {
        let announcement = self.build_announcement();
        board.handle_announcement(self.index, announcement.dealing, announcement.completion);
        context.send_paced(context.admitted_peers.to_vec(), announcement);
    }
}
