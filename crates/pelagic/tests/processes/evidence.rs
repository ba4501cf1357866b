//! Proof of misbehavior, from the node that sees it to its offline verification.

use std::path::Path;

use pelagic_node::StoppedNode;
use pelagic_test_support::{TestChain, fetch_url};
use serde_json::Value;

use crate::support::devnet::Devnet;
use crate::support::node::{Node, fetch_json};
use crate::support::process::Workspace;
use crate::support::{TIMEOUT, wait_until};

fn run_for_json(workspace: &Workspace, arguments: &str) -> Value {
    serde_json::from_str(&workspace.expect_success(arguments)).unwrap()
}

#[test]
#[ignore = "needs pelagic-testbed beside the pelagic binary"]
fn dishonest_member_is_proved_offline() {
    let devnet = Devnet::start("--validators 4 --round-interval-ms 100 --epoch-length 60 --churn 0");
    let (nodes, workspace) = (devnet.list_nodes(), &devnet.workspace);
    nodes[3].wait_for_height(1);
    devnet.kill_node(&nodes[3]);
    let mut command = nodes[3].command.clone();
    command[0] = Path::new(&command[0]).with_file_name("pelagic-testbed").display().to_string();
    command.push(r#"--behavior={"combined": ["double_votes", {"bad_sub_shares": {"percent": 50}}]}"#.into());
    let link_faults =
        r#"{"blocked_senders": [], "blocked_recipients": [], "delays_ms": {}, "send_delays_ms": {}}"#;
    workspace.write_file("devnet/validators/validator-0003/link-faults.json", link_faults);
    let _dishonest = Node { command, ..nodes[3].clone() }.restart();

    let url = &nodes[0].client_url;
    let expected_member = fetch_json(&format!("{url}/v1/epochs/0")).unwrap()["members"][3].take();
    let ids = ["double_vote", "invalid_dealing"].map(|kind| {
        let (id, mut document) = wait_until(kind, TIMEOUT, || {
            let items = fetch_json(&format!("{url}/v1/evidence"))?["evidence"].as_array()?.clone();
            assert!(items.iter().all(|item| item["index"] == 3), "{items:?}");
            let id = items.iter().rfind(|item| item["kind"] == kind)?["id"].as_str()?.to_owned();
            fetch_json(&format!("{url}/v1/evidence/{id}")).map(|document| (id, document))
        });
        assert_eq!(run_for_json(workspace, &format!("evidence {id} --url {url}")), document);
        let utf16_units = Vec::from_iter(format!("\u{feff}{document}\r\n").encode_utf16());
        workspace
            .write_file("proof.json", Vec::from_iter(utf16_units.into_iter().flat_map(u16::to_le_bytes)));
        let finding = run_for_json(workspace, "verify-evidence --anchor devnet/anchor.json proof.json");
        assert_eq!((&finding["kind"], &finding["member"]), (&kind.into(), &expected_member));

        let unbound = serde_json::json!({"version": 1, "proof": document["proof"]});
        workspace.write_file("unbound.json", format!("\u{feff}{unbound}\r\n"));
        let arguments = "verify-evidence --anchor devnet/anchor.json unbound.json";
        workspace.expect_failure(arguments, 1, "no chain_binding");
        assert_eq!(run_for_json(workspace, &format!("{arguments} --genesis devnet/genesis.json")), finding);

        workspace.write_file("other.json", TestChain::new(1, 4).anchor.to_json());
        workspace.expect_failure(
            "verify-evidence --anchor other.json proof.json",
            1,
            "a certificate in the proof",
        );
        let vote_key = expected_member["vote_key"].as_str().unwrap();
        document["proof"] = document["proof"].as_str().unwrap().replace(vote_key, &"a".repeat(192)).into();
        workspace.write_file("proof.json", document.to_string());
        workspace.expect_failure("verify-evidence --anchor devnet/anchor.json proof.json", 1, "the members");
        id
    });
    fetch_url(format!("{url}/v1/evidence/log-1")).assert_error(404, "unknown_evidence");

    devnet.kill_node(&nodes[0]);
    for id in ids {
        let arguments = format!("evidence {id} --config devnet/validators/validator-0000/node.toml");
        workspace.write_file("proof.json", workspace.expect_success(&arguments));
        workspace.expect_success("verify-evidence --anchor devnet/anchor.json proof.json");
    }
}

#[test]
fn conflict_is_exported_from_a_node_that_refuses_to_start() {
    let devnet = Devnet::start("--validators 4 --no-chain");
    let (node, workspace, chain) = (&devnet.list_nodes()[0], &devnet.workspace, TestChain::new(1, 4));
    node.wait_for_status("has started", TIMEOUT, |_| true);
    devnet.kill_node(node);
    let mut rival = chain.build_body(3);
    rival.block_hash[0] ^= 1;
    let blob = borsh::to_vec(&[chain.sign_height(3).encode(), chain.sign_body(rival).encode()]).unwrap();
    StoppedNode::open(&node.data_directory).unwrap().get_store().write_blob("conflict-3", &blob).unwrap();
    let mut restarted = node.restart();
    restarted.wait_for_output("conflict-3 holds two conflicting certificates");
    assert_eq!(restarted.wait_for_exit().code(), Some(4));

    let arguments = "evidence --config devnet/validators/validator-0000/node.toml";
    assert_eq!(run_for_json(workspace, arguments)["evidence"][0]["id"], "conflict-3");
    workspace.write_file("proof.json", workspace.expect_success(&format!("{arguments} conflict-3")));
    workspace.write_file("anchor.json", chain.anchor.to_json());
    let finding = run_for_json(workspace, "verify-evidence --anchor anchor.json proof.json");
    assert_eq!(finding, serde_json::json!({"kind": "conflict", "height": 3, "member": null}));
}
