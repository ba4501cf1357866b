//! Timeouts that follow the delays of other streams (T13).

use socket2::{SockFilter, SockRef};

use super::*;

/// Drops all packets that `session` receives, for `duration`.
async fn interrupt_session(session: &Session, duration: Duration) {
    let socket = SockRef::from(&session.stream);
    socket.attach_filter(&[SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0)]).unwrap();
    sleep(duration).await;
    socket.detach_filter().unwrap();
}

/// Returns whether a Certification stream outlasts a stall of 5 s, after `slow_peer_count` other peers have had one that ended.
async fn outlast_stall(slow_peer_count: u8) -> bool {
    let [mut node, peer] = [1, 2].map(TestNode::start_transport);
    let slow_peers = Vec::from_iter((0..slow_peer_count).map(|index| TestNode::start_transport(3 + index)));
    let entries = slow_peers.iter().chain([&peer]).map(|peer| (peer.id, "127.0.0.1:1".into()));
    node.transport.set_peers(entries.collect());
    node.transport.flush_messages();
    let mut interruptions = JoinSet::new();
    for slow_peer in &slow_peers {
        let session = slow_peer.open_silent_session(&mut node, Lane::Background).await;
        interruptions.spawn(async move {
            interrupt_session(&session, Duration::from_secs(4)).await;
            session
        });
        tokio::task::yield_now().await;
        node.transport.background.send_messages(vec![(vec![slow_peer.id], [0].into())]);
    }
    let _sessions = interruptions.join_all().await;
    let background = node.transport.background.clone();
    let is_delivered =
        |id| background.access_table(|table| table.find_peer(id)?.get_connection()?.has_pending_data().ok());
    node.run_until(|_| slow_peers.iter().all(|peer| is_delivered(peer.id) == Some(false))).await;
    sleep(Duration::from_millis(1100)).await;

    let session = peer.open_silent_session(&mut node, Lane::Certification).await;
    let certification = node.transport.certification.clone();
    let send_message = async { certification.send_messages(vec![(vec![peer.id], [0].into())]) };
    tokio::join!(biased; interrupt_session(&session, Duration::from_secs(5)), send_message);
    certification.access_table(|table| table.is_connected(peer.id))
}

#[tokio::test]
async fn stalled_stream_is_closed_unless_the_stalls_of_two_peers_have_ended() {
    assert_eq!(tokio::join!(outlast_stall(1), outlast_stall(2)), (false, true));
}
