//! A devnet, two tiers of relays and their clients on one machine.

use std::fs;
use std::net::IpAddr;
use std::num::NonZeroU64;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use pelagic_certificate::TrustAnchor;
use pelagic_test_support::fetch_metric;
use procfs::Current;
use serde_json::Value;

use crate::clients::{Plan, Workload, compute_time_until, run_plan};
use crate::processes::{ChildProcess, RelayProcess, Usage, fetch_json, find_pelagic_binary, measure_usage};

const UPPER_RELAY_COUNT: u16 = 2;
/// The devnet's ports start this far above the relays'.
const DEVNET_PORT_OFFSET: u16 = 200;

#[derive(clap::Args)]
pub struct TreeOptions {
    /// The size of the devnet
    #[arg(long, default_value_t = 400)]
    validators: u16,
    /// Subscribers per relay of the lower tier
    #[arg(long, default_value = "17000")]
    subscribers_per_relay: NonZeroU64,
    /// Threads of each kind per relay
    #[arg(long, default_value_t = 2)]
    relay_threads: u16,
    /// The first of the loopback ports to use
    #[arg(long, default_value_t = 24_000)]
    base_port: u16,
    #[command(flatten)]
    workload: Workload,
}

/// The lower relays' resource use at one moment.
struct Sample {
    usage: Usage,
    /// The whole machine's, so it includes the clients' sockets.
    kernel_slab_bytes: f64,
    delivery_count: f64,
    broadcast_seconds: f64,
}

pub fn run_benchmark(options: &TreeOptions) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let devnet_directory = directory.path().join("devnet");
    let (_devnet, description) = start_devnet(options, &devnet_directory)?;
    let node_url = description["nodes"][0]["client_url"].as_str().context("devnet.json has no client_url")?;
    let anchor_path = devnet_directory.join("anchor.json");
    let start_tier = |indices: std::ops::Range<u16>, upstream_urls: &[String]| -> Result<Vec<_>> {
        let start_relay = |index| {
            let mut command = Command::new(find_pelagic_binary()?);
            command.args(["relay", "--threads", &options.relay_threads.to_string()]);
            let data_directory = directory.path().join(format!("relay-{index}"));
            RelayProcess::start(
                command,
                &anchor_path,
                &data_directory,
                options.base_port + index,
                upstream_urls,
            )
        };
        indices.map(start_relay).collect()
    };
    let list_urls =
        |relays: &[RelayProcess]| relays.iter().map(|relay| relay.url.clone()).collect::<Vec<_>>();
    let lower_count =
        options.workload.subscribers.div_ceil(options.subscribers_per_relay.get()).max(1) as u16;
    let upper_relays = start_tier(0..UPPER_RELAY_COUNT, &[node_url.to_owned()])?;
    let lower_relays =
        start_tier(UPPER_RELAY_COUNT..UPPER_RELAY_COUNT + lower_count, &list_urls(&upper_relays))?;

    let plan = Plan {
        anchor: TrustAnchor::parse(&fs::read(&anchor_path)?)?,
        urls: list_urls(&lower_relays),
        reference_url: node_url.to_owned(),
        source_addresses: (1..=250).map(|index| IpAddr::from([127, 0, 1, index])).collect(),
        genesis_time_ms: description["genesis_time_ms"].as_i64().context("genesis_time_ms is invalid")?,
        round_interval_ms: description["round_interval_ms"]
            .as_i64()
            .context("round_interval_ms is invalid")?,
        start_time_ms: options.workload.compute_start_time_ms(),
        workload: options.workload.clone(),
    };
    let idle = take_sample(&lower_relays, 0)?;
    let (report, [start, end]) = std::thread::scope(|scope| {
        let times = [plan.get_window().start, plan.get_window().end];
        let lower_relays = &lower_relays;
        let sampler = scope.spawn(move || times.map(|time| take_sample(lower_relays, time)));
        (run_plan(&plan), sampler.join().expect("the relays answer"))
    });
    let report = report?;
    println!(
        "{} validators, {UPPER_RELAY_COUNT} upper relays, {lower_count} lower relays",
        options.validators
    );
    print!("{report}");
    print_usage(&options.workload, &idle, &start?, &end?);
    report.check_success()
}

/// Starts a devnet, and returns it with its `devnet.json` once its first node serves a certificate.
fn start_devnet(options: &TreeOptions, directory: &Path) -> Result<(ChildProcess, Value)> {
    let mut command = Command::new(find_pelagic_binary()?);
    command.arg("devnet").arg("--directory").arg(directory).args(["--epoch-length", "43200"]);
    command.args(["--validators", &options.validators.to_string()]);
    command.args(["--base-port", &(options.base_port + DEVNET_PORT_OFFSET).to_string()]);
    let log_path = directory.with_extension("log");
    let mut devnet = ChildProcess::spawn(&mut command, &log_path)?;
    let description = devnet.wait_for(&log_path, || {
        let description: Value =
            serde_json::from_slice(&fs::read(directory.join("devnet.json")).ok()?).ok()?;
        description["genesis_time_ms"].as_i64()?;
        fetch_json(description["nodes"][0]["client_url"].as_str()?, "/v1/certificates/latest").ok()?;
        Some(description)
    })?;
    Ok((devnet, description))
}

/// Samples `relays` at `time`, in Unix microseconds.
fn take_sample(relays: &[RelayProcess], time: i64) -> Result<Sample> {
    std::thread::sleep(compute_time_until(time));
    let sum_metric = |name| relays.iter().map(|relay| fetch_metric(&relay.url, name) as f64).sum::<f64>();
    Ok(Sample {
        usage: measure_usage(relays.iter().map(|relay| relay.process.get_id()))?,
        kernel_slab_bytes: procfs::Meminfo::current()?.slab as f64,
        delivery_count: sum_metric("pelagic_http_deliveries_total"),
        broadcast_seconds: sum_metric("pelagic_http_broadcast_microseconds_total") / 1e6,
    })
}

fn print_usage(workload: &Workload, idle: &Sample, start: &Sample, end: &Sample) {
    let cpu_seconds = end.usage.cpu_seconds - start.usage.cpu_seconds;
    let delivery_rate = (end.delivery_count - start.delivery_count) / cpu_seconds;
    println!("lower relays: {:.2} cores for all their work", cpu_seconds / f64::from(workload.duration_s));
    println!("deliveries per relay core-second, replays included: {delivery_rate:.0}");
    let broadcast_seconds = end.broadcast_seconds - start.broadcast_seconds;
    println!(
        "broadcast threads busy: {:.2} s per second",
        broadcast_seconds / f64::from(workload.duration_s)
    );
    let subscriber_count = workload.subscribers.max(1) as f64;
    println!(
        "memory per subscriber: {:.0} bytes in the relay, {:.0} bytes of kernel slab for both ends",
        (end.usage.resident_bytes - idle.usage.resident_bytes) / subscriber_count,
        (end.kernel_slab_bytes - idle.kernel_slab_bytes) / subscriber_count,
    );
}
