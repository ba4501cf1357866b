//! Networks of earlier versions that were killed in each phase of a ceremony.

mod snapshots;
mod writer;

use std::{fs, thread};

use pelagic_protocol::types::entry::Entry;
use rustix::process::Signal;
use snapshots::{DiskState, FAULTY_MEMBER, JOINER, MEMBER_COUNT, PRERELEASE_VERSION, Snapshot};

use crate::stored_data::unpack_archive;
use crate::support::devnet::format_audit_line;
use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET,
};
use crate::support::{TIMEOUT, wait_until};

/// What `pelagic audit --list` of that version printed, in each member's directory.
const AUDIT_FILE: &str = "expected-audit.txt";
const CONCURRENT_NETWORK_COUNT: usize = 4;

fn read_disks(network: &Network) -> Vec<DiskState> {
    network.nodes[..MEMBER_COUNT].iter().map(|node| DiskState::read_from(&node.data_directory)).collect()
}

/// Returns no lines for a member that has no group key yet.
fn audit_member(network: &Network, index: usize) -> String {
    if !network.locate_file(index, "data/history").exists() {
        return String::new();
    }
    network.run_binary(&format!("audit --list --data-directory {}/data", network.nodes[index].name))
}

/// Completes the handoff to the joiner, and one more to the same members.
fn run_two_handoffs(network: &mut Network) {
    // Unless its handoff has opened, a pending joiner needs an identity that names the chain.
    network.renew_identity(JOINER, "");
    // Some archives have no anchor yet.
    network.nodes.iter_mut().for_each(|node| node.command.push("--finish-genesis".into()));
    network.start_nodes(0..=JOINER);
    network.wait_for_shares(0..MEMBER_COUNT);
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 1);
    network.wait_for_shares(1..=JOINER);
    network.nodes[0].wait_for_status("is retired", TIMEOUT, |status| status["state"] == "retired");
    network.kill_nodes([0]);

    network.finalize_height(EPOCH_LENGTH + DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(2);
    // The last heights need the signatures of both the joiner and the faulty member.
    network.kill_nodes([1]);
    network.finalize_height(2 * EPOCH_LENGTH + 1);
    network.start_nodes([1]);
}

fn resume_snapshot(snapshot: &Snapshot) {
    let mut network =
        Network::open(unpack_archive(&snapshot.locate_archive()), MEMBER_COUNT, snapshot.peer_port);
    let old_disks = read_disks(&network);
    assert!(snapshot.matches_disks(&old_disks), "the archive is not in the state that it is named after");
    let read_files = |network: &Network, name| -> Vec<String> {
        (0..MEMBER_COUNT).flat_map(|index| fs::read_to_string(network.locate_file(index, name))).collect()
    };
    let [old_anchors, old_audits] = ["anchor.json", AUDIT_FILE].map(|name| read_files(&network, name));
    assert_eq!(Vec::from_iter((0..MEMBER_COUNT).map(|index| audit_member(&network, index))), old_audits);
    let old_secrets = (0..=JOINER).filter(|&index| network.nodes[index].data_directory.exists());
    let old_secrets: Vec<_> =
        old_secrets.flat_map(|index| network.list_files(index, "secrets", "")).collect();

    run_two_handoffs(&mut network);

    let certificates = network.fetch_chain(JOINER, 2 * EPOCH_LENGTH + 1);
    network.fetch_chain(FAULTY_MEMBER, 2 * EPOCH_LENGTH + 1);
    for path in old_secrets {
        wait_until(&format!("{} is erased", path.display()), TIMEOUT, || (!path.exists()).then_some(()));
    }
    network.kill_nodes(0..=JOINER);
    let [first, second, third] = [0, 1, 2].map(|epoch| &certificates[epoch * EPOCH_LENGTH as usize]);
    assert_ne!(first.committee_root, second.committee_root);
    assert_ne!(certificates[2 * EPOCH_LENGTH as usize - 1].transcript_root, third.transcript_root);
    let anchor = read_files(&network, "anchor.json").remove(1);
    assert!(old_anchors.iter().all(|old_anchor| *old_anchor == anchor));
    let lines: Vec<_> = certificates.iter().map(format_audit_line).collect();
    for old_line in old_audits.iter().flat_map(|audit| audit.lines()) {
        assert!(lines.iter().any(|line| line == old_line), "the history lacks {old_line}");
    }

    // With `f + 1` locks, an entry may have been decided, so no other can be.
    let decided = read_disks(&network).remove(2).decided;
    let locks = old_disks.iter().flat_map(|disk| &disk.locked);
    let binding_locks = locks.clone().filter(|lock| locks.clone().filter(|other| other == lock).count() >= 2);
    for (position, entry) in old_disks.iter().flat_map(|disk| &disk.decided).chain(binding_locks) {
        assert_eq!(decided.get(position), Some(entry), "position {position}");
    }
    // A ceremony that version 0.2 opened completes in its format. It is not opened again.
    if let Some((position, entry)) = old_disks[2].decided.last_key_value()
        && matches!(**entry, Entry::Open(_))
    {
        let (_, next_entry) = decided.range(position..).nth(1).unwrap();
        assert!(next_entry.get_activation().is_some(), "{next_entry:?} follows the Open");
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn resumes_with_the_same_key_and_history_and_completes_two_handoffs() {
    let _ports = Snapshot::reserve_ports();
    for snapshots in Vec::from_iter(Snapshot::iterate_all()).chunks(CONCURRENT_NETWORK_COUNT) {
        thread::scope(|scope| {
            for snapshot in snapshots {
                let builder = thread::Builder::new().name(snapshot.name.into());
                builder.spawn_scoped(scope, || resume_snapshot(snapshot)).unwrap();
            }
        });
    }
}

#[test]
fn genesis_without_launch_keys_needs_an_anchor_or_the_option() {
    let _ports = Snapshot::reserve_ports();
    let snapshot = Snapshot::iterate_all().find(|snapshot| snapshot.name == "genesis-acknowledged").unwrap();
    let network = Network::open(unpack_archive(&snapshot.locate_archive()), MEMBER_COUNT, snapshot.peer_port);
    let command = format!("node --config {}", network.locate_file(0, "node.toml").display());
    network.workspace.expect_failure(&command, 1, "start with --finish-genesis");
}

#[test]
fn converts_data_directory_version_3_only_once_the_upgrade_height_is_final() {
    let _ports = Snapshot::reserve_ports();
    let snapshot = Snapshot::iterate_all().find(|snapshot| snapshot.version == PRERELEASE_VERSION).unwrap();
    let network = Network::open(unpack_archive(&snapshot.locate_archive()), MEMBER_COUNT, snapshot.peer_port);
    let node = &network.nodes[0];
    let read_files = || {
        ["format.json", "journal-0", "journal-1"]
            .map(|name| fs::read(node.data_directory.join(name)).unwrap())
    };
    let (old_files, old_audit) = (read_files(), audit_member(&network, 0));
    for (upgrade_height, message, is_converted) in
        [(EPOCH_LENGTH, "is not converted", false), (1, "the validator started", true)]
    {
        node.edit_config(|config| {
            (config.upgrade_height, config.upgrade_binary) =
                (Some(upgrade_height), Some(CURRENT_BINARY.into()));
        });
        let mut process = node.restart();
        process.wait_for_output(message);
        let status = if is_converted { process.stop(Signal::TERM) } else { process.wait_for_exit() };
        assert_eq!(status.success(), is_converted);
        assert!(read_files().iter().zip(&old_files).all(|(new, old)| (new != old) == is_converted));
        assert_eq!(audit_member(&network, 0), old_audit);
    }
}
