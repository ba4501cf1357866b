//! Dishonest members whose processes are stopped. A test reads what is sent to them, and sends in their names.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use pelagic_crypto::bls::{HashedMessage, sign_message};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::polynomial::SecretPolynomial;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dishonest::{Behavior, create_candidate};
use pelagic_dkg::{Dealing, DecryptionKey, Registration};
use pelagic_protocol::types::completion::{CeremonyParameters, Completion};
use pelagic_protocol::types::entry::{CompleteDealing, Draft, KeyRegistration};
use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, Message, Request};
use pelagic_protocol::types::statement::{Claim, build_bitmap};
use pelagic_protocol::{Bytes, Hash, SecretName, StatusReport, load_ceremony};
use pelagic_simulator::{Envelope, Role, Simulation};

/// The position of the first Open after the genesis.
pub const OPEN_POSITION: LogPosition = LogPosition { log: ControlLogId(1), index: 0 };
/// The position of the entry after that Open.
pub const ACTIVATE_POSITION: LogPosition = LogPosition { index: 1, ..OPEN_POSITION };
/// In virtual time.
pub const TIMEOUT: Duration = Duration::from_secs(1200);
const STEP_INTERVAL: Duration = Duration::from_millis(2);

/// Uncompressed vote key signatures by member index.
pub type Signatures = BTreeMap<u16, Bytes<96>>;

pub struct Coalition {
    pub simulation: Simulation,
    pub rng: RandomGenerator,
    /// Ascending node indices.
    pub dishonest: Vec<usize>,
    /// Ascending node indices.
    pub correct: Vec<usize>,
    /// The hashes that the correct dealers of [`OPEN_POSITION`] have announced.
    pub dealing_hashes: BTreeMap<usize, Hash>,
    pub completion_hashes: BTreeMap<usize, Hash>,
    /// The acknowledgements that each dishonest dealer has received.
    pub acknowledgements: BTreeMap<usize, Signatures>,
    /// How many completions the coalition has served on request.
    pub served_completion_count: usize,
    /// The requests that are not answered, with their senders.
    pub ignored_requests: BTreeSet<(usize, Request)>,
    responses: BTreeMap<Request, Vec<u8>>,
    /// By correct member: the completions that it was announced, which the whole coalition confirms to it (K10).
    completion_lists: BTreeMap<usize, Vec<Option<Hash>>>,
    inbox: Rc<RefCell<Vec<Envelope>>>,
}

/// A dishonest dealer of the ceremony at [`OPEN_POSITION`].
pub struct Dealer {
    pub index: usize,
    pub parameters: CeremonyParameters,
    pub dealing: Dealing,
    polynomial: SecretPolynomial,
}

impl Coalition {
    /// Finishes the genesis, and then takes over the members `dishonest`.
    pub fn new(mut simulation: Simulation, mut dishonest: Vec<usize>) -> Self {
        assert!(dishonest.len() <= simulation.get_fault_bound());
        assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_committee(0).is_some()));
        while simulation.nodes.iter().any(|node| !node.get_status().is_some_and(|status| status.has_share)) {
            simulation.advance_time(Duration::from_millis(100));
        }
        dishonest.sort_unstable();
        for &index in &dishonest {
            simulation.nodes[index].role = Role::Dishonest(Behavior::Silent);
            simulation.crash_node(index);
        }
        let inbox = Rc::<RefCell<Vec<Envelope>>>::default();
        let (received, recipients) = (inbox.clone(), dishonest.clone());
        // The filter drops nothing.
        simulation.set_message_filter(move |envelope| {
            if recipients.binary_search(&envelope.recipient).is_ok() {
                received.borrow_mut().push(envelope.clone());
            }
            true
        });
        Self {
            correct: (0..simulation.nodes.len()).filter(|index| !dishonest.contains(index)).collect(),
            simulation,
            rng: RandomGenerator::from_seed([7; 32]),
            dishonest,
            dealing_hashes: BTreeMap::new(),
            completion_hashes: BTreeMap::new(),
            acknowledgements: BTreeMap::new(),
            served_completion_count: 0,
            ignored_requests: BTreeSet::new(),
            responses: BTreeMap::new(),
            completion_lists: BTreeMap::new(),
            inbox,
        }
    }

    /// Runs for 2 ms, answers requests, and returns the messages to the coalition with their senders.
    pub fn advance_step(&mut self) -> Vec<(usize, Message)> {
        self.simulation.advance_time(STEP_INTERVAL);
        let mut messages = Vec::new();
        for Envelope { sender, recipient, payload, .. } in self.inbox.take() {
            match Message::decode(&payload).unwrap() {
                Message::Request(request) if self.ignored_requests.contains(&(sender, request)) => {}
                Message::Request(request @ Request::CompletionList { .. }) => {
                    let payload = borsh::to_vec(self.completion_lists.entry(sender).or_default()).unwrap();
                    self.send_message(recipient, sender, Message::Response { request, payload });
                }
                Message::Request(request) => {
                    if let Some(payload) = self.responses.get(&request).cloned() {
                        self.served_completion_count +=
                            usize::from(matches!(request, Request::Completion(_)));
                        self.send_message(recipient, sender, Message::Response { request, payload });
                    }
                }
                Message::Ceremony(CeremonyMessage::Contribution(contribution))
                    if contribution.ceremony == OPEN_POSITION =>
                {
                    self.dealing_hashes.extend(contribution.dealing.map(|hash| (sender, hash)));
                    self.completion_hashes.extend(contribution.completion.map(|hash| (sender, hash)));
                    let signature = contribution.acknowledgement.map(|signature| (sender as u16, signature));
                    self.acknowledgements.entry(recipient).or_default().extend(signature);
                }
                message => messages.push((sender, message)),
            }
        }
        messages
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.simulation.now + TIMEOUT;
        while !condition(self) {
            assert!(self.simulation.now < deadline, "`condition` does not hold after {TIMEOUT:?}");
            self.advance_step();
        }
    }

    #[track_caller]
    pub fn wait_for_height(&mut self, height: u64) {
        self.wait_until(|coalition| coalition.simulation.get_final_height() >= Some(height));
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let deadline = self.simulation.now + duration;
        self.wait_until(|coalition| coalition.simulation.now >= deadline);
    }

    pub fn send_message(&mut self, sender: usize, recipient: usize, message: impl Into<Message>) {
        let message: Message = message.into();
        let (lane, payload) = (message.get_lane().unwrap(), message.encode().into());
        self.simulation.inject_message(Envelope { sender, recipient, lane, payload });
    }

    /// Sends `message` to every correct member.
    pub fn broadcast_message(&mut self, sender: usize, message: impl Into<Message> + Clone) {
        for recipient in self.correct.clone() {
            self.send_message(sender, recipient, message.clone());
        }
    }

    /// Returns the status of a correct member.
    pub fn get_status(&self) -> StatusReport {
        self.simulation.nodes[self.correct[0]].get_status().unwrap()
    }

    /// Submits the genesis committee for epoch 1, so that the handoff is due after half of epoch 0.
    pub fn submit_roster(&mut self) {
        for &index in &self.correct {
            self.simulation.submit_roster(index, 1, self.simulation.genesis.committee.clone()).unwrap();
        }
    }

    fn create_signature(&self, index: usize, message: &HashedMessage) -> Bytes<96> {
        Bytes(sign_message(&self.simulation.nodes[index].keys.vote_key, message).to_uncompressed())
    }

    /// Returns the bitmap and the sum of `signatures` on `message` and of those of the whole coalition.
    pub fn complete_quorum(
        &self,
        message: &HashedMessage,
        mut signatures: Signatures,
    ) -> (Vec<u8>, Bytes<48>) {
        signatures.extend(
            self.dishonest.iter().map(|&index| (index as u16, self.create_signature(index, message))),
        );
        let decode_point = |point: &Bytes<96>| G1Affine::from_uncompressed_unchecked(&point.0).unwrap();
        let points: Vec<_> = signatures.values().map(decode_point).collect();
        let sum = G1Projective::sum_affine_vartime(&points.iter().collect::<Vec<_>>());
        let bitmap = build_bitmap(self.simulation.genesis.committee.get_size(), signatures.into_keys());
        (bitmap, Bytes(sum.to_affine().to_compressed()))
    }

    /// Registers and returns a new key of member `index` for [`OPEN_POSITION`].
    pub fn register_key(&mut self, index: usize, needs_share: bool) -> DecryptionKey {
        let (node, genesis_hash) = (&self.simulation.nodes[index], &self.simulation.genesis.hash);
        let context =
            KeyRegistration::compute_context(genesis_hash, &node.get_peer(), OPEN_POSITION, needs_share);
        let key = DecryptionKey::generate(&mut self.rng);
        let proof = Registration::create(&context, &key, &node.keys.authentication_key, &mut self.rng);
        let registration = KeyRegistration { needs_share, proof };
        self.broadcast_message(
            index,
            CeremonyMessage::Registration { position: OPEN_POSITION, registration },
        );
        key
    }

    #[track_caller]
    pub fn wait_for_dealings(&mut self) {
        self.wait_until(|coalition| coalition.dealing_hashes.len() == coalition.correct.len());
    }

    /// Sends the acknowledgements of the whole coalition to the correct `dealers`, which then complete at once.
    pub fn acknowledge_dealings(&mut self, dealers: &[usize]) {
        for &dealer in dealers {
            let claim = Claim::Acknowledgement { dealing_hash: self.dealing_hashes[&dealer] };
            let message = claim.hash_to_curve(&self.simulation.genesis.hash);
            for index in self.dishonest.clone() {
                let acknowledgement = Some(self.create_signature(index, &message));
                let contribution =
                    Contribution { ceremony: OPEN_POSITION, acknowledgement, ..Default::default() };
                self.send_message(index, dealer, contribution);
            }
        }
    }

    /// Publishes a dealing of member `index`, and waits until every correct member has acknowledged it.
    /// If `corrupts_own_sub_share`, the sub-share for `index` itself is invalid.
    pub fn publish_dealing(&mut self, index: usize, corrupts_own_sub_share: bool) -> Dealer {
        let dealer =
            self.announce_dealing(index, corrupts_own_sub_share.then_some(index), &self.correct.clone());
        self.wait_for_acknowledgements(index);
        dealer
    }

    #[track_caller]
    pub fn wait_for_acknowledgements(&mut self, dealer: usize) {
        self.acknowledgements.entry(dealer).or_default();
        self.wait_until(|coalition| coalition.acknowledgements[&dealer].len() == coalition.correct.len());
    }

    /// Serves a new dealing of member `index`, with an invalid sub-share for `victim`, and announces it to `recipients`.
    pub fn announce_dealing(&mut self, index: usize, victim: Option<usize>, recipients: &[usize]) -> Dealer {
        let (nodes, genesis_hash) = (&self.simulation.nodes, self.simulation.genesis.hash);
        let parameters = load_ceremony(nodes[self.correct[0]].get_store(), genesis_hash, OPEN_POSITION);
        let (parameters, key) = (parameters.unwrap().unwrap(), &nodes[index].keys.authentication_key);
        let secrets = nodes[index].get_store().read_secrets().unwrap();
        let is_share = |name: &str| matches!(SecretName::parse_name(name), Some(SecretName::Share { .. }));
        let (_, share) = secrets.iter().find(|(name, _)| is_share(name)).unwrap();
        let share = SecretScalar::from_bytes(share[..].try_into().unwrap()).unwrap();
        let victims = Vec::from_iter(victim.map(|victim| victim as u16));
        let (content, polynomial) =
            parameters.ceremony.create_faulty_content(index as u16, &share, &victims, &mut self.rng);
        let encoded = content.sign_and_encode(key);
        let dealing = parameters.ceremony.verify_dealings(&[&encoded], &mut self.rng).remove(0).unwrap();
        let hash = Bytes(dealing.get_hash());
        self.responses.insert(Request::Dealing(hash), dealing.encode());
        for &recipient in recipients {
            let contribution =
                Contribution { ceremony: OPEN_POSITION, dealing: Some(hash), ..Default::default() };
            self.send_message(index, recipient, contribution);
        }
        Dealer { index, parameters, dealing, polynomial }
    }

    /// Serves a new valid completion of `dealer`, which encrypts to `omitted_count` correct members.
    pub fn serve_completion(&mut self, dealer: &Dealer, omitted_count: usize) -> CompleteDealing {
        let completion = self.create_completion(dealer, omitted_count);
        self.serve_variant(dealer.index, completion)
    }

    /// Returns an unsigned completion of `dealer`, which encrypts to `omitted_count` correct members.
    pub fn create_completion(&mut self, dealer: &Dealer, omitted_count: usize) -> Completion {
        let Dealer { index, parameters, dealing, polynomial } = dealer;
        let dealing_hash = Bytes(dealing.get_hash());
        let message = Claim::Acknowledgement { dealing_hash }.hash_to_curve(&parameters.genesis_hash);
        let signatures = self.acknowledgements[index].clone().into_iter().skip(omitted_count);
        let (bitmap, acknowledgements) = self.complete_quorum(&message, signatures.collect());
        let receivers = parameters.list_unacknowledged(&bitmap);
        let encryption =
            parameters.ceremony.encrypt_evaluations(dealing, polynomial, &receivers, &mut self.rng);
        Completion {
            dealing_hash,
            late_receivers: Vec::new(),
            bitmap,
            acknowledgements,
            encryption,
            signature: Bytes([0; 80]),
        }
    }

    /// Serves `completion` with a new signature of member `dealer`, and so with a new hash.
    pub fn serve_variant(&mut self, dealer: usize, mut completion: Completion) -> CompleteDealing {
        let key = &self.simulation.nodes[dealer].keys.authentication_key;
        completion.signature.0 =
            key.sign_message_hedged(&completion.compute_signed_digest().0, &mut self.rng);
        let encoded = borsh::to_vec(&completion).unwrap();
        let completion_hash = Completion::compute_hash(&encoded);
        self.responses.insert(Request::Completion(completion_hash), encoded);
        CompleteDealing { dealer: dealer as u16, dealing_hash: completion.dealing_hash, completion_hash }
    }

    pub fn announce_completion(&mut self, named: CompleteDealing, recipient: usize) {
        let completion = Some(named.completion_hash);
        let committee_size = self.simulation.parameters.committee_size;
        self.completion_lists.entry(recipient).or_insert(vec![None; committee_size])
            [usize::from(named.dealer)] = completion;
        let contribution = Contribution { ceremony: OPEN_POSITION, completion, ..Default::default() };
        self.send_message(named.dealer.into(), recipient, contribution);
    }

    /// Serves the Activate draft that names `dealings`, and announces it as the candidate of `proposer` for `position`.
    pub fn announce_draft(&mut self, proposer: usize, position: LogPosition, dealings: Vec<CompleteDealing>) {
        let draft = Draft::Activate { dealings, complaints: Vec::new(), part_digests: Vec::new() };
        self.responses.insert(Request::Draft(draft.compute_hash()), borsh::to_vec(&draft).unwrap());
        let Simulation { nodes, genesis, .. } = &self.simulation;
        let candidate =
            create_candidate(&nodes[proposer].keys, &genesis.hash, &genesis.committee, position, &draft);
        self.broadcast_message(proposer, candidate);
    }
}
