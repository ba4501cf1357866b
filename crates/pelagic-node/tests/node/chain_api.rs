//! The chain API.

use std::io::{Read, Write};
use std::net::TcpStream;

use pelagic_node::files::write_anchor_file;
use pelagic_protocol::{Block, BlockError, Bytes, Effect, RosterError, Verdict, compute_committee_root};
use pelagic_test_support::{TestChain, assert_header_limits, fetch_url, wait_until};
use serde_json::{Value, json};

use crate::support::{Network, ScriptedNode, TOKEN, assert_closed, send_request};

const BLOCK: Block =
    Block { height: 1, round: 7, block_hash: Bytes([0xab; 32]), parent_hash: Bytes([0xcd; 32]) };

fn encode_block() -> String {
    serde_json::to_string(&BLOCK).unwrap()
}

#[track_caller]
fn assert_error((status, body): (u16, Value), expected_status: u16, code: &str, message_part: &str) {
    assert_eq!((status, body["error"]["code"].as_str()), (expected_status, Some(code)), "{body}");
    assert!(body["error"]["message"].as_str().unwrap().contains(message_part), "{body}");
}

#[test]
fn requires_the_exact_bearer_token() {
    let network = Network::create();
    let config = &network.members[0].config;
    let node = ScriptedNode::start(config);
    let submit_block = |authorization: &str| {
        send_request(config.chain_listen, "POST", "/v1/blocks", authorization, encode_block().as_bytes())
            .unwrap()
    };
    for authorization in [
        "",
        "Bearer",
        TOKEN,
        &format!("Basic {TOKEN}"),
        &format!("Bearer {TOKEN}0"),
        &format!("Bearer {}", &TOKEN[1..]),
    ] {
        assert_error(submit_block(authorization), 401, "unauthorized", "chain_token_file");
    }
    assert!(node.lock_script().blocks.is_empty());
    assert_eq!(submit_block(&format!("bearer {TOKEN}")).0, 200);
}

#[test]
fn refuses_administrative_requests_on_the_peer_and_client_ports() {
    let network = Network::create();
    let config = &network.members[0].config;
    let node = ScriptedNode::start(config);
    let roster = json!({"members": network.list_identities()}).to_string();
    for (method, path, body) in [("POST", "/v1/blocks", encode_block()), ("PUT", "/v1/rosters/1", roster)] {
        let send_to =
            |address| send_request(address, method, path, &format!("Bearer {TOKEN}"), body.as_bytes());
        assert_eq!(send_to(config.client_listen).unwrap().0, 405);
        assert!(send_to(config.peer_listen).is_err());
    }
    let script = node.lock_script();
    assert!(script.blocks.is_empty() && script.rosters.is_empty() && script.inputs.is_empty());
}

#[test]
fn acknowledges_a_block_only_once_it_is_durable() {
    let network = Network::create();
    let member = &network.members[0];
    let node = ScriptedNode::start(&member.config);
    node.lock_script().block_sequence = 2;
    std::thread::scope(|scope| {
        let request = scope.spawn(|| member.call_chain_api("POST", "/v1/blocks", encode_block()));
        wait_until(|| node.lock_script().blocks == [BLOCK]);
        node.write_journal(1, &[b"earlier"], false);
        // The chain API shares a thread with the driver, so a reply would precede this one.
        assert_eq!(member.call_chain_api("POST", "/unknown", "").0, 404);
        assert!(!request.is_finished());
        node.write_journal(2, &[b"block"], false);
        assert_eq!(request.join().unwrap().0, 200);
    });
    assert_eq!(member.call_chain_api("POST", "/v1/blocks", encode_block()).0, 200);
    assert!(fetch_url(member.get_client_url("/v1/status")).parse_json()["genesis_time_ms"].is_u64());
}

#[test]
fn one_commit_acknowledges_concurrent_blocks() {
    let network = Network::create();
    let member = &network.members[0];
    let node = ScriptedNode::start(&member.config);
    node.lock_script().block_sequence = 1;
    std::thread::scope(|scope| {
        let requests = Vec::from_iter((1..=32).map(|height| {
            let body = serde_json::to_string(&Block { height, ..BLOCK }).unwrap();
            scope.spawn(|| member.call_chain_api("POST", "/v1/blocks", body))
        }));
        wait_until(|| node.lock_script().blocks.len() == requests.len());
        node.write_journal(1, &[b"blocks"], false);
        requests.into_iter().for_each(|request| assert_eq!(request.join().unwrap().0, 200));
    });
}

#[test]
fn lists_the_unfinalized_blocks() {
    let network = Network::create();
    let member = &network.members[0];
    let _node = ScriptedNode::start(&member.config);
    let list_blocks = || member.call_chain_api("GET", "/v1/blocks", "");
    assert_eq!(list_blocks(), (200, json!({"final_height": null, "blocks": []})));
    assert_eq!(member.call_chain_api("POST", "/v1/blocks", encode_block()).0, 200);
    assert_eq!(list_blocks(), (200, json!({"final_height": null, "blocks": [BLOCK]})));
}

#[test]
fn accepts_a_block_as_users_write_it() {
    let network = Network::create();
    let node = ScriptedNode::start(&network.members[0].config);
    let (block_hash, parent_hash) = (format!("0x{}", "AB".repeat(32)), "Cd".repeat(32));
    let body = json!({"height": 1, "round": 7, "block_hash": block_hash, "parent_hash": parent_hash});
    assert_eq!(network.members[0].call_chain_api("POST", "/v1/blocks", format!("\u{feff}{body}\r\n")).0, 200);
    assert_eq!(node.lock_script().blocks, [BLOCK]);
}

#[test]
fn names_the_cause_of_each_refusal() {
    let network = Network::create();
    let member = &network.members[0];
    let node = ScriptedNode::start(&member.config);
    let submit_block = |body: &str| member.call_chain_api("POST", "/v1/blocks", body);
    assert_error(submit_block(""), 400, "malformed_body", "EOF");
    assert_error(submit_block(r#"{"height": 1}"#), 400, "malformed_body", "missing field `round`");
    assert_error(
        submit_block(&encode_block().replace("abab\"", "\"")),
        400,
        "malformed_body",
        "expected 32 bytes",
    );
    assert_error(submit_block(&encode_block().replace(":1,", ":-1,")), 400, "malformed_body", "expected u64");
    assert_error(submit_block(&"[".repeat(4096)), 400, "malformed_body", "");
    assert_error(submit_block(&" ".repeat(4097)), 413, "body_too_large", "4096");
    assert_error(member.call_chain_api("PUT", "/v1/blocks", ""), 405, "method_not_allowed", "POST");
    assert_error(member.call_chain_api("POST", "/v1/rosters/1", ""), 405, "method_not_allowed", "PUT");
    assert_error(member.call_chain_api("PUT", "/v1/rosters/-1", ""), 400, "invalid_parameter", "epoch");
    assert!(node.lock_script().blocks.is_empty());
    for (error, status, code) in [
        (BlockError::BacklogFull { limit: 9 }, 429, "backlog_full"),
        (BlockError::TooManyCandidates { height: 1, limit: 9 }, 429, "too_many_candidates"),
        (BlockError::BelowFirstHeight { height: 1, first_height: 9 }, 422, "invalid_block"),
    ] {
        node.lock_script().block_error = Some(error);
        assert_error(submit_block(&encode_block()), status, code, "9");
    }
}

#[test]
fn refuses_oversized_requests_without_reading_them() {
    let network = Network::create();
    let config = &network.members[0].config;
    let _node = ScriptedNode::start(config);
    let head = format!("PUT /v1/rosters/1 HTTP/1.1\r\nauthorization: Bearer {TOKEN}\r\n");
    let chunked_block = format!(
        "POST /v1/blocks HTTP/1.1\r\nauthorization: Bearer {TOKEN}\r\ntransfer-encoding: chunked\r\n\r\n"
    );
    for (request, expected) in [
        (format!("{head}content-length: 1000000000000\r\n\r\n"), "HTTP/1.1 413"),
        (format!("{chunked_block}ffffff\r\n{}", " ".repeat(5000)), "HTTP/1.1 413"),
        (format!("{head}padding: {}", "x".repeat(17 << 10)), "HTTP/1.1 431"),
    ] {
        let mut stream = TcpStream::connect(config.chain_listen).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(status_line, expected.as_bytes());
    }
    let mut streams: Vec<_> = (0..257).map(|_| TcpStream::connect(config.chain_listen).unwrap()).collect();
    assert_closed(streams.last_mut().unwrap());
}

#[test]
fn limits_request_headers_on_the_chain_and_client_ports() {
    let network = Network::create();
    let config = &network.members[0].config;
    let _node = ScriptedNode::start(config);
    let head = format!("GET /v1/blocks HTTP/1.1\r\nauthorization: Bearer {TOKEN}\r\n");
    assert_header_limits(config.chain_listen, &head, 16 << 10, 200);
    assert_header_limits(config.client_listen, "GET /healthz HTTP/1.1\r\n", 32 << 10, 200);
}

#[test]
fn stores_accepted_rosters_and_resubmits_them_after_a_crash() {
    let network = Network::create();
    let (member, members) = (&network.members[0], network.list_identities());
    let submit_roster = |epoch: u64, members: &[_]| {
        member.call_chain_api("PUT", &format!("/v1/rosters/{epoch}"), json!({"members": members}).to_string())
    };
    let node = ScriptedNode::start(&member.config);
    assert_error(submit_roster(1, &members[..3]), 422, "invalid_roster", "member_count 3");
    let mut forged = members.clone();
    forged[2].proof_of_possession = forged[1].proof_of_possession;
    assert_error(submit_roster(1, &forged), 422, "invalid_roster", "proof_of_possession of member 2");
    assert_eq!(submit_roster(1, &members).0, 200);
    assert_error(submit_roster(1, &forged), 422, "invalid_roster", "proof_of_possession of member 2");
    node.lock_script().roster_error = Some(RosterError::PredecessorUnknown { epoch: 2 });
    assert_error(submit_roster(2, &members), 503, "predecessor_unknown", "retry");
    node.lock_script().roster_error = Some(RosterError::AlreadyFixed { epoch: 1 });
    let reversed: Vec<_> = members.iter().rev().cloned().collect();
    assert_error(submit_roster(1, &reversed), 409, "roster_fixed", "epoch 1");
    drop(node);

    let node = ScriptedNode::start(&member.config);
    wait_until(|| !node.lock_script().rosters.is_empty());
    let (epoch, roster) = node.lock_script().rosters[0].clone();
    assert_eq!((epoch, roster.get_members()), (1, &members[..]));
    assert_eq!(std::fs::read_dir(member.config.data_directory.join("rosters")).unwrap().count(), 1);
}

#[test]
fn keeps_a_stored_roster_that_was_too_late_across_a_restart() {
    let network = Network::create();
    let (member, body) = (&network.members[0], json!({"members": network.list_identities()}));
    let node = ScriptedNode::start(&member.config);
    assert_eq!(member.call_chain_api("PUT", "/v1/rosters/1", body.to_string()).0, 200);
    drop(node);

    let node = ScriptedNode::start_with_roster_error(&member.config, &RosterError::AlreadyFixed { epoch: 1 });
    wait_until(|| !node.lock_script().rosters.is_empty());
    // A submission waits for the end of the resubmission.
    assert_eq!(member.call_chain_api("PUT", "/v1/rosters/1", body.to_string()).0, 409);
    let (status, roster) = member.call_chain_api("GET", "/v1/rosters/1", "");
    assert_eq!((status, &roster["members"]), (200, &body["members"]));
}

/// Starts member 0 with only `height` of `chain` in its history.
fn start_with_height(network: &Network, chain: &TestChain, height: u64) -> ScriptedNode {
    let config = &network.members[0].config;
    write_anchor_file(&config.anchor_file, &chain.anchor).unwrap();
    let node = ScriptedNode::start(config);
    node.emit_effect(Effect::StoreHistory(vec![chain.sign_height(height)]));
    wait_until(|| node.lock_script().effects.is_empty());
    node
}

#[test]
fn compares_a_block_of_a_final_height_with_the_history_or_asks_for_a_retry() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let node = start_with_height(&network, &chain, 2);
    node.lock_script().block_verdict = Some(Verdict::Historical);
    let submit_block =
        |block: Block| network.members[0].call_chain_api("POST", "/v1/blocks", json!(block).to_string());
    let body = chain.build_body(2);
    let stored = Block {
        height: 2,
        round: body.round,
        block_hash: Bytes(body.block_hash),
        parent_hash: Bytes(body.parent_hash),
    };
    assert_eq!(submit_block(stored), (200, json!({"height": 2, "block_hash": stored.block_hash})));
    for block in [
        Block { block_hash: BLOCK.block_hash, ..stored },
        Block { parent_hash: BLOCK.parent_hash, ..stored },
        Block { round: BLOCK.round, ..stored },
    ] {
        assert_eq!(submit_block(block).1["can_become_final"], false, "{block:?}");
    }
    assert_error(submit_block(BLOCK), 503, "history_unavailable", "height 1");
}

#[test]
fn compares_the_roster_of_an_ended_epoch_with_the_history_or_asks_for_a_retry() {
    let (network, mut chain) = (Network::create(), TestChain::new(1, 4));
    let members = network.list_identities();
    chain.committee_root = compute_committee_root(&members).0;
    let node = start_with_height(&network, &chain, 101);
    let submit_roster = |epoch: u64, members: &[_]| {
        node.lock_script().roster_error = Some(RosterError::Historical { epoch });
        let body = json!({"members": members}).to_string();
        network.members[0].call_chain_api("PUT", &format!("/v1/rosters/{epoch}"), body)
    };
    assert_eq!(submit_roster(1, &members).0, 200);
    assert_error(
        submit_roster(1, &Vec::from_iter(members.iter().rev().cloned())),
        409,
        "roster_fixed",
        "epoch 1",
    );
    assert_error(submit_roster(2, &members), 503, "history_unavailable", "epoch 2");
}

#[test]
fn conditional_request_replaces_no_stored_roster() {
    let network = Network::create();
    let (member, mut members) = (&network.members[0], network.list_identities());
    let _node = ScriptedNode::start(&member.config);
    for expected in ["HTTP/1.1 200", "HTTP/1.1 412"] {
        let body = json!({"members": members}).to_string();
        let mut stream = TcpStream::connect(member.config.chain_listen).unwrap();
        let head = format!("PUT /v1/rosters/1 HTTP/1.1\r\nauthorization: Bearer {TOKEN}\r\nif-none-match: *");
        write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(status_line, expected.as_bytes());
        members.reverse();
    }
    assert_eq!(
        member.call_chain_api("GET", "/v1/rosters/1", "").1,
        json!({"members": network.list_identities()})
    );
}

#[test]
fn reports_only_a_final_height_that_the_history_has_synced() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let (member, node) = (&network.members[0], start_with_height(&network, &chain, 1));
    // A jump has raised the final height, and has stored nothing yet.
    node.lock_script().final_height = Some(200);
    assert_error(member.call_chain_api("GET", "/v1/blocks", ""), 503, "history_unavailable", "height 200");
    node.lock_script().final_height = Some(1);
    assert_eq!(member.call_chain_api("GET", "/v1/blocks", "").1["final_height"], 1);
    drop(node);
    let history =
        pelagic_history::History::open_read_only(member.config.data_directory.join("history"), &chain.anchor);
    assert_eq!(history.unwrap().get_highest_synced_height(), Some(1));
}
