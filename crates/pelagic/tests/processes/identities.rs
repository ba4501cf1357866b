//! Which identities the chain API admits, and how a validator moves, leaves and returns.

use std::fs;

use pelagic_node::files::create_secret_file;
use serde_json::{Value, json};

use crate::shares::{JOINER, hand_off_to_absent_joiner};
use crate::support::network::{EPOCH_LENGTH, Network, SUPPLIED_HANDOFF_OFFSET};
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
    let fields = ["genesis_hash", "launch_key", "staker", "sequence", "signature"];
    fields.into_iter().fold(identity.clone(), |identity, field| replace_field(&identity, field, Value::Null))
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
            serde_json::from_slice(&fs::read(network.workspace.join("genesis.json")).unwrap()).unwrap();
        fs::write(
            directory.join("genesis.json"),
            replace_field(&genesis, "chain_id", "other".into()).to_string(),
        )
        .unwrap();
    }
    let command = format!("keygen --reuse-keys --address localhost:9 --directory {}", directory.display());
    serde_json::from_str(&network.run_binary(&command)).unwrap()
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

/// Returns a network in epoch 1, whose joiner runs and whose leaver does not, and its members.
fn replace_leaver() -> (Network, Vec<Value>) {
    let mut network = hand_off_to_absent_joiner(Network::start(4));
    network.start_nodes([JOINER]);
    network.wait_for_shares([JOINER]);
    let epoch_report = fetch_json(&format!("{}/v1/epochs/1", network.nodes[2].client_url)).unwrap();
    (network, epoch_report["members"].as_array().unwrap().clone())
}

#[test]
fn chain_api_refuses_unbound_foreign_and_altered_identities() {
    let (network, members) = replace_leaver();
    let leaf = strip_signature(&read_identity(&network, LEAVER));
    let copy = replace_field(&read_identity(&network, 1), "address", "127.0.0.1:9".into());
    let partial_match = replace_field(&leaf, "transport_key", members[0]["transport_key"].clone());
    let [foreign_joiner, foreign_member, foreign_founder] = [(LEAVER, true), (1, true), (1, false)]
        .map(|(index, has_genesis)| sign_foreign_identity(&network, index, has_genesis));
    let without_chain = replace_field(&foreign_member, "genesis_hash", Value::Null);
    for (index, identity, code, message) in [
        (0, &foreign_joiner, "wrong_chain", "is not that of this chain"),
        (1, &foreign_member, "wrong_chain", "is not that of this chain"),
        (1, &foreign_founder, "wrong_chain", "genesis file does not list it"),
        (1, &without_chain, "invalid_signature", "has not signed these keys"),
        (1, &copy, "invalid_signature", "has not signed these keys"),
        (0, &leaf, "unbound", "needs an identity that names this chain"),
        (1, &strip_signature(&copy), "unbound", "needs an identity that names this chain"),
        (0, &partial_match, "partial_key_match", "transport_key is that of member 0"),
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
    let copies = ["vote_key", "authentication_key"]
        .map(|field| replace_field(&members[1], field, members[0][field].clone()));
    for (identity, expected) in [
        (&members[1], (200, Some(true))),
        (&misplaced, (200, Some(false))),
        (&copies[0], (200, Some(false))),
        (&copies[1], (200, Some(false))),
        (&malformed, (400, None)),
    ] {
        let (status, reply) = network.nodes[2].call_chain_api("POST", "/v1/probes", identity);
        assert_eq!((status, reply["reachable"].as_bool()), expected, "{reply}");
    }
}

/// Follows "Changing an address", "Leaving" and "Returning" in docs/membership.md.
#[test]
fn member_moves_without_a_restart_and_leaver_returns_without_its_data_or_a_new_identity() {
    let (mut network, mut members) = replace_leaver();
    network.start_nodes([LEAVER]);
    network.finalize_height(EPOCH_LENGTH + 2);
    network.nodes[LEAVER].wait_for_status("may delete its data", TIMEOUT, |status| {
        status["can_delete_data"] == true && status["state"] == "retired"
    });
    assert_eq!(network.nodes[1].wait_for_status("answers", TIMEOUT, |_| true)["can_delete_data"], false);
    network.kill_nodes([LEAVER]);
    fs::remove_dir_all(&network.nodes[LEAVER].data_directory).unwrap();
    network.start_nodes([LEAVER]);
    network.nodes[LEAVER]
        .wait_for_status("lacks only a seat", TIMEOUT, |status| status["problems"][0]["code"] == "joining");
    network.kill_nodes([LEAVER]);

    members[0] = read_identity(&network, LEAVER);
    let address = members[1]["address"].as_str().unwrap().replace("127.0.0.1", "localhost");
    members[1] = network.renew_identity(1, &format!("--address {address} --staker 0xab"));
    let candidates = [&members[0], &members[1], &members[2], &json!("text")];
    assert_eq!(
        check_candidates(&network, 2, &candidates),
        ["joiner", "address_change", "member", "malformed"]
    );
    assert_eq!(
        fetch_results(&network, 2, &candidates)[1]["binding"],
        json!({"staker": "0xab", "sequence": 2})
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

#[test]
fn used_identity_takes_no_floor_from_the_first_start_of_other_keys() {
    let mut network = Network::start(4);
    network.finalize_height(1);
    network.kill_nodes(0..4);
    let path = network.locate_file(0, "first-start.json");
    let current: Value =
        serde_json::from_slice(&fs::read(network.locate_file(4, "first-start.json")).unwrap()).unwrap();
    let unnamed =
        json!({"version": 1, "floor": current["floor"], "has_new_keys": true, "launch_secret_key": null});
    for (content, is_kept) in [(unnamed, false), (current, true)] {
        fs::remove_dir_all(&network.nodes[0].data_directory).unwrap();
        create_secret_file(&path, content.to_string().as_bytes()).unwrap();
        network.nodes[0].restart().wait_for_output("the validator started");
        assert!(network.list_files(0, "secrets", "floor-").is_empty(), "{content}");
        assert_eq!(path.exists(), is_kept);
    }
}
