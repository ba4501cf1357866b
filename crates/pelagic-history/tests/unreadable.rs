//! A read error destroys no record, whether it is transient or permanent (H6).

mod support;

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use pelagic_history::{History, HistoryError};
use pelagic_test_support::TestChain;
use tempfile::TempDir;

const RECORD_SIZE: usize = 309;

struct Fixture {
    chain: TestChain,
    directory: TempDir,
    trigger_path: PathBuf,
}

impl Fixture {
    /// Runs the calling test in a child process with `read_faults.c`, and returns a fixture only there.
    fn create_in_child() -> Option<Self> {
        let (directory, trigger_path) = support::run_in_child("read_faults.c")?;
        Some(Self { chain: TestChain::new(1, 400), directory, trigger_path })
    }

    fn open_history(&self) -> History {
        History::open(&self.directory, &self.chain.anchor).unwrap()
    }

    fn store_heights(&self, history: &History, heights: RangeInclusive<u64>) {
        for certificate in self.chain.build_unsigned_range(heights) {
            history.insert(&[certificate]).unwrap();
            history.sync().unwrap();
        }
    }

    fn run_with_read_errors<T>(&self, run: impl FnOnce() -> T) -> T {
        fs::write(&self.trigger_path, "").unwrap();
        let result = run();
        fs::remove_file(&self.trigger_path).unwrap();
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
        let content = fs::read(self.directory.path().join("certificates-v1-305.bin")).unwrap();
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
    let Some(fixture) = Fixture::create_in_child() else { return };
    fixture.store_heights(&fixture.open_history(), 1..=20);
    let history = fixture.open_history();
    fixture.run_with_read_errors(|| fixture.store_heights(&history, 21..=45));
    drop(history);
    fixture.assert_stored(&fixture.open_history(), 1..=45);
    fixture.assert_written(45);
}

#[test]
fn partial_repair_during_a_read_error_destroys_no_other_record() {
    let Some(fixture) = Fixture::create_in_child() else { return };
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
    let Some(fixture) = Fixture::create_in_child() else { return };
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
    let Some(fixture) = Fixture::create_in_child() else { return };
    let history = fixture.open_history();
    for heights in [1..=19, 23..=45, 49..=70] {
        fixture.store_heights(&history, heights);
    }
    drop(history);
    // Without the copies, the neighbors of both gaps are unknown.
    for index in 0..4 {
        fs::remove_file(fixture.directory.path().join(format!("synced-{index}.bin"))).unwrap();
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
    let Some(fixture) = Fixture::create_in_child() else { return };
    let history = fixture.open_history();
    fixture.store_heights(&history, 1..=20);
    fixture.run_with_read_errors(|| {
        fixture.store_heights(&history, 21..=24);
        drop(history);
        fs::write(&fixture.trigger_path, "synced-").unwrap();
        let result = History::open(&fixture.directory, &fixture.chain.anchor);
        assert!(matches!(result, Err(HistoryError::UnreadableSnapshots { .. })));
    });
    fixture.assert_stored(&fixture.open_history(), 1..=24);
}

#[test]
fn unreadable_anchor_and_records_are_no_other_chain() {
    let Some(fixture) = Fixture::create_in_child() else { return };
    fixture.store_heights(&fixture.open_history(), 1..=20);
    let message = fixture.run_with_read_errors(|| {
        fs::write(&fixture.trigger_path, "anchor.json").unwrap();
        History::open(&fixture.directory, &fixture.chain.anchor).err().unwrap().to_string()
    });
    assert!(
        message.starts_with("cannot read") && message.contains("anchor.json: Input/output error"),
        "{message}"
    );
    fixture.assert_stored(&fixture.open_history(), 1..=20);
}

#[test]
fn torn_write_of_a_deferred_record_loses_no_other_height() {
    let Some(fixture) = Fixture::create_in_child() else { return };
    let history = fixture.open_history();
    fixture.store_heights(&history, 1..=60);
    fixture.run_with_read_errors(|| {
        assert_eq!(history.read_certificate(20).unwrap(), None);
        fixture.store_heights(&history, 20..=20);
    });
    history.reread_missing_records().unwrap();
    drop(history);
    // A power loss destroys the block of height 20, which no sync has followed.
    let path = fixture.directory.path().join("certificates-v1-305.bin");
    let mut content = fs::read(&path).unwrap();
    content[4096..8192].fill(0x5a);
    fs::write(path, content).unwrap();
    fixture.assert_stored(&fixture.open_history(), 1..=60);
}
