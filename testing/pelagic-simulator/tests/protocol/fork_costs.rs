//! A fork adds two steps to a height, and each costs what any other does (C1, V3).

use std::time::Duration;

use pelagic_protocol::types::identifiers::View;
use pelagic_protocol::types::message::{AgreementMessage, Message, Subject};
use pelagic_protocol::types::statement::Statement;
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{get_agreement, wait_for_height};

const HEIGHT_COUNT: u64 = 10;

/// Returns 21 of 31 members in three regions, whose collectors have settled.
fn start_exact_quorum() -> Simulation {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 31,
        epoch_length: 1000,
        is_synchronous: true,
        max_block_jitter: Duration::from_millis(1),
        regional_loss_probability: Some(0.0),
        ..Parameters::new_fault_free(0)
    });
    wait_for_height(&mut simulation, 1);
    (21..31).for_each(|index| simulation.crash_node(index));
    wait_for_height(&mut simulation, 30);
    simulation
}

/// Returns the messages of `HEIGHT_COUNT` further heights.
fn count_messages(simulation: &mut Simulation) -> u64 {
    let count = simulation.get_counter("certification_messages");
    wait_for_height(simulation, simulation.get_final_height().unwrap() + HEIGHT_COUNT);
    simulation.get_counter("certification_messages") - count
}

#[track_caller]
fn assert_cheap_forks(simulation: &mut Simulation, unforked_count: u64) {
    simulation.parameters.fork_probability = 1.0;
    count_messages(simulation);
    let view_change_count = simulation.get_counter("view_changes");
    let forked_count = count_messages(simulation);
    println!("forked_count is {forked_count}, and unforked_count {unforked_count}");
    assert!(simulation.get_counter("view_changes") - view_change_count >= 21, "no height changed its view");
    assert!(forked_count < unforked_count * 5 / 2);
}

#[test]
fn fork_costs_the_messages_of_two_more_steps() {
    let mut simulation = start_exact_quorum();
    let unforked_count = count_messages(&mut simulation);
    assert_cheap_forks(&mut simulation, unforked_count);
}

#[test]
fn fork_after_a_failed_view_costs_no_election() {
    let mut simulation = start_exact_quorum();
    let unforked_count = count_messages(&mut simulation);
    let failed_height = simulation.get_final_height().unwrap() + 3;
    simulation.set_message_filter(|envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        !matches!(
            get_agreement(&message),
            Some(AgreementMessage::Signature { subject: Subject::Statement(Statement::Vote(vote)), .. })
                if vote.view < View(2)
        )
    });
    wait_for_height(&mut simulation, failed_height);
    simulation.set_message_filter(|_| true);
    wait_for_height(&mut simulation, failed_height + 30);
    assert_cheap_forks(&mut simulation, unforked_count);
}
