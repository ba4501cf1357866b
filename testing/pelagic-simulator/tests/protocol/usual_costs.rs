//! What a committee sends while no collector fails.

use std::time::Duration;

use pelagic_protocol::types::identifiers::Position;
use pelagic_protocol::types::message::{Message, Wait};
use pelagic_simulator::overload::{Resource, start_chain};
use pelagic_simulator::{Parameters, Step};

use crate::support::{record_traffic, wait_until};

const COMMITTEE_SIZE: usize = 16;

fn build_parameters() -> Parameters {
    Parameters {
        max_latency: Duration::from_millis(1),
        corrupts_shadows: false,
        ..Parameters::new_with_hardware(0, COMMITTEE_SIZE)
    }
}

/// Each of its two steps takes a signature for the witness and each standing collector, and one outcome. A wide one takes 36.
#[test]
fn log_entry_has_one_source_per_member() {
    let mut simulation =
        start_chain(Parameters { epoch_length: 96, phase_window_ms: 1500, ..build_parameters() });
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_until(&mut simulation, |simulation| simulation.get_committee(1).is_some());
    simulation.advance_time(Duration::from_secs(2));
    let is_of_entry = |message: &Message| matches!(message, Message::Agreement(message) if matches!(message.get_position(), Position::Entry(_)));
    let message_count = traffic.take().iter().filter(|(_, message)| is_of_entry(message)).count();
    let entry_count = 2;
    assert!(message_count <= entry_count * 8 * COMMITTEE_SIZE, "{message_count} messages");
}

/// A step takes over `max_round_trip / 4` here, and no signature is lost.
#[test]
fn collector_on_a_busy_processor_rarely_asks_for_signatures() {
    let mut simulation = start_chain(Parameters { committee_size: 7, ..build_parameters() });
    (5..7).for_each(|index| simulation.crash_node(index));
    simulation.execute_steps(&[Step::AwaitHeights(6), Step::LimitCapacity(Resource::Processor, 0.75)]);
    simulation.advance_time(Duration::from_secs(10));
    let (traffic, height_count) = (record_traffic(&mut simulation, |_| true), 100);
    simulation.execute_steps(&[Step::AwaitHeights(height_count)]);
    let is_request = |message: &Message| matches!(message, Message::Wait(Wait { is_request: true, .. }));
    let request_count = traffic.take().iter().filter(|(_, message)| is_request(message)).count();
    assert!(request_count as u64 <= height_count, "{request_count} requests in {height_count} heights");
}
