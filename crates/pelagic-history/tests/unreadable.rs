//! A read error destroys no record, whether it is transient or permanent (H6).

use std::ops::RangeInclusive;
use std::path::Path;

use pelagic_files::BLOCK_SIZE;
use pelagic_history::{History, HistoryError};
use pelagic_simulated_disk::{Damage, OperationKind, SimulatedDisk};
use pelagic_test_support::TestChain;
use rustix::io::Errno;

const RECORD_SIZE: usize = 309;
const RECORDS_PATH: &str = "/history/certificates-v1-305.bin";

struct Fixture {
    chain: TestChain,
    disk: SimulatedDisk,
}

impl Fixture {
    fn new() -> Self {
        Self { chain: TestChain::new(1, 400), disk: SimulatedDisk::new(0) }
    }

    fn try_open_history(&self) -> Result<History, HistoryError> {
        History::open_on(&self.disk.get_disk(), Path::new("/history"), &self.chain.anchor)
    }

    fn open_history(&self) -> History {
        self.try_open_history().unwrap()
    }

    /// Fails each read of the files whose path contains one of `names`. The kernel must read a block to change a part of it.
    fn fail_reads(&self, names: &'static [&str]) {
        self.disk.set_interceptor(|operation| {
            let is_partial = !(operation.range.start | operation.range.end).is_multiple_of(BLOCK_SIZE as u64);
            let needs_read = operation.kind == OperationKind::Read || is_partial;
            let is_faulty = names.iter().any(|name| operation.path.to_string_lossy().contains(name));
            if needs_read && is_faulty { Err(Errno::IO.into()) } else { Ok(()) }
        });
    }

    fn store_heights(&self, history: &History, heights: RangeInclusive<u64>) {
        for certificate in self.chain.build_unsigned_range(heights) {
            history.insert(&[certificate]).unwrap();
            history.sync().unwrap();
        }
    }

    fn run_with_read_errors<T>(&self, run: impl FnOnce() -> T) -> T {
        self.fail_reads(&[RECORDS_PATH]);
        let result = run();
        self.disk.clear_interceptor();
        result
    }

    #[track_caller]
    fn assert_stored(&self, history: &History, heights: RangeInclusive<u64>) {
        let expected = self.chain.build_unsigned_range(heights.clone());
        let actual = history.read_range(*heights.start(), expected.len()).unwrap();
        let is_equal = actual.into_iter().eq(expected.iter().map(|certificate| certificate.encode()));
        assert!(is_equal, "expected {heights:?}, stored {:?}", history.get_ranges());
    }

    /// Asserts that the record file itself, without any copy, holds the heights up to `last_height`.
    #[track_caller]
    fn assert_written(&self, last_height: u64) {
        let content = self.disk.get_disk().read_file(Path::new(RECORDS_PATH), u64::MAX).unwrap();
        for (index, certificate) in self.chain.build_unsigned_range(1..=last_height).iter().enumerate() {
            assert!(
                content[index * RECORD_SIZE..].starts_with(&certificate.encode()),
                "height {}",
                index + 1
            );
        }
    }
}

#[test]
fn append_during_a_read_error_loses_no_synced_height() {
    let fixture = Fixture::new();
    fixture.store_heights(&fixture.open_history(), 1..=20);
    let history = fixture.open_history();
    fixture.run_with_read_errors(|| fixture.store_heights(&history, 21..=45));
    drop(history);
    fixture.assert_stored(&fixture.open_history(), 1..=45);
    fixture.assert_written(45);
}

#[test]
fn partial_repair_during_a_read_error_destroys_no_other_record() {
    let fixture = Fixture::new();
    let mut history = fixture.open_history();
    fixture.store_heights(&history, 1..=60);
    history = fixture.run_with_read_errors(|| {
        assert_eq!(history.read_certificate(20).unwrap(), None);
        fixture.store_heights(&history, 20..=20);
        fixture.assert_stored(&history, 20..=20);
        drop(history);
        let history = fixture.open_history();
        fixture.assert_stored(&history, 20..=20);
        history
    });
    drop(history);
    fixture.assert_stored(&fixture.open_history(), 1..=60);
}

#[test]
fn rereads_the_heights_that_a_read_error_has_hidden() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    history.insert(&fixture.chain.build_unsigned_range(1..=5000)).unwrap();
    fixture.run_with_read_errors(|| {
        assert!(history.read_range(1, 5000).unwrap().is_empty());
        history.reread_missing_records().unwrap();
        assert_eq!(history.find_range(1), None);
    });
    (0..2).for_each(|_| history.reread_missing_records().unwrap());
    fixture.assert_stored(&history, 1..=5000);
}

#[test]
fn writes_a_deferred_record_once_its_block_is_readable_or_known() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    for heights in [1..=19, 23..=45, 49..=70] {
        fixture.store_heights(&history, heights);
    }
    drop(history);
    // Without the copies, the neighbors of both gaps are unknown.
    for index in 0..4 {
        fixture.disk.get_disk().delete_file(Path::new(&format!("/history/synced-{index}.bin"))).unwrap();
    }
    let history = fixture.run_with_read_errors(|| {
        let history = fixture.open_history();
        fixture.store_heights(&history, 14..=27);
        fixture.store_heights(&history, 46..=48);
        history
    });
    fixture.assert_written(45);
    history.reread_missing_records().unwrap();
    fixture.assert_written(70);
    fixture.assert_stored(&history, 1..=70);
}

#[test]
fn start_with_unreadable_copies_fails_and_keeps_the_deferred_records() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    fixture.store_heights(&history, 1..=20);
    fixture.run_with_read_errors(|| {
        fixture.store_heights(&history, 21..=24);
        drop(history);
        fixture.fail_reads(&[RECORDS_PATH, "synced-"]);
        let result = fixture.try_open_history();
        assert!(matches!(result, Err(HistoryError::UnreadableSnapshots { .. })));
    });
    fixture.assert_stored(&fixture.open_history(), 1..=24);
}

#[test]
fn unreadable_anchor_and_records_are_no_other_chain() {
    let fixture = Fixture::new();
    fixture.store_heights(&fixture.open_history(), 1..=20);
    let message = fixture.run_with_read_errors(|| {
        fixture.fail_reads(&[RECORDS_PATH, "anchor.json"]);
        fixture.try_open_history().err().unwrap().to_string()
    });
    assert!(
        message.starts_with("cannot read") && message.contains("anchor.json: Input/output error"),
        "{message}"
    );
    fixture.assert_stored(&fixture.open_history(), 1..=20);
}

#[test]
fn torn_write_of_a_deferred_record_loses_no_other_height() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    fixture.store_heights(&history, 1..=60);
    fixture.run_with_read_errors(|| {
        assert_eq!(history.read_certificate(20).unwrap(), None);
        fixture.store_heights(&history, 20..=20);
    });
    history.reread_missing_records().unwrap();
    drop(history);
    // A power loss destroys the block of height 20, which no sync has followed.
    fixture.disk.sync_everything();
    fixture.disk.damage_block(RECORDS_PATH, 1, Damage::Garbage);
    fixture.assert_stored(&fixture.open_history(), 1..=60);
}

#[test]
fn reread_takes_no_copy_in_memory_for_a_corrupt_record() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    [1..=1, 23..=26].into_iter().for_each(|heights| fixture.store_heights(&history, heights));
    fixture.disk.damage_block(RECORDS_PATH, 0, Damage::Garbage);
    assert_eq!(history.read_certificate(1).unwrap(), None);
    // The last record of block 0 ends in this one, so a read of that block's records meets an error.
    fixture.disk.damage_block(RECORDS_PATH, 1, Damage::Unreadable);
    history.reread_missing_records().unwrap();
    assert_eq!(history.find_range(1), None);
}

#[test]
fn power_loss_during_the_syncs_of_both_callers_does_not_prevent_the_start() {
    let fixture = Fixture::new();
    fixture.store_heights(&fixture.open_history(), 1..=2);
    // These receive the next snapshots of the reader and the writer, and each completion.
    fixture.disk.get_disk().replace_file(Path::new("/history/synced-3.bin"), b"torn").unwrap();
    fixture.disk.sync_everything();
    for index in [1, 3, 4] {
        fixture.disk.damage_block(format!("/history/synced-{index}.bin"), 0, Damage::Unreadable);
    }
    fixture.assert_stored(&fixture.open_history(), 1..=2);
}

#[test]
fn corrupt_record_beside_an_unreadable_block_becomes_missing() {
    let fixture = Fixture::new();
    let history = fixture.open_history();
    [15..=17, 30..=32].into_iter().for_each(|heights| fixture.store_heights(&history, heights));
    fixture.disk.damage_block(RECORDS_PATH, 1, Damage::Garbage);
    fixture.disk.damage_block(RECORDS_PATH, 2, Damage::Unreadable);
    assert_eq!(history.read_certificate(15).unwrap(), None);
    assert_eq!(history.get_ranges(), [30..=32]);
}
