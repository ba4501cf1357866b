//! The output, errors and exit code of each command, with no validator running.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

use pelagic_node::NodeConfig;
use pelagic_node::files::read_genesis_file;
use serde_json::Value;

use crate::support::PortBlock;
use crate::support::process::Workspace;

const IDENTITY_FILES: &str = "0.json 1.json 2.json 3.json";

/// Writes the vectors' anchor to `anchor.json`, and returns their cases.
fn load_vectors(workspace: &Workspace) -> Vec<Value> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/certificates.json");
    let vectors: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    workspace.write_file("anchor.json", vectors["anchor"].to_string());
    vectors["cases"].as_array().unwrap().clone()
}

fn generate_identities(workspace: &Workspace) {
    for index in 0..4 {
        let identity =
            workspace.expect_success(&format!("keygen --directory {index} --address host-{index}:7400"));
        workspace.write_file(&format!("{index}.json"), identity);
    }
}

/// Returns the text as an editor on Windows saves it.
fn add_windows_encoding(text: &str) -> String {
    format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))
}

#[test]
fn verify_agrees_with_every_vector() {
    let workspace = Workspace::new();
    for case in load_vectors(&workspace) {
        let output = workspace
            .build_command("verify --anchor anchor.json")
            .arg(case["encoded"].as_str().unwrap())
            .output()
            .unwrap();
        let expected_code = if case["valid"] == true { 0 } else { 1 };
        assert_eq!(output.status.code(), Some(expected_code), "{}: {output:?}", case["name"]);
        assert_eq!(
            output.stderr.starts_with(b"error: invalid certificate: "),
            expected_code == 1,
            "{output:?}"
        );
    }
}

#[test]
fn verify_reads_every_form_of_a_certificate() {
    let workspace = Workspace::new();
    let encoded = load_vectors(&workspace)[0]["encoded"].as_str().unwrap().to_owned();
    let expected = workspace.expect_success(&format!("verify --anchor anchor.json {encoded}"));
    assert!(expected.starts_with("valid, without a receipt: height 1, epoch 0, round 18,"), "{expected}");
    assert!(expected.contains("\nheight 1 is not shown final"), "{expected}");
    let anchor = fs::read_to_string(workspace.join("anchor.json")).unwrap();
    workspace.write_file("anchor.json", add_windows_encoding(&anchor));
    for contents in [
        hex::decode(&encoded).unwrap(),
        add_windows_encoding(&format!("0x{}", encoded.to_uppercase())).into(),
        format!("{{\"encoded\": \"{encoded}\"}}\n").into(),
    ] {
        workspace.write_file("certificate", contents);
        assert_eq!(workspace.expect_success("verify --anchor anchor.json certificate"), expected);
        let mut command = workspace.build_command("verify --anchor anchor.json -");
        command.stdin(fs::File::open(workspace.join("certificate")).unwrap());
        assert_eq!(command.output().unwrap().stdout, expected.as_bytes());
    }
    workspace.expect_failure("verify --anchor anchor.json --require-final certificate", 1, "has no receipt");

    // PowerShell redirects output as UTF-16.
    let utf16_anchor =
        Vec::from_iter(add_windows_encoding(&anchor).encode_utf16().flat_map(u16::to_le_bytes));
    workspace.write_file("anchor.json", utf16_anchor);
    assert_eq!(workspace.expect_success("verify --anchor anchor.json certificate"), expected);
}

#[test]
fn every_documented_verify_command_requires_finality() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let sources = ["README.md", "docs", "crates/pelagic-http/assets/index.html"];
    let entries = sources.into_iter().flat_map(|source| walkdir::WalkDir::new(root.join(source)));
    let texts = Vec::from_iter(entries.filter_map(|entry| fs::read_to_string(entry.unwrap().path()).ok()));
    let examples = Vec::from_iter(
        texts.iter().flat_map(|text| text.lines()).filter(|line| line.contains("pelagic verify --")),
    );
    assert!(!examples.is_empty());
    assert!(examples.iter().all(|line| line.contains("--require-final")), "{examples:#?}");
}

#[test]
fn verify_tells_usage_errors_from_invalid_certificates() {
    let workspace = Workspace::new();
    load_vectors(&workspace);
    workspace.write_file("broken.json", "{\"chain_id\": \"a\"}");
    workspace.write_file("large", vec![b'0'; 65_537]);
    workspace.expect_failure("verify 00", 2, "--anchor");
    workspace.expect_failure("verify --anchor missing.json 00", 2, "missing.json");
    workspace.expect_failure("verify --anchor broken.json 00", 2, "group_public_key");
    workspace.expect_failure(
        "verify --anchor anchor.json missing.hex",
        2,
        "neither an existing file nor hex",
    );
    workspace.expect_failure("verify --anchor anchor.json .", 2, "cannot read .");
    workspace.expect_failure("verify --anchor anchor.json 012", 1, "odd");
    workspace.expect_failure("verify --anchor anchor.json large", 1, "larger than 65536 bytes");
    workspace.expect_failure(
        "verify-transcript --anchor anchor.json --data-directory . 00",
        1,
        "invalid certificate",
    );
}

#[test]
fn new_configuration_names_the_token_that_keygen_creates() {
    let workspace = Workspace::new();
    for (directory, token_path) in [("first", "token"), ("second", "second/other-token")] {
        workspace.expect_success(&format!(
            "keygen --directory {directory} --address a:1 --chain-token-file {token_path}"
        ));
        let config = NodeConfig::load(&workspace.join(directory).join("node.toml")).unwrap();
        assert_eq!(fs::read(config.chain_token_file).unwrap(), fs::read(workspace.join(token_path)).unwrap());
    }
}

#[test]
fn keygen_writes_new_keys_only_to_the_given_identity_file() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.join("custom")).unwrap();
    workspace.write_file("node.toml", r#"identity_file = "custom/keys.json""#);
    let command = "keygen --directory . --address a:1 --identity-file identity.json";
    workspace.expect_success(command);
    let paths = ["identity.json", "custom/first-start.json", "custom/keys.json", "chain-token"];
    assert_eq!(paths.map(|path| workspace.join(path).exists()), [true, true, false, true]);
    workspace.expect_failure(command, 1, "identity.json exists");
    fs::rename(workspace.join(paths[0]), workspace.join(paths[2])).unwrap();
    workspace.expect_failure(command, 1, "keys.json exists");
}

#[test]
fn keygen_refuses_the_public_identity_of_other_keys() {
    let workspace = Workspace::new();
    workspace.expect_success("keygen --directory old --address a:1 --staker 0xAb");
    let identity = workspace.expect_success("keygen --directory new --address b:1");
    let (command, expected) =
        ("keygen --directory new --reuse-keys", "new/public-identity.json belongs to other keys");
    workspace.expect_failure(&format!("{command} --identity-file old/identity.json"), 2, expected);
    fs::copy(workspace.join("old/identity.json"), workspace.join("new/identity.json")).unwrap();
    workspace.expect_failure(command, 2, expected);
    assert_eq!(fs::read_to_string(workspace.join("new/public-identity.json")).unwrap(), identity);
}

#[test]
fn keygen_as_root_gives_only_its_new_files_to_the_owner_of_the_directory() {
    const SERVICE_USER_ID: u32 = 65_534;
    let workspace = Workspace::new();
    let directory = workspace.join("keys");
    fs::create_dir(&directory).unwrap();
    if let Err(error) = chown(&directory, Some(SERVICE_USER_ID), None) {
        return eprintln!("skipped, because the test needs root: {error}");
    }
    workspace.write_file("unrelated", "unchanged");
    symlink("../unrelated", directory.join("node.toml.tmp")).unwrap();
    workspace.expect_success("keygen --directory keys --address a:1");
    workspace.expect_success("keygen --directory keys --reuse-keys");
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        assert_eq!(entry.metadata().unwrap().uid(), SERVICE_USER_ID, "{entry:?}");
    }
    assert_eq!(fs::read_to_string(workspace.join("unrelated")).unwrap(), "unchanged");

    let mut command = std::process::Command::new("setpriv");
    command.args([
        "--bounding-set=-chown",
        env!("CARGO_BIN_EXE_pelagic"),
        "keygen",
        "--reuse-keys",
        "--directory",
    ]);
    let output = command.arg(workspace.join("keys")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn keygen_keeps_secrets_private_and_never_overwrites_them() {
    let workspace = Workspace::new();
    let identity = workspace.expect_success("keygen --directory keys --address example.org:7400");
    assert_eq!(fs::read_to_string(workspace.join("keys/public-identity.json")).unwrap(), identity);
    for name in ["keys/identity.json", "keys/first-start.json", "keys/chain-token"] {
        assert_eq!(fs::metadata(workspace.join(name)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let secret_keys = fs::read(workspace.join("keys/identity.json")).unwrap();
    workspace.expect_failure("keygen --directory keys --address example.org:7400", 1, "never overwrites");
    let moved_identity = workspace
        .expect_success("keygen --directory keys --address example.net:7400 --reuse-keys --staker 0xAb");
    let renewed_identity = workspace.expect_success("keygen --directory keys --reuse-keys");
    let [first, moved, renewed] = [identity, moved_identity, renewed_identity]
        .map(|text| serde_json::from_str::<Value>(&text).unwrap());
    for (previous, next) in [(&first, &moved), (&moved, &renewed)] {
        assert_eq!((&next["address"], &next["vote_key"]), (&"example.net:7400".into(), &first["vote_key"]));
        assert_eq!(next["staker"], "0xAb");
        assert_eq!(next["launch_key"].as_str(), Some(first["launch_key"].as_str().unwrap()));
        assert_eq!(next["sequence"], previous["sequence"].as_u64().unwrap() + 1);
    }
    workspace.expect_failure("keygen --directory keys --reuse-keys --sequence 3", 2, "does not exceed 3");
    assert_eq!(fs::read(workspace.join("keys/identity.json")).unwrap(), secret_keys);

    workspace.expect_failure("keygen --directory other --address example.org", 2, "expected HOST:PORT");
    workspace.expect_failure("keygen --directory other --address 0.0.0.0:7400", 2, "is a wildcard");
    workspace.expect_failure("keygen --directory other --address a:1 --staker=", 2, "1 to 128 ASCII");
    workspace.expect_failure("keygen --directory other --reuse-keys", 2, "--address is required");
    workspace.expect_failure(
        "keygen --directory other --address a:1 --reuse-keys --no-staker --sequence 2 --founder",
        2,
        "other/identity.json",
    );
    assert!(!workspace.join("other").exists());
}

#[test]
fn default_epoch_lasts_at_least_six_hours() {
    let workspace = Workspace::new();
    generate_identities(&workspace);
    for (interval_ms, expected_length) in [(5, 4_320_000), (100, 216_000), (500, 43_200), (2000, 43_200)] {
        let command = format!("genesis --chain-id a --round-interval-ms {interval_ms} {IDENTITY_FILES}");
        let genesis: Value = serde_json::from_str(&workspace.expect_success(&command)).unwrap();
        assert_eq!(genesis["epoch_length"], expected_length);
    }
}

#[test]
fn keygen_binds_a_joiner_to_one_chain_and_gives_only_new_keys_a_floor() {
    let workspace = Workspace::new();
    generate_identities(&workspace);
    for name in ["a", "b"] {
        let genesis = workspace.expect_success(&format!("genesis --chain-id {name} {IDENTITY_FILES}"));
        workspace.write_file(&format!("{name}.json"), add_windows_encoding(&genesis));
    }
    let command = "keygen --directory keys --address a:1 --seed b:2 --seed c:3 --genesis a.json";
    workspace.expect_failure(command, 2, "a joiner needs --staker");
    workspace.expect_failure(&format!("{command}x --no-staker"), 2, "a.jsonx");
    assert!(!workspace.join("keys").exists());
    let identity: Value =
        serde_json::from_str(&workspace.expect_success(&format!("{command} --staker 0xAb"))).unwrap();
    let hash = read_genesis_file(&workspace.join("keys/genesis.json")).unwrap().hash.to_string();
    assert_eq!((&identity["genesis_hash"], &identity["launch_key"]), (&hash.as_str().into(), &Value::Null));
    assert!(workspace.expect_success("verify-identity keys/public-identity.json").contains(&hash));
    workspace.expect_failure(
        "genesis --chain-id c 0.json 1.json 2.json keys/public-identity.json",
        2,
        "keys/public-identity.json: member 3 is not a founder",
    );

    assert_eq!(NodeConfig::load(&workspace.join("keys/node.toml")).unwrap().seeds, ["b:2", "c:3"]);
    workspace.expect_failure("keygen --directory keys --reuse-keys --seed d:4", 2, "edit its `seeds`");

    // The first start consumes this file.
    fs::remove_file(workspace.join("keys/first-start.json")).unwrap();
    let command = "keygen --directory keys --reuse-keys";
    assert!(workspace.expect_success(command).contains(&hash));
    assert!(!workspace.join("keys/first-start.json").exists());
    workspace.expect_failure(&format!("{command} --genesis b.json"), 2, "the genesis file of another chain");
    fs::remove_file(workspace.join("keys/genesis.json")).unwrap();
    workspace.expect_failure(command, 2, "--genesis or --founder is required");
}

#[test]
fn genesis_and_roster_name_the_file_at_fault() {
    let workspace = Workspace::new();
    generate_identities(&workspace);
    let expected = workspace.expect_success(&format!("genesis --chain-id test {IDENTITY_FILES}"));
    let read_identity =
        |name| serde_json::from_slice::<Value>(&fs::read(workspace.join(name)).unwrap()).unwrap();
    let mut forged_identity = read_identity("3.json");
    forged_identity["proof_of_possession"] = read_identity("2.json")["proof_of_possession"].clone();
    workspace
        .write_file("twin.json", workspace.expect_success("keygen --directory twin --address HOST-1.:7400"));
    workspace.write_file("forged.json", forged_identity.to_string());
    workspace.write_file("0.json", add_windows_encoding(&format!("{:#}", read_identity("0.json"))));

    let write_genesis = format!("genesis --chain-id test --output genesis.json {IDENTITY_FILES}");
    workspace.expect_success(&write_genesis);
    assert_eq!(fs::read_to_string(workspace.join("genesis.json")).unwrap(), expected);
    workspace.expect_failure(&write_genesis, 1, "genesis.json exists");
    let roster: Value =
        serde_json::from_str(&workspace.expect_success(&format!("roster {IDENTITY_FILES}"))).unwrap();
    assert_eq!(roster["members"], serde_json::from_str::<Value>(&expected).unwrap()["members"]);

    for command in ["genesis --chain-id test", "roster"] {
        for (last_file, message) in [
            ("", "member_count 3 is outside"),
            ("1.json", "1.json: members 1 and 3 have a duplicate"),
            ("twin.json", "1.json and twin.json: members 1 and 3 have the same address and port"),
            ("forged.json", "forged.json: proof_of_possession of member 3 is invalid"),
            ("3/identity.json", "3/identity.json holds secret keys"),
            ("missing.json", "cannot read missing.json"),
        ] {
            workspace.expect_failure(&format!("{command} 0.json 1.json 2.json {last_file}"), 2, message);
        }
    }
    workspace.expect_failure(
        &format!("genesis --chain-id a --epoch-length 0 {IDENTITY_FILES}"),
        2,
        "epoch_length is 0",
    );
}

#[test]
fn genesis_prints_its_durations_and_refuses_a_handoff_that_cannot_finish() {
    let workspace = Workspace::new();
    generate_identities(&workspace);
    let format_command = |options| format!("genesis --chain-id a {options} {IDENTITY_FILES}");
    let summary = String::from_utf8(workspace.run_command(&format_command("")).stderr).unwrap();
    assert!(summary.contains("An epoch lasts 21600s. Its handoff has 1687.5s"), "{summary}");
    workspace.expect_success(&format_command("--epoch-length 40 --phase-window-ms 2999"));
    let message = "leave a handoff 9s, which must exceed 3 phase windows of 3s";
    workspace.expect_failure(&format_command("--epoch-length 40 --phase-window-ms 3000"), 2, message);
}

#[test]
fn node_and_relay_name_the_bad_key_or_file() {
    let workspace = Workspace::new();
    workspace.expect_success("keygen --directory keys --address 127.0.0.1:7400");
    workspace.write_file("misspelled.toml", "data_dir = \"data\"\n");
    workspace.expect_failure("node --config missing.toml", 2, "missing.toml");
    workspace.expect_failure("node --config misspelled.toml", 2, "data_dir");
    workspace.expect_failure("node --config keys/node.toml", 1, "keys/genesis.json");
    let relay = "relay --listen 127.0.0.1:0 --data-directory relay --anchor missing.json";
    workspace.expect_failure(relay, 2, "--upstream");
    workspace.expect_failure(&format!("{relay} --upstream http://127.0.0.1:7401"), 2, "missing.json");
}

#[test]
fn devnet_rejects_bad_options_before_it_writes_anything() {
    let workspace = Workspace::new();
    for (options, message) in [
        ("--validators 3", "validator count 3 is outside"),
        ("--validators 1001", "validator count 1001 is outside"),
        ("--validators 20 --churn 3", "churn 3 exceeds 2"),
        ("--base-port 65500", "base_port 65500"),
        ("--round-interval-ms 0", "round_interval_ms is 0"),
        ("--epoch-length 0", "epoch_length is 0"),
    ] {
        workspace.expect_failure(&format!("devnet {options}"), 2, message);
    }
    assert!(!workspace.join("devnet").exists());
    workspace.write_file("genesis.json", "{}");
    workspace.expect_failure("devnet --directory .", 1, "belongs to no deployment");
}

#[test]
fn devnet_names_a_port_that_is_in_use() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let listener = TcpListener::bind(("127.0.0.1", ports.base_port + 4)).unwrap();
    let message = format!("cannot listen on {}", listener.local_addr().unwrap());
    workspace.expect_failure(&format!("devnet --validators 4 --base-port {}", ports.base_port), 1, &message);
}

#[test]
fn client_commands_explain_a_missing_or_unreachable_server() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    load_vectors(&workspace);
    let url = format!("http://127.0.0.1:{}", ports.base_port);
    for command in ["get", "watch"] {
        workspace.expect_failure(command, 2, "pass --anchor");
        workspace.expect_failure(&format!("{command} --anchor anchor.json"), 2, "pass --url");
    }
    workspace.expect_failure("status", 2, "pass --url");
    workspace.expect_failure("status --url nonsense", 2, "expected http://[USER:PASSWORD@]HOST");
    workspace.expect_failure("get soon", 2, "expected a height or `latest`");
    workspace.expect_failure(&format!("get --anchor anchor.json --url {url}"), 1, &url);
    workspace.expect_failure(&format!("status --url {url}"), 1, &url);
    workspace.expect_failure("bench", 2, "devnet/anchor.json");
    workspace.expect_failure("bench --validators 4", 2, "--devnet");
    let bench =
        format!("bench --anchor anchor.json --url {url} --genesis-time-ms 0 --heights 7 --timeout-ms 100");
    workspace.expect_failure(&bench, 1, "7 of 7 heights did not arrive");
}

#[test]
fn audit_rejects_what_is_not_a_data_directory() {
    let workspace = Workspace::new();
    workspace.expect_failure("audit --data-directory missing", 2, "missing is not a directory");
    workspace.expect_failure("audit --data-directory .", 1, "data directory");
    assert_eq!(fs::read_dir(workspace.join("")).unwrap().count(), 0);
}

#[test]
fn provision_and_host_reject_bad_input() {
    let workspace = Workspace::new();
    let provision = "provision --hosts hosts.txt --output-directory hosts";
    workspace.expect_failure(provision, 2, "cannot read hosts.txt");
    workspace.write_file("hosts.txt", "a 2\nb two\n");
    workspace.expect_failure(provision, 2, "hosts.txt: line 2: validator count \"two\"");
    workspace.write_file("hosts.txt", add_windows_encoding("a 2\nb 3 # larger\n"));
    workspace.expect_failure(&format!("{provision} --handoffs 1 --churn 2"), 2, "churn 2 exceeds 1");
    assert!(workspace.expect_success(provision).starts_with("a\t2 validators\t"));
    workspace.expect_failure(provision, 1, "never overwrites keys");
    workspace.expect_failure("devnet --directory hosts/a", 2, "run it with `pelagic host`");
    workspace.expect_failure("host --directory hosts", 2, "hosts/deployment.json");
    workspace.expect_failure("host --directory hosts/a --simulate-chain", 2, "--genesis-time-ms");
    workspace.expect_failure(
        "host --directory hosts/a --simulate-chain --genesis-time-ms 1800000000",
        2,
        "1800000000",
    );
}

#[test]
fn completions_cover_the_commands() {
    let workspace = Workspace::new();
    for shell in ["bash", "zsh", "fish"] {
        assert!(workspace.expect_success(&format!("completions {shell}")).contains("verify-transcript"));
    }
    workspace.expect_failure("completions cmd", 2, "possible values");
}

#[test]
fn verify_identity_names_the_invalid_field() {
    let workspace = Workspace::new();
    let identity = workspace.expect_success("keygen --directory keys --address example.org:7400");
    workspace.write_file("valid.json", add_windows_encoding(&identity));
    let expected = workspace.expect_success("verify-identity valid.json");
    let mut command = workspace.build_command("verify-identity -");
    command.stdin(fs::File::open(workspace.join("valid.json")).unwrap());
    assert_eq!(command.output().unwrap().stdout, expected.as_bytes());
    let valid: Value = serde_json::from_str(&identity).unwrap();
    for (field, value) in [
        ("address", "a:1:1".into()),
        ("address", "example.net:7400".into()),
        ("sequence", Value::Null),
        ("transport_key", "00".repeat(32).into()),
        ("vote_key", "00".repeat(96).into()),
        ("authentication_key", "00".repeat(48).into()),
        ("proof_of_possession", valid["authentication_key"].clone()),
    ] {
        let mut invalid = valid.clone();
        invalid[field] = value;
        workspace.write_file("invalid.json", invalid.to_string());
        workspace.expect_failure("verify-identity invalid.json", 1, field);
    }
    workspace.expect_failure("verify-identity keys/identity.json", 1, "public-identity.json");
    workspace.expect_failure("verify-identity missing.json", 2, "missing.json");
}

#[test]
fn version_is_the_newest_one_of_the_changelog() {
    let heading = include_str!("../../../../CHANGELOG.md").lines().find_map(|line| line.strip_prefix("## "));
    let expected = format!("pelagic {} ", heading.unwrap().split(' ').next().unwrap());
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_pelagic")).arg("--version").output().unwrap();
    assert!(output.stdout.starts_with(expected.as_bytes()), "{output:?}");
}

#[test]
fn no_command_prints_the_keys_of_a_file_that_it_gets_by_mistake() {
    let (directory, key) = (tempfile::tempdir().unwrap(), "5a".repeat(32));
    for field in ["vote_secret_key", "launch_secret_key", "decryption_key"] {
        let content = serde_json::json!({field: key}).to_string();
        std::fs::write(directory.path().join("input"), serde_json::json!(content).to_string()).unwrap();
        for arguments in ["verify-identity input", "provision --hosts input --output-directory output"] {
            let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_pelagic"));
            let output = command.args(arguments.split(' ')).current_dir(&directory).output().unwrap();
            let message = String::from_utf8(output.stderr).unwrap();
            assert!(!message.contains(&key) && message.contains("holds secret keys"), "{message}");
        }
    }
}

/// The default depends on the cores, and lets the protocol thread wait for the locks of low-priority threads.
#[test]
fn allocator_has_an_arena_for_each_thread() {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_pelagic"));
    let output = command.arg("--version").env("_RJEM_MALLOC_CONF", "stats_print:true").output().unwrap();
    let statistics = String::from_utf8_lossy(&output.stderr);
    assert!(statistics.contains("opt.narenas: 256"), "{statistics}");
}
