//! Checks the connection, rate, size and time limits.

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use pelagic_http::{ApiError, Host, ServerConfig, async_trait};
use pelagic_test_support::*;
use serde_json::Value;

fn start_origin(configure: impl FnOnce(&mut ServerConfig)) -> Origin {
    Origin::start_with(&TestChain::new(1, 4).anchor, configure)
}

/// Sends `request`, and returns all that the server sends before it closes the connection.
fn exchange_bytes(origin: &Origin, request: &[u8]) -> String {
    let mut socket = TcpStream::connect(origin.server.get_local_address()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(request).unwrap();
    let mut response = Vec::new();
    if let Err(error) = socket.read_to_end(&mut response) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    String::from_utf8(response).unwrap()
}

fn check_connection_limit(origin: &Origin, status: u16, monitor_status: u16) {
    let streams = [(); 2].map(|()| EventReader::open(format!("{}/v1/certificates/stream", origin.url), &[]));
    for path in ["healthz", "metrics"] {
        assert_eq!(fetch_url(format!("{}/{path}", origin.url)).status, monitor_status, "{path}");
    }
    let refusal = fetch_url(format!("{}/readyz", origin.url));
    refusal.assert_error(status, "too_many_connections");
    assert_eq!(refusal.get_header("retry-after"), "1");
    drop(streams);
    wait_until(|| fetch_url(format!("{}/readyz", origin.url)).status == 200);
}

#[test]
fn answers_only_the_allowed_networks() {
    for (network, is_answered) in [("127.0.0.0/8", true), ("10.0.0.0/8", false)] {
        let origin = start_origin(|config| config.allowed_networks = Some(vec![network.parse().unwrap()]));
        let response = exchange_bytes(&origin, b"GET /healthz HTTP/1.0\r\n\r\n");
        assert_eq!(!response.is_empty(), is_answered, "{network}");
    }
}

#[test]
fn refuses_connections_over_the_total_limit() {
    check_connection_limit(&start_origin(|config| config.max_connections = 2), 503, 200);
}

#[test]
fn refuses_connections_over_the_address_limit() {
    let origin = start_origin(|config| {
        config.max_connections_per_address = 2;
        config.exempt_networks.clear();
    });
    check_connection_limit(&origin, 429, 429);
}

#[test]
fn limits_request_rate_across_connections() {
    let origin = start_origin(|config| {
        config.requests_per_second_per_address = NonZeroU32::new(5).unwrap();
        config.exempt_networks.clear();
    });
    let url = format!("{}/healthz", origin.url);
    assert!((0..5).all(|_| fetch_url(&url).status == 200));
    let refusal = (0..1000).map(|_| fetch_url(&url)).find(|response| response.status != 200);
    refusal.unwrap().assert_error(429, "rate_limited");
    wait_until(|| fetch_url(&url).status == 200);
}

#[test]
fn charges_ranges_by_size() {
    let origin = start_origin(|config| {
        config.requests_per_second_per_address = NonZeroU32::MIN;
        config.exempt_networks.clear();
    });
    assert_eq!(fetch_url(format!("{}/v1/certificates?from=1&limit=1000", origin.url)).status, 200);
    fetch_url(format!("{}/healthz", origin.url)).assert_error(429, "rate_limited");
}

#[test]
fn exempts_loopback_by_default() {
    let origin = start_origin(|config| config.requests_per_second_per_address = NonZeroU32::MIN);
    assert!((0..20).all(|_| fetch_url(format!("{}/healthz", origin.url)).status == 200));
}

#[test]
fn refuses_malformed_and_oversized_requests() {
    let origin = start_origin(|_| {});
    assert!(exchange_bytes(&origin, b"\x16\x03\x01 not http\r\n\r\n").starts_with("HTTP/1.1 400"));
    let oversized = format!("GET /healthz HTTP/1.1\r\nx-padding: {}", "a".repeat(40_000));
    assert!(exchange_bytes(&origin, oversized.as_bytes()).starts_with("HTTP/1.1 431"));
    let with_huge_body = b"POST /v1/blocks HTTP/1.1\r\ncontent-length: 99999999999\r\n\r\n{";
    assert!(exchange_bytes(&origin, with_huge_body).starts_with("HTTP/1.1 405"));
}

#[test]
fn limits_complete_headers_of_requests_and_streams() {
    let origin = start_origin(|_| {});
    for head in ["GET /healthz HTTP/1.1\r\n", "GET /v1/certificates/stream HTTP/1.1\r\n"] {
        assert_header_limits(origin.server.get_local_address(), head, 32 << 10, 200);
    }
}

#[test]
fn closes_idle_and_unfinished_requests() {
    let origin = start_origin(|config| config.header_timeout = Duration::from_millis(500));
    assert_eq!(exchange_bytes(&origin, b""), "");
    assert_eq!(exchange_bytes(&origin, b"GET /healthz HTTP/1.1\r\n"), "");
    assert!(exchange_bytes(&origin, b"GET /healthz HTTP/1.1\r\n\r\n").ends_with("ok\n"));
}

#[test]
fn closes_connection_that_stops_reading_a_range() {
    let chain = TestChain::new(1, 400);
    let origin = Origin::start_with(&chain.anchor, |config| config.write_timeout = Duration::from_secs(1));
    origin.publish_certificates(&chain.build_unsigned_range(1..=1000));
    let mut socket = TcpStream::connect(origin.server.get_local_address()).unwrap();
    socket.write_all(&b"GET /v1/certificates?from=1&limit=1000 HTTP/1.1\r\n\r\n".repeat(50)).unwrap();
    socket.read_exact(&mut [0]).unwrap();
    wait_until(|| fetch_metric(&origin.url, "pelagic_http_connections") == 1);
}

#[test]
fn bounds_the_kernel_memory_of_clients_that_do_not_read() {
    let chain = TestChain::new(1, 400);
    let origin =
        Origin::start_with(&chain.anchor, |config| config.thread_count = std::num::NonZeroUsize::MIN);
    origin.publish_certificates(&chain.build_unsigned_range(1..=1000));
    let sockets = [(); 20].map(|()| {
        let mut socket = TcpStream::connect(origin.server.get_local_address()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(b"GET /v1/certificates?from=1&limit=1000 HTTP/1.1\r\n\r\n").unwrap();
        socket.peek(&mut [0]).unwrap();
        socket
    });
    // The only thread answers once it has filled every socket.
    assert_eq!(fetch_url(format!("{}/healthz", origin.url)).status, 200);
    // A closed socket still delivers what the kernel holds for it.
    drop(origin);
    for mut socket in sockets {
        let received_size = socket.peek(&mut vec![0; 2 << 20]).unwrap();
        let queued_size = socket.read_to_end(&mut Vec::new()).unwrap() - received_size;
        assert!(queued_size <= 192 << 10, "{queued_size}");
    }
}

#[test]
fn protocol_errors_allow_any_origin() {
    let too_many_headers = format!("GET /healthz HTTP/1.1\r\n{}\r\n", "name: value\r\n".repeat(101));
    for origin in [start_origin(|_| {}), start_origin(|config| config.max_connections = 0)] {
        for (request, status) in
            [("GET /healthz HTTP/1.1\r\nno colon\r\n\r\n", 400), (&too_many_headers, 431)]
        {
            let response = exchange_bytes(&origin, request.as_bytes());
            assert!(
                response.starts_with(&format!("HTTP/1.1 {status}")) && response.ends_with("\r\n\r\n"),
                "{response}"
            );
            assert_eq!(response.matches("\r\naccess-control-allow-origin: *\r\n").count(), 1, "{response}");
        }
    }
}

/// A host whose health check outlasts the time that an excess connection has for its request.
struct SlowHost;

#[async_trait]
impl Host for SlowHost {
    async fn get_status(&self) -> Value {
        StaticHost.get_status().await
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        StaticHost.get_epoch(epoch).await
    }

    async fn check_health(&self) -> Result<(), ApiError> {
        tokio::time::sleep(Duration::from_millis(700)).await;
        Ok(())
    }

    async fn render_metrics(&self) -> String {
        String::new()
    }
}

#[test]
fn full_server_answers_its_monitors_among_idle_connections() {
    let origin = Origin::start_with_host(&TestChain::new(1, 4).anchor, Arc::new(SlowHost), |config| {
        config.max_connections = 0
    });
    for path in ["metrics", "healthz"] {
        let _idle_sockets =
            [(); 100].map(|()| TcpStream::connect(origin.server.get_local_address()).unwrap());
        let response = exchange_bytes(&origin, format!("GET /{path} HTTP/1.1\r\n\r\n").as_bytes());
        assert!(response.starts_with("HTTP/1.1 200"), "{path}: {response}");
    }
}

#[test]
fn range_over_http_1_0_has_a_length_or_fails() {
    let chain = TestChain::new(1, 400);
    let origin = Origin::start(&chain.anchor);
    origin.publish_certificates(&chain.build_unsigned_range(1..=1000));
    let records =
        File::options().write(true).open(origin.directory.path().join("certificates-v1-305.bin")).unwrap();
    records.write_all_at(b"corrupt", 699 * 309 + 50).unwrap();
    let fetch_range = |limit| {
        exchange_bytes(
            &origin,
            format!("GET /v1/certificates?from=1&limit={limit} HTTP/1.0\r\n\r\n").as_bytes(),
        )
    };
    let response = fetch_range(300);
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(
        head.contains(&format!("content-length: {}\r\n", body.len())) && head.contains("immutable"),
        "{head}"
    );
    assert!(fetch_range(1000).starts_with("HTTP/1.0 503"));
}

#[test]
fn evicted_connection_gets_no_status() {
    let origin = start_origin(|config| config.max_connections = 0);
    for mut socket in [(); 100].map(|()| TcpStream::connect(origin.server.get_local_address()).unwrap()) {
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        assert_eq!(response, "", "a status would end an `EventSource` whose request is on its way");
    }
}

#[test]
fn full_validator_answers_a_monitor_whose_request_trails_many_connections() {
    let origin =
        start_origin(|config| *config = ServerConfig { max_connections: 0, ..ServerConfig::for_node() });
    let connect_socket = || TcpStream::connect(origin.server.get_local_address()).unwrap();
    let (mut monitor, _idle_sockets) = (connect_socket(), [(); 100].map(|()| connect_socket()));
    let mut response = String::new();
    for socket in [&mut connect_socket(), &mut monitor] {
        response.clear();
        let _ = socket
            .write_all(b"GET /healthz HTTP/1.1\r\n\r\n")
            .and_then(|()| socket.read_to_string(&mut response));
    }
    assert!(response.starts_with("HTTP/1.1 200"), "the response is {response:?}");
}
