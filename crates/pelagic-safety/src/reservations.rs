//! Reserves the next heights in the journal, so that the first vote at each waits for no write, and lists where an
//! earlier process may have cast a vote that has no record (S17).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::{Height, Position};
use pelagic_types::record::Record;

use super::wal::WriteAheadLog;
use crate::readiness::SettlementPhase;

/// After a crash of more than `f` members, each reserved height needs view 2.
const MAX_RESERVED_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Reservations {
    /// The reserved heights without a vote, each with the write that confirms its reservation.
    unused: BTreeMap<Height, u64>,
    /// The heights at which an earlier process may have sent a vote that it did not record.
    abandoned: BTreeSet<Height>,
    /// The heights that were open when this process recovered without a journal, until S15 shows that they have no lost vote.
    lost: BTreeSet<Height>,
    /// Whether a vote for the head of the log may have been lost likewise.
    is_head_lost: bool,
    /// The highest height that this process has reserved, voted at or been given a block of.
    highest_height: Height,
    /// The distinct writes that confirm the latest votes.
    vote_sequences: Vec<u64>,
    is_stopping: bool,
    /// Whether the last block was part of a burst, which does not predict the next one.
    pub is_paused: bool,
}

impl Reservations {
    /// Replays a [`Record::Reservations`].
    pub fn restore_heights(&mut self, heights: Vec<Height>) {
        self.abandoned = BTreeSet::from_iter(heights);
    }

    /// Records that the journal with any votes at `heights`, or for the head of the log, is lost.
    pub fn abandon_lost(&mut self, wal: &mut WriteAheadLog, heights: RangeInclusive<Height>) {
        self.lost.extend((heights.start().0..=heights.end().0).map(Height));
        self.is_head_lost = true;
        wal.append_record(&self.build_record());
    }

    /// Releases the positions of a lost journal in which `phase` excludes a vote of an earlier process.
    pub fn observe_settlement(
        &mut self,
        wal: &mut WriteAheadLog,
        phase: SettlementPhase,
        schedule: &Schedule,
    ) {
        let Some(head) = phase.get_head() else { return };
        self.is_head_lost = false;
        // Nobody votes in an epoch before the seal of the preceding log. The next start would keep a recorded height.
        let is_unsealed = |height: &Height| schedule.compute_log(Position::Height(*height)) > head.log;
        if self.lost.last().is_some_and(is_unsealed) {
            self.lost.retain(|height| !is_unsealed(height));
            wal.append_record(&self.build_record());
        }
        if matches!(phase, SettlementPhase::Settled { .. }) {
            self.lost.clear();
        }
    }

    pub fn is_abandoned(&self, position: Position) -> bool {
        match position {
            Position::Height(height) => self.abandoned.contains(&height) || self.lost.contains(&height),
            Position::Entry(_) => self.is_head_lost,
        }
    }

    pub fn find_highest_abandoned(&self) -> Option<Height> {
        self.abandoned.last().copied()
    }

    /// Follows the record of a vote at `height` in `wal`, and reserves the next heights for which `is_unvoted` holds.
    /// Returns the write that confirms the reservation of `height`, if this vote has used it.
    pub fn record_vote(
        &mut self,
        wal: &mut WriteAheadLog,
        height: Height,
        is_unvoted: impl Fn(Height) -> bool,
    ) -> Option<u64> {
        let reservation_sequence = self.unused.remove(&height);
        let sequence = wal.get_pending_sequence();
        // Until the new reservation is confirmed, about as many votes follow as now await their confirmation.
        self.vote_sequences.retain(|sequence| !wal.is_persisted(*sequence));
        if self.vote_sequences.len() < MAX_RESERVED_COUNT && !self.vote_sequences.contains(&sequence) {
            self.vote_sequences.push(sequence);
        }
        self.highest_height = self.highest_height.max(height);
        let last_height = height + self.vote_sequences.len() as u64;
        let mut has_changed = reservation_sequence.is_some();
        while self.highest_height < last_height && !self.is_stopping && !self.is_paused {
            self.highest_height = self.highest_height + 1;
            if is_unvoted(self.highest_height) && !self.is_abandoned(Position::Height(self.highest_height)) {
                self.unused.insert(self.highest_height, sequence);
                has_changed = true;
            }
        }
        if has_changed {
            wal.defer_record(&self.build_record());
        }
        reservation_sequence
    }

    /// Keeps the heights up to that of a submitted block from being reserved. Their votes wait for the pipeline, and after a
    /// crash a backlog must not wait for changes of view too.
    pub fn record_submission(&mut self, height: Height) {
        self.highest_height = self.highest_height.max(height);
    }

    pub fn find_highest_unused(&self) -> Option<Height> {
        self.unused.keys().next_back().copied()
    }

    /// Gives up the unused reservations, and if the process `is_stopping` all later ones.
    pub fn release_heights(&mut self, wal: &mut WriteAheadLog, is_stopping: bool) {
        self.unused.clear();
        self.is_stopping |= is_stopping;
        wal.append_record(&self.build_record());
    }

    pub fn prune_unused(&mut self, final_height: Height) {
        self.unused.retain(|height, _| *height > final_height);
    }

    /// Returns the record for a snapshot whose checkpoint has `checkpoint_height`. Nothing else may drop an abandoned
    /// height (S11).
    pub fn build_snapshot(&mut self, checkpoint_height: Height) -> Record {
        self.abandoned.retain(|height| *height > checkpoint_height);
        self.build_record()
    }

    fn build_record(&self) -> Record {
        Record::Reservations(self.abandoned.union(&self.lost).chain(self.unused.keys()).copied().collect())
    }
}
