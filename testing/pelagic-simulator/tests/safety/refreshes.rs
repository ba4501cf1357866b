//! A member that lacks its share gets a refresh, whatever refresh came before (R1, K7).

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{AgreementMessage, Message, Request, Subject};
use pelagic_protocol::{Bytes, Config, SecretName};
use pelagic_simulator::{DiskLoss, Parameters, Simulation};

use crate::support::{
    TIMEOUT, create_parameters, create_simulation, is_ready, list_secrets, list_unready_reasons,
    stop_chain_at,
};

const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

/// Wipes node `index`, and returns whether a refresh has given it a share again within `timeout`.
fn replace_disk(simulation: &mut Simulation, index: usize, timeout: Duration) -> bool {
    let refresh_count = simulation.get_counter("refreshes");
    simulation.wipe_disk(index);
    simulation.start_node(index);
    simulation.run_until(timeout, |simulation| {
        simulation.nodes[index].get_status().unwrap().has_share
            && simulation.get_counter("refreshes") > refresh_count
    })
}

#[test]
fn refreshed_sharing_becomes_final_although_the_old_one_is_faster() {
    let mut simulation = create_simulation(400);
    let get_final_root = |simulation: &Simulation| {
        let node = &simulation.nodes[1];
        Bytes(node.read_certificate(node.get_published_height().unwrap()).unwrap().body.transcript_root)
    };
    let old_root = get_final_root(&simulation);
    // The old sharing wins each certificate for which it is used before a retry, and the new one wins the others.
    let mut signed_positions = BTreeSet::new();
    simulation.set_message_filter(move |envelope| {
        let Ok(Message::Agreement(message)) = Message::decode(&envelope.payload) else { return true };
        let AgreementMessage::Signature { subject, is_retry, .. } = *message else { return true };
        match subject.get_sharing().filter(|_| matches!(subject, Subject::Certificate { .. })) {
            None => true,
            Some(root) if root == old_root => {
                signed_positions.extend((!is_retry).then(|| subject.get_position()));
                signed_positions.contains(&subject.get_position())
            }
            Some(_) => is_retry && !signed_positions.contains(&subject.get_position()),
        }
    });
    assert!(replace_disk(&mut simulation, 0, TIMEOUT));
    simulation.parameters.max_backlog = 1;
    let timeout = simulation.parameters.config.refresh_grace_period * 2;
    assert!(
        simulation.run_until(timeout, |simulation| get_final_root(simulation) != old_root),
        "K7: the old sharing signs every height"
    );
}

#[test]
fn gap_between_refreshes_does_not_restart_on_a_wiped_member() {
    const PHASE_WINDOW: Duration = Duration::from_secs(10);
    let phase_window_ms = PHASE_WINDOW.as_millis() as u64;
    let mut simulation =
        Simulation::new(Parameters { committee_size: 7, phase_window_ms, ..create_parameters(400) });
    stop_chain_at(&mut simulation, 2);
    assert!(replace_disk(&mut simulation, 0, TIMEOUT));
    stop_chain_at(&mut simulation, 30);
    assert!(replace_disk(&mut simulation, 1, PHASE_WINDOW), "R1: the gap of 4 windows has ended");
}

/// Returns a running chain with the production epoch and window.
fn start_production_chain(committee_size: usize) -> Simulation {
    let mut simulation = Simulation::new(Parameters {
        committee_size,
        epoch_length: 43_200,
        phase_window_ms: 120_000,
        ..Parameters::new_fault_free(1)
    });
    simulation.parameters.disk_losses = vec![DiskLoss::Wipe];
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(2)));
    simulation
}

/// Wipes member `index`, which must be ready within `timeout`.
#[track_caller]
fn assert_loss_is_repaired(simulation: &mut Simulation, index: usize, timeout: Duration) {
    simulation.wipe_disk(index);
    simulation.start_node(index);
    let started_at = simulation.now;
    assert!(
        simulation.run_until(timeout, |simulation| is_ready(simulation, index)),
        "member {index} has {:?} after {timeout:?}",
        list_unready_reasons(simulation, index)
    );
    println!("the loss of member {index} was repaired in {:?}", simulation.now - started_at);
}

/// Like [`assert_loss_is_repaired`], and requires a refresh in the same time, since K13 would hide a missing one.
#[track_caller]
fn assert_loss_is_refreshed(simulation: &mut Simulation, index: usize) {
    let (refresh_count, deadline) = (simulation.get_counter("refreshes"), simulation.now + REPAIR_TIMEOUT);
    assert_loss_is_repaired(simulation, index, REPAIR_TIMEOUT);
    let has_refreshed = |simulation: &Simulation| simulation.get_counter("refreshes") > refresh_count;
    assert!(
        simulation.run_until(deadline.saturating_sub(simulation.now), has_refreshed),
        "no refresh follows the loss of member {index}"
    );
}

/// Wipes three members in turn, and then the first twice more.
fn assert_successive_losses_are_repaired(absent_index: Option<usize>) {
    let mut simulation = start_production_chain(7);
    absent_index.into_iter().for_each(|index| simulation.crash_node(index));
    for index in [1, 2, 3, 1, 1] {
        assert_loss_is_refreshed(&mut simulation, index);
    }
}

#[test]
fn successive_disk_losses_are_each_repaired_within_a_minute() {
    assert_successive_losses_are_repaired(None);
}

#[test]
fn absent_member_does_not_delay_the_repairs_beyond_a_minute() {
    assert_successive_losses_are_repaired(Some(6));
}

#[test]
fn registrant_that_crashes_delays_neither_this_repair_nor_the_next_beyond_a_minute() {
    let mut simulation = start_production_chain(10);
    simulation.wipe_disk(1);
    simulation.start_node(1);
    assert!(
        simulation.run_until(TIMEOUT, |simulation| {
            simulation.nodes[0].get_status().unwrap().ceremony.is_some()
        })
    );
    simulation.crash_node(2);
    assert!(simulation.run_until(REPAIR_TIMEOUT, |simulation| simulation.get_counter("refreshes") == 1));
    assert_loss_is_refreshed(&mut simulation, 3);
}

#[test]
fn fourth_loss_of_one_member_is_repaired_at_once_and_refreshed_after_the_long_gap() {
    let mut simulation = Simulation::new(Parameters {
        epoch_length: 43_200,
        config: Config { refresh_gap: Duration::from_millis(500), ..Config::default() },
        ..Parameters::new_fault_free(1)
    });
    simulation.parameters.disk_losses = vec![DiskLoss::Wipe];
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() >= Some(2)));
    (0..3).for_each(|_| assert_loss_is_refreshed(&mut simulation, 1));
    let started_at = simulation.now;
    assert_loss_is_repaired(&mut simulation, 1, Duration::from_secs(10));
    let timeout = REPAIR_TIMEOUT - (simulation.now - started_at);
    assert!(simulation.run_until(timeout, |simulation| simulation.get_counter("refreshes") == 4));
    let duration = simulation.now - started_at;
    assert!(duration >= Duration::from_secs(30), "R1: a fourth request was served after {duration:?}");
}

/// The seal has ended the log in which a refresh of the current epoch's sharing would be decided.
#[test]
fn disk_loss_after_the_seal_is_repaired_within_a_minute() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 600, ..Parameters::new_fault_free(1) });
    simulation.parameters.disk_losses = vec![DiskLoss::Wipe];
    assert!(
        simulation.run_until(Duration::from_secs(200), |simulation| simulation.get_committee(1).is_some())
    );
    simulation.advance_time(Duration::from_secs(2));
    assert_loss_is_repaired(&mut simulation, 1, REPAIR_TIMEOUT);
}

/// It needs that share to sign a lost receipt until a height of the next epoch is final.
#[test]
fn member_derives_its_share_of_a_refresh_that_its_jump_skipped() {
    const EPOCH_LENGTH: u64 = 24;
    let mut simulation = Simulation::new(Parameters { committee_size: 7, ..create_parameters(EPOCH_LENGTH) });
    stop_chain_at(&mut simulation, 2);
    // Member 1 gets no decision, and epoch 1 no receipt.
    simulation.set_message_filter(|envelope| match Message::decode(&envelope.payload).unwrap() {
        Message::Agreement(message) => match (message.get_position(), *message) {
            (
                Position::Height(height),
                AgreementMessage::Signature { subject: Subject::Receipt { .. }, .. },
            ) => height <= Height(EPOCH_LENGTH),
            (position, _) => envelope.recipient != 1 || matches!(position, Position::Height(_)),
        },
        Message::Response { request: Request::Decision(_), .. } => envelope.recipient != 1,
        _ => true,
    });
    simulation.wipe_disk(2);
    simulation.start_node(2);
    simulation.advance_time(Duration::from_secs(120));
    stop_chain_at(&mut simulation, EPOCH_LENGTH);
    let refreshed_root =
        Bytes(simulation.nodes[1].read_certificate(EPOCH_LENGTH).unwrap().body.transcript_root);
    let has_share = |simulation: &Simulation| {
        list_secrets(simulation, 1).iter().any(|name| matches!(SecretName::parse_name(name), Some(SecretName::Share { root, .. }) if root == refreshed_root))
    };
    assert!(!has_share(&simulation));
    simulation.parameters.max_backlog = 1;
    assert!(
        simulation.run_until(Duration::from_secs(60), has_share),
        "member 1 lacks its share of {refreshed_root:?}"
    );
}
