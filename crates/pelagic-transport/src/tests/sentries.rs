//! A validator behind a tunnel, and the peers of one (T15, T16).

use tokio::net::TcpStream;
use tokio::sync::Notify;

use super::*;
use crate::limits::HANDSHAKE_TIMEOUT;

/// Connects directly, drops datagrams, and fails on request.
#[derive(Default)]
struct TestTunnel {
    /// Each value ends the routes that exist.
    route_failures: watch::Sender<()>,
    failed: Notify,
    route_count: AtomicUsize,
    tested_addresses: Mutex<Vec<SocketAddr>>,
}

impl Tunnel for TestTunnel {
    fn wait_until_ready(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn resolve_name(&self, _: &str) -> io::Result<Vec<SocketAddr>> {
        Ok(vec![([127, 0, 0, 1], 0).into()])
    }

    fn connect_socket(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<TcpStream>> {
        Box::pin(TcpStream::connect(address))
    }

    fn accept_connection(&self) -> BoxFuture<'_, (TcpStream, SocketAddr)> {
        Box::pin(std::future::pending())
    }

    fn get_remote_address(&self, stream: &TcpStream) -> Option<SocketAddr> {
        stream.peer_addr().ok()
    }

    fn watch_route(&self, _: &TcpStream, _: Option<u64>) -> BoxFuture<'static, ()> {
        let mut failures = self.route_failures.subscribe();
        self.route_count.fetch_add(1, Ordering::Relaxed);
        Box::pin(async move { failures.changed().await.unwrap_or_default() })
    }

    fn test_routes(&self, peer_addresses: Vec<SocketAddr>) {
        *self.tested_addresses.lock() = peer_addresses;
    }

    fn wait_for_failure(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.failed.notified())
    }

    fn encapsulate_datagram(&self, _: SocketAddr, _: &[u8]) -> Option<(SocketAddr, Vec<u8>)> {
        None
    }
}

fn start_hidden_node() -> (TestNode, Arc<TestTunnel>) {
    let (tunnel, address) = (Arc::new(TestTunnel::default()), ([127, 0, 0, 1], 0).into());
    let (round_trip, handle) = (Duration::from_millis(250), Handle::current());
    (TestNode::start_with_tunnel(1, round_trip, 32, address, &handle, Some(tunnel.clone())), tunnel)
}

/// Admits `node` at `peer`, which cannot dial it.
fn admit_without_route(peer: &mut TestNode, node: &TestNode) {
    peer.transport.set_peers(vec![(node.id, "127.0.0.1:0".into())]);
}

fn count_streams(node: &TestNode) -> usize {
    node.transport.certification.context.stream_peers.count_peers()
}

#[tokio::test]
async fn failure_of_a_sentry_replaces_its_streams_and_every_idle_session() {
    let ((mut node, tunnel), mut peer) = (start_hidden_node(), TestNode::start_transport(2));
    let _name = create_with_resolver("tunneled.test".into(), |_| panic!("a lookup has bypassed the tunnel"));
    admit_without_route(&mut peer, &node);
    node.transport.set_peers(vec![(peer.id, format!("tunneled.test:{}", peer.address.port()))]);
    // Nothing is sent, so only these failures cause a connection.
    let wait_for_routes = async |count| {
        let wait = async {
            while tunnel.route_count.load(Ordering::Relaxed) < count {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(TIMEOUT, wait).await.expect("the peer is dialed");
    };
    wait_for_routes(1).await;
    tunnel.route_failures.send_replace(());
    wait_for_routes(2).await;

    let router = &node.transport.certification;
    let connection = router.access_table(|table| table.find_peer(peer.id)?.get_connection().cloned());
    router.suspend_connection(peer.id, &connection.unwrap());
    assert_eq!(count_streams(&node), 0);
    tunnel.failed.notify_one();
    wait_for_routes(3).await;
}

#[tokio::test]
async fn tunneled_certification_stream_that_is_only_acknowledged_is_closed() {
    let ((mut node, _), peer) = (start_hidden_node(), TestNode::start_transport(2));
    node.transport.set_peers(vec![(peer.id, "127.0.0.1:0".into())]);
    let _session = peer.open_silent_session(&mut node, Lane::Certification).await;
    assert_eq!(count_streams(&node), 1);
    node.transport.send_message(vec![peer.id], Lane::Certification, [9].into());
    node.run_until(|node| count_streams(node) == 0).await;
}

#[tokio::test]
async fn unanswered_probe_causes_a_test_of_the_routes() {
    let ((mut node, tunnel), mut peer) = (start_hidden_node(), TestNode::start_transport(2));
    admit_without_route(&mut peer, &node);
    node.transport.set_peers(vec![(peer.id, peer.address.to_string())]);
    node.run_until(|_| *tunnel.tested_addresses.lock() == [peer.address]).await;
}

#[tokio::test]
async fn own_check_finds_a_duplicate_behind_an_address_that_accepts_and_never_answers() {
    let [original, mut copy] = [1, 1].map(TestNode::start_transport);
    let _paused_sentry = TcpListener::bind(("127.0.0.2", original.address.port())).await.unwrap();
    let resolve_name = |_: &str| Ok([2, 1].map(|byte| ([127, 0, 0, byte], 0).into()).into());
    let _name = create_with_resolver("own-sentries.test".into(), resolve_name);
    copy.transport.set_own_address(format!("own-sentries.test:{}", original.address.port()));
    let monitor = copy.transport.get_monitor();
    tokio::select! {
        _ = wait_for_duplicate(monitor) => {}
        () = monitor.get_own_address().wait_until_checked() => panic!("the copy may dial its peers"),
    }
}

#[tokio::test]
async fn next_address_is_dialed_if_the_first_accepts_and_never_answers() {
    let [mut node, mut peer] = [1, 2].map(TestNode::start_transport);
    let _paused_sentry = TcpListener::bind(("127.0.0.2", peer.address.port())).await.unwrap();
    let resolve_name = |_: &str| Ok([2, 1].map(|byte| ([127, 0, 0, byte], 0).into()).into());
    let _name = create_with_resolver("sentries.test".into(), resolve_name);
    admit_without_route(&mut peer, &node);
    node.transport.set_peers(vec![(peer.id, format!("sentries.test:{}", peer.address.port()))]);
    let connection = node.run_until(|node| count_streams(node) == 1);
    timeout(HANDSHAKE_TIMEOUT / 2, connection).await.expect("the first handshake is abandoned");
}
