//! Upstreams that stall, retire, disappear or never answer.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Barrier, Mutex};

use super::*;

fn start_validator_with_status(status: Value) -> (Origin, Arc<TestValidator>) {
    let (origin, validator) = start_validator(3);
    *validator.status.lock().unwrap() = status;
    (origin, validator)
}

/// Makes `validator` one that does not follow the chain, and gets no proof.
fn retire_validator(validator: &TestValidator) {
    set_progress(validator, |progress| {
        *progress = Progress { final_height: progress.final_height, ..Progress::default() }
    });
}

fn wait_for_lost_upstreams(relay: &RunningRelay) {
    wait_until(|| relay.fetch_path("/readyz").status != 200);
    relay.fetch_path("/readyz").assert_error(503, "upstreams_lost");
    assert_eq!(relay.fetch_path("/v1/status").parse_json()["problems"][0]["code"], "upstreams_lost");
    for metric in ["pelagic_relay_ready", "pelagic_relay_live_upstreams"] {
        assert_eq!(fetch_metric(&relay.url, metric), 0);
    }
    assert_eq!(relay.fetch_path("/healthz").status, 200);
    assert_eq!(relay.fetch_path("/v1/certificates/3").status, 200);
}

#[test]
fn every_tier_is_unready_while_its_validators_are_stopped_or_retired() {
    let (stopped, directory) = (start_origin(3), TempDir::new().unwrap());
    let (origin, validator) = start_validator(3);
    let upper = RunningRelay::start_ready(directory.path().join("upper"), &[&stopped.url, &origin.url]);
    let lower = RunningRelay::start_ready(directory.path().join("lower"), &[&upper.url]);
    drop(stopped);
    retire_validator(&validator);
    for relay in [&upper, &lower] {
        wait_for_lost_upstreams(relay);
    }
    origin.publish_certificates(&CHAIN.sign_range(4..=4));
    wait_until(|| [&upper, &lower].iter().all(|relay| relay.fetch_path("/readyz").status == 200));
}

#[test]
fn relay_in_a_cycle_does_not_keep_itself_ready() {
    let (origin, directory) = (start_origin(3), TempDir::new().unwrap());
    let relay_url = Arc::new(std::sync::OnceLock::<String>::new());
    let target_url = Arc::clone(&relay_url);
    let mirror = MockServer::start(move |target| match target {
        _ if target.starts_with(PROGRESS_PATH) => {
            MockResponse::from_body(fetch_url(format!("{}{target}", target_url.wait())).body)
        }
        _ if target.contains("stream") => MockResponse::from_events([]),
        _ => MockResponse::from_body(CHAIN.sign_height(3).encode()),
    });
    let relay = RunningRelay::start_ready(&directory, &[&mirror.url, &origin.url]);
    relay_url.set(relay.url.clone()).unwrap();
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_live_upstreams") == 2);
    drop(origin);
    wait_for_lost_upstreams(&relay);
}

#[test]
fn polls_do_not_stay_in_phase_with_a_balancer() {
    let (last_poll_time, directory) = (Mutex::new(None), TempDir::new().unwrap());
    // Only a poll that overtakes another relay's, at 500 ms, reaches the server that is not cut off.
    let balancer = MockServer::start(move |target| match target {
        PROGRESS_PATH => {
            let last_time = last_poll_time.lock().unwrap().replace(Instant::now());
            let is_early = last_time.is_some_and(|time| time.elapsed() < Duration::from_millis(500));
            let live_age_ms = Some(if is_early { 0 } else { 3_600_000 });
            MockResponse::from_body(
                json!(Progress { final_height: Some(3), live_age_ms, ..Progress::default() }).to_string(),
            )
        }
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(CHAIN.sign_height(3).encode()),
    });
    // The polls with a nonce come faster, and only end the start.
    let (origin, validator) = start_validator(3);
    set_progress(&validator, |progress| progress.live_age_ms = None);
    let relay = RunningRelay::start_ready(&directory, &[&balancer.url, &origin.url]);
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_live_upstreams") == 1);
}

/// Starts a proxy of the server at `get_url()`, which answers `/v1/status` itself, with `status_code` and `body`.
fn start_status_hiding_proxy(
    status_code: u16,
    body: &'static str,
    get_url: impl Fn() -> String + Send + Sync + 'static,
) -> MockServer {
    MockServer::start(move |target| match target {
        "/v1/status" => MockResponse::from_status(status_code, body.as_bytes()),
        // The end of each stream makes the relay request `latest` again.
        _ if target.contains("stream") => {
            MockResponse::from_body(b":\n\n".repeat(10)).send_in_parts(3, Duration::from_millis(100))
        }
        _ => MockResponse::from_body(fetch_url(format!("{}{target}", get_url())).body),
    })
}

#[test]
fn every_tier_becomes_ready_in_a_stall_although_proxies_hide_the_status() {
    let (origin, directory) = (start_origin(3), TempDir::new().unwrap());
    let start_tier = |name, status_code, url: String| {
        let proxy = start_status_hiding_proxy(status_code, "", move || url.clone());
        (RunningRelay::start(directory.path().join(name), &[&proxy.url]), proxy)
    };
    let (upper, _upper_proxy) = start_tier("upper", 404, origin.url.clone());
    let (lower, _lower_proxy) = start_tier("lower", 401, upper.url.clone());
    wait_until(|| lower.fetch_path("/readyz").status == 200);
    assert_eq!(lower.fetch_latest_height(), 3);
}

#[test]
fn upstream_with_a_hidden_status_does_not_displace_the_status_of_another() {
    let (origin, _) = start_validator_with_status(
        json!({"state": "active", "committee_size": 4, "round_interval_ms": 500}),
    );
    let (url, directory) = (origin.url.clone(), TempDir::new().unwrap());
    let proxy = start_status_hiding_proxy(404, "", move || url.clone());
    let relay = RunningRelay::start(&directory, &[&proxy.url, &origin.url]);
    for _ in 0..10 {
        wait_until(|| fetch_metric(&relay.url, "pelagic_relay_live_upstreams") == 2);
        assert_eq!(relay.fetch_path("/v1/status").parse_json()["round_interval_ms"], 500);
    }
}

#[test]
fn new_relay_stays_ready_in_a_stall_although_some_polls_hang_or_are_refused() {
    let (request_count, directory) = (AtomicUsize::new(0), TempDir::new().unwrap());
    let balancer = MockServer::start(move |target| match target {
        "/v1/status" => MockResponse::from_silence(),
        _ if target.starts_with(PROGRESS_PATH) => match request_count.fetch_add(1, Ordering::Relaxed) % 3 {
            0 => MockResponse::from_silence(),
            1 => MockResponse::from_error(429, json!({"code": "rate_limited"})),
            _ => build_progress_response(target, 3),
        },
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(CHAIN.sign_height(3).encode()),
    });
    let relay = RunningRelay::start_ready(&directory, &[&balancer.url]);
    let start = Instant::now();
    wait_until(|| {
        assert_eq!(relay.fetch_path("/readyz").status, 200);
        start.elapsed() > Duration::from_secs(8)
    });
}

#[test]
fn fetches_a_claimed_height_while_the_stream_stays_on_a_stale_server() {
    let (origin, directory) = (start_origin(3), TempDir::new().unwrap());
    let (url, stream_count) = (origin.url.clone(), Arc::new(AtomicUsize::new(0)));
    let counter = Arc::clone(&stream_count);
    let balancer = MockServer::start(move |target| {
        if !target.contains("stream") {
            return MockResponse::from_body(fetch_url(format!("{url}{target}")).body);
        }
        counter.fetch_add(1, Ordering::Relaxed);
        build_idle_stream()
    });
    let relay = RunningRelay::start(&directory, &[&balancer.url]);
    wait_until(|| stream_count.load(Ordering::Relaxed) > 0);
    origin.publish_certificates(&CHAIN.sign_range(4..=6));
    wait_until(|| relay.fetch_path("/v1/certificates/6").status == 200);
    wait_until(|| fetch_metric(&relay.url, "pelagic_http_missing_heights") == 0);
}

#[test]
fn stays_ready_through_a_stall_and_forwards_its_cause() {
    let problem = json!({"code": "no_quorum", "message": "2 of 4 members are reachable"});
    let ceremonies = json!([{"epoch": 0, "duration_ms": 900, "dealers": [0], "disqualifications": []}]);
    let (stalled, _) = start_validator_with_status(json!({
        "state": "active",
        "problems": [{"code": "no_share", "message": "this member has no share"}, problem],
        "recent_ceremonies": ceremonies,
    }));
    let ((retired, validator), directory) =
        (start_validator_with_status(json!({"state": "retired"})), TempDir::new().unwrap());
    retire_validator(&validator);
    let upper = RunningRelay::start_ready(directory.path().join("upper"), &[&retired.url, &stalled.url]);
    let lower = RunningRelay::start_ready(directory.path().join("lower"), &[&upper.url]);
    wait_until(|| {
        let status = lower.fetch_path("/v1/status").parse_json();
        status["final_age_ms"].as_u64() > Some(6000) && status["problems"] == json!([problem])
    });
    assert_eq!(lower.fetch_path("/v1/status").parse_json()["recent_ceremonies"], ceremonies);
    assert_eq!(lower.fetch_path("/readyz").status, 200);
    assert_eq!(lower.fetch_path("/v1/members").parse_json()["members"][0]["address"], "active");
    assert_eq!(fetch_metric(&upper.url, "pelagic_relay_live_upstreams"), 1);
}

#[test]
fn forwards_the_problem_of_one_upstream_only_in_a_stall() {
    let problems = json!([{"code": "no_blocks", "message": "its own chain node is down"}]);
    let (unfed, _) = start_validator_with_status(json!({"state": "active", "problems": problems}));
    let (healthy, directory) = (start_origin(3), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&unfed.url, &healthy.url]);
    let (fetch_problems, mut height) =
        (|| relay.fetch_path("/v1/status").parse_json()["problems"].clone(), 3);
    wait_until(|| {
        height += 1;
        [&unfed, &healthy]
            .iter()
            .for_each(|origin| origin.publish_certificates(&[CHAIN.sign_height(height)]));
        std::thread::sleep(Duration::from_millis(200));
        fetch_problems() == json!([])
    });
    wait_until(|| fetch_problems() == problems);
}

#[test]
fn silent_upstreams_delay_neither_readiness_nor_backfill_until_their_timeouts() {
    assert_no_wait_for_silent_upstreams(false);
}

#[test]
fn silent_upstreams_delay_no_certificate_of_an_empty_relay_and_do_not_prevent_its_readiness() {
    assert_no_wait_for_silent_upstreams(true);
}

fn assert_no_wait_for_silent_upstreams(is_empty: bool) {
    let unanswered_counts = Arc::new([const { AtomicUsize::new(0) }; 2]);
    let [silent, withholding] = [(0, "/latest"), (1, "limit=")].map(|(index, pattern)| {
        let counts = Arc::clone(&unanswered_counts);
        MockServer::start(move |target| match target {
            _ if target.contains(pattern) => {
                counts[index].fetch_add(1, Ordering::Relaxed);
                MockResponse::from_silence()
            }
            "/v1/history" => MockResponse::from_body(r#"{"ranges": [[1, 30]]}"#),
            _ if target.contains("stream") => MockResponse::from_events([]),
            _ => MockResponse::from_body(CHAIN.sign_height(9000).encode()),
        })
    });
    let (origin, directory) = (Origin::start_validator(&CHAIN).0, TempDir::new().unwrap());
    origin.publish_certificates(&[CHAIN.sign_height(9000)]);
    let old_certificates = CHAIN.sign_range(1..=30);
    if !is_empty {
        drop(RunningRelay::start_ready(&directory, &[&origin.url]));
    }
    let relay = RunningRelay::start(&directory, &[&silent.url, &withholding.url, &origin.url]);
    wait_until(|| relay.fetch_path("/readyz").status == 200);
    wait_until(|| unanswered_counts.iter().all(|count| count.load(Ordering::Relaxed) > 0));
    origin.publish_certificates(&old_certificates);
    wait_until(|| relay.fetch_path("/v1/certificates/30").status == 200);
    assert_eq!(
        fetch_metric(&relay.url, "pelagic_relay_upstream_errors_total"),
        0,
        "no request has timed out"
    );
    wait_until(|| relay.fetch_latest_height() == 9000);
}

#[test]
#[ignore = "needs promtool"]
fn metrics_pass_promtool() {
    let (origin, directory) = (start_origin(1), TempDir::new().unwrap());
    let text = RunningRelay::start_ready(&directory, &[&origin.url]).fetch_path("/metrics").body;
    let mut promtool =
        Command::new("promtool").args(["check", "metrics"]).stdin(Stdio::piped()).spawn().unwrap();
    promtool.stdin.take().unwrap().write_all(&text).unwrap();
    assert!(promtool.wait().unwrap().success());
}

/// Starts an empty relay with three upstreams behind one link of 1 Mbit/s. They store 2,000 heights.
fn assert_about_one_copy(first_height: u64) {
    let (origin, link, directory) =
        (Origin::start_validator(&CHAIN).0, SlowLink::new(1_000_000), TempDir::new().unwrap());
    let certificates = CHAIN.sign_range(first_height..=first_height + 1999);
    origin.publish_certificates(&certificates);
    let urls = [(); 3].map(|()| link.start_proxy(&origin.url));
    let relay = RunningRelay::start_ready(&directory, &urls.each_ref().map(String::as_str));
    wait_until(|| fetch_metric(&relay.url, "pelagic_http_missing_heights") == first_height - 1);
    let copy_count =
        link.get_byte_count() as f64 / (certificates.len() * certificates[0].encode().len()) as f64;
    println!("downloaded {copy_count:.2} copies");
    assert!(copy_count < 1.6, "downloaded {copy_count:.2} copies");
}

#[test]
fn catch_up_on_a_slow_link_downloads_about_one_copy() {
    assert_about_one_copy(1);
}

#[test]
fn backfill_on_a_slow_link_downloads_about_one_copy() {
    assert_about_one_copy(10_000);
}

#[test]
fn forwards_a_large_status_and_no_oversized_one() {
    let disqualification = json!({"dealer": 399, "complainer": 398, "reason": "invalid_sub_share"});
    let ceremony =
        json!({"dealers": Vec::from_iter(0..400), "disqualifications": vec![disqualification; 133]});
    let expected = json!(vec![ceremony; 17]);
    let nested = (0..100).fold(json!(0), |value, _| json!({"": value}));
    let upstreams =
        [json!(vec![&nested; 200]), json!(vec![&nested; 100]), expected.clone()].map(|ceremonies| {
            start_validator_with_status(json!({"state": "active", "recent_ceremonies": ceremonies})).0
        });
    let directory = TempDir::new().unwrap();
    let relay = RunningRelay::start_ready(&directory, &upstreams.each_ref().map(|origin| &*origin.url));
    wait_until(|| relay.fetch_path("/v1/status").parse_json()["final_age_ms"].as_u64() > Some(1500));
    wait_until(|| relay.fetch_path("/v1/status").parse_json()["recent_ceremonies"] == expected);
}

#[test]
fn lagging_upstream_becomes_live_when_it_catches_up_in_a_stall() {
    let (current, lagging, directory) =
        (start_origin(20), start_trailing_validator(10).0, TempDir::new().unwrap());
    drop(RunningRelay::start_ready(&directory, &[&current.url]));
    let relay = RunningRelay::start_ready(&directory, &[&current.url, &lagging.url]);
    wait_until(|| fetch_metric(&lagging.url, "pelagic_http_subscribers") == 1);
    lagging.publish_certificates(&CHAIN.sign_range(11..=20));
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_live_upstreams") == 2);
}

#[test]
fn relay_behind_a_partitioned_validator_is_unready_and_forwards_no_blame() {
    let (origin, validator) = start_validator(3);
    let directory = TempDir::new().unwrap();
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    let problem = json!({"code": "no_quorum", "message": "1 of 10 members are reachable"});
    *validator.status.lock().unwrap() = json!({"state": "active", "problems": [problem]});
    set_progress(&validator, |progress| *progress = Progress { is_partitioned: true, ..Progress::default() });
    wait_for_lost_upstreams(&relay);
    assert_eq!(relay.fetch_path("/v1/status").parse_json()["problems"].as_array().unwrap().len(), 1);
    relay.fetch_path("/v1/members").assert_error(503, "upstream_unavailable");
}

/// Starts a proxy for the documents of `upstream`. It answers the targets for which `intercept` returns a response.
fn start_document_proxy(
    upstream: &MockServer,
    intercept: impl Fn(&str) -> Option<MockResponse> + Send + Sync + 'static,
) -> MockServer {
    let url = upstream.url.clone();
    MockServer::start(move |target| match intercept(target) {
        Some(response) => response,
        None if target.contains("stream") => build_idle_stream(),
        None => MockResponse::from_body(fetch_url(format!("{url}{target}")).body),
    })
}

#[test]
fn denial_of_a_lagging_upstream_does_not_hide_a_slow_epoch_document() {
    let (upstream, directory) = (start_epoch_upstream(1, 1), TempDir::new().unwrap());
    let lagging = start_denying_proxy(&upstream);
    let slow = start_document_proxy(&upstream, |target| {
        if target.contains("epochs") {
            std::thread::sleep(Duration::from_millis(850));
        }
        None
    });
    let relay = RunningRelay::start_ready(&directory, &[&lagging.url, &slow.url]);
    assert_eq!(relay.fetch_path("/v1/epochs/0").status, 200);
}

#[test]
fn epoch_document_without_the_ceremony_of_a_stored_certificate_is_not_forwarded() {
    let (upstream, directory) = (start_epoch_upstream(1, 1), TempDir::new().unwrap());
    let mut document = fetch_url(format!("{}/v1/epochs/0", upstream.url)).parse_json();
    let expected =
        std::mem::replace(&mut document["ceremonies"], json!([{"transcript_root": "ff".repeat(32)}]));
    let lagging = start_document_proxy(&upstream, move |target| {
        target.contains("epochs").then(|| MockResponse::from_body(document.to_string()))
    });
    let relay = RunningRelay::start_ready(directory.path().join("a"), &[&lagging.url]);
    relay.fetch_path("/v1/epochs/0").assert_error(503, "upstream_unavailable");
    let relay = RunningRelay::start_ready(directory.path().join("b"), &[&lagging.url, &upstream.url]);
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_connected_upstreams") == 2);
    assert_eq!(relay.fetch_path("/v1/epochs/0").parse_json()["ceremonies"], expected);
}

#[test]
fn upstream_that_is_still_in_an_ended_epoch_does_not_supply_its_document() {
    let mut chain = CHAIN.clone();
    chain.committee_root = decode_hex_array(COMMITTEE_ROOTS[0]).unwrap();
    let ((origin, _validator), directory) = (Origin::start_validator(&chain), TempDir::new().unwrap());
    origin.publish_certificates(&chain.sign_range(1..=1));
    let lagging = start_epoch_upstream(1, 1);
    let relay = RunningRelay::start_ready(&directory, &[&origin.url, &lagging.url]);
    wait_until(|| relay.fetch_path("/v1/epochs/0").status == 200);
    origin.publish_certificates(&chain.sign_range(2..=101));
    wait_until(|| relay.fetch_path("/v1/epochs/0").status == 503);
}

/// Starts a proxy of `upstream` that sends each epoch document after `padding_count` times 4 KiB, 100 ms apart.
fn start_trickling_proxy(upstream: &MockServer, padding_count: usize) -> MockServer {
    let url = upstream.url.clone();
    start_document_proxy(upstream, move |target| {
        target.contains("epochs").then(|| {
            let body = [vec![b' '; 4096 * padding_count], fetch_url(format!("{url}{target}")).body].concat();
            MockResponse::from_body(body).send_in_parts(4096, Duration::from_millis(100))
        })
    })
}

fn start_denying_proxy(upstream: &MockServer) -> MockServer {
    start_document_proxy(upstream, |target| {
        target.contains("epochs").then(|| MockResponse::from_error(404, json!({"code": "unknown_epoch"})))
    })
}

#[test]
fn denial_of_a_live_upstream_ends_a_slow_download_only_for_a_future_epoch() {
    let (upstream, directory) = (start_epoch_upstream(1, 1), TempDir::new().unwrap());
    let live = start_denying_proxy(&upstream);
    // The second case would end after 20 s, with a document.
    for (epoch, padding_count, expected_status) in [(0, 25, 200), (1, 200, 404)] {
        let slow = start_trickling_proxy(&upstream, padding_count);
        let relay =
            RunningRelay::start_ready(directory.path().join(epoch.to_string()), &[&live.url, &slow.url]);
        wait_until(|| fetch_metric(&relay.url, "pelagic_relay_connected_upstreams") == 2);
        wait_until(|| fetch_metric(&relay.url, "pelagic_relay_live_upstreams") >= 1);
        assert_eq!(relay.fetch_path(&format!("/v1/epochs/{epoch}")).status, expected_status);
    }
}

#[test]
fn slow_epoch_document_delays_no_other() {
    let (upstream, directory) = (start_epoch_upstream(1, 1), TempDir::new().unwrap());
    let barrier = Barrier::new(2);
    let proxy = start_document_proxy(&upstream, move |target| {
        if target.contains("epochs") {
            barrier.wait();
        }
        None
    });
    let relay = &RunningRelay::start_ready(&directory, &[&proxy.url]);
    std::thread::scope(|scope| {
        for path in ["/v1/epochs/0", "/v1/epochs/1"] {
            scope.spawn(move || assert_eq!(relay.fetch_path(path).status, 200));
        }
    });
}

#[test]
fn checks_an_epoch_document_although_the_first_record_of_its_epoch_is_corrupt() {
    let (origin, forger, directory) = (start_origin(3), start_epoch_upstream(2, 2), TempDir::new().unwrap());
    drop(RunningRelay::start_ready(&directory, &[&origin.url]));
    let relay = RunningRelay::start_ready(&directory, &[&origin.url, &forger.url]);
    let records =
        File::options().write(true).open(directory.path().join("history/certificates-v1-305.bin")).unwrap();
    records.write_all_at(b"corrupt", 50).unwrap();
    relay.fetch_path("/v1/epochs/0").assert_error(503, "upstream_unavailable");
}

#[test]
fn epoch_document_that_the_next_tier_would_refuse_is_not_forwarded() {
    let (upstream, directory) = (start_epoch_upstream(1, 1), TempDir::new().unwrap());
    let mut document = fetch_url(format!("{}/v1/epochs/0", upstream.url)).parse_json();
    document.as_object_mut().unwrap().remove("members_verified");
    document["padding"] = "".into();
    let size = pelagic_client::estimate_decoded_size(document.to_string().as_bytes());
    document["padding"] = "x".repeat((pelagic_client::MAX_DECODED_SIZE - size) / 4).into();
    let body = document.to_string();
    let padding = start_document_proxy(&upstream, move |target| {
        target.contains("epochs").then(|| MockResponse::from_body(&body))
    });
    let relay = RunningRelay::start_ready(&directory, &[&padding.url]);
    assert_eq!(relay.fetch_path("/v1/epochs/0").status, 503);
}

#[test]
fn relay_forwards_no_members_of_other_types() {
    let (origin, validator) = start_validator(3);
    // The mock reports its state as the address of a member.
    *validator.status.lock().unwrap() = json!({"state": {"toString": null}});
    let directory = TempDir::new().unwrap();
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    relay.fetch_path("/v1/members").assert_error(503, "upstream_unavailable");
    *validator.status.lock().unwrap() = json!({"state": "active"});
    wait_until(|| relay.fetch_path("/v1/members").status == 200);
}
