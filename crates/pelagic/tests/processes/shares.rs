//! Members keep or derive their shares without a refresh: after an absence, and with corrupt public blobs.

use std::fs;
use std::path::Path;

use pelagic_node::StoppedNode;
use pelagic_protocol::types::identifiers::ControlLogId;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::object::{ObjectId, ObjectKind, Origin};
use pelagic_protocol::types::sharing::Sharing;
use pelagic_test_support::fetch_url;

use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET, derive_main_block,
};
use crate::support::{TIMEOUT, wait_until};

pub const JOINER: usize = 4;

/// Takes a running `network` to epoch 1 while its joiner is down.
fn finalize_handoff(network: &mut Network) {
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 1);
}

/// Kills the leaver as soon as epoch 1 has a final height, whether or not it has erased its share.
fn hand_off_and_kill_leaver(mut network: Network) -> Network {
    finalize_handoff(&mut network);
    network.kill_nodes([0]);
    network
}

/// Like [`hand_off_and_kill_leaver`], but awaits the erasure.
pub fn hand_off_to_absent_joiner(mut network: Network) -> Network {
    finalize_handoff(&mut network);
    wait_until("member 0 has erased its share", TIMEOUT, || {
        network.list_files(0, "secrets", "share-").is_empty().then_some(())
    });
    network.kill_nodes([0]);
    network
}

/// Runs members 0 to 2 of a new `network` up to the first height after `handoff_count` handoffs.
pub fn start_without_last_member(mut network: Network, handoff_count: u64) -> Network {
    network.start_nodes(0..3);
    network.wait_for_shares(0..3);
    network.finalize_height(1 + handoff_count * (DEFAULT_HANDOFF_OFFSET - 1));
    network.wait_for_seal(handoff_count);
    network.finalize_height(1 + handoff_count * EPOCH_LENGTH);
    network
}

/// Stalls `network` at `final_height` by killing member 1, and lets the validator `absent_index` end the stall.
pub fn assert_start_ends_a_stall(mut network: Network, absent_index: usize, final_height: u64) {
    network.kill_nodes([1]);
    network.submit_block(&derive_main_block(final_height + 1));
    network.assert_stalled(Some(final_height));
    // Two share holders cannot deal, so no refresh can help.
    network.start_nodes([absent_index]);
    network.wait_for_shares([absent_index]);
    network.finalize_height(final_height + 1);
    let certificates = network.fetch_chain(absent_index, final_height + 1);
    let [before, after] = certificates.last_chunk().unwrap();
    assert_eq!(before.transcript_root, after.transcript_root);
}

/// Returns the original contents.
fn flip_bit(path: &Path) -> Vec<u8> {
    let original = fs::read(path).unwrap();
    let mut contents = original.clone();
    contents[original.len() / 2] ^= 1;
    fs::write(path, contents).unwrap();
    original
}

#[test]
fn joiner_that_was_down_through_its_handoff_derives_its_share_during_a_stall() {
    assert_start_ends_a_stall(hand_off_and_kill_leaver(Network::start(4)), JOINER, EPOCH_LENGTH + 1);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_that_first_starts_after_the_genesis_or_a_handoff_derives_its_share_during_a_stall() {
    for handoff_count in [0, 1] {
        let network = start_without_last_member(Network::create(CURRENT_BINARY, 4, None), handoff_count);
        assert_start_ends_a_stall(network, 3, 1 + handoff_count * EPOCH_LENGTH);
    }
}

/// Returns the names of the blobs that the sharing and committee of epoch 1 depend on, and those of its bundles.
fn list_live_blobs(data_directory: &Path) -> (Vec<String>, Vec<String>) {
    let node = StoppedNode::open(data_directory).unwrap();
    let log = LogFile::read_from(node.get_store(), ControlLogId::from_epoch(1)).unwrap().unwrap();
    let sharing = Sharing::read_from(node.get_store(), log.sharing, Origin::OwnStore).unwrap();
    let transcript = sharing.get_transcript().unwrap();
    let objects = [
        ObjectId::Committee(log.committee),
        ObjectId::Sharing(log.sharing),
        ObjectId::Entry(transcript.open_hash),
    ];
    let bundles = ObjectId::iterate_bundles(transcript).map(|(_, id)| id.get_blob_name());
    (objects.iter().map(ObjectId::get_blob_name).chain(["log-2".into()]).collect(), bundles.collect())
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_with_corrupt_public_blobs_fetches_them_again_keeps_its_share_and_signs() {
    // Only members 1 to 3 run, so no height is final without each of them.
    let mut network = hand_off_and_kill_leaver(Network::start(4));
    // The Activate needs only three of four endorsements, so one of them may have no endorsement file.
    let member = (1..4)
        .find(|index| !network.list_files(*index, "blobs", "endorsed-000000000001-").is_empty())
        .unwrap();
    let epoch_urls = [0, 1].map(|epoch| format!("{}/v1/epochs/{epoch}", network.nodes[member].client_url));
    let expected_members = fetch_url(&epoch_urls[1]).parse_json()["members"].take();
    network.kill_nodes([member]);
    let (live_blobs, bundles) = list_live_blobs(&network.nodes[member].data_directory);
    let share_path = network.list_files(member, "secrets", "share-").pop().unwrap();
    // Honest dealers cause no complaints, so this blob is corrupt from the start.
    let paths = network.list_files(member, "blobs", "");
    fs::write(network.locate_file(member, "data/blobs/complaints-000000000001-0000"), [1; 300]).unwrap();

    let prefixes = ["complaints-", "log-2", "log-", "entry-", "committee-", "sharing-", "endorsed-", ""];
    for (height, prefix) in (EPOCH_LENGTH + 2..).zip(prefixes) {
        let paths =
            paths.iter().filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix));
        let originals: Vec<_> = paths.map(|path| (path, flip_bit(path))).collect();
        assert!(!network.list_files(member, "blobs", prefix).is_empty(), "no blob starts with {prefix}");

        network.start_nodes([member]);
        network.nodes[member].wait_for_status("answers", TIMEOUT, |_| true);
        epoch_urls.iter().for_each(|url| assert!([200, 503].contains(&fetch_url(url).status)));
        network.finalize_height(height);
        assert!(share_path.exists());
        for (path, original) in &originals {
            if live_blobs.iter().any(|name| path.ends_with(name)) {
                wait_until(&format!("{} is repaired", path.display()), TIMEOUT, || {
                    fs::read(path).ok().filter(|contents| contents == original)
                });
            }
        }
        if prefix == "endorsed-" {
            let path = network.locate_file(member, format!("data/blobs/{}", bundles[0]));
            wait_until("the bundle is fetched again", TIMEOUT, || path.exists().then_some(()));
        }
        assert_eq!(fetch_url(&epoch_urls[1]).parse_json()["members"], expected_members, "prefix {prefix}");
        network.kill_nodes([member]);
        originals.iter().for_each(|(path, original)| fs::write(path, original).unwrap());
    }
}

#[test]
fn member_whose_public_blobs_are_all_corrupt_after_a_seal_keeps_both_shares() {
    let mut network = Network::start(4);
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    let share_paths = wait_until("member 2 has its next share", TIMEOUT, || {
        Some(network.list_files(2, "secrets", "share-")).filter(|paths| paths.len() == 2)
    });
    network.kill_nodes([0, 2]);
    network.list_files(2, "blobs", "").iter().for_each(|path| drop(flip_bit(path)));
    network.start_nodes([2]);
    network.finalize_height(EPOCH_LENGTH);
    assert_eq!(network.list_files(2, "secrets", "share-"), share_paths);
    assert!(!network.processes[2].as_ref().unwrap().read_log().contains("stored a share"));
    network.finalize_height(EPOCH_LENGTH + 1);
}
