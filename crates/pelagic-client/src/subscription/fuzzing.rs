//! The body of the fuzz target `subscription`.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::Empty;
use hyper::Request;
use hyper_util::rt::TokioIo;
use pelagic_certificate::{Certificate, TrustAnchor};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::{Channel, MAX_BATCH_SIZE, StreamRequest, Subscription};
use crate::EndpointError;
use crate::web_socket::WebSocket;

const RESPONSE: &[u8] =
    b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n";
const FIRST_HEIGHT: u64 = 1;

/// What a subscription has yielded until its end.
#[derive(Debug, PartialEq)]
struct Outcome {
    certificates: Vec<Certificate>,
    error: EndpointError,
}

/// Reads `input` as a chunk size and a server's frames, with each kind of subscription. Each must end with the frames,
/// yield only the heights that it has requested, in order, and not depend on the chunk size.
pub fn check_subscription(anchor: &TrustAnchor, input: &[u8]) {
    let [chunk_size, frames @ ..] = input else { return };
    let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it opens no file");
    let requests = [None, Some(Duration::ZERO)]
        .map(|min_interval| Some(StreamRequest { from: FIRST_HEIGHT, min_interval }));
    for request in requests.into_iter().chain([None]) {
        let [chunked, whole] = [usize::from(*chunk_size) + 1, RESPONSE.len() + frames.len()]
            .map(|chunk_size| runtime.block_on(read_subscription(anchor, request, frames, chunk_size)));
        assert_eq!(chunked.error, whole.error);
        assert_eq!(chunked.certificates.last(), whole.certificates.last());
        let heights = Vec::from_iter(chunked.certificates.iter().map(|certificate| certificate.body.height));
        match request {
            None => assert_eq!(heights, [0; 0]),
            Some(StreamRequest { min_interval: None, .. }) => {
                assert_eq!(heights, Vec::from_iter((FIRST_HEIGHT..).take(heights.len())));
                assert_eq!(chunked, whole);
            }
            // No height is above `u64::MAX`, so only that one can recur.
            Some(_) => assert!(
                heights.first().is_none_or(|height| *height >= FIRST_HEIGHT)
                    && heights.is_sorted_by(|lower, higher| lower < higher || *higher == u64::MAX),
                "{heights:?}"
            ),
        }
    }
}

async fn read_subscription(
    anchor: &TrustAnchor,
    request: Option<StreamRequest>,
    frames: &[u8],
    chunk_size: usize,
) -> Outcome {
    let (client, server) = io::duplex(chunk_size);
    let read_outcome = async {
        let channel = Channel::WebSocket(Box::new(upgrade_connection(client).await));
        let mut subscription = Subscription { channel, request, pending_count: 1, error: None };
        let mut certificates = Vec::new();
        loop {
            match subscription.read_batch(anchor).await {
                Ok(batch) => {
                    assert!(batch.certificates.len() <= MAX_BATCH_SIZE);
                    assert!(batch.claimed_height.is_none() || request.is_none());
                    certificates.extend(batch.certificates);
                }
                Err(error) => break Outcome { certificates, error },
            }
        }
    };
    let (outcome, answer_size) = tokio::join!(read_outcome, serve_frames(server, frames));
    // A pong is a ping with a mask. The request and a close frame are shorter than the constant.
    assert!(answer_size <= 3 * frames.len() + 64, "{answer_size} bytes answer {}", frames.len());
    outcome
}

async fn upgrade_connection(stream: DuplexStream) -> WebSocket {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.unwrap();
    let (response, result) =
        tokio::join!(sender.send_request(Request::new(Empty::<Bytes>::new())), connection.with_upgrades());
    result.unwrap();
    WebSocket::from_connection(hyper::upgrade::on(response.unwrap()).await.unwrap()).await
}

/// Accepts the upgrade, sends `frames`, and returns the number of bytes that the client has sent until it closed.
async fn serve_frames(stream: DuplexStream, frames: &[u8]) -> usize {
    let (mut reader, mut writer) = io::split(stream);
    let mut received = Vec::new();
    while !received.ends_with(b"\r\n\r\n") {
        received.push(reader.read_u8().await.unwrap());
    }
    let write_frames = async {
        writer.write_all(&[RESPONSE, frames].concat()).await?;
        writer.shutdown().await
    };
    // The write fails if the client has refused an earlier frame.
    let (_, result) = tokio::join!(write_frames, reader.read_to_end(&mut received));
    result.unwrap();
    received.len()
}
