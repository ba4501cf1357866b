//! The history store: one large history, and 400 processes that append together.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use pelagic_history::{History, RoundLocation};
use pelagic_test_support::TestChain;

use crate::load::processes::measure_usage;

const LOOKUP_COUNT: usize = 20_000;
const APPEND_COUNT: u64 = 40;

#[derive(clap::Args)]
pub struct HistoryOptions {
    /// The number of stored heights, each of a committee of 400
    #[arg(long, default_value_t = 10_000_000)]
    heights: u64,
    /// Instead of one large store, run this many processes that each append and sync together
    #[arg(long)]
    processes: Option<u32>,
    /// Runs one phase in this directory, in a process of its own
    #[arg(long, hide = true, requires = "phase")]
    directory: Option<PathBuf>,
    #[arg(long, hide = true, value_enum)]
    phase: Option<Phase>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Phase {
    Fill,
    Read,
    Append,
}

pub fn run_benchmark(options: &HistoryOptions) -> Result<()> {
    let chain = TestChain::new(1, 400);
    if let (Some(directory), Some(phase)) = (&options.directory, options.phase) {
        return match phase {
            Phase::Fill => fill_store(options, directory, &chain),
            Phase::Read => read_store(options, directory, &chain),
            Phase::Append => append_heights(directory, &chain),
        };
    }
    let directory = tempfile::tempdir()?;
    let build_command = |phase: &str, directory: &Path| -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).args(["--phase", phase, "--directory"]).arg(directory);
        Ok(command)
    };
    let Some(process_count) = options.processes else {
        for phase in ["fill", "read"] {
            ensure!(build_command(phase, directory.path())?.status()?.success(), "phase {phase} failed");
        }
        return Ok(());
    };
    let spawn = |index: u32| {
        Ok(build_command("append", &directory.path().join(index.to_string()))?
            .stdout(Stdio::piped())
            .spawn()?)
    };
    let mut samples: [Vec<f64>; 4] = Default::default();
    for child in (0..process_count).map(spawn).collect::<Result<Vec<_>>>()? {
        let child_samples: [Vec<f64>; 4] = serde_json::from_slice(&child.wait_with_output()?.stdout)?;
        samples.iter_mut().zip(child_samples).for_each(|(all, new)| all.extend(new));
    }
    for (name, samples) in
        ["unsynced insert (ms)", "synced insert (ms)", "resident (MiB)", "written per height (KiB)"]
            .iter()
            .zip(samples)
    {
        print_quantiles(name, samples);
    }
    Ok(())
}

/// Fills the store, and exits without closing it, as a crash would.
fn fill_store(options: &HistoryOptions, directory: &Path, chain: &TestChain) -> Result<()> {
    let (store, start) = (History::open(directory, &chain.anchor)?, Instant::now());
    for first in (1..=options.heights).step_by(20_000) {
        store.insert(&chain.build_unsigned_range(first..=options.heights.min(first + 19_999)))?;
        store.sync()?;
    }
    println!("filled {} heights in {:.1?}", options.heights, start.elapsed());
    std::process::exit(0)
}

/// Opens the store with a cold page cache, and checks random lookups.
fn read_store(options: &HistoryOptions, directory: &Path, chain: &TestChain) -> Result<()> {
    let mut size = 0;
    for entry in fs::read_dir(directory)? {
        let file = File::open(entry?.path())?;
        size += std::os::unix::fs::MetadataExt::blocks(&file.metadata()?) * 512;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    let start = Instant::now();
    let store = History::open(directory, &chain.anchor)?;
    println!(
        "start after a crash: {:.2?}; {} bytes on disk per height",
        start.elapsed(),
        size / options.heights
    );
    let (mut height_latencies, mut round_latencies) = (Vec::new(), Vec::new());
    for _ in 0..LOOKUP_COUNT {
        let (height, start) = (fastrand::u64(1..=options.heights), Instant::now());
        let encoded = store.read_range(height, 1)?.pop().context("a height is missing")?;
        height_latencies.push(start.elapsed().as_secs_f64() * 1e3);
        ensure!(
            encoded == chain.build_unsigned_range(height..=height)[0].encode(),
            "height {height} differs"
        );
    }
    print_quantiles("cold lookup by height (ms)", height_latencies);
    for _ in 0..LOOKUP_COUNT / 10 {
        let (height, start) = (fastrand::u64(1..=options.heights), Instant::now());
        let location = store.find_round(TestChain::compute_round(height), options.heights)?;
        round_latencies.push(start.elapsed().as_secs_f64() * 1e3);
        ensure!(location == RoundLocation::Found { height }, "height {height} is not found");
    }
    print_quantiles("cold lookup by round (ms)", round_latencies);
    println!("resident memory: {:.1} MiB", measure_resident_mebibytes()?);
    Ok(())
}

/// Appends one height every 250 ms, at the same instants as the other processes.
fn append_heights(directory: &Path, chain: &TestChain) -> Result<()> {
    let store = History::open(directory, &chain.anchor)?;
    store.insert(&chain.build_unsigned_range(1..=5000))?;
    store.sync()?;
    std::thread::sleep(Duration::from_secs(8));
    let count_written_bytes = || anyhow::Ok(procfs::process::Process::myself()?.io()?.wchar);
    let initial_bytes = count_written_bytes()?;
    let mut latencies = [Vec::new(), Vec::new()];
    for height in 5001..=5000 + APPEND_COUNT {
        let certificates = chain.build_unsigned_range(height..=height);
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        std::thread::sleep(Duration::from_millis(250 - now_ms % 250));
        let (is_durable, start) = (now_ms / 250 % 2 == 1, Instant::now());
        store.insert(&certificates)?;
        if is_durable {
            store.sync()?;
        }
        latencies[usize::from(is_durable)].push(start.elapsed().as_secs_f64() * 1e3);
    }
    let written_kibibytes = (count_written_bytes()? - initial_bytes) as f64 / APPEND_COUNT as f64 / 1024.0;
    println!(
        "{:?}",
        [&latencies[0][..], &latencies[1], &[measure_resident_mebibytes()?], &[written_kibibytes]]
    );
    Ok(())
}

fn measure_resident_mebibytes() -> Result<f64> {
    Ok(measure_usage([std::process::id()])?.resident_bytes / f64::from(1 << 20))
}

fn print_quantiles(name: &str, mut samples: Vec<f64>) {
    samples.sort_by(f64::total_cmp);
    let [p50, p99, max] = [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.3}, p99 {p99:.3}, max {max:.3}");
}
