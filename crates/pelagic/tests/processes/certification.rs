//! One committee: certificates, forks, crashes and shutdown.

use std::net::TcpStream;

use pelagic_devnet::chain::{Block, derive_block};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::devnet::{Devnet, format_audit_line};
use crate::support::faults::compile_fault;
use crate::support::node::fetch_chain;
use crate::support::process::{Process, Workspace, send_signal};
use crate::support::{PortBlock, TIMEOUT, wait_until};

const OPTIONS: &str =
    "--validators 4 --round-interval-ms 100 --epoch-length 100000 --phase-window-ms 2000 --churn 0";

#[test]
fn every_node_serves_certificates_that_blst_accepts() {
    let mut devnet = Devnet::start(OPTIONS);
    let manifest = devnet.read_manifest();
    assert!(manifest.genesis_time_ms.is_some());
    assert_eq!((manifest.round_interval_ms, manifest.nodes.len()), (100, 4));
    let list_blocks =
        |node| devnet.fetch_chain(node, 1..=20).iter().map(|item| item.block_hash).collect::<Vec<_>>();
    let expected = list_blocks(&manifest.nodes[0]);
    assert!(manifest.nodes.iter().all(|node| list_blocks(node) == expected));
    devnet.process.wait_for_output(&format!("block {}", hex::encode(&expected[19][..8])));
    assert!(devnet.process.read_log().contains("genesis ceremony"));
}

#[test]
fn client_commands_and_a_relay_follow_a_live_devnet() {
    let devnet = Devnet::start(OPTIONS);
    let (workspace, node) = (&devnet.workspace, &devnet.list_nodes()[0]);
    let expected = devnet.fetch_chain(node, 1..=5);
    let expected_hex: Vec<_> = expected.iter().map(|certificate| hex::encode(&certificate.encoded)).collect();
    let server = format!(
        "--anchor devnet/anchor.json --url http://127.0.0.1:{} --url {}",
        devnet.ports.base_port + 90,
        node.client_url
    );

    assert_eq!(workspace.expect_success(&format!("get 2 --format hex {server}")).trim(), expected_hex[1]);
    assert_eq!(workspace.run_command(&format!("get 3 --format binary {server}")).stdout, expected[2].encoded);
    let by_round =
        workspace.expect_success(&format!("get --round {} --format hex {server}", expected[3].round));
    assert_eq!(by_round.trim(), expected_hex[3]);
    let stream = workspace.expect_success(&format!("watch --from 1 --count 5 --format hex {server}"));
    assert_eq!(stream.lines().collect::<Vec<_>>(), expected_hex);
    workspace.write_file("latest.json", workspace.expect_success("get"));
    assert!(
        workspace
            .expect_success("verify --anchor devnet/anchor.json latest.json")
            .starts_with("valid, final")
    );
    workspace.expect_failure("get 99999999", 1, "height 99999999 is not final yet");
    workspace.expect_failure("get --round 99999999", 1, "round 99999999 is pending");
    workspace.expect_failure("watch --from 0", 1, "height 0 is below first_height 1");

    let status: Value = serde_json::from_str(&workspace.expect_success("status --json")).unwrap();
    assert_eq!((&status["state"], &status["has_share"]), (&"active".into(), &true.into()));
    assert!(workspace.expect_success("status").contains("genesis ceremony: complete"));
    workspace.expect_failure("devnet", 1, "in use by another process");
    workspace.expect_failure("audit --data-directory devnet/validators/validator-0000/data", 1, "in use");

    let relay_address = format!("127.0.0.1:{}", devnet.ports.base_port + 91);
    let relay_options =
        format!("--upstream {} --listen {relay_address} --data-directory relay", node.client_url);
    let mut relay =
        workspace.spawn_command(&format!("relay --anchor devnet/anchor.json {relay_options}"), "relay.log");
    assert_eq!(fetch_chain(&format!("http://{relay_address}"), &devnet.oracle, 1..=5), expected);
    assert!(relay.stop(Signal::TERM).success());
}

#[test]
fn supervised_relay_exits_when_its_standard_input_ends() {
    let devnet = Devnet::start(OPTIONS);
    let mut command = devnet.workspace.build_command(&format!(
        "relay --anchor devnet/anchor.json --upstream {} --listen 127.0.0.1:0 --data-directory relay",
        devnet.list_nodes()[0].client_url
    ));
    command.env("PELAGIC_SUPERVISED", "1");
    let status = Process::spawn(command, &devnet.workspace.join("relay.log")).wait_for_exit();
    assert!(status.success(), "{status}");
}

#[test]
fn log_files_contain_no_ansi_escape_sequences() {
    let devnet = Devnet::start(OPTIONS);
    let node = &devnet.list_nodes()[0];
    devnet.kill_node(node);
    let mut process = node.restart();
    process.wait_for_output("INFO");
    let log = process.read_log();
    assert!(!log.contains('\x1b'), "{log:?}");
}

#[test]
fn even_split_between_two_forks_resolves_to_one_chain() {
    let devnet = Devnet::start("--validators 4 --no-chain --phase-window-ms 2000");
    let nodes = devnet.list_nodes();
    assert_eq!(devnet.read_manifest().genesis_time_ms, None);
    let mut parent_hash = [0; 32];
    for height in 1..=3 {
        let forks: [Block; 2] =
            [0, 1].map(|branch| derive_block(&[0; 32], height, height, parent_hash, branch));
        // Each node votes for the first block that it is given, and sees the other one later.
        for offset in [0, 1] {
            nodes
                .iter()
                .enumerate()
                .for_each(|(index, node)| node.submit_block(&forks[(index + offset) % 2]));
        }
        let winners: Vec<_> =
            nodes.iter().map(|node| devnet.fetch_chain(node, height..=height)[0].block_hash).collect();
        assert!(forks.iter().any(|fork| winners == [fork.block_hash; 4]), "height {height}: {winners:?}");
        parent_hash = winners[0];
    }
    assert_eq!(devnet.fetch_chain(&nodes[0], 1..=3)[2].block_hash, parent_hash);
}

#[test]
fn resumes_with_nothing_lost_after_every_process_is_killed() {
    let mut devnet = Devnet::start(OPTIONS);
    let nodes = devnet.list_nodes();
    let anchor = std::fs::read(devnet.workspace.join("devnet/anchor.json")).unwrap();
    let final_height = nodes[0].wait_for_height(15);
    let expected = devnet.fetch_chain(&nodes[0], 1..=final_height);
    nodes.iter().for_each(|node| send_signal(node.pid, Signal::KILL));
    wait_until("every node has exited", TIMEOUT, || {
        devnet.list_nodes().iter().all(|node| node.exited).then_some(())
    });
    devnet.process.stop(Signal::KILL);

    let last_line = format_audit_line(expected.last().unwrap());
    let copy_count = nodes.iter().filter(|node| devnet.audit_node(node).contains(&last_line)).count();
    assert!(copy_count >= 2, "P4: height {final_height} is on {copy_count} disks");

    devnet.resume();
    let resumed = devnet.fetch_chain(&nodes[0], 1..=final_height + 150);
    assert_eq!(resumed[..expected.len()], expected);
    assert_eq!(std::fs::read(devnet.workspace.join("devnet/anchor.json")).unwrap(), anchor);
    assert!(devnet.process.stop(Signal::INT).success());
    assert!(resumed.iter().map(format_audit_line).all({
        let lines = devnet.audit_node(&nodes[0]);
        move |line| lines.contains(&line)
    }));
    devnet.workspace.expect_failure(
        "devnet --validators 7",
        2,
        "--validators is 7, but the devnet in devnet",
    );
}

#[test]
fn stalls_below_the_quorum_and_certifies_the_missed_blocks_when_a_node_returns() {
    let devnet = Devnet::start(OPTIONS);
    let nodes = devnet.list_nodes();
    nodes[0].wait_for_height(3);
    send_signal(nodes[3].pid, Signal::STOP);
    nodes[0].wait_for_height(nodes[0].wait_for_height(1) + 10);
    devnet.kill_node(&nodes[2]);
    devnet.workspace.expect_failure(
        &format!("bench --url {} --heights 50 --timeout-ms 2000", nodes[0].client_url),
        1,
        "heights did not arrive",
    );
    let stalled_height = nodes[0].wait_for_height(1);

    let _restarted = nodes[2].restart();
    let certificates = devnet.fetch_chain(&nodes[2], 1..=stalled_height + 30);
    assert!(
        certificates.windows(2).all(|pair| pair[1].round == pair[0].round + 1),
        "a missed round was dropped"
    );
}

#[test]
fn interrupt_leaves_no_process_behind() {
    let mut devnet = Devnet::start(OPTIONS);
    let nodes = devnet.list_nodes();
    send_signal(nodes[1].pid, Signal::STOP);
    assert!(devnet.process.stop(Signal::INT).success());
    assert!(nodes.iter().all(|node| !node.is_alive()));
    assert!(devnet.list_nodes().iter().all(|node| node.exited));
}

#[test]
fn nodes_exit_when_the_devnet_is_killed() {
    let mut devnet = Devnet::start(OPTIONS);
    let nodes = devnet.list_nodes();
    devnet.process.stop(Signal::KILL);
    // An orphan may stay a zombie where nothing reaps it, so the closed port is the evidence.
    for node in &nodes {
        let address = node.client_url.trim_start_matches("http://");
        wait_until("the node closes its port", TIMEOUT, || TcpStream::connect(address).err());
    }
}

#[test]
fn resumed_devnet_waits_for_a_node_that_has_closed_its_ports_but_not_its_data_directory() {
    let mut devnet = Devnet::start(OPTIONS);
    let node = devnet.list_nodes().remove(0);
    assert!(devnet.process.stop(Signal::INT).success());
    let lock = pelagic_node::StoppedNode::open(&node.data_directory).unwrap();
    devnet.workspace.expect_failure("devnet", 1, "data is in use by another process");
    devnet.process = devnet.workspace.spawn_command("devnet --log-level debug", "resumed.log");
    devnet.process.wait_for_output("waiting for the lock");
    drop(lock);
    node.wait_for_height(1);
}

/// Kills a devnet while its nodes start and are 5 s in a call of `function_name`, and resumes it at once.
fn assert_devnet_waits_for_starting_nodes(function_name: &str) {
    let mut devnet = Devnet::start(OPTIONS);
    assert!(devnet.process.stop(Signal::INT).success());
    let [library, trigger_path] = compile_fault(&devnet.workspace, "SLOW_START");
    let mut command = devnet.workspace.build_command("devnet");
    command.env("LD_PRELOAD", library).env("FAULT_TRIGGER_PATH", &trigger_path);
    command.env("DELAYED_FUNCTION", function_name);
    devnet.process = Process::spawn(command, &devnet.workspace.join("delayed.log"));
    let nodes = wait_until("the nodes start", TIMEOUT, || {
        Some(devnet.list_nodes()).filter(|nodes| trigger_path.exists() && !nodes[0].exited)
    });
    devnet.process.stop(Signal::KILL);
    devnet.resume();
    for node in &nodes {
        assert!(std::fs::read_link(format!("/proc/{}/exe", node.pid)).is_err(), "{} runs twice", node.name);
    }
    let height = nodes[0].wait_for_height(1);
    for node in &nodes {
        node.wait_for_height(height + 1);
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn resumed_devnet_waits_for_starting_nodes_that_listen() {
    assert_devnet_waits_for_starting_nodes("listen");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn resumed_devnet_waits_for_starting_nodes_that_have_not_locked_their_data_directories() {
    assert_devnet_waits_for_starting_nodes("flock");
}

#[test]
fn bench_starts_measures_and_stops_a_devnet() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let arguments = format!("bench --devnet {OPTIONS} --base-port {} --heights 20 --json", ports.base_port);
    let report: Value = serde_json::from_str(&workspace.expect_success(&arguments)).unwrap();
    assert_eq!((report["verified_count"].as_u64(), report["missing_count"].as_u64()), (Some(20), Some(0)));
    assert_eq!(report["samples"].as_array().unwrap().len(), 20);
    assert_eq!(report["resources"]["node_count"], 4);
    for pointer in [
        "/latency/p50_ms",
        "/worst_window/max_ms",
        "/resources/cpu_seconds_per_height",
        "/resources/sent_bytes_per_height",
        "/resources/fsyncs_per_height",
        "/resources/peak_memory_mib",
        "/resources/steps/store_ms",
    ] {
        assert!(report.pointer(pointer).and_then(Value::as_f64) > Some(0.0), "{pointer} in {report}");
    }
    assert_eq!(std::fs::read_dir(workspace.join("")).unwrap().count(), 0, "the temporary directory remains");
    assert!(TcpStream::connect(("127.0.0.1", ports.base_port)).is_err());
}
