//! Checks each route's answers, errors and cache headers over real sockets.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_http::{Server, ServerConfig, bind_listener};
use pelagic_test_support::*;
use serde_json::json;

const BINARY: [(&str, &str); 1] = [("Accept", "application/octet-stream")];

fn start_origin(last_height: u64) -> (TestChain, Origin) {
    let chain = TestChain::new(1, 400);
    let origin =
        Origin::start_with(&chain.anchor, |config| config.min_height_timeout = Duration::from_millis(50));
    origin.publish_certificates(&chain.build_unsigned_range(1..=last_height));
    (chain, origin)
}

fn fetch_path(origin: &Origin, path: &str) -> HttpResponse {
    fetch_url(format!("{}{path}", origin.url))
}

fn strip_proofs(certificates: Vec<FinalCertificate>) -> Vec<Certificate> {
    certificates.into_iter().map(FinalCertificate::into_inner).collect()
}

#[test]
fn serves_height_as_json_or_bytes() {
    let (chain, origin) = start_origin(5);
    let expected = chain.build_unsigned_range(3..=3).remove(0);
    let url = format!("{}/v1/certificates/3", origin.url);
    let cases = [
        ("*/*", false),
        ("application/octet-stream", true),
        ("text/html, Application/Octet-Stream;q=0.5", true),
        ("application/octet-stream;q=0.5, application/json", false),
        ("application/octet-stream; q=0", false),
    ];
    for (accept, is_binary) in cases {
        let response = fetch_response("GET", &url, &[("Accept", accept)]);
        let body = if is_binary { expected.encode() } else { expected.to_json("test-chain").into_bytes() };
        assert_eq!(response.body, body, "{accept}");
        assert_eq!(response.get_header("content-type") == "application/octet-stream", is_binary);
        let cache_control = if is_binary { "no-store" } else { "public, max-age=31536000, immutable" };
        assert_eq!(response.get_header("cache-control"), cache_control);
        assert_eq!(response.get_header("vary"), "Accept");
        assert_eq!(response.get_header("access-control-allow-origin"), "*");
    }
    assert_eq!(TrustAnchor::parse(&fetch_path(&origin, "/v1/info").body), Ok(chain.anchor));
}

#[test]
fn distinguishes_future_missing_and_unpublished_heights() {
    let (chain, origin) = start_origin(5);
    origin.publish_certificates(&chain.build_unsigned_range(10..=10));
    origin.history.insert(&chain.build_unsigned_range(11..=11)).unwrap();
    assert_eq!(fetch_path(&origin, "/v1/history").parse_json(), json!({"ranges": [[1, 5], [10, 10]]}));
    fetch_path(&origin, "/v1/certificates/0").assert_error(404, "below_first_height");
    fetch_path(&origin, "/v1/certificates/11").assert_error(404, "not_final");
    fetch_path(&origin, "/v1/certificates/18446744073709551615").assert_error(404, "not_final");
    for path in ["certificates/7", "certificates?from=7", "certificates/stream?from=7", "rounds/7"] {
        fetch_path(&origin, &format!("/v1/{path}")).assert_error(503, "history_unavailable");
    }
}

#[test]
fn syncs_a_height_before_serving_it_and_not_earlier() {
    let (chain, origin) = start_origin(1);
    for (height, path) in [
        (2, "certificates/2"),
        (3, "certificates/latest"),
        (4, "certificates?from=1"),
        (5, "rounds/5"),
        (6, "history"),
    ] {
        origin.publish_certificates(&chain.build_unsigned_range(height..=height));
        assert_eq!(fetch_path(&origin, "/v1/status").status, 200);
        assert!(origin.history.needs_sync(&(height..=height)));
        assert_eq!(fetch_path(&origin, &format!("/v1/{path}")).status, 200);
        assert!(!origin.history.needs_sync(&(height..=height)), "A1");
    }
}

#[test]
fn latest_never_decreases_and_honors_min_height() {
    let (_, origin) = start_origin(5);
    origin.server.publish_height(3);
    for path in ["/v1/certificates/latest", "/v1/certificates/latest?min_height=5"] {
        let response = fetch_path(&origin, path);
        assert_eq!(response.parse_json()["height"], 5, "A2");
        assert_eq!(response.get_header("cache-control"), "public, s-maxage=1, max-age=0, must-revalidate");
    }
    fetch_path(&origin, "/v1/certificates/latest?min_height=6").assert_error(503, "behind_min_height");
}

#[test]
fn latest_waits_for_min_height() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start_with(&chain.anchor, |config| config.min_height_timeout = TIMEOUT);
    fetch_path(&origin, "/v1/certificates/latest").assert_error(503, "no_certificate");
    fetch_path(&origin, "/v1/certificates/1").assert_error(404, "not_final");
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| fetch_path(&origin, "/v1/certificates/latest?min_height=2"));
        let mut request_count = 2;
        wait_until(|| {
            request_count += 1;
            fetch_metric(&origin.url, "pelagic_http_requests_total") > request_count
        });
        origin.publish_certificates(&chain.build_unsigned_range(1..=1));
        origin.publish_certificates(&chain.build_unsigned_range(2..=2));
        assert_eq!(waiter.join().unwrap().parse_json()["height"], 2);
    });
}

#[test]
fn claims_nothing_about_the_chain_head_while_catching_up() {
    let (_, origin) = start_origin(5);
    assert_eq!(fetch_path(&origin, "/readyz").status, 200);
    origin.server.set_ready(false);
    for path in
        ["certificates/latest", "certificates/6", "certificates?from=6", "certificates/stream", "rounds/6"]
    {
        fetch_path(&origin, &format!("/v1/{path}")).assert_error(503, "catching_up");
    }
    fetch_path(&origin, "/readyz").assert_error(503, "catching_up");
    assert_eq!(fetch_path(&origin, "/v1/certificates/5").status, 200);
}

#[test]
fn serves_only_status_before_the_anchor_exists_and_frees_its_port() {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let server = Server::start(listener, ServerConfig::for_node(), Arc::new(StaticHost)).unwrap();
    let address = server.get_local_address();
    for path in ["healthz", "metrics", "v1/status", ""] {
        assert_eq!(fetch_url(format!("http://{address}/{path}")).status, 200, "{path}");
    }
    for path in ["readyz", "v1/info", "v1/certificates/1", "v1/certificates/stream?from=1", "v1/rounds/1"] {
        fetch_url(format!("http://{address}/{path}")).assert_error(503, "catching_up");
    }
    drop(server);
    bind_listener(address).unwrap();
}

#[test]
fn serves_ranges_and_caches_only_full_ones() {
    let (chain, origin) = start_origin(1200);
    let cases = [
        ("from=1", 1, 100, true),
        ("from=7&limit=1", 7, 1, true),
        ("from=1&limit=128", 1, 128, true),
        ("limit=2&from=128", 128, 2, true),
        ("from=500&limit=530", 500, 530, true),
        ("from=2&limit=18446744073709551615", 2, 1000, true),
        ("from=1191&limit=10", 1191, 10, true),
        ("from=1191&limit=11", 1191, 10, false),
        ("from=1201", 1201, 0, false),
    ];
    for (query, from, count, is_immutable) in cases {
        let expected = strip_proofs(chain.build_unsigned_range(from..=from + count - 1));
        let url = format!("{}/v1/certificates?{query}", origin.url);
        let response = fetch_url(&url);
        let text = str::from_utf8(&response.body).unwrap();
        assert_eq!(Certificate::parse_json_list(text, &chain.anchor).unwrap(), expected, "{query}");
        assert_eq!(response.get_header("cache-control").contains("immutable"), is_immutable, "A4: {query}");
        assert_eq!(
            Certificate::decode_final_sequence(&fetch_response("GET", &url, &BINARY).body).unwrap(),
            expected
        );
    }
}

#[test]
fn reports_certified_skipped_and_pending_rounds() {
    let (_, origin) = start_origin(15);
    assert_eq!(fetch_path(&origin, "/v1/rounds/11").parse_json()["height"], 10);
    let skipped = fetch_path(&origin, "/v1/rounds/10");
    skipped.assert_error(404, "round_skipped");
    assert_eq!(skipped.parse_json()["error"]["next_height"], 10);
    fetch_path(&origin, "/v1/rounds/17").assert_error(404, "round_pending");
}

#[test]
fn never_serves_a_corrupt_record() {
    let (_, origin) = start_origin(5);
    let path = origin.directory.path().join("certificates-v1-305.bin");
    File::options().write(true).open(path).unwrap().write_all_at(b"corrupt", 2 * 309 + 50).unwrap();
    fetch_path(&origin, "/v1/certificates/3").assert_error(503, "history_unavailable");
    assert_eq!(
        fetch_path(&origin, "/v1/certificates?from=1").parse_json()["certificates"].as_array().unwrap().len(),
        2
    );
    assert_eq!(fetch_metric(&origin.url, "pelagic_http_corrupt_records_total"), 1);
    assert_eq!(fetch_metric(&origin.url, "pelagic_http_missing_heights"), 1);
}

/// A validator's repair inserts any variant if no peer serves the sealed chunk, and so does a start without its highest records.
#[test]
fn immutable_urls_answer_503_for_a_sealed_height_that_a_repair_has_changed() {
    for height in [50, 100] {
        let chain = TestChain::new(1, 400);
        let origin = Origin::start(&chain.anchor);
        origin.publish_sealed_certificates(&chain, &chain.sign_range(1..=100));
        origin.history.sync().unwrap();
        let path = origin.directory.path().join("certificates-v1-305.bin");
        File::options()
            .write(true)
            .open(path)
            .unwrap()
            .write_all_at(b"corrupt", (height - 1) * 309 + 50)
            .unwrap();
        assert_eq!(origin.history.read_certificate(height).unwrap(), None);
        File::create(origin.directory.path().join("duplicates-v1.bin")).unwrap();
        let substitute = chain.sign_variant(height);
        origin.publish_certificates(std::slice::from_ref(&substitute));

        EventReader::open(format!("{}/v1/certificates/stream?from=1", origin.url), &[])
            .assert_heights(1..=100);
        assert_eq!(fetch_path(&origin, "/v1/certificates/latest").parse_json()["height"], 100);
        let round = substitute.body.round;
        for path in [
            format!("certificates/{height}"),
            format!("certificates?from={height}&limit=1"),
            format!("rounds/{round}"),
        ] {
            fetch_path(&origin, &format!("/v1/{path}")).assert_error(503, "history_unavailable");
        }
        let range = fetch_path(&origin, "/v1/certificates?from=1&limit=100");
        assert_eq!(range.parse_json()["certificates"].as_array().unwrap().len() as u64, height - 1);
        assert_eq!(range.get_header("cache-control"), "no-store");
    }
}

#[test]
fn names_the_invalid_parameter() {
    let (_, origin) = start_origin(1);
    let cases = [
        ("certificates/abc", "height"),
        ("certificates/-1", "height"),
        ("certificates/18446744073709551616", "height"),
        ("certificates/latest?min_height=", "min_height"),
        ("certificates", "from"),
        ("certificates?from=0", "first_height"),
        ("certificates?from=1&from=2", "from"),
        ("certificates?from=1&limit=0", "limit"),
        ("certificates/stream?from=%22%0A%FF", "from"),
        ("rounds/1.5", "round"),
        ("epochs/", "epoch"),
    ];
    for (path, name) in cases {
        let response = fetch_path(&origin, &format!("/v1/{path}"));
        response.assert_error(400, "invalid_parameter");
        assert!(response.parse_json()["error"]["message"].as_str().unwrap().contains(name), "{path}");
    }
    for path in ["/v2/info", "/v1/info/x", "/../Cargo.toml", "/v1/blocks"] {
        fetch_path(&origin, path).assert_error(404, "unknown_path");
    }
}

#[test]
fn handles_other_methods() {
    let (_, origin) = start_origin(1);
    let send = |method, path| fetch_response(method, &format!("{}{path}", origin.url), &[]);
    send("POST", "/v1/blocks").assert_error(405, "method_not_allowed");
    send("PUT", "/v1/rosters/1").assert_error(405, "method_not_allowed");
    let preflight = send("OPTIONS", "/v1/certificates/stream");
    assert_eq!((preflight.status, preflight.get_header("access-control-allow-origin")), (204, "*"));
    assert!(preflight.get_header("access-control-allow-headers").contains("Last-Event-ID, Prefer"));
    for path in ["/v1/certificates/1", "/v1/certificates/stream"] {
        let response = send("HEAD", path);
        assert_eq!((response.status, response.body.len()), (200, 0));
    }
}

#[test]
fn serves_host_documents_and_status_page() {
    let (_, origin) = start_origin(1);
    assert_eq!(fetch_path(&origin, "/v1/status").parse_json()["state"], "active");
    fetch_path(&origin, "/v1/epochs/3").assert_error(404, "unknown_epoch");
    assert_eq!(fetch_metric(&origin.url, "origin_up"), 1);
    for (path, content_type) in
        [("/", "text/html"), ("/status.js", "text/javascript"), ("/status.css", "text/css")]
    {
        let response = fetch_path(&origin, path);
        assert!(response.get_header("content-type").starts_with(content_type), "{path}");
        assert!(response.get_header("content-security-policy").starts_with("default-src 'self'"));
    }
}

#[test]
fn openapi_document_matches_the_routes_and_the_certificate() {
    let (_, origin) = start_origin(1);
    let document = fetch_path(&origin, "/v1/openapi.json").parse_json();
    let paths = document["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 23);
    for (template, item) in paths {
        let path = ["{height}", "{round}", "{epoch}"]
            .iter()
            .fold(template.clone(), |path, name| path.replace(name, "1"));
        let status = fetch_response("HEAD", &format!("{}{path}?from=1", origin.url), &[]).status;
        let is_from_host = ["epochs", "members", "heights", "evidence", "client-urls"]
            .iter()
            .any(|name| template.contains(name));
        assert_eq!(status, if is_from_host { 404 } else { 200 }, "{template}");
        assert!(item["get"]["responses"][status.to_string()].is_object(), "{template}");
    }
    let certificate = fetch_path(&origin, "/v1/certificates/1").parse_json();
    let list_keys = |object: &serde_json::Value| {
        json!(object.as_object().unwrap().keys().collect::<std::collections::BTreeSet<_>>())
    };
    assert_eq!(
        list_keys(&certificate),
        list_keys(&document["components"]["schemas"]["Certificate"]["properties"])
    );
}

#[test]
fn each_url_has_one_representation_that_a_cache_may_store() {
    let (chain, origin) = start_origin(3);
    let expected = chain.build_unsigned_range(3..=3)[0].encode();
    for (path, query) in [
        ("certificates/3", ""),
        ("certificates/latest", ""),
        ("rounds/3", ""),
        ("certificates", "?from=3&limit=1"),
    ] {
        let fetch = |suffix, headers: &[_]| {
            fetch_response("GET", &format!("{}/v1/{path}{suffix}{query}", origin.url), headers)
        };
        let (json, negotiated) = (fetch("", &[]), fetch("", &BINARY));
        assert!(
            json.get_header("cache-control").starts_with("public") && json.get_header("vary") == "Accept"
        );
        assert_eq!((&negotiated.body, negotiated.get_header("cache-control")), (&expected, "no-store"), "A6");
        let binary = fetch(".bin", &[("Accept", "application/json")]);
        assert_eq!((&binary.body, binary.get_header("vary")), (&expected, ""));
        assert_eq!(binary.get_header("cache-control"), json.get_header("cache-control"));
    }
    fetch_path(&origin, "/v1/status.bin").assert_error(404, "unknown_path");
    fetch_path(&origin, "/v1/certificates/stream.bin").assert_error(400, "invalid_parameter");
}

#[test]
fn repeated_ranges_stay_correct_while_the_chain_grows() {
    let (chain, origin) = start_origin(200);
    for last_height in [200, 201, 257, 700] {
        origin.publish_certificates(&chain.build_unsigned_range(200..=last_height));
        let expected = strip_proofs(chain.build_unsigned_range(30..=last_height.min(329)));
        for _ in 0..36 {
            let json = fetch_path(&origin, "/v1/certificates?from=30&limit=300").body;
            assert_eq!(
                Certificate::parse_json_list(str::from_utf8(&json).unwrap(), &chain.anchor).unwrap(),
                expected
            );
            let bytes = fetch_path(&origin, "/v1/certificates.bin?from=30&limit=300").body;
            assert_eq!(Certificate::decode_final_sequence(&bytes).unwrap(), expected);
        }
    }
}
