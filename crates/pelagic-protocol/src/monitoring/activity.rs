//! Each member's last vote and recent participation.
//!
//! A bitmap lists only the fastest voters, so participation is sampled at the heights where this validator is a witness
//! of the votes. A member counts there if a bitmap of view 0 lists it, or if its vote of view 0 or its `LateVote` arrives
//! by a deadline after finality. A partial signature or a vote of a later view does not count, because it needs no block.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::CertificateBody;
use pelagic_types::committee::Committee;
use pelagic_types::identifiers::{Height, PeerId, Position};
use pelagic_types::ranking::{find_witness_rank, list_best_ranks};
use pelagic_types::report::Step;
use pelagic_types::statement::contains_index;

use crate::context::Context;

/// With fewer samples, one missed height would look like an absence.
const MIN_SAMPLE_COUNT: u32 = 4;
const MAX_SAMPLE_COUNT: usize = 16;
/// Bounds the memory while a long backlog becomes final before the first deadline. The window bounds the open heights.
const MAX_OPEN_SAMPLE_COUNT: usize = 256;

struct Sample {
    committee: Arc<Committee>,
    /// Whose vote has arrived here.
    has_voted: Vec<bool>,
    /// The deadline, and whose submission the final certificate shows.
    finality: Option<(Duration, Vec<bool>)>,
}

#[derive(Clone, Copy, Default)]
struct MemberActivity {
    last_vote: Option<Height>,
    missed_vote_count: u64,
}

pub(crate) struct Activity {
    /// For how long after a height has become final its votes count.
    vote_timeout: Duration,
    open_samples: BTreeMap<Height, Sample>,
    /// Newest first. Here `has_voted` includes the bitmap.
    closed_samples: VecDeque<Sample>,
    /// The open heights whose collectors have been ranked.
    seen_heights: BTreeSet<Height>,
    /// The committee of `highest_height`, which indexes `members`.
    committee: Arc<Committee>,
    highest_height: Height,
    members: Vec<MemberActivity>,
}

/// Returns the members of `committee` that get the votes of `height` whoever collects, and that sample it.
pub(crate) fn list_vote_witnesses(context: &Context, committee: &Committee, height: Height) -> Vec<PeerId> {
    let round_interval = context.genesis.schedule.round_interval;
    let count =
        find_witness_rank(Position::Height(height), Step::Vote, round_interval).map_or(0, |rank| rank + 1);
    let indices =
        list_best_ranks(&committee.get_root(), Position::Height(height), committee.get_size(), count);
    indices.into_iter().map(|index| committee.get_peer(index)).collect()
}

/// Returns whether the certificate `body` proves that the chain node of member `index` has submitted its block.
pub(crate) fn shows_submission(body: &CertificateBody, index: u16) -> bool {
    body.view == 0 && contains_index(&body.signer_bitmap, index)
}

impl Sample {
    /// Returns the index in `committee` of each member of this sample that it lists, and whether that member has voted.
    fn iterate_votes(&self, committee: &Committee) -> impl Iterator<Item = (usize, bool)> {
        let is_same = self.committee.get_root() == committee.get_root();
        (0..).zip(&self.has_voted).filter_map(move |(index, has_voted)| {
            let index =
                if is_same { index } else { committee.find_index(&self.committee.get_peer(index))? };
            Some((index.into(), *has_voted))
        })
    }
}

impl Activity {
    pub fn new(committee: Arc<Committee>, vote_timeout: Duration) -> Self {
        Self {
            vote_timeout,
            open_samples: BTreeMap::new(),
            closed_samples: VecDeque::new(),
            seen_heights: BTreeSet::new(),
            members: vec![MemberActivity::default(); committee.get_size().into()],
            committee,
            highest_height: Height(0),
        }
    }

    /// Starts the sample of `height`, which is in the window, if this validator is its witness in `committee`. No message
    /// about another height can evict or restart it.
    pub fn open_sample(&mut self, context: &Context, committee: &Arc<Committee>, height: Height) {
        if self.seen_heights.insert(height)
            && list_vote_witnesses(context, committee, height).contains(&context.own_peer)
        {
            let has_voted = vec![false; committee.get_size().into()];
            let sample = Sample { committee: committee.clone(), has_voted, finality: None };
            self.open_samples.insert(height, sample);
            if self.open_samples.len() > MAX_OPEN_SAMPLE_COUNT {
                self.open_samples
                    .first_entry()
                    .filter(|entry| entry.get().finality.is_some())
                    .map(|entry| entry.remove());
            }
        }
    }

    /// Forgets the heights up to `final_height`, except the samples that await their deadline.
    pub fn prune_heights(&mut self, final_height: Height) {
        self.seen_heights.extract_if(..=final_height, |_| true).for_each(drop);
        self.open_samples.extract_if(..=final_height, |_, sample| sample.finality.is_none()).for_each(drop);
    }

    /// Records that `peer` had the block of `height`, if that height is sampled and its deadline has not passed.
    pub fn record_vote(&mut self, now: Duration, peer: &PeerId, height: Height) {
        if let Some(sample) = self.open_samples.get_mut(&height)
            && sample.finality.as_ref().is_none_or(|(deadline, _)| now <= *deadline)
            && let Some(index) = sample.committee.find_index(peer)
        {
            sample.has_voted[usize::from(index)] = true;
        }
    }

    /// Records the final certificate `body` of `committee`.
    pub fn record_final(&mut self, now: Duration, committee: &Arc<Committee>, body: &CertificateBody) {
        let voters = (0..committee.get_size()).filter(|index| contains_index(&body.signer_bitmap, *index));
        self.record_last_votes(committee, voters, Height(body.height));
        if let Some(sample) = self.open_samples.get_mut(&Height(body.height)) {
            let listed = (0..committee.get_size()).map(|index| shows_submission(body, index));
            sample.finality.get_or_insert((now + self.vote_timeout, listed.collect()));
        }
    }

    /// Records unverified votes of any view from the members `indices` of `committee`, at a `height` near the final one.
    pub fn record_last_votes(
        &mut self,
        committee: &Arc<Committee>,
        indices: impl IntoIterator<Item = u16>,
        height: Height,
    ) {
        if committee.get_root() != self.committee.get_root() {
            if height < self.highest_height {
                return;
            }
            self.members = committee.iterate_peers().map(|peer| self.get_member(&peer)).collect();
            self.committee = committee.clone();
        }
        self.highest_height = self.highest_height.max(height);
        for index in indices {
            let last_vote = &mut self.members[usize::from(index)].last_vote;
            *last_vote = Some(height).max(*last_vote);
        }
    }

    /// Counts the samples whose deadline has passed, and passes the height and the voters of each to `visit_sample`.
    pub fn close_samples(&mut self, now: Duration, mut visit_sample: impl FnMut(Height, &[bool])) {
        let is_due = |_: &Height, sample: &mut Sample| {
            sample.finality.as_ref().is_some_and(|(deadline, _)| now > *deadline)
        };
        for (height, mut sample) in self.open_samples.extract_if(.., is_due) {
            // A quorum would let `f` members hide an absence by withholding their votes, and `f + 1` would let them make
            // this validator's own outage count.
            if 2 * sample.has_voted.iter().filter(|has_voted| **has_voted).count() < sample.has_voted.len() {
                continue;
            }
            let (_, listed) = sample.finality.take().expect("a due sample is final");
            sample
                .has_voted
                .iter_mut()
                .zip(listed)
                .for_each(|(has_voted, is_listed)| *has_voted |= is_listed);
            for (index, has_voted) in sample.iterate_votes(&self.committee) {
                self.members[index].missed_vote_count += u64::from(!has_voted);
            }
            visit_sample(height, &sample.has_voted);
            self.closed_samples.truncate(MAX_SAMPLE_COUNT - 1);
            self.closed_samples.push_front(sample);
        }
    }

    fn get_member(&self, peer: &PeerId) -> MemberActivity {
        self.committee.find_index(peer).map(|index| self.members[usize::from(index)]).unwrap_or_default()
    }

    pub fn find_last_vote(&self, peer: &PeerId) -> Option<Height> {
        self.get_member(peer).last_vote
    }

    pub fn count_missed_votes(&self, peer: &PeerId) -> u64 {
        self.get_member(peer).missed_vote_count
    }

    /// Returns, for each member of `committee`, the fraction of the closed samples in which it counts.
    pub fn compute_participation(&self, committee: &Committee) -> Vec<Option<f64>> {
        let mut counts = vec![(0, 0); committee.get_size().into()];
        for (index, has_voted) in
            self.closed_samples.iter().flat_map(|sample| sample.iterate_votes(committee))
        {
            let (vote_count, sample_count) = &mut counts[index];
            *vote_count += u32::from(has_voted);
            *sample_count += 1;
        }
        let divide_counts = |(vote_count, sample_count): (u32, u32)| {
            (sample_count >= MIN_SAMPLE_COUNT).then(|| f64::from(vote_count) / f64::from(sample_count))
        };
        counts.into_iter().map(divide_counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    const VOTE_TIMEOUT: Duration = Duration::from_secs(1);
    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn counts_votes_until_the_deadline_and_the_bitmap_and_ignores_samples_below_half() {
        let fixture = Fixture::new(4);
        let (context, committee) = (fixture.create_context(0), &fixture.genesis.committee);
        let (mut activity, body) =
            (Activity::new(committee.clone(), VOTE_TIMEOUT), fixture.create_final(1).into_inner().body);
        let is_sampled = |height: &u64| {
            list_vote_witnesses(&context, committee, Height(*height)).contains(&context.own_peer)
        };
        let heights = Vec::from_iter((1..).filter(is_sampled).take(5));
        for (&height, (vote_count, bitmap)) in
            heights.iter().zip([(3, 0b0111), (3, 0b0111), (1, 0b0111), (3, 0b1011), (3, 0b0111)])
        {
            activity.open_sample(&context, committee, Height(height));
            (0..vote_count).for_each(|index| {
                activity.record_vote(context.now, &fixture.get_peer(index), Height(height))
            });
            let body = CertificateBody { height, signer_bitmap: vec![bitmap], ..body.clone() };
            activity.record_final(Duration::ZERO, committee, &body);
        }
        activity.record_vote(VOTE_TIMEOUT, &fixture.get_peer(3), Height(heights[0]));
        activity.close_samples(VOTE_TIMEOUT, |_, _| {});
        assert_eq!(activity.compute_participation(committee), [None; 4]);
        activity.record_vote(VOTE_TIMEOUT + MILLISECOND, &fixture.get_peer(3), Height(heights[1]));
        activity.close_samples(VOTE_TIMEOUT + MILLISECOND, |_, _| {});
        assert_eq!(activity.compute_participation(committee), [1.0, 1.0, 1.0, 0.5].map(Some));
        assert_eq!([0, 3].map(|index| activity.count_missed_votes(&fixture.get_peer(index))), [0, 2]);
    }

    #[test]
    fn votes_at_many_later_heights_neither_evict_nor_restart_a_sample() {
        let fixture = Fixture::new(4);
        let (context, committee) = (fixture.create_context(0), &fixture.genesis.committee);
        let mut activity = Activity::new(committee.clone(), VOTE_TIMEOUT);
        let is_sampled = |height: &u64| {
            list_vote_witnesses(&context, committee, Height(*height)).contains(&context.own_peer)
        };
        let height = (1..).find(is_sampled).unwrap();
        let mut record_vote = |index, height| {
            activity.open_sample(&context, committee, Height(height));
            activity.record_vote(context.now, &fixture.get_peer(index), Height(height));
        };
        record_vote(0, height);
        for later_height in (height + 1..).filter(is_sampled).take(2 * MAX_OPEN_SAMPLE_COUNT) {
            record_vote(3, later_height);
        }
        (1..4).for_each(|index| record_vote(index, height));
        let body = fixture.create_final(1).into_inner().body;
        activity.record_final(
            Duration::ZERO,
            committee,
            &CertificateBody { height, signer_bitmap: vec![0b1110], ..body },
        );
        let mut samples = Vec::new();
        activity
            .close_samples(2 * VOTE_TIMEOUT, |height, has_voted| samples.push((height, has_voted.to_vec())));
        assert_eq!(samples, [(Height(height), vec![true; 4])]);
    }

    #[test]
    fn last_vote_follows_a_member_to_another_index() {
        let fixture = Fixture::new(4);
        let committee = &fixture.genesis.committee;
        let reversed = Committee::new(committee.get_members().iter().rev().cloned().collect()).unwrap();
        let mut activity = Activity::new(committee.clone(), VOTE_TIMEOUT);
        activity.record_last_votes(committee, [0], Height(100));
        activity.record_last_votes(&Arc::new(reversed), [0], Height(101));
        let last_votes = [0, 1, 3].map(|index| activity.find_last_vote(&fixture.get_peer(index)));
        assert_eq!(last_votes, [Some(Height(100)), None, Some(Height(101))]);
    }
}
