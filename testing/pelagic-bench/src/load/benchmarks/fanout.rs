//! A relay beside uWebSockets and a bare `send` loop, each on the same core, with the same WebSocket clients.

use std::fs;
use std::net::{IpAddr, TcpStream};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use pelagic_test_support::TestCertificate;

use super::source::Source;
use crate::load::clients::{Plan, Workload, compute_time_until, measure_connections, run_plan};
use crate::load::processes::{ChildProcess, RelayProcess, find_pelagic_binary, measure_usage, start_server};

#[derive(clap::Args)]
pub struct FanoutOptions {
    /// The Bun executable, whose server is uWebSockets; without it, that server is skipped
    #[arg(long)]
    bun: Option<PathBuf>,
    /// Subscribers of each run, and connections of each handshake measurement
    #[arg(long, default_value_t = 19_000)]
    subscribers: u64,
    /// The time between rounds
    #[arg(long, default_value_t = 500)]
    round_interval_ms: i64,
    /// The length of each measurement of deliveries
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    /// Alternating runs of each server
    #[arg(long, default_value_t = 3)]
    repeats: u16,
    /// The core of every server. Run this command on other cores, with `taskset`
    #[arg(long, default_value_t = 0)]
    server_core: u16,
    /// The first of the loopback ports to use
    #[arg(long, default_value_t = 24_000)]
    base_port: u16,
}

#[derive(Clone, Copy)]
enum ServerKind<'a> {
    BareWriter,
    Relay,
    Bun(&'a Path),
}

struct Benchmark<'a> {
    options: &'a FanoutOptions,
    directory: &'a Path,
    source: Source,
    certificate: TestCertificate,
}

pub fn run_benchmark(options: &FanoutOptions) -> Result<()> {
    rlimit::increase_nofile_limit(1 << 20)?;
    let (directory, source) = (tempfile::tempdir()?, Source::start_synthetic(options.round_interval_ms));
    fs::write(directory.path().join("anchor.json"), source.anchor.to_json())?;
    fs::write(directory.path().join("uwebsockets.js"), include_str!("uwebsockets.js"))?;
    let benchmark =
        Benchmark { options, directory: directory.path(), source, certificate: TestCertificate::generate() };
    let mut servers = vec![("bare send", ServerKind::BareWriter), ("relay", ServerKind::Relay)];
    servers.extend(options.bun.as_deref().map(|path| ("uWebSockets", ServerKind::Bun(path))));
    println!(
        "| server | deliveries/s/core | KiB/subscriber | added p99, ms | full handshakes/s/core | resumed |"
    );
    let runs = (0..options.repeats).flat_map(|_| &servers);
    for (&(name, kind), port) in runs.zip(options.base_port..) {
        let (process, url) = benchmark.start_server(kind, port)?;
        let plan = benchmark.create_plan(url);
        print!("| {name} | {}", benchmark.measure_deliveries(&plan, process.get_pid())?);
        for resumes in [false, true] {
            match kind {
                ServerKind::BareWriter => print!(" | -"),
                _ => print!(" | {}", measure_connections(&plan, process.get_pid(), resumes)?),
            }
        }
        println!(" |");
    }
    Ok(())
}

impl Benchmark<'_> {
    /// Returns the server's process and its URL.
    fn start_server(&self, kind: ServerKind<'_>, port: u16) -> Result<(ChildProcess, String)> {
        let mut command = Command::new("taskset");
        command.args(["-c", &self.options.server_core.to_string()]);
        let arguments = [port.to_string(), self.source.url.replace("http", "ws") + "/v1/certificates/stream"];
        let scheme = match kind {
            ServerKind::Relay => {
                command.arg(find_pelagic_binary()?).arg("relay");
                let (anchor_path, data_directory) =
                    (self.directory.join("anchor.json"), self.directory.join("relay"));
                let upstream_urls = std::slice::from_ref(&self.source.url);
                let certificate = Some(&self.certificate);
                let relay = RelayProcess::start_with_tls(
                    command,
                    &anchor_path,
                    &data_directory,
                    port,
                    upstream_urls,
                    certificate,
                )?;
                return relay.wait_until_ready().map(|()| (relay.process, relay.url));
            }
            ServerKind::BareWriter => {
                command.arg(std::env::current_exe()?).arg("bare-writer").args(arguments);
                "http"
            }
            ServerKind::Bun(path) => {
                command.arg(path).arg(self.directory.join("uwebsockets.js")).args(arguments);
                command
                    .args([&self.certificate.certificate_path, &self.certificate.key_path])
                    .env("DO_NOT_TRACK", "1");
                "https"
            }
        };
        let log_path = self.directory.join("server.log");
        let (process, _) =
            start_server(&mut command, &log_path, || TcpStream::connect(("127.0.0.1", port)).ok())?;
        Ok((process, format!("{scheme}://127.0.0.1:{port}")))
    }

    fn create_plan(&self, url: String) -> Plan {
        let FanoutOptions { subscribers, duration_s, .. } = *self.options;
        let workload = Workload {
            subscribers,
            websocket_percent: 100.0,
            newest_only_percent: 0.0,
            min_interval_ms: 0,
            polls_per_second: 0,
            ranges_per_second: 0,
            reconnections_per_second: 0,
            // The subscribers connect in its first half, at 1,000 per second.
            warm_up_s: 4 + (subscribers / 500) as u32,
            duration_s,
            subscribers_per_process: NonZeroU64::new(subscribers.div_ceil(3)).unwrap_or(NonZeroU64::MIN),
        };
        Plan {
            anchor: self.source.anchor.clone(),
            urls: vec![url],
            root_certificate_path: Some(self.certificate.certificate_path.clone()),
            reference_url: self.source.url.clone(),
            source_addresses: (1..=250).map(|index| IpAddr::from([127, 0, 1, index])).collect(),
            genesis_time_ms: self.source.genesis_time_ms,
            round_interval_ms: self.source.round_interval_ms,
            start_time_ms: self.source.find_round_start_ms(workload.compute_start_time_ms()),
            workload,
        }
    }

    /// Returns the first three cells of the server's row.
    fn measure_deliveries(&self, plan: &Plan, pid: u32) -> Result<String> {
        let idle = measure_usage([pid])?;
        let (report, [start, end]) = std::thread::scope(|scope| {
            let sampler = scope.spawn(|| {
                [plan.get_window().start, plan.get_window().end].map(|time| {
                    std::thread::sleep(compute_time_until(time));
                    measure_usage([pid])
                })
            });
            (run_plan(plan), sampler.join().expect("the sampler does not panic"))
        });
        let (report, start, end) = (report?, start?, end?);
        report.check_success().inspect_err(|_| eprint!("{report}"))?;
        Ok(format!(
            "{:.0} | {:.2} | {:.0}",
            report.expected_delivery_count as f64 / (end.cpu_seconds - start.cpu_seconds),
            (end.resident_bytes - idle.resident_bytes) / 1024.0 / report.subscriber_count as f64,
            report.added_latency.find_quantile(0.99) as f64 / 1000.0
        ))
    }
}
