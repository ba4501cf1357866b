//! Handoffs until no genesis member is left.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde_json::Value;
use walkdir::WalkDir;

use crate::support::devnet::{Devnet, format_audit_line};
use crate::support::network::{self, Network};
use crate::support::node::{Node, fetch_chain, fetch_json};
use crate::support::{TIMEOUT, wait_until};

const EPOCH_LENGTH: u64 = 60;

fn iterate_files(directory: &Path) -> impl Iterator<Item = (PathBuf, Vec<u8>)> {
    let entries = WalkDir::new(directory).into_iter().flatten();
    entries.filter_map(|entry| Some((entry.path().to_owned(), std::fs::read(entry.path()).ok()?)))
}

/// Gives each ceremony that `blob_directory` archives a complaint of receiver 0 against dealer 3, with a proof of zeros.
fn write_forged_complaints(blob_directory: &Path) {
    let encoded = [&[1, 0, 0, 0, 3, 0, 0, 0][..], &[0; 32 + 48 + 64]].concat();
    for (path, _) in iterate_files(blob_directory) {
        if let Some(ceremony) = path.file_name().unwrap().to_str().unwrap().strip_prefix("transcript-") {
            let name = format!("complaints-{ceremony}");
            let checksum = crc32fast::hash(&[name.as_bytes(), &encoded].concat()).to_le_bytes();
            std::fs::write(blob_directory.join(name), [&encoded[..], &checksum].concat()).unwrap();
        }
    }
}

/// Adds the shares and decryption keys that are now on any validator's disk.
pub fn collect_secrets(nodes: &[Node], secrets: &mut BTreeMap<[u8; 32], PathBuf>) {
    for node in nodes {
        for (path, contents) in iterate_files(&node.data_directory.join("secrets")) {
            // A file that is being written or erased is short or all zeros.
            let secret = contents.first_chunk().filter(|secret| **secret != [0; 32]);
            secrets.extend(secret.map(|secret| (*secret, path)));
        }
    }
}

/// Returns the files under `directory` that contain a secret, in either byte order or as hex.
pub fn find_secrets(directory: &Path, secrets: &BTreeMap<[u8; 32], PathBuf>) -> BTreeSet<(PathBuf, PathBuf)> {
    let mut patterns = BTreeMap::new();
    for (secret, origin) in secrets {
        let reversed: Vec<u8> = secret.iter().rev().copied().collect();
        patterns.extend(
            [secret.to_vec(), reversed, hex::encode(&secret[..16]).into_bytes()]
                .map(|pattern| (pattern, origin)),
        );
    }
    let mut matches = BTreeSet::new();
    for (path, contents) in iterate_files(directory) {
        let origins = contents.windows(32).filter_map(|window| patterns.get(window));
        matches.extend(origins.map(|origin| (path.clone(), origin.to_path_buf())));
    }
    matches
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn complete_turnover_keeps_the_key_and_history_and_erases_old_secrets() {
    let mut devnet =
        Devnet::start(&format!("--validators 4 --round-interval-ms 100 --epoch-length {EPOCH_LENGTH}"));
    let directory = devnet.workspace.join("devnet");
    let anchor: Value =
        serde_json::from_slice(&std::fs::read(directory.join("anchor.json")).unwrap()).unwrap();
    let genesis_nodes = devnet.list_nodes()[..4].to_vec();
    assert!(genesis_nodes.iter().all(|node| node.is_alive()));

    // Everything stored until the second leaver retires belongs to sharings that later ones replace.
    let mut secrets = BTreeMap::new();
    collect_secrets(&devnet.list_nodes(), &mut secrets);
    assert!(find_secrets(&directory, &secrets).len() >= 4, "the search must find the current shares");
    wait_until("the second leaver retires", TIMEOUT, || {
        collect_secrets(&devnet.list_nodes(), &mut secrets);
        (devnet.list_nodes()[0].name.as_str() >= "validator-0002").then_some(())
    });
    // A floor is public data. It stays, so that no erased share is derived again.
    secrets.retain(|_, path| !path.to_string_lossy().contains("/floor-"));
    let share_count = secrets.values().filter(|path| path.to_string_lossy().contains("/share-")).count();
    assert!(share_count >= 12, "only {share_count} shares of three sharings were seen");

    let nodes = devnet.wait_for_handoffs(5);
    assert!(genesis_nodes.iter().all(|node| !node.is_alive()));
    let newest_member = &nodes[3];
    let final_height = newest_member.wait_for_height(5 * EPOCH_LENGTH + 1);
    let certificates = devnet.fetch_chain(newest_member, 1..=final_height);
    assert_eq!(fetch_json(&format!("{}/v1/info", newest_member.client_url)), Some(anchor));
    assert!(
        certificates
            .windows(2)
            .all(|pair| pair[0].epoch != pair[1].epoch || pair[0].committee_root == pair[1].committee_root)
    );
    assert!(
        certificates.iter().map(|certificate| certificate.committee_root).collect::<BTreeSet<_>>().len() >= 6
    );
    let last_certificate = certificates.last().unwrap();
    let epoch =
        fetch_json(&format!("{}/v1/epochs/{}", newest_member.client_url, last_certificate.epoch)).unwrap();
    let genesis = std::fs::read_to_string(directory.join("genesis.json")).unwrap();
    assert_eq!(epoch["committee_root"], hex::encode(last_certificate.committee_root));
    assert!(
        epoch["members"]
            .as_array()
            .unwrap()
            .iter()
            .all(|member| !genesis.contains(member["vote_key"].as_str().unwrap()))
    );

    assert!(devnet.process.stop(Signal::INT).success());
    assert!(devnet.process.read_log().contains("1 of 4 members replaced, same group key"));
    assert_eq!(
        find_secrets(&directory, &secrets),
        BTreeSet::new(),
        "(file, origin) pairs of surviving secrets"
    );
    let audit_lines = devnet.audit_node(newest_member);
    assert!(certificates.iter().all(|certificate| audit_lines.contains(&format_audit_line(certificate))));

    let verify_transcript = |encoded: &[u8]| {
        let data_directory = format!("devnet/validators/{}/data", nodes[2].name);
        format!(
            "verify-transcript --anchor devnet/anchor.json --data-directory {data_directory} {}",
            hex::encode(encoded)
        )
    };
    let output = devnet.workspace.expect_success(&verify_transcript(&last_certificate.encoded));
    assert!(
        output.starts_with(&format!("valid transcript {}", hex::encode(last_certificate.transcript_root)))
    );
    write_forged_complaints(&nodes[2].data_directory.join("blobs"));
    assert_eq!(devnet.workspace.expect_success(&verify_transcript(&last_certificate.encoded)), output);
    devnet.workspace.expect_failure(
        &verify_transcript(&certificates[0].encoded),
        1,
        "cannot verify transcript",
    );

    devnet.resume();
    devnet.wait_for_handoffs(6);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn printed_url_and_joiners_outlive_a_leaver_that_was_restarted_by_hand() {
    let mut devnet =
        Devnet::start(&format!("--validators 4 --round-interval-ms 100 --epoch-length {EPOCH_LENGTH}"));
    let url = devnet.read_manifest().client_url.unwrap();
    devnet.process.wait_for_output(&format!("client API: {url}"));
    let genesis_nodes = devnet.list_nodes()[..4].to_vec();
    devnet.kill_node(&genesis_nodes[0]);
    let _restarted = genesis_nodes[0].restart();

    // The plan gives validator 8 the ports of validator 0, which the devnet cannot stop.
    let nodes = devnet.wait_for_handoffs(5);
    genesis_nodes[0].wait_for_status("is retired", TIMEOUT, |status| status["state"] == "retired");
    let joiner = nodes.iter().find(|node| node.name == "validator-0008").unwrap();
    assert_ne!(joiner.client_url, genesis_nodes[0].client_url);
    joiner.wait_for_status("has a share", TIMEOUT, |status| status["has_share"] == true);

    assert!(genesis_nodes.iter().all(|node| !node.is_alive()));
    fetch_chain(&url, &devnet.oracle, 1..=5 * EPOCH_LENGTH + 1);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn shares_move_when_the_chain_submits_no_roster() {
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --epoch-length 80 --churn 0");
    let node = &devnet.list_nodes()[0];
    let first_certificate = devnet.fetch_chain(node, 1..=1).remove(0);
    let reshared_certificate = wait_until("a certificate names another transcript", TIMEOUT, || {
        let height = node.wait_for_height(1);
        let certificate = devnet.fetch_chain(node, height..=height).remove(0);
        (certificate.epoch > 0 && certificate.transcript_root != first_certificate.transcript_root)
            .then_some(certificate)
    });
    assert_eq!(reshared_certificate.committee_root, first_certificate.committee_root);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn unfinished_handoff_carries_over_and_succeeds_in_a_later_epoch() {
    let mut devnet = Devnet::start("--validators 4 --round-interval-ms 100 --epoch-length 80");
    devnet.process.wait_for_output("submitted the roster of epoch 1");
    // The sitting committee keeps its quorum, and the next one lacks it.
    let nodes = devnet.list_nodes();
    [1, 4].iter().for_each(|&index| devnet.kill_node(&nodes[index]));
    let certificates = devnet.fetch_chain(&nodes[2], 80..=81);
    assert_eq!(certificates[0].committee_root, certificates[1].committee_root);
    devnet.process.wait_for_output("epoch 1: carried over");
    devnet.process.wait_for_output("submitted the roster of epoch 2");

    let _restarted = [1, 4].map(|index| nodes[index].restart());
    devnet.wait_for_handoffs(1);
    nodes[4].wait_for_status("is a member with a share", TIMEOUT, |status| {
        status["member_index"] == 0 && status["has_share"] == true
    });
}

/// The README's `cargo install` replaces the executable of a running devnet.
#[test]
fn devnet_starts_joiners_after_its_executable_is_replaced() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [program, replacement] = ["pelagic", "replacement"].map(|name| directory.path().join(name));
    std::fs::hard_link(env!("CARGO_BIN_EXE_pelagic"), &program).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_pelagic"), &replacement).unwrap();
    let options = format!("--validators 4 --epoch-length {EPOCH_LENGTH} --round-interval-ms 100");
    let devnet = Devnet::start_program(&program, &options);
    std::fs::rename(&replacement, &program).unwrap();
    let nodes = devnet.wait_for_handoffs(2);
    assert!(nodes.iter().any(|node| node.name == "validator-0005" && !node.exited));
}

#[test]
fn members_sign_under_their_new_indices_after_a_permuted_roster() {
    let mut network = Network::start(4);
    // The validator at each index of the next committee. Validator 4 joins, and validator 0 leaves.
    let order = [3, 4, 1, 2];
    network.start_nodes([4]);
    let read_identity = |index| {
        serde_json::from_slice(&std::fs::read(network.locate_file(index, "public-identity.json")).unwrap())
    };
    let members: [Value; 4] = order.map(|index| read_identity(index).unwrap());
    network.nodes.iter().for_each(|node| node.submit_roster(1, &members));
    network.finalize_height(network::SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(network::EPOCH_LENGTH + 1);
    network.wait_for_shares(order);
    for (member_index, index) in order.into_iter().enumerate() {
        network.nodes[index]
            .wait_for_status("has its new index", TIMEOUT, |status| status["member_index"] == member_index);
    }

    // The quorum now needs every member whose index has changed.
    network.kill_nodes([0, 4]);
    let height = network::EPOCH_LENGTH + 2;
    network.finalize_height(height);
    let certificate = fetch_json(&format!("{}/v1/certificates/{height}", network.nodes[1].client_url));
    assert_eq!(certificate.unwrap()["signer_bitmap"], "0d");
    assert_eq!(network.fetch_chain(1, height).last().unwrap().epoch, 1);
}
