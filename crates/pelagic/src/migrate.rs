//! `pelagic migrate`: moves a data directory to another host, so that at most one host can run on it at any time.
//!
//! | step | old host | new host |
//! | --- | --- | --- |
//! | 1 | | Checks the host, fences its empty directory, and prints [`READY_LINE`] |
//! | 2 | Fences its directory, waits for the validator to stop, and sends the files | |
//! | 3 | | Syncs them, removes its fence, and prints [`STORED_LINE`] |
//! | 4 | Erases its files | |

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Lines, Write, stdin, stdout};
use std::process::{ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pelagic_node::files::{DirectoryLock, Disk, create_private_directory};
use pelagic_node::{Fence, NodeConfig, StorageError, transfer};

use crate::exit::print_notice;
use crate::local_node::{ConfigArguments, check_directory_owner, stop_validator};

const READY_LINE: &str = "pelagic-migrate-1 ready";
const STORED_LINE: &str = "pelagic-migrate-1 stored";
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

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
        None | Some(Fence::Sending) => copy_directory(config, command)?,
        Some(Fence::Moved) => stop_validator(config, Fence::Moved)?,
        Some(fence) => bail!("{}: {}", directory.display(), fence.describe_state()),
    };
    // The list of erased secrets omits these, which are still in use, and may move back.
    transfer::erase_data_files(directory)?;
    print_notice(&format!(
        "Moved {}. Start the validator on the new host, and disable this host's service. Destroy this host's {}.",
        directory.display(),
        config.identity_file.display()
    ));
    Ok(())
}

/// Runs steps 1 to 3.
fn copy_directory(config: &NodeConfig, command: &mut Command) -> Result<DirectoryLock> {
    let directory = &config.data_directory;
    ensure!(
        directory.join("format.json").exists(),
        StorageError::NotDataDirectory { path: directory.clone() }
    );
    ensure!(
        !transfer::has_wrapped_secrets(directory)?,
        "the secrets are wrapped by keys of this host; set unwrap_secrets = true, and restart the validator first"
    );
    let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn())
        .with_context(|| format!("cannot run {}", command.get_program().display()))?;
    let output = ProgressWriter::new(child.stdin.take().expect("it is piped"));
    let mut replies = BufReader::new(child.stdout.take().expect("it is piped")).lines();
    ensure!(
        wait_for_line(&mut replies, READY_LINE),
        "the new host is not ready, and nothing was changed; the command must run `pelagic migrate --receive` there"
    );
    let lock = stop_validator(config, Fence::Sending)?;
    let result = transfer::write_archive(directory, output);
    if !wait_for_line(&mut replies, STORED_LINE) {
        let cause = result.err().map_or_else(String::new, |error| format!(" ({error})"));
        bail!(
            "the new host has not confirmed the copy{cause}. This host keeps its data, but is fenced; run this command again"
        );
    }
    Fence::Moved.write_to(directory)?;
    child.wait()?;
    Ok(lock)
}

/// Returns whether `expected` arrives before the end. A login script may print other lines.
fn wait_for_line(replies: &mut Lines<BufReader<ChildStdout>>, expected: &str) -> bool {
    replies.map_while(Result::ok).any(|line| line == expected)
}

fn receive_directory(config: &NodeConfig) -> Result<()> {
    let directory = &config.data_directory;
    create_private_directory(directory)?;
    check_directory_owner(config)?;
    let lock = DirectoryLock::try_acquire(&Disk::REAL, directory)?;
    let is_unused = match Fence::read_from(directory)? {
        Some(fence) => fence != Fence::Sending,
        None => transfer::list_data_files(directory)?.is_empty(),
    };
    ensure!(
        lock.is_some() && is_unused,
        "data_directory {} already has data. If an earlier `pelagic migrate` stored it, run `pelagic decommission --force` on \
         the old host",
        directory.display()
    );
    create_private_directory(&directory.join("secrets"))?;
    // The secrets arrive unwrapped.
    pelagic_node::check_host(&NodeConfig { unwrap_secrets: true, ..config.clone() })?;
    Fence::Receiving.write_to(directory)?;
    transfer::erase_data_files(directory)?;
    writeln!(stdout(), "{READY_LINE}")?;
    if let Err(error) = transfer::read_archive(stdin().lock(), directory) {
        transfer::erase_data_files(directory)?;
        return Err(error.into());
    }
    Fence::remove_from(directory)?;
    Ok(writeln!(stdout(), "{STORED_LINE}")?)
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
