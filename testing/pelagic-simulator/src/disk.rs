//! One validator's data directory, with the distinction between synced and unsynced writes.

mod real_stores;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;
use pelagic_certificate::{Certificate, FinalCertificate};
use pelagic_protocol::SecretName;
use pelagic_protocol::types::identifiers::CeremonyId;
use pelagic_protocol::types::identifiers::ControlLogId;
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::{Job, JournalWrite, SecretStore, Store, read_journal_certificates};
use zeroize::Zeroizing;

use self::real_stores::RealStoresSlot;

/// An atomic change of a data directory.
#[derive(Clone, Copy)]
pub(crate) enum Write<'a> {
    Journal(&'a JournalWrite),
    Blob(&'a str, &'a [u8]),
    BlobDeletion(&'a str),
    Secret(&'a str, &'a [u8]),
    SecretErasure(&'a str),
}

/// A completed write that the checker inspects.
#[derive(Debug, Clone)]
pub(crate) enum Change {
    BlobWritten(String),
    BlobDeleted(#[expect(dead_code, reason = "the trace prints it")] String),
    SecretErased(String),
}

/// Stored data that peers can supply again.
#[derive(Debug, Clone)]
pub(crate) enum PublicFile {
    Blob(String),
    HistoryRecord(u64),
}

#[derive(Default, Clone)]
pub(crate) struct Contents {
    blobs: BTreeMap<Arc<str>, Arc<[u8]>>,
    /// The names of the `blobs`, in the order of their last writes.
    blob_order: Vec<Arc<str>>,
    /// The names of the `blobs` whose checksum is wrong.
    corrupt_blobs: BTreeSet<String>,
    /// The names of the `blobs` that a fault has deleted.
    missing_blobs: BTreeSet<String>,
    /// The corrupt and missing blobs that the checker cannot read either.
    discarded_blobs: BTreeSet<String>,
    pub secrets: BTreeMap<String, Vec<u8>>,
    pub journal: Vec<Vec<u8>>,
    pub history: BTreeMap<u64, Arc<[u8]>>,
    /// The certificate on which the node has switched to the next wire version. It is empty if the node had no anchor.
    pub upgrade_certificate: Option<Arc<[u8]>>,
    changes: Vec<Change>,
    /// How many more writes succeed; `None` is unlimited. It interrupts a job between two writes.
    remaining_write_count: Option<usize>,
    pub unsynced_heights: BTreeSet<u64>,
    journaled_heights: BTreeSet<u64>,
    /// What undoes the last write of the journal, until that is confirmed: the number of records to keep, and those to append.
    journal_undo: Option<(usize, Vec<Vec<u8>>)>,
    /// The heights whose synced record, in the history or the journal, has become corrupt.
    corrupt_heights: BTreeSet<u64>,
    /// The unsynced records that a crash of the real stores has dropped. The real history may still have their duplicates.
    dropped_records: BTreeSet<Arc<[u8]>>,
    real_stores: RealStoresSlot,
}

/// A handle of a data directory. Its clones share the contents.
#[derive(Default, Clone)]
pub(crate) struct Disk {
    contents: Arc<Mutex<Contents>>,
    ignores_corruption: bool,
}

impl Change {
    /// Returns whether a restart may act differently afterward. A log file replaces its predecessor.
    pub fn affects_restart(&self) -> bool {
        !matches!(self, Self::BlobWritten(name) if !name.starts_with("log-"))
    }

    pub fn is_deletion(&self) -> bool {
        !matches!(self, Self::BlobWritten(_))
    }
}

impl Contents {
    /// See [`pelagic_membership::find_floor`].
    pub fn find_floor(&self) -> Option<CeremonyId> {
        pelagic_membership::find_floor(self.secrets.keys().filter_map(|name| SecretName::parse_name(name)))
    }

    pub fn insert_history(&mut self, certificates: &[FinalCertificate]) {
        let variants = self.mirror_insertion(certificates);
        for certificate in variants.iter().chain(certificates.iter().map(|certificate| &**certificate)) {
            self.history.entry(certificate.body.height).or_insert_with(|| {
                self.unsynced_heights.insert(certificate.body.height);
                certificate.encode().into()
            });
        }
    }

    /// Makes the checksum of `file` wrong, until it is rewritten. The history omits such a record.
    pub fn corrupt_file(&mut self, file: &PublicFile) {
        match file {
            PublicFile::Blob(name) => {
                assert!(self.blobs.contains_key(name.as_str()), "the disk lacks the blob {name}");
                self.corrupt_blobs.insert(name.clone());
            }
            PublicFile::HistoryRecord(height) => {
                assert!(self.history.remove(height).is_some(), "the history lacks height {height}");
                self.corrupt_heights.insert(*height);
            }
        }
    }

    /// Hides the blob `name` from the node, until it is rewritten.
    pub fn hide_blob(&mut self, name: &str) {
        self.missing_blobs.insert(name.to_owned());
    }

    /// Stops counting the corrupt and missing blobs as copies, because the node has had the time to replace them.
    pub fn discard_damaged_blobs(&mut self) {
        self.discarded_blobs = &self.corrupt_blobs | &self.missing_blobs;
    }

    /// Returns whether `file` is synced and readable.
    pub fn is_intact(&self, file: &PublicFile) -> bool {
        match file {
            PublicFile::Blob(name) => {
                self.blobs.contains_key(name.as_str())
                    && !self.corrupt_blobs.contains(name)
                    && !self.missing_blobs.contains(name)
            }
            PublicFile::HistoryRecord(height) => self.has_durable_receipt(*height),
        }
    }

    /// Corrupts a synced public file, if there is one.
    pub fn corrupt_random_file(&mut self, rng: &mut Rng) -> Option<PublicFile> {
        self.draw_public_file(rng).inspect(|file| self.corrupt_file(file))
    }

    /// Returns a synced public file, if there is one. Each kind of blob is equally likely, and so is each order of
    /// magnitude of a file's age.
    pub fn draw_public_file(&self, rng: &mut Rng) -> Option<PublicFile> {
        let files: Vec<PublicFile> = if rng.u8(..4) == 0 {
            let heights = self.history.keys().filter(|height| !self.unsynced_heights.contains(height));
            heights.copied().map(PublicFile::HistoryRecord).collect()
        } else {
            let kind =
                rng.choice(BTreeSet::from_iter(self.blobs.keys().map(|name| name.split('-').next())))?;
            let names = self.blob_order.iter().filter(|name| name.split('-').next() == kind);
            names.map(|name| PublicFile::Blob((**name).to_owned())).collect()
        };
        let first_index = files.len().saturating_sub(1 << rng.u32(1..6));
        rng.choice(&files[first_index..]).cloned()
    }

    /// The next start creates new real stores.
    pub fn clear_secrets(&mut self) {
        self.secrets.clear();
        self.real_stores = RealStoresSlot::default();
    }

    pub fn clear_journal(&mut self) {
        self.journal.clear();
        self.journaled_heights.clear();
        self.journal_undo = None;
    }

    pub fn apply_journal_write(&mut self, write: &JournalWrite) {
        self.mirror_write(Write::Journal(write));
        self.change_journal(write);
    }

    /// Applies `write`, but not to the real stores.
    fn change_contents(&mut self, write: Write) {
        match write {
            Write::Journal(write) => self.change_journal(write),
            Write::Blob(name, blob) => {
                self.blobs.insert(name.into(), blob.into());
                self.blob_order.retain(|other| &**other != name);
                self.blob_order.push(name.into());
                self.corrupt_blobs.remove(name);
                self.missing_blobs.remove(name);
                self.discarded_blobs.remove(name);
                self.changes.push(Change::BlobWritten(name.to_owned()));
            }
            Write::BlobDeletion(name) => {
                if self.blobs.remove(name).is_some() {
                    self.blob_order.retain(|other| &**other != name);
                    self.changes.push(Change::BlobDeleted(name.to_owned()));
                }
            }
            Write::Secret(name, secret) => drop(self.secrets.insert(name.to_owned(), secret.to_vec())),
            Write::SecretErasure(name) => {
                self.secrets.remove(name);
                self.changes.push(Change::SecretErased(name.to_owned()));
            }
        }
    }

    fn change_journal(&mut self, write: &JournalWrite) {
        if write.sync_history {
            self.unsynced_heights.clear();
        }
        let replaced_records = if write.replace { std::mem::take(&mut self.journal) } else { Vec::new() };
        if write.replace {
            self.clear_journal();
        }
        self.journal_undo = Some((self.journal.len(), replaced_records));
        self.append_records(&write.records);
    }

    fn append_records(&mut self, records: &[Vec<u8>]) {
        let certificates = read_journal_certificates(records).expect("journal records decode");
        self.journaled_heights.extend(certificates.iter().map(|certificate| certificate.body.height));
        self.journal.extend_from_slice(records);
    }

    /// Confirms the last write of the journal, or undoes it if it `is_lost`. Returns whether it was unconfirmed.
    pub fn settle_last_write(&mut self, is_lost: bool) -> bool {
        let Some((record_count, replaced_records)) = self.journal_undo.take() else { return false };
        if is_lost {
            let records = [&self.journal[..record_count], &replaced_records].concat();
            let heights = std::mem::take(&mut self.journaled_heights);
            self.journal.clear();
            self.append_records(&records);
            self.corrupt_heights.extend(heights.difference(&self.journaled_heights));
            let write = JournalWrite {
                sequence: 0,
                records,
                sync_history: false,
                replace: true,
                max_blocking_time: std::time::Duration::MAX,
            };
            self.mirror_write(Write::Journal(&write));
        }
        true
    }

    /// Drops none, all, a suffix or an arbitrary subset of the unsynced heights. Real stores decide that themselves.
    pub fn drop_unsynced_history(&mut self, rng: &mut Rng) {
        if self.has_real_stores() {
            return self.crash_real_stores();
        }
        let heights = std::mem::take(&mut self.unsynced_heights);
        let (mode, prefix_length) = (rng.u8(..4), rng.usize(..=heights.len()));
        for (index, height) in heights.into_iter().enumerate() {
            if mode == 1 || (mode == 2 && index >= prefix_length) || (mode == 3 && rng.bool()) {
                self.history.remove(&height);
            }
        }
    }

    pub fn drop_unsynced_heights(&mut self, heights: &[u64]) {
        for height in heights {
            assert!(self.unsynced_heights.contains(height), "height {height} is absent or synced");
            self.history.remove(height);
        }
        self.unsynced_heights.clear();
    }

    pub fn has_durable_certificate(&self, height: u64) -> bool {
        self.journaled_heights.contains(&height) || self.has_durable_receipt(height)
    }

    /// Returns whether the node has made a certificate of `height` durable, and has not deleted it.
    pub fn has_kept_certificate(&self, height: u64) -> bool {
        self.has_durable_certificate(height) || self.corrupt_heights.contains(&height)
    }

    pub fn has_durable_receipt(&self, height: u64) -> bool {
        self.history.contains_key(&height) && !self.unsynced_heights.contains(&height)
    }

    pub fn list_history_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.list_ranges_with(None)
    }

    /// Like [`Self::list_history_ranges`], as if the history also had `extra_height`.
    pub fn list_ranges_with(&self, extra_height: Option<u64>) -> Vec<RangeInclusive<u64>> {
        let mut heights: Vec<u64> = self.history.keys().copied().chain(extra_height).collect();
        heights.sort_unstable();
        heights.chunk_by(|left, right| left + 1 == *right).map(|run| run[0]..=run[run.len() - 1]).collect()
    }

    /// Returns a corrupt height that a start overlooks. The real history verifies only its newest records when it opens.
    pub fn find_undetected_height(&self) -> Option<u64> {
        self.corrupt_heights
            .iter()
            .copied()
            .find(|height| height % 2 == 1 && !self.history.contains_key(height))
    }
}

impl Disk {
    pub fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("a panic ends the run")
    }

    /// Returns a handle that reads each blob as the node wrote it.
    pub fn ignore_corruption(&self) -> Self {
        Self { contents: self.contents.clone(), ignores_corruption: true }
    }

    /// Returns a separate disk with what a power loss would leave at worst.
    pub fn copy_synced_contents(&self) -> Self {
        let mut contents = self.lock_contents().clone();
        for height in std::mem::take(&mut contents.unsynced_heights) {
            contents.history.remove(&height);
        }
        Self { contents: Arc::new(Mutex::new(contents)), ignores_corruption: false }
    }

    pub fn take_changes(&self) -> Vec<Change> {
        std::mem::take(&mut self.lock_contents().changes)
    }

    /// Returns the file of `log` as the node wrote it.
    pub fn read_log_file(&self, log: ControlLogId) -> Option<LogFile> {
        LogFile::read_from(&self.ignore_corruption(), log).expect("stored blobs decode")
    }

    /// Runs `job`, and fails each write after the first `write_count`. Returns whether one failed.
    pub fn interrupt_job(&self, job: Job, write_count: usize) -> bool {
        self.lock_contents().remaining_write_count = Some(write_count);
        let is_interrupted = job.run(self).is_err();
        self.lock_contents().remaining_write_count = None;
        is_interrupted
    }

    fn run_write(&self, write: Write) -> io::Result<()> {
        let mut contents = self.lock_contents();
        if contents.remaining_write_count == Some(0) {
            contents.interrupt_write(write);
            return Err(io::ErrorKind::Interrupted.into());
        }
        contents.remaining_write_count = contents.remaining_write_count.map(|count| count - 1);
        contents.mirror_write(write);
        contents.change_contents(write);
        Ok(())
    }
}

impl Store for Disk {
    fn read_blob(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let contents = self.lock_contents();
        let shows_damage = !self.ignores_corruption || contents.discarded_blobs.contains(name);
        match contents.blobs.get(name) {
            Some(_) if shows_damage && contents.missing_blobs.contains(name) => Ok(None),
            Some(_) if shows_damage && contents.corrupt_blobs.contains(name) => {
                Err(io::ErrorKind::InvalidData.into())
            }
            blob => {
                if !self.ignores_corruption {
                    contents.compare_blob(name, blob.map(|blob| &**blob));
                }
                Ok(blob.map(|blob| blob.to_vec()))
            }
        }
    }

    fn write_blob(&self, name: &str, blob: &[u8]) -> io::Result<()> {
        self.run_write(Write::Blob(name, blob))
    }

    fn delete_blob(&self, name: &str) -> io::Result<()> {
        self.run_write(Write::BlobDeletion(name))
    }

    fn list_blobs(&self, prefix: &str) -> io::Result<Vec<String>> {
        let contents = self.lock_contents();
        Ok(contents
            .blobs
            .keys()
            .filter(|name| name.starts_with(prefix))
            .filter(|name| self.ignores_corruption || !contents.missing_blobs.contains(&***name))
            .map(|name| (**name).to_owned())
            .collect())
    }

    fn read_history(&self, from_height: u64, limit: usize) -> io::Result<Vec<Vec<u8>>> {
        let contents = self.lock_contents();
        let heights = (from_height..=u64::MAX).take(limit);
        let records = Vec::from_iter(
            heights.map_while(|height| contents.history.get(&height).map(|record| record.to_vec())),
        );
        contents.compare_history(from_height, &records);
        Ok(records)
    }

    fn list_lost_variants(&self, certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        Ok(self.lock_contents().list_lost_variants(certificates))
    }
}

impl SecretStore for Disk {
    fn read_secrets(&self) -> io::Result<Vec<(String, Zeroizing<Vec<u8>>)>> {
        let contents = self.lock_contents();
        Ok(contents.secrets.iter().map(|(name, secret)| (name.clone(), secret.clone().into())).collect())
    }

    fn write_secret(&self, name: &str, secret: &[u8]) -> io::Result<()> {
        self.run_write(Write::Secret(name, secret))
    }

    fn erase_secret(&self, name: &str) -> io::Result<()> {
        self.run_write(Write::SecretErasure(name))
    }
}
