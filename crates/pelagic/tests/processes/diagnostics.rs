//! What validators tell their operators: readiness, problems and the member list.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};

use pelagic_node::NodeConfig;
use pelagic_node::files::read_genesis_file;
use pelagic_protocol::{Block, Bytes};
use pelagic_test_support::{fetch_float_metric, fetch_metric, fetch_url};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::devnet::Devnet;
use crate::support::network::{CURRENT_BINARY, Network};
use crate::support::node::{Node, fetch_json};
use crate::support::process::{Process, send_signal};
use crate::support::{TIMEOUT, wait_until};

const LONG_EPOCH: &str = "--round-interval-ms 100 --epoch-length 100000 --phase-window-ms 500 --churn 0";

/// A devnet's validators, with the test as every chain node.
struct ManualChain {
    processes: Vec<Process>,
    devnet: Devnet,
    nodes: Vec<Node>,
    tip: Block,
}

fn create_child(parent: &Block, branch: u8) -> Block {
    let (height, mut hash) = (parent.height + 1, [branch; 32]);
    hash[..8].copy_from_slice(&height.to_be_bytes());
    Block { height, round: parent.round + 1, block_hash: Bytes(hash), parent_hash: parent.block_hash }
}

impl ManualChain {
    fn start(options: &str) -> Self {
        Self::start_with_config(options, |_| {})
    }

    fn start_with_config(options: &str, edit: fn(&mut NodeConfig)) -> Self {
        let mut devnet = Devnet::start(options);
        let nodes = devnet.list_nodes();
        nodes[0].wait_for_height(1);
        devnet.process.stop(Signal::TERM);
        nodes.iter().for_each(|node| node.edit_config(edit));
        let processes = nodes.iter().map(Node::restart).collect();
        // The devnet may have given its last blocks to only some validators.
        let pending: Vec<Block> = nodes.iter().flat_map(Node::list_blocks).collect();
        nodes.iter().for_each(|node| pending.iter().for_each(|block| node.submit_block(block)));
        let pending_height = pending.iter().map(|block| block.height).max().unwrap_or(1);
        let height = nodes.iter().map(|node| node.wait_for_height(pending_height)).max().unwrap();
        let last = devnet.fetch_chain(&nodes[0], height..=height).remove(0);
        let tip = Block {
            height,
            round: last.round,
            block_hash: Bytes(last.block_hash),
            parent_hash: Bytes(last.parent_hash),
        };
        Self { processes, devnet, nodes, tip }
    }

    /// Submits the next block to the first `node_count` validators, and waits until it is final.
    fn finalize_block(&mut self, node_count: usize) {
        self.tip = create_child(&self.tip, 0);
        self.nodes[..node_count].iter().for_each(|node| node.submit_block(&self.tip));
        self.nodes[0].wait_for_height(self.tip.height);
    }
}

pub fn list_codes(node: &Node) -> Vec<String> {
    let status = node.wait_for_status("answers", TIMEOUT, |_| true);
    status["problems"]
        .as_array()
        .unwrap()
        .iter()
        .map(|problem| problem["code"].as_str().unwrap().into())
        .collect()
}

pub fn count_warnings(node: &Node, code: &str) -> usize {
    let read_log = |name| fs::read_to_string(node.data_directory.with_file_name(name)).unwrap_or_default();
    let log = read_log("node.log") + &read_log("restart.log");
    log.lines().filter(|line| line.contains("WARN") && line.contains(code)).count()
}

/// Waits until `code` is the only problem of `node`, and checks its readiness, metric and warning.
#[track_caller]
pub fn assert_problem(node: &Node, code: &str) {
    wait_until(&format!("{} warns of {code} alone", node.name), TIMEOUT, || {
        (list_codes(node) == [code] && count_warnings(node, code) > 0).then_some(())
    });
    fetch_url(format!("{}/readyz", node.client_url)).assert_error(503, code);
    assert_eq!(fetch_metric(&node.client_url, &format!("pelagic_problem{{code=\"{code}\"}}")), 1);
    assert_eq!(fetch_url(format!("{}/v1/certificates/latest", node.client_url)).status, 200);
}

#[track_caller]
pub fn wait_for_members(node: &Node, description: &str, condition: impl Fn(&[Value]) -> bool) -> Vec<Value> {
    wait_until(description, TIMEOUT, || {
        let document = fetch_json(&format!("{}/v1/members", node.client_url))?;
        document["members"].as_array().cloned().filter(|members| condition(members))
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn wiping_every_member_in_turn_after_readiness_keeps_the_key_and_history() {
    let devnet = Devnet::start("--validators 7 --round-interval-ms 100 --epoch-length 60 --churn 0");
    let nodes = devnet.list_nodes();
    let expected = devnet.fetch_chain(&nodes[0], 1..=80);
    let mut processes = Vec::new();
    for node in &nodes {
        devnet.kill_node(node);
        fs::remove_dir_all(&node.data_directory).unwrap();
        processes.push(node.restart());
        node.wait_until_ready();
    }
    let height = nodes[6].wait_for_height(1) + 10;
    for node in &nodes {
        let actual = devnet.fetch_chain(node, 1..=height);
        assert!(
            expected.iter().zip(&actual).all(|(expected, actual)| expected.block_hash == actual.block_hash)
        );
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn paused_members_show_in_the_member_list_the_margin_and_as_no_quorum() {
    let devnet = Devnet::start(&format!("--validators 4 {LONG_EPOCH}"));
    let nodes = devnet.list_nodes();
    let is_healthy = |member: &Value| {
        member["reachable"] == true
            && member["has_share"] == true
            && member["version"] == env!("CARGO_PKG_VERSION")
            && member["last_vote_height"].is_u64()
            && member["participation"].as_f64() > Some(0.9)
    };
    let members = wait_for_members(&nodes[0], "all are healthy", |members| members.iter().all(is_healthy));
    assert!(members.iter().filter(|member| member["dealing"] == "complete").count() >= 3);
    nodes[0].wait_for_status("has a margin of 1", TIMEOUT, |status| status["share_holder_margin"] == 1);

    send_signal(nodes[3].pid, Signal::STOP);
    wait_for_members(&nodes[0], "only member 3 fails", |members| {
        members[..3].iter().all(is_healthy)
            && members[1]["round_trip_ms"].is_f64()
            && (&members[3]["reachable"], &members[3]["participation"]) == (&json!(false), &json!(0.0))
    });
    let table = devnet.workspace.expect_success(&format!("members --url {}", nodes[0].client_url));
    let row: Vec<&str> = table.lines().nth(4).unwrap().split_whitespace().collect();
    assert_eq!([row[0], row[4], row[5], row[9]], ["3", "no", "-", "0%"], "{table}");
    nodes[0].wait_for_status("has a margin of 0", TIMEOUT, |status| status["share_holder_margin"] == 0);
    nodes[0].wait_until_ready();

    send_signal(nodes[2].pid, Signal::STOP);
    assert_problem(&nodes[0], "no_quorum");
    nodes[2..].iter().for_each(|node| send_signal(node.pid, Signal::CONT));
    nodes.iter().for_each(Node::wait_until_ready);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn silent_and_diverged_chain_nodes_are_named() {
    let mut chain = ManualChain::start(&format!("--validators 7 {LONG_EPOCH}"));
    let mut orphan = chain.tip;
    wait_until("both validators warn", TIMEOUT, || {
        chain.finalize_block(5);
        orphan = create_child(&orphan, 1);
        chain.nodes[6].submit_block(&orphan);
        let have_warned = count_warnings(&chain.nodes[5], "no_blocks") > 0
            && count_warnings(&chain.nodes[6], "chain_diverged") > 0;
        (have_warned && list_codes(&chain.nodes[0]).is_empty()).then_some(())
    });
    assert_problem(&chain.nodes[5], "no_blocks");
    assert_problem(&chain.nodes[6], "chain_diverged");

    chain.nodes[..4].iter().for_each(|node| node.submit_block(&create_child(&chain.tip, 0)));
    assert_problem(&chain.nodes[0], "stalled");
    wait_until("no problem remains", TIMEOUT, || {
        chain.finalize_block(7);
        chain.nodes.iter().all(|node| list_codes(node).is_empty()).then_some(())
    });
}

#[test]
fn connected_joiner_is_not_counted_as_a_reachable_member() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    network.nodes[1].edit_config(|config| config.allow_volatile_storage = true);
    network.start_nodes(0..5);
    network.wait_for_shares(0..4);
    network.wait_for_seal(0);
    network.submit_roster();
    network.kill_nodes(2..4);
    for (code, criterion) in [("no_quorum", "reachable"), ("catching_up", "connected")] {
        let status =
            network.nodes[1].wait_for_status("is connected to member 0 and the joiner", TIMEOUT, |status| {
                status["connected_peers"] == 2 && status["problems"][0]["code"] == code
            });
        let message = status["problems"][0]["message"].as_str().unwrap();
        assert!(message.contains(&format!("2 of 4 members are {criterion}")), "{message}");
        network.kill_nodes([1]);
        network.start_nodes([1]);
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn finality_that_is_slower_than_the_chain_is_named() {
    let mut chain = ManualChain::start(&format!("--validators 4 {LONG_EPOCH}"));
    let mut leading_tip = chain.tip;
    // The other chain nodes submit one block in the time in which that of member 0 submits three.
    wait_until("member 0 warns", TIMEOUT, || {
        for _ in 0..3 {
            leading_tip = create_child(&leading_tip, 0);
            chain.nodes[0].submit_block(&leading_tip);
        }
        chain.finalize_block(4);
        std::thread::sleep(Duration::from_millis(300));
        // An `unresponsive` status lacks `restoring` too.
        let is_ready = list_codes(&chain.nodes[0]) == ["slow_finality"];
        (is_ready && count_warnings(&chain.nodes[0], "slow_finality") > 0).then_some(())
    });
    assert_problem(&chain.nodes[0], "slow_finality");
    assert!(fetch_float_metric(&chain.nodes[0].client_url, "pelagic_finality_lag_seconds") > 5.0);
    wait_until("the backlog drains", TIMEOUT, || {
        chain.finalize_block(4);
        list_codes(&chain.nodes[0]).is_empty().then_some(())
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn validators_stay_ready_between_batches_of_32_blocks() {
    let mut chain = ManualChain::start_with_config(&format!("--validators 4 {LONG_EPOCH}"), |config| {
        config.max_block_interval_ms = Some(384_000)
    });
    assert_eq!(fetch_float_metric(&chain.nodes[0].client_url, "pelagic_max_block_interval_seconds"), 384.0);
    // The chain node of member 3 has yet to submit the second batch.
    for node_count in [4, 3] {
        for _ in 0..32 {
            chain.tip = create_child(&chain.tip, 0);
            chain.nodes[..node_count].iter().for_each(|node| node.submit_block(&chain.tip));
        }
        chain.nodes.iter().for_each(|node| _ = node.wait_for_height(chain.tip.height));
    }
    chain.nodes.iter().for_each(Node::wait_until_ready);
    let start = Instant::now();
    wait_until("the default timeout has passed", TIMEOUT, || {
        for node in &chain.nodes {
            assert_eq!(
                fetch_url(format!("{}/readyz", node.client_url)).status,
                200,
                "{:?}",
                list_codes(node)
            );
        }
        (start.elapsed() > Duration::from_secs(6)).then_some(())
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn two_roster_orders_are_named_before_the_epoch_carries_over() {
    let mut chain = ManualChain::start(
        "--validators 4 --round-interval-ms 500 --epoch-length 100 --phase-window-ms 500 --churn 0",
    );
    let genesis: Value =
        serde_json::from_slice(&fs::read(chain.devnet.workspace.join("devnet/genesis.json")).unwrap())
            .unwrap();
    let mut members = genesis["members"].as_array().unwrap().clone();
    chain.nodes[..2].iter().for_each(|node| node.submit_roster(1, &members));
    members.reverse();
    chain.nodes[2..].iter().for_each(|node| node.submit_roster(1, &members));
    while chain.tip.height < 60 {
        chain.finalize_block(4);
    }
    let has_mismatch = |node: &Node| list_codes(node).contains(&"roster_mismatch".into());
    wait_until("all report the mismatch", TIMEOUT, || {
        chain
            .nodes
            .iter()
            .all(|node| has_mismatch(node) && count_warnings(node, "roster_mismatch") > 0)
            .then_some(())
    });
    chain.nodes[..1].iter().for_each(|node| node.submit_roster(1, &members));
    for node in &chain.nodes {
        let status = node.wait_for_status("seals epoch 1", TIMEOUT, |status| status["sealed_epoch"] == 1);
        assert!(status["carried_over"] == false && !has_mismatch(node));
    }
}

#[test]
fn only_an_old_journal_causes_evidence_and_only_while_its_height_is_open() {
    let mut chain = ManualChain::start(&format!("--validators 7 {LONG_EPOCH}"));
    for (index, is_rollback, awaited_height_count) in [(6, true, 16), (4, false, 0), (5, true, 0)] {
        let [block, sibling] = [0, 1].map(|branch| create_child(&chain.tip, branch));
        let node = chain.nodes[index].clone();
        chain.processes[index].stop(Signal::TERM);
        let paths = ["journal-0", "journal-1", "format.json"].map(|name| node.data_directory.join(name));
        let old_files = paths.map(|path| (fs::read(&path).unwrap(), path));
        chain.processes[index] = node.restart();
        node.submit_block(&sibling);
        wait_for_members(&chain.nodes[0], "the vote arrives", |members| {
            members[index]["last_vote_height"] == block.height
        });
        chain.processes[index].stop(Signal::KILL);
        for (contents, path) in old_files {
            if is_rollback { fs::write(path, contents) } else { fs::remove_file(path) }.unwrap();
        }
        (0..awaited_height_count).for_each(|_| chain.finalize_block(6));
        chain.processes[index] = node.restart();
        node.submit_block(&block);
        node.wait_for_status("is active", TIMEOUT, |status| status["state"] == "active");
    }
    let ids = wait_until("a member stores evidence", TIMEOUT, || {
        let lists =
            chain.nodes.iter().filter_map(|node| fetch_json(&format!("{}/v1/evidence", node.client_url)));
        let items = lists.flat_map(|list| list["evidence"].as_array().unwrap().clone());
        let ids = BTreeSet::from_iter(items.map(|item| item["id"].as_str().unwrap().to_owned()));
        (!ids.is_empty()).then_some(ids)
    });
    assert_eq!(Vec::from_iter(ids), ["offense-000000000000-0005-vote"]);
}

#[test]
fn copy_of_a_live_validator_exits_and_both_say_why() {
    let devnet = Devnet::start(&format!("--validators 4 {LONG_EPOCH}"));
    let nodes = devnet.list_nodes();
    nodes[0].wait_for_height(5);
    let config = nodes[0].load_config();
    let create_address = |offset| ([127, 0, 0, 1], devnet.ports.base_port + offset).into();
    let peer_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = peer_listener.local_addr().unwrap().to_string();
    let committee = read_genesis_file(&config.genesis_file).unwrap().committee;
    let copy_config = NodeConfig {
        peer_addresses: committee.get_members()[1..]
            .iter()
            .map(|member| (member.transport_key, peer_address.clone()))
            .collect(),
        seeds: vec![peer_address],
        data_directory: devnet.workspace.join("copy"),
        peer_listen: create_address(90),
        client_listen: create_address(91),
        chain_listen: create_address(92),
        ..config
    };
    devnet.workspace.write_file("copy.toml", copy_config.encode_toml());
    let mut copy = devnet.workspace.spawn_command("node --config copy.toml", "copy.log");
    assert_eq!(copy.wait_for_exit().code(), Some(4));
    assert!(copy.read_log().contains("another process with this identity_file answers"));
    peer_listener.set_nonblocking(true).unwrap();
    assert!(peer_listener.accept().is_err(), "the copy dialed a peer");
    wait_until("the original warns", TIMEOUT, || {
        (count_warnings(&nodes[0], "another process runs with") > 0).then_some(())
    });
    assert_eq!(fetch_metric(&nodes[0].client_url, "pelagic_duplicate_handshakes_total"), 1);
    devnet.kill_node(&nodes[1]);
    devnet.fetch_chain(&nodes[0], 1..=nodes[2].wait_for_height(1) + 10);
}

#[test]
#[ignore = "needs prometheus on the PATH"]
fn alerts_fire_in_prometheus_for_exactly_the_faulty_validators() {
    let mut chain = ManualChain::start(&format!("--validators 7 {LONG_EPOCH}"));
    let targets: Vec<String> =
        chain.nodes.iter().map(|node| node.client_url.replace("http://", "")).collect();
    let config = json!({
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus/alerts.yml")],
        "scrape_configs": [{"job_name": "pelagic-node", "static_configs": [{"targets": targets}]}],
    });
    let (workspace, address) =
        (&chain.devnet.workspace, format!("127.0.0.1:{}", chain.devnet.ports.base_port + 90));
    workspace.write_file("prometheus.yml", config.to_string());
    let mut command = Command::new("prometheus");
    command
        .args([
            "--config.file",
            "prometheus.yml",
            "--storage.tsdb.path",
            "metrics",
            "--web.listen-address",
            &address,
        ])
        .current_dir(workspace.join("."));
    let _prometheus = Process::spawn(command, &workspace.join("prometheus.log"));
    let are_firing = |expected: &[(&str, usize)]| {
        let alerts = fetch_json(&format!("http://{address}/api/v1/alerts"))?["data"]["alerts"].take();
        let labels = alerts
            .as_array()?
            .iter()
            .filter(|alert| alert["state"] == "firing")
            .map(|alert| &alert["labels"]);
        let actual = labels.filter(|labels| labels["code"].is_string()).map(|labels| {
            let index = targets.iter().position(|target| labels["instance"] == *target);
            (labels["alertname"].as_str().unwrap(), index.unwrap())
        });
        (BTreeSet::from_iter(actual) == expected.iter().copied().collect()).then_some(())
    };

    let mut orphan = chain.tip;
    wait_until("the alerts of both chain nodes fire", TIMEOUT, || {
        chain.finalize_block(5);
        orphan = create_child(&orphan, 1);
        chain.nodes[6].submit_block(&orphan);
        are_firing(&[("PelagicNoBlocks", 5), ("PelagicChainDiverged", 6)])
    });
    chain.processes.truncate(4);
    chain.nodes[..4].iter().for_each(|node| node.submit_block(&create_child(&chain.tip, 0)));
    let expected = [0, 1, 2, 3].map(|index| ("PelagicQuorumUnreachable", index));
    wait_until("the quorum alerts fire", TIMEOUT, || are_firing(&expected));
}

/// A relay relies on this count to tell a stall from a partition.
#[test]
fn member_without_a_pending_block_notices_silent_members_on_open_connections() {
    let network = Network::start(4);
    network.finalize_height(1);
    let node = &network.nodes[0];
    node.wait_for_status("reaches all", TIMEOUT, |status| status["reachable_members"] == 4);
    network.processes[1..].iter().flatten().for_each(|process| send_signal(process.get_pid(), Signal::STOP));
    let status = node.wait_for_status("reaches none", TIMEOUT, |status| status["reachable_members"] == 1);
    assert_eq!(status["connected_peers"], 3);
}
