//! Withholds the records that a repair has given other bytes, and restores their originals (H8).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pelagic_segment::list_variant_certificates;

use super::History;
use crate::HistoryError;
use crate::digests::{Digest, compute_digest};

impl History {
    /// Like [`Self::visit_range`], but also ends before a substitute.
    pub fn visit_unchanged_range(
        &self,
        from: u64,
        limit: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<usize, HistoryError> {
        let (mut originals, mut count, mut has_ended) = (None, 0, false);
        self.visit_range(from, limit, |record| {
            let originals = originals
                .get_or_insert_with(|| self.list_originals(from..=from.saturating_add(limit as u64 - 1)));
            let height = from + count as u64;
            has_ended |=
                originals.get(&height).is_some_and(|digest| *digest != compute_digest(height, record));
            if !has_ended {
                visit(record);
                count += 1;
            }
        })?;
        Ok(count)
    }

    /// Returns the lowest of the stored `heights` at which [`Self::visit_unchanged_range`] ends for a substitute.
    pub fn find_substitute(&self, heights: RangeInclusive<u64>) -> Result<Option<u64>, HistoryError> {
        for height in self.list_originals(heights).into_keys() {
            if self.visit_unchanged_range(height, 1, |_| {})? == 0 {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// Replaces each substitute whose original is among the stored variants. The scrub puts it there if a seal lists it,
    /// since the substitute then differs from its chunk.
    pub(super) fn restore_originals(&self) -> Result<(), HistoryError> {
        let writer = self.get_writer()?;
        if !writer.originals.take_search_request() {
            return Ok(());
        }
        for (height, digest) in self.list_originals(0..=u64::MAX) {
            let record = self.read_range(height, 1)?.pop();
            let substitute = record.filter(|record| compute_digest(height, record) != digest);
            let Some((substitute, chunk)) =
                substitute.zip(self.get_segment_layout().compute_chunk_heights(height))
            else {
                continue;
            };
            let mut variants = list_variant_certificates(self, *chunk.start(), height)?.into_iter();
            let original = variants.find(|variant| compute_digest(height, &variant.encode()) == digest);
            if let Some(original) =
                original.and_then(|original| original.verify_final(self.get_anchor()).ok())
            {
                tracing::info!(height, "replacing a substitute by its original");
                writer.discard_corrupt_records(height..=height, &[(height, substitute)].into())?;
                self.insert(&[original])?;
                self.sync()?;
            }
        }
        Ok(())
    }

    /// Returns whether a client may have cached `height`.
    pub(super) fn is_settled(&self, height: u64) -> bool {
        let is_synced = self.contents.index.read().get_acknowledged().contains(&height);
        is_synced || self.segment_files.has_seal(self.get_segment_layout().compute_segment(height))
    }

    fn list_originals(&self, heights: RangeInclusive<u64>) -> BTreeMap<u64, Digest> {
        self.writer.as_ref().map(|writer| writer.originals.list_entries(heights)).unwrap_or_default()
    }
}
