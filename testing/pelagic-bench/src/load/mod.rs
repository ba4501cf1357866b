//! Load generator and benchmarks for relays and the history store. Linux only.

mod benchmarks;
mod clients;
mod histogram;
mod processes;
mod report;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Subcommand;

use crate::load::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Attach subscribers, pollers and range readers to running servers, and check all that they receive
    Clients(clients::ClientsOptions),
    /// Merge and judge the reports of several `clients` runs
    Merge {
        /// Files written by `clients --output`
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
    /// Start a devnet and a relay tree on this machine, and run `clients` against it
    Tree(benchmarks::tree::TreeOptions),
    /// Compare a relay's fan-out and handshakes over TLS with uWebSockets and a bare `send` loop
    Fanout(benchmarks::fanout::FanoutOptions),
    /// Compare a relay's read rate with nginx serving the same bytes as static files
    Reads(benchmarks::reads::ReadsOptions),
    /// Measure how far stale, slow, silent and forging endpoints delay the Rust client
    Endpoints,
    /// Measure verified backfill
    Backfill(benchmarks::backfill::BackfillOptions),
    /// Measure the export, import, audit and copy of an old chain, and a validator that joins it
    Joining(benchmarks::joining::JoiningOptions),
    /// Measure a large history
    History(benchmarks::history::HistoryOptions),
    /// One process of `clients`: reads its plan from stdin and writes its report to stdout
    #[command(hide = true)]
    Worker,
    /// The roofline server of `fanout`
    #[command(hide = true)]
    BareWriter { port: u16, source_url: String },
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Clients(options) => clients::run_command(&options),
        Command::Merge { reports } => merge_reports(&reports),
        Command::Tree(options) => benchmarks::tree::run_benchmark(&options),
        Command::Fanout(options) => benchmarks::fanout::run_benchmark(&options),
        Command::BareWriter { port, source_url } => benchmarks::bare_writer::run_server(port, &source_url),
        Command::Reads(options) => benchmarks::reads::run_benchmark(&options),
        Command::Endpoints => benchmarks::endpoints::run_benchmark(),
        Command::Backfill(options) => benchmarks::backfill::run_benchmark(&options),
        Command::Joining(options) => benchmarks::joining::run_benchmark(&options),
        Command::History(options) => benchmarks::history::run_benchmark(&options),
        Command::Worker => clients::run_worker(),
    }
}

fn merge_reports(paths: &[PathBuf]) -> Result<()> {
    let mut total = Report::default();
    for path in paths {
        let contents = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        total.merge(
            serde_json::from_slice(&contents)
                .with_context(|| format!("{} is not a report", path.display()))?,
        );
    }
    print!("{total}");
    total.check_success()
}
