//! `pelagic decommission`.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use pelagic_node::first_start::FirstStart;
use pelagic_node::{Fence, NodeConfig, data_files};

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
    /// Do not ask the validator. If the committee still needs this directory, that counts as a lost disk
    // It erases a validator that cannot report `can_delete_data`. It is off because that may destroy a share that a quorum
    // needs. Use it only for a stale copy, or a stopped node that has left the committee (journal/design/migration.md).
    #[arg(long)]
    force: bool,
}

pub fn run_decommission(arguments: &DecommissionArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let directory = &config.data_directory;
    check_directory_owner(directory)?;
    let previous = Fence::read_from(directory)?;
    ensure!(
        previous.is_some() || ["format.json", "secrets"].iter().any(|name| directory.join(name).exists()),
        "{} is not a validator's data directory: it has neither format.json nor secrets/",
        directory.display()
    );
    data_files::list_data_files(directory)?;
    let fence = match previous {
        // Another host has the content. An interrupted erasure must still say so.
        Some(fence @ (Fence::Moved | Fence::Receiving { .. })) => fence,
        Some(fence @ Fence::Sending { .. }) if !arguments.force => {
            bail!("{}: {}", directory.display(), fence.describe_state())
        }
        None if !arguments.force => {
            wait_for_retirement(&config, arguments.wait).map(|()| Fence::Decommissioned)?
        }
        _ => Fence::Decommissioned,
    };
    if fence == Fence::Decommissioned && arguments.force {
        refuse_linked_keys(directory)?;
    }
    let _config_lock = arguments.config.lock_config()?;
    let _lock = stop_validator(&config, previous, fence)?;
    // A handoff may have reached the validator between its answer and its stop.
    if fence == Fence::Decommissioned
        && !arguments.force
        && let Some(path) = data_files::find_key(directory)?
    {
        bail!(
            "the committee may need {}; nothing was erased. Delete fence.json and start the validator, or pass --force",
            path.display()
        );
    }
    data_files::erase_data_files(directory)?;
    Fence::Decommissioned.write_to(directory)?;
    print_notice(&format!(
        "Erased {}. If the validator runs on no other directory, disable its service. Keep {} confidential, or destroy it.",
        directory.display(),
        config.identity_file.display()
    ));
    if !config.wrapping_key_command.is_empty() {
        print_notice(
            "Its wrapping keys remain, because a copy of the directory needs the same ones. If the validator runs on none, \
             destroy them with wrapping_key_command.",
        );
    }
    Ok(())
}

/// Fails if `secrets` is a link to a share or key. `cp -a` copies the link, and leaves no trace until the copy has started.
fn refuse_linked_keys(directory: &Path) -> Result<()> {
    let link = directory.join("secrets");
    ensure!(
        !link.is_symlink() || data_files::find_key(directory)?.is_none(),
        "{0} is a link to secrets that a copy of the directory may use too; nothing was erased. If one does, remove only the \
         link. Otherwise stop the validator, and run `shred --remove {0}/*`. Then repeat this command",
        link.display()
    );
    Ok(())
}

/// Returns once the validator that uses the data directory reports `can_delete_data`.
fn wait_for_retirement(config: &NodeConfig, is_waiting: bool) -> Result<()> {
    let directory_id = data_files::read_directory_id(&config.data_directory)?;
    let mut last_cause = String::new();
    loop {
        let cause = match fetch_status(config) {
            Ok(status) if status["data_directory_id"] != directory_id => format!(
                "the node at {} does not use {}, or runs an earlier release",
                config.client_listen,
                config.data_directory.display()
            ),
            Ok(status) if status["can_delete_data"] == true => return Ok(()),
            Ok(status) if status["state"] == "retired" => format!(
                "the validator is retired, but {} remains; remove it, and destroy every copy",
                FirstStart::locate_file(&config.identity_file).display()
            ),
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
