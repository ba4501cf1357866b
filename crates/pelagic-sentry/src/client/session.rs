//! The validator's session with one sentry.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_transport::{KeyPair, configure_forwarded_socket, create_socket};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::control::{Answer, Channel, Hello, Request, STREAM_PREAMBLE, Token, Verdict};
use crate::datagram::DatagramEncoder;

/// For opening any connection to the sentry.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const REQUEST_CAPACITY: usize = 4096;

pub(super) struct Session {
    /// In `sentries`.
    pub(super) index: usize,
    pub(super) address: SocketAddr,
    pub(super) encoder: DatagramEncoder,
    pub(super) requests: mpsc::Sender<Request>,
    next_request_id: AtomicU64,
    pending_requests: Mutex<HashMap<u64, oneshot::Sender<Answer>>>,
    /// The heartbeats since the last answer to one. Unlike a time, it does not grow while this process is paused.
    pub(super) unanswered_count: AtomicU32,
    pub(super) lacks_datagrams: AtomicBool,
    pub(super) ended: CancellationToken,
    /// A child of `ended`, for the routes since the last [`Self::end_routes`].
    routes_ended: Mutex<Option<CancellationToken>>,
}

/// Removes its entry from [`Session::pending_requests`].
struct PendingRequest<'a>(&'a Session, u64);

impl Session {
    /// Also returns the control connection, and the requests to write to it.
    pub(super) async fn open_session(
        index: usize,
        key_pair: &KeyPair,
        hello: Hello,
    ) -> io::Result<(Self, Channel, mpsc::Receiver<Request>)> {
        let address = hello.dialed_address;
        let stream = connect_sentry(address).await?;
        configure_forwarded_socket(&stream)?;
        let handshake = async {
            let mut channel = Channel::initiate_handshake(stream, key_pair, hello).await?;
            io::Result::Ok((channel.reader.read_message::<Verdict>().await?, channel))
        };
        let (verdict, channel) = timeout(CONNECT_TIMEOUT, handshake).await?.map_err(|error| {
            io::Error::other(format!(
                "the handshake failed ({error}); expected the --validator-listen of a sentry"
            ))
        })?;
        let (requests, receiver) = mpsc::channel(REQUEST_CAPACITY);
        let session = Self {
            index,
            address,
            encoder: DatagramEncoder::new(verdict.map_err(io::Error::other)?, channel.cipher.clone()),
            requests,
            next_request_id: AtomicU64::new(0),
            pending_requests: Mutex::default(),
            unanswered_count: AtomicU32::new(0),
            lacks_datagrams: AtomicBool::new(false),
            ended: CancellationToken::new(),
            routes_ended: Mutex::default(),
        };
        Ok((session, channel, receiver))
    }

    /// Returns the token that ends a new route through this sentry.
    pub(super) fn subscribe_route_end(&self) -> CancellationToken {
        self.routes_ended.lock().get_or_insert_with(|| self.ended.child_token()).clone()
    }

    /// Ends the routes through this sentry, and returns whether it has had any since the last call.
    pub(super) fn end_routes(&self) -> bool {
        self.routes_ended.lock().take().inspect(CancellationToken::cancel).is_some()
    }

    /// Returns `None` if the session ends first.
    pub(super) async fn send_request(&self, create_request: impl FnOnce(u64) -> Request) -> Option<Answer> {
        let (request_id, (sender, receiver)) =
            (self.next_request_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.pending_requests.lock().insert(request_id, sender);
        let _pending = PendingRequest(self, request_id);
        self.requests.send(create_request(request_id)).await.ok()?;
        self.ended.run_until_cancelled(receiver).await?.ok()
    }

    pub(super) fn handle_answer(&self, request_id: u64, answer: Answer) {
        if let Some(sender) = self.pending_requests.lock().remove(&request_id) {
            let _ = sender.send(answer);
        }
    }

    /// Opens a connection to `address` through the sentry.
    pub(super) async fn connect_peer(&self, address: SocketAddr) -> io::Result<TcpStream> {
        match self.send_request(|request_id| Request::Connect { request_id, address }).await {
            // A sentry's own refusal says nothing about the peer.
            Some(Answer::Connected(token)) => {
                self.claim_stream(token).await.map_err(|_| io::ErrorKind::NetworkUnreachable.into())
            }
            Some(Answer::Refused) => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => Err(io::ErrorKind::HostUnreachable.into()),
        }
    }

    /// Opens the connection that the sentry joins to that of `token`.
    pub(super) async fn claim_stream(&self, token: Token) -> io::Result<TcpStream> {
        let mut stream = connect_sentry(self.address).await?;
        stream.write_all(&[&STREAM_PREAMBLE[..], &token].concat()).await?;
        Ok(stream)
    }
}

async fn connect_sentry(address: SocketAddr) -> io::Result<TcpStream> {
    timeout(CONNECT_TIMEOUT, create_socket(address)?.connect(address)).await?
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.0.pending_requests.lock().remove(&self.1);
    }
}
