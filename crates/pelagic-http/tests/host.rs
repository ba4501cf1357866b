//! Checks the routes that the host decides.

use std::sync::{Arc, Barrier};
use std::time::Instant;

use pelagic_http::{ApiError, Host, Server, ServerConfig, async_trait, bind_listener};
use pelagic_test_support::*;
use serde_json::{Value, json};

struct FailingHost;

#[async_trait]
impl Host for FailingHost {
    async fn get_status(&self) -> Value {
        json!({})
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        StaticHost.get_epoch(epoch).await
    }

    async fn get_members(&self) -> Result<Value, ApiError> {
        Ok(json!({"epoch": 3, "members": []}))
    }

    async fn get_evidence(&self) -> Result<Value, ApiError> {
        Ok(json!({"evidence": []}))
    }

    async fn check_health(&self) -> Result<(), ApiError> {
        Err(ApiError::unavailable("stuck", "the protocol thread is stuck"))
    }

    async fn check_readiness(&self) -> Result<(), ApiError> {
        Err(ApiError::unavailable("no_share", "this member has no share"))
    }

    async fn render_metrics(&self) -> String {
        String::new()
    }
}

/// Suspends a request for a round between two waits at the barrier.
struct RestoringHost(Arc<Barrier>);

#[async_trait]
impl Host for RestoringHost {
    async fn get_status(&self) -> Value {
        json!({})
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        StaticHost.get_epoch(epoch).await
    }

    async fn restore_round(&self, _round: u64) {
        self.0.wait();
        self.0.wait();
    }

    async fn render_metrics(&self) -> String {
        String::new()
    }
}

fn start_server(host: impl Host) -> (Server, String) {
    start_configured_server(
        host,
        ServerConfig {
            operator_networks: pelagic_http::LOOPBACK_NETWORKS.to_vec(),
            ..ServerConfig::for_node()
        },
    )
}

fn start_configured_server(host: impl Host, config: ServerConfig) -> (Server, String) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let server = Server::start(listener, config, Arc::new(host)).unwrap();
    let url = format!("http://{}", server.get_local_address());
    (server, url)
}

#[test]
fn shows_health_of_members_only_to_an_operator() {
    let (_node, url) = start_server(FailingHost);
    for name in [
        "Forwarded",
        "Via",
        "X-Forwarded-For",
        "X-Real-IP",
        "Pelagic-Require-Ready",
        "Pelagic-Prefer-Ready",
        "Origin",
    ] {
        fetch_response("GET", &format!("{url}/v1/members"), &[(name, "1")])
            .assert_error(403, "operators_only");
    }
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let relay =
        Server::start(listener, ServerConfig::for_relay(std::num::NonZeroUsize::MIN), Arc::new(FailingHost))
            .unwrap();
    let refusal = fetch_url(format!("http://{}/v1/members", relay.get_local_address()));
    refusal.assert_error(403, "operators_only");
    assert!(
        refusal.parse_json()["error"]["message"]
            .as_str()
            .unwrap()
            .contains(&pelagic_http::OPERATOR_ADDRESS.to_string())
    );
}

/// A TCP proxy on the node's own host connects from loopback, and adds no header.
#[test]
fn shows_health_of_members_to_no_client_of_a_local_tcp_proxy() {
    let (_node, url) = start_configured_server(FailingHost, ServerConfig::for_node());
    let proxy_url = SlowLink::new(u32::MAX).start_proxy(&url);
    assert_eq!(
        fetch_url(format!("{proxy_url}/v1/members")).status,
        403,
        "the health of the members is public"
    );
}

#[test]
fn host_decides_health_readiness_and_documents() {
    let (server, url) = start_server(FailingHost);
    server.set_ready(true);
    fetch_url(format!("{url}/healthz")).assert_error(503, "stuck");
    fetch_url(format!("{url}/readyz")).assert_error(503, "no_share");
    assert_eq!(fetch_url(format!("{url}/v1/members")).parse_json(), json!({"epoch": 3, "members": []}));
    assert_eq!(fetch_url(format!("{url}/v1/evidence")).parse_json(), json!({"evidence": []}));
}

#[test]
fn documents_that_the_host_lacks_are_not_found() {
    let (_server, url) = start_server(StaticHost);
    for path in ["members", "evidence"] {
        fetch_url(format!("{url}/v1/{path}")).assert_error(404, "unknown_path");
    }
}

#[test]
fn final_age_counts_from_the_last_new_height() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start(&chain.anchor);
    origin.publish_certificates(&chain.build_unsigned_range(1..=1));
    let (server, url) = start_server(StaticHost);
    server.attach_history(Arc::clone(&origin.history));
    let fetch_age = || fetch_url(format!("{url}/v1/status")).parse_json()["final_age_ms"].as_u64();
    server.publish_height(1);
    assert_eq!(fetch_age(), None, "height 1 was stored before the start");
    for height in [2, 3] {
        let start = Instant::now();
        server.publish_height(height);
        assert!(u128::from(fetch_age().unwrap()) <= start.elapsed().as_millis());
        wait_until(|| fetch_age() >= Some(50));
        server.publish_height(height);
        assert!(fetch_age() >= Some(50));
    }
}

#[test]
fn status_has_the_server_time() {
    let (_server, url) = start_server(StaticHost);
    let read_clock_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let start_ms = read_clock_ms();
    let status = fetch_url(format!("{url}/v1/status")).parse_json();
    assert!((start_ms..=read_clock_ms()).contains(&status["server_time_ms"].as_u64().unwrap()));
}

#[test]
fn request_that_spans_the_end_of_a_catch_up_calls_no_final_round_pending() {
    let (chain, barrier) = (TestChain::new(1, 4), Arc::new(Barrier::new(2)));
    let origin = Origin::start(&chain.anchor);
    let (server, url) = start_server(RestoringHost(Arc::clone(&barrier)));
    server.attach_history(Arc::clone(&origin.history));
    server.publish_height(1);
    let round_url = format!("{url}/v1/rounds/{}", TestChain::compute_round(3));
    std::thread::scope(|scope| {
        let request = scope.spawn(|| fetch_url(&round_url));
        barrier.wait();
        origin.publish_certificates(&chain.build_unsigned_range(1..=3));
        server.publish_height(3);
        server.set_ready(true);
        barrier.wait();
        request.join().unwrap().assert_error(503, "catching_up");
    });
    assert_eq!(fetch_url(&round_url).parse_json()["height"], 3);
}
