//! Dishonest dealers that give each correct member another completion of the largest size (P8, R4).

use std::time::Duration;

use pelagic_dishonest::create_ticket;
use pelagic_protocol::types::completion::Completion;
use pelagic_protocol::types::entry::CompleteDealing;
use pelagic_protocol::types::message::{Contribution, Request};
use pelagic_protocol::{Bytes, Config};
use pelagic_simulator::{Parameters, Simulation};

use self::Schedule::{Absent, Cheating, Consistent, Equivocating, Mixed, Proposing, Restarting, Withholding};
use crate::coalition::{ACTIVATE_POSITION, Coalition, OPEN_POSITION};

/// What the `f` members with the lowest indices do. They never vote or endorse.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Schedule {
    Absent,
    /// They register and deal, acknowledge nothing, and each announces one completion.
    Consistent,
    /// Each correct member gets another dealing from each of them, with an invalid sub-share.
    Cheating,
    /// Like `Consistent`, but each serves its completion to one correct member only.
    Withholding,
    /// Each correct member gets another completion from each of them.
    Equivocating,
    /// Like `Equivocating`, and a correct dealer restarts once all correct members have been announced its completion.
    Restarting,
    /// Each equivocates, and proposes three drafts with new completions, of which nobody serves the last.
    Proposing,
    /// Like `Proposing`, but a third of them withhold instead, and another third serve nothing. They acknowledge just
    /// enough dealings to make the correct members ready one phase window before the other correct dealers complete.
    Mixed,
}

const SCHEDULES: [Schedule; 8] =
    [Absent, Consistent, Cheating, Withholding, Equivocating, Restarting, Proposing, Mixed];

/// Returns a lead of `window_count` phase windows up to the CarryOver.
fn create_parameters(
    seed: u64,
    committee_size: usize,
    phase_window_ms: u64,
    window_count: u64,
) -> Parameters {
    Parameters {
        committee_size,
        epoch_length: 64,
        round_interval_ms: phase_window_ms * window_count / 30,
        phase_window_ms,
        corrupts_shadows: false,
        ..Parameters::new_fault_free(seed)
    }
}

fn is_sealed(coalition: &Coalition) -> bool {
    coalition.simulation.get_committee(1).is_some()
}

/// Returns the unsigned completion of each dishonest dealer.
fn announce_completions(coalition: &mut Coalition, schedule: Schedule) -> Vec<Completion> {
    let (fault_bound, correct) = (coalition.dishonest.len(), coalition.correct.clone());
    let dealers =
        Vec::from_iter((0..fault_bound).map(|index| coalition.announce_dealing(index, None, &correct)));
    (0..fault_bound).for_each(|index| coalition.wait_for_acknowledgements(index));
    let completions =
        Vec::from_iter(dealers.iter().map(|dealer| coalition.create_completion(dealer, fault_bound)));
    for (dealer, completion) in completions.iter().enumerate() {
        let common = coalition.serve_variant(dealer, completion.clone());
        for &recipient in &correct {
            let (named, is_served) = match (schedule, dealer % 3) {
                (Consistent, _) => (common, true),
                (Withholding, _) | (Mixed, 1) => (common, recipient == correct[dealer]),
                (Mixed, 2) => (common, false),
                _ => (coalition.serve_variant(dealer, completion.clone()), true),
            };
            coalition
                .ignored_requests
                .extend((!is_served).then_some((recipient, Request::Completion(named.completion_hash))));
            coalition.announce_completion(named, recipient);
        }
    }
    completions
}

/// Replaces the drafts whenever the correct members have downloaded as many completions as one of them has.
fn propose_unfinished_drafts(coalition: &mut Coalition, completions: &[Completion]) {
    let (fault_bound, quorum) = (completions.len(), coalition.simulation.genesis.committee.get_quorum());
    coalition.wait_until(|coalition| {
        (fault_bound..quorum).all(|dealer| coalition.completion_hashes.contains_key(&dealer))
    });
    for _ in 0..3 {
        for proposer in 0..fault_bound {
            let mut names = Vec::from_iter((0..quorum).map(|dealer| match completions.get(dealer) {
                Some(completion) => coalition.serve_variant(dealer, completion.clone()),
                None => CompleteDealing {
                    dealer: dealer as u16,
                    dealing_hash: coalition.dealing_hashes[&dealer],
                    completion_hash: coalition.completion_hashes[&dealer],
                },
            }));
            // Endorsers start their downloads at the proposer's index.
            names[(proposer + quorum - 1) % quorum].completion_hash = Bytes(coalition.rng.generate_array());
            coalition.announce_draft(proposer, ACTIVATE_POSITION, names);
        }
        let count = coalition.served_completion_count + coalition.correct.len() * (fault_bound - 1);
        while coalition.served_completion_count < count && !is_sealed(coalition) {
            coalition.advance_step();
        }
    }
}

/// Restarts the correct dealer `index` once its completion has arrived, and announces it new variants of `completions`.
fn restart_dealer(coalition: &mut Coalition, index: usize, completions: &[Completion]) {
    let wait_for_delivery = |coalition: &mut Coalition| {
        let deadline = coalition.simulation.now + Duration::from_millis(100);
        coalition.wait_until(|coalition| coalition.simulation.now >= deadline);
    };
    coalition.wait_until(|coalition| coalition.completion_hashes.contains_key(&index));
    wait_for_delivery(coalition);
    coalition.simulation.crash_node(index);
    coalition.simulation.start_node(index);
    wait_for_delivery(coalition);
    for (dealer, completion) in completions.iter().enumerate() {
        let named = coalition.serve_variant(dealer, completion.clone());
        let contribution =
            Contribution { ceremony: OPEN_POSITION, dealing: Some(named.dealing_hash), ..Default::default() };
        coalition.send_message(dealer, index, contribution);
        coalition.announce_completion(named, index);
    }
}

/// Runs until epoch 1 is sealed. Returns the simulation, and the time since the start of the lead.
fn run_schedule(parameters: Parameters, schedule: Schedule) -> (Simulation, Duration) {
    let simulation = Simulation::new(parameters);
    let fault_bound = simulation.get_fault_bound();
    let mut coalition = Coalition::new(simulation, (0..fault_bound).collect());
    let correct = coalition.correct.clone();
    coalition.submit_roster();
    if schedule != Absent {
        (0..fault_bound).for_each(|index| drop(coalition.register_key(index, false)));
    }
    (1..=coalition.simulation.parameters.epoch_length / 2)
        .for_each(|height| coalition.wait_for_height(height));
    let lead_start = coalition.simulation.now;
    coalition.simulation.statistics.take();
    match schedule {
        Absent => {}
        Cheating => {
            coalition.wait_for_dealings();
            for dealer in 0..fault_bound {
                correct
                    .iter()
                    .for_each(|&victim| drop(coalition.announce_dealing(dealer, Some(victim), &[victim])));
            }
        }
        _ => {
            coalition.wait_for_dealings();
            let completions = announce_completions(&mut coalition, schedule);
            if schedule == Restarting {
                restart_dealer(&mut coalition, correct[0], &completions);
            }
            if schedule == Mixed {
                coalition.acknowledge_dealings(&correct[..correct.len() - fault_bound.div_ceil(3)]);
            }
            if matches!(schedule, Proposing | Mixed) {
                propose_unfinished_drafts(&mut coalition, &completions);
            }
        }
    }
    while !is_sealed(&coalition) {
        coalition.advance_step();
    }
    let duration = coalition.simulation.now - lead_start;
    (coalition.simulation, duration)
}

/// Returns how many dishonest members have a better ticket than every correct one.
fn count_leading_tickets(simulation: &Simulation) -> usize {
    let Simulation { nodes, genesis, .. } = simulation;
    let mut indices = Vec::from_iter(0..nodes.len());
    indices.sort_by_cached_key(|index| {
        create_ticket(&nodes[*index].keys, &genesis.hash, &genesis.committee, ACTIVATE_POSITION)
            .compute_priority()
    });
    indices.iter().take_while(|index| **index < simulation.get_fault_bound()).count()
}

/// With 400 members, the downloads of one draft last many times `D`. Here a short `D` has that effect.
fn assert_bounded_downloads(schedule: Schedule, max_multiple: u64) {
    let [absent_size, size] = [Absent, schedule].map(|schedule| {
        let config = Config { endorsement_delay: Duration::from_millis(50), ..Config::default() };
        let (simulation, _) =
            run_schedule(Parameters { config, ..create_parameters(1, 16, 2000, 30) }, schedule);
        assert_eq!(simulation.get_counter("handoffs"), 1, "P8: {schedule:?}");
        simulation.get_counter("ceremony_bytes")
    });
    assert!(
        size <= max_multiple * absent_size,
        "{size} bytes with f equivocating dealers, and {absent_size} with f absent"
    );
}

#[test]
fn equivocating_dealers_do_not_multiply_the_downloads() {
    assert_bounded_downloads(Equivocating, 3);
}

#[test]
fn equivocating_dealers_do_not_multiply_the_downloads_after_a_correct_dealer_restarts() {
    // The restarted member downloads everything again.
    assert_bounded_downloads(Restarting, 4);
}

#[test]
#[ignore = "a measurement; it reads MEMBER_COUNT, WINDOW_MS, WINDOW_COUNT, SEEDS and SCHEDULES"]
fn print_handoff_costs() {
    let read_variable = |name| std::env::var(name).expect(name);
    let [member_count, window_ms, window_count] =
        ["MEMBER_COUNT", "WINDOW_MS", "WINDOW_COUNT"].map(|name| read_variable(name).parse::<u64>().unwrap());
    let mut schedules = SCHEDULES.to_vec();
    schedules.retain(|schedule| read_variable("SCHEDULES").contains(&format!("{schedule:?}")));
    for seed in read_variable("SEEDS").split_whitespace().map(|seed| seed.parse().unwrap()) {
        for &schedule in &schedules {
            let parameters = create_parameters(seed, member_count as usize, window_ms, window_count);
            let (simulation, duration) = run_schedule(parameters, schedule);
            let correct_count = member_count - simulation.get_fault_bound() as u64;
            let [size, job_count] = ["ceremony_bytes", "arithmetic_jobs"]
                .map(|name| simulation.get_counter(name) / correct_count);
            println!(
                "{member_count} members, seed {seed}, {schedule:?}, {} leading tickets: {} handoffs after \
                 {duration:.0?}; per member {} kB, {job_count} jobs",
                count_leading_tickets(&simulation),
                simulation.get_counter("handoffs"),
                size / 1000,
            );
        }
    }
}
