//! A blob is replaced atomically and durably, and a control log never shrinks.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use pelagic_simulated_disk::SimulatedDisk;
use pelagic_storage::DataDirectory;
use pelagic_types::store::Store;

use crate::explorer::{Search, StoreResult, Workload, explore_crashes, explore_failures, select_seeds};
use crate::startup::{DATA_PATH, open_directory};

const LOG_NAME: &str = "log-1";
const NAMES: [&str; 3] = ["entry-a", "entry-b", LOG_NAME];

/// The size of a blob and the value of each of its bytes, unless it is missing.
type Version = Option<(usize, u8)>;

#[derive(Clone)]
struct BlobWorkload {
    permitted: BTreeMap<&'static str, BTreeSet<Version>>,
}

impl BlobWorkload {
    fn new() -> Self {
        Self { permitted: NAMES.map(|name| (name, [None].into())).into() }
    }
}

impl Workload for BlobWorkload {
    type Store = DataDirectory;
    type Step = (&'static str, Version);

    fn open_store(&mut self, disk: &SimulatedDisk) -> StoreResult<DataDirectory> {
        let (directory, mut expected_names) = (open_directory(disk)?, BTreeSet::new());
        for (name, permitted) in &mut self.permitted {
            let content = directory.read_blob(name)?;
            let version = content.as_ref().map(|content| (content.len(), content[0]));
            assert!(
                permitted.contains(&version),
                "lost blob: {name} is {version:?}, expected one of {permitted:?}"
            );
            assert!(content == version.map(|(size, byte)| vec![byte; size]), "{name} mixes two versions");
            expected_names.extend(content.map(|_| name.to_string()));
            *permitted = [version].into();
        }
        assert_eq!(BTreeSet::from_iter(directory.list_blobs("")?), expected_names);
        let files = disk.list_files(format!("{DATA_PATH}/blobs"));
        assert!(
            files.iter().all(|(path, _)| path.extension().is_none_or(|extension| extension != "tmp")),
            "{files:?}"
        );
        Ok(directory)
    }

    fn begin_step(&mut self, rng: &mut Rng) -> Self::Step {
        let name = NAMES[rng.usize(..NAMES.len())];
        // The largest size is synced in chunks.
        let size = if rng.u8(..40) == 0 && name != LOG_NAME { 700_000 } else { rng.usize(1..9000) };
        let version = (name == LOG_NAME || rng.u8(..4) > 0).then(|| (size, rng.u8(..)));
        let permitted = self.permitted.get_mut(name).expect("it is one of NAMES");
        if name != LOG_NAME
            || permitted.first().expect("it is never empty").is_none_or(|stored| stored.0 <= size)
        {
            permitted.insert(version);
        }
        (name, version)
    }

    fn run_step(
        &mut self,
        _: &SimulatedDisk,
        directory: &mut DataDirectory,
        step: &Self::Step,
    ) -> StoreResult<()> {
        let &(name, version) = step;
        // A deleted blob may reappear.
        let Some((size, byte)) = version else { return Ok(directory.delete_blob(name)?) };
        let content = vec![byte; size];
        if name != LOG_NAME && byte % 2 == 0 {
            directory.write_blob_parts(name, &mut content.chunks(size.div_ceil(5)).map(<[u8]>::to_vec))?;
        } else {
            directory.write_blob(name, &content)?;
        }
        let permitted = self.permitted.get_mut(name).expect("it is one of NAMES");
        if permitted.contains(&version) {
            *permitted = [version].into();
        }
        Ok(())
    }
}

const SEARCH: Search = Search { step_count: 15, second_crash_interval: 10 };

#[test]
fn crash_at_any_write_loses_no_blob() {
    select_seeds(3)
        .for_each(|seed| explore_crashes(&BlobWorkload::new(), &SimulatedDisk::new(0), SEARCH, seed));
}

#[test]
fn failure_of_any_write_loses_no_blob() {
    select_seeds(3)
        .for_each(|seed| explore_failures(&BlobWorkload::new(), &SimulatedDisk::new(0), SEARCH, seed));
}
