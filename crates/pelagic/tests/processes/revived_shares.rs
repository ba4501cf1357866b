//! The known issue "Rolled-back hosts revive erased shares". Each restores more hosts than the fault bound allows.

use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use crate::support::network::{
    DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET, derive_child, derive_main_block,
};
use crate::support::node::fetch_json;
use crate::support::{TIMEOUT, wait_until};

/// The last final height in the backups.
const BACKUP_HEIGHT: u64 = 5;
/// The joiner's index.
const JOINER: usize = 4;
/// How long the restored nodes have to certify a sibling.
const FORK_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(20);

/// What a restore replaces.
#[derive(Clone, Copy)]
enum Scope {
    /// `data/`, and the lists of erased secrets beside it.
    Host,
    DataDirectory,
}

fn run_tar(network: &Network, index: usize, arguments: &[&str]) {
    let archive_path = network.workspace.join(format!("backup-{index}.tar"));
    let mut command = Command::new("tar");
    command.arg("--file").arg(archive_path).args(arguments).current_dir(network.locate_file(index, ""));
    assert!(command.status().unwrap().success());
}

/// Backs up the hosts `restored` in epoch 0, lets a handoff erase their shares, and restores them. They and the hosts
/// `stale`, which were down since the backup, then get a sibling of a final block. Returns whether it becomes final.
fn restore_and_fork(restored: &[usize], stale: &[usize], scope: Scope) -> bool {
    let mut network = Network::start(4);
    network.finalize_height(BACKUP_HEIGHT);
    network.kill_nodes(0..4);
    restored.iter().for_each(|index| run_tar(&network, *index, &["--create", "."]));
    let share_paths =
        Vec::from_iter(restored.iter().flat_map(|index| network.list_files(*index, "secrets", "share-")));
    assert_eq!(share_paths.len(), restored.len());

    network.start_nodes((0..=JOINER).filter(|index| !stale.contains(index)));
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 2);
    wait_until("the shares of epoch 0 are erased", TIMEOUT, || {
        share_paths.iter().all(|path| !path.exists()).then_some(())
    });
    network.kill_nodes(0..=JOINER);

    for &index in restored {
        let (directory, archived_path) = match scope {
            Scope::Host => (network.locate_file(index, ""), "."),
            Scope::DataDirectory => (network.locate_file(index, "data"), "./data"),
        };
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::create_dir(&directory).unwrap();
        run_tar(&network, index, &["--extract", "--preserve-permissions", archived_path]);
    }
    network.start_nodes(restored.iter().chain(stale).copied());
    let sibling = derive_child(&derive_main_block(BACKUP_HEIGHT), 1);
    network.submit_block(&sibling);
    let url = format!("{}/v1/certificates/{}", network.nodes[restored[0]].client_url, sibling.height);
    let started_at = Instant::now();
    let is_final = wait_until("the sibling is final, or its time has passed", FORK_TIMEOUT + TIMEOUT, || {
        fetch_json(&url).map(|_| true).or((started_at.elapsed() > FORK_TIMEOUT).then_some(false))
    });
    is_final
        && network.fetch_chain(restored[0], sibling.height).pop().unwrap().block_hash == sibling.block_hash
}

#[test]
#[should_panic(expected = "known issue")]
fn restored_archives_of_a_quorum_certify_no_sibling() {
    assert!(!restore_and_fork(&[0, 1, 2], &[], Scope::Host), "known issue: erased shares have signed");
}

/// Member 0 has left, so the current committee has only one faulty member.
#[test]
#[should_panic(expected = "known issue")]
fn two_rollbacks_in_a_past_committee_certify_no_sibling() {
    assert!(!restore_and_fork(&[0, 1], &[3], Scope::Host), "known issue: erased shares have signed");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn restored_data_directories_of_a_quorum_certify_no_sibling() {
    assert!(!restore_and_fork(&[0, 1, 2], &[], Scope::DataDirectory));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn two_restored_data_directories_in_a_past_committee_certify_no_sibling() {
    assert!(!restore_and_fork(&[0, 1], &[3], Scope::DataDirectory));
}

/// Member 3 is down from the backup until after a handoff, so its authentication key decrypts its share of epoch 1.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn data_directory_from_before_a_share_was_stored_derives_it_no_more() {
    const ABSENT: usize = 3;
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.kill_nodes([ABSENT]);
    run_tar(&network, ABSENT, &["--create", "./data"]);
    let finish_epoch = |network: &Network, epoch: u64| {
        network.finalize_height(epoch * EPOCH_LENGTH + DEFAULT_HANDOFF_OFFSET);
        network.wait_for_seal(epoch + 1);
        network.finalize_height((epoch + 1) * EPOCH_LENGTH + 1);
    };
    finish_epoch(&network, 0);
    // These copies still serve epoch 1 with its bundle, as dishonest members can.
    network.kill_nodes(0..ABSENT);
    (0..ABSENT).for_each(|index| run_tar(&network, index, &["--create", "."]));
    network.start_nodes(0..=ABSENT);
    let share_path = wait_until("member 3 has its share of epoch 1", TIMEOUT, || {
        network.list_files(ABSENT, "secrets", "share-000000000001").pop()
    });
    finish_epoch(&network, 1);
    wait_until("that share is erased", TIMEOUT, || (!share_path.exists()).then_some(()));
    network.kill_nodes(0..=ABSENT);

    for index in 0..=ABSENT {
        let directory = network.locate_file(index, if index == ABSENT { "data" } else { "" });
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::create_dir(&directory).unwrap();
        run_tar(&network, index, &["--extract", "--preserve-permissions"]);
    }
    // The backup's floor and share are erased again, so it implies no floor, and two others cannot supply one.
    network.start_nodes([1, 2, ABSENT]);
    network.submit_block(&derive_main_block(EPOCH_LENGTH + 2));
    network.assert_stalled(Some(EPOCH_LENGTH + 1));
    assert_eq!(network.list_files(ABSENT, "secrets", ""), [] as [PathBuf; 0]);

    // Three others can, and then the list of erased secrets refuses the share itself.
    network.start_nodes([0]);
    wait_until("member 3 has a share from a refresh", TIMEOUT, || {
        assert!(!share_path.exists(), "S10: the erased share is back");
        network.list_files(ABSENT, "secrets", "share-").pop()
    });
}

/// The joiner starts once on one host, whose data is deleted. It serves epoch 1 on another, and returns to the first.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn former_host_without_data_derives_no_erased_share() {
    const LAGGING: usize = 3;
    const LIST_NAMES: [&str; 2] = ["identity.erased-v1.bin", "identity.erased-v1-copy.bin"];
    let mut network = Network::start(4);
    let finish_epoch = |network: &Network, epoch: u64| {
        network.finalize_height(epoch * EPOCH_LENGTH + SUPPLIED_HANDOFF_OFFSET);
        network.wait_for_seal(epoch + 1);
        network.finalize_height((epoch + 1) * EPOCH_LENGTH + 2);
    };
    let delete_data = |network: &mut Network| {
        network.kill_nodes([JOINER]);
        std::fs::remove_dir_all(network.locate_file(JOINER, "data")).unwrap();
    };
    network.finalize_height(1);
    network.start_nodes([JOINER]);
    network.nodes[JOINER].wait_for_status("answers", TIMEOUT, |_| true);
    delete_data(&mut network);
    run_tar(&network, JOINER, &[&["--create", "--remove-files"][..], &LIST_NAMES].concat());

    network.submit_roster();
    finish_epoch(&network, 0);
    network.start_nodes([JOINER]);
    network.wait_for_shares([JOINER]);
    let share_path = network.list_files(JOINER, "secrets", "share-").pop().unwrap();
    network.kill_nodes([LAGGING]);
    network.submit_members(2, 0..4);
    finish_epoch(&network, 1);
    network.nodes[JOINER]
        .wait_for_status("may delete its data", TIMEOUT, |status| status["can_delete_data"] == true);
    delete_data(&mut network);
    network.kill_nodes(0..JOINER);

    run_tar(&network, JOINER, &["--extract", "--preserve-permissions"]);
    network.start_nodes([LAGGING, JOINER]);
    let started_at = Instant::now();
    wait_until("the time for a derivation has passed", FORK_TIMEOUT + TIMEOUT, || {
        assert!(!share_path.exists(), "S13: the erased share is back");
        (started_at.elapsed() > FORK_TIMEOUT).then_some(())
    });
}
