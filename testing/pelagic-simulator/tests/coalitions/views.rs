//! A block producer that equivocates, with the default `Config` and round trips of at most 220 ms (P6).

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;
use std::{env, thread};

use pelagic_dishonest::Behavior;
use pelagic_protocol::{Block, Bytes, Hash};
use pelagic_simulator::{
    LATENCY_LIMIT, MessageOrdering, Parameters, Percentiles, Placement, Plan, Simulation,
};

use crate::attacker::{Attack, Attacker, ProposerAttack, ViewChangeAttack};
use crate::coalition::Coalition;

pub const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// How long after the last measured round a run ends at the latest.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// A failed view lasts two rounds, and their successors may be orphaned.
const LATE_ROUNDS_PER_VIEW: usize = 4;
const MAX_LATENCY: Duration = Duration::from_secs(10);
/// So many that the coalition wins an election in one of them, however a change of the protocol alters the tickets.
const ELECTION_SEED_COUNT: u64 = 40;

#[derive(Clone, Copy)]
struct Experiment {
    /// `f` of the members withhold every signature.
    committee_size: usize,
    /// The delay of every message between correct members. Without it, they are in the three regions.
    one_way_delay: Option<Duration>,
    /// The packet loss between regions.
    loss_probability: f64,
    round_count: usize,
    /// The first `fork_count` of this many rounds fork. Consecutive forks have different holders.
    fork_period: u64,
    fork_count: u64,
    /// How many correct members first get the sibling, which has the lower hash and no descendants.
    holder_count: usize,
    /// When the other correct members get the sibling, if ever.
    spread_delay: Option<Duration>,
    /// If not 0, a fork has no common block, and each correct member gets this many blocks of its own.
    private_block_count: usize,
    attack: Attack,
    /// Before this round, the coalition is silent.
    attack_round: u64,
}

const DEFAULT_EXPERIMENT: Experiment = Experiment {
    committee_size: 31,
    one_way_delay: Some(Duration::from_millis(80)),
    loss_probability: 0.0,
    round_count: 120,
    fork_period: 3,
    fork_count: 1,
    holder_count: 1,
    spread_delay: Some(Duration::ZERO),
    private_block_count: 0,
    attack: Attack::SILENT,
    attack_round: 0,
};

/// A chain that extends its newest block, unless a certificate has ruled that out.
#[derive(Default)]
struct Chain {
    /// The blocks from height 1 on.
    blocks: Vec<Block>,
    round: u64,
    /// Siblings, with the time at which they reach every correct member.
    pending_siblings: Vec<(Duration, Block)>,
}

/// Times until every correct member serves something.
#[derive(Default)]
struct Latencies {
    /// For each round, until that round or a later one is served.
    rounds: Vec<Duration>,
    /// For each final block, from its production.
    blocks: Vec<Duration>,
    /// See [`Attacker::count_winning_tickets`].
    lost_view_count: usize,
    /// See [`Attacker::find_election_round`].
    election_round: Option<u64>,
}

impl Chain {
    fn produce_round(&mut self, coalition: &mut Coalition, attacker: &mut Attacker, experiment: &Experiment) {
        let simulation = &mut coalition.simulation;
        let find_rival = |block: &Block| {
            let hash =
                simulation.get_certified_hash(block.height).filter(|hash| *hash != block.block_hash)?;
            Some(Block { block_hash: hash, ..*block })
        };
        if let Some(rival) = self.blocks.iter().find_map(find_rival) {
            self.blocks.truncate(rival.height as usize - 1);
            self.blocks.push(rival);
        }
        let offset = self.round % experiment.fork_period;
        let is_fork = offset < experiment.fork_count;
        self.round += 1;
        let mut hashes: [Hash; 2] = [(); 2].map(|()| Bytes(coalition.rng.generate_array()));
        hashes.sort_unstable();
        let parent_hash = self.blocks.last().map_or(Hash::ZERO, |parent| parent.block_hash);
        let (height, round) = (self.blocks.len() as u64 + 1, self.round);
        let [sibling, block] = hashes.map(|block_hash| Block { height, round, block_hash, parent_hash });
        if experiment.private_block_count > 0 {
            attacker.record_fork([sibling, block]);
            if is_fork {
                for index in coalition.correct.repeat(experiment.private_block_count) {
                    let block_hash = Bytes(coalition.rng.generate_array());
                    _ = simulation.submit_block(index, Block { block_hash, ..block });
                }
                return;
            }
        } else if is_fork {
            let holders = &coalition.correct[offset as usize..][..experiment.holder_count];
            holders.iter().for_each(|index| _ = simulation.submit_block(*index, sibling));
            self.pending_siblings
                .extend(experiment.spread_delay.map(|delay| (simulation.now + delay, sibling)));
            attacker.record_fork([sibling, block]);
        }
        coalition.correct.iter().for_each(|index| _ = simulation.submit_block(*index, block));
        self.blocks.push(block);
    }

    fn spread_siblings(&mut self, coalition: &mut Coalition) {
        let now = coalition.simulation.now;
        for (_, sibling) in self.pending_siblings.extract_if(.., |(due_at, _)| *due_at <= now) {
            coalition.correct.iter().for_each(|index| _ = coalition.simulation.submit_block(*index, sibling));
        }
    }
}

impl Experiment {
    fn create_coalition(&self, seed: u64) -> Coalition {
        let simulation =
            create_simulation(self.committee_size, self.one_way_delay, self.loss_probability, seed);
        Coalition::new(simulation, (0..(self.committee_size - 1) / 3).collect())
    }

    /// Production continues until the last round is served, so that an orphaned round has a successor.
    /// A round that is not served counts with the time until the end of the run.
    fn measure_latencies(&self, seed: u64) -> Latencies {
        let (mut coalition, mut attacker) =
            (self.create_coalition(seed), Attacker::new(self.attack, self.spread_delay));
        let (mut chain, mut latencies) = (Chain::default(), Latencies::default());
        let started_at = coalition.simulation.now;
        while latencies.rounds.len() < self.round_count {
            let elapsed = coalition.simulation.now - started_at;
            if elapsed >= ROUND_INTERVAL * chain.round as u32 {
                chain.produce_round(&mut coalition, &mut attacker, self);
            }
            chain.spread_siblings(&mut coalition);
            let nodes = coalition.correct.iter().map(|index| &coalition.simulation.nodes[*index]);
            let slowest = nodes.min_by_key(|node| node.get_published_height()).unwrap();
            let heights = latencies.blocks.len() as u64 + 1..=slowest.get_published_height().unwrap_or(0);
            let compute_latency = |round: u64| elapsed - ROUND_INTERVAL * (round - 1) as u32;
            for round in heights.map(|height| slowest.read_certificate(height).unwrap().body.round) {
                latencies.blocks.push(compute_latency(round));
                latencies.rounds.extend((latencies.rounds.len() as u64 + 1..=round).map(compute_latency));
            }
            if elapsed > ROUND_INTERVAL * self.round_count as u32 + DRAIN_TIMEOUT {
                let rounds = latencies.rounds.len() as u64 + 1..=self.round_count as u64;
                latencies.blocks.extend(rounds.clone().map(compute_latency));
                latencies.rounds.extend(rounds.map(compute_latency));
            }
            let messages = coalition.advance_step();
            if chain.round >= self.attack_round {
                attacker.handle_messages(&mut coalition, messages);
            }
        }
        latencies.rounds.truncate(self.round_count);
        latencies.lost_view_count = attacker.count_winning_tickets(&coalition);
        latencies.election_round = attacker.find_election_round();
        latencies
    }
}

/// Returns a simulation that produces no blocks, and in which the coalition's messages take no time.
pub fn create_simulation(
    committee_size: usize,
    one_way_delay: Option<Duration>,
    loss_probability: f64,
    seed: u64,
) -> Simulation {
    let ordering = one_way_delay.map_or(MessageOrdering::Random, |_| MessageOrdering::Slowest);
    Simulation::new(Parameters {
        committee_size,
        epoch_length: 1 << 20,
        phase_window_ms: 5000,
        max_backlog: 0,
        is_synchronous: true,
        max_latency: one_way_delay.unwrap_or_default(),
        plan: Some(Plan { ordering, ..Plan::new(Placement::Random, Behavior::Silent, 0) }),
        regional_loss_probability: one_way_delay.is_none().then_some(loss_probability),
        ..Parameters::new_fault_free(seed)
    })
}

/// Returns the results of seeds 0 to `seed_count` - 1, which run on `THREAD_COUNT` threads.
pub fn run_seeds<T: Send>(seed_count: u64, run_seed: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let (next_seed, results) = (AtomicU64::new(0), Mutex::new(BTreeMap::new()));
    let run_worker = || {
        while let Some(seed) =
            Some(next_seed.fetch_add(1, Ordering::Relaxed)).filter(|seed| *seed < seed_count)
        {
            let result = run_seed(seed);
            results.lock().unwrap().insert(seed, result);
        }
    };
    let thread_count = read_variable("THREAD_COUNT").unwrap_or(4);
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    results.into_inner().unwrap().into_values().collect()
}

fn count_late(latencies: &[Duration]) -> usize {
    latencies.iter().filter(|latency| **latency > LATENCY_LIMIT).count()
}

/// Formats the percentiles of all `runs` together, and the most samples above 2 s in one run.
pub fn format_summary(runs: &[&[Duration]]) -> String {
    let samples = runs.concat();
    let percentiles = Percentiles::from_latencies(samples.clone());
    let worst_count = runs.iter().map(|run| count_late(run)).max().unwrap_or(0);
    format!("{percentiles} ms, {} of {} late, {worst_count} in one seed", count_late(&samples), samples.len())
}

pub fn read_variable<T: FromStr>(name: &str) -> Option<T> {
    env::var(name).ok()?.parse().ok()
}

#[track_caller]
pub fn assert_timely(latencies: &[Duration]) {
    let late_count = count_late(latencies);
    println!("latencies in ms: {:?}", latencies.iter().map(Duration::as_millis).collect::<Vec<_>>());
    assert!(late_count * 100 <= latencies.len(), "P6: {late_count} of {} rounds exceed 2 s", latencies.len());
}

/// Only a view whose lowest ticket is the coalition's excuses late rounds, and only in the first election.
#[track_caller]
fn assert_timely_except_lost_views(latencies: &[Duration], lost_view_count: usize) {
    assert!(
        count_late(latencies) <= LATE_ROUNDS_PER_VIEW * lost_view_count
            && latencies.iter().all(|latency| *latency <= MAX_LATENCY),
        "P6: {lost_view_count} lost views, {latencies:?}"
    );
}

/// Prints one row for each attack whose name contains one of the `|`-separated patterns in `ATTACK`.
#[test]
#[ignore = "a measurement, configured by environment variables"]
fn print_fork_latencies() {
    let patterns: String = read_variable("ATTACK").unwrap_or_default();
    let is_selected =
        |attack: &Attack| patterns.split('|').any(|pattern| format!("{attack:?}").contains(pattern));
    for attack in Attack::list_all().into_iter().filter(is_selected) {
        let experiment = Experiment {
            committee_size: read_variable("COMMITTEE_SIZE").unwrap_or(31),
            one_way_delay: read_variable("DELAY_MS").map(Duration::from_millis),
            loss_probability: read_variable("LOSS_PROBABILITY").unwrap_or(0.0),
            round_count: read_variable("ROUND_COUNT").unwrap_or(120),
            fork_period: read_variable("FORK_PERIOD").unwrap_or(3),
            fork_count: read_variable("FORK_COUNT").unwrap_or(1),
            holder_count: read_variable("HOLDER_COUNT").unwrap_or(1),
            spread_delay: read_variable("SPREAD_MS").map(Duration::from_millis),
            attack_round: read_variable("ATTACK_ROUND").unwrap_or(0),
            private_block_count: read_variable("PRIVATE_BLOCK_COUNT").unwrap_or(0),
            attack,
        };
        let runs =
            run_seeds(read_variable("SEED_COUNT").unwrap_or(9), |seed| experiment.measure_latencies(seed));
        let (rounds, blocks): (Vec<_>, Vec<_>) =
            runs.iter().map(|run| (&run.rounds[..], &run.blocks[..])).unzip();
        println!("{attack:?} | rounds {} | blocks {}", format_summary(&rounds), format_summary(&blocks));
    }
}

#[test]
fn control_forks_without_late_locks_keep_rounds_timely() {
    assert_timely(&DEFAULT_EXPERIMENT.measure_latencies(1).rounds);
}

#[test]
fn late_locks_do_not_delay_one_fork_with_a_correct_proposer_beyond_the_latency_limit() {
    let (one_way_delay, attack) =
        (Some(Duration::from_millis(110)), Attack(ViewChangeAttack::LateLock, ProposerAttack::None));
    let experiment = Experiment { one_way_delay, round_count: 1, attack, ..DEFAULT_EXPERIMENT };
    assert_timely(&(0..10).flat_map(|seed| experiment.measure_latencies(seed).rounds).collect::<Vec<_>>());
}

#[test]
fn late_locks_do_not_delay_one_fork_beyond_the_latency_limit() {
    assert_timely_first_fork(Attack::LATE_LOCKS);
}

/// Expected to fail: the coalition forces an election, and wins a third of them.
#[test]
#[should_panic(expected = "rounds exceed 2 s")]
fn equivocating_proposer_does_not_delay_one_fork_beyond_the_latency_limit() {
    assert_timely_first_fork(Attack(ViewChangeAttack::LateLock, ProposerAttack::Equivocating));
}

#[track_caller]
fn assert_timely_first_fork(attack: Attack) {
    let one_way_delay = Some(Duration::from_millis(110));
    let experiment = Experiment { one_way_delay, round_count: 1, attack, ..DEFAULT_EXPERIMENT };
    (0..ELECTION_SEED_COUNT).for_each(|seed| assert_timely(&experiment.measure_latencies(seed).rounds));
}

/// Expected to fail for the same reason. No lost view excuses a late round here.
#[test]
#[should_panic(expected = "rounds exceed 2 s")]
fn late_locks_in_every_third_round_keep_rounds_timely_despite_lost_views() {
    let experiment = Experiment { attack: Attack::LATE_LOCKS, ..DEFAULT_EXPERIMENT };
    (1..=ELECTION_SEED_COUNT).for_each(|seed| assert_timely(&experiment.measure_latencies(seed).rounds));
}

#[test]
fn failing_proposers_do_not_delay_a_first_fork_with_a_private_sibling() {
    let experiment = Experiment {
        committee_size: 7,
        one_way_delay: Some(Duration::from_millis(110)),
        round_count: 1,
        spread_delay: None,
        attack: Attack::LATE_LOCKS,
        ..DEFAULT_EXPERIMENT
    };
    assert_timely(&(0..10).flat_map(|seed| experiment.measure_latencies(seed).rounds).collect::<Vec<_>>());
}

/// Late locks and failing proposers in every third round.
const FAILING_PROPOSERS: Experiment = Experiment {
    committee_size: 10,
    one_way_delay: Some(Duration::from_millis(110)),
    round_count: 42,
    attack: Attack::LATE_LOCKS,
    ..DEFAULT_EXPERIMENT
};

/// Returns the first ten seeds of [`FAILING_PROPOSERS`].
fn measure_failing_proposers() -> &'static [Latencies] {
    static RUNS: LazyLock<Vec<Latencies>> =
        LazyLock::new(|| (0..10).map(|seed| FAILING_PROPOSERS.measure_latencies(seed)).collect());
    &RUNS
}

/// Expected to fail: in a few seeds the first election starts late, and orphans a round after the 12th.
#[test]
#[should_panic(expected = "rounds exceed 2 s")]
fn failing_proposers_delay_no_fork_after_the_first() {
    // About one seed in 15 does, and the first one ends the test.
    (10..5 * ELECTION_SEED_COUNT)
        .for_each(|seed| assert_timely(&FAILING_PROPOSERS.measure_latencies(seed).rounds[12..]));
}

#[test]
fn failing_proposers_delay_no_round_after_the_first_12_in_ten_seeds() {
    measure_failing_proposers().iter().for_each(|run| assert_timely(&run.rounds[12..]));
}

/// The coalition does not always force an election at the first fork.
#[test]
fn failing_proposers_delay_only_the_12_rounds_from_the_first_election() {
    let runs = measure_failing_proposers();
    for run in runs {
        let first_index = run.election_round.map_or(run.rounds.len(), |round| round as usize - 1);
        let rounds = run
            .rounds
            .iter()
            .enumerate()
            .filter(|(index, _)| !(first_index..first_index + 12).contains(index));
        assert_timely(&Vec::from_iter(rounds.map(|(_, latency)| *latency)));
        // At this delay any view 2 can orphan two rounds, which P6 does not count.
        assert_timely_except_lost_views(&run.blocks, run.lost_view_count);
    }
    assert!(runs.iter().any(|run| run.lost_view_count == 0));
}

#[test]
fn late_locks_in_every_third_round_keep_rounds_timely() {
    let run = Experiment { attack: Attack::LATE_LOCKS, ..DEFAULT_EXPERIMENT }.measure_latencies(1);
    assert_timely_except_lost_views(&run.rounds, run.lost_view_count);
}

/// No view has failed, so view 1 has no proposer (V6).
#[test]
fn late_locks_after_unattacked_forks_delay_only_the_first_attacked_rounds() {
    let experiment = Experiment {
        one_way_delay: Some(Duration::from_millis(110)),
        round_count: 27,
        attack: Attack::LATE_LOCKS,
        attack_round: 7,
        ..DEFAULT_EXPERIMENT
    };
    let latencies = experiment.measure_latencies(1).rounds;
    assert_timely(&latencies[18..]);
    assert!(latencies[6] > latencies[18], "the first attacked fork needs view 2: {latencies:?}");
}

/// No validator sends anything dishonest: `f` have crashed, and only the block producer equivocates.
#[test]
fn lower_sibling_at_one_member_in_every_third_round_causes_no_growing_backlog() {
    let experiment = Experiment { one_way_delay: None, spread_delay: None, ..DEFAULT_EXPERIMENT };
    assert_timely(&experiment.measure_latencies(1).rounds);
}
