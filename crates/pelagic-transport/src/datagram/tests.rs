use std::collections::VecDeque;
use std::time::Duration;

use pelagic_types::delivery::NetworkConditions;
use pelagic_types::delivery::{COPY_DELAY, Delivery, FALLBACK_DURATION, MAX_DATAGRAM_MESSAGE_SIZE};
use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

use super::control::Control;
use super::endpoint::{Endpoint, StreamEvent};
use super::fixture::{PEER, check_datagram, open_session, run_handshake};
use super::link::StreamState;
use super::pacer::{Datagram, Pacer};
use super::packet::{MAX_DATAGRAM_SIZE, MAX_PLAINTEXT_SIZE, PacketCodec, Rejection};
use super::sweep::Sweep;
use crate::TransportEvent;

const SIGNATURE: Delivery = Delivery {
    uses_datagram: true,
    copied_recipient_count: 1,
    lossy_recipient_count: 2,
    is_signature: true,
    is_retry: false,
};
const OUTCOME: Delivery = Delivery {
    uses_datagram: true,
    copied_recipient_count: 0,
    lossy_recipient_count: 0,
    is_signature: false,
    is_retry: false,
};
const RETRY: Delivery = Delivery::RETRY;
const INVENTORY: Delivery = Delivery { uses_datagram: false, ..OUTCOME };
const MESSAGE: [u8; 200] = [0; 200];
const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Two endpoints, one millisecond apart.
struct Pair {
    endpoints: [Endpoint; 2],
    now: Instant,
    /// Whether the datagrams that each side sends are lost.
    is_blocked: [bool; 2],
    is_stream_blocked: bool,
    /// How long the datagrams of side 0 wait in a queue that the stream bypasses.
    datagram_delay: Duration,
    queued_datagrams: VecDeque<(Instant, Datagram)>,
    /// How often [`MESSAGE`] was sent in datagrams, and on the stream.
    copy_counts: (usize, usize),
    /// The messages of any kind that side 0 has put on the stream.
    stream_message_count: usize,
}

impl Pair {
    fn connect() -> Self {
        let now = Instant::now();
        let endpoints = [Endpoint::new(now), Endpoint::new(now)];
        let mut pair = Self {
            endpoints,
            now,
            is_blocked: [false; 2],
            is_stream_blocked: false,
            datagram_delay: Duration::ZERO,
            queued_datagrams: VecDeque::new(),
            copy_counts: (0, 0),
            stream_message_count: 0,
        };
        pair.open_session(0);
        pair.advance_time(SECOND);
        pair
    }

    /// Returns a pair whose stream was closed for being idle.
    fn suspend() -> Self {
        let mut pair = Self::connect();
        for endpoint in &mut pair.endpoints {
            let event = StreamEvent::Changed { session_id: 0, state: StreamState::Idle };
            endpoint.handle_stream_event(pair.now, PEER, event);
        }
        pair.stream_message_count = 0;
        pair
    }

    fn open_session(&mut self, session_id: u64) {
        for (endpoint, cipher) in self.endpoints.iter_mut().zip(run_handshake()) {
            open_session(endpoint, self.now, session_id, cipher);
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        for sender in (0..duration.as_millis()).flat_map(|_| [0, 1]) {
            let mut datagrams = self.endpoints[sender].poll_datagrams(self.now);
            if sender == 0 {
                self.queued_datagrams.extend(datagrams.drain(..).map(|datagram| (self.now, datagram)));
                let due_count = self
                    .queued_datagrams
                    .partition_point(|(time, _)| *time + self.datagram_delay <= self.now);
                datagrams.extend(self.queued_datagrams.drain(..due_count).map(|(_, datagram)| datagram));
            }
            let stream_messages = std::mem::take(&mut self.endpoints[sender].output.stream_messages);
            self.stream_message_count += if sender == 0 { stream_messages.len() } else { 0 };
            self.now += MILLISECOND / 2;
            let recipient = &mut self.endpoints[1 - sender];
            for datagram in datagrams {
                self.copy_counts.0 += datagram.bytes.len() / MESSAGE.len();
                if !self.is_blocked[sender] {
                    assert_ne!(recipient.handle_datagram(self.now, &datagram.bytes), Err(Rejection::Invalid));
                }
            }
            for (_, message) in stream_messages {
                match Control::decode(&message) {
                    Some(_) if self.is_stream_blocked => {}
                    Some(control) => {
                        recipient.handle_stream_event(self.now, PEER, StreamEvent::Control(control))
                    }
                    None => self.copy_counts.1 += 1,
                }
            }
        }
    }

    /// Returns the resulting [`Self::copy_counts`].
    fn send_message(&mut self, sender: usize, delivery: Delivery) -> (usize, usize) {
        self.endpoints[sender].send_message(self.now, vec![PEER], MESSAGE.into(), delivery);
        self.advance_time(2 * COPY_DELAY);
        std::mem::take(&mut self.copy_counts)
    }

    /// Returns the numbers of messages and of samples that `side` has delivered since the last call.
    fn count_inputs(&mut self, side: usize) -> (usize, usize) {
        let inputs = std::mem::take(&mut self.endpoints[side].output.inputs);
        let message_count =
            inputs.iter().filter(|input| matches!(input, TransportEvent::Message { .. })).count();
        (message_count, inputs.len() - message_count)
    }
}

fn create_codecs() -> [PacketCodec; 2] {
    run_handshake().map(|cipher| PacketCodec::new(0, cipher))
}

fn decode_datagram(codec: &mut PacketCodec, datagram: &[u8]) -> Result<Vec<Vec<u8>>, Rejection> {
    Ok(codec.decode_datagram(datagram, &mut [0; MAX_PLAINTEXT_SIZE])?.map(<[u8]>::to_vec).collect())
}

#[test]
fn packs_messages_up_to_the_size_limit() {
    let [mut sender, mut recipient] = create_codecs();
    let messages = [MAX_DATAGRAM_MESSAGE_SIZE, 582, 582, 1].map(|size| vec![7; size]);
    let mut datagrams = Vec::new();
    sender.encode_messages(messages.iter().map(Vec::as_slice), |datagram, _| datagrams.push(datagram));
    assert_eq!(
        datagrams.iter().map(Vec::len).collect::<Vec<_>>(),
        [MAX_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE, 35]
    );
    assert!(
        datagrams.iter().flat_map(|datagram| decode_datagram(&mut recipient, datagram).unwrap()).eq(messages)
    );
}

#[test]
fn accepts_each_nonce_once_and_only_within_the_window() {
    let [mut sender, mut recipient] = create_codecs();
    let datagrams: Vec<Vec<u8>> = (0..200).map(|_| sender.encrypt_datagram(&[0, 1, 7])).collect();
    for (index, is_new) in [
        (1, true),
        (1, false),
        (0, true),
        (128, true),
        (1, false),
        (199, true),
        (71, false),
        (72, true),
        (72, false),
    ] {
        let expected = if is_new { Ok(vec![vec![7]]) } else { Err(Rejection::Duplicate) };
        assert_eq!(decode_datagram(&mut recipient, &datagrams[index]), expected, "{index}");
    }
}

#[test]
fn rejects_forgeries_reflections_and_stream_records_without_moving_the_window() {
    let ciphers = run_handshake();
    let [mut sender, mut recipient] = ciphers.clone().map(|cipher| PacketCodec::new(0, cipher));
    let datagram = sender.encrypt_datagram(&[0, 1, 7]);
    for index in 0..datagram.len() {
        let mut altered = datagram.clone();
        altered[index] ^= 1;
        for forgery in [&altered, &datagram[..index]] {
            assert_eq!(decode_datagram(&mut recipient, forgery), Err(Rejection::Invalid));
        }
    }
    assert_eq!(decode_datagram(&mut sender, &datagram), Err(Rejection::Invalid));
    let mut record = [0; 35];
    ciphers[0].write_message(0, &[0, 1, 7], &mut record[16..]).unwrap();
    assert_eq!(decode_datagram(&mut recipient, &record), Err(Rejection::Duplicate));
    assert_eq!(decode_datagram(&mut recipient, &datagram), Ok(vec![vec![7]]));
    for plaintext in [&[][..], &[0], &[0, 0], &[0, 2, 7], &[0, 1, 7, 0], &[0, 1, 7].repeat(390)] {
        assert_eq!(
            decode_datagram(&mut recipient, &sender.encrypt_datagram(plaintext)),
            Err(Rejection::Invalid)
        );
    }
}

#[test]
fn repeated_and_impossible_control_messages_add_no_samples_or_traffic() {
    for sent_at_us in [0, u64::MAX] {
        for control in [Control::Probe { sent_at_us }, Control::Answer { sent_at_us }] {
            check_datagram(&control.encode());
            check_datagram(&[&[0, 9], &control.encode()[..]].concat().repeat(106));
        }
    }
}

#[test]
fn sends_a_signature_twice_unless_overloaded_and_delivers_it_once() {
    let mut pair = Pair::connect();
    assert_eq!([SIGNATURE, OUTCOME].map(|delivery| pair.send_message(0, delivery)), [(2, 0), (1, 0)]);
    assert_eq!(pair.count_inputs(1).0, 2);
    pair.endpoints[0].set_conditions(NetworkConditions { is_overloaded: true, ..Default::default() });
    assert_eq!(
        [SIGNATURE, RETRY, SIGNATURE].map(|delivery| pair.send_message(0, delivery)),
        [(1, 0), (1, 0), (1, 0)]
    );
}

#[test]
fn first_retry_starts_a_fallback_only_if_no_outcome_followed_the_signature() {
    for (is_blocked, expected) in [(false, (1, 0)), (true, (0, 1))] {
        let mut pair = Pair::connect();
        pair.send_message(0, SIGNATURE);
        pair.is_blocked[1] = is_blocked;
        pair.send_message(1, OUTCOME);
        pair.is_blocked[1] = false;
        pair.advance_time(SECOND);
        assert_eq!([pair.send_message(0, RETRY), pair.send_message(1, OUTCOME)], [(0, 1), expected]);
    }
}

#[test]
fn stalled_sender_moves_both_directions_to_the_stream_for_a_while() {
    let mut pair = Pair::connect();
    pair.endpoints[0].set_conditions(NetworkConditions {
        is_stalled: true,
        is_unanswered: true,
        ..Default::default()
    });
    assert_eq!(pair.send_message(0, RETRY), (0, 1));
    pair.endpoints[0].set_conditions(NetworkConditions::default());
    assert_eq!([pair.send_message(1, OUTCOME), pair.send_message(0, SIGNATURE)], [(0, 1), (1, 1)]);
    pair.advance_time(FALLBACK_DURATION);
    assert_eq!([pair.send_message(1, OUTCOME), pair.send_message(0, SIGNATURE)], [(1, 0), (2, 0)]);
}

#[test]
fn one_blocked_direction_moves_messages_and_samples_to_the_stream_until_it_heals() {
    let mut pair = Pair::connect();
    for (is_blocked, expected) in [(true, (0, 1)), (false, (2, 0))] {
        pair.is_blocked[0] = is_blocked;
        pair.advance_time(2 * SECOND);
        assert_eq!([0, 1].map(|side| pair.send_message(side, SIGNATURE)), [expected; 2]);
        pair.count_inputs(0);
        pair.advance_time(SECOND);
        assert_eq!(pair.count_inputs(0), (0, 4));
    }
}

#[test]
fn queue_of_only_the_datagrams_moves_messages_and_samples_to_the_stream() {
    for delay_ms in [300, 1200] {
        let mut pair = Pair::connect();
        pair.datagram_delay = delay_ms * MILLISECOND;
        pair.advance_time(2 * SECOND);
        pair.count_inputs(0);
        pair.advance_time(SECOND);
        let is_prompt = |input: &TransportEvent| matches!(input, TransportEvent::RoundTrips(samples) if samples[0].1 < 5 * MILLISECOND);
        assert_eq!(Vec::from_iter(pair.endpoints[0].output.inputs.iter().map(is_prompt)), [true; 4]);
        pair.datagram_delay = Duration::ZERO;
        for (seconds, expected) in [(5, (0, 1)), (120, (2, 0))] {
            pair.advance_time(seconds * SECOND);
            assert_eq!([0, 1].map(|side| pair.send_message(side, SIGNATURE)), [expected; 2]);
        }
    }
}

#[test]
fn suspension_of_a_queued_path_outlasts_its_connection() {
    for is_closed_first in [false, true] {
        let mut pair = Pair::connect();
        pair.datagram_delay = 300 * MILLISECOND;
        pair.advance_time(3 * SECOND);
        pair.datagram_delay = Duration::ZERO;
        for endpoint in pair.endpoints.iter_mut().filter(|_| is_closed_first) {
            endpoint.handle_stream_event(pair.now, PEER, StreamEvent::Closed { session_id: 0 });
        }
        pair.open_session(1);
        for (seconds, expected) in [(5, (0, 1)), (120, (2, 0))] {
            pair.advance_time(seconds * SECOND);
            assert_eq!([0, 1].map(|side| pair.send_message(side, SIGNATURE)), [expected; 2]);
        }
    }
}

#[test]
fn neither_a_repeated_probe_nor_a_reconnection_gives_a_peer_a_sample_outside_its_turn() {
    let mut pair = Pair::connect();
    pair.is_blocked = [true; 2];
    pair.advance_time(SECOND / 2);
    pair.count_inputs(0);
    for reconnects in [false, true] {
        if reconnects {
            pair.endpoints[0].handle_stream_event(pair.now, PEER, StreamEvent::Closed { session_id: 0 });
            pair.open_session(1);
        }
        let answer = StreamEvent::Control(Control::Answer { sent_at_us: 1_400_000 });
        pair.endpoints[0].handle_stream_event(pair.now, PEER, answer);
        assert_eq!(pair.count_inputs(0), (0, 0));
    }
}

#[test]
fn two_lost_probes_or_a_paused_peer_change_no_path() {
    let mut pair = Pair::connect();
    pair.is_blocked = [true; 2];
    pair.advance_time(SECOND);
    assert_eq!(pair.send_message(0, OUTCOME), (1, 0));
    pair.is_stream_blocked = true;
    pair.advance_time(5 * SECOND);
    assert_eq!(pair.send_message(0, OUTCOME), (1, 0));
}

#[test]
fn overloaded_socket_moves_the_peer_to_the_stream_by_a_message_or_by_its_probes() {
    let mut pair = Pair::connect();
    pair.endpoints[0].record_overload(pair.now);
    assert_eq!([pair.send_message(0, SIGNATURE), pair.send_message(1, OUTCOME)], [(1, 1), (0, 1)]);
    for _ in 0..4 {
        pair.endpoints[0].record_overload(pair.now);
        pair.advance_time(SECOND);
    }
    assert_eq!(pair.send_message(1, SIGNATURE), (0, 1));
}

#[test]
fn new_session_is_probed_before_use_and_the_last_one_takes_its_keys_along() {
    let mut pair = Pair::connect();
    let close_session = |pair: &mut Pair, session_id| {
        pair.endpoints[1].handle_stream_event(pair.now, PEER, StreamEvent::Closed { session_id });
    };
    pair.open_session(1);
    close_session(&mut pair, 1);
    assert_eq!([OUTCOME; 2].map(|delivery| pair.send_message(0, delivery)), [(0, 1), (1, 0)]);
    assert_eq!(pair.count_inputs(1).0, 1);
    close_session(&mut pair, 0);
    pair.endpoints[0].send_message(pair.now, vec![PEER], MESSAGE.into(), OUTCOME);
    let datagram = pair.endpoints[0].poll_datagrams(pair.now).remove(0);
    assert_eq!(pair.endpoints[1].handle_datagram(pair.now, &datagram.bytes), Err(Rejection::Invalid));
}

#[test]
fn further_target_gets_a_second_copy_for_a_minute_after_a_loss_but_not_after_a_reordering() {
    let ([own, remote], origin) = (run_handshake(), Instant::now());
    let (mut endpoint, mut sender) = (Endpoint::new(origin), PacketCodec::new(0, remote));
    open_session(&mut endpoint, origin, 0, own);
    let answer = [&[0, 9], &Control::Answer { sent_at_us: 0 }.encode()[..]].concat();
    let datagrams = [(); 9].map(|()| sender.encrypt_datagram(&answer));
    for (seconds, indices, expected) in
        [(0, &[1, 3, 2][..], false), (1, &[4, 6], false), (2, &[7], true), (62, &[8], false)]
    {
        let now = origin + seconds * SECOND;
        indices.iter().for_each(|index| endpoint.handle_datagram(now, &datagrams[*index]).unwrap());
        endpoint.send_message(now, vec![PeerId([2; 32]), PEER], MESSAGE.into(), SIGNATURE);
        assert_eq!(
            endpoint.poll_datagrams(now).iter().any(|datagram| datagram.needs_copy),
            expected,
            "{seconds}"
        );
    }
}

#[test]
fn loss_that_a_collector_notices_makes_its_members_send_copies_until_it_ends() {
    let (mut pair, delivery) =
        (Pair::connect(), Delivery { copied_recipient_count: 0, is_signature: false, ..SIGNATURE });
    for is_blocked in [true, false] {
        pair.is_blocked[0] = is_blocked;
        assert_eq!(pair.send_message(0, delivery), (1, 0));
    }
    for expected in [(2, 0), (1, 0)] {
        pair.advance_time(SECOND);
        pair.send_message(1, OUTCOME);
        assert_eq!(pair.send_message(0, delivery), expected);
        pair.advance_time(60 * SECOND);
    }
}

#[test]
fn throttles_a_peer_by_its_number_of_messages() {
    let ([own, remote], now) = (run_handshake(), Instant::now());
    let (mut endpoint, mut sender) = (Endpoint::new(now), PacketCodec::new(0, remote));
    open_session(&mut endpoint, now, 0, own);
    let mut send_datagram =
        |now| endpoint.handle_datagram(now, &sender.encrypt_datagram(&[0, 1, 7].repeat(389)));
    (0..14).for_each(|_| assert_eq!(send_datagram(now), Ok(())));
    assert_eq!([now, now + SECOND].map(send_datagram), [Err(Rejection::Throttled), Ok(())]);
}

#[test]
fn delays_a_burst_so_that_even_a_paused_peer_drops_none_of_it() {
    let mut pair = Pair::connect();
    let ([sender, receiver], started_at) = (&mut pair.endpoints, pair.now);
    (0..4000).for_each(|_| sender.send_message(started_at, vec![PEER], MESSAGE.into(), OUTCOME));
    let mut datagrams = sender.poll_datagrams(started_at);
    assert!(datagrams.len() < 200, "{} datagrams leave at once", datagrams.len());
    datagrams.extend(sender.poll_datagrams(started_at + 2 * SECOND));
    receiver.output.inputs.clear();
    for datagram in datagrams {
        assert_eq!(receiver.handle_datagram(started_at + 2 * SECOND, &datagram.bytes), Ok(()));
    }
    let inputs = receiver.output.inputs.iter();
    assert_eq!(inputs.filter(|input| matches!(input, TransportEvent::Message { .. })).count(), 4000);
}

#[test]
fn answer_that_the_stream_has_retransmitted_is_no_sample_of_a_queue() {
    let mut pair = Pair::connect();
    let sent_at_us = (pair.now - pair.endpoints[0].origin).as_micros() as u64;
    (pair.is_blocked, pair.is_stream_blocked) = ([true; 2], true);
    pair.advance_time(SECOND);
    let endpoint = &mut pair.endpoints[0];
    endpoint.output.inputs.clear();
    for _ in 0..2 {
        endpoint.handle_stream_event(pair.now, PEER, StreamEvent::Control(Control::Answer { sent_at_us }));
    }
    assert!(!endpoint.output.inputs.iter().any(|input| matches!(input, TransportEvent::RoundTrips(_))));
}

#[test]
fn paces_a_broadcast_within_a_bounded_time() {
    let datagram = Datagram { address: ([127, 0, 0, 1], 1).into(), bytes: vec![0; 560], needs_copy: false };
    for (count, expected) in
        [(11, vec![11]), (399, vec![200, 199]), (1000, vec![200; 5]), (4000, vec![500; 8])]
    {
        let mut pacer = Pacer::default();
        pacer.schedule_datagrams(Instant::now(), vec![datagram.clone(); count]);
        let sizes = std::iter::from_fn(|| pacer.get_deadline().map(|now| pacer.poll_datagrams(now).len()));
        assert_eq!(sizes.collect::<Vec<_>>(), expected);
    }
}

#[test]
fn sweep_probes_each_peer_once_per_cycle_and_accelerates_after_a_failure() {
    let (peers, mut sweep) = ((0..100).map(|byte| PeerId([byte; 32])), Sweep::new(Instant::now()));
    let (mut probed, mut tick_count) = (Vec::new(), 0);
    while probed.len() < peers.len() {
        let batch = sweep.poll_tick(sweep.get_deadline(), peers.clone(), false).unwrap();
        batch.iter().for_each(|_| sweep.record_failure());
        probed.extend(batch);
        tick_count += 1;
    }
    probed.sort();
    assert!(probed.into_iter().eq(peers) && tick_count <= 4, "{tick_count}");
}

/// Expected to fail: "An inexact margin" in docs/known-issues.md. Only a probe shows the crash of a peer whose session is
/// idle, and the margin counts it until then.
#[test]
#[should_panic(expected = "of 33 peers are probed")]
fn each_peer_of_a_committee_of_34_is_probed_within_two_seconds() {
    let (origin, peers) = (Instant::now(), (0..33).map(|byte| PeerId([byte; 32])));
    let mut sweep = Sweep::new(origin);
    let batches = (0..=8).flat_map(|tick| sweep.poll_tick(origin + SECOND / 4 * tick, peers.clone(), false));
    let probed_count = std::collections::BTreeSet::from_iter(batches.flatten()).len();
    assert!(probed_count == peers.len(), "only {probed_count} of 33 peers are probed");
}

#[test]
fn silent_host_causes_one_probe_of_every_peer_within_five_seconds() {
    let (origin, peers) = (Instant::now(), (0..=255).map(|byte| PeerId([byte; 32])));
    let mut sweep = Sweep::new(origin);
    let mut count_probed_peers = |ticks: std::ops::Range<u32>, is_congested| {
        sweep.request_fast_cycle();
        let probed =
            ticks.flat_map(|tick| sweep.poll_tick(origin + SECOND / 4 * tick, peers.clone(), is_congested));
        std::collections::BTreeSet::from_iter(probed.flatten()).len()
    };
    let counts = [(0..10, true), (10..30, false), (30..50, false)];
    assert_eq!(counts.map(|(ticks, is_congested)| count_probed_peers(ticks, is_congested)), [40, 256, 40]);
}

#[test]
fn idle_stream_stays_closed_through_a_retry_a_lost_probe_and_a_queue() {
    let mut pair = Pair::suspend();
    pair.send_message(0, SIGNATURE);
    pair.advance_time(SECOND);
    assert_eq!([RETRY, OUTCOME, INVENTORY].map(|delivery| pair.send_message(0, delivery)), [(1, 0); 3]);
    pair.is_blocked[0] = true;
    pair.advance_time(SECOND / 2);
    (pair.is_blocked[0], pair.datagram_delay) = (false, 300 * MILLISECOND);
    pair.advance_time(10 * SECOND);
    assert_eq!((pair.count_inputs(1).0, pair.stream_message_count), (4, 0));
}

#[test]
fn idle_stream_opens_for_the_first_retry_after_datagrams_have_failed() {
    let mut pair = Pair::suspend();
    pair.is_blocked = [true; 2];
    pair.send_message(0, SIGNATURE);
    pair.advance_time(SECOND / 2);
    assert_eq!([RETRY, OUTCOME].map(|delivery| pair.send_message(0, delivery)), [(1, 1); 2]);
}

#[test]
fn signature_is_reported_as_lost_once_and_only_if_no_datagram_arrives() {
    for (is_blocked, expected) in [(false, (0, (1, 0))), (true, (1, (0, 1)))] {
        let mut pair = Pair::connect();
        pair.is_blocked = [is_blocked; 2];
        pair.send_message(0, SIGNATURE);
        pair.advance_time(SECOND);
        let inputs = pair.endpoints[0].output.inputs.iter();
        let report_count =
            inputs.filter(|input| matches!(input, TransportEvent::PeerConnected { .. })).count();
        assert_eq!((report_count, pair.send_message(1, OUTCOME)), expected);
    }
}

#[test]
fn pause_of_the_sender_loses_no_signature() {
    let mut pair = Pair::connect();
    pair.send_message(0, SIGNATURE);
    pair.now += SECOND;
    pair.advance_time(SECOND);
    assert_eq!(pair.send_message(1, OUTCOME), (1, 0));
}

#[test]
fn idle_stream_opens_if_probes_stay_unanswered_even_under_congestion() {
    let mut pair = Pair::suspend();
    pair.endpoints[0].set_conditions(NetworkConditions { is_congested: true, ..Default::default() });
    pair.is_blocked = [true; 2];
    pair.advance_time(2 * SECOND);
    assert_eq!(pair.send_message(0, OUTCOME), (0, 1));
}

#[test]
fn message_whose_acknowledgement_is_late_is_delivered_once() {
    let mut pair = Pair::suspend();
    pair.is_blocked[1] = true;
    pair.send_message(0, INVENTORY);
    pair.advance_time(SECOND * 3 / 4);
    assert_eq!((pair.copy_counts.0, pair.count_inputs(1).0), (1, 1));
}

#[test]
fn messages_of_an_idle_stream_arrive_whole_and_in_order_after_a_loss() {
    let mut pair = Pair::suspend();
    let messages = [(1, 8192), (2, 1), (3, 1160)].map(|(byte, size)| vec![byte; size]);
    pair.is_blocked[0] = true;
    for message in &messages {
        pair.endpoints[0].send_message(pair.now, vec![PEER], message.as_slice().into(), INVENTORY);
    }
    pair.advance_time(10 * MILLISECOND);
    pair.is_blocked[0] = false;
    pair.advance_time(10 * SECOND);
    let payloads = pair.endpoints[1].output.inputs.drain(..).filter_map(|input| match input {
        TransportEvent::Message { payload, .. } => Some(payload),
        _ => None,
    });
    assert!(payloads.eq(messages));
    assert_eq!(pair.stream_message_count, 0);
}

#[test]
fn unacknowledged_message_moves_to_the_stream_once_that_opens() {
    let mut pair = Pair::suspend();
    pair.is_blocked[0] = true;
    assert_eq!(pair.send_message(0, INVENTORY), (1, 0));
    pair.advance_time(10 * SECOND);
    assert_eq!(pair.copy_counts.1, 1);
}

#[test]
fn sweep_of_the_largest_committee_ends_before_the_protocol_polls() {
    let peers = (0..999u16).map(|index| PeerId(std::array::from_fn(|byte| index.to_le_bytes()[byte % 2])));
    let (origin, mut probed) = (Instant::now(), std::collections::BTreeSet::new());
    let mut sweep = Sweep::new(origin);
    while sweep.get_deadline() < origin + 48 * SECOND {
        let batch = sweep.poll_tick(sweep.get_deadline(), peers.clone(), false).unwrap();
        assert!(batch.len() <= 6);
        probed.extend(batch);
    }
    assert_eq!(probed.len(), 999);
}

#[test]
fn probe_is_not_repeated_within_the_round_trip_that_all_answers_have() {
    let ([own, remote], origin) = (run_handshake(), Instant::now());
    let (mut endpoint, mut sender) = (Endpoint::new(origin), PacketCodec::new(0, remote));
    open_session(&mut endpoint, origin, 0, own);
    let answers = [&[0, 9], &Control::Answer { sent_at_us: 0 }.encode()[..]].concat().repeat(8);
    endpoint.handle_datagram(origin + 2 * SECOND, &sender.encrypt_datagram(&answers)).unwrap();
    let probe_counts = [2, 3, 5, 6].map(|seconds| endpoint.poll_datagrams(origin + seconds * SECOND).len());
    assert_eq!(probe_counts, [1, 0, 0, 1]);
}
