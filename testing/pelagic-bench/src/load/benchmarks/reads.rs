//! A relay against nginx serving the same bytes as static files, each on one core, loaded by `wrk`.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use pelagic_history::History;
use pelagic_test_support::{Origin, TestChain, fetch_response};

use crate::load::processes::{ChildProcess, RelayProcess, find_pelagic_binary, start_server};

const HEIGHT_COUNT: u64 = 20_000;
const JSON: &str = "application/json";
const BINARY: &str = "application/octet-stream";

#[derive(clap::Args)]
pub struct ReadsOptions {
    /// The length of each run
    #[arg(long, default_value_t = 3)]
    duration_s: u32,
    /// Alternating runs of each server per workload
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Run only the workloads whose name contains this text
    #[arg(long, default_value = "")]
    filter: String,
    /// The core of both servers
    #[arg(long, default_value_t = 0)]
    server_core: u16,
    /// The cores of wrk, as a taskset list
    #[arg(long, default_value = "2-7")]
    client_cores: String,
    /// The relay's loopback port; nginx takes the next
    #[arg(long, default_value_t = 24_000)]
    base_port: u16,
}

struct ReadWorkload {
    name: &'static str,
    media_type: &'static str,
    /// The relay's paths, from the most requested to the least.
    paths: Vec<String>,
}

pub fn run_benchmark(options: &ReadsOptions) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (root, nginx_port) = (directory.path(), options.base_port + 1);
    let pin_command = || {
        let mut command = Command::new("taskset");
        command.args(["-c", &options.server_core.to_string()]);
        command
    };
    // The relay does not verify what it has already stored, so only the latest height is signed.
    let chain = TestChain::new(1, 400);
    History::open(root.join("relay/history"), &chain.anchor)?
        .insert(&chain.build_unsigned_range(1..=HEIGHT_COUNT - 1))?;
    let (origin, _) = Origin::start_validator(&chain);
    origin.publish_certificates(&[chain.sign_height(HEIGHT_COUNT)]);
    fs::write(root.join("anchor.json"), chain.anchor.to_json())?;
    let mut command = pin_command();
    command.arg(find_pelagic_binary()?).arg("relay");
    let upstream_urls = [origin.url.clone()];
    let relay = RelayProcess::start(
        command,
        &root.join("anchor.json"),
        &root.join("relay"),
        options.base_port,
        &upstream_urls,
    )?;
    relay.wait_until_ready()?;
    let _nginx = start_nginx(pin_command(), root, nginx_port)?;

    for (index, workload) in
        list_workloads().iter().filter(|workload| workload.name.contains(&options.filter)).enumerate()
    {
        let static_paths: Vec<_> = (0..workload.paths.len()).map(|rank| format!("/{index}-{rank}")).collect();
        for (path, static_path) in workload.paths.iter().zip(&static_paths) {
            let response =
                fetch_response("GET", &format!("{}{path}", relay.url), &[("Accept", workload.media_type)]);
            ensure!(response.status == 200, "{path} gave status {}", response.status);
            fs::write(root.join(format!("static{static_path}")), response.body)?;
        }
        let (mut relay_rates, mut nginx_rates) = (Vec::new(), Vec::new());
        for _ in 0..options.repeats {
            relay_rates.push(run_wrk(
                options,
                root,
                options.base_port,
                workload.media_type,
                &workload.paths,
            )?);
            nginx_rates.push(run_wrk(options, root, nginx_port, workload.media_type, &static_paths)?);
        }
        println!("{}, requests/s: relay {relay_rates:.0?}, nginx {nginx_rates:.0?}", workload.name);
    }
    Ok(())
}

fn list_workloads() -> [ReadWorkload; 5] {
    let list_ranges = |limit: u64| {
        let starts = (1..=20).map(|page| HEIGHT_COUNT - page * limit + 1);
        starts.map(|from| format!("/v1/certificates?from={from}&limit={limit}")).collect()
    };
    let heights = (1..=HEIGHT_COUNT).rev().take(10_000).map(|height| format!("/v1/certificates/{height}"));
    [
        ReadWorkload { name: "latest", media_type: JSON, paths: vec!["/v1/certificates/latest".into()] },
        ReadWorkload { name: "uneven heights", media_type: JSON, paths: heights.collect() },
        ReadWorkload { name: "ranges of 100, JSON", media_type: JSON, paths: list_ranges(100) },
        ReadWorkload { name: "ranges of 1000, JSON", media_type: JSON, paths: list_ranges(1000) },
        ReadWorkload { name: "ranges of 1000, bytes", media_type: BINARY, paths: list_ranges(1000) },
    ]
}

/// Starts nginx with its fastest settings for static files, and the relay's response headers.
fn start_nginx(mut command: Command, root: &Path, port: u16) -> Result<ChildProcess> {
    fs::create_dir(root.join("static"))?;
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{ worker_connections 4096; }}
         http {{
             access_log off; sendfile on; tcp_nopush on; keepalive_requests 100000000; etag off;
             open_file_cache max=15000 inactive=10m; open_file_cache_valid 10m;
             add_header Cache-Control 'public, max-age=31536000, immutable'; add_header Vary Accept;
             add_header Access-Control-Allow-Origin *; add_header X-Content-Type-Options nosniff;
             server {{ listen 127.0.0.1:{port}; root static; }}
         }}"
    );
    fs::write(root.join("nginx.conf"), config)?;
    rlimit::increase_nofile_limit(1 << 20)?;
    command.args(["nginx", "-c", "nginx.conf", "-e", "stderr", "-p"]).arg(root);
    let log_path = root.join("nginx.log");
    let (nginx, _) = start_server(&mut command, &log_path, || TcpStream::connect(("127.0.0.1", port)).ok())?;
    Ok(nginx)
}

/// Requests `paths` with frequencies that follow Zipf's law, and returns the rate.
fn run_wrk(
    options: &ReadsOptions,
    root: &Path,
    port: u16,
    media_type: &str,
    paths: &[String],
) -> Result<f64> {
    let script = format!(
        "local paths, requests = {{'{}'}}, {{}}
         function init() for i, path in ipairs(paths) do requests[i] = wrk.format('GET', path) end end
         function request() return requests[math.floor((#requests + 1) ^ math.random())] end",
        paths.join("','")
    );
    fs::write(root.join("requests.lua"), script)?;
    let output = Command::new("taskset")
        .args(["-c", &options.client_cores, "wrk", "--threads", "4", "--connections", "128"])
        .args(["--duration", &options.duration_s.to_string(), "--header", &format!("Accept: {media_type}")])
        .args(["--script", "requests.lua", &format!("http://127.0.0.1:{port}")])
        .current_dir(root)
        .output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(!text.contains("Non-2xx") && !text.contains("Socket errors"), "wrk reported errors:\n{text}");
    let rate = text.lines().find_map(|line| line.strip_prefix("Requests/sec:")?.trim().parse().ok());
    rate.with_context(|| format!("wrk reported no rate:\n{text}"))
}
