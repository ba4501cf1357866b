//! What the readers of a history share with its writer.

use std::ops::RangeInclusive;

use parking_lot::RwLock;
use rangemap::RangeInclusiveSet;

use crate::HistoryError;
use crate::directory::Directory;
use crate::growing_file::Certificates;
use crate::index::Index;
use crate::records::Records;

pub(crate) struct Contents {
    pub(crate) directory: Directory,
    /// No thread holds this lock during I/O.
    pub(crate) index: RwLock<Index>,
    pub(crate) records: Records,
}

impl Contents {
    /// Returns the maximal ranges of missing heights among `heights`, in ascending order.
    pub(crate) fn list_gaps(&self, heights: RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        let heights = self.directory.anchor.get_first_height().max(*heights.start())..=*heights.end();
        if heights.is_empty() { Vec::new() } else { self.index.read().get_stored().gaps(&heights).collect() }
    }

    /// H4
    pub(crate) fn check_sync_state(&self) -> Result<(), HistoryError> {
        match self.index.read().get_sync_failure() {
            Some(cause) => {
                Err(HistoryError::SyncFailed { directory: self.directory.path.clone(), cause: cause.into() })
            }
            None => Ok(()),
        }
    }

    /// Returns each stored height in the blocks of `heights` whose record is invalid, or is a `rejected` certificate.
    pub(crate) fn find_corrupt_heights(
        &self,
        heights: RangeInclusive<u64>,
        rejected: &Certificates,
    ) -> Result<RangeInclusiveSet<u64>, HistoryError> {
        let mut corrupt = RangeInclusiveSet::new();
        self.records.read_records(self.records.extend_to_blocks(heights), |height, record| {
            let is_valid =
                record.is_some_and(|bytes| rejected.get(&height).is_none_or(|other| other != bytes));
            if !is_valid && self.index.read().get_stored().contains(&height) {
                corrupt.insert(height..=height);
            }
        })?;
        Ok(corrupt)
    }

    /// Makes the `corrupt` heights missing (H2).
    pub(crate) fn discard_heights(&self, corrupt: RangeInclusiveSet<u64>) {
        for heights in corrupt {
            tracing::warn!(?heights, "history record is corrupt; the height is now missing");
            self.index.write().discard_heights(heights);
        }
    }
}
