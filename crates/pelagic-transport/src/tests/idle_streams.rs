//! Sessions that outlive their streams (T14).

use pelagic_types::message::{self, Contribution, Message};
use pelagic_types::report::Step;
use tokio::runtime::{Builder, Runtime};

use super::*;

/// Two processes that retain no idle stream. Each has its own runtime and clock, so that one can be killed.
struct Pair {
    nodes: Vec<(TestNode, Runtime)>,
    /// By node, what it has received: a payload, or `None` for a connection on the Certification lane.
    events: [Vec<Option<Vec<u8>>>; 3],
}

fn start_node(key_byte: u8, address: SocketAddr) -> (TestNode, Runtime) {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let max_round_trip = pelagic_types::config::Config::default().max_round_trip;
    let node = runtime
        .block_on(async { TestNode::start_at(key_byte, max_round_trip, 0, address, &Handle::current()) });
    (node, runtime)
}

impl Pair {
    /// Returns once both lanes have carried a message, and their streams have been closed.
    fn suspend() -> Self {
        let nodes = Vec::from([1, 2].map(|key_byte| start_node(key_byte, ([127, 0, 0, 1], 0).into())));
        let mut pair = Self { nodes, events: Default::default() };
        pair.admit_peer(0, 1);
        pair.admit_peer(1, 0);
        pair.send_message(0, 1, Lane::Certification);
        pair.send_message(0, 1, Lane::Background);
        pair.run_until(|pair| pair.events[1].iter().flatten().count() == 2);
        pair.run_until(|pair| (0..2).all(|index| pair.get_context(index).datagram_peers.count_peers() == 1));
        let mut iteration_count = 0;
        pair.run_until(|pair| {
            // Only the first node finds the streams idle. Its clock advances when its last probe has been answered.
            iteration_count += 1;
            if iteration_count % 4 == 0 {
                pair.nodes[0].1.block_on(async {
                    tokio::time::pause();
                    tokio::time::advance(Duration::from_millis(1500)).await;
                    tokio::time::resume();
                });
            }
            pair.count_streams(0) + pair.count_streams(1) == 0
        });
        pair.events = Default::default();
        pair
    }

    fn get_context(&self, index: usize) -> &LaneContext {
        &self.nodes[index].0.transport.certification.context
    }

    fn count_streams(&self, index: usize) -> usize {
        let Transport { certification, background, .. } = &self.nodes[index].0.transport;
        certification.context.stream_peers.count_peers() + background.context.stream_peers.count_peers()
    }

    fn admit_peer(&mut self, index: usize, peer_index: usize) {
        let entry = (self.nodes[peer_index].0.id, self.nodes[peer_index].0.address.to_string());
        self.nodes[index].0.transport.set_peers(vec![entry]);
    }

    fn send_message(&mut self, index: usize, peer_index: usize, lane: Lane) {
        self.send_payload(index, peer_index, lane, &[9]);
    }

    fn send_payload(&mut self, index: usize, peer_index: usize, lane: Lane, payload: &[u8]) {
        let peer = self.nodes[peer_index].0.id;
        let (node, runtime) = &mut self.nodes[index];
        let _context = runtime.enter();
        node.transport.send_message(vec![peer], lane, payload.into());
    }

    fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let deadline = std::time::Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(std::time::Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
            for ((node, runtime), events) in self.nodes.iter_mut().zip(&mut self.events) {
                let mut inputs = runtime.block_on(async {
                    sleep(Duration::from_millis(1)).await;
                    let inputs = node.transport.receive_datagrams();
                    node.transport.flush_messages();
                    inputs
                });
                for inbox in [&mut node.inbox.certification, &mut node.inbox.background] {
                    inputs.extend(std::iter::from_fn(|| inbox.try_recv().ok()).flatten());
                }
                events.extend(inputs.into_iter().filter_map(|input| match input {
                    TransportEvent::Message { payload, .. } => Some(Some(payload)),
                    TransportEvent::PeerConnected { lane: Lane::Certification, .. } => Some(None),
                    _ => None,
                }));
            }
        }
    }
}

#[test]
fn peers_stay_connected_without_streams_and_reopen_one_without_a_report() {
    let mut pair = Pair::suspend();
    for (index, peer_index) in [(0, 1), (1, 0)] {
        assert_eq!(pair.nodes[index].0.transport.get_monitor().list_connected_peers().len(), 1);
        pair.send_message(index, peer_index, Lane::Certification);
        pair.run_until(|pair| pair.events[peer_index] == [Some(vec![9])]);
    }
    assert_eq!([0, 1].map(|index| pair.count_streams(index)), [0, 0]);

    pair.events = Default::default();
    pair.nodes[1].0.transport.set_conditions(NetworkConditions {
        is_stalled: true,
        is_unanswered: true,
        ..Default::default()
    });
    let announcement =
        Message::Announcement(message::Announcement { step: Step::Vote, lease_ms: 0, lead: None });
    pair.send_payload(1, 0, Lane::Certification, &announcement.encode());
    pair.send_message(1, 0, Lane::Background);
    pair.run_until(|pair| pair.events[0].contains(&Some(vec![9])) && pair.count_streams(1) == 2);
    pair.run_until(|pair| pair.events[0].contains(&Some(announcement.encode())));
    pair.send_message(0, 1, Lane::Certification);
    pair.run_until(|pair| !pair.events[1].is_empty());
    assert!(!pair.events[0].contains(&None));
    assert_eq!(pair.events[1], [Some(vec![9])]);
}

#[test]
fn small_ceremony_message_opens_no_stream() {
    let (mut pair, payload) = (Pair::suspend(), Message::from(Contribution::default()).encode());
    pair.send_payload(0, 1, Lane::Background, &payload);
    pair.run_until(|pair| pair.events[1] == [Some(payload.clone())]);
    assert_eq!(pair.nodes[0].0.transport.metrics.get_lane(Lane::Background).dials.get(), 1);
}

#[test]
fn session_outlasts_an_unanswered_dial_and_the_loss_is_reported_with_the_next_answer() {
    let mut pair = Pair::suspend();
    let ((node, runtime), peer) = (&pair.nodes[0], pair.nodes[1].0.id);
    runtime.block_on(async {
        node.transport.certification.access_table(|table| {
            table.queue_message(Instant::now(), peer, &[9].into());
            table.record_dial_failure(Instant::now(), peer, &error::TransportError::create_timeout());
            assert!(table.plan_dial(Instant::now(), peer).is_none());
        })
    });
    pair.run_until(|pair| pair.events[0] == [None]);
    pair.send_message(0, 1, Lane::Certification);
    pair.run_until(|pair| pair.events[1] == [Some(vec![9])]);
}

#[test]
fn peer_that_has_dropped_the_session_is_reported_on_both_sides() {
    let mut pair = Pair::suspend();
    pair.nodes[1].0.transport.set_peers(Vec::new());
    pair.admit_peer(1, 0);
    pair.send_message(1, 0, Lane::Certification);
    pair.run_until(|pair| pair.events[0].len() == 2 && pair.events[1] == [None]);
    assert_eq!(pair.events[0], [None, Some(vec![9])]);
}

#[test]
fn killed_peer_without_a_stream_is_disconnected_by_probes() {
    let mut pair = Pair::suspend();
    pair.nodes.pop();
    pair.run_until(|pair| {
        let monitor = pair.nodes[0].0.transport.get_monitor();
        monitor.list_connected_peers().is_empty() && monitor.list_responsive_peers().is_empty()
    });
}

#[test]
fn restarted_peer_replaces_its_suspended_session() {
    let mut pair = Pair::suspend();
    let address = pair.nodes.pop().unwrap().0.address;
    pair.nodes.push(start_node(2, address));
    pair.admit_peer(1, 0);
    pair.send_message(1, 0, Lane::Certification);
    pair.run_until(|pair| pair.events[0] == [None, Some(vec![9])]);
    assert!(pair.nodes[1].0.transport.get_monitor().get_duplicate_report().is_none());
}

#[test]
fn dial_that_finds_a_restarted_peer_at_its_address_needs_one_handshake() {
    let mut pair = Pair::suspend();
    let address = pair.nodes.pop().unwrap().0.address;
    pair.nodes.push(start_node(2, address));
    let ((node, runtime), peer) = (&pair.nodes[0], pair.nodes[1].0.id);
    runtime.block_on(async { node.transport.certification.send_messages(vec![(vec![peer], [9].into())]) });
    let entry = (node.id, "127.0.0.1:0".into());
    pair.nodes[1].0.transport.set_peers(vec![entry]);
    ANNOUNCEMENT_COUNT.set(0);
    pair.run_until(|pair| pair.events[1] == [None, Some(vec![9])]);
    assert_eq!(ANNOUNCEMENT_COUNT.get(), 2);
}

#[test]
fn stalled_node_dials_a_restarted_peer_before_those_that_have_been_absent_for_longer() {
    let mut pair = Pair::suspend();
    let (peer, address) = (pair.nodes[1].0.id, pair.nodes[1].0.address);
    let mut peers = Vec::from_iter((10..=255).map(|byte| (PeerId([byte; 32]), "127.0.0.1:0".to_string())));
    peers.push((peer, address.to_string()));
    let router = pair.nodes[0].0.transport.certification.clone();
    let (node, runtime) = &mut pair.nodes[0];
    runtime.block_on(async {
        node.transport.set_peers(peers.clone());
        node.transport.set_conditions(NetworkConditions { is_stalled: true, ..Default::default() });
    });
    let cause_refusals = |pair: &mut Pair, peers: &[(PeerId, String)]| {
        let is_refused = |id| {
            router
                .access_table(|table| table.plan_dial(Instant::now(), id))
                .is_some_and(|plan| plan.backoff.is_refused())
        };
        pair.run_until(|pair| {
            let _context = pair.nodes[0].1.enter();
            router.send_messages(vec![(peers.iter().map(|(id, _)| *id).collect(), [9].into())]);
            peers.iter().all(|(id, _)| is_refused(*id))
        });
    };
    let (absent_peers, restarted_peers) = peers.split_at(peers.len() - 1);
    cause_refusals(&mut pair, absent_peers);
    // The gate admits 256 further attempts at once. Only after those do the absent peers wait in its queue.
    pair.run_until(|_| router.context.metrics.dials.get() > absent_peers.len() as u64 + 256 + 4);
    pair.nodes.pop();
    cause_refusals(&mut pair, restarted_peers);
    // The restarted peer waits for its next attempt by then.
    let dial_count = router.context.metrics.dials.get();
    pair.run_until(|_| router.context.metrics.dials.get() > dial_count + 4);

    pair.nodes.push(start_node(2, address));
    let entry = (pair.nodes[0].0.id, "127.0.0.1:0".into());
    pair.nodes[1].0.transport.set_peers(vec![entry]);
    let dial_count = router.context.metrics.dials.get();
    pair.run_until(|_| router.context.connected_peers.contains_peer(&peer));
    assert!(router.context.metrics.dials.get() - dial_count < absent_peers.len() as u64 / 2);
}

#[test]
fn second_process_is_refused_while_the_first_has_no_stream() {
    for lane in [Lane::Certification, Lane::Background] {
        let mut pair = Pair::suspend();
        pair.nodes.push(start_node(2, ([127, 0, 0, 1], 0).into()));
        pair.admit_peer(2, 0);
        pair.send_message(2, 0, lane);
        pair.run_until(|pair| {
            pair.nodes[1..]
                .iter()
                .all(|(node, _)| node.transport.get_monitor().get_duplicate_report().is_some())
        });
        assert_eq!(find_instance(&pair.nodes[0].0, pair.nodes[1].0.id), Some(get_instance(&pair.nodes[1].0)));
        assert_eq!(pair.events[0], []);
    }
}
