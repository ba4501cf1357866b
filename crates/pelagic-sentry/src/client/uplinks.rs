//! Finds a sentry that answers heartbeats, but no longer reaches the peers that another one does.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pelagic_connect::connect_to_any;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::Sentries;
use super::session::Session;

/// Ends a test in which no sentry reaches a peer.
const TEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How much longer than twice the fastest one a sentry may take. It tries a second peer within that time.
const TOLERANCE: Duration = Duration::from_millis(400);
const TEST_INTERVAL: Duration = Duration::from_millis(500);
/// A renewal costs a handshake with every peer, and a dishonest sentry can cause one by claiming to be fast.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Tests the sentries with each list of `peer_addresses`, and ends the routes of those that fail. They keep their
/// sessions, so that no dishonest one is left alone.
pub(super) async fn supervise_uplinks(
    sentries: Arc<Sentries>,
    mut peer_addresses: mpsc::Receiver<Vec<SocketAddr>>,
) {
    while let Some(addresses) = peer_addresses.recv().await {
        let mut interval = TEST_INTERVAL;
        for session in list_isolated_sessions(sentries.list_sessions(), addresses).await {
            if session.end_routes() {
                tracing::warn!(index = session.index, "a sentry reaches no peer; moving its connections");
                sentries.failed.notify_one();
                interval = RENEWAL_INTERVAL;
            }
        }
        sleep(interval).await;
    }
}

/// Returns those of `sessions` that reach none of `addresses`, if another one does.
async fn list_isolated_sessions(
    mut sessions: Vec<Arc<Session>>,
    addresses: Vec<SocketAddr>,
) -> Vec<Arc<Session>> {
    if sessions.len() < 2 {
        return Vec::new();
    }
    let mut tests = JoinSet::from_iter(sessions.iter().cloned().map(|session| {
        let addresses = addresses.clone();
        async move {
            let connect = |address| {
                let session = session.clone();
                async move { session.connect_peer(address).await }
            };
            let error = connect_to_any(addresses, None, connect).await.err();
            error
                .is_none_or(|error| error.kind() == io::ErrorKind::ConnectionRefused)
                .then_some(session.index)
        }
    }));
    let (started_at, mut fastest_duration) = (Instant::now(), None);
    while let Ok(Some(Ok(result))) = timeout_at(
        started_at + fastest_duration.map_or(TEST_TIMEOUT, |duration| 2 * duration + TOLERANCE),
        tests.join_next(),
    )
    .await
    {
        if let Some(index) = result {
            sessions.retain(|session| session.index != index);
            fastest_duration.get_or_insert(started_at.elapsed());
        }
    }
    fastest_duration.map_or_else(Vec::new, |_| sessions)
}
