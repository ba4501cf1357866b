//! Network paths that fail without closing their connections.

use std::net::UdpSocket;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use pelagic_test_support::fetch_metric;
use rustix::process::Signal;

use crate::diagnostics::{assert_problem, wait_for_members};
use crate::support::firewall::Firewall;
use crate::support::network::{CURRENT_BINARY, Network, derive_main_block};
use crate::support::process::send_signal;
use crate::support::{TIMEOUT, wait_until};

/// Waits until each of the four members has `expected_count(index)` confirmed paths.
fn wait_for_datagram_paths(network: &Network, expected_count: fn(usize) -> usize) {
    for (index, node) in network.nodes[..4].iter().enumerate() {
        wait_until(&format!("{} has {} datagram peers", node.name, expected_count(index)), TIMEOUT, || {
            (fetch_metric(&node.client_url, "pelagic_datagram_peers") as usize == expected_count(index))
                .then_some(())
        });
    }
}

#[test]
fn heights_become_final_whichever_datagrams_a_firewall_drops() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let firewall = Firewall::install(&network, |packet| packet.is_datagram);
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network.finalize_height(1);
    wait_for_datagram_paths(&network, |_| 0);

    // Only probes are that small, so every path is confirmed although no message arrives.
    firewall.set_rule(|packet| packet.is_datagram && packet.size > 100);
    wait_for_datagram_paths(&network, |_| 3);
    network.finalize_height(2);

    // No quorum avoids the members that cannot send, or cannot receive.
    firewall.set_rule(|packet| packet.is_datagram && (packet.sender == 0 || packet.recipient == 1));
    network.finalize_height(3);
    wait_for_datagram_paths(&network, |index| usize::from(index >= 2));
    network.finalize_height(4);
    let table = network.run_binary(&format!("members --url {}", network.nodes[3].client_url));
    let paths: Vec<&str> = table.lines().filter_map(|line| line.split_whitespace().last()).collect();
    assert_eq!(paths, ["path", "tcp", "tcp", "udp", "-"]);

    firewall.set_rule(|_| false);
    wait_for_datagram_paths(&network, |_| 3);
}

#[test]
fn heights_become_final_in_datagrams_alone() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let firewall = Firewall::install(&network, |_| false);
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    // A restart ends any fallback of the genesis, and the long round trip keeps a slow machine from starting another.
    network.kill_nodes(0..4);
    network.nodes.iter().for_each(|node| node.edit_config(|config| config.max_round_trip_ms = Some(1000)));
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    wait_for_datagram_paths(&network, |_| 3);
    firewall.set_rule(|packet| !packet.is_datagram);
    network.finalize_height(2);
}

#[test]
fn heights_become_final_while_the_peer_ports_are_flooded() {
    let network = Network::start(4);
    wait_for_datagram_paths(&network, |_| 3);
    let addresses = [0, 1].map(|index| network.nodes[index].load_config().peer_listen);
    let (stop, stopped) = mpsc::channel::<()>();
    thread::spawn(move || {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        while stopped.try_recv() == Err(mpsc::TryRecvError::Empty) {
            for (address, size) in addresses.iter().flat_map(|address| [(address, 40), (address, 60_000)]) {
                socket.send_to(&[1; 60_000][..size], address).unwrap();
            }
        }
    });
    for index in 0..2 {
        let (node, pid) = (&network.nodes[index], network.processes[index].as_ref().unwrap().get_pid());
        // The pauses let a single sender overflow the socket on any machine.
        wait_until("the socket overflows", TIMEOUT, || {
            send_signal(pid, Signal::STOP);
            thread::sleep(Duration::from_millis(100));
            send_signal(pid, Signal::CONT);
            (fetch_metric(&node.client_url, "pelagic_datagrams_dropped_total{reason=\"overflow\"}") > 0)
                .then_some(())
        });
    }
    network.finalize_height(4);
    drop(stop);
    wait_for_datagram_paths(&network, |_| 3);
    network.finalize_height(5);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn members_that_send_but_receive_nothing_are_unreachable() {
    let mut network = Network::create(CURRENT_BINARY, 7, None);
    network.nodes.iter().for_each(|node| node.edit_config(|config| config.allow_volatile_storage = true));
    let firewall = Firewall::install(&network, |_| false);
    network.start_nodes(0..7);
    network.wait_for_shares(0..7);
    network.finalize_height(1);

    firewall.set_rule(|packet| packet.recipient >= 4);
    network.submit_block(&derive_main_block(2));
    for node in &network.nodes[..4] {
        assert_problem(node, "no_quorum");
        let members = wait_for_members(node, "four members answer", |members| {
            members[..4].iter().all(|member| member["reachable"] == true)
        });
        assert!(members[4..].iter().all(|member| member["reachable"] == false), "{members:?}");
    }
    for process in network.processes.iter().flatten() {
        assert!(!process.read_log().contains("although a quorum is reachable"));
    }
}

/// Set in the process that runs a test inside its own network namespace.
const NAMESPACE_VARIABLE: &str = "PELAGIC_TEST_NAMESPACE";
/// Gives the namespace an Ethernet's packet size, and drops the large packets to and from one address.
const NAMESPACE_SCRIPT: &str = r#"
    ip link set lo up mtu 1500 gso_max_segs 1
    nft 'table ip path { chain input { type filter hook input priority 0;
        ip saddr 127.0.0.2 ip length > 1400 drop; ip daddr 127.0.0.2 ip length > 1400 drop; }; }'
    exec "$@"
"#;

#[test]
#[ignore = "needs network namespaces, and ip and nft on the PATH"]
fn members_get_shares_through_paths_that_drop_large_packets() {
    if env::var_os(NAMESPACE_VARIABLE).is_none() {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-ec", NAMESPACE_SCRIPT, "sh"]);
        command.arg(env::current_exe().unwrap()).args([
            "--ignored",
            "--exact",
            thread::current().name().unwrap(),
        ]);
        assert!(command.env(NAMESPACE_VARIABLE, "1").status().unwrap().success());
        return;
    }
    let socket = UdpSocket::bind("127.0.0.2:0").unwrap();
    for size in [1400, 1] {
        socket.send_to(&vec![0; size], socket.local_addr().unwrap()).unwrap();
    }
    assert_eq!(socket.recv(&mut [0; 1400]).unwrap(), 1, "the path carries large packets");
    // A present member can get its share in small packets alone. A late one must download large completions.
    for initial_member_count in [10, 7] {
        assert!(!finalize_without_large_packets(initial_member_count), "a transfer stalled");
    }
}

/// Runs the genesis with `initial_member_count` of 10 members, of which the last three get no large packet. Then makes
/// a quorum depend on those three. Returns whether a transfer stalled.
fn finalize_without_large_packets(initial_member_count: usize) -> bool {
    let mut network = Network::create(CURRENT_BINARY, 10, None);
    for dialer in 0..10 {
        network.nodes[dialer].edit_config(|config| {
            config.peer_listen.set_ip([0, 0, 0, 0].into());
            for target in (0..10).filter(|target| dialer.max(*target) >= 7) {
                let port = network.nodes[target].load_config().peer_listen.port();
                config.peer_addresses.insert(network.read_transport_key(target), format!("127.0.0.2:{port}"));
            }
        });
    }
    for indices in [0..initial_member_count, initial_member_count..10] {
        network.start_nodes(indices.clone());
        network.wait_for_shares(indices);
    }
    let has_stalled =
        network.processes.iter().flatten().any(|process| process.read_log().contains("a transfer stalled"));
    // From here, every height needs the signatures of all three.
    network.kill_nodes(0..3);
    network.finalize_height(2);
    has_stalled
}
