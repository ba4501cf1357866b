//! A stored secret survives every crash, and an erased one is on no block of the medium, not even a freed one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use fastrand::Rng;
use pelagic_files::{Disk, FileError};
use pelagic_simulated_disk::SimulatedDisk;
use pelagic_storage::{DataDirectory, KeyVault, Wrapping, WrappingKey, WrappingKeys};
use pelagic_types::store::SecretStore;

use crate::explorer::{Search, StoreResult, Workload, explore_crashes, explore_failures, select_seeds};
use crate::startup::{create_owner, open_directory_of};

/// The secrets whose indices are in use at one time. The protocol may store one again, but never with another content.
const ACTIVE_COUNT: usize = 2;
const VAULT_PATH: &str = "/vault";

#[derive(Clone, Default)]
struct SecretWorkload {
    /// Whether each secret may be present, absent, or either.
    permitted: BTreeMap<usize, BTreeSet<bool>>,
    erased: BTreeSet<usize>,
    /// If set, it is whether the next start wraps the secrets or unwraps them. Each completed start inverts it.
    is_wrapped: Option<bool>,
}

/// Keeps each key in a file, so that the crash points include those of the vault.
struct FileVault(Disk);

impl KeyVault for FileVault {
    fn create_key(&self, id: &str) -> Result<WrappingKey, FileError> {
        let path = Path::new(VAULT_PATH).join(id);
        if !self.0.path_exists(&path)? {
            self.0.replace_file(&path, id.as_bytes())?;
        }
        self.read_key(id)
    }

    fn read_key(&self, id: &str) -> Result<WrappingKey, FileError> {
        Ok(WrappingKey::new(self.0.read_file(&Path::new(VAULT_PATH).join(id), 32)?.try_into().unwrap()))
    }

    fn destroy_key(&self, id: &str) -> Result<(), FileError> {
        self.0.delete_file(&Path::new(VAULT_PATH).join(id))?;
        self.0.sync_directory(Path::new(VAULT_PATH))
    }

    fn list_ids(&self) -> Result<BTreeSet<String>, FileError> {
        // A vault shows only durable changes.
        self.0.create_directory(Path::new(VAULT_PATH))?;
        self.0.sync_directory(Path::new(VAULT_PATH))?;
        Ok(self
            .0
            .list_directory(Path::new(VAULT_PATH))?
            .into_iter()
            .filter(|name| name.len() == 32)
            .collect())
    }

    fn get_program(&self) -> &Path {
        Path::new(VAULT_PATH)
    }
}

#[derive(Debug)]
enum Step {
    Write(usize),
    Erase(Vec<usize>),
}

fn derive_secret(index: usize) -> (String, [u8; 32]) {
    let mut content = [0; 32];
    Rng::with_seed(index as u64).fill(&mut content);
    (format!("seed-{index:012}-0000"), content)
}

impl SecretWorkload {
    fn from_seed(seed: u64) -> Self {
        Self { is_wrapped: [None, Some(true), Some(false)][seed as usize % 3], ..Self::default() }
    }

    fn assert_erased(&self, disk: &SimulatedDisk) {
        for &index in &self.erased {
            assert!(!disk.contains_bytes(&derive_secret(index).1), "leaked secret: {index} is on the medium");
        }
    }
}

impl Workload for SecretWorkload {
    type Store = DataDirectory;
    type Step = Step;

    fn open_store(&mut self, disk: &SimulatedDisk) -> StoreResult<DataDirectory> {
        let read_keys = || WrappingKeys::read_from(Box::new(FileVault(disk.get_disk())), create_owner());
        let wrapping = match self.is_wrapped {
            None => Wrapping::Disabled,
            Some(true) => Wrapping::Enabled(read_keys()?),
            Some(false) => Wrapping::Unwrapping(read_keys()?),
        };
        let directory = open_directory_of(disk, create_owner(), wrapping)?;
        self.is_wrapped = self.is_wrapped.map(|is_wrapped| !is_wrapped);
        let mut secrets = BTreeMap::from_iter(directory.read_secrets()?);
        for (&index, permitted) in &mut self.permitted {
            let (name, expected) = derive_secret(index);
            let is_present =
                secrets.remove(&name).inspect(|content| assert_eq!(content[..], expected)).is_some();
            assert!(
                permitted.contains(&is_present),
                "lost secret or erasure: {index} has is_present {is_present}"
            );
            *permitted = [is_present].into();
        }
        assert!(secrets.is_empty(), "unknown secrets: {:?}", secrets.keys());
        self.assert_erased(disk);
        Ok(directory)
    }

    fn begin_step(&mut self, rng: &mut Rng) -> Step {
        let index =
            (0..).filter(|index| !self.erased.contains(index)).nth(rng.usize(..ACTIVE_COUNT)).unwrap();
        let is_write = rng.u8(..3) > 0;
        self.permitted.entry(index).or_insert([false].into()).insert(is_write);
        if is_write {
            return Step::Write(index);
        }
        // An erasure of the higher active secret includes the lower one.
        let indices = Vec::from_iter((0..=index).filter(|index| !self.erased.contains(index)));
        indices.iter().for_each(|index| _ = self.permitted.entry(*index).or_default().insert(false));
        Step::Erase(indices)
    }

    fn run_step(
        &mut self,
        disk: &SimulatedDisk,
        directory: &mut DataDirectory,
        step: &Step,
    ) -> StoreResult<()> {
        match *step {
            Step::Write(index) => {
                let (name, content) = derive_secret(index);
                directory.write_secret(&name, &content)?;
                self.permitted.insert(index, [true].into());
            }
            Step::Erase(ref indices) => {
                let names = Vec::from_iter(indices.iter().map(|index| derive_secret(*index).0));
                directory.erase_secrets(&Vec::from_iter(names.iter().map(String::as_str)))?;
                self.permitted.extend(indices.iter().map(|index| (*index, [false].into())));
                self.erased.extend(indices);
                self.assert_erased(disk);
            }
        }
        Ok(())
    }
}

const SEARCH: Search = Search { step_count: 10, second_crash_interval: 10 };

#[test]
fn crash_at_any_write_loses_and_leaks_no_secret() {
    select_seeds(3).for_each(|seed| {
        explore_crashes(&SecretWorkload::from_seed(seed), &SimulatedDisk::new(0), SEARCH, seed)
    });
}

#[test]
fn failure_of_any_write_loses_and_leaks_no_secret() {
    select_seeds(3).for_each(|seed| {
        explore_failures(&SecretWorkload::from_seed(seed), &SimulatedDisk::new(0), SEARCH, seed)
    });
}

/// A refresh supersedes a key, a floor and a share. A busy disk takes a quarter of a second per sync.
#[test]
fn erasure_of_three_secrets_takes_nine_syncs() {
    let disk = SimulatedDisk::new(0);
    let directory = open_directory_of(&disk, create_owner(), Wrapping::Disabled).unwrap();
    let secrets = [0, 1, 2].map(derive_secret);
    secrets.iter().for_each(|(name, content)| directory.write_secret(name, content).unwrap());
    disk.set_sync_duration(Duration::from_secs(1));
    let started_at = disk.get_disk().read_clock();
    directory.erase_secrets(&secrets.each_ref().map(|(name, _)| name.as_str())).unwrap();
    assert_eq!((disk.get_disk().read_clock() - started_at).as_secs(), 9);
    assert!(secrets.iter().all(|(_, content)| !disk.contains_bytes(content)));
}
