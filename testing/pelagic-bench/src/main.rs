//! Benchmarks of the cryptography, relays and the history store. All need a release build and a quiet machine.

#[cfg(feature = "peers")]
mod compare;
mod load;
mod timing;

use std::process::ExitCode;

use clap::Parser;

/// Benchmarks of Pelagic's cryptography, relays and history store.
#[derive(Parser)]
#[command(after_help = "The `compare` command requires building with `--features peers`.")]
enum Command {
    /// Times Pelagic and its peers on one thread, in interleaved rounds.
    #[cfg(feature = "peers")]
    Compare(compare::Options),
    /// Tests whether the execution time of secret operations depends on the secret. Exits 1 if it does.
    Timing(timing::Options),
    #[command(flatten)]
    Load(Box<load::Command>),
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        #[cfg(feature = "peers")]
        Command::Compare(options) => Ok(compare::run_comparison(&options)),
        Command::Timing(options) => Ok(timing::run_timing_tests(&options)),
        Command::Load(command) => load::run_command(*command).map(|()| ExitCode::SUCCESS),
    }
}
