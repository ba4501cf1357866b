//! A devnet, two tiers of relays and their clients on one machine.

use std::fs;
use std::net::IpAddr;
use std::num::NonZeroU64;
use std::process::Command;

use anyhow::{Result, ensure};
use pelagic_test_support::TestCertificate;
use procfs::Current;
use rustix::process::Signal;

use super::source::Source;
use crate::load::clients::{Plan, Workload, compute_time_until, run_plan};
use crate::load::processes::{RelayProcess, Usage, find_pelagic_binary, measure_usage};

const UPPER_RELAY_COUNT: u16 = 2;
/// The devnet's ports start this far above the relays'.
const DEVNET_PORT_OFFSET: u16 = 200;

#[derive(clap::Args)]
pub struct TreeOptions {
    /// The size of the devnet
    #[arg(long, default_value_t = 400)]
    validators: u16,
    /// Instead of a devnet, sign certificates of a committee of 400 with one key, to measure relays alone
    #[arg(long, conflicts_with = "validators")]
    synthetic: bool,
    /// The time between rounds
    #[arg(long, default_value_t = 500)]
    round_interval_ms: i64,
    /// Make the relays of the lower tier serve TLS
    #[arg(long)]
    tls: bool,
    /// Kill this many relays of the lower tier a third into the measurement; the resource figures omit them
    #[arg(long, default_value_t = 0)]
    failed_relays: usize,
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
    let source = if options.synthetic {
        Source::start_synthetic(options.round_interval_ms)
    } else {
        Source::start_devnet(
            &directory.path().join("devnet"),
            options.validators,
            options.base_port + DEVNET_PORT_OFFSET,
            options.round_interval_ms,
        )?
    };
    let anchor_path = directory.path().join("anchor.json");
    fs::write(&anchor_path, source.anchor.to_json())?;
    let certificate = options.tls.then(TestCertificate::generate);
    let start_tier =
        |indices: std::ops::Range<u16>, upstream_urls: &[String], certificate| -> Result<Vec<_>> {
            let start_relay = |index| {
                let mut command = Command::new(find_pelagic_binary()?);
                command.args(["relay", "--threads", &options.relay_threads.to_string()]);
                let data_directory = directory.path().join(format!("relay-{index}"));
                RelayProcess::start_with_tls(
                    command,
                    &anchor_path,
                    &data_directory,
                    options.base_port + index,
                    upstream_urls,
                    certificate,
                )
            };
            let relays = indices.map(start_relay).collect::<Result<Vec<_>>>()?;
            relays.iter().try_for_each(RelayProcess::wait_until_ready)?;
            Ok(relays)
        };
    let list_urls =
        |relays: &[RelayProcess]| relays.iter().map(|relay| relay.url.clone()).collect::<Vec<_>>();
    let lower_count =
        options.workload.subscribers.div_ceil(options.subscribers_per_relay.get()).max(1) as u16;
    let upper_relays = start_tier(0..UPPER_RELAY_COUNT, std::slice::from_ref(&source.url), None)?;
    ensure!(
        options.failed_relays < lower_count.into(),
        "--failed-relays must be below the {lower_count} lower relays"
    );
    let mut lower_relays = start_tier(
        UPPER_RELAY_COUNT..UPPER_RELAY_COUNT + lower_count,
        &list_urls(&upper_relays),
        certificate.as_ref(),
    )?;

    let plan = Plan {
        anchor: source.anchor.clone(),
        urls: list_urls(&lower_relays),
        root_certificate_path: certificate.as_ref().map(|certificate| certificate.certificate_path.clone()),
        reference_url: source.url.clone(),
        source_addresses: (1..=250).map(|index| IpAddr::from([127, 0, 1, index])).collect(),
        genesis_time_ms: source.genesis_time_ms,
        round_interval_ms: source.round_interval_ms,
        start_time_ms: options.workload.compute_start_time_ms(),
        workload: options.workload.clone(),
    };
    let mut failing_relays = lower_relays.split_off(lower_relays.len() - options.failed_relays);
    let idle = take_sample(&lower_relays, 0)?;
    let (report, [start, end]) = std::thread::scope(|scope| {
        let times = [plan.get_window().start, plan.get_window().end];
        let lower_relays = &lower_relays;
        let sampler = scope.spawn(move || times.map(|time| take_sample(lower_relays, time)));
        scope.spawn(|| {
            let window = plan.get_window();
            std::thread::sleep(compute_time_until(window.start + (window.end - window.start) / 3));
            failing_relays.iter_mut().for_each(|relay| relay.process.send_signal(Signal::KILL));
        });
        (run_plan(&plan), sampler.join().expect("the relays answer"))
    });
    let report = report?;
    println!("relays: {UPPER_RELAY_COUNT} upper, {lower_count} lower");
    print!("{report}");
    print_usage(&options.workload, &idle, &start?, &end?);
    report.check_success()
}

/// Samples `relays` at `time`, in Unix microseconds.
fn take_sample(relays: &[RelayProcess], time: i64) -> Result<Sample> {
    std::thread::sleep(compute_time_until(time));
    let sum_metric = |name| relays.iter().map(|relay| relay.fetch_metric(name)).sum::<Result<f64>>();
    Ok(Sample {
        usage: measure_usage(relays.iter().map(|relay| relay.process.get_pid()))?,
        kernel_slab_bytes: procfs::Meminfo::current()?.slab as f64,
        delivery_count: sum_metric("pelagic_http_deliveries_total")?,
        broadcast_seconds: sum_metric("pelagic_http_broadcast_seconds_total")?,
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
