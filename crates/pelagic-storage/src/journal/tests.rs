use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;
use pelagic_simulated_disk::{Crash, Damage, OperationKind, SimulatedDisk};
use tempfile::TempDir;

use super::frames::HEADER_SIZE;
use super::*;

/// Commits each `(record, replace)` to a new journal.
fn create_journal(commits: &[(&[u8], bool)]) -> (TempDir, Journal) {
    let directory = tempfile::tempdir().unwrap();
    Journal::create_files(&Disk::REAL, directory.path(), 0x0123_4567_89ab_cdef).unwrap();
    let (mut journal, _) = Journal::open(&Disk::REAL, directory.path()).unwrap();
    for &(record, replace) in commits {
        journal.commit_records(&[record.to_vec()], replace).unwrap();
    }
    (directory, journal)
}

fn patch_file(path: &Path, bytes: &[u8], offset: u64) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

fn read_end_files(directory: &TempDir) -> [(PathBuf, Vec<u8>); 2] {
    END_FILES.map(|name| directory.path().join(name)).map(|path| (path.clone(), fs::read(path).unwrap()))
}

/// Emulates a power loss, which also drops the unsynced [`POSITION_FILE`].
fn restore_files(files: &[(PathBuf, Vec<u8>)]) {
    fs::write(files[0].0.with_file_name(POSITION_FILE), "").unwrap();
    files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
}

fn damage_copies(directory: &TempDir) {
    END_FILES.iter().for_each(|name| patch_file(&directory.path().join(name), b"damage", BLOCK_SIZE as u64));
}

fn delete_end_files(directory: &TempDir) {
    END_FILES
        .iter()
        .chain([&POSITION_FILE])
        .for_each(|name| fs::remove_file(directory.path().join(name)).unwrap());
}

/// The two sides of the documented limit of 100 ms.
const FAST_DISK: Duration = Duration::from_millis(99);
const SLOW_DISK: Duration = Duration::from_millis(100);

/// Like [`create_journal`], in the root of a simulated disk whose syncs then take `sync_duration`.
fn create_simulated_journal(commits: &[(&[u8], bool)], sync_duration: Duration) -> (SimulatedDisk, Journal) {
    let disk = SimulatedDisk::new(0);
    Journal::create_files(&disk.get_disk(), Path::new("/"), 0x0123_4567_89ab_cdef).unwrap();
    let (mut journal, _) = Journal::open(&disk.get_disk(), Path::new("/")).unwrap();
    for &(record, replace) in commits {
        journal.commit_records(&[record.to_vec()], replace).unwrap();
    }
    disk.set_sync_duration(sync_duration);
    (disk, journal)
}

const COMMITS: [(&[u8], bool); 5] = [
    (b"stale record", false),
    (b"stale tail", false),
    (b"snapshot", true),
    (b"vote", false),
    (b"lock", false),
];

#[test]
fn drops_a_torn_commit_and_accepts_the_next() {
    for replace in [false, true] {
        let (directory, mut journal) = create_journal(&COMMITS);
        let path = journal.files[usize::from(!replace)].get_path().to_owned();
        let (before, start) =
            (fs::read(&path).unwrap(), if replace { 0 } else { journal.last_commit.get_end().offset });
        let end_files = read_end_files(&directory);
        journal.commit_records(&[vec![9; 30], vec![8; 5]], replace).unwrap();
        let after = fs::read(&path).unwrap();
        // The range ends with the padding marker. The zeros after it equal the previous content.
        for split in start + 1..start + HEADER_SIZE + 4 + 30 + 4 + 5 + 4 {
            for torn in
                [[&after[..split], &before[split..]].concat(), [&before[..split], &after[split..]].concat()]
            {
                fs::write(&path, torn).unwrap();
                restore_files(&end_files);
                let (mut reopened, records) = Journal::open(&Disk::REAL, directory.path()).unwrap();
                assert_eq!(records, [&b"snapshot"[..], b"vote", b"lock"], "split {split}");
                reopened.commit_records(&[b"next".to_vec()], false).unwrap();
                assert_eq!(Journal::read_records(&Disk::REAL, directory.path()).unwrap()[3..], [b"next"]);
                let offset = reopened.last_commit.get_end().offset - BLOCK_SIZE;
                patch_file(reopened.get_file().get_path(), &[0; BLOCK_SIZE], offset as u64);
            }
        }
    }
}

#[test]
fn two_torn_replacements_do_not_form_an_outdated_snapshot() {
    const SECTOR_SIZE: usize = 512;
    let (directory, _) = create_journal(&COMMITS);
    let path = get_path(directory.path(), 0);
    // The snapshots differ only in their first sector, and only `sector_index` is written before the power loss.
    let tear_replacement = |state: u8, sector_index: usize| {
        let (mut journal, _) = Journal::open(&Disk::REAL, directory.path()).unwrap();
        let (mut content, end_files) = (fs::read(&path).unwrap(), read_end_files(&directory));
        journal.commit_records(&[vec![state; 100], vec![7; 600]], true).unwrap();
        let sector = sector_index * SECTOR_SIZE..(sector_index + 1) * SECTOR_SIZE;
        content[sector.clone()].copy_from_slice(&fs::read(&path).unwrap()[sector]);
        fs::write(&path, content).unwrap();
        restore_files(&end_files);
    };
    tear_replacement(1, 0);
    Journal::open(&Disk::REAL, directory.path())
        .unwrap()
        .0
        .commit_records(&[b"later lock".to_vec()], false)
        .unwrap();
    tear_replacement(2, 1);
    let records = Journal::read_records(&Disk::REAL, directory.path()).unwrap();
    assert_eq!(records, [&b"snapshot"[..], b"vote", b"lock", b"later lock"]);
}

#[test]
fn reports_corruption_of_any_byte() {
    // The last commit is an append, or the first of its generation.
    for commits in [&COMMITS[..], &COMMITS[..3]] {
        let (directory, journal) = create_journal(commits);
        damage_copies(&directory);
        let path = journal.get_file().get_path();
        let content = fs::read(path).unwrap();
        // Of the padding, a sample suffices.
        let is_tested = |offset: u64| offset % (BLOCK_SIZE as u64) < 40 || offset % 512 == 511;
        for (offset, byte) in
            (0..).zip(&content[..journal.last_commit.get_end().offset]).filter(|pair| is_tested(pair.0))
        {
            patch_file(path, &[byte ^ 0x10], offset);
            let message = Journal::read_records(&Disk::REAL, directory.path()).unwrap_err().to_string();
            assert!(message.contains("journal-1 is invalid: it is corrupt at offset"), "{offset}: {message}");
            patch_file(path, &[*byte], offset);
        }
        patch_file(path, &[0; BLOCK_SIZE], 0);
        assert!(
            Journal::read_records(&Disk::REAL, directory.path())
                .unwrap_err()
                .to_string()
                .contains("at offset 0")
        );
    }
}

#[test]
fn never_resumes_the_preceding_generation_after_the_loss_of_one_file() {
    let (directory, journal) = create_journal(&COMMITS);
    fs::remove_file(journal.get_file().get_path()).unwrap();
    Journal::create_files(&Disk::REAL, directory.path(), 8).unwrap();
    assert!(Journal::read_records(&Disk::REAL, directory.path()).unwrap().is_empty());
}

#[test]
fn takes_no_failed_stat_for_a_missing_file() {
    let (directory, _) = create_journal(&COMMITS);
    let (path, moved_path) = (get_path(directory.path(), 0), directory.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    // A link to itself makes `stat` fail with ELOOP.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(
        Journal::create_files(&Disk::REAL, directory.path(), 8)
            .unwrap_err()
            .to_string()
            .starts_with("cannot stat")
    );
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(
        Journal::read_records(&Disk::REAL, directory.path()).unwrap(),
        [&b"snapshot"[..], b"vote", b"lock"]
    );
}

#[test]
fn appends_across_block_boundaries_and_restarts() {
    let (directory, mut journal) = create_journal(&[]);
    let mut expected = Vec::new();
    // The first two records end 4 bytes before a boundary and exactly at one. The fifth makes the file grow.
    for (index, size) in (0..).zip([4072, 4076, 1, 9000, INITIAL_FILE_SIZE, 300, 300, 300]) {
        expected.push(vec![index; size]);
        journal.commit_records(&[vec![index; size]], false).unwrap();
        assert_eq!(Journal::read_records(&Disk::REAL, directory.path()).unwrap(), expected);
        if index % 3 == 0 {
            journal = Journal::open(&Disk::REAL, directory.path()).unwrap().0;
        }
    }
}

#[test]
fn reports_a_truncated_missing_or_blank_file() {
    let (directory, journal) = create_journal(&COMMITS);
    journal.files[1].set_size(40).unwrap();
    assert!(
        Journal::read_records(&Disk::REAL, directory.path())
            .unwrap_err()
            .to_string()
            .contains("corrupt at offset 40")
    );
    fs::remove_file(journal.files[1].get_path()).unwrap();
    let message = Journal::read_records(&Disk::REAL, directory.path()).unwrap_err().to_string();
    assert!(message.contains("journal-1 is invalid: it is missing; keep secrets/, move only"), "{message}");
    for file in &journal.files {
        fs::write(file.get_path(), vec![0; INITIAL_FILE_SIZE]).unwrap();
    }
    assert!(
        Journal::read_records(&Disk::REAL, directory.path())
            .unwrap_err()
            .to_string()
            .contains("corrupt at offset 0")
    );
}

#[test]
fn returns_every_committed_record_or_an_error_from_fuzzed_files() {
    let mut rng = RandomGenerator::from_seed([3; 32]);
    let (directory, journal) = create_journal(&COMMITS);
    let originals = journal.files.each_ref().map(|file| fs::read(file.get_path()).unwrap());
    for iteration in 0..500 {
        let (index, [offset, size]) = (iteration % 2, rng.generate_array());
        let offset = iteration % 3 * BLOCK_SIZE + usize::from(offset % 32);
        let path = journal.files[index].get_path();
        patch_file(path, &rng.generate_array::<32>()[..usize::from(size % 32)], offset as u64);
        if let Ok(records) = Journal::read_records(&Disk::REAL, directory.path()) {
            assert_eq!(records, [&b"snapshot"[..], b"vote", b"lock"], "iteration {iteration}");
        }
        patch_file(path, &originals[index][..3 * BLOCK_SIZE], 0);
    }
}

/// Commits one record, and returns its file with the offsets of the blocks that changed.
fn commit_and_list_blocks(journal: &mut Journal, size: usize, replace: bool) -> (PathBuf, Vec<u64>) {
    let path = journal.files[usize::from(!replace)].get_path().to_owned();
    let before = fs::read(&path).unwrap();
    journal.commit_records(&[vec![9; size]], replace).unwrap();
    let after = fs::read(&path).unwrap();
    let blocks = (0..).step_by(BLOCK_SIZE).zip(before.chunks(BLOCK_SIZE).zip(after.chunks(BLOCK_SIZE)));
    let offsets = blocks.filter(|(_, (before, after))| before != after).map(|(offset, _)| offset).collect();
    (path, offsets)
}

#[test]
fn keeps_acknowledged_commits_if_a_power_loss_destroys_any_blocks_of_the_next() {
    for (replace, filler) in [(false, 0), (false, 0x5a), (true, 0), (true, 0x5a)] {
        for mask in 1..8 {
            let (directory, mut journal) = create_journal(&COMMITS);
            let end_files = read_end_files(&directory);
            let (path, offsets) = commit_and_list_blocks(&mut journal, 5000, replace);
            for (_, offset) in offsets.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
                patch_file(&path, &[filler; BLOCK_SIZE], *offset);
            }
            restore_files(&end_files);
            let (_, records) = Journal::open(&Disk::REAL, directory.path()).unwrap();
            let (acknowledged, torn) = (COMMITS[2..].iter().map(|commit| commit.0), &[9; 5000][..]);
            let completed = acknowledged.clone().filter(|_| !replace).chain([torn]);
            assert!(records.iter().eq(acknowledged) || records.iter().eq(completed), "mask {mask}");
            delete_end_files(&directory);
            assert_eq!(
                Journal::read_records(&Disk::REAL, directory.path()).unwrap(),
                records,
                "J4, mask {mask}"
            );
        }
    }
}

#[test]
fn syncs_both_copies_and_the_end_position_with_each_commit() {
    for (sync_duration, expected_count) in [(FAST_DISK, 3), (SLOW_DISK, 2)] {
        let (disk, mut journal) = create_simulated_journal(&[], sync_duration);
        let (sender, kinds) = std::sync::mpsc::channel();
        disk.set_interceptor(move |operation| sender.send(operation.kind).map_err(std::io::Error::other));
        for _ in 0..4 {
            journal.commit_records(&[b"vote".to_vec()], false).unwrap();
            assert_eq!(
                kinds.try_iter().filter(|kind| *kind == OperationKind::Sync).count(),
                expected_count,
                "J3"
            );
        }
    }
}

#[test]
fn reports_a_damaged_last_commit_without_the_end_position() {
    for replace in [false, true] {
        let (directory, mut journal) = create_journal(&COMMITS);
        let start = if replace { 0 } else { journal.last_commit.get_end().offset };
        let (path, _) = commit_and_list_blocks(&mut journal, 30, replace);
        let (content, expected) =
            (fs::read(&path).unwrap(), Journal::read_records(&Disk::REAL, directory.path()).unwrap());
        damage_copies(&directory);
        END_FILES
            .iter()
            .chain([&POSITION_FILE])
            .for_each(|name| patch_file(&directory.path().join(name), b"torn", 4));
        assert_eq!(Journal::read_records(&Disk::REAL, directory.path()).unwrap(), expected);
        for (damage, offset) in [(&[8][..], HEADER_SIZE + 8), (&[0; 3 * BLOCK_SIZE], 0)] {
            patch_file(&path, damage, (start + offset) as u64);
            let message = Journal::read_records(&Disk::REAL, directory.path()).unwrap_err().to_string();
            let expected = format!("{} is invalid: it is corrupt at offset {start};", path.display());
            assert!(message.starts_with(&expected), "{message}");
            fs::write(&path, &content).unwrap();
        }
    }
}

/// Commits `record`, and returns the file and offset of its original, its copy and its end position.
fn commit_and_locate_parts(
    directory: &TempDir,
    journal: &mut Journal,
    record: &[u8],
    replace: bool,
) -> [(PathBuf, u64); 3] {
    let (before, offset) =
        (read_end_files(directory), if replace { 0 } else { journal.last_commit.get_end().offset });
    journal.commit_records(&[record.to_vec()], replace).unwrap();
    let [mut first, mut second] = read_end_files(directory);
    if first.1[..BLOCK_SIZE] != before[0].1[..BLOCK_SIZE] {
        std::mem::swap(&mut first, &mut second);
    }
    [(journal.get_file().get_path().to_owned(), offset as u64), (first.0, BLOCK_SIZE as u64), (second.0, 0)]
}

#[test]
fn never_forgets_a_commit_whose_blocks_are_damaged_after_a_kill() {
    for (replace, mask, commit_count) in iterate_cases(8) {
        let (directory, mut journal) = create_journal(&COMMITS[..commit_count]);
        let parts = commit_and_locate_parts(&directory, &mut journal, b"last", replace);
        let expected = Journal::read_records(&Disk::REAL, directory.path()).unwrap();
        patch_file(&directory.path().join(POSITION_FILE), b"damage", 0);
        for (_, (path, offset)) in parts.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
            patch_file(path, &[0; BLOCK_SIZE], *offset);
        }
        let records = Journal::open(&Disk::REAL, directory.path()).map(|(_, records)| records).ok();
        assert_eq!(records, (mask & 3 != 3).then_some(expected), "replace {replace}, mask {mask}");
        damage_copies(&directory);
        assert_eq!(
            Journal::read_records(&Disk::REAL, directory.path()).ok(),
            records,
            "opening writes the copy back"
        );
    }
}

#[test]
fn restores_a_damaged_commit_after_a_power_loss_during_the_next() {
    for (replace, mask, commit_count) in iterate_cases(16) {
        let (directory, mut journal) = create_journal(&COMMITS[..commit_count]);
        let [original, _, position] =
            commit_and_locate_parts(&directory, &mut journal, b"last", mask & 8 != 0);
        let (acknowledged, end_files) =
            (Journal::read_records(&Disk::REAL, directory.path()).unwrap(), read_end_files(&directory));
        let [next_original, next_copy, (next_path, _)] =
            commit_and_locate_parts(&directory, &mut journal, b"next", replace);
        let completed = Journal::read_records(&Disk::REAL, directory.path()).unwrap();
        // The next position was never written, and each unsynced block may be destroyed.
        restore_files(&Vec::from_iter(end_files.into_iter().filter(|(path, _)| *path == next_path)));
        for (index, (path, offset)) in [next_original, next_copy, position].iter().enumerate() {
            if mask >> index & 1 == 1 {
                patch_file(path, &[0x5a; BLOCK_SIZE], *offset);
            }
        }
        patch_file(&original.0, b"damage", original.1);
        let expected = if mask & 3 == 3 { acknowledged } else { completed };
        assert_eq!(
            Journal::open(&Disk::REAL, directory.path()).unwrap().1,
            expected,
            "replace {replace}, mask {mask}"
        );
    }
}

/// Returns whether damage to both copies of a commit is reported after a power loss that directly follows it.
/// With `awaits_position`, it follows the commit's [`PositionSync`] too.
fn is_double_damage_reported(
    sync_duration: Duration,
    awaits_position: bool,
    replace: bool,
    commit_count: usize,
) -> bool {
    let (disk, mut journal) = create_simulated_journal(&COMMITS[..commit_count], sync_duration);
    journal.commit_records(&[b"last".to_vec()], replace).unwrap();
    if awaits_position {
        // An empty commit must not overtake it.
        journal.commit_records(&[], false).unwrap().unwrap().sync_position().unwrap();
    }
    let disk = disk.restart_disk(Crash::DropUnsynced);
    disk.damage_block(
        journal.get_file().get_path(),
        (journal.last_commit.get_end().offset / BLOCK_SIZE - 1) as u64,
        Damage::FlipBit,
    );
    disk.damage_block(Path::new("/").join(END_FILES[commit_count % 2]), 1, Damage::FlipBit);
    Journal::read_records(&disk.get_disk(), Path::new("/")).is_err()
}

#[test]
fn reports_damage_to_both_copies_after_a_power_loss_on_a_fast_disk() {
    for (replace, _, commit_count) in iterate_cases(1) {
        assert!(
            is_double_damage_reported(FAST_DISK, false, replace, commit_count),
            "{replace}, {commit_count}"
        );
    }
}

#[test]
fn reports_damage_to_both_copies_after_the_position_sync_of_a_slow_disk() {
    for (replace, _, commit_count) in iterate_cases(1) {
        assert!(
            is_double_damage_reported(SLOW_DISK, true, replace, commit_count),
            "{replace}, {commit_count}"
        );
    }
}

/// Returns each combination of `replace`, a mask below `mask_count`, and an even or odd number of preceding commits.
fn iterate_cases(mask_count: u32) -> impl Iterator<Item = (bool, u32, usize)> {
    (0..4 * mask_count).map(|case| (case & 1 == 1, case >> 2, 4 + (case as usize >> 1 & 1)))
}

#[test]
fn reports_a_lost_commit_from_the_position_file_alone() {
    let (directory, journal) = create_journal(&COMMITS);
    END_FILES.iter().for_each(|name| fs::remove_file(directory.path().join(name)).unwrap());
    let offset = journal.last_commit.get_end().offset - BLOCK_SIZE;
    patch_file(journal.get_file().get_path(), &encode_terminator(offset), offset as u64);
    let message = Journal::read_records(&Disk::REAL, directory.path()).unwrap_err().to_string();
    assert!(message.contains(&format!("corrupt at offset {offset};")), "{message}");
}

/// The first builds of data directory version 4 neither read nor delete [`END_FILES`].
#[test]
fn ignores_the_copies_of_a_journal_that_an_earlier_build_has_recreated() {
    for commits in [&COMMITS[..3], &COMMITS[..]] {
        let (directory, _) = create_journal(commits);
        let end_files = read_end_files(&directory);
        fs::remove_file(get_path(directory.path(), 0)).unwrap();
        Journal::create_files(&Disk::REAL, directory.path(), 8).unwrap();
        Journal::open(&Disk::REAL, directory.path())
            .unwrap()
            .0
            .commit_records(&[b"new vote".to_vec()], false)
            .unwrap();
        restore_files(&end_files);
        assert_eq!(Journal::open(&Disk::REAL, directory.path()).unwrap().1, [b"new vote"]);
    }
}

#[test]
fn ignores_the_copy_of_a_torn_replacement_that_an_earlier_build_has_dropped() {
    let (directory, mut journal) = create_journal(&COMMITS);
    let (path, before) = (get_path(directory.path(), 0), read_end_files(&directory));
    let content = fs::read(&path).unwrap();
    let [_, (copy_path, _), _] = commit_and_locate_parts(&directory, &mut journal, b"torn", true);
    let copy_file = (copy_path.clone(), fs::read(copy_path).unwrap());
    fs::write(&path, content).unwrap();
    restore_files(&before);
    Journal::open(&Disk::REAL, directory.path())
        .unwrap()
        .0
        .commit_records(&[b"new vote".to_vec()], false)
        .unwrap();
    restore_files(&[&before[..], &[copy_file]].concat());
    assert_eq!(
        Journal::open(&Disk::REAL, directory.path()).unwrap().1,
        [&b"snapshot"[..], b"vote", b"lock", b"new vote"]
    );
}

#[test]
fn acknowledges_no_commit_to_a_deleted_or_replaced_file() {
    for is_replaced in [false, true] {
        let (_directory, mut journal) = create_journal(&COMMITS);
        let path = journal.get_file().get_path().to_owned();
        fs::remove_file(&path).unwrap();
        if is_replaced {
            fs::write(&path, "backup").unwrap();
        }
        let message = journal.commit_records(&[b"vote".to_vec()], false).unwrap_err().to_string();
        assert!(message.contains("journal-1 is invalid: it was deleted or replaced"), "{message}");
    }
}

#[test]
fn repair_rewrites_only_a_damaged_journal() {
    let (directory, _) = create_journal(&COMMITS);
    let journal = parking_lot::Mutex::new(Journal::open(&Disk::REAL, directory.path()).unwrap().0);
    journal.lock().commit_records(&[vec![7; INITIAL_FILE_SIZE]], false).unwrap();
    let (generation, expected) = (
        journal.lock().last_commit.generation,
        Journal::read_records(&Disk::REAL, directory.path()).unwrap(),
    );
    delete_end_files(&directory);
    Journal::repair_files(&journal).unwrap();
    assert!(END_FILES.iter().all(|name| directory.path().join(name).exists()));
    assert_eq!(journal.lock().last_commit.generation, generation);
    for damage_file in
        [|path: &Path| patch_file(path, b"corrupt", 5000), |path: &Path| fs::write(path, "").unwrap()]
    {
        damage_file(journal.lock().get_file().get_path());
        damage_copies(&directory);
        assert!(Journal::read_records(&Disk::REAL, directory.path()).is_err());
        Journal::repair_files(&journal).unwrap();
        assert!(Journal::read_records(&Disk::REAL, directory.path()).unwrap() == expected);
    }
}

#[test]
fn position_sync_fails_after_another_has_consumed_the_error_of_its_handle() {
    let (disk, mut journal) = create_simulated_journal(&[], SLOW_DISK);
    let syncs = [&[b"vote".to_vec()][..], &[]].map(|records| journal.commit_records(records, false).unwrap());
    let _ = disk.fail_change(0);
    assert_eq!(syncs.map(|sync| sync.unwrap().sync_position().is_ok()), [false; 2]);
}
