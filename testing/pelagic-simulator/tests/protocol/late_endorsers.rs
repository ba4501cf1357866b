//! A handoff of exactly a quorum, whose last endorsement is so late that every member has taken its turn (R2).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::Config;
use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::message::{AgreementMessage, CeremonyMessage, Message, Outcome, Request};
use pelagic_protocol::types::statement::Statement;
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{Envelope, Parameters};

use crate::support::wait_until;

const ACTIVATION: LogPosition = LogPosition { log: ControlLogId(1), index: 1 };
const COMMITTEE_SIZE: usize = 31;
const QUORUM: usize = 21;
const LATE_ENDORSER: usize = 0;
/// Longer than all tiers and the proposers' wait for a quorum.
const ENDORSEMENT_DELAY: Duration = Duration::from_secs(20);

#[derive(Default)]
struct Traffic {
    endorsers: BTreeSet<usize>,
    completion_request_count: usize,
    /// The messages of each member that have only the quorum of endorsements.
    quorum_counts: BTreeMap<usize, usize>,
    /// `None` once the late endorser's endorsements are delivered.
    withheld: Option<Vec<Envelope>>,
}

impl Traffic {
    /// Returns whether `envelope` is delivered now.
    fn record_envelope(&mut self, envelope: &Envelope) -> bool {
        match Message::decode(&envelope.payload) {
            Ok(Message::Ceremony(CeremonyMessage::Candidate { position: ACTIVATION, .. })) => {
                // It would collect its own endorsement.
                return envelope.sender != LATE_ENDORSER;
            }
            Ok(Message::Ceremony(CeremonyMessage::Endorsement { position: ACTIVATION, .. })) => {
                self.endorsers.insert(envelope.sender);
                if let Some(withheld) = self.withheld.as_mut().filter(|_| envelope.sender == LATE_ENDORSER) {
                    withheld.push(envelope.clone());
                    return false;
                }
            }
            Ok(Message::Request(Request::Completion(_))) => self.completion_request_count += 1,
            Ok(Message::Agreement(message))
                if let AgreementMessage::Outcome { outcome: Outcome::Quorum(quorum), .. } = &*message
                    && matches!(quorum.statement, Statement::Endorsement { position: ACTIVATION, .. }) =>
            {
                *self.quorum_counts.entry(envelope.sender).or_default() += 1
            }
            _ => {}
        }
        true
    }
}

#[test]
fn late_endorser_causes_no_download_and_few_broadcasts_of_the_quorum() {
    let config = Config { min_divided_committee_size: 4, ..Config::default() };
    let mut simulation = start_chain(Parameters {
        epoch_length: 80,
        round_interval_ms: 2000,
        phase_window_ms: 1500,
        churn_probability: 0.0,
        regional_loss_probability: Some(0.0),
        config,
        ..Parameters::new_with_hardware(0, COMMITTEE_SIZE)
    });
    for index in 0..COMMITTEE_SIZE {
        simulation.submit_roster(index, 1, simulation.genesis.committee.clone()).unwrap();
    }
    (QUORUM..COMMITTEE_SIZE).for_each(|index| simulation.pause_node(index));
    let traffic = Rc::new(RefCell::new(Traffic { withheld: Some(Vec::new()), ..Traffic::default() }));
    let recorded = traffic.clone();
    simulation.set_message_filter(move |envelope| recorded.borrow_mut().record_envelope(envelope));
    wait_until(&mut simulation, |_| traffic.borrow().endorsers.len() == QUORUM);
    let request_count = traffic.borrow().completion_request_count;
    simulation.advance_time(ENDORSEMENT_DELAY);
    let withheld = traffic.borrow_mut().withheld.take().unwrap();
    let proposers = BTreeSet::from_iter(withheld.iter().map(|envelope| envelope.recipient));
    withheld.into_iter().for_each(|envelope| simulation.inject_message(envelope));
    wait_until(&mut simulation, |simulation| simulation.get_committee(1).is_some());
    assert_eq!(simulation.get_counter("handoffs"), 1);
    simulation.advance_time(Duration::from_secs(3));

    let traffic = traffic.borrow();
    let broadcast_count = traffic.quorum_counts.values().filter(|count| **count >= QUORUM).count();
    assert_eq!(proposers.len(), QUORUM - 1);
    assert_eq!(traffic.completion_request_count, request_count);
    // The collectors of the entry repeat it.
    assert!(broadcast_count <= QUORUM / 2, "{broadcast_count} members have broadcast the quorum");
}
