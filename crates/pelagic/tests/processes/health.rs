//! What the margin, the participation and the problems say about a member that cannot vote, or that runs twice.

use std::fs;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pelagic_devnet::chain::{Block, derive_block};
use pelagic_node::NodeConfig;
use pelagic_test_support::{fetch_metric, fetch_response};
use rustix::process::Signal;
use serde_json::Value;

use crate::diagnostics::{assert_problem, count_warnings, list_codes, wait_for_members};
use crate::support::network::{EPOCH_LENGTH, Network, derive_main_block};
use crate::support::node::Node;
use crate::support::process::Process;
use crate::support::{PortBlock, TIMEOUT, wait_until};

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// The number of rounds by which a chain node trails if it submits nothing.
const STOPPED: u64 = u64::MAX;

/// Stops the chain even if a test panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs a chain for the four members of `network`, and calls `test` with the lag of member 3's chain node, in rounds.
fn run_chain(network: &Network, test: impl FnOnce(&AtomicU64)) {
    let (lag, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut blocks: Vec<Block> = vec![derive_main_block(1)];
            while !is_stopped.load(Ordering::Relaxed) {
                let tip = blocks[blocks.len() - 1];
                network.nodes[..3].iter().for_each(|node| node.submit_block(&tip));
                if let Some(index) = (tip.height - 1).checked_sub(lag.load(Ordering::Relaxed)) {
                    network.nodes[3].submit_block(&blocks[index as usize]);
                }
                blocks.push(derive_block(&[0; 32], tip.height + 1, tip.round + 1, tip.block_hash, 0));
                // The lag then counts from finality, however slow that is.
                network.nodes[3].wait_for_height(tip.height);
                std::thread::sleep(ROUND_INTERVAL);
            }
        });
        let _guard = StopGuard(&is_stopped);
        test(&lag);
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_with_a_late_or_stopped_chain_node_has_a_problem_and_counts_nowhere() {
    let network = Network::start(4);
    let (observer, member) = (&network.nodes[0], &network.nodes[3]);
    let wait_for_margin = |expected: i32| {
        observer.wait_for_status(&format!("has a margin of {expected}"), TIMEOUT, |status| {
            status["share_holder_margin"] == expected && status["final_height"].is_u64()
        })
    };
    // Each handoff lowers the margin for a moment, so a lower one must last for several epochs. The member's claim has two
    // heights to arrive.
    let assert_member_is_excluded = || {
        observer.wait_for_height(member.wait_for_height(1) + 2);
        let min_height = wait_for_margin(0)["final_height"].as_u64().unwrap() + 2 * EPOCH_LENGTH;
        observer.wait_for_status("has passed two epochs", TIMEOUT, |status| {
            assert_ne!(status["share_holder_margin"], 1);
            status["final_height"].as_u64() >= Some(min_height)
        });
    };
    let get_participation = |member: &Value| member["participation"].as_f64();
    run_chain(&network, |lag| {
        wait_for_margin(1);
        // Over a second, and under the 16 heights of `no_blocks`.
        lag.store(14, Ordering::Relaxed);
        assert_problem(member, "late_blocks");
        assert_member_is_excluded();
        wait_for_members(observer, "only member 3 has no participation", |members| {
            members[..3].iter().all(|member| get_participation(member) > Some(0.9))
                && get_participation(&members[3]) == Some(0.0)
        });
        assert!(fetch_metric(&observer.client_url, "pelagic_member_missed_votes_total{index=\"3\"}") >= 16);
        let public =
            fetch_response("GET", &format!("{}/metrics", observer.client_url), &[("forwarded", "for=a")]);
        let text = String::from_utf8(public.body).unwrap();
        assert!(text.contains("pelagic_build_info{") && !text.contains("missed_votes"), "{text}");

        lag.store(0, Ordering::Relaxed);
        wait_for_margin(1);
        lag.store(STOPPED, Ordering::Relaxed);
        assert_problem(member, "no_blocks");
        assert_member_is_excluded();
    });
}

/// Starts a copy of member 3 without its data, which cannot reach the listed address of member 3.
fn start_copy(network: &Network) -> (Process, Node, PortBlock) {
    let (original, ports) = (network.nodes[3].load_config(), PortBlock::reserve());
    let create_address = |offset: u16| SocketAddr::from(([127, 0, 0, 1], ports.base_port + offset));
    let directory = network.workspace.join("copy");
    fs::create_dir(&directory).unwrap();
    for name in ["identity.json", "anchor.json"] {
        fs::copy(network.locate_file(3, name), directory.join(name)).unwrap();
    }
    let config = NodeConfig {
        identity_file: directory.join("identity.json"),
        anchor_file: directory.join("anchor.json"),
        data_directory: directory.join("data"),
        peer_addresses: [(network.read_transport_key(3), create_address(3).to_string())].into(),
        peer_listen: create_address(0),
        client_listen: create_address(1),
        chain_listen: create_address(2),
        ..original
    };
    network.workspace.write_file("copy/node.toml", config.encode_toml());
    let node = Node {
        name: "copy".into(),
        client_url: format!("http://{}", config.client_listen),
        ..Node::default()
    };
    (network.workspace.spawn_command("node --config copy/node.toml", "copy.log"), node, ports)
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn copy_that_cannot_reach_the_running_holder_stops_and_both_report_it() {
    let network = Network::start(4);
    network.finalize_height(1);
    let shares = network.list_files(3, "secrets", "share-");
    let (mut copy, _, _ports) = start_copy(&network);
    assert_eq!(copy.wait_for_exit().code(), Some(4));
    assert!(copy.read_log().contains("is connected to an older process with this identity_file"));
    wait_until("the original warns", TIMEOUT, || {
        (count_warnings(&network.nodes[3], "duplicate_identity") > 0).then_some(())
    });
    network.finalize_height(3);
    assert_eq!(network.list_files(3, "secrets", "share-"), shares);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn original_gets_a_share_again_after_a_copy_took_it_during_its_outage() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    let lost_shares = network.list_files(3, "secrets", "share-");
    network.kill_nodes([3]);
    let (mut copy, copy_node, _ports) = start_copy(&network);
    copy_node.wait_for_status("has a share", TIMEOUT, |status| status["has_share"] == true);
    network.finalize_height(3);

    // It is at its listed address, so it waits.
    network.start_nodes([3]);
    for node in [&network.nodes[3], &copy_node] {
        wait_until(&format!("{} reports the duplicate", node.name), TIMEOUT, || {
            list_codes(node).contains(&"duplicate_identity".into()).then_some(())
        });
    }
    copy.stop(Signal::KILL);
    wait_until("the original has another share", TIMEOUT, || {
        network
            .list_files(3, "secrets", "share-")
            .iter()
            .any(|share| !lost_shares.contains(share))
            .then_some(())
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn slow_height_is_logged_and_explained_with_its_step_and_missing_members() {
    let network = Network::start(4);
    network.finalize_height(1);
    let (node, block) = (&network.nodes[0], derive_main_block(2));
    let format_command = |height: u64| format!("explain {height} --url {}", node.client_url);
    network.nodes[..2].iter().for_each(|node| node.submit_block(&block));
    wait_until("the node warns of height 2", TIMEOUT, || {
        (count_warnings(node, "height=2 step=Vote") > 0 && count_warnings(node, "missing_members=[2, 3]") > 0)
            .then_some(())
    });
    assert!(network.workspace.expect_success(&format_command(2)).contains("2, open"));

    network.finalize_height(2);
    let output = network.workspace.expect_success(&format_command(2));
    for expected in ["2, final", "steps       vote ", "at the vote step; missing members: 2, 3"] {
        assert!(output.contains(expected), "{output}");
    }
    network.workspace.expect_failure(&format_command(3), 1, "no record of height 3");
}

#[test]
fn members_command_works_on_the_host_although_a_local_proxy_is_refused() {
    let mut network = Network::create(crate::support::network::CURRENT_BINARY, 4, None);
    network.nodes[0].edit_config(|config| config.operator_networks = None);
    network.nodes[1]
        .edit_config(|config| config.operator_networks = Some(vec!["127.0.0.1/32".parse().unwrap()]));
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network.finalize_height(1);
    for node in &network.nodes[..2] {
        for url in [node.client_url.clone(), node.client_url.replace("127.0.0.1", "localhost")] {
            assert_eq!(network.run_binary(&format!("members --url {url}")).lines().count(), 5);
            assert!(network.run_binary(&format!("explain 1 --url {url}")).contains("1, final"));
            network.workspace.expect_failure(&format!("explain 9 --url {url}"), 1, "no record of height 9");
            let urls = format!("{url},{}", network.nodes[2].chain_url);
            assert_eq!(network.run_binary(&format!("members --url {urls}")).lines().count(), 5);
        }
    }
    let proxy_url = pelagic_test_support::SlowLink::new(u32::MAX).start_proxy(&network.nodes[0].client_url);
    let output = network.workspace.build_command(&format!("members --url {proxy_url}")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("operators_only"), "{output:?}");
}
