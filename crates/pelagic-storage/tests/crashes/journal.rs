//! The journal keeps every acknowledged commit (J1). After damage it may refuse to open, but it never forgets one (J3).

use std::path::{Path, PathBuf};
use std::time::Duration;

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

const SLOW_SYNC_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
struct JournalWorkload {
    acknowledged: Records,
    /// The journal after each commit that has started since, in order.
    unacknowledged: Vec<Records>,
}

#[derive(Debug)]
struct Commit {
    records: Records,
    replace: bool,
    is_slow: bool,
    /// Otherwise a slow commit's end position stays unsynced during the next commit.
    awaits_position: bool,
    is_scrubbed: bool,
}

fn encode_records(records: &Records) -> Vec<Vec<u8>> {
    let encode_record = |&(seed, size): &(u64, usize)| {
        let mut record = vec![0; size];
        // Zeros test the trimming of a copy's padding.
        Rng::with_seed(seed).fill(&mut record[..if seed % 4 == 0 { size / 3 } else { size }]);
        record
    };
    records.iter().map(encode_record).collect()
}

impl JournalWorkload {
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
        *self = Self { acknowledged: self.match_records(&records), unacknowledged: Vec::new() };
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
            is_slow: rng.u8(..3) == 0,
            awaits_position: rng.bool(),
            is_scrubbed: rng.u8(..8) == 0,
        };
        let preceding = self.unacknowledged.last().unwrap_or(&self.acknowledged);
        self.unacknowledged
            .push([if commit.replace { &[][..] } else { preceding }, &commit.records].concat());
        commit
    }

    fn run_step(
        &mut self,
        disk: &SimulatedDisk,
        journal: &mut Self::Store,
        commit: &Commit,
    ) -> StoreResult<()> {
        disk.set_sync_duration(if commit.is_slow { SLOW_SYNC_DURATION } else { Duration::ZERO });
        match journal.get_mut().commit_records(&encode_records(&commit.records), commit.replace)? {
            Some(_) if !commit.awaits_position => return Ok(()),
            sync => sync.map_or(Ok(()), |sync| sync.sync_position())?,
        }
        self.acknowledged = std::mem::take(&mut self.unacknowledged).pop().expect("the step has begun");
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

/// The end position of the preceding commit is unsynced too, in an end file and in `journal-end`.
#[test]
fn power_loss_on_a_slow_disk_permits_a_start_whose_result_is_final() {
    for commit_count in 1..=2 {
        let disk = SimulatedDisk::new(0);
        let mut journal = JournalWorkload::default().open_store(&disk).unwrap().into_inner();
        disk.set_sync_duration(SLOW_SYNC_DURATION);
        let mut commit_record =
            |seed, replace| drop(journal.commit_records(&encode_records(&vec![(seed, 9)]), replace).unwrap());
        (0..commit_count).for_each(|_| commit_record(1, false));
        commit_record(2, true);
        let ((), points) = disk.record_crash_points(|| commit_record(3, false));
        let workload =
            JournalWorkload { acknowledged: vec![(2, 9)], unacknowledged: vec![vec![(2, 9), (3, 9)]] };
        // Both copies of the commit are written, and neither is synced.
        for seed in 0..600 {
            let (disk, mut workload) = (points[1].restart_disk(Crash::Random, seed), workload.clone());
            (0..2)
                .for_each(|_| drop(workload.open_store(&disk).expect("the store opens after a power loss")));
        }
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

/// Damages each block after `crash`, and with `has_pairs` each pair of blocks. Returns how many of the starts were refused.
fn check_damage(
    workload: &JournalWorkload,
    point: &CrashPoint,
    crash: Crash,
    has_pairs: bool,
    rng: &mut Rng,
) -> usize {
    let crashed = point.restart_disk(crash, rng.u64(..));
    let (blocks, mut refusal_count) = (list_used_blocks(&crashed), 0);
    for first_index in 0..blocks.len() {
        for second_index in first_index..if has_pairs { blocks.len() } else { first_index + 1 } {
            let disk = crashed.restart_disk(Crash::Kill);
            disk.sync_everything();
            let damages = Vec::from_iter(
                std::collections::BTreeSet::from([first_index, second_index])
                    .into_iter()
                    .map(|index| (&blocks[index], Damage::ALL[rng.usize(..Damage::ALL.len())])),
            );
            damages.iter().for_each(|((path, index), damage)| disk.damage_block(path, *index, *damage));
            let result =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| workload.clone().open_store(&disk)));
            match result
                .unwrap_or_else(|_| panic!("{crash:?} after {}, and then {damages:?}", point.description))
            {
                Ok(_) => {}
                Err(error) if error.to_string().contains("it is corrupt at offset") => refusal_count += 1,
                Err(error) => panic!("{error}"),
            }
        }
    }
    refusal_count
}

#[test]
fn damage_after_a_crash_is_repaired_or_reported() {
    for seed in select_seeds(2) {
        println!("seed {seed}");
        let (disk, mut rng) = (SimulatedDisk::new(seed), Rng::with_seed(seed));
        let (mut workload, mut refusal_count) = (JournalWorkload::default(), 0);
        let mut journal = workload.open_store(&disk).unwrap();
        for _ in 0..10 {
            let commit = workload.begin_step(&mut rng);
            println!("{commit:?}");
            let before = workload.clone();
            let (result, points) =
                disk.record_crash_points(|| workload.run_step(&disk, &mut journal, &commit));
            result.unwrap();
            for point in &points {
                refusal_count +=
                    check_damage(&before, point, CRASHES[rng.usize(..CRASHES.len())], false, &mut rng);
            }
            refusal_count +=
                check_damage(&workload, &disk.capture_crash_point(), Crash::DropUnsynced, true, &mut rng);
        }
        assert!(refusal_count > 0, "no damage has reached the journal");
    }
}

#[test]
fn crash_during_the_repair_of_a_damaged_commit_loses_none() {
    for (seed, damage) in select_seeds(8).zip(Damage::ALL.into_iter().cycle()) {
        let (disk, mut rng) = (SimulatedDisk::new(seed), Rng::with_seed(seed));
        let mut workload = JournalWorkload::default();
        let mut journal = workload.open_store(&disk).unwrap();
        let mut last_write = None;
        while last_write.is_none() || rng.u8(..4) > 0 {
            let mut commit = workload.begin_step(&mut rng);
            commit.awaits_position = true;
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
