//! A decision of the control log that only one correct member holds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::Message;
use pelagic_protocol::{Input, State};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{
    DISHONEST, TIMEOUT, create_parameters, get_first_position, has_commit, mark_dishonest, stop_chain_at,
    wait_for_progress,
};

const EPOCH_LENGTH: u64 = 24;
const HOLDER: usize = 3;

fn has_stored_decision(simulation: &Simulation, index: usize, position: LogPosition) -> bool {
    let file = LogFile::read_from(simulation.nodes[index].get_store(), position.log).unwrap();
    file.is_some_and(|file| file.decisions.len() > position.index as usize)
}

/// Only [`HOLDER`] receives the commits of `position`. The other members then stop, and the dishonest one for good.
fn decide_on_holder(position: LogPosition) -> Simulation {
    let mut simulation = Simulation::new(create_parameters(EPOCH_LENGTH));
    simulation.set_message_filter(move |envelope| {
        envelope.recipient == HOLDER || !has_commit(&Message::decode(&envelope.payload).unwrap(), position)
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| has_stored_decision(simulation, HOLDER, position)));
    mark_dishonest(&mut simulation);
    for index in 0..HOLDER {
        simulation.crash_node(index);
        assert!(!has_stored_decision(&simulation, index, position));
    }
    simulation.advance_time(Duration::from_secs(10));
    simulation.set_message_filter(|_| true);
    simulation
}

/// The other correct members start again. Their recovery needs the decision, and [`HOLDER`] keeps running.
fn recover_from_holder(corrupts_log: bool) {
    for log in [ControlLogId::GENESIS, ControlLogId::from_epoch(0)] {
        for position in [0, 1].map(|index| LogPosition { log, index }) {
            let mut simulation = decide_on_holder(position);
            if corrupts_log {
                simulation.corrupt_blob(HOLDER, &format!("log-{log}"));
            }
            (1..HOLDER).for_each(|index| simulation.start_node(index));
            assert!(
                simulation
                    .run_until(TIMEOUT, |simulation| simulation.get_final_height() > Some(EPOCH_LENGTH)),
                "P7: q correct members stalled for {TIMEOUT:?} at position {position}"
            );
        }
    }
}

#[test]
fn running_member_serves_its_last_decision_despite_a_corrupt_log() {
    recover_from_holder(true);
}

#[test]
fn control_running_member_serves_its_last_decision() {
    recover_from_holder(false);
}

/// [`HOLDER`] answers a recovery poll between the write of its log file and that of its checkpoint, and loses power.
/// Returns whether the correct members then finalize a height without the dishonest one.
fn recover_after_power_loss(seed: u64, corrupts_log: bool) -> bool {
    const RECOVERING: usize = 1;
    let position = get_first_position(0);
    let mut simulation = Simulation::new(Parameters { seed, ..create_parameters(EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    mark_dishonest(&mut simulation);
    simulation.crash_node(RECOVERING);
    let (delayed_polls, has_answered) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let (recorded_polls, recorded_answer) = (delayed_polls.clone(), has_answered.clone());
    simulation.set_message_filter(move |envelope| {
        match (envelope.sender, envelope.recipient, Message::decode(&envelope.payload).unwrap()) {
            (DISHONEST, RECOVERING, _) => false,
            (RECOVERING, HOLDER, Message::Poll { .. }) => {
                recorded_polls.borrow_mut().push((envelope.lane, envelope.payload.clone()));
                false
            }
            (HOLDER, RECOVERING, Message::Status(status)) => {
                recorded_answer.set(status.log_position > position);
                true
            }
            (_, recipient, message) => recipient == HOLDER || !has_commit(&message, position),
        }
    });
    simulation.start_node(RECOVERING);
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| has_stored_decision(simulation, HOLDER, position)));
    let peer = simulation.nodes[RECOVERING].identity.transport_key;
    for (lane, payload) in delayed_polls.take() {
        simulation.deliver_input(HOLDER, Input::Message { peer, lane, payload: payload.to_vec() });
    }
    assert!(simulation.run_until(TIMEOUT, |_| has_answered.get()));
    [HOLDER, DISHONEST].into_iter().for_each(|index| simulation.crash_node(index));
    if corrupts_log {
        simulation.corrupt_blob(HOLDER, &format!("log-{}", position.log));
    }
    simulation.advance_time(Duration::from_secs(10));
    assert_eq!(simulation.nodes[RECOVERING].get_status().unwrap().state, State::Recovering);
    simulation.start_node(HOLDER);
    wait_for_progress(&mut simulation)
}

/// The seed determines whether the pending write of the checkpoint completes.
fn list_stalled_seeds(corrupts_log: bool) -> Vec<u64> {
    (1..=8).filter(|&seed| !recover_after_power_loss(seed, corrupts_log)).collect()
}

#[test]
fn recovery_ends_after_the_only_holder_has_lost_a_reported_decision() {
    assert_eq!(list_stalled_seeds(true), [0; 0], "P7: q correct members stalled for {TIMEOUT:?}");
}

#[test]
fn control_recovery_ends_after_a_power_loss_of_the_only_holder() {
    assert_eq!(list_stalled_seeds(false), [0; 0]);
}
