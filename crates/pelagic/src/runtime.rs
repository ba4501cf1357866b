//! Process setup: logging, the asynchronous runtime, limits and signals.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use pelagic_crypto::cpu::{self, InstructionSet};
use tokio::signal::unix::{SignalKind, signal};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

/// Spreads the submission of a block over several cores, and leaves the rest to the validators.
const MAX_WORKER_COUNT: usize = 8;
const MAX_BUFFERED_LINES: usize = 2048;
/// How long an exiting server or a panic waits for standard error.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an exiting process waits for a blocking task, which a hung disk may never end.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(next_help_heading = "Processor")]
pub struct ProcessorArguments {
    /// The highest instruction set that the cryptography may use, to measure a slower processor
    #[arg(
        long,
        global = true,
        env = "PELAGIC_MAX_INSTRUCTION_SET",
        value_name = "SET",
        default_value = "ifma"
    )]
    max_instruction_set: InstructionSetName,
}

#[derive(Clone, Copy, ValueEnum)]
enum InstructionSetName {
    Portable,
    Avx2,
    Ifma,
}

impl ProcessorArguments {
    pub fn limit_instruction_set(&self) {
        cpu::limit_instruction_set(match self.max_instruction_set {
            InstructionSetName::Portable => InstructionSet::Portable,
            InstructionSetName::Avx2 => InstructionSet::Avx2,
            InstructionSetName::Ifma => InstructionSet::Ifma,
        });
    }
}

#[derive(Args)]
#[command(next_help_heading = "Logging")]
pub struct LogArguments {
    /// Log level, or comma-separated TARGET=LEVEL pairs
    #[arg(long, global = true, env = "PELAGIC_LOG", value_name = "FILTER", default_value = "info")]
    log_level: Targets,
    /// Format of the log, which goes to standard error
    #[arg(long, global = true, env = "PELAGIC_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LogArguments {
    /// With `is_lossy`, a thread writes the log, and drops lines while standard error blocks. Dropping the returned
    /// guard flushes them.
    pub fn install_logger(self, is_lossy: bool) -> Option<WorkerGuard> {
        let (writer, guard) = if is_lossy {
            let builder =
                NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LINES).thread_name("log");
            let (writer, guard) = builder.finish(io::stderr());
            (BoxMakeWriter::new(writer), Some(guard))
        } else {
            (BoxMakeWriter::new(io::stderr), None)
        };
        // A workspace build enables the `ansi` feature through another crate; `cargo install` does not.
        let layer = tracing_subscriber::fmt::layer().with_writer(writer).with_ansi(false);
        let layer = match self.log_format {
            LogFormat::Text => layer.boxed(),
            LogFormat::Json => layer.json().boxed(),
        };
        tracing_subscriber::registry().with(layer.with_filter(self.log_level)).init();
        guard
    }
}

/// Makes a panic on any thread end the process, in every build: a packaged crate loses the
/// workspace's `panic = "abort"`, and a validator must not run on with a dead thread.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(OUTPUT_TIMEOUT);
            std::process::abort();
        });
        print_panic(panic);
        std::process::abort();
    }));
}

/// Runs `write_output`, and stops waiting for it if standard error blocks.
pub fn write_with_timeout(write_output: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        write_output();
        drop(sender);
    });
    let _ = receiver.recv_timeout(OUTPUT_TIMEOUT);
}

/// Runs `future` on this thread, with worker threads for the tasks that it spawns.
pub fn run_future<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let worker_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_COUNT);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Raises the limit on open files to the hard limit. The usual soft limit is too low for 400 validators.
pub fn raise_file_limit() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).map(drop).context("cannot raise the limit on open files")
}

/// Installs handlers at once, and returns a future that completes at `SIGINT` or `SIGTERM`.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()>> {
    let (mut interrupts, mut terminations) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
        }
    })
}
