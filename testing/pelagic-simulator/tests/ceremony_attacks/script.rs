//! A cluster whose members with the lowest indices send what a test tells them to.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dishonest::{Behavior, create_ticket};
use pelagic_dkg::{DecryptionKey, Registration};
use pelagic_protocol::types::entry::KeyRegistration;
use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::message::{CeremonyMessage, Contribution, DraftKind, Message};
use pelagic_protocol::{Bytes, Hash, State, StatusReport};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

/// The position of the first Open after the genesis.
pub const CEREMONY: LogPosition = LogPosition { log: ControlLogId(1), index: 0 };
/// The position after it.
pub const ACTIVATION: LogPosition = LogPosition { index: 1, ..CEREMONY };
/// In virtual time.
const TIMEOUT: Duration = Duration::from_secs(300);
/// The limit on the time between two finalizations.
const MAX_STALL: Duration = Duration::from_secs(2);
const STEP_INTERVAL: Duration = Duration::from_millis(2);

pub struct Script {
    pub simulation: Simulation,
    pub rng: RandomGenerator,
    /// The node indices of the coalition.
    pub dishonest: Range<usize>,
    /// The other node indices.
    pub correct: Range<usize>,
    traffic: Rc<RefCell<Vec<(Envelope, Message)>>>,
}

pub fn get_contribution(message: &Message) -> Option<&Contribution> {
    match message {
        Message::Ceremony(CeremonyMessage::Contribution(contribution)) => Some(contribution),
        _ => None,
    }
}

impl Script {
    /// Finishes the genesis. From then on, drops each message of the coalition for which `is_dropped` holds.
    pub fn new(parameters: Parameters, dishonest_count: usize, is_dropped: fn(&Message) -> bool) -> Self {
        let committee_size = parameters.committee_size;
        let mut simulation = Simulation::new(parameters);
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            let mut statuses = simulation.nodes.iter().map(|node| node.get_status());
            statuses
                .all(|status| status.is_some_and(|status| status.state == State::Active && status.has_share))
        }));
        // Until a restart, the role only tells the checker whom to trust.
        for node in &mut simulation.nodes[..dishonest_count] {
            node.role = Role::Dishonest(Behavior::Silent);
        }
        let mut script = Self {
            simulation,
            rng: RandomGenerator::from_seed([7; 32]),
            dishonest: 0..dishonest_count,
            correct: dishonest_count..committee_size,
            traffic: Rc::default(),
        };
        script
            .drop_messages(move |envelope, message| envelope.sender < dishonest_count && is_dropped(message));
        script
    }

    /// Replaces the filter by `is_dropped`, which sees the messages of all senders.
    pub fn drop_messages(&mut self, is_dropped: impl Fn(&Envelope, &Message) -> bool + 'static) {
        let traffic = self.traffic.clone();
        self.simulation.set_message_filter(move |envelope| {
            let message = Message::decode(&envelope.payload).unwrap();
            let is_delivered = !is_dropped(envelope, &message);
            traffic.borrow_mut().push((envelope.clone(), message));
            is_delivered
        });
    }

    pub fn generate_hash(&mut self) -> Hash {
        Bytes(self.rng.generate_array())
    }

    /// Returns a valid registration of a new key by node `index`, for [`CEREMONY`].
    pub fn create_registration(&mut self, index: usize, needs_share: bool) -> KeyRegistration {
        let (node, genesis_hash) = (&self.simulation.nodes[index], &self.simulation.genesis.hash);
        let context = KeyRegistration::compute_context(genesis_hash, &node.get_peer(), CEREMONY, needs_share);
        let key = DecryptionKey::generate(&mut self.rng);
        let proof = Registration::create(&context, &key, &node.keys.authentication_key, &mut self.rng);
        KeyRegistration { needs_share, proof }
    }

    /// Returns the ticket of node `index` for [`ACTIVATION`].
    pub fn create_ticket(&self, index: usize) -> DraftKind {
        let Simulation { nodes, genesis, .. } = &self.simulation;
        DraftKind::Activate(create_ticket(&nodes[index].keys, &genesis.hash, &genesis.committee, ACTIVATION))
    }

    /// Submits the genesis committee for epoch 1, so that the handoff is due after half of epoch 0.
    pub fn submit_roster(&mut self) {
        for index in self.correct.clone() {
            self.simulation.submit_roster(index, 1, self.simulation.genesis.committee.clone()).unwrap();
        }
    }

    pub fn send_message(&mut self, sender: usize, recipient: usize, message: impl Into<Message>) {
        let message: Message = message.into();
        let (lane, payload) = (message.get_lane().unwrap(), message.encode().into());
        self.simulation.inject_message(Envelope { sender, recipient, lane, payload });
    }

    /// Sends `message` to every correct member.
    pub fn broadcast_message(&mut self, sender: usize, message: impl Into<Message> + Clone) {
        self.correct.clone().for_each(|recipient| self.send_message(sender, recipient, message.clone()));
    }

    /// Returns the status of the last node, which is correct.
    pub fn get_status(&self) -> StatusReport {
        self.simulation.nodes[self.correct.end - 1].get_status().unwrap()
    }

    /// Runs until `height` is final. Calls `step` every 2 ms with the messages sent or dropped since its last call.
    #[track_caller]
    pub fn run_to_height(&mut self, height: u64, mut step: impl FnMut(&mut Self, &[(Envelope, Message)])) {
        let (mut final_height, mut finalized_at) = (None, self.simulation.now);
        while self.simulation.get_final_height() < Some(height) {
            if self.simulation.get_final_height() > final_height {
                (final_height, finalized_at) = (self.simulation.get_final_height(), self.simulation.now);
            }
            assert!(
                self.simulation.now < finalized_at + MAX_STALL,
                "P6: no height after {final_height:?} is final within {MAX_STALL:?}"
            );
            let traffic = self.traffic.take();
            step(self, &traffic);
            self.simulation.advance_time(STEP_INTERVAL);
        }
    }

    /// Runs `step` into epoch 1, and requires that a handoff, and no CarryOver, has sealed it.
    #[track_caller]
    pub fn assert_handoff(&mut self, step: impl FnMut(&mut Self, &[(Envelope, Message)])) {
        self.run_to_height(self.simulation.parameters.epoch_length + 2, step);
        let status = self.get_status();
        assert_eq!(
            (status.sealed_epoch, status.carried_over),
            (Some(1), Some(false)),
            "P8: {:?}",
            status.ceremony
        );
    }
}
