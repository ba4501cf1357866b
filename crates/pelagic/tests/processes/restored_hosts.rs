//! A copy of `provision`'s directory after a disk loss, whose `first-start.json` files claim new keys (S17).

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use pelagic_devnet::chain::{SimulatedChain, derive_block};
use rustix::process::Signal;

use crate::support::devnet::read_manifest;
use crate::support::node::{Node, fetch_json};
use crate::support::process::{Workspace, send_signal};
use crate::support::{PortBlock, TIMEOUT, wait_until};

const EPOCH_LENGTH: u64 = 20;
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a member gets to send its vote. No status reports that.
const VOTE_DELAY: Duration = Duration::from_secs(1);

/// Waits until the host of `validator` has started it.
fn wait_for_node(workspace: &Workspace, validator: usize) -> Node {
    let directory = workspace.join(format!("hosts/127.0.0.{}", validator % 4 + 1));
    let name = format!("validator-{validator:04}");
    wait_until(&format!("{name} is started"), TIMEOUT, || {
        let manifest = directory.join("devnet.json").exists().then(|| read_manifest(&directory))?;
        manifest.nodes.into_iter().find(|node| node.name == name)
    })
}

/// After `handoff_count` handoffs, the newest member votes for a block, loses its disk, and gets a sibling.
fn assert_no_double_vote(handoff_count: usize) {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    workspace.write_file("hosts.txt", "127.0.0.1\n127.0.0.2\n127.0.0.3\n127.0.0.4\n");
    workspace.expect_success(&format!(
        "provision --hosts hosts.txt --validators 4 --output-directory hosts --base-port {} \
         --epoch-length {EPOCH_LENGTH} --phase-window-ms 10000 --handoffs {handoff_count}",
        ports.base_port
    ));
    let (member, host_index) = (3 + handoff_count, (3 + handoff_count) % 4);
    let directory = workspace.join(format!("hosts/127.0.0.{}", host_index + 1));
    let spare_directory = workspace.join("spare");
    assert!(Command::new("cp").arg("-R").args([&directory, &spare_directory]).status().unwrap().success());
    let start_host = |index: usize| {
        let arguments = format!("host --directory hosts/127.0.0.{}", index + 1);
        workspace.spawn_command(&arguments, &format!("host-{index}.log"))
    };
    let mut hosts = [0, 1, 2, 3].map(start_host);
    hosts.iter_mut().for_each(|host| host.wait_for_output("trust anchor"));

    // These three are members throughout, and form a quorum.
    let others = [1, 2, 3].map(|offset| wait_for_node(&workspace, (host_index + offset) % 4));
    let mut chain = SimulatedChain::new([0; 32], 1);
    let mut finalize_block = || {
        let block = chain.produce_block(chain.get_next_round());
        others.iter().for_each(|node| node.submit_block(&block));
        others[0].wait_for_height(block.height)
    };
    finalize_block();
    let node = wait_for_node(&workspace, member);
    wait_until("the member is seated and is not the collector", TIMEOUT, || {
        let height = finalize_block();
        sleep(BLOCK_INTERVAL);
        let status =
            node.wait_for_status("has the block", TIMEOUT, |status| status["final_height"] == height);
        if !(3..EPOCH_LENGTH - 3).contains(&(height % EPOCH_LENGTH)) || !status["member_index"].is_u64() {
            return None;
        }
        if status["member_index"] != status["collector_index"] {
            return Some(());
        }
        // A collector's own vote reaches no peer. The others replace it while it is paused.
        send_signal(node.pid, Signal::STOP);
        finalize_block();
        send_signal(node.pid, Signal::CONT);
        None
    });
    let block = chain.produce_block(chain.get_next_round());
    node.submit_block(&block);
    sleep(VOTE_DELAY);

    hosts[host_index].stop(Signal::INT);
    let anchor = std::fs::read(directory.join("anchor.json")).unwrap();
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(&spare_directory, &directory).unwrap();
    std::fs::write(directory.join("anchor.json"), anchor).unwrap();
    hosts[host_index] = start_host(host_index);
    let node = wait_for_node(&workspace, member);
    node.wait_for_height(block.height - 1);
    let sibling = derive_block(&[0; 32], block.height, block.round, block.parent_hash, 1);
    node.submit_block(&sibling);
    sleep(3 * VOTE_DELAY);

    others.iter().for_each(|node| node.submit_block(&sibling));
    node.wait_for_height(sibling.height);
    for other in &others {
        let document = fetch_json(&format!("{}/v1/evidence", other.client_url)).unwrap();
        assert_eq!(document["evidence"], serde_json::json!([]), "{} has evidence", other.name);
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn restored_founder_casts_no_second_vote() {
    assert_no_double_vote(0);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn restored_joiner_casts_no_second_vote() {
    assert_no_double_vote(1);
}
