//! `get`, `watch`, `status` and `relay` against stale, silent and TLS servers.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pelagic_test_support::{
    ChildGuard, EventReader, MockResponse, MockServer, Nginx, Origin, TestChain, fetch_metric, fetch_url,
    wait_until,
};
use rustix::process::Signal;

use crate::support::PortBlock;
use crate::support::process::{Process, Workspace, send_signal};

fn start_origin(workspace: &Workspace, last_height: u64) -> (TestChain, Origin) {
    let chain = TestChain::new(1, 4);
    workspace.write_file("anchor.json", chain.anchor.to_json());
    let (origin, _) = Origin::start_validator(&chain);
    origin.publish_certificates(&chain.sign_range(1..=last_height));
    (chain, origin)
}

#[test]
fn commands_use_the_current_server_among_stale_and_silent_ones() {
    let workspace = Workspace::new();
    let [(_, stale), (_, current)] = [1, 121].map(|height| start_origin(&workspace, height));
    let silent = MockServer::start(|_| MockResponse::from_silence());
    let urls = format!("--url {},{},{}", silent.url, stale.url, current.url);
    for command in ["get --high-water-mark a", "watch --count 1 --high-water-mark b"] {
        let output =
            workspace.expect_success(&format!("{command} --format json --anchor anchor.json {urls}"));
        assert!(output.contains("\"height\":121,"), "{output}");
    }
    let status = r#"{"problems": [{"code": "no_quorum", "message": "3 of 7\u001b"}]}"#;
    let stalled = MockServer::start(move |_| MockResponse::from_body(status));
    let output = workspace.expect_success(&format!("status --url {},{}", silent.url, stalled.url));
    assert!(output.ends_with(" no_quorum: 3 of 7\u{fffd}\n"), "{output}");
}

#[test]
fn watch_prints_only_the_latest_height_on_request() {
    let workspace = Workspace::new();
    let (chain, origin) = start_origin(&workspace, 3);
    let arguments = format!(
        "watch --latest --format json --anchor anchor.json --high-water-mark mark --url {}",
        origin.url
    );
    let mut watch = workspace.spawn_command(&format!("{arguments} --min-interval-ms 100"), "watch.log");
    watch.wait_for_output("\"height\":3,");
    origin.publish_certificates(&chain.sign_range(4..=9));
    watch.wait_for_output("\"height\":9,");
    assert_eq!(std::fs::read_to_string(workspace.join("watch.log")).unwrap().lines().count(), 2);
    workspace.expect_failure(&format!("{arguments} --from 1"), 2, "cannot be used with");
    workspace.expect_failure(&format!("{arguments} --min-interval-ms 3600001"), 2, "3600000");
}

#[test]
fn get_warns_if_the_server_reports_a_stall() {
    let workspace = Workspace::new();
    let (chain, _) = start_origin(&workspace, 1);
    for (age_ms, expected) in [(17_000, false), (30_000, true)] {
        let chain = chain.clone();
        let server = MockServer::start(move |target| match target {
            "/v1/status" => MockResponse::from_body(format!(
                r#"{{"final_height": 1, "final_age_ms": {age_ms}, "max_block_interval_ms": 12000}}"#
            )),
            // The status arrives first.
            _ => MockResponse::from_body(chain.sign_height(1).encode())
                .send_in_parts(100, std::time::Duration::from_millis(200)),
        });
        let output = workspace
            .run_command(&format!("get --anchor anchor.json --high-water-mark mark --url {}", server.url));
        assert!(output.status.success(), "{output:?}");
        assert_eq!(
            String::from_utf8_lossy(&output.stderr).contains("no height after 1 for"),
            expected,
            "{output:?}"
        );
    }
}

#[test]
fn status_prints_no_document_that_is_not_a_status() {
    let gateway = MockServer::start(|_| MockResponse::from_body(r#"{"detail": "denied user:secret"}"#));
    for command in ["status", "status --json"] {
        Workspace::new().expect_failure(&format!("{command} --url {}", gateway.url), 1, "is not a status");
    }
}

#[test]
fn members_waits_while_a_proxy_leaves_a_hung_relay() {
    let proxy = MockServer::start(|_| {
        // The shipped proxy's timeout, and the probe behind the next relay.
        std::thread::sleep(std::time::Duration::from_millis(4000 + 1100));
        MockResponse::from_body(r#"{"epoch": 7, "members": []}"#)
    });
    let output = Workspace::new().expect_success(&format!("members --json --url {}", proxy.url));
    assert!(output.contains("\"epoch\""), "{output}");
}

#[test]
fn commands_reject_an_old_chain_and_a_url_that_ends_in_v1() {
    let workspace = Workspace::new();
    let (_, origin) = start_origin(&workspace, 3);
    let genesis_time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() - 60_000;
    let schedule = format!("--genesis-time-ms {genesis_time_ms} --round-interval-ms 500");
    for command in ["get", "watch --count 1"] {
        let command = format!("{command} --anchor anchor.json --url {}", origin.url);
        workspace.expect_success(&format!("{command} {schedule} --max-age-ms 3600000"));
        workspace.expect_failure(
            &format!("{command} {schedule} --max-age-ms 2000"),
            3,
            "height 3 is too old",
        );
        let future_schedule =
            format!("--genesis-time-ms {} --round-interval-ms 500", genesis_time_ms + 3_600_000);
        workspace.expect_failure(
            &format!("{command} {future_schedule} --max-age-ms 2000"),
            3,
            "in the future",
        );
        workspace.expect_failure(&format!("{command} --max-age-ms 2000"), 2, "--genesis-time-ms");
        workspace.expect_failure(&format!("{command} {schedule}"), 2, "--max-age-ms");
        workspace.expect_failure(&format!("{command}/v1"), 1, "without /v1");
    }
}

#[test]
fn watch_with_a_max_age_ends_without_a_first_certificate_but_not_before_the_genesis() {
    let workspace = Workspace::new();
    let empty = Origin::start(&start_origin(&workspace, 1).0.anchor);
    let unavailable = MockServer::start(|_| MockResponse::from_status(502, b""));
    let get_time_ms = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis();
    for (url, options) in [(&unavailable.url, ""), (&unavailable.url, "--from 1"), (&empty.url, "")] {
        let genesis_time_ms = get_time_ms() + 2000;
        let mut command = workspace.build_command(&format!(
            "watch --anchor anchor.json --url {url} --genesis-time-ms {genesis_time_ms} \
             --round-interval-ms 500 --max-age-ms 500 {options}"
        ));
        let mut watch = ChildGuard(command.stderr(Stdio::null()).spawn().unwrap());
        wait_until(|| watch.0.try_wait().unwrap().is_some());
        assert_eq!(watch.0.wait().unwrap().code(), Some(3));
        assert!(get_time_ms() >= genesis_time_ms + 500);
    }
}

#[test]
fn commands_authenticate_and_show_no_credentials() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let (chain, origin) = start_origin(&workspace, 3);
    let origin_url = origin.url.clone();
    let proxy = MockServer::start_with_authorization("Basic dXNlcjpzZWNyZXQ=", move |target| match target {
        _ if target.contains("stream") => MockResponse::from_events([&*chain.sign_height(3)]),
        _ => MockResponse::from_body(fetch_url(format!("{origin_url}{target}")).body),
    });
    let [url, wrong_url] = ["//user:secret@", "//user:secret2@"].map(|text| proxy.url.replace("//", text));
    workspace.write_file("invalid-url.toml", format!("relays = ['{url}?a']"));
    workspace.write_file("invalid-syntax.toml", format!("relays = [{url}]"));
    workspace.write_file("invalid-type.toml", format!("relays = '{url}'"));
    for (arguments, expected_code) in [
        ("get --anchor anchor.json".into(), 0),
        ("watch --anchor anchor.json --count 1".into(), 0),
        ("status".into(), 0),
        ("get --help".into(), 0),
        (format!("status --url {wrong_url}"), 1),
        (format!("watch --anchor anchor.json --url {wrong_url}"), 1),
        (format!("status --url {url}?a"), 2),
        (format!("status --url {}", url.replace('@', ",secret@")), 2),
        ("status --url http://user:12,secret,x@127.0.0.1".into(), 2),
        (format!("status {url}"), 2),
        (format!("get {url}"), 2),
        (format!("get --url{url}"), 2),
        ("node --config invalid-url.toml".into(), 2),
        ("node --config invalid-syntax.toml".into(), 2),
        ("node --config invalid-type.toml".into(), 2),
    ] {
        let output = workspace.build_command(&arguments).env("PELAGIC_URL", &url).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {output:?}");
        assert!(!format!("{output:?}").contains("secret"), "{arguments}: {output:?}");
    }

    let address = format!("127.0.0.1:{}", ports.base_port);
    let options = format!("--listen {address} --upstream {wrong_url} --upstream {url}");
    let mut relay = workspace
        .spawn_command(&format!("relay --anchor anchor.json --data-directory relay {options}"), "log");
    relay.wait_for_output("relay has caught up");
    relay.wait_for_output("status 401");
    let documents = ["metrics", "v1/status"].map(|path| fetch_url(format!("http://{address}/{path}")).body);
    let text = relay.read_log() + str::from_utf8(&documents.concat()).unwrap();
    assert!(!text.contains("secret"), "{text}");
}

#[test]
fn relay_takes_its_upstreams_from_the_environment() {
    let workspace = Workspace::new();
    let (_, origin) = start_origin(&workspace, 3);
    let mut command =
        workspace.build_command("relay --anchor anchor.json --data-directory relay --listen 127.0.0.1:0");
    command.env("PELAGIC_UPSTREAM", format!("{0},{0}", origin.url));
    Process::spawn(command, &workspace.join("log")).wait_for_output("relay has caught up");
}

#[test]
#[cfg(feature = "https")]
fn commands_name_an_empty_root_store() {
    let workspace = Workspace::new();
    let (_, origin) = start_origin(&workspace, 1);
    workspace.write_file("empty.pem", "");
    for name in ["get", "watch"] {
        let url = origin.url.replace("http", "https");
        let mut command = workspace.build_command(&format!("{name} --anchor anchor.json --url {url}"));
        let output = command.env("SSL_CERT_FILE", "empty.pem").env_remove("SSL_CERT_DIR").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("set SSL_CERT_FILE"), "{output:?}");
    }
}

#[test]
#[ignore = "needs nginx and openssl"]
fn commands_reach_a_server_through_nginx_only_with_a_trusted_certificate() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let (chain, origin) = start_origin(&workspace, 3);
    origin.history.sync().unwrap();
    let nginx = Nginx::start(&[&origin.url]);
    let build_command = |arguments: &str, url: &str| -> Command {
        let mut command = workspace.build_command(&format!("{arguments} {url} --anchor anchor.json"));
        command.env("SSL_CERT_FILE", &nginx.certificate_path);
        command
    };
    workspace.expect_failure(&format!("get --anchor anchor.json --url {}", nginx.url), 1, "UnknownIssuer");
    let output = build_command("get --url", &nginx.url.replace("127.0.0.1", "localhost")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("not valid for name"), "{output:?}");
    let output = build_command("get --format binary --url", &nginx.url).output().unwrap();
    assert_eq!(output.stdout, chain.sign_height(3).encode(), "{output:?}");

    let address = format!("127.0.0.1:{}", ports.base_port);
    let command =
        build_command(&format!("relay --listen {address} --data-directory relay --upstream"), &nginx.url);
    let mut relay = Process::spawn(command, &workspace.join("relay.log"));
    let mut watch = Process::spawn(
        build_command("watch --from 1 --format json --url", &nginx.url),
        &workspace.join("watch.log"),
    );
    relay.wait_for_output("relay has caught up");
    let mut stream = EventReader::open(format!("http://{address}/v1/certificates/stream?from=1"), &[]);
    stream.assert_heights(1..=3);
    for height in 4..=6 {
        origin.publish_certificates(&[chain.sign_height(height)]);
        stream.assert_heights([height]);
        watch.wait_for_output(&format!("\"height\":{height},"));
    }
}

#[test]
fn unusable_high_water_mark_is_a_usage_error() {
    let workspace = Workspace::new();
    let (_, origin) = start_origin(&workspace, 3);
    workspace.write_file("mark", "{");
    for name in ["get", "watch"] {
        let command = format!("{name} --anchor anchor.json --url {} --high-water-mark mark", origin.url);
        workspace.expect_failure(&command, 2, "the file is corrupt");
    }
}

#[test]
fn watch_retries_through_maintenance_pages() {
    let workspace = Workspace::new();
    let (chain, _) = start_origin(&workspace, 1);
    let (request_count, page) = (AtomicUsize::new(0), "<p>Maintenance</p>".repeat(2000));
    let server = MockServer::start(move |_| match request_count.fetch_add(1, Ordering::Relaxed) {
        0 => MockResponse::from_html(&page),
        1 => MockResponse::from_events([&*chain.sign_height(1)]).truncate_end(0),
        2 => MockResponse::from_body(&page),
        _ => MockResponse::from_events([&*chain.sign_height(2)]),
    });
    let output = workspace
        .expect_success(&format!("watch --from 1 --count 2 --anchor anchor.json --url {}", server.url));
    assert_eq!(output.lines().count(), 2);
}

#[test]
fn watch_obeys_a_signal_while_its_output_is_blocked() {
    let workspace = Workspace::new();
    let (_, origin) = start_origin(&workspace, 3);
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let arguments = format!("watch --anchor anchor.json --high-water-mark mark --url {}", origin.url);
    let mut watch =
        ChildGuard(workspace.build_command(&arguments).stdout(OwnedFd::from(writer)).spawn().unwrap());
    wait_until(|| workspace.join("mark").exists());
    // The write follows the mark's `fsync`. An earlier signal passes too, but tests less.
    std::thread::sleep(Duration::from_millis(500));
    send_signal(watch.0.id(), Signal::TERM);
    wait_until(|| watch.0.try_wait().unwrap().is_some());
    assert!(watch.0.wait().unwrap().success());
}

#[test]
fn relay_reserves_file_descriptors_for_its_threads() {
    let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
    let ((_, origin), address) = (start_origin(&workspace, 3), format!("127.0.0.1:{}", ports.base_port));
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -n 1024 && exec \"$0\" \"$@\"", env!("CARGO_BIN_EXE_pelagic")]);
    command.args("relay --anchor anchor.json --data-directory relay --threads 64".split(' '));
    command.args(["--listen", &address, "--upstream", &origin.url]).current_dir(workspace.join(""));
    let mut relay = Process::spawn(command, &workspace.join("log"));
    relay.wait_for_output("relay has caught up");
    let open_count = std::fs::read_dir(format!("/proc/{}/fd", relay.get_pid())).unwrap().count() as u64;
    let max_connections = fetch_metric(&format!("http://{address}"), "pelagic_http_max_connections");
    let (excess_connection_count, body_file_count) = (64, 32);
    assert!(open_count + max_connections + excess_connection_count + body_file_count <= 1024, "{open_count}");
}
