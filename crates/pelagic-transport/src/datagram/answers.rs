//! What the answers of all peers together show about this validator's own link.

use std::time::Duration;

use pelagic_types::delivery::REPLY_TIMEOUT;
use tokio::time::Instant;

/// How long a probe waits before it is repeated, unless all round trips are long. A later answer still counts.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(450);
/// A dishonest third of the peers gives this many answers in a row with a probability of 0.015%.
const ANSWER_COUNT: usize = 8;
/// Datagrams seem to have failed altogether once this many responsive peers in a row have not answered. That takes three ticks.
const OUTAGE_PROBE_COUNT: usize = 6;
/// After a queue or a pause, the answers on both media arrive within this time of each other.
const REORDERING_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct Answers {
    /// Of the last answers in datagrams, from any peer.
    round_trips: [Duration; ANSWER_COUNT],
    answered_at: Instant,
    /// The responsive peers that have had their turn since then.
    unanswered_count: usize,
    /// The first answer on a stream during the present outage.
    stream_answered_at: Option<Instant>,
}

impl Answers {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            round_trips: Default::default(),
            answered_at: now,
            unanswered_count: 0,
            stream_answered_at: None,
        }
    }

    pub(super) fn record_datagram_answer(&mut self, now: Instant, round_trip: Duration) {
        self.round_trips.rotate_right(1);
        (self.round_trips[0], self.answered_at) = (round_trip, now);
        (self.unanswered_count, self.stream_answered_at) = (0, None);
    }

    pub(super) fn record_stream_answer(&mut self, now: Instant) {
        if self.has_outage(now) {
            self.stream_answered_at.get_or_insert(now);
        }
    }

    /// Records the turn of a responsive peer in the sweep.
    pub(super) fn record_turn(&mut self) {
        self.unanswered_count += 1;
    }

    /// Returns whether no peer answers in datagrams. A saturated or disconnected link causes that too.
    pub(super) fn has_outage(&self, now: Instant) -> bool {
        self.unanswered_count >= OUTAGE_PROBE_COUNT && now >= self.answered_at + self.get_probe_timeout()
    }

    /// Returns whether streams work during an outage, so that opening them helps.
    pub(super) fn has_only_streams(&self, now: Instant) -> bool {
        self.stream_answered_at.is_some_and(|time| now >= time + REORDERING_TIMEOUT)
    }

    /// Returns the round trip that every path has had lately.
    pub(super) fn get_shared_round_trip(&self) -> Duration {
        self.round_trips.into_iter().fold(Duration::MAX, Duration::min)
    }

    pub(super) fn get_probe_timeout(&self) -> Duration {
        MIN_PROBE_TIMEOUT.max(2 * self.get_shared_round_trip())
    }

    /// Returns whether datagrams have lately worked with some peer.
    pub(super) fn has_recent_answer(&self, now: Instant) -> bool {
        now < self.answered_at + REPLY_TIMEOUT
    }
}
