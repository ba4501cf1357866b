//! One end of a connection: ordered delivery, selective acknowledgements, retransmission and a congestion window.
//!
//! Losses are detected as in RFC 8985, and the timeout is that of RFC 6298. The window grows as in Reno.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::Lane;

/// The record header and authentication tag of a message.
const RECORD_OVERHEAD: usize = 22;
/// TCP's handshake, and then the transport's. Each is one segment, which must be acknowledged before the next.
const HANDSHAKE_SIZES: [usize; 2] = [8, 250];
const INITIAL_WINDOW: f64 = 10.0;
const MIN_WINDOW: f64 = 2.0;
/// CUBIC's factor.
const WINDOW_DECREASE: f64 = 0.7;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
const INITIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time that is added to the round trip, as the node sets it.
const MIN_TIMEOUT: Duration = Duration::from_millis(50);

/// The node's limits for one lane.
struct Limits {
    /// A message that finds more unsent bytes is dropped.
    queue_size: usize,
    /// The connection closes after this long without progress.
    acknowledgement_timeout: Duration,
}

fn get_limits(lane: Lane) -> Limits {
    match lane {
        Lane::Certification => {
            Limits { queue_size: 144 << 10, acknowledgement_timeout: Duration::from_secs(2) }
        }
        Lane::Background => Limits { queue_size: 2 << 20, acknowledgement_timeout: Duration::from_secs(10) },
    }
}

#[derive(Clone)]
pub(super) struct Data {
    sequence: u64,
    /// Counts retransmissions too.
    transmission: u64,
    sent_at: Duration,
    size: usize,
    /// The messages that end in this segment.
    messages: Vec<Arc<[u8]>>,
}

pub(crate) struct Segment {
    data: Option<Data>,
    /// Every lower sequence has arrived.
    next_sequence: u64,
    /// The higher sequences that have arrived.
    selected_sequences: Vec<u64>,
    /// The `transmission` and `sent_at` of the last arrival, unless they were acknowledged before.
    echo: Option<(u64, Duration)>,
}

impl Segment {
    pub(super) fn get_size(&self) -> usize {
        self.data.as_ref().map_or(0, |data| data.size)
    }
}

/// The acknowledgement timeout has expired.
#[derive(Debug)]
pub(super) struct Stalled;

pub(super) struct Stream {
    lane: Lane,
    /// The handshake's segments that are not acknowledged yet.
    handshake_sizes: &'static [usize],
    /// Each message with its unsent bytes.
    unsent: VecDeque<(Arc<[u8]>, usize)>,
    unsent_size: usize,
    in_flight: BTreeMap<u64, Data>,
    lost: BTreeMap<u64, Data>,
    sequence_count: u64,
    transmission_count: u64,
    /// In segments.
    window: f64,
    slow_start_threshold: f64,
    /// The loss of an earlier transmission does not shrink the window again.
    recovery_end: u64,
    /// The smoothed round trip and its mean deviation.
    round_trip: Option<(Duration, Duration)>,
    /// The newest transmission that was acknowledged, and its round trip.
    newest_echo: (u64, Duration),
    /// How much longer an earlier transmission may take. It follows the reordering that was seen, up to the round trip.
    reordering_window: Duration,
    /// When the next overtaken transmission counts as lost.
    lost_at: Option<Duration>,
    /// When data was last acknowledged, or first sent after that.
    progressed_at: Duration,
    timeout_count: u32,
    retransmit_at: Option<Duration>,
    next_sequence: u64,
    out_of_order: BTreeMap<u64, Data>,
    echo: Option<(u64, Duration)>,
    acknowledge_at: Option<Duration>,
    /// The limit on new data, in bytes per second.
    rate: Option<u32>,
    /// The earliest time of the next new data under `rate`.
    paced_until: Option<Duration>,
}

impl Stream {
    pub fn new(lane: Lane, is_dialer: bool) -> Self {
        Self {
            lane,
            handshake_sizes: if is_dialer { &HANDSHAKE_SIZES } else { &[] },
            unsent: VecDeque::new(),
            unsent_size: 0,
            in_flight: BTreeMap::new(),
            lost: BTreeMap::new(),
            sequence_count: 0,
            transmission_count: 0,
            window: INITIAL_WINDOW,
            slow_start_threshold: f64::INFINITY,
            recovery_end: 0,
            round_trip: None,
            newest_echo: (0, Duration::ZERO),
            reordering_window: Duration::ZERO,
            lost_at: None,
            progressed_at: Duration::ZERO,
            timeout_count: 0,
            retransmit_at: None,
            next_sequence: 0,
            out_of_order: BTreeMap::new(),
            echo: None,
            acknowledge_at: None,
            rate: None,
            paced_until: None,
        }
    }

    pub fn set_rate(&mut self, rate: Option<u32>) {
        self.rate = rate;
    }

    pub fn is_established(&self) -> bool {
        self.handshake_sizes.is_empty()
    }

    /// Returns when [`Self::poll_segment`] must be called next.
    pub fn get_deadline(&self) -> Option<Duration> {
        [self.retransmit_at, self.acknowledge_at, self.paced_until, self.lost_at].into_iter().flatten().min()
    }

    /// Returns whether the queue had room for `message`.
    pub fn push_message(&mut self, message: Arc<[u8]>) -> bool {
        let size = message.len() + RECORD_OVERHEAD;
        let has_room = self.unsent_size + size <= get_limits(self.lane).queue_size;
        if has_room {
            self.unsent_size += size;
            self.unsent.push_back((message, size));
        }
        has_room
    }

    /// Returns the messages that `segment` completes, in order.
    pub fn handle_segment(&mut self, now: Duration, segment: Segment) -> Vec<Arc<[u8]>> {
        self.handle_acknowledgement(now, &segment);
        let Some(data) = segment.data else { return Vec::new() };
        let is_in_order = data.sequence == self.next_sequence && self.out_of_order.is_empty();
        let is_delayed = is_in_order && self.echo.is_none() && !data.messages.is_empty();
        self.acknowledge_at = Some(now + ACKNOWLEDGEMENT_DELAY * u32::from(is_delayed));
        self.echo = Some((data.transmission, data.sent_at));
        if data.sequence >= self.next_sequence {
            self.out_of_order.insert(data.sequence, data);
        }
        let mut messages = Vec::new();
        while let Some(data) = self.out_of_order.remove(&self.next_sequence) {
            self.next_sequence += 1;
            messages.extend(data.messages);
        }
        release_if_empty(&mut self.out_of_order);
        messages
    }

    fn handle_acknowledgement(&mut self, now: Duration, segment: &Segment) {
        let previous_count = self.in_flight.len() + self.lost.len();
        for segments in [&mut self.in_flight, &mut self.lost] {
            segments.retain(|sequence, _| {
                *sequence >= segment.next_sequence
                    && segment.selected_sequences.binary_search(sequence).is_err()
            });
            release_if_empty(segments);
        }
        let acknowledged_count = previous_count - self.in_flight.len() - self.lost.len();
        if self.is_established() && !self.unsent.is_empty() {
            let divisor = if self.window < self.slow_start_threshold { 1.0 } else { self.window };
            self.window += acknowledged_count as f64 / divisor;
        }
        if let Some((transmission, sent_at)) = segment.echo {
            let sample = now - sent_at;
            let (mean, deviation) = self.round_trip.map_or((sample, sample / 2), |(mean, deviation)| {
                ((7 * mean + sample) / 8, (3 * deviation + mean.abs_diff(sample)) / 4)
            });
            self.round_trip = Some((mean, deviation));
            if transmission < self.newest_echo.0 {
                self.reordering_window =
                    self.reordering_window.max(sample.saturating_sub(self.newest_echo.1)).min(mean);
            } else {
                self.newest_echo = (transmission, sample);
            }
            self.detect_losses(now);
        }
        if acknowledged_count > 0 {
            self.handshake_sizes = self.handshake_sizes.get(1..).unwrap_or_default();
            (self.progressed_at, self.timeout_count) = (now, 0);
            self.retransmit_at = (acknowledged_count < previous_count).then(|| now + self.compute_timeout());
        }
    }

    /// Counts the transmissions that a later one has overtaken by the reordering window as lost.
    fn detect_losses(&mut self, now: Duration) {
        let (transmission, max_delay) = (self.newest_echo.0, self.newest_echo.1 + self.reordering_window);
        let find_deadline =
            |data: &Data| (data.transmission < transmission).then(|| data.sent_at + max_delay);
        for (sequence, data) in
            self.in_flight.extract_if(.., |_, data| find_deadline(data).is_some_and(|time| time <= now))
        {
            if data.transmission >= self.recovery_end {
                self.window = MIN_WINDOW.max(self.window * WINDOW_DECREASE);
                (self.slow_start_threshold, self.recovery_end) = (self.window, self.transmission_count);
            }
            self.lost.insert(sequence, data);
        }
        self.lost_at = self.in_flight.values().filter_map(find_deadline).min();
    }

    /// Returns the next segment to send, with at most `max_size` bytes of data.
    pub fn poll_segment(&mut self, now: Duration, max_size: usize) -> Result<Option<Segment>, Stalled> {
        self.paced_until.take_if(|time| *time <= now);
        if self.lost_at.is_some_and(|time| time <= now) {
            self.detect_losses(now);
        }
        let mut data = if self.retransmit_at.is_some_and(|time| time <= now) {
            if self.is_established()
                && now >= self.progressed_at + get_limits(self.lane).acknowledgement_timeout
            {
                return Err(Stalled);
            }
            self.timeout_count += 1;
            self.retransmit_at = Some(now + self.compute_timeout());
            self.lost.pop_first().or_else(|| self.in_flight.pop_first()).map(|(_, data)| data)
        } else if self.in_flight.len() as f64 + 1.0 <= self.window {
            self.lost.pop_first().map(|(_, data)| data).or_else(|| self.take_new_data(now, max_size))
        } else {
            None
        };
        if let Some(data) = &mut data {
            (data.transmission, data.sent_at) = (self.transmission_count, now);
            self.transmission_count += 1;
            self.in_flight.insert(data.sequence, data.clone());
            if self.retransmit_at.is_none() {
                (self.progressed_at, self.retransmit_at) = (now, Some(now + self.compute_timeout()));
            }
        } else if self.acknowledge_at.is_none_or(|time| now < time) {
            return Ok(None);
        }
        self.acknowledge_at = None;
        Ok(Some(Segment {
            data,
            next_sequence: self.next_sequence,
            selected_sequences: self.out_of_order.keys().copied().collect(),
            echo: self.echo.take(),
        }))
    }

    fn take_new_data(&mut self, now: Duration, max_size: usize) -> Option<Data> {
        let (mut size, mut messages) = (0, Vec::new());
        if let Some(handshake_size) = self.handshake_sizes.first() {
            size = if self.in_flight.is_empty() { *handshake_size } else { 0 };
        } else if self.paced_until.is_none() {
            while let Some((_, unsent_size)) = self.unsent.front_mut().filter(|_| size < max_size) {
                let taken_size = (max_size - size).min(*unsent_size);
                (size, *unsent_size) = (size + taken_size, *unsent_size - taken_size);
                messages.extend(self.unsent.pop_front_if(|entry| entry.1 == 0).map(|(message, _)| message));
            }
            self.unsent_size -= size;
            self.paced_until =
                self.rate.filter(|_| size > 0).map(|rate| now + Duration::from_secs(size as u64) / rate);
        }
        let sequence = self.sequence_count;
        self.sequence_count += u64::from(size > 0);
        (size > 0).then_some(Data { sequence, transmission: 0, sent_at: Duration::ZERO, size, messages })
    }

    /// The Certification lane's timeouts are linear.
    fn compute_timeout(&self) -> Duration {
        let timeout = self
            .round_trip
            .map_or(INITIAL_TIMEOUT, |(mean, deviation)| mean + MIN_TIMEOUT.max(4 * deviation));
        timeout * if self.lane == Lane::Certification { 1 } else { 1 << self.timeout_count.min(3) }
    }
}

/// An empty map keeps its root node, which adds up over the 320,000 streams of 400 validators.
fn release_if_empty(segments: &mut BTreeMap<u64, Data>) {
    if segments.is_empty() {
        *segments = BTreeMap::new();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_WAY_DELAY: Duration = Duration::from_millis(50);

    /// Sends 100 messages of 3,000 bytes, and returns when the last has arrived.
    fn transfer_messages(loss_probability: f64) -> Result<Duration, Stalled> {
        let mut streams = [true, false].map(|is_dialer| Stream::new(Lane::Background, is_dialer));
        let messages: Vec<Arc<[u8]>> = (0..100).map(|byte| vec![byte; 3000].into()).collect();
        assert!(messages.iter().all(|message| streams[0].push_message(message.clone())));
        let (mut now, mut received, mut rng) = (Duration::ZERO, Vec::new(), fastrand::Rng::with_seed(0));
        while received.len() < messages.len() {
            let mut segments = Vec::new();
            for (index, stream) in streams.iter_mut().enumerate() {
                while let Some(segment) = stream.poll_segment(now, 1448)? {
                    segments.push((1 - index, segment));
                }
            }
            now += ONE_WAY_DELAY;
            segments.retain(|_| received.is_empty() || rng.f64() >= loss_probability);
            for (index, segment) in segments {
                received.extend(streams[index].handle_segment(now, segment));
            }
        }
        assert_eq!(received, messages);
        Ok(now)
    }

    /// Two round trips of handshake precede the 209 segments, in windows of 10, 20, 40, 80 and 160.
    #[test]
    fn window_doubles_in_each_round_trip() {
        assert_eq!(transfer_messages(0.0).unwrap(), (4 + 9) * ONE_WAY_DELAY);
    }

    #[test]
    fn loss_slows_a_transfer_and_keeps_its_order() {
        assert!(transfer_messages(0.1).unwrap() > 2 * transfer_messages(0.0).unwrap());
    }

    #[test]
    fn reordering_that_was_seen_before_causes_no_retransmission() {
        let (mut sender, mut receiver) =
            (Stream::new(Lane::Background, false), Stream::new(Lane::Background, false));
        let retransmission_counts = [0, 1].map(|second| {
            let now = Duration::from_secs(second);
            let segments = [(); 2].map(|()| {
                assert!(sender.push_message(vec![0; 100].into()));
                sender.poll_segment(now, 1448).unwrap().unwrap()
            });
            let mut count = 0;
            for (segment, delay) in segments.into_iter().rev().zip([2 * ONE_WAY_DELAY, 3 * ONE_WAY_DELAY]) {
                receiver.handle_segment(now + delay, segment);
                sender
                    .handle_segment(now + delay, receiver.poll_segment(now + delay, 1448).unwrap().unwrap());
                count += usize::from(sender.poll_segment(now + delay, 1448).unwrap().is_some());
            }
            count
        });
        assert_eq!(retransmission_counts, [1, 0]);
    }

    #[test]
    fn connection_without_acknowledgements_closes() {
        assert!(transfer_messages(1.0).is_err());
    }
}
