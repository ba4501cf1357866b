//! Open-loop client load, spread over as many processes as the file descriptor limit requires.

mod connections;
mod context;
mod plan;
mod readers;
mod stream;
mod subscriber;
mod worker;

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
pub use connections::measure_connections;
use pelagic_certificate::TrustAnchor;
pub use plan::{Plan, Workload, compute_time_until, get_unix_microseconds};
pub use worker::run_worker;

use crate::load::processes::fetch_json;
use crate::load::report::Report;

#[derive(clap::Args)]
pub struct ClientsOptions {
    /// The trust anchor file
    #[arg(long)]
    anchor: PathBuf,
    /// A server to load; repeats, and clients are spread evenly. For https, set SSL_CERT_FILE to a private root
    #[arg(long = "url", required = true)]
    urls: Vec<String>,
    /// The server whose stream defines the expected heights and the added latency [default: the first --url]
    #[arg(long)]
    reference_url: Option<String>,
    /// A local address to connect from; repeats. One address allows about 28,000 connections per server
    #[arg(long = "source-address")]
    source_addresses: Vec<IpAddr>,
    /// The due time of round 0, in Unix milliseconds [default: from the reference server's status]
    #[arg(long)]
    genesis_time_ms: Option<i64>,
    /// The time between rounds [default: from the reference server's status]
    #[arg(long)]
    round_interval_ms: Option<i64>,
    /// When measurement starts, in Unix milliseconds, to align several machines [default: after --warm-up-s]
    #[arg(long)]
    start_time_ms: Option<i64>,
    /// Write the report as JSON, for `merge`
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten)]
    workload: Workload,
}

pub fn run_command(options: &ClientsOptions) -> Result<()> {
    let anchor = std::fs::read(&options.anchor)
        .with_context(|| format!("cannot read {}", options.anchor.display()))?;
    let reference_url = options.reference_url.as_ref().unwrap_or(&options.urls[0]);
    let status = fetch_json(reference_url, "/v1/status")?;
    let get_setting = |option: Option<i64>, name: &str| {
        option
            .or(status[name].as_i64())
            .with_context(|| format!("the status has no {name}; give it as an option"))
    };
    let plan = Plan {
        anchor: TrustAnchor::parse(&anchor)?,
        urls: options.urls.clone(),
        root_certificate_path: None,
        reference_url: reference_url.clone(),
        source_addresses: options.source_addresses.clone(),
        genesis_time_ms: get_setting(options.genesis_time_ms, "genesis_time_ms")?,
        round_interval_ms: get_setting(options.round_interval_ms, "round_interval_ms")?,
        start_time_ms: options.start_time_ms.unwrap_or_else(|| options.workload.compute_start_time_ms()),
        workload: options.workload.clone(),
    };
    let report = run_plan(&plan)?;
    if let Some(path) = &options.output {
        std::fs::write(path, serde_json::to_vec(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    print!("{report}");
    report.check_success()
}

/// Runs `plan` in worker processes, and merges their reports.
pub fn run_plan(plan: &Plan) -> Result<Report> {
    let workload = &plan.workload;
    let process_count = workload.subscribers.div_ceil(workload.subscribers_per_process.get()).max(1);
    let mut workers = Vec::new();
    for index in 0..process_count {
        let mut command = Command::new(std::env::current_exe()?);
        command.envs(plan.root_certificate_path.iter().map(|path| ("SSL_CERT_FILE", path)));
        let mut worker = command.arg("worker").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        serde_json::to_writer(
            worker.stdin.take().expect("stdin is piped"),
            &plan.split_share(index, process_count),
        )?;
        workers.push(worker);
    }
    let outputs: Vec<_> = workers.into_iter().map(|worker| worker.wait_with_output()).collect();
    let mut total = Report::default();
    for output in outputs {
        let output = output?;
        ensure!(output.status.success(), "a worker process failed: {}", output.status);
        total.merge(serde_json::from_slice(&output.stdout)?);
    }
    Ok(total)
}
