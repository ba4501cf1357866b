//! Every committed scenario, with 7 real validator processes and short rounds.
//!
//! The tests need the `pelagic` binary beside `pelagic-testbed`; `cargo test-all` builds both.
//! They ignore the latency verdict, which depends on the machine.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{PoisonError, RwLock},
    thread,
    time::Duration,
};

use pelagic_testbed::{
    checker::{
        breakdown::{Breakdown, CriticalPath},
        floor::compute_floor_ms,
        history::History,
        latency::LatencyReport,
    },
    disk::{
        damage::list_files,
        shim::{Shim, ShimFaults},
    },
    preload::build_command_prefix,
    record::read_records,
    scenario::Scenario,
};
use tempfile::TempDir;

const SCALE: &str = "--validators 7 --round-interval-ms 100";
/// Below every port that a scenario uses.
const GUARD_PORT: u16 = 2999;

/// Its restarting members can extend the handoff's waits to 6 s of the 7 s available, so it cannot share two cores.
const EXCLUSIVE_SCENARIO: &str = "handoff_crash_points";
static SCENARIO_LOCK: RwLock<()> = RwLock::new(());

/// Returns an unused N of 127.0.0.N, and a listener that keeps other tests off that address until it is dropped.
fn reserve_loopback() -> (u8, TcpListener) {
    (100..255)
        .find_map(|host| Some((host, TcpListener::bind((Ipv4Addr::new(127, 0, 0, host), GUARD_PORT)).ok()?)))
        .expect("a loopback address is free")
}

fn locate_scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../scenarios")
        .join(name.replace('_', "-"))
        .with_extension("toml")
}

/// Returns the text of a committed scenario. `turnover` is cut to its first 3 handoffs.
fn read_scenario(name: &str) -> String {
    let text = fs::read_to_string(locate_scenario(name)).unwrap();
    if name != "turnover" {
        return text;
    }
    let mut scenario: toml::Table = text.parse().unwrap();
    scenario["rounds"] = 380.into();
    scenario["committee"]["handoffs"] = 3.into();
    scenario.to_string()
}

/// Returns a directory that holds `scenario` as `test.toml`.
fn create_directory(scenario: &str) -> TempDir {
    create_directory_in(&std::env::temp_dir(), scenario)
}

fn create_directory_in(parent: &Path, scenario: &str) -> TempDir {
    let directory = TempDir::new_in(parent).unwrap();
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

fn format_run_arguments(loopback: u8) -> String {
    format!("run test.toml --directory . --ignore-latency --loopback {loopback} {SCALE}")
}

fn run_scenario(directory: &TempDir) -> (bool, String) {
    let (loopback, _guard) = reserve_loopback();
    run_command(directory, &format_run_arguments(loopback))
}

fn assert_scenario_passes(name: &str) {
    let is_exclusive = name == EXCLUSIVE_SCENARIO;
    let _write_guard = is_exclusive.then(|| SCENARIO_LOCK.write().unwrap_or_else(PoisonError::into_inner));
    let _read_guard = (!is_exclusive).then(|| SCENARIO_LOCK.read().unwrap_or_else(PoisonError::into_inner));
    let directory = create_directory(&read_scenario(name));
    let (passed, report) = run_scenario(&directory);
    assert!(passed, "{report}the logs are in {}", directory.keep().display());
}

macro_rules! test_scenarios {
    ($($name:ident,)*) => {
        const TESTED_SCENARIOS: &[&str] = &[$(stringify!($name)),*];
        $(#[test]
        #[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
        fn $name() {
            assert_scenario_passes(stringify!($name));
        })*
    };
}

test_scenarios! {
    absence_and_disk_loss,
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
    fork_backlog_burst,
    forks,
    handoff_crash_points,
    handoff_kills,
    oversized_chunks,
    partitions,
    power_loss,
    relay_restarts,
    resizing,
    rolled_back_disks,
    targeted_pauses,
    turnover,
    wiped_disks,
}

#[test]
fn every_scenario_is_tested_and_valid_at_full_size() {
    let directory = locate_scenario("any").with_file_name("");
    let (paths, host_paths): (Vec<_>, Vec<_>) =
        list_files(&directory).into_iter().partition(|path| path.parent() == Some(&directory));
    assert_eq!(paths, TESTED_SCENARIOS.iter().map(|name| locate_scenario(name)).collect::<Vec<_>>());
    for path in paths.iter().chain(&host_paths) {
        let scenario = Scenario::load(path).unwrap();
        scenario.validate().unwrap();
        let expected = match path.file_stem().unwrap().to_str().unwrap() {
            "slow-return" => (4, 50),
            "short-rounds" => (7, 50),
            "resizing" => (7, 500),
            "busy-links" | "fork-backlog-burst" => (10, 500),
            "long-round-trip" | "slow-handoff" => (31, 500),
            "blocked-datagrams" => (40, 500),
            "small-committee" | "leader-power-loss" | "long-outage" => (49, 100),
            "short-rounds-handoff" | "short-rounds-long-lead" | "short-rounds-steady" => (400, 100),
            "thousand-validators" => (1000, 200),
            _ => (400, 500),
        };
        assert_eq!((scenario.committee.validators, scenario.feed.round_interval_ms), expected, "{path:?}");
    }
}

#[test]
fn rejects_invalid_targets() {
    for (table, expected) in [
        (
            "faults = [{ target = 'collectors', action.kind = 'pause' }]",
            "group \"collectors\" is not defined",
        ),
        ("faults = [{ target = 'all', count = 1, action.kind = 'pause' }]", "faults.count needs the target"),
        ("faults = [{ target = 'busiest', count = 401, action.kind = 'pause' }]", "401 is outside 1..=400"),
        ("network = { topology = 'three_regions', loss_percent = 100 }", "loss_percent 100 is outside"),
        ("network.topology = { weights = [], round_trips_ms = [] }", "weights [] must be 1 to 8 values"),
        ("network.topology = { weights = [1, 1], round_trips_ms = [[0, 9], [9, 0]] }", "must have 2 rows"),
        (
            "faults = [{ target = 'all', action = { kind = 'packet_loss', percent = 101 } }]",
            "percent 101 is outside",
        ),
        (
            "faults = [{ target = 'all', action = { kind = 'limit_link', rate_kbit_s = 0, queue_kib = 9 } }]",
            "rate_kbit_s 0 is outside",
        ),
        ("groups.a = { count = 2, indices = [1, 400] }", "groups.a does not have 2 distinct indices"),
    ] {
        let scenario: Scenario =
            toml::from_str(&format!("description = ''\nseed = 1\nrounds = 1\n{table}")).unwrap();
        let message = format!("{:#}", scenario.validate().unwrap_err());
        assert!(message.contains(expected), "{message}");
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
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn run_does_not_end_during_an_erasure() {
    let _read_guard = SCENARIO_LOCK.read().unwrap_or_else(PoisonError::into_inner);
    let directory = create_directory(
        r#"description = "the last height supersedes the genesis sharing"
        seed = 1
        rounds = 161
        committee = { epoch_length = 160, handoffs = 1 }"#,
    );
    let root = directory.path().canonicalize().unwrap();
    // This key is erased before the share.
    let key_prefix = root.join("test/host/validators/validator-0001/data/secrets/fresh-000000000000-");
    let shim = Shim::install(&root.join("shim"), &key_prefix).unwrap();
    let (loopback, _guard) = reserve_loopback();
    let mut command = create_command(&directory, &format_run_arguments(loopback));
    command
        .envs(build_command_prefix(&[shim.build_preload("")]).iter().filter_map(|word| word.split_once('=')));
    let mut runner = command.stdout(Stdio::piped()).spawn().unwrap();
    while !root.join("test/host/anchor.json").exists() && runner.try_wait().unwrap().is_none() {
        thread::sleep(Duration::from_millis(100));
    }
    shim.set_faults(ShimFaults { sync_delay_ms: 4_000, ..ShimFaults::default() }).unwrap();
    let output = runner.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}; the logs are in {}", directory.keep().display());
}

/// A height waits for four syncs, and in one run of eight for six. The data is in memory, so that a sync takes only the
/// injected time, whatever other tests write.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn finality_is_timely_on_slow_disks() {
    let _read_guard = SCENARIO_LOCK.read().unwrap_or_else(PoisonError::into_inner);
    let directory = create_directory_in(
        Path::new("/dev/shm"),
        r#"description = "every sync takes 300 ms, and no two heights overlap"
        seed = 1
        rounds = 6
        committee.validators = 4
        feed.round_interval_ms = 2500
        faults = [{ target = "all", action = { kind = "slow_disk", delay_ms = 300 }, at_round = 1, duration_rounds = 4 }]"#,
    );
    let (loopback, _guard) = reserve_loopback();
    let (passed, report) = run_command(
        &directory,
        &format!("run test.toml --directory . --ignore-latency --loopback {loopback}"),
    );
    assert!(passed && report.contains("latency pass"), "{report}");
}

/// Runs `scenario` at its own scale. Its network namespace keeps it apart from other tests.
fn assert_limited_scenario_passes(scenario: &str) {
    let (passed, report) =
        run_command(&create_directory(scenario), "run test.toml --directory . --ignore-latency");
    assert!(passed && report.contains("limited links: "), "{report}");
}

#[test]
#[ignore = "needs network namespaces, and ip, tc and nft on the PATH"]
fn limited_link_carries_the_history_about_once() {
    assert_limited_scenario_passes(
        r#"description = "a member returns on a slow link to complete the quorum"
        seed = 1
        rounds = 400
        committee.validators = 4
        feed.round_interval_ms = 50
        clients = { subscribers = 1, pollers = 1, readers = 1, relays = 0 }
        groups = { returning = { count = 1 }, leaving = { first = 1, count = 1 } }
        faults = [
            { target = "returning", action.kind = "kill", at_round = 5, duration_rounds = 460, until_height = 390 },
            { target = "leaving", action.kind = "kill", at_height = 390 },
            { target = "returning", action = { kind = "limit_link", rate_kbit_s = 200, queue_kib = 256 }, at_round = 20 },
        ]
        expect.max_link_bytes = 450000"#,
    );
}

/// A lasting overload shows as excess bytes per height.
#[test]
#[ignore = "needs network namespaces, and ip, tc and nft on the PATH"]
fn limited_links_with_loss_drain_bursts() {
    assert_limited_scenario_passes(
        r#"description = "bursts on busy links"
        seed = 1
        rounds = 35
        committee.validators = 10
        feed = { burst_every_rounds = 12, burst_rounds = 5 }
        clients = { subscribers = 1, pollers = 1, readers = 1, relays = 0 }
        faults = [
            { target = "all", action = { kind = "limit_link", rate_kbit_s = 500, queue_kib = 256 }, at_round = 7 },
            { target = "all", action = { kind = "packet_loss", percent = 0.2 }, at_round = 7 },
        ]
        expect.max_link_bytes = 1000000"#,
    );
}

#[test]
#[ignore = "needs network namespaces, and ip, tc and nft on the PATH"]
fn limited_links_with_high_loss_drain_a_long_burst() {
    assert_limited_scenario_passes(
        r#"description = "a burst on busy links"
        seed = 1
        rounds = 100
        committee.validators = 7
        feed = { round_interval_ms = 100, burst_every_rounds = 51, burst_rounds = 20 }
        faults = [
            { target = "all", action = { kind = "limit_link", rate_kbit_s = 1000, queue_kib = 256 }, at_round = 1 },
            { target = "all", action = { kind = "packet_loss", percent = 1 }, at_round = 1 },
        ]
        expect.max_link_bytes = 2500000"#,
    );
}

/// The emulator can only add delay, so a lower bound holds on any machine.
#[test]
#[ignore = "needs network namespaces, and ip, tc and nft on the PATH"]
fn emulated_regions_delay_every_height_by_at_least_its_floor() {
    let directory = create_directory(&read_scenario("regions/jitter-handoff"));
    let (passed, report) = run_command(&directory, &format_run_arguments(1));
    assert!(passed && report.contains("emulator: ") && !report.contains("; 0 lost"), "{report}");
    assert_floor_holds(&directory);
}

#[test]
#[ignore = "needs network namespaces, and ip, tc and nft on the PATH"]
fn emulated_regions_delay_streams_on_limited_links() {
    let directory = create_directory(
        r#"description = "no datagram arrives"
        seed = 1
        rounds = 20
        network.topology = "three_regions"
        faults = [
            { target = "all", action = { kind = "packet_loss", percent = 100, only_datagrams = true } },
            { target = "all", action = { kind = "limit_link", rate_kbit_s = 100000, queue_kib = 256 } },
        ]"#,
    );
    let (passed, report) = run_command(&directory, &format!("{} --trace 2", format_run_arguments(1)));
    assert!(passed && report.contains("limited links: ") && !report.contains(" 0 KB received"), "{report}");
    assert_floor_holds(&directory);
    let files = list_files(directory.path());
    let table =
        fs::read_to_string(files.iter().find(|path| path.ends_with("activity.csv")).unwrap()).unwrap();
    for kind in ["running", "Block", "Vote", "Quorum", "Partial", "Acknowledgement", "Receipt", "log/Vote"] {
        assert!(table.contains(&format!(",{kind},")), "{kind} is not in {table}");
    }
    for step in ["Opened", "Completed", "Activated", "Derived"] {
        assert!(report.contains(&format!("epoch 0 {step}, ")), "{step} is not in {report}");
    }
}

fn assert_floor_holds(directory: &TempDir) {
    let history = History::merge(read_records(directory.path()).unwrap()).unwrap();
    let latency = LatencyReport::measure(&history, &[]);
    let paths = Breakdown::measure(&history, &latency).paths;
    assert_eq!(paths.is_empty(), history.scenario.trace_every_heights.is_none());
    for CriticalPath { sample, parts, .. } in paths {
        assert!((parts.to_array().iter().sum::<f64>() - sample.latency_ms as f64).abs() < 0.1, "{parts:?}");
        assert!(parts.arithmetic > 0.0, "{parts:?}");
        // The record rounds a receipt's time down to milliseconds.
        assert!(parts.to_array().iter().all(|part| *part > -1.0), "{parts:?}");
    }
    let samples = latency.samples;
    assert_eq!(BTreeSet::from_iter(samples.iter().filter_map(|sample| sample.region)), [0, 1, 2].into());
    for sample in samples {
        let floor_ms = compute_floor_ms(&history, &sample, Duration::ZERO).unwrap();
        assert!(
            floor_ms >= 120 && sample.latency_ms >= floor_ms,
            "{} ms, floor {floor_ms}",
            sample.latency_ms
        );
    }
}

#[test]
fn named_binary_provisions_the_run() {
    let directory = create_directory("description = 'provisioned'\nseed = 1\nrounds = 10\n");
    let program = Path::new(env!("CARGO_BIN_EXE_pelagic-testbed")).with_file_name("pelagic");
    let (loopback, _guard) = reserve_loopback();
    for (name, program, expected) in
        [("good", &*program, "1 passed"), ("bad", Path::new("/bin/false"), "provision failed")]
    {
        std::os::unix::fs::symlink(program, directory.path().join(name)).unwrap();
        let options = format!("--pelagic {name} --directory {name}-run --loopback {loopback} {SCALE}");
        let (_, report) = run_command(&directory, &format!("run test.toml --ignore-latency {options}"));
        assert!(report.contains(expected), "{report}");
    }
}

/// Tests start in the order of their names, and this is the longest.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn a_scenario_runs_as_separate_parts() {
    let directory = create_directory(
        r#"description = "hosts"
        seed = 1
        rounds = 30
        faults = [{ target = "collectors", count = "f", action.kind = "pause", at_round = 5, duration_rounds = 10 }]"#,
    );
    let reservations = [(); 3].map(|()| reserve_loopback());
    let [first, second, third] = reservations.each_ref().map(|(host, _)| format!("127.0.0.{host}"));
    let hosts = format!("{first}\n{second}\n{third} relay\n{third} clients {third}\n");
    fs::write(directory.path().join("hosts.txt"), hosts).unwrap();
    // A part that restarts finds this file.
    fs::create_dir(directory.path().join(&third)).unwrap();
    fs::write(directory.path().join(&third).join("handoff-count.json"), "0").unwrap();
    let parts = [&first, &second, &third].map(|host| {
        let options = format!("--host {host} --directory {host} {SCALE}");
        let arguments = format!("part test.toml --hosts hosts.txt --output-directory records {options}");
        create_command(&directory, &arguments).spawn().unwrap()
    });
    assert_eq!(parts.map(|mut part| part.wait().unwrap().code()), [Some(0); 3]);
    for host in [&first, &second] {
        let arguments = format!("census --label stopped --directory {host} --output-directory records");
        assert!(run_command(&directory, &arguments).0);
    }
    let (_, report) = run_command(&directory, "check records --ignore-latency");
    for verdict in ["P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8", "API", "run"] {
        assert!(report.contains(&format!("{verdict} pass")), "{report}");
    }
    assert!(report.contains("during fault 0 (2 members)"), "{report}");
    assert!(report.contains("stopped: height 30 on 7 of 7 disks"), "{report}");
}
