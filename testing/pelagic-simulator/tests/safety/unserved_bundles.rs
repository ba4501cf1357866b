//! Of seven members, two dishonest ones make the endorsers drop their bundles, and then claim no share (R5, P7).

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::Hash;
use pelagic_protocol::types::endorsement_file::ENDORSEMENT_PREFIX;
use pelagic_protocol::types::message::{CeremonyMessage, Message, Request};
use pelagic_protocol::types::object::{BUNDLE_PREFIX, ObjectId};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

use crate::support::{TIMEOUT, create_parameters, stop_chain_at, wait_for_progress};

const DISHONEST: [usize; 2] = [0, 1];
const ENDORSERS: [usize; 3] = [2, 3, 4];
const NON_ENDORSER: usize = 5;
const ABSENT: usize = 6;

/// Returns whether `message` arrives. [`ABSENT`] is isolated, and [`DISHONEST`] serve no bundle.
fn is_delivered(&Envelope { sender, recipient, .. }: &Envelope, message: &Message) -> bool {
    match message {
        _ if sender == ABSENT || recipient == ABSENT => false,
        // Each of `DISHONEST` withholds one acknowledgement, and so has a bundle.
        Message::Ceremony(CeremonyMessage::Contribution(contribution)) => {
            contribution.acknowledgement.is_none() || ![(0, 2), (1, 3)].contains(&(sender, recipient))
        }
        Message::Request(Request::Completion(_)) => sender != NON_ENDORSER,
        Message::Request(Request::Object(ObjectId::Bundle { .. })) => !DISHONEST.contains(&recipient),
        _ => true,
    }
}

/// Corrupts one blob whose name has `prefix` on each of [`ENDORSERS`], with a restart and two minutes after each.
fn corrupt_in_turn(simulation: &mut Simulation, prefix: &str, denies_shares: bool) {
    let replaced = Rc::<RefCell<Vec<Envelope>>>::default();
    let recorded = replaced.clone();
    simulation.set_message_filter(move |envelope| {
        let mut message = Message::decode(&envelope.payload).unwrap();
        let is_delivered = is_delivered(envelope, &message);
        let inventory = match &mut message {
            _ if !is_delivered || !denies_shares || !DISHONEST.contains(&envelope.sender) => {
                return is_delivered;
            }
            Message::Status(status) => &mut status.inventory,
            Message::Inventory(inventory) => inventory,
            _ => return true,
        };
        inventory.sharings = vec![Hash::ZERO];
        recorded.borrow_mut().push(Envelope { payload: message.encode().into(), ..*envelope });
        false
    });
    for index in ENDORSERS {
        simulation.crash_node(index);
        let names = simulation.nodes[index].get_store().list_blobs(prefix).unwrap();
        simulation.corrupt_blob(index, &names[0]);
        simulation.start_node(index);
        for _ in 0..600 {
            simulation.advance_time(Duration::from_millis(200));
            replaced.take().into_iter().for_each(|envelope| simulation.inject_message(envelope));
        }
    }
}

fn restore_bundle_twice(denies_shares: bool) {
    let mut simulation = Simulation::new(Parameters { committee_size: 7, ..create_parameters(100) });
    simulation
        .set_message_filter(|envelope| is_delivered(envelope, &Message::decode(&envelope.payload).unwrap()));
    stop_chain_at(&mut simulation, 2);
    for index in DISHONEST {
        simulation.nodes[index].role = Role::Dishonest(Behavior::Silent);
    }
    corrupt_in_turn(&mut simulation, ENDORSEMENT_PREFIX, false);
    for index in ENDORSERS {
        let names = simulation.nodes[index].get_store().list_blobs(BUNDLE_PREFIX).unwrap();
        assert_eq!(names.len(), 2, "node {index} restores only the bundle of ABSENT, as two blobs");
    }
    corrupt_in_turn(&mut simulation, BUNDLE_PREFIX, denies_shares);
    DISHONEST.into_iter().for_each(|index| simulation.crash_node(index));
    assert!(wait_for_progress(&mut simulation), "P7: q correct members finalized nothing in {TIMEOUT:?}");
}

#[test]
fn bundles_that_nobody_serves_block_no_other_download() {
    restore_bundle_twice(true);
}

#[test]
fn control_bundle_is_restored_twice_if_the_other_receivers_claim_shares() {
    restore_bundle_twice(false);
}
