//! A server stops at a signal, whatever its threads wait for.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::process::Signal;

use crate::support::faults::restart_with_fault;
use crate::support::network::{Network, derive_main_block};
use crate::support::node::fetch_json;
use crate::support::process::{Process, Workspace, send_signal};
use crate::support::{PortBlock, TIMEOUT, wait_until};

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn relay_stops_while_the_read_of_a_request_hangs() {
    let (mut network, ports) = (Network::start(4), PortBlock::reserve());
    network.finalize_height(2);
    // With no validator, this only compiles the library.
    restart_with_fault(&mut network, 0..0, "HUNG_OPEN");
    let (workspace, address) = (&network.workspace, format!("127.0.0.1:{}", ports.base_port));
    let mut command = workspace.build_command(&format!(
        "relay --threads 1 --anchor validator-0/anchor.json --data-directory relay --listen {address} --upstream {}",
        network.nodes[0].client_url
    ));
    command.env("LD_PRELOAD", workspace.join("faults.so"));
    let mut relay = Process::spawn(command, &workspace.join("relay.log"));
    wait_until("the relay has height 2", TIMEOUT, || {
        fetch_json(&format!("http://{address}/v1/certificates/2"))
    });
    workspace.write_file("hang-reads", "");
    let _connection = wait_until("a request hangs", TIMEOUT, || {
        let mut connection = TcpStream::connect(&address).unwrap();
        connection.write_all(b"GET /v1/certificates/1 HTTP/1.1\r\nHost: relay\r\n\r\n").unwrap();
        connection.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        connection.peek(&mut [0]).is_err().then_some(connection)
    });
    wait_until("/readyz names the hung disk", TIMEOUT, || {
        let (mut connection, mut response) = (TcpStream::connect(&address).unwrap(), String::new());
        connection.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
        connection.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        connection.read_to_string(&mut response).ok()?;
        (response.contains(" 503 ") && response.contains("disk_stalled")).then_some(())
    });
    let status = wait_until("the status", TIMEOUT, || fetch_json(&format!("http://{address}/v1/status")));
    assert_eq!(status["problems"][0]["code"], "disk_stalled");
    send_signal(relay.get_pid(), Signal::TERM);
    assert!(relay.wait_for_exit().success());
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn validator_stops_while_a_read_of_its_protocol_thread_hangs() {
    let mut network = Network::start(4);
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_OPEN");
    network.finalize_height(2);
    std::os::unix::fs::symlink("hang-reads", &trigger_path).unwrap();
    // Storing the certificate reads the other records of its block.
    network.nodes[1..4].iter().for_each(|node| node.submit_block(&derive_main_block(3)));
    let process = network.processes[0].as_mut().unwrap();
    process.wait_for_output("unresponsive");
    send_signal(process.get_pid(), Signal::TERM);
    assert!(process.wait_for_exit().success());
    std::fs::remove_file(trigger_path).unwrap();
    network.start_nodes([0]);
    network.fetch_chain(0, 3);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn validator_stops_while_the_read_of_its_configuration_hangs() {
    let workspace = Workspace::new();
    let path = workspace.join("node.toml");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut process = workspace.spawn_command("node --config node.toml", "node.log");
    let _writer = wait_until("the node opens node.toml", TIMEOUT, || {
        rustix::fs::open(&path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()
    });
    send_signal(process.get_pid(), Signal::TERM);
    assert!(process.wait_for_exit().success());
}
