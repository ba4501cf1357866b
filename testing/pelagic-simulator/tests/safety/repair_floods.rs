//! A member that repeats a valid query for its own share gets few answers (K13).

use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Repair, RepairQuery};
use pelagic_protocol::types::message::{CeremonyMessage, Message};
use pelagic_simulator::{Parameters, Simulation};

use crate::support::{DISHONEST, TIMEOUT, filter_messages, mark_dishonest, send_dishonest_message};

#[test]
fn helper_answers_a_member_once_per_second_after_a_burst() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 600, ..Parameters::new_fault_free(1) });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_committee(1).is_some()));
    mark_dishonest(&mut simulation);
    let root = simulation.nodes[0].read_certificate(1).unwrap().body.transcript_root;
    let members = simulation.list_members(simulation.get_committee(0).unwrap());
    let own_index = members.iter().position(|index| *index == DISHONEST).unwrap() as u16;
    let helpers = Vec::from_iter((0..4).filter(|index| *index != own_index));
    let key = &simulation.nodes[DISHONEST].keys.authentication_key;
    let repair = Repair::new(root, own_index, helpers, key, &mut RandomGenerator::from_seed([1; 32]));

    let inbox = filter_messages(&mut simulation, |_| true);
    let count_answers = || {
        let is_answer =
            |message: &Message| matches!(message, Message::Ceremony(CeremonyMessage::RepairAnswer { .. }));
        inbox.take().iter().filter(|(_, message)| is_answer(message)).count()
    };
    for _ in 0..1000 {
        let (request, query) = (Box::new(repair.get_request().clone()), RepairQuery::Commitments);
        let message = CeremonyMessage::RepairQuery { request, query };
        send_dishonest_message(&mut simulation, (DISHONEST + 1) % 4, message);
        simulation.advance_time(Duration::from_millis(10));
    }
    let answer_count = count_answers();
    assert!((10..=20).contains(&answer_count), "answer_count is {answer_count} in 10 s");
    simulation.advance_time(Duration::from_secs(2));
    assert!(count_answers() > 0, "the last query was dropped, and not delayed");
}
