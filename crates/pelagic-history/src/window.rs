//! Bounds the second copies (H5), of which each gap needs about 4 KiB in every snapshot.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

/// A window extends over this many stored ranges to each side of an insertion.
const MARGIN_RANGE_COUNT: usize = 48;
const MAX_RANGE_COUNT: usize = 3 * MARGIN_RANGE_COUNT;

/// The heights in which the records beside a gap have copies. Those at the end of the history always have.
#[derive(Clone)]
pub(crate) struct CopyWindow(RangeInclusive<u64>);

impl Default for CopyWindow {
    fn default() -> Self {
        Self(0..=u64::MAX)
    }
}

impl CopyWindow {
    /// Returns the window of a history that opens with `stored`.
    pub(crate) fn from_stored(stored: &RangeInclusiveSet<u64>) -> Self {
        let mut window = Self::default();
        window.limit_size(stored);
        window
    }

    /// Returns a window around `heights`. A sync must store its copies before the next write.
    pub(crate) fn from_center(stored: &RangeInclusiveSet<u64>, heights: &RangeInclusive<u64>) -> Self {
        let lowest = stored.overlapping(0..=*heights.start()).nth_back(MARGIN_RANGE_COUNT);
        let highest = stored.overlapping(*heights.end()..=u64::MAX).nth(MARGIN_RANGE_COUNT);
        Self(lowest.map_or(0, |range| *range.start())..=highest.map_or(u64::MAX, |range| *range.end()))
    }

    /// Keeps the highest ranges, where a backfill begins. It adds no height, so it needs no sync.
    pub(crate) fn limit_size(&mut self, stored: &RangeInclusiveSet<u64>) {
        let ranges = Vec::from_iter(stored.overlapping(&self.0));
        if ranges.len() > MAX_RANGE_COUNT {
            self.0 = *ranges[ranges.len() - MAX_RANGE_COUNT].start()..=*self.0.end();
        }
    }

    pub(crate) fn contains_heights(&self, heights: &RangeInclusive<u64>) -> bool {
        self.0.contains(heights.start()) && self.0.contains(heights.end())
    }

    /// Returns the missing heights in the window that are adjacent to one of `stored`, and the height after the highest.
    pub(crate) fn iterate_edges(&self, stored: &RangeInclusiveSet<u64>) -> impl Iterator<Item = u64> {
        let edges = stored
            .overlapping(&self.0)
            .flat_map(|range| [range.start().checked_sub(1), Some(range.end() + 1)]);
        edges
            .flatten()
            .filter(|height| self.0.contains(height))
            .chain(stored.last().map(|range| range.end() + 1))
    }
}
