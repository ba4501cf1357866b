//! Blocks that must not become final, or keep another from it, and certificates that conflict.

use std::fs;

use pelagic_certificate::{Certificate, CertificateBody, compute_receipt_digest};
use pelagic_crypto::scalar::Scalar;
use pelagic_devnet::chain::{Block, derive_block};
use pelagic_node::StoppedNode;
use pelagic_test_support::{MockResponse, MockServer};
use serde_json::{Value, json};

use crate::support::TIMEOUT;
use crate::support::network::{CHAIN_ID, Network, derive_child, derive_main_block};
use crate::support::oracle::CIPHERSUITE;

const MAX_BLOCKS_PER_HEIGHT: u32 = 16;

/// Returns another block at the height of `block`, on the same parent.
fn derive_sibling(block: &Block, round: u64) -> Block {
    derive_block(&[0; 32], block.height, round, block.parent_hash, 1)
}

/// Signs `body` with the group secret, which is `3 f(1) - 3 f(2) + f(3)` in a committee of 4.
pub fn sign_with_shares(network: &Network, body: CertificateBody) -> Certificate {
    let [first, second, third] = [0, 1, 2].map(|index| {
        let contents = fs::read(&network.list_files(index, "secrets", "share-")[0]).unwrap();
        Scalar::from_bytes(contents.first_chunk().unwrap()).unwrap()
    });
    let secret = Scalar::from_u64(3) * (first - second) + third;
    let key = blst::min_sig::SecretKey::from_bytes(&secret.to_bytes()).unwrap();
    let digest = body.compute_digest(CHAIN_ID);
    let [signature, receipt] = [digest, compute_receipt_digest(&digest)]
        .map(|digest| key.sign(&digest, CIPHERSUITE, &[]).compress());
    Certificate { body, signature, receipt: Some(receipt) }
}

#[test]
fn full_heights_of_a_losing_fork_do_not_keep_out_the_winning_one() {
    let mut network = Network::start(4);
    let winner = derive_main_block(1);
    let mut blocks = vec![winner, derive_sibling(&winner, 1)];
    for _ in 0..3 {
        let parent = *blocks.last().unwrap();
        blocks.extend((0..MAX_BLOCKS_PER_HEIGHT).map(|branch| derive_child(&parent, branch)));
    }
    // Members 0 and 1 get every block before height 1 can have a quorum.
    for node in network.iterate_running_nodes() {
        blocks.iter().for_each(|block| node.submit_block(block));
    }
    network.finalize_height(2);
    network.kill_nodes(0..4);
    network.start_nodes(0..4);
    network.finalize_height(4);
    assert_eq!(network.fetch_chain(0, 4)[3].block_hash, derive_main_block(4).block_hash);
}

#[test]
fn full_height_evicts_a_block_on_the_final_parent_and_answers_429_above_it() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.kill_nodes([3]);
    let (node, lowest, child) = (&network.nodes[0], derive_main_block(2), derive_main_block(3));
    for round in (10..).take(MAX_BLOCKS_PER_HEIGHT as usize) {
        [lowest, child].iter().for_each(|block| node.submit_block(&derive_sibling(block, round)));
    }
    let (status, reply) = node.call_chain_api("POST", "/v1/blocks", &child);
    assert_eq!((status, &reply["error"]["code"]), (429, &json!("too_many_candidates")), "{reply}");
    assert_eq!(node.call_chain_api("POST", "/v1/blocks", &lowest).0, 200);
    network.finalize_height(2);
    assert_eq!(network.fetch_chain(0, 2)[1].block_hash, lowest.block_hash);
}

#[test]
fn journal_yields_only_the_corrected_and_possible_blocks() {
    let mut network = Network::start(4);
    let (corrected, impossible) = (derive_main_block(3), Block { round: 0, ..derive_main_block(5) });
    for block in [Block { parent_hash: impossible.block_hash, ..corrected }, corrected, impossible] {
        network.nodes[0].submit_block(&block);
    }
    network.finalize_height(1);
    network.kill_nodes(0..4);
    network.start_nodes([0]);
    let node = &network.nodes[0];
    node.submit_block(&derive_main_block(1));
    assert_eq!(json!(node.list_blocks()), json!([corrected]));
    let (status, reply) = node.call_chain_api("POST", "/v1/blocks", &impossible);
    assert_eq!((status, &reply["can_become_final"]), (200, &json!(false)), "{reply}");
}

#[test]
fn extreme_heights_rounds_and_epochs_do_not_stop_a_node() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    let (node, extremes) = (&network.nodes[0], [0, 1, 2, u64::MAX - 1, u64::MAX]);
    let genesis: Value =
        serde_json::from_slice(&fs::read(network.workspace.join("genesis.json")).unwrap()).unwrap();
    for value in extremes {
        for round in extremes {
            let block = Block { height: value, round, ..derive_main_block(2) };
            let (status, reply) = node.call_chain_api("POST", "/v1/blocks", &block);
            assert!([200, 422].contains(&status), "{block:?}: {reply}");
            node.wait_for_status("answers", TIMEOUT, |_| true);
        }
        let roster = json!({"members": genesis["members"]});
        let (status, reply) = node.call_chain_api("PUT", &format!("/v1/rosters/{value}"), &roster);
        assert!([200, 409, 503].contains(&status), "epoch {value}: {reply}");
    }
    network.kill_nodes([0, 3]);
    network.start_nodes([0]);
    network.finalize_height(3);
}

#[test]
fn highest_accepted_round_leaves_a_round_for_the_next_block() {
    let network = Network::start(4);
    let create_block = |height, lead: u64| Block { round: height + lead, ..derive_main_block(height) };
    for height in 1..=2 {
        for lead in [(1 << 62) + 1, u64::MAX - height] {
            let (status, reply) =
                network.nodes[0].call_chain_api("POST", "/v1/blocks", &create_block(height, lead));
            assert_eq!((status, &reply["error"]["code"]), (422, &json!("invalid_block")), "{reply}");
        }
        network.submit_block(&create_block(height, 1 << 62));
        network.nodes[0].wait_for_height(height);
    }
}

#[test]
fn block_is_final_only_once_a_quorum_of_chain_nodes_has_submitted_it() {
    let (network, block) = (Network::start(10), derive_main_block(1));
    for indices in [0..4, 4..6] {
        network.nodes[indices].iter().for_each(|node| node.submit_block(&block));
        network.assert_stalled(None);
    }
    network.nodes[6].submit_block(&block);
    assert_eq!(network.fetch_chain(9, 1)[0].block_hash, block.block_hash);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn quorum_with_shares_and_no_journals_does_not_sign_a_final_height_again() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.kill_nodes(0..4);
    let list_shares =
        |network: &Network| [0, 1, 2].map(|index| network.list_files(index, "secrets", "share-"));
    let shares = list_shares(&network);
    for index in 0..3 {
        let [data, lost] = ["data", "lost"].map(|name| network.locate_file(index, name));
        fs::rename(&data, &lost).unwrap();
        fs::create_dir(&data).unwrap();
        fs::rename(lost.join("secrets"), data.join("secrets")).unwrap();
    }
    // At the second start, the journals are no longer empty.
    for _ in 0..2 {
        network.kill_nodes(0..3);
        network.start_nodes(0..3);
        network.submit_block(&derive_sibling(&derive_main_block(1), 1));
        network.assert_stalled(None);
    }

    // One intact journal supplies the history, but it takes `f + 1` to resume signing.
    network.start_nodes([3]);
    network.finalize_height(1);
    network.submit_block(&derive_main_block(2));
    network.assert_stalled(Some(1));
    assert_eq!(list_shares(&network), shares);
}

#[test]
fn reply_to_a_block_off_the_final_chain_names_the_final_block() {
    let mut network = Network::start(4);
    network.finalize_height(3);
    // After a restart, only height 3 is in memory.
    network.kill_nodes([0]);
    network.start_nodes([0]);
    for node in &network.nodes[..2] {
        let mut block = derive_sibling(&derive_main_block(1), 1);
        for height in 1..=40 {
            let (status, reply) = node.call_chain_api("POST", "/v1/blocks", &block);
            assert_eq!((status, &reply["can_become_final"]), (200, &json!(false)), "{reply}");
            let final_block = derive_main_block(height.min(3));
            assert_eq!(reply["final_block_height"], final_block.height);
            assert_eq!(reply["final_block_hash"], hex::encode(final_block.block_hash));
            block = derive_child(&block, 1);
        }
        let (status, reply) = node.call_chain_api("POST", "/v1/blocks", &derive_main_block(1));
        assert_eq!((status, reply.get("can_become_final")), (200, None));
    }
    network.finalize_height(4);
}

#[test]
fn conflicting_certificate_is_stored_as_evidence_and_stops_the_validator_for_good() {
    let mut network = Network::start(4);
    network.finalize_height(3);
    let chain = network.fetch_chain(0, 3);
    network.kill_nodes(0..4);
    // Another block at the final height, a child of another parent, and another block in the history.
    for (index, height) in [3, 4, 1].into_iter().enumerate() {
        let original = Certificate::decode(&chain[height.min(3) as usize - 1].encoded).unwrap().body;
        let body = CertificateBody {
            height,
            round: 9,
            block_hash: [1; 32],
            parent_hash: [2; 32],
            ..original.clone()
        };
        let conflicting = sign_with_shares(&network, body);
        let latest = json!({"epoch": 0, "encoded": hex::encode(conflicting.encode())}).to_string();
        let relay = MockServer::start(move |_| MockResponse::from_body(&latest));
        let config_path = network.locate_file(index, "node.toml");
        let config = fs::read_to_string(&config_path).unwrap();

        let blob_name = format!("conflict-{height}");
        for config in [format!("{config}relays = ['{}']", relay.url), config] {
            fs::write(&config_path, config).unwrap();
            let mut process = network.nodes[index].restart();
            assert_eq!(process.wait_for_exit().code(), Some(4));
            process.wait_for_output(&format!("{blob_name} holds two conflicting certificates"));
        }
        let node = StoppedNode::open(&network.nodes[index].data_directory).unwrap();
        let evidence: [Vec<u8>; 2] =
            borsh::from_slice(&node.get_store().read_blob(&blob_name).unwrap().unwrap()).unwrap();
        let [first, second] = evidence.map(|encoded| Certificate::decode(&encoded).unwrap());
        assert_eq!((first.body.block_hash, second), (original.block_hash, conflicting));
    }
}

#[test]
fn accepted_blocks_become_final_after_a_restart_without_another_submission() {
    let (mut network, blocks) = (Network::start(4), [1, 2, 3].map(derive_main_block));
    network.kill_nodes(0..4);
    // Alone, no member can send its votes.
    for index in 0..3 {
        network.start_nodes([index]);
        blocks.iter().for_each(|block| network.submit_block(block));
        network.kill_nodes([index]);
    }
    network.start_nodes(0..4);
    assert_eq!(network.fetch_chain(3, 3)[2].block_hash, blocks[2].block_hash);
}
