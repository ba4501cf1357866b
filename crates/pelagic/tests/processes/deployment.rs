//! The two ways to run on real machines, with loopback addresses as the machines.

use pelagic_devnet::chain::SimulatedChain;
use pelagic_devnet::clock::get_unix_time;
use rustix::process::Signal;

use crate::support::devnet::read_manifest;
use crate::support::node::{Node, fetch_chain};
use crate::support::oracle::Oracle;
use crate::support::process::Workspace;
use crate::support::{PortBlock, TIMEOUT, wait_until};

#[test]
fn independent_operators_share_only_public_identities() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let peer_ports = [0, 1, 2, 3].map(|operator| ports.base_port + 3 * operator);
    for port in peer_ports {
        let identity =
            workspace.expect_success(&format!("keygen --directory {port} --address 127.0.0.1:{port}"));
        workspace.write_file(&format!("{port}.json"), identity);
    }
    let identity_files = peer_ports.map(|port| format!("{port}.json")).join(" ");
    let parameters = "--chain-id operators --first-height 1000 --phase-window-ms 2000";
    let genesis = workspace.expect_success(&format!("genesis {parameters} {identity_files}"));
    let mut processes = peer_ports.map(|port| {
        workspace.write_file(&format!("{port}/genesis.json"), &genesis);
        workspace.spawn_command(&format!("node --config {port}/node.toml"), &format!("{port}.log"))
    });

    let mut chain = SimulatedChain::new([0; 32], 1000);
    let blocks = [5, 6, 9].map(|round| chain.produce_block(round));
    for port in peer_ports {
        let node = Node {
            name: port.to_string(),
            chain_url: format!("http://127.0.0.1:{}", port + 2),
            chain_token: std::fs::read_to_string(workspace.join(format!("{port}/chain-token")))
                .unwrap()
                .trim()
                .into(),
            ..Node::default()
        };
        blocks.iter().for_each(|block| node.submit_block(block));
    }
    let anchor_path = workspace.join(format!("{}/anchor.json", peer_ports[0]));
    wait_until("the node writes its anchor", TIMEOUT, || anchor_path.exists().then_some(()));
    let client_url = format!("http://127.0.0.1:{}", peer_ports[0] + 1);
    let certificates = fetch_chain(&client_url, &Oracle::load(&anchor_path), 1000..=1002);
    assert_eq!(certificates[2].block_hash, blocks[2].block_hash);
    let server = format!("--anchor {}/anchor.json --url {client_url}", peer_ports[0]);
    workspace.expect_failure(&format!("get --round 7 {server}"), 1, "round 7 was skipped");
    assert!(processes.iter_mut().all(|process| process.stop(Signal::TERM).success()));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn provisioned_hosts_simulate_one_chain_through_handoffs_a_restart_and_a_disk_loss() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let addresses = ["127.0.0.1", "127.0.0.2"];
    workspace.write_file("hosts.txt", "127.0.0.1 5\n127.0.0.2 2\n");
    workspace.expect_success(&format!(
        "provision --hosts hosts.txt --output-directory hosts --base-port {} \
         --round-interval-ms 100 --epoch-length 80 --handoffs 2",
        ports.base_port
    ));
    let has_keys =
        |address, name| workspace.join(format!("hosts/{address}/validators/{name}/identity.json")).exists();
    assert_eq!(addresses.map(|address| has_keys(address, "validator-0008")), [false, true]);

    let mut copy_command = std::process::Command::new("cp");
    assert!(
        copy_command
            .arg("-R")
            .args(["hosts/127.0.0.2", "spare"].map(|path| workspace.join(path)))
            .status()
            .unwrap()
            .success()
    );

    let genesis_time_ms = get_unix_time().as_millis() + 1000;
    let start_host = |address| {
        let arguments =
            format!("host --directory hosts/{address} --simulate-chain --genesis-time-ms {genesis_time_ms}");
        workspace.spawn_command(&arguments, &format!("{address}.log"))
    };
    let mut hosts = addresses.map(start_host);
    hosts[0].wait_for_output("shares erased and process stopped: validator-0000");
    hosts[1].stop(Signal::KILL);
    hosts[1] = start_host(addresses[1]);
    hosts[1].wait_for_output("shares erased and process stopped: validator-0001");

    let directory = workspace.join("hosts/127.0.0.2");
    let nodes = read_manifest(&directory).nodes;
    assert_eq!(nodes.iter().map(|node| &node.name).collect::<Vec<_>>(), ["validator-0003", "validator-0008"]);
    let oracle = Oracle::load(&directory.join("anchor.json"));
    let height = nodes[1].wait_for_height(161);
    let certificates = fetch_chain(&nodes[1].client_url, &oracle, 1..=height);
    assert!(certificates.iter().all(|certificate| certificate.round + 1 == certificate.height));

    // The replacement starts from the genesis committee, two handoffs behind.
    hosts[1].stop(Signal::INT);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(workspace.join("spare"), &directory).unwrap();
    std::fs::copy(workspace.join("hosts/127.0.0.1/anchor.json"), directory.join("anchor.json")).unwrap();
    hosts[1] = start_host(addresses[1]);
    nodes[1].wait_for_status("has a share", TIMEOUT, |status| status["has_share"] == true);
    assert_eq!(
        fetch_chain(&nodes[1].client_url, &oracle, 1..=height + 20)[..certificates.len()],
        certificates
    );
}
