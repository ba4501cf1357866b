//! Which heights form a segment and a chunk.

use std::ops::RangeInclusive;

use pelagic_certificate::TrustAnchor;

/// The heights of a chunk. The last chunk of a segment may have fewer.
pub const CHUNK_HEIGHT_COUNT: u64 = 1024;
/// A longer epoch is divided into several segments, which bounds a manifest.
pub const MAX_SEGMENT_HEIGHT_COUNT: u64 = 256 * CHUNK_HEIGHT_COUNT;

/// Numbers the segments of a chain from 0. The index is the epoch, unless that exceeds [`MAX_SEGMENT_HEIGHT_COUNT`].
#[derive(Clone, Copy, Debug)]
pub struct SegmentLayout {
    first_height: u64,
    epoch_length: u64,
}

impl SegmentLayout {
    /// `epoch_length` must be positive.
    pub fn new(first_height: u64, epoch_length: u64) -> Self {
        Self { first_height, epoch_length }
    }

    /// Returns the layout of the chain of `anchor`.
    pub fn from_anchor(anchor: &TrustAnchor) -> Self {
        Self::new(anchor.get_first_height(), anchor.get_epoch_length())
    }

    /// Returns the index of the segment of `height`, or 0 below the first height.
    pub fn compute_segment(&self, height: u64) -> u64 {
        let offset = height.saturating_sub(self.first_height);
        offset / self.epoch_length * self.count_segments_per_epoch()
            + offset % self.epoch_length / MAX_SEGMENT_HEIGHT_COUNT
    }

    /// Returns the heights of `segment`, unless they exceed `u64`.
    pub fn compute_heights(&self, segment: u64) -> Option<RangeInclusive<u64>> {
        let (epoch, index) =
            (segment / self.count_segments_per_epoch(), segment % self.count_segments_per_epoch());
        let offset = index * MAX_SEGMENT_HEIGHT_COUNT;
        let first =
            self.first_height.checked_add(epoch.checked_mul(self.epoch_length)?)?.checked_add(offset)?;
        let end = first.checked_add(MAX_SEGMENT_HEIGHT_COUNT.min(self.epoch_length - offset))?;
        Some(first..=end - 1)
    }

    /// Returns the heights of the chunk that contains `height`, if a chunk does.
    pub fn compute_chunk_heights(&self, height: u64) -> Option<RangeInclusive<u64>> {
        let segment = self.compute_heights(self.compute_segment(height))?;
        let first = height - height.checked_sub(*segment.start())? % CHUNK_HEIGHT_COUNT;
        Some(first..=first.saturating_add(CHUNK_HEIGHT_COUNT - 1).min(*segment.end()))
    }

    /// Returns how many segments end at or below `final_height`.
    pub fn count_ended_segments(&self, final_height: u64) -> u64 {
        self.compute_segment(final_height.saturating_add(1))
    }

    fn count_segments_per_epoch(&self) -> u64 {
        self.epoch_length.div_ceil(MAX_SEGMENT_HEIGHT_COUNT)
    }
}
