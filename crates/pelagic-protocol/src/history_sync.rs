//! Fetches final certificates from peers: forward to catch up, and backward to backfill.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use pelagic_certificate::{Certificate, CertificateError, FinalCertificate, verify_final_certificates};

use crate::bytes::PeerId;
use crate::io::Effect;
use crate::job::JobQueue;
use crate::message::{Message, Misbehavior};
use crate::validator::Validator;

const MAX_BATCH_SIZE: u64 = 1000;
/// Larger batches are verified in the background.
const MAX_INLINE_BATCH_SIZE: usize = 4;
/// After this many unanswered requests, the next final certificate may exist on no peer.
const MAX_CATCH_UP_ATTEMPTS: u32 = 4;
/// A reply that outlives its timeout still counts, until this many later requests have been sent.
const MAX_REQUEST_COUNT: usize = 16;
const FORWARD: usize = 0;
const BACKWARD: usize = 1;

#[derive(Default)]
struct Fetch {
    /// The newest unanswered requests: the peer asked, and the lowest height asked for.
    requests: VecDeque<(PeerId, u64)>,
    retry_at: Duration,
    failure_count: u32,
    is_verifying: bool,
}

#[derive(Default)]
pub(crate) struct HistorySync {
    /// Disjoint, ascending ranges at or below the final height that the history lacks.
    missing: Vec<RangeInclusive<u64>>,
    /// Whether the history holds unsynced heights that the journal does not cover.
    pub needs_sync: bool,
    /// The peer that sent the newest final certificate.
    source: Option<PeerId>,
    fetches: [Fetch; 2],
}

impl HistorySync {
    pub fn add_missing(&mut self, range: RangeInclusive<u64>) {
        if !range.is_empty() {
            self.remove_missing(&range);
            self.missing.push(range);
            self.missing.sort_unstable_by_key(|range| *range.start());
        }
    }

    pub fn remove_missing(&mut self, removed: &RangeInclusive<u64>) {
        let split = |range: &RangeInclusive<u64>| {
            let lower = *range.start()..=(*range.end()).min(removed.start().saturating_sub(1));
            [lower, (*range.start()).max(removed.end().saturating_add(1))..=*range.end()]
        };
        self.missing = self.missing.iter().flat_map(split).filter(|range| !range.is_empty()).collect();
    }

    pub fn is_missing_from(&self, height: u64) -> bool {
        self.missing.last().is_some_and(|range| *range.end() >= height)
    }

    pub fn is_catch_up_failing(&self) -> bool {
        self.fetches[FORWARD].failure_count > MAX_CATCH_UP_ATTEMPTS
    }

    pub fn count_missing(&self) -> u64 {
        self.missing.iter().map(|range| range.end() - range.start() + 1).sum()
    }

    pub fn record_source(&mut self, peer: PeerId) {
        self.source = Some(peer);
    }

    pub fn get_source(&self) -> Option<PeerId> {
        self.source
    }
}

impl Validator {
    pub(crate) fn advance_history(&mut self) {
        let ahead = self.heights.final_height + 1..=self.heights.get_highest_final_height();
        if !ahead.is_empty() {
            self.fetch_history(
                FORWARD,
                *ahead.start(),
                (ahead.end() - ahead.start() + 1).min(MAX_BATCH_SIZE),
            );
        }
        if let Some(range) = self.history.missing.last() {
            let count = (range.end() - range.start() + 1).min(MAX_BATCH_SIZE);
            self.fetch_history(BACKWARD, range.end() + 1 - count, count);
        }
    }

    fn fetch_history(&mut self, direction: usize, from_height: u64, count: u64) {
        let fetch = &self.history.fetches[direction];
        let failure_count = fetch.failure_count;
        if fetch.is_verifying || !self.is_reached(fetch.retry_at) {
            return;
        }
        // Backfill spreads over the peers, so that it does not load the collector.
        let preferred = self.history.source.filter(|peer| {
            direction == FORWARD
                && failure_count == 0
                && count <= MAX_INLINE_BATCH_SIZE as u64
                && *peer != self.own_peer
        });
        let Some(peer) = preferred.or_else(|| self.choose_source()) else { return };
        let timeout = self.terms.pace.get_fetch_timeout(failure_count / 4);
        let fetch = &mut self.history.fetches[direction];
        (fetch.retry_at, fetch.failure_count) = (self.now + timeout, failure_count + 1);
        fetch.requests.truncate(MAX_REQUEST_COUNT - 1);
        fetch.requests.push_front((peer, from_height));
        self.outbox.send_message([peer], Message::FetchHistory { from_height, limit: count as u16 });
        self.schedule_control(timeout);
    }

    pub(crate) fn serve_history(&mut self, peer: PeerId, from_height: u64, limit: u16) {
        let limit = u64::from(limit).min(MAX_BATCH_SIZE) as usize;
        self.serve_from_store(peer, move |store| {
            Ok(Some(Message::History(store.read_history(from_height, limit)?)))
        });
    }

    pub(crate) fn handle_history(&mut self, peer: PeerId, encoded: &[Vec<u8>]) -> Result<(), Misbehavior> {
        let (Some(first), Some(anchor)) = (encoded.first(), self.anchor.clone()) else { return Ok(()) };
        let from_height = Certificate::decode(first)?.body.height;
        let is_expected =
            |fetch: &Fetch| !fetch.is_verifying && fetch.requests.contains(&(peer, from_height));
        let Some(direction) = self.history.fetches.iter().position(is_expected) else { return Ok(()) };
        self.history.fetches[direction].requests.retain(|request| *request != (peer, from_height));
        let certificates = encoded
            .iter()
            .take(MAX_BATCH_SIZE as usize)
            .map(|encoded| Certificate::decode(encoded))
            .collect::<Result<Vec<_>, _>>()?;
        if !certificates
            .is_sorted_by(|left, right| left.body.height.checked_add(1) == Some(right.body.height))
        {
            return Err(Misbehavior::Inconsistent("history with a gap"));
        }
        let (is_small, mut rng) = (certificates.len() <= MAX_INLINE_BATCH_SIZE, self.rng.fork());
        let verify = move || verify_final_certificates(certificates, &anchor, &mut rng);
        self.history.fetches[direction].is_verifying = true;
        if is_small {
            self.store_fetched_history(direction, peer, verify());
        } else {
            self.spawn_job(
                JobQueue::Storage,
                move |_| Ok(verify()),
                move |validator, result| validator.store_fetched_history(direction, peer, result),
            );
        }
        Ok(())
    }

    fn store_fetched_history(
        &mut self,
        direction: usize,
        peer: PeerId,
        result: Result<Vec<FinalCertificate>, CertificateError>,
    ) {
        self.history.fetches[direction].is_verifying = false;
        let certificates = match result {
            Ok(certificates) => certificates,
            Err(error) => return self.penalize_peer(peer, &error.into()),
        };
        self.history.fetches[direction] = Fetch::default();
        self.schedule_control(Duration::ZERO);
        if direction == FORWARD {
            return self.accept_finals(certificates);
        }
        let lowest = certificates[0].body.height;
        self.history.remove_missing(&(lowest..=lowest + certificates.len() as u64 - 1));
        self.history.needs_sync = true;
        self.agreement.has_changes = true;
        self.outbox.push_effect(Effect::StoreHistory(certificates));
    }
}
