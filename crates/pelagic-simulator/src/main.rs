//! Runs a range of seeds, or traces one.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{panic, thread};

use clap::Parser;
use pelagic_simulator::{Parameters, Statistics, run_seed};

/// Runs seeded simulations of the Pelagic protocol, and prints each failing seed with its cause.
///
/// Build with `--profile simulation`: in the release profile, the first failing seed aborts the process.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// The end of the seed range, exclusive.
    #[arg(long, default_value_t = 100)]
    to: u64,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Runs only this seed, and prints every event.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["from", "to"])]
    trace: Option<u64>,
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let seeds = arguments.trace.map_or(arguments.from..arguments.to, |seed| seed..seed.saturating_add(1));
    if seeds.is_empty() {
        eprintln!("error: --to {} must exceed --from {}", seeds.end, seeds.start);
        return ExitCode::from(2);
    }
    panic::set_hook(Box::new(|panic| {
        let cause = panic.payload_as_str().unwrap_or_default().replace('\n', " ");
        let location = panic.location().map(ToString::to_string).unwrap_or_default();
        println!("seed {} failed: {cause} ({location})", CURRENT_SEED.get());
    }));
    let (next_seed, failure_count) = (AtomicU64::new(seeds.start), AtomicU64::new(0));
    let (totals, started_at) = (Mutex::new(Statistics::new()), Instant::now());
    let run_seeds = || {
        while let Some(seed) =
            Some(next_seed.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            CURRENT_SEED.set(seed);
            let parameters =
                Parameters { is_tracing: arguments.trace.is_some(), ..Parameters::from_seed(seed) };
            let Ok(outcome) = panic::catch_unwind(|| run_seed(parameters)) else {
                failure_count.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            let mut totals = totals.lock().expect("no thread panics while it holds `totals`");
            outcome
                .statistics
                .into_iter()
                .for_each(|(name, count)| *totals.entry(name).or_default() += count);
        }
    };
    let thread_count =
        arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    let (seed_count, failure_count) = (seeds.end - seeds.start, failure_count.into_inner());
    println!("totals of the passing seeds: {:?}", totals.into_inner().expect("every thread has ended"));
    println!(
        "seeds {seeds:?}: {} passed, {failure_count} failed in {:.1} s",
        seed_count - failure_count,
        started_at.elapsed().as_secs_f64()
    );
    ExitCode::from(u8::from(failure_count > 0))
}
