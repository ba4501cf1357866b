//! `pelagic node`, `pelagic relay` and `pelagic sentry`.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use pelagic_node::files::read_anchor_file;
use pelagic_node::supervision::exit_with_supervisor;
use pelagic_node::{AcceptedConfig, Fence, NodeConfig, NodeError};
use pelagic_relay::RelayOptions;
use pelagic_sentry::{Sentry, SentryOptions};
use rustix::process::{Signal, getpid, kill_process};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::UsageContext;
use crate::runtime::{listen_for_shutdown, run_future};

/// How long a node may take to stop after SIGTERM or SIGINT.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const STOP_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct NodeArguments {
    /// The validator's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Read identity.json and chain-token from this directory, such as systemd's $CREDENTIALS_DIRECTORY
    #[arg(long, value_name = "DIR")]
    credentials_directory: Option<PathBuf>,
    /// Start without an anchor although the genesis file has version 1 or 2. Only for a chain whose genesis ceremony has not ended
    // It lets a genesis that an earlier release began finish. It is off because such a genesis has no launch keys, so former
    // founders could give the node a false group key (journal/design/identity-life-cycle.md).
    #[arg(long)]
    finish_genesis: bool,
    /// Only check that this version accepts the host's storage and swap, and exit. The validator may be running
    #[arg(long)]
    check_host: bool,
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
    thread::Builder::new().name("stop-timeout".into()).spawn(exit_after_stop_timeout)?;
    // A check inherits the environment of the node that runs it, and is about the file.
    let load_config = |path| match arguments.check_host {
        true => NodeConfig::load(path),
        false => AcceptedConfig::load_config(path, |config| pelagic_node::check_host(config).is_ok()),
    };
    let mut config = load_config(&arguments.config).mark_usage_error()?;
    config.credentials_directory = arguments.credentials_directory.clone();
    config.finishes_genesis = arguments.finish_genesis;
    if arguments.check_host {
        pelagic_node::check_host(&config)?;
        pelagic_node::check_vault(&config)?;
        println!("pelagic {} can run on this host", crate::upgrade::get_version());
        return Ok(());
    }
    exit_with_supervisor()?;
    pelagic_node::prevent_swapping(&config)?;
    let fence_path = Fence::locate_file(&config.data_directory);
    thread::Builder::new().name("fence".into()).spawn(move || stop_at_fence(&fence_path))?;
    let result =
        pelagic_node::run_node(NodeConfig { wire_version: crate::upgrade::get_version().wire, ..config });
    if let Err(NodeError::UpgradeRequired { height, binary, .. }) = &result {
        if pelagic_node::is_stop_requested() {
            return Ok(());
        }
        tracing::info!(upgrade_height = height, binary = %binary.display(), "switching to upgrade_binary");
    }
    Ok(result?)
}

/// Stops the node once `pelagic migrate` or `pelagic decommission` has fenced its data directory.
fn stop_at_fence(fence_path: &Path) {
    loop {
        thread::sleep(STOP_POLL_INTERVAL);
        if fence_path.exists() {
            tracing::info!(path = %fence_path.display(), "stopping, because the data directory is fenced");
            return kill_process(getpid(), Signal::TERM).expect("a process may signal itself");
        }
    }
}

/// Ends the process if a hung disk keeps the node from stopping. That loses nothing, like any crash.
fn exit_after_stop_timeout() {
    while !pelagic_node::is_stop_requested() && !pelagic_node::is_stop_pending() {
        thread::sleep(STOP_POLL_INTERVAL);
    }
    thread::sleep(STOP_TIMEOUT);
    tracing::warn!(timeout = ?STOP_TIMEOUT, "the node has not stopped; exiting anyway. Check the disk");
    // Another thread writes the log.
    thread::sleep(STOP_POLL_INTERVAL);
    std::process::exit(0);
}

pub fn run_relay(arguments: RelayArguments) -> Result<()> {
    let anchor = read_anchor_file(&arguments.anchor).mark_usage_error()?;
    run_future(async {
        let shutdown = listen_for_shutdown()?;
        // A relay has nothing to reload, and must survive the signal.
        let _hangups = signal(SignalKind::hangup())?;
        exit_with_supervisor()?;
        tokio::select! {
            Err(error) = pelagic_relay::run_relay(anchor, arguments.options) => Err(error.into()),
            () = shutdown => Ok(()),
        }
    })
}

pub fn run_sentry(options: SentryOptions) -> Result<()> {
    run_future(async {
        let shutdown = listen_for_shutdown()?;
        // A sentry has nothing to reload, and must survive the signal.
        let _hangups = signal(SignalKind::hangup())?;
        exit_with_supervisor()?;
        let sentry = Sentry::bind_sockets(options, pelagic_node::raise_file_limit())?;
        tokio::select! {
            error = sentry.serve_forever() => Err(error.into()),
            () = shutdown => Ok(()),
        }
    })
}
