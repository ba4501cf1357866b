//! Health, and the checks against peers: addresses, trust anchors and versions.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pelagic_node::NodeConfig;
use pelagic_node::files::{replace_file_with_mode, write_anchor_file};
use pelagic_node::identity_file::read_identity_file;
use pelagic_protocol::Lane::Certification;
use pelagic_protocol::{Effect, IdentityScope, WIRE_VERSION};
use pelagic_test_support::{TestChain, fetch_url, wait_until};
use serde_json::json;

use crate::support::{Network, RawPeer, ScriptedNode, assert_closed};

#[test]
fn health_fails_while_the_protocol_thread_is_blocked() {
    let network = Network::create();
    let node = ScriptedNode::start(&network.members[0].config);
    let url = network.members[0].get_client_url("/healthz");
    let guard = node.lock_script();
    fetch_url(&url).assert_error(503, "unresponsive");
    let [status, metrics] =
        ["/v1/status", "/metrics"].map(|path| fetch_url(network.members[0].get_client_url(path)));
    let status: serde_json::Value = serde_json::from_slice(&status.body).unwrap();
    assert_eq!((&status["problems"][0]["code"], metrics.status), (&json!("unresponsive"), 200));
    drop(guard);
    assert_eq!(fetch_url(&url).status, 200);
}

#[test]
fn reports_a_wrong_roster_address_despite_an_existing_connection() {
    let network = Network::create();
    let _nodes = [0, 1]
        .map(|index| ScriptedNode::start_with_peers(&network.members[index].config, network.list_peers()));
    let member = &network.members[0];
    wait_until(|| member.fetch_metric("pelagic_connected_peers") == 1);
    for (address_index, expected_count) in [(2, 1), (1, 0)] {
        let mut members = network.list_identities();
        let keys = read_identity_file(&network.members[1].config.identity_file).unwrap();
        let (address, scope) =
            (members[address_index].address.clone(), IdentityScope::Chain(network.genesis_hash));
        members[1] = keys.sign_identity(address, scope, None, 2);
        let body = json!({"members": members}).to_string();
        assert_eq!(member.call_chain_api("PUT", "/v1/rosters/1", body).0, 200);
        wait_until(|| member.fetch_metric("pelagic_unreachable_roster_members") == expected_count);
    }
}

#[test]
fn dials_an_overridden_address() {
    let network = Network::create();
    let [first, second, absent, ..] = &network.members[..] else { unreachable!() };
    let peers =
        [first, second].map(|member| (member.get_peer_id(), absent.identity.address.clone())).to_vec();
    let table = format!("[peer_addresses]\n{} = {:?}\n", second.get_peer_id(), second.identity.address);
    std::fs::write(&first.config_file, first.config.encode_toml() + &table).unwrap();
    let sender =
        ScriptedNode::start_with_peers(&NodeConfig::load(&first.config_file).unwrap(), peers.clone());
    let receiver = ScriptedNode::start_with_peers(&second.config, peers);
    sender.send_message(second.get_peer_id(), Certification, b"vote");
    assert_eq!(receiver.receive_message(first.get_peer_id(), Certification), b"vote");
}

#[test]
fn counts_the_peers_with_another_trust_anchor() {
    let network = Network::create();
    let _nodes = [(0, 1), (1, 2), (2, 2)].map(|(index, seed)| {
        let config = &network.members[index].config;
        write_anchor_file(&config.anchor_file, &TestChain::new(seed, 4).anchor).unwrap();
        ScriptedNode::start_with_peers(config, network.list_peers())
    });
    for (member, expected_count) in network.members.iter().zip([2, 1, 1]) {
        wait_until(|| member.fetch_metric("pelagic_peers_with_other_anchor") == expected_count);
    }
}

#[test]
fn recovering_node_compares_its_anchor_with_its_seeds() {
    let network = Network::create();
    let [member, seed] = [0, 1].map(|index| &network.members[index]);
    write_anchor_file(&member.config.anchor_file, &TestChain::new(1, 4).anchor).unwrap();
    write_anchor_file(&seed.config.anchor_file, &TestChain::new(2, 4).anchor).unwrap();
    let _seed = ScriptedNode::start(&seed.config);
    let node = ScriptedNode::start(&NodeConfig {
        seeds: vec![seed.identity.address.clone()],
        ..member.config.clone()
    });
    node.lock_script().is_recovering = true;
    wait_until(|| member.fetch_metric("pelagic_problem{code=\"wrong_anchor\"}") == 1);
}

#[test]
fn only_members_count_toward_a_wrong_anchor() {
    for (member_count, expected) in [(2, false), (3, true)] {
        let network = Network::create();
        let nodes = [(0, 1), (1, 2), (2, 2)].map(|(index, seed)| {
            let config = &network.members[index].config;
            write_anchor_file(&config.anchor_file, &TestChain::new(seed, 4).anchor).unwrap();
            let node = ScriptedNode::start_with_peers(config, network.list_peers()[..member_count].to_vec());
            node.emit_effect(Effect::SetPeers(network.list_peers()));
            node
        });
        let member = &network.members[0];
        let has_problem = || member.fetch_metric("pelagic_problem{code=\"wrong_anchor\"}") == 1;
        wait_until(|| {
            member.fetch_metric("pelagic_peers_with_other_anchor") == 2 && (has_problem() || !expected)
        });
        // The members are counted once per second.
        std::thread::sleep(Duration::from_millis(1500));
        assert_eq!(has_problem(), expected, "member_count = {member_count}");
        drop(nodes);
    }
}

#[test]
fn upgrades_only_for_a_valid_certificate_at_the_upgrade_height() {
    let (network, chain, mut peer) = (Network::create(), TestChain::new(1, 4), RawPeer::generate());
    let member = &network.members[0];
    peer.wire_version = WIRE_VERSION + 1;
    let binary = member.config_file.with_file_name("next");
    let script = format!("#!/bin/sh\necho 'pelagic 9.9.9 (wire version {})'\n", peer.wire_version);
    replace_file_with_mode(&binary, &[script.as_bytes()], 0o755).unwrap();
    write_anchor_file(&member.config.anchor_file, &chain.anchor).unwrap();
    let config =
        NodeConfig { upgrade_height: Some(5), upgrade_binary: Some(binary), ..member.config.clone() };
    let mut second_peer = RawPeer::generate();
    second_peer.wire_version = peer.wire_version;
    let entries = [&peer, &second_peer].map(|peer| peer.create_entry(config.peer_listen));
    let node = ScriptedNode::start_with_peers(&config, entries.into());
    assert_closed(
        &mut second_peer.connect(config.peer_listen, Certification, network.genesis_hash).unwrap().stream,
    );
    let mut announce_certificate = |encoded| {
        peer.final_certificate = Some(encoded);
        assert_closed(
            &mut peer.connect(config.peer_listen, Certification, network.genesis_hash).unwrap().stream,
        );
    };
    announce_certificate(chain.sign_height(4).encode());
    announce_certificate(TestChain::new(2, 4).sign_height(5).encode());
    wait_until(|| member.fetch_metric("pelagic_peers_with_other_wire_version") == 2);
    assert!(node.lock_script().inputs.is_empty());

    peer.final_certificate = Some(chain.sign_height(5).encode());
    let _connection = peer.connect(config.peer_listen, Certification, network.genesis_hash).unwrap();
    assert!(node.wait_for_failure().starts_with("upgrade_height 5 is final"));
    std::fs::write(config.data_directory.join("format.json"), r#"{"version": 99}"#).unwrap();
    assert!(ScriptedNode::expect_start_error(&config).starts_with("upgrade_height 5 is final"));
}

#[test]
fn default_peer_listener_accepts_both_ip_versions() {
    let address = (NodeConfig::default().peer_listen.ip(), 0).into();
    // Without an IPv6 loopback address, this machine cannot run the check.
    if TcpListener::bind("[::1]:0").is_ok() {
        let listener = pelagic_http::bind_listener(address).unwrap();
        for host in ["127.0.0.1", "::1"] {
            TcpStream::connect((host, listener.local_addr().unwrap().port())).unwrap();
        }
    }
    assert_eq!(pelagic_node::config::select_listen_address("example.org", 0), address);
}
