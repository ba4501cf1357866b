//! A committee of endpoints without sockets, of which one host fails silently.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;

use super::control::Control;
use super::endpoint::{Endpoint, StreamEvent};
use super::fixture::{create_peer, get_index, run_handshake};

const STEP_DURATION: Duration = Duration::from_millis(50);

/// Each message takes one step.
struct Committee {
    endpoints: Vec<Endpoint>,
    now: Instant,
    /// It neither sends nor receives.
    silent_index: Option<usize>,
}

impl Committee {
    fn connect(member_count: usize) -> Self {
        let (now, ciphers) = (Instant::now(), run_handshake());
        let create_endpoint = |index: usize| {
            let mut endpoint = Endpoint::new(now);
            for other in (0..member_count).filter(|other| *other != index) {
                let event = StreamEvent::Opened {
                    session_id: (index.min(other) * member_count + index.max(other)) as u64,
                    cipher: ciphers[usize::from(index < other)].clone(),
                    address: SocketAddr::from(([127, 0, 0, 1], other as u16)),
                };
                endpoint.handle_stream_event(now, create_peer(other), event);
            }
            endpoint.responsiveness.changes.clear();
            endpoint
        };
        Self { endpoints: (0..member_count).map(create_endpoint).collect(), now, silent_index: None }
    }

    fn advance_step(&mut self) {
        let senders = (0..self.endpoints.len()).filter(|index| Some(*index) != self.silent_index);
        let outputs = Vec::from_iter(senders.map(|sender| {
            let endpoint = &mut self.endpoints[sender];
            (sender, endpoint.poll_datagrams(self.now), std::mem::take(&mut endpoint.output.stream_messages))
        }));
        self.now += STEP_DURATION;
        for (sender, datagrams, stream_messages) in outputs {
            for datagram in datagrams {
                let recipient = usize::from(datagram.address.port());
                if Some(recipient) != self.silent_index {
                    self.endpoints[recipient].handle_datagram(self.now, &datagram.bytes).unwrap();
                }
            }
            for (recipients, message) in stream_messages {
                let (recipient, control) = (get_index(recipients[0]), Control::decode(&message).unwrap());
                if Some(recipient) != self.silent_index {
                    let event = StreamEvent::Control(control);
                    self.endpoints[recipient].handle_stream_event(self.now, create_peer(sender), event);
                }
            }
        }
    }
}

#[test]
fn each_of_399_members_finds_one_silent_host_within_ten_seconds() {
    let mut committee = Committee::connect(400);
    committee.silent_index = Some(0);
    let (started_at, expected) = (committee.now, [(create_peer(0), false)]);
    while committee.endpoints[1..].iter().any(|endpoint| endpoint.responsiveness.changes != expected) {
        assert!(
            committee.now - started_at < Duration::from_secs(10),
            "a member still counts the silent host"
        );
        committee.advance_step();
    }
    println!("every member has found the silent host after {:?}", committee.now - started_at);
}

#[test]
fn false_reports_cause_one_probe_per_interval_and_no_silence() {
    let mut committee = Committee::connect(8);
    (0..100).for_each(|_| committee.advance_step());
    let count_probes = |committee: &mut Committee| {
        // The sweep has had its tick.
        committee.endpoints[0].poll_datagrams(committee.now);
        for suspect in 2..8 {
            let report = StreamEvent::Control(Control::Suspect { peer: create_peer(suspect) });
            committee.endpoints[0].handle_stream_event(committee.now, create_peer(1), report);
        }
        committee.endpoints[0].poll_datagrams(committee.now).len()
    };
    assert!(count_probes(&mut committee) <= 1);
    assert_eq!(count_probes(&mut committee), 0);
    (0..200).for_each(|_| committee.advance_step());
    assert_eq!(committee.endpoints[0].responsiveness.changes, []);
}

#[test]
fn probes_and_reports_stay_bounded_while_most_peers_answer_late() {
    let (origin, [cipher, _]) = (Instant::now(), run_handshake());
    let (mut endpoint, mut packet_count) = (Endpoint::new(origin), 0);
    for index in 0..999 {
        let address = SocketAddr::from(([127, 0, 0, 1], index as u16));
        let event = StreamEvent::Opened { session_id: index as u64, cipher: cipher.clone(), address };
        endpoint.handle_stream_event(origin, create_peer(index), event);
    }
    for step in 0..6000 {
        let now = origin + STEP_DURATION * step;
        // Each peer answers once in 10 s, and so keeps falling silent and returning.
        for index in (step as usize % 200..999).step_by(200) {
            endpoint.responsiveness.record_answer(create_peer(index));
        }
        let count = endpoint.poll_datagrams(now).len() + endpoint.output.stream_messages.drain(..).count();
        packet_count += if step >= 3600 { count } else { 0 };
    }
    assert!(packet_count / 120 <= 100, "{} packets per second", packet_count / 120);
}
