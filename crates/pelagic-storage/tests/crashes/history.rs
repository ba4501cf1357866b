//! The history keeps every height that it has reported as synced (H3, H5, H6), and returns no wrong record (H2).

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::LazyLock;

use fastrand::Rng;
use pelagic_certificate::FinalCertificate;
use pelagic_files::BLOCK_SIZE;
use pelagic_history::History;
use pelagic_simulated_disk::{Crash, Damage, OperationKind, SimulatedDisk};
use pelagic_test_support::TestChain;
use rangemap::RangeInclusiveSet;
use rustix::io::Errno;

use crate::explorer::{Search, StoreResult, Workload, explore_crashes, explore_failures, select_seeds};

const HISTORY_PATH: &str = "/relay/history";
const RECORDS_PATH: &str = "/relay/history/certificates-v1-305.bin";
const RECORD_SIZE: u64 = 309;
/// Few heights make the steps share blocks.
const DENSE_HEIGHT_COUNT: u64 = 80;
const MAX_HEIGHT: u64 = 480;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(1, 400));
static CERTIFICATES: LazyLock<Vec<FinalCertificate>> = LazyLock::new(|| CHAIN.sign_range(1..=MAX_HEIGHT));
/// The committee's size changes every 20 heights, and returns to earlier values.
static RESIZED_CERTIFICATES: LazyLock<Vec<FinalCertificate>> = LazyLock::new(|| {
    let chains = [400, 4, 400, 1000].map(|committee_size| TestChain::new(1, committee_size));
    (1..=DENSE_HEIGHT_COUNT).map(|height| chains[(height as usize - 1) / 20].sign_height(height)).collect()
});

type Heights = RangeInclusiveSet<u64>;

#[derive(Clone)]
struct HistoryWorkload {
    certificates: &'static [FinalCertificate],
    /// Whether the steps include pruning.
    has_pruning: bool,
    max_height: u64,
    /// Whether the steps include damage and read errors.
    has_disk_faults: bool,
    inserted: Heights,
    /// The heights that a server may have served, and that no damage has hit since.
    acknowledged: Heights,
    highest_acknowledged: Option<u64>,
    /// The heights of a damaged block that no read has found missing or intact yet.
    damaged: Heights,
}

#[derive(Debug)]
enum Step {
    Insert(RangeInclusive<u64>),
    Sync {
        is_writer: bool,
    },
    /// Damages the block in which `height` starts, and reads its records as the scrub does.
    Damage {
        height: u64,
        damage: Damage,
    },
    InsertDuringReadErrors(RangeInclusive<u64>),
    Reread,
    Prune(RangeInclusive<u64>),
}

impl HistoryWorkload {
    fn insert_heights(&self, history: &History, heights: &RangeInclusive<u64>) -> StoreResult<()> {
        Ok(history.insert(&self.certificates[*heights.start() as usize - 1..*heights.end() as usize])?)
    }

    /// Returns how many of `heights` are readable in sequence, and asserts their content.
    fn read_heights(&self, history: &History, heights: &RangeInclusive<u64>) -> StoreResult<usize> {
        let mut expected = self.certificates[*heights.start() as usize - 1..].iter();
        let check_record = |actual: &[u8]| {
            assert!(expected.next().unwrap().encode() == actual, "wrong record in {heights:?}")
        };
        Ok(history.visit_range(*heights.start(), heights.clone().count(), check_record)?)
    }

    fn new(max_height: u64, has_disk_faults: bool) -> Self {
        let [inserted, acknowledged, damaged] = Default::default();
        Self {
            certificates: &CERTIFICATES,
            has_pruning: false,
            max_height,
            has_disk_faults,
            inserted,
            acknowledged,
            highest_acknowledged: None,
            damaged,
        }
    }

    fn read_damaged_heights(&mut self, disk: &SimulatedDisk, history: &History) -> StoreResult<()> {
        for heights in self.damaged.iter() {
            let mut height = *heights.start();
            while height <= *heights.end() {
                height += self.read_heights(history, &(height..=*heights.end()))? as u64 + 1;
            }
        }
        // A record in an unreadable block may stay, as long as its copy is in memory.
        let is_unreadable = |height: &u64| {
            let file = disk.get_disk().open_for_reading(Path::new(RECORDS_PATH)).unwrap();
            history.find_range(*height).is_some()
                && file.read_exact_at(&mut [0; RECORD_SIZE as usize], (height - 1) * RECORD_SIZE).is_err()
        };
        self.damaged = self
            .damaged
            .iter()
            .cloned()
            .flatten()
            .filter(is_unreadable)
            .map(|height| height..=height)
            .collect();
        Ok(())
    }

    /// A server serves each stored height that needs no sync.
    fn acknowledge_synced_heights(&mut self, history: &History) {
        for height in history.get_ranges().into_iter().flatten() {
            if !history.needs_sync(&(height..=height)) && !self.damaged.contains(&height) {
                self.acknowledged.insert(height..=height);
                self.highest_acknowledged = self.highest_acknowledged.max(Some(height));
            }
        }
    }
}

impl Workload for HistoryWorkload {
    type Store = History;
    type Step = Step;

    fn open_store(&mut self, disk: &SimulatedDisk) -> StoreResult<History> {
        let history = History::open_on(&disk.get_disk(), Path::new(HISTORY_PATH), &CHAIN.anchor)?;
        self.read_damaged_heights(disk, &history)?;
        let stored = Heights::from_iter(history.get_ranges());
        assert!(
            &stored & &self.acknowledged == self.acknowledged,
            "lost height: stored {stored:?}, acknowledged {:?}",
            self.acknowledged
        );
        assert!(&stored & &self.inserted == stored, "stored {stored:?}, inserted {:?}", self.inserted);
        if !self.has_disk_faults && !self.has_pruning {
            assert!(
                history.get_highest_synced_height() >= self.highest_acknowledged,
                "the highest height fell"
            );
        }
        // Reading a copy changes nothing, and verifies no signature unless the record file lacks a record.
        let copy = disk.restart_disk(Crash::Kill);
        let read_only = History::open_read_only_on(&copy.get_disk(), Path::new(HISTORY_PATH), &CHAIN.anchor)?;
        for heights in stored.iter() {
            let mut height = *heights.start();
            while height <= *heights.end() {
                height += self.read_heights(&read_only, &(height..=*heights.end()))? as u64;
                let is_readable =
                    height > *heights.end() || self.read_heights(&history, &(height..=height))? == 1;
                assert!(is_readable, "lost height: {height} is listed, but unreadable");
                height += 1;
            }
        }
        // A restarted node reports every stored height to its peers.
        self.acknowledged = stored;
        self.damaged.iter().for_each(|heights| self.acknowledged.remove(heights.clone()));
        Ok(history)
    }

    fn begin_step(&mut self, rng: &mut Rng) -> Step {
        let next_height = self.inserted.last().map_or(1, |heights| heights.end() + 1);
        let first = if rng.bool() && next_height <= self.max_height {
            next_height
        } else {
            rng.u64(1..=self.max_height)
        };
        let heights = first..=self.max_height.min(first + [0, 0, 2, 15][rng.usize(..4)]);
        let step = match (rng.u8(..if self.has_disk_faults { 12 } else { 8 }), self.acknowledged.first()) {
            (0, _) if self.has_pruning => Step::Prune(first..=first + 30),
            (5..8, _) => Step::Sync { is_writer: rng.bool() },
            (8 | 9, Some(heights)) => Step::Damage {
                height: rng.u64(heights.clone()),
                damage: Damage::ALL[rng.usize(..Damage::ALL.len())],
            },
            (10, _) => Step::InsertDuringReadErrors(heights),
            (11, _) => Step::Reread,
            _ => Step::Insert(heights),
        };
        match &step {
            Step::Insert(heights) | Step::InsertDuringReadErrors(heights) => {
                self.inserted.insert(heights.clone())
            }
            Step::Damage { height, .. } => {
                let offset = (height - 1) * RECORD_SIZE / BLOCK_SIZE as u64 * BLOCK_SIZE as u64;
                let heights = offset / RECORD_SIZE + 1..=(offset + BLOCK_SIZE as u64 - 1) / RECORD_SIZE + 1;
                self.acknowledged.remove(heights.clone());
                self.damaged.insert(heights);
            }
            Step::Prune(heights) => self.acknowledged.remove(heights.clone()),
            Step::Sync { .. } | Step::Reread => {}
        }
        step
    }

    fn run_step(&mut self, disk: &SimulatedDisk, history: &mut History, step: &Step) -> StoreResult<()> {
        match step {
            Step::Insert(heights) => self.insert_heights(history, heights)?,
            Step::Sync { is_writer: true } => history.sync_as_writer()?,
            Step::Sync { is_writer: false } => history.sync()?,
            Step::Damage { height, damage } => {
                // The page cache would hide the damage of an unsynced block.
                disk.sync_everything();
                disk.damage_block(RECORDS_PATH, (height - 1) * RECORD_SIZE / BLOCK_SIZE as u64, *damage);
                self.read_damaged_heights(disk, history)?;
            }
            Step::InsertDuringReadErrors(heights) => {
                disk.set_interceptor(|operation| {
                    let is_partial =
                        !(operation.range.start | operation.range.end).is_multiple_of(BLOCK_SIZE as u64);
                    let needs_read = operation.kind == OperationKind::Read || is_partial;
                    if needs_read && operation.path == RECORDS_PATH { Err(Errno::IO.into()) } else { Ok(()) }
                });
                self.insert_heights(history, heights)?;
                history.sync()?;
                disk.clear_interceptor();
            }
            Step::Prune(heights) => history.prune_heights(std::slice::from_ref(heights))?,
            Step::Reread => history.reread_missing_records()?,
        }
        self.acknowledge_synced_heights(history);
        Ok(())
    }
}

#[test]
fn crash_at_any_write_loses_no_height() {
    for seed in select_seeds(3) {
        let search = Search { step_count: 25, second_crash_interval: 20 };
        explore_crashes(
            &HistoryWorkload::new(DENSE_HEIGHT_COUNT, false),
            &SimulatedDisk::new(0),
            search,
            seed,
        );
    }
}

#[test]
fn crash_at_any_write_loses_no_height_of_any_certificate_size_or_beside_pruning() {
    for seed in select_seeds(4) {
        let workload = HistoryWorkload {
            certificates: &RESIZED_CERTIFICATES,
            has_pruning: seed % 2 == 1,
            ..HistoryWorkload::new(DENSE_HEIGHT_COUNT, false)
        };
        explore_crashes(
            &workload,
            &SimulatedDisk::new(0),
            Search { step_count: 25, second_crash_interval: 40 },
            seed,
        );
    }
}

#[test]
fn crash_beside_damage_or_read_errors_loses_no_other_height() {
    for seed in select_seeds(2) {
        let search = Search { step_count: 25, second_crash_interval: 40 };
        explore_crashes(
            &HistoryWorkload::new(DENSE_HEIGHT_COUNT, true),
            &SimulatedDisk::new(0),
            search,
            seed,
        );
    }
}

#[test]
fn failure_of_any_write_loses_no_height() {
    for seed in select_seeds(4) {
        let search = Search { step_count: 20, second_crash_interval: 20 };
        explore_failures(
            &HistoryWorkload::new(DENSE_HEIGHT_COUNT, seed % 4 == 3),
            &SimulatedDisk::new(0),
            search,
            seed,
        );
    }
}

#[test]
fn snapshot_of_an_earlier_crash_does_not_add_to_a_torn_one() {
    let (disk, mut workload) = (SimulatedDisk::new(0), HistoryWorkload::new(DENSE_HEIGHT_COUNT, false));
    workload.inserted.insert(1..=3);
    // Each process starts with the same one of the writer's two files.
    let run_syncs = |disk: &SimulatedDisk, heights: RangeInclusive<u64>| {
        let history = workload.clone().open_store(disk).unwrap();
        let sync_height = |height| {
            workload.insert_heights(&history, &(height..=height)).unwrap();
            disk.record_crash_points(|| history.sync_as_writer().unwrap()).1
        };
        Vec::from_iter(heights.map(sync_height)).pop().unwrap()
    };
    let first_point = run_syncs(&disk, 1..=2).swap_remove(0);
    for (crash, seed) in [Crash::Kill].into_iter().chain([Crash::DestroyUnsynced; 12]).zip(0..) {
        let points = run_syncs(&first_point.restart_disk(crash, seed), 3..=3);
        for (point, seed) in points.iter().cycle().zip(0..100) {
            workload.clone().open_store(&point.restart_disk(Crash::DestroyUnsynced, seed)).unwrap();
        }
    }
}

/// Only a window of the gaps has second copies.
#[test]
fn crash_among_many_gaps_loses_no_height() {
    let (disk, mut workload) = (SimulatedDisk::new(0), HistoryWorkload::new(MAX_HEIGHT, false));
    let history = workload.open_store(&disk).unwrap();
    for first in (1..MAX_HEIGHT - 12).step_by(3) {
        workload.inserted.insert(first..=first + 1);
        workload.insert_heights(&history, &(first..=first + 1)).unwrap();
    }
    history.sync().unwrap();
    workload.acknowledge_synced_heights(&history);
    for seed in select_seeds(1) {
        explore_crashes(&workload, &disk, Search { step_count: 3, second_crash_interval: usize::MAX }, seed);
    }
}
