//! Upgrades, signals, and exhausted resources.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use pelagic_node::NodeConfig;
use pelagic_protocol::WIRE_VERSION;
use pelagic_test_support::fetch_metric;
use rustix::process::Signal;

use crate::support::devnet::Devnet;
use crate::support::process::send_signal;
use crate::support::{TIMEOUT, wait_until};

#[test]
fn validators_switch_wire_version_at_a_reloaded_height() {
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --churn 0 --upgrade-height 1000000");
    let nodes = devnet.list_nodes();
    wait_until("every peer is prepared", TIMEOUT, || {
        (fetch_metric(&nodes[0].client_url, "pelagic_peers_prepared_for_upgrade") == 3).then_some(())
    });
    nodes[3].wait_for_height(1);
    devnet.kill_node(&nodes[3]);
    // No height becomes final until node 0 has read `upgrade_height`.
    send_signal(nodes[2].pid, Signal::STOP);
    let upgrade_height = nodes[0].wait_for_height(1) + 20;
    for (index, node) in nodes.iter().enumerate() {
        let config = NodeConfig { upgrade_height: Some(upgrade_height), ..node.load_config() };
        fs::write(config.source_file.as_ref().unwrap(), config.encode_toml()).unwrap();
        if index < 3 {
            send_signal(node.pid, Signal::HUP);
        }
    }
    wait_until("node 0 has reloaded", TIMEOUT, || {
        let log = fs::read_to_string(nodes[0].data_directory.with_file_name("node.log")).unwrap();
        log.contains("reloaded the configuration").then_some(())
    });
    send_signal(nodes[2].pid, Signal::CONT);
    devnet.fetch_chain(&nodes[0], 1..=upgrade_height + 10);

    let mut restarted = nodes[3].restart();
    restarted.wait_for_output(&format!("(wire version {}), and this node runs pelagic", WIRE_VERSION + 1));
    restarted.wait_for_output("switching to upgrade_binary");
    devnet.fetch_chain(&nodes[3], 1..=upgrade_height + 10);
    devnet.kill_node(&nodes[0]);
    devnet.fetch_chain(&nodes[3], 1..=nodes[1].wait_for_height(1) + 10);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn validator_signs_with_a_full_log_pipe_and_idle_connections_at_its_file_limit() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --epoch-length 40 --churn 0");
    let nodes = devnet.list_nodes();
    nodes[0].wait_for_height(1);
    devnet.kill_node(&nodes[0]);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 1024 && exec "$@""#, "sh"]).args(&nodes[0].command);
    command.env("PELAGIC_LOG", "debug").env("PELAGIC_SUPERVISED", "1").stdin(Stdio::piped());
    let mut child = command.stderr(writer.try_clone().unwrap()).spawn().unwrap();
    std::thread::spawn(move || while writer.write_all(b"x").is_ok() {});
    nodes[0].wait_for_height(1);
    send_signal(child.id(), Signal::HUP);

    let config = nodes[0].load_config();
    let addresses = [config.peer_listen, config.client_listen].repeat(1100);
    let _idle_streams: Vec<_> =
        addresses.iter().map(|address| TcpStream::connect(address).unwrap()).collect();
    // From here, every height needs the signature of node 0.
    devnet.kill_node(&nodes[3]);
    devnet.fetch_chain(&nodes[1], 1..=nodes[1].wait_for_height(1) + 50);

    send_signal(child.id(), Signal::TERM);
    wait_until("the node exits", TIMEOUT, || child.try_wait().unwrap());
    assert!(child.wait().unwrap().success());
}

#[test]
fn validator_keeps_its_share_when_the_remedy_for_a_corrupt_journal_is_followed() {
    let devnet = Devnet::start(
        "--validators 4 --round-interval-ms 100 --epoch-length 100000 --phase-window-ms 1000 --churn 0",
    );
    let nodes = devnet.list_nodes();
    let expected_root = devnet.fetch_chain(&nodes[0], 1..=5)[0].transcript_root;
    devnet.kill_node(&nodes[0]);
    fs::write(nodes[0].data_directory.join("journal-0"), "truncated").unwrap();
    nodes[0].restart().wait_for_output("keep secrets/, move only journal-0, journal-1 and format.json");
    for name in ["journal-0", "journal-1", "format.json"] {
        fs::remove_file(nodes[0].data_directory.join(name)).unwrap();
    }
    let _restarted = nodes[0].restart();
    nodes[0].wait_for_status("signs", TIMEOUT, |status| {
        status["state"] == "active" && status["has_share"] == true
    });
    devnet.kill_node(&nodes[1]);
    let height = nodes[2].wait_for_height(1) + 10;
    assert_eq!(devnet.fetch_chain(&nodes[0], height..=height)[0].transcript_root, expected_root);
}
