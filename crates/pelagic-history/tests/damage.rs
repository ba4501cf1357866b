//! Damage to synced records is repaired, or else detected and remembered.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use pelagic_history::{History, Scrubber};
use pelagic_test_support::TestChain;
use tempfile::TempDir;

const RECORD_SIZE: u64 = 309;
const BLOCK_SIZE: u64 = 4096;
/// Adding this to any bytes of a message leaves its CRC-32 unchanged.
const CRC_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];

struct Fixture {
    chain: TestChain,
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self { chain: TestChain::new(1, 400), directory: TempDir::new().unwrap() }
    }

    fn open_history(&self) -> History {
        History::open(&self.directory, &self.chain.anchor).unwrap()
    }

    fn open_with_synced_heights(&self, heights: RangeInclusive<u64>) -> History {
        let history = self.open_history();
        history.insert(&self.chain.build_unsigned_range(heights)).unwrap();
        history.sync().unwrap();
        history
    }

    fn get_records_path(&self) -> PathBuf {
        self.directory.path().join("certificates-v1-305.bin")
    }

    fn open_records(&self) -> File {
        File::options().read(true).write(true).open(self.get_records_path()).unwrap()
    }

    /// Flips the bits of `mask` in the block hash of `height`.
    fn flip_bits(&self, height: u64, mask: &[u8]) {
        let (offset, mut bytes) = ((height - 1) * RECORD_SIZE + 30, vec![0; mask.len()]);
        self.open_records().read_exact_at(&mut bytes, offset).unwrap();
        bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        self.open_records().write_all_at(&bytes, offset).unwrap();
    }

    /// Inserts `height`, and destroys every block of its record, as a power loss during the write can.
    fn tear_insertion(&self, history: History, height: u64) {
        history.insert(&self.chain.build_unsigned_range(height..=height)).unwrap();
        drop(history);
        for index in (height - 1) * RECORD_SIZE / BLOCK_SIZE..=(height * RECORD_SIZE - 1) / BLOCK_SIZE {
            self.open_records().write_all_at(&[0x5a; BLOCK_SIZE as usize], index * BLOCK_SIZE).unwrap();
        }
    }

    /// Leaves only the files that release 0.2 writes.
    fn delete_newer_files(&self) {
        for entry in fs::read_dir(&self.directory).unwrap().flatten() {
            if ["synced-", "digests-"]
                .iter()
                .any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix))
            {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }

    #[track_caller]
    fn assert_stored(&self, history: &History, heights: RangeInclusive<u64>) {
        let expected = self.chain.build_unsigned_range(heights.clone());
        let actual = history.read_range(*heights.start(), expected.len()).unwrap();
        assert!(
            actual.into_iter().eq(expected.iter().map(|certificate| certificate.encode())),
            "{heights:?}"
        );
    }
}

#[test]
fn torn_append_loses_no_synced_height() {
    let fixture = Fixture::new();
    for height in 1..=30 {
        fixture.tear_insertion(fixture.open_with_synced_heights(height..=height), height + 1);
        fixture.assert_stored(&fixture.open_history(), 1..=height);
    }
}

#[test]
fn torn_backfill_loses_no_synced_height() {
    let fixture = Fixture::new();
    fixture.tear_insertion(fixture.open_with_synced_heights(100..=200), 99);
    fixture.assert_stored(&fixture.open_history(), 100..=200);
}

#[test]
fn torn_repair_loses_no_other_height() {
    let fixture = Fixture::new();
    let history = fixture.open_with_synced_heights(1..=9000);
    fixture.flip_bits(100, &[1]);
    assert_eq!(history.read_certificate(100).unwrap(), None);
    fixture.tear_insertion(history, 100);
    let history = fixture.open_history();
    assert_eq!(history.get_gaps(9000), [100..=100]);
    fixture.assert_stored(&history, 1..=99);
    fixture.assert_stored(&history, 101..=9000);
}

#[test]
fn torn_sync_loses_no_height_of_an_earlier_sync() {
    for sync_count in 0..4 {
        let fixture = Fixture::new();
        drop(fixture.open_with_synced_heights(1..=3));
        let history = fixture.open_history();
        let sync_height = |height| {
            history.insert(&fixture.chain.build_unsigned_range(height..=height)).unwrap();
            if height % 3 == 0 { history.sync_as_writer() } else { history.sync() }.unwrap();
        };
        let read_snapshots = || {
            (0..4)
                .map(|index| fixture.directory.path().join(format!("synced-{index}.bin")))
                .map(|path| (fs::read(&path).ok(), path))
        };
        (4..4 + sync_count).for_each(sync_height);
        let before = Vec::from_iter(read_snapshots());
        sync_height(4 + sync_count);
        for (_, path) in read_snapshots().filter(|snapshot| !before.contains(snapshot)) {
            fs::write(path, [0x5a; 100]).unwrap();
        }
        fixture.tear_insertion(history, 5 + sync_count);
        fixture.assert_stored(&fixture.open_history(), 1..=3 + sync_count);
    }
}

#[test]
fn torn_append_to_a_history_of_release_0_2_loses_no_height() {
    let fixture = Fixture::new();
    fixture.open_history().insert(&fixture.chain.sign_range(1..=20)).unwrap();
    fixture.delete_newer_files();
    fixture.tear_insertion(fixture.open_history(), 21);
    assert_eq!(fixture.open_history().read_range(1, 100).unwrap().len(), 20);
}

#[test]
fn remembers_a_corrupt_checkpointed_record_and_that_its_repair_is_unsynced() {
    let fixture = Fixture::new();
    let history = fixture.open_with_synced_heights(1..=9000);
    fixture.flip_bits(50, &[1]);
    assert_eq!(history.read_certificate(50).unwrap(), None);
    drop(history);
    let history = fixture.open_history();
    assert_eq!(history.get_gaps(9000), [50..=50]);
    history.insert(&fixture.chain.build_unsigned_range(50..=50)).unwrap();
    drop(history);
    assert!(fixture.open_history().needs_sync(&(50..=50)));
}

#[test]
fn never_returns_an_altered_record_with_a_valid_checksum() {
    for has_digests in [true, false] {
        let fixture = Fixture::new();
        let mut history = fixture.open_history();
        history.insert(&fixture.chain.sign_range(1..=20)).unwrap();
        if !has_digests {
            drop(history);
            fixture.delete_newer_files();
            history = fixture.open_history();
        }
        fixture.flip_bits(10, &CRC_POLYNOMIAL);
        assert_eq!(history.read_range(1, 100).unwrap().len(), 9, "H2");
        assert_eq!(history.read_range(11, 100).unwrap().len(), 10);
        drop(history);
        let history = fixture.open_history();
        assert_eq!(history.get_gaps(20), [10..=10]);
        history.insert(&fixture.chain.sign_range(10..=10)).unwrap();
        drop(history);
        assert_eq!(fixture.open_history().read_range(1, 100).unwrap().len(), 20);
    }
}

#[test]
fn repairs_its_copy_of_the_anchor() {
    let fixture = Fixture::new();
    drop(fixture.open_with_synced_heights(1..=3));
    let (path, expected) = (fixture.directory.path().join("anchor.json"), fixture.chain.anchor.to_json());
    for content in [String::new(), expected.replace("test-chain", "test-chaio")] {
        fs::write(&path, content).unwrap();
        fixture.assert_stored(&fixture.open_history(), 1..=3);
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
    }
}

#[test]
fn sync_fails_after_the_deletion_of_the_record_file() {
    let fixture = Fixture::new();
    let history = fixture.open_with_synced_heights(1..=3);
    fs::remove_file(fixture.get_records_path()).unwrap();
    history.insert(&fixture.chain.build_unsigned_range(4..=4)).unwrap();
    assert!(history.sync().unwrap_err().to_string().contains("it was deleted or replaced"));
}

#[test]
fn scrub_finds_records_that_nothing_reads() {
    let fixture = Fixture::new();
    let (history, mut scrubber) = (fixture.open_with_synced_heights(1..=1000), Scrubber::default());
    for (height, mask) in [(1, &[1][..]), (500, &CRC_POLYNOMIAL), (501, &[1]), (1000, &[1])] {
        fixture.flip_bits(height, mask);
    }
    // Four batches, and one call more for each corrupt record, the random start and the wraparound.
    for _ in 0..10 {
        scrubber.scrub_records(&history).unwrap();
    }
    assert_eq!(history.get_gaps(1000), [1..=1, 500..=501, 1000..=1000]);
    assert_eq!(history.get_highest_synced_height(), Some(1000));
}

#[test]
fn scrub_pauses_for_the_repair_of_a_corrupt_record() {
    let fixture = Fixture::new();
    let history = fixture.open_with_synced_heights(1..=10);
    fixture.flip_bits(10, &[1]);
    let pause = Scrubber::default().scrub_records(&history).unwrap();
    assert_eq!(history.get_gaps(10), [10..=10]);
    assert!(pause.as_secs() >= 1, "the pause is {pause:?}");
}

#[test]
fn scrub_returns_to_old_records_while_the_chain_grows() {
    let fixture = Fixture::new();
    let (history, mut scrubber) = (fixture.open_with_synced_heights(1..=100), Scrubber::default());
    for height in 101..=110 {
        if height == 105 {
            fixture.flip_bits(1, &[1]);
        }
        history.insert(&[fixture.chain.sign_height(height)]).unwrap();
        scrubber.scrub_records(&history).unwrap();
    }
    assert_eq!(history.get_gaps(110), [1..=1]);
}

#[test]
fn read_only_history_reports_zeroed_and_truncated_records_and_changes_no_file() {
    let fixture = Fixture::new();
    drop(fixture.open_with_synced_heights(1..=120));
    fixture.open_records().write_all_at(&[0; 2 * RECORD_SIZE as usize], 9 * RECORD_SIZE).unwrap();
    fixture.open_records().set_len(100 * RECORD_SIZE).unwrap();
    let read_files = || {
        let paths = fs::read_dir(&fixture.directory).unwrap().map(|entry| entry.unwrap().path());
        std::collections::BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let expected = read_files();
    let history = History::open_read_only(&fixture.directory, &fixture.chain.anchor).unwrap();
    assert_eq!(history.find_damaged_heights().unwrap(), [10..=11, 101..=120]);
    assert_eq!(history.get_highest_synced_height(), Some(120));
    assert!(read_files() == expected);
}

#[test]
fn opening_misses_the_heights_whose_damage_an_audit_recorded() {
    let fixture = Fixture::new();
    drop(fixture.open_with_synced_heights(1..=9000));
    fixture.flip_bits(100, &[1]);
    for _ in 0..2 {
        let history = History::open_read_only(&fixture.directory, &fixture.chain.anchor).unwrap();
        assert_eq!(history.find_damaged_heights().unwrap(), [100..=100]);
        history.record_damaged_heights(&[100..=100]).unwrap();
    }
    assert_eq!(fixture.open_history().get_gaps(9000), [100..=100]);
}

#[test]
fn power_loss_during_a_sync_makes_no_lost_height_count_as_damaged() {
    let fixture = Fixture::new();
    let history = fixture.open_with_synced_heights(1..=20);
    let paths = [fixture.get_records_path(), fixture.directory.path().join("synced-4.bin")];
    let files = paths.map(|path| (fs::read(&path).unwrap(), path));
    history.insert(&fixture.chain.build_unsigned_range(21..=60)).unwrap();
    history.sync().unwrap();
    drop(history);
    // Only the snapshot of that sync has reached the disk.
    files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    let history = History::open_read_only(&fixture.directory, &fixture.chain.anchor).unwrap();
    assert_eq!(
        (history.find_damaged_heights().unwrap(), history.get_highest_synced_height()),
        (vec![], Some(20))
    );
    drop(history);
    fixture.assert_stored(&fixture.open_history(), 1..=20);
}

/// Stores and syncs `50 * gap_count` heights, of which one in 50 is missing.
fn open_with_gaps(fixture: &Fixture, gap_count: u64) -> History {
    let (history, mut certificates) =
        (fixture.open_history(), fixture.chain.build_unsigned_range(1..=50 * gap_count));
    certificates.retain(|certificate| certificate.body.height % 50 != 25);
    history.insert(&certificates).unwrap();
    history.sync().unwrap();
    history
}

#[test]
fn copies_in_a_snapshot_do_not_grow_with_the_number_of_gaps() {
    let fixture = Fixture::new();
    drop(open_with_gaps(&fixture, 1000));
    drop(fixture.open_with_synced_heights(50_001..=50_001));
    for index in 0..5 {
        let size = fs::metadata(fixture.directory.path().join(format!("synced-{index}.bin"))).unwrap().len();
        assert!(size < 1 << 20, "synced-{index}.bin has {size} bytes");
    }
}

#[test]
fn torn_insertion_among_many_gaps_loses_no_synced_height() {
    for (height, is_reopened) in
        [25, 7525, 14_975, 15_001].into_iter().flat_map(|height| [(height, false), (height, true)])
    {
        let fixture = Fixture::new();
        let mut history = open_with_gaps(&fixture, 300);
        if is_reopened {
            drop(history);
            history = fixture.open_history();
        }
        let expected = history.get_ranges();
        fixture.tear_insertion(history, height);
        let history = fixture.open_history();
        expected.into_iter().for_each(|heights| fixture.assert_stored(&history, heights));
    }
}

#[test]
fn snapshot_whose_sequence_would_overflow_counts_as_corrupt() {
    let fixture = Fixture::new();
    drop(fixture.open_with_synced_heights(1..=20));
    // The sequence, and three empty collections.
    let payload = [&u64::MAX.to_le_bytes()[..], &[0; 12]].concat();
    let checksum = crc32fast::hash(&[fixture.chain.anchor.to_json().as_bytes(), &payload].concat());
    let content = [&checksum.to_be_bytes()[..], &payload].concat();
    fs::write(fixture.directory.path().join("synced-0.bin"), content).unwrap();
    fixture.assert_stored(&fixture.open_history(), 1..=20);
}
