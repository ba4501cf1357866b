//! `pelagic devnet`.

use std::fmt::Display;
use std::fs::File;
use std::io::stdout;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use pelagic_devnet::deployment::{Deployment, create_directory};
use pelagic_devnet::plan::{Plan, compute_max_churn};
use pelagic_devnet::supervisor::{ChainMode, Event, lock_directory, run_supervisor};
use tokio::sync::{mpsc, oneshot};

use crate::exit::UsageContext;
use crate::progress::ProgressPrinter;
use crate::runtime::{listen_for_shutdown, raise_file_limit, run_future};

pub const DEFAULT_DIRECTORY: &str = "devnet";
pub const DEFAULT_BASE_PORT: u16 = 12_000;
const REHEARSAL_BINARY: &str = "pelagic-next";
const DEFAULT_VALIDATOR_COUNT: u16 = 10;
/// How long the exit waits for a reader to take the last lines.
const FLUSH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

#[derive(Args)]
pub struct DevnetArguments {
    /// Holds the keys, data and logs. An existing devnet there resumes, with the options that created it
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    directory: PathBuf,
    #[command(flatten)]
    plan: PlanArguments,
    /// Submit no blocks; the caller does, through each node's chain API
    #[arg(long)]
    no_chain: bool,
}

/// The options that are fixed when a devnet is created.
#[derive(Args)]
pub struct PlanArguments {
    /// The committee size, 4 to 1000 [default: 10]
    #[arg(long, value_name = "COUNT")]
    validators: Option<u16>,
    /// The lowest port; a devnet uses 3 ports per validator; with churn, 6 and one more [default: 12000]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The time between blocks [default: 500]
    #[arg(long, value_name = "MS")]
    pub round_interval_ms: Option<u64>,
    /// The first height that is certified; with --no-chain, one near the head of your chain [default: 1]
    #[arg(long, value_name = "HEIGHT")]
    first_height: Option<u64>,
    /// Heights per epoch [default: one minute of rounds, or two above 100 validators]
    #[arg(long, value_name = "HEIGHTS")]
    epoch_length: Option<u64>,
    /// The members replaced at each handoff [default: 10% rounded up, the maximum; 0 with --no-chain]
    #[arg(long, value_name = "COUNT")]
    churn: Option<u16>,
    /// Sizes, separated by commas, to which the first handoffs take the committee in turn
    #[arg(long, value_name = "SIZES", value_delimiter = ',', value_parser = clap::value_parser!(u16).range(4..=1000))]
    resize: Vec<u16>,
    /// How long a ceremony phase waits for absent members [default: 1/32 of an epoch, from 500 to 120000]
    #[arg(long, value_name = "MS")]
    phase_window_ms: Option<u64>,
    /// The chain's name in the trust anchor [default: pelagic-devnet]
    #[arg(long, value_name = "NAME")]
    chain_id: Option<String>,
    /// Switch every validator to a higher wire version once this height is final
    #[arg(long, value_name = "HEIGHT")]
    upgrade_height: Option<u64>,
    /// The binary to switch to [default: this one, with the next wire version]
    #[arg(long, value_name = "FILE", requires = "upgrade_height")]
    upgrade_binary: Option<PathBuf>,
}

impl PlanArguments {
    /// Locks `directory`, and opens the devnet in it or creates one.
    pub fn open_deployment(&self, directory: &Path, chain_mode: ChainMode) -> Result<(Deployment, File)> {
        let plan = if Deployment::exists(directory) {
            None
        } else {
            Some(self.build_plan(chain_mode).mark_usage_error()?)
        };
        create_directory(directory)?;
        let lock = lock_directory(directory)?;
        let deployment = match plan.filter(|_| !Deployment::exists(directory)) {
            Some(plan) => Deployment::create(directory, &plan)?,
            None => Deployment::open(directory)?,
        };
        self.check_plan(deployment.get_plan(), directory).mark_usage_error()?;
        if deployment.get_plan().upgrade_height.is_some() {
            crate::upgrade::write_rehearsal_binary(&directory.join(REHEARSAL_BINARY))?;
        }
        Ok((deployment, lock))
    }

    fn build_plan(&self, chain_mode: ChainMode) -> Result<Plan> {
        let validator_count = self.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT);
        let max_size = self.resize.iter().copied().fold(validator_count, u16::max);
        let last_size = self.resize.last().copied().unwrap_or(validator_count);
        let defaults = Plan::new_local(max_size, self.base_port.unwrap_or(DEFAULT_BASE_PORT));
        let round_interval_ms = self.round_interval_ms.unwrap_or(defaults.round_interval_ms);
        // Short rounds get more heights, so that a ceremony still fits in half an epoch.
        let default_epoch_ms = defaults.epoch_length * defaults.round_interval_ms;
        let default_epoch_length =
            (default_epoch_ms / round_interval_ms.max(1)).max(defaults.epoch_length / 4);
        let default_churn = if chain_mode == ChainMode::External { 0 } else { compute_max_churn(last_size) };
        let plan = Plan {
            chain_id: self.chain_id.clone().unwrap_or(defaults.chain_id.clone()),
            first_height: self.first_height.unwrap_or(defaults.first_height),
            round_interval_ms,
            epoch_length: self.epoch_length.unwrap_or(default_epoch_length),
            phase_window_ms: self.phase_window_ms,
            churn: self.churn.unwrap_or(default_churn),
            sizes: if self.resize.is_empty() {
                Vec::new()
            } else {
                [&[validator_count], &self.resize[..]].concat()
            },
            upgrade_height: self.upgrade_height,
            upgrade_binary: self
                .locate_upgrade_binary()?
                .or(self.upgrade_height.map(|_| Path::new("../..").join(REHEARSAL_BINARY))),
            ..defaults
        };
        plan.validate()?;
        Ok(plan)
    }

    fn locate_upgrade_binary(&self) -> Result<Option<PathBuf>> {
        Ok(self.upgrade_binary.as_ref().map(std::path::absolute).transpose()?)
    }

    fn check_plan(&self, plan: &Plan, directory: &Path) -> Result<()> {
        ensure!(
            plan.hosts.len() == 1,
            "{} is one of several hosts; run it with `pelagic host`",
            directory.display()
        );
        let check_option = |name: &str, requested: Option<String>, existing: Option<String>| {
            ensure!(
                requested.is_none() || requested == existing,
                "--{name} is {}, but the devnet in {} was created with {}; drop the option or choose another --directory",
                requested.unwrap_or_default(),
                directory.display(),
                existing.as_deref().unwrap_or("the default")
            );
            Ok(())
        };
        fn format_value(value: Option<impl Display>) -> Option<String> {
            value.map(|value| value.to_string())
        }
        let format_sizes = |sizes: &[u16]| {
            (!sizes.is_empty()).then(|| Vec::from_iter(sizes.iter().map(u16::to_string)).join(","))
        };
        for (name, requested, existing) in [
            ("validators", format_value(self.validators), format_value(Some(plan.get_founder_count()))),
            ("resize", format_sizes(&self.resize), format_sizes(plan.sizes.get(1..).unwrap_or_default())),
            ("base-port", format_value(self.base_port), format_value(Some(plan.base_port))),
            (
                "round-interval-ms",
                format_value(self.round_interval_ms),
                format_value(Some(plan.round_interval_ms)),
            ),
            ("first-height", format_value(self.first_height), format_value(Some(plan.first_height))),
            ("epoch-length", format_value(self.epoch_length), format_value(Some(plan.epoch_length))),
            ("churn", format_value(self.churn), format_value(Some(plan.churn))),
            ("phase-window-ms", format_value(self.phase_window_ms), format_value(plan.phase_window_ms)),
            ("upgrade-height", format_value(self.upgrade_height), format_value(plan.upgrade_height)),
            (
                "upgrade-binary",
                format_value(self.locate_upgrade_binary()?.as_deref().map(Path::display)),
                format_value(plan.upgrade_binary.as_deref().map(Path::display)),
            ),
            ("chain-id", self.chain_id.clone(), Some(plan.chain_id.clone())),
        ] {
            check_option(name, requested, existing)?;
        }
        Ok(())
    }
}

pub fn run_devnet(arguments: &DevnetArguments) -> Result<()> {
    let chain_mode = if arguments.no_chain { ChainMode::External } else { ChainMode::Standalone };
    let (deployment, _lock) = arguments.plan.open_deployment(&arguments.directory, chain_mode)?;
    supervise_until_interrupted(deployment, chain_mode)
}

/// Runs `deployment` and prints its events, until a signal arrives or the standard output closes.
pub fn supervise_until_interrupted(deployment: Deployment, chain_mode: ChainMode) -> Result<()> {
    let mut printer = ProgressPrinter::new(&deployment, stdout(), true);
    let handle_event = move |event: Event| Ok(printer.print_event(&event)?);
    run_future(supervise_deployment(deployment, chain_mode, handle_event, std::future::pending()))
}

/// Runs `deployment` until a signal arrives, `finished` completes or `handle_event` fails.
pub async fn supervise_deployment(
    deployment: Deployment,
    chain_mode: ChainMode,
    mut handle_event: impl FnMut(Event) -> Result<()> + Send + 'static,
    finished: impl Future<Output = ()>,
) -> Result<()> {
    raise_file_limit()?;
    let interrupted = listen_for_shutdown()?;
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let (result_sender, mut handler_result) = oneshot::channel();
    // A thread of its own, because a reader that stops reading must not stop the chain.
    std::thread::spawn(move || {
        result_sender.send(std::iter::from_fn(|| events.blocking_recv()).try_for_each(&mut handle_event))
    });
    let mut early_result = None;
    let shutdown = async {
        tokio::select! {
            () = interrupted => {}
            () = finished => {}
            result = &mut handler_result => early_result = Some(result),
        }
    };
    let supervisor_result = run_supervisor(deployment, chain_mode, event_sender, shutdown).await;
    let handler_result = match early_result {
        Some(result) => result?,
        None => tokio::time::timeout(FLUSH_TIMEOUT, handler_result).await.unwrap_or(Ok(Ok(())))?,
    };
    supervisor_result.and(handler_result)
}
