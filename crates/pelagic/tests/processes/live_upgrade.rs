//! A running network of release 0.3.0 or 0.4.0 switches to this build, at each stage of a handoff.

use std::thread;

use crate::shares::JOINER;
use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET, derive_main_block,
};
use crate::support::{TIMEOUT, wait_until};

/// `absent_index` is down from before the handoff until after it, and then starts the release binary.
fn upgrade_network(binary: &str, upgrade_height: u64, absent_index: Option<usize>) {
    let mut network = Network::create(binary, JOINER, None);
    for node in &network.nodes {
        // The release binary refuses the later keys that `Node::edit_config` would write.
        let path = node.data_directory.with_file_name("node.toml");
        let keys = format!("upgrade_height = {upgrade_height}\nupgrade_binary = {CURRENT_BINARY:?}\n");
        std::fs::write(&path, keys + &std::fs::read_to_string(&path).unwrap()).unwrap();
    }
    network.start_nodes(0..=JOINER);
    network.wait_for_shares(0..JOINER);
    network.finalize_height(1);
    network.wait_for_seal(0);
    network.kill_nodes([JOINER].into_iter().chain(absent_index));
    assert!(network.renew_identity(JOINER, "")["genesis_hash"].is_string());
    network.start_nodes([JOINER].into_iter().filter(|index| Some(*index) != absent_index));
    network.submit_roster();

    for height in 2..=EPOCH_LENGTH + 1 {
        if height == DEFAULT_HANDOFF_OFFSET {
            network.wait_for_seal(1);
        }
        // A request that is in progress at the switch would fail, so the next block waits for it.
        network.submit_block(&derive_main_block(height));
        if height == upgrade_height {
            for process in network.processes.iter_mut().flatten() {
                process.wait_for_output(&format!("(wire version {})", pelagic_protocol::WIRE_VERSION));
            }
        }
        network.finalize_height(height);
    }
    network.nodes[0]
        .wait_for_status("can delete its data", TIMEOUT, |status| status["can_delete_data"] == true);
    network.kill_nodes([0, 1]);
    network.start_nodes(absent_index);
    network.wait_for_shares(2..=JOINER);
    network.finalize_height(EPOCH_LENGTH + DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(2);
    network.finalize_height(2 * EPOCH_LENGTH + 1);
    network.start_nodes([1]);
    network.wait_for_shares(1..=JOINER);
    network.fetch_chain(JOINER, 2 * EPOCH_LENGTH + 1);
    for index in 1..=JOINER {
        wait_until("the keys of release 0.3.0 are erased", TIMEOUT, || {
            ["initial-", "inherited-"]
                .iter()
                .all(|prefix| network.list_files(index, "secrets", prefix).is_empty())
                .then_some(())
        });
    }
}

#[test]
#[ignore = "needs PELAGIC_RELEASE_BINARY; scripts/write-stored-data runs it"]
fn release_switches_at_each_stage_of_a_handoff() {
    let binary = &std::env::var("PELAGIC_RELEASE_BINARY").expect("PELAGIC_RELEASE_BINARY is not set");
    let heights = [3, SUPPLIED_HANDOFF_OFFSET, SUPPLIED_HANDOFF_OFFSET + 1, EPOCH_LENGTH - 1, EPOCH_LENGTH];
    for upgrade_height in heights {
        thread::scope(|scope| {
            for absent_index in [None, Some(3), Some(JOINER)] {
                let builder =
                    thread::Builder::new().name(format!("height {upgrade_height}, {absent_index:?} absent"));
                builder
                    .spawn_scoped(scope, move || upgrade_network(binary, upgrade_height, absent_index))
                    .unwrap();
            }
        });
    }
}
