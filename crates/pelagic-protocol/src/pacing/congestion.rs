//! Estimates the queueing delay of this validator's own link and host from the round trips to its peers (B1).
//!
//! A path's queueing delay is its recent minimum above its base, as in LEDBAT (RFC 6817). A queue that all paths share
//! raises the median over the certifying members; a minority of slow or dishonest ones does not.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::PeerId;

use super::cached_delay::CachedDelay;

/// The base is the minimum of one to two such periods, so that it follows a change of route.
const BASE_PERIOD: Duration = Duration::from_secs(300);
/// The recent minimum spans one to two such periods, which filters out bursts.
const RECENT_PERIOD: Duration = Duration::from_millis(250);
/// Over how many of the most recently probed members the median is taken.
const MEDIAN_PEER_COUNT: usize = 21;
/// For how long a sample counts toward the median.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

/// Over this period the driver samples at least 16 peers, of which almost surely three are correct.
const SHARED_PERIOD: Duration = Duration::from_secs(2);
/// How many of those may bypass the queue, such as peers on the same host.
const BYPASSING_PEER_COUNT: usize = 2;

/// The driver samples another peer at least this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(125);

/// The minimum over the current and the preceding period.
pub(super) struct WindowedMinimum {
    started_at: Duration,
    current: Duration,
    previous: Duration,
}

impl WindowedMinimum {
    pub fn new(now: Duration, sample: Duration) -> Self {
        Self { started_at: now, current: sample, previous: Duration::MAX }
    }

    pub fn record_sample(&mut self, now: Duration, sample: Duration, period: Duration) {
        if now >= self.started_at + 2 * period {
            *self = Self::new(now, sample);
        } else if now >= self.started_at + period {
            *self = Self { previous: self.current, ..Self::new(now, sample) };
        } else {
            self.current = self.current.min(sample);
        }
    }

    pub fn get_minimum(&self) -> Duration {
        self.current.min(self.previous)
    }
}

struct Path {
    base: WindowedMinimum,
    recent: WindowedMinimum,
    /// The part of the round trip above the base that is attributed to a longer route.
    route_delay: Duration,
    sampled_at: Duration,
    is_member: bool,
}

impl Path {
    fn get_queueing_delay(&self) -> Duration {
        self.recent.get_minimum().saturating_sub(self.base.get_minimum() + self.route_delay)
    }
}

struct DelaySample {
    peer: PeerId,
    probed_at: Duration,
    sampled_at: Duration,
    queueing_delay: Duration,
}

#[derive(Default)]
pub(crate) struct CongestionSignal {
    paths: BTreeMap<PeerId, Path>,
    /// One per member, the newest probe first. In the order of arrival, peers that hold their answers and send them
    /// together would displace the others.
    samples: VecDeque<DelaySample>,
    /// The certifying committee. Until it is known, every peer counts as a member.
    committee: Option<Arc<Committee>>,
    /// How many peers the driver probes in turn, whether they answer or not.
    admitted_count: usize,
    /// The peers that answer probes, but report that they lack a share or blocks, in ascending order.
    non_signers: Vec<PeerId>,
    cache: Cache,
}

/// Each change of the other fields of [`CongestionSignal`] clears it.
#[derive(Default)]
struct Cache {
    shared_delay: CachedDelay<()>,
    quorum_delay: CachedDelay<(usize, Duration)>,
    base_round_trip: CachedDelay<usize>,
}

impl CongestionSignal {
    pub fn record_round_trip(&mut self, now: Duration, peer: PeerId, round_trip: Duration) {
        self.cache = Cache::default();
        let Some(path) = self.paths.get_mut(&peer) else {
            // A first sample has no base to be compared with.
            let [base, recent] = [(); 2].map(|()| WindowedMinimum::new(now, round_trip));
            let is_member = self.is_member(&peer);
            self.paths
                .insert(peer, Path { base, recent, route_delay: Duration::ZERO, sampled_at: now, is_member });
            return;
        };
        path.sampled_at = now;
        path.base.record_sample(now, round_trip, BASE_PERIOD);
        path.recent.record_sample(now, round_trip, RECENT_PERIOD);
        path.route_delay = path.route_delay.min(round_trip - path.base.get_minimum());
        if !path.is_member {
            return;
        }
        let (queueing_delay, probed_at) = (path.get_queueing_delay(), now.saturating_sub(round_trip));
        self.samples.retain(|sample| sample.peer != peer);
        let index = self.samples.partition_point(|sample| sample.probed_at > probed_at);
        self.samples.insert(index, DelaySample { peer, probed_at, sampled_at: now, queueing_delay });
        self.samples.truncate(MEDIAN_PEER_COUNT);
    }

    /// Forgets all but the ascending `peers`.
    pub fn retain_peers(&mut self, peers: &[PeerId]) {
        self.paths.retain(|peer, _| peers.binary_search(peer).is_ok());
        (self.admitted_count, self.cache) = (peers.len(), Cache::default());
    }

    /// Omits the ascending `peers` from [`Self::compute_quorum_delay`].
    pub fn set_non_signers(&mut self, peers: Vec<PeerId>) {
        if self.non_signers != peers {
            (self.non_signers, self.cache) = (peers, Cache::default());
        }
    }

    pub fn is_member(&self, peer: &PeerId) -> bool {
        self.committee.as_ref().is_none_or(|committee| committee.find_index(peer).is_some())
    }

    /// Restricts the delays to the members of `committee`. Only they are known to include at most `f` faulty peers.
    pub fn set_committee(&mut self, committee: &Arc<Committee>) {
        if self
            .committee
            .replace(committee.clone())
            .is_none_or(|known| known.get_root() != committee.get_root())
        {
            self.paths
                .iter_mut()
                .for_each(|(peer, path)| path.is_member = committee.find_index(peer).is_some());
            self.samples.retain(|sample| committee.find_index(&sample.peer).is_some());
            self.cache = Cache::default();
        }
    }

    /// Attributes `delay` on every path to a longer route, as far as that stays within `max_round_trip`. A path's next
    /// lower sample takes it back.
    pub fn add_route_delay(&mut self, delay: Duration, max_round_trip: Duration) {
        self.cache = Cache::default();
        for path in self.paths.values_mut() {
            path.route_delay =
                (path.route_delay + delay).min(max_round_trip.saturating_sub(path.base.get_minimum()));
        }
    }

    /// Returns the upper median of the recent samples, or zero without any. With the lower one, a peer on the same host
    /// would hide the queue from a validator that reaches only one other.
    pub fn compute_queueing_delay(&self, now: Duration) -> Duration {
        self.compute_quantile(now, 2)
    }

    /// Returns the lower quartile of the recent samples, which a dishonest third forms once in 10,000 times.
    pub fn compute_quartile_delay(&self, now: Duration) -> Duration {
        self.compute_quantile(now, 4)
    }

    /// Returns by how much the median exceeds the lowest recent sample. A standing queue raises both.
    pub fn compute_jitter(&self, now: Duration) -> Duration {
        self.compute_queueing_delay(now) - self.compute_quantile(now, usize::MAX)
    }

    /// Returns the recent sample above the lowest `1 / divisor` of them.
    fn compute_quantile(&self, now: Duration, divisor: usize) -> Duration {
        let mut delays = Vec::with_capacity(MEDIAN_PEER_COUNT);
        delays.extend(self.iterate_recent_samples(now).map(|sample| sample.queueing_delay));
        delays.sort_unstable();
        delays.get(delays.len() / divisor).copied().unwrap_or_default()
    }

    /// Returns the part of the median that almost all recently sampled paths have. A dishonest third forms the
    /// median by chance about 5% of the time.
    pub fn compute_shared_delay(&self, now: Duration) -> Duration {
        self.cache.shared_delay.get_or_compute(now, (), || self.select_shared_delay(now))
    }

    fn select_shared_delay(&self, now: Duration) -> Duration {
        let Some(newest) = self.samples.iter().max_by_key(|sample| sample.sampled_at) else {
            return Duration::ZERO;
        };
        let paths =
            self.iterate_member_paths().filter(|path| newest.sampled_at < path.sampled_at + SHARED_PERIOD);
        let mut delays = Vec::from_iter(paths.map(Path::get_queueing_delay));
        delays.sort_unstable();
        delays
            .get(BYPASSING_PEER_COUNT)
            .map_or(Duration::MAX, |delay| *delay)
            .min(self.compute_queueing_delay(now))
    }

    /// Returns the highest queueing delay among the `peer_count` signers with the lowest, or the median if fewer answer.
    /// So it shows one slow host that a quorum needs, and no peer that it does not need can raise it. The part of a
    /// path's base above `max_base` counts as queueing delay too.
    pub fn compute_quorum_delay(&self, now: Duration, peer_count: usize, max_base: Duration) -> Duration {
        let select_delay = || self.select_quorum_delay(now, peer_count, max_base);
        self.cache.quorum_delay.get_or_compute(now, (peer_count, max_base), select_delay)
    }

    fn select_quorum_delay(&self, now: Duration, peer_count: usize, max_base: Duration) -> Duration {
        let median = self.compute_queueing_delay(now);
        let recent_since =
            self.iterate_recent_samples(now).map(|sample| sample.sampled_at).min().unwrap_or(now);
        let lifetime = SAMPLE_LIFETIME + PROBE_INTERVAL * self.admitted_count.max(self.paths.len()) as u32;
        let paths = self.paths.iter().filter(|(peer, path)| {
            path.is_member
                && now < path.sampled_at + lifetime
                && self.non_signers.binary_search(peer).is_err()
        });
        let mut delays = Vec::from_iter(paths.map(|(_, path)| {
            // The queue of an older sample may have drained since.
            let limit = if path.sampled_at >= recent_since { Duration::MAX } else { median };
            path.get_queueing_delay().min(limit) + path.base.get_minimum().saturating_sub(max_base)
        }));
        if delays.len() < peer_count { median } else { *delays.select_nth_unstable(peer_count - 1).1 }
    }

    /// Returns the base round trip within which `peer_count` peers lie, or zero if fewer were sampled.
    pub fn select_base_round_trip(&self, now: Duration, peer_count: usize) -> Duration {
        self.cache.base_round_trip.get_or_compute(now, peer_count, || {
            let mut round_trips = Vec::from_iter(self.paths.values().map(|path| path.base.get_minimum()));
            let index = peer_count.checked_sub(1).filter(|index| *index < round_trips.len());
            index.map_or(Duration::ZERO, |index| *round_trips.select_nth_unstable(index).1)
        })
    }

    fn iterate_member_paths(&self) -> impl Iterator<Item = &Path> {
        self.paths.values().filter(|path| path.is_member)
    }

    fn iterate_recent_samples(&self, now: Duration) -> impl Iterator<Item = &DelaySample> {
        self.samples.iter().filter(move |sample| now < sample.sampled_at + SAMPLE_LIFETIME)
    }

    /// Returns when `peer` was last sampled.
    pub fn find_sample_time(&self, peer: &PeerId) -> Option<Duration> {
        Some(self.paths.get(peer)?.sampled_at)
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
    fn quorum_delay_shows_slow_peers_only_if_the_quorum_needs_one() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[80; 60]);
        let mut measure_delay = |second, round_trips_ms: &[u64]| {
            record_batch(&mut signal, second * 1000, round_trips_ms);
            signal.compute_quorum_delay(Duration::from_secs(second), 40, Duration::MAX).as_millis()
        };
        assert_eq!(measure_delay(1, &[380; 20]), 0, "a third of the peers has most recent samples");
        assert_eq!(measure_delay(2, &[380; 21]), 300);
        assert_eq!(measure_delay(8, &[]), 0, "the samples are old");
        assert_eq!(measure_delay(20, &[&[380][..], &[80; 39]].concat()), 300, "a third is absent");
    }

    #[test]
    fn peers_that_cannot_sign_hide_no_slow_signer() {
        let (mut signal, now) = (CongestionSignal::default(), Duration::from_secs(1));
        record_batch(&mut signal, 0, &[80; 6]);
        record_batch(&mut signal, 1000, &[80, 80, 80, 80, 80, 380]);
        assert_eq!(signal.compute_quorum_delay(now, 4, Duration::MAX), Duration::ZERO);
        signal.set_non_signers(vec![PeerId([0; 32]), PeerId([1; 32])]);
        assert_eq!(signal.compute_quorum_delay(now, 4, Duration::MAX), Duration::from_millis(300));
    }

    #[test]
    fn peers_that_answer_together_raise_the_median_but_not_the_shared_delay() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[80; 90]);
        let mut measure_delays = |now_ms, round_trips_ms: &[u64]| {
            let median_ms = record_batch(&mut signal, now_ms, round_trips_ms);
            (median_ms, signal.compute_shared_delay(Duration::from_millis(now_ms)).as_millis())
        };
        assert_eq!(measure_delays(1000, &[380; 30]), (300, 0));
        assert_eq!(measure_delays(3000, &[&[80; 2][..], &[380; 14]].concat()), (300, 300));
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
    fn quorum_round_trip_counts_this_validator_and_no_non_member() {
        let fixture = Fixture::new(4);
        let (mut context, non_member) = (fixture.create_context(0), PeerId([9; 32]));
        let peers = || (0..4).map(|index| fixture.get_peer(index)).chain([non_member]);
        let [near, far] = [80, 160].map(Duration::from_millis);
        context.record_round_trips(&[(fixture.get_peer(1), far), (non_member, near)]);
        assert_eq!(context.find_covering_round_trip(peers(), 3), None);
        context.record_round_trips(&[(fixture.get_peer(2), near), (fixture.get_peer(3), 2 * far)]);
        assert_eq!(context.find_covering_round_trip(peers(), 3), Some(far));
        assert!(!context.is_congested());
        context.now += Duration::from_secs(1);
        context.record_round_trips(&[(fixture.get_peer(2), far)]);
        assert!(context.is_congested());
    }

    #[test]
    fn slow_member_and_slow_joiner_raise_no_delay() {
        let (fixture, mut signal) = (Fixture::new(4), CongestionSignal::default());
        signal.set_committee(&fixture.genesis.committee);
        let peers = [fixture.get_peer(1), fixture.get_peer(2), fixture.get_peer(3), PeerId([9; 32])];
        let now = Duration::from_secs(5);
        for (time, round_trips_ms) in [(Duration::ZERO, [1; 4]), (now, [1, 1, 2500, 2500])] {
            for (peer, round_trip_ms) in peers.into_iter().zip(round_trips_ms) {
                signal.record_round_trip(time, peer, Duration::from_millis(round_trip_ms));
            }
        }
        let delays = [
            signal.compute_queueing_delay(now),
            signal.compute_shared_delay(now),
            signal.compute_quorum_delay(now, 2, Duration::MAX),
        ];
        assert_eq!(delays, [Duration::ZERO; 3]);
        assert_eq!(signal.find_sample_time(&peers[3]), Some(now));
    }

    #[test]
    fn answers_that_were_held_do_not_displace_those_to_later_probes() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[1; 33]);
        record_batch(&mut signal, 9000, &[1; 33]);
        assert_eq!(record_batch(&mut signal, 10_000, &[3000; 11]), 0);
    }

    #[test]
    fn peers_that_never_answer_do_not_expire_the_samples_of_the_quorum() {
        let mut signal = CongestionSignal::default();
        signal.retain_peers(&Vec::from_iter((0..255).map(|byte| PeerId([byte; 32]))));
        record_batch(&mut signal, 0, &[1; 181]);
        assert_eq!(record_batch(&mut signal, 30_000, &[301; 11]), 300);
        assert_eq!(signal.compute_quorum_delay(Duration::from_secs(30), 170, Duration::MAX), Duration::ZERO);
    }

    #[test]
    fn route_delay_is_limited_and_ends_with_a_lower_sample() {
        let mut signal = CongestionSignal::default();
        record_batch(&mut signal, 0, &[100]);
        signal.add_route_delay(Duration::from_millis(200), Duration::from_millis(250));
        let delays = [(1000, 300), (2000, 120), (3000, 300)]
            .map(|(now_ms, round_trip_ms)| record_batch(&mut signal, now_ms, &[round_trip_ms]));
        assert_eq!(delays, [50, 0, 180]);
    }
}
