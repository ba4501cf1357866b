//! `pelagic history`: exports a stopped server's history as static files, and imports it from untrusted sources.

use std::io::{Write, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures_util::StreamExt;
use pelagic_archive::{
    Copier, ExportSummary, ImportGaps, SegmentIndex, Source, export_history, import_segments,
};
use pelagic_certificate::{FinalCertificate, TrustAnchor};
use pelagic_files::Disk;
use pelagic_history::History;
use pelagic_node::files::read_anchor_file;
use pelagic_storage::{HISTORY_DIRECTORY, select_anchor};
use rangemap::RangeInclusiveSet;

use crate::exit::{UsageContext, UsageError, print_notice};
use crate::runtime::run_future;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_CHUNK_COUNT: usize = 16;
/// An error names at most this many ranges of missing heights.
const MAX_LISTED_RANGE_COUNT: usize = 10;

#[derive(Subcommand)]
pub enum HistoryCommand {
    /// Write the history of a stopped node or relay as static files; run it again to resume or update them
    Export(ExportArguments),
    /// Verify and copy a history into the data directory of a stopped node or relay; run it again to resume
    Import(ImportArguments),
}

#[derive(Args)]
pub struct ExportArguments {
    /// The data directory of a stopped node or relay
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// The directory to write, which any HTTP server can serve
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(Args)]
pub struct ImportArguments {
    /// The chain's trust anchor
    #[arg(long, value_name = "FILE")]
    anchor: PathBuf,
    /// The data directory of a node or relay that is stopped, or has never run
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// The URL of a node, a relay or an export, or the directory of an export; repeats
    #[arg(
        long = "source",
        value_name = "SOURCE",
        env = "PELAGIC_HISTORY_SOURCE",
        hide_env_values = true,
        value_delimiter = ',',
        required = true
    )]
    sources: Vec<Source>,
}

/// Prints how many heights are done to the standard error, at most once per [`PROGRESS_INTERVAL`].
struct ProgressMeter {
    verb: &'static str,
    total_count: u64,
    done_count: AtomicU64,
    start_time: Instant,
    printed_at: Mutex<Instant>,
}

impl ProgressMeter {
    fn new(verb: &'static str, total_count: u64) -> Self {
        Self {
            verb,
            total_count,
            done_count: 0.into(),
            start_time: Instant::now(),
            printed_at: Instant::now().into(),
        }
    }

    fn add_heights(&self, height_count: u64) {
        let done_count = self.done_count.fetch_add(height_count, Ordering::Relaxed) + height_count;
        let mut printed_at = self.printed_at.lock().expect("printing does not panic");
        if printed_at.elapsed() >= PROGRESS_INTERVAL {
            *printed_at = Instant::now();
            let (total_count, rate) = (
                self.total_count.max(done_count),
                done_count as f64 / self.start_time.elapsed().as_secs_f64(),
            );
            print_notice(&format!(
                "{} {done_count} of about {total_count} heights, {rate:.0} per second",
                self.verb
            ));
        }
    }
}

pub fn run_history(command: HistoryCommand) -> Result<()> {
    let summary = match command {
        HistoryCommand::Export(arguments) => run_export(&arguments)?,
        HistoryCommand::Import(arguments) => run_future(run_import(arguments))?,
    };
    Ok(writeln!(stdout(), "{summary}")?)
}

/// Opens the history of a node's or relay's `data_directory` for reading. `fallback_anchor` replaces corrupt copies.
pub fn open_stored_history(data_directory: &Path, fallback_anchor: Option<&TrustAnchor>) -> Result<History> {
    let directory = data_directory.join(HISTORY_DIRECTORY);
    if !directory.is_dir() {
        return Err(UsageError(format!("{} is not a directory", directory.display())).into());
    }
    let anchor = select_anchor(&[data_directory], fallback_anchor)?
        .with_context(|| format!("{} has no intact copy of the trust anchor", data_directory.display()))?;
    Ok(History::open_read_only(directory, &anchor)?)
}

fn run_export(arguments: &ExportArguments) -> Result<String> {
    let history = open_stored_history(&arguments.data_directory, None)?;
    let meter = ProgressMeter::new("exported", count_heights(&history));
    let ExportSummary { sealed_count, unsealed_count, missing } =
        export_history(&history, &Disk::REAL, &arguments.output_directory, |count| meter.add_heights(count))?;
    let summary = format!(
        "exported {sealed_count} sealed and {unsealed_count} unsealed heights to {}",
        arguments.output_directory.display()
    );
    ensure!(
        missing.is_empty(),
        "{summary}, but it lacks {}; export a server that has every height of their epochs into the same directory",
        describe_heights(&missing)
    );
    Ok(summary)
}

async fn run_import(arguments: ImportArguments) -> Result<String> {
    let anchor = read_anchor_file(&arguments.anchor).mark_usage_error()?;
    let directory = &arguments.data_directory;
    if directory.metadata().is_ok_and(|metadata| metadata.uid() != rustix::process::geteuid().as_raw()) {
        let reason = "belongs to another user, whose server could not open the new files; run this command as that user";
        return Err(UsageError(format!("{} {reason}", directory.display())).into());
    }
    let history = Arc::new(History::open(directory.join(HISTORY_DIRECTORY), &anchor)?);
    let (initial_count, meter) =
        (count_heights(&history), Arc::new(std::sync::OnceLock::<ProgressMeter>::new()));
    let (sink_history, sink_meter) = (history.clone(), meter.clone());
    let insert_certificates = move |certificates: Vec<FinalCertificate>, trust| {
        sink_meter.get().inspect(|meter| meter.add_heights(certificates.len() as u64));
        sink_history.insert_unchanged(certificates, trust).and_then(|()| sink_history.sync_for_checkpoint())
    };
    let copier = Copier::new(history.clone(), Arc::new(insert_certificates), CONCURRENT_CHUNK_COUNT);
    copier.set_sources(arguments.sources);
    let (mut indices, mut failures) = (Vec::new(), Vec::new());
    copier.fetch_indices().collect::<Vec<_>>().await.into_iter().for_each(|result| {
        result.map(|index| indices.push(index)).unwrap_or_else(|failure| failures.push(failure))
    });
    ensure!(!indices.is_empty(), "no source has an index of segments: {}", failures.join("; "));
    let offers = Vec::from_iter(indices.iter().map(|SegmentIndex { sealed, unsealed }| sealed | unsealed));
    let layout = history.get_segment_layout();
    let last_height = offers
        .iter()
        .filter_map(|segments| Some(*layout.compute_heights(*segments.last()?.end())?.end()))
        .max();
    let total_count = last_height
        .map_or(0, |height| (height - anchor.get_first_height() + 1).saturating_sub(initial_count));
    meter.get_or_init(|| ProgressMeter::new("imported", total_count));
    let gaps = import_segments(&copier, &history, &indices).await;
    history.sync()?;
    let mut summary = format!("imported {} heights", count_heights(&history) - initial_count);
    if let Some(height) = history.get_highest_height() {
        summary += &format!(
            "; the history ends at height {height}, with {} heights missing",
            history.count_missing_heights()
        );
    }
    let ImportGaps { missing, failure } = gaps?;
    let missing = (!missing.is_empty()).then(|| format!("the import lacks {}", describe_heights(&missing)));
    let problems = Vec::from_iter(missing.into_iter().chain(failure.map(|error| error.to_string())));
    ensure!(problems.is_empty(), "{summary}; {}", problems.join("; "));
    Ok(summary)
}

fn describe_heights(heights: &RangeInclusiveSet<u64>) -> String {
    let listed = heights
        .iter()
        .take(MAX_LISTED_RANGE_COUNT)
        .map(|range| format!("{} to {}", range.start(), range.end()));
    let remainder = heights.len().checked_sub(MAX_LISTED_RANGE_COUNT).filter(|count| *count > 0);
    let parts = Vec::from_iter(listed.chain(remainder.map(|count| format!("and {count} more ranges"))));
    format!("heights {}", parts.join(", "))
}

fn count_heights(history: &History) -> u64 {
    history.get_ranges().into_iter().map(|heights| heights.count() as u64).sum()
}
