//! Dishonest dealers that give each correct member another completion of the largest size (P8, R4).

use std::time::Duration;

use pelagic_dishonest::create_ticket;
use pelagic_protocol::Bytes;
use pelagic_protocol::types::completion::Completion;
use pelagic_protocol::types::entry::CompleteDealing;
use pelagic_simulator::{Parameters, Simulation};

use crate::coalition::{ACTIVATE_POSITION, Coalition};

/// What the `f` members with the lowest indices do. They never acknowledge or endorse.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Schedule {
    Absent,
    /// They register and deal, and each announces one completion.
    Consistent,
    /// Each correct member gets another completion from each of them.
    Equivocating,
    /// Each also proposes two drafts with new completions, of which nobody serves the last.
    Proposing,
}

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

fn announce_unfinished_drafts(coalition: &mut Coalition, completions: &[Completion]) {
    let quorum = coalition.simulation.genesis.committee.get_quorum();
    for proposer in coalition.dishonest.clone() {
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
}

/// Runs until epoch 1 is sealed. Returns the simulation, and the time since the start of the lead.
fn run_schedule(parameters: Parameters, schedule: Schedule) -> (Simulation, Duration) {
    let simulation = Simulation::new(parameters);
    let dishonest = Vec::from_iter(0..simulation.get_fault_bound());
    let mut coalition = Coalition::new(simulation, dishonest.clone());
    coalition.submit_roster();
    if schedule > Schedule::Absent {
        dishonest.iter().for_each(|index| drop(coalition.register_key(*index, false)));
    }
    (1..=coalition.simulation.parameters.epoch_length / 2)
        .for_each(|height| coalition.wait_for_height(height));
    let lead_start = coalition.simulation.now;
    coalition.simulation.statistics.take();
    let is_sealed = |coalition: &Coalition| coalition.simulation.get_committee(1).is_some();
    if schedule > Schedule::Absent {
        coalition.wait_for_dealings();
        let dealers = Vec::from_iter(dishonest.iter().map(|index| coalition.announce_dealing(*index, false)));
        dishonest.iter().for_each(|index| coalition.wait_for_acknowledgements(*index));
        let completions =
            Vec::from_iter(dealers.iter().map(|dealer| coalition.create_completion(dealer, dishonest.len())));
        for (dealer, completion) in completions.iter().enumerate() {
            let mut named = coalition.serve_variant(dealer, completion.clone());
            for recipient in coalition.correct.clone() {
                coalition.announce_completion(named, recipient);
                if schedule >= Schedule::Equivocating {
                    named = coalition.serve_variant(dealer, completion.clone());
                }
            }
        }
        if schedule == Schedule::Proposing {
            coalition.wait_until(|coalition| coalition.completion_hashes.len() == coalition.correct.len());
            announce_unfinished_drafts(&mut coalition, &completions);
            let count = coalition.served_completion_count + coalition.correct.len() * (dishonest.len() - 1);
            while coalition.served_completion_count < count && !is_sealed(&coalition) {
                coalition.advance_step();
            }
            announce_unfinished_drafts(&mut coalition, &completions);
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

#[test]
#[ignore = "a measurement; it reads MEMBER_COUNT, WINDOW_MS, WINDOW_COUNT, SEEDS and SCHEDULES"]
fn print_handoff_costs() {
    let read_variable = |name| std::env::var(name).expect(name);
    let [member_count, window_ms, window_count] =
        ["MEMBER_COUNT", "WINDOW_MS", "WINDOW_COUNT"].map(|name| read_variable(name).parse::<u64>().unwrap());
    let mut schedules =
        vec![Schedule::Absent, Schedule::Consistent, Schedule::Equivocating, Schedule::Proposing];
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
