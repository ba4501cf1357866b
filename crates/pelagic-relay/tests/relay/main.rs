//! Runs relays between honest, failing and lying upstreams and an independent HTTP client.

mod discovery;
mod freshness;
mod segments;
mod upstreams;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use pelagic_certificate::{decode_hex_array, encode_hex};
use pelagic_progress::{PROGRESS_PATH, Progress, ProgressRequest};
use pelagic_relay::{Relay, RelayError, RelayOptions};
use pelagic_test_support::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(1, 400));

/// A relay that stops when dropped.
struct RunningRelay {
    url: String,
    _runtime: Runtime,
}

impl RunningRelay {
    fn start(directory: impl AsRef<Path>, upstream_urls: &[&str]) -> Self {
        Self::start_with(&build_options(directory.as_ref(), upstream_urls))
    }

    fn start_with(options: &RelayOptions) -> Self {
        let relay = Relay::start(&CHAIN.anchor, options).unwrap();
        let url = format!("http://{}", relay.get_local_address());
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        runtime.spawn(relay.run());
        Self { url, _runtime: runtime }
    }

    fn start_ready(directory: impl AsRef<Path>, upstream_urls: &[&str]) -> Self {
        let relay = Self::start(directory, upstream_urls);
        wait_until(|| relay.fetch_path("/readyz").status == 200);
        relay
    }

    fn fetch_path(&self, path: &str) -> HttpResponse {
        fetch_url(format!("{}{path}", self.url))
    }

    fn fetch_latest_height(&self) -> Value {
        self.fetch_path("/v1/certificates/latest").parse_json()["height"].clone()
    }

    fn open_stream(&self, from: u64) -> EventReader {
        EventReader::open(format!("{}/v1/certificates/stream?from={from}", self.url), &[])
    }
}

fn build_options(directory: &Path, upstream_urls: &[&str]) -> RelayOptions {
    let upstreams = upstream_urls.iter().map(|url| url.parse().unwrap()).collect();
    let options = RelayOptions::new(upstreams, ([127, 0, 0, 1], 0).into(), directory.to_owned());
    RelayOptions { operator_networks: pelagic_http::LOOPBACK_NETWORKS.to_vec(), ..options }
}

/// Starts a validator whose committee's chain ends at `last_height`.
fn start_validator(last_height: u64) -> (Origin, Arc<TestValidator>) {
    let (origin, validator) = Origin::start_validator(&CHAIN);
    origin.publish_certificates(&CHAIN.sign_range(1..=last_height));
    (origin, validator)
}

fn start_origin(last_height: u64) -> Origin {
    start_validator(last_height).0
}

/// Starts a validator that trails its committee, and so gets no proof, but claims to be current.
fn start_trailing_validator(last_height: u64) -> (Origin, Arc<TestValidator>) {
    let (origin, validator) = start_validator(last_height);
    set_progress(&validator, |progress| progress.proofs.clear());
    (origin, validator)
}

fn set_progress(validator: &TestValidator, modify_progress: fn(&mut Progress)) {
    *validator.modify_progress.lock().unwrap() = modify_progress;
}

/// Returns a current validator's answer to the request for `target`.
fn build_progress_response(target: &str, final_height: u64) -> MockResponse {
    let request = ProgressRequest::parse_query(target.split_once('?').unwrap_or_default().1).unwrap();
    MockResponse::from_body(json!(CHAIN.build_progress(&request, Some(final_height))).to_string())
}

/// Checks this for 2 s after each relay has connected to an upstream.
fn assert_latest_is_withheld(relays: &[&RunningRelay]) {
    wait_until(|| {
        relays.iter().all(|relay| fetch_metric(&relay.url, "pelagic_relay_connected_upstreams") > 0)
    });
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(2) {
        for relay in relays {
            relay.fetch_path("/v1/certificates/latest").assert_error(503, "catching_up");
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Without these heartbeats, the relay would count the upstream as failed every 5 s.
fn build_idle_stream() -> MockResponse {
    MockResponse::from_body(b":\n\n".repeat(1000)).send_in_parts(3, Duration::from_millis(100))
}

#[test]
fn limits_request_headers() {
    let (origin, directory) = (start_origin(1), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    let address = relay.url.trim_start_matches("http://").parse().unwrap();
    assert_header_limits(address, "GET /v1/info HTTP/1.1\r\n", 32 << 10, 200);
}

#[test]
fn full_relay_answers_a_monitor_whose_request_trails_many_connections() {
    use std::io::{Read, Write};

    let (origin, directory) = (start_origin(1), TempDir::new().unwrap());
    let options = build_options(directory.path(), &[&origin.url]);
    let relay = RunningRelay::start_with(&RelayOptions { max_connections: 1.try_into().ok(), ..options });
    let connect_socket = || std::net::TcpStream::connect(relay.url.trim_start_matches("http://")).unwrap();
    let _admitted_socket = connect_socket();
    // An attempt also fails if this thread is suspended for the 500 ms that a request may take.
    wait_until(|| {
        let mut monitor = connect_socket();
        let _idle_sockets = [(); 100].map(|()| connect_socket());
        relay.fetch_path("/readyz").assert_error(503, "too_many_connections");
        let mut response = String::new();
        let _ = monitor
            .write_all(b"GET /healthz HTTP/1.1\r\n\r\n")
            .and_then(|()| monitor.read_to_string(&mut response));
        response.starts_with("HTTP/1.1 200")
    });
}

#[test]
fn streams_through_two_tiers_from_an_empty_chain() {
    let (origin, directory) = (Origin::start_validator(&CHAIN).0, TempDir::new().unwrap());
    let upper = RunningRelay::start_ready(directory.path().join("upper"), &[&origin.url]);
    let lower = RunningRelay::start_ready(directory.path().join("lower"), &[&upper.url]);
    lower.fetch_path("/v1/certificates/1").assert_error(404, "not_final");
    let mut stream = lower.open_stream(1);
    for height in 1..=5 {
        origin.publish_certificates(&CHAIN.sign_range(height..=height));
        stream.assert_heights([height]);
    }
    assert_eq!(
        lower.fetch_path("/v1/certificates/5").body,
        CHAIN.sign_height(5).to_json("test-chain").as_bytes()
    );
    wait_until(|| {
        let status = lower.fetch_path("/v1/status").parse_json();
        let fields = ["state", "final_height", "epoch", "has_share", "connected_peers", "round_interval_ms"];
        json!(fields.map(|field| &status[field])) == json!(["active", 5, 0, false, 1, 500])
    });
}

#[test]
fn fails_over_without_gap_repeat_or_regression() {
    let (first, second, lagging) = (start_origin(5), start_origin(5), start_trailing_validator(1).0);
    let directory = TempDir::new().unwrap();
    let relay = RunningRelay::start_ready(&directory, &[&lagging.url, &first.url, &second.url]);
    assert_eq!(relay.fetch_latest_height(), 5, "U2");
    let mut stream = relay.open_stream(1);
    first.publish_certificates(&CHAIN.sign_range(6..=10));
    stream.assert_heights(1..=10);
    drop(first);
    for height in 6..=12 {
        second.publish_certificates(&CHAIN.sign_range(height..=height));
        assert!(relay.fetch_latest_height().as_u64() >= Some(10));
    }
    stream.assert_heights(11..=12);
    drop(second);
    lagging.publish_certificates(&CHAIN.sign_range(2..=40));
    stream.assert_heights(13..=40);
}

#[test]
fn stores_nothing_from_a_forging_upstream() {
    let forger = MockServer::start(|target| {
        let forged = TestChain::new(2, 400).sign_height(4);
        match target {
            _ if target.contains("latest") => MockResponse::from_body(CHAIN.sign_height(3).encode()),
            _ if target.contains("stream") => MockResponse::from_events([&*forged]),
            _ => MockResponse::from_body(TestChain::new(2, 400).sign_height(1).encode()),
        }
    });
    let (origin, directory) = (start_origin(3), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&forger.url, &origin.url]);
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_invalid_responses_total") >= 2);
    relay.fetch_path("/v1/certificates/4").assert_error(404, "not_final");
    origin.publish_certificates(&CHAIN.sign_range(4..=4));
    for height in 1..=4 {
        let expected = CHAIN.sign_height(height).to_json("test-chain").into_bytes();
        wait_until(|| relay.fetch_path(&format!("/v1/certificates/{height}")).body == expected);
    }
}

#[test]
fn withholds_latest_after_restart_until_an_upstream_is_as_high() {
    let (origin, (lagging, validator), directory) =
        (start_origin(6), start_trailing_validator(2), TempDir::new().unwrap());
    drop(RunningRelay::start_ready(&directory, &[&origin.url]));
    let relay = RunningRelay::start(&directory, &[&lagging.url]);
    assert_latest_is_withheld(&[&relay]);
    relay.open_stream(1).assert_heights(1..=6);
    lagging.publish_certificates(&CHAIN.sign_range(3..=6));
    set_progress(&validator, |_| {});
    wait_until(|| relay.fetch_latest_height() == 6);
}

#[test]
fn withholds_latest_after_the_loss_of_its_highest_records() {
    let (origin, (lagging, validator), directory) =
        (start_origin(40), start_trailing_validator(39), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    drop(origin);
    let records =
        File::options().write(true).open(directory.path().join("history/certificates-v1-305.bin")).unwrap();
    records.write_all_at(b"corrupt", 39 * 309 + 50).unwrap();
    relay.fetch_path("/v1/certificates/40").assert_error(503, "history_unavailable");
    drop(relay);
    let relay = RunningRelay::start(&directory, &[&lagging.url]);
    assert_latest_is_withheld(&[&relay]);
    lagging.publish_certificates(&[CHAIN.sign_height(40)]);
    set_progress(&validator, |_| {});
    wait_until(|| relay.fetch_latest_height() == 40);
}

#[test]
fn repairs_a_corrupt_record_that_no_client_reads() {
    let (origin, directory) = (start_origin(40), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    let records =
        File::options().write(true).open(directory.path().join("history/certificates-v1-305.bin")).unwrap();
    records.write_all_at(b"corrupt", 50).unwrap();
    wait_until(|| fetch_metric(&relay.url, "pelagic_http_corrupt_records_total") == 1);
    wait_until(|| fetch_metric(&relay.url, "pelagic_http_missing_heights") == 0);
}

#[test]
fn serves_latest_first_and_backfills_what_upstreams_have() {
    let (origin, directory) = (Origin::start_validator(&CHAIN).0, TempDir::new().unwrap());
    origin.publish_certificates(&CHAIN.sign_range(19_990..=20_010));
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    assert_eq!(relay.fetch_latest_height(), 20_010);
    wait_until(|| fetch_metric(&relay.url, "pelagic_http_missing_heights") == 19_989);
    relay.fetch_path("/v1/certificates/19989").assert_error(503, "history_unavailable");
    relay.open_stream(19_990).assert_heights(19_990..=20_010);
    origin.publish_certificates(&CHAIN.sign_range(1..=30));
    wait_until(|| fetch_metric(&relay.url, "pelagic_http_missing_heights") == 19_959);
}

#[test]
fn repairs_a_corrupt_record() {
    let (origin, directory) = (start_origin(5), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    let records =
        File::options().write(true).open(directory.path().join("history/certificates-v1-305.bin")).unwrap();
    for height in [3, 5] {
        records.write_all_at(b"corrupt", (height - 1) * 309 + 50).unwrap();
        let path = format!("/v1/certificates/{height}");
        relay.fetch_path(&path).assert_error(503, "history_unavailable");
        wait_until(|| {
            relay.fetch_path(&path).body == CHAIN.sign_height(height).to_json("test-chain").as_bytes()
        });
    }
}

/// The roots of the members of seeds 1 and 2, from an independent implementation of RFC 6962.
const COMMITTEE_ROOTS: [&str; 2] = [
    "ec182b3f46fc2d6211534a1f80112d202ca00805c4b45c7b40a2295331795d71",
    "a1f1f951c0cb323bb360eca7089cda7d5b1f6e14c79d660a7e2d4302cee834b9",
];

fn build_members(seed: u8) -> Vec<Value> {
    let build_member = |index| {
        json!({
            "address": format!("127.0.0.1:{index}"),
            "vote_key": encode_hex(&[seed; 96]),
            "proof_of_possession": encode_hex(&[index; 48]),
            "transport_key": encode_hex(&[index; 32]),
            "authentication_key": encode_hex(&[index; 48]),
        })
    };
    (1..=5).map(build_member).collect()
}

/// Starts an upstream whose epoch documents list the members of `members_seed` under the root of `root_seed`.
fn start_epoch_upstream(members_seed: u8, root_seed: u8) -> MockServer {
    let mut chain = CHAIN.clone();
    chain.committee_root = decode_hex_array(COMMITTEE_ROOTS[0]).unwrap();
    MockServer::start(move |target| match target.strip_prefix("/v1/epochs/").map(str::parse::<u64>) {
        Some(Ok(epoch)) => {
            let (members, root) = (build_members(members_seed), COMMITTEE_ROOTS[usize::from(root_seed) - 1]);
            let mut document = json!({"epoch": epoch, "committee_root": root, "members": members});
            document["ceremonies"] =
                json!([{"transcript_root": encode_hex(&chain.build_body(1).transcript_root)}]);
            document["first_height"] = json!(epoch * 100 + 1);
            document["handoff_height"] = json!(epoch * 100 + 100);
            document["members_verified"] = json!(true);
            MockResponse::from_body(document.to_string())
        }
        _ if target.contains("stream") => build_idle_stream(),
        _ if target.starts_with(PROGRESS_PATH) => build_progress_response(target, 1),
        _ => MockResponse::from_body(chain.sign_height(1).encode()),
    })
}

#[test]
fn proxies_only_epoch_documents_that_match_the_certified_root() {
    let [wrong_members, wrong_root, honest] =
        [(2, 1), (2, 2), (1, 1)].map(|(members, root)| start_epoch_upstream(members, root));
    let directory = TempDir::new().unwrap();
    let relay = RunningRelay::start_ready(directory.path().join("a"), &[&wrong_members.url, &wrong_root.url]);
    relay.fetch_path("/v1/epochs/0").assert_error(503, "upstream_unavailable");
    let relay = RunningRelay::start_ready(
        directory.path().join("b"),
        &[&wrong_members.url, &wrong_root.url, &honest.url],
    );
    let document = relay.fetch_path("/v1/epochs/0").parse_json();
    assert_eq!(
        (&document["members"], &document["members_verified"]),
        (&json!(build_members(1)), &json!(true))
    );
    assert_eq!(relay.fetch_path("/v1/epochs/1").parse_json()["members_verified"], false);
    relay.fetch_path("/v1/epochs/2").assert_error(404, "unknown_epoch");
}

#[test]
fn names_the_cause_of_a_failed_start() {
    let (origin, directory) = (start_origin(1), TempDir::new().unwrap());
    let start_with = |options: RelayOptions| Relay::start(&CHAIN.anchor, &options).err().unwrap();
    let options = build_options(directory.path(), &[&origin.url]);
    let listen = origin.server.get_local_address();
    assert!(matches!(start_with(RelayOptions { listen, ..options.clone() }), RelayError::Listen { .. }));
    let max_connections = Some(std::num::NonZeroUsize::MAX);
    let error = start_with(RelayOptions { max_connections, ..options.clone() });
    assert!(matches!(error, RelayError::TooFewDescriptors { .. }));
    let _relay = RunningRelay::start(&directory, &[&origin.url]);
    assert!(start_with(options).to_string().contains("in use by another process"));
}
