//! Tracks which heights are stored and which are durable, and decides what each sync must store. It does no I/O.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;

use crate::snapshot::Snapshot;
use crate::window::CopyWindow;

/// A sync writes a checkpoint once this many heights are outside the last one.
pub(crate) const CHECKPOINT_INTERVAL: u64 = 8192;

#[derive(Default)]
pub(crate) struct Index {
    stored: RangeInclusiveSet<u64>,
    /// Heights that no completed sync covers.
    unsynced: RangeInclusiveSet<u64>,
    /// Heights that any sync has covered, including those that were damaged since.
    acknowledged: RangeInclusiveSet<u64>,
    /// Corrupt or pruned heights whose removal no completed sync has recorded. Their neighbors may have no second copy.
    discarded: RangeInclusiveSet<u64>,
    /// The heights that this process has pruned, and not stored since.
    pruned: RangeInclusiveSet<u64>,
    window: CopyWindow,
    /// Whether `window` has gained heights whose copies no sync has stored.
    has_moved_window: bool,
    snapshot_sequence: u64,
    heights_since_checkpoint: u64,
    corrupt_record_count: u64,
    /// How often stored heights have become missing.
    removal_count: u64,
    /// The error of the first sync that failed.
    sync_failure: Option<String>,
}

/// What one sync stores.
pub(crate) struct SyncPlan {
    /// It is synced beside the records, so it does not list those of this sync as durable.
    pub(crate) snapshot: Snapshot,
    /// It follows both syncs, and lists them.
    pub(crate) completion: Snapshot,
    pub(crate) window: CopyWindow,
    pub(crate) has_discards: bool,
    covered_heights: RangeInclusiveSet<u64>,
    removal_count: u64,
}

impl Index {
    /// `scanned` are the stored heights outside the checkpoint. They count as unsynced, so that a sync can checkpoint them.
    pub(crate) fn new(snapshot: Snapshot, scanned: RangeInclusiveSet<u64>) -> Self {
        let mut index = Self {
            window: CopyWindow::from_stored(&snapshot.durable),
            stored: snapshot.durable,
            acknowledged: snapshot.acknowledged,
            snapshot_sequence: snapshot.sequence,
            ..Self::default()
        };
        scanned.into_iter().for_each(|heights| index.add_heights(heights));
        index
    }

    pub(crate) fn get_stored(&self) -> &RangeInclusiveSet<u64> {
        &self.stored
    }

    pub(crate) fn get_acknowledged(&self) -> &RangeInclusiveSet<u64> {
        &self.acknowledged
    }

    pub(crate) fn get_window(&self) -> &CopyWindow {
        &self.window
    }

    pub(crate) fn get_corrupt_record_count(&self) -> u64 {
        self.corrupt_record_count
    }

    pub(crate) fn get_sync_failure(&self) -> Option<&str> {
        self.sync_failure.as_deref()
    }

    pub(crate) fn needs_sync(&self, heights: &RangeInclusive<u64>) -> bool {
        self.unsynced.overlaps(heights)
    }

    pub(crate) fn has_discards(&self) -> bool {
        !self.discarded.is_empty()
    }

    pub(crate) fn is_checkpoint_due(&self) -> bool {
        self.heights_since_checkpoint >= CHECKPOINT_INTERVAL
    }

    pub(crate) fn request_checkpoint(&mut self) {
        self.heights_since_checkpoint += CHECKPOINT_INTERVAL;
    }

    pub(crate) fn add_heights(&mut self, heights: RangeInclusive<u64>) {
        self.heights_since_checkpoint += heights.end() - heights.start() + 1;
        self.stored.insert(heights.clone());
        self.pruned.remove(heights.clone());
        self.unsynced.insert(heights);
        self.window.limit_size(&self.stored);
    }

    /// Makes the stored `heights` missing (H2).
    pub(crate) fn discard_heights(&mut self, heights: RangeInclusive<u64>) {
        self.corrupt_record_count += heights.end() - heights.start() + 1;
        self.remove_heights(heights);
    }

    /// Makes `heights` missing, without counting them as damaged.
    pub(crate) fn prune_heights(&mut self, heights: RangeInclusive<u64>) {
        self.acknowledged.remove(heights.clone());
        self.pruned.insert(heights.clone());
        self.remove_heights(heights);
    }

    pub(crate) fn is_pruned(&self, height: u64) -> bool {
        self.pruned.contains(&height)
    }

    fn remove_heights(&mut self, heights: RangeInclusive<u64>) {
        self.removal_count += 1;
        self.stored.remove(heights.clone());
        self.discarded.insert(heights);
        self.window.limit_size(&self.stored);
    }

    /// Moves the window to the missing heights `gap`, whose blocks hold `block_heights`. Returns whether a sync, and then
    /// [`Self::confirm_window`], must precede their write (H5).
    pub(crate) fn prepare_insertion(
        &mut self,
        gap: &RangeInclusive<u64>,
        block_heights: &RangeInclusive<u64>,
    ) -> bool {
        if self.stored.last().is_some_and(|highest| highest.end() > gap.end())
            && !self.window.contains_heights(block_heights)
        {
            (self.window, self.has_moved_window) =
                (CopyWindow::from_center(&self.stored, block_heights), true);
        }
        self.has_moved_window || self.discarded.overlaps(block_heights)
    }

    pub(crate) fn confirm_window(&mut self) {
        self.has_moved_window = false;
    }

    /// Returns `None` if there is nothing to sync. With `writes_checkpoint`, the caller checkpoints the plan's heights.
    pub(crate) fn begin_sync(&mut self, has_discards: bool, writes_checkpoint: bool) -> Option<SyncPlan> {
        if self.unsynced.is_empty() && self.discarded.is_empty() && !self.has_moved_window {
            return None;
        }
        if writes_checkpoint {
            self.heights_since_checkpoint = 0;
        }
        self.snapshot_sequence += 1;
        let completion = Snapshot {
            sequence: self.snapshot_sequence,
            durable: self.stored.clone(),
            acknowledged: &self.acknowledged | &self.stored,
            ..Snapshot::default()
        };
        let mut snapshot = Snapshot { acknowledged: self.acknowledged.clone(), ..completion.clone() };
        self.unsynced.iter().for_each(|heights| snapshot.durable.remove(heights.clone()));
        Some(SyncPlan {
            snapshot,
            completion,
            window: self.window.clone(),
            has_discards,
            covered_heights: self.unsynced.clone(),
            removal_count: self.removal_count,
        })
    }

    pub(crate) fn complete_sync(&mut self, plan: SyncPlan) {
        self.acknowledged.extend(plan.completion.durable);
        self.pruned.iter().for_each(|heights| self.acknowledged.remove(heights.clone()));
        // A record that was found corrupt meanwhile may have been written again after the `fsync`.
        if self.removal_count == plan.removal_count {
            plan.covered_heights.into_iter().for_each(|heights| self.unsynced.remove(heights));
            if plan.has_discards {
                self.discarded.clear();
            }
        }
    }

    /// H4
    pub(crate) fn fail_sync(&mut self, cause: String) {
        self.sync_failure.get_or_insert(cause);
    }
}
