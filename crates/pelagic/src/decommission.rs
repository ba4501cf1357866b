//! `pelagic decommission`.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use pelagic_node::files::{DirectoryLock, Disk};
use pelagic_node::{Fence, NodeConfig, erase_secrets, transfer};

use crate::exit::print_notice;
use crate::local_node::{ConfigArguments, check_directory_owner, fetch_status, stop_validator};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct DecommissionArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Wait until the committee no longer needs this validator, instead of failing
    #[arg(long, conflicts_with = "force")]
    wait: bool,
    /// Do not ask the validator. If the committee still needs it, this counts as a lost disk
    // It erases a validator that cannot report `can_delete_data`. It is off because that may destroy a share that a quorum
    // needs. Use it only if the node no longer runs, and has left the committee (journal/design/migration.md).
    #[arg(long)]
    force: bool,
}

pub fn run_decommission(arguments: &DecommissionArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let directory = &config.data_directory;
    check_directory_owner(directory)?;
    let fence = Fence::read_from(directory)?;
    ensure!(
        fence.is_some() || directory.join("format.json").exists(),
        "{} is not a validator's data directory: it has no format.json",
        directory.display()
    );
    transfer::list_data_files(directory)?;
    match fence {
        _ if arguments.force => {}
        None => wait_for_retirement(&config, arguments.wait)?,
        Some(fence @ Fence::Sending { .. }) => bail!("{}: {}", directory.display(), fence.describe_state()),
        Some(_) => {}
    }
    let _config_lock = arguments.config.lock_config()?;
    ensure!(
        Fence::read_from(directory)? == fence,
        "another command has changed {}; run this one again",
        directory.display()
    );
    if matches!(fence, None | Some(Fence::Decommissioned)) {
        let _lock = erase_secrets(&config, stop_validator(&config, Fence::Decommissioned)?)?;
        transfer::erase_data_files(directory)?;
    } else {
        // Another host uses these secrets. If the list of erased ones had them, a move to this host would lose them.
        let _lock = stop_validator(&config, Fence::Moved)?;
        transfer::erase_data_files(directory)?;
        Fence::Decommissioned.write_to(directory)?;
    }
    print_notice(&format!(
        "Erased {}. Disable the validator's service. Keep {} confidential, or destroy it.",
        directory.display(),
        config.identity_file.display()
    ));
    Ok(())
}

/// Returns once the validator reports `can_delete_data`.
fn wait_for_retirement(config: &NodeConfig, is_waiting: bool) -> Result<()> {
    let mut last_cause = String::new();
    loop {
        let cause = match fetch_status(config) {
            Ok(status) if status["can_delete_data"] == true => {
                if DirectoryLock::try_acquire(&Disk::REAL, &config.data_directory)?.is_none() {
                    return Ok(());
                }
                format!("the validator is not running, and another one answers at {}", config.client_listen)
            }
            Ok(status) if status["member_index"].is_number() => {
                format!("the validator is a member in epoch {}", status["epoch"])
            }
            Ok(status) => {
                format!("the validator's state is {}, and can_delete_data is not yet true", status["state"])
            }
            Err(error) => format!("{error:#}"),
        };
        ensure!(is_waiting, "{cause}; nothing was erased. Keep it running, and pass --wait");
        if cause != last_cause {
            print_notice(&format!("Waiting: {cause}."));
            last_cause = cause;
        }
        sleep(POLL_INTERVAL);
    }
}
