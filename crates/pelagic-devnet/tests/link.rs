//! `ChainLink` against a mock chain API.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use http_body_util::{BodyExt, Empty};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use pelagic_devnet::chain::{Block, SimulatedChain};
use pelagic_devnet::link::{ChainLink, RosterRequest};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

const TIMEOUT: Duration = Duration::from_secs(60);

/// One accepted connection. It answers with `next_status` once, and with 200 after that.
struct MockConnection {
    requests: mpsc::UnboundedReceiver<String>,
    _task: AbortOnDropHandle<hyper::Result<()>>,
}

impl MockConnection {
    async fn accept(listener: &TcpListener, next_status: u16) -> Self {
        let (stream, _) = timeout(TIMEOUT, listener.accept()).await.unwrap().unwrap();
        let (sender, requests) = mpsc::unbounded_channel();
        let next_status = Arc::new(AtomicU16::new(next_status));
        let service = service_fn(move |request: Request<Incoming>| {
            let (sender, status) = (sender.clone(), next_status.swap(200, Ordering::Relaxed));
            async move {
                assert_eq!(request.headers()["authorization"], "Bearer secret");
                let path = request.uri().path().to_owned();
                let body = request.into_body().collect().await.unwrap().to_bytes();
                let block = serde_json::from_slice::<Block>(&body);
                sender.send(block.map_or(path, |block| format!("block {}", block.height))).unwrap();
                Response::builder().status(status).body(Empty::<Bytes>::new())
            }
        });
        let task = tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        Self { requests, _task: AbortOnDropHandle::new(task) }
    }

    async fn expect_requests(&mut self, expected: &[&str]) {
        for expected_request in expected {
            assert_eq!(
                timeout(TIMEOUT, self.requests.recv()).await.unwrap().as_deref(),
                Some(*expected_request)
            );
        }
    }
}

async fn create_link(block_count: u64) -> (TcpListener, ChainLink, SimulatedChain) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = ChainLink::spawn(listener.local_addr().unwrap().to_string(), "secret");
    let mut chain = SimulatedChain::new([1; 32], 1);
    (0..block_count).for_each(|round| link.submit_block(&chain.produce_block(round)));
    (listener, link, chain)
}

#[tokio::test]
async fn resends_unpruned_blocks_after_a_restart() {
    let (listener, link, mut chain) = create_link(3).await;
    let mut connection = MockConnection::accept(&listener, 200).await;
    connection.expect_requests(&["block 1", "block 2", "block 3"]).await;
    link.prune_blocks(1);
    drop(connection);
    link.submit_block(&chain.produce_block(3));
    let mut connection = MockConnection::accept(&listener, 200).await;
    connection.expect_requests(&["block 2", "block 3", "block 4"]).await;
}

#[tokio::test]
async fn retries_a_temporary_refusal_and_skips_a_permanent_one() {
    for (status, expected) in [
        (503, &["block 1", "block 1", "block 2"][..]),
        (429, &["block 1", "block 1", "block 2"]),
        (409, &["block 1", "block 2"]),
    ] {
        let (listener, _link, _) = create_link(2).await;
        MockConnection::accept(&listener, status).await.expect_requests(expected).await;
    }
}

#[tokio::test]
async fn resends_only_the_newest_roster() {
    let (listener, link, _) = create_link(0).await;
    link.submit_roster(&RosterRequest::new(1, &["member"]));
    let mut connection = MockConnection::accept(&listener, 503).await;
    connection.expect_requests(&["/v1/rosters/1", "/v1/rosters/1"]).await;
    link.submit_roster(&RosterRequest::new(2, &["member"]));
    connection.expect_requests(&["/v1/rosters/2"]).await;
    drop(connection);
    MockConnection::accept(&listener, 200).await.expect_requests(&["/v1/rosters/2"]).await;
}

#[tokio::test]
async fn unanswered_roster_does_not_hold_back_blocks() {
    let (listener, link, mut chain) = create_link(0).await;
    link.submit_roster(&RosterRequest::new(1, &["member"]));
    let (roster_stream, _) = listener.accept().await.unwrap();
    roster_stream.readable().await.unwrap();
    link.submit_block(&chain.produce_block(0));
    let mut connection = MockConnection::accept(&listener, 200).await;
    connection.expect_requests(&["block 1"]).await;
    // The roster's connection is still open, so the block did not just follow its timeout.
    let mut buffer = [0; 4096];
    assert!(roster_stream.try_read(&mut buffer).unwrap() > 0);
    assert_eq!(roster_stream.try_read(&mut buffer).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}
