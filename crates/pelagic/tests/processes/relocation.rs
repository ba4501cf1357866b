//! `pelagic migrate`, `pelagic decommission` and `pelagic roster submit`.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};

use pelagic_node::data_files::list_data_files;
use pelagic_node::{NodeConfig, list_record_locations, transfer};
use pelagic_protocol::SecretStore;
use pelagic_storage::{DataDirectory, UpgradeRecord, Wrapping};
use pelagic_test_support::fetch_url;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::handoff::{collect_secrets, find_secrets};
use crate::protection::{ERASURE_RECORDS, assert_backup_revives_no_share, copy_directory};
use crate::support::faults::compile_fault;
use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET, derive_child,
    derive_main_block,
};
use crate::support::node::Node;
use crate::support::{TIMEOUT, wait_until};

const OLD_CONFIG: &str = "validator-0/node.toml";
const NEW_CONFIG: &str = "new-host/node.toml";
/// Loses only the confirmation.
const LOSSY_CHANNEL: &str = "exec 3>&1; receive | { head --lines 1 >&3; cat >/dev/null; }";

/// Copies the files that an operator installs on a new host for validator 0, and returns that validator.
fn prepare_new_host(network: &Network) -> Node {
    let directory = network.workspace.join("new-host");
    fs::create_dir(&directory).unwrap();
    for name in ["identity.json", "node.toml", "chain-token", "anchor.json"] {
        fs::copy(network.locate_file(0, name), directory.join(name)).unwrap();
    }
    let config_path = directory.join("node.toml").display().to_string();
    Node {
        command: [CURRENT_BINARY, "node", "--config", &config_path].map(String::from).into(),
        data_directory: directory.join("data"),
        ..network.nodes[0].clone()
    }
}

/// In the shell command `channel`, `receive` runs the receiving side for `target_config`.
fn run_migrate(network: &Network, source_config: &str, target_config: &str, channel: &str) -> Output {
    let script = format!("receive() {{ \"$0\" migrate --receive --config {target_config}; }}; {channel}");
    let mut command = network.workspace.build_command(&format!("migrate --config {source_config} --"));
    command.args(["sh", "-c", &script, CURRENT_BINARY]).output().unwrap()
}

#[track_caller]
fn assert_failure(output: &Output, expected: &str) {
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && text.contains(expected), "{output:?}");
}

#[track_caller]
fn assert_fenced(node: &Node, expected: &str) {
    let mut process = node.restart();
    assert_eq!(process.wait_for_exit().code(), Some(4));
    process.wait_for_output(expected);
}

#[test]
fn migration_moves_the_share_and_the_journal_there_and_back_and_fences_the_other_host() {
    let mut network = Network::start(4);
    network.finalize_height(3);
    let (new_node, mut secrets) = (prepare_new_host(&network), BTreeMap::new());
    collect_secrets(&network.nodes[..1], &mut secrets);
    // From here the quorum needs validator 0, and no refresh could replace its share.
    network.kill_nodes([3]);
    let pending_block = derive_child(&derive_main_block(5), 0);
    network.nodes[0].submit_block(&pending_block);

    let output = run_migrate(
        &network,
        OLD_CONFIG,
        NEW_CONFIG,
        r"printf 'a login banner\n\377 without a newline'; receive",
    );
    assert!(output.status.success(), "{output:?}");
    assert!(network.processes[0].take().unwrap().wait_for_exit().success());
    assert_eq!(find_secrets(&network.locate_file(0, ""), &secrets), [].into());
    assert_fenced(&network.nodes[0], "has moved to another host");
    network.processes[0] = Some(new_node.restart());
    network.finalize_height(4);
    assert_eq!(
        Vec::from_iter(new_node.list_blocks().iter().map(|block| block.block_hash.0)),
        [pending_block.block_hash]
    );
    assert!(!network.processes[0].as_ref().unwrap().read_log().contains("copied or restored"));

    assert!(run_migrate(&network, NEW_CONFIG, OLD_CONFIG, "receive").status.success());
    assert_fenced(&new_node, "has moved to another host");
    network.start_nodes([0]);
    network.finalize_height(6);
}

#[test]
fn failed_migration_loses_nothing_and_never_leaves_two_usable_copies() {
    let mut network = Network::start(4);
    network.finalize_height(2);
    let (new_node, mut secrets) = (prepare_new_host(&network), BTreeMap::new());
    collect_secrets(&network.nodes[..1], &mut secrets);
    network.kill_nodes([3]);
    for (target_config, channel, expected) in [
        (NEW_CONFIG, "true", "nothing was changed"),
        (OLD_CONFIG, "receive", "another `pelagic migrate`"),
        (NEW_CONFIG, "receive | sed --unbuffered 's/_size\":[0-9]*/_size\":9/'", "and the new host 9 free"),
        ("validator-3/node.toml", "receive", "already has data"),
    ] {
        assert_failure(&run_migrate(&network, OLD_CONFIG, target_config, channel), expected);
    }
    network.finalize_height(3);

    // The stream ends before its first entry, and within one.
    for byte_count in [0, 5000] {
        let channel = format!("head --bytes {byte_count} | receive");
        assert_failure(
            &run_migrate(&network, OLD_CONFIG, NEW_CONFIG, &channel),
            "has not confirmed the copy",
        );
        assert_fenced(&network.nodes[0], "has not finished");
        assert_fenced(&new_node, "incomplete copy");
        assert_eq!(find_secrets(&network.workspace.join("new-host"), &secrets), [].into());
    }
    network.workspace.expect_failure(&format!("decommission --config {OLD_CONFIG}"), 1, "has not finished");

    assert_failure(
        &run_migrate(&network, OLD_CONFIG, NEW_CONFIG, LOSSY_CHANNEL),
        "has not confirmed the copy",
    );
    assert_failure(&run_migrate(&network, OLD_CONFIG, "validator-3/node.toml", "receive"), "is no copy");
    network.processes[0] = Some(new_node.restart());
    network.finalize_height(4);
    assert!(run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive").status.success());
    assert_eq!(find_secrets(&network.locate_file(0, ""), &secrets), [].into());
    network.finalize_height(5);
}

#[test]
fn share_survives_a_move_to_a_host_that_has_decommissioned_an_earlier_copy() {
    let mut network = Network::start(4);
    network.finalize_height(2);
    prepare_new_host(&network);
    network.kill_nodes([3]);
    assert_failure(
        &run_migrate(&network, OLD_CONFIG, NEW_CONFIG, LOSSY_CHANNEL),
        "has not confirmed the copy",
    );
    network.workspace.expect_success(&format!("decommission --force --config {OLD_CONFIG}"));
    assert!(run_migrate(&network, NEW_CONFIG, OLD_CONFIG, "receive").status.success());
    network.start_nodes([0]);
    network.finalize_height(3);
}

#[test]
fn decommissioning_of_a_stale_or_corrupt_copy_costs_no_share() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.kill_nodes([0, 3]);
    let config = fs::read_to_string(network.workspace.join(OLD_CONFIG)).unwrap();
    network.workspace.write_file("validator-0/copy.toml", config + "data_directory = 'copy'\n");
    let (share_path, mut secrets) = (network.list_files(0, "secrets", "share-").remove(0), BTreeMap::new());
    collect_secrets(&network.nodes[..1], &mut secrets);
    let copy = network.locate_file(0, "copy");
    let floor_name = network.list_files(0, "secrets", "floor-")[0].file_name().unwrap().to_owned();
    for is_corrupt in [false, true] {
        copy_directory(&network, "data", "copy");
        if is_corrupt {
            fs::write(copy.join("secrets").join(&floor_name), "corrupt").unwrap();
            ["format.json", "format-copy.json"]
                .iter()
                .for_each(|name| fs::remove_file(copy.join(name)).unwrap());
        }
        network.workspace.expect_success("decommission --force --config validator-0/copy.toml");
        assert_eq!(find_secrets(&copy, &secrets), [].into());
        fs::remove_dir_all(&copy).unwrap();
    }
    network.start_nodes([0]);
    network.finalize_height(2);
    assert!(share_path.exists());
}

/// Lists each secret of the copy at `config` as erased and deletes that copy, as `decommission --force` of 0.4.0 did.
fn list_copy_as_erased(config: &NodeConfig) {
    let owner = transfer::read_owner(&config.data_directory).unwrap();
    let directory = DataDirectory::open(&config.data_directory, owner).unwrap();
    directory.open_secrets(owner, list_record_locations(config).unwrap(), Wrapping::Disabled).unwrap();
    directory.read_secrets().unwrap().iter().for_each(|(name, _)| directory.erase_secret(name).unwrap());
    drop(directory);
    fs::remove_dir_all(&config.data_directory).unwrap();
    remove_switch_entry(config);
}

/// Removes the entry of the list of erased secrets that version 0.4.0 did not write.
fn remove_switch_entry(config: &NodeConfig) {
    let switch_entry = Sha256::digest(b"pelagic-erased-secret-v1switch from 0.4\0");
    for name in ERASURE_RECORDS {
        let path = config.identity_file.with_file_name(name);
        let content = fs::read(&path).unwrap();
        let entries = Vec::from_iter(content.chunks(32).filter(|entry| *entry != &switch_entry[..]));
        fs::write(path, entries.concat()).unwrap();
    }
}

/// Records in the directory of validator 0 a switch from 0.4.0 at `height`, whose certificate validator 1 supplies.
fn record_switch(network: &Network, height: u64) {
    let url = format!("{}/v1/certificates/{height}.bin", network.nodes[1].client_url);
    let response = wait_until("the certificate is stored", TIMEOUT, || {
        Some(fetch_url(&url)).filter(|response| response.status == 200)
    });
    let record = json!({"final_height": height, "wire_version": 8, "next_wire_version": 9, "certificate": hex::encode(response.body)});
    fs::write(network.nodes[0].data_directory.join("upgrade-v1.json"), record.to_string()).unwrap();
}

/// Returns a network whose stopped validator 0 has erased the returned share, which its `backup` still has.
fn create_network_with_erased_share() -> (Network, PathBuf) {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    copy_directory(&network, "data", "backup");
    let share_path = network.list_files(0, "secrets", "share-").remove(0);
    network.start_nodes([0]);
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 1);
    wait_until("the share is erased", TIMEOUT, || (!share_path.exists()).then_some(()));
    network.kill_nodes([0]);
    (network, share_path)
}

/// Starts validator 0 without peers, from which it could learn that a share is obsolete.
fn start_alone(network: &mut Network) {
    network.kill_nodes(1..4);
    network.start_nodes([0]);
    network.processes[0].as_mut().unwrap().wait_for_output("the validator started");
}

#[test]
fn directory_of_a_switch_revives_no_share_that_its_copy_has_erased() {
    let (mut network, share_path) = create_network_with_erased_share();
    fs::remove_dir_all(&network.nodes[0].data_directory).unwrap();
    copy_directory(&network, "backup", "data");
    record_switch(&network, 1);
    start_alone(&mut network);
    assert!(!share_path.exists());
}

#[test]
fn switch_from_0_4_keeps_only_the_listed_share_that_is_in_use() {
    let (mut network, erased_path) = create_network_with_erased_share();
    let live_path = network.list_files(0, "secrets", "share-").remove(0);
    copy_directory(&network, "data", "copy");
    let data_directory = network.locate_file(0, "copy");
    list_copy_as_erased(&NodeConfig { data_directory, ..network.nodes[0].load_config() });
    // The backup is extracted over the directory. Its history does not show that its share is obsolete.
    copy_directory(&network, "data/secrets/.", "backup/secrets");
    fs::remove_dir_all(&network.nodes[0].data_directory).unwrap();
    copy_directory(&network, "backup", "data");
    record_switch(&network, EPOCH_LENGTH + 1);
    start_alone(&mut network);
    assert_eq!([erased_path.exists(), live_path.exists()], [false, true]);
}

/// Returns a network whose stopped validator 0 lists its share as erased, and has switched between those wire versions.
fn create_network_with_listed_share(wire_version: u32, next_wire_version: u32) -> Network {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    copy_directory(&network, "data", "copy");
    let data_directory = network.locate_file(0, "copy");
    list_copy_as_erased(&NodeConfig { data_directory, ..network.nodes[0].load_config() });
    UpgradeRecord::without_certificate(wire_version, 1)
        .with_successor(next_wire_version, CURRENT_BINARY.as_ref())
        .write_to(&network.nodes[0].data_directory)
        .unwrap();
    network
}

#[test]
fn switch_from_0_4_keeps_a_listed_share_and_a_later_restore_revives_none() {
    let mut network = create_network_with_listed_share(8, 9);
    let share_path = network.list_files(0, "secrets", "share-").remove(0);
    network.start_nodes([0]);
    network.processes[0].as_mut().unwrap().wait_for_output("the validator started");
    assert!(share_path.exists());
    assert_backup_revives_no_share(network, |_| {});
}

#[track_caller]
fn assert_start_is_refused(network: &Network, share_path: &Path) {
    let mut process = network.nodes[0].restart();
    process.wait_for_output("an earlier release has listed share-");
    assert!(process.wait_for_exit().code() == Some(1) && share_path.exists());
}

/// A restored volume snapshot has the same files, so the operator decides.
#[test]
fn start_by_hand_neither_erases_nor_uses_a_share_that_0_4_has_listed() {
    for is_live in [true, false] {
        let mut network = create_network_with_listed_share(8, 9);
        UpgradeRecord::delete_from(&network.nodes[0].data_directory).unwrap();
        let share_path = network.list_files(0, "secrets", "share-").remove(0);
        (0..2).for_each(|_| assert_start_is_refused(&network, &share_path));
        match is_live {
            true => {
                ERASURE_RECORDS.iter().for_each(|name| fs::remove_file(network.locate_file(0, name)).unwrap())
            }
            false => fs::remove_file(&share_path).unwrap(),
        }
        start_alone(&mut network);
        assert_eq!(network.list_files(0, "secrets", "").len(), if is_live { 3 } else { 0 });
        assert_eq!(share_path.exists(), is_live);
    }
}

/// Version 0.4.0 was killed during the erasure, or a backup was extracted over the directory.
#[test]
fn start_by_hand_erases_a_listed_share_below_the_floor() {
    let (mut network, share_path) = create_network_with_erased_share();
    remove_switch_entry(&network.nodes[0].load_config());
    copy_directory(&network, "backup/secrets/.", "data/secrets");
    assert!(share_path.exists());
    start_alone(&mut network);
    assert!(!share_path.exists());
}

/// The share is one of a refresh, and the directory lacks that of the certificate, which may be earlier or later.
#[test]
fn switch_from_0_4_unlists_no_share_that_its_certificate_does_not_bound() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.kill_nodes([0]);
    let share_path =
        network.locate_file(0, format!("data/secrets/share-000000000001-0000-{}", "ab".repeat(32)));
    let directory = DataDirectory::open(
        &network.nodes[0].data_directory,
        transfer::read_owner(&network.nodes[0].data_directory).unwrap(),
    )
    .unwrap();
    directory
        .erase_secret(&network.list_files(0, "secrets", "share-")[0].file_name().unwrap().to_string_lossy())
        .unwrap();
    directory.write_secret(&share_path.file_name().unwrap().to_string_lossy(), &[1; 32]).unwrap();
    drop(directory);
    copy_directory(&network, "data", "copy");
    list_copy_as_erased(&NodeConfig {
        data_directory: network.locate_file(0, "copy"),
        ..network.nodes[0].load_config()
    });
    record_switch(&network, 1);
    assert_start_is_refused(&network, &share_path);
}

#[test]
fn decommissioning_spares_the_linked_secrets_of_a_copy_that_has_never_started() {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    let [link, volume] = ["data/secrets", "volume"].map(|name| network.locate_file(0, name));
    fs::rename(&link, &volume).unwrap();
    std::os::unix::fs::symlink(&volume, &link).unwrap();
    copy_directory(&network, "data", "copy");
    let share_name = network.list_files(0, "secrets", "share-")[0].file_name().unwrap().to_owned();
    let share_path = network.locate_file(0, "copy/secrets").join(share_name);
    let command = format!("decommission --force --config {OLD_CONFIG}");
    network.workspace.expect_failure(&command, 1, "a copy of the directory may use too");
    assert!(share_path.exists() && !network.locate_file(0, "data/fence.json").exists());
    fs::remove_file(&link).unwrap();
    network.workspace.expect_success(&command);
    assert!(share_path.exists());
}

/// Any backup of 0.4.0 may have the record of the switch to that release.
#[test]
fn switch_from_0_3_keeps_a_listed_share_only_if_it_skips_0_4() {
    for next_wire_version in [8, 9] {
        let network = create_network_with_listed_share(6, next_wire_version);
        let share_path = network.list_files(0, "secrets", "share-").remove(0);
        if next_wire_version == 8 {
            assert_start_is_refused(&network, &share_path);
        } else {
            network.nodes[0].restart().wait_for_output("the validator started");
            assert!(share_path.exists());
        }
    }
}

/// Version 0.4.0 could list a needed share, when it decommissioned a copy.
#[test]
fn move_fails_while_only_the_new_host_lists_the_share_as_erased() {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    let config = prepare_new_host(&network).load_config();
    copy_directory(&network, "data", "../new-host/data");
    list_copy_as_erased(&config);
    assert_failure(&run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive"), "and the old host does not");
    for name in ["identity.erased-v1.bin", "identity.erased-v1-copy.bin"] {
        fs::remove_file(network.workspace.join("new-host").join(name)).unwrap();
    }
    assert!(run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive").status.success());
}

#[test]
fn move_ignores_a_leftover_probe_and_leaves_a_format_that_stops_earlier_releases() {
    let network = Network::start(4);
    let new_node = prepare_new_host(&network);
    fs::create_dir_all(new_node.data_directory.join("secrets")).unwrap();
    fs::write(new_node.data_directory.join("secrets/probe.tmp"), "").unwrap();
    assert!(run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive").status.success());
    assert!(transfer::read_owner(&network.nodes[0].data_directory).is_ok());
    let output = run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "false");
    assert!(String::from_utf8_lossy(&output.stderr).contains("has contacted no host"), "{output:?}");
}

#[test]
fn migration_carries_on_without_unreadable_public_blocks_and_fences_nothing_for_other_ones() {
    let mut network = Network::start(4);
    network.finalize_height(3);
    let (new_node, directory) = (prepare_new_host(&network), network.nodes[0].data_directory.clone());
    network.kill_nodes([0]);
    let [library, _] = compile_fault(&network.workspace, "BAD_SECTOR");
    let run_on_bad_disk = |network: &Network| {
        let mut command = network.workspace.build_command(&format!("migrate --config {OLD_CONFIG} --"));
        command.args([
            "env",
            "--unset=LD_PRELOAD",
            CURRENT_BINARY,
            "migrate",
            "--receive",
            "--config",
            NEW_CONFIG,
        ]);
        command.env("LD_PRELOAD", &library).output().unwrap()
    };
    let sharing_paths = network.list_files(0, "blobs", "sharing-");
    let sharing_names =
        sharing_paths.iter().map(|path| path.strip_prefix(&directory).unwrap().to_str().unwrap());
    assert!(!sharing_paths.is_empty());
    let names = [
        "rosters/9",
        "blobs/log-9",
        "history/anchor.json",
        "blobs/transcript-000000000009-0000",
        "blobs/archive-000000000009-0000",
        "blobs/offense-000000000007-0003-vote",
        "blobs/conflict-3",
        "history/digests-v1.bin",
        "history/originals-v1.bin",
        "history/variants/variants-1",
    ];
    for name in names.into_iter().chain(sharing_names) {
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), "BAD-SECTOR").unwrap();
        assert_failure(&run_on_bad_disk(&network), name);
        assert!(!directory.join("fence.json").exists(), "{name}");
        fs::remove_file(directory.join(name)).unwrap();
    }

    let mut paths = list_data_files(&directory).unwrap();
    paths.retain(|path| path.to_string_lossy().contains("/certificates-v1-"));
    assert!(!paths.is_empty());
    for path in &paths {
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"BAD-SECTOR", 0).unwrap();
    }
    // It has more extents than one header lists, and ends with a hole.
    let sparse_name = "history/duplicates-v1.bin";
    let sparse_file = fs::File::options().write(true).open(directory.join(sparse_name)).unwrap();
    sparse_file.write_all_at(b"BAD-SECTOR", 0).unwrap();
    (1..=40).for_each(|index| sparse_file.write_all_at(b"data", index << 20).unwrap());
    sparse_file.set_len(64 << 20).unwrap();
    let mut expected = fs::read(directory.join(sparse_name)).unwrap();
    expected[..4096].fill(0);
    paths.push(directory.join(sparse_name));
    let output = run_on_bad_disk(&network);
    assert!(output.status.success(), "{output:?}");
    let received_path = new_node.data_directory.join(sparse_name);
    assert!(fs::read(&received_path).unwrap() == expected);
    let allocated_size = received_path.metadata().unwrap().blocks() * 512;
    assert!(allocated_size < 8 << 20, "the holes take {allocated_size} bytes");
    assert_eq!(
        String::from_utf8_lossy(&output.stderr).matches("unreadable").count(),
        paths.len(),
        "{output:?}"
    );
    network.processes[0] = Some(new_node.restart());
    network.wait_for_shares(0..1);
    // From here the quorum needs validator 0, whose receipts need the repaired history.
    network.kill_nodes([3]);
    network.finalize_height(5);
}

/// `pelagic-storage` tests that a power loss leaves no block of a secret that is written through such a temporary file.
#[test]
fn receiver_writes_the_share_as_a_node_does() {
    let network = Network::start(4);
    prepare_new_host(&network);
    let [library, log_path] = compile_fault(&network.workspace, "SYNC_LOG");
    let channel = format!("export LD_PRELOAD={library:?} FAULT_TRIGGER_PATH={log_path:?}; receive");
    assert!(run_migrate(&network, OLD_CONFIG, NEW_CONFIG, &channel).status.success());
    let synced_paths = fs::read_to_string(log_path).unwrap();
    assert!(
        synced_paths.lines().any(|path| path.contains("/share-") && path.ends_with(".tmp")),
        "{synced_paths}"
    );
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn process_that_ignores_the_fence_keeps_an_unfenced_directory() {
    let network = Network::create(CURRENT_BINARY, 4, None);
    let directory = &network.nodes[0].data_directory;
    fs::create_dir_all(directory.join("secrets")).unwrap();
    let lock = fs::File::open(directory).unwrap();
    lock.lock().unwrap();
    network.workspace.expect_failure(
        &format!("decommission --force --config {OLD_CONFIG}"),
        1,
        "still in use",
    );
    assert!(!directory.join("fence.json").exists());
}

/// After a connection is lost without a reset, its receiver keeps the lock of an incomplete copy.
#[test]
fn hung_receiver_is_not_taken_for_a_complete_copy() {
    let network = Network::start(4);
    prepare_new_host(&network);
    let mut command = network.workspace.build_command(&format!("migrate --receive --config {NEW_CONFIG}"));
    let mut receiver = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    receiver.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    assert_failure(
        &run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive"),
        "wait for that process, or end it",
    );
    network.workspace.expect_failure(
        &format!("decommission --config {NEW_CONFIG}"),
        1,
        "wait for that process",
    );
    assert!(!receiver.wait().unwrap().success());
    assert!(run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive").status.success());
}

#[test]
fn nothing_is_erased_beside_foreign_files_or_for_a_host_with_another_identity() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    prepare_new_host(&network);
    network.kill_nodes([3]);
    let foreign_path = network.nodes[0].data_directory.join("chain.db");
    fs::write(&foreign_path, "blocks").unwrap();
    let expected = "\"chain.db\" is no part of a validator's data";
    network.workspace.expect_failure(&format!("decommission --force --config {OLD_CONFIG}"), 1, expected);
    assert_failure(&run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive"), expected);
    fs::remove_file(foreign_path).unwrap();
    fs::copy(network.locate_file(1, "identity.json"), network.workspace.join("new-host/identity.json"))
        .unwrap();
    assert_failure(&run_migrate(&network, OLD_CONFIG, NEW_CONFIG, "receive"), "another identity_file");
    network.finalize_height(2);
}

#[test]
fn leaver_of_a_submitted_roster_is_decommissioned_only_once_it_has_retired() {
    let mut network = Network::start(4);
    network.start_nodes([4]);
    network.finalize_height(1);
    let decommission = format!("decommission --config {OLD_CONFIG}");
    network.workspace.expect_failure(
        &decommission,
        1,
        "the validator is a member in epoch 0; nothing was erased",
    );
    // The joiner answers at the member's port, and no committee lists it.
    let joiner = &network.nodes[4];
    joiner.wait_for_status("can delete its data", TIMEOUT, |status| status["can_delete_data"] == true);
    let config =
        NodeConfig { client_listen: joiner.load_config().client_listen, ..network.nodes[0].load_config() };
    network.workspace.write_file("validator-0/other.toml", config.encode_toml());
    network.workspace.expect_failure("decommission --config validator-0/other.toml", 1, "does not use");
    let mut waiting = network.workspace.spawn_command(&format!("{decommission} --wait"), "decommission.log");
    waiting.wait_for_output("Waiting");

    let format_submission = |index: usize, members: &[usize]| {
        let paths = String::from_iter(
            members.iter().map(|member| format!(" validator-{member}/public-identity.json")),
        );
        format!("roster submit --config validator-{index}/node.toml{paths}")
    };
    network.workspace.expect_failure(&format_submission(0, &[0, 1, 2, 3, 4]), 1, "committee_size_range");
    (0..5).for_each(|index| drop(network.workspace.expect_success(&format_submission(index, &[4, 1, 2, 3]))));
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH);
    assert_eq!(waiting.poll_exit(), None);

    let mut leaver = network.processes[0].take().unwrap();
    network.finalize_height(EPOCH_LENGTH + 1);
    assert!(waiting.wait_for_exit().success(), "{}", waiting.read_log());
    assert!(leaver.wait_for_exit().success());
    let directory = &network.nodes[0].data_directory;
    let files =
        walkdir::WalkDir::new(directory).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    assert_eq!(Vec::from_iter(files.map(|entry| entry.into_path())), [directory.join("fence.json")]);
    assert_fenced(&network.nodes[0], "to let it return, delete fence.json");
    fs::remove_file(directory.join("fence.json")).unwrap();
    network.start_nodes([0]);
    wait_until("the former member has caught up", TIMEOUT, || {
        (network.nodes[0].wait_for_height(1) > EPOCH_LENGTH).then_some(())
    });
}
