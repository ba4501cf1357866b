//! A start with a lost or outdated directory, below upstreams that trail or lie (U2).

use std::sync::Mutex;

use super::*;

/// `trailing` claims to be an active validator that is not behind, so the relay's claims are those of a restart in a stall.
#[test]
fn restored_directory_does_not_lower_the_latest_height_in_any_tier() {
    let ((trailing, validator), directory) = (start_validator(3), TempDir::new().unwrap());
    let [original, snapshot, wiped, lower] =
        ["original", "snapshot", "wiped", "lower"].map(|name| directory.path().join(name));
    // A volume snapshot restores exactly these directories, whatever the relays have served since.
    drop([&snapshot, &lower].map(|path| RunningRelay::start_ready(path, &[&trailing.url])));
    let upper = RunningRelay::start_ready(directory.path().join("upper"), &[&trailing.url]);
    set_progress(&validator, |progress| progress.proofs.clear());
    let current = start_origin(6);
    assert_eq!(RunningRelay::start_ready(&original, &[&current.url, &trailing.url]).fetch_latest_height(), 6);
    let stopped = MockServer::start(|_| MockResponse::from_status(502, b""));
    let relays = [(snapshot, &trailing.url), (wiped, &trailing.url), (lower, &upper.url)]
        .map(|(path, url)| RunningRelay::start(path, &[&stopped.url, url]));
    trailing.publish_certificates(&CHAIN.sign_range(4..=5));
    wait_until(|| relays.iter().all(|relay| relay.fetch_path("/v1/certificates/5").status == 200));
    assert_latest_is_withheld(&relays.each_ref());
    relays[0].fetch_path("/v1/certificates/6").assert_error(503, "catching_up");
    trailing.publish_certificates(&CHAIN.sign_range(6..=6));
    set_progress(&validator, |_| {});
    wait_until(|| relays.iter().all(|relay| relay.fetch_latest_height() == 6));
}

#[test]
fn proof_for_the_preceding_process_releases_no_latest() {
    let (first_target, directory) = (Mutex::new(None::<String>), TempDir::new().unwrap());
    let liar = MockServer::start(move |target| match target {
        _ if target.starts_with(PROGRESS_PATH) => {
            build_progress_response(first_target.lock().unwrap().get_or_insert(target.into()), 3)
        }
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(CHAIN.sign_height(3).encode()),
    });
    drop(RunningRelay::start_ready(&directory, &[&liar.url]));
    assert_latest_is_withheld(&[&RunningRelay::start(&directory, &[&liar.url])]);
}

#[test]
fn proof_with_a_lowered_height_is_an_invalid_response() {
    let ((liar, validator), directory) = (start_validator(3), TempDir::new().unwrap());
    set_progress(&validator, |progress| progress.proofs.iter_mut().for_each(|proof| proof.next_height -= 1));
    let relay = RunningRelay::start(&directory, &[&liar.url]);
    assert_latest_is_withheld(&[&relay]);
    assert!(fetch_metric(&relay.url, "pelagic_relay_invalid_responses_total") > 0);
}

#[test]
fn proof_counts_although_another_upstream_delivers_the_heights() {
    let ((faster, _), directory) = (start_trailing_validator(9), TempDir::new().unwrap());
    let validator = MockServer::start(|target| match target {
        _ if target.starts_with(PROGRESS_PATH) => build_progress_response(target, 9),
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(CHAIN.sign_height(3).encode()),
    });
    let unconfirmed = RunningRelay::start(directory.path().join("a"), &[&validator.url]);
    let confirmed = RunningRelay::start_ready(directory.path().join("b"), &[&faster.url, &validator.url]);
    assert_eq!(confirmed.fetch_latest_height(), 9);
    assert_latest_is_withheld(&[&unconfirmed]);
}

#[test]
fn upstream_of_an_earlier_release_releases_no_latest_and_the_status_says_why() {
    let upstream = MockServer::start(|target| match target {
        _ if target == "/v1/status" || target.starts_with(PROGRESS_PATH) => {
            MockResponse::from_body(r#"{"state": "active", "final_height": 3, "problems": []}"#)
        }
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(CHAIN.sign_height(3).encode()),
    });
    let directory = TempDir::new().unwrap();
    let relay = RunningRelay::start(&directory, &[&upstream.url]);
    let problem = relay.fetch_path("/v1/status").parse_json()["problems"][0].take();
    assert!(problem["message"].as_str().unwrap().contains("release 0.4.0"), "{problem}");
    assert_latest_is_withheld(&[&relay]);
}

#[test]
fn progress_request_names_an_invalid_nonce() {
    let (origin, directory) = (start_origin(1), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    relay.fetch_path(&format!("{PROGRESS_PATH}?nonce=xy")).assert_error(400, "invalid_parameter");
}

#[test]
fn unready_relay_ends_a_newest_only_stream_before_its_next_heartbeat() {
    let (origin, directory) = (start_origin(3), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&origin.url]);
    let url = format!("{}/v1/certificates/stream?min_interval_ms=3600000&heartbeat_ms=60000", relay.url);
    let mut stream = EventReader::open(url, &[("Pelagic-Require-Ready", "1")]);
    stream.assert_heights([3]);
    let start = Instant::now();
    drop(origin);
    assert_eq!(stream.read_height(), None);
    assert!(start.elapsed() < Duration::from_secs(50));
}

/// A relay that resumes from a snapshot of its memory finds only that the clock has advanced.
#[test]
fn suspended_relay_withholds_the_latest_height_until_a_new_proof() {
    let ((trailing, validator), directory) = (start_validator(3), TempDir::new().unwrap());
    let relay = RunningRelay::start_ready(&directory, &[&trailing.url]);
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
    // It blocks the runtime's only worker, but not the server's threads.
    relay._runtime.spawn(async move { resume_receiver.recv() });
    wait_until(|| relay.fetch_path("/v1/certificates/latest").status == 503);
    set_progress(&validator, |progress| progress.proofs.clear());
    drop(resume_sender);
    assert_latest_is_withheld(&[&relay]);
    trailing.publish_certificates(&CHAIN.sign_range(4..=6));
    set_progress(&validator, |_| {});
    wait_until(|| relay.fetch_latest_height() == 6);
}

/// Expected to fail: "A relay's memory snapshot" in docs/known-issues.md. `copy` has the state of `original` at height 3, and
/// has received no later height, as after a snapshot whose clock has not advanced.
#[test]
#[should_panic(expected = "P5: ")]
fn relay_that_resumes_without_a_jump_of_its_clock_does_not_lower_the_latest_height() {
    let (origins, directories) = ([3; 2].map(start_origin), [(); 2].map(|()| TempDir::new().unwrap()));
    let [original, copy] =
        [0, 1].map(|index| RunningRelay::start_ready(&directories[index], &[&origins[index].url]));
    origins[0].publish_certificates(&CHAIN.sign_range(4..=6));
    wait_until(|| original.fetch_latest_height() == 6);
    drop(original);
    let is_withheld = copy.fetch_path("/v1/certificates/latest").status == 503;
    assert!(is_withheld || copy.fetch_latest_height() == 6, "P5: the latest height has fallen from 6");
}
