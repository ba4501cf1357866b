//! `pelagic migrate`: moves a data directory to another host, so that at most one host can run on it at any time.
//!
//! | step | old host | new host |
//! | --- | --- | --- |
//! | 1 | | Checks the host, fences its empty directory, and prints [`Reply::Ready`] |
//! | 2 | Checks that reply, fences its directory, waits for the validator to stop, and sends the files | |
//! | 3 | | Syncs and verifies them, removes its fence, and prints [`Reply::Stored`] |
//! | 4 | Erases its files | |
//!
//! Both fences hold the `transfer_id` that the new host has chosen, so a repeated command can reach no other host.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Write, stdin, stdout};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pelagic_node::files::{
    DirectoryLock, Disk, create_private_directory, get_parent_directory, read_genesis_file,
};
use pelagic_node::identity_file::read_identity_file;
use pelagic_node::{
    Fence, NodeConfig, StorageError, create_random_generator, data_files, list_record_locations, transfer,
};
use pelagic_protocol::PeerId;
use pelagic_protocol::types::bytes::Hash;
use pelagic_storage::Owner;
use serde::{Deserialize, Serialize};

use crate::exit::print_notice;
use crate::local_node::{ConfigArguments, check_directory_owner, stop_validator};

const REPLY_PREFIX: &str = "pelagic-migrate-1 ";
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// A line that the new host prints.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    /// It awaits the files. Version 0.4.0 sends no `transfer_id`.
    Ready { transfer_id: Option<u64>, genesis_hash: Hash, transport_key: Option<PeerId>, free_size: u64 },
    /// It has usable data. As the first reply, this repeats a confirmation that may have been lost.
    Stored { transfer_id: Option<u64>, owner: Option<Owner> },
}

#[derive(Args)]
pub struct MigrateArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Be the new host: read the data directory from standard input
    #[arg(long, conflicts_with = "command")]
    receive: bool,
    /// Runs `pelagic migrate --receive` on the new host over a confidential channel, such as ssh
    #[arg(last = true, required_unless_present = "receive")]
    command: Vec<OsString>,
}

pub fn run_migrate(arguments: &MigrateArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let _lock = arguments.config.lock_config()?;
    pelagic_node::prevent_swapping(&config)?;
    match arguments.command.split_first() {
        Some((program, program_arguments)) => {
            send_directory(&config, Command::new(program).args(program_arguments))
        }
        None => receive_directory(&config),
    }
}

fn send_directory(config: &NodeConfig, command: &mut Command) -> Result<()> {
    let directory = &config.data_directory;
    let _lock = match Fence::read_from(directory)? {
        None => copy_directory(config, None, command)?,
        Some(Fence::Sending { transfer_id }) => copy_directory(config, Some(transfer_id), command)?,
        Some(Fence::Moved) => {
            let _lock = stop_validator(config, Some(Fence::Moved), Fence::Moved)?;
            data_files::erase_moved_files(directory)?;
            print_notice(&format!(
                "An earlier command has moved {}, so this one has contacted no host. Its files here are erased.",
                directory.display()
            ));
            return Ok(());
        }
        Some(fence) => bail!("{}: {}", directory.display(), fence.describe_state()),
    };
    data_files::erase_moved_files(directory)?;
    print_notice(&format!(
        "Moved {}. Start the validator on the new host, and disable this host's service. Destroy this host's {}.",
        directory.display(),
        config.identity_file.display()
    ));
    Ok(())
}

/// Runs steps 1 to 3. `fenced_id` is the `transfer_id` of the earlier attempts, if there were any.
fn copy_directory(
    config: &NodeConfig,
    fenced_id: Option<u64>,
    command: &mut Command,
) -> Result<DirectoryLock> {
    let directory = &config.data_directory;
    let (owner, locations) = (transfer::read_owner(directory)?, list_record_locations(config)?);
    let previous = fenced_id.map(|transfer_id| Fence::Sending { transfer_id });
    if let Some(path) = data_files::find_wrapped_secret(directory)? {
        bail!(
            "{} is wrapped by a key of this host; set unwrap_secrets = true, and restart the validator first. If that start \
             has logged `ignoring a secret`, and no vault has its key, delete the file",
            path.display()
        );
    }
    // A running validator restores a corrupt secret from its memory, which a stop would lose.
    transfer::verify_secrets(directory)?;
    transfer::verify_readability(directory)
        .context("nothing was changed; a running validator repairs its journal, digests and recent blobs, a roster must be submitted again or deleted, \
             and any other file that stays unreadable must be moved out of data_directory")?;
    let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn())
        .with_context(|| format!("cannot run {}", command.get_program().display()))?;
    let output = ProgressWriter::new(child.stdin.take().expect("it is piped"));
    let mut replies = BufReader::new(child.stdout.take().expect("it is piped"));
    let lock = match read_reply(&mut replies) {
        Some(Reply::Ready { transfer_id, genesis_hash, transport_key, free_size }) => {
            let transfer_id =
                transfer_id.context("the new host runs an earlier release; nothing was changed")?;
            if let Some(fence) = previous.filter(|_| fenced_id != Some(transfer_id)) {
                bail!(
                    "an earlier attempt went to another directory, which may be able to run; nothing was changed. {}",
                    fence.describe_state()
                );
            }
            let size = transfer::measure_allocated_size(directory)?;
            ensure!(
                genesis_hash == owner.genesis_hash,
                "the new host has another genesis_file; nothing was changed"
            );
            ensure!(
                transport_key.is_none_or(|key| key == owner.transport_key),
                "the new host has another identity_file; nothing was changed"
            );
            ensure!(
                size <= free_size,
                "the data has {size} bytes, and the new host {free_size} free; nothing was changed"
            );
            let lock = stop_validator(config, previous, Fence::Sending { transfer_id })?;
            let result = transfer::write_archive(directory, locations, transfer_id, output);
            let cause = result.err().map_or_else(String::new, |error| format!(" ({error})"));
            ensure!(
                read_reply(&mut replies)
                    == Some(Reply::Stored { transfer_id: Some(transfer_id), owner: Some(owner) }),
                "the new host has not confirmed the copy{cause}. This host keeps its data, but is fenced; run this command again"
            );
            Fence::Moved.write_to(directory)?;
            lock
        }
        Some(Reply::Stored { transfer_id: stored_id, owner: stored_owner }) => {
            ensure!(
                stored_id.is_some() && stored_id == fenced_id && stored_owner == Some(owner),
                "the new host already has data, which is no copy of this directory; nothing was changed"
            );
            drop(output);
            stop_validator(config, previous, Fence::Moved)?
        }
        None => bail!(
            "the new host is not ready, and nothing was changed; the command must run `pelagic migrate --receive` there"
        ),
    };
    child.wait()?;
    Ok(lock)
}

/// Returns the next reply, if one arrives before the end. A login script may print anything before it.
fn read_reply(replies: &mut impl BufRead) -> Option<Reply> {
    replies.split(b'\n').map_while(Result::ok).find_map(|line| {
        serde_json::from_str(String::from_utf8_lossy(&line).split_once(REPLY_PREFIX)?.1).ok()
    })
}

fn print_reply(reply: &Reply) -> Result<()> {
    Ok(writeln!(stdout(), "{REPLY_PREFIX}{}", serde_json::to_string(reply)?)?)
}

fn receive_directory(config: &NodeConfig) -> Result<()> {
    let directory = &config.data_directory;
    if !directory.exists() && rustix::process::geteuid().is_root() {
        check_directory_owner(get_parent_directory(directory))?;
    }
    create_private_directory(directory)?;
    check_directory_owner(directory)?;
    let lock = DirectoryLock::try_acquire(&Disk::REAL, directory)?;
    let fenced_id = match Fence::read_from(directory)? {
        None if data_files::has_data(directory)? => {
            transfer::verify_secrets(directory)?;
            // A killed process may not have synced the removal of the fence.
            Disk::REAL.sync_directory(directory)?;
            return confirm_storage(directory);
        }
        Some(fence @ Fence::Sending { .. }) => bail!("{}: {}", directory.display(), fence.describe_state()),
        Some(Fence::Receiving { transfer_id }) => transfer_id,
        _ => None,
    };
    ensure!(lock.is_some(), StorageError::Locked { path: directory.clone() });
    create_private_directory(&directory.join("secrets"))?;
    // The secrets arrive unwrapped.
    pelagic_node::check_host(&NodeConfig { unwrap_secrets: true, ..config.clone() })?;
    let genesis_hash = read_genesis_file(&config.genesis_file)?.hash;
    // Only the service can read an identity that is its credential.
    let transport_key = read_identity_file(&config.identity_file).ok().map(|keys| keys.derive_peer_id());
    let transfer_id =
        fenced_id.or_else(|| Some(u64::from_le_bytes(create_random_generator().generate_array())));
    Fence::Receiving { transfer_id }.write_to(directory)?;
    data_files::erase_data_files(directory)?;
    print_reply(&Reply::Ready {
        transfer_id,
        genesis_hash,
        transport_key,
        free_size: transfer::measure_free_space(directory)?,
    })?;
    if let Err(error) = transfer::read_archive(stdin().lock(), directory, list_record_locations(config)?) {
        data_files::erase_data_files(directory)?;
        return Err(error.into());
    }
    Fence::remove_from(directory)?;
    confirm_storage(directory)
}

fn confirm_storage(directory: &Path) -> Result<()> {
    let (transfer_id, owner) = (transfer::find_transfer_id(directory)?, transfer::read_owner(directory).ok());
    print_reply(&Reply::Stored { transfer_id, owner })
}

/// Reports how much it has written.
struct ProgressWriter<W> {
    output: W,
    byte_count: usize,
    last_report: Instant,
}

impl<W> ProgressWriter<W> {
    fn new(output: W) -> Self {
        Self { output, byte_count: 0, last_report: Instant::now() }
    }
}

impl<W: Write> Write for ProgressWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.last_report.elapsed() >= PROGRESS_INTERVAL {
            self.last_report = Instant::now();
            print_notice(&format!("Sent {} MB.", self.byte_count / 1_000_000));
        }
        self.output.write(bytes).inspect(|size| self.byte_count += size)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}
