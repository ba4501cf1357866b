//! The configuration and the files that it names.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use pelagic_crypto::random::RandomGenerator;
use pelagic_node::NodeConfig;
use pelagic_node::files::{read_anchor_file, read_genesis_file, read_json_file};
use pelagic_node::identity_file::{create_identity_file, read_identity_file};
use pelagic_protocol::{CommitteeError, Genesis, GenesisFile};
use pelagic_test_support::TestChain;

use crate::support::{Network, ScriptedNode};

#[test]
fn names_the_key_of_each_invalid_setting() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    for (text, key) in [
        ("data_dir = 'data'", "data_dir"),
        ("peer_listen = '7400'", "peer_listen"),
        ("client_listen = 7401", "client_listen"),
        ("seeds = 'host:1'", "seeds"),
        ("seeds = ['host']", "seeds"),
        ("seeds = [\n  'host:1',\n  2,\n]", "seeds"),
        ("relays = ['ftp://host']", "relays"),
        ("retain_transcripts = 'yes'", "retain_transcripts"),
        ("identity_file = 'data/identity.json'", "identity_file"),
        ("anchor_file = './data/anchor.json'", "anchor_file"),
    ] {
        fs::write(&path, text).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains("node.toml") && message.contains(key), "{message}");
    }
}

#[test]
fn reads_files_with_a_byte_order_mark_crlf_and_prefixed_upper_case_hex() {
    let network = Network::create();
    let member = &network.members[0];
    let rewrite_file = |path| {
        let convert_hex = |part: &str| {
            let is_hex = part.len() >= 64 && part.bytes().all(|byte| byte.is_ascii_hexdigit());
            if is_hex { format!("0x{}", part.to_uppercase()) } else { part.replace('\n', "\r\n") }
        };
        let parts: Vec<_> = fs::read_to_string(path).unwrap().split('"').map(convert_hex).collect();
        fs::write(path, format!("\u{feff}{}\r\n\r\n", parts.join("\""))).unwrap();
    };
    let (config, anchor) = (&member.config, TestChain::new(1, 4).anchor);
    fs::write(&config.anchor_file, anchor.to_json()).unwrap();
    for path in [&member.config_file, &config.identity_file, &config.genesis_file, &config.anchor_file] {
        rewrite_file(path);
    }
    assert_eq!(NodeConfig::load(&member.config_file).unwrap(), *config);
    let keys = read_identity_file(&config.identity_file).unwrap();
    assert_eq!(keys.derive_public_identity(member.identity.address.clone()), member.identity.to_leaf());
    assert_eq!(read_genesis_file(&config.genesis_file).unwrap().hash, network.genesis_hash);
    assert!(read_anchor_file(&config.anchor_file).unwrap() == anchor);
}

#[test]
fn validates_a_genesis_file_that_has_changed_since_the_last_start() {
    let network = Network::create();
    let mut file: GenesisFile = read_json_file(&network.members[0].config.genesis_file).unwrap();
    let restore_hash = |file| Genesis::restore(file, Some(network.genesis_hash)).map(|genesis| genesis.hash);
    assert_eq!(restore_hash(file.clone()), Ok(network.genesis_hash));
    file.members[2].proof_of_possession = file.members[1].proof_of_possession;
    assert_eq!(restore_hash(file), Err(CommitteeError::InvalidProofOfPossession { index: 2 }.into()));
}

#[test]
fn never_overwrites_an_identity_file() {
    let network = Network::create();
    let [path, other_path] = [0, 1].map(|index| &network.members[index].config.identity_file);
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    let error = create_identity_file(path, &read_identity_file(other_path).unwrap()).unwrap_err();
    assert!(error.to_string().contains("File exists"));
    assert_eq!(read_identity_file(path).unwrap().derive_peer_id(), network.members[0].get_peer_id());
}

#[test]
fn names_the_key_of_each_unusable_file_or_address() {
    let network = Network::create();
    let config = &network.members[0].config;
    let bad_file = config.identity_file.with_file_name("bad");
    fs::write(&bad_file, "short").unwrap();
    let _occupant = ScriptedNode::start(&network.members[1].config);
    let occupied = network.members[1].config.peer_listen;
    for (key, broken) in [
        ("identity_file", NodeConfig { identity_file: config.genesis_file.clone(), ..config.clone() }),
        ("genesis_file", NodeConfig { genesis_file: bad_file.with_extension("missing"), ..config.clone() }),
        ("genesis_file", NodeConfig { genesis_file: "/dev/zero".into(), ..config.clone() }),
        ("anchor_file", NodeConfig { anchor_file: bad_file.clone(), ..config.clone() }),
        (
            "anchor_file",
            NodeConfig { anchor_file: bad_file.with_file_name("missing/anchor.json"), ..config.clone() },
        ),
        ("chain_token_file", NodeConfig { chain_token_file: bad_file.clone(), ..config.clone() }),
        ("data_directory", NodeConfig { data_directory: bad_file.clone(), ..config.clone() }),
        ("peer_listen", NodeConfig { peer_listen: occupied, ..config.clone() }),
        ("client_listen", NodeConfig { client_listen: occupied, ..config.clone() }),
        ("chain_listen", NodeConfig { chain_listen: occupied, ..config.clone() }),
    ] {
        let message = ScriptedNode::expect_start_error(&broken);
        assert!(message.contains(&format!("`{key}`")), "{key}: {message}");
    }
}

#[test]
fn reads_fuzzed_files_without_a_panic_and_names_the_file() {
    let network = Network::create();
    let member = &network.members[0];
    let mut rng = RandomGenerator::from_seed([2; 32]);
    for path in [&member.config_file, &member.config.identity_file, &member.config.genesis_file] {
        let (original, mut error_count) = (fs::read(path).unwrap(), 0);
        for _ in 0..300 {
            let mut contents = original.clone();
            let index = rng.generate_u64() as usize % contents.len();
            match rng.generate_array() {
                [0..64, _] => contents.truncate(index),
                [64..128, _] => drop(contents.remove(index)),
                [_, byte] => contents[index] = byte,
            }
            fs::write(path, contents).unwrap();
            let error = match path.file_stem().unwrap().to_str() {
                Some("node") => NodeConfig::load(path).err(),
                Some("identity") => read_identity_file(path).err(),
                _ => read_genesis_file(path).err(),
            };
            error_count += error
                .inspect(|error| assert!(error.to_string().contains(path.to_str().unwrap())))
                .iter()
                .count();
        }
        assert!(error_count > 150, "{error_count}");
    }
}
