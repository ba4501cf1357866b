//! Divided ceremonies, in which an endorser downloads and keeps only some parts of the completions (K12).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pelagic_protocol::types::bundle_part::BundlePart;
use pelagic_protocol::types::completion::{COMPLETION_PREFIX, HashedCompletion};
use pelagic_protocol::types::endorsement_file::{ENDORSEMENT_PREFIX, EndorsementFile};
use pelagic_protocol::types::identifiers::ControlLogId;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::{Message, Request};
use pelagic_protocol::types::object::{ObjectId, ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::{Config, Hash, verify_transcript};
use pelagic_simulator::{Envelope, Parameters, Simulation};

use crate::support::{Traffic, record_traffic, wait_for_height, wait_until};

const EPOCH_LENGTH: u64 = 100;
/// Of 16 members, of which two skip each part.
const QUORUM: usize = 11;
const ABSENT: std::ops::Range<usize> = QUORUM..16;

/// Returns exactly a quorum, before its first handoff.
fn start_chain(max_completion_memory: usize) -> Simulation {
    let config = Config { min_divided_committee_size: 4, max_completion_memory, ..Config::default() };
    let mut simulation = Simulation::new(Parameters {
        committee_size: ABSENT.end,
        epoch_length: EPOCH_LENGTH,
        phase_window_ms: 1500,
        churn_probability: 0.0,
        config,
        ..Parameters::new_fault_free(0)
    });
    wait_for_height(&mut simulation, 2);
    ABSENT.for_each(|index| simulation.crash_node(index));
    simulation
}

fn await_handoff(simulation: &mut Simulation) -> Hash {
    wait_for_height(simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("handoffs"), 1);
    LogFile::read_from(simulation.nodes[0].get_store(), ControlLogId::from_epoch(1)).unwrap().unwrap().sharing
}

/// Requires the absent members to certify instead of `f` endorsers, without a refresh.
fn assert_absent_members_return(simulation: &mut Simulation) {
    (0..ABSENT.len()).for_each(|index| simulation.crash_node(index));
    ABSENT.for_each(|index| simulation.start_node(index));
    let height = simulation.get_final_height().unwrap();
    wait_for_height(simulation, height + 4);
    assert_eq!(simulation.get_counter("refreshes"), 0);
}

/// Returns how many different requests that match `is_counted` the members have sent.
fn count_requests(traffic: &Traffic, is_counted: fn(&Request) -> bool) -> usize {
    let traffic = traffic.borrow();
    let requests = traffic.iter().filter_map(|(envelope, message)| match message {
        Message::Request(request) if is_counted(request) => Some((envelope.sender, *request)),
        _ => None,
    });
    BTreeSet::from_iter(requests).len()
}

#[test]
fn endorsers_download_and_restore_only_their_parts() {
    let mut simulation = start_chain(usize::MAX);
    let traffic = record_traffic(&mut simulation, |_| true);
    await_handoff(&mut simulation);
    // Nine members need each completion, and its dealer may be one of them.
    let count = count_requests(&traffic, |request| matches!(request, Request::Completion(_)));
    assert!((8 * QUORUM..=9 * QUORUM).contains(&count), "{count} completions were requested");

    simulation.crash_node(0);
    simulation.start_node(0);
    wait_until(&mut simulation, |simulation| {
        simulation.nodes[0].get_status().is_some_and(|status| status.diagnostics.is_ready())
    });
    assert_eq!(
        count_requests(&traffic, |request| matches!(request, Request::Object(ObjectId::Bundle { .. }))),
        0
    );
    assert_absent_members_return(&mut simulation);
}

#[test]
fn absent_members_return_after_the_loss_of_f_holders_and_corrupt_files_at_two_more() {
    let mut simulation = start_chain(usize::MAX);
    let root = await_handoff(&mut simulation);
    let sharing = Sharing::read_from(simulation.nodes[0].get_store(), root, Origin::OwnStore).unwrap();
    let (_, bundle) = ObjectId::iterate_bundles(sharing.get_transcript().unwrap()).next().unwrap();
    let list_files = |simulation: &Simulation, index: usize| {
        let store = simulation.nodes[index].get_store();
        let mut files = EndorsementFile::list_files(store).unwrap();
        files.retain(|file| file.read_index(store).unwrap().unwrap().contains_object(&bundle));
        files
    };
    let holders = Vec::from_iter((0..QUORUM).filter(|index| !list_files(&simulation, *index).is_empty()));
    let (wiped, others) = holders.split_at(ABSENT.len());
    wiped.iter().for_each(|index| simulation.wipe_disk(*index));
    for &index in &others[..2] {
        list_files(&simulation, index)
            .iter()
            .for_each(|file| simulation.corrupt_blob(index, &file.to_string()));
    }
    ABSENT.for_each(|index| simulation.start_node(index));
    let height = simulation.get_final_height().unwrap();
    wait_for_height(&mut simulation, height + 4);
}

#[test]
fn endorser_without_its_file_restores_every_part() {
    let mut simulation = start_chain(usize::MAX);
    let root = await_handoff(&mut simulation);
    simulation.crash_node(0);
    let store = simulation.nodes[0].get_store();
    let sharing = Sharing::read_from(store, root, Origin::OwnStore).unwrap();
    store.list_blobs(ENDORSEMENT_PREFIX).unwrap().iter().for_each(|name| store.delete_blob(name).unwrap());
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.start_node(0);
    wait_until(&mut simulation, |simulation| {
        simulation.nodes[0].get_status().is_some_and(|status| status.diagnostics.is_ready())
    });
    let count =
        count_requests(&traffic, |request| matches!(request, Request::Object(ObjectId::Bundle { .. })));
    assert_eq!(count, ObjectId::iterate_bundles(sharing.get_transcript().unwrap()).count());
}

#[test]
fn completions_beyond_the_memory_limit_stay_on_the_disk_until_the_ceremony_ends() {
    let mut simulation = start_chain(0);
    let count_blobs = |simulation: &Simulation| {
        simulation.nodes[0].get_store().list_blobs(COMPLETION_PREFIX).unwrap().len()
    };
    wait_until(&mut simulation, |simulation| count_blobs(simulation) > 0);
    await_handoff(&mut simulation);
    simulation.advance_time(Config::default().ceremony_linger + Duration::from_secs(2));
    assert_eq!(count_blobs(&simulation), 0);
    assert_absent_members_return(&mut simulation);
}

/// Damages every stored completion of node 0 once `is_trigger` holds for a message to it. The quorum needs its endorsement.
fn assert_handoff_despite_damage(is_trigger: fn(&Message) -> bool, damage_blob: fn(&mut Simulation, &str)) {
    let mut simulation = start_chain(0);
    let list_blobs =
        |simulation: &Simulation| simulation.nodes[0].get_store().list_blobs(COMPLETION_PREFIX).unwrap();
    wait_until(&mut simulation, |simulation| !list_blobs(simulation).is_empty());
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_until(&mut simulation, |_| {
        traffic.take().iter().any(|(envelope, message)| envelope.recipient == 0 && is_trigger(message))
    });
    let names = list_blobs(&simulation);
    names.iter().for_each(|name| damage_blob(&mut simulation, name));
    // A proposer gets no draft, so the trigger may come only in a later handoff.
    let handoff_count = simulation.get_counter("handoffs") + 1;
    wait_for_height(&mut simulation, handoff_count * EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("handoffs"), handoff_count);
    let requested =
        BTreeSet::from_iter(traffic.borrow().iter().filter_map(|(envelope, message)| match message {
            Message::Request(Request::Completion(hash)) if envelope.sender == 0 => {
                Some(HashedCompletion::format_blob_name(hash))
            }
            _ => None,
        }));
    assert!(names.iter().any(|name| requested.contains(name)), "none of {names:?} was requested again");
    assert_absent_members_return(&mut simulation);
}

#[test]
fn completion_that_is_corrupt_before_its_part_is_derived_is_downloaded_again() {
    assert_handoff_despite_damage(|_| true, |simulation, name| simulation.corrupt_blob(0, name));
}

#[test]
fn completion_that_is_deleted_before_the_draft_is_checked_is_downloaded_again() {
    assert_handoff_despite_damage(
        |message| matches!(message, Message::Response { request: Request::Draft(_), .. }),
        |simulation, name| simulation.nodes[0].get_store().delete_blob(name).unwrap(),
    );
}

#[test]
fn transcript_of_an_archive_with_some_parts_is_valid_and_counts_the_others() {
    let mut simulation = start_chain(usize::MAX);
    let root = await_handoff(&mut simulation);
    let missing_counts = (0..QUORUM).map(|index| {
        verify_transcript(simulation.nodes[index].get_store(), simulation.genesis.hash, root).unwrap().2
    });
    assert_eq!(missing_counts.sum::<usize>(), 2 * QUORUM);
}

/// Applies `edit` to every part that a proposer receives. With `None`, the answer is lost.
fn assert_handoff_despite(edit: fn(BundlePart) -> Option<BundlePart>) {
    let mut simulation = start_chain(usize::MAX);
    let (edited, injected) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(BTreeSet::new())));
    let (queue, known) = (edited.clone(), injected.clone());
    simulation.set_message_filter(move |envelope| {
        let Ok(Message::Response { request: request @ Request::BundlePart { .. }, payload }) =
            Message::decode(&envelope.payload)
        else {
            return true;
        };
        if known.borrow().contains(&payload) {
            return true;
        }
        let payload = edit(borsh::from_slice(&payload).unwrap()).map(|part| borsh::to_vec(&part).unwrap());
        known.borrow_mut().extend([payload.clone().unwrap_or_default()]);
        queue.borrow_mut().extend(payload.map(|payload| Envelope {
            payload: Message::Response { request, payload }.encode().into(),
            ..envelope.clone()
        }));
        false
    });
    while simulation.get_committee(1).is_none() {
        simulation.advance_time(Duration::from_millis(20));
        edited.take().into_iter().for_each(|envelope| simulation.inject_message(envelope));
    }
    assert!(!injected.borrow().is_empty());
    await_handoff(&mut simulation);
    assert_absent_members_return(&mut simulation);
}

#[test]
fn proposer_downloads_every_part_if_no_peer_answers() {
    assert_handoff_despite(|_| None);
}

#[test]
fn false_digest_is_not_activated() {
    assert_handoff_despite(|mut part| {
        part.digests[0].1.0[0] ^= 1;
        Some(part)
    });
}

#[test]
fn omitted_receiver_is_not_activated() {
    assert_handoff_despite(|mut part| part.digests.pop().map(|_| part));
}

#[test]
fn completion_that_does_not_exist_prevents_no_handoff() {
    assert_handoff_despite(|mut part| {
        part.dealings[0].completion_hash.0[0] ^= 1;
        Some(part)
    });
}
