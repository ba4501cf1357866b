//! `pelagic provision` and `pelagic host`: a test network across machines.

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pelagic_devnet::deployment::{Deployment, provision_hosts};
use pelagic_devnet::hosts::parse_hosts;
use pelagic_devnet::plan::{DEFAULT_FIRST_HEIGHT, DEFAULT_ROUND_INTERVAL_MS, Plan, compute_max_churn};
use pelagic_devnet::supervisor::{ChainMode, lock_directory};
use pelagic_node::files::read_text_file;

use crate::devnet::{DEFAULT_BASE_PORT, supervise_until_interrupted};
use crate::exit::UsageContext;
use crate::keys::compute_default_epoch_length;

/// 2020-01-01. A smaller `--genesis-time-ms` is in seconds by mistake.
const MIN_GENESIS_TIME_MS: u64 = 1_577_836_800_000;

#[derive(Args)]
pub struct ProvisionArguments {
    /// One `ADDRESS [VALIDATOR_COUNT]` per line
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// A new directory, which receives one directory per host, named by its address
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The committee size; hosts without a count share it evenly [default: the sum of the counts]
    #[arg(long, value_name = "COUNT")]
    validators: Option<u16>,
    /// The lowest port on each host, which uses 3 ports per validator, or 6 with handoffs
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    /// The time between blocks
    #[arg(long, value_name = "MS", default_value_t = DEFAULT_ROUND_INTERVAL_MS)]
    round_interval_ms: u64,
    /// Heights per epoch [default: 43200, or 6 hours of rounds if that is more]
    #[arg(long, value_name = "HEIGHTS")]
    epoch_length: Option<u64>,
    /// Make keys for the joiners of this many handoffs; after them the members stay
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1000))]
    handoffs: u32,
    /// The members replaced at each of those handoffs [default: 10% rounded up, the maximum]
    #[arg(long, value_name = "COUNT", requires = "handoffs")]
    churn: Option<u16>,
    /// How long a ceremony phase waits for absent members [default: 1/32 of an epoch, from 500 to 120000]
    #[arg(long, value_name = "MS")]
    phase_window_ms: Option<u64>,
    /// The chain's name in the trust anchor
    #[arg(long, value_name = "NAME", default_value = "pelagic-testnet")]
    chain_id: String,
}

#[derive(Args)]
pub struct HostArguments {
    /// This host's directory from `pelagic provision`
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Feed this host's validators the simulated chain
    #[arg(long, requires = "genesis_time_ms")]
    simulate_chain: bool,
    /// The Unix time of round 0 in milliseconds: the same on every host and at every restart
    #[arg(long, value_name = "MS", requires = "simulate_chain")]
    #[arg(value_parser = clap::value_parser!(u64).range(MIN_GENESIS_TIME_MS..))]
    genesis_time_ms: Option<u64>,
}

pub fn run_provision(arguments: ProvisionArguments) -> Result<()> {
    let plan = build_plan(&arguments).mark_usage_error()?;
    let directory = arguments.output_directory;
    ensure!(
        directory.read_dir().map_or(true, |mut entries| entries.next().is_none()),
        "{} is not empty, and provision never overwrites keys",
        directory.display()
    );
    for (host, deployment) in plan.hosts.iter().zip(provision_hosts(&plan, &directory)?) {
        let path = deployment.get_directory().display();
        writeln!(stdout(), "{}\t{} validators\t{path}", host.address, host.validator_count)?;
    }
    Ok(())
}

fn build_plan(arguments: &ProvisionArguments) -> Result<Plan> {
    let hosts = parse_hosts(&read_text_file(&arguments.hosts)?, arguments.validators)
        .with_context(|| arguments.hosts.display().to_string())?;
    let mut plan = Plan {
        first_height: DEFAULT_FIRST_HEIGHT,
        upgrade_height: None,
        upgrade_binary: None,
        chain_id: arguments.chain_id.clone(),
        round_interval_ms: arguments.round_interval_ms,
        epoch_length: arguments
            .epoch_length
            .unwrap_or(compute_default_epoch_length(arguments.round_interval_ms)),
        phase_window_ms: arguments.phase_window_ms,
        churn: 0,
        sizes: Vec::new(),
        handoff_count: Some(arguments.handoffs),
        base_port: arguments.base_port,
        hosts,
    };
    plan.validate()?;
    if arguments.handoffs > 0 {
        plan.churn = arguments.churn.unwrap_or(compute_max_churn(plan.get_committee_size()));
        plan.validate()?;
    }
    Ok(plan)
}

pub fn run_host(arguments: &HostArguments) -> Result<()> {
    let deployment = Deployment::open(&arguments.directory).mark_usage_error()?;
    let _lock = lock_directory(&arguments.directory)?;
    let chain_mode = match arguments.genesis_time_ms {
        Some(genesis_time_ms) => ChainMode::Replicated { genesis_time_ms },
        None => ChainMode::External,
    };
    supervise_until_interrupted(deployment, chain_mode)
}
