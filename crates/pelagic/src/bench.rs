//! `pelagic bench`.

use std::io::{Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use pelagic_client::Endpoint;
use pelagic_devnet::benchmark::{Benchmark, Report};
use pelagic_devnet::clock::RoundClock;
use pelagic_devnet::deployment::MANIFEST_FILE;
use pelagic_devnet::files::{encode_json, read_optional_json};
use pelagic_devnet::manifest::Manifest;
use pelagic_devnet::plan::DEFAULT_ROUND_INTERVAL_MS;
use pelagic_devnet::supervisor::{ChainMode, Event};
use tokio::sync::watch;

use crate::client::select_anchor;
use crate::devnet::{DEFAULT_DIRECTORY, PlanArguments, supervise_deployment};
use crate::exit::UsageContext;
use crate::progress::ProgressPrinter;
use crate::runtime::{raise_file_limit, run_future};

#[derive(Args)]
#[command(group = ArgGroup::new("devnet_options").multiple(true).requires("devnet").args(
    ["validators", "base_port", "first_height", "epoch_length", "churn", "resize", "phase_window_ms", "chain_id"]
))]
pub struct BenchArguments {
    /// The heights to measure
    #[arg(long, value_name = "COUNT", default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    heights: u64,
    /// The heights to skip first
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    warmup_heights: u64,
    /// Fail if a height takes longer than this to follow the previous one
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    timeout_ms: u64,
    /// Print the report as JSON, with every sample
    #[arg(long)]
    json: bool,
    /// The directory of a running devnet or host [default: devnet; with --devnet, a temporary one in .]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Take certificates from this node or relay; repeat it to fail over [default: the newest member]
    #[arg(long = "url", value_name = "URL", value_delimiter = ',')]
    urls: Vec<Endpoint>,
    /// Also read the metrics of this node; repeatable
    #[arg(long = "metrics-url", value_name = "URL", value_delimiter = ',')]
    metrics_urls: Vec<Endpoint>,
    /// Measure without a directory, with this trust anchor
    #[arg(long, value_name = "FILE", requires_all = ["urls", "genesis_time_ms"], conflicts_with_all = ["directory", "devnet"])]
    anchor: Option<PathBuf>,
    /// With --anchor: the Unix time of round 0 in milliseconds; rounds follow at --round-interval-ms
    #[arg(long, value_name = "MS", requires = "anchor")]
    genesis_time_ms: Option<u64>,
    /// Start a devnet, measure it and stop it
    #[arg(long, help_heading = "Starting a devnet")]
    devnet: bool,
    #[command(flatten, next_help_heading = "Starting a devnet")]
    plan: PlanArguments,
}

impl BenchArguments {
    fn build_benchmark(&self, directory: &Path) -> Result<Benchmark> {
        let manifest_path = self.anchor.is_none().then(|| directory.join(MANIFEST_FILE));
        let anchor = select_anchor(self.anchor.as_deref(), directory)?;
        let clock = match manifest_path.as_deref().map(read_optional_json::<Manifest>).transpose()?.flatten()
        {
            Some(manifest) => (manifest.genesis_time_ms, manifest.round_interval_ms),
            None => (self.genesis_time_ms, self.plan.round_interval_ms.unwrap_or(DEFAULT_ROUND_INTERVAL_MS)),
        };
        let genesis_time_ms = clock.0.with_context(|| {
            format!(
                "{} has no simulated chain; pass --anchor, --url and --genesis-time-ms",
                directory.display()
            )
        });
        Ok(Benchmark {
            anchor,
            clock: RoundClock {
                genesis_time_ms: genesis_time_ms.mark_usage_error()?,
                round_interval_ms: clock.1,
            },
            manifest_path,
            endpoints: self.urls.clone(),
            metrics_endpoints: self.metrics_urls.clone(),
            warmup_count: self.warmup_heights,
            height_count: self.heights,
            height_timeout: Duration::from_millis(self.timeout_ms),
        })
    }
}

pub fn run_bench(arguments: &BenchArguments) -> Result<()> {
    let report = match &arguments.directory {
        Some(directory) if arguments.devnet => measure_devnet(arguments, directory)?,
        None if arguments.devnet => {
            // The system's temporary directory is often in memory, where `fsync` costs nothing.
            let directory = tempfile::Builder::new().prefix("pelagic-bench-").tempdir_in(".")?;
            measure_devnet(arguments, directory.path())?
        }
        directory => {
            raise_file_limit()?;
            let benchmark =
                arguments.build_benchmark(directory.as_deref().unwrap_or(Path::new(DEFAULT_DIRECTORY)))?;
            run_future(benchmark.measure_cluster())?
        }
    };
    if arguments.json {
        stdout().write_all(&encode_json(&report))?;
    } else {
        writeln!(stdout(), "{report}")?;
    }
    ensure!(
        report.missing_count == 0,
        "{} of {} heights did not arrive",
        report.missing_count,
        arguments.heights
    );
    Ok(())
}

fn measure_devnet(arguments: &BenchArguments, directory: &Path) -> Result<Report> {
    let (deployment, _lock) = arguments.plan.open_deployment(directory, ChainMode::Standalone)?;
    let mut printer = ProgressPrinter::new(&deployment, stderr(), false);
    let (ready_sender, mut is_ready) = watch::channel(false);
    let handle_event = move |event: Event| {
        if matches!(event, Event::Ready { .. }) {
            ready_sender.send_replace(true);
        }
        Ok(printer.print_event(&event)?)
    };
    let mut report = None;
    let measure = async {
        is_ready.wait_for(|is_ready| *is_ready).await?;
        // A task of its own, because the supervisor blocks this thread while it starts joiners.
        tokio::spawn(arguments.build_benchmark(directory)?.measure_cluster()).await?
    };
    let finished = async { report = Some(measure.await) };
    run_future(supervise_deployment(deployment, ChainMode::Standalone, handle_event, finished))?;
    report.context("interrupted before the measurement ended")?
}
