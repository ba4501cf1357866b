//! The validator's end of the tunnel.

mod session;
mod socket;
mod supervision;
mod uplinks;

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_connect::connect_to_any;
use pelagic_transport::{BoxFuture, KeyPair, Tunnel};
use prometheus_client::metrics::counter::Counter;
use quick_cache::unsync::Cache;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::session::Session;
pub use self::socket::bind_tunnel_socket;
use crate::control::{Answer, Hello, MAX_ADDRESS_COUNT, Request};

/// The most sentries of one validator. A sentry resolves a name to at most as many addresses.
pub const MAX_SENTRY_COUNT: usize = MAX_ADDRESS_COUNT;
/// The control connection, and the incoming connections that the transport has yet to accept.
pub const SOCKETS_PER_SENTRY: usize = 64;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a lookup waits for each further sentry after one has found an address.
const FURTHER_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_PEER_SESSION_COUNT: usize = 8192;
const MAX_NAME_LENGTH: usize = 255;

/// The sessions of a validator with its sentries.
pub struct Sentries {
    key_pair: KeyPair,
    runtime: Handle,
    /// The transport's socket.
    datagram_socket: UdpSocket,
    /// In the order of the configuration.
    links: watch::Sender<Vec<Link>>,
    /// The sentry of each peer session's stream, which also sends its datagrams. If it drops them all, that stream is replaced.
    sentry_indices: Mutex<Cache<u64, usize>>,
    /// By descriptor. Each connection of the transport comes from here, and so replaces the entry of a closed one.
    routes: Arc<Mutex<HashMap<RawFd, Route>>>,
    incoming_sender: mpsc::Sender<(std::net::TcpStream, SocketAddr)>,
    incoming_receiver: tokio::sync::Mutex<mpsc::Receiver<(std::net::TcpStream, SocketAddr)>>,
    /// The peers with which to test the sentries' uplinks.
    test_requests: mpsc::Sender<Vec<SocketAddr>>,
    failed: Notify,
    failure_count: Counter,
}

enum Link {
    Up(Arc<Session>),
    /// With the cause.
    Down(String),
}

#[derive(Clone)]
struct Route {
    remote_address: SocketAddr,
    sentry_index: usize,
    ended: CancellationToken,
}

impl Link {
    fn get_session(&self) -> Option<&Arc<Session>> {
        if let Self::Up(session) = self { Some(session) } else { None }
    }
}

impl Route {
    fn new(session: &Session, remote_address: SocketAddr) -> Self {
        Self { remote_address, sentry_index: session.index, ended: session.subscribe_route_end() }
    }
}

impl Sentries {
    /// Connects to `addresses` on `runtime`. `datagram_socket` is a clone of the transport's, and `failure_count` counts the
    /// sessions that end.
    pub fn start_sessions(
        addresses: &[SocketAddr],
        (key_pair, instance_id): (KeyPair, u64),
        datagram_socket: UdpSocket,
        runtime: &Handle,
        failure_count: Counter,
    ) -> Arc<Self> {
        let (incoming_sender, incoming_receiver) = mpsc::channel(1);
        let (test_requests, peer_addresses) = mpsc::channel(1);
        let sentries = Arc::new(Self {
            key_pair,
            runtime: runtime.clone(),
            datagram_socket,
            links: watch::Sender::new(
                addresses.iter().map(|_| Link::Down("it has not answered yet".into())).collect(),
            ),
            sentry_indices: Mutex::new(Cache::new(MAX_PEER_SESSION_COUNT)),
            routes: Arc::default(),
            incoming_sender,
            incoming_receiver: incoming_receiver.into(),
            test_requests,
            failed: Notify::new(),
            failure_count,
        });
        for (index, &dialed_address) in addresses.iter().enumerate() {
            let hello = Hello { instance_id, dialed_address };
            runtime.spawn(supervision::maintain_session(sentries.clone(), index, hello));
        }
        runtime.spawn(uplinks::supervise_uplinks(sentries.clone(), peer_addresses));
        sentries
    }

    /// Returns the number of sentries that have a session.
    pub fn count_connected(&self) -> usize {
        self.list_sessions().len()
    }

    /// Describes each sentry that has no session, or gets no datagrams. The texts name no address, so they may be public.
    pub fn list_faults(&self) -> Vec<String> {
        let describe_link = |(index, link): (usize, &Link)| match link {
            Link::Down(cause) => Some(format!("`sentries` entry {index} is disconnected: {cause}")),
            Link::Up(session) => session.lacks_datagrams.load(Ordering::Relaxed).then(|| {
                format!("`sentries` entry {index} receives no datagrams: allow UDP to its --validator-listen")
            }),
        };
        self.links.borrow().iter().enumerate().filter_map(describe_link).collect()
    }

    fn list_sessions(&self) -> Vec<Arc<Session>> {
        self.links.borrow().iter().filter_map(Link::get_session).cloned().collect()
    }

    fn set_link(&self, index: usize, link: Link) {
        self.links.send_modify(|links| links[index] = link);
    }

    fn add_route(&self, stream: &TcpStream, session: &Session, remote_address: SocketAddr) {
        self.routes.lock().insert(stream.as_raw_fd(), Route::new(session, remote_address));
    }

    fn find_route(&self, stream: &TcpStream) -> Option<Route> {
        self.routes.lock().get(&stream.as_raw_fd()).cloned()
    }

    fn send_keepalive(&self, session: &Session) {
        let _ = self
            .datagram_socket
            .send_to(&session.encoder.encode_datagram(session.address, &[]), session.address);
    }
}

impl Tunnel for Sentries {
    fn wait_until_ready(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let mut links = self.links.subscribe();
            let _ = links.wait_for(|links| links.iter().any(|link| link.get_session().is_some())).await;
        })
    }

    /// Merges the answers of all sentries, so that a dishonest one cannot hide a peer.
    fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let (sender, answers) = std::sync::mpsc::channel();
        for session in self.list_sessions().into_iter().filter(|_| name.len() <= MAX_NAME_LENGTH) {
            let (sender, name) = (sender.clone(), name.to_owned());
            self.runtime.spawn(async move {
                let request = session.send_request(|request_id| Request::Resolve { request_id, name });
                if let Ok(Some(Answer::Resolved(addresses))) = timeout(LOOKUP_TIMEOUT, request).await {
                    let _ = sender.send(addresses);
                }
            });
        }
        drop(sender);
        let mut addresses = Vec::new();
        while let Ok(answer) =
            answers.recv_timeout(if addresses.is_empty() { LOOKUP_TIMEOUT } else { FURTHER_ANSWER_TIMEOUT })
        {
            for address in answer.into_iter().take(MAX_ADDRESS_COUNT) {
                if !addresses.contains(&address) {
                    addresses.push(address);
                }
            }
        }
        if addresses.is_empty() {
            Err(io::Error::other("no sentry has resolved the name"))
        } else {
            Ok(addresses)
        }
    }

    /// Tries the sentries in a random order, so that a retry avoids a dishonest one.
    fn connect_socket(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<TcpStream>> {
        Box::pin(async move {
            self.wait_until_ready().await;
            let mut sessions = self.list_sessions();
            fastrand::shuffle(&mut sessions);
            let connect_through = |sentry_address| {
                let session = sessions.iter().find(|session| session.address == sentry_address);
                let (session, routes) =
                    (session.expect("sessions has the address").clone(), self.routes.clone());
                async move {
                    let stream = session.connect_peer(address).await?;
                    routes.lock().insert(stream.as_raw_fd(), Route::new(&session, address));
                    Ok(stream)
                }
            };
            connect_to_any(sessions.iter().map(|session| session.address).collect(), None, connect_through)
                .await
        })
    }

    fn accept_connection(&self) -> BoxFuture<'_, (TcpStream, SocketAddr)> {
        Box::pin(async {
            loop {
                let incoming = self.incoming_receiver.lock().await.recv().await;
                let (stream, remote_address) = incoming.expect("self holds a sender");
                if let Ok(stream) = TcpStream::from_std(stream) {
                    return (stream, remote_address);
                }
            }
        })
    }

    fn get_remote_address(&self, stream: &TcpStream) -> Option<SocketAddr> {
        self.find_route(stream).map(|route| route.remote_address)
    }

    fn watch_route(&self, stream: &TcpStream, session_id: Option<u64>) -> BoxFuture<'static, ()> {
        let route = self.find_route(stream).expect("each connection of the transport has a route");
        if let Some(session_id) = session_id {
            self.sentry_indices.lock().insert(session_id, route.sentry_index);
        }
        Box::pin(route.ended.cancelled_owned())
    }

    fn test_routes(&self, peer_addresses: Vec<SocketAddr>) {
        let _ = self.test_requests.try_send(peer_addresses);
    }

    fn wait_for_failure(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.failed.notified())
    }

    fn encapsulate_datagram(&self, address: SocketAddr, bytes: &[u8]) -> Option<(SocketAddr, Vec<u8>)> {
        let session_id = bytes.first_chunk().copied().map(u64::from_be_bytes);
        let index = session_id.and_then(|id| self.sentry_indices.lock().get(&id).copied()).unwrap_or(0);
        let links = self.links.borrow();
        let mut sessions = links[index..].iter().chain(&links[..index]).filter_map(Link::get_session);
        let session = sessions.find(|session| !session.lacks_datagrams.load(Ordering::Relaxed))?;
        Some((session.address, session.encoder.encode_datagram(address, bytes)))
    }
}
