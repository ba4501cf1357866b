//! How this node reaches its peers: directly, or only through a [`Tunnel`] (T15).

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;

use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Semaphore;

use crate::stream::socket::prepare_socket;

/// The future of a [`Tunnel`]'s method.
pub type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// Carries every lookup, connection and outgoing datagram of a hidden validator. Each connection is a TCP connection of its
/// own, and incoming datagrams arrive unchanged on the transport's socket.
pub trait Tunnel: Send + Sync {
    /// Waits until it can carry traffic.
    fn wait_until_ready(&self) -> BoxFuture<'_, ()>;
    /// Returns the addresses of the host `name`. It blocks.
    fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>>;
    /// Opens a connection to `address`.
    fn connect_socket(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<TcpStream>>;
    /// Waits for the next connection of a peer, and returns it with that peer's address.
    fn accept_connection(&self) -> BoxFuture<'_, (TcpStream, SocketAddr)>;
    /// Returns the address of the peer at the other end of `stream`.
    fn get_remote_address(&self, stream: &TcpStream) -> Option<SocketAddr>;
    /// Completes when the route of `stream` fails. Datagrams that start with the big-endian `session_id` take that route too.
    fn watch_route(&self, stream: &TcpStream, session_id: Option<u64>) -> BoxFuture<'static, ()>;
    /// Asks for a test of every route with some of `peer_addresses`, because an answer is overdue. It does not block.
    fn test_routes(&self, peer_addresses: Vec<SocketAddr>);
    /// Waits for the next failure of any route.
    fn wait_for_failure(&self) -> BoxFuture<'_, ()>;
    /// Returns the destination and the bytes of the datagram that delivers `bytes` to `address`, if there is a route.
    fn encapsulate_datagram(&self, address: SocketAddr, bytes: &[u8]) -> Option<(SocketAddr, Vec<u8>)>;
}

/// What both lanes need to open a connection.
pub(crate) struct Network {
    /// Bounds the sockets of concurrent connection attempts, beyond one per peer.
    pub(crate) spare_sockets: Arc<Semaphore>,
    pub(crate) tunnel: Option<Arc<dyn Tunnel>>,
}

impl Network {
    pub(crate) fn new(spare_socket_count: usize, tunnel: Option<Arc<dyn Tunnel>>) -> Self {
        Self { spare_sockets: Arc::new(Semaphore::new(spare_socket_count)), tunnel }
    }

    pub(crate) fn connect_once(
        &self,
        address: SocketAddr,
    ) -> impl Future<Output = io::Result<TcpStream>> + use<> {
        let tunnel = self.tunnel.clone();
        async move {
            match tunnel {
                Some(tunnel) => tunnel.connect_socket(address).await,
                None => create_socket(address)?.connect(address).await,
            }
        }
    }

    pub(crate) fn get_remote_address(&self, stream: &TcpStream) -> Option<SocketAddr> {
        match &self.tunnel {
            Some(tunnel) => tunnel.get_remote_address(stream),
            None => stream.peer_addr().ok(),
        }
    }
}

/// Returns a TCP socket for the family of `address`, with the options that must precede `connect` or `listen`.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    prepare_socket(SockRef::from(&socket))?;
    Ok(socket)
}
