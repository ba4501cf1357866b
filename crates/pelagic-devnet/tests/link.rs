//! `ChainLink` against a mock chain API.

use std::collections::BTreeMap;
use std::sync::Arc;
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
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Reports each request with the sender of its reply's status. Dropping it closes its connections.
struct MockApi {
    requests: mpsc::UnboundedReceiver<(String, oneshot::Sender<u16>)>,
    _task: AbortOnDropHandle<()>,
}

impl MockApi {
    fn start(listener: &Arc<TcpListener>) -> Self {
        let (listener, (sender, requests)) = (listener.clone(), mpsc::unbounded_channel());
        let service = service_fn(move |request: Request<Incoming>| {
            let sender = sender.clone();
            async move {
                assert_eq!(request.headers()["authorization"], "Bearer secret");
                let path = request.uri().path().to_owned();
                let body = request.into_body().collect().await.unwrap().to_bytes();
                let block = serde_json::from_slice::<Block>(&body);
                let (reply, status) = oneshot::channel();
                let _ = sender.send((block.map_or(path, |block| format!("block {}", block.height)), reply));
                Response::builder().status(status.await.unwrap_or(200)).body(Empty::<Bytes>::new())
            }
        });
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let stream = TokioIo::new(listener.accept().await.unwrap().0);
                connections.spawn(http1::Builder::new().serve_connection(stream, service.clone()));
            }
        });
        Self { requests, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns the senders of the replies, in the order of `expected`. Dropping one answers with 200.
    async fn expect_requests(&mut self, expected: &[impl AsRef<str>]) -> Vec<oneshot::Sender<u16>> {
        let mut received = BTreeMap::new();
        for _ in expected {
            received.extend(timeout(TIMEOUT, self.requests.recv()).await.unwrap());
        }
        let names = format!("{:?}", received.keys());
        expected.iter().map(|name| received.remove(name.as_ref()).expect(&names)).collect()
    }

    async fn expect_no_request(&mut self) {
        assert!(timeout(Duration::from_millis(300), self.requests.recv()).await.is_err());
    }
}

async fn create_link(block_count: u64) -> (Arc<TcpListener>, ChainLink, SimulatedChain) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = ChainLink::spawn(listener.local_addr().unwrap().to_string(), "secret");
    let mut chain = SimulatedChain::new([1; 32], 1);
    (0..block_count).for_each(|round| link.submit_block(&chain.produce_block(round)));
    (Arc::new(listener), link, chain)
}

#[tokio::test]
async fn keeps_the_lowest_32_blocks_in_flight() {
    let (listener, _link, _) = create_link(40).await;
    let mut api = MockApi::start(&listener);
    let mut replies =
        api.expect_requests(&Vec::from_iter((1..=32).map(|height| format!("block {height}")))).await;
    api.expect_no_request().await;
    replies.pop();
    api.expect_requests(&["block 33"]).await;
}

#[tokio::test]
async fn correction_waits_for_the_reply_to_the_replaced_version() {
    let (listener, link, mut chain) = create_link(0).await;
    let block = chain.produce_block(0);
    [Block { round: 9, ..block }, block].iter().for_each(|block| link.submit_block(block));
    let mut api = MockApi::start(&listener);
    let replies = api.expect_requests(&["block 1"]).await;
    api.expect_no_request().await;
    drop(replies);
    api.expect_requests(&["block 1"]).await;
}

#[tokio::test]
async fn resends_unpruned_blocks_after_a_restart() {
    let (listener, link, mut chain) = create_link(3).await;
    let mut api = MockApi::start(&listener);
    api.expect_requests(&["block 1", "block 2", "block 3"]).await;
    link.prune_blocks(1);
    drop(api);
    link.submit_block(&chain.produce_block(3));
    MockApi::start(&listener).expect_requests(&["block 2", "block 3", "block 4"]).await;
}

#[tokio::test]
async fn retries_a_temporary_refusal_and_skips_a_permanent_one() {
    for (status, is_retried) in [(503, true), (429, true), (409, false)] {
        let (listener, _link, _) = create_link(2).await;
        let mut api = MockApi::start(&listener);
        api.expect_requests(&["block 1", "block 2"]).await.remove(0).send(status).unwrap();
        if is_retried {
            api.expect_requests(&["block 1"]).await;
        }
        api.expect_no_request().await;
    }
}

#[tokio::test]
async fn resends_only_the_newest_roster() {
    let (listener, link, _) = create_link(0).await;
    link.submit_roster(&RosterRequest::new(1, &["member"]));
    let mut api = MockApi::start(&listener);
    api.expect_requests(&["/v1/rosters/1"]).await.remove(0).send(503).unwrap();
    api.expect_requests(&["/v1/rosters/1"]).await;
    link.submit_roster(&RosterRequest::new(2, &["member"]));
    api.expect_requests(&["/v1/rosters/2"]).await;
    drop(api);
    MockApi::start(&listener).expect_requests(&["/v1/rosters/2"]).await;
}

#[tokio::test]
async fn unanswered_roster_does_not_hold_back_blocks() {
    let (listener, link, mut chain) = create_link(0).await;
    link.submit_roster(&RosterRequest::new(1, &["member"]));
    let mut api = MockApi::start(&listener);
    let replies = api.expect_requests(&["/v1/rosters/1"]).await;
    link.submit_block(&chain.produce_block(0));
    api.expect_requests(&["block 1"]).await;
    // The roster's connection is still open, so the block did not just follow its timeout.
    assert!(!replies[0].is_closed());
}
