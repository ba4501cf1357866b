//! Catching up through relays.

use pelagic_node::NodeConfig;
use pelagic_protocol::Input;
use pelagic_test_support::{MockResponse, MockServer, TestChain};
use serde_json::json;

use crate::support::{Network, ScriptedNode};

#[test]
fn passes_a_relays_certificate_and_committee_to_a_recovering_validator() {
    let (network, chain) = (Network::create(), TestChain::new(1, 4));
    let certificate = chain.sign_height(250);
    let latest = json!({"epoch": 2, "encoded": pelagic_certificate::encode_hex(&certificate.encode())});
    let epoch = json!({"epoch": 2, "members": network.list_identities()});
    let relay = MockServer::start(move |path| match path {
        "/v1/certificates/latest" => MockResponse::from_body(latest.to_string()),
        "/v1/epochs/2" => MockResponse::from_body(epoch.to_string()),
        _ => MockResponse::from_error(404, json!({"code": "not_found", "message": path})),
    });
    let broken_relay = MockServer::start(|_| MockResponse::from_body(r#"{"epoch": 2, "encoded": "zz"}"#));
    let silent_relay = MockServer::start(|_| MockResponse::from_silence());
    let relays = vec![silent_relay.url, broken_relay.url, relay.url];
    let node = ScriptedNode::start(&NodeConfig { relays, ..network.members[0].config.clone() });
    node.lock_script().is_recovering = true;
    node.wait_for_input(
        |input| matches!(input, Input::FinalCertificate(bytes) if *bytes == certificate.encode()),
    );
    let members = network.list_identities();
    node.wait_for_input(
        |input| matches!(input, Input::CommitteeHint(committee) if committee.get_members() == members),
    );
}
