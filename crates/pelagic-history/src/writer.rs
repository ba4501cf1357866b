//! Every change to the records of an open history.

mod pruning;
mod repair;
mod syncer;

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use pelagic_certificate::{Certificate, FinalCertificate, compute_final_size};

use self::syncer::Syncer;
use crate::HistoryError;
use crate::contents::Contents;
use crate::digests::{DigestFile, compute_digest};
use crate::duplicates::DuplicateFile;
use crate::growing_file::{Caller, Certificates, GrowingFile};
use crate::originals::Originals;

pub(crate) struct Writer {
    contents: Arc<Contents>,
    pub(crate) digests: DigestFile,
    duplicates: DuplicateFile,
    pub(crate) originals: Originals,
    /// Serializes the writes of records, and the changes of the stored heights. A sync does not take it.
    pub(crate) write_lock: Mutex<()>,
    syncer: Syncer,
}

impl Writer {
    pub(crate) fn new(contents: Arc<Contents>, digests: DigestFile) -> Result<Self, HistoryError> {
        let (duplicates, originals) =
            (DuplicateFile::open(&contents.directory)?, Originals::open(&contents.directory)?);
        Ok(Self {
            contents,
            digests,
            duplicates,
            originals,
            write_lock: Mutex::new(()),
            syncer: Syncer::new(),
        })
    }

    /// A height for which `is_settled` holds keeps its earlier digest among the originals, if it gets other bytes.
    pub(crate) fn insert_certificates(
        &self,
        certificates: &[FinalCertificate],
        is_settled: impl Fn(u64) -> bool,
    ) -> Result<(), HistoryError> {
        let _write_guard = self.write_lock.lock();
        self.contents.check_sync_state()?;
        let is_in_run = |lower: &FinalCertificate, upper: &FinalCertificate| {
            lower.body.height.checked_add(1) == Some(upper.body.height) && get_size(lower) == get_size(upper)
        };
        for run in certificates.chunk_by(is_in_run) {
            let file_count = self.contents.records.list_files().len();
            let file = self.contents.records.open_file(&self.contents.directory, get_size(&run[0]))?;
            // From now on, only the ends in a checkpoint reveal the loss of an earlier file.
            if file_count > 0 && self.contents.records.list_files().len() > file_count {
                self.contents.index.write().request_checkpoint();
            }
            let heights = run[0].body.height..=run[run.len() - 1].body.height;
            let gaps = Vec::from_iter(self.contents.index.read().get_stored().gaps(&heights));
            for gap in gaps {
                let offered = &run[(gap.start() - heights.start()) as usize..][..gap.clone().count()];
                let mut missing = Vec::from_iter(offered.iter().map(|certificate| certificate.encode()));
                for variant in self.list_lost_variants(gap.clone(), |index| &offered[index])? {
                    missing[(variant.body.height - gap.start()) as usize] = variant.encode();
                }
                let mut replaced = Vec::new();
                if gap.clone().any(&is_settled) {
                    replaced = self.digests.list_replaced_entries(*gap.start(), &missing)?;
                    replaced.retain(|(height, _)| is_settled(*height));
                }
                let has_substitute = !replaced.is_empty();
                self.originals.add_entries(&self.contents.directory, replaced)?;
                self.fill_gap(&file, gap, &missing)?;
                if has_substitute {
                    self.originals.request_search();
                }
            }
        }
        Ok(())
    }

    pub(crate) fn sync_records(&self, caller: Caller) -> Result<(), HistoryError> {
        self.syncer.sync_records(&self.contents, &self.digests, caller)?;
        if matches!(caller, Caller::Reader) {
            self.duplicates.free_old_slots(&self.contents);
        }
        Ok(())
    }

    /// Returns the valid duplicates of the missing `heights` that are other variants than those of `get_offered`, which
    /// takes an index into `heights` (H9). That of a substitute does not count.
    pub(crate) fn list_lost_variants<'a>(
        &self,
        heights: RangeInclusive<u64>,
        get_offered: impl Fn(usize) -> &'a Certificate,
    ) -> Result<Vec<Certificate>, HistoryError> {
        let (originals, mut variants) = (self.originals.list_entries(heights.clone()), Vec::new());
        for duplicate in self.duplicates.read_duplicates(heights.clone())? {
            let height = duplicate.body.height;
            let offered = get_offered((height - heights.start()) as usize);
            if duplicate != *offered
                && duplicate.body.block_hash == offered.body.block_hash
                && duplicate.encode().len() == offered.encode().len()
                && originals
                    .get(&height)
                    .is_none_or(|digest| *digest == compute_digest(height, &duplicate.encode()))
            {
                variants.push(duplicate);
            }
        }
        self.digests.select_confirmed(variants)
    }

    /// The caller holds `write_lock`.
    fn fill_gap(
        &self,
        file: &GrowingFile,
        gap: RangeInclusive<u64>,
        certificates: &[Vec<u8>],
    ) -> Result<(), HistoryError> {
        let (index, layout) = (&self.contents.index, file.reader.layout);
        // It rejects a height that has no block.
        layout.compute_offset(*gap.start())?;
        let needs_copies = index.write().prepare_insertion(&gap, &layout.extend_to_blocks(gap.clone()));
        if needs_copies {
            self.sync_records(Caller::Writer)?;
            index.write().confirm_window();
        }
        let is_written = file.write_records(*gap.start(), certificates)?;
        self.digests.write_digests(*gap.start(), certificates)?;
        self.duplicates.write_duplicates(&self.contents, *gap.start(), certificates)?;
        if !is_written {
            // The block is written once its other records have been fetched again.
            self.remove_corrupt_records(gap.clone(), &Certificates::new())?;
        }
        index.write().add_heights(gap);
        let index = index.read();
        self.contents.records.prune_copies(index.get_stored(), index.get_window());
        Ok(())
    }
}

fn get_size(certificate: &FinalCertificate) -> usize {
    compute_final_size(certificate.body.committee_size)
}
