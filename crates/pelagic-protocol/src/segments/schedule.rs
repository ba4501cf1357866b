//! Which segments are worked on, and when each member may propose a manifest (G1).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_segment::SegmentLayout;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::PeerId;
use pelagic_types::ranking::rank_collectors;
use rangemap::RangeInclusiveSet;

use crate::context::Context;
use crate::replica::Replica;

/// Beside two broadcasts, a turn has this many `max_round_trip` for hashing and for the answers.
const TURN_ROUND_TRIP_COUNT: u32 = 8;
/// By how much a member delays its proposal while it knows of another's, which may only need time.
const RIVAL_DELAY_MULTIPLE: u32 = 4;

/// The order in which the members of the certifying committee propose.
pub(super) struct Turns {
    layout: SegmentLayout,
    committee: Arc<Committee>,
    turn_duration: Duration,
}

impl Turns {
    pub fn new(context: &Context, replica: &Replica, layout: SegmentLayout) -> Self {
        let turn_duration =
            context.config.max_round_trip * TURN_ROUND_TRIP_COUNT + context.get_broadcast_duration() * 2;
        Self { layout, committee: replica.get_certifying_epoch().committee.clone(), turn_duration }
    }

    pub fn get_layout(&self) -> SegmentLayout {
        self.layout
    }

    pub fn get_turn_duration(&self) -> Duration {
        self.turn_duration
    }

    /// Returns how long `peer` waits before it proposes `segment`, if it is a member. The square of its rank keeps the
    /// proposers few, even if a review takes hours.
    pub fn compute_proposal_delay(&self, peer: &PeerId, segment: u64, has_rival: bool) -> Option<Duration> {
        let (index, height) =
            (self.committee.find_index(peer)?, *self.layout.compute_heights(segment)?.start());
        let ranking = rank_collectors(&self.committee.get_root(), height, self.committee.get_size());
        let rank = ranking.iter().position(|other| *other == index)? as u32;
        Some(self.turn_duration * rank.pow(2) * if has_rival { RIVAL_DELAY_MULTIPLE } else { 1 })
    }

    /// Returns for how long a proposal of `peer` is ignored, so that `f` proposers cannot multiply the downloads.
    pub fn compute_review_delay(&self, peer: &PeerId, segment: u64) -> Option<Duration> {
        Some(self.compute_proposal_delay(peer, segment, false)? / 2)
    }
}

/// Selects the newest of some segments, without letting one that makes no progress block the others.
#[derive(Default)]
pub(super) struct Selection {
    /// Since when each has been selected.
    selected: BTreeMap<u64, Duration>,
    /// These are selected again once no other remains.
    postponed: RangeInclusiveSet<u64>,
}

impl Selection {
    /// Returns up to `count` candidates in descending order, each for at most `duration` in a row. `find_candidate` returns
    /// the highest one up to its argument, so that a pass costs the same with any number of them.
    pub fn select_segments(
        &mut self,
        now: Duration,
        find_candidate: impl Fn(u64) -> Option<u64>,
        (count, duration): (usize, Duration),
    ) -> Vec<u64> {
        for (segment, _) in self.selected.extract_if(.., |_, time| now - *time >= duration) {
            self.postponed.insert(segment..=segment);
        }
        let list_newest = |postponed: &RangeInclusiveSet<u64>| {
            let find_next = |limit| find_outside(limit, postponed, &find_candidate);
            let segments =
                std::iter::successors(find_next(u64::MAX), |segment| find_next(segment.checked_sub(1)?));
            Vec::from_iter(segments.take(count))
        };
        let mut segments = list_newest(&self.postponed);
        if segments.is_empty() {
            self.postponed.clear();
            segments = list_newest(&self.postponed);
        }
        let find_time = |segment: &u64| (*segment, self.selected.get(segment).copied().unwrap_or(now));
        self.selected = segments.iter().map(find_time).collect();
        segments
    }

    pub fn postpone_segment(&mut self, segment: u64) {
        self.postponed.insert(segment..=segment);
    }
}

/// Returns the highest result of `find_candidate` up to `limit` that is not `excluded`.
pub(super) fn find_outside(
    mut limit: u64,
    excluded: &RangeInclusiveSet<u64>,
    find_candidate: impl Fn(u64) -> Option<u64>,
) -> Option<u64> {
    loop {
        let candidate = find_candidate(limit)?;
        let Some(range) = excluded.get(&candidate) else { return Some(candidate) };
        limit = range.start().checked_sub(1)?;
    }
}

/// Returns the highest of `segments` up to `limit`.
pub(super) fn find_highest(segments: &RangeInclusiveSet<u64>, limit: u64) -> Option<u64> {
    segments.overlapping(0..=limit).next_back().map(|range| limit.min(*range.end()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_without_progress_yield_to_older_ones_and_return() {
        let (mut selection, candidates) =
            (Selection::default(), RangeInclusiveSet::from_iter([0..=1, 7..=9]));
        for (second, expected) in [(0, &[9, 8][..]), (9, &[9, 8]), (10, &[7, 1]), (20, &[0]), (30, &[9, 8])] {
            let window = (2, Duration::from_secs(10));
            assert_eq!(
                selection.select_segments(
                    Duration::from_secs(second),
                    |limit| find_highest(&candidates, limit),
                    window
                ),
                expected
            );
        }
    }
}
