//! `wrapping_key_command`, with the shipped program and an emulated TPM.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use pelagic_test_support::fetch_url;
use rustix::process::Signal;

use crate::handoff::{collect_secrets, find_secrets};
use crate::host_requirements::{format_volume, wrap_command};
use crate::protection::copy_directory;
use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, derive_main_block,
};
use crate::support::process::{Process, Workspace};
use crate::support::{TIMEOUT, wait_until};
use crate::upgrades::{reload_config, schedule_upgrade, wait_for_switch, write_next_binary};

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/tpm/pelagic-tpm2-keys");

struct Tpm {
    process: Process,
    tcti: String,
    /// A socket's path must be short.
    directory: tempfile::TempDir,
}

impl Drop for Tpm {
    /// swtpm inherits an ignored `SIGINT` from a shell's background job, so the `SIGINT` of [`Process`] may not end it.
    fn drop(&mut self) {
        self.process.stop(Signal::KILL);
    }
}

impl Tpm {
    fn start(workspace: &Workspace) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut command) = (directory.path().display(), Command::new("swtpm"));
        let arguments = format!(
            "socket --tpm2 --tpmstate dir={path} --flags startup-clear --server type=unixio,path={path}/tpm \
             --ctrl type=unixio,path={path}/tpm.ctrl"
        );
        command.args(arguments.split(' '));
        let tcti = format!("swtpm:path={path}/tpm");
        let tpm = Self { process: Process::spawn(command, &workspace.join("swtpm.log")), tcti, directory };
        wait_until("the TPM answers", TIMEOUT, || {
            tpm.run_script("tpm2_getrandom 1").status.success().then_some(())
        });
        tpm
    }

    fn get_lock_path(&self) -> String {
        self.directory.path().display().to_string()
    }

    /// In `script`, `$0` is the shipped program, and `run_program` runs it for this TPM.
    fn run_script(&self, script: &str) -> Output {
        Command::new("bash")
            .args([
                "-ec",
                &format!(r#"run_program() {{ timeout 60 "$0" --lock-file "$LOCK_PATH" "$@"; }}; {script}"#),
                PROGRAM,
            ])
            .env("LOCK_PATH", self.get_lock_path())
            .env("TPM2TOOLS_TCTI", &self.tcti)
            .output()
            .unwrap()
    }

    fn enable_wrapping(&self, network: &Network) {
        let command = [PROGRAM, "--tcti", &self.tcti, "--lock-file", &self.get_lock_path()].map(String::from);
        network.nodes[0].edit_config(|config| config.wrapping_key_command = command.into());
    }
}

#[test]
#[ignore = "needs swtpm and tpm2-tools"]
fn archive_of_a_whole_host_yields_no_erased_share() {
    let mut network = Network::start(4);
    let (tpm, mut secrets) = (Tpm::start(&network.workspace), BTreeMap::new());
    network.finalize_height(1);
    network.kill_nodes([0, 3]);
    collect_secrets(&network.nodes[..1], &mut secrets);
    tpm.enable_wrapping(&network);
    network.start_nodes([0]);
    // The quorum needs the converted share.
    network.finalize_height(2);
    assert_eq!(find_secrets(&network.locate_file(0, ""), &secrets), [].into());
    network.kill_nodes([0]);
    copy_directory(&network, "data", "archive");
    let share_path = network.list_files(0, "secrets", "share-").remove(0);

    network.start_nodes([0, 3]);
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.finalize_height(EPOCH_LENGTH + 1);
    wait_until("the share is erased", TIMEOUT, || (!share_path.exists()).then_some(()));
    network.kill_nodes(0..4);
    fs::remove_dir_all(&network.nodes[0].data_directory).unwrap();
    copy_directory(&network, "archive", "data");
    for name in ["identity.erased-v1.bin", "identity.erased-v1-copy.bin"] {
        fs::remove_file(network.locate_file(0, name)).unwrap();
    }
    // This would write each secret in plain that the archive and the TPM yield together.
    network.nodes[0].edit_config(|config| config.unwrap_secrets = true);
    network.start_nodes([0]);
    network.assert_stalled(
        network.nodes[0].wait_for_status("answers", TIMEOUT, |_| true)["final_height"].as_u64(),
    );
    assert_eq!(network.list_files(0, "secrets", "share-"), [share_path]);
    assert_eq!(network.nodes[0].wait_for_status("answers", TIMEOUT, |_| true)["has_share"], false);
    network.start_nodes(1..4);
    network.wait_for_shares(0..4);
}

#[test]
#[ignore = "needs swtpm and tpm2-tools"]
fn full_tpm_stops_the_node_and_costs_no_share() {
    let mut network = Network::start(4);
    let tpm = Tpm::start(&network.workspace);
    let output = tpm.run_script(
        "index=$((0x01000000)); for size in 2048 256 8; do while tpm2_nvdefine -Q -s $size $((++index)); do :; done; done",
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("insufficient space"), "{output:?}");
    network.kill_nodes([0, 3]);
    tpm.enable_wrapping(&network);
    let mut process = network.nodes[0].restart();
    assert_eq!(process.wait_for_exit().code(), Some(1));
    process.wait_for_output("the TPM may be full");
    assert!(tpm.run_script("tpm2_nvundefine 0x01000001").status.success());
    network.start_nodes([0]);
    network.finalize_height(1);
}

#[test]
#[ignore = "needs swtpm and tpm2-tools"]
fn program_is_idempotent_and_reuses_the_index_of_an_interrupted_creation() {
    let workspace = Workspace::new();
    let output = Tpm::start(&workspace).run_script(
        r#"set -x; first=$(printf %032d 1) second=$(printf %032d 2)
        tpm2_nvdefine --size 96 --attributes 'authread|authwrite|writeall|no_da' 0x01250000
        run_program list | cmp - /dev/null
        key=$(run_program create $first)
        test "$(tpm2_getcap handles-nv-index)" = '- 0x1250000'
        test "$(run_program create $second)" != "$key"
        test "$(run_program create $first) $(run_program read $first)" = "$key $key"
        run_program destroy $first; run_program destroy $first
        test "$(run_program list)" = $second
        run_program read $first && exit 1
        tpm2_nvdefine --size 8 0x01250009
        run_program list 2>&1 | grep 'belongs to another program'"#,
    );
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "needs swtpm and tpm2-tools"]
fn program_waits_only_for_the_lock_of_its_lock_file() {
    let workspace = Workspace::new();
    let output = Tpm::start(&workspace).run_script(
        r#"set -x; exec 8<"$0"; flock 8; run_program list
        exec 8<"$LOCK_PATH"; flock 8
        test "$(timeout 1 "$0" --lock-file "$LOCK_PATH" list; echo $?)" = 124
        "$0" --lock-file /absent list 2>&1 | grep 'cannot read /absent'"#,
    );
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "needs root, mkfs.btrfs, swtpm and tpm2-tools"]
fn wrapped_secrets_may_be_on_a_copy_on_write_file_system() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let tpm = Tpm::start(&network.workspace);
    tpm.enable_wrapping(&network);
    wrap_command(&mut network, &format_volume("mkfs.btrfs", "rw"));
    network.nodes[0].restart().wait_for_output("the validator started");
}

/// A vault in the directory `$0`, which fails while that is missing.
const FILE_VAULT: &str = r#"cd "$0" || exit 1
    case $1 in
    create) test -e $2 || od -An -N32 -tx1 /dev/urandom | tr -d ' \n' > $2; cat $2 ;;
    read) cat $2 ;;
    destroy) rm -f $2 ;;
    list) ls ;;
    esac"#;

/// Returns a network whose validators 0 and 1 share a vault, and the directory of that vault. Each call hangs while
/// that path exists with the extension `hang`.
fn start_with_shared_vault() -> (Network, PathBuf) {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let vault = network.workspace.join("vault");
    fs::create_dir(&vault).unwrap();
    let script = format!("while [ -e \"$0.hang\" ]; do sleep 0.1; done\n{FILE_VAULT}");
    let command = ["sh", "-c", &script, vault.to_str().unwrap()].map(String::from);
    for node in &network.nodes[..2] {
        node.edit_config(|config| config.wrapping_key_command = command.clone().into());
    }
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network.finalize_height(1);
    (network, vault)
}

#[test]
fn members_outlast_a_vault_that_fails_during_a_handoff_and_returns_empty() {
    let (mut network, vault) = start_with_shared_vault();
    fs::remove_dir_all(&vault).unwrap();
    network.finalize_height(DEFAULT_HANDOFF_OFFSET - 1);
    for index in 0..2 {
        network.processes[index].as_mut().unwrap().wait_for_output("waiting for the vault");
        network.nodes[index].wait_for_status("reports its vault", TIMEOUT, |status| {
            status["problems"][0]["code"] == "vault_failing"
        });
    }
    network.nodes[2].wait_for_status("has no margin", TIMEOUT, |status| status["share_holder_margin"] == -1);
    fs::create_dir(&vault).unwrap();
    network.finalize_height(DEFAULT_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.kill_nodes(0..4);
    network.start_nodes(0..4);
    network.finalize_height(EPOCH_LENGTH + 1);
}

#[test]
fn stopping_member_refills_a_vault_that_has_just_lost_its_keys() {
    let (mut network, vault) = start_with_shared_vault();
    fs::read_dir(&vault).unwrap().for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
    for index in 0..2 {
        assert!(network.processes[index].take().unwrap().stop(Signal::TERM).success());
    }
    network.start_nodes(0..2);
    network.finalize_height(2);
}

/// Version 0.4.0 schedules no upgrade to a binary whose check fails.
#[test]
fn host_check_fails_while_the_vault_does() {
    let (network, vault) = start_with_shared_vault();
    let command = "node --check-host --config validator-0/node.toml";
    network.workspace.expect_success(command);
    fs::remove_dir_all(&vault).unwrap();
    network.workspace.expect_failure(command, 1, "wrapping_key_command");
}

/// A starting node runs the check once, and drops its upgrade after a failure, although the vault may return a moment later.
#[test]
fn host_check_of_a_starting_node_needs_no_vault() {
    let (mut network, vault) = start_with_shared_vault();
    network.kill_nodes([0]);
    fs::remove_dir_all(&vault).unwrap();
    network.workspace.expect_success("node --check-host --config validator-0/node.toml");
}

/// Like [`start_with_shared_vault`], with an upgrade at the next height.
fn start_with_scheduled_upgrade() -> (Network, PathBuf) {
    let (mut network, vault) = start_with_shared_vault();
    write_next_binary(&network, "");
    for index in 0..4 {
        schedule_upgrade(&network, index, 2);
        reload_config(&network, index);
        network.processes[index].as_mut().unwrap().wait_for_output("reloaded the configuration");
    }
    (network, vault)
}

#[test]
fn member_whose_vault_hangs_at_a_switch_asks_for_no_restart() {
    let (mut network, vault) = start_with_scheduled_upgrade();
    fs::write(vault.with_extension("hang"), "").unwrap();
    network.submit_block(&derive_main_block(2));
    let node = &network.nodes[0];
    let is_stopping = |status: &serde_json::Value| status["state"] == "stopping";
    node.wait_for_status("awaits its vault", TIMEOUT, is_stopping);
    wait_until("/healthz passes", TIMEOUT, || {
        (fetch_url(format!("{}/healthz", node.client_url)).status == 200).then_some(())
    });
    let status = node.wait_for_status("awaits its vault", TIMEOUT, is_stopping);
    assert_ne!(status["problems"][0]["code"], "vault_failing", "/healthz passed only after the timeouts");
    fs::remove_file(vault.with_extension("hang")).unwrap();
    wait_for_switch(&mut network);
}

#[test]
fn member_that_awaits_its_vault_at_a_switch_asks_for_no_restart() {
    let (mut network, vault) = start_with_scheduled_upgrade();
    fs::remove_dir_all(&vault).unwrap();
    network.submit_block(&derive_main_block(2));
    for node in &network.nodes[..2] {
        node.wait_for_status("awaits its vault", TIMEOUT, |status| {
            status["state"] == "stopping" && status["problems"][0]["code"] == "vault_failing"
        });
        assert_eq!(fetch_url(format!("{}/healthz", node.client_url)).status, 200);
    }
    fs::create_dir(&vault).unwrap();
    wait_for_switch(&mut network);
    network.finalize_height(3);
}
