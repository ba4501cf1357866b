//! The data directory of every release opens whole, whichever write of its first start is interrupted.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::rc::Rc;

use fastrand::Rng;
use pelagic_history::History;
use pelagic_simulated_disk::{Crash, SimulatedDisk};
use pelagic_storage::{Journal, Owner, StoppedNode, Wrapping};
use pelagic_types::store::SecretStore;
use walkdir::WalkDir;

use crate::explorer::{Search, StoreResult, Workload, explore_crashes, explore_failures, select_seeds};
use crate::startup::{DATA_PATH, VALIDATOR_PATH, open_directory_of};

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../pelagic/tests/stored-data");
const NEW_RECORD: &[u8] = b"a record of the new release";

/// What a data directory holds besides its journal.
#[derive(PartialEq)]
struct Content {
    blobs: BTreeMap<String, Option<Vec<u8>>>,
    secrets: BTreeMap<String, Vec<u8>>,
    certificates: Vec<Vec<u8>>,
}

impl Content {
    fn read_from(store: &dyn SecretStore, history: Option<&History>) -> StoreResult<Self> {
        let mut content = Self { blobs: BTreeMap::new(), secrets: BTreeMap::new(), certificates: Vec::new() };
        for name in store.list_blobs("")? {
            content.blobs.insert(name.clone(), store.read_blob(&name)?);
        }
        content
            .secrets
            .extend(store.read_secrets()?.into_iter().map(|(name, secret)| (name, secret.to_vec())));
        for (history, heights) in
            history.iter().flat_map(|history| std::iter::repeat(history).zip(history.get_ranges()))
        {
            content.certificates.extend(history.read_range(*heights.start(), heights.count())?);
        }
        Ok(content)
    }
}

#[derive(Clone)]
struct MigrationWorkload {
    owner: Owner,
    content: Rc<Content>,
    records: Rc<Vec<Vec<u8>>>,
    /// The least and the most copies of [`NEW_RECORD`] that follow `records`.
    new_record_counts: (usize, usize),
}

impl Workload for MigrationWorkload {
    type Store = Journal;
    type Step = ();

    fn open_store(&mut self, disk: &SimulatedDisk) -> StoreResult<Journal> {
        let directory = open_directory_of(disk, self.owner, Wrapping::Disabled)?;
        let (journal, records) = directory.open_journal()?;
        assert!(!directory.has_outdated_format()?);
        let count = records.strip_prefix(&self.records[..]).expect("lost commit: of the old release").len();
        let (min_count, max_count) = self.new_record_counts;
        assert!(
            (min_count..=max_count).contains(&count),
            "lost commit: {count} new records, expected {min_count}"
        );
        self.new_record_counts = (count, count);
        // A read-only history verifies no signature, which would dominate the time.
        let (copy, path) = (disk.restart_disk(Crash::Kill).get_disk(), Path::new(DATA_PATH).join("history"));
        let history = directory
            .get_history()
            .map(|history| History::open_read_only_on(&copy, &path, history.get_anchor()));
        let mut content = Content::read_from(&directory, history.transpose()?.as_ref())?;
        // The conversion adds this floor to a directory without a share.
        if !self.content.secrets.keys().any(|name| name.starts_with("share-") || name.starts_with("floor-")) {
            content.secrets.remove("floor-000000000000-0000");
        }
        assert!(content.certificates == self.content.certificates, "lost height");
        assert!(content == *self.content, "lost blob or secret");
        Ok(journal)
    }

    fn begin_step(&mut self, _: &mut Rng) {
        self.new_record_counts.1 += 1;
    }

    fn run_step(&mut self, _: &SimulatedDisk, journal: &mut Journal, (): &()) -> StoreResult<()> {
        journal.commit_records(vec![NEW_RECORD.to_vec()], false)?;
        self.new_record_counts.0 += 1;
        Ok(())
    }
}

fn find_files(directory: &Path, condition: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().map(Result::unwrap);
    entries
        .filter(|entry| condition(&entry.file_name().to_string_lossy()))
        .map(|entry| entry.into_path())
        .collect()
}

/// Explores one validator of each archive whose path contains `release`. `seed` selects it.
fn explore_release(release: &str, archive_interval: usize) {
    let mut archives = find_files(Path::new(ARCHIVE_DIRECTORY), |name| name.contains(".tar."));
    archives.retain(|path| path.strip_prefix(ARCHIVE_DIRECTORY).unwrap().to_string_lossy().contains(release));
    assert!(!archives.is_empty(), "no archive of {release}");
    for seed in select_seeds(1) {
        for (index, archive) in archives.iter().enumerate() {
            // The stopped network of each release is always among them.
            if archive.extension().is_some_and(|extension| extension == "gz")
                || (index + seed as usize).is_multiple_of(archive_interval)
            {
                explore_archive(archive, seed);
            }
        }
    }
}

fn explore_archive(archive: &Path, seed: u64) {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        Command::new("tar")
            .arg("-xf")
            .arg(archive)
            .arg("-C")
            .arg(directory.path())
            .status()
            .unwrap()
            .success()
    );
    let format_paths = find_files(directory.path(), |name| name == "format.json");
    let format_path = &format_paths[seed as usize % format_paths.len()];
    let data_path = format_path.parent().unwrap();
    println!("{} of {}", data_path.strip_prefix(directory.path()).unwrap().display(), archive.display());
    let disk = SimulatedDisk::new(seed);
    disk.import_directory(data_path.parent().unwrap(), Path::new(VALIDATOR_PATH)).unwrap();
    // This reads the old format, and changes no file.
    let node = StoppedNode::open(data_path).unwrap();
    let workload = MigrationWorkload {
        owner: serde_json::from_slice(&std::fs::read(format_path).unwrap()).unwrap(),
        content: Rc::new(Content::read_from(node.get_store(), node.get_history()).unwrap()),
        records: Rc::new(node.get_journal_records().to_vec()),
        new_record_counts: (0, 0),
    };
    let search = Search { step_count: 1, second_crash_interval: 50 };
    explore_crashes(&workload, &disk, search, seed);
    explore_failures(&workload, &disk, search, seed);
}

#[test]
fn directories_of_0_1_survive_a_crash_or_failure_at_any_write() {
    explore_release("-0.1.0", 8);
}

#[test]
fn directories_of_0_2_survive_a_crash_or_failure_at_any_write() {
    explore_release("-0.2.0", 3);
}

#[test]
fn directories_of_0_3_survive_a_crash_or_failure_at_any_write() {
    explore_release("-0.3.0", 1);
}

#[test]
fn directories_of_versions_5_and_6_survive_a_crash_or_failure_at_any_write() {
    explore_release("-3b399a55", 1);
    explore_release("-27a766a0", 1);
}
