//! A network in which version 0.2 has switched two members at an upgrade height without storing the certificate.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use pelagic_certificate::compute_final_size;
use pelagic_node::files::replace_file_with_mode;

use crate::stored_data::unpack_archive;
use crate::support::network::{CURRENT_BINARY, Network, derive_main_block};
use crate::support::node::Node;
use crate::support::{PortBlock, TIMEOUT, wait_until};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored-data/switched-0.2.0/network.tar.xz");
/// The archive's genesis file names the ports from here.
const PEER_PORT: u16 = 3201;
const MEMBER_COUNT: usize = 4;
const UPGRADE_HEIGHT: u64 = 3;
/// The member that switched on its own final height, and the one that switched on an announced certificate.
const SWITCHED_INDICES: [usize; 2] = [0, 1];

fn reserve_peer_ports() -> PortBlock {
    wait_until("the archive's ports are free", TIMEOUT, || PortBlock::reserve_at(PEER_PORT))
}

fn get_release_binary() -> String {
    std::env::var("PELAGIC_RELEASE_BINARY").expect("PELAGIC_RELEASE_BINARY names the binary of version 0.2.0")
}

fn schedule_upgrade(node: &Node, binary: &Path) {
    let path = node.data_directory.with_file_name("node.toml");
    let keys = format!("upgrade_height = {UPGRADE_HEIGHT}\nupgrade_binary = {binary:?}\n");
    fs::write(&path, keys + &fs::read_to_string(&path).unwrap()).unwrap();
}

fn open_network() -> Network {
    let network = Network::open(unpack_archive(Path::new(ARCHIVE)), MEMBER_COUNT, PEER_PORT);
    network.nodes.iter().for_each(|node| schedule_upgrade(node, Path::new(CURRENT_BINARY)));
    network
}

/// Drops the record of [`UPGRADE_HEIGHT`], as a power loss before the history's sync does.
fn drop_last_certificate(node: &Node) {
    let size = compute_final_size(MEMBER_COUNT as u16) as u64;
    let path = node.data_directory.join(format!("history/certificates-v1-{size}.bin"));
    fs::File::options().write(true).open(path).unwrap().set_len((UPGRADE_HEIGHT - 1) * (size + 4)).unwrap();
}

/// Returns the content of the files of the validator `index` whose format has changed since version 0.2.
fn read_versioned_files(network: &Network, index: usize) -> BTreeMap<PathBuf, Vec<u8>> {
    let files =
        ["format.json", "journal-0", "journal-1"].map(|name| network.nodes[index].data_directory.join(name));
    let blobs =
        ["blobs", "secrets"].into_iter().flat_map(|directory| network.list_files(index, directory, ""));
    blobs.chain(files).map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn converts_no_data_without_the_certificate_until_the_schedule_is_removed() {
    let _ports = reserve_peer_ports();
    let mut network = open_network();
    drop_last_certificate(&network.nodes[0]);
    for index in SWITCHED_INDICES {
        let (node, expected) = (&network.nodes[index], read_versioned_files(&network, index));
        let record_path = node.data_directory.join("upgrade-v1.json");
        assert!(record_path.exists());
        // The second start finds no record.
        for _ in 0..2 {
            let mut process = node.restart();
            process.wait_for_output("so data_directory is not converted");
            assert_eq!(process.wait_for_exit().code(), Some(1));
            assert!(!record_path.exists(), "version 0.2 would hand over again");
            assert!(read_versioned_files(&network, index) == expected, "{} changed its data", node.name);
        }
        node.edit_config(|config| (config.upgrade_height, config.upgrade_binary) = (None, None));
    }
    network.start_nodes(0..3);
    network.finalize_height(UPGRADE_HEIGHT + 2);
    network.fetch_chain(0, UPGRADE_HEIGHT + 2);
}

#[test]
#[ignore = "writes into the source tree; scripts/write-stored-data runs it"]
fn write_switch_archive() {
    if Path::new(ARCHIVE).exists() {
        return;
    }
    let _ports = reserve_peer_ports();
    let mut network = Network::create(&get_release_binary(), MEMBER_COUNT, Some(PEER_PORT));
    assert!(network.run_binary("--version").starts_with("pelagic 0.2.0 (wire version 3)"));
    let successor = network.workspace.join("successor");
    replace_file_with_mode(&successor, &[b"#!/bin/sh\necho 'pelagic 0.3.0 (wire version 4)'\n"], 0o755)
        .unwrap();
    SWITCHED_INDICES.iter().for_each(|index| schedule_upgrade(&network.nodes[*index], &successor));
    network.start_nodes(0..MEMBER_COUNT);
    network.wait_for_shares(0..MEMBER_COUNT);
    network.finalize_height(UPGRADE_HEIGHT - 1);

    network.kill_nodes([1]);
    network.submit_block(&derive_main_block(UPGRADE_HEIGHT));
    assert!(network.processes[0].take().unwrap().wait_for_exit().success());
    network.finalize_height(UPGRADE_HEIGHT);
    network.kill_nodes(0..MEMBER_COUNT);

    network.nodes[3].command.splice(..0, ["env", "PELAGIC_NEXT_WIRE_VERSION=1"].map(String::from));
    network.start_nodes([3, 1]);
    assert!(network.processes[1].take().unwrap().wait_for_exit().success());
    network.kill_nodes(0..MEMBER_COUNT);
    // They name this machine's paths, and `Network::open` writes them anew.
    (0..MEMBER_COUNT).for_each(|index| fs::remove_file(network.locate_file(index, "node.toml")).unwrap());
    network.write_archive(Path::new(ARCHIVE));
}
