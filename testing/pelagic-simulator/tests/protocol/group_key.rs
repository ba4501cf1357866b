//! P7 and P8: schedules that lost the group key, or vetoed every handoff, in version 0.1.

use std::time::Duration;

use pelagic_dishonest::{Behavior, MessageClass};
use pelagic_protocol::Hash;
use pelagic_protocol::types::entry::{Activation, Entry};
use pelagic_protocol::types::identifiers::{ControlLogId, InstanceId, LogPosition, View};
use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::types::statement::{Statement, Value, Vote};
use pelagic_simulator::Step::{
    AwaitEntries, AwaitHeights, CrashVictims, GoSilent, Heal, IsolateVictims, RestartAll, Wait, WipeDisks,
};
use pelagic_simulator::{
    Envelope, Parameters, Placement, Plan, Role, Simulation, Statistics, Step, run_seed,
};

use crate::support::{create_quorum, record_traffic, stop_chain_at, wait_until};

const EPOCH_LENGTH: u64 = 16;

/// Returns seven validators with the production phase window and handoff lead. Long rounds save signatures.
fn create_parameters(behaviors: Vec<Behavior>, dishonest_count: usize, steps: &[Step]) -> Parameters {
    let plan = Plan::new(Placement::Proposers(0), Behavior::Combined(behaviors), dishonest_count);
    Parameters {
        committee_size: 7,
        epoch_length: EPOCH_LENGTH,
        round_interval_ms: 225_000,
        phase_window_ms: 120_000,
        plan: Some(Plan { steps: steps.to_vec(), ..plan }),
        ..Parameters::new_fault_free(1)
    }
}

/// After the steps, every invariant holds and the chain certifies into another epoch, with no carry-over.
#[track_caller]
fn assert_chain_continues(parameters: Parameters) -> Statistics {
    let statistics = run_seed(parameters).statistics;
    assert!(
        !statistics.contains_key("excused_stalls") && !statistics.contains_key("carry_overs"),
        "{statistics:?}"
    );
    statistics
}

#[test]
fn members_return_after_two_handoffs_and_the_loss_of_f_other_disks() {
    let steps = [AwaitHeights(1), CrashVictims, AwaitHeights(2 * EPOCH_LENGTH + 1), WipeDisks, Heal];
    let statistics = assert_chain_continues(create_parameters(Vec::new(), 0, &steps));
    assert_eq!((statistics["disk_wipes"], statistics["handoffs"]), (2, 3));
}

#[test]
fn f_disks_are_lost_between_a_seal_that_others_missed_and_the_boundary() {
    let steps = [
        AwaitHeights(1),
        CrashVictims,
        RestartAll,
        AwaitEntries(2),
        Heal,
        Wait(Duration::from_secs(60)),
        WipeDisks,
    ];
    assert_eq!(assert_chain_continues(create_parameters(Vec::new(), 0, &steps))["disk_wipes"], 2);
}

#[test]
fn members_that_missed_the_genesis_derive_their_shares() {
    let steps = [IsolateVictims, AwaitHeights(2), WipeDisks, Heal];
    assert_eq!(assert_chain_continues(create_parameters(Vec::new(), 0, &steps))["disk_wipes"], 2);
}

#[test]
fn dealers_cheat_isolated_members_in_a_refresh_and_go_silent() {
    for (dealer, height_count) in
        [(Behavior::BadSubShares { percent: 25 }, 0), (Behavior::OversizedChunks { magnitude_bits: 18 }, 2)]
    {
        let steps =
            [AwaitHeights(1), IsolateVictims, AwaitEntries(2), AwaitHeights(height_count), GoSilent, Heal];
        let statistics =
            assert_chain_continues(create_parameters(vec![Behavior::RefreshRequests, dealer], 2, &steps));
        assert!(statistics["refreshes"] >= 1);
    }
}

#[test]
fn dealers_that_serve_their_victims_nothing_go_silent() {
    let withholding = Behavior::Delivery { class: MessageClass::Responses, percent: 60, delay_ms: 0 };
    for replies in [withholding, Behavior::UselessReplies] {
        let behaviors = vec![Behavior::RefreshRequests, Behavior::BadSubShares { percent: 25 }, replies];
        let steps = [AwaitHeights(1), AwaitEntries(2), AwaitHeights(2), GoSilent];
        assert!(assert_chain_continues(create_parameters(behaviors, 2, &steps))["refreshes"] >= 1);
    }
}

#[test]
fn conflicting_registrations_and_candidates_veto_no_handoff() {
    let behaviors =
        vec![Behavior::RefreshRequests, Behavior::ConflictingRegistrations, Behavior::EquivocatingLeader];
    let parameters = create_parameters(behaviors, 2, &[AwaitHeights(EPOCH_LENGTH)]);
    assert_eq!(assert_chain_continues(Parameters { checks_handoffs: true, ..parameters })["handoffs"], 2);
}

#[test]
fn member_without_an_anchor_refuses_a_seal_from_leaked_vote_keys() {
    const ABSENT: usize = 3;
    let mut simulation = Simulation::new(Parameters::new_fault_free(1));
    simulation.set_message_filter(|envelope| envelope.sender != ABSENT && envelope.recipient != ABSENT);
    stop_chain_at(&mut simulation, 2);
    let activation =
        Activation { transcript_root: Hash::ZERO, group_key: simulation.nodes[0].identity.vote_key };
    let entry = Entry::Activate { activation, dealers: Vec::new(), complaints: Vec::new() };
    let instance = InstanceId::Entry(LogPosition { log: ControlLogId::GENESIS, index: 1 });
    let vote = Vote { instance, view: View(0), value: Value::from_entry(entry.compute_hash()) };
    let seal = borsh::to_vec(&(create_quorum(&simulation, Statement::Commit(vote)), entry)).unwrap();

    let traffic = record_traffic(&mut simulation, |message| !matches!(message, Message::Response { .. }));
    let find_response = || {
        let mut messages = traffic.take().into_iter();
        messages
            .find(|(_, message)| matches!(message, Message::Response { request: Request::GenesisSeal, .. }))
    };
    let mut response = None;
    wait_until(&mut simulation, |_| {
        response = find_response();
        response.is_some()
    });
    let payload = Message::Response { request: Request::GenesisSeal, payload: seal }.encode().into();
    let envelope = Envelope { payload, ..response.unwrap().0 };
    simulation.nodes[envelope.sender].role = Role::Dishonest(Behavior::Silent);
    simulation.inject_message(envelope);
    simulation.advance_time(Duration::from_secs(1));
    let anchor = &simulation.nodes[ABSENT].anchor;
    assert!(
        anchor.is_none() || *anchor == simulation.nodes[0].anchor,
        "P2: node {ABSENT} has another group key"
    );
}
