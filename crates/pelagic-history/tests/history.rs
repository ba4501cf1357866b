//! Checks the history's invariants, with damage applied to its files between openings.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use pelagic_certificate::{CertificateBody, FinalCertificate};
use pelagic_history::{History, HistoryError, RoundLocation};
use pelagic_test_support::TestChain;
use tempfile::TempDir;

const RECORD_SIZE: u64 = 309;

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

    fn open_with_ranges(&self, ranges: &[(u64, u64)]) -> History {
        let history = self.open_history();
        for &(first, last) in ranges {
            history.insert(&self.chain.build_unsigned_range(first..=last)).unwrap();
        }
        history
    }

    fn get_records_path(&self) -> PathBuf {
        self.directory.path().join("certificates-v1-305.bin")
    }

    fn open_records(&self) -> File {
        File::options().read(true).write(true).open(self.get_records_path()).unwrap()
    }

    fn encode_range(&self, first: u64, last: u64) -> Vec<Vec<u8>> {
        self.chain.build_unsigned_range(first..=last).iter().map(|certificate| certificate.encode()).collect()
    }
}

#[test]
fn reads_contiguous_prefix_across_reopening() {
    let fixture = Fixture::new();
    let check = |history: History| {
        assert_eq!(history.get_ranges(), [3..=12, 20..=20, 60_000_000..=60_000_001]);
        assert_eq!(history.get_gaps(25), [1..=2, 13..=19, 21..=25]);
        assert_eq!(history.count_missing_heights(), 60_000_001 - 13);
        assert_eq!(history.read_range(5, 100).unwrap(), fixture.encode_range(5, 12));
        assert_eq!(history.read_range(3, 2).unwrap(), fixture.encode_range(3, 4));
        for (from, limit) in [(0, 5), (2, 5), (13, 5), (3, 0), (u64::MAX, usize::MAX)] {
            assert!(history.read_range(from, limit).unwrap().is_empty());
        }
    };
    check(fixture.open_with_ranges(&[(60_000_000, 60_000_001), (20, 20), (8, 12), (3, 9)]));
    check(fixture.open_history());
}

#[test]
fn keeps_first_variant_of_a_height() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    let variant = fixture.chain.sign_body(CertificateBody { view: 1, ..fixture.chain.build_body(2) });
    history.insert(&[variant.clone(), fixture.chain.sign_height(2)]).unwrap();
    history.insert(&fixture.chain.sign_range(1..=3)).unwrap();
    assert_eq!(history.read_certificate(2).unwrap(), Some(variant), "H1");
    assert_eq!(history.get_ranges(), [1..=3]);
}

#[test]
fn tracks_unsynced_heights_and_distrusts_scanned_ones() {
    let fixture = Fixture::new();
    let history = fixture.open_with_ranges(&[(1, 5)]);
    assert!(history.needs_sync(&(5..=9)));
    history.sync().unwrap();
    history.insert(&fixture.chain.build_unsigned_range(1..=6)).unwrap();
    assert!(!history.needs_sync(&(1..=5)) && history.needs_sync(&(6..=6)));
    drop(history);
    assert!(fixture.open_history().needs_sync(&(6..=6)));
}

#[test]
fn survives_loss_of_any_unsynced_pages() {
    const PAGE_SIZE: u64 = 4096;
    let (synced_count, written_count) = (9000, 9060);
    let synced_size = synced_count * RECORD_SIZE;
    let pages: Vec<_> = (synced_size / PAGE_SIZE..=written_count * RECORD_SIZE / PAGE_SIZE).collect();
    for lost_mask in 0..1u32 << pages.len() {
        let fixture = Fixture::new();
        fixture.open_with_ranges(&[(1, synced_count)]).sync().unwrap();
        drop(fixture.open_with_ranges(&[(synced_count + 1, written_count)]));
        let mut lost_heights = BTreeSet::new();
        for (_, page) in pages.iter().enumerate().filter(|(index, _)| lost_mask >> index & 1 == 1) {
            let (start, end) = (synced_size.max(page * PAGE_SIZE), (page + 1) * PAGE_SIZE);
            let original = fs::read(fixture.get_records_path()).unwrap();
            fixture.open_records().write_all_at(&vec![0; (end - start) as usize], start).unwrap();
            let changed =
                (start..end).filter(|&offset| original.get(offset as usize).is_some_and(|&byte| byte != 0));
            lost_heights.extend(changed.map(|offset| offset / RECORD_SIZE + 1));
        }
        let history = fixture.open_history();
        let missing: BTreeSet<_> = history.get_gaps(written_count).into_iter().flatten().collect();
        assert!(history.find_damaged_heights().unwrap().is_empty());
        assert_eq!(missing, lost_heights, "H3, lost_mask {lost_mask:b}");
        drop(history);
        let history = fixture.open_with_ranges(&[(synced_count + 1, written_count)]);
        assert_eq!(history.read_range(1, usize::MAX).unwrap(), fixture.encode_range(1, written_count));
    }
}

#[test]
fn reports_damage_outside_the_checkpoint() {
    let fixture = Fixture::new();
    drop(fixture.open_with_ranges(&[(1, 5), (900, 900)]));
    for height in [2, 900] {
        fixture.open_records().write_all_at(b"damage", (height - 1) * RECORD_SIZE + 40).unwrap();
    }
    let history = fixture.open_history();
    assert_eq!(history.get_ranges(), [1..=1, 3..=5]);
    assert_eq!(history.find_damaged_heights().unwrap(), [2..=2, 900..=900]);
}

#[test]
fn turns_corrupt_checkpointed_record_into_gap() {
    let fixture = Fixture::new();
    fixture.open_with_ranges(&[(1, 9000)]).sync().unwrap();
    fixture.open_records().write_all_at(&[0x55], 49 * RECORD_SIZE + 200).unwrap();
    let mut record = [0; RECORD_SIZE as usize];
    fixture.open_records().read_exact_at(&mut record, 0).unwrap();
    fixture.open_records().write_all_at(&record, 59 * RECORD_SIZE).unwrap();

    let history = fixture.open_history();
    assert_eq!(history.get_ranges(), [1..=9000], "opening trusts the checkpoint");
    assert_eq!(history.read_range(1, 100).unwrap(), fixture.encode_range(1, 49), "H2");
    assert_eq!((history.get_gaps(9000), history.get_corrupt_record_count()), (vec![50..=50, 60..=60], 2));
    history.insert(&fixture.chain.build_unsigned_range(50..=60)).unwrap();
    assert_eq!(history.read_range(1, 100).unwrap(), fixture.encode_range(1, 100));
}

#[test]
fn recovers_from_damaged_checkpoint_and_truncated_or_deleted_records() {
    let fixture = Fixture::new();
    fixture.open_with_ranges(&[(1, 9000)]).sync().unwrap();
    let checkpoint_path = fixture.directory.path().join("ranges-v1.bin");
    let checkpoint = fs::read(&checkpoint_path).unwrap();
    for damaged in [&[][..], &checkpoint[1..], &[0xff; 20]] {
        fs::write(&checkpoint_path, damaged).unwrap();
        assert_eq!(fixture.open_history().get_ranges(), [1..=9000]);
    }
    fs::write(&checkpoint_path, &checkpoint).unwrap();
    fixture.open_records().set_len(100 * RECORD_SIZE + 7).unwrap();
    // The records that share a block with a missing height have second copies.
    let expected = [1..=100, 500..=500, 8988..=9000];
    assert_eq!(fixture.open_with_ranges(&[(500, 500)]).get_ranges(), expected);
    assert_eq!(fixture.open_history().get_ranges(), expected);
    fs::write(&checkpoint_path, &checkpoint).unwrap();
    fs::remove_file(fixture.get_records_path()).unwrap();
    drop(fixture.open_with_ranges(&[(500, 500)]));
    assert_eq!(fixture.open_history().get_ranges(), [93..=100, 500..=500, 8988..=9000]);
}

#[test]
fn refuses_second_opener_other_anchor_and_other_format() {
    let fixture = Fixture::new();
    let history = fixture.open_with_ranges(&[(1, 1)]);
    let open_with = |chain: &TestChain| History::open(&fixture.directory, &chain.anchor).err().unwrap();
    assert!(matches!(open_with(&fixture.chain), HistoryError::Locked { .. }));
    drop(history);
    assert!(matches!(open_with(&TestChain::new(2, 400)), HistoryError::AnchorMismatch { .. }));
    fs::rename(fixture.get_records_path(), fixture.directory.path().join("certificates-v2-305.bin")).unwrap();
    assert!(matches!(open_with(&fixture.chain), HistoryError::UnsupportedFormat { .. }));
}

#[test]
fn refuses_unaddressable_height() {
    let fixture = Fixture::new();
    let history = fixture.open_with_ranges(&[(1, 1)]);
    let mut certificate = fixture.chain.sign_height(1).into_inner();
    certificate.body.height = u64::MAX;
    let error = history.insert(&[FinalCertificate::from_verified_unchecked(certificate)]).unwrap_err();
    assert!(matches!(error, HistoryError::HeightOutOfRange { height: u64::MAX }));
    assert_eq!(history.get_ranges(), [1..=1]);
}

#[test]
fn locates_every_round() {
    let fixture = Fixture::new();
    let history = fixture.open_with_ranges(&[(1, 35), (50, 69), (75, 75), (80, 100)]);
    let last_height = 95;
    let is_known = |height| height == 0 || history.find_range(height).is_some();
    for round in 0..120 {
        let height = (1..).find(|&height| TestChain::compute_round(height) >= round).unwrap();
        let expected = match TestChain::compute_round(height) == round {
            _ if height > last_height => RoundLocation::Pending,
            true if is_known(height) => RoundLocation::Found { height },
            false if is_known(height) && is_known(height - 1) => {
                RoundLocation::Skipped { next_height: height }
            }
            _ => RoundLocation::Unknown,
        };
        assert_eq!(history.find_round(round, last_height).unwrap(), expected, "round {round}");
    }
}

#[test]
fn serves_readers_during_concurrent_writes_and_syncs() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    let expected = fixture.encode_range(1, 300);
    std::thread::scope(|scope| {
        for step in [7, 11, 13] {
            let (history, fixture, expected) = (&history, &fixture, &expected);
            scope.spawn(move || {
                for height in (0..300).map(|index| index * step % 300 + 1) {
                    history.insert(&fixture.chain.build_unsigned_range(height..=height)).unwrap();
                    let stored = history.read_range(height, 20).unwrap();
                    assert!(!stored.is_empty() && expected[height as usize - 1..].starts_with(&stored));
                    if height % 50 == 0 {
                        history.sync().unwrap();
                        assert!(!history.needs_sync(&(height..=height)), "H3");
                    }
                }
            });
        }
    });
    assert_eq!((history.get_ranges(), history.get_corrupt_record_count()), (vec![1..=300], 0));
}

#[test]
fn rewrites_only_unsynced_records_when_opened() {
    let fixture = Fixture::new();
    for (last_height, expects_rewrite) in [(8192, false), (8224, false), (8256, true)] {
        let history = fixture.open_with_ranges(&[(1, last_height)]);
        if !expects_rewrite {
            history.sync().unwrap();
        }
        drop(history);
        fixture.open_records().set_modified(std::time::UNIX_EPOCH).unwrap();
        let history = fixture.open_history();
        let modified = fixture.open_records().metadata().unwrap().modified().unwrap();
        assert_eq!(modified != std::time::UNIX_EPOCH, expects_rewrite);
        assert_eq!(history.read_range(8190, 100).unwrap(), fixture.encode_range(8190, last_height));
    }
}
