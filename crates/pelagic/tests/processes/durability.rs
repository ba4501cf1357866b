//! Acknowledged data survives crashes, power losses and damaged sectors.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use pelagic_certificate::compute_final_size;
use pelagic_test_support::fetch_url;
use rustix::process::Signal;
use serde_json::json;

use crate::support::network::{Network, derive_main_block};
use crate::support::{TIMEOUT, wait_until};

const CERTIFICATE_SIZE: usize = compute_final_size(4);
const RECORD_SIZE: usize = CERTIFICATE_SIZE + size_of::<u32>();
const FINAL_HEIGHT: u64 = 5;
const AUDIT: &str = "audit --data-directory validator-0/data";

fn start_network() -> Network {
    let network = Network::start(4);
    network.finalize_height(FINAL_HEIGHT);
    network.fetch_chain(0, FINAL_HEIGHT);
    network
}

fn locate_records(network: &Network) -> PathBuf {
    network.locate_file(0, format!("data/history/certificates-v1-{CERTIFICATE_SIZE}.bin"))
}

fn patch_file(path: &Path, bytes: &[u8], offset: usize) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset as u64).unwrap();
}

#[test]
fn unreadable_public_files_count_as_corrupt() {
    let mut network = start_network();
    let library = network.workspace.join("bad_sector.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/bad_sector.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    network.kill_nodes([0]);
    network.nodes[0].command.splice(..0, ["env".into(), format!("LD_PRELOAD={}", library.display())]);
    network.start_nodes([0]);
    network.wait_for_shares([0]);

    patch_file(&locate_records(&network), b"BAD-SECTOR", RECORD_SIZE);
    network.fetch_chain(0, FINAL_HEIGHT);
    network.list_files(0, "blobs", "committee-").iter().for_each(|path| patch_file(path, b"BAD-SECTOR", 0));
    assert_ne!(
        fetch_url(format!("{}/v1/epochs/0", network.nodes[0].client_url)).parse_json()["error"]["code"],
        "stopping"
    );
    network.finalize_height(FINAL_HEIGHT + 1);

    network.kill_nodes([0]);
    patch_file(&locate_records(&network), b"BAD-SECTOR", RECORD_SIZE);
    for name in
        ["format.json", "anchor.json", "upgrade-v1.json", "history/ranges-v1.bin", "history/digests-v1.bin"]
    {
        fs::write(network.nodes[0].data_directory.join(name), "BAD-SECTOR").unwrap();
    }
    network.start_nodes([0]);
    network.wait_for_shares([0]);
    network.fetch_chain(0, FINAL_HEIGHT + 1);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn running_validator_repairs_files_that_nothing_reads() {
    let mut network = start_network();
    let block = derive_main_block(FINAL_HEIGHT + 2);
    network.nodes[0].submit_block(&block);
    let [share_path, key_path] =
        ["share-", "fresh-"].map(|prefix| network.list_files(0, "secrets", prefix).remove(0));
    let files = [&share_path, &key_path].map(|path| (path, fs::read(path).unwrap()));
    patch_file(&share_path, b"corrupt", 0);
    fs::remove_file(&key_path).unwrap();
    patch_file(&locate_records(&network), b"corrupt", RECORD_SIZE);
    let journal_paths = ["data/journal-0", "data/journal-1"].map(|name| network.locate_file(0, name));
    journal_paths.iter().for_each(|path| patch_file(path, b"corrupt", 0));

    wait_until("every file is repaired", TIMEOUT, || {
        let is_repaired =
            files.iter().all(|(path, expected)| fs::read(path).is_ok_and(|actual| actual == *expected))
                && journal_paths.iter().all(|path| !fs::read(path).unwrap().starts_with(b"corrupt"))
                && !fs::read(locate_records(&network)).unwrap()[RECORD_SIZE..].starts_with(b"corrupt");
        is_repaired.then_some(())
    });
    network.kill_nodes([0]);
    network.start_nodes([0]);
    network.wait_for_shares([0]);
    assert_eq!(json!(network.nodes[0].list_blocks()), json!([block]));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn idle_validator_stops_after_its_data_directory_is_moved() {
    let mut network = start_network();
    fs::rename(&network.nodes[0].data_directory, network.workspace.join("moved")).unwrap();
    let mut process = network.processes[0].take().unwrap();
    assert_eq!(process.wait_for_exit().code(), Some(1));
    let log = process.read_log();
    assert!(log.contains(network.nodes[0].data_directory.to_str().unwrap()), "{log}");
}

#[test]
fn audit_fails_on_lost_misplaced_or_conflicting_certificates() {
    let mut network = start_network();
    assert!(network.processes[0].take().unwrap().stop(Signal::TERM).success());
    let (workspace, path) = (&network.workspace, locate_records(&network));
    let intact = fs::read(&path).unwrap();
    let anchor = fs::read(network.locate_file(0, "data/history/anchor.json")).unwrap();
    let certificate = &intact[..CERTIFICATE_SIZE];
    let checksum = crc32fast::hash(&[&anchor[..], &2u64.to_be_bytes(), certificate].concat());
    for record in [vec![0; RECORD_SIZE], [certificate, &checksum.to_be_bytes()].concat()] {
        patch_file(&path, &record, RECORD_SIZE);
        workspace.expect_failure(AUDIT, 1, "1 corrupt records, the first at height 2");
    }
    fs::write(&path, &intact).unwrap();
    workspace.expect_success(AUDIT);

    workspace.write_file("validator-0/data/blobs/conflict-3", "");
    workspace.expect_failure(AUDIT, 1, "conflict-3");
    fs::remove_file(network.locate_file(0, "data/blobs/conflict-3")).unwrap();

    fs::write(&path, &intact[..2 * RECORD_SIZE]).unwrap();
    let expected = "3 corrupt records, the first at height 3";
    for name in ["data/anchor.json", "data/history/anchor.json"] {
        workspace.expect_failure(AUDIT, 1, expected);
        fs::remove_file(network.locate_file(0, name)).unwrap();
    }
    workspace.expect_failure(AUDIT, 1, "no intact copy of the trust anchor");
    workspace.expect_failure(&format!("{AUDIT} --anchor validator-0/anchor.json"), 1, expected);
}
