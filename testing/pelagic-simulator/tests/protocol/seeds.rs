//! The fixed seeds, and the exhaustive search of the agreement rules.

use pelagic_simulator::explorer::{CONFIGURATIONS, explore_states};
use pelagic_simulator::{Attack, Statistics, run_seed};

fn run_seeds(seeds: impl IntoIterator<Item = u64>) -> Statistics {
    run_attacks(seeds, Attack::from_seed)
}

fn run_attacks(seeds: impl IntoIterator<Item = u64>, select_attack: fn(u64) -> Attack) -> Statistics {
    let mut totals = Statistics::new();
    for seed in seeds {
        println!("seed {seed}");
        for (name, count) in run_seed(select_attack(seed).draw_parameters(seed)).statistics {
            *totals.entry(name).or_default() += count;
        }
    }
    totals
}

/// `scripts/check-mutations` runs many more seeds, without curve arithmetic.
#[test]
fn fixed_seeds_pass_and_exercise_faults() {
    let totals = std::thread::scope(|scope| {
        let threads = [0, 8, 16, 24].map(|first| scope.spawn(move || run_seeds(first..first + 8)));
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
        "shadow_recoveries",
        "corrupt_files",
        "renewals",
        "refused_rosters",
        "upgrades",
        "interrupted_real_commits",
        "lost_commits",
        "relayed_certificates",
        "pending_rosters",
        "stalled_accesses",
        "probes",
        "challenges",
    ] {
        assert!(totals.iter().any(|statistics| statistics.contains_key(name)), "no seed has {name}");
    }
}

/// In each, a standing collector falsely says that it lacks signatures.
#[test]
fn seeds_with_a_stalling_collector_are_timely() {
    assert!(run_seeds([564, 1089, 1394, 1904])["timed_publications"] > 0);
}

/// Dishonest collectors cause a false alarm after a draw, and then say that they lack signatures.
/// Expected to fail: "Collectors that stall" in docs/known-issues.md. `scripts/check-mutations` has the model's schedule.
#[test]
#[should_panic(expected = "P6: ")]
fn seed_with_a_false_alarm_before_false_notices_is_timely() {
    assert!(run_seeds([8_112_809])["timed_publications"] > 0);
}

#[test]
fn seeds_with_resizing_pass() {
    let outcomes = (0..16).map(|seed| {
        let mut parameters = Attack::from_seed(seed).draw_parameters(seed);
        parameters.enable_resizing();
        run_seed(parameters).statistics
    });
    let outcomes = Vec::from_iter(outcomes);
    for name in ["larger_committees", "smaller_committees"] {
        assert!(outcomes.iter().any(|statistics| statistics.contains_key(name)), "no seed has {name}");
    }
}

#[test]
fn backlogs_of_overload_seeds_drain() {
    for seed in [4, 6, 10] {
        let outcome = run_seed(Attack::Overload.draw_parameters(seed));
        assert_eq!(outcome.statistics["drained_backlogs"], 1, "seed {seed}");
    }
}

#[test]
fn run_is_deterministic() {
    for seed in 0..2 {
        assert_eq!(
            run_seed(Attack::from_seed(seed).draw_parameters(seed)),
            run_seed(Attack::from_seed(seed).draw_parameters(seed))
        );
    }
}

/// `scripts/check-mutations` explores the larger configurations.
#[test]
fn agreement_rules_never_certify_two_forks() {
    for configuration in [0, 1, 5].map(|index| CONFIGURATIONS[index]) {
        assert!(explore_states(configuration).expect("P1 holds") > 100_000);
    }
}

#[test]
fn successive_disk_losses_keep_every_invariant() {
    let mut totals = run_attacks(34..40, |_| Attack::DiskLosses);
    assert!(totals["restorations"] > 3, "no loss followed a restoration");
    // A change of the protocol redraws each seed's faults, so further seeds supply a kind that these lack.
    let mut further_seeds = 40..50;
    for name in ["disk_wipes", "disk_rollbacks", "removed_secrets", "removed_journals", "damaged_files"] {
        while !totals.contains_key(name) {
            let seed = further_seeds.next().unwrap_or_else(|| panic!("no seed has {name}"));
            for (name, count) in run_attacks([seed], |_| Attack::DiskLosses) {
                *totals.entry(name).or_default() += count;
            }
        }
    }
}
