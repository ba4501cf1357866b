//! Searches a design model from the command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use pelagic_model::{
    AggregationModel, AgreementBounds, AgreementModel, ArchiveModel, CeremonyBounds, CeremonyModel,
    CommitBounds, CommitModel, PartModel, ReceiptModel, RecoveryBounds, RecoveryModel, RetirementBounds,
    RetirementModel, Rule, Rules, Search, check_model,
};

/// Checks the protocol's rules for a committee of four. Exits with status 1 if an invariant is violated.
#[derive(Parser)]
struct Arguments {
    /// Disables these rules, separated by commas
    #[arg(long, value_name = "RULE", value_delimiter = ',')]
    without: Vec<Rule>,
    /// How many threads search
    #[arg(long, default_value = "1")]
    thread_count: NonZeroUsize,
    #[command(subcommand)]
    model: ModelCommand,
}

#[derive(Subcommand)]
enum ModelCommand {
    /// Checks the control log and its replay, key selection, activation and erasure
    Ceremony {
        #[command(flatten)]
        bounds: CeremonyBounds,
        #[command(subcommand)]
        search: Search,
    },
    /// Checks the aggregated check of a reshare
    Aggregation {
        #[command(subcommand)]
        search: Search,
    },
    /// Checks the endorsers and holders of one part of a divided handoff
    Parts {
        #[command(subcommand)]
        search: Search,
    },
    /// Checks votes, locks and journal compaction
    Agreement {
        #[command(flatten)]
        bounds: AgreementBounds,
        #[command(subcommand)]
        search: Search,
    },
    /// Checks the seals and copies of an ended epoch
    Archive {
        #[command(subcommand)]
        search: Search,
    },
    /// Checks reserved votes, and the loss of a journal's last commit
    Commits {
        #[command(flatten)]
        bounds: CommitBounds,
        #[command(subcommand)]
        search: Search,
    },
    /// Checks the receipts of heights whose certificates share a commit
    Receipts {
        /// How many heights there are
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=8))]
        height_count: u8,
        #[command(subcommand)]
        search: Search,
    },
    /// Checks the recovery poll around a handoff
    Recovery {
        #[command(flatten)]
        bounds: RecoveryBounds,
        #[command(subcommand)]
        search: Search,
    },
    /// Checks the floor and the launch key of members that delete their data
    Retirement {
        #[command(flatten)]
        bounds: RetirementBounds,
        #[command(subcommand)]
        search: Search,
    },
}

fn main() -> ExitCode {
    let Arguments { without, thread_count, model } = Arguments::parse();
    let (rules, thread_count) = (Rules::from_disabled(&without), thread_count.get());
    let report = match model {
        ModelCommand::Ceremony { bounds, search } => {
            check_model(CeremonyModel { rules, bounds }, search, thread_count, None)
        }
        ModelCommand::Agreement { bounds, search } => {
            check_model(AgreementModel { rules, bounds }, search, thread_count, None)
        }
        ModelCommand::Aggregation { search } => {
            check_model(AggregationModel { rules, has_small_offsets: false }, search, thread_count, None)
        }
        ModelCommand::Parts { search } => check_model(PartModel { rules }, search, thread_count, None),
        ModelCommand::Archive { search } => check_model(ArchiveModel { rules }, search, thread_count, None),
        ModelCommand::Commits { bounds, search } => {
            check_model(CommitModel { rules, bounds }, search, thread_count, None)
        }
        ModelCommand::Receipts { height_count, search } => {
            check_model(ReceiptModel { rules, height_count }, search, thread_count, None)
        }
        ModelCommand::Recovery { bounds, search } => {
            check_model(RecoveryModel { rules, bounds }, search, thread_count, None)
        }
        ModelCommand::Retirement { bounds, search } => {
            check_model(RetirementModel { rules, bounds }, search, thread_count, None)
        }
    };
    println!("{report}");
    if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
