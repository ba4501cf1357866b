//! Forks with three sides while members crash, as the stream of every validator and the bytes on its disk show them.

use std::fs;
use std::path::Path;

use pelagic_devnet::chain::derive_block;
use pelagic_test_support::EventReader;
use walkdir::WalkDir;

use crate::support::network::Network;

const MEMBER_COUNT: usize = 7;
const FAULT_BOUND: usize = 2;
const LAST_HEIGHT: u64 = 10;

/// Returns a stream of the member `index` that has delivered every height below `next_height`.
fn open_stream(network: &Network, index: usize, next_height: u64) -> EventReader {
    if next_height > 1 {
        network.nodes[index].wait_for_height(next_height - 1);
    }
    let url = format!("{}/v1/certificates/stream?from=1", network.nodes[index].client_url);
    let mut stream = EventReader::open(url, &[]);
    stream.assert_heights(1..next_height);
    stream
}

/// Returns whether a file below `path` contains `bytes`. It uses none of the product's readers.
fn search_files(path: &Path, bytes: &[u8]) -> bool {
    let mut files =
        WalkDir::new(path).into_iter().map(Result::unwrap).filter(|entry| entry.file_type().is_file());
    files.any(|file| fs::read(file.path()).unwrap().windows(bytes.len()).any(|window| window == bytes))
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn every_stream_and_enough_disks_have_one_side_of_each_three_way_fork() {
    let mut network = Network::start_with_pauses(MEMBER_COUNT);
    let mut streams = Vec::from_iter((0..MEMBER_COUNT).map(|index| open_stream(&network, index, 1)));
    let (crashed_indices, mut chain) = (MEMBER_COUNT - FAULT_BOUND..MEMBER_COUNT, Vec::new());
    let mut parent_hash = [0; 32];
    for height in 1..=LAST_HEIGHT {
        let siblings = [0, 1, 2].map(|branch| derive_block(&[0; 32], height, height, parent_hash, branch));
        for offset in 0..siblings.len() {
            for (index, node) in network.iterate_running_nodes().enumerate() {
                node.submit_block(&siblings[(index + offset) % siblings.len()]);
            }
            if (height, offset) == (4, 0) {
                network.kill_nodes(crashed_indices.clone());
                streams.truncate(crashed_indices.start);
            }
        }
        streams.iter_mut().for_each(|stream| stream.assert_heights([height]));
        chain = network.fetch_chain(0, height);
        parent_hash = chain[chain.len() - 1].block_hash;
        assert!(siblings.iter().any(|block| block.block_hash == parent_hash), "P1: height {height}");
        for index in 1..streams.len() {
            let certificate = network.fetch_chain(index, height).pop().unwrap();
            assert_eq!(certificate.block_hash, parent_hash, "P1: height {height} of member {index}");
        }
        if height == 7 {
            network.start_nodes(crashed_indices.clone());
            streams.extend(crashed_indices.clone().map(|index| open_stream(&network, index, height + 1)));
        }
    }
    network.kill_nodes(0..MEMBER_COUNT);
    for certificate in chain {
        // The signature precedes the receipt, which no disk needs to have.
        let signature = &certificate.encoded[certificate.encoded.len() - 96..][..48];
        let nodes = network.nodes[..MEMBER_COUNT].iter();
        let holder_count = nodes.filter(|node| search_files(&node.data_directory, signature)).count();
        assert!(holder_count > FAULT_BOUND, "P4: height {} is on {holder_count} disks", certificate.height);
    }
}
