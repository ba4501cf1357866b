//! What a validator requires of its host's swap, file systems and mounts.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};

use pelagic_node::files::create_secret_file;

use crate::diagnostics::count_warnings;
use crate::protection::assert_backup_revives_no_share;
use crate::support::TIMEOUT;
use crate::support::network::{CURRENT_BINARY, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET};

const SWAP_ERROR: &str = "this host has swap";

/// Makes each start of validator 0 run the shell commands `setup` first, in its directory and in a new mount namespace.
/// The validator belongs to no disposable network.
pub fn wrap_command(network: &mut Network, setup: &str) {
    let script = format!("cd \"$0\"; {setup}; exec env --unset PELAGIC_ALLOW_VOLATILE_STORAGE \"$@\"");
    let directory = network.locate_file(0, "").display().to_string();
    let command = &mut network.nodes[0].command;
    let prefix = ["unshare", "--mount", "sh", "-ec", &script, &directory].map(String::from);
    command.splice(..command.iter().position(|word| word == CURRENT_BINARY).unwrap(), prefix);
}

/// Returns the commands that put the directory of a validator, as `keygen` left it, on a new file system.
pub fn format_volume(mkfs_command: &str, mount_options: &str) -> String {
    format!(
        "rm -f ../image; truncate -s 320M ../image; {mkfs_command} -q ../image; mount -o loop,{mount_options} ../image \"$0\"; \
         cp -a . \"$0\""
    )
}

#[test]
#[ignore = "needs root, and the mkfs of each file system"]
fn validator_refuses_storage_that_keeps_overwritten_files() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    for (mkfs_command, mount_options, expected) in [
        ("mkfs.btrfs", "rw", "is on the copy-on-write file system Btrfs"),
        ("mkfs.ext4", "data=journal", "is on ext4 with data=journal"),
        ("mkfs.ext4 -O inline_data", "rw", "is on ext4 with inline_data"),
        ("mkfs.ext4", "rw", "the validator started"),
        ("mkfs.xfs", "rw", "the validator started"),
    ] {
        wrap_command(&mut network, &format_volume(mkfs_command, mount_options));
        network.nodes[0].restart().wait_for_output(expected);
    }
}

#[test]
#[ignore = "needs root, and the mkfs of each file system"]
fn host_check_reports_what_a_start_would_refuse() {
    for (mkfs_command, expected_output, expected_code) in [
        ("mkfs.btrfs", "is on the copy-on-write file system Btrfs", 1),
        ("mkfs.ext4", "can run on this host", 0),
    ] {
        let mut network = Network::create(CURRENT_BINARY, 4, None);
        network.nodes[0].command.push("--check-host".into());
        wrap_command(&mut network, &format!("mkdir -p data/secrets; {}", format_volume(mkfs_command, "rw")));
        let mut process = network.nodes[0].restart();
        process.wait_for_output(expected_output);
        assert_eq!(process.wait_for_exit().code(), Some(expected_code));
    }
}

#[test]
#[ignore = "needs root"]
fn privileged_validator_locks_its_memory_and_dumps_no_core() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    wrap_command(&mut network, &format_volume("mkfs.ext4", "rw"));
    let mut process = network.nodes[0].restart();
    process.wait_for_output("the validator started");
    let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", process.get_pid())).unwrap();
    let mappings = read_file("smaps");
    let flags = mappings.lines().filter(|line| line.starts_with("VmFlags:") && line.contains(" wr "));
    assert_eq!(flags.map(|line| line.contains(" lo ")).min(), Some(true), "a writable mapping is not locked");
    assert!(read_file("limits").lines().any(|line| line.starts_with("Max core file size        0 ")));
}

#[test]
#[ignore = "needs root"]
fn unprivileged_validator_runs_only_while_it_cannot_be_swapped_out() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    // These files replace the host's, whose swap a test must not change.
    let setup = r#"mount --bind ../meminfo /proc/meminfo; mount --bind ../cgroup /sys/fs/cgroup
        ulimit -l 64; set -- setpriv --bounding-set -ipc_lock "$@""#;
    wrap_command(&mut network, &format!("{}; {setup}", format_volume("mkfs.ext4", "rw")));
    fs::create_dir(network.workspace.join("cgroup")).unwrap();
    network.workspace.write_file("meminfo", "SwapTotal: 1024 kB\n");
    let mut process = network.nodes[0].restart();
    process.wait_for_output(SWAP_ERROR);
    assert_eq!(process.wait_for_exit().code(), Some(1));

    network.workspace.write_file("cgroup/memory.swap.max", "0\n");
    let mut process = network.nodes[0].restart();
    process.wait_for_output("the validator started");
    network.workspace.write_file("cgroup/memory.swap.max", "max\n");
    process.wait_for_output(SWAP_ERROR);
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
#[ignore = "needs root"]
fn validator_refuses_a_secret_that_a_foreign_group_can_read() {
    let network = Network::create(CURRENT_BINARY, 4, None);
    let path = network.locate_file(0, "identity.json");
    chown(&path, None, Some(54_321)).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    let mut process = network.nodes[0].restart();
    process.wait_for_output("its mode 0640 gives other users access");
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

/// Moves the secret files of validator 0 into the directory `keys`, which each start mounts read-only.
fn mount_keys_read_only(network: &mut Network, setup: &str) {
    fs::create_dir(network.locate_file(0, "keys")).unwrap();
    for name in ["identity.json", "first-start.json"] {
        fs::rename(network.locate_file(0, name), network.locate_file(0, "keys").join(name)).unwrap();
    }
    network.nodes[0].edit_config(|config| config.identity_file = "keys/identity.json".into());
    let allowance = r#"set -- env PELAGIC_ALLOW_VOLATILE_STORAGE=1 "$@""#;
    wrap_command(network, &format!("mount --bind --read-only keys keys; {setup}; {allowance}"));
}

#[test]
#[ignore = "needs root"]
fn validator_with_read_only_keys_starts_and_revives_no_erased_share() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    mount_keys_read_only(&mut network, "true");
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    assert_eq!(count_warnings(&network.nodes[0], "no longer needed, but it is read-only"), 1);
    assert_backup_revives_no_share(network, |_| {});
}

#[test]
#[ignore = "needs root"]
fn read_only_first_start_file_gives_a_floor_without_any_peer() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    mount_keys_read_only(&mut network, "true");
    network.nodes[0].restart().wait_for_output("the validator started");
    assert_eq!(network.list_files(0, "secrets", "floor-").len(), 1);
}

/// With new volumes, that file would give the floor 0 again (M4).
#[test]
#[ignore = "needs root"]
fn leaver_may_delete_its_data_only_once_its_read_only_first_start_file_is_removed() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    mount_keys_read_only(&mut network, "true");
    network.start_nodes(0..=4);
    network.wait_for_shares(0..4);
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 2);
    let leaver = &network.nodes[0];
    let status = leaver.wait_for_status("is retired", TIMEOUT, |status| status["state"] == "retired");
    assert_eq!(status["can_delete_data"], false);

    fs::remove_file(network.locate_file(0, "keys/first-start.json")).unwrap();
    leaver.wait_for_status("may delete its data", TIMEOUT, |status| status["can_delete_data"] == true);
}

#[test]
#[ignore = "needs root"]
fn validator_refuses_an_initial_key_that_it_cannot_erase() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    mount_keys_read_only(&mut network, "true");
    let content = format!(r#"{{"version": 1, "decryption_key": "{}"}}"#, "01".repeat(32));
    create_secret_file(&network.locate_file(0, "keys/initial-key.json"), content.as_bytes()).unwrap();
    let mut process = network.nodes[0].restart();
    process.wait_for_output("the node must erase this file");
    assert_eq!(process.wait_for_exit().code(), Some(1));
    assert!(network.list_files(0, "secrets", "initial-").is_empty());
}

#[test]
#[ignore = "needs root"]
fn validator_does_not_start_without_a_directory_for_the_erasure_record() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let setup = "mkdir data; mount --bind data data; mount --rbind . .; mount -o remount,bind,ro \"$0\"";
    mount_keys_read_only(&mut network, setup);
    let mut process = network.nodes[0].restart();
    process.wait_for_output("make data_directory a subdirectory of a volume");
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
fn chain_api_beyond_loopback_causes_a_warning() {
    let network = Network::create(CURRENT_BINARY, 4, None);
    network.nodes[1].edit_config(|config| config.chain_listen.set_ip([0; 4].into()));
    for (node, expected_count) in network.nodes.iter().zip([0, 1]) {
        node.restart().wait_for_output("the validator started");
        assert_eq!(count_warnings(node, "beyond loopback"), expected_count);
    }
}
