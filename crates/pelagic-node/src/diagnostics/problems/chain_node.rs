//! Problems of the blocks and rosters that the chain node submits.

use pelagic_protocol::{FeedFault, RosterMismatch};

use super::{DISK_STALLED, FeedReport, Observations};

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
        // The chain node awaits its replies while the disk stalls.
        if !self.is_certifying() || self.check_branch().or(self.check_unready_reasons(DISK_STALLED)).is_some()
        {
            return None;
        }
        match self.status.diagnostics.feed_fault? {
            FeedFault::Idle { duration } => Some(format!(
                "the chain node has submitted no new block for {} s, and max_block_interval_ms is {}",
                duration.as_secs(),
                self.timing.max_block_interval.as_millis()
            )),
            FeedFault::Distant { last_height, next_height } => Some(format!(
                "the chain node last submitted height {last_height}, but the committee needs height {next_height} \
                 on the final block"
            )),
            _ => None,
        }
    }

    pub(super) fn check_late_blocks(&self) -> Option<String> {
        let Some(FeedFault::Late { duration }) = self.status.diagnostics.feed_fault else { return None };
        (self.is_certifying() && self.check_branch().is_none()).then(|| {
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
