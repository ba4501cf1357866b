//! An attacker that pauses the winner of each election between its prepare and its proposal (V4).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::Hash;
use pelagic_protocol::types::identifiers::View;
use pelagic_protocol::types::message::{AgreementMessage, Message, Subject};
use pelagic_protocol::types::statement::Statement;
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{LATENCY_LIMIT, Parameters};

use crate::support::{create_block, submit_to_all};

/// The first view with an election.
const ELECTION_VIEW: View = View(2);

struct Election {
    /// The prepare with the lowest priority, and its sender.
    winner: (u64, usize),
    /// When the first prepare was noticed.
    started_at: Option<Duration>,
}

/// Returns the time from the first prepare until the height is final.
fn measure_election(seed: u64) -> Duration {
    let mut simulation = start_chain(Parameters {
        max_backlog: 0,
        regional_loss_probability: Some(0.0),
        ..Parameters::new_with_hardware(seed, 22)
    });
    let elections = Rc::new(RefCell::new(BTreeMap::<View, Election>::new()));
    let observed = elections.clone();
    simulation.set_message_filter(move |envelope| {
        let Ok(Message::Agreement(message)) = Message::decode(&envelope.payload) else { return true };
        match *message {
            AgreementMessage::Signature { subject: Subject::Statement(Statement::Vote(vote)), .. } => {
                vote.view >= ELECTION_VIEW
            }
            AgreementMessage::Proposal { view, ticket, .. } => {
                let (mut elections, winner) =
                    (observed.borrow_mut(), (ticket.compute_priority(), envelope.sender));
                let election = elections.entry(view).or_insert(Election { winner, started_at: None });
                election.winner = election.winner.min(winner);
                true
            }
            _ => true,
        }
    });
    submit_to_all(&mut simulation, create_block(1, 1, 1, Hash::ZERO));
    let (mut paused_count, pause_delay) = (0, simulation.parameters.config.proposal_delay * 9 / 10);
    while simulation.get_final_height().is_none() {
        assert!(simulation.now < Duration::from_secs(120), "seed {seed}: nothing is final");
        simulation.advance_time(Duration::from_millis(2));
        let election = elections
            .borrow_mut()
            .get_mut(&(ELECTION_VIEW + paused_count))
            .map(|election| (election.winner.1, *election.started_at.get_or_insert(simulation.now)));
        if let Some((index, started_at)) = election
            && simulation.now >= started_at + pause_delay
            && (paused_count as usize) < simulation.get_fault_bound()
        {
            simulation.pause_node(index);
            paused_count += 1;
        }
    }
    assert!(paused_count > 0, "seed {seed}: no proposer was paused");
    simulation.now - elections.borrow()[&ELECTION_VIEW].started_at.unwrap()
}

#[test]
fn pausing_each_announced_proposer_keeps_an_election_within_the_latency_limit() {
    let durations = Vec::from_iter((0..4).map(measure_election));
    println!("{durations:?}");
    assert!(durations.iter().all(|duration| *duration <= LATENCY_LIMIT));
}
