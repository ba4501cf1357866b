//! Decides whether the relay may serve `latest` (U2), and whether it still follows the chain (U4). It performs no I/O.
//!
//! Its inputs are the stored heights and the upstreams' [`Progress`] documents. U2 rests only on their proofs. U4
//! rests on their unsigned claims, because a committee that has lost its quorum can sign nothing.

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pelagic_certificate::TrustAnchor;
use pelagic_progress::{ChallengeQueue, MAX_NONCE_COUNT, Nonce, Progress, ProgressRequest, QueueLimits};

use crate::pauses::Pauses;

/// How long an upstream stays live without a new claim that it follows the chain.
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an upstream may trail this relay, and still be live.
const MAX_LAG: Duration = Duration::from_secs(1);
/// For how long a new nonce is urgent. A later proof means that the committee has no quorum, or is overloaded.
const URGENCY_DURATION: Duration = Duration::from_secs(3);
/// One nonce of each request is reserved for the relay's own.
const QUEUE_LIMITS: QueueLimits =
    QueueLimits { batch_interval: Duration::from_millis(250), max_open_count: MAX_NONCE_COUNT - 1 };

/// Identifies an upstream for the life of the process.
pub(crate) type UpstreamId = usize;

pub(crate) struct Freshness {
    anchor: TrustAnchor,
    /// Drawn after the start or a suspension. It is `None` once the relay holds every height that was final before.
    nonce: Option<Nonce>,
    nonce_time: Instant,
    /// The highest height that this directory has ever synced.
    synced_height: Option<u64>,
    /// The nonces of downstream relays.
    challenges: ChallengeQueue,
    started_at: Instant,
    /// The highest durable height.
    final_height: Option<u64>,
    advanced_at: Option<Instant>,
    pauses: Pauses,
    /// For each advance within [`MAX_LAG`], its time and the preceding height.
    recent_advances: VecDeque<(Instant, Option<u64>)>,
    upstreams: BTreeMap<UpstreamId, Claims>,
}

/// What one upstream has claimed.
#[derive(Default)]
struct Claims {
    /// The last time at which it followed the chain, with a final height that the relay holds.
    live_time: Option<Instant>,
    /// The times and heights that the relay does not hold yet. Behind a load balancer, the progress and the
    /// stream of one upstream can come from different servers.
    pending: Vec<(Instant, Option<u64>)>,
    /// The final height in its last answer.
    final_height: Option<u64>,
}

/// A request to an upstream, and what the relay knew when it began.
pub(crate) struct Poll {
    pub(crate) request: ProgressRequest,
    started_at: Instant,
    /// An upstream with a lower height trails by more than [`MAX_LAG`].
    min_height: Option<u64>,
}

impl Freshness {
    /// `synced_height` exceeds `final_height` if the highest records have been lost.
    pub(crate) fn new(
        anchor: TrustAnchor,
        nonce: Nonce,
        final_height: Option<u64>,
        synced_height: Option<u64>,
        now: Instant,
    ) -> Self {
        Self {
            anchor,
            nonce: Some(nonce),
            nonce_time: now,
            synced_height,
            challenges: ChallengeQueue::new(QUEUE_LIMITS),
            started_at: now,
            final_height,
            advanced_at: None,
            pauses: Pauses::default(),
            recent_advances: VecDeque::new(),
            upstreams: BTreeMap::new(),
        }
    }

    /// Requires a proof for `nonce`, as at the start.
    pub(crate) fn replace_nonce(&mut self, nonce: Nonce, now: Instant) {
        (self.nonce, self.nonce_time) = (Some(nonce), now);
    }

    /// Records that `height` is durable.
    pub(crate) fn handle_stored_height(&mut self, height: u64, now: Instant) {
        if self.final_height >= Some(height) {
            return;
        }
        self.expire_advances(now);
        if let Some(advanced_at) = self.advanced_at {
            self.pauses.record_pause(now.saturating_duration_since(advanced_at));
        }
        self.recent_advances.push_back((now, self.final_height));
        (self.final_height, self.advanced_at) = (Some(height), Some(now));
        self.upstreams.values_mut().for_each(|claims| claims.apply_pending(Some(height), now));
    }

    /// Returns the next request to an upstream.
    pub(crate) fn start_poll(&mut self, now: Instant) -> Poll {
        let mut request = self.challenges.poll_request(now);
        if let Some(nonce) = self.nonce {
            request.nonces.push(nonce);
            request.hop_count = 1;
        }
        self.expire_advances(now);
        let min_height = self.recent_advances.front().map_or(self.final_height, |(_, height)| *height);
        Poll { request, started_at: now, min_height }
    }

    /// Returns whether a proof is expected so soon that the upstreams should be polled faster.
    pub(crate) fn is_poll_urgent(&mut self, now: Instant) -> bool {
        self.challenges.poll_request(now);
        let newest_time = self.challenges.find_newest_open_time().max(self.nonce.map(|_| self.nonce_time));
        newest_time.is_some_and(|time| now < time + URGENCY_DURATION)
    }

    /// Takes in the answer of `upstream` to `poll`. Returns whether each proof that it has checked is valid.
    pub(crate) fn handle_progress(
        &mut self,
        upstream: UpstreamId,
        poll: &Poll,
        progress: &Progress,
        now: Instant,
    ) -> bool {
        let claims = self.upstreams.entry(upstream).or_default();
        let age = progress.live_age_ms.map(Duration::from_millis);
        if progress.is_partitioned {
            *claims = Claims::default();
        } else if let Some(time) = age.and_then(|age| poll.started_at.checked_sub(age))
            && progress.final_height >= poll.min_height
        {
            claims.pending.push((time, progress.final_height));
            claims.apply_pending(self.final_height, now);
        }
        claims.final_height = progress.final_height;
        // A proof above the relay's height is ignored, so that one with a distant height blocks no other. The next
        // poll returns it again.
        let next_height =
            self.final_height.map_or(self.anchor.get_first_height(), |height| height.saturating_add(1));
        for proof in
            progress.proofs.iter().take(MAX_NONCE_COUNT).filter(|proof| proof.next_height <= next_height)
        {
            if self.nonce == Some(proof.nonce) || self.challenges.needs_proof(proof) {
                if !proof.verify_signature(&self.anchor) {
                    return false;
                }
                self.nonce.take_if(|nonce| *nonce == proof.nonce);
                self.challenges.record_proof(proof);
            }
        }
        true
    }

    /// Returns the answer to the `request` of a downstream relay.
    pub(crate) fn handle_request(&mut self, request: &ProgressRequest, now: Instant) -> Progress {
        Progress {
            final_height: self.final_height,
            live_age_ms: self.compute_live_age_ms(now),
            is_partitioned: false,
            proofs: self.challenges.handle_request(request),
        }
    }

    /// Returns whether the relay holds every height that an earlier process can have served (U2).
    pub(crate) fn has_caught_up(&self) -> bool {
        self.nonce.is_none() && self.final_height >= self.synced_height
    }

    pub(crate) fn get_final_height(&self) -> Option<u64> {
        self.final_height
    }

    /// Returns whether `upstream` has recently claimed to follow the chain, at about the relay's height.
    pub(crate) fn is_live(&self, upstream: UpstreamId, now: Instant) -> bool {
        self.is_live_within(upstream, LIVENESS_TIMEOUT, now)
    }

    pub(crate) fn is_live_within(&self, upstream: UpstreamId, max_age: Duration, now: Instant) -> bool {
        let live_time = self.upstreams.get(&upstream).and_then(|claims| claims.live_time);
        live_time.is_some_and(|time| now - time <= max_age)
    }

    pub(crate) fn find_reported_height(&self, upstream: UpstreamId) -> Option<u64> {
        self.upstreams.get(&upstream)?.final_height
    }

    pub(crate) fn remove_upstream(&mut self, upstream: UpstreamId) {
        self.upstreams.remove(&upstream);
    }

    /// Returns whether `upstream` claims a higher height, although none has arrived for [`MAX_LAG`].
    pub(crate) fn has_undelivered_height(&self, upstream: UpstreamId, now: Instant) -> bool {
        self.upstreams.get(&upstream).is_some_and(|claims| !claims.pending.is_empty())
            && self.compute_final_height_age(now) >= MAX_LAG
    }

    /// Returns the time since the relay was known to follow the chain, or since the start.
    pub(crate) fn compute_upstream_age(&self, now: Instant) -> Duration {
        now - self.find_live_time().map_or(self.started_at, |time| time.max(self.started_at))
    }

    /// Returns the time since the relay was known to follow the chain. It rounds up, so that a cycle never lowers it.
    pub(crate) fn compute_live_age_ms(&self, now: Instant) -> Option<u64> {
        self.find_live_time().map(|time| (now - time).as_nanos().div_ceil(1_000_000) as u64)
    }

    /// Returns the time since the final height advanced, or since the start.
    pub(crate) fn compute_final_height_age(&self, now: Instant) -> Duration {
        now - self.advanced_at.unwrap_or(self.started_at)
    }

    /// See [`Pauses::compute_usual_pause`].
    pub(crate) fn compute_usual_pause(&self) -> Duration {
        self.pauses.compute_usual_pause()
    }

    fn find_live_time(&self) -> Option<Instant> {
        self.upstreams.values().filter_map(|claims| claims.live_time).chain(self.advanced_at).max()
    }

    fn expire_advances(&mut self, now: Instant) {
        while self.recent_advances.pop_front_if(|(time, _)| now - *time >= MAX_LAG).is_some() {}
    }
}

impl Claims {
    /// Counts the claims up to `final_height`, and drops those that have expired.
    fn apply_pending(&mut self, final_height: Option<u64>, now: Instant) {
        let held = self.pending.extract_if(.., |(_, height)| *height <= final_height);
        self.live_time = held.map(|(time, _)| time).chain(self.live_time).max();
        self.pending.retain(|(time, _)| now - *time <= LIVENESS_TIMEOUT);
    }
}
