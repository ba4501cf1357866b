//! How many heights above the final one are voted on (C9).
//!
//! Heights beyond those that the committee can finalize only wait in queues, where their timers expire and add load. So the
//! depth follows the throughput: it grows while a height takes less than the period, and otherwise keeps it near that.
//! In a backlog, heights open in runs, whose messages then share datagrams, verifications and commits at every step.

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_types::identifiers::Height;

use crate::context::Context;

/// The period, in multiples of `max_round_trip`. A height takes at most three, and its syncs. With a longer period, a queued
/// vote outlasts `vote_timeout`.
const PERIOD_ROUND_TRIP_COUNT: u32 = 4;

/// The signatures of about this many heights fill a datagram.
const MAX_RUN_LENGTH: u64 = 8;
/// A backlog has at least this many runs, so that the wait for the last block of one is a small part of the latency.
const MIN_RUN_COUNT: u64 = 4;
/// The blocks of a run arrive within this time, which bounds the wait of the first. It is the same for every member.
const MAX_RUN_DURATION: Duration = Duration::from_millis(800);

/// Returns how many heights open together in a backlog of `pending_count`, of which `depth` may be open. It is a power of
/// two, so a member with longer runs ends each where the others end one.
pub(super) fn compute_run_length(round_interval: Duration, pending_count: u64, depth: u64) -> u64 {
    let round_count = MAX_RUN_DURATION.div_duration_f64(round_interval) as u64;
    1 << (pending_count / MIN_RUN_COUNT).min(depth / 2).min(round_count).clamp(1, MAX_RUN_LENGTH).ilog2()
}

#[derive(Default)]
pub(super) struct Admission {
    /// The highest height with a block that has been open.
    admitted_height: Height,
    /// When the final height rose within the period, and from which height; oldest first.
    finalizations: VecDeque<(Duration, Height)>,
}

impl Admission {
    /// Records that the final height has risen above `previous_height`.
    pub fn record_finalization(&mut self, context: &Context, previous_height: Height) {
        self.finalizations.push_back((context.now, previous_height));
        // More cannot raise the depth.
        if self.finalizations.len() as u64 > context.height_limits.pipeline_depth {
            self.finalizations.pop_front();
        }
    }

    /// Returns `depth`, less the heights that wait for the rest of their run. Each run ends at a multiple of `run_length`.
    pub fn admit_runs(
        &mut self,
        final_height: Height,
        depth: u64,
        pending_count: u64,
        run_length: u64,
    ) -> u64 {
        let last_height = final_height + depth.min(pending_count);
        self.admitted_height = self.admitted_height.max(last_height - last_height.0 % run_length);
        if self.admitted_height < last_height { self.admitted_height.0 - final_height.0 } else { depth }
    }

    /// Returns `min_pipeline_depth` plus the heights that became final in the period up to the last finalization, which was that of
    /// `final_height`. A stall thus closes no open height, and the finalization that ends it starts over.
    pub fn compute_depth(&self, context: &Context, final_height: Height) -> u64 {
        let period = context.config.max_round_trip * PERIOD_ROUND_TRIP_COUNT;
        let start = self.finalizations.back().map_or(Duration::ZERO, |(time, _)| time.saturating_sub(period));
        let first = self.finalizations.get(self.finalizations.partition_point(|(time, _)| *time < start));
        let final_count = first.map_or(0, |(_, height)| final_height.0.saturating_sub(height.0));
        final_count
            .saturating_add(context.height_limits.min_pipeline_depth)
            .min(context.height_limits.pipeline_depth)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn runs_grow_with_the_backlog_and_need_short_rounds() {
        for (interval_ms, pending_count, depth, expected) in [
            (100, 7, 26, 1),
            (100, 21, 26, 4),
            (100, 600, 60, 8),
            (100, 600, 5, 2),
            (200, 600, 30, 4),
            (500, 600, 16, 1),
        ] {
            assert_eq!(
                compute_run_length(Duration::from_millis(interval_ms), pending_count, depth),
                expected
            );
        }
    }

    #[test]
    fn height_waits_for_the_rest_of_its_run_unless_it_has_been_open() {
        let mut admission = Admission::default();
        for (final_height, pending_count, run_length, expected) in [
            (100, 19, 1, 26),
            (100, 21, 4, 20),
            (100, 23, 4, 20),
            (100, 24, 4, 26),
            (100, 40, 8, 24),
            (103, 40, 8, 25),
        ] {
            assert_eq!(admission.admit_runs(Height(final_height), 26, pending_count, run_length), expected);
        }
    }

    #[test]
    fn depth_follows_the_throughput_up_to_the_limit_and_starts_over_after_a_stall() {
        let (mut context, mut admission) = (Fixture::new(4).create_context(0), Admission::default());
        context.height_limits.pipeline_depth = 256;
        let mut final_height = Height(0);
        assert_eq!(admission.compute_depth(&context, final_height), 16);
        for (interval_ms, height_count, expected) in
            [(100, 50, 27), (2, 600, 256), (20, 500, 67), (9000, 1, 17)]
        {
            for _ in 0..height_count {
                context.now += Duration::from_millis(interval_ms);
                admission.record_finalization(&context, final_height);
                final_height = final_height + 1;
            }
            assert_eq!(admission.compute_depth(&context, final_height), expected);
        }
    }
}
