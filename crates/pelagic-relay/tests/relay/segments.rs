//! The copy by hashes, and relays that keep only recent epochs.

use std::num::NonZeroU64;

use pelagic_history::History;

use super::*;

const LAST_HEIGHT: u64 = 6050;

/// Only a copy by hashes accepts the sealed epochs, whose signatures are placeholders.
fn start_sealed_origin() -> Origin {
    let (origin, _) = Origin::start_validator(&CHAIN);
    let certificates = [CHAIN.build_unsigned_range(1..=6000), CHAIN.sign_range(6001..=LAST_HEIGHT)].concat();
    origin.publish_sealed_certificates(&CHAIN, &certificates);
    origin
}

fn fetch_stored_ranges(relay: &RunningRelay) -> Value {
    relay.fetch_path("/v1/history").parse_json()["ranges"].clone()
}

fn build_pruned_options(directory: &Path, upstream_urls: &[&str]) -> RelayOptions {
    RelayOptions { retained_epochs: NonZeroU64::new(1), ..build_options(directory, upstream_urls) }
}

#[test]
fn copies_sealed_epochs_through_a_tier_despite_a_lying_source() {
    let origin = start_sealed_origin();
    let origin_url = origin.url.clone();
    let liar = MockServer::start(move |path| match path.ends_with(".json") {
        true => MockResponse::from_body(json!({"sealed": [[0, 1_000_000]]}).to_string()),
        false => MockResponse::from_body(
            fetch_url(format!("{origin_url}{path}")).body.iter().rev().copied().collect::<Vec<_>>(),
        ),
    });
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let first = RunningRelay::start_with(&RelayOptions {
        history_sources: vec![liar.url.parse().unwrap()],
        ..build_options(directories[0].path(), &[&origin.url])
    });
    let second = RunningRelay::start(&directories[1], &[&first.url]);
    wait_until(|| second.fetch_path("/v1/segments/index.json").parse_json() == json!({"sealed": [[0, 59]]}));
    let path = "/v1/certificates.bin?from=1&limit=1000";
    assert!(second.fetch_path(path).body == fetch_url(format!("{}{path}", origin.url)).body);
    second.fetch_path("/v1/segments/60/manifest.bin").assert_error(404, "unknown_segment");
    second
        .fetch_path(&format!("/v1/segments/0/1-{}.bin", "0".repeat(64)))
        .assert_error(404, "unknown_segment");
    second.fetch_path("/v1/segments/0/other").assert_error(404, "unknown_path");
}

#[test]
fn pruned_relay_fetches_old_heights_on_demand_and_never_calls_them_not_final() {
    let (origin, directory) = (start_sealed_origin(), TempDir::new().unwrap());
    let relay = RunningRelay::start_with(&build_pruned_options(directory.path(), &[&origin.url]));
    wait_until(|| fetch_stored_ranges(&relay) == json!([[5901, LAST_HEIGHT]]));
    assert_eq!(fetch_metric(&relay.url, "pelagic_http_missing_heights"), 0);
    let [certified_path, skipped_path] = [TestChain::compute_round(4321), TestChain::compute_round(5000) - 1]
        .map(|round| format!("/v1/rounds/{round}"));
    for path in ["/v1/certificates/7", "/v1/certificates?from=250&limit=1000", &certified_path, &skipped_path]
    {
        let [actual, expected] = [&relay.url, &origin.url].map(|url| fetch_url(format!("{url}{path}")));
        assert!((actual.status, actual.body) == (expected.status, expected.body), "{path}");
    }
    relay.open_stream(2050).assert_heights(2050..=2350);
    drop(origin);
    relay.fetch_path("/v1/certificates/3333").assert_error(503, "history_unavailable");
}

#[test]
fn pruned_relay_serves_its_own_variant_again_and_reaches_an_unsealed_upstream() {
    let (directory, variant) = (TempDir::new().unwrap(), CHAIN.sign_variant(50));
    let history = History::open(directory.path().join("history"), &CHAIN.anchor).unwrap();
    history.insert(std::slice::from_ref(&variant)).unwrap();
    drop(history);
    let (sealing, unsealed) = (Origin::start_validator(&CHAIN).0, start_origin(310));
    sealing.publish_sealed_certificates(&CHAIN, &CHAIN.sign_range(1..=310));
    let (with_variant, mut certificates) = (Origin::start_validator(&CHAIN).0, CHAIN.sign_range(1..=310));
    certificates[49] = variant.clone();
    with_variant.publish_certificates(&certificates);
    for origin in [&sealing, &unsealed, &with_variant] {
        let relay = RunningRelay::start_with(&build_pruned_options(directory.path(), &[&origin.url]));
        wait_until(|| {
            relay.fetch_path("/readyz").status == 200 && fetch_stored_ranges(&relay) == json!([[201, 310]])
        });
        assert_eq!(relay.fetch_path("/v1/certificates/50.bin").body, variant.encode());
        assert_eq!(relay.fetch_path("/v1/certificates/51.bin").body, CHAIN.sign_height(51).encode());
    }
}

#[test]
fn pruned_relay_refuses_another_variant_until_a_source_has_the_one_that_it_served() {
    let directory = TempDir::new().unwrap();
    let [sealing, other] = [(); 2].map(|()| Origin::start_validator(&CHAIN).0);
    let mut certificates = CHAIN.sign_range(1..=310);
    sealing.publish_sealed_certificates(&CHAIN, &certificates);
    let expected = std::mem::replace(&mut certificates[49], CHAIN.sign_variant(50)).encode();
    other.publish_certificates(&certificates);
    for (origin, status) in [(&sealing, 200), (&other, 503), (&sealing, 200)] {
        delete_duplicates(&directory);
        let relay = RunningRelay::start_with(&build_pruned_options(directory.path(), &[&origin.url]));
        wait_until(|| {
            relay.fetch_path("/readyz").status == 200 && fetch_stored_ranges(&relay) == json!([[201, 310]])
        });
        let response = relay.fetch_path("/v1/certificates/50.bin");
        assert_eq!(response.status, status);
        assert!(status == 503 || response.body == expected);
        assert_eq!(relay.fetch_path("/v1/certificates/150.bin").status, 200);
    }
}

/// Returns a validator that has sealed three epochs. With `has_variant`, its height 50 differs.
fn start_variant_origin(has_variant: bool) -> Origin {
    let (origin, mut certificates) = (Origin::start_validator(&CHAIN).0, CHAIN.sign_range(1..=310));
    if has_variant {
        certificates[49] = CHAIN.sign_variant(50);
    }
    origin.publish_sealed_certificates(&CHAIN, &certificates);
    origin
}

/// Returns once the relay follows every upstream.
fn start_connected_relay(options: &RelayOptions) -> RunningRelay {
    let relay = RunningRelay::start_with(options);
    wait_until(|| {
        relay.fetch_path("/readyz").status == 200
            && fetch_metric(&relay.url, "pelagic_relay_connected_upstreams") as usize
                == options.upstreams.len()
    });
    relay
}

/// Returns once the relay also has every seal, and only the retained heights.
fn start_pruned_relay(options: &RelayOptions) -> RunningRelay {
    let relay = start_connected_relay(options);
    let has_seal = |segment| relay.fetch_path(&format!("/v1/segments/{segment}/manifest.bin")).status == 200;
    wait_until(|| fetch_stored_ranges(&relay) == json!([[201, 310]]) && (0..3).all(has_seal));
    relay
}

/// Makes each height like one that is too old to have a duplicate.
fn delete_duplicates(directory: &TempDir) {
    pelagic_files::allow_missing(
        pelagic_files::Disk::REAL.delete_file(&directory.path().join("history/duplicates-v1.bin")),
    )
    .unwrap();
}

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn pruned_relay_keeps_its_bytes_after_losing_its_variants_or_its_seal() {
    let ([sealing, with_variant], expected) =
        ([false, true].map(start_variant_origin), CHAIN.sign_variant(50));
    for (name, first_origin) in [("variants/variants-1", &sealing), ("seals/seal-0", &with_variant)] {
        let directory = TempDir::new().unwrap();
        let history = History::open(directory.path().join("history"), &CHAIN.anchor).unwrap();
        history.insert(std::slice::from_ref(&expected)).unwrap();
        drop(history);
        drop(start_pruned_relay(&build_pruned_options(directory.path(), &[&first_origin.url])));
        flip_bit(&directory.path().join("history").join(name), 50);
        delete_duplicates(&directory);
        if name.starts_with("variants") {
            // A digest of release 0.4.0 has no checksum.
            flip_bit(&directory.path().join("history/digests-v1.bin"), 49 * 8 + 7);
        }
        let relay = start_connected_relay(&build_pruned_options(directory.path(), &[&sealing.url]));
        relay.fetch_path("/v1/certificates/50.bin").assert_error(503, "history_unavailable");
        assert_eq!(relay.fetch_path("/v1/certificates/51.bin").status, 200);
        drop(relay);
        let relay = start_connected_relay(&build_pruned_options(
            directory.path(),
            &[&sealing.url, &with_variant.url],
        ));
        assert_eq!(relay.fetch_path("/v1/certificates/50.bin").body, expected.encode(), "{name}");
    }
}

#[test]
fn pruned_relay_stores_no_old_height_of_a_lagging_upstream() {
    let ((lagging, _), directory) = (start_validator(5), TempDir::new().unwrap());
    let (leading, _) = start_validator(5);
    let relay =
        RunningRelay::start_with(&build_pruned_options(directory.path(), &[&leading.url, &lagging.url]));
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_connected_upstreams") == 2);
    let mut certificates = CHAIN.sign_range(1..=310);
    leading.publish_sealed_certificates(&CHAIN, &certificates);
    wait_until(|| fetch_stored_ranges(&relay) == json!([[201, 310]]));
    let expected = std::mem::replace(&mut certificates[49], CHAIN.sign_variant(50)).encode();
    lagging.publish_certificates(&[certificates, CHAIN.sign_range(311..=311)].concat());
    wait_until(|| {
        let ranges = fetch_stored_ranges(&relay);
        assert_eq!(ranges[0][0], 201, "{ranges}");
        ranges[0][1] == 311
    });
    assert_eq!(relay.fetch_path("/v1/certificates/50.bin").body, expected);
}

#[test]
fn relay_repairs_a_sealed_record_only_with_the_same_bytes() {
    let ([sealing, with_variant], directory) =
        ([false, true].map(start_variant_origin), TempDir::new().unwrap());
    let relay = RunningRelay::start(&directory, &[&sealing.url]);
    wait_until(|| {
        fetch_stored_ranges(&relay) == json!([[1, 310]])
            && relay.fetch_path("/v1/segments/index.json").parse_json() == json!({"sealed": [[0, 2]]})
    });
    drop(relay);
    delete_duplicates(&directory);
    // The second record shows when the relay has tried a repair.
    for height in [50, 52] {
        flip_bit(&directory.path().join("history/certificates-v1-305.bin"), (height - 1) * 309 + 30);
    }
    let relay = RunningRelay::start(&directory, &[&with_variant.url]);
    wait_until(|| relay.fetch_path("/v1/certificates/52.bin").status == 200);
    relay.fetch_path("/v1/certificates/50.bin").assert_error(503, "history_unavailable");
    drop(relay);
    let relay = RunningRelay::start(&directory, &[&with_variant.url, &sealing.url]);
    wait_until(|| fetch_stored_ranges(&relay) == json!([[1, 310]]));
    assert_eq!(relay.fetch_path("/v1/certificates/50.bin").body, CHAIN.sign_height(50).encode());
}

#[test]
fn pruned_relay_replaces_a_corrupt_seal_and_variants_that_no_client_reads() {
    let ([sealing, with_variant], directory) =
        ([false, true].map(start_variant_origin), TempDir::new().unwrap());
    let history = History::open(directory.path().join("history"), &CHAIN.anchor).unwrap();
    history.insert(&[CHAIN.sign_variant(50)]).unwrap();
    drop(history);
    let relay = start_pruned_relay(&build_pruned_options(directory.path(), &[&sealing.url]));
    let paths =
        ["seals/seal-0", "variants/variants-1"].map(|name| directory.path().join("history").join(name));
    let expected = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    flip_bit(&paths[0], 50);
    wait_until(|| std::fs::read(&paths[0]).unwrap() == expected[0]);
    drop(relay);
    let _relay =
        start_pruned_relay(&build_pruned_options(directory.path(), &[&sealing.url, &with_variant.url]));
    flip_bit(&paths[1], 50);
    wait_until(|| std::fs::read(&paths[1]).unwrap() == expected[1]);
}

#[test]
fn upstream_that_trickles_a_round_does_not_hide_another() {
    let (origin, directory) = (start_variant_origin(false), TempDir::new().unwrap());
    let url = origin.url.clone();
    let trickling = MockServer::start(move |target| match target {
        _ if target.contains("rounds") => {
            MockResponse::from_body([b' '; 1 << 20]).send_in_parts(4096, Duration::from_millis(200))
        }
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(fetch_url(format!("{url}{target}")).body),
    });
    let relay = start_pruned_relay(&build_pruned_options(directory.path(), &[&trickling.url, &origin.url]));
    assert_eq!(relay.fetch_path(&format!("/v1/rounds/{}", TestChain::compute_round(50))).status, 200);
}

#[test]
fn overloaded_source_hides_neither_a_sealed_upstream_nor_an_unsealed_one() {
    let overloaded = MockServer::start(|_| MockResponse::from_status(429, b""));
    for origin in [start_variant_origin(false), start_origin(310)] {
        let directory = TempDir::new().unwrap();
        let history = History::open(directory.path().join("history"), &CHAIN.anchor).unwrap();
        history.insert(&CHAIN.sign_range(201..=310)).unwrap();
        drop(history);
        let relay = RunningRelay::start_with(&RelayOptions {
            history_sources: vec![overloaded.url.parse().unwrap()],
            ..build_pruned_options(directory.path(), &[&origin.url])
        });
        wait_until(|| relay.fetch_path("/readyz").status == 200);
        assert_eq!(relay.fetch_path("/v1/certificates/50.bin").body, CHAIN.sign_height(50).encode());
    }
}

#[test]
fn pruned_relay_with_corrupt_digests_verifies_a_range_by_its_seal() {
    let (sealing, directory) = (start_variant_origin(false), TempDir::new().unwrap());
    let url = sealing.url.clone();
    let without_chunks = MockServer::start(move |target| match target {
        _ if target.contains("segments") => MockResponse::from_status(404, b""),
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(fetch_url(format!("{url}{target}")).body),
    });
    let history = History::open(directory.path().join("history"), &CHAIN.anchor).unwrap();
    history.insert(&CHAIN.sign_range(1..=310)).unwrap();
    drop(history);
    drop(start_pruned_relay(&build_pruned_options(directory.path(), &[&sealing.url])));
    std::fs::write(directory.path().join("history/digests-v1.bin"), [0x5a; 4096]).unwrap();
    let relay = RunningRelay::start_with(&build_pruned_options(directory.path(), &[&without_chunks.url]));
    wait_until(|| fetch_metric(&relay.url, "pelagic_relay_connected_upstreams") == 1);
    let response = relay.fetch_path("/v1/certificates/50.bin");
    assert_eq!((response.status, response.body.to_vec()), (200, CHAIN.sign_height(50).encode()));
}

#[test]
fn relay_restores_an_unsealed_variant_that_no_upstream_has() {
    let ([first, other], directory) =
        ([(); 2].map(|()| Origin::start_validator(&CHAIN).0), TempDir::new().unwrap());
    let mut certificates = CHAIN.sign_range(1..=90);
    other.publish_certificates(&certificates);
    certificates[49] = CHAIN.sign_variant(50);
    first.publish_certificates(&certificates);
    for origin in [&first, &other] {
        let relay = RunningRelay::start(&directory, &[&origin.url]);
        wait_until(|| relay.fetch_path("/v1/certificates/50.bin").status == 200);
        assert_eq!(relay.fetch_path("/v1/certificates/50.bin").body, certificates[49].encode());
        wait_until(|| fetch_stored_ranges(&relay) == json!([[1, 90]]));
        drop(relay);
        flip_bit(&directory.path().join("history/certificates-v1-305.bin"), 49 * 309 + 30);
    }
}
