//! The participation reports in the seals (S19, G4).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pelagic_certificate::ParticipationBody;
use pelagic_dishonest::Behavior;
use pelagic_protocol::rank_collectors;
use pelagic_protocol::types::bytes::Hash;
use pelagic_protocol::types::message::{AgreementMessage, Message, SegmentMessage, Subject};
use pelagic_protocol::types::statement::{Statement, contains_index};
use pelagic_protocol::types::store::StoredSegments;
use pelagic_protocol::types::tally::TallySet;
use pelagic_segment::{Manifest, Seal};
use pelagic_simulator::{Geography, Parameters, Role, Simulation};

use crate::support::*;

const EPOCH_LENGTH: u64 = 60;

/// Returns `committee_size` members in three regions, whose round trips are up to 220 ms.
fn create_parameters(committee_size: usize) -> Parameters {
    Parameters {
        committee_size,
        epoch_length: EPOCH_LENGTH,
        phase_window_ms: 1000,
        regional_loss_probability: Some(0.0),
        max_backlog: 1000,
        is_synchronous: true,
        ..Parameters::new_fault_free(1)
    }
}

fn read_seal(simulation: &Simulation, index: usize, epoch: u64) -> Option<Seal> {
    let (store, schedule) =
        (StoredSegments(simulation.nodes[index].get_store()), simulation.genesis.schedule);
    Seal::read_from(&store, &schedule.get_segment_layout(), epoch).unwrap()
}

/// Returns the verified report in the seal of `epoch` that node `index` comes to store, if that has one.
#[track_caller]
fn wait_for_report(simulation: &mut Simulation, index: usize, epoch: u64) -> Option<ParticipationBody> {
    wait_for_height(simulation, (epoch + 1) * simulation.parameters.epoch_length);
    wait_until(simulation, |simulation| read_seal(simulation, index, epoch).is_some());
    let report = read_seal(simulation, index, epoch)?.into_participation()?;
    let report = report.verify_epoch(simulation.nodes[index].anchor.as_ref().unwrap(), epoch).unwrap();
    assert_eq!(report.body.committee_root, simulation.get_committee(epoch).unwrap().get_root().0);
    Some(report.body.clone())
}

/// Returns in how many bitmaps of `epoch` at node 0 `member` is.
fn count_bitmaps(simulation: &Simulation, epoch: u64, member: u16) -> usize {
    let length = simulation.parameters.epoch_length;
    let certificates =
        (1..=length).map(|offset| simulation.nodes[0].read_certificate(epoch * length + offset));
    certificates
        .filter(|certificate| contains_index(&certificate.as_ref().unwrap().body.signer_bitmap, member))
        .count()
}

#[test]
fn member_outside_every_bitmap_scores_100_and_a_late_or_absent_one_scores_0() {
    let mut simulation = Simulation::new(create_parameters(10));
    wait_for_height(&mut simulation, EPOCH_LENGTH - 10);
    simulation.nodes[7].block_delay = Some(Duration::from_millis(700));
    simulation.nodes[8].block_delay = Some(Duration::from_secs(3));
    simulation.crash_node(9);
    let report = wait_for_report(&mut simulation, 0, 1).unwrap();
    assert_eq!(report.scores, [100, 100, 100, 100, 100, 100, 100, 100, 0, 0]);
    assert_eq!(count_bitmaps(&simulation, 1, 7), 0);
    // Each running member has a tally, unless it was the witness of no height, or only of the last ones.
    let root = simulation.get_committee(1).unwrap().get_root();
    let count_witnesses = |last_height| {
        let witnesses = (EPOCH_LENGTH + 1..=last_height).map(|height| rank_collectors(&root, height, 10)[0]);
        BTreeSet::from_iter(witnesses.filter(|index| *index != 9)).len() as u16
    };
    let expected = count_witnesses(2 * EPOCH_LENGTH - 4)..=count_witnesses(2 * EPOCH_LENGTH);
    assert!(expected.contains(&report.witness_count), "{expected:?}: {report:?}");
}

#[test]
fn distant_members_score_99_with_short_rounds_and_packet_loss() {
    let mut simulation = Simulation::new(Parameters {
        round_interval_ms: 50,
        epoch_length: 500,
        geography: Geography::EightSites,
        regional_loss_probability: Some(0.01),
        ..create_parameters(10)
    });
    let report = wait_for_report(&mut simulation, 0, 0).unwrap();
    assert!(report.scores.iter().all(|score| *score >= 99), "{report:?}");
    assert!((0..10).any(|member| count_bitmaps(&simulation, 0, member) < 250));
}

#[test]
fn dishonest_witnesses_proposers_and_collectors_change_no_score_and_suppress_no_report() {
    let collector_behaviors = [
        Behavior::SilentCollector,
        Behavior::SelectiveCollector { percent: 60 },
        Behavior::EquivocatingCollector,
    ];
    let create_role = |behavior| Role::Dishonest(Behavior::Combined(vec![behavior, Behavior::FalseTallies]));
    let faulty_roles = collector_behaviors.map(create_role).into();
    let mut simulation = Simulation::new(Parameters { faulty_roles, ..create_parameters(10) });
    let correct = Vec::from_iter((0..10).filter(|index| simulation.nodes[*index].role == Role::Correct));
    let [late, distant, observer, ..] = correct[..] else { panic!("seven members are correct") };
    simulation.nodes[late].block_delay = Some(Duration::from_secs(3));
    simulation.nodes[distant].block_delay = Some(Duration::from_millis(600));
    let traffic = record_traffic(&mut simulation, |_| true);
    let mut false_proposal_count = 0;
    for epoch in 0..6 {
        let report = wait_for_report(&mut simulation, observer, epoch).unwrap();
        for &index in &correct {
            assert_eq!(report.scores[index], if index == late { 0 } else { 100 }, "{report:?}");
        }
        false_proposal_count += (traffic.take().iter())
            .filter(|(envelope, message)| is_proposal(message) && !correct.contains(&envelope.sender))
            .count();
    }
    assert!(false_proposal_count > 0);
}

fn is_proposal(message: &Message) -> bool {
    matches!(message, Message::Segment(message) if matches!(**message, SegmentMessage::Proposal { .. }))
}

#[test]
fn rolling_restart_keeps_every_witness_and_one_that_was_mostly_down_abstains() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 200, ..create_parameters(7) });
    wait_for_height(&mut simulation, 1);
    simulation.crash_node(6);
    for index in 0..6 {
        wait_for_height(&mut simulation, 110 + 8 * index as u64);
        simulation.crash_node(index);
        simulation.start_node(index);
    }
    wait_for_height(&mut simulation, 160);
    simulation.start_node(6);
    let report = wait_for_report(&mut simulation, 6, 0).unwrap();
    assert_eq!(report.witness_count, 6);
    assert!(report.scores[..6].iter().all(|score| *score >= 95), "{report:?}");
    assert!((10..=30).contains(&report.scores[6]), "member 6 ran for a fifth of the epoch: {report:?}");
}

/// Runs until just before the first handoff of four members, and returns its leaver and the others. No later one has a leaver.
fn wait_for_leaver(simulation: &mut Simulation) -> (usize, [usize; 3]) {
    wait_for_height(simulation, EPOCH_LENGTH - 1);
    simulation.parameters.churn_probability = 0.0;
    let [members, successors] =
        [0, 1].map(|epoch| simulation.list_members(simulation.get_committee(epoch).unwrap()));
    let (stayers, leavers): (Vec<usize>, Vec<usize>) =
        members.into_iter().partition(|index| successors.contains(index));
    (leavers[0], stayers.try_into().expect("the roster replaces one member"))
}

/// One of four members leaves and gets no request, and one withholds its tally, so the report needs the leaver to send its own.
#[test]
fn leavers_are_witnesses_and_joiners_and_new_disks_serve_earlier_reports() {
    let mut simulation = Simulation::new(Parameters { churn_probability: 1.0, ..create_parameters(4) });
    let (leaver, [withholder, observer, rebuilt]) = wait_for_leaver(&mut simulation);
    simulation.set_message_filter(move |envelope| {
        (envelope.sender != withholder && envelope.recipient != leaver)
            || !matches!(Message::decode(&envelope.payload), Ok(Message::Segment(_)))
    });
    let report = wait_for_report(&mut simulation, observer, 0).unwrap();
    assert_eq!(report.scores, [100; 4]);

    simulation.set_message_filter(|_| true);
    wait_for_height(&mut simulation, 3 * EPOCH_LENGTH);
    simulation.nodes[rebuilt].role = Role::UnreliableDisk;
    simulation.crash_node(rebuilt);
    simulation.wipe_disk(rebuilt);
    simulation.start_node(rebuilt);
    let joiner = simulation.add_joiner();
    for index in [rebuilt, joiner] {
        assert_eq!(wait_for_report(&mut simulation, index, 0).unwrap().scores, [100; 4]);
    }
}

#[test]
fn epoch_that_carries_over_has_a_report() {
    let mut simulation = Simulation::new(create_parameters(4));
    wait_for_height(&mut simulation, 1);
    record_traffic(&mut simulation, |message| !matches!(message, Message::Ceremony(_)));
    assert_eq!(wait_for_report(&mut simulation, 0, 1).unwrap().scores, [100; 4]);
    assert_eq!(simulation.nodes[0].get_status().unwrap().carried_over, Some(true));
}

#[test]
fn late_tallies_still_make_a_report_and_lost_ones_delay_only_the_seal() {
    let mut simulation = Simulation::new(create_parameters(4));
    let is_no_tally = |message: &Message| !is_tally(message);
    record_traffic(&mut simulation, is_no_tally);
    wait_for_height(&mut simulation, EPOCH_LENGTH + 15);
    assert!((0..4).all(|index| read_seal(&simulation, index, 0).is_none()));
    record_traffic(&mut simulation, |_| true);
    assert_eq!(wait_for_report(&mut simulation, 0, 0).unwrap().scores, [100; 4]);
    record_traffic(&mut simulation, is_no_tally);
    assert_eq!(wait_for_report(&mut simulation, 0, 1), None);
    assert!(simulation.get_final_height() < Some(3 * EPOCH_LENGTH), "the seal follows the next epoch's end");
    assert_eq!(simulation.get_counter("late_heights"), 0);
}

fn is_tally(message: &Message) -> bool {
    matches!(message, Message::Segment(message) if matches!(**message, SegmentMessage::Tally { .. }))
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Agreement(message)
        if matches!(**message, AgreementMessage::Signature { subject: Subject::Statement(Statement::Vote(_)), .. }))
}

/// Returns the score of member 6, which is down for 30% of the epoch. Meanwhile `withholder_count` members send their votes
/// only to each other.
fn score_partial_absence(withholder_count: usize) -> u8 {
    let mut simulation = Simulation::new(Parameters { epoch_length: 400, ..create_parameters(10) });
    wait_for_height(&mut simulation, 100);
    simulation.crash_node(6);
    let withholders = 10 - withholder_count..10;
    simulation.set_message_filter(move |envelope| {
        !withholders.contains(&envelope.sender)
            || withholders.contains(&envelope.recipient)
            || !Message::decode(&envelope.payload).is_ok_and(|message| is_vote(&message))
    });
    wait_for_height(&mut simulation, 220);
    simulation.set_message_filter(|_| true);
    simulation.start_node(6);
    wait_for_report(&mut simulation, 0, 0).unwrap().scores[6]
}

#[test]
fn withheld_votes_do_not_raise_the_score_of_a_partly_absent_member() {
    let [control_score, score] = [0, 3].map(score_partial_absence);
    assert!(control_score <= 80, "control_score is {control_score}");
    assert!(score <= control_score + 10, "the score rises from {control_score} to {score}");
}

/// During a backlog, members stop sending their votes to the witnesses, and not all at the same height.
#[test]
fn backlogs_lower_no_score() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 400, ..create_parameters(10) });
    for first_height in (10..340).step_by(40) {
        wait_for_height(&mut simulation, first_height);
        simulation.withhold_blocks(30);
    }
    assert_eq!(wait_for_report(&mut simulation, 0, 0).unwrap().scores, [100; 10]);
}

/// The blocks of a batch follow each other so quickly that only the distant members lag, and skip the witnesses (C1).
#[test]
fn members_that_lag_alone_score_100() {
    for spacing_ms in [20, 40] {
        let parameters = Parameters { max_backlog: 0, epoch_length: 160, ..create_parameters(10) };
        let mut simulation = Simulation::new(Parameters { geography: Geography::EightSites, ..parameters });
        wait_until(&mut simulation, |simulation| {
            simulation.nodes.iter().all(|node| node.get_status().is_some_and(|status| status.has_share))
        });
        let mut parent_hash = Hash::ZERO;
        for height in 1..=192 {
            let block = create_block(height, height, height as u8, parent_hash);
            parent_hash = block.block_hash;
            submit_to_all(&mut simulation, block);
            simulation.advance_time(Duration::from_millis(if height % 32 == 0 {
                10_000
            } else {
                spacing_ms
            }));
        }
        assert_eq!(wait_for_report(&mut simulation, 0, 0).unwrap().scores, [100; 10], "{spacing_ms} ms");
    }
}

/// A vote beyond view 0 needs no block from the chain node (S1).
#[test]
fn member_without_blocks_scores_0_on_a_chain_with_forks() {
    let mut simulation = Simulation::new(Parameters { fork_probability: 0.5, ..create_parameters(7) });
    simulation.nodes[6].block_delay = Some(Duration::from_secs(3600));
    assert_eq!(wait_for_report(&mut simulation, 0, 1).unwrap().scores, [100, 100, 100, 100, 100, 100, 0]);
}

/// The report needs the leaver's tally, whose first copies are lost.
#[test]
fn leaver_keeps_its_data_until_its_tally_is_in_a_report() {
    let mut simulation = Simulation::new(Parameters { churn_probability: 1.0, ..create_parameters(4) });
    let (leaver, [withholder, observer, _]) = wait_for_leaver(&mut simulation);
    let set_filter = |simulation: &mut Simulation, is_leaver_heard: bool| {
        simulation.set_message_filter(move |envelope| {
            (envelope.sender != withholder && (envelope.sender != leaver || is_leaver_heard))
                || !matches!(Message::decode(&envelope.payload), Ok(Message::Segment(_)))
        })
    };
    let can_delete_data = |simulation: &Simulation| {
        simulation.nodes[leaver].get_status().is_none_or(|status| status.can_delete_data)
    };
    set_filter(&mut simulation, false);
    assert!(!simulation.run_until(Duration::from_secs(6), can_delete_data));
    set_filter(&mut simulation, true);
    wait_until(&mut simulation, can_delete_data);
    assert!(simulation.get_final_height() < Some(EPOCH_LENGTH * 3 / 2), "the leaver awaited the timeout");
    assert_eq!(wait_for_report(&mut simulation, observer, 0).unwrap().scores, [100; 4]);
}

/// One honest witness gets no vote of one member. With that tally and its own, a dishonest proposer has a median of 0.
#[test]
fn proposer_that_selects_the_worst_tallies_gets_no_signature() {
    let faulty_roles = vec![Role::Dishonest(Behavior::FalseTallies)];
    let mut simulation =
        Simulation::new(Parameters { faulty_roles, epoch_length: 32, ..create_parameters(4) });
    let correct = Vec::from_iter((0..4).filter(|index| simulation.nodes[*index].role == Role::Correct));
    let [victim, witness, observer] = correct[..] else { panic!("three members are correct") };
    simulation.nodes[victim].block_delay = Some(Duration::from_millis(600));
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded_messages = messages.clone();
    simulation.set_message_filter(move |envelope| match Message::decode(&envelope.payload) {
        Ok(Message::Segment(message)) => {
            recorded_messages.borrow_mut().push(*message);
            true
        }
        Ok(message) if is_vote(&message) || matches!(message, Message::LateVote { .. }) => {
            (envelope.sender, envelope.recipient) != (victim, witness)
        }
        _ => true,
    });
    let (genesis, mut lowering_digests) = (simulation.genesis.clone(), BTreeSet::new());
    let (chain_id, committee) = (&genesis.chain_id, &genesis.committee);
    // Returns the digest of a proposal whose valid tallies lower the score of `victim`.
    let find_lowering_digest = |segment: u64, manifest: &[u8], tallies: &[u8]| {
        let (manifest, _) =
            Manifest::decode(&genesis.schedule.get_segment_layout(), segment, manifest).ok()?;
        let tallies = TallySet::decode(tallies, 4)?;
        let report = tallies.build_report(segment, committee, manifest.compute_digest(chain_id))?;
        let is_valid = (tallies.0.iter())
            .all(|(index, tally)| tally.verify_signature(&genesis.hash, segment, committee, *index));
        (is_valid && report.scores[victim] < 100)
            .then(|| manifest.compute_seal_digest(chain_id, Some(&report)))?
    };
    for epoch in 0.. {
        assert_eq!(wait_for_report(&mut simulation, observer, epoch).unwrap().scores[victim], 100);
        for message in messages.take() {
            match message {
                SegmentMessage::Proposal { segment, manifest, tallies: Some(tallies), .. } => {
                    lowering_digests.extend(find_lowering_digest(segment, &manifest, &tallies))
                }
                SegmentMessage::Signature { digest, .. } => {
                    assert!(
                        !lowering_digests.contains(&digest.0),
                        "the worst tally of epoch {epoch} is signed"
                    )
                }
                _ => {}
            }
        }
        if !lowering_digests.is_empty() {
            return;
        }
        assert!(epoch < 200, "the dishonest member has proposed no selection");
    }
}

/// The reviewers refuse a report without that tally, so they must supply it.
#[test]
fn witness_that_answers_only_the_reviewers_does_not_suppress_the_report() {
    let mut simulation = Simulation::new(create_parameters(7));
    let first_link = Cell::new(None);
    simulation.set_message_filter(move |envelope| {
        let link = (envelope.sender, envelope.recipient);
        !Message::decode(&envelope.payload).is_ok_and(|message| is_tally(&message)) || {
            first_link.set(first_link.get().or(Some(link)));
            first_link.get() != Some(link)
        }
    });
    assert_eq!(wait_for_report(&mut simulation, 0, 0).unwrap().witness_count, 7);
    assert!(simulation.get_final_height() < Some(EPOCH_LENGTH + 16), "a later proposer made the report");
}

/// Expected to fail: "An absence during a stall" in docs/known-issues.md.
#[test]
#[should_panic(expected = "the absence is hidden")]
fn members_that_stop_the_chain_hide_no_absence() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 200, ..create_parameters(4) });
    wait_for_height(&mut simulation, 20);
    simulation.crash_node(2);
    simulation.set_message_filter(|envelope| envelope.sender != 3);
    simulation.advance_time(simulation.genesis.schedule.round_interval * 60);
    simulation.start_node(2);
    simulation.set_message_filter(|_| true);
    let score = wait_for_report(&mut simulation, 0, 0).unwrap().scores[2];
    assert!(score <= 80, "the absence is hidden: the score is {score}");
}
