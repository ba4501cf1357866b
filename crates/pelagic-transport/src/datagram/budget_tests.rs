//! The packets of one endpoint with 999 peers, whose streams are idle (T17).

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use pelagic_types::delivery::{Delivery, NetworkConditions};
use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

use super::channel::Channel;
use super::control::Control;
use super::endpoint::{Endpoint, StreamEvent};
use super::fixture::{create_peer, get_index, run_handshake};
use super::link::StreamState;
use super::packet::{MAX_PLAINTEXT_SIZE, PacketCodec};
use crate::TransportEvent;

const PEER_COUNT: usize = 999;
/// These keep their streams.
const OPEN_STREAM_COUNT: usize = 32;
const STEP_DURATION: Duration = Duration::from_millis(50);

/// Each peer answers probes and acknowledges messages within a step, on the media that work for it.
struct Star {
    endpoint: Endpoint,
    peers: Vec<(PacketCodec, Channel)>,
    now: Instant,
    /// By a peer's index, whether its datagrams work, and whether its stream does.
    get_media: fn(usize) -> (bool, bool),
    datagram_count: usize,
    /// The peers whose idle stream has had a message.
    opened_indices: BTreeSet<usize>,
    /// The peers that have received a message in datagrams.
    served_indices: BTreeSet<usize>,
}

impl Star {
    fn connect() -> Self {
        let (now, [cipher, remote]) = (Instant::now(), run_handshake());
        let mut endpoint = Endpoint::new(now);
        for index in 0..PEER_COUNT {
            let (session_id, address) = (index as u64, SocketAddr::from(([127, 0, 0, 1], index as u16)));
            let state = if index < OPEN_STREAM_COUNT { StreamState::Open } else { StreamState::Idle };
            for event in [
                StreamEvent::Opened { session_id, cipher: cipher.clone(), address },
                StreamEvent::Accepted,
                StreamEvent::Changed { session_id, state },
            ] {
                endpoint.handle_stream_event(now, create_peer(index), event);
            }
        }
        let create_remote = |index| (PacketCodec::new(index as u64, remote.clone()), Channel::new(0));
        let mut star = Self {
            endpoint,
            peers: (0..PEER_COUNT).map(create_remote).collect(),
            now,
            get_media: |_| (true, true),
            datagram_count: 0,
            opened_indices: BTreeSet::new(),
            served_indices: BTreeSet::new(),
        };
        star.count_datagrams(Duration::from_secs(1));
        star
    }

    /// Runs for `duration`, and returns how many datagrams the endpoint has sent.
    fn count_datagrams(&mut self, duration: Duration) -> usize {
        (0..duration.as_millis() / STEP_DURATION.as_millis()).for_each(|_| self.advance_step());
        std::mem::take(&mut self.datagram_count)
    }

    fn advance_step(&mut self) {
        let datagrams = self.endpoint.poll_datagrams(self.now);
        self.now += STEP_DURATION;
        self.datagram_count += datagrams.len();
        for datagram in datagrams {
            let index = usize::from(datagram.address.port());
            if (self.get_media)(index).0 {
                self.answer_datagram(index, &datagram.bytes);
            }
        }
        for (recipients, message) in std::mem::take(&mut self.endpoint.output.stream_messages) {
            for (peer, index) in recipients.into_iter().map(|peer| (peer, get_index(peer))) {
                self.opened_indices.extend((index >= OPEN_STREAM_COUNT).then_some(index));
                if let Some(Control::Probe { sent_at_us }) = Control::decode(&message)
                    && (self.get_media)(index).1
                {
                    let answer = StreamEvent::Control(Control::Answer { sent_at_us });
                    self.endpoint.handle_stream_event(self.now, peer, answer);
                }
            }
        }
    }

    fn answer_datagram(&mut self, index: usize, datagram: &[u8]) {
        let ((codec, channel), mut buffer) = (&mut self.peers[index], [0; MAX_PLAINTEXT_SIZE]);
        let mut replies = Vec::new();
        for message in codec.decode_datagram(datagram, &mut buffer).unwrap() {
            if let Some(Control::Probe { sent_at_us }) = Control::decode(message) {
                replies.push(Control::Answer { sent_at_us }.encode());
            } else if Channel::is_frame(message) && channel.handle_frame(PeerId([0; 32]), message).is_some() {
                self.served_indices.insert(index);
            }
        }
        replies.extend(channel.frames.drain(..).map(|(_, frame)| frame.to_vec()));
        codec.encode_messages(replies.iter().map(Vec::as_slice), |bytes, _| {
            self.endpoint.handle_datagram(self.now, &bytes).unwrap()
        });
    }

    /// Sends every peer a message that ends with `byte`, and must be acknowledged.
    fn broadcast_message(&mut self, byte: u8) {
        let (recipients, payload) = ((0..PEER_COUNT).map(create_peer).collect(), [2, byte]);
        self.endpoint.send_message(
            self.now,
            recipients,
            payload.into(),
            Delivery::classify_message(&payload),
        );
    }

    fn count_silent_peers(&self) -> usize {
        (0..PEER_COUNT).filter(|index| self.endpoint.responsiveness.is_silent(&create_peer(*index))).count()
    }

    fn count_reports(&mut self) -> usize {
        let inputs = self.endpoint.output.inputs.drain(..);
        inputs.filter(|input| matches!(input, TransportEvent::PeerConnected { .. })).count()
    }
}

const fn create_seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[test]
fn paused_third_is_found_without_a_burst_then_costs_little_and_returns_quickly() {
    let mut star = Star::connect();
    let steady_count = star.count_datagrams(create_seconds(20));
    star.get_media = |index| (index % 3 > 0, index % 3 > 0);
    let counts = Vec::from_iter((0..30).map(|_| star.count_datagrams(create_seconds(1))));
    assert!(counts.iter().all(|count| *count < 170), "{counts:?}");
    assert_eq!(star.count_silent_peers(), 333);
    assert!(star.opened_indices.len() <= 25, "{}", star.opened_indices.len());

    // Each message reaches the running peers once, and nothing is repeated to the others.
    star.count_datagrams(create_seconds(30));
    star.broadcast_message(0);
    let count = star.count_datagrams(create_seconds(20));
    assert!(count <= PEER_COUNT + steady_count + 20 * 5, "{count} against {steady_count}");

    star.get_media = |_| (true, true);
    star.count_datagrams(create_seconds(2));
    assert_eq!(star.count_silent_peers(), 0);
    star.count_datagrams(create_seconds(1));
    assert!(
        (OPEN_STREAM_COUNT..PEER_COUNT)
            .all(|index| star.served_indices.contains(&index) || star.opened_indices.contains(&index))
    );
}

#[test]
fn link_that_drops_everything_gets_a_bounded_load_and_lost_messages_are_reported() {
    let mut star = Star::connect();
    star.get_media = |_| (false, false);
    (0..10).for_each(|byte| star.broadcast_message(byte));
    let count = star.count_datagrams(create_seconds(60));
    // The first attempts, the sweep with one fast cycle, the tests of the outage, and the budgets with their bursts.
    assert!(count < PEER_COUNT + 60 * (22 + 16) + PEER_COUNT + (60 + 45) * 24 + (60 + 24) * 32, "{count}");
    let opened_count = star.opened_indices.len();
    assert!(opened_count <= (60 + 4) * 4 + 60 / 2 + 9, "{opened_count}");
    assert_eq!(star.count_reports(), 0);
    star.get_media = |_| (true, true);
    star.count_datagrams(create_seconds(60));
    assert!(star.count_reports() >= PEER_COUNT - OPEN_STREAM_COUNT - 33);
}

#[test]
fn failure_of_all_datagrams_opens_all_idle_streams_only_if_a_stream_answers() {
    let mut star = Star::connect();
    star.get_media = |_| (false, false);
    star.count_datagrams(create_seconds(3));
    assert!(star.opened_indices.len() <= 10, "{}", star.opened_indices.len());

    let mut star = Star::connect();
    star.get_media = |_| (false, true);
    star.count_datagrams(create_seconds(1));
    assert!(star.opened_indices.len() >= 128, "{}", star.opened_indices.len());
    star.count_datagrams(create_seconds(2));
    assert_eq!(star.opened_indices.len(), PEER_COUNT - OPEN_STREAM_COUNT);
    let ([cipher, _], address) = (run_handshake(), ([127, 0, 0, 1], 1).into());
    let event = StreamEvent::Opened { session_id: 9999, cipher, address };
    star.endpoint.handle_stream_event(star.now, create_peer(OPEN_STREAM_COUNT), event);
    assert_eq!(star.count_reports(), 1);
}

#[test]
fn paths_that_drop_only_datagrams_get_their_streams_beside_a_paused_third() {
    let mut star = Star::connect();
    star.get_media = |index| (index % 3 == 0, index % 3 < 2);
    star.count_datagrams(create_seconds(180));
    let mut blocked_indices = (OPEN_STREAM_COUNT..PEER_COUNT).filter(|index| index % 3 == 1);
    assert!(blocked_indices.all(|index| star.opened_indices.contains(&index)));
}

#[test]
fn peer_that_every_other_reports_in_turn_gets_one_probe() {
    let mut star = Star::connect();
    let steady_count = star.count_datagrams(create_seconds(20));
    for reporter in 1..=400 {
        let report = StreamEvent::Control(Control::Suspect { peer: create_peer(0) });
        star.endpoint.handle_stream_event(star.now, create_peer(reporter), report);
        star.advance_step();
    }
    // The sweep's count depends on its phase.
    assert!(star.datagram_count <= steady_count + 3, "{} against {steady_count}", star.datagram_count);
}

#[test]
fn peers_that_keep_sending_but_never_answer_starve_no_repetition() {
    let mut star = Star::connect();
    star.get_media = |index| (index % 3 > 0, index % 3 > 0);
    let run_attack = |star: &mut Star, seconds| {
        for _ in 0..seconds * 20 {
            for (codec, _) in star.peers.iter_mut().step_by(3) {
                codec.encode_messages([&[2][..]], |bytes, _| {
                    star.endpoint.handle_datagram(star.now, &bytes).unwrap()
                });
            }
            star.advance_step();
            star.endpoint.output.inputs.clear();
        }
    };
    run_attack(&mut star, 25);
    let get_media = std::mem::replace(&mut star.get_media, |index| (index % 3 == 1, index % 3 > 0));
    star.broadcast_message(0);
    star.advance_step();
    star.get_media = get_media;
    run_attack(&mut star, 2);
    assert!(
        (OPEN_STREAM_COUNT..PEER_COUNT).all(|index| index % 3 == 0 || star.served_indices.contains(&index))
    );
}

#[test]
fn stall_opens_the_streams_of_silent_peers_only_if_the_others_make_no_quorum() {
    for (disconnected_count, expected_counts) in [(0, 0..=2), (10, 64..=66)] {
        let mut star = Star::connect();
        star.get_media = |index| (index % 3 < 2, index % 3 < 2);
        star.endpoint.admitted_count = PEER_COUNT + disconnected_count;
        star.count_datagrams(create_seconds(180));
        star.opened_indices.clear();
        star.endpoint.set_conditions(NetworkConditions { is_stalled: true, ..Default::default() });
        let count_idle_streams = |star: &Star| {
            star.endpoint.links.values().filter(|link| link.get_stream_state() == StreamState::Idle).count()
        };
        let idle_count = count_idle_streams(&star);
        star.count_datagrams(create_seconds(4));
        let opened_count = idle_count - count_idle_streams(&star);
        assert!(expected_counts.contains(&opened_count), "{opened_count} streams were opened");
    }
}

#[test]
fn stall_opens_few_idle_streams_and_only_for_agreement() {
    let outcome = Delivery { uses_datagram: true, ..Delivery::classify_message(&[]) };
    for (is_congested, expected_count) in [(true, 17), (false, 33)] {
        let mut star = Star::connect();
        let conditions =
            NetworkConditions { is_congested, is_stalled: true, is_unanswered: true, ..Default::default() };
        star.endpoint.set_conditions(conditions);
        star.broadcast_message(0);
        star.advance_step();
        assert_eq!(star.opened_indices.len(), 0);
        star.endpoint.send_message(star.now, (0..PEER_COUNT).map(create_peer).collect(), [0].into(), outcome);
        star.advance_step();
        assert_eq!(star.opened_indices.len(), expected_count);
    }
}
