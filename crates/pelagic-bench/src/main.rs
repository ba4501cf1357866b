//! Benchmarks and timing-leak tests of the cryptography. Both need a release build and a quiet machine.

#[cfg(feature = "peers")]
mod compare;
mod timing;

use std::process::ExitCode;

use clap::Parser;

/// Benchmarks and timing-leak tests of the Pelagic cryptography.
#[derive(Parser)]
#[command(after_help = "The `compare` command requires building with `--features peers`.")]
enum Command {
    /// Times Pelagic and its peers on one thread, in interleaved rounds.
    #[cfg(feature = "peers")]
    Compare(compare::Options),
    /// Tests whether the execution time of secret operations depends on the secret. Exits 1 if it does.
    Timing(timing::Options),
}

fn main() -> ExitCode {
    match Command::parse() {
        #[cfg(feature = "peers")]
        Command::Compare(options) => compare::run_comparison(&options),
        Command::Timing(options) => timing::run_timing_tests(&options),
    }
}
