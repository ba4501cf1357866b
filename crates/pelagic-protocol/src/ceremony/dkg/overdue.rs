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

/// How many peers are asked in one interval. That doubles after each interval in which nothing has arrived, so a
/// saturated network, which delivers slowly, gets few requests.
const INITIAL_REQUEST_COUNT: usize = 16;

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
    /// How many were missing in the last pass, and since when.
    last_change: (usize, Duration),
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
        if missing_count != self.last_change.0 {
            self.last_change = (missing_count, context.now);
        }
        let count_intervals = |since: Duration| (context.now - since).div_duration_f64(interval) as u32;
        let request_count = INITIAL_REQUEST_COUNT << count_intervals(self.last_change.1).min(u8::BITS);
        // Each validator starts elsewhere, and continues with other peers in each interval.
        let offset = usize::from(context.own_peer.0[0])
            + count_intervals(Duration::ZERO) as usize * INITIAL_REQUEST_COUNT;
        for (mut peers, delay) in
            [(missing.present, interval), (missing.absent, interval * ABSENT_INTERVAL_COUNT)]
        {
            if !peers.is_empty() && context.poll_deadline(Timer::Control, started_at + delay) {
                let peer_count = peers.len();
                if peer_count > request_count {
                    peers.rotate_left(offset % peer_count);
                    peers.truncate(request_count);
                }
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
    fn asks_more_than_16_peers_only_while_nothing_arrives() {
        let (fixture, mut overdue) = (Fixture::new(4), OverdueMessages::default());
        let (mut context, request) =
            (fixture.create_context(0), Request::Registration(LogPosition::default()));
        let request_counts =
            [(0, 200), (2, 199), (4, 198), (6, 198), (8, 198)].map(|(now_s, missing_count)| {
                context.now = Duration::from_secs(now_s);
                let present = (0..missing_count).map(|byte| PeerId([byte; 32])).collect();
                let missing = MissingSenders { present, absent: Vec::new() };
                let requests = list_requests(&mut context, |context, downloader| {
                    overdue.require_messages(context, downloader, request, missing, Duration::from_secs(2))
                });
                requests.len()
            });
        assert_eq!(request_counts, [0, 16, 16, 32, 64]);
    }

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
