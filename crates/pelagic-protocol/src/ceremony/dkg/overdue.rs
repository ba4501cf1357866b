//! Asks for the registrations or contributions that may have been lost (K9).

use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Request;

use crate::context::Context;
use crate::sync::{Download, Downloader};
use crate::timer::Timer;

/// Messages are under way while this fraction of the missing ones arrives in each interval. So `f` peers can delay
/// the requests only by a logarithmic number of intervals.
const PROGRESS_DIVISOR: usize = 8;

/// After how many intervals without progress the absent peers are asked too.
const ABSENT_INTERVAL_COUNT: u32 = 4;

/// The sender of each awaited message.
pub(super) struct MissingSenders {
    pub present: Vec<PeerId>,
    /// Those that have sent nothing since an earlier phase.
    pub absent: Vec<PeerId>,
}

#[derive(Default)]
pub(super) struct OverdueMessages {
    /// How many were missing when the current interval started, and that time.
    interval_start: Option<(usize, Duration)>,
}

impl OverdueMessages {
    /// K9: requires `request` from the `missing` senders, once few messages have arrived for an `interval`.
    pub fn require_messages(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        request: Request,
        missing: MissingSenders,
        interval: Duration,
    ) {
        let missing_count = missing.present.len();
        self.interval_start.take_if(|(count, _)| missing_count.abs_diff(*count) * PROGRESS_DIVISOR > *count);
        let (_, started_at) = *self.interval_start.get_or_insert((missing_count, context.now));
        for (peers, delay) in
            [(missing.present, interval), (missing.absent, interval * ABSENT_INTERVAL_COUNT)]
        {
            if !peers.is_empty() && context.poll_deadline(Timer::Control, started_at + delay) {
                for peer in peers.into_iter().filter(|peer| *peer != context.own_peer) {
                    downloader.require_item(Download::from_announcement(context, request, peer));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::identifiers::LogPosition;

    use super::*;
    use crate::test_support::{Fixture, list_requests};

    #[test]
    fn asks_only_after_an_interval_without_progress() {
        let (fixture, mut overdue) = (Fixture::new(4), OverdueMessages::default());
        let (mut context, request) =
            (fixture.create_context(0), Request::Registration(LogPosition::default()));
        let request_counts = [(0, 1), (1, 2), (2, 2), (3, 2)].map(|(now_s, first_missing)| {
            context.now = Duration::from_secs(now_s);
            let present = (first_missing..4).map(|index| fixture.get_peer(index)).collect();
            let missing = MissingSenders { present, absent: Vec::new() };
            let requests = list_requests(&mut context, |context, downloader| {
                overdue.require_messages(context, downloader, request, missing, Duration::from_secs(2))
            });
            requests.len()
        });
        assert_eq!(request_counts, [0, 0, 0, 2]);
    }
}
