//! Whole transports on one runtime, for the cases that need a scripted resolver or clock.

mod idle_streams;
mod saturation;
mod sentries;

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_test_support::TIMEOUT;
use tokio::net::{TcpListener, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::address::{Address, create_with_resolver};
use super::session::handshake::{Purpose, Session};
use super::stream::dialer::open_session;
use super::*;

struct EmptyChain;

thread_local! {
    /// Two per handshake between the nodes of this thread.
    static ANNOUNCEMENT_COUNT: Cell<usize> = const { Cell::new(0) };
}

impl ChainState for EmptyChain {
    fn compute_group_key_hash(&self) -> Option<[u8; 32]> {
        ANNOUNCEMENT_COUNT.set(ANNOUNCEMENT_COUNT.get() + 1);
        None
    }

    fn read_highest_certificate(&self) -> Option<Vec<u8>> {
        None
    }
}

struct TestNode {
    transport: Transport,
    inbox: Inbox,
    id: PeerId,
    address: SocketAddr,
}

impl TestNode {
    fn start_transport(key_byte: u8) -> Self {
        Self::start_with_round_trip(key_byte, pelagic_types::config::Config::default().max_round_trip)
    }

    fn start_with_round_trip(key_byte: u8, max_round_trip: Duration) -> Self {
        Self::start_at(key_byte, max_round_trip, 32, ([127, 0, 0, 1], 0).into(), &Handle::current())
    }

    fn start_at(
        key_byte: u8,
        max_round_trip: Duration,
        retained_streams: usize,
        address: SocketAddr,
        handle: &Handle,
    ) -> Self {
        Self::start_with_tunnel(key_byte, max_round_trip, retained_streams, address, handle, None)
    }

    fn start_with_tunnel(
        key_byte: u8,
        max_round_trip: Duration,
        retained_streams: usize,
        address: SocketAddr,
        handle: &Handle,
        tunnel: Option<Arc<dyn Tunnel>>,
    ) -> Self {
        let credentials = Arc::new(Credentials {
            client_url: None,
            key_proof: [0; 48],
            key_pair: KeyPair::new(&X25519SecretKey::from_bytes([key_byte; 32])),
            genesis_hash: [0; 32],
            version: Version::new(1),
            instance_id: fastrand::u64(..),
            upgrade_height: Mutex::default(),
            chain: Arc::new(EmptyChain),
        });
        let id = credentials.get_peer_id();
        let bind_sockets = || {
            let listener = std::net::TcpListener::bind(address).ok()?;
            Some((bind_datagram_socket(listener.local_addr().ok()?).ok()?, listener))
        };
        let (datagram_socket, listener) = (0..100).find_map(|_| bind_sockets()).expect("a port is free");
        let config = TransportConfig {
            tunnel,
            credentials,
            datagram_socket,
            socket_limits: SocketLimits {
                spare_dial_sockets: 4,
                pending_handshakes: 4096,
                non_members: 128,
                retained_streams,
            },
            max_round_trip,
            address_overrides: BTreeMap::new(),
            announced_certificates: mpsc::channel(1).0,
        };
        let runtimes =
            Runtimes { protocol: handle.clone(), listener: handle.clone(), background: handle.clone() };
        let (transport, inbox) =
            Transport::new(config, &runtimes, &Arc::new(TransportMetrics::register(&mut Default::default())))
                .unwrap();
        let address = listener.local_addr().unwrap();
        listener.set_nonblocking(true).unwrap();
        transport.start_listening(Some(listener), &[]).unwrap();
        Self { transport, inbox, id, address }
    }

    /// Completes a handshake with `node`, and waits until that serves the connection. Nothing reads the result.
    async fn open_silent_session(&self, node: &mut Self, lane: Lane) -> Session {
        let (context, address) =
            (&self.transport.background.context, Address::new(&node.address.to_string()));
        let mut session = open_session(context, &address, Purpose::Lane(lane), None).await.unwrap();
        io::Write::write_all(&mut session.stream, &session.unsent_bytes).unwrap();
        let inbox =
            if lane == Lane::Background { &mut node.inbox.background } else { &mut node.inbox.certification };
        timeout(TIMEOUT, inbox.recv()).await.unwrap();
        session
    }

    /// Does the protocol thread's work until `condition` holds.
    async fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
            self.transport.receive_datagrams();
            self.transport.flush_messages();
            sleep(Duration::from_millis(5)).await;
        }
    }
}

#[tokio::test]
async fn queued_message_that_the_protocol_repeats_for_the_connection_is_written_once() {
    let [mut node, mut peer] = [1, 2].map(TestNode::start_transport);
    node.transport.set_peers(vec![(peer.id, peer.address.to_string())]);
    peer.transport.set_peers(vec![(node.id, "127.0.0.1:0".into())]);
    node.transport.send_message(vec![peer.id], Lane::Certification, [3].into());
    node.transport.flush_messages();
    timeout(TIMEOUT, node.inbox.certification.recv()).await.expect("the connection is reported");
    let messages = &node.transport.metrics.get_lane(Lane::Certification).messages;
    let (poll_count, status_count) = (messages[3].clone(), messages[4].clone());
    assert_eq!(poll_count.get(), 0, "the first write must follow the report");
    for payload in [[3], [4]] {
        node.transport.send_message(vec![peer.id], Lane::Certification, payload.into());
    }
    node.run_until(|_| status_count.get() == 1).await;
    assert_eq!(poll_count.get(), 1);
}

#[tokio::test]
async fn closed_connections_of_an_unresolvable_peer_leave_no_task() {
    let [mut node, peer] = [1, 2].map(TestNode::start_transport);
    let _name = create_with_resolver("unresolvable.test".into(), |_| Err(io::ErrorKind::NotFound.into()));
    node.transport.set_peers(vec![(peer.id, "unresolvable.test:1".into())]);
    let count_tasks = || Handle::current().metrics().num_alive_tasks();
    let initial_count = count_tasks();
    for _ in 0..20 {
        peer.open_silent_session(&mut node, Lane::Certification).await;
    }
    node.run_until(|_| count_tasks() <= initial_count).await;
}

#[tokio::test]
async fn datagrams_of_one_connection_follow_the_listed_address_and_its_host_name() {
    static HOST_BYTE: std::sync::atomic::AtomicU8 = std::sync::atomic::AtomicU8::new(2);
    let resolve_name = |_: &str| Ok(vec![([127, 0, 0, HOST_BYTE.load(Ordering::Relaxed)], 0).into()]);
    let _name = create_with_resolver("moving.test".into(), resolve_name);
    let first = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let port = first.local_addr().unwrap().port();
    let second = UdpSocket::bind(("127.0.0.2", port)).await.unwrap();
    let third = UdpSocket::bind(("127.0.0.3", port)).await.unwrap();
    let has_datagram = |socket: &UdpSocket| socket.try_recv(&mut [0]).is_ok();

    let [mut node, peer] = [1, 2].map(TestNode::start_transport);
    node.transport.set_peers(vec![(peer.id, format!("127.0.0.1:{port}"))]);
    let _session = peer.open_silent_session(&mut node, Lane::Certification).await;
    node.run_until(|_| has_datagram(&first)).await;
    node.transport.set_peers(vec![(peer.id, format!("moving.test:{port}"))]);
    node.run_until(|_| has_datagram(&second)).await;
    while has_datagram(&first) {}
    HOST_BYTE.store(3, Ordering::Relaxed);
    node.run_until(|_| has_datagram(&third)).await;
    assert!(!has_datagram(&first));
}

#[tokio::test]
async fn background_connection_is_closed_only_if_its_peer_answers_no_probe() {
    let [mut node, silent_peer, mut peer] = [1, 2, 3].map(TestNode::start_transport);
    let is_connected =
        |node: &TestNode, id| node.transport.background.access_table(|table| table.is_connected(id));
    let _session = silent_peer.open_silent_session(&mut node, Lane::Background).await;
    peer.transport.background.set_peers(&[(node.id, node.address.to_string())]);
    peer.transport.send_message(vec![node.id], Lane::Background, [0].into());
    peer.run_until(|peer| is_connected(&node, peer.id) && node.inbox.background.len() == 2).await;
    node.transport.send_message(vec![silent_peer.id, peer.id], Lane::Background, [0].into());
    node.run_until(|_| peer.inbox.background.len() == 2).await;

    let advance_clock = async |seconds| {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(seconds)).await;
        tokio::time::resume();
    };
    let received_bytes = node.transport.metrics.get_lane(Lane::Background).received_bytes.clone();
    let initial_size = received_bytes.get();
    advance_clock(10).await;
    node.run_until(|_| received_bytes.get() > initial_size).await;
    let deadline = std::time::Instant::now() + TIMEOUT;
    while is_connected(&node, silent_peer.id) {
        assert!(std::time::Instant::now() < deadline, "the silent connection is open after {TIMEOUT:?}");
        advance_clock(10).await;
    }
    for _ in 0..10 {
        advance_clock(10).await;
    }
    assert!(is_connected(&node, peer.id));
    assert_eq!([node.inbox.background.len(), peer.inbox.background.len()], [2, 2]);
}

#[tokio::test]
async fn background_stream_keeps_its_rate_until_the_limit_ends() {
    let [mut node, mut peer] = [1, 2].map(TestNode::start_transport);
    node.transport.background.set_peers(&[(peer.id, peer.address.to_string())]);
    let sent_bytes = node.transport.metrics.get_lane(Lane::Background).sent_bytes.clone();
    let started_at = Instant::now();
    node.transport.set_conditions(NetworkConditions { stream_rate: Some(5000), ..Default::default() });
    node.transport.send_message(vec![peer.id], Lane::Background, vec![0; 500_000].into());
    node.run_until(|_| sent_bytes.get() > 3000).await;
    assert!(sent_bytes.get() as f64 <= 1200.0 + 5000.0 * started_at.elapsed().as_secs_f64());

    node.transport.set_conditions(NetworkConditions::default());
    node.run_until(|_| peer.inbox.background.len() == 2).await;
    peer.inbox.background.recv().await;
    let inputs = peer.inbox.background.recv().await.unwrap();
    assert!(matches!(&inputs[..], [TransportEvent::Message { payload, .. }] if payload.len() == 500_000));
}

#[tokio::test]
async fn duplicate_dials_no_peer_while_its_listed_name_resolves() {
    let _name = create_with_resolver("delayed.test".into(), |_| {
        std::thread::sleep(Duration::from_secs(1));
        Ok(vec![([127, 0, 0, 1], 0).into()])
    });
    assert_duplicate_is_found_first("delayed.test").await;
}

#[tokio::test]
async fn duplicate_dials_no_peer_after_one_failed_lookup() {
    static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
    let _name =
        create_with_resolver("failing.test".into(), |_| match LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed) {
            0 => Err(io::ErrorKind::Other.into()),
            _ => Ok(vec![([127, 0, 0, 1], 0).into()]),
        });
    assert_duplicate_is_found_first("failing.test").await;
}

#[tokio::test]
async fn open_connection_carries_no_background_message_before_the_check_for_a_duplicate() {
    let [mut node, peer] = [1, 2].map(TestNode::start_transport);
    let _session = peer.open_silent_session(&mut node, Lane::Background).await;
    let sent_bytes = node.transport.metrics.get_lane(Lane::Background).sent_bytes.clone();
    node.transport.set_own_address("listed.test:1".into());
    node.transport.send_message(vec![peer.id], Lane::Background, [0].into());
    node.transport.flush_messages();
    sleep(Duration::from_millis(100)).await;
    assert_eq!(sent_bytes.get(), 0);
    node.transport.get_monitor().get_own_address().confirm_address("listed.test:1");
    node.run_until(|_| sent_bytes.get() > 0).await;
}

#[tokio::test]
async fn joiner_sends_no_vote_before_the_check_of_its_first_address() {
    let [mut node, peer] = [1, 2].map(TestNode::start_transport);
    node.transport.set_peers(vec![(peer.id, "127.0.0.1:1".into())]);
    let _session = peer.open_silent_session(&mut node, Lane::Certification).await;
    let sent_bytes = node.transport.metrics.get_lane(Lane::Certification).sent_bytes.clone();
    node.transport.set_own_address("listed.test:1".into());
    node.transport.send_message(vec![peer.id], Lane::Certification, [0; 5000].into());
    node.transport.flush_messages();
    assert!(sent_bytes.get() < 5000);
    node.transport.get_monitor().get_own_address().confirm_address("listed.test:1");
    node.run_until(|_| sent_bytes.get() >= 5000).await;
}

/// Returns a node, and two processes of one peer, of which the first is older and connected to it.
async fn connect_first_process() -> [TestNode; 3] {
    let [mut node, mut first] = [1, 2].map(TestNode::start_transport);
    node.transport.set_peers(vec![(first.id, "127.0.0.1:1".into())]);
    first.transport.set_peers(vec![(node.id, node.address.to_string())]);
    node.run_until(|node| find_instance(node, first.id).is_some()).await;
    sleep(Duration::from_millis(20)).await;
    [node, first, TestNode::start_transport(2)]
}

fn find_instance(node: &TestNode, peer: PeerId) -> Option<u64> {
    node.transport
        .certification
        .access_table(|table| Some(table.find_peer(peer)?.get_connection()?.process.instance_id))
}

fn get_instance(node: &TestNode) -> u64 {
    node.transport.certification.context.credentials.instance_id
}

#[tokio::test]
async fn second_process_is_refused_on_either_lane_and_both_learn_which_is_older() {
    for lane in [Lane::Certification, Lane::Background] {
        let [mut node, first, second] = connect_first_process().await;
        let router = if lane == Lane::Background {
            &second.transport.background
        } else {
            &second.transport.certification
        };
        router.set_peers(&[(node.id, node.address.to_string())]);
        router.send_messages(vec![(vec![node.id], [0].into())]);
        let get_report = |process: &TestNode| process.transport.get_monitor().get_duplicate_report();
        node.run_until(|_| get_report(&first).is_some() && get_report(&second).is_some()).await;
        let reports = [&first, &second].map(|process| get_report(process).unwrap());
        assert_eq!(
            reports.map(|report| (report.peer, report.is_older)),
            [(Some(node.id), false), (Some(node.id), true)]
        );
        assert_eq!(find_instance(&node, first.id), Some(get_instance(&first)));
        // Only the first process's connection has been reported, and no message.
        assert_eq!([node.inbox.certification.len(), node.inbox.background.len()], [1, 0], "{lane:?}");
    }
}

#[tokio::test]
async fn second_process_replaces_one_that_answers_no_challenge() {
    let [mut node, first, mut second] = [1, 2, 2].map(TestNode::start_transport);
    node.transport.set_peers(vec![(first.id, "127.0.0.1:1".into())]);
    let _session = first.open_silent_session(&mut node, Lane::Certification).await;
    second.transport.set_peers(vec![(node.id, node.address.to_string())]);
    node.run_until(|node| find_instance(node, first.id) == Some(get_instance(&second))).await;
    assert!(second.transport.get_monitor().get_duplicate_report().is_none());
}

/// Returns whether a second process replaces the first before the challenge's timeout, if the first one's packets are dropped.
async fn is_replaced_early(had_address: bool, is_second_listed: bool, max_round_trip: Duration) -> bool {
    let [mut node, mut first, mut second] =
        [1, 2, 2].map(|key_byte| TestNode::start_with_round_trip(key_byte, max_round_trip));
    let (router, peer) = (node.transport.certification.clone(), first.id);
    node.transport.set_peers(vec![(peer, "127.0.0.1:1".into())]);
    first.transport.set_peers(vec![(node.id, node.address.to_string())]);
    node.run_until(|node| node.transport.get_monitor().list_responsive_peers().contains(&peer)).await;
    if is_second_listed {
        node.transport.set_peers(vec![(peer, second.address.to_string())]);
    }
    // The node's datagrams are no longer polled, so this stays.
    router.context.datagram_peers.set_member(peer, had_address);
    let connection = router.access_table(|table| table.find_peer(peer)?.get_connection().cloned()).unwrap();
    let drop_packet = socket2::SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0);
    socket2::SockRef::from(connection.get_socket()).attach_filter(&[drop_packet]).unwrap();
    drop(connection);
    let started_at = Instant::now();
    second.transport.set_peers(vec![(node.id, node.address.to_string())]);
    let instance_id = get_instance(&second);
    second.run_until(|_| find_instance(&node, peer) == Some(instance_id)).await;
    started_at.elapsed() < router.context.limits.acknowledgement_timeout
}

#[tokio::test]
async fn silent_host_loses_its_connection_early_only_to_the_process_that_has_taken_its_address() {
    let results = tokio::join!(
        is_replaced_early(true, true, Duration::from_secs(3)),
        is_replaced_early(true, false, Duration::from_millis(250)),
        is_replaced_early(false, true, Duration::from_millis(250)),
    );
    assert_eq!(results, (true, false, false));
}

#[tokio::test]
async fn proof_counts_only_for_its_subject_and_from_the_same_key() {
    let [process, duplicate, other] = [1, 1, 2].map(TestNode::start_transport);
    let [detector, duplicate_detector, other_detector] =
        [&process, &duplicate, &other].map(|node| &node.transport.certification.context.duplicates);
    let subject = get_instance(&process);
    assert_eq!(detector.create_proof(subject), None);
    let replayed = duplicate_detector.create_proof(subject + 1).unwrap();
    let mut altered = replayed;
    altered.subject = subject;
    for proof in [replayed, altered, other_detector.create_proof(subject).unwrap()] {
        detector.handle_proof(other.id, proof);
    }
    assert!(detector.get_last_report().is_none());
    detector.handle_proof(other.id, duplicate_detector.create_proof(subject).unwrap());
    assert!(detector.get_last_report().is_some());
}

async fn assert_duplicate_is_found_first(host_name: &str) {
    let [original, mut duplicate] = [1, 1].map(TestNode::start_transport);
    duplicate.transport.set_own_address(format!("{host_name}:{}", original.address.port()));
    let monitor = duplicate.transport.get_monitor();
    tokio::select! {
        biased;
        () = monitor.get_own_address().wait_until_checked() => panic!("the duplicate may dial its peers"),
        _ = wait_for_duplicate(monitor) => {}
    }
}

#[tokio::test]
async fn requested_probe_of_the_own_key_tests_the_address() {
    let [node, other] = [1, 2].map(TestNode::start_transport);
    for (address, expected) in [(node.address, true), (other.address, false)] {
        let result = node.transport.get_monitor().probe_address(node.id, address.to_string()).await;
        assert_eq!(result.unwrap().is_ok(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_requested_probes_end_within_their_timeout() {
    let (node, silent_listener) =
        (TestNode::start_transport(1), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, start) = (silent_listener.local_addr().unwrap(), Instant::now());
    let probes = JoinSet::from_iter((0..40).map(|_| {
        let monitor = node.transport.get_monitor().clone();
        async move { monitor.probe_address(PeerId([9; 32]), address.to_string()).await }
    }));
    let results = Vec::from_iter(probes.join_all().await.into_iter().flatten());
    assert!(results.len() == 16 && results.iter().all(Result::is_err), "{results:?}");
    assert_eq!(start.elapsed().as_secs(), 10);
}

/// The lookup is part of the attempt to connect, so a blocked resolver stands in for a distant peer.
#[tokio::test]
async fn attempt_to_connect_and_probe_outlast_the_longest_round_trip() {
    const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
    static IS_RESOLVING: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
    static RESOLVER_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let guard = RESOLVER_LOCK.lock().await;
    let _name = create_with_resolver("distant.test".into(), |_| {
        IS_RESOLVING.store(true, Ordering::Relaxed);
        drop(RESOLVER_LOCK.blocking_lock());
        Ok(vec![([127, 0, 0, 1], 0).into()])
    });
    let [mut node, mut peer] =
        [1, 2].map(|key_byte| TestNode::start_with_round_trip(key_byte, MAX_ROUND_TRIP));
    let address = format!("distant.test:{}", peer.address.port());
    peer.transport.set_peers(vec![(node.id, "127.0.0.1:1".into())]);
    node.transport.set_peers(vec![(peer.id, address.clone())]);
    node.run_until(|_| IS_RESOLVING.load(Ordering::Relaxed)).await;
    let monitor = node.transport.get_monitor().clone();
    let probe = tokio::spawn(async move { monitor.probe_address(peer.id, address).await });
    tokio::time::pause();
    sleep(2 * MAX_ROUND_TRIP + Duration::from_secs(1)).await;
    tokio::time::resume();
    drop(guard);

    node.run_until(|node| node.transport.certification.access_table(|table| table.is_connected(peer.id)))
        .await;
    assert_eq!(node.transport.metrics.get_lane(Lane::Certification).failed_dials.get(), 0);
    probe.await.unwrap().unwrap().unwrap();
    assert!(node.transport.certification.context.limits.acknowledgement_timeout > 2 * MAX_ROUND_TRIP);
}

/// Returns the failed dials to the unreachable peer at `address` within `seconds`, while messages for it wait.
async fn count_failed_dials(node: &mut TestNode, address: &str, seconds: u64) -> u64 {
    let failed_dials = node.transport.metrics.get_lane(Lane::Certification).failed_dials.clone();
    let (peer, initial_count) = (PeerId([9; 32]), failed_dials.get());
    node.transport.set_peers(vec![(peer, address.into())]);
    for _ in 0..seconds * 20 {
        node.transport.send_message(vec![peer], Lane::Certification, [0].into());
        node.transport.flush_messages();
        sleep(Duration::from_millis(50)).await;
    }
    failed_dials.get() - initial_count
}

#[tokio::test(start_paused = true)]
async fn refused_peer_is_dialed_often_only_while_finality_is_stalled() {
    let (mut node, socket) = (TestNode::start_transport(1), tokio::net::TcpSocket::new_v4().unwrap());
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    count_failed_dials(&mut node, &address, 20).await;
    assert!(count_failed_dials(&mut node, &address, 10).await <= 3);
    node.transport.set_conditions(NetworkConditions { is_stalled: true, ..NetworkConditions::default() });
    assert!(count_failed_dials(&mut node, &address, 10).await >= 10);
}

#[tokio::test(start_paused = true)]
async fn lookup_interval_stays_short_while_a_quorum_is_disconnected() {
    let mut node = TestNode::start_transport(1);
    let name = create_with_resolver("stale.test".into(), |_| Err(io::ErrorKind::NotFound.into()));
    name.replace_doubling_count(4);
    count_failed_dials(&mut node, "stale.test:1", 1).await;
    assert_eq!(name.replace_doubling_count(0), 0);
}
