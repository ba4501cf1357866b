//! A validator is ready only while the committee can rely on it.

use std::fs;
use std::time::Duration;

use pelagic_devnet::chain::Block;
use pelagic_protocol::PublicIdentity;
use pelagic_test_support::fetch_url;
use rustix::process::Signal;
use serde_json::Value;

use crate::diagnostics::{assert_problem, list_codes, wait_for_members};
use crate::support::firewall::Firewall;
use crate::support::network::{CURRENT_BINARY, Network, SUPPLIED_HANDOFF_OFFSET, derive_main_block};
use crate::support::process::{Workspace, send_signal};
use crate::support::{TIMEOUT, wait_until};

const JOINER: usize = 4;

/// Returns four members at final height 1, and a joiner that has member 1 as its seed and is not running.
fn start_network() -> Network {
    prepare_network(Network::start(4))
}

/// Like [`start_network`], where a pause of the chain lowers no margin.
fn start_network_with_pauses() -> Network {
    prepare_network(Network::start_with_pauses(4))
}

fn prepare_network(network: Network) -> Network {
    network.finalize_height(1);
    let seed = network.nodes[1].load_config().peer_listen.to_string();
    network.nodes[JOINER].edit_config(|config| config.seeds = vec![seed]);
    network
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn joiner_without_its_first_floor_gets_one_from_a_quorum_and_is_ready_after_its_handoff() {
    let mut network = start_network();
    fs::remove_file(network.locate_file(JOINER, "first-start.json")).unwrap();
    network.start_nodes([JOINER]);
    assert_problem(&network.nodes[JOINER], "joining");
    assert_eq!(network.list_files(JOINER, "secrets", "floor-").len(), 1);
    network.submit_roster();
    network.finalize_height(2);
    assert_problem(&network.nodes[JOINER], "joining");
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.nodes[JOINER].wait_until_ready();
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn margin_excludes_an_absent_joiner_before_its_handoff_opens() {
    let network = start_network_with_pauses();
    wait_for_margin(&network, 1, TIMEOUT);
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET - 1);
    assert_eq!(wait_for_margin(&network, 0, TIMEOUT)["sealed_epoch"], 0);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn margin_excludes_a_silent_member_from_a_failed_probe_until_it_answers() {
    let network = start_network_with_pauses();
    wait_for_margin(&network, 1, TIMEOUT);
    let pid = network.processes[3].as_ref().unwrap().get_pid();
    send_signal(pid, Signal::STOP);
    wait_for_members(&network.nodes[1], "member 3 is unreachable", |members| {
        members[3]["reachable"] == false
    });
    // The silent connections close after about 30 s.
    wait_for_margin(&network, 0, Duration::from_secs(15));
    std::thread::scope(|scope| {
        // A probe's result lasts 4 s, so this starts another.
        let prober = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(4));
            wait_for_members(&network.nodes[1], "the probe has ended", |_| true);
        });
        while !prober.is_finished() {
            let status = network.nodes[1].wait_for_status("answers", TIMEOUT, |_| true);
            assert_ne!(status["share_holder_margin"], 1);
        }
    });
    send_signal(pid, Signal::CONT);
    wait_for_margin(&network, 1, TIMEOUT);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn margin_excludes_a_stopped_member_before_its_claim_expires() {
    let mut network = start_network_with_pauses();
    wait_for_margin(&network, 1, TIMEOUT);
    network.kill_nodes([3]);
    // The claim lasts 60 s.
    wait_for_margin(&network, 0, Duration::from_secs(30));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn margin_excludes_a_silent_member_without_a_request_for_the_members() {
    let network = start_network_with_pauses();
    wait_for_margin(&network, 1, TIMEOUT);
    send_signal(network.processes[3].as_ref().unwrap().get_pid(), Signal::STOP);
    // Its claim lasts 60 s, and its kernel keeps the Certification connection open.
    wait_for_margin(&network, 0, Duration::from_secs(30));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_with_datagrams_but_no_streams_is_not_ready() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let firewall = Firewall::install(&network, |_| false);
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    firewall.set_rule(|packet| !packet.is_datagram && (packet.sender == 0 || packet.recipient == 0));
    network.nodes[0].wait_for_status("reports its streams", TIMEOUT, |status| {
        status["problems"].to_string().contains("open for TCP")
    });
    firewall.set_rule(|_| false);
    wait_until("member 0 has a quorum again", TIMEOUT, || {
        (!list_codes(&network.nodes[0]).contains(&"no_quorum".into())).then_some(())
    });
}

#[test]
fn node_that_takes_no_part_in_the_genesis_does_not_start_without_an_anchor() {
    let network = Network::create(CURRENT_BINARY, 4, None);
    fs::remove_file(network.locate_file(0, "first-start.json")).unwrap();
    for index in [0, JOINER] {
        let command = format!("node --config {}", network.locate_file(index, "node.toml").display());
        network.workspace.expect_failure(&command, 1, "copy the trust anchor from a source that you trust");
    }
    assert!(network.locate_file(JOINER, "first-start.json").exists(), "a refused start must keep the file");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn node_outside_every_roster_reports_no_margin() {
    let mut network = start_network();
    network.start_nodes([JOINER]);
    let node = &network.nodes[JOINER];
    let status = node.wait_for_status("follows the chain", TIMEOUT, |status| status["state"] == "joining");
    assert_eq!(status.get("share_holder_margin"), Some(&Value::Null));
    let metrics = String::from_utf8(fetch_url(format!("{}/metrics", node.client_url)).body).unwrap();
    assert!(metrics.contains("pelagic_has_share 0") && !metrics.contains("share_holder_margin"), "{metrics}");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn node_outside_every_roster_reaches_the_members_with_its_probes() {
    let mut network = start_network();
    network.start_nodes([JOINER]);
    wait_for_members(&network.nodes[JOINER], "every member is reachable", |members| {
        members.iter().all(|member| member["reachable"] == true)
    });
}

fn wait_for_margin(network: &Network, expected: i32, timeout: Duration) -> Value {
    network.nodes[1].wait_for_status(&format!("has a margin of {expected}"), timeout, |status| {
        status["share_holder_margin"] == expected
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn joiner_reports_no_quorum_if_the_members_are_connected_but_silent() {
    let mut network = start_network();
    network.start_nodes([JOINER]);
    // A chain without blocks is no further problem.
    network.nodes[JOINER].wait_for_status("has had no height for 7 s", TIMEOUT, |status| {
        status["final_age_ms"].as_u64() > Some(7000)
    });
    assert_problem(&network.nodes[JOINER], "joining");
    network.processes[..4].iter().flatten().for_each(|process| send_signal(process.get_pid(), Signal::STOP));
    // The silent connections close after about 30 s.
    wait_until("the joiner reports no_quorum", Duration::from_secs(20), || {
        list_codes(&network.nodes[JOINER]).contains(&"no_quorum".into()).then_some(())
    });
}

#[test]
fn keygen_creates_the_token_where_the_configuration_names_it() {
    let workspace = Workspace::new();
    fs::create_dir_all(workspace.join("keys/tokens")).unwrap();
    let config_path = workspace.join("keys/node.toml");
    fs::write(&config_path, "chain_token_file = \"tokens/chain\"\n").unwrap();
    workspace.expect_success("keygen --directory keys --address a:1");
    let token = fs::read(workspace.join("keys/tokens/chain")).unwrap();
    workspace.expect_success("keygen --directory keys --reuse-keys");
    assert_eq!(fs::read(workspace.join("keys/tokens/chain")).unwrap(), token);
    fs::write(&config_path, "chain_token_file = \"unmounted/chain\"\n").unwrap();
    workspace.expect_success("keygen --directory keys --reuse-keys");
    assert!(!workspace.join("keys/chain-token").exists());
}

#[test]
fn keygen_reports_a_token_that_it_cannot_create() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.join("keys")).unwrap();
    workspace.write_file("keys/node.toml", "chain_token_file = \"unmounted/chain\"\n");
    let output = workspace.run_command("keygen --directory keys --address a:1");
    let notices = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && notices.contains("keys/unmounted/chain"), "{notices}");
}

#[test]
fn keygen_does_not_drop_the_staker_or_sequence_of_a_lost_public_identity() {
    const COMMAND: &str = "keygen --directory keys --address a:1 --reuse-keys --founder";
    let workspace = Workspace::new();
    workspace.expect_success("keygen --directory keys --address a:1 --staker 0xAb");
    for (option, expected) in [("--staker 0xAb", Some("0xAb")), ("--no-staker", None)] {
        fs::remove_file(workspace.join("keys/public-identity.json")).unwrap();
        workspace.expect_failure(COMMAND, 2, "--staker or --no-staker is required");
        workspace.expect_failure(&format!("{COMMAND} {option}"), 2, "--sequence is required");
        let output = workspace.expect_success(&format!("{COMMAND} {option} --sequence 9"));
        assert_eq!(serde_json::from_str::<PublicIdentity>(&output).unwrap().staker.as_deref(), expected);
    }
}

#[test]
fn recreating_the_configuration_creates_no_floor() {
    let workspace = Workspace::new();
    workspace.expect_success("keygen --directory keys --address a:1");
    for name in ["first-start.json", "public-identity.json", "node.toml", "chain-token"] {
        fs::remove_file(workspace.join("keys").join(name)).unwrap();
    }
    workspace.expect_success("keygen --directory keys --address a:1 --reuse-keys --config-only");
    let names = ["first-start.json", "node.toml", "chain-token"];
    assert_eq!(names.map(|name| workspace.join("keys").join(name).exists()), [false, true, true]);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn restarted_member_is_ready_only_while_its_chain_node_submits_the_final_blocks() {
    let mut network = start_network();
    network.kill_nodes([0]);
    network.nodes[0].edit_config(|config| config.max_block_interval_ms = Some(384_000));
    network.start_nodes([0]);
    network.wait_for_shares([0]);
    let node = &network.nodes[0];
    assert!(list_codes(node).contains(&"no_blocks".into()));

    let block = derive_main_block(2);
    node.submit_block(&Block { round: block.round + 1, ..block });
    network.nodes[1..4].iter().for_each(|other| other.submit_block(&block));
    node.wait_for_height(2);
    let wait_for_codes = |expected: &[&str]| {
        wait_until(&format!("the problems are {expected:?}"), TIMEOUT, || {
            (list_codes(node) == expected).then_some(())
        })
    };
    wait_for_codes(&["chain_diverged", "restoring"]);

    network.submit_block(&derive_main_block(3));
    wait_for_codes(&["restoring"]);
    // Its earlier process may have voted 16 heights above height 1, or above 2 if a peer answered its poll late.
    (4..=19).for_each(|height| network.submit_block(&derive_main_block(height)));
    node.wait_until_ready();
}
