//! Blocks that arrive faster than one height's three round trips.

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_dishonest::Behavior;
use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{AgreementMessage, Announcement, Lane, Message, Subject};
use pelagic_protocol::types::report::Step;
use pelagic_protocol::types::statement::Statement;
use pelagic_protocol::{Bytes, Config};
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{Envelope, LATENCY_LIMIT, MessageOrdering, Parameters, Placement, Plan, Simulation};

use crate::support::{
    create_block, get_agreement, get_subject, get_vote, mark_dishonest, record_traffic, stop_chain_at,
    submit_to_all, wait_for_height, wait_until,
};

/// Submits `count` blocks above the final one at once.
fn submit_blocks(simulation: &mut Simulation, count: u64) {
    let final_height = simulation.get_final_height().unwrap();
    let mut parent_hash = simulation.get_certified_hash(final_height).unwrap();
    for height in final_height + 1..=final_height + count {
        let block = create_block(height, 1000 + height, height as u8, parent_hash);
        submit_to_all(simulation, block);
        parent_hash = block.block_hash;
    }
}

/// Submits `count` blocks at once. Returns the time until all running members serve them, and the messages per height.
fn measure_burst(simulation: &mut Simulation, count: u64) -> (Duration, u64) {
    let (started_at, message_count) = (simulation.now, simulation.get_counter("certification_messages"));
    let final_height = simulation.get_final_height().unwrap();
    submit_blocks(simulation, count);
    wait_until(simulation, |simulation| {
        let mut running = simulation.nodes.iter().filter(|node| node.is_running());
        running.all(|node| node.get_published_height() == Some(final_height + count))
    });
    (simulation.now - started_at, (simulation.get_counter("certification_messages") - message_count) / count)
}

fn create_regional_simulation(seed: u64) -> Simulation {
    Simulation::new(Parameters {
        committee_size: 13,
        epoch_length: 1000,
        regional_loss_probability: Some(0.0),
        ..Parameters::new_fault_free(seed)
    })
}

/// Expected to fail in about a third of the seeds: "The first heights after a start" in docs/known-issues.md. Three collectors
/// per step and one outcome per member are 156 messages, which leaves none for the leases that a start renews.
#[test]
#[should_panic(expected = "messages per height")]
fn burst_of_40_blocks_after_a_start_takes_at_most_156_messages_per_height() {
    for seed in 1..48 {
        let mut simulation = create_regional_simulation(seed);
        stop_chain_at(&mut simulation, 3);
        let [_, message_count] = [1, 40].map(|count| measure_burst(&mut simulation, count).1);
        assert!(message_count <= 156, "seed {seed} takes {message_count} messages per height");
    }
}

#[test]
fn burst_of_40_blocks_in_three_regions_drains_within_the_latency_limit_with_fewer_messages() {
    let mut simulation = create_regional_simulation(1);
    let traffic = record_traffic(&mut simulation, |_| true);
    stop_chain_at(&mut simulation, 3);
    let [(_, single_count), (duration, burst_count)] =
        [1, 40].map(|count| measure_burst(&mut simulation, count));
    assert!(duration < LATENCY_LIMIT, "{duration:?}");
    assert!(
        5 * burst_count < 3 * single_count,
        "{burst_count} messages per height, and {single_count} for one"
    );
    // The lag ends before the last two heights.
    let (positions, height_count) = (Position::Height(Height(5))..=Position::Height(Height(42)), 38);
    let (mut collectors, mut signatures) = (BTreeSet::new(), BTreeSet::new());
    let (mut outcome_count, mut late_vote_count) = (0, 0);
    for (Envelope { sender, recipient, .. }, message) in traffic.take() {
        match message {
            Message::Announcement(Announcement { step, .. }) => drop(collectors.insert((sender, step))),
            Message::LateVote { height } => late_vote_count += u64::from(height > Height(4)),
            Message::Agreement(message) if positions.contains(&message.get_position()) => match *message {
                // Unlike that of a single block, a signature goes only to the standing collectors, and to each once.
                AgreementMessage::Signature { subject, .. } => {
                    let (position, step) = (subject.get_position(), subject.get_step());
                    assert!(collectors.contains(&(recipient, step)), "{subject:?} for {recipient}");
                    assert!(
                        signatures.insert((sender, recipient, position, step)),
                        "{subject:?} is repeated"
                    );
                }
                AgreementMessage::Outcome { .. } => outcome_count += 1,
                message => panic!("{message:?} is needless"),
            },
            _ => {}
        }
    }
    // The collectors of a step send its outcome to each other, and each other member gets one. The four members of the
    // farthest region sign too late to name a source, so the main one serves them as well (C3).
    let copy_counts = Step::VALUES.map(|step| {
        let count = collectors.iter().filter(|(_, other)| *other == step).count();
        count * (count - 1) + (13 - count) + 4
    });
    assert!(outcome_count <= height_count * copy_counts.iter().sum::<usize>(), "{outcome_count} outcomes");
    // Only the four outside the bitmap tell the witness.
    assert!(late_vote_count <= 40 * 4, "{late_vote_count} late votes");
    // Three collectors of a step get 12 signatures each, and send 20 outcomes. Any other message counts against that.
    assert!(burst_count - late_vote_count / 40 <= 3 * (3 * 12 + 20), "{burst_count} messages per height");
}

/// C3: each of the 13 members sends to three collectors per step, and gets one outcome, even if its signatures arrive after
/// the height is final.
#[test]
fn burst_takes_one_outcome_per_member_and_step_once_the_collectors_have_settled() {
    let mut simulation = create_regional_simulation(1);
    stop_chain_at(&mut simulation, 20);
    let traffic = record_traffic(&mut simulation, |_| true);
    let (duration, _) = measure_burst(&mut simulation, 40);
    assert!(duration < LATENCY_LIMIT, "{duration:?}");
    // The pause has ended each subscription, so the main source also serves the farthest region in the first round trip.
    // The lag ends before the last two heights.
    let (positions, traffic) = (Position::Height(Height(41))..=Position::Height(Height(58)), traffic.take());
    let messages = traffic.iter().filter_map(|(_, message)| get_agreement(message));
    let message_count = messages.filter(|message| positions.contains(&message.get_position())).count();
    assert!(message_count <= 18 * 13 * 3 * 4, "{message_count} messages for 18 heights");
}

/// C11: before the first height, the coalition takes every lease of the partial signatures and receipts.
#[test]
fn burst_drains_while_silent_collectors_hold_every_lease() {
    let committee_size = 37;
    let mut simulation = Simulation::new(Parameters {
        committee_size,
        epoch_length: 1000,
        regional_loss_probability: Some(0.0),
        max_backlog: 0,
        ..Parameters::new_fault_free(1)
    });
    wait_until(&mut simulation, |simulation| {
        simulation.nodes.iter().all(|node| node.get_status().is_some_and(|status| status.has_share))
    });
    let dishonest_count = simulation.get_fault_bound();
    (0..dishonest_count).for_each(|index| mark_dishonest(&mut simulation, index));
    simulation.set_message_filter(move |envelope| {
        envelope.sender >= dishonest_count || envelope.lane != Lane::Certification
    });
    let pairs =
        (0..dishonest_count).flat_map(|sender| (0..committee_size).map(move |recipient| (sender, recipient)));
    let announce_leases = |simulation: &mut Simulation| {
        for (sender, recipient) in pairs.clone() {
            for step in [Step::Sign, Step::Store].into_iter().filter(|_| sender != recipient) {
                let announcement = Announcement { step, lease_ms: u32::MAX, lead: None };
                let payload = Message::Announcement(announcement).encode().into();
                simulation.inject_message(Envelope { sender, recipient, lane: Lane::Certification, payload });
            }
        }
        simulation.advance_time(Duration::from_millis(500));
    };
    announce_leases(&mut simulation);
    stop_chain_at(&mut simulation, 2);
    announce_leases(&mut simulation);
    let (duration, _) = measure_burst(&mut simulation, 24);
    assert!(duration < 2 * LATENCY_LIMIT, "{duration:?}");
}

/// C9: only two members run, so no height gets a vote quorum. The other member votes at eight. If the restarted one had
/// still reserved the first height, it signs a timeout there instead (S17).
#[test]
fn restarted_member_votes_only_at_the_first_height_of_a_backlog() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 1000, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 3);
    simulation.crash_node(0);
    simulation.start_node(0);
    simulation.advance_time(Duration::from_secs(5));
    // The leader's votes would be no messages.
    let leader = usize::from(simulation.nodes[1].get_status().unwrap().collector_index);
    let other_index = if leader == 1 { 2 } else { 1 };
    (1..4).filter(|index| *index != other_index).for_each(|index| simulation.crash_node(index));
    let traffic = record_traffic(&mut simulation, |_| true);
    submit_blocks(&mut simulation, 10);
    simulation.advance_time(Duration::from_secs(1));
    let traffic = traffic.take();
    let highest_votes = [0, other_index].map(|index| {
        let sent = traffic.iter().filter(|(envelope, _)| envelope.sender == index);
        sent.filter_map(|(_, message)| Some(get_subject(message)?.get_position())).max()
    });
    assert_eq!(highest_votes, [4, 11].map(|height| Some(Position::Height(Height(height)))));
}

/// V1: only two members run, so no height gets a vote quorum.
#[test]
fn only_the_lowest_height_of_a_stalled_backlog_signs_timeouts() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 1000, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 3);
    [2, 3].into_iter().for_each(|index| simulation.crash_node(index));
    let traffic = record_traffic(&mut simulation, |_| true);
    submit_blocks(&mut simulation, 10);
    simulation.advance_time(Duration::from_secs(10));
    let traffic = traffic.take();
    let subjects = traffic.iter().filter_map(|(_, message)| get_subject(message));
    let timeouts =
        subjects.filter(|subject| matches!(subject, Subject::Statement(Statement::Timeout { .. })));
    assert_eq!(timeouts.map(Subject::get_position).max(), Some(Position::Height(Height(4))));
}

/// Round trips in which several rounds pass, and their round intervals, in milliseconds.
const LONG_ROUND_TRIPS: [(u64, u64); 2] = [(1000, 500), (200, 50)];

/// Returns a new chain whose checker allows each height four round trips.
fn create_long_round_trips(seed: u64, round_trip: Duration, round_interval_ms: u64) -> Simulation {
    Simulation::new(Parameters {
        epoch_length: 100_000,
        round_interval_ms,
        phase_window_ms: 5000,
        config: Config::new(round_trip.max(Config::default().max_round_trip)),
        max_backlog: 1000,
        max_latency: round_trip / 2,
        is_synchronous: true,
        latency_limit: Some(round_trip * 4),
        plan: Some(Plan {
            ordering: MessageOrdering::Slowest,
            ..Plan::new(Placement::Random, Behavior::Silent, 0)
        }),
        ..Parameters::new_fault_free(seed)
    })
}

/// Expected to fail: "The first heights after a start" in docs/known-issues.md. About one seed in six does.
#[test]
#[should_panic(expected = "published height 5 after")]
fn first_heights_on_long_round_trips_take_four_round_trips() {
    for seed in 1..60 {
        for (round_trip_ms, round_interval_ms) in LONG_ROUND_TRIPS {
            let round_trip = Duration::from_millis(round_trip_ms);
            wait_for_height(&mut create_long_round_trips(seed, round_trip, round_interval_ms), 80);
        }
    }
}

#[test]
fn long_round_trips_and_short_rounds_grow_no_backlog() {
    for (round_trip_ms, round_interval_ms) in LONG_ROUND_TRIPS {
        let round_trip = Duration::from_millis(round_trip_ms);
        let mut simulation = create_long_round_trips(1, round_trip, round_interval_ms);
        wait_until(&mut simulation, |simulation| {
            simulation.nodes.iter().all(|node| node.get_published_height() >= Some(4))
        });
        // C9: height 5 may wait from its round until the first height is final, which takes three round trips.
        let max_wait = round_trip * 3 - simulation.genesis.schedule.round_interval * 4;
        simulation.parameters.latency_limit = Some(round_trip * 4 + max_wait);
        wait_for_height(&mut simulation, 1 + 3 * round_trip_ms / round_interval_ms);
        simulation.advance_time(round_trip);
        simulation.parameters.latency_limit = Some(round_trip * 4);
        wait_for_height(&mut simulation, 80);
        assert!(simulation.take_latencies().len() > 4 * 70);
    }
}

/// The timeouts are as long as an overload makes them.
#[test]
fn height_whose_reduced_targets_have_crashed_waits_for_no_timeout() {
    let timeout = Duration::from_secs(10);
    let mut simulation = Simulation::new(Parameters {
        committee_size: 13,
        epoch_length: 1000,
        config: Config { vote_timeout: timeout, retry_delay: timeout, ..Config::default() },
        ..Parameters::new_fault_free(1)
    });
    stop_chain_at(&mut simulation, 3);
    let mut indices = simulation.rank_placement(Placement::Collectors(4));
    let leader = usize::from(simulation.nodes[0].get_status().unwrap().collector_index);
    indices.sort_by_key(|index| *index != leader);
    indices[..4].iter().for_each(|index| simulation.crash_node(*index));
    let (duration, _) = measure_burst(&mut simulation, 10);
    assert!(duration < LATENCY_LIMIT, "{duration:?}");
}

/// While finality lags, the part of these routes above `max_round_trip` counts as a queue (C10).
#[test]
fn lag_ends_with_its_backlog_on_long_routes() {
    let mut simulation = Simulation::new(Parameters {
        epoch_length: 1000,
        max_latency: Duration::from_millis(400),
        ..Parameters::new_with_hardware(1, 13)
    });
    stop_chain_at(&mut simulation, 3);
    let [(_, count_before), _, (_, count_after)] = [1, 8, 1].map(|count| {
        simulation.advance_time(Duration::from_secs(5));
        measure_burst(&mut simulation, count)
    });
    // A lagging height has fewer targets and no timeouts, and so about a fifth of the messages.
    assert!(
        3 * count_after > count_before,
        "{count_before} messages before the burst, {count_after} after it"
    );
}

/// Returns five of seven members, without blocks. Their idle links have so much jitter that it counts as an overload.
fn start_jittery_quorum(seed: u64) -> Simulation {
    let mut simulation = start_chain(Parameters {
        max_backlog: 0,
        max_latency: Duration::from_millis(40),
        ..Parameters::new_with_hardware(seed, 7)
    });
    (5..7).for_each(|index| simulation.crash_node(index));
    simulation.parameters.get_hardware().max_jitter = Duration::from_millis(100);
    simulation
}

/// The burst starts a lag that lasts (C9). Each fork needs every member's timeout.
#[test]
fn forks_that_one_member_sees_stay_timely_after_a_burst_under_jitter() {
    let mut simulation = start_jittery_quorum(0);
    let (round_interval, mut deadlines) = (simulation.genesis.schedule.round_interval, Vec::new());
    for byte in 1..=60 {
        let (height, parent_hash) = (u64::from(byte), Bytes([byte - 1; 32]));
        if byte % 3 == 0 {
            let sibling = create_block(height, height, 100 + byte, parent_hash);
            simulation.submit_block(usize::from(byte % 5), sibling).unwrap();
        }
        submit_to_all(&mut simulation, create_block(height, height, byte, parent_hash));
        deadlines.push(simulation.now + LATENCY_LIMIT);
        if !(10..16).contains(&height) {
            simulation.advance_time(round_interval);
        }
        let due_height = deadlines.partition_point(|deadline| *deadline <= simulation.now) as u64;
        assert!(simulation.get_final_height().unwrap_or(0) >= due_height, "P6: height {due_height} is late");
    }
}

/// The leader completes the quorum, and returns without any vote.
#[test]
fn reconnection_repeats_a_whole_backlog_under_jitter() {
    let mut simulation = start_jittery_quorum(0);
    submit_burst(&mut simulation, 16);
    simulation.advance_time(Duration::from_secs(5));
    let leader = usize::from(simulation.nodes[0].get_status().unwrap().collector_index);
    simulation.crash_node(leader);
    submit_burst(&mut simulation, 32);
    simulation.advance_time(Duration::from_secs(5));
    let started_at = simulation.now;
    let traffic = record_traffic(&mut simulation, |_| true);
    simulation.start_node(leader);
    submit_burst(&mut simulation, 32);
    wait_for_height(&mut simulation, 17);
    let senders = traffic.take().into_iter().filter_map(|(envelope, message)| {
        let position = get_vote(&message)?.instance.get_position();
        (envelope.recipient == leader && position > Position::Height(Height(19))).then_some(envelope.sender)
    });
    assert_eq!(BTreeSet::from_iter(senders), BTreeSet::from_iter((0..5).filter(|index| *index != leader)));
    let retry_count = simulation.get_counter("retries");
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_for_height(&mut simulation, 32);
    let duration = simulation.now - started_at;
    assert!(duration <= LATENCY_LIMIT, "P6: the backlog drains in {duration:?}");
    // The timer of height 17 still runs at a member that its final certificate has not reached.
    let late_members = BTreeSet::from_iter(traffic.take().into_iter().filter_map(|(envelope, message)| {
        let message = get_agreement(&message)?;
        let is_retry = matches!(message, AgreementMessage::Signature { is_retry: true, .. });
        (is_retry && message.get_position() == Position::Height(Height(17))).then_some(envelope.sender)
    }));
    assert_eq!(simulation.get_counter("retries"), retry_count + late_members.len() as u64);
}

/// Each crash loses the unsynced history, so the member may start more than a window below the burst (C14).
#[test]
fn restart_within_a_burst_drains_within_the_latency_limit_under_jitter() {
    (0..40).for_each(assert_timely_restarts_within_bursts);
}

/// C14: node 3 returns more than a window behind. The timeouts are as long as an overload makes them.
#[test]
fn returning_member_keeps_the_messages_above_its_window() {
    let timeout = Duration::from_secs(10);
    for seed in 0..3 {
        let mut simulation = start_chain(Parameters {
            max_backlog: 0,
            max_latency: Duration::from_millis(40),
            config: Config { vote_timeout: timeout, retry_delay: timeout, ..Config::default() },
            ..Parameters::new_with_hardware(seed, 4)
        });
        simulation.crash_node(3);
        for last_height in [16, 32, 48] {
            submit_burst(&mut simulation, last_height);
            simulation.advance_time(Duration::from_secs(2));
        }
        // The last burst is certified, and then needs the receipts of node 3.
        record_traffic(&mut simulation, |message| {
            !matches!(get_subject(message), Some(Subject::Receipt { .. }))
        });
        submit_burst(&mut simulation, 64);
        simulation.advance_time(Duration::from_secs(1));
        assert!(simulation.get_certified_hash(64).is_some() && simulation.get_final_height() == Some(48));
        simulation.crash_node(2);
        simulation.set_message_filter(|_| true);
        simulation.start_node(3);
        let is_final =
            simulation.run_until(LATENCY_LIMIT, |simulation| simulation.get_final_height() == Some(64));
        assert!(is_final, "P6: seed {seed} has the final height {:?}", simulation.get_final_height());
    }
}

/// The leader has combined a burst, and its crash loses every copy. No timeout or retry expires during the test.
#[test]
fn restarted_collector_sends_the_outcomes_in_its_journal() {
    let mut simulation = Simulation::new(Parameters { epoch_length: 1000, ..Parameters::new_fault_free(1) });
    stop_chain_at(&mut simulation, 3);
    let leader = usize::from(simulation.nodes[0].get_status().unwrap().collector_index);
    simulation.set_message_filter(move |envelope| envelope.sender != leader);
    submit_blocks(&mut simulation, 6);
    simulation.advance_time(Duration::from_millis(20));
    simulation.crash_node(leader);
    let traffic = record_traffic(&mut simulation, |message| {
        !matches!(get_subject(message), Some(Subject::Certificate { .. }))
    });
    simulation.start_node(leader);
    simulation.advance_time(Duration::from_millis(60));
    let positions = BTreeSet::from_iter(traffic.take().into_iter().filter_map(|(envelope, message)| {
        let AgreementMessage::Outcome { outcome, .. } = get_agreement(&message)? else { return None };
        Some(outcome.get_position())
            .filter(|position| envelope.sender == leader && *position > Position::Height(Height(3)))
    }));
    assert_eq!(positions.len(), 6, "{positions:?}");
}

/// Submits the 16 blocks up to `last_height`.
fn submit_burst(simulation: &mut Simulation, last_height: u8) {
    for height in last_height - 15..=last_height {
        submit_to_all(
            simulation,
            create_block(height.into(), height.into(), height, Bytes([height - 1; 32])),
        );
    }
}

fn assert_timely_restarts_within_bursts(seed: u64) {
    let mut simulation = start_jittery_quorum(seed);
    for burst_index in 0..8 {
        simulation.advance_time(Duration::from_secs(5));
        let last_height = 16 * (burst_index + 1);
        submit_burst(&mut simulation, last_height);
        simulation.advance_time(Duration::from_millis(150 + 50 * u64::from(burst_index)));
        let (index, started_at) = (usize::from(burst_index % 5), simulation.now);
        simulation.crash_node(index);
        simulation.start_node(index);
        wait_for_height(&mut simulation, last_height.into());
        let duration = simulation.now - started_at;
        assert!(duration <= LATENCY_LIMIT, "P6: burst {burst_index} of seed {seed} drains in {duration:?}");
    }
}
