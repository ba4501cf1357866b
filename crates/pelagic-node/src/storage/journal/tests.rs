use std::fs;

use pelagic_crypto::random::RandomGenerator;
use tempfile::TempDir;

use super::*;

/// Commits each `(record, replace)` to a new journal.
fn create_journal(commits: &[(&[u8], bool)]) -> (TempDir, Journal) {
    let directory = tempfile::tempdir().unwrap();
    Journal::create_files(directory.path(), 0x0123_4567_89ab_cdef).unwrap();
    let (mut journal, _) = Journal::open(directory.path()).unwrap();
    for &(record, replace) in commits {
        journal.commit_records(&[record.to_vec()], replace).unwrap();
    }
    (directory, journal)
}

fn patch_file(path: &Path, bytes: &[u8], offset: u64) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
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
        let path = journal.files[usize::from(!replace)].0.clone();
        let (before, start) = (fs::read(&path).unwrap(), if replace { 0 } else { journal.end_offset });
        let end_position = fs::read(directory.path().join(END_FILE)).unwrap();
        journal.commit_records(&[vec![9; 30], vec![8; 5]], replace).unwrap();
        let after = fs::read(&path).unwrap();
        // The range ends with the padding marker. The zeros after it equal the previous content.
        for split in start + 1..start + HEADER_SIZE + 4 + 30 + 4 + 5 + 4 {
            for torn in
                [[&after[..split], &before[split..]].concat(), [&before[..split], &after[split..]].concat()]
            {
                fs::write(&path, torn).unwrap();
                fs::write(directory.path().join(END_FILE), &end_position).unwrap();
                let (mut reopened, records) = Journal::open(directory.path()).unwrap();
                assert_eq!(records, [&b"snapshot"[..], b"vote", b"lock"], "split {split}");
                reopened.commit_records(&[b"next".to_vec()], false).unwrap();
                assert_eq!(Journal::read_records(directory.path()).unwrap()[3..], [b"next"]);
                let offset = reopened.end_offset - BLOCK_SIZE;
                patch_file(&reopened.get_file().0, &[0; BLOCK_SIZE], offset as u64);
            }
        }
    }
}

#[test]
fn two_torn_replacements_do_not_form_an_outdated_snapshot() {
    const SECTOR_SIZE: usize = 512;
    let (directory, _) = create_journal(&COMMITS);
    let (path, end_path) = (get_path(directory.path(), 0), directory.path().join(END_FILE));
    // The snapshots differ only in their first sector, and only `sector_index` is written before the power loss.
    let tear_replacement = |state: u8, sector_index: usize| {
        let (mut journal, _) = Journal::open(directory.path()).unwrap();
        let (mut content, end_position) = (fs::read(&path).unwrap(), fs::read(&end_path).unwrap());
        journal.commit_records(&[vec![state; 100], vec![7; 600]], true).unwrap();
        let sector = sector_index * SECTOR_SIZE..(sector_index + 1) * SECTOR_SIZE;
        content[sector.clone()].copy_from_slice(&fs::read(&path).unwrap()[sector]);
        fs::write(&path, content).unwrap();
        fs::write(&end_path, end_position).unwrap();
    };
    tear_replacement(1, 0);
    Journal::open(directory.path()).unwrap().0.commit_records(&[b"later lock".to_vec()], false).unwrap();
    tear_replacement(2, 1);
    let records = Journal::read_records(directory.path()).unwrap();
    assert_eq!(records, [&b"snapshot"[..], b"vote", b"lock", b"later lock"]);
}

#[test]
fn reports_corruption_of_any_byte() {
    // The last commit is an append, or the first of its generation.
    for commits in [&COMMITS[..], &COMMITS[..3]] {
        let (directory, journal) = create_journal(commits);
        let (path, _) = journal.get_file();
        let content = fs::read(path).unwrap();
        // Of the padding, a sample suffices.
        let is_tested = |offset: u64| offset % (BLOCK_SIZE as u64) < 40 || offset % 512 == 511;
        for (offset, byte) in (0..).zip(&content[..journal.end_offset]).filter(|pair| is_tested(pair.0)) {
            patch_file(path, &[byte ^ 0x10], offset);
            let message = Journal::read_records(directory.path()).unwrap_err().to_string();
            assert!(message.contains("journal-1 is invalid: it is corrupt at offset"), "{offset}: {message}");
            patch_file(path, &[*byte], offset);
        }
        patch_file(path, &[0; BLOCK_SIZE], 0);
        assert!(Journal::read_records(directory.path()).unwrap_err().to_string().contains("at offset 0"));
    }
}

#[test]
fn never_resumes_the_preceding_generation_after_the_loss_of_one_file() {
    let (directory, journal) = create_journal(&COMMITS);
    fs::remove_file(&journal.get_file().0).unwrap();
    Journal::create_files(directory.path(), 8).unwrap();
    assert!(Journal::read_records(directory.path()).unwrap().is_empty());
}

#[test]
fn appends_across_block_boundaries_and_restarts() {
    let (directory, mut journal) = create_journal(&[]);
    let mut expected = Vec::new();
    // The first two records end 4 bytes before a boundary and exactly at one. The fifth makes the file grow.
    for (index, size) in (0..).zip([4072, 4076, 1, 9000, INITIAL_FILE_SIZE, 300, 300, 300]) {
        expected.push(vec![index; size]);
        journal.commit_records(&[vec![index; size]], false).unwrap();
        assert_eq!(Journal::read_records(directory.path()).unwrap(), expected);
        if index % 3 == 0 {
            journal = Journal::open(directory.path()).unwrap().0;
        }
    }
}

#[test]
fn reports_a_truncated_missing_or_blank_file() {
    let (directory, journal) = create_journal(&COMMITS);
    journal.files[1].1.set_len(40).unwrap();
    assert!(
        Journal::read_records(directory.path()).unwrap_err().to_string().contains("corrupt at offset 40")
    );
    fs::remove_file(&journal.files[1].0).unwrap();
    assert!(Journal::read_records(directory.path()).unwrap_err().is_not_found());
    for (path, _) in &journal.files {
        fs::write(path, vec![0; INITIAL_FILE_SIZE]).unwrap();
    }
    assert!(Journal::read_records(directory.path()).unwrap_err().to_string().contains("corrupt at offset 0"));
}

#[test]
fn returns_every_committed_record_or_an_error_from_fuzzed_files() {
    let mut rng = RandomGenerator::from_seed([3; 32]);
    let (directory, journal) = create_journal(&COMMITS);
    let originals = journal.files.each_ref().map(|(path, _)| fs::read(path).unwrap());
    for iteration in 0..500 {
        let (index, [offset, size]) = (iteration % 2, rng.generate_array());
        let offset = iteration % 3 * BLOCK_SIZE + usize::from(offset % 32);
        let path = &journal.files[index].0;
        patch_file(path, &rng.generate_array::<32>()[..usize::from(size % 32)], offset as u64);
        if let Ok(records) = Journal::read_records(directory.path()) {
            assert_eq!(records, [&b"snapshot"[..], b"vote", b"lock"], "iteration {iteration}");
        }
        patch_file(path, &originals[index][..3 * BLOCK_SIZE], 0);
    }
}

/// Commits one record, and returns its file with the offsets of the blocks that changed.
fn commit_and_list_blocks(journal: &mut Journal, size: usize, replace: bool) -> (PathBuf, Vec<u64>) {
    let path = journal.files[usize::from(!replace)].0.clone();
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
            let end_position = fs::read(directory.path().join(END_FILE)).unwrap();
            let (path, offsets) = commit_and_list_blocks(&mut journal, 5000, replace);
            for (_, offset) in offsets.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
                patch_file(&path, &[filler; BLOCK_SIZE], *offset);
            }
            fs::write(directory.path().join(END_FILE), end_position).unwrap();
            let (_, records) = Journal::open(directory.path()).unwrap();
            let (acknowledged, torn) = (COMMITS[2..].iter().map(|commit| commit.0), &[9; 5000][..]);
            let completed = acknowledged.clone().filter(|_| !replace).chain([torn]);
            assert!(records.iter().eq(acknowledged) || records.iter().eq(completed), "mask {mask}");
            fs::remove_file(directory.path().join(END_FILE)).unwrap();
            assert_eq!(Journal::read_records(directory.path()).unwrap(), records, "J4, mask {mask}");
        }
    }
}

#[test]
fn syncs_the_end_position_with_each_commit() {
    let count_syncs = || crate::files::FSYNC_COUNT.load(std::sync::atomic::Ordering::Relaxed);
    let (_directory, mut journal) = create_journal(&[]);
    // Concurrent tests can only raise the count.
    for _ in 0..20 {
        let initial_count = count_syncs();
        journal.commit_records(&[b"vote".to_vec()], false).unwrap();
        assert!(count_syncs() >= initial_count + 2, "J3");
    }
}

#[test]
fn reports_a_damaged_last_commit_without_the_end_position() {
    for replace in [false, true] {
        let (directory, mut journal) = create_journal(&COMMITS);
        let start = if replace { 0 } else { journal.end_offset };
        let (path, _) = commit_and_list_blocks(&mut journal, 30, replace);
        let (content, expected) =
            (fs::read(&path).unwrap(), Journal::read_records(directory.path()).unwrap());
        patch_file(&directory.path().join(END_FILE), b"torn", 4);
        assert_eq!(Journal::read_records(directory.path()).unwrap(), expected);
        for (damage, offset) in [(&[8][..], HEADER_SIZE + 8), (&[0; 3 * BLOCK_SIZE], 0)] {
            patch_file(&path, damage, (start + offset) as u64);
            let message = Journal::read_records(directory.path()).unwrap_err().to_string();
            let expected = format!("{} is invalid: it is corrupt at offset {start};", path.display());
            assert!(message.starts_with(&expected), "{message}");
            fs::write(&path, &content).unwrap();
        }
    }
}

#[test]
fn acknowledges_no_commit_to_a_deleted_or_replaced_file() {
    for is_replaced in [false, true] {
        let (_directory, mut journal) = create_journal(&COMMITS);
        let path = journal.get_file().0.clone();
        fs::remove_file(&path).unwrap();
        if is_replaced {
            fs::write(&path, "backup").unwrap();
        }
        let message = journal.commit_records(&[b"vote".to_vec()], false).unwrap_err().to_string();
        assert!(message.contains("journal-1 is invalid: it was deleted or replaced"), "{message}");
    }
}

#[test]
fn converts_an_unpadded_journal_and_never_resumes_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut content = frames::encode_frame(6, 0, b"\x04\0\0\0vote");
    content.extend(frames::encode_frame(6, content.len(), b"\x04\0\0\0lock"));
    content.resize(INITIAL_FILE_SIZE, 0);
    fs::write(get_path(directory.path(), 0), content).unwrap();
    // A power loss has torn the first conversion.
    fs::write(get_path(directory.path(), 1), vec![0x5a; INITIAL_FILE_SIZE]).unwrap();
    for _ in 0..2 {
        let (journal, records) = Journal::open(directory.path()).unwrap();
        assert_eq!((journal.generation, journal.end_offset), (7, BLOCK_SIZE));
        assert_eq!(records, [b"vote", b"lock"]);
    }
    fs::remove_file(directory.path().join(END_FILE)).unwrap();
    fs::write(get_path(directory.path(), 1), vec![0; INITIAL_FILE_SIZE]).unwrap();
    assert!(
        Journal::read_records(directory.path()).unwrap_err().to_string().contains("journal-1 is invalid")
    );
}

#[test]
fn refuses_to_convert_an_unpadded_journal_with_an_unreadable_block() {
    let directory = tempfile::tempdir().unwrap();
    let mut content = frames::encode_frame(6, 0, b"\x04\0\0\0vote");
    content.resize(INITIAL_FILE_SIZE, 0);
    let verdicts = [[true, true], [false, true], [true, false]].map(|[first, second]| {
        let files = [(content.clone(), first), (vec![0; INITIAL_FILE_SIZE], second)];
        Journal::decode_files(directory.path(), files).is_ok()
    });
    assert_eq!(verdicts, [true, false, false]);
}

#[test]
fn repair_rewrites_only_a_damaged_journal() {
    let (directory, _) = create_journal(&COMMITS);
    let journal = parking_lot::Mutex::new(Journal::open(directory.path()).unwrap().0);
    journal.lock().commit_records(&[vec![7; INITIAL_FILE_SIZE]], false).unwrap();
    let (generation, expected) =
        (journal.lock().generation, Journal::read_records(directory.path()).unwrap());
    fs::remove_file(directory.path().join(END_FILE)).unwrap();
    Journal::repair_files(&journal).unwrap();
    assert!(directory.path().join(END_FILE).exists() && journal.lock().generation == generation);
    for damage_file in
        [|path: &Path| patch_file(path, b"corrupt", 5000), |path: &Path| fs::write(path, "").unwrap()]
    {
        damage_file(&journal.lock().get_file().0);
        assert!(Journal::read_records(directory.path()).is_err());
        Journal::repair_files(&journal).unwrap();
        assert!(Journal::read_records(directory.path()).unwrap() == expected);
    }
}
