//! Runs a simulated committee through handoffs, and records its messages.

use std::sync::mpsc;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::compute_collector_order;
use pelagic_protocol::entry::Entry;
use pelagic_protocol::message::Message;
use pelagic_protocol::object::ObjectId;
use pelagic_simulator::{Parameters, Role, Simulation};

pub const COMMITTEE_SIZE: usize = 7;
const TIMEOUT: Duration = Duration::from_secs(600);

/// The role that the subject of a run has in the first term.
#[derive(Clone, Copy)]
pub enum Position {
    Collector,
    Voter,
}

pub struct Transmission {
    pub sent_at: Duration,
    pub sender: usize,
    pub recipient: usize,
    /// `None` if the payload does not decode.
    pub message: Option<Message>,
}

pub struct Run {
    pub simulation: Simulation,
    /// The index of the validator under test.
    pub subject: usize,
    pub transmissions: Vec<Transmission>,
}

impl Run {
    /// Panics unless every other validator reaches the third epoch. `None` leaves the subject honest.
    pub fn execute(behavior: Option<Behavior>, position: Position) -> Self {
        Self::execute_until(2, behavior, position)
    }

    /// Like [`Self::execute`], but runs until the first height of `epoch`.
    pub fn execute_until(epoch: u64, behavior: Option<Behavior>, position: Position) -> Self {
        let parameters = Parameters { committee_size: COMMITTEE_SIZE, ..Parameters::new_fault_free(1) };
        let mut simulation = Simulation::new(parameters);
        let order = compute_collector_order(&simulation.genesis);
        let subject = usize::from(match position {
            Position::Collector => order[0],
            Position::Voter => order[COMMITTEE_SIZE - 1],
        });
        simulation.nodes[subject].role = behavior.map_or(Role::Correct, Role::Dishonest);
        let (sender, receiver) = mpsc::channel();
        simulation.set_message_filter(move |envelope| sender.send(envelope.clone()).is_ok());
        let (mut transmissions, target_height) =
            (Vec::new(), simulation.genesis.schedule.compute_first_height(epoch));
        let has_finished = simulation.run_until(TIMEOUT, |simulation| {
            transmissions.extend(receiver.try_iter().map(|envelope| Transmission {
                sent_at: simulation.now,
                sender: envelope.sender,
                recipient: envelope.recipient,
                message: Message::decode(&envelope.payload).ok(),
            }));
            let mut others = simulation.nodes.iter().enumerate().filter(|(index, _)| *index != subject);
            others.all(|(_, node)| node.get_published_height() >= Some(target_height))
        });
        assert!(has_finished, "the honest validators did not reach height {target_height} in {TIMEOUT:?}");
        Self { simulation, subject, transmissions }
    }

    /// Returns the transmissions of the subject.
    pub fn iterate_sent(&self) -> impl Iterator<Item = &Transmission> {
        self.transmissions.iter().filter(|transmission| transmission.sender == self.subject)
    }

    /// Returns the well-formed messages of the subject, once per recipient.
    pub fn iterate_messages(&self) -> impl Iterator<Item = &Message> {
        self.iterate_sent().filter_map(|transmission| transmission.message.as_ref())
    }

    /// Returns the log entries that any validator served.
    pub fn list_entries(&self) -> Vec<Entry> {
        let decode_entry = |transmission: &Transmission| match transmission.message.as_ref()? {
            Message::Object { id: ObjectId::Entry(_), encoded } => borsh::from_slice(encoded).ok(),
            _ => None,
        };
        self.transmissions.iter().filter_map(decode_entry).collect()
    }
}
