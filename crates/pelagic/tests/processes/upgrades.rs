//! Scheduled upgrades with a sealed handoff, a refused reload, or a signal at the switch.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use pelagic_node::files::replace_file_with_mode;
use pelagic_test_support::fetch_url;
use rustix::process::Signal;

use crate::support::faults::restart_with_fault;
use crate::support::network::{CURRENT_BINARY, Network, SUPPLIED_HANDOFF_OFFSET, derive_main_block};
use crate::support::process::send_signal;
use crate::support::{TIMEOUT, wait_until};

const BINARY_NAME: &str = "pelagic-next";

/// Writes the binary of the next wire version, which first runs the shell command `prelude`.
pub fn write_next_binary(network: &Network, prelude: &str) {
    let path = network.workspace.join(BINARY_NAME);
    let script =
        format!("#!/bin/sh\n{prelude}\nPELAGIC_NEXT_WIRE_VERSION=1 exec '{CURRENT_BINARY}' \"$@\"\n");
    replace_file_with_mode(&path, &[script.as_bytes()], 0o755).unwrap();
    // A child that another test has just forked may still have the file open for writing.
    wait_until("the script runs", TIMEOUT, || std::process::Command::new(&path).output().ok());
}

pub fn schedule_upgrade(network: &Network, index: usize, height: u64) {
    network.nodes[index].edit_config(|config| {
        config.upgrade_height = Some(height);
        config.upgrade_binary = Some(network.workspace.join(BINARY_NAME));
    });
}

fn start_network(prepared_indices: Range<usize>, upgrade_height: u64, prelude: &str) -> Network {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    write_next_binary(&network, prelude);
    prepared_indices.for_each(|index| schedule_upgrade(&network, index, upgrade_height));
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    network
}

pub fn reload_config(network: &Network, index: usize) {
    send_signal(network.processes[index].as_ref().unwrap().get_pid(), Signal::HUP);
}

/// Waits until each running validator has started a second time in its process.
pub fn wait_for_switch(network: &mut Network) {
    for process in network.processes.iter_mut().flatten() {
        wait_until("the next binary has started", TIMEOUT, || {
            assert_eq!(process.poll_exit(), None);
            (process.read_log().matches("the validator started").count() == 2).then_some(())
        });
    }
}

#[track_caller]
fn wait_for_problem(network: &Network, index: usize, code: &str, expected: &str) {
    network.nodes[index].wait_for_status(&format!("reports {code}"), TIMEOUT, |status| {
        let mut problems = status["problems"].as_array().into_iter().flatten();
        problems
            .any(|problem| problem["code"] == code && problem["message"].as_str().unwrap().contains(expected))
    });
}

#[test]
fn switch_waits_for_a_quorum_of_the_sealed_committee() {
    let upgrade_height = SUPPLIED_HANDOFF_OFFSET + 1;
    let mut network = start_network(0..3, upgrade_height, "");
    network.start_nodes([4]);
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.submit_block(&derive_main_block(upgrade_height));
    for index in 0..3 {
        wait_for_problem(
            &network,
            index,
            "upgrade_overdue",
            "2 of the required 3 members of the next committee",
        );
    }
    network.kill_nodes([3]);
    schedule_upgrade(&network, 4, upgrade_height);
    reload_config(&network, 4);
    wait_for_switch(&mut network);
}

#[test]
fn next_binary_runs_with_the_settings_before_a_refused_reload() {
    let mut network = start_network(0..4, 1, "");
    network.nodes[0].edit_config(|config| config.upgrade_binary = Some("missing".into()));
    fs::write(network.locate_file(1, "node.toml"), "upgrade_height = ").unwrap();
    let causes = [(0, "`upgrade_binary`"), (1, "line 1")];
    for (index, expected) in causes {
        reload_config(&network, index);
        wait_for_problem(&network, index, "config_refused", expected);
    }
    network.submit_block(&derive_main_block(1));
    wait_for_switch(&mut network);
    network.finalize_height(2);
    network.kill_nodes([0]);
    network.start_nodes([0]);
    network.finalize_height(3);
    causes
        .iter()
        .for_each(|(index, expected)| wait_for_problem(&network, *index, "config_refused", expected));
    schedule_upgrade(&network, 0, 1);
    reload_config(&network, 0);
    network.nodes[0].wait_for_status("accepts the file", TIMEOUT, |status| {
        !status["problems"].to_string().contains("config_refused")
    });
}

#[test]
fn next_binary_takes_no_setting_from_a_refused_or_unread_file() {
    let mut network = start_network(0..4, 1, "");
    for node in &network.nodes[..2] {
        node.edit_config(|config| config.data_directory = "other".into());
    }
    network.nodes[0].edit_config(|config| config.upgrade_binary = Some("missing".into()));
    reload_config(&network, 0);
    wait_for_problem(&network, 0, "config_refused", "`upgrade_binary`");
    network.submit_block(&derive_main_block(1));
    wait_for_switch(&mut network);
    assert!((0..2).all(|index| !network.locate_file(index, "other").exists()));
    network.finalize_height(2);
}

#[test]
fn next_binary_checks_the_files_of_the_credentials_directory() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    write_next_binary(&network, "");
    let credentials = network.workspace.join("credentials");
    fs::create_dir(&credentials).unwrap();
    for name in ["identity.json", "chain-token"] {
        fs::rename(network.locate_file(0, name), credentials.join(name)).unwrap();
    }
    network.nodes[0].command.push(format!("--credentials-directory={}", credentials.display()));
    network.start_nodes([0]);
    network.processes[0].as_mut().unwrap().wait_for_output("the validator started");
    fs::set_permissions(credentials.join("identity.json"), fs::Permissions::from_mode(0o644)).unwrap();
    schedule_upgrade(&network, 0, 1);
    reload_config(&network, 0);
    wait_for_problem(&network, 0, "config_refused", "its mode 0644");
}

#[test]
fn signals_keep_their_effect_during_the_switch() {
    let mut network = start_network(0..4, 1, r#"[ "$2" = --config ] && kill -HUP $$"#);
    network.submit_block(&derive_main_block(1));
    wait_for_switch(&mut network);
    // The first signal precedes the `exec`, and the second precedes the next binary's handlers.
    for prelude in [
        r#"[ "$1" = --version ] && [ -z "$PELAGIC_NEXT_WIRE_VERSION" ] && kill $PPID"#,
        r#"[ "$2" = --config ] && kill $$"#,
    ] {
        network.kill_nodes(0..4);
        write_next_binary(&network, prelude);
        network.start_nodes([0]);
        assert_eq!(network.processes[0].as_mut().unwrap().wait_for_exit().code(), Some(0), "{prelude}");
    }
}

#[test]
#[should_panic(expected = "height 2 is final")]
fn quorum_certifies_if_one_of_exactly_a_quorum_of_prepared_members_stops_at_the_switch() {
    let mut network = start_network(0..3, 1, "");
    network.submit_block(&derive_main_block(1));
    let unprepared = network.processes[3].take();
    wait_for_switch(&mut network);
    network.processes[3] = unprepared;
    network.kill_nodes([0]);
    network.submit_block(&derive_main_block(2));
    wait_until("height 2 is final", Duration::from_secs(10), || {
        (fetch_url(format!("{}/v1/certificates/2", network.nodes[1].client_url)).status == 200).then_some(())
    });
}

#[test]
fn validator_keeps_running_if_the_next_binary_would_refuse_its_host() {
    let mut network = start_network(0..2, 1, r#"case "$*" in *--config*) echo no swap >&2; exit 1;; esac"#);
    for index in 2..4 {
        schedule_upgrade(&network, index, 1);
        reload_config(&network, index);
    }
    (0..4).for_each(|index| {
        wait_for_problem(&network, index, "config_refused", "--check-host failed: no swap")
    });
    network.finalize_height(2);
    assert!(network.processes.iter_mut().flatten().all(|process| process.poll_exit().is_none()));
}

#[test]
fn binary_and_configuration_are_durable_before_an_upgrade_is_announced() {
    let mut network = start_network(0..1, 100, "");
    let log_path = restart_with_fault(&mut network, 0..1, "SYNC_LOG");
    let assert_synced = |occasion: &str| {
        let synced_paths = fs::read_to_string(&log_path).unwrap_or_default();
        for name in [BINARY_NAME, "node.toml"] {
            assert!(
                synced_paths.lines().any(|path| path.ends_with(name)),
                "the {occasion} did not sync {name}"
            );
        }
    };
    assert_synced("start");
    fs::remove_file(&log_path).unwrap();
    reload_config(&network, 0);
    network.processes[0].as_mut().unwrap().wait_for_output("reloaded the configuration");
    assert_synced("reload");
}

#[test]
fn unfinished_reload_does_not_delay_the_announced_switch() {
    let mut network = start_network(0..4, 1, "");
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_SYNC");
    fs::write(&trigger_path, "").unwrap();
    reload_config(&network, 0);
    (1..4).for_each(|index| network.nodes[index].submit_block(&derive_main_block(1)));
    network.processes[0].as_mut().unwrap().wait_for_output("switching to upgrade_binary");
    fs::remove_file(&trigger_path).unwrap();
    wait_for_switch(&mut network);
}

#[test]
fn reload_is_refused_if_the_sync_of_the_binary_fails() {
    let mut network = start_network(0..0, 100, "");
    let trigger_path = restart_with_fault(&mut network, 0..1, "FAILED_SYNC");
    std::os::unix::fs::symlink(network.workspace.join(BINARY_NAME), trigger_path).unwrap();
    schedule_upgrade(&network, 0, 100);
    reload_config(&network, 0);
    wait_for_problem(&network, 0, "config_refused", "cannot fsync");
}

#[test]
fn next_binary_runs_although_the_sync_of_a_refused_binary_fails() {
    let mut network = start_network(0..4, 1, "");
    let trigger_path = restart_with_fault(&mut network, 0..1, "FAILED_SYNC");
    let refused_path = network.workspace.join("pelagic-refused");
    fs::copy(network.workspace.join(BINARY_NAME), &refused_path).unwrap();
    std::os::unix::fs::symlink(&refused_path, trigger_path).unwrap();
    network.nodes[0].edit_config(|config| config.upgrade_binary = Some(refused_path));
    reload_config(&network, 0);
    wait_for_problem(&network, 0, "config_refused", "cannot fsync");
    network.submit_block(&derive_main_block(1));
    wait_for_switch(&mut network);
    network.finalize_height(2);
    wait_for_problem(&network, 0, "config_refused", "cannot fsync");
}

#[test]
fn quorum_certifies_while_a_member_syncs_its_binary_after_the_switch() {
    let mut network = start_network(0..4, 1, "");
    let trigger_path = restart_with_fault(&mut network, 0..1, "HUNG_SYNC");
    std::os::unix::fs::symlink(network.workspace.join(BINARY_NAME), trigger_path).unwrap();
    network.submit_block(&derive_main_block(1));
    wait_for_switch(&mut network);
    network.kill_nodes([3]);
    (0..3).for_each(|index| network.nodes[index].submit_block(&derive_main_block(2)));
    wait_until("height 2 is final", Duration::from_secs(10), || {
        (fetch_url(format!("{}/v1/certificates/2", network.nodes[1].client_url)).status == 200).then_some(())
    });
}
