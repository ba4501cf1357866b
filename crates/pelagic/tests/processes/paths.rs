//! Network paths that fail without closing their connections.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, thread};

use crate::diagnostics::{assert_problem, wait_for_members};
use crate::support::network::{CURRENT_BINARY, Network, derive_main_block};

/// Copies `source` to `target`, or discards it while `is_discarding`.
fn spawn_copy(source: &TcpStream, target: &TcpStream, is_discarding: Arc<AtomicBool>) {
    let [mut source, mut target] = [source, target].map(|stream| stream.try_clone().unwrap());
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(size @ 1..) = source.read(&mut buffer)
            && (is_discarding.load(Ordering::Relaxed) || target.write_all(&buffer[..size]).is_ok())
        {}
        let _ = target.shutdown(Shutdown::Write);
    });
}

/// Returns the address of a proxy for `target`. Each flag makes it discard what that side would receive.
fn start_proxy(target: SocketAddr, dialer_flag: Arc<AtomicBool>, target_flag: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for dialer in listener.incoming().flatten() {
            if let Ok(target) = TcpStream::connect(target) {
                spawn_copy(&dialer, &target, target_flag.clone());
                spawn_copy(&target, &dialer, dialer_flag.clone());
            }
        }
    });
    address
}

#[test]
fn members_that_send_but_receive_nothing_are_unreachable() {
    let mut network = Network::create(CURRENT_BINARY, 7, None);
    let discard_flags: [Arc<AtomicBool>; 7] = Default::default();
    for (node, dialer_flag) in network.nodes.iter().zip(&discard_flags) {
        node.edit_config(|config| {
            config.allow_volatile_storage = true;
            for (index, target_flag) in discard_flags.iter().enumerate() {
                let target = network.nodes[index].load_config().peer_listen;
                let proxy = start_proxy(target, dialer_flag.clone(), target_flag.clone());
                config.peer_addresses.insert(network.read_transport_key(index), proxy.to_string());
            }
        });
    }
    network.start_nodes(0..7);
    network.wait_for_shares(0..7);
    network.finalize_height(1);

    discard_flags[4..].iter().for_each(|flag| flag.store(true, Ordering::Relaxed));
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
    network.start_nodes(0..10);
    network.wait_for_shares(0..10);
    assert!(
        network.processes.iter().flatten().any(|process| process.read_log().contains("a transfer stalled"))
    );
    // From here, every height needs the signatures of all three.
    network.kill_nodes(0..3);
    network.finalize_height(2);
}
