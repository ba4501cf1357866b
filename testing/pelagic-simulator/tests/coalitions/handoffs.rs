//! Coalitions that try to force a CarryOver while every correct member is reachable (P8).

use std::time::Duration;

use pelagic_dishonest::create_ticket;
use pelagic_protocol::types::entry::CompleteDealing;
use pelagic_protocol::types::identifiers::LogPosition;
use pelagic_protocol::types::message::Contribution;
use pelagic_protocol::{Bytes, Config};
use pelagic_simulator::{Parameters, Placement, Simulation};

use crate::coalition::{ACTIVATE_POSITION, Coalition, OPEN_POSITION};

/// For how many drafts at a time version 0.2 downloaded.
const DOWNLOAD_SLOT_COUNT: usize = 4;
const COMMITTEE_SIZE: usize = 49;
const FAULT_BOUND: usize = 16;

#[track_caller]
fn assert_handoff(coalition: &mut Coalition) {
    coalition.wait_until(|coalition| coalition.simulation.get_committee(1).is_some());
    let counts = ["handoffs", "carry_overs"].map(|name| coalition.simulation.get_counter(name));
    let ceremony = coalition.get_status().ceremony.map(|report| (report.kind, report.phase));
    let now = coalition.simulation.now;
    assert_eq!(counts, [1, 0], "P8: [handoffs, carry_overs] at {now:?}; the last ceremony is {ceremony:?}");
}

/// One member runs a refresh whose dealings become complete before the handoff is due. No correct member is in tier 0,
/// so their turns to propose start afterward. If it `sends_complaint`, it proves in between that its own dealing has
/// an invalid sub-share for itself.
fn run_refresh_into_handoff(committee_size: usize, sends_complaint: bool) {
    let mut simulations = (0..).map(|seed| {
        let parameters = Parameters::new_fault_free(seed);
        Simulation::new(Parameters { committee_size, epoch_length: 256, phase_window_ms: 4000, ..parameters })
    });
    let has_late_proposers = |Simulation { nodes, genesis, .. }: &Simulation| {
        nodes[1..].iter().all(|node| {
            let ticket = create_ticket(&node.keys, &genesis.hash, &genesis.committee, ACTIVATE_POSITION);
            ticket.compute_rank(committee_size as u16) >= 4
        })
    };
    let mut coalition = Coalition::new(simulations.find(has_late_proposers).unwrap(), vec![0]);
    coalition.submit_roster();
    coalition.wait_for_height(116);
    let key = coalition.register_key(0, true);
    coalition.wait_for_dealings();
    let dealer = coalition.publish_dealing(0, true);

    coalition.acknowledge_dealings(&coalition.correct.clone());
    let named = coalition.serve_completion(&dealer, 0);
    coalition
        .correct
        .clone()
        .into_iter()
        .for_each(|recipient| coalition.announce_completion(named, recipient));

    coalition.wait_for_height(128);
    coalition.advance_time(Duration::from_millis(50));
    assert_eq!(
        (coalition.completion_hashes.len(), coalition.simulation.get_counter("refreshes")),
        (coalition.correct.len(), 0),
        "the refresh must have every completion and no Activate when the handoff is due"
    );
    if sends_complaint {
        let complaint =
            dealer.parameters.ceremony.create_complaint(0, &key, &dealer.dealing, &mut coalition.rng);
        let complaints = vec![complaint];
        coalition
            .broadcast_message(0, Contribution { ceremony: OPEN_POSITION, complaints, ..Default::default() });
    }
    assert_handoff(&mut coalition);
}

#[test]
fn complaint_in_a_superseded_refresh_does_not_prevent_a_handoff() {
    run_refresh_into_handoff(13, true);
}

#[test]
fn control_superseded_refresh_without_a_complaint_ends_in_a_handoff() {
    run_refresh_into_handoff(13, false);
}

/// `dealer_count` dishonest dealers give each correct member another valid completion, so that every correct draft
/// needs a download. Groups of four dishonest proposers announce a draft whose items nobody serves. If it
/// `rotates_drafts`, each group withdraws before the fetch timeout, and returns once the downloader has evicted the request.
fn run_handoff_with_unserved_drafts(mut coalition: Coalition, dealer_count: usize, rotates_drafts: bool) {
    let Parameters { epoch_length, config, .. } = coalition.simulation.parameters.clone();
    let (dishonest, correct) = (coalition.dishonest.clone(), coalition.correct.clone());
    coalition.submit_roster();
    coalition.wait_for_height(epoch_length / 2 - 4);
    dishonest.iter().for_each(|index| drop(coalition.register_key(*index, false)));
    coalition.wait_for_dealings();
    let dealers: Vec<_> =
        dishonest[..dealer_count].iter().map(|index| coalition.publish_dealing(*index, false)).collect();
    for dealer in &dealers {
        for &recipient in &correct {
            let named = coalition.serve_completion(dealer, 0);
            coalition.announce_completion(named, recipient);
        }
    }
    coalition.acknowledge_dealings(&correct);

    let (hash, overlap) = (Bytes([9; 32]), Duration::from_millis(100));
    let create_name = |dealer| CompleteDealing { dealer, dealing_hash: hash, completion_hash: hash };
    let unserved: Vec<_> = (0..correct.len() as u16).map(create_name).collect();
    let (mut groups, mut previous_group) = (dishonest.chunks_exact(DOWNLOAD_SLOT_COUNT).cycle(), &[][..]);
    while coalition.simulation.get_committee(1).is_none() {
        let group = groups.next().unwrap();
        group.iter().for_each(|index| coalition.announce_draft(*index, ACTIVATE_POSITION, unserved.clone()));
        coalition.advance_time(overlap);
        for index in std::mem::replace(&mut previous_group, group).iter().filter(|_| rotates_drafts) {
            coalition.announce_draft(*index, LogPosition { index: 9, ..OPEN_POSITION }, unserved.clone());
        }
        coalition.advance_time(config.fetch_timeout - overlap * 3);
    }
    assert_handoff(&mut coalition);
}

/// The lead is 160 s, and the phase window has its default of 1/32 of the epoch.
fn create_simulation(committee_size: usize, config: Config) -> Simulation {
    Simulation::new(Parameters {
        committee_size,
        epoch_length: 32,
        round_interval_ms: 10_000,
        phase_window_ms: 10_000,
        config,
        ..Parameters::new_fault_free(1)
    })
}

/// Returns a committee with at least the timeout that a completion has at 400 members.
fn create_scaled_coalition() -> Coalition {
    let config = Config { fetch_timeout: Duration::from_millis(4400), ..Config::default() };
    Coalition::new(create_simulation(COMMITTEE_SIZE, config), (0..FAULT_BOUND).collect())
}

fn rotate_best_ranked_drafts(committee_size: usize) {
    let mut simulation = create_simulation(committee_size, Config::default());
    let mut dishonest = simulation.rank_placement(Placement::Proposers(ACTIVATE_POSITION.index));
    dishonest.truncate(simulation.get_fault_bound());
    run_handoff_with_unserved_drafts(Coalition::new(simulation, dishonest), 1, true);
}

#[test]
fn rotating_drafts_of_the_best_ranked_members_do_not_prevent_a_handoff() {
    rotate_best_ranked_drafts(COMMITTEE_SIZE);
}

#[test]
#[ignore = "121 members take about five minutes"]
fn rotating_drafts_of_the_best_ranked_40_of_121_members_do_not_prevent_a_handoff() {
    rotate_best_ranked_drafts(121);
}

#[test]
fn rotating_drafts_of_members_with_any_ranks_do_not_prevent_a_handoff() {
    run_handoff_with_unserved_drafts(create_scaled_coalition(), FAULT_BOUND, true);
}

#[test]
fn control_unserved_drafts_without_rotation_end_in_a_handoff() {
    run_handoff_with_unserved_drafts(create_scaled_coalition(), FAULT_BOUND, false);
}
