//! Every committed scenario, with 7 real validator processes and short rounds.
//!
//! The tests need the `pelagic` binary beside `pelagic-testbed`; `cargo test --workspace` builds both.
//! They ignore the latency verdict, which depends on the machine.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use pelagic_testbed::{record::get_time_ms, scenario::Scenario};
use tempfile::TempDir;

const SCALE: &str = "--validators 7 --round-interval-ms 100";

fn locate_scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../scenarios")
        .join(name.replace('_', "-"))
        .with_extension("toml")
}

/// Returns the text of a committed scenario. `turnover` is cut to its first 3 handoffs.
fn read_scenario(name: &str) -> String {
    let text = fs::read_to_string(locate_scenario(name)).unwrap();
    text.replace("rounds = 1340\n", "rounds = 380\n").replace("handoffs = 11\n", "handoffs = 3\n")
}

/// Returns a directory that holds `scenario` as `test.toml`.
fn create_directory(scenario: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("test.toml"), scenario).unwrap();
    directory
}

fn create_command(directory: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pelagic-testbed"));
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Returns whether the command succeeded, and what it printed.
fn run_command(directory: &TempDir, arguments: &str) -> (bool, String) {
    let output = create_command(directory, arguments).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// `address_index` selects a loopback address, and is unique to the calling test.
fn run_scenario(directory: &TempDir, address_index: u8) -> (bool, String) {
    let loopback = 100 + address_index;
    run_command(
        directory,
        &format!("run test.toml --directory . --ignore-latency --loopback {loopback} {SCALE}"),
    )
}

macro_rules! test_scenarios {
    ($($name:ident: $address_index:literal,)*) => {
        const TESTED_SCENARIOS: &[&str] = &[$(stringify!($name)),*];
        $(#[test]
        fn $name() {
            let directory = create_directory(&read_scenario(stringify!($name)));
            let (passed, report) = run_scenario(&directory, $address_index);
            assert!(passed, "{report}the logs are in {}", directory.keep().display());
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

#[test]
fn checker_catches_disks_that_ignore_syncs() {
    let directory = create_directory(
        r#"description = "syncs have no effect"
        seed = 1
        rounds = 20
        faults = [
            { target = "all", action = { kind = "ignore_syncs" }, at_height = 5 },
            { target = "all", action = { kind = "kill", disk = "power_loss" }, at_height = 20 },
        ]"#,
    );
    let (passed, report) = run_scenario(&directory, 40);
    assert!(
        !passed && report.contains("P4 FAIL") && report.contains("height 20 on 0 of 7 disks"),
        "{report}"
    );
}

#[test]
fn separate_parts_run_one_scenario() {
    let directory = create_directory("description = 'hosts'\nseed = 1\nrounds = 30\n");
    let hosts = "127.0.0.141\n127.0.0.142\n127.0.0.143 relay\n127.0.0.143 clients 127.0.0.143\n";
    fs::write(directory.path().join("hosts.txt"), hosts).unwrap();
    let start_time = get_time_ms() / 1000 + 15;
    let parts = [141, 142, 143].map(|host| {
        let options = format!("--host 127.0.0.{host} --start-time {start_time} --directory {host} {SCALE}");
        let arguments = format!("part test.toml --hosts hosts.txt --output-directory records {options}");
        create_command(&directory, &arguments).spawn().unwrap()
    });
    assert_eq!(parts.map(|mut part| part.wait().unwrap().code()), [Some(0); 3]);
    for host in [141, 142] {
        let arguments = format!("census --label stopped --directory {host} --output-directory records");
        assert!(run_command(&directory, &arguments).0);
    }
    let (_, report) = run_command(&directory, "check records");
    for verdict in ["P1", "P2", "P3", "P4", "P5", "P6", "run"] {
        assert!(report.contains(&format!("{verdict} pass")), "{report}");
    }
    assert!(report.contains("stopped: height 30 on 7 of 7 disks"), "{report}");
}
