//! A member with `retain_transcripts` keeps the transcript of a ceremony across a restart at its end.

use crate::support::network::{CURRENT_BINARY, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET};
use crate::support::{TIMEOUT, wait_until};

const MEMBER: usize = 1;

/// The deletion leaves the disk of a process that stops between the Activate and the write of its archive.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_that_restarts_before_it_stores_a_transcript_downloads_it() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    network.nodes[MEMBER].edit_config(|config| config.retain_transcripts = true);
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network.submit_members(1, 0..4);
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    let wait_for_archive = |network: &Network| {
        wait_until("the archive of the handoff is stored", TIMEOUT, || {
            network.list_files(MEMBER, "blobs", "transcript-").into_iter().nth(1)
        })
    };
    let path = wait_for_archive(&network);
    network.kill_nodes([MEMBER]);
    std::fs::remove_file(path).unwrap();
    network.start_nodes([MEMBER]);
    wait_for_archive(&network);

    network.finalize_height(EPOCH_LENGTH + 1);
    let certificate = network.fetch_chain(MEMBER, EPOCH_LENGTH + 1).pop().unwrap();
    network.kill_nodes([MEMBER]);
    let config = network.nodes[MEMBER].load_config();
    network.run_binary(&format!(
        "verify-transcript --anchor {} --data-directory {} {}",
        config.anchor_file.display(),
        network.nodes[MEMBER].data_directory.display(),
        hex::encode(certificate.encoded)
    ));
}
