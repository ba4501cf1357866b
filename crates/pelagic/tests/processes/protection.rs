//! What a validator does about secrets that are exposed, volatile or restored.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use crate::diagnostics::count_warnings;
use crate::support::faults::restart_with_fault;
use crate::support::network::{CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network};
use crate::support::{TIMEOUT, wait_until};

const COPY_WARNING: &str = "copied or restored from a backup";
pub const ERASURE_RECORDS: [&str; 2] = ["identity.erased-v1.bin", "identity.erased-v1-copy.bin"];

#[test]
fn validator_refuses_secrets_that_other_users_can_read() {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    let share_path = network.list_files(0, "secrets", "share-").remove(0);
    network.nodes.iter_mut().for_each(|node| {
        drop(node.command.splice(..0, ["env", "--unset=KUBERNETES_SERVICE_HOST"].map(String::from)))
    });
    for (index, path, refused_mode, accepted_mode) in [
        (0, network.locate_file(0, "identity.json"), 0o644, 0o400),
        (0, network.locate_file(0, "identity.json"), 0o640, 0o400),
        (0, network.locate_file(0, "identity.json"), 0o602, 0o400),
        (0, network.locate_file(0, "chain-token"), 0o644, 0o640),
        (0, share_path.clone(), 0o640, 0o600),
        (0, share_path, 0o644, 0o600),
        (4, network.locate_file(4, "first-start.json"), 0o604, 0o600),
    ] {
        fs::set_permissions(&path, Permissions::from_mode(refused_mode)).unwrap();
        let mut process = network.nodes[index].restart();
        process.wait_for_output(&format!("{} is invalid: its mode {refused_mode:04o}", path.display()));
        assert_eq!(process.wait_for_exit().code(), Some(1));
        // An upgrade's switch is irreversible, so its check must refuse the same files.
        let mut check = network.nodes[index].clone();
        check.command.push("--check-host".into());
        assert_eq!(check.restart().wait_for_exit().code(), Some(1), "{path:?}");
        fs::set_permissions(&path, Permissions::from_mode(accepted_mode)).unwrap();
    }
    network.start_nodes([0]);
    network.wait_for_shares([0]);
}

/// Kubernetes' `fsGroup` does this to a volume at each mount.
#[test]
fn validator_in_a_pod_removes_the_access_of_its_own_group_to_its_secrets() {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    network.nodes[0].command.splice(..0, ["env", "KUBERNETES_SERVICE_HOST=127.0.0.1"].map(String::from));
    let directory = network.locate_file(0, "");
    assert!(Command::new("chmod").args(["-R", "g+rw"]).arg(directory).status().unwrap().success());
    network.start_nodes([0]);
    network.wait_for_shares([0]);
    for path in
        network.list_files(0, "secrets", "").into_iter().chain([network.locate_file(0, "identity.json")])
    {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
    }
}

#[test]
fn backups_can_skip_the_data_directory_and_a_restored_one_causes_a_warning() {
    let mut network = Network::start(4);
    let directory = network.workspace.join("");
    let run_tar = |arguments: &str| {
        let output = Command::new("tar").args(arguments.split(' ')).current_dir(&directory).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let count_warnings_of_next_start = |network: &mut Network| {
        network.start_nodes([0]);
        network.wait_for_shares([0]);
        network.processes[0].as_mut().unwrap().wait_for_output("the validator started");
        network.kill_nodes([0]);
        count_warnings(&network.nodes[0], COPY_WARNING)
    };
    network.kill_nodes([0]);
    assert_eq!(count_warnings_of_next_start(&mut network), 0);
    for option in ["--exclude-caches", "--exclude-tag=.nobackup"] {
        let names = run_tar(&format!("--create --verbose {option} --file backup.tar validator-0"));
        assert!(names.contains("/identity.json") && !names.contains("secrets"), "{names}");
    }

    assert!(run_tar("--create --verbose --file backup.tar validator-0").contains("secrets/share-"));
    fs::remove_dir_all(directory.join("validator-0")).unwrap();
    run_tar("--extract --file backup.tar");
    assert_eq!(count_warnings_of_next_start(&mut network), 1);
    assert_eq!(count_warnings_of_next_start(&mut network), 0);

    // `cp` overwrites files in place, which keeps their inodes and birth times.
    let copy_files = |paths: [&str; 2]| {
        assert!(
            Command::new("cp")
                .arg("--archive")
                .args(paths)
                .current_dir(&directory)
                .status()
                .unwrap()
                .success()
        );
    };
    copy_files(["validator-0/data", "backup"]);
    assert_eq!(count_warnings_of_next_start(&mut network), 0);
    copy_files(["backup/.", "validator-0/data"]);
    assert_eq!(count_warnings_of_next_start(&mut network), 1);
}

#[test]
fn backups_can_skip_the_target_of_linked_secrets() {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    let [link, volume] = ["data/secrets", "volume"].map(|name| network.locate_file(0, name));
    fs::rename(&link, &volume).unwrap();
    symlink(&volume, &link).unwrap();
    network.start_nodes([0]);
    network.wait_for_shares([0]);
    network.kill_nodes([0]);
    for option in ["--exclude-caches", "--exclude-tag=.nobackup"] {
        let arguments = format!("--create --verbose {option} --file backup.tar validator-0");
        let output = network.workspace.build_program_command("tar".as_ref(), &arguments).output().unwrap();
        let names = String::from_utf8(output.stdout).unwrap();
        assert!(names.contains("/identity.json") && !names.contains("share-"), "{names}");
    }
}

#[test]
fn hidden_validator_does_not_start_with_a_recreated_configuration() {
    let network = Network::create(CURRENT_BINARY, 4, None);
    let node = &network.nodes[0];
    // Nothing listens at this port of the test.
    let sentry_address = network.nodes[4].load_config().chain_listen.to_string();
    node.edit_config(|config| config.sentries = vec![sentry_address]);
    node.restart().wait_for_output("the validator started");
    node.edit_config(|config| config.sentries.clear());
    let mut process = node.restart();
    process.wait_for_output("has run with sentries");
    assert!(!process.wait_for_exit().success());
    fs::remove_file(node.data_directory.join("hidden")).unwrap();
    node.restart().wait_for_output("the validator started");
}

#[test]
fn validator_refuses_a_data_directory_on_tmpfs_unless_it_is_allowed() {
    let tmpfs_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    for (index, (is_allowed, variable)) in [(false, "0"), (true, "0"), (false, "1")].into_iter().enumerate() {
        let node = &mut network.nodes[index];
        let target = tmpfs_directory.path().join(&node.name);
        node.edit_config(|config| {
            (config.data_directory, config.allow_volatile_storage) = (target, is_allowed)
        });
        node.command.splice(..0, ["env".into(), format!("PELAGIC_ALLOW_VOLATILE_STORAGE={variable}")]);
    }
    let mut process = network.nodes[0].restart();
    assert_eq!(process.wait_for_exit().code(), Some(1));
    // An unprivileged process on a host with swap is refused for that first.
    let has_swap = !fs::read_to_string("/proc/meminfo")
        .unwrap()
        .split_whitespace()
        .collect::<String>()
        .contains("SwapTotal:0kB");
    if !(has_swap && process.read_log().contains("this host has swap")) {
        process.wait_for_output("is on tmpfs");
    }
    assert!(network.locate_file(0, "first-start.json").exists(), "the refusal moved the launch key");
    network.start_nodes(1..4);
    network.wait_for_shares(1..4);
}

#[test]
fn restored_data_directory_revives_no_erased_share() {
    assert_backup_revives_no_share(Network::start(4), |_| {});
}

#[test]
fn restored_data_directory_of_an_absent_receiver_derives_no_erased_share() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.fetch_chain(0, 1);
    network.kill_nodes([0]);
    copy_directory(&network, "data", "backup");
    let share_path = network.list_files(0, "secrets", "share-").remove(0);
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 1);
    network.start_nodes([0]);
    wait_until("the share is erased", TIMEOUT, || (!share_path.exists()).then_some(()));

    network.kill_nodes(0..4);
    fs::remove_dir_all(&network.nodes[0].data_directory).unwrap();
    copy_directory(&network, "backup", "data");
    network.start_nodes([0]);
    network.nodes[0].wait_for_status("answers", TIMEOUT, |_| true);
    network.assert_stalled(Some(1));
    assert!(!share_path.exists());
    network.start_nodes(1..4);
    network.wait_for_shares(0..4);
    network.finalize_height(EPOCH_LENGTH + 2);
}

#[test]
fn bad_sector_in_the_erasure_record_revives_no_erased_share() {
    let mut network = Network::start(4);
    restart_with_fault(&mut network, 0..1, "BAD_SECTOR");
    assert_backup_revives_no_share(network, |network| {
        fs::write(network.locate_file(0, ERASURE_RECORDS[0]), "BAD-SECTOR").unwrap()
    });
}

#[test]
fn validator_does_not_start_without_a_readable_erasure_record() {
    let mut network = Network::start(4);
    restart_with_fault(&mut network, 0..1, "BAD_SECTOR");
    network.kill_nodes([0]);
    let paths = ERASURE_RECORDS.map(|name| network.locate_file(0, name));
    paths.iter().for_each(|path| fs::write(path, "BAD-SECTOR").unwrap());
    let mut process = network.nodes[0].restart();
    process.wait_for_output(&format!("{} is invalid: it is unreadable", paths[0].display()));
    assert_eq!(process.wait_for_exit().code(), Some(1));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    network.start_nodes([0]);
    network.wait_for_shares([0]);
}

pub fn copy_directory(network: &Network, source: &str, target: &str) {
    let paths = [source, target].map(|name| network.locate_file(0, name));
    assert!(Command::new("cp").arg("--archive").args(paths).status().unwrap().success());
}

/// `damage_files` runs before each start of validator 0 from its backup.
pub fn assert_backup_revives_no_share(mut network: Network, damage_files: fn(&Network)) {
    // Returns the secrets that a start on the backup keeps.
    let start_from_backup = |network: &mut Network| {
        network.kill_nodes([0]);
        fs::remove_dir_all(&network.nodes[0].data_directory).unwrap();
        copy_directory(network, "backup", "data");
        damage_files(network);
        network.start_nodes([0]);
        network.nodes[0].wait_for_status("answers", TIMEOUT, |_| true);
        network.list_files(0, "secrets", "")
    };
    network.kill_nodes([0]);
    copy_directory(&network, "data", "backup");
    let share_path = network.list_files(0, "secrets", "share-").remove(0);
    let mut erased_paths = start_from_backup(&mut network);
    assert!(erased_paths.contains(&share_path), "a share in use is kept");

    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 1);
    wait_until("the share is erased", TIMEOUT, || (!share_path.exists()).then_some(()));
    // Without peers, the node cannot learn that the share is obsolete.
    network.kill_nodes(0..4);
    erased_paths.retain(|path| !path.exists());
    let restored_paths = start_from_backup(&mut network);
    assert!(!restored_paths.iter().any(|path| erased_paths.contains(path)), "{restored_paths:?}");
    network.start_nodes(1..4);
    network.wait_for_shares([0]);
}

#[test]
fn credentials_and_their_link_targets_are_durable_before_the_validator_is_active() {
    let mut network = Network::start(4);
    network.kill_nodes([0]);
    let [credentials, targets] = ["credentials", "targets"].map(|name| network.workspace.join(name));
    for (directory, name) in [(&credentials, "identity.json"), (&targets, "chain-token")] {
        fs::create_dir(directory).unwrap();
        fs::copy(network.locate_file(0, name), directory.join(name)).unwrap();
    }
    symlink(targets.join("chain-token"), credentials.join("chain-token")).unwrap();
    network.nodes[0].command.push(format!("--credentials-directory={}", credentials.display()));
    let log_path = restart_with_fault(&mut network, 0..1, "SYNC_LOG");
    let synced_paths = fs::read_to_string(log_path).unwrap();
    for suffix in ["/credentials/identity.json\n", "/credentials\n", "/targets/chain-token\n", "/targets\n"] {
        assert!(synced_paths.contains(suffix), "{suffix:?} is not durable:\n{synced_paths}");
    }
}

/// An operator's `cp` or editor does not sync them.
#[test]
fn files_that_a_start_needs_are_durable_before_the_validator_is_active() {
    let mut network = Network::start(4);
    let log_path = restart_with_fault(&mut network, 0..1, "SYNC_LOG");
    let synced_paths = fs::read_to_string(log_path).unwrap();
    for name in ["node.toml", "genesis.json", "anchor.json", "identity.json", "chain-token"] {
        assert!(
            synced_paths.lines().any(|path| path.ends_with(name)),
            "{name} is not durable:\n{synced_paths}"
        );
    }
}

#[test]
fn each_link_on_the_path_of_a_needed_file_is_durable() {
    let mut network = Network::start(4);
    let path = network.locate_file(0, "chain-token");
    let directories = ["file-link", "directory-link", "link-target"].map(|name| network.workspace.join(name));
    directories.iter().for_each(|directory| fs::create_dir(directory).unwrap());
    fs::rename(&path, directories[2].join("token")).unwrap();
    for (target, link) in [
        ("../file-link/token", path),
        ("../directory-link/current/token", directories[0].join("token")),
        ("../link-target", directories[1].join("current")),
    ] {
        symlink(target, link).unwrap();
    }
    let log_path = restart_with_fault(&mut network, 0..1, "SYNC_LOG");
    let synced_paths = fs::read_to_string(log_path).unwrap();
    for directory in directories.map(|directory| directory.canonicalize().unwrap()) {
        assert!(
            synced_paths.lines().any(|path| directory.as_os_str() == path),
            "{directory:?} is not durable"
        );
    }
}
