//! The aggregated check, and its fallback (K11).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::bls::UncheckedSignature;
use pelagic_crypto::threshold::aggregate_signatures;
use pelagic_dishonest::Behavior;
use pelagic_protocol::types::committee::Committee;
use pelagic_protocol::types::entry::Draft;
use pelagic_protocol::types::identifiers::ControlLogId;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::message::{AggregationStep, CeremonyMessage, Message, Request};
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_protocol::{Bytes, Config, Hash, load_ceremony, verify_transcript};
use pelagic_safety::CheckedEntry;
use pelagic_simulator::{Envelope, Parameters, Placement, Plan, Role, Simulation};

use crate::support::{Traffic, mark_dishonest, record_traffic, wait_for_height, wait_until};

const EPOCH_LENGTH: u64 = 60;

fn create_parameters(committee_size: usize) -> Parameters {
    let config = Config {
        min_aggregated_committee_size: 4,
        aggregation_delay: Duration::from_secs(1),
        // Most members of a large committee have no archive.
        archive_count: committee_size.div_ceil(2) as u16,
        ..Config::default()
    };
    let parameters = Parameters::new_fault_free(0);
    Parameters { committee_size, epoch_length: EPOCH_LENGTH, phase_window_ms: 500, config, ..parameters }
}

/// Returns seven members whose genesis has aggregated.
fn start_chain() -> Simulation {
    let mut simulation = Simulation::new(create_parameters(7));
    wait_for_height(&mut simulation, 2);
    assert_eq!(count_outcomes(&simulation), [1, 0]);
    simulation
}

/// Returns how many aggregates were acknowledged, and how often a member has fallen back.
fn count_outcomes(simulation: &Simulation) -> [u64; 2] {
    ["aggregates", "aggregation_fallbacks"].map(|name| simulation.get_counter(name))
}

fn get_step(message: &Message) -> Option<&AggregationStep> {
    let Message::Ceremony(CeremonyMessage::Contribution(contribution)) = message else { return None };
    contribution.aggregation.as_deref()
}

fn find_step<T>(traffic: &Traffic, select: impl Fn(&AggregationStep) -> Option<T>) -> Option<(usize, T)> {
    traffic
        .borrow()
        .iter()
        .find_map(|(envelope, message)| Some((envelope.sender, select(get_step(message)?)?)))
}

fn assert_handoff(simulation: &mut Simulation) {
    wait_for_height(simulation, EPOCH_LENGTH + 2);
    assert_eq!(simulation.get_counter("handoffs"), 1);
}

#[test]
fn only_the_aggregator_and_the_archives_download_dealings() {
    let mut simulation = Simulation::new(Parameters { max_backlog: 0, ..create_parameters(25) });
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.get_status().is_some_and(|status| status.has_share))
    });
    simulation.advance_time(Duration::from_secs(2));
    let (aggregator, root) = find_step(&traffic, |step| step.root).unwrap();
    let requests = traffic
        .take()
        .into_iter()
        .filter(|(_, message)| matches!(message, Message::Request(Request::Dealing(_))));
    let expected = BTreeSet::from_iter((0..25).step_by(2).chain([aggregator]));
    assert_eq!(BTreeSet::from_iter(requests.map(|(envelope, _)| envelope.sender)), expected);
    let (report, ..) =
        verify_transcript(simulation.nodes[2].get_store(), simulation.genesis.hash, root).unwrap();
    assert_eq!(report.dealers, Vec::from_iter(0..17));
}

#[test]
fn leaving_archive_gets_the_dealing_of_an_unreachable_dealer_from_another_archive() {
    let mut simulation = Simulation::new(Parameters { churn_probability: 0.0, ..create_parameters(7) });
    wait_for_height(&mut simulation, 2);
    let joiner = simulation.add_joiner();
    simulation.advance_time(Duration::from_secs(5));
    // The members 0, 2, 4 and 6 have an archive, and the first five deal.
    let members = simulation.list_members(&simulation.genesis.committee);
    let (leaver, unreachable) = (members[6], [members[1], members[3]]);
    let identities =
        members[..6].iter().chain([&joiner]).map(|index| simulation.nodes[*index].identity.clone());
    let roster = Arc::new(Committee::new(identities.collect()).unwrap());
    (0..=joiner).for_each(|index| simulation.submit_roster(index, 1, roster.clone()).unwrap());
    simulation.set_message_filter(move |envelope| {
        envelope.recipient != leaver || !unreachable.contains(&envelope.sender)
    });
    wait_until(&mut simulation, |simulation| simulation.get_committee(1).is_some());
    assert_eq!(count_outcomes(&simulation), [2, 0]);
    simulation.advance_time(Duration::from_secs(10));
    let store = simulation.nodes[leaver].get_store();
    let root = LogFile::read_from(store, ControlLogId::from_epoch(1)).unwrap().unwrap().sharing;
    let (report, ..) = verify_transcript(store, simulation.genesis.hash, root).unwrap();
    assert_eq!(report.dealers, Vec::from_iter(0..5));
}

#[test]
fn receivers_that_lose_power_after_acknowledging_derive_their_shares() {
    let mut simulation = start_chain();
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_until(&mut simulation, |simulation| simulation.get_counter("aggregates") == 2);
    let (aggregator, _) = find_step(&traffic, |step| step.root).unwrap();
    let others = Vec::from_iter((0..7).filter(|index| *index != aggregator));
    others[..2].iter().for_each(|index| simulation.crash_node(*index));
    assert_handoff(&mut simulation);
    others[..2].iter().for_each(|index| simulation.start_node(*index));
    others[2..4].iter().for_each(|index| simulation.crash_node(*index));
    wait_for_height(&mut simulation, EPOCH_LENGTH + 8);
    assert_eq!((count_outcomes(&simulation), simulation.get_counter("refreshes")), ([2, 0], 0));
}

/// Returns a chain without handoffs, once the wiped members 0 and 3 have their shares, and its traffic since their start.
fn refresh_two_members(filter: fn(&Message) -> bool) -> (Simulation, Traffic) {
    let mut simulation = Simulation::new(Parameters { epoch_length: 43_200, ..create_parameters(7) });
    wait_for_height(&mut simulation, 2);
    let members = simulation.list_members(&simulation.genesis.committee);
    let traffic = record_traffic(&mut simulation, filter);
    for index in [members[0], members[3]] {
        simulation.wipe_disk(index);
        simulation.start_node(index);
    }
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.get_status().is_some_and(|status| status.has_share))
    });
    assert_eq!(simulation.get_counter("refreshes"), 1);
    (simulation, traffic)
}

#[test]
fn refresh_aggregates_the_dealings_of_the_members_that_have_a_share() {
    let (simulation, traffic) = refresh_two_members(|_| true);
    assert_eq!(count_outcomes(&simulation), [2, 0]);
    let (aggregator, root) = find_step(&traffic, |step| step.root).unwrap();
    let store = simulation.nodes[aggregator].get_store();
    let sharing = Sharing::read_from(store, root, Origin::OwnStore).ok().unwrap();
    let dealers = sharing.get_transcript().unwrap().dealings.iter().map(|named| named.dealer);
    assert_eq!(Vec::from_iter(dealers), [1, 2, 4, 5, 6]);
}

#[test]
fn refresh_falls_back_if_the_aggregator_is_silent() {
    let (simulation, _) =
        refresh_two_members(|message| get_step(message).is_none_or(|step| step.root.is_none()));
    assert_eq!(count_outcomes(&simulation), [1, 7]);
}

/// Each broadcast takes 3 s here, which exceeds `aggregation_delay`.
#[test]
fn timeout_of_a_refresh_includes_the_paced_broadcasts_of_its_aggregator() {
    let mut parameters =
        Parameters { epoch_length: 43_200, phase_window_ms: 120_000, ..create_parameters(25) };
    parameters.config.aggregation_delay = Duration::from_secs(2);
    let mut simulation = Simulation::new(parameters);
    wait_for_height(&mut simulation, 2);
    simulation.wipe_disk(0);
    simulation.start_node(0);
    wait_until(&mut simulation, |simulation| simulation.get_counter("refreshes") == 1);
    assert_eq!(count_outcomes(&simulation), [2, 0]);
}

#[test]
fn handoff_falls_back_if_any_step_is_withheld() {
    let selectors: [fn(&AggregationStep) -> bool; 4] = [
        |step| step.excerpt.is_some(),
        |step| step.root.is_some(),
        |step| step.acknowledgement.is_some(),
        |step| step.acknowledgements.is_some(),
    ];
    for is_withheld in selectors {
        let mut simulation = start_chain();
        // The aggregator's own draft would supply the sum.
        let is_draft = |message: &Message| {
            matches!(message, Message::Response { request: Request::Draft(_), payload }
                if matches!(borsh::from_slice(payload), Ok(Draft::Aggregate { .. })))
        };
        record_traffic(&mut simulation, move |message| {
            !get_step(message).is_some_and(is_withheld) && !is_draft(message)
        });
        assert_handoff(&mut simulation);
        assert_eq!(count_outcomes(&simulation)[1], 7);
    }
}

/// Changes the first step for which `edit`, given the recipient, returns `true`. Requires a handoff within a second,
/// which is before the fallback's timeout.
fn assert_prompt_fallback(edit: fn(usize, &mut AggregationStep) -> bool) {
    let mut simulation = start_chain();
    let edited = Rc::new(RefCell::new(None));
    let first = edited.clone();
    simulation.set_message_filter(move |envelope| {
        let Ok(Message::Ceremony(CeremonyMessage::Contribution(mut contribution))) =
            Message::decode(&envelope.payload)
        else {
            return true;
        };
        let is_edited = first.borrow().is_none()
            && contribution.aggregation.as_mut().is_some_and(|step| edit(envelope.recipient, step));
        if is_edited {
            first.replace(Some(Envelope {
                payload: Message::from(contribution).encode().into(),
                ..envelope.clone()
            }));
        }
        !is_edited
    });
    wait_until(&mut simulation, |_| edited.borrow().is_some());
    let envelope = edited.borrow().clone().unwrap();
    mark_dishonest(&mut simulation, envelope.sender);
    simulation.inject_message(envelope);
    assert!(simulation.run_until(Duration::from_secs(1), |simulation| simulation.get_committee(1).is_some()));
    assert_handoff(&mut simulation);
    assert_eq!(count_outcomes(&simulation), [1, 6]);
}

#[test]
fn invalid_excerpt_causes_a_prompt_fallback() {
    assert_prompt_fallback(|recipient, step| {
        let excerpt = step.excerpt.as_mut().filter(|excerpt| (excerpt.sub_share.dealer, recipient) == (0, 6));
        excerpt.map(|excerpt| excerpt.sub_share.ciphertext[31] ^= 1).is_some()
    });
}

/// The receiver could not find that sub-share by the transcript's hash.
#[test]
fn excerpt_of_another_dealing_causes_a_prompt_fallback() {
    assert_prompt_fallback(|_, step| {
        let excerpt = step.excerpt.as_mut().filter(|excerpt| excerpt.sub_share.dealer == 0);
        excerpt.map(|excerpt| excerpt.sub_share.dealing_hash[0] ^= 1).is_some()
    });
}

#[test]
fn invalid_acknowledgement_causes_a_prompt_fallback() {
    assert_prompt_fallback(|_, step| {
        step.acknowledgement.as_mut().map(|signature| signature.0[95] ^= 1).is_some()
    });
}

#[test]
fn handoff_with_an_unregistered_receiver_or_a_short_lead_does_not_aggregate() {
    let mut simulation = start_chain();
    simulation.crash_node(6);
    assert_handoff(&mut simulation);
    assert_eq!(count_outcomes(&simulation), [1, 0]);

    let mut simulation = Simulation::new(Parameters { epoch_length: 20, ..create_parameters(7) });
    wait_for_height(&mut simulation, 22);
    assert_eq!((count_outcomes(&simulation), simulation.get_counter("handoffs")), ([1, 0], 1));
}

#[test]
fn endorser_requires_the_acknowledgement_of_every_receiver() {
    let mut simulation = Simulation::new(Parameters { max_backlog: 0, ..create_parameters(7) });
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.get_status().is_some_and(|status| status.has_share))
    });
    let (_, root) = find_step(&traffic, |step| step.root).unwrap();
    let (_, full_sum) = find_step(&traffic, |step| step.acknowledgements).unwrap();
    let traffic = traffic.take();
    let aggregate = traffic.iter().find_map(|(_, message)| match message {
        Message::Response { request: Request::Aggregate(_), payload } => borsh::from_slice(payload).ok(),
        _ => None,
    });
    // The aggregator sends its own acknowledgement to nobody.
    let points =
        BTreeSet::from_iter(traffic.iter().filter_map(|(_, message)| get_step(message)?.acknowledgement));
    let signatures =
        Vec::from_iter(points.iter().map(|point| UncheckedSignature::from_uncompressed(&point.0).unwrap()));
    assert_eq!(signatures.len(), 6);
    let partial_sum = Bytes(aggregate_signatures(&signatures).unwrap().to_bytes());

    let disk = simulation.nodes[0].get_store();
    let ceremony = Sharing::read_from(disk, root, Origin::OwnStore).ok().unwrap().ceremony;
    let parameters = load_ceremony(disk, simulation.genesis.hash, ceremony).unwrap().unwrap();
    let verdicts = [full_sum, partial_sum].map(|sum| {
        CheckedEntry::check_aggregate(disk, &parameters, aggregate.as_ref().unwrap(), sum).unwrap().is_some()
    });
    assert_eq!(verdicts, [true, false]);
}

/// Returns seven members, of which two forge aggregates, once the genesis has ended. One of those is its aggregator.
fn run_forged_genesis(archive_count: u16, percent: u8) -> (Simulation, Hash) {
    let run_genesis = |seed| {
        let parameters = create_parameters(7);
        let mut simulation = Simulation::new(Parameters {
            seed,
            plan: Some(Plan::new(Placement::Random, Behavior::ForgedAggregates { percent }, 2)),
            config: Config { archive_count, ..parameters.config },
            ..parameters
        });
        let traffic = record_traffic(&mut simulation, |_| true);
        wait_for_height(&mut simulation, 2);
        let (aggregator, root) = find_step(&traffic, |step| step.root)?;
        // With an `archive_count` of 1, only member 0 has an archive.
        let is_dishonest = |index: usize| matches!(simulation.nodes[index].role, Role::Dishonest(_));
        let first_member = simulation.list_members(&simulation.genesis.committee)[0];
        (is_dishonest(aggregator) && is_dishonest(first_member)).then_some((simulation, root))
    };
    (0..).find_map(run_genesis).unwrap()
}

/// Returns the root under which the correct members certify, and their indices.
fn find_genesis_root(simulation: &Simulation) -> (Hash, Vec<usize>) {
    let indices =
        Vec::from_iter((0..7).filter(|index| matches!(simulation.nodes[*index].role, Role::Correct)));
    let log = LogFile::read_from(simulation.nodes[indices[0]].get_store(), ControlLogId::from_epoch(0));
    (log.unwrap().unwrap().sharing, indices)
}

#[test]
fn archives_verify_the_transcript_despite_an_aggregator_that_names_false_dealings() {
    let (mut simulation, _) = run_forged_genesis(7, 100);
    simulation.advance_time(Duration::from_secs(2));
    let (root, indices) = find_genesis_root(&simulation);
    for index in indices {
        verify_transcript(simulation.nodes[index].get_store(), simulation.genesis.hash, root).unwrap();
    }
}

#[test]
fn receivers_derive_their_shares_after_acknowledging_false_dealings_without_a_correct_archive() {
    for percent in [0, 100] {
        let (simulation, forged_root) = run_forged_genesis(1, percent);
        let (root, indices) = find_genesis_root(&simulation);
        assert_eq!(root == forged_root, percent == 100);
        assert!(indices.iter().all(|index| simulation.nodes[*index].get_status().unwrap().has_share));
    }
}

#[test]
fn dealer_without_a_share_causes_a_fallback_without_a_timeout() {
    let mut simulation = start_chain();
    let first_member = simulation.list_members(&simulation.genesis.committee)[0];
    // The disk is lost after the Open, so that no refresh can replace the share first.
    let traffic = record_traffic(&mut simulation, |message| get_step(message).is_none());
    wait_until(&mut simulation, |_| find_step(&traffic, |step| step.excerpt).is_some());
    simulation.crash_node(first_member);
    simulation.wipe_disk(first_member);
    simulation.start_node(first_member);
    simulation.set_message_filter(|_| true);
    assert!(simulation.run_until(Duration::from_secs(1), |simulation| count_outcomes(simulation)[1] > 0));
    assert_handoff(&mut simulation);
}

/// Returns when, after the lead's start, a handoff falls back or starts without an attempt. Every receiver registers,
/// no Open is endorsed for `open_delay`, and no aggregate is announced.
fn measure_fallback_time(open_delay: Duration) -> Duration {
    let mut simulation =
        Simulation::new(Parameters { epoch_length: 400, phase_window_ms: 2000, ..create_parameters(7) });
    wait_for_height(&mut simulation, 190);
    let traffic = record_traffic(&mut simulation, |message| {
        !matches!(message, Message::Ceremony(CeremonyMessage::Endorsement { .. }))
    });
    let is_candidate =
        |(_, message): &(_, Message)| matches!(message, Message::Ceremony(CeremonyMessage::Candidate { .. }));
    wait_until(&mut simulation, |_| traffic.take().iter().any(is_candidate));
    let due_at = simulation.now;
    simulation.advance_time(open_delay);
    let traffic =
        record_traffic(&mut simulation, |message| get_step(message).is_none_or(|step| step.root.is_none()));
    wait_until(&mut simulation, |_| {
        traffic.take().iter().any(|(_, message)| {
            matches!(message, Message::Ceremony(CeremonyMessage::Contribution(sent)) if sent.acknowledgement.is_some())
        })
    });
    simulation.now - due_at
}

/// P8 allows the Open 8 s here, and a fifth of the lead would be 15 s or more.
#[test]
fn failed_attempt_ends_within_the_waits_that_its_open_has_left() {
    for open_delay_s in [0, 4] {
        let duration = measure_fallback_time(Duration::from_secs(open_delay_s));
        assert!((7..9).contains(&duration.as_secs()), "P8: open_delay_s {open_delay_s}: {duration:?}");
    }
}
