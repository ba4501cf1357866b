//! An archive that is downloaded after a restart has the complaints that the member had verified.

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::{Bytes, verify_transcript};
use pelagic_simulator::{Parameters, Placement, Plan, Role, Simulation};

use crate::support::TIMEOUT;

/// Returns the number of disqualifications in a member's original archive of the genesis, and in the one that it downloads.
fn count_disqualifications(is_accused_dealing_served: bool, do_peers_restart: bool) -> [usize; 2] {
    let plan = Some(Plan::new(Placement::Random, Behavior::BadSubShares { percent: 100 }, 1));
    let mut simulation = Simulation::new(Parameters {
        committee_size: 7,
        epoch_length: 600,
        plan,
        ..Parameters::new_fault_free(1)
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(2)));
    let member = simulation.nodes.iter().position(|node| matches!(node.role, Role::Correct)).unwrap();
    let root = Bytes(simulation.nodes[member].read_certificate(1).unwrap().body.transcript_root);
    let count_verified = |simulation: &Simulation| {
        let store = simulation.nodes[member].get_store();
        verify_transcript(store, simulation.genesis.hash, root).unwrap().0.disqualifications.len()
    };
    let original_count = count_verified(&simulation);
    simulation.crash_node(member);
    let store = simulation.nodes[member].get_store();
    store.delete_blob(&store.list_blobs("transcript-").unwrap()[0]).unwrap();
    let sharing = Sharing::read_from(store, root, Origin::OwnStore).unwrap();
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload) {
        Ok(Message::Request(Request::Dealing(hash))) => {
            let mut dealings = sharing.get_transcript().unwrap().dealings.iter();
            is_accused_dealing_served || dealings.any(|named| named.dealing_hash == hash)
        }
        _ => true,
    });
    for peer in (0..7).filter(|peer| do_peers_restart && *peer != member) {
        simulation.crash_node(peer);
        simulation.start_node(peer);
    }
    simulation.nodes[member].retain_transcripts = true;
    simulation.start_node(member);
    simulation.advance_time(Duration::from_secs(15));
    [original_count, count_verified(&simulation)]
}

#[test]
fn downloaded_archive_has_the_accused_dealing() {
    assert_eq!(count_disqualifications(true, false), [1, 1]);
}

#[test]
fn archive_is_stored_although_no_peer_serves_the_accused_dealing() {
    assert_eq!(count_disqualifications(false, false), [1, 0]);
}

/// Expected to fail: a peer serves dealings only from the memory of the process that took part.
#[test]
#[should_panic(expected = "NotRetained")]
fn archive_is_downloaded_from_peers_that_have_restarted() {
    assert_eq!(count_disqualifications(true, true), [1, 1]);
}
