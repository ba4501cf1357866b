//! Runs the client API behind real nginx with `deploy/nginx/pelagic.conf`, and reads it over TLS.
//!
//! It needs `nginx`, `openssl` and `curl` on `PATH`: `cargo test -p pelagic-http --test nginx -- --ignored`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pelagic_http::{ApiError, Host, async_trait};
use pelagic_test_support::*;
use rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES;
use serde_json::Value;
use tungstenite::WebSocket;

/// A relay that has caught up, and can lose its upstreams.
#[derive(Default)]
struct RelayHost {
    is_cut_off: AtomicBool,
}

#[async_trait]
impl Host for RelayHost {
    async fn get_status(&self) -> Value {
        StaticHost.get_status().await
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        StaticHost.get_epoch(epoch).await
    }

    async fn check_readiness(&self) -> Result<(), ApiError> {
        if self.is_cut_off.load(Ordering::Relaxed) {
            return Err(ApiError::unavailable("upstreams_lost", "no upstream is live"));
        }
        Ok(())
    }

    async fn render_metrics(&self) -> String {
        String::new()
    }
}

/// Requests to nginx through `curl`.
struct Proxy(Nginx);

#[derive(Debug)]
struct CurlResponse {
    status: u16,
    cache_status: String,
    body: Vec<u8>,
}

impl Proxy {
    fn build_curl_command(&self, path: &str) -> Command {
        let mut command = Command::new("curl");
        command.args(["--silent", "--no-buffer", "--noproxy", "*", "--max-time", "60", "--cacert"]);
        command.arg(&self.0.certificate_path).arg(format!("{}{path}", self.0.url));
        command
    }

    fn fetch_as(&self, path: &str, media_type: &str) -> CurlResponse {
        let mut command = self.build_curl_command(path);
        command.args(["--header", &format!("Accept: {media_type}")]);
        let output =
            command.args(["--write-out", "%{stderr}%{http_code} %header{x-cache-status}"]).output().unwrap();
        let (status, cache_status) = str::from_utf8(&output.stderr).unwrap().split_once(' ').unwrap();
        CurlResponse {
            status: status.parse().unwrap(),
            cache_status: cache_status.into(),
            body: output.stdout,
        }
    }

    fn fetch_path(&self, path: &str) -> CurlResponse {
        self.fetch_as(path, "application/json")
    }
}

/// Opens a WebSocket through `nginx`, and reads its first message.
fn open_websocket(nginx: &Nginx, query: &str) -> WebSocket<TlsStream> {
    let config = create_client_config(&nginx.certificate_path, ALL_CIPHER_SUITES);
    let stream = connect_tls(nginx.url.trim_start_matches("https://").parse().unwrap(), &config);
    let mut socket =
        tungstenite::client(format!("wss://localhost/v1/certificates/stream?{query}"), stream).unwrap().0;
    assert_eq!(socket.read().unwrap().into_data()[0], 129);
    socket
}

fn start_cut_off_relay(chain: &TestChain) -> (Origin, Arc<RelayHost>) {
    let host = Arc::new(RelayHost { is_cut_off: true.into() });
    let origin = Origin::start_with_host(&chain.anchor, host.clone(), |_| {});
    origin.publish_synced_certificates(&chain.sign_range(1..=3));
    (origin, host)
}

fn start_servers() -> (TestChain, Origin, Proxy) {
    let chain = TestChain::new(1, 400);
    let origin =
        Origin::start_with(&chain.anchor, |config| config.min_height_timeout = Duration::from_millis(10));
    origin.publish_synced_certificates(&chain.sign_range(1..=9));
    let nginx = Proxy(Nginx::start(&[&origin.url]));
    (chain, origin, nginx)
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn caches_final_certificates_per_format_and_never_serves_stale_latest() {
    let (chain, origin, nginx) = start_servers();
    let certificate = chain.sign_height(3);
    let formats = [("", certificate.to_json("test-chain").into_bytes()), (".bin", certificate.encode())];
    for expected_cache_status in ["MISS", "HIT"] {
        assert_eq!(
            nginx.fetch_as("/v1/certificates/3", "application/octet-stream").body,
            certificate.encode()
        );
        for (suffix, body) in &formats {
            let response = nginx.fetch_path(&format!("/v1/certificates/3{suffix}"));
            assert_eq!((&response.body, &*response.cache_status), (body, expected_cache_status));
        }
        assert_eq!(nginx.fetch_path("/v1/certificates?from=1&limit=9").cache_status, expected_cache_status);
    }
    assert_eq!(nginx.fetch_path("/v1/certificates/latest").status, 200);
    assert_eq!(nginx.fetch_path("/metrics").status, 404);
    drop(origin);
    assert_eq!(nginx.fetch_path("/v1/certificates/latest").status, 503);
    assert_eq!(nginx.fetch_path("/v1/certificates/3").status, 200);
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn caches_no_answer_that_the_end_of_a_stall_changes() {
    let (chain, origin, nginx) = start_servers();
    let paths = [
        ("/v1/certificates/10", 404),
        ("/v1/rounds/11", 404),
        ("/v1/certificates/latest?min_height=10", 503),
        ("/v1/certificates?from=9&limit=2", 200),
        ("/v1/certificates?from=10", 200),
    ];
    let has_height_10 =
        |path| String::from_utf8(nginx.fetch_path(path).body).unwrap().contains("\"height\":10,");
    for (path, status) in paths {
        assert_eq!((nginx.fetch_path(path).status, has_height_10(path)), (status, false), "{path}");
    }
    assert!(!has_height_10("/v1/certificates/latest"));
    origin.publish_synced_certificates(&chain.sign_range(10..=10));
    for (path, _) in paths {
        assert!(has_height_10(path), "{path}");
    }
    assert!(has_height_10("/v1/certificates/latest"));
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn forwards_each_event_without_buffering() {
    let (chain, origin, nginx) = start_servers();
    let mut command = nginx.build_curl_command("/v1/certificates/stream");
    let mut curl =
        ChildGuard(command.args(["--header", "Last-Event-ID: 9"]).stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(curl.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut event_ids = lines.filter(|line| line.starts_with("id: "));
    for height in 10..=12 {
        origin.publish_synced_certificates(&chain.sign_range(height..=height));
        assert_eq!(event_ids.next(), Some(format!("id: {height}")));
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn uses_the_second_relay_while_the_first_is_behind_or_stopped() {
    let chain = TestChain::new(1, 4);
    let [behind, healthy] = [(); 2].map(|()| Origin::start(&chain.anchor));
    behind.server.set_ready(false);
    healthy.publish_synced_certificates(&chain.sign_range(1..=3));
    let nginx = Proxy(Nginx::start(&[&behind.url, &healthy.url]));
    // nginx alternates between the relays, so four requests start at both.
    let fetch_statuses = |path| [(); 4].map(|()| nginx.fetch_path(path).status);
    for path in ["/v1/certificates/latest", "/v1/certificates?from=1"] {
        assert_eq!(fetch_statuses(path), [200; 4], "{path}");
    }
    // A 503 from every relay takes none of them out of service.
    healthy.server.set_ready(false);
    assert!(String::from_utf8(nginx.fetch_path("/readyz").body).unwrap().contains("catching_up"));
    healthy.server.set_ready(true);
    drop(behind);
    assert_eq!(fetch_statuses("/v1/certificates/latest"), [200; 4]);
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn uses_a_relay_without_upstreams_only_if_no_other_answers() {
    let chain = TestChain::new(1, 4);
    let cut_off =
        Origin::start_with_host(&chain.anchor, Arc::new(RelayHost { is_cut_off: true.into() }), |_| {});
    let healthy = Origin::start(&chain.anchor);
    cut_off.publish_synced_certificates(&chain.sign_range(1..=3));
    healthy.publish_synced_certificates(&chain.sign_range(1..=9));
    let nginx = Proxy(Nginx::start(&[&cut_off.url, &healthy.url]));
    let assert_height = |path: &str, height: u64| {
        let body = String::from_utf8(nginx.fetch_path(path).body).unwrap();
        assert!(body.contains(&format!("\"height\":{height},")), "{path}: {body}");
    };
    let read_first_event = || {
        let mut command = nginx.build_curl_command("/v1/certificates/stream");
        let mut curl = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(curl.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line.starts_with("id: ")).unwrap()
    };
    // nginx alternates between the relays, so four requests start at both. Each height is cached.
    for height in 5..=8 {
        assert_height(&format!("/v1/certificates/{height}"), height);
    }
    for height in 5..=8 {
        assert_height(&format!("/v1/rounds/{}", chain.sign_height(height).body.round), height);
    }
    for path in ["/v1/certificates/latest", "/v1/certificates?from=2"] {
        (0..4).for_each(|_| assert_height(path, 9));
    }
    assert_eq!([(); 4].map(|()| read_first_event()), ["id: 9"; 4]);
    drop(healthy);
    (0..4).for_each(|_| assert_height("/v1/certificates/latest", 3));
    assert_eq!([(); 4].map(|()| nginx.fetch_path("/v1/certificates/4").status), [404; 4]);
    assert_eq!([(); 4].map(|()| read_first_event()), ["id: 3"; 4]);
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn takes_epochs_and_stored_ranges_from_a_cut_off_relay_only_if_no_other_answers() {
    let (cut_off, _) = start_cut_off_relay(&TestChain::new(1, 4));
    let healthy = MockServer::start(|_| MockResponse::from_body("current"));
    let restarted = Origin::start(&TestChain::new(1, 4).anchor);
    restarted.server.set_ready(false);
    let [nginx, alone] = [&[&*cut_off.url, &restarted.url, &healthy.url][..], &[&cut_off.url]]
        .map(|urls| Proxy(Nginx::start(urls)));
    for (path, own_status) in [("/v1/epochs/2", 404), ("/v1/history", 200)] {
        assert_eq!([(); 4].map(|()| nginx.fetch_path(path).body), [b"current"; 4], "{path}");
        assert_eq!(alone.fetch_path(path).status, own_status);
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn uses_a_relay_without_upstreams_beside_one_that_catches_up_or_hangs() {
    let chain = TestChain::new(1, 4);
    let cut_off =
        Origin::start_with_host(&chain.anchor, Arc::new(RelayHost { is_cut_off: true.into() }), |_| {});
    cut_off.publish_synced_certificates(&chain.sign_range(1..=3));
    let (restarted, hung) =
        (Origin::start(&chain.anchor), MockServer::start(|_| MockResponse::from_silence()));
    restarted.server.set_ready(false);
    for (other_url, path) in
        [(&restarted.url, "/v1/certificates/latest"), (&hung.url, "/v1/certificates?from=1")]
    {
        for urls in [[&*cut_off.url, other_url], [other_url, &cut_off.url]] {
            assert_eq!(Proxy(Nginx::start(&urls)).fetch_path(path).status, 200, "{path} from {urls:?}");
        }
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn serves_latest_of_a_healthy_relay_behind_two_hung_ones() {
    let chain = TestChain::new(1, 4);
    let healthy = Origin::start_with(&chain.anchor, |_| {});
    healthy.publish_synced_certificates(&chain.sign_range(1..=3));
    let hung = [(); 2].map(|()| MockServer::start(|_| MockResponse::from_silence()));
    let nginx = Proxy(Nginx::start(&[&hung[0].url, &hung[1].url, &healthy.url]));
    for _ in 0..3 {
        assert_eq!(nginx.fetch_path("/v1/certificates/latest").status, 200);
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn serves_min_height_of_a_healthy_relay_behind_two_hung_or_trailing_ones() {
    let chain = TestChain::new(1, 4);
    let [trailing, healthy] = [2, 3].map(|height| {
        let origin = Origin::start(&chain.anchor);
        origin.publish_synced_certificates(&chain.sign_range(1..=height));
        origin
    });
    let hung = MockServer::start(|_| MockResponse::from_silence());
    for other_url in [&hung.url, &trailing.url] {
        let nginx = Proxy(Nginx::start(&[other_url, other_url, &healthy.url]));
        for _ in 0..3 {
            assert_eq!(nginx.fetch_path("/v1/certificates/latest?min_height=3").status, 200);
        }
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn does_not_wait_for_min_height_at_every_relay_beside_a_hung_one() {
    let chain = TestChain::new(1, 4);
    let (healthy, hung) = (Origin::start(&chain.anchor), MockServer::start(|_| MockResponse::from_silence()));
    healthy.publish_synced_certificates(&chain.sign_range(1..=3));
    let nginx = Proxy(Nginx::start(&[&[&*hung.url][..], &[&*healthy.url; 7]].concat()));
    let mut command = nginx.build_curl_command("/v1/certificates/latest?min_height=4");
    let output = command.args(["--head", "--max-time", "5"]).output().unwrap();
    assert!(output.stdout.starts_with(b"HTTP/2 503"), "{output:?}");
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn waits_for_a_min_height_that_no_relay_has() {
    let chain = TestChain::new(1, 4);
    let (healthy, (cut_off, _)) = (Origin::start(&chain.anchor), start_cut_off_relay(&chain));
    healthy.publish_synced_certificates(&chain.sign_range(1..=5));
    let url = format!("{}/v1/certificates/latest?min_height=6", cut_off.url);
    fetch_response("GET", &url, &[("Pelagic-Require-Ready", "1")]).assert_error(502, "upstreams_lost");
    let nginx = Proxy(Nginx::start(&[&cut_off.url, &cut_off.url, &healthy.url]));
    for height in 6..=8 {
        std::thread::scope(|scope| {
            let start = std::time::Instant::now();
            let publisher = scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(300));
                healthy.publish_synced_certificates(&chain.sign_range(height..=height));
                std::time::Instant::now()
            });
            let status = nginx.fetch_path(&format!("/v1/certificates/latest?min_height={height}")).status;
            let is_late = publisher.join().unwrap() - start >= Duration::from_secs(2);
            assert!(status == 200 || is_late, "height {height} got {status}");
        });
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn uses_a_relay_without_upstreams_beside_one_at_its_connection_limit() {
    let chain = TestChain::new(1, 4);
    let (cut_off, _) = start_cut_off_relay(&chain);
    let full = Origin::start_with(&chain.anchor, |config| config.max_connections = 0);
    for urls in [[&*cut_off.url, &full.url], [&full.url, &cut_off.url]] {
        assert_eq!(Proxy(Nginx::start(&urls)).fetch_path("/v1/certificates/latest").status, 200, "{urls:?}");
    }
    let response = Proxy(Nginx::start(&[&full.url])).fetch_path("/v1/certificates/latest");
    assert_eq!(response.status, 503);
    assert!(String::from_utf8(response.body).unwrap().contains("too_many_connections"));
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn serves_latest_of_a_cut_off_relay_beside_a_hung_one_within_the_timeout_of_a_client() {
    let (cut_off, _) = start_cut_off_relay(&TestChain::new(1, 4));
    let hung = MockServer::start(|_| MockResponse::from_silence());
    for urls in [[&*cut_off.url, &hung.url], [&hung.url, &cut_off.url]] {
        let nginx = Proxy(Nginx::start(&urls));
        for _ in 0..2 {
            let mut command = nginx.build_curl_command("/v1/certificates/latest");
            // Two timeouts of 3 s exceed this on any machine.
            let output = command.args(["--head", "--max-time", "5.9"]).output().unwrap();
            assert!(output.stdout.starts_with(b"HTTP/2 200"), "{urls:?}: {output:?}");
        }
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn stream_that_opened_while_every_relay_was_cut_off_leaves_its_relay_when_another_recovers() {
    let chain = TestChain::new(1, 4);
    let relays = [(); 2].map(|()| start_cut_off_relay(&chain));
    let nginx = Proxy(Nginx::start(&[&relays[0].0.url, &relays[1].0.url]));
    let mut command = nginx.build_curl_command("/v1/certificates/stream");
    let mut curl = ChildGuard(command.args(["--max-time", "10"]).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(curl.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "id: 3"));
    let is_unused = |origin: &Origin| fetch_metric(&origin.url, "pelagic_http_subscribers") == 0;
    let (origin, host) = relays.iter().find(|(origin, _)| is_unused(origin)).unwrap();
    host.is_cut_off.store(false, Ordering::Relaxed);
    origin.publish_synced_certificates(&chain.sign_range(4..=4));
    let has_new_height = lines.any(|line| line == "id: 4");
    assert!(has_new_height || curl.0.wait().unwrap().success(), "the stream neither advances nor ends");
}

#[test]
fn ends_only_the_streams_that_require_readiness_when_the_host_is_cut_off() {
    let (chain, host) = (TestChain::new(1, 4), Arc::new(RelayHost::default()));
    let origin = Origin::start_with_host(&chain.anchor, host.clone(), |_| {});
    origin.publish_synced_certificates(&chain.sign_range(1..=1));
    let url = format!("{}/v1/certificates/stream", origin.url);
    let mut streams =
        [&[][..], &[("Pelagic-Require-Ready", "1")]].map(|headers| EventReader::open(&url, headers));
    streams.iter_mut().for_each(|stream| stream.assert_heights([1]));
    let count_subscribers = || fetch_metric(&origin.url, "pelagic_http_subscribers");
    wait_until(|| count_subscribers() == 2);
    host.is_cut_off.store(true, Ordering::Relaxed);
    wait_until(|| count_subscribers() == 1);
    origin.publish_synced_certificates(&chain.sign_range(2..=2));
    streams[0].assert_heights([2]);
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn leaves_a_hung_or_failing_relay_within_the_timeout_of_a_client() {
    let (_, origin, _) = start_servers();
    let hung = MockServer::start(|_| MockResponse::from_silence());
    let failing = MockServer::start(|_| MockResponse::from_status(500, b""));
    for path in ["/v1/certificates/3", "/v1/certificates/stream"] {
        let nginx = Proxy(Nginx::start(&[&hung.url, &failing.url, &origin.url]));
        let output = nginx.build_curl_command(path).args(["--head", "--max-time", "5"]).output().unwrap();
        assert!(output.stdout.starts_with(b"HTTP/2 200"), "{path}: {output:?}");
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn every_response_allows_any_origin_once() {
    let (_, _origin, nginx) = start_servers();
    for path in [
        "/v1/certificates/3",
        "/v1/certificates/latest",
        "/v1/certificates/stream",
        "/v1/epochs/0",
        "/metrics",
    ] {
        let head =
            String::from_utf8(nginx.build_curl_command(path).arg("--head").output().unwrap().stdout).unwrap();
        assert_eq!(head.matches("access-control-allow-origin: *").count(), 1, "{path}: {head}");
    }
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn passes_websockets_and_streams_that_stay_silent() {
    let (chain, origin, nginx) = start_servers();
    let mut standby = open_websocket(&nginx.0, "standby=1");
    let mut command =
        nginx.build_curl_command("/v1/certificates/stream?min_interval_ms=0&heartbeat_ms=60000");
    let mut curl = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(curl.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "id: 9"));
    // Longer than the read timeout of other streams.
    std::thread::sleep(Duration::from_secs(4));
    origin.publish_synced_certificates(&chain.sign_range(10..=10));
    assert!(lines.any(|line| line == "id: 10"));
    standby.send("from=10".into()).unwrap();
    assert_eq!(standby.read().unwrap().into_data()[0], 129);
    assert_eq!(standby.read().unwrap().into_data(), chain.sign_height(10).encode());

    let (cut_off_relay, _) = start_cut_off_relay(&chain);
    let nginx = Nginx::start(&[&cut_off_relay.url]);
    assert_eq!(open_websocket(&nginx, "from=2").read().unwrap().into_data(), chain.sign_height(2).encode());
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn answers_a_reconnecting_event_source_with_200_whatever_fails() {
    let (chain, origin, nginx) = start_servers();
    let reconnect = |query: &str, last_height: u64| {
        let mut command = nginx.build_curl_command(&format!("/v1/certificates/stream{query}"));
        command.args([
            "--header",
            "Accept: text/event-stream",
            "--header",
            &format!("Last-Event-ID: {last_height}"),
        ]);
        let output = command.args(["--write-out", "%{stderr}%{http_code} %{content_type}"]).output().unwrap();
        assert_eq!(output.stderr, b"200 text/event-stream", "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    origin.publish_synced_certificates(&chain.sign_range(20..=20));
    assert!(reconnect("", 12).contains("history_unavailable"));
    drop(origin);
    for query in ["", "?min_interval_ms=1000"] {
        assert_eq!(reconnect(query, 9), ": no relay accepts the stream now\n\n");
    }
    assert_eq!(nginx.fetch_as("/v1/certificates/stream?from=9", "text/event-stream").status, 503);
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn reload_ends_the_worker_of_an_open_stream() {
    let (_, _origin, nginx) = start_servers();
    let _socket = open_websocket(&nginx.0, "from=1");
    let old_worker = nginx.0.list_workers().pop().unwrap();
    nginx.0.reload_config();
    wait_until(|| matches!(&nginx.0.list_workers()[..], [worker] if *worker != old_worker));
}

#[test]
#[ignore = "needs nginx, openssl and curl"]
fn hides_health_of_members_although_it_connects_from_an_operator_network() {
    let (_, _origin, nginx) = start_servers();
    assert_eq!(nginx.fetch_path("/v1/members").status, 403);
}
