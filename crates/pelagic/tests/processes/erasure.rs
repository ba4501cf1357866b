//! Every kind of secret disappears from every file.

use std::collections::BTreeMap;
use std::path::Path;

use pelagic_protocol::SecretName;
use serde_json::Value;

use crate::handoff::{collect_secrets, find_secrets};
use crate::support::network::{
    CURRENT_BINARY, DEFAULT_HANDOFF_OFFSET, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET,
};
use crate::support::{TIMEOUT, wait_until};

/// The match is exhaustive, so a new kind of secret does not compile until this test covers it.
fn classify_secret(path: &Path) -> Option<&'static str> {
    Some(match SecretName::parse_name(path.file_stem()?.to_str()?)? {
        SecretName::Share { .. } => "share",
        SecretName::FreshKey(_) => "fresh key",
        SecretName::LaunchKey => "launch key",
        SecretName::Floor(_) => "floor",
        SecretName::RepairRecord { .. } => "repair record",
        SecretName::DealerSeed(_) => "dealer seed",
        SecretName::InheritedKey(_) | SecretName::InitialKey { .. } => {
            panic!("only an older version writes {}", path.display())
        }
    })
}

#[test]
fn no_file_contains_a_secret_of_any_kind_once_its_sharing_is_superseded() {
    let (mut network, mut secrets) = (Network::create(CURRENT_BINARY, 4, None), BTreeMap::new());
    let directory = network.workspace.join("");
    for path in (0..4).map(|index| network.locate_file(index, "first-start.json")) {
        let file: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        secrets.insert(hex::FromHex::from_hex(file["launch_secret_key"].as_str().unwrap()).unwrap(), path);
    }
    assert_eq!(find_secrets(&directory, &secrets).len(), 4, "the search must find each first-start.json");
    let mut collect_kinds = |network: &Network, kinds: &[&str]| {
        for kind in kinds {
            wait_until(&format!("a disk holds a secret of the kind {kind}"), TIMEOUT, || {
                collect_secrets(&network.nodes, &mut secrets);
                secrets.values().any(|path| classify_secret(path) == Some(kind)).then_some(())
            });
        }
    };

    // The dealers keep their seeds while they wait a window for member 3.
    network.start_nodes(0..3);
    collect_kinds(&network, &["launch key", "floor", "fresh key", "dealer seed", "share"]);
    network.finalize_height(1);
    network.start_nodes(3..5);
    network.wait_for_shares(0..4);
    network.submit_roster();
    for (epoch, offset) in [(0, SUPPLIED_HANDOFF_OFFSET), (1, DEFAULT_HANDOFF_OFFSET)] {
        collect_secrets(&network.nodes, &mut secrets);
        network.finalize_height(epoch * EPOCH_LENGTH + offset);
        network.wait_for_seal(epoch + 1);
        network.finalize_height((epoch + 1) * EPOCH_LENGTH + 1);
        network.wait_for_shares(1..5);
    }
    wait_until("no file contains a superseded secret", TIMEOUT, || {
        find_secrets(&directory, &secrets).is_empty().then_some(())
    });
}

/// An erasure renames the file before it overwrites it.
#[test]
fn start_completes_an_interrupted_erasure_of_the_first_start_file() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    let [path, renamed_path] =
        ["first-start.json", "first-start.json.tmp"].map(|name| network.locate_file(0, name));
    let content = std::fs::read(&path).unwrap();
    let restart_node = |network: &mut Network| {
        network.start_nodes([0]);
        network.nodes[0].wait_for_status("answers", TIMEOUT, |_| true);
        network.kill_nodes([0]);
    };
    restart_node(&mut network);
    std::fs::write(&renamed_path, content).unwrap();
    restart_node(&mut network);
    assert!(!renamed_path.exists(), "M5: {} still holds the launch key", renamed_path.display());
    assert_eq!(network.list_files(0, "secrets", "launch").len(), 1);
}
