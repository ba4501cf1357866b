//! Enumerates the crashes and failures of a [`Workload`].

use std::fmt::Debug;
use std::ops::Range;

use fastrand::Rng;
use pelagic_simulated_disk::{Crash, CrashPoint, SimulatedDisk};

/// The first crash takes each of these forms at each crash point.
pub const CRASHES: [Crash; 5] =
    [Crash::Kill, Crash::DropUnsynced, Crash::DestroyUnsynced, Crash::Random, Crash::Random];

/// Only an injected failure excuses an error of the store. A violated promise panics.
pub type StoreResult<T> = Result<T, Box<dyn std::error::Error>>;

/// A store's random operations, with the oracle of what a restart may find.
pub trait Workload: Clone {
    type Store;
    type Step: Debug;

    /// Opens the store, asserts that it holds a permitted state, and from then on requires that state.
    fn open_store(&mut self, disk: &SimulatedDisk) -> StoreResult<Self::Store>;
    /// Chooses a step, and permits every state that a crash during it may leave.
    fn begin_step(&mut self, rng: &mut Rng) -> Self::Step;
    /// Runs `step`. Once it has succeeded, what it acknowledged is required.
    fn run_step(
        &mut self,
        disk: &SimulatedDisk,
        store: &mut Self::Store,
        step: &Self::Step,
    ) -> StoreResult<()>;
}

/// The size of a search.
#[derive(Clone, Copy)]
pub struct Search {
    pub step_count: usize,
    /// One in this many restarts is crashed again, at every write of its recovery and of its next step.
    pub second_crash_interval: usize,
}

/// Returns the seeds of `PELAGIC_CRASH_SEEDS`, or else the first `default_count`.
pub fn select_seeds(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("PELAGIC_CRASH_SEEDS") else { return 0..default_count };
    let parse_range =
        || text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    parse_range().expect("PELAGIC_CRASH_SEEDS has the form FIRST..END")
}

/// Crashes `workload` after every change that it makes to a copy of `initial`.
pub fn explore_crashes<W: Workload>(workload: &W, initial: &SimulatedDisk, search: Search, seed: u64) {
    let mut explorer = Explorer::new(search, seed);
    let disk = initial.capture_crash_point().restart_disk(Crash::Kill, seed);
    explorer.run_process(workload.clone(), &disk, search.step_count, &mut |explorer, workload, point| {
        for crash in CRASHES {
            explorer.check_restart(workload, point, crash);
        }
    });
    println!("seed {seed}: {} restarts", explorer.restart_count);
}

/// Fails each change that `workload` makes to a copy of `initial`, one per run, and then restarts it.
pub fn explore_failures<W: Workload>(workload: &W, initial: &SimulatedDisk, search: Search, seed: u64) {
    let mut explorer = Explorer::new(search, seed);
    for change_count in 0.. {
        explorer.trace.truncate(1);
        explorer.trace.push(format!("the change after {change_count} others fails"));
        let disk = initial.capture_crash_point().restart_disk(Crash::Kill, explorer.rng.u64(..));
        let (mut workload, has_failed) = (workload.clone(), disk.fail_change(change_count));
        let mut rng = Rng::with_seed(seed);
        let result = workload.open_store(&disk).and_then(|mut store| {
            (0..search.step_count).try_for_each(|_| {
                let step = workload.begin_step(&mut rng);
                explorer.trace.push(format!("{step:?}"));
                workload.run_step(&disk, &mut store, &step)
            })
        });
        if !has_failed() {
            result.unwrap();
            return println!("seed {seed}: {} restarts", explorer.restart_count);
        }
        explorer.trace.push(format!("the result is {:?}", result.map_err(|error| error.to_string())));
        for crash in [Crash::Kill, Crash::Random] {
            explorer.check_restart(&workload, &disk.capture_crash_point(), crash);
        }
    }
}

struct Explorer {
    search: Search,
    rng: Rng,
    /// What has led to the current state. A panic prints it.
    trace: Vec<String>,
    restart_count: usize,
}

impl Explorer {
    fn new(search: Search, seed: u64) -> Self {
        Self { search, rng: Rng::with_seed(seed), trace: vec![format!("seed {seed}")], restart_count: 0 }
    }

    /// Restarts from `point`, and makes one more step. A power loss then shows whether the recovery was durable.
    fn check_restart<W: Workload>(&mut self, workload: &W, point: &CrashPoint, crash: Crash) {
        let is_crashed_again = self.rng.usize(..self.search.second_crash_interval) == 0;
        self.restart_process(workload, point, crash, 1, &mut |explorer, workload, point| {
            if is_crashed_again {
                let crash = CRASHES[explorer.rng.usize(..CRASHES.len())];
                explorer.restart_process(workload, point, crash, 0, &mut |_, _, _| {});
            }
        });
    }

    fn restart_process<W: Workload>(
        &mut self,
        workload: &W,
        point: &CrashPoint,
        crash: Crash,
        step_count: usize,
        visit_point: &mut dyn FnMut(&mut Self, &W, &CrashPoint),
    ) {
        let trace_length = self.trace.len();
        self.trace.push(format!("{crash:?} after {}", point.description));
        self.restart_count += 1;
        let disk = point.restart_disk(crash, self.rng.u64(..));
        let mut workload = self.run_process(workload.clone(), &disk, step_count, visit_point);
        self.trace.push("a final power loss".into());
        workload.open_store(&disk.restart_disk(Crash::Random)).expect("the store opens after a power loss");
        self.trace.truncate(trace_length);
    }

    /// Opens the store and runs `step_count` steps. It passes each crash point, with its oracle, to `visit_point`.
    fn run_process<W: Workload>(
        &mut self,
        mut workload: W,
        disk: &SimulatedDisk,
        step_count: usize,
        visit_point: &mut dyn FnMut(&mut Self, &W, &CrashPoint),
    ) -> W {
        let mut before = workload.clone();
        let (store, mut points) = disk.record_crash_points(|| workload.open_store(disk));
        let mut store = store.expect("the store opens after a crash");
        for step_index in 0.. {
            points.iter().for_each(|point| visit_point(self, &before, point));
            visit_point(self, &workload, &disk.capture_crash_point());
            if step_index == step_count {
                break;
            }
            let step = workload.begin_step(&mut self.rng);
            self.trace.push(format!("{step:?}"));
            before = workload.clone();
            let result;
            (result, points) = disk.record_crash_points(|| workload.run_step(disk, &mut store, &step));
            result.expect("a step succeeds on a disk without failures");
        }
        workload
    }
}

impl Drop for Explorer {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("trace:\n  {}", self.trace.join("\n  "));
        }
    }
}
