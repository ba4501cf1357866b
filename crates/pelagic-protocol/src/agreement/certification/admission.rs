//! How many heights above the final one are voted on (C9).
//!
//! Heights beyond those that the committee can finalize only wait in queues, where their timers expire and add load. So the
//! depth follows the throughput: it grows while a height takes less than the period, and otherwise keeps it near that.

use std::collections::VecDeque;
use std::time::Duration;

use pelagic_types::identifiers::Height;

use crate::context::Context;

/// The period, in multiples of `max_round_trip`. A height takes at most three, and its syncs. With a longer period, a queued
/// vote outlasts `vote_timeout`.
const PERIOD_ROUND_TRIP_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Admission {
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
