//! Checks TLS with rustls's client.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pelagic_http::{ServerConfig, TlsAcceptor};
use pelagic_test_support::*;
use rustls::crypto::aws_lc_rs::{ALL_CIPHER_SUITES, cipher_suite};
use rustls::{ClientConfig, HandshakeKind, SignatureAlgorithm};
use tungstenite::{Message, WebSocket};

struct Fixture {
    chain: TestChain,
    origin: Origin,
    certificate: TestCertificate,
    client_config: Arc<ClientConfig>,
}

impl Fixture {
    fn start(configure: impl FnOnce(&mut ServerConfig)) -> Self {
        let (chain, certificate) = (TestChain::new(1, 400), TestCertificate::generate());
        let origin = Origin::start_with(&chain.anchor, |config| {
            config.tls = Some(certificate.load_acceptor());
            configure(config);
        });
        origin.publish_certificates(&chain.build_unsigned_range(1..=1000));
        let client_config = create_client_config(&certificate.certificate_path, ALL_CIPHER_SUITES);
        Self { chain, origin, certificate, client_config }
    }

    fn connect_tls(&self) -> TlsStream {
        connect_tls(self.origin.server.get_local_address(), &self.client_config)
    }

    fn connect_tcp(&self) -> TcpStream {
        self.connect_tls().sock
    }

    /// Opens a stream of the heights after the final one.
    fn open_websocket(&self) -> WebSocket<TlsStream> {
        let from = self.origin.history.get_highest_height().unwrap() + 1;
        let url = format!("wss://localhost/v1/certificates/stream?from={from}&heartbeat_ms=60000");
        let mut socket = tungstenite::client(url, self.connect_tls()).unwrap().0;
        assert_eq!(socket.read().unwrap().into_data()[0], 129);
        socket
    }

    #[track_caller]
    fn assert_delivery(&self, socket: &mut WebSocket<TlsStream>) {
        let height = self.origin.history.get_highest_height().unwrap() + 1;
        let certificates = self.chain.build_unsigned_range(height..=height);
        self.origin.publish_certificates(&certificates);
        assert_eq!(socket.read().unwrap(), Message::binary(certificates[0].encode()));
    }
}

/// Returns the whole response. rustls reports an error unless that ends with `close_notify`.
fn fetch_path(stream: &mut (impl Read + Write), path: &str) -> std::io::Result<String> {
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    std::io::read_to_string(stream)
}

#[test]
fn serves_responses_and_streams_and_resumes_with_every_cipher_suite() {
    let mut fixture = Fixture::start(|_| {});
    let plain_origin = Origin::start(&fixture.chain.anchor);
    plain_origin.publish_certificates(&fixture.chain.build_unsigned_range(1..=1000));
    let path = "/v1/certificates?from=1&limit=1000";
    let expected_body = String::from_utf8(fetch_url(plain_origin.url + path).body).unwrap();
    let suites = ALL_CIPHER_SUITES
        .iter()
        .filter(|suite| suite.usable_for_signature_algorithm(SignatureAlgorithm::ECDSA));
    assert_eq!(suites.clone().count(), 6);
    for &suite in suites {
        fixture.client_config = create_client_config(&fixture.certificate.certificate_path, &[suite]);
        let mut stream = fixture.connect_tls();
        let response = fetch_path(&mut stream, path).unwrap_or_else(|error| panic!("{suite:?}: {error}"));
        assert!(response.ends_with(&expected_body), "{suite:?}");
        assert_eq!(stream.conn.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(stream.conn.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
        let mut socket = fixture.open_websocket();
        assert_eq!(socket.get_ref().conn.handshake_kind(), Some(HandshakeKind::Resumed), "{suite:?}");
        fixture.assert_delivery(&mut socket);
        socket.send(Message::Ping("ping".into())).unwrap();
        assert_eq!(socket.read().unwrap(), Message::Pong("ping".into()));
    }
    let metrics = fetch_path(&mut fixture.connect_tls(), "/metrics").unwrap();
    assert!(metrics.contains("pelagic_http_tls_resumptions_total 7\n"), "{metrics}");
}

#[test]
fn keeps_connections_alive_and_streams_events_to_a_reader_that_paused() {
    let fixture = Fixture::start(|config| config.write_timeout = 2 * TIMEOUT);
    let mut stream = BufReader::new(fixture.connect_tls());
    write!(stream.get_mut(), "GET /healthz HTTP/1.1\r\npadding: {}\r\n\r\n", "a".repeat(20_000)).unwrap();
    assert!(stream.by_ref().lines().any(|line| line.unwrap() == "ok"));
    write!(stream.get_mut(), "GET /v1/certificates/stream?from=1 HTTP/1.1\r\n\r\n").unwrap();
    std::thread::sleep(Duration::from_millis(200));
    let heights = stream.lines().filter_map(|line| line.unwrap().strip_prefix("id: ")?.parse::<u64>().ok());
    assert!(heights.take(1000).eq(1..=1000));
}

#[test]
fn follows_key_updates() {
    let fixture = Fixture::start(|_| {});
    let mut socket = fixture.open_websocket();
    for _ in 0..3 {
        socket.get_mut().conn.refresh_traffic_keys().unwrap();
        socket.send(Message::Ping("ping".into())).unwrap();
        assert_eq!(socket.read().unwrap(), Message::Pong("ping".into()));
        fixture.assert_delivery(&mut socket);
    }
}

#[test]
fn reloads_certificate_without_dropping_subscribers() {
    let mut fixture = Fixture::start(|_| {});
    let mut socket = fixture.open_websocket();
    let renewed = TestCertificate::generate();
    let accepts_new_client = |fixture: &Fixture, certificate: &TestCertificate| {
        let config = create_client_config(&certificate.certificate_path, ALL_CIPHER_SUITES);
        fetch_path(&mut connect_tls(fixture.origin.server.get_local_address(), &config), "/healthz").is_ok()
    };
    fs::copy(&renewed.certificate_path, &fixture.certificate.certificate_path).unwrap();
    std::thread::sleep(Duration::from_millis(1200));
    assert!(!accepts_new_client(&fixture, &renewed), "the key does not match yet");
    let mut config = ClientConfig::clone(&fixture.client_config);
    config.resumption = rustls::client::Resumption::disabled();
    fixture.client_config = config.into();
    assert!(fetch_path(&mut fixture.connect_tls(), "/healthz").is_ok(), "the previous certificate stays");
    fs::copy(&renewed.key_path, &fixture.certificate.key_path).unwrap();
    wait_until(|| accepts_new_client(&fixture, &renewed));
    fixture.assert_delivery(&mut socket);
}

#[test]
fn names_the_file_that_is_wrong_and_accepts_saved_variants() {
    let (certificate, other) = (TestCertificate::generate(), TestCertificate::generate());
    let (certificate_path, key_path) = (&certificate.certificate_path, &certificate.key_path);
    let absent_path = &certificate_path.with_extension("absent");
    for (paths, expected) in [
        ((key_path, key_path), "key.pem has no PEM certificate"),
        ((certificate_path, certificate_path), "certificate.pem has no unencrypted PEM private key"),
        ((certificate_path, &other.key_path), "key.pem is not the key of the first certificate in"),
        ((absent_path, key_path), "certificate.absent: No such file"),
    ] {
        let error = TlsAcceptor::load(paths.0, paths.1).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let combined =
        [key_path, certificate_path].map(|path| fs::read_to_string(path).unwrap()).join("\nsubject=CN\n");
    fs::write(key_path, format!("\u{feff}{}", combined.replace('\n', "\r\n"))).unwrap();
    TlsAcceptor::load(key_path, key_path).unwrap();
}

#[test]
fn refuses_plain_http_and_slow_or_malformed_handshakes() {
    let fixture = Fixture::start(|config| config.handshake_timeout = Duration::from_secs(2));
    let response = fetch_path(&mut fixture.connect_tcp(), "/healthz").unwrap();
    assert!(response.starts_with("HTTP/1.1 400") && response.contains("tls_required"), "{response}");
    let read_alert = |input: &[u8]| {
        let (mut socket, mut alert) = (fixture.connect_tcp(), [0; 7]);
        let _ = socket.write_all(input);
        socket.read_exact(&mut alert).unwrap();
        assert_eq!(alert[0], 21);
        rustls::AlertDescription::from(alert[6])
    };
    assert_eq!(read_alert(b"\x16\x03\x01\x02\x00\x01"), rustls::AlertDescription::UserCanceled);
    assert_eq!(
        read_alert(b"\x16\x03\x01\x00\x05\x01\x00\x00\x01\x00"),
        rustls::AlertDescription::DecodeError
    );
    let config = create_client_config(
        &fixture.certificate.certificate_path,
        &[cipher_suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256],
    );
    let error =
        fetch_path(&mut connect_tls(fixture.origin.server.get_local_address(), &config), "/").unwrap_err();
    assert!(error.to_string().contains("HandshakeFailure"), "{error}");
}

#[test]
fn answers_forged_and_oversized_records_with_an_alert() {
    let fixture = Fixture::start(|_| {});
    let forged_record = [b"\x17\x03\x03\x00\x20".as_slice(), &[0; 32]].concat();
    for (record, expected) in
        [(&forged_record[..], "BadRecordMac"), (b"\x17\x03\x03\xff\xff", "RecordOverflow")]
    {
        let mut socket = fixture.open_websocket();
        socket.get_mut().sock.write_all(record).unwrap();
        let error = socket.read().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn full_server_refuses_over_tls_and_still_answers_monitors() {
    let fixture = Fixture::start(|config| config.max_connections = 1);
    let _subscriber = fixture.open_websocket();
    assert!(fetch_path(&mut fixture.connect_tls(), "/v1/info").unwrap().contains("too_many_connections"));
    assert!(fetch_path(&mut fixture.connect_tls(), "/healthz").unwrap().ends_with("ok\n"));
}

/// Returns how many of `attempt_count` connections complete a handshake. None sends a request.
fn count_handshakes(fixture: &Fixture, attempt_count: usize) -> usize {
    let run_handshake = |_: &usize| {
        let mut stream = fixture.connect_tls();
        stream.conn.complete_io(&mut stream.sock).is_ok()
    };
    (0..attempt_count).filter(run_handshake).count()
}

#[test]
fn handshakes_of_an_address_are_limited_unless_it_is_exempt() {
    // The burst is 10 handshakes, and an address beyond its connection limit gets a tenth of the rate.
    for (is_exempt, max_connection_count, min_count, rate) in
        [(true, 256, 100, 0.0), (false, 256, 10, 10.0), (false, 0, 1, 1.0)]
    {
        let fixture = Fixture::start(|config| {
            config.exempt_networks.retain(|_| is_exempt);
            config.requests_per_second_per_address = 10.try_into().unwrap();
            config.max_connections_per_address = max_connection_count;
        });
        let start = Instant::now();
        let count = count_handshakes(&fixture, 100);
        let max_count = min_count + 1 + (rate * start.elapsed().as_secs_f64()) as usize;
        assert!((min_count..=max_count).contains(&count), "{count} is not in {min_count}..={max_count}");
    }
}
