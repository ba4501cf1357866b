//! Acknowledged data survives crashes, power losses and damaged sectors.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use pelagic_certificate::compute_final_size;
use pelagic_history::History;
use pelagic_node::files::{read_anchor_file, read_json_file};
use pelagic_test_support::fetch_url;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::faults::{compile_fault, restart_with_fault};
use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, derive_main_block,
};
use crate::support::node::fetch_json;
use crate::support::process::{Process, Workspace, send_signal};
use crate::support::{PortBlock, TIMEOUT, wait_until};

const CERTIFICATE_SIZE: usize = compute_final_size(4);
const RECORD_SIZE: usize = CERTIFICATE_SIZE + size_of::<u32>();
const FINAL_HEIGHT: u64 = 5;
/// That of `SLOW_SYNC`.
const SYNC_DURATION: Duration = Duration::from_secs(4);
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
fn transient_read_error_on_every_validator_loses_no_height() {
    const HEIGHT: u64 = 2 * EPOCH_LENGTH + 2;
    let mut network = Network::start(4);
    (1..=HEIGHT).for_each(|height| network.finalize_height(height));
    (0..4).for_each(|index| drop(network.fetch_chain(index, HEIGHT)));
    let trigger_path = restart_with_fault(&mut network, 0..4, "READ_FAULTS");
    fs::write(&trigger_path, "").unwrap();
    for node in network.iterate_running_nodes() {
        node.submit_block(&derive_main_block(HEIGHT + 1));
        fetch_url(format!("{}/v1/certificates/1", node.client_url));
    }
    for node in network.iterate_running_nodes() {
        node.wait_for_status("has appended a height", TIMEOUT, |status| status["final_height"] == HEIGHT + 1);
    }
    fs::remove_file(&trigger_path).unwrap();
    network.submit_block(&derive_main_block(HEIGHT + 2));
    (0..4).for_each(|index| drop(network.fetch_chain(index, HEIGHT + 2)));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn height_waits_for_three_syncs_of_a_slow_disk() {
    let mut network = start_network();
    let trigger_path = restart_with_fault(&mut network, 0..1, "SLOW_SYNC");
    network.kill_nodes([3]);
    network.finalize_height(FINAL_HEIGHT + 1);
    fs::write(&trigger_path, "").unwrap();
    let start = Instant::now();
    // The slow validator comes last, so that the writes of its block do not precede those of its lock.
    (0..3).rev().for_each(|index| network.nodes[index].submit_block(&derive_main_block(FINAL_HEIGHT + 2)));
    // The lock takes two syncs, and the certificate one.
    while start.elapsed() < 3 * SYNC_DURATION {
        let status = network.nodes[1].wait_for_status("answers", TIMEOUT, |_| true);
        let duration = start.elapsed();
        assert!(
            status["final_height"] != FINAL_HEIGHT + 2 || duration >= 3 * SYNC_DURATION,
            "S5: final after {duration:?}"
        );
        std::thread::sleep(SYNC_DURATION / 20);
    }
    fs::remove_file(&trigger_path).unwrap();
    network.finalize_height(FINAL_HEIGHT + 2);
}

#[test]
fn block_reply_waits_for_two_syncs_and_history_read_for_one() {
    let mut network = start_network();
    let trigger_path = restart_with_fault(&mut network, 0..1, "SLOW_SYNC");
    // Only a reader syncs the last of these heights.
    let height = FINAL_HEIGHT + 3;
    (FINAL_HEIGHT + 1..=height).for_each(|height| network.finalize_height(height));
    network.kill_nodes(1..4);
    // Its reply follows every earlier commit. No validator votes for a block without a parent.
    network.nodes[0].submit_block(&derive_main_block(height + 2));
    fs::write(&trigger_path, "").unwrap();
    let assert_sync_count = |name: &str, count: u32, operation: &dyn Fn()| {
        let start = Instant::now();
        operation();
        assert!(
            (count * SYNC_DURATION..(count + 1) * SYNC_DURATION).contains(&start.elapsed()),
            "{name}: {:?}",
            start.elapsed()
        );
    };
    let node = &network.nodes[0];
    // The second write confirms the first (J3).
    assert_sync_count("commit", 2, &|| node.submit_block(&derive_main_block(height + 4)));
    assert_sync_count("read", 1, &|| {
        drop(fetch_json(&format!("{}/v1/certificates/{height}", node.client_url)).unwrap())
    });
}

/// Expected to fail: "One submission at a time on a slow disk" in docs/known-issues.md. A reply awaits the running write, its
/// own, and the one that confirms it. So it exceeds a round of which a sync takes 40%.
#[test]
#[should_panic(expected = "P6: ")]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn chain_node_that_awaits_each_reply_keeps_up_with_rounds_of_two_and_a_half_syncs() {
    let mut network = start_network();
    let trigger_path = restart_with_fault(&mut network, 0..1, "SLOW_SYNC");
    // The reply for a height that the others have made final would await no write.
    network.kill_nodes([3]);
    network.finalize_height(FINAL_HEIGHT + 1);
    fs::write(&trigger_path, "").unwrap();
    for height in FINAL_HEIGHT + 2..FINAL_HEIGHT + 8 {
        let block = derive_main_block(height);
        (1..3).for_each(|index| network.nodes[index].submit_block(&block));
        let start = Instant::now();
        network.nodes[0].submit_block(&block);
        let duration = start.elapsed();
        assert!(duration <= SYNC_DURATION * 5 / 2, "P6: the reply for height {height} takes {duration:?}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn hung_sync_of_the_history_is_a_stalled_disk() {
    let mut network = Network::start(4);
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_SYNC");
    // Only a reader syncs the last of these heights.
    (1..=FINAL_HEIGHT).for_each(|height| network.finalize_height(height));
    fs::write(&trigger_path, "").unwrap();
    let node = &network.nodes[0];
    let url = format!("{}/v1/certificates/{FINAL_HEIGHT}", node.client_url);
    let reader = std::thread::spawn(move || fetch_json(&url));
    assert_stalled_until_removal(&network, &trigger_path);
    reader.join().unwrap();
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn hung_sync_of_a_roster_is_a_stalled_disk() {
    let mut network = Network::start(4);
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_SYNC");
    fs::write(&trigger_path, "").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| network.submit_roster());
        assert_stalled_until_removal(&network, &trigger_path);
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn hung_open_of_the_scrub_is_a_stalled_disk() {
    let mut network = Network::start(4);
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_OPEN");
    symlink("format.json", &trigger_path).unwrap();
    assert_stalled_until_removal(&network, &trigger_path);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn relay_is_unready_and_can_stop_while_a_file_access_hangs() {
    let (network, ports) = (start_network(), PortBlock::reserve());
    let [library, trigger_path] = compile_fault(&network.workspace, "HUNG_OPEN");
    let address = format!("127.0.0.1:{}", ports.base_port);
    let mut command = network.workspace.build_command(&format!(
        "relay --anchor validator-0/anchor.json --data-directory relay --listen {address} --upstream {}",
        network.nodes[0].client_url
    ));
    command.env("LD_PRELOAD", library).env("FAULT_TRIGGER_PATH", &trigger_path);
    let mut relay = Process::spawn(command, &network.workspace.join("relay.log"));
    relay.wait_for_output("relay is listening");
    let wait_for_readiness = |status: u16, text: &str| {
        wait_until(&format!("/readyz answers {status} {text}"), TIMEOUT, || {
            let response = fetch_url(format!("http://{address}/readyz"));
            (response.status == status && String::from_utf8_lossy(&response.body).contains(text))
                .then_some(())
        })
    };
    let stall_ready_relay = || {
        wait_for_readiness(200, "");
        symlink("hang-reads", &trigger_path).unwrap();
        wait_for_readiness(503, "disk_stalled");
    };
    stall_ready_relay();
    fs::remove_file(&trigger_path).unwrap();
    stall_ready_relay();
    send_signal(relay.get_pid(), Signal::TERM);
    assert!(relay.wait_for_exit().success());
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn peers_do_not_count_a_member_whose_file_access_hangs() {
    let mut network = Network::start_with_pauses(4);
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_SYNC");
    // A restarted member is restored only 16 heights later.
    let epoch = 17_u64.div_ceil(EPOCH_LENGTH);
    (1..=epoch * EPOCH_LENGTH + 1).for_each(|height| network.finalize_height(height));
    let wait_for_margin = |expected: u64| {
        network.nodes[1]
            .wait_for_status("has the margin", TIMEOUT, |status| status["share_holder_margin"] == expected);
    };
    wait_for_margin(1);
    let genesis: Value = read_json_file(&network.workspace.join("genesis.json")).unwrap();
    let (path, roster) = (format!("/v1/rosters/{}", epoch + 1), json!({"members": genesis["members"]}));
    fs::write(&trigger_path, "").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the roster is stored", TIMEOUT, || {
                (network.nodes[0].call_chain_api("PUT", &path, &roster).0 == 200).then_some(())
            })
        });
        wait_for_margin(0);
        assert_stalled_until_removal(&network, &trigger_path);
        wait_for_margin(1);
    });
}

#[test]
fn repeated_roster_of_the_running_epoch_leaves_the_next_one_restorable() {
    let network = Network::start(4);
    network.submit_roster();
    let call_api = |method, path, body: &Value| network.nodes[0].call_chain_api(method, path, body);
    let roster = call_api("GET", "/v1/rosters/1", &Value::Null).1;
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    wait_until("the roster of epoch 2 is accepted", TIMEOUT, || {
        (call_api("PUT", "/v1/rosters/2", &roster).0 == 200).then_some(())
    });
    assert_eq!(call_api("PUT", "/v1/rosters/1", &roster).0, 200);
    patch_file(&network.locate_file(0, "data/rosters/2"), b"corrupt", 0);
    assert_eq!(call_api("GET", "/v1/rosters/2", &Value::Null), (200, roster));
}

fn assert_stalled_until_removal(network: &Network, trigger_path: &Path) {
    let is_stalled = |status: &Value| status["problems"][0]["code"] == "disk_stalled";
    network.nodes[0].wait_for_status("reports the disk", TIMEOUT, is_stalled);
    fs::remove_file(trigger_path).unwrap();
    network.nodes[0].wait_for_status("has recovered", TIMEOUT, |status| !is_stalled(status));
}

/// Submits the genesis committee for epoch 1 with `If-None-Match: *`, and returns the status.
fn submit_roster_if_absent(network: &Network) -> u16 {
    let genesis: Value = read_json_file(&network.workspace.join("genesis.json")).unwrap();
    let (roster, headers) = (json!({"members": genesis["members"]}), [("If-None-Match", "*")]);
    network.nodes[0].call_chain_api_with_headers("PUT", "/v1/rosters/1", &headers, &roster).0
}

#[test]
fn roster_survives_a_transient_read_error_and_only_an_unconditional_put_replaces_it() {
    let mut network = Network::start(4);
    network.submit_roster();
    restart_with_fault(&mut network, 0..1, "BAD_SECTOR");
    let path = network.locate_file(0, "data/rosters/1");
    let intact = fs::read(&path).unwrap();
    let get_status = |network: &Network| network.nodes[0].call_chain_api("GET", "/v1/rosters/1", &()).0;
    let restart_with_bad_sector = |network: &mut Network| {
        network.kill_nodes([0]);
        patch_file(&path, b"BAD-SECTOR", 0);
        network.start_nodes([0]);
        network.wait_for_shares([0]);
    };
    restart_with_bad_sector(&mut network);
    assert_eq!([submit_roster_if_absent(&network), get_status(&network)], [503, 503]);
    patch_file(&path, &intact, 0);
    assert_eq!([submit_roster_if_absent(&network), get_status(&network)], [412, 200]);
    restart_with_bad_sector(&mut network);
    network.submit_roster();
    assert_eq!(fs::read(&path).unwrap(), intact);
}

#[test]
fn default_roster_does_not_replace_one_that_is_unreadable_at_a_restart() {
    let mut network = Network::start(4);
    network.submit_roster();
    restart_with_fault(&mut network, 0..4, "BAD_SECTOR");
    network.kill_nodes(0..4);
    let paths = [0, 1, 2, 3].map(|index| network.locate_file(index, "data/rosters/1"));
    let intact = fs::read(&paths[0]).unwrap();
    paths.iter().for_each(|path| patch_file(path, b"BAD-SECTOR", 0));
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    // A handoff to the default roster would open in this time.
    network.assert_stalled(Some(DEFAULT_HANDOFF_OFFSET));
    network.nodes[0].wait_for_status("reports its roster", TIMEOUT, |status| {
        status["problems"].to_string().contains("has not read its stored roster")
    });
    paths.iter().for_each(|path| patch_file(path, &intact, 0));
    network.wait_for_seal(1);
    // Only the roster that was sealed is still accepted.
    network.submit_roster();
}

#[test]
fn corrupt_roster_does_not_prevent_the_default_handoff() {
    let mut network = Network::start(4);
    network.submit_roster();
    network.kill_nodes(0..4);
    (0..4).for_each(|index| patch_file(&network.locate_file(index, "data/rosters/1"), b"corrupt", 0));
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
}

#[test]
fn backup_marker_is_durable_before_the_validator_is_active() {
    let mut network = Network::start(4);
    fs::remove_file(network.locate_file(0, "data/CACHEDIR.TAG")).unwrap();
    let log_path = restart_with_fault(&mut network, 0..1, "SYNC_LOG");
    let synced_paths = fs::read_to_string(log_path).unwrap();
    let mut later_paths = synced_paths.lines().skip_while(|path| !path.contains("/CACHEDIR.TAG"));
    assert!(later_paths.any(|path| path.ends_with("/data")), "CACHEDIR.TAG is not durable:\n{synced_paths}");
}

#[test]
fn running_validator_restores_its_last_roster_before_a_conditional_put() {
    let mut network = Network::start(4);
    restart_with_fault(&mut network, 0..1, "BAD_SECTOR");
    network.submit_roster();
    let path = network.locate_file(0, "data/rosters/1");
    let intact = fs::read(&path).unwrap();
    for damage in ["BAD-SECTOR", "corrupt"] {
        patch_file(&path, damage.as_bytes(), 0);
        assert_eq!(submit_roster_if_absent(&network), 412, "{damage}");
        assert!(fs::read(&path).unwrap() == intact, "{damage}");
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(network.nodes[0].call_chain_api("GET", "/v1/rosters/1", &()).0, 200);
    assert!(fs::read(&path).unwrap() == intact);
}

#[test]
fn unreadable_public_files_count_as_corrupt() {
    let mut network = start_network();
    restart_with_fault(&mut network, 0..1, "BAD_SECTOR");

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
        let listing = String::from_utf8(workspace.run_command(&format!("{AUDIT} --list")).stdout).unwrap();
        assert!(
            ["1 ", "3 "].iter().all(|height| listing.lines().any(|line| line.starts_with(height))),
            "{listing}"
        );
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

#[test]
fn audit_lists_the_journal_and_fails_if_the_history_is_missing_or_empty() {
    let mut network = start_network();
    network.processes[..4]
        .iter_mut()
        .for_each(|process| assert!(process.take().unwrap().stop(Signal::TERM).success()));
    let mut acknowledgement_count = 0;
    for node in &network.nodes[..4] {
        let command = format!("audit --list --data-directory {}/data", node.name);
        let history_directory = node.data_directory.join("history");
        fs::remove_dir_all(&history_directory).unwrap();
        network.workspace.expect_failure(&command, 1, "data/history is missing or empty");
        fs::create_dir(&history_directory).unwrap();
        network.workspace.expect_failure(&command, 1, "data/history is missing or empty");
        let listing = String::from_utf8(network.workspace.run_command(&command).stdout).unwrap();
        if listing.lines().any(|line| line.starts_with(&format!("{FINAL_HEIGHT} "))) {
            acknowledgement_count += 1;
            fs::remove_file(node.data_directory.join("anchor.json")).unwrap();
            network.workspace.expect_failure(&command, 1, "pass --anchor");
            let command = format!("{command} --anchor validator-0/anchor.json");
            network.workspace.expect_failure(&command, 1, "data/history is missing or empty");
        }
    }
    assert!(acknowledgement_count >= 2, "{acknowledgement_count} journals list height {FINAL_HEIGHT}");
}

#[test]
fn start_misses_every_record_whose_signature_an_audit_has_rejected() {
    // Adding this to any bytes of a message leaves its CRC-32 unchanged.
    const CRC_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let mut network = start_network();
    assert!(network.processes[0].take().unwrap().stop(Signal::TERM).success());
    let status = network
        .workspace
        .build_command(&format!("{AUDIT} --list"))
        .stderr(File::create("/dev/full").unwrap())
        .output();
    assert!(status.unwrap().status.success(), "the summary is no result");

    let (path, directory) = (locate_records(&network), network.locate_file(0, "data/history"));
    let mut content = fs::read(&path).unwrap();
    for index in [1, 3] {
        content[index * RECORD_SIZE + 30..]
            .iter_mut()
            .zip(CRC_POLYNOMIAL)
            .for_each(|(byte, mask)| *byte ^= mask);
    }
    fs::write(&path, content).unwrap();
    let (checkpoint_path, bounds) =
        (directory.join("ranges-v1.bin"), [1, FINAL_HEIGHT].map(u64::to_be_bytes).concat());
    fs::write(&checkpoint_path, [&bounds[..], &crc32fast::hash(&bounds).to_be_bytes()].concat()).unwrap();
    let inode = checkpoint_path.metadata().unwrap().ino();
    network.workspace.expect_failure(AUDIT, 1, "2 corrupt records, the first at height 2");
    assert_eq!(
        checkpoint_path.metadata().unwrap().ino(),
        inode,
        "a new file would belong to the auditing user"
    );

    let anchor = read_anchor_file(&network.locate_file(0, "anchor.json")).unwrap();
    assert_eq!(History::open(directory, &anchor).unwrap().get_gaps(FINAL_HEIGHT), [2..=2, 4..=4]);
}

#[test]
fn failed_keygen_leaves_no_key_and_can_be_repeated() {
    const KEYGEN: &str = "keygen --directory validator --address 127.0.0.1:7400";
    let workspace = Workspace::new();
    let has_key = || {
        ["identity", "first-start"]
            .iter()
            .any(|name| workspace.join(format!("validator/{name}.json")).exists())
    };
    // Every write fails, as on a full disk.
    let script = format!("trap '' XFSZ; ulimit -f 0; exec '{CURRENT_BINARY}' {KEYGEN}");
    let output = Command::new("sh").args(["-c", &script]).current_dir(workspace.join("")).output().unwrap();
    assert!(output.status.code() == Some(1) && !has_key(), "{output:?}");

    // Only the last write fails.
    let obstacle = workspace.join("validator/public-identity.json.tmp");
    fs::create_dir(&obstacle).unwrap();
    workspace.expect_failure(KEYGEN, 1, "public-identity.json");
    assert!(!has_key());
    fs::remove_dir(obstacle).unwrap();
    workspace.expect_success(KEYGEN);
    workspace.expect_failure(KEYGEN, 1, "never overwrites");
    assert!(workspace.join("validator/identity.json").exists());
}
