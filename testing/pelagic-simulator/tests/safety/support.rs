//! Four members, of which member 0 may be dishonest.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::identifiers::{ControlLogId, InstanceId, LogPosition};
use pelagic_protocol::types::message::{
    AgreementMessage, CeremonyMessage, DraftKind, Message, Outcome, PeerStatus, Request, Subject,
};
use pelagic_protocol::types::statement::Statement;
use pelagic_protocol::{Bytes, Committee, Lane, PublicIdentity, RosterError, UnreadyReason};
use pelagic_simulator::{Envelope, Parameters, Role, Simulation};

/// The node index of the dishonest member, in the tests that have one.
pub const DISHONEST: usize = 0;
/// In virtual time.
pub const TIMEOUT: Duration = Duration::from_secs(1200);

/// The messages to [`DISHONEST`], with their senders.
pub type Inbox = Rc<RefCell<Vec<(usize, Message)>>>;

pub fn create_parameters(epoch_length: u64) -> Parameters {
    Parameters { epoch_length, round_interval_ms: 2000, ..Parameters::new_fault_free(1) }
}

/// Returns four members at final height 2.
pub fn create_simulation(epoch_length: u64) -> Simulation {
    let mut simulation = Simulation::new(create_parameters(epoch_length));
    stop_chain_at(&mut simulation, 2);
    simulation
}

/// Returns the first position of the log that the committee of `epoch` keeps.
pub fn get_first_position(epoch: u64) -> LogPosition {
    LogPosition { log: ControlLogId::from_epoch(epoch), index: 0 }
}

/// Restarts member `index` as a dishonest one, which asks for refreshes although it keeps its share and votes.
pub fn request_refreshes(simulation: &mut Simulation, index: usize) {
    simulation.crash_node(index);
    simulation.nodes[index].role = Role::Dishonest(Behavior::RefreshRequests);
    simulation.start_node(index);
}

/// Counts [`DISHONEST`] toward `f`. Its running process keeps following the protocol.
pub fn mark_dishonest(simulation: &mut Simulation) {
    simulation.nodes[DISHONEST].role = Role::Dishonest(Behavior::Silent);
}

/// Runs the chain until exactly `height` is final.
#[track_caller]
pub fn stop_chain_at(simulation: &mut Simulation, height: u64) {
    simulation.parameters.max_backlog = 1;
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.get_certified_hash(height).is_some()));
    simulation.parameters.max_backlog = 0;
    simulation.advance_time(Duration::from_secs(3));
    assert_eq!(simulation.get_final_height(), Some(height));
}

/// Delivers every message, and returns whether another height becomes final within [`TIMEOUT`].
pub fn wait_for_progress(simulation: &mut Simulation) -> bool {
    let previous_height = simulation.get_final_height();
    simulation.set_message_filter(|_| true);
    simulation.parameters.max_backlog = 1;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_final_height() > previous_height)
}

pub fn is_ready(simulation: &Simulation, index: usize) -> bool {
    simulation.nodes[index].get_status().is_some_and(|status| status.diagnostics.is_ready())
}

pub fn list_unready_reasons(simulation: &Simulation, index: usize) -> Vec<UnreadyReason> {
    simulation.nodes[index].get_status().unwrap().diagnostics.unready_reasons
}

/// Returns whether node `index` lacks nothing but the finality of further heights. Waiting for those would hide the
/// other reasons from a test.
pub fn is_repaired(simulation: &Simulation, index: usize) -> bool {
    let status = simulation.nodes[index].get_status();
    status.is_some_and(|status| {
        matches!(status.diagnostics.unready_reasons[..], [] | [UnreadyReason::UnseenVotes])
    })
}

/// Runs until the first event after which node `index` [is repaired](is_repaired).
#[track_caller]
pub fn wait_until_repaired(simulation: &mut Simulation, index: usize) {
    let has_succeeded = simulation.run_until(TIMEOUT, |simulation| is_repaired(simulation, index));
    assert!(has_succeeded, "node {index} is not repaired: {:?}", simulation.nodes[index].get_status());
}

/// Waits until node `index` is repaired, and then runs the chain until it is restored. The limit on heights keeps a later
/// ceremony from restoring it instead.
#[track_caller]
pub fn wait_until_restored(simulation: &mut Simulation, index: usize) {
    wait_until_repaired(simulation, index);
    let max_height = simulation.get_final_height().unwrap()
        + simulation.parameters.derive_height_limits().pipeline_depth
        + 1;
    simulation.parameters.max_backlog = 1;
    simulation.run_until(TIMEOUT, |simulation| {
        is_ready(simulation, index) || simulation.get_final_height() > Some(max_height)
    });
    assert_eq!(
        list_unready_reasons(simulation, index),
        [],
        "node {index} is not restored at height {max_height}"
    );
}

/// Starts a node outside every committee, and returns its index.
pub fn start_joiner(simulation: &mut Simulation) -> usize {
    let joiner = simulation.add_joiner();
    simulation.advance_time(Duration::from_secs(10));
    joiner
}

/// Submits the roster of `epoch`, in which `identity` replaces node `leaver`, to each node that can judge it.
pub fn submit_replacement(
    simulation: &mut Simulation,
    epoch: u64,
    leaver: usize,
    identity: &PublicIdentity,
) -> Result<(), RosterError> {
    let members = simulation.list_members(simulation.get_committee(epoch - 1).unwrap());
    let get_identity =
        |&index: &usize| if index == leaver { identity } else { &simulation.nodes[index].identity }.clone();
    let roster = Arc::new(Committee::new(members.iter().map(get_identity).collect())?);
    for index in 0..simulation.nodes.len() {
        if simulation.nodes[index].get_status().is_some_and(|status| status.sealed_epoch == Some(epoch - 1)) {
            simulation.submit_roster(index, epoch, roster.clone())?;
        }
    }
    Ok(())
}

/// Submits the roster of `epoch`, in which node `joiner` replaces node `leaver`.
pub fn replace_member(simulation: &mut Simulation, epoch: u64, leaver: usize, joiner: usize) {
    let identity = simulation.nodes[joiner].identity.clone();
    submit_replacement(simulation, epoch, leaver, &identity).unwrap();
}

/// Returns the names of the secrets of node `index`, but for its floor.
pub fn list_secrets(simulation: &Simulation, index: usize) -> Vec<String> {
    let names = simulation.nodes[index].get_store().read_secrets().unwrap().into_iter().map(|(name, _)| name);
    names.filter(|name| !name.starts_with("floor-")).collect()
}

pub fn can_delete_data(simulation: &Simulation, index: usize) -> bool {
    simulation.nodes[index].get_status().unwrap().can_delete_data
}

/// Delivers the messages for which `is_delivered` holds, and records all that are sent to [`DISHONEST`].
pub fn filter_messages(
    simulation: &mut Simulation,
    is_delivered: impl Fn(&Envelope) -> bool + 'static,
) -> Inbox {
    let inbox = Inbox::default();
    let recorded = inbox.clone();
    simulation.set_message_filter(move |envelope| {
        if envelope.recipient == DISHONEST {
            recorded.borrow_mut().push((envelope.sender, Message::decode(&envelope.payload).unwrap()));
        }
        is_delivered(envelope)
    });
    inbox
}

pub fn send_dishonest_message(simulation: &mut Simulation, recipient: usize, message: impl Into<Message>) {
    let message: Message = message.into();
    let (lane, payload) = (message.get_lane().unwrap_or(Lane::Background), message.encode().into());
    simulation.inject_message(Envelope { sender: DISHONEST, recipient, lane, payload });
}

/// Returns an answer to the poll `nonce` that reports no certificate and no log entry of epoch 0.
pub fn create_empty_status(nonce: Bytes<16>) -> Message {
    Message::Status(Box::new(PeerStatus::new(nonce, get_first_position(0))))
}

/// Returns whether `message` has a commit or the decision of `position`, other than in a genesis seal.
pub fn has_commit(message: &Message, position: LogPosition) -> bool {
    let is_commit = |statement: &Statement| matches!(statement, Statement::Commit(vote) if vote.instance == InstanceId::Entry(position));
    match message {
        Message::Agreement(message) => match &**message {
            AgreementMessage::Signature { subject: Subject::Statement(statement), .. } => {
                is_commit(statement)
            }
            AgreementMessage::Outcome { outcome: Outcome::Quorum(quorum), .. } => {
                is_commit(&quorum.statement)
            }
            _ => false,
        },
        Message::Response { request, .. } => *request == Request::Decision(position),
        _ => false,
    }
}

pub fn is_activate_candidate(envelope: &Envelope) -> bool {
    matches!(
        Message::decode(&envelope.payload),
        Ok(Message::Ceremony(CeremonyMessage::Candidate { kind: DraftKind::Activate(_), .. }))
    )
}

pub fn is_repair_message(envelope: &Envelope) -> bool {
    matches!(
        Message::decode(&envelope.payload),
        Ok(Message::Ceremony(CeremonyMessage::RepairQuery { .. } | CeremonyMessage::RepairAnswer { .. }))
    )
}
