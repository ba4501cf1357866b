//! `pelagic node` and `pelagic relay`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use pelagic_devnet::process::exit_with_supervisor;
use pelagic_node::NodeConfig;
use pelagic_node::files::read_anchor_file;
use pelagic_relay::RelayOptions;

use crate::exit::UsageContext;
use crate::runtime::{listen_for_shutdown, run_future};

#[derive(Args)]
pub struct NodeArguments {
    /// The validator's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Args)]
pub struct RelayArguments {
    /// The trust anchor
    #[arg(long, value_name = "FILE")]
    anchor: PathBuf,
    #[command(flatten)]
    options: RelayOptions,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let config = NodeConfig::load(&arguments.config).mark_usage_error()?;
    exit_with_supervisor()?;
    Ok(pelagic_node::run_node(config)?)
}

pub fn run_relay(arguments: RelayArguments) -> Result<()> {
    let anchor = read_anchor_file(&arguments.anchor).mark_usage_error()?;
    run_future(async {
        let shutdown = listen_for_shutdown()?;
        exit_with_supervisor()?;
        tokio::select! {
            Err(error) = pelagic_relay::run_relay(anchor, arguments.options) => Err(error.into()),
            () = shutdown => Ok(()),
        }
    })
}
