//! The copies of the format and of the trust anchor repair each other.

use std::fs;
use std::path::Path;

use pelagic_node::files::{read_json_file, write_anchor_file};
use pelagic_node::{NodeConfig, StoppedNode};
use pelagic_protocol::Effect;
use pelagic_test_support::TestChain;
use serde_json::Value;

use crate::support::{Network, ScriptedNode};

/// Makes `format.json` what a release with data directory version 3 writes.
pub fn downgrade_format(data_directory: &Path) {
    let path = data_directory.join("format.json");
    let mut format: Value = read_json_file(&path).unwrap();
    format["version"] = 3.into();
    format.as_object_mut().unwrap().remove("checksum");
    fs::write(path, format.to_string()).unwrap();
    pelagic_node::files::delete_file(&data_directory.join("format-copy.json")).unwrap();
}

fn store_history(config: &NodeConfig, chain: &TestChain) {
    write_anchor_file(&config.anchor_file, &chain.anchor).unwrap();
    let node = ScriptedNode::start(config);
    node.emit_effect(Effect::StoreHistory(chain.sign_range(1..=3)));
    node.write_journal(1, &[b"vote"], false);
}

#[test]
fn repairs_each_metadata_file_from_its_other_copies() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let config = &network.members[0].config;
    store_history(config, &chain);
    for name in ["anchor.json", "history/anchor.json", "format.json", "format-copy.json"] {
        let path = config.data_directory.join(name);
        let expected = fs::read(&path).unwrap();
        // Offset 11 of `format.json` is the version.
        for offset in (0..expected.len() - 1).step_by(11) {
            let mut content = expected.clone();
            content[offset] ^= 1;
            fs::write(&path, content).unwrap();
            let node = ScriptedNode::start(config);
            assert_eq!(node.lock_script().history_ranges, [1..=3]);
            assert_eq!(node.lock_script().journal_records, [b"vote"]);
            assert!(fs::read(&path).unwrap() == expected, "{name}, offset {offset}");
        }
    }
}

#[test]
fn names_a_format_file_that_has_no_intact_copy() {
    let network = Network::create();
    let member = &network.members[0];
    let path = member.config.data_directory.join("format.json");
    drop(ScriptedNode::start(&member.config));
    downgrade_format(&member.config.data_directory);
    let [own_key, other_key] = [0, 1].map(|index| network.members[index].get_peer_id().to_string());
    for content in [fs::read_to_string(&path).unwrap().replace(&own_key, &other_key), "{".into()] {
        fs::write(&path, content).unwrap();
        let message = ScriptedNode::expect_start_error(&member.config);
        assert!(message.contains(path.to_str().unwrap()), "{message}");
    }
    fs::write(path.with_file_name("format-copy.json"), "{").unwrap();
    fs::remove_file(path).unwrap();
    drop(ScriptedNode::start(&member.config));
}

#[test]
fn restores_the_anchor_from_the_history_or_else_stops_with_an_error() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let config = &network.members[0].config;
    store_history(config, &chain);
    let paths =
        ["../anchor.json", "anchor.json", "history/anchor.json"].map(|name| config.data_directory.join(name));
    paths[..2].iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(StoppedNode::open(&config.data_directory).unwrap().get_anchor(), Some(&chain.anchor));
    assert_eq!(ScriptedNode::start(config).lock_script().history_ranges, [1..=3]);

    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let node = ScriptedNode::start(config);
    node.emit_effect(Effect::StoreHistory(chain.sign_range(3..=3)));
    assert!(node.wait_for_failure().contains("restore anchor_file"));
}
