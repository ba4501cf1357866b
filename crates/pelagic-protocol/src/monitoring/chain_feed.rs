//! Whether the chain node submits the committee's blocks early enough for this validator's votes to count.
//!
//! A quorum often forms before a healthy chain node submits, and a chain node may skip a height that is already final.
//! So one timely block per timeout suffices.

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_certificate::CertificateBody;
use pelagic_types::block::{Block, Orphan};
use pelagic_types::config::FeedTiming;
use pelagic_types::message::FeedState;
use pelagic_types::report::FeedFault;

/// Bounds the memory while a long backlog becomes final within `max_vote_delay`. It covers 5 s of 5 ms rounds.
const MAX_AWAITED_HEIGHT_COUNT: usize = 1024;
/// P6's limit. A block that has awaited finality for this long shows a stall.
const STALL_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct ChainFeed {
    timing: FeedTiming,
    /// The height of the last new block.
    last_height: Option<u64>,
    /// When `last_height` changed, or the start.
    changed_at: Duration,
    highest_final_height: Option<u64>,
    /// When `highest_final_height` changed, or the start.
    finalized_at: Duration,
    /// When the first new candidate since then was submitted.
    first_candidate_at: Option<Duration>,
    /// The final heights whose block can still be timely, ascending, each with its deadline.
    awaited: VecDeque<(u64, Duration)>,
    /// The highest final height whose hash was submitted, and whether the submission also had its round and parent.
    final_submission: Option<(u64, bool)>,
    has_timely_block: bool,
    /// When the first and the last height since the last timely block became final.
    missed_interval: Option<(Duration, Duration)>,
}

impl ChainFeed {
    pub fn new(timing: FeedTiming, now: Duration) -> Self {
        Self {
            timing,
            last_height: None,
            changed_at: now,
            highest_final_height: None,
            finalized_at: now,
            first_candidate_at: None,
            awaited: VecDeque::new(),
            final_submission: None,
            has_timely_block: false,
            missed_interval: None,
        }
    }

    /// Records a submitted `block`, which `is_new_candidate` if it can become final and was not held, with the `final_body`
    /// of its height if that is known. Returns whether the block is the final one, is timely, and was not held before.
    pub fn record_submission(
        &mut self,
        now: Duration,
        block: Block,
        is_new_candidate: bool,
        final_body: Option<&CertificateBody>,
    ) -> bool {
        let is_timely = final_body.is_some_and(|body| self.compare_block(now, block, body));
        // Any other block may be a repetition, which says nothing about the chain node's progress.
        let is_new = is_new_candidate || is_timely || Some(block.height) > self.last_height;
        if is_new && self.last_height.replace(block.height) != Some(block.height) {
            self.changed_at = now;
        }
        if is_new_candidate {
            self.first_candidate_at.get_or_insert(now);
        }
        is_timely
    }

    /// Records the final certificate `body`, and the `blocks` held at its height. Returns whether it is the highest one,
    /// and has one of `blocks`.
    pub fn record_final(&mut self, now: Duration, body: &CertificateBody, blocks: &[Block]) -> bool {
        if self.highest_final_height < Some(body.height) {
            (self.highest_final_height, self.finalized_at, self.first_candidate_at) =
                (Some(body.height), now, None);
            self.missed_interval = Some((self.missed_interval.map_or(now, |(start, _)| start), now));
            while self.awaited.len() >= MAX_AWAITED_HEIGHT_COUNT
                || self.awaited.front().is_some_and(|(_, deadline)| *deadline < now)
            {
                self.awaited.pop_front();
            }
            self.awaited.push_back((body.height, now + self.timing.max_vote_delay));
        }
        blocks.iter().any(|block| self.compare_block(now, *block, body))
    }

    /// Returns whether `block` is the first timely submission of the final block `body`.
    fn compare_block(&mut self, now: Duration, block: Block, body: &CertificateBody) -> bool {
        if block.block_hash.0 != body.block_hash {
            return false;
        }
        let is_same_version = Orphan::from_final_sibling(block, body).is_none();
        if self.final_submission.is_none_or(|(height, _)| height <= block.height) {
            self.final_submission = Some((block.height, is_same_version));
        }
        let index =
            self.awaited.iter().position(|(height, deadline)| *height == block.height && now <= *deadline);
        let is_timely = is_same_version && index.and_then(|index| self.awaited.remove(index)).is_some();
        if is_timely {
            (self.has_timely_block, self.missed_interval) = (true, None);
        }
        is_timely
    }

    /// Returns what the peers are told, from the arguments of [`Self::find_fault`].
    pub fn compute_state(
        &self,
        now: Duration,
        missing_height: Option<u64>,
        has_final_height: bool,
        has_paused_member: impl FnOnce() -> bool,
    ) -> FeedState {
        let is_stalled = missing_height.is_none()
            && now >= self.first_candidate_at.unwrap_or(self.finalized_at) + STALL_DURATION;
        let has_last_block =
            self.last_height.is_some() && self.has_timely_block && self.missed_interval.is_none();
        match self.find_fault(now, missing_height, has_final_height) {
            // Before the first final height, the margin says whether the chain can start.
            _ if !has_final_height => FeedState::Timely,
            // Each change goes to all peers, so a stall alone, as under overload, must cause none.
            None if is_stalled && has_paused_member() => FeedState::Stalled,
            None => FeedState::Timely,
            Some(FeedFault::Idle { .. }) if has_last_block => FeedState::Paused,
            Some(_) => FeedState::Faulty,
        }
    }

    /// Returns why this validator's votes would not count. `missing_height` follows the final height, if no child of the
    /// final block is held. The chain `has_final_height` from its first one.
    pub fn find_fault(
        &self,
        now: Duration,
        missing_height: Option<u64>,
        has_final_height: bool,
    ) -> Option<FeedFault> {
        let FeedTiming { max_block_interval, timeout, max_vote_delay, max_distance, .. } = self.timing;
        let idle_duration = now.saturating_sub(self.changed_at);
        let missed_duration = self.missed_interval.map_or(Duration::ZERO, |(start, end)| end - start);
        if let Some((height, false)) = self.final_submission {
            Some(FeedFault::OtherVersion { height })
        } else if missing_height.is_some() && idle_duration >= max_block_interval + timeout {
            Some(FeedFault::Idle { duration: idle_duration })
        } else if let Some((last_height, next_height)) = self.last_height.zip(missing_height)
            && last_height.abs_diff(next_height) >= max_distance
        {
            Some(FeedFault::Distant { last_height, next_height })
        } else if self.last_height.is_some() && missed_duration >= max_vote_delay + timeout {
            Some(FeedFault::Late { duration: missed_duration })
        } else {
            // The blocks in the journal say nothing about the chain node of this process.
            (has_final_height && !(self.has_timely_block && self.last_height.is_some()))
                .then_some(FeedFault::Untested)
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::Bytes;
    use pelagic_types::config::Config;

    use super::*;
    use crate::test_support::Fixture;

    const ROUND_INTERVAL: Duration = Duration::from_millis(500);

    fn create_feed(max_block_interval: Duration) -> ChainFeed {
        let config = Config { max_block_interval, ..Config::default() };
        ChainFeed::new(FeedTiming::new(&config, ROUND_INTERVAL), Duration::ZERO)
    }

    fn create_block(height: u64) -> (Block, CertificateBody) {
        let body = CertificateBody { height, ..Fixture::new(4).create_final(1).into_inner().body };
        let (block_hash, parent_hash) = (Bytes(body.block_hash), Bytes(body.parent_hash));
        (Block { height, round: body.round, block_hash, parent_hash }, body)
    }

    /// Finalizes one height per round, and submits each block `delay` later. Returns the fault after each round.
    fn list_faults(delay: Duration, round_count: u32) -> Vec<Option<FeedFault>> {
        let (mut feed, (block, body)) = (create_feed(Duration::ZERO), create_block(1));
        let mut events = Vec::from_iter((1..=round_count).flat_map(|round| {
            [(ROUND_INTERVAL * round, false, round), (ROUND_INTERVAL * round + delay, true, round)]
        }));
        events.sort();
        let mut faults = Vec::new();
        for (now, is_submission, round) in events {
            let body = CertificateBody { height: round.into(), ..body.clone() };
            if is_submission {
                feed.record_submission(now, Block { height: body.height, ..block }, false, Some(&body));
            } else {
                feed.record_final(now, &body, &[]);
                faults.push(feed.find_fault(now, Some(body.height + 1), true));
            }
        }
        faults
    }

    #[test]
    fn block_is_timely_until_one_second_after_its_finality() {
        assert_eq!(list_faults(Duration::from_millis(1000), 20)[3..], [None; 17]);
        let faults = list_faults(Duration::from_millis(1001), 13);
        assert_eq!(faults[..12], [Some(FeedFault::Untested); 12]);
        assert_eq!(faults[12], Some(FeedFault::Late { duration: Duration::from_secs(6) }));
    }

    #[test]
    fn repeated_final_block_is_neither_timely_again_nor_progress() {
        let (mut feed, (block, body)) = (create_feed(Duration::ZERO), create_block(7));
        assert!(!feed.record_submission(Duration::ZERO, block, false, None));
        assert!(feed.record_final(Duration::ZERO, &body, &[block]));
        assert!(!feed.record_submission(ROUND_INTERVAL, block, false, Some(&body)));
        let (earlier_block, earlier_body) = create_block(6);
        assert!(!feed.record_submission(ROUND_INTERVAL, earlier_block, false, Some(&earlier_body)));
        let duration = Duration::from_millis(5500);
        assert_eq!(feed.find_fault(duration - Duration::from_millis(1), Some(8), true), None);
        assert_eq!(feed.find_fault(duration, Some(8), true), Some(FeedFault::Idle { duration }));
        assert_eq!(feed.find_fault(duration, None, true), None, "a stall is not the chain node's fault");
    }

    #[test]
    fn block_from_the_journal_or_in_another_version_is_no_proof() {
        let (mut feed, (block, body)) = (create_feed(Duration::ZERO), create_block(7));
        assert_eq!(feed.find_fault(Duration::ZERO, Some(8), false), None);
        feed.record_final(Duration::ZERO, &body, &[block]);
        assert_eq!(feed.find_fault(Duration::ZERO, Some(8), true), Some(FeedFault::Untested));
        feed.record_submission(Duration::ZERO, Block { round: block.round + 1, ..block }, false, Some(&body));
        assert_eq!(
            feed.find_fault(Duration::ZERO, Some(8), true),
            Some(FeedFault::OtherVersion { height: 7 })
        );
    }

    #[test]
    fn chain_node_is_distant_from_sixteen_heights_plus_one_batch() {
        for (round_count, last_height, is_distant) in
            [(1, 34, false), (1, 33, true), (1, 67, true), (32, 3, false), (32, 2, true)]
        {
            let mut feed = create_feed(ROUND_INTERVAL * round_count);
            feed.record_submission(Duration::ZERO, create_block(last_height).0, false, None);
            let expected = is_distant.then_some(FeedFault::Distant { last_height, next_height: 50 });
            assert_eq!(feed.find_fault(Duration::ZERO, Some(50), false), expected);
        }
    }

    #[test]
    fn batch_may_be_awaited_or_late_for_one_interval() {
        let interval = ROUND_INTERVAL * 32;
        let (mut feed, (block, body)) = (create_feed(interval), create_block(7));
        feed.record_final(Duration::ZERO, &body, &[]);
        assert!(feed.record_submission(interval, block, false, Some(&body)));
        assert_eq!(feed.find_fault(interval * 2, Some(8), true), None);
    }
}
