//! Which identities the chain API admits, and how an operator renews one.

use std::fs;

use pelagic_node::create_random_generator;
use pelagic_node::files::read_genesis_file;
use pelagic_node::identity_file::read_identity_file;
use pelagic_node::initial_key::create_signed_identity;
use pelagic_protocol::{PublicIdentity, Validity};
use serde_json::{Value, json};

use crate::shares::{JOINER, hand_off_to_absent_joiner};
use crate::support::network::{CURRENT_BINARY, EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET};
use crate::support::node::fetch_json;
use crate::support::{TIMEOUT, wait_until};

const LEAVER: usize = 0;

fn read_identity(network: &Network, index: usize) -> Value {
    serde_json::from_slice(&fs::read(network.locate_file(index, "public-identity.json")).unwrap()).unwrap()
}

fn replace_field(identity: &Value, field: &str, value: Value) -> Value {
    let mut identity = identity.clone();
    identity[field] = value;
    identity
}

fn strip_signature(identity: &Value) -> Value {
    replace_field(&replace_field(identity, "initial_key", Value::Null), "validity", Value::Null)
}

/// Returns an identity with another address, from a copy of the keys of validator `index`. The copy's directory has the
/// genesis file of another chain, or none.
fn sign_foreign_identity(network: &Network, index: usize, has_genesis: bool) -> Value {
    let directory = network.locate_file(index, format!("foreign-{has_genesis}"));
    fs::create_dir(&directory).unwrap();
    for name in ["identity.json", "public-identity.json"] {
        fs::copy(network.locate_file(index, name), directory.join(name)).unwrap();
    }
    if has_genesis {
        let genesis =
            serde_json::from_slice(&fs::read(network.locate_file(index, "../genesis.json")).unwrap())
                .unwrap();
        fs::write(
            directory.join("genesis.json"),
            replace_field(&genesis, "chain_id", "other".into()).to_string(),
        )
        .unwrap();
    }
    let command = format!(
        "keygen --reuse-keys --first-epoch 0 --address localhost:9 --directory {}",
        directory.display()
    );
    serde_json::from_str(&network.run_binary(&command)).unwrap()
}

/// Returns an identity of validator `index` with `first_epoch` 3, as the `keygen` of an earlier build signed it in any epoch.
fn sign_future_identity(network: &Network, index: usize) -> Value {
    let key_path = network.locate_file(index, "identity.json");
    let mut identity: PublicIdentity = serde_json::from_value(read_identity(network, index)).unwrap();
    identity.genesis_hash = Some(read_genesis_file(&network.workspace.join("genesis.json")).unwrap().hash);
    let validity = Validity::new(identity.validity.unwrap().sequence + 1, 3);
    let (keys, mut rng) = (read_identity_file(&key_path).unwrap(), create_random_generator());
    json!(create_signed_identity(Some(&key_path), &keys, identity, validity, &mut rng).unwrap())
}

fn fetch_results(network: &Network, epoch: u64, candidates: &[&Value]) -> Vec<Value> {
    let (path, body) = (format!("/v1/rosters/{epoch}/candidates"), json!({"candidates": candidates}));
    let reply = wait_until("member 2 judges the candidates", TIMEOUT, || {
        let (status, reply) = network.nodes[2].call_chain_api("POST", &path, &body);
        (status != 503).then_some(reply)
    });
    reply["results"].as_array().unwrap().clone()
}

/// Returns each candidate's role, or the code of its refusal.
fn check_candidates(network: &Network, epoch: u64, candidates: &[&Value]) -> Vec<Value> {
    let get_verdict = |result: &Value| result[if result["valid"] == true { "role" } else { "code" }].clone();
    fetch_results(network, epoch, candidates).iter().map(get_verdict).collect()
}

#[test]
fn chain_api_reports_the_first_staker_only_for_an_unaltered_identity_that_entered_the_chain() {
    let mut network = Network::create(CURRENT_BINARY, 4, None);
    fs::remove_file(network.workspace.join("genesis.json")).unwrap();
    let [leaver, member, joiner] =
        [LEAVER, 1, JOINER].map(|index| network.renew_identity(index, "--staker 0xab"));
    network.write_genesis();
    network.start_nodes(0..4);
    network.wait_for_shares(0..4);
    let network = hand_off_to_absent_joiner(network);
    let copy = replace_field(&member, "address", "127.0.0.1:9".into());
    let [later_leaver, later_joiner] = [LEAVER, JOINER].map(|index| sign_future_identity(&network, index));
    let without_staker = read_identity(&network, 2);
    let results = fetch_results(
        &network,
        2,
        &[&leaver, &member, &joiner, &copy, &later_leaver, &later_joiner, &without_staker],
    );
    assert_eq!(
        Vec::from_iter(results.iter().map(|result| result["has_first_staker"] == true)),
        [true, true, true, false, false, false, false]
    );
    assert_eq!(results[0]["genesis_sequence"], leaver["validity"]["sequence"].as_u64().unwrap());
    assert_eq!(results[2].get("genesis_sequence"), None);
}

#[test]
fn chain_api_refuses_used_and_altered_identities_and_admits_renewed_ones() {
    let mut network = hand_off_to_absent_joiner(Network::start(4));
    network.start_nodes([JOINER]);
    network.wait_for_shares([JOINER]);
    let epoch_report = fetch_json(&format!("{}/v1/epochs/1", network.nodes[2].client_url)).unwrap();
    let mut members = epoch_report["members"].as_array().unwrap().clone();
    let used = read_identity(&network, LEAVER);
    let copy = replace_field(&read_identity(&network, 1), "address", "127.0.0.1:9".into());
    let partial_match =
        replace_field(&strip_signature(&used), "transport_key", members[0]["transport_key"].clone());
    let premature = sign_future_identity(&network, LEAVER);
    let [foreign_joiner, foreign_member, chainless_member] = [(LEAVER, true), (1, true), (1, false)]
        .map(|(index, has_genesis)| sign_foreign_identity(&network, index, has_genesis));
    let unbound = replace_field(&foreign_member, "genesis_hash", Value::Null);
    for (index, identity, code, message) in [
        (0, &foreign_joiner, "wrong_chain", "is not that of this chain"),
        (1, &foreign_member, "wrong_chain", "is not that of this chain"),
        (1, &chainless_member, "wrong_chain", "is not that of this chain"),
        (1, &unbound, "invalid_signature", "signature on this address"),
        (0, &used, "initial_key_used", "initial_key was used in an earlier epoch"),
        (0, &strip_signature(&used), "unsigned", "needs initial_key and validity"),
        (0, &partial_match, "partial_key_match", "transport_key is that of member 0"),
        (0, &premature, "not_yet_valid", "first_epoch 3 is after epoch 2"),
        (1, &copy, "invalid_signature", "signature on this address"),
        (1, &strip_signature(&copy), "unsigned", "needs initial_key and validity"),
    ] {
        assert_eq!(check_candidates(&network, 2, &[identity]), [code]);
        let mut roster = members.clone();
        roster[index] = identity.clone();
        for node in network.iterate_running_nodes() {
            let (status, reply) = node.call_chain_api("PUT", "/v1/rosters/2", &json!({"members": roster}));
            assert_eq!((status, &reply["error"]["code"]), (422, &json!("invalid_roster")), "{reply}");
            assert!(reply["error"]["message"].as_str().unwrap().contains(message), "{reply}");
        }
    }
    for (epoch, candidate_count, expected) in
        [(0, 1, 400), (2, 1000, 200), (2, 1001, 400), (3, 1, 503), (u64::MAX, 1, 503)]
    {
        let (path, body) =
            (format!("/v1/rosters/{epoch}/candidates"), json!({"candidates": vec![0; candidate_count]}));
        assert_eq!(network.nodes[2].call_chain_api("POST", &path, &body).0, expected, "epoch {epoch}");
    }
    let misplaced = replace_field(&members[1], "address", members[0]["address"].clone());
    let malformed = replace_field(&members[1], "address", "no-port".into());
    for (identity, expected) in
        [(&members[1], (200, Some(true))), (&misplaced, (200, Some(false))), (&malformed, (400, None))]
    {
        let (status, reply) = network.nodes[2].call_chain_api("POST", "/v1/probes", identity);
        assert_eq!((status, reply["reachable"].as_bool()), expected, "{reply}");
    }

    // The roster names neither the first nor the last of the initial keys that await the leaver's start.
    members[0] = network.renew_identity(LEAVER, "");
    assert_eq!(members[0]["validity"]["first_epoch"], 1);
    assert!(members[0]["genesis_hash"].is_string());
    network.renew_identity(LEAVER, "");
    let address = members[1]["address"].as_str().unwrap().replace("127.0.0.1", "localhost");
    members[1] = network.renew_identity(1, &format!("--address {address}"));
    let candidates = [&members[0], &members[1], &members[2], &json!("text")];
    assert_eq!(
        check_candidates(&network, 2, &candidates),
        ["joiner", "address_change", "member", "malformed"]
    );
    network.iterate_running_nodes().for_each(|node| node.submit_roster(2, &members));
    network.finalize_height(EPOCH_LENGTH + SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(2);
    network.finalize_height(2 * EPOCH_LENGTH + 1);
    assert_eq!(check_candidates(&network, 3, &candidates[..2]), ["member", "member"]);

    // The leaver missed its handoff, and the next height needs its share.
    network.kill_nodes([JOINER, 3]);
    network.start_nodes([LEAVER]);
    network.finalize_height(2 * EPOCH_LENGTH + 2);
}

/// Follows "Leaving" in docs/membership.md.
#[test]
fn identity_that_a_member_signed_expires_when_it_leaves() {
    let mut network = Network::start(4);
    let unused = network.renew_identity(LEAVER, "--staker 0xab");
    let command = format!("keygen --reuse-keys --directory {}", network.nodes[LEAVER].name);
    network.workspace.expect_failure(&format!("{command} --first-epoch 1"), 2, "first_epoch 1 exceeds 0");
    network.submit_roster();
    network.finalize_height(SUPPLIED_HANDOFF_OFFSET);
    network.wait_for_seal(1);
    network.workspace.expect_failure(&command, 2, "first_epoch 1 exceeds 0");
    network.finalize_height(EPOCH_LENGTH + 1);
    assert_eq!(check_candidates(&network, 2, &[&unused]), ["expired"]);

    network.kill_nodes([LEAVER]);
    network.start_nodes([LEAVER, JOINER]);
    network.wait_for_shares([JOINER]);
    network.finalize_height(EPOCH_LENGTH + 2);
    network.nodes[LEAVER].wait_for_status("is retired", TIMEOUT, |status| status["state"] == "retired");
    assert_eq!(check_candidates(&network, 2, &[&network.renew_identity(LEAVER, "")]), ["joiner"]);
}

/// Follows "Returning" in docs/membership.md.
#[test]
fn keys_without_a_data_directory_get_an_identity_for_a_return_only_after_the_departure() {
    let mut network = Network::start(4);
    let command = format!("keygen --reuse-keys --first-epoch 1 --directory {}", network.nodes[LEAVER].name);
    let (data_directory, moved_directory) =
        (network.nodes[LEAVER].data_directory.clone(), network.locate_file(LEAVER, "moved"));
    network.kill_nodes([LEAVER]);
    fs::rename(&data_directory, &moved_directory).unwrap();
    network.workspace.expect_failure(&command, 2, "has reached first_epoch 1");
    assert!(!network.locate_file(LEAVER, "initial-key.json").exists());
    fs::rename(&moved_directory, &data_directory).unwrap();
    network.start_nodes([LEAVER]);
    network.wait_for_shares([LEAVER]);

    let mut network = hand_off_to_absent_joiner(network);
    fs::remove_dir_all(&data_directory).unwrap();
    network.workspace.expect_failure(&command, 2, "has reached first_epoch 1");
    network.start_nodes([LEAVER, JOINER]);
    network.nodes[LEAVER].wait_for_status("has caught up", TIMEOUT, |status| {
        status["state"] == "joining" || status["state"] == "retired"
    });
    assert_eq!(check_candidates(&network, 2, &[&network.renew_identity(LEAVER, "")]), ["joiner"]);
}
