//! The maximum age (Q5).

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
