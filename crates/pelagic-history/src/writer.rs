//! Every change to the records of an open history.

mod repair;
mod syncer;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use pelagic_certificate::FinalCertificate;

use self::syncer::Syncer;
use crate::HistoryError;
use crate::contents::Contents;
use crate::digests::DigestFile;
use crate::directory::Access;
use crate::growing_segment::{Caller, Certificates, GrowingSegment};

pub(crate) struct Writer {
    contents: Arc<Contents>,
    pub(crate) digests: DigestFile,
    /// Serializes the writes of records, and the changes of the stored heights. A sync does not take it.
    pub(crate) write_lock: Mutex<()>,
    syncer: Syncer,
    /// Where the next [`Self::reread_missing_records`] continues.
    reread_height: AtomicU64,
}

impl Writer {
    pub(crate) fn new(contents: Arc<Contents>, digests: DigestFile) -> Self {
        Self { contents, digests, write_lock: Mutex::new(()), syncer: Syncer::new(), reread_height: 0.into() }
    }

    pub(crate) fn insert_certificates(&self, certificates: &[FinalCertificate]) -> Result<(), HistoryError> {
        let _write_guard = self.write_lock.lock();
        self.contents.check_sync_state()?;
        for run in
            certificates.chunk_by(|lower, upper| lower.body.height.checked_add(1) == Some(upper.body.height))
        {
            let records = self.open_records(&run[0])?;
            let heights = run[0].body.height..=run[run.len() - 1].body.height;
            let gaps = Vec::from_iter(self.contents.index.read().get_stored().gaps(&heights));
            for gap in gaps {
                let missing = run.iter().filter(|certificate| gap.contains(&certificate.body.height));
                let missing = Vec::from_iter(missing.map(|certificate| certificate.encode()));
                self.fill_gap(records, gap, &missing)?;
            }
        }
        Ok(())
    }

    pub(crate) fn sync_records(&self, caller: Caller) -> Result<(), HistoryError> {
        self.syncer.sync_records(&self.contents, &self.digests, caller)
    }

    /// The caller holds `write_lock`.
    fn fill_gap(
        &self,
        records: &GrowingSegment,
        gap: RangeInclusive<u64>,
        certificates: &[Vec<u8>],
    ) -> Result<(), HistoryError> {
        let (index, layout) = (&self.contents.index, records.segment.layout);
        // It rejects a height that has no block.
        layout.compute_offset(*gap.start())?;
        let needs_copies = index.write().prepare_insertion(&gap, &layout.extend_to_blocks(gap.clone()));
        if needs_copies {
            self.sync_records(Caller::Writer)?;
            index.write().confirm_window();
        }
        let is_written = records.write_records(*gap.start(), certificates)?;
        self.digests.write_digests(*gap.start(), certificates)?;
        if !is_written {
            // The block is written once its other records have been fetched again.
            self.remove_corrupt_records(records, gap.clone(), &Certificates::new())?;
        }
        index.write().add_heights(gap);
        let index = index.read();
        records.prune_copies(index.get_stored(), index.get_window());
        Ok(())
    }

    /// Returns the segment of `certificate`, which it creates if needed. The caller holds `write_lock`.
    fn open_records(&self, certificate: &FinalCertificate) -> Result<&GrowingSegment, HistoryError> {
        if let Some(records) = self.contents.records.get() {
            return Ok(records);
        }
        let records =
            GrowingSegment::open(&self.contents.directory, certificate.encode().len(), Access::ReadWrite)?;
        Ok(self.contents.records.get_or_init(|| records))
    }
}
