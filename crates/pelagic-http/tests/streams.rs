//! Checks that streams are gapless (A3) whatever the subscriber and the host do.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use pelagic_test_support::*;

fn open_stream(origin: &Origin, query: &str) -> EventReader {
    EventReader::open(format!("{}/v1/certificates/stream{query}", origin.url), &[])
}

fn wait_for_metric(origin: &Origin, name: &str, expected: u64) {
    wait_until(|| fetch_metric(&origin.url, &format!("pelagic_http_{name}")) == expected);
}

#[test]
fn starts_at_from_last_event_id_or_latest() {
    let chain = TestChain::new(1, 400);
    let origin = Origin::start(&chain.anchor);
    let mut from_empty = open_stream(&origin, "");
    origin.publish_certificates(&chain.build_unsigned_range(1..=100));
    let url = format!("{}/v1/certificates/stream?from=2", origin.url);
    let mut streams = [
        (open_stream(&origin, "?from=2"), 2),
        (open_stream(&origin, ""), 100),
        (open_stream(&origin, "?from=103"), 103),
        (EventReader::open(&url, &[("Last-Event-ID", "90")]), 91),
    ];
    wait_for_metric(&origin, "subscribers", 5);
    for height in 101..=105 {
        origin.publish_certificates(&chain.build_unsigned_range(height..=height));
    }
    from_empty.assert_heights(1..=105);
    assert!(!origin.history.needs_sync(&(1..=105)), "A1");
    for (stream, first_height) in &mut streams {
        stream.assert_heights(*first_height..=105);
    }
    for value in ["abc", "18446744073709551615"] {
        fetch_response("GET", &url, &[("Last-Event-ID", value)]).assert_error(400, "invalid_parameter");
    }
}

#[test]
fn stays_gapless_while_subscribers_join_during_bursts() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start(&chain.anchor);
    std::thread::scope(|scope| {
        let mut next_height = 1;
        for burst_size in (0..40).map(|index| [1, 1, 3, 16, 17, 62][index % 6]) {
            let origin = &origin;
            scope.spawn(move || {
                open_stream(origin, &format!("?from={next_height}")).assert_heights(next_height..=621)
            });
            origin.publish_certificates(
                &chain.build_unsigned_range(next_height..=next_height + burst_size - 1),
            );
            open_stream(origin, &format!("?from={next_height}")).assert_heights([next_height]);
            next_height += burst_size;
        }
    });
}

#[test]
fn spreads_many_subscribers_over_threads() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start(&chain.anchor);
    let mut streams: Vec<_> = (0..300).map(|_| open_stream(&origin, "")).collect();
    wait_for_metric(&origin, "subscribers", 300);
    origin.publish_certificates(&chain.build_unsigned_range(1..=2));
    streams.iter_mut().for_each(|stream| stream.assert_heights(1..=2));
    wait_for_metric(&origin, "deliveries_total", 600);
}

#[test]
fn waits_for_backfill_instead_of_skipping() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start(&chain.anchor);
    origin.publish_certificates(&chain.build_unsigned_range(1..=2));
    let mut stream = open_stream(&origin, "?from=1");
    wait_for_metric(&origin, "subscribers", 1);
    origin.publish_certificates(&chain.build_unsigned_range(5..=6));
    wait_for_metric(&origin, "subscribers", 0);
    origin.publish_certificates(&chain.build_unsigned_range(3..=4));
    stream.assert_heights(1..=6);
}

/// Publishes heights one at a time until the only subscriber has left the broadcast thread for good.
fn fill_socket_buffers(chain: &TestChain, origin: &Origin) -> u64 {
    let mut height = 0;
    let count_deliveries = || fetch_metric(&origin.url, "pelagic_http_deliveries_total");
    wait_until(|| {
        origin.publish_certificates(&chain.build_unsigned_range(height + 1..=height + 7));
        height += 7;
        height > count_deliveries() + 200
    });
    height
}

#[test]
fn resumes_mid_event_when_a_full_socket_drains() {
    let chain = TestChain::new(1, 400);
    let origin = Origin::start_with(&chain.anchor, |config| config.write_timeout = 2 * TIMEOUT);
    let mut stream = open_stream(&origin, "");
    let height = fill_socket_buffers(&chain, &origin);
    stream.assert_heights(1..=height);
    wait_for_metric(&origin, "subscribers", 1);
}

#[test]
fn disconnects_slow_subscriber_which_resumes_from_storage() {
    let chain = TestChain::new(1, 400);
    let origin = Origin::start_with(&chain.anchor, |config| config.write_timeout = Duration::from_secs(2));
    let mut slow_stream = open_stream(&origin, "");
    let height = fill_socket_buffers(&chain, &origin);
    open_stream(&origin, "").assert_heights([height]);
    wait_for_metric(&origin, "slow_subscribers_total", 1);
    let received: Vec<_> = std::iter::from_fn(|| slow_stream.read_height()).collect();
    let last_received = received.len() as u64;
    assert!(last_received < height && received.into_iter().eq(1..=last_received));
    let url = format!("{}/v1/certificates/stream", origin.url);
    EventReader::open(url, &[("Last-Event-ID", &last_received.to_string())])
        .assert_heights(last_received + 1..=height);
}

#[test]
fn sends_heartbeats_and_reclaims_closed_connections_during_a_stall() {
    let chain = TestChain::new(1, 4);
    let origin =
        Origin::start_with(&chain.anchor, |config| config.heartbeat_interval = Duration::from_millis(20));
    let mut stream = open_stream(&origin, "");
    for _ in 0..3 {
        assert_eq!([stream.read_line().unwrap(), stream.read_line().unwrap()], [":", ""]);
    }
    drop(stream);
    wait_for_metric(&origin, "subscribers", 0);
    wait_for_metric(&origin, "connections", 1);
}

#[test]
fn closes_streams_when_dropped() {
    let origin = Origin::start(&TestChain::new(1, 4).anchor);
    let mut stream = open_stream(&origin, "");
    wait_for_metric(&origin, "subscribers", 1);
    drop(origin);
    assert_eq!(stream.read_height(), None);
}

#[test]
fn reconnecting_event_source_gets_an_empty_stream_for_a_transient_error() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start(&chain.anchor);
    origin.publish_certificates(&chain.build_unsigned_range(5..=6));
    let full_origin = Origin::start_with(&chain.anchor, |config| config.max_connections = 0);
    let headers = [("Accept", "text/event-stream"), ("Last-Event-ID", "2"), ("Pelagic-Require-Ready", "1")];
    for (origin, code) in [(&origin, "history_unavailable"), (&full_origin, "too_many_connections")] {
        let url = format!("{}/v1/certificates/stream", origin.url);
        let mut stream = EventReader::open(&url, &headers[..2]);
        assert!(stream.read_line().is_some_and(|line| line.starts_with(": ") && line.contains(code)));
        assert_eq!(stream.read_height(), None);
        fetch_response("GET", &url, &headers).assert_error(502, code);
        fetch_response("GET", &format!("{url}?from=3"), &headers[..1]).assert_error(503, code);
    }
    let url = format!("{}/v1/certificates/stream?heartbeat_ms=0", origin.url);
    fetch_response("GET", &url, &headers[..2]).assert_error(400, "invalid_parameter");
}

#[test]
fn keeps_sending_heights_to_a_client_that_has_ended_its_input() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start_with(&chain.anchor, |config| config.heartbeat_interval = TIMEOUT);
    let mut socket = TcpStream::connect(origin.server.get_local_address()).unwrap();
    socket.write_all(b"GET /v1/certificates/stream HTTP/1.0\r\n\r\n").unwrap();
    wait_for_metric(&origin, "subscribers", 1);
    socket.shutdown(Shutdown::Write).unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    for height in 1..=3 {
        origin.publish_certificates(&chain.build_unsigned_range(height..=height));
        assert!(lines.any(|line| line == format!("id: {height}")));
    }
}
