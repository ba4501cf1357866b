//! Estimates the queueing delay of this validator's own link and host from the round trips to its peers (B1).
//!
//! A path's queueing delay is its recent minimum above its base, as in LEDBAT (RFC 6817). A queue that all paths share
//! raises the median over peers; a minority of slow or dishonest peers does not.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::types::identifiers::PeerId;

/// The base is the minimum of one to two such periods, so that it follows a change of route.
const BASE_PERIOD: Duration = Duration::from_secs(300);
/// The recent minimum spans one to two such periods, which filters out bursts.
const RECENT_PERIOD: Duration = Duration::from_millis(250);
/// Over how many of the most recently sampled peers the median is taken.
const MEDIAN_PEER_COUNT: usize = 21;
/// For how long a sample counts toward the median.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

/// The minimum over the current and the preceding period.
struct WindowedMinimum {
    started_at: Duration,
    current: Duration,
    previous: Duration,
}

impl WindowedMinimum {
    fn new(now: Duration, sample: Duration) -> Self {
        Self { started_at: now, current: sample, previous: Duration::MAX }
    }

    fn record_sample(&mut self, now: Duration, sample: Duration, period: Duration) {
        if now >= self.started_at + 2 * period {
            *self = Self::new(now, sample);
        } else if now >= self.started_at + period {
            *self = Self { previous: self.current, ..Self::new(now, sample) };
        } else {
            self.current = self.current.min(sample);
        }
    }

    fn get_minimum(&self) -> Duration {
        self.current.min(self.previous)
    }
}

struct Path {
    base: WindowedMinimum,
    recent: WindowedMinimum,
}

impl Path {
    fn get_queueing_delay(&self) -> Duration {
        self.recent.get_minimum().saturating_sub(self.base.get_minimum())
    }
}

/// Returns the upper median, or zero without `delays`. With the lower one, a peer on the same host would hide the queue
/// from a validator that reaches only one other.
fn compute_median(mut delays: Vec<Duration>) -> Duration {
    delays.sort_unstable();
    delays.get(delays.len() / 2).copied().unwrap_or_default()
}

struct DelaySample {
    peer: PeerId,
    sampled_at: Duration,
    queueing_delay: Duration,
}

#[derive(Default)]
pub(crate) struct CongestionSignal {
    paths: BTreeMap<PeerId, Path>,
    /// One per peer, newest first.
    samples: VecDeque<DelaySample>,
}

impl CongestionSignal {
    pub fn record_round_trip(&mut self, now: Duration, peer: PeerId, round_trip: Duration) {
        let Some(path) = self.paths.get_mut(&peer) else {
            // A first sample has no base to be compared with.
            let [base, recent] = [(); 2].map(|()| WindowedMinimum::new(now, round_trip));
            self.paths.insert(peer, Path { base, recent });
            return;
        };
        path.base.record_sample(now, round_trip, BASE_PERIOD);
        path.recent.record_sample(now, round_trip, RECENT_PERIOD);
        let queueing_delay = path.get_queueing_delay();
        self.samples.retain(|sample| sample.peer != peer);
        self.samples.push_front(DelaySample { peer, sampled_at: now, queueing_delay });
        self.samples.truncate(MEDIAN_PEER_COUNT);
    }

    /// Forgets all but the ascending `peers`.
    pub fn retain_peers(&mut self, peers: &[PeerId]) {
        self.paths.retain(|peer, _| peers.binary_search(peer).is_ok());
    }

    /// Returns the median of the recent samples.
    pub fn compute_queueing_delay(&self, now: Duration) -> Duration {
        let samples = self.samples.iter().take_while(|sample| now < sample.sampled_at + SAMPLE_LIFETIME);
        compute_median(samples.map(|sample| sample.queueing_delay).collect())
    }

    /// Returns the part of that delay which the median of all peers sampled within `lifetime` confirms. It reacts slowly
    /// in a large committee, but `f` peers cannot raise it even by chance.
    pub fn compute_confirmed_delay(&self, now: Duration, lifetime: Duration) -> Duration {
        let paths = self.paths.values().filter(|path| now < path.recent.started_at + lifetime);
        compute_median(paths.map(Path::get_queueing_delay).collect()).min(self.compute_queueing_delay(now))
    }

    /// Returns about when `peer` was last sampled.
    pub fn find_sample_time(&self, peer: &PeerId) -> Option<Duration> {
        Some(self.paths.get(peer)?.recent.started_at)
    }

    /// Returns the round trip to `peer` without queueing, if it was ever sampled.
    pub fn find_base_round_trip(&self, peer: &PeerId) -> Option<Duration> {
        Some(self.paths.get(peer)?.base.get_minimum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    fn record_batch(signal: &mut CongestionSignal, now_ms: u64, round_trips_ms: &[u64]) -> u128 {
        let now = Duration::from_millis(now_ms);
        for (byte, round_trip_ms) in (0..).zip(round_trips_ms) {
            signal.record_round_trip(now, PeerId([byte; 32]), Duration::from_millis(*round_trip_ms));
        }
        signal.compute_queueing_delay(now).as_millis()
    }

    #[test]
    fn a_third_of_the_peers_can_neither_raise_nor_hide_the_delay() {
        let mut signal = CongestionSignal::default();
        assert_eq!(record_batch(&mut signal, 0, &[1, 80, 160, 220, 80, 80]), 0);
        assert_eq!(record_batch(&mut signal, 1000, &[1, 80, 160, 220, 9000, 9000]), 0);
        assert_eq!(record_batch(&mut signal, 2000, &[41, 120, 200, 260, 80, 80]), 40);
        assert_eq!(record_batch(&mut signal, 7000, &[]), 0);
    }

    #[test]
    fn one_prompt_peer_does_not_hide_the_delay() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[1, 80]);
        assert_eq!(record_batch(&mut signal, 1000, &[1, 380]), 300);
    }

    #[test]
    fn majority_of_the_recent_samples_does_not_raise_the_confirmed_delay() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[80; 60]);
        for (second, slow_count, expected_ms) in [(1, 20, 0), (2, 30, 300)] {
            assert_eq!(record_batch(&mut signal, second * 1000, &vec![380; slow_count]), 300);
            let delay = signal.compute_confirmed_delay(Duration::from_secs(second), Duration::from_secs(60));
            assert_eq!(delay.as_millis(), expected_ms);
        }
    }

    #[test]
    fn ignores_a_burst_and_follows_a_change_of_route() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[80]);
        assert_eq!(record_batch(&mut signal, 300, &[200]), 0);
        let delays: Vec<_> =
            (1..=600).map(|second| record_batch(&mut signal, second * 1000, &[200])).collect();
        assert_eq!([delays[0], delays[598], delays[599]], [120, 120, 0]);
    }

    #[test]
    fn quorum_round_trip_counts_this_validator_and_no_guest() {
        let fixture = Fixture::new(4);
        let (mut context, guest) = (fixture.create_context(0), PeerId([9; 32]));
        let peers = || (0..4).map(|index| fixture.get_peer(index)).chain([guest]);
        let [near, far] = [80, 160].map(Duration::from_millis);
        context.record_round_trips(&[(fixture.get_peer(1), far), (guest, near)]);
        assert_eq!(context.find_covering_round_trip(peers(), 3), None);
        context.record_round_trips(&[(fixture.get_peer(2), near), (fixture.get_peer(3), 2 * far)]);
        assert_eq!(context.find_covering_round_trip(peers(), 3), Some(far));
        assert!(!context.is_congested());
        context.now += Duration::from_secs(1);
        context.record_round_trips(&[(fixture.get_peer(2), far)]);
        assert!(context.is_congested());
    }
}
