//! Secrets stay intact until their erasure, leave no copy after it, and appear in no error.

use std::fs;

use pelagic_node::NodeConfig;
use pelagic_node::files::{create_secret_file, read_anchor_file, read_genesis_file};
use serde_json::json;

use super::metadata::downgrade_format;
use crate::support::{Network, ScriptedNode};

const SECRET: &str = "5ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2";

#[test]
fn erases_a_temporary_secret_at_a_start_without_the_format_file() {
    let network = Network::create();
    let config = &network.members[0].config;
    drop(ScriptedNode::start(config));
    let [path, link] = ["secrets/share-1.34.tmp", "link"].map(|name| config.data_directory.join(name));
    create_secret_file(&path, &[5; 36]).unwrap();
    fs::hard_link(&path, &link).unwrap();
    fs::remove_file(config.data_directory.join("format.json")).unwrap();
    drop(ScriptedNode::start(config));
    assert!(!path.exists());
    assert_eq!(fs::read(link).unwrap(), [0; 36]);
}

#[test]
fn errors_about_a_malformed_key_file_quote_none_of_it() {
    let network = Network::create();
    let documents = [
        json!(json!({"decryption_key": SECRET}).to_string()),
        json!({"version": SECRET}),
        json!({SECRET: 1}),
        json!([SECRET]),
    ];
    for (member, name) in
        network.members.iter().zip(["identity.json", "initial-key.json", "first-start.json"])
    {
        let path = member.config.identity_file.with_file_name(name);
        for document in &documents {
            let _ = fs::remove_file(&path);
            create_secret_file(&path, document.to_string().as_bytes()).unwrap();
            let message = ScriptedNode::expect_start_error(&member.config);
            assert!(message.contains(name) && !message.contains(&SECRET[..12]), "{message}");
        }
    }
}

#[test]
fn errors_about_a_secret_that_is_given_as_a_public_file_quote_none_of_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("secret");
    for (content, secret) in [(json!(SECRET).to_string(), SECRET), ("1234567890123456".into(), "1234567890")]
    {
        fs::write(&path, content).unwrap();
        for error in [read_genesis_file(&path).err(), read_anchor_file(&path).err()] {
            let message = error.unwrap().to_string();
            assert!(!message.contains(secret), "{message}");
        }
    }
}

#[test]
fn errors_about_a_misplaced_url_omit_its_password() {
    let directory = tempfile::tempdir().unwrap();
    let (path, url) = (directory.path().join("node.toml"), "'http://user:hunter2@relay:80'");
    for (key, value) in [
        ("seeds", format!("['host:1', {url}]")),
        ("seeds", url.into()),
        ("peer_addresses", format!("{{{SECRET} = {url}}}")),
        ("peer_addresses", format!("{{{url} = 'host:1'}}")),
        ("peer_addresses", url.into()),
    ] {
        fs::write(&path, format!("{key} = {value}")).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains(key) && !message.contains("hunter2"), "{message}");
    }
}

#[test]
fn zeroed_secret_is_corrupt_unless_an_earlier_release_was_erasing_it() {
    let network = Network::create();
    let config = &network.members[0].config;
    drop(ScriptedNode::start(config));
    let paths = [
        config.identity_file.with_file_name("initial-key.json"),
        config.data_directory.join("secrets/share-1"),
    ];
    for path in &paths {
        create_secret_file(path, &[0; 36]).unwrap();
        let message = ScriptedNode::expect_start_error(config);
        assert!(message.contains(&format!("{} is invalid", path.display())), "{message}");
        fs::remove_file(path).unwrap();
    }
    downgrade_format(&config.data_directory);
    let renamed_path = paths[0].with_extension("json.tmp");
    paths.iter().chain([&renamed_path]).for_each(|path| create_secret_file(path, &[0; 36]).unwrap());
    drop(ScriptedNode::start(config));
    assert!(!paths.iter().chain([&renamed_path]).any(|path| path.exists()));
}
