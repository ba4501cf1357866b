//! A decision of the control log that only one correct member holds.

use std::time::Duration;

use pelagic_protocol::types::identifiers::{ControlLogId, LogPosition};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::Message;
use pelagic_simulator::Simulation;

use crate::support::{TIMEOUT, create_parameters, has_commit, mark_dishonest};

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
