//! Every committed scenario, with 7 real validator processes and short rounds.
//!
//! The tests need the `pelagic` binary beside `pelagic-testbed`; `cargo test --workspace` builds both.
//! They ignore the latency verdict, which depends on the machine.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::Command,
};

use pelagic_testbed::{record::get_time_ms, scenario::Scenario};
use tempfile::TempDir;

const SCALE: &str = "--validators 7 --round-interval-ms 100";
/// Below every port that a scenario uses.
const GUARD_PORT: u16 = 2999;

/// Returns an unused N of 127.0.0.N, and a listener that keeps other tests off that address until it is dropped.
fn reserve_loopback() -> (u8, TcpListener) {
    (100..255)
        .find_map(|host| Some((host, TcpListener::bind((Ipv4Addr::new(127, 0, 0, host), GUARD_PORT)).ok()?)))
        .expect("a loopback address is free")
}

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

fn run_scenario(directory: &TempDir) -> (bool, String) {
    let (loopback, _guard) = reserve_loopback();
    run_command(
        directory,
        &format!("run test.toml --directory . --ignore-latency --loopback {loopback} {SCALE}"),
    )
}

macro_rules! test_scenarios {
    ($($name:ident,)*) => {
        const TESTED_SCENARIOS: &[&str] = &[$(stringify!($name)),*];
        $(#[test]
        fn $name() {
            let directory = create_directory(&read_scenario(stringify!($name)));
            let (passed, report) = run_scenario(&directory);
            assert!(passed, "{report}the logs are in {}", directory.keep().display());
        })*
    };
}

test_scenarios! {
    absent_members,
    bad_partials,
    baseline,
    below_quorum,
    cheating_dealers,
    collector_kills,
    complaint_storm,
    dishonest_handoff,
    disk_faults,
    exact_quorum,
    false_accusers,
    forks,
    handoff_crash_points,
    handoff_kills,
    partitions,
    power_loss,
    rolled_back_disks,
    turnover,
    wiped_disks,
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
    let (passed, report) = run_scenario(&directory);
    assert!(
        !passed && report.contains("P4 FAIL") && report.contains("height 20 on 0 of 7 disks"),
        "{report}"
    );
}

#[test]
fn separate_parts_run_one_scenario() {
    let directory = create_directory("description = 'hosts'\nseed = 1\nrounds = 30\n");
    let reservations = [(); 3].map(|()| reserve_loopback());
    let [first, second, third] = reservations.each_ref().map(|(host, _)| format!("127.0.0.{host}"));
    let hosts = format!("{first}\n{second}\n{third} relay\n{third} clients {third}\n");
    fs::write(directory.path().join("hosts.txt"), hosts).unwrap();
    let start_time = get_time_ms() / 1000 + 15;
    let parts = [&first, &second, &third].map(|host| {
        let options = format!("--host {host} --start-time {start_time} --directory {host} {SCALE}");
        let arguments = format!("part test.toml --hosts hosts.txt --output-directory records {options}");
        create_command(&directory, &arguments).spawn().unwrap()
    });
    assert_eq!(parts.map(|mut part| part.wait().unwrap().code()), [Some(0); 3]);
    for host in [&first, &second] {
        let arguments = format!("census --label stopped --directory {host} --output-directory records");
        assert!(run_command(&directory, &arguments).0);
    }
    let (_, report) = run_command(&directory, "check records");
    for verdict in ["P1", "P2", "P3", "P4", "P5", "P6", "run"] {
        assert!(report.contains(&format!("{verdict} pass")), "{report}");
    }
    assert!(report.contains("stopped: height 30 on 7 of 7 disks"), "{report}");
}
