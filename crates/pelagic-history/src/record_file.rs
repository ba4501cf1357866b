//! A file of records at consecutive heights, all of one certificate size. It may have holes.
//!
//! A [`RecordFile`] only reads, and has no lock. [`crate::growing_file`] adds what writing in place requires.

mod layout;

use std::ops::RangeInclusive;

use pelagic_files::{BLOCK_SIZE, DiskFile};

pub(crate) use self::layout::Layout;
use crate::HistoryError;

const SCAN_BATCH_SIZE: u64 = 256;
const TAIL_SIZE: u64 = 1 << 16;

/// A record whose checksum or height is wrong.
#[derive(Clone, Copy)]
pub(crate) struct InvalidRecord<'a> {
    pub(crate) bytes: &'a [u8],
    /// Whether one of its blocks is unreadable. Those bytes are zeros.
    pub(crate) has_read_error: bool,
}

/// An encoded certificate, or what is stored instead.
pub(crate) type Record<'a> = Result<&'a [u8], InvalidRecord<'a>>;

pub(crate) struct RecordFile {
    pub(crate) file: DiskFile,
    pub(crate) layout: Layout,
}

impl RecordFile {
    /// Calls `visit` with each of `heights` and its record.
    pub(crate) fn read_records(
        &self,
        heights: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Record),
    ) -> Result<(), HistoryError> {
        let (offset, record_size) =
            (self.layout.compute_offset(*heights.start())?, self.layout.get_record_size());
        let mut buffer = vec![0; (heights.end() - heights.start() + 1) as usize * record_size];
        let unreadable_indices = self.file.read_around_errors(&mut buffer, offset)?;
        for ((bytes, height), offset) in
            buffer.chunks_exact(record_size).zip(heights).zip((offset..).step_by(record_size))
        {
            let is_unreadable =
                |offset: u64| unreadable_indices.binary_search(&(offset / BLOCK_SIZE as u64)).is_ok();
            let has_read_error = is_unreadable(offset) || is_unreadable(offset + record_size as u64 - 1);
            visit(
                height,
                self.layout.decode_record(height, bytes).ok_or(InvalidRecord { bytes, has_read_error }),
            );
        }
        Ok(())
    }

    /// Like [`Self::read_records`], in bounded memory. It may skip the heights in the file's holes.
    pub(crate) fn scan_records(
        &self,
        heights: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, Record),
    ) -> Result<(), HistoryError> {
        let mut next_height = Some(*heights.start());
        while let Some(height) = next_height {
            let Some(first) = self.find_allocated_height(height..=*heights.end())? else { break };
            let last = first.saturating_add(SCAN_BATCH_SIZE - 1).min(*heights.end());
            self.read_records(first..=last, &mut visit)?;
            next_height = last.checked_add(1);
        }
        Ok(())
    }

    /// Returns whether one of the last records is valid. They are more than a power loss can drop.
    pub(crate) fn has_valid_tail(&self) -> Result<bool, HistoryError> {
        let Some((first, last)) = self.get_extent()?.map(RangeInclusive::into_inner) else {
            return Ok(false);
        };
        let mut has_valid_record = false;
        self.scan_records(first.max(last.saturating_sub(TAIL_SIZE))..=last, |_, record| {
            has_valid_record |= record.is_ok()
        })?;
        Ok(has_valid_record)
    }

    /// Makes the next read of `heights` reach the disk, unless they are unsynced.
    pub(crate) fn evict_cached_records(&self, heights: RangeInclusive<u64>) -> Result<(), HistoryError> {
        let (first, last) = self.layout.extend_to_blocks(heights).into_inner();
        self.file
            .evict_cached_blocks(self.layout.compute_offset(first)?..self.layout.compute_offset(last + 1)?);
        Ok(())
    }

    /// Returns the lowest of `heights` that is not in a hole of the file.
    pub(crate) fn find_allocated_height(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<u64>, HistoryError> {
        let offset = self.file.find_data(self.layout.compute_offset(*heights.start())?)?;
        Ok(offset.map(|offset| self.layout.compute_height(offset)).filter(|height| heights.contains(height)))
    }

    /// Returns the heights whose records lie wholly inside the file, if there are any.
    pub(crate) fn get_extent(&self) -> Result<Option<RangeInclusive<u64>>, HistoryError> {
        let last_offset = self.file.read_size()?.checked_sub(self.layout.get_record_size() as u64);
        Ok(last_offset.map(|offset| self.layout.first_height..=self.layout.compute_height(offset)))
    }
}
