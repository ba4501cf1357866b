//! The seals of a history.

use std::io;
use std::ops::RangeInclusive;

use pelagic_certificate::Certificate;
use pelagic_segment::{Seal, SegmentFile, SegmentLayout, SegmentStore};
use rangemap::RangeInclusiveSet;

use super::History;
use crate::HistoryError;

impl History {
    /// Returns the numbering of its segments.
    pub fn get_segment_layout(&self) -> SegmentLayout {
        SegmentLayout::from_anchor(self.get_anchor())
    }

    /// Returns the segments that have a stored seal. Their heights may be missing.
    pub fn get_sealed_segments(&self) -> RangeInclusiveSet<u64> {
        self.segment_files.get_sealed()
    }

    /// Returns the segments that have a stored seal, and all their heights.
    pub fn list_complete_segments(&self) -> RangeInclusiveSet<u64> {
        let layout = self.get_segment_layout();
        let list_enclosed = |heights: RangeInclusive<u64>| {
            let (first, last) = heights.into_inner();
            let starts_segment = layout.compute_heights(layout.compute_segment(first))?.start() == &first;
            let segments = layout.compute_segment(first) + u64::from(!starts_segment)
                ..=layout.count_ended_segments(last).checked_sub(1)?;
            (!segments.is_empty()).then_some(segments)
        };
        &RangeInclusiveSet::from_iter(self.get_ranges().into_iter().filter_map(list_enclosed))
            & &self.get_sealed_segments()
    }

    /// Returns the ended segments from `first_segment` on that lack their seal or a height.
    pub fn list_incomplete_segments(&self, first_segment: u64) -> RangeInclusiveSet<u64> {
        let ended_count =
            self.get_segment_layout().count_ended_segments(self.get_highest_height().unwrap_or(0));
        let segments = (first_segment < ended_count).then(|| first_segment..=ended_count - 1);
        segments.map(|segments| self.list_complete_segments().gaps(&segments).collect()).unwrap_or_default()
    }

    /// Returns the segments whose seals were found corrupt, or not to match the records, since the last call.
    pub fn take_lost_seals(&self) -> RangeInclusiveSet<u64> {
        self.segment_files.take_lost_seals()
    }

    /// Returns the first height of each chunk whose variants a read has found corrupt, and no write has replaced.
    pub fn list_corrupt_variants(&self) -> Vec<u64> {
        self.segment_files.list_corrupt_variants()
    }

    /// Returns the stored seal of `segment`, unless it is missing or corrupt.
    pub fn read_seal(&self, segment: u64) -> Result<Option<Seal>, HistoryError> {
        Ok(Seal::read_from(self, &self.get_segment_layout(), segment)?)
    }

    /// Returns the stored seal of the last segment of `epoch`, which has the epoch's participation report if any does.
    pub fn read_epoch_seal(&self, epoch: u64) -> Result<Option<Seal>, HistoryError> {
        let Some(last_height) = self.get_anchor().compute_handoff_height(epoch) else { return Ok(None) };
        self.read_seal(self.get_segment_layout().compute_segment(last_height))
    }

    /// Deletes the seal of `segment`.
    pub fn delete_seal(&self, segment: u64) -> Result<(), HistoryError> {
        self.get_writer()?;
        self.segment_files.delete_seal(&self.contents.directory, segment)
    }
}

impl SegmentStore for History {
    fn visit_records(
        &self,
        from_height: u64,
        limit: usize,
        visit: &mut dyn FnMut(&[u8]),
    ) -> io::Result<usize> {
        Ok(self.visit_range(from_height, limit, visit)?)
    }

    fn list_lost_variants(&self, certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        let (Some(writer), Some(first), Some(last)) =
            (&self.writer, certificates.first(), certificates.last())
        else {
            return Ok(Vec::new());
        };
        let mut variants = Vec::new();
        for gap in self.contents.list_gaps(first.body.height..=last.body.height) {
            let offered = &certificates[(gap.start() - first.body.height) as usize..];
            variants.extend(writer.list_lost_variants(gap, |index| &offered[index])?);
        }
        Ok(variants)
    }

    fn read_file(&self, file: SegmentFile) -> io::Result<Option<Vec<u8>>> {
        Ok(self.segment_files.read_file(&self.contents.directory, file)?)
    }

    fn write_file(&self, file: SegmentFile, contents: &[u8]) -> io::Result<()> {
        // A copy of many segments thus leaves little for the next opening to scan.
        self.sync_for_checkpoint()?;
        self.segment_files.write_file(&self.contents.directory, file, contents)?;
        self.get_writer()?.originals.request_search();
        Ok(())
    }
}
