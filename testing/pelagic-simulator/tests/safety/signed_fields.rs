//! Rosters that have one `committee_root`, and differ in the signed fields of their identities.

use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::{Committee, PublicIdentity, RosterError, Validity};
use pelagic_simulator::Simulation;

use crate::support::{create_simulation, is_activate_candidate, renew_identity, start_joiner, stop_chain_at};

/// The handoff of epoch 0 is due at this height.
const LEAD_HEIGHT: u64 = 14;

/// Returns the rosters with a joiner's first identity, its second one, and an unsigned one.
fn create_rosters() -> (Simulation, [Arc<Committee>; 3]) {
    let mut simulation = create_simulation(24);
    let joiner = start_joiner(&mut simulation);
    let first = simulation.nodes[joiner].identity.clone();
    renew_identity(&mut simulation, joiner, Validity::new(2, 0));
    let unsigned = PublicIdentity { initial_key: None, validity: None, ..first.clone() };
    let rosters = [first, simulation.nodes[joiner].identity.clone(), unsigned].map(|identity| {
        let members = (0..3).map(|index| simulation.nodes[index].identity.clone());
        Arc::new(Committee::new(members.chain([identity]).collect()).unwrap())
    });
    (simulation, rosters)
}

#[test]
fn members_report_rosters_that_differ_only_in_signed_fields() {
    let (mut simulation, rosters) = create_rosters();
    (0..4).for_each(|index| simulation.submit_roster(index, 1, rosters[index / 2].clone()).unwrap());
    stop_chain_at(&mut simulation, LEAD_HEIGHT);
    for index in 0..4 {
        let mismatch = simulation.nodes[index].get_status().unwrap().diagnostics.roster_mismatch;
        assert_eq!(mismatch.map(|mismatch| mismatch.other_root), Some(rosters[0].get_root()));
    }
}

#[test]
fn opened_or_sealed_handoff_accepts_only_its_own_joiner_identity() {
    let (mut simulation, rosters) = create_rosters();
    (0..4).for_each(|index| simulation.submit_roster(index, 1, rosters[0].clone()).unwrap());
    simulation.set_message_filter(|envelope| !is_activate_candidate(envelope));
    stop_chain_at(&mut simulation, LEAD_HEIGHT);
    for sealed_epoch in [0, 1] {
        assert_eq!(simulation.nodes[0].get_status().unwrap().sealed_epoch, Some(sealed_epoch));
        let [first, second, unsigned] = rosters.clone().map(|roster| simulation.submit_roster(0, 1, roster));
        assert_eq!(
            (first, second, unsigned.is_ok()),
            (Ok(()), Err(RosterError::AlreadyFixed { epoch: 1 }), false)
        );
        simulation.set_message_filter(|_| true);
        simulation.advance_time(Duration::from_secs(30));
    }
}
