//! Relays below real validators.

use std::fs;
use std::time::Duration;

use pelagic_test_support::{fetch_metric, fetch_url};
use rustix::process::Signal;

use crate::support::devnet::Devnet;
use crate::support::network::Network;
use crate::support::node::fetch_json;
use crate::support::process::Process;
use crate::support::{PortBlock, TIMEOUT, wait_until};

struct Relay {
    url: String,
    _process: Process,
}

impl Relay {
    fn start(network: &Network, port: u16, upstream_url: &str) -> Self {
        let arguments = format!(
            "relay --anchor validator-0/anchor.json --data-directory relay-{port} --listen 127.0.0.1:{port} \
             --upstream {upstream_url}"
        );
        let mut process = network.workspace.spawn_command(&arguments, &format!("relay-{port}.log"));
        process.wait_for_output("relay is listening");
        Self { url: format!("http://127.0.0.1:{port}"), _process: process }
    }

    fn wait_for_height(&self, path: &str) -> u64 {
        let url = format!("{}/v1/certificates/{path}", self.url);
        wait_until(&format!("{url} has a certificate"), TIMEOUT, || fetch_json(&url)?["height"].as_u64())
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn wiped_tree_of_relays_serves_latest_in_a_stall_but_only_with_a_quorum() {
    let (mut network, ports) = (Network::start(4), PortBlock::reserve());
    (1..=2).for_each(|height| network.finalize_height(height));
    let start_tree = |network: &Network| {
        let upper = Relay::start(network, ports.base_port, &network.nodes[0].client_url);
        (Relay::start(network, ports.base_port + 1, &upper.url), upper)
    };
    network.kill_nodes([3]);
    assert_eq!(start_tree(&network).0.wait_for_height("latest"), 2);

    network.kill_nodes([2]);
    for port in [ports.base_port, ports.base_port + 1] {
        fs::remove_dir_all(network.workspace.join(format!("relay-{port}"))).unwrap();
        fs::remove_file(network.workspace.join(format!("relay-{port}.log"))).unwrap();
    }
    let (lower, upper) = start_tree(&network);
    upper.wait_for_height("2");
    std::thread::sleep(Duration::from_secs(2));
    for relay in [&upper, &lower] {
        fetch_url(format!("{}/v1/certificates/latest", relay.url)).assert_error(503, "catching_up");
    }
    network.start_nodes([2]);
    assert_eq!(lower.wait_for_height("latest"), 2);
}

/// The quorum that the relay needs for `latest` may depend on this validator.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn validator_catches_up_from_a_relay_without_a_freshness_proof() {
    let (mut network, ports) = (Network::start(4), PortBlock::reserve());
    network.kill_nodes([0]);
    network.finalize_height(1);
    Relay::start(&network, ports.base_port, &network.nodes[1].client_url).wait_for_height("1");
    network.kill_nodes(1..4);
    fs::remove_file(network.workspace.join(format!("relay-{}.log", ports.base_port))).unwrap();
    let relay = Relay::start(&network, ports.base_port, &network.nodes[1].client_url);
    fetch_url(format!("{}/v1/certificates/latest", relay.url)).assert_error(503, "catching_up");
    network.nodes[0].edit_config(|config| config.relays = vec![relay.url.clone()]);
    let _process = network.nodes[0].restart();
    network.nodes[0].wait_for_status("has the relay's height", TIMEOUT, |status| status["final_height"] == 1);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn discovering_relay_outlasts_its_upstream_also_across_a_restart() {
    let devnet = Devnet::start("--validators 4 --churn 1 --round-interval-ms 100 --epoch-length 60");
    let address = format!("127.0.0.1:{}", devnet.ports.base_port + 91);
    let arguments = format!(
        "relay --anchor devnet/anchor.json --data-directory relay --listen {address} --discover-validators 2 --upstream {}",
        devnet.list_nodes()[0].client_url
    );
    let wait_for_current_height = |handoff_count| {
        let node = devnet.wait_for_handoffs(handoff_count).remove(1);
        let url =
            format!("http://{address}/v1/certificates/latest?min_height={}", node.wait_for_height(1) + 5);
        wait_until("the relay follows the chain", TIMEOUT, || fetch_json(&url));
    };
    let mut relay = devnet.workspace.spawn_command(&arguments, "relay.log");
    wait_for_current_height(2);
    assert!(relay.stop(Signal::TERM).success());
    let _relay = devnet.workspace.spawn_command(&arguments, "restarted.log");
    wait_for_current_height(2);
    wait_until("two discovered upstreams are live", TIMEOUT, || {
        let counts = ["live", "discovered"].map(|kind| {
            fetch_metric(&format!("http://{address}"), &format!("pelagic_relay_{kind}_upstreams"))
        });
        (counts == [2, 2]).then_some(())
    });
}

#[test]
fn relay_warns_of_a_validator_that_its_discovery_skips() {
    let (workspace, ports) = (crate::support::process::Workspace::new(), PortBlock::reserve());
    let (port, skipped_url) = (ports.base_port, format!("http://127.0.0.1:{}", ports.base_port + 2));
    workspace.write_file("anchor.json", pelagic_test_support::TestChain::new(1, 4).anchor.to_json());
    fs::create_dir(workspace.join("relay")).unwrap();
    let candidates = serde_json::json!({"epoch": 0, "urls": [skipped_url], "scope": "public"});
    workspace.write_file("relay/validators-v1.json", candidates.to_string());
    let arguments = format!(
        "relay --anchor anchor.json --data-directory relay --listen 127.0.0.1:{port} --upstream http://127.0.0.1:{} \
         --discover-validators 1",
        port + 1
    );
    workspace.spawn_command(&arguments, "relay.log").wait_for_output("discovery skips a validator");
}
