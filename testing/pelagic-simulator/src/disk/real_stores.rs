//! Runs the product's journal, history, blobs and secrets on a simulated disk, behind the [`Contents`] that the checker reads.
//!
//! Every write goes to both, and every read must agree. At a crash, the real stores decide what survives: they must keep
//! what the contents count as durable, and the contents take over the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;

use fastrand::Rng;
use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_history::History;
use pelagic_protocol::{Bytes, PeerId, SecretStore, Store};
use pelagic_simulated_disk::{Crash, CrashPoint, SimulatedDisk};
use pelagic_storage::{DataDirectory, Journal, Owner, RecordLocation, Wrapping};

use super::{Contents, Write};

const DATA_PATH: &str = "/data";
const CRASHES: [Crash; 5] =
    [Crash::Kill, Crash::DropUnsynced, Crash::DestroyUnsynced, Crash::Random, Crash::Random];

type StoreResult<T> = Result<T, Box<dyn Error>>;

/// The real stores of a disk, if it has any. A copy of the disk has none.
#[derive(Default)]
pub(super) struct RealStoresSlot(pub(super) Option<Box<RealStores>>);

impl Clone for RealStoresSlot {
    fn clone(&self) -> Self {
        Self(None)
    }
}

pub(super) struct RealStores {
    disk: SimulatedDisk,
    directory: DataDirectory,
    journal: Journal,
    /// What `journal` held when it was opened.
    recovered_records: Vec<Vec<u8>>,
    rng: Rng,
}

#[track_caller]
fn expect_success<T>(result: Result<T, impl Into<Box<dyn Error>>>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("storage: a real store failed: {}", error.into()),
    }
}

impl Contents {
    /// Creates real stores with these contents, unless they exist.
    pub fn attach_real_stores(&mut self, anchor: Option<&TrustAnchor>, seed: u64) {
        if self.real_stores.0.is_none() {
            let mut stores = expect_success(RealStores::open(SimulatedDisk::new(seed), Rng::with_seed(seed)));
            expect_success(stores.import_contents(self, anchor));
            self.real_stores.0 = Some(Box::new(stores));
        }
        anchor.inspect(|anchor| self.bind_anchor(anchor));
    }

    pub fn has_real_stores(&self) -> bool {
        self.real_stores.0.is_some()
    }

    /// Lets the real history open.
    pub fn bind_anchor(&self, anchor: &TrustAnchor) {
        if let Some(stores) =
            self.real_stores.0.as_ref().filter(|stores| stores.directory.get_history().is_none())
        {
            expect_success(stores.directory.bind_anchor(anchor));
        }
    }

    /// Crashes the real stores between two writes.
    pub fn crash_real_stores(&mut self) {
        let stores = self.real_stores.0.as_mut().expect("the disk has real stores");
        stores.restart_at(&stores.disk.capture_crash_point());
        self.adopt_recovery();
    }

    /// Crashes the real stores, if there are any, during `write`. Returns whether it has taken effect.
    pub fn interrupt_write(&mut self, write: Write) -> bool {
        let Some(disk) = self.real_stores.0.as_ref().map(|stores| stores.disk.clone()) else { return false };
        let ((), mut points) = disk.record_crash_points(|| self.mirror_write(write));
        points.push(disk.capture_crash_point());
        let stores = self.real_stores.0.as_mut().expect("the disk has real stores");
        let index = stores.rng.usize(..points.len());
        stores.restart_at(&points[index]);
        let has_taken_effect = match write {
            Write::Journal(write) => {
                let preceding = if write.replace { &[][..] } else { &self.journal };
                // An unchanged journal does not show that the write, or its sync of the history, has begun.
                stores.recovered_records != self.journal
                    && stores.recovered_records == [preceding, &write.records].concat()
            }
            Write::Blob(name, content) => stores.read_blob(name).as_deref() == Some(content),
            Write::BlobDeletion(name) => stores.read_blob(name).is_none(),
            Write::Secret(name, content) => {
                stores.read_secrets().get(name).is_some_and(|stored| stored == content)
            }
            Write::SecretErasure(name) => !stores.read_secrets().contains_key(name),
        };
        if has_taken_effect {
            self.change_contents(write);
        }
        self.adopt_recovery();
        has_taken_effect
    }

    pub(super) fn mirror_write(&mut self, write: Write) {
        let is_damaged = matches!(write, Write::Blob(name, _) if self.is_blob_damaged(name));
        if let Some(stores) = &mut self.real_stores.0 {
            expect_success(stores.apply_write(write, is_damaged));
        }
    }

    /// It precedes the insertion into the contents. Returns the variants that the real history has stored instead.
    pub(super) fn mirror_insertion(&mut self, certificates: &[FinalCertificate]) -> Vec<Certificate> {
        let Some(history) = self.get_real_history() else { return Vec::new() };
        let is_damaged = |height| !self.history.contains_key(&height) && history.find_range(height).is_some();
        // The real history still has the record that a fault has removed, and would not take another variant of it.
        if certificates.iter().any(|certificate| is_damaged(certificate.body.height)) {
            let anchor = history.get_anchor().clone();
            let seed = self.real_stores.0.take().expect("the disk has real stores").rng.u64(..);
            self.attach_real_stores(Some(&anchor), seed);
        }
        let variants = certificates
            .iter()
            .flat_map(|certificate| self.list_lost_variants(std::slice::from_ref(&**certificate)))
            .collect();
        expect_success(self.get_real_history().expect("the disk has real stores").insert(certificates));
        variants
    }

    /// See [`Store::list_lost_variants`]. Each must be a record that a crash has dropped from this disk.
    pub(super) fn list_lost_variants(&self, certificates: &[Certificate]) -> Vec<Certificate> {
        let Some(stores) = &self.real_stores.0 else { return Vec::new() };
        let variants = expect_success(stores.directory.list_lost_variants(certificates));
        for variant in &variants {
            assert!(
                self.dropped_records.contains(&variant.encode()[..]),
                "storage: the real history restores a variant of height {} that no crash has dropped",
                variant.body.height
            );
        }
        variants
    }

    /// Checks `expected`, which the contents have returned for the intact blob `name`.
    pub(super) fn compare_blob(&self, name: &str, expected: Option<&[u8]>) {
        if let Some(stores) = &self.real_stores.0 {
            assert!(stores.read_blob(name).as_deref() == expected, "storage: the real blob {name} differs");
        }
    }

    /// Checks `expected`, which the contents have returned from `from_height`.
    pub(super) fn compare_history(&self, from_height: u64, expected: &[Vec<u8>]) {
        if let Some(stores) = &self.real_stores.0 {
            let actual = expect_success(stores.directory.read_history(from_height, expected.len()));
            assert!(actual == expected, "storage: the real history differs from height {from_height}");
        }
    }

    fn get_real_history(&self) -> Option<&History> {
        Some(
            self.real_stores
                .0
                .as_ref()?
                .directory
                .get_history()
                .expect("an anchor precedes every certificate"),
        )
    }

    /// The real stores keep the intact version of such a blob.
    fn is_blob_damaged(&self, name: &str) -> bool {
        self.corrupt_blobs.contains(name) || self.missing_blobs.contains(name)
    }

    /// Checks what the real stores have recovered, and takes over what was not durable.
    fn adopt_recovery(&mut self) {
        let stores = self.real_stores.0.take().expect("the disk has real stores");
        assert!(stores.recovered_records == self.journal, "storage: the real journal differs after a crash");
        assert!(stores.read_secrets() == self.secrets, "storage: the real secrets differ after a crash");
        let mut names = BTreeSet::from_iter(expect_success(stores.directory.list_blobs("")));
        for (name, expected) in &self.blobs {
            names.remove(&**name);
            let is_kept = self.is_blob_damaged(name) || stores.read_blob(name).as_deref() == Some(expected);
            assert!(is_kept, "storage: the real blob {name} differs after a crash");
        }
        // A deletion is not durable.
        for name in names {
            self.blobs.insert(name.as_str().into(), stores.read_blob(&name).expect("it is listed").into());
            self.blob_order.insert(0, name.into());
        }
        let unsynced_heights = std::mem::take(&mut self.unsynced_heights);
        self.history.retain(|&height, record| {
            let is_kept =
                stores.directory.get_history().is_some_and(|history| history.find_range(height).is_some());
            assert!(
                is_kept || unsynced_heights.contains(&height),
                "storage: height {height} is lost after a crash"
            );
            self.dropped_records.extend((!is_kept).then(|| record.clone()));
            is_kept
        });
        self.real_stores.0 = Some(stores);
    }
}

impl RealStores {
    /// Makes the calls of a starting node.
    fn open(disk: SimulatedDisk, rng: Rng) -> StoreResult<Self> {
        let (handle, path) = (disk.get_disk(), Path::new(DATA_PATH));
        handle.create_directory(path)?;
        let owner = Owner { genesis_hash: Bytes([0; 32]), transport_key: PeerId([0; 32]) };
        let directory = DataDirectory::open_on(&handle, path, owner)?;
        if let Some(anchor) = directory.read_anchor()? {
            directory.bind_anchor(&anchor)?;
        }
        let location = RecordLocation { prefix: "/identity".into(), is_writable: true };
        directory.open_secrets(owner, vec![location], Wrapping::Disabled)?;
        let (journal, recovered_records) = directory.open_journal()?;
        Ok(Self { disk, directory, journal, recovered_records, rng })
    }

    fn import_contents(&mut self, contents: &Contents, anchor: Option<&TrustAnchor>) -> StoreResult<()> {
        // The history keeps the blobs of its segments.
        anchor.map(|anchor| self.directory.bind_anchor(anchor)).transpose()?;
        contents.blobs.iter().try_for_each(|(name, blob)| self.directory.write_blob(name, blob))?;
        contents.secrets.iter().try_for_each(|(name, secret)| self.directory.write_secret(name, secret))?;
        self.journal.commit_records(contents.journal.clone(), true)?;
        let Some(history) = self.directory.get_history() else { return Ok(()) };
        for encoded in contents.history.values() {
            history.insert(&[FinalCertificate::from_verified_unchecked(Certificate::decode(encoded)?)])?;
        }
        Ok(history.sync()?)
    }

    fn restart_at(&mut self, point: &CrashPoint) {
        let disk = point.restart_disk(CRASHES[self.rng.usize(..CRASHES.len())], self.rng.u64(..));
        *self = expect_success(Self::open(disk, self.rng.fork()));
    }

    fn apply_write(&mut self, write: Write, is_damaged: bool) -> StoreResult<()> {
        match write {
            Write::Journal(write) => {
                if let Some(history) = self.directory.get_history().filter(|_| write.sync_history) {
                    history.sync_as_writer()?;
                }
                self.journal.commit_records(write.records.clone(), write.replace)?;
            }
            Write::Blob(name, content) => {
                // A shorter log replaces only a damaged one.
                if is_damaged {
                    self.directory.delete_blob(name)?;
                }
                self.directory.write_blob(name, content)?;
            }
            Write::BlobDeletion(name) => self.directory.delete_blob(name)?,
            Write::Secret(name, content) => self.directory.write_secret(name, content)?,
            Write::SecretErasure(name) => self.directory.erase_secret(name)?,
        }
        Ok(())
    }

    fn read_blob(&self, name: &str) -> Option<Vec<u8>> {
        expect_success(self.directory.read_blob(name))
    }

    fn read_secrets(&self) -> BTreeMap<String, Vec<u8>> {
        let secrets = expect_success(self.directory.read_secrets());
        secrets.into_iter().map(|(name, secret)| (name, secret.to_vec())).collect()
    }
}

#[cfg(test)]
mod tests {
    use pelagic_protocol::JournalWrite;
    use pelagic_protocol::types::record::Record;
    use pelagic_test_support::TestChain;

    use super::*;

    #[test]
    fn interrupted_snapshot_that_equals_the_journal_does_not_count_as_a_sync_of_the_history() {
        let (chain, mut lost_count) = (TestChain::new(1, 4), 0);
        let certificates = chain.sign_range(1..=1);
        let records = vec![borsh::to_vec(&Record::Membership).unwrap()];
        let write = JournalWrite {
            sequence: 1,
            records,
            sync_history: true,
            replace: true,
            max_blocking_time: std::time::Duration::MAX,
        };
        for seed in 0..100 {
            let mut contents = Contents::default();
            contents.attach_real_stores(Some(&chain.anchor), seed);
            contents.apply_journal_write(&write);
            contents.insert_history(&certificates);
            contents.interrupt_write(Write::Journal(&write));
            lost_count += usize::from(contents.history.is_empty());
        }
        assert!(lost_count > 0, "no crash has preceded the sync");
    }

    /// The faults of the `disk-losses` seed 9100295: a power loss drops a record but not its duplicate, and the node then
    /// stores another variant.
    #[test]
    fn contents_follow_a_history_that_restores_the_variant_of_a_dropped_record() {
        let (chain, mut restored_count) = (TestChain::new(1, 4), 0);
        let (dropped, offered) = ([chain.sign_variant(1)], [chain.sign_height(1)]);
        for seed in 0..300 {
            let mut contents = Contents::default();
            contents.attach_real_stores(Some(&chain.anchor), seed);
            contents.insert_history(&dropped);
            contents.crash_real_stores();
            let is_dropped = contents.history.is_empty();
            contents.insert_history(&offered);
            let record = contents.history[&1].to_vec();
            restored_count += usize::from(is_dropped && record == dropped[0].encode());
            contents.compare_history(1, &[record]);
        }
        assert!(restored_count > 0, "no duplicate has outlasted its record");
    }

    /// The faults of the `disk-losses` seeds 4115291 and 4119211: a kill during the write, and then a power loss.
    #[test]
    fn seal_or_variants_that_a_restart_has_found_survive_the_next_crash() {
        let (chain, mut found_count) = (TestChain::new(1, 4), 0);
        for (seed, name) in (0..600).zip(["seal-1", "variants-1"].into_iter().cycle()) {
            let mut contents = Contents::default();
            contents.attach_real_stores(Some(&chain.anchor), seed);
            found_count += usize::from(contents.interrupt_write(Write::Blob(name, b"contents")));
            // It asserts that each blob of the contents is still there.
            contents.crash_real_stores();
        }
        assert!(found_count > 0, "no write has taken effect");
    }
}
