//! The fixed seeds, and the exhaustive search of the agreement rules.

use pelagic_dishonest::Behavior;
use pelagic_simulator::explorer::explore_states;
use pelagic_simulator::{Parameters, Role, Simulation, Statistics, run_seed};

use crate::support::{list_collectors, wait_for_height};

/// Seeds that have failed. A protocol change alters their schedules, so each protocol defect also has a directed test.
const REGRESSION_SEEDS: &[u64] = &[
    9, 38, 59, 760, 952, 1344, 1435, 2115, 2364, 2480, 2502, 3540, 4905, 5678, 6758, 9358, 10329, 10670,
    11317, 11944, 12334, 14001, 15401, 16173, 17066, 17105, 18138, 19560, 19909, 20699, 8662, 16196, 60905,
    73649, 73660,
];

fn run_seeds(seeds: impl IntoIterator<Item = u64>) -> Statistics {
    let mut totals = Statistics::new();
    for seed in seeds {
        println!("seed {seed}");
        for (name, count) in run_seed(Parameters::from_seed(seed)).statistics {
            *totals.entry(name).or_default() += count;
        }
    }
    totals
}

#[test]
fn fixed_seeds_pass_and_exercise_faults() {
    let totals = std::thread::scope(|scope| {
        let threads = [0, 16, 32, 48].map(|first| scope.spawn(move || run_seeds(first..first + 16)));
        threads.map(|thread| thread.join().expect("every seed passes"))
    });
    for name in [
        "crashes",
        "partitions",
        "disk_wipes",
        "disk_rollbacks",
        "joiners",
        "handoffs",
        "refreshes",
        "carry_overs",
        "view_changes",
        "quarantines",
    ] {
        assert!(totals.iter().any(|statistics| statistics.contains_key(name)), "no seed has {name}");
    }
}

#[test]
fn regression_seeds_pass() {
    assert!(run_seeds(REGRESSION_SEEDS.iter().copied())["final_heights"] > 0);
}

#[test]
fn run_is_deterministic() {
    for seed in 0..3 {
        assert_eq!(run_seed(Parameters::from_seed(seed)), run_seed(Parameters::from_seed(seed)));
    }
}

#[test]
fn leader_that_splits_every_view_is_replaced() {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Parameters {
            fork_probability: 1.0,
            max_backlog: 1,
            ..Parameters::new_fault_free(seed)
        });
        let primary = list_collectors(&simulation)[0];
        simulation.nodes[primary].role = Role::Dishonest(Behavior::EquivocatingCollector);
        wait_for_height(&mut simulation, 10);
        assert!(simulation.statistics["view_changes"] < 200, "seed {seed}: {:?}", simulation.statistics);
    }
}

/// `scripts/check-mutations` explores the larger configurations.
#[test]
fn agreement_rules_never_certify_two_forks() {
    for configuration in [&[(3, 3)][..], &[(2, 3), (1, 1), (1, 1)]] {
        assert!(explore_states(configuration).expect("P1 holds") > 100_000);
    }
}
