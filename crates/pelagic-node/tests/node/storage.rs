//! The data directory across crashes, torn writes and corruption.

mod metadata;
mod secrets;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use pelagic_certificate::compute_final_size;
use pelagic_node::files::{read_anchor_file, write_anchor_file};
use pelagic_node::{NodeConfig, NodeError, StoppedNode, StorageError};
use pelagic_protocol::{Effect, Event, Input, JournalWrite, Lane};
use pelagic_test_support::{TestChain, fetch_url, wait_until};

use crate::support::{Network, RawPeer, ScriptedNode};

#[test]
fn restores_the_journal_after_appends_and_replacements() {
    let network = Network::create();
    let config = &network.members[0].config;
    let large_record = vec![7; 300 << 10];
    let mut expected: Vec<Vec<u8>> = Vec::new();
    let writes: [(&[&[u8]], bool); 7] = [
        (&[b"a", b""], false),
        (&[b"b"], false),
        (&[b"snapshot"], true),
        (&[&large_record], false),
        (&[], true),
        (&[b"c"], true),
        (&[b"d"], false),
    ];
    for (index, (records, replace)) in writes.into_iter().enumerate() {
        let mut node = ScriptedNode::start(config);
        node.commits_concurrently = index % 2 == 1;
        assert_eq!(node.lock_script().journal_records, expected);
        node.write_journal(1, records, replace);
        expected.retain(|_| !replace);
        expected.extend(records.iter().map(|record| record.to_vec()));
    }
    assert_eq!(StoppedNode::open(&config.data_directory).unwrap().get_journal_records(), [b"c", b"d"]);
}

#[test]
fn locks_the_data_directory() {
    let network = Network::create();
    let config = &network.members[0].config;
    let node = ScriptedNode::start(config);
    assert!(matches!(
        ScriptedNode::try_start(config, |_| Ok(())),
        Err(NodeError::DataDirectory(StorageError::Locked { .. }))
    ));
    assert!(matches!(StoppedNode::open(&config.data_directory), Err(StorageError::Locked { .. })));
    drop(node);
    let _stopped = StoppedNode::open(&config.data_directory).unwrap();
    assert!(matches!(
        ScriptedNode::try_start(config, |_| Ok(())),
        Err(NodeError::DataDirectory(StorageError::Locked { .. }))
    ));
}

#[test]
fn refuses_the_data_directory_of_another_validator_chain_or_version() {
    let (network, other_network) = (Network::create(), Network::create());
    let config = &network.members[0].config;
    drop(ScriptedNode::start(config));
    for (other, expected) in
        [(&network.members[1], "identity_file"), (&other_network.members[0], "genesis_file")]
    {
        let other = NodeConfig { data_directory: config.data_directory.clone(), ..other.config.clone() };
        assert!(
            ScriptedNode::expect_start_error(&other).ends_with(&format!("created with another {expected}"))
        );
    }
    fs::write(
        config.data_directory.join("format.json"),
        r#"{"version": 99, "software_version": "9.9.9", "layout": []}"#,
    )
    .unwrap();
    assert!(
        ScriptedNode::expect_start_error(config).contains(concat!(
            "pelagic 9.9.9 wrote format version 99, but pelagic ",
            env!("CARGO_PKG_VERSION")
        ))
    );
    let result = StoppedNode::open(config.identity_file.parent().unwrap());
    assert!(matches!(result, Err(StorageError::NotDataDirectory { .. })));
}

#[test]
fn stores_blobs_and_detects_their_corruption() {
    let network = Network::create();
    let data_directory = &network.members[0].config.data_directory;
    drop(ScriptedNode::start(&network.members[0].config));
    let node = StoppedNode::open(data_directory).unwrap();
    let store = node.get_store();
    for (name, contents) in [("log-1", &b"old"[..]), ("log-1", b"new"), ("log-2", b""), ("other", b"x")] {
        store.write_blob(name, contents).unwrap();
    }
    assert_eq!(store.read_blob("log-1").unwrap().unwrap(), b"new");
    assert_eq!(store.read_blob("log-2").unwrap().unwrap(), b"");
    let chunked: Vec<u8> = (0..300_000).map(|index| (index % 251) as u8).collect();
    store.write_blob("archive", &chunked).unwrap();
    assert!(store.read_blob("archive").unwrap() == Some(chunked));
    for _ in 0..2 {
        store.delete_blob("log-2").unwrap();
    }
    assert_eq!(store.read_blob("log-2").unwrap(), None);
    assert_eq!(store.list_blobs("log-").unwrap(), ["log-1"]);

    let path = data_directory.join("blobs/log-1");
    let original = fs::read(&path).unwrap();
    let flip_bit =
        |index: usize| original.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == index)).collect();
    let damaged = (0..original.len()).flat_map(|index| [original[..index].to_vec(), flip_bit(index)]);
    for contents in damaged.chain([fs::read(data_directory.join("blobs/other")).unwrap()]) {
        fs::write(&path, contents).unwrap();
        let error = store.read_blob("log-1").unwrap_err();
        assert!(error.to_string().contains("log-1 is invalid: its checksum is wrong"), "{error}");
    }
}

#[test]
fn streams_blobs_in_the_same_file_format() {
    let network = Network::create();
    let data_directory = &network.members[0].config.data_directory;
    drop(ScriptedNode::start(&network.members[0].config));
    let node = StoppedNode::open(data_directory).unwrap();
    let (store, path) = (node.get_store(), data_directory.join("blobs/archive"));
    for size in [0, 1, 128 << 10, 300_000] {
        let expected: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
        store.write_blob("archive", &expected).unwrap();
        let expected_file = fs::read(&path).unwrap();
        store.delete_blob("archive").unwrap();
        store.write_blob_parts("archive", &mut expected.chunks(25_000).map(<[u8]>::to_vec)).unwrap();
        assert!(fs::read(&path).unwrap() == expected_file, "size {size}");
    }
}

#[test]
fn overwrites_secrets_and_completes_interrupted_erasures() {
    let network = Network::create();
    let config = &network.members[0].config;
    let secrets = config.data_directory.join("secrets");
    drop(ScriptedNode::start(config));
    let node = StoppedNode::open(&config.data_directory).unwrap();
    // A hard link keeps the disk blocks of an unlinked file visible.
    let link_secret = |name: &str| {
        node.get_store().write_secret(name, &[5; 32]).unwrap();
        let link = config.data_directory.join(format!("{name}.link"));
        fs::hard_link(secrets.join(name), &link).unwrap();
        link
    };
    let links = ["erased", "replaced", "unfinished"].map(link_secret);
    assert_eq!(fs::metadata(&links[0]).unwrap().permissions().mode() & 0o777, 0o600);
    node.get_store().erase_secret("erased").unwrap();
    node.get_store().write_secret("replaced", &[6; 32]).unwrap();
    fs::rename(secrets.join("unfinished"), secrets.join("unfinished.tmp")).unwrap();
    fs::write(secrets.join("overwritten.tmp"), [0; 36]).unwrap();
    drop(node);

    let check_secrets = |store: &dyn pelagic_protocol::SecretStore| {
        assert_eq!(store.read_secrets()?, [("replaced".into(), vec![6; 32].into())]);
        Ok(())
    };
    drop(ScriptedNode::try_start(config, check_secrets).unwrap());
    assert_eq!(fs::read_dir(&secrets).unwrap().count(), 1);
    assert_eq!(links.map(|link| fs::read(link).unwrap()), [[0; 36]; 3]);
    fs::write(secrets.join("replaced"), [6; 36]).unwrap();
    assert!(ScriptedNode::expect_start_error(config).contains("replaced is invalid: its checksum is wrong"));
}

#[test]
fn keeps_the_anchor_through_the_loss_of_either_copy() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let config = &network.members[0].config;
    let node = ScriptedNode::start(config);
    node.emit_effect(Effect::SaveAnchor(chain.anchor.clone()));
    node.write_journal(1, &[], false);
    drop(node);
    fs::remove_file(&config.anchor_file).unwrap();
    assert!(ScriptedNode::start(config).lock_script().anchor.as_ref() == Some(&chain.anchor));
    assert!(read_anchor_file(&config.anchor_file).unwrap() == chain.anchor);
    fs::remove_dir_all(&config.data_directory).unwrap();
    assert!(ScriptedNode::start(config).lock_script().anchor.as_ref() == Some(&chain.anchor));
    write_anchor_file(&config.anchor_file, &TestChain::new(2, 4).anchor).unwrap();
    assert!(ScriptedNode::expect_start_error(config).ends_with("created with another anchor_file"));
}

#[test]
fn stops_when_a_write_fails() {
    let network = Network::create();
    let config = &network.members[0].config;
    let node = ScriptedNode::start(config);
    std::os::unix::fs::symlink("/dev/full", config.data_directory.join("anchor.json.tmp")).unwrap();
    node.emit_effect(Effect::SaveAnchor(TestChain::new(1, 4).anchor));
    assert!(node.wait_for_failure().ends_with("anchor.json.tmp: No space left on device (os error 28)"));
}

#[test]
fn serves_published_heights_and_refetches_corrupt_ones() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let member = &network.members[0];
    let certificates = chain.sign_range(1..=3);
    write_anchor_file(&member.config.anchor_file, &chain.anchor).unwrap();
    let node = ScriptedNode::start(&member.config);
    node.emit_effect(Effect::StoreHistory(certificates.clone()));
    node.emit_effect(Effect::Report(Event::Recovered));
    fetch_url(member.get_client_url("/v1/certificates/latest")).assert_error(503, "catching_up");
    node.emit_effect(Effect::PublishHeight(3));
    node.emit_effect(Effect::CaughtUp);
    wait_until(|| fetch_url(member.get_client_url("/readyz")).status == 200);
    assert_eq!(fetch_url(member.get_client_url("/v1/certificates/latest")).parse_json()["height"], 3);
    drop(node);

    let node = ScriptedNode::start(&member.config);
    assert_eq!(node.lock_script().history_ranges, [1..=3]);
    for entry in fs::read_dir(member.config.data_directory.join("history")).unwrap() {
        let path = entry.unwrap().path();
        let mut contents = fs::read(&path).unwrap();
        if let Some(offset) = contents.windows(48).position(|window| window == certificates[1].signature) {
            contents[offset] ^= 1;
            fs::write(path, contents).unwrap();
        }
    }
    fetch_url(member.get_client_url("/v1/certificates/2")).assert_error(503, "history_unavailable");
    node.wait_for_input(|input| matches!(input, Input::HistoryLost(heights) if *heights == (2..=2)));
}

#[test]
fn refetches_a_corrupt_highest_record_that_is_not_published() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let config = &network.members[0].config;
    write_anchor_file(&config.anchor_file, &chain.anchor).unwrap();
    let node = ScriptedNode::start(config);
    node.emit_effect(Effect::StoreHistory(chain.sign_range(1..=3)));
    node.write_journal(1, &[], false);
    let path = config.data_directory.join(format!("history/certificates-v1-{}.bin", compute_final_size(4)));
    let mut contents = fs::read(&path).unwrap();
    *contents.last_mut().unwrap() ^= 1;
    fs::write(path, contents).unwrap();
    // The node reads that record for a peer with a lower wire version.
    let mut peer = RawPeer::generate();
    peer.wire_version -= 1;
    let _connection = peer.connect(config.peer_listen, Lane::Background, network.genesis_hash);
    node.wait_for_input(|input| matches!(input, Input::HistoryLost(heights) if *heights == (3..=3)));
}

#[test]
fn corrupt_record_is_reported_before_the_end_of_an_inline_commit() {
    const EFFECT_COUNT: usize = 10_000;
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let member = &network.members[0];
    write_anchor_file(&member.config.anchor_file, &chain.anchor).unwrap();
    let node = ScriptedNode::start(&member.config);
    node.emit_effect(Effect::StoreHistory(chain.sign_range(1..=3)));
    drop(node);
    let node = ScriptedNode::start(&member.config);
    let path =
        member.config.data_directory.join(format!("history/certificates-v1-{}.bin", compute_final_size(4)));
    let (mut contents, signature) = (fs::read(&path).unwrap(), chain.sign_range(1..=3)[1].signature);
    let offset = contents.windows(48).position(|window| window == signature).unwrap();
    contents[offset] ^= 1;
    // The lock blocks the driver within one batch of effects, as a commit does.
    let mut script = loop {
        let mut script = node.lock_script();
        match script.effects.len() {
            0 => script.effects.extend((0..EFFECT_COUNT).map(|_| Effect::CaughtUp)),
            EFFECT_COUNT => {}
            _ => break script,
        }
    };
    fs::write(path, contents).unwrap();
    fetch_url(member.get_client_url("/v1/certificates/2")).assert_error(503, "history_unavailable");
    let write = JournalWrite {
        sequence: 1,
        records: Vec::new(),
        sync_history: false,
        replace: false,
        max_blocking_time: std::time::Duration::MAX,
    };
    script.effects.push_back(Effect::WriteJournal(write));
    drop(script);
    let input = node.wait_for_input(|input| matches!(input, Input::HistoryLost(_) | Input::Persisted(_)));
    assert!(matches!(input, Input::HistoryLost(_)), "S6: the commit released its receipts first");
}

#[test]
fn unlinks_temporary_public_files_without_overwriting_them() {
    let network = Network::create();
    let config = &network.members[0].config;
    drop(ScriptedNode::start(config));
    let link = config.data_directory.join("link");
    fs::write(&link, "public").unwrap();
    let paths = ["blobs/bundle-1.7.tmp", "rosters/1.8.tmp"].map(|name| config.data_directory.join(name));
    paths.iter().for_each(|path| fs::hard_link(&link, path).unwrap());
    drop(ScriptedNode::start(config));
    assert_eq!(paths.map(|path| path.exists()), [false; 2]);
    assert_eq!(fs::read(link).unwrap(), b"public");
}

#[test]
fn is_not_ready_while_an_empty_history_lacks_reported_heights() {
    let network = Network::create();
    let member = &network.members[0];
    write_anchor_file(&member.config.anchor_file, &TestChain::new(1, 4).anchor).unwrap();
    let node = ScriptedNode::start(&member.config);
    node.emit_effect(Effect::Report(Event::Recovered));
    // Effects are executed in order, so the counter shows that the first one has been.
    node.emit_effect(Effect::Report(Event::ViewAdvanced { view: 1 }));
    wait_until(|| member.fetch_metric("pelagic_view_changes_total") == 1);
    assert_eq!(fetch_url(member.get_client_url("/readyz")).status, 503);
    fetch_url(member.get_client_url("/v1/certificates/1")).assert_error(503, "catching_up");
}

#[test]
fn is_ready_after_recovery_when_no_height_is_final_yet() {
    let network = Network::create();
    let member = &network.members[0];
    write_anchor_file(&member.config.anchor_file, &TestChain::new(1, 4).anchor).unwrap();
    let node = ScriptedNode::start(&member.config);
    assert_eq!(fetch_url(member.get_client_url("/readyz")).status, 503);
    node.emit_effect(Effect::CaughtUp);
    wait_until(|| fetch_url(member.get_client_url("/readyz")).status == 200);
    fetch_url(member.get_client_url("/v1/certificates/1")).assert_error(404, "not_final");
}

#[test]
fn reports_a_checksum_mismatch_as_invalid_data() {
    let network = Network::create();
    let data_directory = &network.members[0].config.data_directory;
    drop(ScriptedNode::start(&network.members[0].config));
    let node = StoppedNode::open(data_directory).unwrap();
    for content in ["", "content with a wrong checksum"] {
        fs::write(data_directory.join("blobs/log-1"), content).unwrap();
        let error = node.get_store().read_blob("log-1").unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
        assert!(!error.to_string().contains("delete"), "{error}");
    }
}

#[test]
fn recreates_deleted_subdirectories() {
    let network = Network::create();
    let config = &network.members[0].config;
    drop(ScriptedNode::start(config));
    let paths = ["blobs", "rosters", "secrets"].map(|name| config.data_directory.join(name));
    paths.iter().for_each(|path| fs::remove_dir(path).unwrap());
    drop(ScriptedNode::start(config));
    assert!(paths.iter().all(|path| path.is_dir()));
}
