//! The further source of a member whose standing collectors have failed it (C7).
//!
//! Dishonest collectors can hold every lease and serve the witnesses, so that nobody replaces them. A proxy passes their
//! outcomes on. If it gets none either, all members have timed out at one position and chosen it, so it has a quorum.

use std::time::Duration;

use pelagic_types::identifiers::{PeerId, Position};

use crate::context::Context;

/// For how many times `max_round_trip` a proxy stays after it was chosen, or was the first with an outcome.
const LIFETIME_ROUND_TRIP_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct Proxy {
    /// The proxy, and until when.
    current: Option<(PeerId, Duration)>,
    changed_at: Duration,
    /// The position whose first copy has last kept the proxy, when that arrived, and the end that it has replaced.
    renewal: Option<(Position, Duration, Duration)>,
    /// The position that has timed out, and those of its collectors that would be a better proxy, best first.
    election: Option<(Position, Vec<PeerId>)>,
}

impl Proxy {
    pub fn find_peer(&self, now: Duration) -> Option<PeerId> {
        self.current.filter(|(_, end)| now < *end).map(|(peer, _)| peer)
    }

    /// Replaces the proxy by the first of `candidates` that sends the outcome of `position`. Their speed does not count,
    /// since a dishonest one can be the fastest.
    pub fn start_election(&mut self, context: &Context, position: Position, candidates: Vec<PeerId>) {
        // A new proxy has yet to get the signatures.
        if self.current.is_none() || context.now >= self.changed_at + context.config.max_round_trip * 2 {
            self.election = Some((position, candidates));
        }
    }

    pub fn get_change_time(&self) -> Duration {
        self.changed_at
    }

    /// Records that `sender` has sent a copy of the outcome of `position`.
    pub fn record_copy(&mut self, context: &Context, position: Position, sender: PeerId, is_first: bool) {
        let mut is_chosen = is_first && self.find_peer(context.now) == Some(sender);
        if let Some((peer, end)) = &mut self.current {
            // A working source's copy follows at once, and the proxy has then gained nothing.
            let is_needless = |(other, time, _): &mut (Position, Duration, Duration)| {
                *other == position
                    && sender != *peer
                    && context.now <= *time + context.config.hedging_delay / 8
            };
            *end = self.renewal.take_if(is_needless).map_or(*end, |(_, _, previous_end)| previous_end);
            self.renewal = is_chosen.then_some((position, context.now, *end)).or(self.renewal);
        }
        if let Some((_, candidates)) = self.election.as_mut().filter(|(other, _)| *other == position)
            && let Some(rank) = candidates.iter().position(|peer| *peer == sender)
        {
            candidates.truncate(rank);
            (is_chosen, self.changed_at, self.renewal) = (true, context.now, None);
        }
        if is_chosen {
            self.current =
                Some((sender, context.now + context.config.max_round_trip * LIFETIME_ROUND_TRIP_COUNT));
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::identifiers::Height;

    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn best_candidate_that_answers_stays_while_it_delivers_first() {
        let (mut context, mut proxy) = (Fixture::new(4).create_context(0), Proxy::default());
        proxy.start_election(
            &context,
            Position::Height(Height(1)),
            [1, 2, 3, 4].map(|byte| PeerId([byte; 32])).into(),
        );
        let copies = [(0, 1, 9, true), (0, 1, 3, false), (0, 1, 2, false), (0, 1, 4, false), (0, 2, 1, true)];
        let later_copies = [(1500, 3, 2, true), (3000, 4, 2, false), (3500, 5, 2, true)];
        let peers = copies.into_iter().chain(later_copies).map(|(now_ms, height, byte, is_first)| {
            context.now = Duration::from_millis(now_ms);
            proxy.record_copy(&context, Position::Height(Height(height)), PeerId([byte; 32]), is_first);
            proxy.find_peer(context.now).map_or(0, |peer| peer.0[0])
        });
        assert_eq!(Vec::from_iter(peers), [0, 3, 2, 2, 2, 2, 2, 0]);
    }

    #[test]
    fn copy_that_another_follows_at_once_keeps_no_proxy() {
        for (delay_ms, is_kept) in [(15, false), (16, true)] {
            let (mut context, mut proxy) = (Fixture::new(4).create_context(0), Proxy::default());
            proxy.start_election(&context, Position::Height(Height(1)), vec![PeerId([1; 32])]);
            for (now_ms, height, byte) in [(0, 1, 1), (1000, 2, 1), (1000 + delay_ms, 2, 2)] {
                context.now = Duration::from_millis(now_ms);
                proxy.record_copy(&context, Position::Height(Height(height)), PeerId([byte; 32]), byte == 1);
            }
            assert_eq!(proxy.find_peer(Duration::from_millis(2500)).is_some(), is_kept);
        }
    }
}
