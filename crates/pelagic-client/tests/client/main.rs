//! Checks the client against honest servers, and against mock servers that lie.

mod credentials;
mod freshness;
mod high_water_mark;
mod redundancy;
mod slow_link;
mod streams;

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pelagic_certificate::{Certificate, CertificateError, FinalCertificate};
use pelagic_client::*;
use pelagic_test_support::*;
use serde_json::json;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(1, 400));

fn create_client_with(urls: &[&str], options: ClientOptions) -> Result<Client, ClientError> {
    Client::new(CHAIN.anchor.clone(), urls.iter().map(|url| url.parse().unwrap()).collect(), options)
}

/// Returns options whose timeouts never expire in a test that passes.
fn build_options() -> ClientOptions {
    let timeout = 2 * TIMEOUT;
    ClientOptions {
        request_timeout: timeout,
        grace_period: timeout,
        stall_timeout: timeout,
        ..Default::default()
    }
}

fn create_client(urls: &[&str]) -> Client {
    create_client_with(urls, build_options()).unwrap()
}

/// Fails the test if `call` waits for one of the timeouts of [`build_options`].
async fn expect_completion<T>(call: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, call).await.expect("Q4")
}

fn start_origin(last_height: u64) -> Origin {
    let origin = Origin::start_with(&CHAIN.anchor, |config| {
        config.min_height_timeout = Duration::from_millis(10);
        config.heartbeat_interval = Duration::from_millis(50);
    });
    origin.publish_certificates(&CHAIN.sign_range(1..=last_height));
    origin
}

fn sign_heights(heights: &[u64]) -> Vec<Certificate> {
    heights.iter().map(|&height| CHAIN.sign_height(height).into_inner()).collect()
}

fn forge_height(height: u64) -> Certificate {
    TestChain::new(2, 400).sign_height(height).into_inner()
}

fn encode_response(certificates: &[Certificate]) -> MockResponse {
    MockResponse::from_body(certificates.iter().flat_map(Certificate::encode).collect::<Vec<_>>())
}

#[track_caller]
fn get_failure<T: std::fmt::Debug>(result: Result<T, ClientError>) -> EndpointError {
    result.unwrap_err().get_failures()[0].1.clone()
}

async fn assert_next_heights(watcher: &mut Watcher, heights: impl IntoIterator<Item = u64>) {
    for height in heights {
        assert_eq!(watcher.next_certificate().await.unwrap(), CHAIN.sign_height(height), "Q3");
    }
}

#[tokio::test]
async fn fetches_heights_ranges_and_rounds() {
    let origin = start_origin(25);
    let client = create_client(&[&origin.url]);
    assert_eq!(client.get_certificate(7).await.unwrap(), Some(CHAIN.sign_height(7)));
    assert_eq!(client.get_high_water_mark(), Some(7));
    assert_eq!(client.get_latest().await.unwrap(), CHAIN.sign_height(25));
    assert_eq!(client.get_certificate(26).await.unwrap(), None);
    assert!(matches!(client.get_certificate(0).await, Err(ClientError::HeightBelowFirst { height: 0, .. })));
    assert_eq!(client.get_range(3, 10).await.unwrap(), CHAIN.sign_range(3..=12));
    assert_eq!(client.get_range(20, usize::MAX).await.unwrap(), CHAIN.sign_range(20..=25));
    assert_eq!(client.get_round(11).await.unwrap(), RoundOutcome::Certified(CHAIN.sign_height(10)));
    for (round, expected) in
        [(0, RoundOutcome::Skipped), (10, RoundOutcome::Skipped), (28, RoundOutcome::Pending)]
    {
        assert_eq!(client.get_round(round).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn rejects_forged_truncated_and_substituted_certificates() {
    let valid = CHAIN.sign_height(5).into_inner();
    let other_hash = valid.to_json("test-chain").replacen("\"block_hash\":\"", "\"block_hash\":\"00", 1);
    let cases = [
        (forge_height(5).encode(), CertificateError::InvalidSignature { height: 5 }.into()),
        (valid.encode()[..257].to_vec(), CertificateError::MissingReceipt { height: 5 }.into()),
        (
            valid.encode()[..300].to_vec(),
            CertificateError::InvalidLength { length: 300, committee_size: 400 }.into(),
        ),
        (other_hash.into_bytes(), CertificateError::FieldMismatch { field: "block_hash" }.into()),
        (CHAIN.sign_height(4).encode(), EndpointError::UnexpectedHeight { height: 4, expected: 5 }),
        (vec![b' '; 5 << 20], EndpointError::TooLarge { limit: 4 << 20 }),
    ];
    let origin = start_origin(5);
    for (body, expected) in cases {
        let mock = MockServer::start(move |_| MockResponse::from_body(&body));
        let client = create_client(&[&mock.url]);
        assert_eq!(get_failure(client.get_certificate(5).await), expected, "Q1");
        assert_eq!(client.get_high_water_mark(), None);
        let certificate = create_client(&[&mock.url, &origin.url]).get_certificate(5).await.unwrap();
        assert_eq!(certificate.as_deref(), Some(&valid));
    }
}

#[tokio::test]
async fn fails_over_from_closed_silent_interrupted_and_lagging_endpoints() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let closing_url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let silent = MockServer::start(|_| MockResponse::from_silence());
    let interrupted = MockServer::start(|_| encode_response(&sign_heights(&[3])).truncate_end(48));
    let (lagging, origin) = (start_origin(1), start_origin(3));
    let urls = [&*closing_url, &silent.url, &interrupted.url, &lagging.url, &origin.url];
    let options = build_options();
    let client = create_client_with(&urls, options).unwrap();
    assert_eq!(client.get_certificate(3).await.unwrap(), Some(CHAIN.sign_height(3)));
}

#[tokio::test]
async fn rejects_every_stale_answer() {
    let stale = MockServer::start(|target| match target {
        "/v1/certificates/20" => encode_response(&sign_heights(&[20])),
        "/v1/certificates/19" => MockResponse::from_error(404, json!({"code": "not_final"})),
        "/v1/rounds/20" => MockResponse::from_error(404, json!({"code": "round_pending"})),
        "/v1/certificates/latest" | "/v1/certificates/latest?min_height=20" => {
            encode_response(&sign_heights(&[19]))
        }
        "/v1/certificates?from=18&limit=3" => encode_response(&sign_heights(&[18])),
        _ => MockResponse::from_body("{\"certificates\": []}"),
    });
    let client = create_client(&[&stale.url]);
    client.get_certificate(20).await.unwrap();
    let build_error = |height| EndpointError::Stale { height, high_water_mark: 20 };
    assert_eq!(get_failure(client.get_latest().await), build_error(20), "Q2");
    assert_eq!(get_failure(client.watch(None).next_certificate().await), build_error(20));
    assert_eq!(get_failure(client.get_certificate(19).await), build_error(19));
    assert_eq!(get_failure(client.get_range(18, 3).await), build_error(19));
    assert_eq!(
        get_failure(client.get_round(20).await),
        EndpointError::UnexpectedRound { round: 20, certified_round: 22 }
    );
}

#[tokio::test]
async fn round_is_asked_again_if_the_endpoint_reaches_it_during_the_call() {
    let was_asked = AtomicBool::new(false);
    let trailing = MockServer::start(move |target| match target {
        "/v1/rounds/22" if !was_asked.swap(true, Ordering::Relaxed) => {
            MockResponse::from_error(404, json!({"code": "round_pending"}))
        }
        _ => encode_response(&sign_heights(&[20])),
    });
    let client = create_client(&[&trailing.url]);
    client.get_certificate(20).await.unwrap();
    assert_eq!(client.get_round(22).await.unwrap(), RoundOutcome::Certified(CHAIN.sign_height(20)));
}

#[tokio::test]
async fn rejects_range_with_gap_repeat_or_forgery_and_completes_a_short_one() {
    let mut with_forgery = sign_heights(&[1, 2, 3, 4, 5, 6]);
    with_forgery[4] = forge_height(5);
    let cases = [
        (sign_heights(&[1, 3]), Some(EndpointError::UnexpectedHeight { height: 3, expected: 2 })),
        (sign_heights(&[1, 1]), Some(EndpointError::UnexpectedHeight { height: 1, expected: 2 })),
        (with_forgery, Some(CertificateError::InvalidSignature { height: 5 }.into())),
        (sign_heights(&[1, 2]), None),
    ];
    let origin = start_origin(6);
    for (page, expected) in cases {
        let mock = MockServer::start(move |target| {
            encode_response(if target.contains("from=1&") { &page } else { &[] })
        });
        if let Some(expected) = expected {
            assert_eq!(get_failure(create_client(&[&mock.url]).get_range(1, 6).await), expected);
        }
        assert_eq!(
            create_client(&[&mock.url, &origin.url]).get_range(1, 6).await.unwrap(),
            CHAIN.sign_range(1..=6)
        );
    }
}

#[tokio::test]
async fn rejects_false_claims_about_rounds() {
    let mock = MockServer::start(|target| match target.strip_prefix("/v1/certificates/") {
        Some(height) => encode_response(&sign_heights(&[height.parse().unwrap()])),
        None if target == "/v1/rounds/3" => encode_response(&sign_heights(&[4])),
        None => MockResponse::from_error(404, json!({"code": "round_skipped", "next_height": 6})),
    });
    for (round, certified_round) in [(3, 4), (5, 5), (6, 6)] {
        let error = get_failure(create_client(&[&mock.url]).get_round(round).await);
        assert_eq!(error, EndpointError::UnexpectedRound { round, certified_round });
    }
}

#[tokio::test]
async fn shares_high_water_mark_through_its_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state/mark.json");
    let options = ClientOptions { high_water_mark_path: Some(path.clone()), ..Default::default() };
    let open_client = |origin: &Origin| create_client_with(&[&origin.url], options.clone());
    let (lagging, origin) = (start_origin(2), start_origin(4));
    let earlier_client = open_client(&lagging).unwrap();
    open_client(&origin).unwrap().get_latest().await.unwrap();
    for client in [earlier_client, open_client(&lagging).unwrap()] {
        assert_eq!(get_failure(client.get_latest().await).get_code(), Some("behind_min_height"), "Q2");
        client.get_certificate(1).await.unwrap();
    }
    assert_eq!(open_client(&origin).unwrap().get_high_water_mark(), Some(4));

    let other_chain =
        Client::new(TestChain::new(2, 4).anchor, vec![origin.url.parse().unwrap()], options.clone());
    assert!(other_chain.err().unwrap().to_string().contains("another trust anchor"));
    std::fs::write(&path, "{\"height\": 4").unwrap();
    assert!(open_client(&origin).err().unwrap().to_string().contains("corrupt"));
}

#[tokio::test]
async fn watcher_resumes_after_every_kind_of_bad_stream() {
    let start_stream = |certificates: Vec<Certificate>, truncated_size: Option<usize>| {
        MockServer::start(move |_| {
            let response = MockResponse::from_events(&certificates);
            if let Some(size) = truncated_size { response.truncate_end(size) } else { response }
        })
    };
    let mocks = [
        start_stream(sign_heights(&[1, 2, 4]), None),
        start_stream(sign_heights(&[3, 3]), None),
        start_stream([sign_heights(&[4]), vec![forge_height(5)]].concat(), None),
        start_stream(sign_heights(&[5, 6]), Some(100)),
    ];
    let origin = start_origin(8);
    let urls: Vec<&str> = mocks.iter().map(|mock| &*mock.url).collect();
    let options = ClientOptions { max_stream_count: NonZeroUsize::MIN, ..build_options() };
    let mut watcher =
        create_client_with(&[&urls[..], &[&origin.url]].concat(), options).unwrap().watch(Some(1));
    assert_next_heights(&mut watcher, 1..=8).await;
    // The server counts a delivery after writing it.
    let count_deliveries = || fetch_metric(&origin.url, "pelagic_http_deliveries_total");
    pelagic_test_support::wait_until(|| count_deliveries() >= 3);
    assert_eq!(count_deliveries(), 3);
}

#[tokio::test]
async fn watcher_leaves_stalled_endpoint_and_reports_total_failure() {
    let (stalled, origin) = (start_origin(2), start_origin(4));
    let options = ClientOptions { stall_timeout: Duration::from_secs(1), ..Default::default() };
    let mut watcher = create_client_with(&[&stalled.url, &origin.url], options).unwrap().watch(Some(2));
    assert_next_heights(&mut watcher, 2..=4).await;
    drop(origin);
    let error = watcher.next_certificate().await.unwrap_err();
    assert!(error.get_failures().len() == 2 && !error.is_invalid_response());
    stalled.publish_certificates(&CHAIN.sign_range(3..=6));
    assert_next_heights(&mut watcher, 5..=6).await;
}

#[tokio::test]
async fn watcher_loses_nothing_when_cancelled() {
    let origin = start_origin(40);
    let mut watcher = create_client(&[&origin.url]).watch(Some(1));
    let mut received: Vec<FinalCertificate> = Vec::new();
    let mut timeout = Duration::ZERO;
    while received.len() < 40 {
        match tokio::time::timeout(timeout, watcher.next_certificate()).await {
            Ok(result) => received.push(result.unwrap()),
            Err(_) => timeout += Duration::from_millis(1),
        }
    }
    assert_eq!(received, CHAIN.sign_range(1..=40));
}

#[test]
fn parses_endpoint_urls() {
    for (url, expected) in
        [(" HTTP://localhost:1/\n", "http://localhost:1"), ("http://[::1]/a/b/", "http://[::1]/a/b")]
    {
        assert_eq!(url.parse::<Endpoint>().unwrap().to_string(), expected);
    }
    for url in
        ["", "localhost:1", "ftp://localhost", "http://localhost:99999", "http://u@", "http://localhost?a"]
    {
        assert!(url.parse::<Endpoint>().is_err(), "{url}");
    }
    assert_eq!("https://localhost".parse::<Endpoint>().is_ok(), cfg!(feature = "https"));
    assert!(matches!(create_client_with(&[], ClientOptions::default()), Err(ClientError::NoEndpoints)));
}

#[tokio::test]
async fn refuses_a_document_that_is_far_larger_when_decoded() {
    let server =
        MockServer::start(|_| MockResponse::from_body(format!("[{}0]", "{\"\":0},".repeat(100_000))));
    let result = server.url.parse::<Endpoint>().unwrap().fetch_json("/", TIMEOUT).await;
    assert_eq!(result.err(), Some(EndpointError::TooLarge { limit: 16 << 20 }));
}

/// Requests the latest height through a balancer that passes the first `stale_count` such requests to a lagging server.
async fn assert_reads_through_balancer(stale_count: usize) {
    let request_count = std::sync::atomic::AtomicUsize::new(0);
    let balancer = MockServer::start(move |target| {
        if !target.contains("latest")
            && request_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) < stale_count
        {
            return MockResponse::from_error(404, serde_json::json!({"code": "not_final"}));
        }
        MockResponse::from_body(CHAIN.sign_height(5).encode())
    });
    let client = create_client_with(&[&balancer.url], build_options()).unwrap();
    let latest = client.get_latest().await.unwrap();
    assert_eq!(client.get_certificate(5).await.unwrap(), Some(latest));
}

#[tokio::test]
async fn repeats_a_request_that_a_balancer_passes_to_a_lagging_server_again() {
    assert_reads_through_balancer(2).await;
}

#[tokio::test]
async fn reads_a_verified_height_although_a_busy_balancer_keeps_selecting_a_lagging_server() {
    assert_reads_through_balancer(12).await;
}
