//! Each member's last vote and recent participation.
//!
//! A bitmap lists only the fastest voters, so participation is sampled at the heights where this validator is a
//! ranked collector, to which every member sends. Any signature counts there, even after the height is final,
//! because a distant member skips the steps whose outcome has already reached it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::CertificateBody;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::ranking::rank_collectors;
use pelagic_types::statement::contains_index;

use crate::context::Context;

/// With fewer samples, one missed height would look like an absence.
const MIN_SAMPLE_COUNT: u32 = 4;
const MAX_SAMPLE_COUNT: usize = 50;
/// How long a sample waits for late signatures before it counts.
const SAMPLE_DELAY: Duration = Duration::from_secs(1);

struct Sample {
    committee: Arc<Committee>,
    started_at: Duration,
    has_signed: Vec<bool>,
}

pub(crate) struct Activity {
    samples: BTreeMap<Height, Sample>,
    /// The recent heights whose collectors have been ranked.
    seen_heights: BTreeSet<Height>,
    /// The committee of `highest_height`, which indexes `last_votes`.
    committee: Arc<Committee>,
    highest_height: Height,
    last_votes: Vec<Option<Height>>,
}

impl Activity {
    pub fn new(committee: Arc<Committee>) -> Self {
        let last_votes = vec![None; committee.get_size().into()];
        Self {
            samples: BTreeMap::new(),
            seen_heights: BTreeSet::new(),
            committee,
            highest_height: Height(0),
            last_votes,
        }
    }

    /// Records an unverified signature from member `index` of `committee`, at a `height` near the final one.
    pub fn record_signature(
        &mut self,
        context: &Context,
        committee: &Arc<Committee>,
        index: u16,
        height: Height,
    ) {
        let is_ranked = || {
            let (root, count) = (committee.get_root(), context.config.collector_count);
            let collectors = rank_collectors(&root, height.0, committee.get_size());
            collectors.into_iter().take(count).any(|index| committee.get_peer(index) == context.own_peer)
        };
        let is_new = self.seen_heights.insert(height);
        if self.seen_heights.len() > MAX_SAMPLE_COUNT {
            self.seen_heights.pop_first();
        }
        if is_new && is_ranked() {
            let has_signed = vec![false; committee.get_size().into()];
            self.samples
                .insert(height, Sample { committee: committee.clone(), started_at: context.now, has_signed });
            if self.samples.len() > MAX_SAMPLE_COUNT {
                self.samples.pop_first();
            }
        }
        if let Some(sample) = self.samples.get_mut(&height) {
            sample.has_signed[usize::from(index)] = true;
        }
    }

    /// Records that the members `indices` of `committee` have voted at `height`.
    pub fn record_votes(
        &mut self,
        committee: &Arc<Committee>,
        indices: impl IntoIterator<Item = u16>,
        height: Height,
    ) {
        if committee.get_root() != self.committee.get_root() {
            if height < self.highest_height {
                return;
            }
            self.last_votes = committee.iterate_peers().map(|peer| self.find_last_vote(&peer)).collect();
            self.committee = committee.clone();
        }
        self.highest_height = self.highest_height.max(height);
        for index in indices {
            let last_vote = &mut self.last_votes[usize::from(index)];
            *last_vote = Some(height).max(*last_vote);
        }
    }

    /// Records the voters of the final certificate `body` of `committee`.
    pub fn record_bitmap(&mut self, committee: &Arc<Committee>, body: &CertificateBody) {
        let voters = (0..committee.get_size()).filter(|index| contains_index(&body.signer_bitmap, *index));
        self.record_votes(committee, voters, Height(body.height));
    }

    pub fn find_last_vote(&self, peer: &PeerId) -> Option<Height> {
        self.last_votes[usize::from(self.committee.find_index(peer)?)]
    }

    /// Returns, for each member of `committee`, the fraction of the samples at which it signed.
    pub fn compute_participation(&self, now: Duration, committee: &Committee) -> Vec<Option<f64>> {
        let mut counts = vec![(0, 0); committee.get_size().into()];
        for sample in self.samples.values().filter(|sample| now >= sample.started_at + SAMPLE_DELAY) {
            // Below a quorum, it is this validator that has missed signatures.
            if sample.has_signed.iter().filter(|has_signed| **has_signed).count() < committee.get_quorum() {
                continue;
            }
            let is_same = sample.committee.get_root() == committee.get_root();
            for (index, has_signed) in (0..).zip(&sample.has_signed) {
                let index = if is_same {
                    Some(index)
                } else {
                    committee.find_index(&sample.committee.get_peer(index))
                };
                if let Some((signed_count, sample_count)) = index.map(|index| &mut counts[usize::from(index)])
                {
                    *signed_count += u32::from(*has_signed);
                    *sample_count += 1;
                }
            }
        }
        let divide_counts = |(signed_count, sample_count): (u32, u32)| {
            (sample_count >= MIN_SAMPLE_COUNT).then(|| f64::from(signed_count) / f64::from(sample_count))
        };
        counts.into_iter().map(divide_counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn counts_late_signatures_and_ignores_samples_below_a_quorum() {
        let fixture = Fixture::new(4);
        let (context, committee) = (fixture.create_context(0), &fixture.genesis.committee);
        let mut activity = Activity::new(committee.clone());
        for (height, indices) in [(1, 0..3), (2, 0..3), (3, 0..2), (1, 3..4), (4, 0..3), (5, 0..4)] {
            assert_eq!(activity.compute_participation(SAMPLE_DELAY, committee), [None; 4]);
            indices.for_each(|index| activity.record_signature(&context, committee, index, Height(height)));
        }
        assert_eq!(activity.compute_participation(Duration::ZERO, committee), [None; 4]);
        assert_eq!(activity.compute_participation(SAMPLE_DELAY, committee), [1.0, 1.0, 1.0, 0.5].map(Some));
    }

    #[test]
    fn last_vote_follows_a_member_to_another_index() {
        let fixture = Fixture::new(4);
        let committee = &fixture.genesis.committee;
        let reversed = Committee::new(committee.get_members().iter().rev().cloned().collect()).unwrap();
        let mut activity = Activity::new(committee.clone());
        activity.record_votes(committee, [0], Height(100));
        activity.record_votes(&Arc::new(reversed), [0], Height(101));
        let last_votes = [0, 1, 3].map(|index| activity.find_last_vote(&fixture.get_peer(index)));
        assert_eq!(last_votes, [Some(Height(100)), None, Some(Height(101))]);
    }
}
