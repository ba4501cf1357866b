//! Every committed scenario, with 7 real validator processes and short rounds.
//!
//! The tests need the `pelagic` binary beside `pelagic-testbed`; `cargo test --workspace` builds both.
//! They ignore the latency verdict, which depends on the machine.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use pelagic_testbed::scenario::Scenario;
use tempfile::TempDir;

fn locate_scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../scenarios")
        .join(name.replace('_', "-"))
        .with_extension("toml")
}

/// Returns the output and the run's directory. `address_index` is unique to the calling test.
fn run_scenario(name: &str, address_index: u8) -> (Output, TempDir) {
    let directory = TempDir::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_pelagic-testbed"))
        .args(["run", "--validators=7", "--round-interval-ms=100", "--ignore-latency"])
        .arg(format!("--loopback={}", 100 + address_index))
        .arg("--directory")
        .args([directory.path(), &locate_scenario(name)])
        .output()
        .unwrap();
    print!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    (output, directory)
}

macro_rules! test_scenarios {
    ($($name:ident: $address_index:literal,)*) => {
        const TESTED_SCENARIOS: &[&str] = &[$(stringify!($name)),*];
        $(#[test]
        fn $name() {
            let (output, directory) = run_scenario(stringify!($name), $address_index);
            assert!(output.status.success(), "the logs are in {}", directory.keep().display());
        })*
    };
}

test_scenarios! {
    absent_members: 1,
    bad_partials: 2,
    baseline: 3,
    below_quorum: 4,
    cheating_dealers: 5,
    collector_kills: 6,
    complaint_storm: 7,
    dishonest_handoff: 8,
    disk_faults: 9,
    exact_quorum: 10,
    false_accusers: 11,
    forks: 12,
    handoff_crash_points: 13,
    handoff_kills: 14,
    partitions: 15,
    power_loss: 16,
    rolled_back_disks: 17,
    turnover: 18,
    wiped_disks: 19,
}

#[test]
fn every_scenario_is_tested_and_valid_at_full_size() {
    let entries = fs::read_dir(locate_scenario("any").parent().unwrap()).unwrap();
    let mut paths: Vec<PathBuf> =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    paths.sort();
    assert_eq!(paths, TESTED_SCENARIOS.iter().map(|name| locate_scenario(name)).collect::<Vec<_>>());
    for path in paths {
        let scenario = Scenario::load(&path).unwrap();
        scenario.validate().unwrap();
        assert_eq!((scenario.committee.validators, scenario.feed.round_interval_ms), (400, 500));
    }
}
