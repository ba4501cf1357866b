//! P6 at every height and every correct member, while `f` members attack the collectors.

use std::collections::BTreeSet;
use std::time::Duration;

use pelagic_dishonest::{Behavior, DeadlockTarget};
use pelagic_protocol::types::identifiers::{Height, Position};
use pelagic_protocol::types::message::{AgreementMessage, Message};
use pelagic_protocol::{Config, rank_collectors};
use pelagic_simulator::overload::start_chain;
use pelagic_simulator::{
    Envelope, LATENCY_LIMIT, MessageOrdering, Parameters, Percentiles, Placement, Plan, Scenario, Simulation,
    Step,
};

use crate::support::{
    create_block, get_agreement, record_traffic, stop_chain_at, submit_to_all, wait_for_height,
};

/// Returns ten validators with as many collectors as dishonest members, so that those can hold all of them.
fn create_parameters(behavior: Behavior) -> Parameters {
    Parameters {
        committee_size: 10,
        epoch_length: 24,
        phase_window_ms: 500,
        config: Config { collector_count: 3, ..Config::default() },
        max_backlog: 1000,
        max_latency: Duration::from_millis(80),
        is_synchronous: true,
        latency_limit: Some(LATENCY_LIMIT),
        plan: Some(Plan::new(Placement::Collectors(1), behavior, 3)),
        ..Parameters::new_fault_free(1)
    }
}

/// The simulation checks `latency_limit` at each publication.
#[track_caller]
fn assert_timely_heights(simulation: &mut Simulation, height_count: u64) {
    let last_height = simulation.get_final_height().unwrap_or(0) + height_count;
    wait_for_height(simulation, last_height);
    simulation.advance_time(LATENCY_LIMIT);
    assert!(simulation.take_latencies().len() as u64 >= 7 * height_count);
}

#[test]
fn heights_are_timely_in_three_regions() {
    for scenario in [
        Scenario::CollectorCrashes,
        Scenario::CrashesAndLoss,
        Scenario::CollectorEquivocation,
        Scenario::CrashesAndForks,
    ] {
        let measurement = scenario.measure_latency(create_parameters(Behavior::Silent), 10);
        assert!(measurement.latencies.len() >= 70, "{scenario:?}");
        let median = Percentiles::from_latencies(measurement.latencies.clone()).median;
        assert!(median > Duration::from_millis(120), "{scenario:?}: {measurement}");
    }
}

#[test]
fn collectors_that_pace_their_outcomes_cause_no_growing_latency() {
    let mut simulation = Simulation::new(create_parameters(Behavior::PacedCollector { interval_ms: 600 }));
    assert_timely_heights(&mut simulation, 30);
}

#[test]
fn heights_are_timely_despite_false_deadlocks() {
    for (target, fork_probability) in
        [(DeadlockTarget::Current, 0.5), (DeadlockTarget::Next, 0.0), (DeadlockTarget::Nonexistent, 0.0)]
    {
        let parameters = create_parameters(Behavior::FalseDeadlocks { target, max_view: 3 });
        let mut simulation = Simulation::new(Parameters { fork_probability, ..parameters });
        assert_timely_heights(&mut simulation, 6);
        simulation.parameters.max_backlog = 0;
        simulation.advance_time(Duration::from_secs(30));
        simulation.parameters.max_backlog = 1000;
        assert_timely_heights(&mut simulation, 2);
        assert_eq!(simulation.get_counter("view_changes") > 0, fork_probability > 0.0);
    }
}

#[test]
fn latency_recovers_when_isolated_members_return() {
    let parameters = create_parameters(Behavior::Silent);
    let mut simulation = Simulation::new(Parameters {
        plan: None,
        epoch_length: 1000,
        regional_loss_probability: Some(0.0),
        config: Config::default(),
        ..parameters
    });
    let measure_median = |simulation: &mut Simulation| {
        simulation.advance_time(Duration::from_secs(3));
        simulation.take_latencies();
        simulation.advance_time(Duration::from_secs(3));
        let mut latencies = simulation.take_latencies();
        latencies.sort_unstable();
        latencies[latencies.len() / 2]
    };
    wait_for_height(&mut simulation, 1);
    let expected = measure_median(&mut simulation);
    simulation.parameters.latency_limit = None;
    simulation.execute_steps(&[Step::IsolateVictims, Step::AwaitHeights(10), Step::Heal]);
    let median = measure_median(&mut simulation);
    assert!(median < expected * 5 / 4, "median is {median:?}; it was {expected:?}");
}

#[test]
fn block_jitter_causes_no_retry() {
    for seed in 0..3 {
        let mut simulation = start_chain(Parameters {
            seed,
            plan: None,
            epoch_length: 1000,
            max_block_jitter: Duration::from_millis(400),
            max_backlog: 0,
            ..create_parameters(Behavior::Silent)
        });
        // Two candidates for an entry of the genesis need a view change.
        simulation.advance_time(Duration::from_secs(1));
        let count_retries = |simulation: &Simulation| {
            simulation.get_counter("retries") + simulation.get_counter("view_changes")
        };
        let genesis_count = count_retries(&simulation);
        simulation.parameters.max_backlog = 1000;
        assert_timely_heights(&mut simulation, 20);
        assert_eq!(count_retries(&simulation), genesis_count, "seed {seed}");
    }
}

/// The collectors spread several bitmaps and stop, and the backups' first tickets are lost. The only correct reserve
/// (C8) gets no signature, so the height depends on the backups.
#[test]
fn members_that_missed_the_tickets_sign_the_variants_of_the_backups() {
    let parameters = create_parameters(Behavior::LateEquivocatingCollector { delay_ms: 0 });
    let config = Config { backup_count: 10, ..parameters.config.clone() };
    let mut simulation =
        Simulation::new(Parameters { latency_limit: None, max_backlog: 0, config, ..parameters });
    simulation.advance_time(Duration::from_secs(30));
    let reserve = usize::from(rank_collectors(&simulation.genesis.committee.get_root(), 1, 10)[3]);
    let create_filter = |delivers_tickets: bool| {
        move |envelope: &Envelope| match Message::decode(&envelope.payload).unwrap() {
            Message::Announcement(_) => false,
            message => match get_agreement(&message) {
                // The collectors of height 2 would become proxies (C7).
                Some(message) if message.get_position() == Position::Height(Height(2)) => false,
                Some(AgreementMessage::Backup { .. }) => delivers_tickets,
                Some(AgreementMessage::Signature { .. }) => envelope.recipient != reserve,
                _ => true,
            },
        }
    };
    simulation.set_message_filter(create_filter(false));
    simulation.parameters.max_backlog = 1;
    simulation.advance_time(Duration::from_millis(700));
    simulation.execute_steps(&[Step::GoSilent, Step::Wait(Duration::from_secs(5))]);
    assert_eq!(simulation.get_final_height(), None);
    simulation.set_message_filter(create_filter(true));
    wait_for_height(&mut simulation, 1);
}

/// With exactly `q` members, only region 0 is within 160 ms of all.
#[test]
fn lead_moves_to_the_region_that_is_nearest_to_a_quorum() {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Parameters {
            committee_size: 7,
            epoch_length: 1000,
            regional_loss_probability: Some(0.0),
            ..Parameters::new_fault_free(seed)
        });
        wait_for_height(&mut simulation, 1);
        [5, 6].into_iter().for_each(|index| simulation.crash_node(index));
        let leaders = [10, 5].map(|seconds| {
            simulation.advance_time(Duration::from_secs(seconds));
            (
                simulation.nodes[1].get_status().unwrap().collector_index,
                simulation.get_counter("leader_changes"),
            )
        });
        assert!(leaders[0] == leaders[1] && leaders[0].0.is_multiple_of(3), "seed {seed}: {leaders:?}");
    }
}

fn start_regional_network(collector_count: usize) -> Simulation {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 22,
        is_synchronous: true,
        latency_limit: Some(LATENCY_LIMIT),
        epoch_length: 1000,
        regional_loss_probability: Some(0.0),
        config: Config { collector_count, ..Config::default() },
        ..Parameters::new_fault_free(1)
    });
    wait_for_height(&mut simulation, 10);
    simulation
}

/// Returns the highest latency at any member during `height_count` further heights.
fn measure_max_latency(simulation: &mut Simulation, height_count: u64) -> Duration {
    simulation.take_latencies();
    wait_for_height(simulation, simulation.get_final_height().unwrap() + height_count);
    simulation.take_latencies().into_iter().max().unwrap()
}

#[test]
fn member_gets_an_outcome_from_few_collectors() {
    let mut simulation = start_regional_network(6);
    // The first leaders' variants can start trials (C15), whose collectors have resigned by then.
    wait_for_height(&mut simulation, 20);
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_for_height(&mut simulation, 24);
    let (mut counts, mut targets) = ([0; 22], BTreeSet::new());
    for (envelope, message) in traffic.borrow().iter() {
        match get_agreement(message).filter(|message| message.get_position() == Position::Height(Height(23)))
        {
            Some(AgreementMessage::Outcome { .. }) => counts[envelope.recipient] += 1,
            Some(_) => drop(targets.insert(envelope.recipient)),
            None => {}
        }
    }
    // Three steps have one source each. The targets of a step get the copy of each collector, and the main source also
    // serves the farthest region, whose signatures are too late to name another.
    let mut others = (0..22).filter(|index| index % 3 != 2 && !targets.contains(index));
    assert!(others.clone().count() >= 4 && others.all(|index| counts[index] == 3), "{counts:?}, {targets:?}");
    counts.sort_unstable();
    assert!(counts[..8].iter().all(|count| *count == 3) && counts[21] <= 7, "{counts:?}");
}

#[test]
fn sources_that_sign_but_send_no_outcome_cause_one_slow_height() {
    let mut simulation = start_regional_network(8);
    let leader = usize::from(simulation.nodes[0].get_status().unwrap().collector_index);
    // All of the leader's region but one member, whose nearest collectors they are.
    let collectors = simulation.nodes[0].get_status().unwrap().collector_indices;
    let victim = (leader % 3..22).step_by(3).rfind(|index| !collectors.contains(&(*index as u16))).unwrap();
    simulation.set_message_filter(move |envelope| {
        let message = Message::decode(&envelope.payload).unwrap();
        let is_dishonest = envelope.sender % 3 == leader % 3 && envelope.sender != victim;
        let is_outcome = matches!(get_agreement(&message), Some(AgreementMessage::Outcome { .. }));
        !(is_dishonest && is_outcome && envelope.recipient == victim)
    });
    assert!(measure_max_latency(&mut simulation, 20) < LATENCY_LIMIT);
    let count_timeouts = |simulation: &Simulation| {
        simulation.get_counter("retries") + simulation.get_counter("source_timeouts")
    };
    let timeout_count = count_timeouts(&simulation);
    assert!(timeout_count > 0);
    assert!(measure_max_latency(&mut simulation, 20) < Duration::from_millis(500));
    assert_eq!(count_timeouts(&simulation), timeout_count);
}

/// With exactly `q` members, a region without a collector adds 80 ms to a height.
#[test]
fn each_region_keeps_a_collector() {
    let mut simulation = start_regional_network(2);
    (15..22).for_each(|index| simulation.crash_node(index));
    wait_for_height(&mut simulation, 64);
    let max_latency = measure_max_latency(&mut simulation, 16);
    assert!(max_latency < Duration::from_millis(440), "{max_latency:?}");
}

#[test]
fn lost_vote_of_an_exact_quorum_starts_no_view() {
    (0..16).for_each(|seed| lose_vote_of_exact_quorum(seed, MessageOrdering::Slowest));
}

/// A member sends its timeout just after the repeated vote, and independent delays let it overtake that.
#[test]
fn lost_vote_of_an_exact_quorum_starts_no_view_despite_reordering() {
    (0..16).for_each(|seed| lose_vote_of_exact_quorum(seed, MessageOrdering::Random));
}

fn lose_vote_of_exact_quorum(seed: u64, ordering: MessageOrdering) {
    let mut simulation = Simulation::new(Parameters::new_fault_free(seed));
    stop_chain_at(&mut simulation, 3);
    let plan = Plan::new(Placement::Random, pelagic_dishonest::Behavior::Silent, 0);
    simulation.parameters.plan = Some(Plan { ordering, ..plan });
    simulation.crash_node(3);
    // Two candidates for an entry of the genesis need a view change.
    let genesis_count = simulation.get_counter("view_changes");
    let (started_at, height) = (simulation.now, simulation.get_final_height().unwrap());
    simulation.set_message_filter(|envelope| envelope.sender != 0 && envelope.recipient != 0);
    let parent_hash = simulation.get_certified_hash(height).unwrap();
    submit_to_all(&mut simulation, create_block(height + 1, 1000, 1, parent_hash));
    simulation.advance_time(simulation.parameters.config.vote_timeout / 2);
    simulation.set_message_filter(|_| true);
    wait_for_height(&mut simulation, height + 1);
    assert_eq!(
        simulation.get_counter("view_changes"),
        genesis_count,
        "after {:?}",
        simulation.now - started_at
    );
}

/// With exactly `q` members, a leader needs the votes of the joiners.
#[test]
fn joiners_know_the_leader_and_the_standing_collectors_at_their_first_height() {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Parameters {
            committee_size: 31,
            epoch_length: 64,
            churn_probability: 1.0,
            is_synchronous: true,
            regional_loss_probability: Some(0.0),
            ..Parameters::new_fault_free(seed)
        });
        wait_for_height(&mut simulation, 62);
        let members = simulation.list_members(simulation.get_committee(1).unwrap());
        wait_for_height(&mut simulation, 64);
        simulation.advance_time(Duration::from_millis(200));
        let list_targets = |index: &usize| {
            let status = simulation.nodes[*index].get_status().unwrap();
            (status.collector_index, BTreeSet::from_iter(status.collector_indices))
        };
        let targets: Vec<_> = members.iter().map(list_targets).collect();
        assert!(members.iter().any(|index| *index >= 31));
        assert!(targets.iter().all(|other| *other == targets[0]), "seed {seed}: {targets:?}");
    }
}

/// Returns the p99 of the 16 heights that start 5 s after `f` members have crashed and the forks have begun, in milliseconds.
fn measure_first_forks(seed: u64) -> u128 {
    let parameters = Parameters {
        committee_size: 13,
        max_block_jitter: Duration::ZERO,
        ..Parameters::new_fault_free(seed)
    };
    Percentiles::from_latencies(Scenario::CrashesAndForks.measure_latency(parameters, 16).latencies)
        .tail
        .as_millis()
}

/// Each of the four steps of a fork takes 110 ms. A vote quorum that only the leader makes adds 40 ms.
/// The median of seven seeds omits those of the next test.
#[test]
fn each_region_combines_the_votes_of_an_exact_quorum_at_a_fork() {
    let mut tails_ms = Vec::from_iter((0..7).map(measure_first_forks));
    tails_ms.sort_unstable();
    assert!((440..500).contains(&tails_ms[3]), "{tails_ms:?}");
}

/// Expected to fail: "A region without a collector" in docs/known-issues.md. About one seed in twelve does.
#[test]
#[should_panic(expected = "the p99 is")]
fn each_region_has_its_collectors_five_seconds_after_their_crashes() {
    for seed in 0..100 {
        let tail_ms = measure_first_forks(seed);
        assert!((440..500).contains(&tail_ms), "seed {seed}: the p99 is {tail_ms} ms");
    }
}

/// Once the collectors have settled, every height keeps the limit of 500 ms.
#[test]
fn settled_regions_combine_the_votes_of_an_exact_quorum_at_every_fork() {
    let mut simulation = start_chain(Parameters {
        committee_size: 13,
        epoch_length: 1000,
        max_backlog: 1000,
        max_block_jitter: Duration::from_millis(1),
        is_synchronous: true,
        regional_loss_probability: Some(0.0),
        ..Parameters::new_fault_free(0)
    });
    (9..13).for_each(|index| simulation.crash_node(index));
    // A region gets a collector of a step only at a height without a fork whose witness it has.
    simulation.advance_time(Duration::from_secs(15));
    simulation.parameters.fork_probability = 0.5;
    let max_latency = measure_max_latency(&mut simulation, 16);
    assert!((440..500).contains(&max_latency.as_millis()), "{max_latency:?}");
}

/// The joiners get no final certificate from the usual senders, and no answer to a poll.
#[test]
fn joiners_get_the_handoff_certificate_although_the_standing_collectors_withhold_it() {
    let mut simulation = Simulation::new(Parameters {
        committee_size: 7,
        epoch_length: 32,
        churn_probability: 1.0,
        is_synchronous: true,
        ..Parameters::new_fault_free(0)
    });
    wait_for_height(&mut simulation, 28);
    let members = simulation.list_members(simulation.get_committee(1).unwrap());
    let joiner = *members.iter().find(|index| **index >= 7).expect("`churn_probability` is 1");
    let traffic = record_traffic(&mut simulation, |_| true);
    wait_for_height(&mut simulation, 30);
    let collectors = BTreeSet::from_iter(traffic.take().into_iter().filter_map(|(envelope, message)| {
        let is_outcome = matches!(get_agreement(&message), Some(AgreementMessage::Outcome { .. }));
        (is_outcome && envelope.recipient == joiner).then_some(envelope.sender)
    }));
    assert!((1..=2).contains(&collectors.len()), "{collectors:?}");
    simulation.set_message_filter(move |envelope| {
        let is_status = matches!(Message::decode(&envelope.payload), Ok(Message::Status(_)));
        envelope.recipient != joiner || !is_status && !collectors.contains(&envelope.sender)
    });
    wait_for_height(&mut simulation, 32);
    let has_certificate = |simulation: &Simulation| simulation.nodes[joiner].read_certificate(32).is_some();
    assert!(simulation.run_until(simulation.genesis.schedule.round_interval / 2, has_certificate));
}
