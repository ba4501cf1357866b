//! Coalitions that multiply the cost of ceremonies for every correct member.

use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::Config;
use pelagic_protocol::types::endorsement_file::ENDORSEMENT_PREFIX;
use pelagic_protocol::types::entry::CompleteDealing;
use pelagic_simulator::{Parameters, Placement, Plan, Simulation};

use crate::coalition::{ACTIVATE_POSITION, Coalition, TIMEOUT};

/// What one dealer adds to a receiver's bundle, or to the common blob, in bytes.
const BUNDLE_PART_SIZE: usize = 770;

/// Has the first `fault_bound` members ask for a refresh, and waits for the correct dealings.
fn start_refresh(committee_size: usize, fault_bound: usize) -> Coalition {
    let simulation = Simulation::new(Parameters {
        committee_size,
        epoch_length: 16,
        round_interval_ms: 20_000,
        phase_window_ms: 10_000,
        ..Parameters::new_fault_free(1)
    });
    let mut coalition = Coalition::new(simulation, (0..fault_bound).collect());
    coalition.wait_for_height(1);
    (0..fault_bound).for_each(|index| drop(coalition.register_key(index, true)));
    coalition.wait_for_dealings();
    coalition
}

/// The coalition lets `f + 1` correct dealers complete, and keeps its own completions unannounced. For a phase window,
/// only it can name `q` complete dealings. Its `f` valid drafts differ in one completion each.
#[test]
fn valid_drafts_of_dishonest_proposers_do_not_multiply_the_stored_bundles() {
    let (committee_size, fault_bound) = (31, 10);
    let mut coalition = start_refresh(committee_size, fault_bound);
    let dealers: Vec<_> = (0..fault_bound).map(|index| coalition.publish_dealing(index, false)).collect();
    coalition.acknowledge_dealings(&coalition.correct.clone()[..=fault_bound]);
    coalition.wait_until(|coalition| coalition.completion_hashes.len() > fault_bound);
    let mut dealings: Vec<_> =
        dealers.iter().map(|dealer| coalition.serve_completion(dealer, fault_bound)).collect();
    dealings.extend(coalition.completion_hashes.iter().map(|(dealer, completion_hash)| CompleteDealing {
        dealer: *dealer as u16,
        dealing_hash: coalition.dealing_hashes[dealer],
        completion_hash: *completion_hash,
    }));
    for proposer in 0..fault_bound {
        dealings[0] = coalition.serve_completion(&dealers[0], fault_bound);
        coalition.announce_draft(proposer, ACTIVATE_POSITION, dealings.clone());
    }
    coalition.wait_until(|coalition| {
        !coalition.simulation.nodes[committee_size - 1]
            .get_store()
            .list_blobs(ENDORSEMENT_PREFIX)
            .unwrap()
            .is_empty()
    });
    coalition.advance_time(Duration::from_secs(5));

    let store = coalition.simulation.nodes[committee_size - 1].get_store();
    let names = store.list_blobs(ENDORSEMENT_PREFIX).unwrap();
    let stored_size: usize = names.iter().map(|name| store.read_blob(name).unwrap().unwrap().len()).sum();
    let sharing_size = (committee_size - fault_bound) * (fault_bound + 1) * BUNDLE_PART_SIZE;
    assert!(
        (1..=2 * sharing_size).contains(&stored_size),
        "an endorser stores {stored_size} bytes in {} endorsement files; a sharing with f absent receivers has {sharing_size}",
        names.len()
    );
}

/// Each dishonest draft names `q` new completions, all of dealer 0, under the indices of `q` different dealers.
#[test]
fn endorser_downloads_a_linear_number_of_completions() {
    let (committee_size, fault_bound) = (31, 10);
    let mut coalition = start_refresh(committee_size, fault_bound);
    let dealer = coalition.publish_dealing(0, false);
    for proposer in 0..fault_bound {
        let indices = 0..coalition.correct.len() as u16;
        let names =
            indices.map(|index| CompleteDealing { dealer: index, ..coalition.serve_completion(&dealer, 0) });
        let names = names.collect();
        coalition.announce_draft(proposer, ACTIVATE_POSITION, names);
    }
    coalition.advance_time(Duration::from_secs(5));
    let download_count = coalition.served_completion_count / coalition.correct.len();
    assert!(
        download_count <= 2 * committee_size,
        "each of the correct members downloaded {download_count} completions of one dealer; committee_size is {committee_size}"
    );
}

/// Refreshes are allowed for 165 phase windows, and `refresh_grace_period` is half of one, as in an epoch of 6 hours.
#[test]
fn one_member_causes_few_refreshes_per_epoch() {
    let mut simulation = Simulation::new(Parameters {
        epoch_length: 330,
        round_interval_ms: 2000,
        phase_window_ms: 2000,
        config: Config { refresh_grace_period: Duration::from_secs(1), ..Config::default() },
        plan: Some(Plan::new(Placement::Random, Behavior::RefreshRequests, 1)),
        ..Parameters::new_fault_free(1)
    });
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_committee(1).is_some()));
    let refresh_count = simulation.get_counter("refreshes");
    assert!(refresh_count <= 3, "one member caused {refresh_count} refreshes in epoch 0");
}
