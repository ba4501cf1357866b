//! Members that were down, or lost their disk.

use std::time::Duration;

use serde_json::Value;

use crate::support::TIMEOUT;
use crate::support::devnet::Devnet;
use crate::support::network::{EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET};
use crate::support::node::Node;

/// The documented bound on a refresh in a devnet.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);

fn is_active_with_share(status: &Value) -> bool {
    status["state"] == "active" && status["has_share"] == true
}

/// Kills `other_node` of a committee of 4, so that nothing is certified unless `node` signs.
fn assert_node_signs(devnet: &Devnet, node: &Node, other_node: &Node) {
    devnet.kill_node(other_node);
    let height = node.wait_for_height(1) + 15;
    devnet.fetch_chain(node, 1..=height);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_that_missed_a_whole_reshare_gets_its_share() {
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --epoch-length 120 --churn 0");
    let nodes = devnet.list_nodes();
    let genesis_root = devnet.fetch_chain(&nodes[3], 1..=10)[0].transcript_root;
    devnet.kill_node(&nodes[3]);
    let mut first_heights = (1..).map(|epoch| epoch * 120 + 1);
    let is_reshared =
        |&height: &u64| devnet.fetch_chain(&nodes[0], height..=height)[0].transcript_root != genesis_root;
    let reshared_height =
        first_heights.by_ref().take(5).find(is_reshared).expect("five epochs were carried over");

    let _restarted = nodes[3].restart();
    nodes[3].wait_for_height(reshared_height);
    nodes[3].wait_for_status("has a share", TIMEOUT, is_active_with_share);
    assert_node_signs(&devnet, &nodes[3], &nodes[0]);
}

#[test]
fn member_with_an_empty_disk_gets_a_share_through_a_refresh() {
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --churn 0");
    let nodes = devnet.list_nodes();
    let genesis_root = devnet.fetch_chain(&nodes[1], 1..=10)[0].transcript_root;
    devnet.kill_node(&nodes[1]);
    std::fs::remove_dir_all(&nodes[1].data_directory).unwrap();

    let _restarted = nodes[1].restart();
    let status = nodes[1].wait_for_status("has a share", REFRESH_TIMEOUT, is_active_with_share);
    assert_eq!((&status["ceremony"]["kind"], &status["epoch"]), (&"refresh".into(), &0.into()));
    assert_node_signs(&devnet, &nodes[1], &nodes[2]);
    let height = nodes[1].wait_for_height(1);
    assert_ne!(devnet.fetch_chain(&nodes[1], height..=height)[0].transcript_root, genesis_root);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_that_returns_after_most_peers_left_finds_the_committee() {
    let devnet = Devnet::start("--validators 7 --round-interval-ms 100 --epoch-length 80");
    let absent_node = devnet.list_nodes().remove(6);
    absent_node.wait_for_height(5);
    devnet.kill_node(&absent_node);
    let nodes = devnet.wait_for_handoffs(4);
    let final_height = nodes[0].wait_for_height(1);

    let _restarted = absent_node.restart();
    absent_node.wait_for_height(final_height);
    absent_node.wait_for_status("has a share", TIMEOUT, is_active_with_share);
    devnet.fetch_chain(&absent_node, 1..=final_height + 10);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn wiped_leaver_that_joined_after_genesis_can_delete_its_data() {
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --epoch-length 50");
    let leaver = devnet.wait_for_handoffs(1).into_iter().find(|node| node.name == "validator-0004").unwrap();
    let (config, directory) = (leaver.load_config(), devnet.workspace.join("leaver"));
    std::fs::create_dir(&directory).unwrap();
    for path in [&config.identity_file, &config.genesis_file, &config.anchor_file, &config.chain_token_file] {
        std::fs::copy(path, directory.join(path.file_name().unwrap())).unwrap();
    }
    let seeds: Vec<String> =
        devnet.wait_for_handoffs(5).iter().map(|node| node.load_config().peer_listen.to_string()).collect();
    let [peer, client, chain] =
        [90, 91, 92].map(|offset| format!("127.0.0.1:{}", devnet.ports.base_port + offset));
    let settings = format!(
        "seeds = {seeds:?}\npeer_listen = {peer:?}\nclient_listen = {client:?}\nchain_listen = {chain:?}"
    );
    devnet.workspace.write_file("leaver/node.toml", settings);

    let _restarted = devnet.workspace.spawn_command("node --config leaver/node.toml", "leaver.log");
    let leaver = Node { client_url: format!("http://{client}"), ..leaver };
    leaver.wait_for_status("can delete its data", TIMEOUT, |status| status["can_delete_data"] == true);
}

/// The two remaining share holders cannot give it a floor, so it needs the one that it has retained (M4).
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn leaver_that_deleted_its_data_and_is_seated_while_down_completes_a_quorum() {
    let mut network = Network::start(4);
    let finish_epoch = |network: &Network, epoch: u64| {
        network.finalize_height(epoch * EPOCH_LENGTH + SUPPLIED_HANDOFF_OFFSET);
        network.wait_for_seal(epoch + 1);
        network.finalize_height((epoch + 1) * EPOCH_LENGTH + 2);
    };
    let delete_data = |network: &mut Network, index| {
        network.kill_nodes([index]);
        std::fs::remove_dir_all(network.locate_file(index, "data")).unwrap();
    };
    network.finalize_height(1);
    network.start_nodes([4]);
    network.submit_roster();
    finish_epoch(&network, 0);
    network.nodes[0]
        .wait_for_status("may delete its data", TIMEOUT, |status| status["can_delete_data"] == true);
    delete_data(&mut network, 0);

    network.submit_members(2, 0..4);
    finish_epoch(&network, 1);
    network.kill_nodes([4]);
    delete_data(&mut network, 1);
    network.start_nodes([0]);
    network.wait_for_shares([0]);
    network.finalize_height(2 * EPOCH_LENGTH + 4);
}
