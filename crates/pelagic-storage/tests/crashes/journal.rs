//! The journal keeps every acknowledged commit (J1, J2). After more damage it may refuse to open, but it never forgets a
//! confirmed one (J3).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use parking_lot::Mutex;
use pelagic_files::BLOCK_SIZE;
use pelagic_simulated_disk::{Crash, CrashPoint, Damage, SimulatedDisk};
use pelagic_storage::Journal;

use crate::explorer::{
    CRASHES, Search, StoreResult, Workload, explore_crashes, explore_failures, select_seeds,
};
use crate::startup::{DATA_PATH, open_directory};

/// Each record is `size` bytes from a generator with `seed`.
type Records = Vec<(u64, usize)>;

#[derive(Clone, Default)]
struct JournalWorkload {
    /// The journal without its last acknowledged commit, unless a start has followed that.
    confirmed: Records,
    acknowledged: Records,
    /// The journal after each commit that has started since, in order.
    unacknowledged: Vec<Records>,
}

#[derive(Debug)]
struct Commit {
    records: Records,
    replace: bool,
    is_scrubbed: bool,
}

fn encode_records(records: &Records) -> Vec<Vec<u8>> {
    let encode_record = |&(seed, size): &(u64, usize)| {
        let mut record = vec![0; size];
        // Zeros must not pass for padding.
        Rng::with_seed(seed).fill(&mut record[..if seed % 4 == 0 { size / 3 } else { size }]);
        record
    };
    records.iter().map(encode_record).collect()
}

impl JournalWorkload {
    /// Also permits the loss of the last acknowledged commit (J4).
    fn require_only_confirmed(mut self) -> Self {
        self.unacknowledged.insert(0, std::mem::replace(&mut self.acknowledged, self.confirmed.clone()));
        self
    }

    /// Returns the permitted state that equals `actual`.
    fn match_records(&self, actual: &[Vec<u8>]) -> Records {
        let mut states = self.unacknowledged.iter().rev().chain([&self.acknowledged]);
        let state = states.find(|state| state.len() == actual.len() && encode_records(state) == actual);
        let sizes = Vec::from_iter(actual.iter().map(Vec::len));
        state
            .unwrap_or_else(|| {
                panic!("lost commit: the sizes are {sizes:?}, expected {:?}", self.acknowledged)
            })
            .clone()
    }
}

impl Workload for JournalWorkload {
    type Store = Mutex<Journal>;
    type Step = Commit;

    fn open_store(&mut self, disk: &SimulatedDisk) -> StoreResult<Self::Store> {
        let (journal, records) = open_directory(disk)?.open_journal()?;
        let acknowledged = self.match_records(&records);
        *self = Self { confirmed: acknowledged.clone(), acknowledged, unacknowledged: Vec::new() };
        Ok(Mutex::new(journal))
    }

    fn begin_step(&mut self, rng: &mut Rng) -> Commit {
        let generate_record = |rng: &mut Rng| {
            let size = match rng.u8(..32) {
                // The file grows.
                0 => rng.usize(100_000..140_000),
                1..6 => rng.usize(4060..4090),
                6..12 => rng.usize(..10_000),
                _ => rng.usize(..300),
            };
            (rng.u64(..), size)
        };
        let commit = Commit {
            records: (0..rng.u8(..3)).map(|_| generate_record(rng)).collect(),
            replace: rng.u8(..4) == 0,
            is_scrubbed: rng.u8(..8) == 0,
        };
        let preceding = self.unacknowledged.last().unwrap_or(&self.acknowledged);
        self.unacknowledged
            .push([if commit.replace { &[][..] } else { preceding }, &commit.records].concat());
        commit
    }

    fn run_step(&mut self, _: &SimulatedDisk, journal: &mut Self::Store, commit: &Commit) -> StoreResult<()> {
        journal.get_mut().commit_records(encode_records(&commit.records), commit.replace)?;
        let records = self.unacknowledged.pop().expect("the step has begun");
        self.confirmed = std::mem::replace(&mut self.acknowledged, records);
        if commit.is_scrubbed {
            Journal::repair_files(journal)?;
        }
        Ok(())
    }
}

#[test]
fn crash_at_any_write_loses_no_commit() {
    for seed in select_seeds(3) {
        let search = Search { step_count: 12, second_crash_interval: 20 };
        explore_crashes(&JournalWorkload::default(), &SimulatedDisk::new(0), search, seed);
    }
}

#[test]
fn second_crash_at_any_write_of_the_first_start_leaves_a_journal() {
    for seed in select_seeds(1) {
        let search = Search { step_count: 0, second_crash_interval: 1 };
        explore_crashes(&JournalWorkload::default(), &SimulatedDisk::new(0), search, seed);
    }
}

#[test]
fn failure_of_any_write_loses_no_commit() {
    for seed in select_seeds(3) {
        let search = Search { step_count: 12, second_crash_interval: 20 };
        explore_failures(&JournalWorkload::default(), &SimulatedDisk::new(0), search, seed);
    }
}

/// Returns the blocks of the journal's files that are not all zeros: the first four and the last two of each.
fn list_used_blocks(disk: &SimulatedDisk) -> Vec<(PathBuf, u64)> {
    let mut blocks = Vec::new();
    for (path, size) in disk.list_files(DATA_PATH) {
        if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("journal-")) {
            let file = disk.get_disk().open_for_reading(&path).unwrap();
            let (content, _) = file.read_readable_content(size).unwrap();
            let chunks = (0..).zip(content.chunks(BLOCK_SIZE));
            let mut indices =
                Vec::from_iter(chunks.filter(|chunk| chunk.1 != [0; BLOCK_SIZE]).map(|chunk| chunk.0));
            indices.drain(indices.len().min(4)..indices.len().saturating_sub(2).max(indices.len().min(4)));
            blocks.extend(indices.into_iter().map(|index| (path.clone(), index)));
        }
    }
    blocks
}

/// The blocks that one fault damages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Extent {
    OneBlock,
    TwoBlocks,
    /// 64 KiB of one file.
    Range,
    /// 64 KiB of each file.
    TwoRanges,
}

/// How many starts have lost the last, unconfirmed commit, how many were refused, and how many there were.
type Outcomes = [usize; 3];

impl Extent {
    fn list_faults(self, blocks: &[(PathBuf, u64)]) -> Vec<Vec<(PathBuf, u64)>> {
        let extend_block = |(path, index): &(PathBuf, u64)| {
            let count = if matches!(self, Self::Range | Self::TwoRanges) { 16 } else { 1 };
            Vec::from_iter((*index..index + count).map(|index| (path.clone(), index)))
        };
        let mut faults = Vec::new();
        for (index, first) in blocks.iter().enumerate() {
            if matches!(self, Self::OneBlock | Self::Range) {
                faults.push(extend_block(first));
                continue;
            }
            let others =
                blocks[index + 1..].iter().filter(|second| self == Self::TwoBlocks || second.0 != first.0);
            faults.extend(others.map(|second| [extend_block(first), extend_block(second)].concat()));
        }
        faults
    }
}

/// Applies each fault of `extent` after `crash`. No start may lose a confirmed commit.
fn check_damage(
    workload: &JournalWorkload,
    point: &CrashPoint,
    crash: Crash,
    extent: Extent,
    rng: &mut Rng,
) -> Outcomes {
    let (crashed, mut outcomes) = (point.restart_disk(crash, rng.u64(..)), Outcomes::default());
    for blocks in extent.list_faults(&list_used_blocks(&crashed)) {
        let (disk, damage) = (crashed.restart_disk(Crash::Kill), Damage::ALL[rng.usize(..Damage::ALL.len())]);
        disk.sync_everything();
        blocks.iter().for_each(|(path, index)| disk.damage_block(path, *index, damage));
        let mut restarted = workload.clone().require_only_confirmed();
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| restarted.open_store(&disk)));
        match result.unwrap_or_else(|_| {
            panic!("{crash:?} after {}, then {damage:?} in {blocks:?}", point.description)
        }) {
            Ok(_) => {
                let mut complete_states = workload.unacknowledged.iter().chain([&workload.acknowledged]);
                outcomes[0] += usize::from(complete_states.all(|state| *state != restarted.acknowledged));
            }
            Err(error) if error.to_string().contains("it is corrupt at offset") => outcomes[1] += 1,
            Err(error) => panic!("{error}"),
        }
        outcomes[2] += 1;
    }
    outcomes
}

#[test]
fn damage_after_a_crash_is_repaired_or_reported() {
    // The key says whether the crash has interrupted a commit.
    let mut table = BTreeMap::<(bool, Extent), Outcomes>::new();
    let mut add_outcomes = |key, outcomes: Outcomes| {
        table.entry(key).or_default().iter_mut().zip(outcomes).for_each(|(sum, count)| *sum += count)
    };
    for seed in select_seeds(2) {
        println!("seed {seed}");
        let (disk, mut rng) = (SimulatedDisk::new(seed), Rng::with_seed(seed));
        let mut workload = JournalWorkload::default();
        let mut journal = workload.open_store(&disk).unwrap();
        for _ in 0..10 {
            let commit = workload.begin_step(&mut rng);
            println!("{commit:?}");
            let before = workload.clone();
            let (result, points) =
                disk.record_crash_points(|| workload.run_step(&disk, &mut journal, &commit));
            result.unwrap();
            for point in &points {
                let crash = CRASHES[rng.usize(..CRASHES.len())];
                add_outcomes(
                    (true, Extent::OneBlock),
                    check_damage(&before, point, crash, Extent::OneBlock, &mut rng),
                );
            }
            for extent in [Extent::OneBlock, Extent::TwoBlocks, Extent::Range, Extent::TwoRanges] {
                let point = disk.capture_crash_point();
                add_outcomes(
                    (false, extent),
                    check_damage(&workload, &point, Crash::DropUnsynced, extent, &mut rng),
                );
            }
        }
    }
    println!("{table:?}");
    assert_eq!(table[&(false, Extent::OneBlock)][..2], [0, 0], "lost commit: J2");
    assert_eq!(table[&(true, Extent::OneBlock)][0], 0, "lost commit: J2, after a torn commit");
    assert_eq!(table[&(false, Extent::Range)][1], 0, "the store opens while one file is intact");
    assert!(table[&(false, Extent::TwoBlocks)][1] > 0, "no damage has reached the journal");
}

#[test]
fn crash_during_the_repair_of_a_damaged_commit_loses_none() {
    for (seed, damage) in select_seeds(8).zip(Damage::ALL.into_iter().cycle()) {
        let (disk, mut rng) = (SimulatedDisk::new(seed), Rng::with_seed(seed));
        let mut workload = JournalWorkload::default();
        let mut journal = workload.open_store(&disk).unwrap();
        let mut last_write = None;
        while last_write.is_none() || rng.u8(..4) > 0 {
            let commit = workload.begin_step(&mut rng);
            let (sender, writes) = std::sync::mpsc::channel();
            disk.set_interceptor(move |operation| {
                let is_journal = ["journal-0", "journal-1"].iter().any(|name| operation.path.ends_with(name));
                let block = (operation.path.to_owned(), operation.range.start / BLOCK_SIZE as u64);
                if is_journal && operation.kind == pelagic_simulated_disk::OperationKind::Write {
                    sender.send(block).unwrap();
                }
                Ok(())
            });
            workload.run_step(&disk, &mut journal, &commit).unwrap();
            last_write = writes.try_recv().ok().or(last_write);
        }
        let (path, block_index) = last_write.expect("the loop ends after a write");
        let mut disk = disk.restart_disk(Crash::Random);
        // A start must leave a copy of the last commit too.
        if seed / 4 % 2 == 1 {
            workload.open_store(&disk).unwrap();
            disk = disk.restart_disk(Crash::Random);
        }
        disk.damage_block(Path::new(&path), block_index, damage);
        explore_crashes(&workload, &disk, Search { step_count: 1, second_crash_interval: 10 }, seed);
    }
}
