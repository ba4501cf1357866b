//! Data directories that released versions wrote.

use std::fs;
use std::path::Path;
use std::process::Command;

use pelagic_devnet::clock::get_unix_time;
use pelagic_node::files::read_json_file;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::devnet::{format_audit_line, read_manifest};
use crate::support::network::CURRENT_BINARY;
use crate::support::node::fetch_chain;
use crate::support::oracle::Oracle;
use crate::support::process::Workspace;
use crate::support::{PortBlock, TIMEOUT, wait_until};

/// The archives' genesis files name the ports from here.
const BASE_PORT: u16 = 3801;
const DATA_DIRECTORY: &str = "devnet/validators/validator-0000/data";

pub fn unpack_archive(archive: &Path) -> Workspace {
    let workspace = Workspace::new();
    assert!(
        Command::new("tar")
            .arg("-xf")
            .arg(archive)
            .arg("-C")
            .arg(workspace.join(""))
            .status()
            .unwrap()
            .success()
    );
    workspace
}

fn list_archives() -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored-data")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let archives: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "gz")).collect();
    assert!(!archives.is_empty());
    archives
}

#[test]
fn audits_and_resumes_the_devnet_of_every_release() {
    let _ports = wait_until("the archives' ports are free", TIMEOUT, || PortBlock::reserve_at(BASE_PORT));
    for archive in list_archives() {
        let workspace = unpack_archive(&archive);
        let expected = fs::read_to_string(workspace.join("expected-audit.txt")).unwrap();
        assert_eq!(
            workspace.expect_success(&format!("audit --list --data-directory {DATA_DIRECTORY}")),
            expected
        );

        // The chain must be in this machine's past, whatever the clock said when the archive was written.
        let mut state: Value =
            serde_json::from_slice(&fs::read(workspace.join("devnet/state.json")).unwrap()).unwrap();
        state["genesis_time_ms"] = (get_unix_time().as_millis() as u64 - 3_600_000).into();
        workspace.write_file("devnet/state.json", state.to_string());
        let mut process = workspace.spawn_command("devnet", "devnet.log");
        process.wait_for_output("trust anchor");
        let node = &read_manifest(&workspace.join("devnet")).nodes[0];
        let oracle = Oracle::load(&workspace.join("devnet/anchor.json"));
        let certificates = fetch_chain(&node.client_url, &oracle, 1..=expected.lines().count() as u64 + 10);
        assert!(certificates[..40].iter().map(format_audit_line).eq(expected.lines().take(40)));
        assert!(process.stop(Signal::INT).success());

        let certificate = hex::encode(&certificates.last().unwrap().encoded);
        let options = format!("--anchor devnet/anchor.json --data-directory {DATA_DIRECTORY}");
        workspace.expect_success(&format!("verify-transcript {options} {certificate}"));
    }
}

#[test]
fn directory_of_every_release_can_be_decommissioned_and_only_a_converted_one_can_move() {
    let mut refusal_count = 0;
    for archive in list_archives() {
        let workspace = unpack_archive(&archive);
        let config = format!("--config {DATA_DIRECTORY}/../node.toml");
        let format: Value = read_json_file(&workspace.join(DATA_DIRECTORY).join("format.json")).unwrap();
        if format["version"].as_u64() < Some(6) {
            workspace.expect_failure(&format!("migrate {config} -- true"), 1, "ignores fence.json");
            refusal_count += 1;
        }
        workspace.expect_success(&format!("decommission --force {config}"));
        assert_eq!(fs::read_dir(workspace.join(DATA_DIRECTORY).join("secrets")).unwrap().count(), 0);
    }
    assert!(refusal_count >= 3);
}

#[test]
fn directory_of_0_4_is_not_converted_while_upgrade_height_is_not_final() {
    let _ports = wait_until("the archives' ports are free", TIMEOUT, || PortBlock::reserve_at(BASE_PORT));
    let archive = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored-data/pelagic-0.4.0.tar.gz"));
    let (workspace, config_path) = (unpack_archive(archive), format!("{DATA_DIRECTORY}/../node.toml"));
    let read_format = || fs::read(workspace.join(DATA_DIRECTORY).join("format.json")).unwrap();
    let (format, config) = (read_format(), fs::read_to_string(workspace.join(&config_path)).unwrap());
    let keys = format!("upgrade_height = 100000\nupgrade_binary = {CURRENT_BINARY:?}\n");
    workspace.write_file(&config_path, keys + &config);
    let mut process = workspace.spawn_command(&format!("node --config {config_path}"), "node.log");
    process.wait_for_output("no final certificate at or above upgrade_height 100000");
    assert!(!process.wait_for_exit().success() && read_format() == format);
}

#[test]
fn genesis_file_with_a_checkpoint_keeps_its_hash() {
    let file = serde_json::from_str(include_str!("../stored-data/checkpoint-genesis-0.3.0.json")).unwrap();
    let hash = pelagic_protocol::Genesis::new(file).unwrap().hash;
    assert_eq!(hash.to_string(), "40c7c2013287a172855522d76839a85a4a62d6c72dcf59430ce373d1f99b61d0");
}

#[test]
fn audit_fails_on_a_corrupt_record_or_another_anchor() {
    let workspace = unpack_archive(&list_archives()[0]);
    let vectors = fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/certificates.json")).unwrap();
    workspace
        .write_file("other.json", serde_json::from_slice::<Value>(&vectors).unwrap()["anchor"].to_string());
    let audit = format!("audit --data-directory {DATA_DIRECTORY}");
    assert!(workspace.expect_success(&audit).contains("with 0 heights missing"));
    workspace.expect_failure(&format!("{audit} --anchor other.json"), 1, "height");

    let expected = fs::read_to_string(workspace.join("expected-audit.txt")).unwrap();
    let block_hash = hex::decode(expected.lines().nth(6).unwrap().split(' ').nth(1).unwrap()).unwrap();
    for entry in fs::read_dir(workspace.join(DATA_DIRECTORY).join("history")).unwrap() {
        let path = entry.unwrap().path();
        let mut contents = fs::read(&path).unwrap();
        if let Some(offset) = contents.windows(32).position(|window| window == block_hash) {
            contents[offset] ^= 1;
            fs::write(&path, contents).unwrap();
        }
    }
    workspace.expect_failure(&audit, 1, "1 corrupt records, the first at height 7");
}
