//! When the leader fixes the bitmap in advance, so that every region combines the votes itself (C5).

use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::Height;
use pelagic_types::message::FixedVoters;
use pelagic_types::statement::{build_bitmap, contains_index};

use crate::context::Context;

/// For how long a set must have been prompt before it is fixed. That doubles whenever a fixed one is late.
const MIN_PROBATION: Duration = Duration::from_secs(1);
const MAX_PROBATION: Duration = Duration::from_secs(64);

/// Returns how long after the leader's quorum a vote still counts as prompt.
pub(super) fn get_vote_tolerance(context: &Context) -> Duration {
    context.config.hedging_delay / 6
}

#[derive(Default)]
pub(super) struct VoterSelection {
    /// The first `q` voters of some height, all of which have been prompt since `prompt_since`.
    candidate: Vec<u8>,
    prompt_since: Duration,
    probation: Duration,
    is_fixed: bool,
    /// The highest height whose bitmap this validator has chosen or fixed.
    highest_height: Height,
}

impl VoterSelection {
    /// Records that this validator has combined the votes of `height`.
    pub fn record_combination(&mut self, height: Height) {
        self.highest_height = self.highest_height.max(height);
    }

    /// Takes in the prompt `voters` of `height` in order of arrival. Returns what replaces the `current` fixed voters.
    pub fn select_voters(
        &mut self,
        context: &Context,
        committee: &Committee,
        height: Height,
        voters: &[u16],
        current: Option<&FixedVoters>,
    ) -> Option<FixedVoters> {
        let prompt_count = voters.iter().filter(|index| contains_index(&self.candidate, **index)).count();
        let prompt_duration = context.now - self.prompt_since;
        if prompt_count < committee.get_quorum() {
            if std::mem::take(&mut self.is_fixed) {
                self.probation =
                    if prompt_duration > 2 * MAX_PROBATION { Duration::ZERO } else { self.probation };
                self.probation = (self.probation * 2).clamp(2 * MIN_PROBATION, MAX_PROBATION);
            }
            let first_voters = voters.iter().copied().take(committee.get_quorum());
            (self.candidate, self.prompt_since) =
                (build_bitmap(committee.get_size(), first_voters), context.now);
            return None;
        }
        // Without any other vote, the leader has no alternative to lose.
        self.is_fixed |= voters.len() == prompt_count || prompt_duration >= self.probation.max(MIN_PROBATION);
        let is_pending = |current: &&FixedVoters| current.last_height > height;
        let first_height = match current.filter(|current| current.last_height >= height) {
            _ if !self.is_fixed => return None,
            Some(current) if current.bitmap == self.candidate => current.first_height,
            current if current.filter(is_pending).is_some() => return None,
            _ => self.highest_height + 1,
        };
        // The announcement reaches the other collectors before the votes of the first height that it does not cover.
        let schedule = context.genesis.schedule;
        let delay = context.config.max_round_trip / 2 + 2 * get_vote_tolerance(context);
        let height_count = delay.div_duration_f64(schedule.round_interval).ceil() as u64;
        let handoff_height = Height(schedule.compute_handoff_height(schedule.compute_epoch(height.0)));
        let last_height = (height + height_count).min(handoff_height);
        let is_longer =
            first_height <= last_height && current.is_none_or(|current| current.last_height < last_height);
        is_longer.then(|| FixedVoters { first_height, last_height, bitmap: self.candidate.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    /// Returns for which of successive heights, 500 ms apart, the leader fixes the bitmap of the next one.
    fn list_fixed_bitmaps(arrivals: &[&[u16]]) -> Vec<Option<u8>> {
        let fixture = Fixture::new(4);
        let (mut context, mut selection, mut current) =
            (fixture.create_context(0), VoterSelection::default(), None);
        let select_bitmap = |(height, voters): (u64, &&[u16])| {
            context.now += Duration::from_millis(500);
            selection.record_combination(Height(height));
            let committee = &fixture.genesis.committee;
            let fixed =
                selection.select_voters(&context, committee, Height(height), voters, current.as_ref())?;
            assert!(fixed.first_height.0 <= height + 1 && fixed.last_height.0 > height);
            Some(current.insert(fixed).bitmap[0])
        };
        (1..).zip(arrivals).map(select_bitmap).collect()
    }

    #[test]
    fn fixes_an_exact_quorum_at_its_second_height() {
        assert_eq!(list_fixed_bitmaps(&[&[0, 1, 3], &[3, 0, 1]]), [None, Some(0b1011)]);
    }

    #[test]
    fn late_voter_ends_a_fixed_bitmap_and_doubles_the_probation() {
        let (all, late): (&[u16], &[u16]) = (&[0, 1, 2, 3], &[3, 1, 0]);
        assert_eq!(
            list_fixed_bitmaps(&[all, all, all, late, all, all, all, all]),
            [None, None, Some(0b0111), None, None, None, None, Some(0b1011)]
        );
    }
}
