//! The maximum age (Q5).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// Returns a client for rounds of one hour and a `max_age` of 30 minutes, in which `round` has `age`.
fn create_fresh_client(urls: &[&str], round: u32, age: Duration) -> Client {
    let genesis_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() - round * HOUR - age;
    let freshness = Freshness {
        genesis_time_ms: genesis_time.as_millis() as u64,
        round_interval_ms: HOUR.as_millis() as u64,
        max_age: HOUR / 2,
    };
    create_client_with(urls, ClientOptions { freshness: Some(freshness), ..build_options() }).unwrap()
}

#[track_caller]
fn assert_too_old<T: std::fmt::Debug>(result: Result<T, ClientError>, expected_height: u64) {
    assert!(
        matches!(result, Err(ClientError::TooOld { height, .. }) if height == expected_height),
        "{result:?}"
    );
}

#[tokio::test]
async fn old_chain_head_fails_only_the_answers_that_depend_on_it() {
    let origin = start_origin(3);
    let client = create_fresh_client(&[&origin.url], 5, Duration::ZERO);
    let mut watcher = client.watch(Some(2));
    assert_too_old(client.get_latest().await, 3);
    assert_too_old(client.get_certificate(4).await, 3);
    assert_too_old(client.get_range(2, 3).await, 3);
    assert_too_old(client.get_round(4).await, 3);
    assert_too_old(client.watch(None).next_certificate().await, 3);
    assert_too_old(watcher.next_certificate().await, 3);
    assert_eq!(client.get_certificate(3).await.unwrap(), Some(CHAIN.sign_height(3)));
    assert_eq!(client.get_range(2, 2).await.unwrap(), CHAIN.sign_range(2..=3));

    origin.publish_certificates(&CHAIN.sign_range(4..=5));
    assert_eq!(client.get_certificate(6).await.unwrap(), None);
    assert_eq!(client.get_round(6).await.unwrap(), RoundOutcome::Pending);
    assert_next_heights(&mut watcher, 2..=5).await;
}

#[tokio::test]
async fn certificate_of_the_current_round_waits_for_no_other_endpoint() {
    let (silent, origin) = (MockServer::start(|_| MockResponse::from_silence()), start_origin(3));
    let client = create_fresh_client(&[&silent.url, &origin.url], 3, Duration::ZERO);
    assert_eq!(expect_completion(client.get_latest()).await.unwrap().body.height, 3);
}

#[tokio::test]
async fn waiting_watcher_fails_when_its_certificate_expires() {
    let origin = start_origin(3);
    let mut watcher =
        create_fresh_client(&[&origin.url], 3, HOUR / 2 - Duration::from_secs(1)).watch(Some(4));
    assert_too_old(expect_completion(watcher.next_certificate()).await, 3);
    drop(origin);
    assert_too_old(watcher.next_certificate().await, 3);
}

#[tokio::test]
async fn clock_that_is_an_hour_slow_fails_the_answers_that_depend_on_it() {
    let origin = start_origin(3);
    let client = create_fresh_client(&[&origin.url], 2, Duration::ZERO);
    let errors = [
        client.get_latest().await.err(),
        client.get_certificate(4).await.err(),
        client.get_range(2, 3).await.err(),
        client.get_round(4).await.err(),
        client.watch(None).next_certificate().await.err(),
        client.watch(Some(2)).next_certificate().await.err(),
    ];
    for error in errors {
        assert!(matches!(error, Some(ClientError::FutureRound { height: 3, .. })), "{error:?}");
    }
    assert_eq!(client.get_range(2, 2).await.unwrap(), CHAIN.sign_range(2..=3));
}

#[tokio::test]
async fn short_outage_is_not_too_old_for_a_slow_caller() {
    let (origin, fresh_duration) = (start_origin(3), Duration::from_secs(5));
    let mut watcher = create_fresh_client(&[&origin.url], 3, HOUR / 2 - fresh_duration).watch(Some(3));
    assert_next_heights(&mut watcher, [3]).await;
    tokio::time::sleep(fresh_duration).await;
    origin.server.set_ready(false);
    assert_eq!(get_failure(watcher.next_certificate().await).get_code(), Some("catching_up"));
}

#[tokio::test]
async fn short_outage_is_not_too_old_beside_a_silent_or_stale_endpoint() {
    let check_watcher = async |other_url: &str| {
        // The phases: at height 3, unavailable for one query, at height 4, and known to be at height 4.
        let phase = Arc::new(AtomicUsize::new(0));
        let server_phase = Arc::clone(&phase);
        let healthy = MockServer::start(move |target| match (target, server_phase.load(Ordering::Relaxed)) {
            ("/v1/certificates/stream?from=3", _) => {
                MockResponse::from_events(&sign_heights(&[3])).truncate_end(0)
            }
            ("/v1/certificates/stream?from=4", _) => {
                pelagic_test_support::wait_until(|| server_phase.load(Ordering::Relaxed) == 3);
                MockResponse::from_events(&sign_heights(&[4]))
            }
            (_, 0) => encode_response(&sign_heights(&[3])),
            (_, 1) => {
                server_phase.store(2, Ordering::Relaxed);
                MockResponse::from_status(503, b"")
            }
            _ => {
                server_phase.store(3, Ordering::Relaxed);
                encode_response(&sign_heights(&[4]))
            }
        });
        // Height 3 expires after `fresh_duration`, and height 4 is due then.
        let fresh_duration = Duration::from_secs(5);
        let due_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + fresh_duration - HOUR;
        let freshness = Freshness {
            genesis_time_ms: (due_time - 3 * HOUR).as_millis() as u64,
            round_interval_ms: HOUR.as_millis() as u64,
            max_age: HOUR,
        };
        let options = ClientOptions { freshness: Some(freshness), ..build_options() };
        let mut watcher = create_client_with(&[&healthy.url, other_url], options).unwrap().watch(None);
        assert_next_heights(&mut watcher, [3]).await;
        tokio::time::sleep(fresh_duration + Duration::from_millis(10)).await;
        phase.store(1, Ordering::Relaxed);
        let result = loop {
            match expect_completion(watcher.next_certificate()).await {
                Err(ClientError::AllEndpointsFailed { .. }) => {}
                result => break result,
            }
        };
        assert_eq!(result.unwrap(), CHAIN.sign_height(4));
    };
    let (silent, stale) = (MockServer::start(|_| MockResponse::from_silence()), start_origin(3));
    tokio::join!(check_watcher(&silent.url), check_watcher(&stale.url));
}

/// Height 3 is fresh when it arrives, and expires during the grace period. Height 4 is final by then.
#[tokio::test]
async fn answer_that_expires_during_its_query_is_not_too_old() {
    const GRACE_PERIOD: Duration = Duration::from_secs(5);
    let silent = MockServer::start(|_| MockResponse::from_silence());
    let start_client = || {
        let request_count = AtomicUsize::new(0);
        let healthy = MockServer::start(move |target| match request_count.fetch_add(1, Ordering::Relaxed) {
            0 => encode_response(&sign_heights(&[3])),
            _ if target.contains("stream") => MockResponse::from_events(&sign_heights(&[4])),
            _ => encode_response(&sign_heights(&[4])),
        });
        let expiry_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + GRACE_PERIOD * 9 / 10;
        let freshness = Freshness {
            genesis_time_ms: (expiry_time - 6 * HOUR).as_millis() as u64,
            round_interval_ms: HOUR.as_millis() as u64,
            max_age: 3 * HOUR,
        };
        let options =
            ClientOptions { freshness: Some(freshness), grace_period: GRACE_PERIOD, ..build_options() };
        (create_client_with(&[&healthy.url, &silent.url], options).unwrap(), healthy)
    };
    let ((client, _server), (watching_client, _other_server)) = (start_client(), start_client());
    let mut watcher = watching_client.watch(None);
    let (latest, first) =
        tokio::join!(expect_completion(client.get_latest()), expect_completion(watcher.next_certificate()));
    assert_eq!([latest.unwrap().body.height, first.unwrap().body.height], [4, 4]);
}

#[tokio::test]
async fn range_continues_beyond_a_stale_latest_height_up_to_the_fresh_one() {
    let latest_count = AtomicUsize::new(0);
    // Each page has one certificate.
    let server = MockServer::start(move |target| {
        let height = match target.split(['=', '&']).nth(1) {
            Some(from) if !target.contains("latest") => from.parse().unwrap(),
            _ if latest_count.fetch_add(1, Ordering::Relaxed) == 0 => 3,
            _ => 9,
        };
        MockResponse::from_body(CHAIN.sign_height(height).encode())
    });
    let client = create_fresh_client(&[&server.url], 9, Duration::ZERO);
    assert_eq!(client.get_range(1, 30).await.unwrap().len(), 9);
}

#[tokio::test]
async fn first_query_of_a_watcher_asks_a_failed_endpoint_again_beside_a_silent_one() {
    let request_count = AtomicUsize::new(0);
    let healthy = MockServer::start(move |target| match request_count.fetch_add(1, Ordering::Relaxed) {
        0 => MockResponse::from_status(503, b""),
        _ if target.contains("stream") => MockResponse::from_events(&sign_heights(&[3])),
        _ => encode_response(&sign_heights(&[3])),
    });
    let silent = MockServer::start(|_| MockResponse::from_silence());
    let mut watcher = create_fresh_client(&[&healthy.url, &silent.url], 3, Duration::ZERO).watch(None);
    assert_eq!(expect_completion(watcher.next_certificate()).await.unwrap().body.height, 3);
}
