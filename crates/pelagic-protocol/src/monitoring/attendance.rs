//! Sums this witness's samples over each epoch, for the participation report (`docs/participation.md`).
//!
//! The sums are stored periodically, so that a rolling restart costs an epoch none of its witnesses.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::MAX_SCORE;
use pelagic_types::bytes::encode_value;
use pelagic_types::genesis::Schedule;
use pelagic_types::identifiers::Height;
use pelagic_types::store::{Store, read_intact_blob};

use crate::context::Context;
use crate::job::JobQueue;
use crate::segments::REPORTED_EPOCH_COUNT;

const BLOB_NAME: &str = "attendance";
/// How often per epoch the sums are stored, and the bounds on that interval.
const WRITES_PER_EPOCH: u32 = 16;
const WRITE_INTERVAL_BOUNDS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(300));
const SAMPLES_PER_IGNORED_MISS: u64 = 20;
const MAX_IGNORED_MISS_COUNT: u64 = 3;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct EpochSums {
    /// The heights that became final while this validator followed the chain.
    height_count: u64,
    sample_count: u64,
    /// By member index. Empty before the first sample.
    vote_counts: Vec<u64>,
}

pub(crate) struct Attendance {
    schedule: Schedule,
    epochs: BTreeMap<u64, EpochSums>,
    /// The earlier epochs have ended, and their sums no longer change.
    open_epoch: u64,
    has_unstored_sample: bool,
    write_at: Duration,
}

impl Attendance {
    /// Restores the stored sums. Without them, this validator is at worst no witness of the current epoch.
    pub fn read_from(context: &Context, store: &dyn Store) -> io::Result<Self> {
        let epochs = read_intact_blob(store, BLOB_NAME)?.and_then(|bytes| borsh::from_slice(&bytes).ok());
        let schedule = context.genesis.schedule;
        Ok(Self {
            schedule,
            epochs: epochs.unwrap_or_default(),
            open_epoch: 0,
            has_unstored_sample: false,
            write_at: context.now + compute_write_interval(&schedule),
        })
    }

    /// Records that `height` has become final while this validator followed the chain.
    pub fn record_height(&mut self, height: Height) {
        if let Some(sums) = self.find_open_sums(height) {
            sums.height_count += 1;
        }
    }

    /// Adds the sample of `height`, which says for each member whether it `has_voted` in time.
    pub fn record_sample(&mut self, height: Height, has_voted: &[bool]) {
        let Some(sums) = self.find_open_sums(height) else { return };
        sums.sample_count += 1;
        sums.vote_counts.resize(has_voted.len(), 0);
        for (vote_count, has_voted) in sums.vote_counts.iter_mut().zip(has_voted) {
            *vote_count += u64::from(*has_voted);
        }
        self.has_unstored_sample = true;
    }

    /// Ends the epochs before that of `next_height`, and stores the sums if that is due.
    pub fn advance_epochs(&mut self, context: &mut Context, next_height: Height) {
        self.open_epoch = self.open_epoch.max(self.schedule.compute_epoch(next_height.0));
        self.epochs.retain(|epoch, _| epoch.saturating_add(REPORTED_EPOCH_COUNT) >= self.open_epoch);
        if self.has_unstored_sample && context.now >= self.write_at {
            self.has_unstored_sample = false;
            self.write_at = context.now + compute_write_interval(&self.schedule);
            let bytes = encode_value(&self.epochs);
            context.spawn_job(JobQueue::Storage, move |store| store.write_blob(BLOB_NAME, &bytes));
        }
    }

    /// Returns each member's percentage in the ended `epoch`, unless this validator has followed less than half of it.
    pub fn compute_scores(&self, epoch: u64) -> Option<Vec<u8>> {
        let sums = self.epochs.get(&epoch)?;
        (sums.sample_count > 0 && sums.height_count >= self.schedule.epoch_length.div_ceil(2))
            .then(|| sums.vote_counts.iter().map(|count| compute_score(*count, sums.sample_count)).collect())
    }

    fn find_open_sums(&mut self, height: Height) -> Option<&mut EpochSums> {
        let epoch = self.schedule.compute_epoch(height.0);
        (epoch >= self.open_epoch).then(|| self.epochs.entry(epoch).or_default())
    }
}

/// Returns the percentage of `sample_count` samples that have a vote, without the first few that lack one. A dishonest
/// proposer can make any one tally the median, and in a large committee one lost message would be over 1% of that tally.
fn compute_score(vote_count: u64, sample_count: u64) -> u8 {
    let ignored_count = (sample_count / SAMPLES_PER_IGNORED_MISS).min(MAX_IGNORED_MISS_COUNT);
    let total_count = vote_count.max(sample_count - ignored_count);
    ((vote_count * u64::from(MAX_SCORE) + total_count / 2) / total_count) as u8
}

fn compute_write_interval(schedule: &Schedule) -> Duration {
    (schedule.compute_epoch_duration() / WRITES_PER_EPOCH)
        .clamp(WRITE_INTERVAL_BOUNDS.0, WRITE_INTERVAL_BOUNDS.1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore, run_jobs};

    #[test]
    fn score_ignores_a_few_misses_and_gives_an_absent_member_nothing() {
        let cases = [(0, 1), (0, 43), (18, 19), (41, 43), (40, 43), (105, 108), (104, 108), (500, 1000)];
        let scores = cases.map(|(vote_count, sample_count)| compute_score(vote_count, sample_count));
        assert_eq!(scores, [0, 0, 95, 100, 98, 100, 99, 50]);
    }

    #[test]
    fn scores_need_half_of_the_epoch_survive_a_restart_and_end_with_it() {
        let (mut context, store) = (Fixture::new(4).create_context(0), MemoryStore::default());
        let half_length = context.genesis.schedule.epoch_length / 2;
        let mut attendance = Attendance::read_from(&context, &store).unwrap();
        (1..half_length).for_each(|height| attendance.record_height(Height(height)));
        for has_voted in [[true, true, true, false], [true, true, false, false], [true, false, false, false]]
        {
            attendance.record_sample(Height(1), &has_voted);
        }
        assert_eq!(attendance.compute_scores(0), None);
        context.now += WRITE_INTERVAL_BOUNDS.1;
        attendance.advance_epochs(&mut context, Height(half_length));
        assert_eq!(run_jobs::<()>(&mut context, &store).len(), 1);

        let mut attendance = Attendance::read_from(&context, &store).unwrap();
        attendance.record_height(Height(half_length));
        attendance.advance_epochs(&mut context, Height(2 * half_length + 1));
        attendance.record_sample(Height(2 * half_length), &[true; 4]);
        assert_eq!(attendance.compute_scores(0), Some(vec![100, 67, 33, 0]));
    }
}
