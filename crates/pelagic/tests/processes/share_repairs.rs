//! A member that loses its disk after the seal gets its shares of both epochs back (K13).

use crate::support::network::{EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET};
use crate::support::{TIMEOUT, wait_until};

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_that_loses_its_disk_after_the_seal_completes_the_quorums_of_both_epochs() {
    let mut network = Network::start(4);
    network.submit_members(1, 0..4);
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.kill_nodes([3]);
    std::fs::remove_dir_all(network.locate_file(3, "data")).unwrap();
    network.start_nodes([3]);
    network.wait_for_shares([3]);
    wait_until("member 3 has both shares", TIMEOUT, || {
        (network.list_files(3, "secrets", "share-").len() == 2).then_some(())
    });

    network.kill_nodes([0]);
    network.finalize_height(EPOCH_LENGTH + 1);
    network.fetch_chain(3, EPOCH_LENGTH + 1);
}
