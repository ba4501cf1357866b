//! The participation report on real validators and a relay, and its commands.

use std::time::Duration;

use pelagic_test_support::{MockResponse, MockServer, fetch_url};
use serde_json::{Value, json};

use crate::support::network::{EPOCH_LENGTH, Network, derive_main_block};
use crate::support::node::fetch_json;
use crate::support::process::Workspace;
use crate::support::{PortBlock, TIMEOUT, wait_until};

/// A height counts once the deadline of its votes has passed.
const VOTE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Finalizes `epoch` with the blocks of the first three members only. Returns whether its seal has a report.
fn run_epoch(network: &Network, epoch: u64) -> bool {
    let last_height = (epoch + 1) * EPOCH_LENGTH;
    for height in epoch * EPOCH_LENGTH + 1..=last_height {
        if height == last_height {
            std::thread::sleep(VOTE_TIMEOUT);
        }
        network.nodes[..3].iter().for_each(|node| node.submit_block(&derive_main_block(height)));
        network.nodes[..4].iter().for_each(|node| _ = node.wait_for_height(height));
    }
    let url = format!("{}/v1/epochs/{epoch}/participation", network.nodes[0].client_url);
    wait_until("a seal", TIMEOUT, || {
        let response = fetch_url(&url);
        (response.parse_json()["error"]["code"] != "report_pending").then_some(response.status == 200)
    })
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn member_without_blocks_scores_0_and_a_new_disk_and_a_relay_serve_the_report() {
    let (mut network, relay_ports) = (Network::start(4), PortBlock::reserve());
    let (anchor, url) = (network.locate_file(0, "anchor.json"), network.nodes[0].client_url.clone());
    let fetch_options = |url: &str| format!("--anchor {} --url {url}", anchor.display());
    network.workspace.expect_failure(&format!("participation 0 {}", fetch_options(&url)), 1, "has not ended");
    // In so short an epoch, the random ranking can leave a member without a sample.
    let epoch = (0..8).find(|epoch| run_epoch(&network, *epoch)).expect("no epoch has a report");

    network.kill_nodes([3]);
    std::fs::remove_dir_all(network.locate_file(3, "data")).unwrap();
    network.start_nodes([3]);
    let relay_address = format!("127.0.0.1:{}", relay_ports.base_port);
    let relay_options = format!("--upstream {url} --listen {relay_address} --data-directory relay");
    let _relay = network
        .workspace
        .spawn_command(&format!("relay --anchor {} {relay_options}", anchor.display()), "relay.log");
    let committee_root = fetch_json(&format!("{url}/v1/epochs/{epoch}")).unwrap()["committee_root"].take();
    for url in [url, network.nodes[3].client_url.clone(), format!("http://{relay_address}")] {
        let report_url = format!("{url}/v1/epochs/{epoch}/participation");
        wait_until("the report", TIMEOUT, || fetch_json(&report_url)?.get("scores").map(drop));
        let text =
            network.workspace.expect_success(&format!("participation {epoch} {}", fetch_options(&url)));
        let report: Value = serde_json::from_str(&text).unwrap();
        assert_eq!(
            (&report["scores"], &report["committee_root"]),
            (&json!([100, 100, 100, 0]), &committee_root)
        );
        for contents in [text.into_bytes(), fetch_url(format!("{report_url}.bin")).body.to_vec()] {
            network.workspace.write_file("report", contents);
            let command = format!("verify-participation --anchor {} report", anchor.display());
            assert!(network.workspace.expect_success(&command).ends_with("2       100%\n3         0%\n"));
        }
    }
}

#[test]
fn commands_reject_a_forged_report_and_one_of_another_epoch() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../../vectors/participation.json")).unwrap();
    let (workspace, cases) = (Workspace::new(), &vectors["cases"]);
    workspace.write_file("anchor.json", vectors["anchor"].to_string());
    let [valid, forged] = [0, 3].map(|index| cases[index]["encoded"].as_str().unwrap().to_string());
    let verify_command = "verify-participation --anchor anchor.json";
    let summary = workspace.expect_success(&format!("{verify_command} --epoch 3 0x{valid}"));
    assert!(summary.starts_with("valid: epoch 3, 5/7 witnesses"), "{summary}");
    workspace.expect_failure(&format!("{verify_command} --epoch 4 {valid}"), 1, "is of epoch 3; expected 4");
    workspace.expect_failure(&format!("{verify_command} {forged}"), 1, "invalid under the group public key");
    workspace.expect_failure(&format!("{verify_command} absent.json"), 2, "neither an existing file nor hex");

    let [honest, forger] = [&valid, &forged].map(|encoded| {
        let body = json!({"encoded": encoded}).to_string();
        MockServer::start(move |_| MockResponse::from_body(&body))
    });
    let denier =
        MockServer::start(|_| MockResponse::from_error(404, json!({"code": "no_report", "message": ""})));
    let build_command = |epoch: u64, servers: &[&MockServer]| {
        let urls = Vec::from_iter(servers.iter().map(|server| server.url.as_str())).join(",");
        format!("participation {epoch} --anchor anchor.json --format hex --url {urls}")
    };
    assert_eq!(workspace.expect_success(&build_command(3, &[&forger, &honest])).trim(), valid);
    workspace.expect_failure(&build_command(3, &[&forger]), 1, "invalid under the group public key");
    workspace.expect_failure(&build_command(4, &[&honest]), 1, "is of epoch 3; expected 4");
    workspace.expect_failure(&build_command(3, &[&denier]), 1, "no server has a participation report");
}
