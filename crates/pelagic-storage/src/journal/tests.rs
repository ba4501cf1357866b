use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use pelagic_crypto::random::RandomGenerator;
use pelagic_simulated_disk::{Crash, Damage, OperationKind, SimulatedDisk};
use tempfile::TempDir;

use super::file_access::INITIAL_FILE_SIZE;
use super::frames::{Frame, HEADER_SIZE};
use super::*;
use crate::files::BLOCK_SIZE;

const COMMITS: [(&[u8], bool); 5] = [
    (b"stale record", false),
    (b"stale tail", false),
    (b"snapshot", true),
    (b"vote", false),
    (b"lock", false),
];
/// The result of [`COMMITS`].
const RECORDS: [&[u8]; 3] = [b"snapshot", b"vote", b"lock"];

/// Commits each `(record, replace)` to a new journal in `directory`.
fn create_journal_on(disk: &Disk, directory: &Path, commits: &[(&[u8], bool)]) -> Journal {
    Journal::create_files(disk, directory, 0x0123_4567_89ab_cdef).unwrap();
    let (mut journal, _) = Journal::open(disk, directory).unwrap();
    for &(record, replace) in commits {
        journal.commit_records(vec![record.to_vec()], replace).unwrap();
    }
    journal
}

fn create_journal(commits: &[(&[u8], bool)]) -> (TempDir, Journal) {
    let directory = tempfile::tempdir().unwrap();
    let journal = create_journal_on(&Disk::REAL, directory.path(), commits);
    (directory, journal)
}

fn read_records(directory: &TempDir) -> Result<Vec<Vec<u8>>, String> {
    Journal::read_records(&Disk::REAL, directory.path()).map_err(|error| error.to_string())
}

fn patch_file(path: &Path, bytes: &[u8], offset: usize) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset as u64).unwrap();
}

/// Returns the path of the file of the commit that is `age` before the last, and the end of its entries.
fn locate_entries(journal: &Journal, age: u64) -> (PathBuf, usize) {
    let mirror = &journal.mirrors[get_file_index(journal.sequence - age)];
    (mirror.file.get_path().to_owned(), mirror.get_entries().end_offset)
}

#[test]
fn drops_a_torn_commit_and_accepts_the_next() {
    for replace in [false, true] {
        let (directory, mut journal) = create_journal(&COMMITS);
        let ((path, end_offset), (other_path, _)) =
            (locate_entries(&journal, 1), locate_entries(&journal, 0));
        let (before, other) = (fs::read(&path).unwrap(), fs::read(&other_path).unwrap());
        journal.commit_records(vec![vec![9; 30], vec![8; 5]], replace).unwrap();
        let (start, mut after) = (if replace { 0 } else { end_offset }, fs::read(&path).unwrap());
        // The trailer has not reached the disk.
        after[start + BLOCK_SIZE..].copy_from_slice(&before[start + BLOCK_SIZE..]);
        for split in start + 1..start + HEADER_SIZE + 1 + 4 + 30 + 4 + 5 + 4 {
            for torn in
                [[&after[..split], &before[split..]].concat(), [&before[..split], &after[split..]].concat()]
            {
                let disk = SimulatedDisk::new(0).get_disk();
                for (path, content) in [(&path, &torn), (&other_path, &other)] {
                    disk.replace_file(&Path::new("/").join(path.file_name().unwrap()), content).unwrap();
                }
                let (mut reopened, records) = Journal::open(&disk, Path::new("/")).unwrap();
                assert_eq!(records, RECORDS, "split {split}");
                reopened.commit_records(vec![b"next".to_vec()], false).unwrap();
                assert_eq!(Journal::read_records(&disk, Path::new("/")).unwrap()[3..], [b"next"]);
            }
        }
        drop(directory);
    }
}

#[test]
fn two_torn_replacements_do_not_form_an_outdated_snapshot() {
    const SECTOR_SIZE: usize = 512;
    for padding_commit_count in 0..2 {
        let (directory, _) = create_journal(&COMMITS);
        // The snapshots differ only in their first sector, and only `sector_index` is written before the power loss.
        let tear_replacement = |state: u8, sector_index: usize| {
            let (mut journal, _) = Journal::open(&Disk::REAL, directory.path()).unwrap();
            let (path, _) = locate_entries(&journal, 1);
            let mut content = fs::read(&path).unwrap();
            journal.commit_records(vec![vec![state; 100], vec![7; 600]], true).unwrap();
            let sector = sector_index * SECTOR_SIZE..(sector_index + 1) * SECTOR_SIZE;
            content[sector.clone()].copy_from_slice(&fs::read(&path).unwrap()[sector]);
            fs::write(&path, content).unwrap();
        };
        tear_replacement(1, 0);
        let (mut journal, _) = Journal::open(&Disk::REAL, directory.path()).unwrap();
        journal.commit_records(vec![b"later lock".to_vec()], false).unwrap();
        (0..padding_commit_count).for_each(|_| journal.commit_records(Vec::new(), false).unwrap());
        tear_replacement(2, 1);
        assert_eq!(read_records(&directory).unwrap(), [&RECORDS[..], &[b"later lock"]].concat());
    }
}

/// The old first entry has the sequence number that would precede the snapshot in an append.
#[test]
fn large_snapshot_without_its_first_block_is_not_appended_to_an_old_entry() {
    let (directory, mut journal) = create_journal(&[(b"old", true), (b"vote", false)]);
    let (path, _) = locate_entries(&journal, 1);
    let first_block = fs::read(&path).unwrap()[..BLOCK_SIZE].to_vec();
    journal.commit_records(vec![vec![7; 9000]], true).unwrap();
    patch_file(&path, &first_block, 0);
    assert!(read_records(&directory).unwrap() == [[7; 9000]]);
}

/// The last commit is a replacement with a damaged entry, and a torn write has cut the other file's entries short.
#[test]
fn follows_trailers_through_three_commits() {
    let (directory, journal) = create_journal(&[
        (b"first", true),
        (b"second", false),
        (b"third", false),
        (b"fourth", false),
        (b"last", true),
    ]);
    let [(path, _), (other_path, _)] = [0, 1].map(|age| locate_entries(&journal, age));
    patch_file(&path, &[0; BLOCK_SIZE], 0);
    patch_file(&other_path, &[0; BLOCK_SIZE], BLOCK_SIZE);
    assert_eq!(read_records(&directory).unwrap(), [b"last"]);
}

#[test]
fn restores_any_corrupt_byte_of_one_file_and_reports_one_in_both() {
    // The last commit is an append, a replacement, or the one that starts the other file over.
    for commit_count in 3..=5 {
        let (directory, journal) = create_journal(&COMMITS[..commit_count]);
        for age in 0..2 {
            let ((path, end_offset), (other_path, _)) =
                (locate_entries(&journal, age), locate_entries(&journal, 1 - age));
            let (content, other_byte) = (fs::read(&path).unwrap(), fs::read(&other_path).unwrap()[20]);
            // Of the padding, a sample suffices.
            for offset in
                (0..end_offset + BLOCK_SIZE).filter(|offset| offset % BLOCK_SIZE < 40 || offset % 512 == 511)
            {
                patch_file(&path, &[content[offset] ^ 0x10], offset);
                assert_eq!(read_records(&directory).unwrap(), RECORDS[..commit_count - 2], "offset {offset}");
                if offset < BLOCK_SIZE {
                    patch_file(&other_path, &[other_byte ^ 1], 20);
                    assert!(
                        read_records(&directory)
                            .unwrap_err()
                            .contains("is invalid: it is corrupt at offset 0")
                    );
                    patch_file(&other_path, &[other_byte], 20);
                }
                patch_file(&path, &content[offset..=offset], offset);
            }
        }
    }
}

#[test]
fn loses_only_an_unconfirmed_commit_with_a_whole_file() {
    for (is_confirmed, expected) in [(false, &RECORDS[..2]), (true, &RECORDS[..])] {
        let (directory, mut journal) = create_journal(&COMMITS);
        let (path, _) = locate_entries(&journal, 0);
        if is_confirmed {
            journal.commit_records(Vec::new(), false).unwrap();
        }
        fs::write(path, vec![0x5a; INITIAL_FILE_SIZE]).unwrap();
        assert_eq!(read_records(&directory).unwrap(), expected);
    }
}

#[test]
fn opening_confirms_the_last_commit() {
    for file_index in 0..2 {
        let (directory, _) = create_journal(&COMMITS);
        Journal::open(&Disk::REAL, directory.path()).unwrap();
        fs::write(get_path(directory.path(), file_index), vec![0; INITIAL_FILE_SIZE]).unwrap();
        assert_eq!(read_records(&directory).unwrap(), RECORDS);
    }
}

#[test]
fn reports_the_loss_of_a_commit_and_its_confirmation() {
    let (directory, mut journal) = create_journal(&COMMITS);
    journal.commit_records(Vec::new(), false).unwrap();
    for (path, end_offset) in [0, 1].map(|age| locate_entries(&journal, age)) {
        patch_file(&path, &[0; 2 * BLOCK_SIZE], end_offset - BLOCK_SIZE);
    }
    assert!(read_records(&directory).unwrap_err().contains("is invalid: it is corrupt at offset 4096"));
}

#[test]
fn outdated_file_vouches_for_no_damaged_one() {
    let (directory, mut journal) = create_journal(&COMMITS);
    let (outdated_path, _) = locate_entries(&journal, 0);
    let outdated_content = fs::read(&outdated_path).unwrap();
    (0..7).for_each(|index| journal.commit_records(vec![vec![index]], false).unwrap());
    fs::write(outdated_path, outdated_content).unwrap();
    assert_eq!(read_records(&directory).unwrap().len(), RECORDS.len() + 7);
    let (path, end_offset) = locate_entries(&journal, 0);
    patch_file(&path, &[0; 2 * BLOCK_SIZE], end_offset - BLOCK_SIZE);
    assert!(read_records(&directory).unwrap_err().contains("it is corrupt at offset"));
}

#[test]
fn refuses_a_file_of_another_journal() {
    let ((directory, _), other_directory) = (create_journal(&COMMITS), tempfile::tempdir().unwrap());
    Journal::create_files(&Disk::REAL, other_directory.path(), u64::MAX).unwrap();
    fs::copy(get_path(other_directory.path(), 1), get_path(directory.path(), 1)).unwrap();
    assert!(read_records(&directory).unwrap_err().contains("it is corrupt at offset 0"));
}

#[test]
fn creates_both_files_if_one_is_missing() {
    let (directory, _) = create_journal(&COMMITS);
    fs::remove_file(get_path(directory.path(), 1)).unwrap();
    Journal::create_files(&Disk::REAL, directory.path(), 8).unwrap();
    assert!(read_records(&directory).unwrap().is_empty());
}

#[test]
fn takes_no_failed_stat_for_a_missing_file() {
    let (directory, _) = create_journal(&COMMITS);
    let (path, moved_path) = (get_path(directory.path(), 0), directory.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    // A link to itself makes `stat` fail with ELOOP.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let error = Journal::create_files(&Disk::REAL, directory.path(), 8).unwrap_err();
    assert!(error.to_string().starts_with("cannot stat"));
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(read_records(&directory).unwrap(), RECORDS);
}

#[test]
fn appends_across_block_boundaries_and_restarts() {
    let (directory, mut journal) = create_journal(&[]);
    let mut expected = Vec::new();
    // The first two records end exactly at a boundary and one byte after it. The fifth makes the files grow.
    for (index, size) in (0..).zip([4071, 4072, 1, 9000, INITIAL_FILE_SIZE, 300, 300, 300]) {
        expected.push(vec![index; size]);
        journal.commit_records(vec![vec![index; size]], false).unwrap();
        assert_eq!(read_records(&directory).unwrap(), expected);
        if index % 3 == 0 {
            journal = Journal::open(&Disk::REAL, directory.path()).unwrap().0;
        }
    }
}

#[test]
fn reports_a_truncated_missing_or_blank_file() {
    let (directory, journal) = create_journal(&COMMITS);
    journal.mirrors[1].file.set_size(40).unwrap();
    assert!(read_records(&directory).unwrap_err().contains("corrupt at offset 40"));
    fs::remove_file(get_path(directory.path(), 1)).unwrap();
    let message = read_records(&directory).unwrap_err();
    assert!(message.contains("journal-1 is invalid: it is missing; keep secrets/, move only"), "{message}");
    (0..2)
        .for_each(|index| fs::write(get_path(directory.path(), index), vec![0; INITIAL_FILE_SIZE]).unwrap());
    assert!(read_records(&directory).unwrap_err().contains("corrupt at offset 0"));
}

#[test]
fn returns_every_committed_record_or_an_error_from_fuzzed_files() {
    let mut rng = RandomGenerator::from_seed([3; 32]);
    let (directory, _) = create_journal(&COMMITS);
    let paths = [0, 1].map(|index| get_path(directory.path(), index));
    let originals = paths.each_ref().map(|path| fs::read(path).unwrap());
    for iteration in 0..500 {
        for path in &paths {
            let [block_index, offset, size] = rng.generate_array().map(usize::from);
            patch_file(
                path,
                &rng.generate_array::<32>()[..size % 32],
                block_index % 3 * BLOCK_SIZE + offset % 32,
            );
        }
        if let Ok(records) = read_records(&directory) {
            assert_eq!(records, RECORDS, "iteration {iteration}");
        }
        paths
            .iter()
            .zip(&originals)
            .for_each(|(path, original)| patch_file(path, &original[..3 * BLOCK_SIZE], 0));
    }
}

#[test]
fn commits_with_one_write_and_one_sync() {
    let disk = SimulatedDisk::new(0);
    let mut journal = create_journal_on(&disk.get_disk(), Path::new("/"), &[]);
    let (sender, kinds) = std::sync::mpsc::channel();
    disk.set_interceptor(move |operation| sender.send(operation.kind).map_err(std::io::Error::other));
    for (record, replace) in COMMITS {
        journal.commit_records(vec![record.to_vec()], replace).unwrap();
        assert_eq!(Vec::from_iter(kinds.try_iter()), [OperationKind::Write, OperationKind::Sync]);
    }
}

/// Cuts the power during a commit, damages the block of the other file that `select_block` returns for its number of
/// entries, and opens the journal.
fn open_after_power_loss_and_damage(select_block: impl Fn(usize) -> usize) {
    for damage in Damage::ALL {
        let disk = SimulatedDisk::new(0);
        let mut journal = create_journal_on(&disk.get_disk(), Path::new("/"), &COMMITS);
        (0..6).for_each(|_| journal.commit_records(Vec::new(), false).unwrap());
        journal.commit_records(vec![b"last".to_vec()], false).unwrap();
        let (path, end_offset) = locate_entries(&journal, 0);
        assert_eq!(end_offset, 5 * BLOCK_SIZE);
        let (_, points) = disk.record_crash_points(|| journal.commit_records(vec![b"next".to_vec()], false));
        let disk = points[0].restart_disk(Crash::DestroyUnsynced, 0);
        disk.damage_block(path, select_block(end_offset / BLOCK_SIZE) as u64, damage);
        let records = Journal::open(&disk.get_disk(), Path::new("/")).expect("the journal opens").1;
        assert_eq!(records, [&RECORDS[..], &[b"last"]].concat());
    }
}

#[test]
fn restores_any_damaged_entry_after_a_power_loss_during_the_next_commit() {
    (1..=5).for_each(|age| open_after_power_loss_and_damage(|entry_count| entry_count - age));
}

#[test]
fn restores_a_damaged_trailer_after_a_power_loss_during_the_next_commit() {
    (0..2).for_each(|offset| open_after_power_loss_and_damage(|entry_count| entry_count + offset));
}

/// Random sizes and replacements leave every kind of block after a trailer: unused, a former frame, or a part of one.
#[test]
fn one_damaged_block_after_the_entries_is_harmless_and_two_reveal_a_lost_append() {
    let (mut rng, mut records) = (RandomGenerator::from_seed([5; 32]), Vec::new());
    let disk = SimulatedDisk::new(0).get_disk();
    let mut journal = create_journal_on(&disk, Path::new("/"), &[]);
    for commit_index in 0..300 {
        let previous_end = locate_entries(&journal, 1).1;
        let [size_index, choice] = rng.generate_array();
        let (record, replace) =
            (vec![choice; [9, 9, 9, 5000, 9000][usize::from(size_index) % 5]], choice % 8 == 0);
        records.drain(..if replace { records.len() } else { 0 });
        records.push(record.clone());
        journal.commit_records(vec![record], replace).unwrap();
        // A power loss or damage has destroyed the other file.
        let recover_without = |offsets: &[usize]| {
            let mut contents = JournalFiles::read_from(&disk, Path::new("/")).unwrap().contents;
            let file_index = get_file_index(journal.sequence);
            contents[1 - file_index].fill(0);
            for offset in offsets {
                contents[file_index].iter_mut().skip(*offset).take(BLOCK_SIZE).for_each(|byte| *byte = 0);
            }
            recover_records(&contents).map(|recovery| recovery.unwrap().records)
        };
        let end_offset = locate_entries(&journal, 0).1;
        for offset in (end_offset..).step_by(BLOCK_SIZE).take(4) {
            assert!(
                recover_without(&[offset]) == Ok(records.clone()),
                "commit {commit_index}, offset {offset}"
            );
        }
        if records.len() > 2 {
            assert!(
                recover_without(&[previous_end, previous_end + BLOCK_SIZE]).is_err(),
                "commit {commit_index}"
            );
        }
    }
}

/// Damages the block `block_index` of the file with the last commit, after a power loss during a commit that may `replace`.
fn open_with_damaged_snapshot(block_index: u64, replace: bool) {
    let (disk, snapshot) = (SimulatedDisk::new(0), [7; 9000]);
    let mut journal = create_journal_on(&disk.get_disk(), Path::new("/"), &[(&snapshot, true)]);
    (0..4).for_each(|_| journal.commit_records(Vec::new(), false).unwrap());
    let (path, _) = locate_entries(&journal, 0);
    let (_, points) = disk.record_crash_points(|| journal.commit_records(vec![b"next".to_vec()], replace));
    let disk = points[0].restart_disk(Crash::DestroyUnsynced, 0);
    disk.damage_block(path, block_index, Damage::ALL[0]);
    assert_eq!(Journal::open(&disk.get_disk(), Path::new("/")).expect("the journal opens").1, [snapshot]);
}

#[test]
fn restores_any_block_of_a_large_snapshot_after_a_power_loss_during_an_append() {
    (0..6).for_each(|block_index| open_with_damaged_snapshot(block_index, false));
}

/// The torn write has destroyed the other copy of the snapshot.
#[test]
#[should_panic(expected = "the journal opens")]
fn restores_a_damaged_entry_after_a_power_loss_during_a_replacement() {
    open_with_damaged_snapshot(1, true);
}

#[test]
fn small_commits_write_two_blocks_once_the_files_have_started_over() {
    let disk = SimulatedDisk::new(0).get_disk();
    let mut journal = create_journal_on(&disk, Path::new("/"), &[]);
    let mut count_terminators = || {
        let has_terminator = |index| {
            journal.commit_records(vec![b"vote".to_vec()], index == 0).unwrap();
            let (path, end_offset) = locate_entries(&journal, 0);
            let content = disk.read_file(&path, u64::MAX).unwrap();
            Frame::decode(&content, end_offset + BLOCK_SIZE).unwrap().sequence == journal.sequence
        };
        (0..20).map(has_terminator).filter(|has_terminator| *has_terminator).count()
    };
    assert_eq!([count_terminators(), count_terminators()], [18, 0]);
}

#[test]
fn acknowledges_no_commit_to_a_deleted_or_replaced_file() {
    for is_replaced in [false, true] {
        let (_directory, mut journal) = create_journal(&COMMITS);
        let (path, _) = locate_entries(&journal, 1);
        fs::remove_file(&path).unwrap();
        if is_replaced {
            fs::write(&path, "backup").unwrap();
        }
        let message = journal.commit_records(vec![b"vote".to_vec()], false).unwrap_err().to_string();
        assert!(
            message.contains(&format!("{} is invalid: it was deleted or replaced", path.display())),
            "{message}"
        );
    }
}

#[test]
fn repair_rewrites_only_a_damaged_journal() {
    let (directory, _) = create_journal(&COMMITS);
    let journal = parking_lot::Mutex::new(Journal::open(&Disk::REAL, directory.path()).unwrap().0);
    journal.lock().commit_records(vec![vec![7; INITIAL_FILE_SIZE]], false).unwrap();
    let (sequence, expected) = (journal.lock().sequence, read_records(&directory).unwrap());
    Journal::repair_files(&journal).unwrap();
    assert_eq!(journal.lock().sequence, sequence);
    for damage_file in
        [|path: &Path| patch_file(path, b"corrupt", 50), |path: &Path| fs::write(path, "").unwrap()]
    {
        for file_index in 0..2 {
            damage_file(&get_path(directory.path(), file_index));
            Journal::repair_files(&journal).unwrap();
            let other_path = get_path(directory.path(), 1 - file_index);
            let content = fs::read(&other_path).unwrap();
            patch_file(&other_path, b"corrupt", 50);
            assert!(read_records(&directory).unwrap() == expected);
            fs::write(other_path, content).unwrap();
        }
    }
}
