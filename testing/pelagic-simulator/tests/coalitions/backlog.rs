//! Coordinated schedules that try to grow or sustain a backlog, with the default `Config` (P6).

use std::ops::Range;
use std::time::Duration;

use pelagic_protocol::{Block, Bytes, Config, Hash};
use pelagic_simulator::Placement;

use crate::coalition::Coalition;
use crate::obstructor::{Obstructor, Outcomes, Proposals, Strategy};
use crate::views::{
    DRAIN_TIMEOUT, ROUND_INTERVAL, assert_timely, create_simulation, format_summary, read_variable, run_seeds,
};

/// The round in which a burst starts to accumulate.
const BURST_ROUND: u64 = 20;
const DEPUTY_COUNT: usize = 3;

struct Schedule {
    committee_size: usize,
    /// The delay of every message between correct members. Without it, they are in the three regions.
    one_way_delay: Option<Duration>,
    round_count: usize,
    /// In this many first rounds, all correct members but one first get a sibling, so the coalition can split view 1.
    contested_round_count: u64,
    /// The rounds in which one correct member, another one each time, first gets a sibling.
    fork_rounds: Range<u64>,
    /// How many blocks are submitted together, from [`BURST_ROUND`] on.
    burst_size: u64,
    /// From this height on, the coalition has all ranked collectors of as many heights as it can.
    first_captured_height: Option<u64>,
    strategy: Strategy,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            committee_size: 40,
            one_way_delay: Some(Duration::from_millis(110)),
            round_count: 24,
            contested_round_count: 0,
            fork_rounds: 0..0,
            burst_size: 0,
            first_captured_height: None,
            strategy: Strategy::default(),
        }
    }
}

impl Schedule {
    /// Returns the time, from the start, at which the block of `round` is submitted.
    fn compute_submission_time(&self, round: u64) -> Duration {
        let burst = BURST_ROUND..BURST_ROUND + self.burst_size;
        ROUND_INTERVAL * if burst.contains(&round) { burst.end - 1 } else { round } as u32
    }

    /// A sibling has the highest hash, so the chain never changes its branch and each round has its own height.
    fn submit_block(&self, coalition: &mut Coalition, block: Block) {
        let Coalition { simulation, correct, .. } = coalition;
        let holders = match block.round {
            round if round <= self.contested_round_count => &correct[..correct.len() - 1],
            round if self.fork_rounds.contains(&round) => &correct[round as usize % correct.len()..][..1],
            _ => &[],
        };
        let mut sibling = block;
        sibling.block_hash.0[..8].fill(u8::MAX);
        holders.iter().for_each(|index| _ = simulation.submit_block(*index, sibling));
        correct.iter().for_each(|index| _ = simulation.submit_block(*index, block));
    }

    /// Returns the time from each block's submission until every correct member serves it, or until the run ends.
    /// The coalition has the lowest transport keys, to which correct collectors yield (C11).
    fn measure_latencies(&self, seed: u64) -> Vec<Duration> {
        let mut simulation = create_simulation(self.committee_size, self.one_way_delay, 0.0, seed);
        let mut dishonest = Vec::from_iter(0..self.committee_size);
        dishonest.sort_by_key(|index| simulation.nodes[*index].get_peer());
        if let Some(height) = self.first_captured_height {
            let ranking = simulation.rank_placement(Placement::Collectors(height));
            dishonest[DEPUTY_COUNT..].sort_by_key(|index| ranking.iter().position(|other| other == index));
        }
        dishonest.truncate(simulation.get_fault_bound());
        let (mut coalition, mut obstructor) =
            (Coalition::new(simulation, dishonest), Obstructor::new(self.strategy));
        let (started_at, mut latencies) = (coalition.simulation.now, Vec::new());
        let (mut round, mut parent_hash) = (1, Hash::ZERO);
        while latencies.len() < self.round_count {
            let elapsed = coalition.simulation.now - started_at;
            while elapsed >= self.compute_submission_time(round) {
                let block = Block {
                    height: round,
                    round,
                    block_hash: Bytes(coalition.rng.generate_array()),
                    parent_hash,
                };
                self.submit_block(&mut coalition, block);
                obstructor.record_block(&block, coalition.simulation.now);
                (round, parent_hash) = (round + 1, block.block_hash);
            }
            let heights = coalition
                .correct
                .iter()
                .map(|index| coalition.simulation.nodes[*index].get_published_height());
            let has_ended = elapsed > ROUND_INTERVAL * self.round_count as u32 + DRAIN_TIMEOUT;
            let served_height =
                if has_ended { self.round_count as u64 } else { heights.min().flatten().unwrap_or(0) };
            let rounds = latencies.len() as u64 + 1..=served_height;
            latencies.extend(rounds.map(|round| elapsed - self.compute_submission_time(round)));
            obstructor.advance_step(&mut coalition, served_height);
        }
        latencies.truncate(self.round_count);
        latencies
    }
}

/// Prints the percentiles, and the last round's latency in each seed.
#[test]
#[ignore = "a measurement, configured by environment variables"]
fn print_backlog_latencies() {
    let delay = Duration::from_millis(read_variable("DECISION_MS").unwrap_or(0));
    let strategy = Strategy {
        completes_timeouts: read_variable("COMPLETES_TIMEOUTS").unwrap_or(true),
        proposals: read_variable::<String>("PROPOSALS").map(|name| match &*name {
            "withheld" => Proposals::Withheld,
            "serial" => Proposals::Serial(delay),
            "staggered" => Proposals::Staggered(delay),
            _ => panic!("PROPOSALS is {name}, not withheld, serial or staggered"),
        }),
        outcomes: read_variable::<String>("OUTCOMES").map(|name| match &*name {
            "withheld" => Outcomes::Withheld,
            "victim" => Outcomes::WithheldFromVictim,
            "paced" => Outcomes::Paced,
            _ => panic!("OUTCOMES is {name}, not withheld, victim or paced"),
        }),
        faked_queue_percent: read_variable("FAKED_QUEUE_PERCENT").unwrap_or(0),
    };
    let schedule = Schedule {
        committee_size: read_variable("COMMITTEE_SIZE").unwrap_or(40),
        one_way_delay: read_variable("DELAY_MS").map(Duration::from_millis),
        round_count: read_variable("ROUND_COUNT").unwrap_or(120),
        contested_round_count: read_variable("CONTESTED_COUNT").unwrap_or(0),
        fork_rounds: 2..2 + read_variable("FORK_COUNT").unwrap_or(0),
        burst_size: read_variable("BURST_SIZE").unwrap_or(0),
        first_captured_height: read_variable("FIRST_CAPTURED_HEIGHT"),
        strategy,
    };
    let runs = run_seeds(read_variable("SEED_COUNT").unwrap_or(6), |seed| schedule.measure_latencies(seed));
    if read_variable("PRINTS_ROUNDS").unwrap_or(false) {
        runs.iter().for_each(|run| println!("{:?}", Vec::from_iter(run.iter().map(Duration::as_millis))));
    }
    let last_latencies = Vec::from_iter(runs.iter().map(|run| run[run.len() - 1].as_millis()));
    println!("{} | last {last_latencies:?}", format_summary(&Vec::from_iter(runs.iter().map(Vec::as_slice))));
}

/// The coalition wins the first election in about a quarter of the seeds.
#[test]
fn slow_incumbent_grows_no_backlog_at_consecutive_forks() {
    let proposals = Some(Proposals::Serial(Config::default().proposal_delay * 3));
    let schedule = Schedule {
        committee_size: 4,
        contested_round_count: 1,
        fork_rounds: 2..u64::MAX,
        strategy: Strategy { completes_timeouts: true, proposals, ..Strategy::default() },
        ..Schedule::default()
    };
    (0..8).for_each(|seed| assert_timely(&schedule.measure_latencies(seed)[20..]));
}

#[test]
fn staggered_vote_quorums_grow_no_backlog_at_consecutive_forks() {
    let proposals = Some(Proposals::Staggered(Config::default().proposal_delay * 2));
    let schedule = Schedule {
        committee_size: 13,
        contested_round_count: u64::MAX,
        strategy: Strategy { proposals, ..Strategy::default() },
        ..Schedule::default()
    };
    assert_timely(&schedule.measure_latencies(0)[20..]);
}

/// The coalition needs 11 members for a majority of the 21 newest samples.
#[test]
fn faked_queue_and_withheld_outcomes_grow_no_backlog() {
    let strategy = Strategy {
        completes_timeouts: true,
        outcomes: Some(Outcomes::WithheldFromVictim),
        faked_queue_percent: 100,
        ..Strategy::default()
    };
    assert_timely(&Schedule { committee_size: 34, strategy, ..Schedule::default() }.measure_latencies(0));
}

/// Each sibling's holder is needed at the next height, so it must not wait for the proposal to change its branch.
#[test]
fn burst_of_forks_drains_while_views_have_a_proposer() {
    let schedule = Schedule {
        committee_size: 16,
        round_count: 50,
        contested_round_count: 1,
        fork_rounds: 2..u64::MAX,
        burst_size: 10,
        ..Schedule::default()
    };
    assert_timely(&schedule.measure_latencies(0)[45..]);
}
