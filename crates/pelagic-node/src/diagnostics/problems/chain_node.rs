//! Problems of the blocks and rosters that the chain node submits.

use pelagic_protocol::{FeedFault, RosterMismatch};

use super::{DISK_STALLED, FeedReport, MAX_LAG_HEIGHT_COUNT, Observations, compute_next_height};

impl Observations {
    pub(super) fn check_branch(&self) -> Option<String> {
        let FeedReport { orphan_count, orphan_duration, conflict_height, .. } = self.feed;
        (orphan_duration >= self.timing.timeout).then(|| {
            format!(
                "the last {orphan_count} blocks of the chain node cannot become final: \
                 its branch contradicts final height {conflict_height}"
            )
        })
    }

    pub(super) fn check_version(&self) -> Option<String> {
        let Some(FeedFault::OtherVersion { height }) = self.status.diagnostics.feed_fault else {
            return None;
        };
        Some(format!(
            "the chain node submitted the final block of height {height} with another round or parent_hash, so this \
             node's vote did not count"
        ))
    }

    /// A member's votes count only if its chain node submits the committee's blocks, which a start leaves unknown. In a
    /// stall or on another branch, that problem already makes the member unready.
    pub(super) fn check_first_block(&self) -> Option<String> {
        let is_untested = self.status.diagnostics.feed_fault == Some(FeedFault::Untested);
        let has_other_cause = self.is_stalled() || self.check_quorum().or(self.check_branch()).is_some();
        (self.is_certifying() && is_untested && !has_other_cause).then(|| {
            "since this node's start, no block that the chain node submitted in time has become final".into()
        })
    }

    pub(super) fn check_blocks(&self) -> Option<String> {
        if !self.is_certifying() || self.status.diagnostics.has_next_block || self.check_branch().is_some() {
            return None;
        }
        // A submission is counted only once it is durable.
        if self.check_unready_reasons(DISK_STALLED).is_some() {
            return None;
        }
        if let Some(FeedFault::Idle { duration }) = self.status.diagnostics.feed_fault {
            return Some(format!(
                "the chain node has submitted no new block for {} s, and max_block_interval_ms is {}",
                duration.as_secs(),
                self.timing.max_block_interval.as_millis()
            ));
        }
        let next_height = compute_next_height(&self.status);
        // Other chain nodes may submit a whole batch before this one does.
        let batch_size = self.timing.max_block_interval.div_duration_f64(self.round_interval) as u64;
        let last_height = self
            .feed
            .last_height
            .filter(|height| height.abs_diff(next_height) >= MAX_LAG_HEIGHT_COUNT + batch_size)?;
        Some(format!(
            "the chain node last submitted height {last_height}, but the committee needs height {next_height} \
             on the final block"
        ))
    }

    pub(super) fn check_late_blocks(&self) -> Option<String> {
        let Some(FeedFault::Late { duration }) = self.status.diagnostics.feed_fault else { return None };
        (self.is_certifying() && self.check_branch().or(self.check_blocks()).is_none()).then(|| {
            format!(
                "for {} s, the chain node has submitted no block within {} ms of its finality, so this member's votes \
                 do not count; check the chain node's delay",
                duration.as_secs(),
                self.timing.max_vote_delay.as_millis()
            )
        })
    }

    pub(super) fn check_roster(&self) -> Option<String> {
        let RosterMismatch { epoch, own_root, other_root } = self.status.diagnostics.roster_mismatch?;
        let supplied = own_root.map_or_else(|| "none".into(), |root| root.to_string());
        Some(format!(
            "other members have a roster for epoch {epoch} with committee_root {other_root}, and this node's chain \
             node supplied {supplied}; compare the members, their order, and each one's address"
        ))
    }
}
