//! Binds a validator's sockets.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use pelagic_http::bind_listener;
use pelagic_sentry::bind_tunnel_socket;
use pelagic_transport::bind_datagram_socket;
use rustix::io::Errno;

use crate::{NodeConfig, NodeError};

/// The bound, nonblocking sockets.
pub(super) struct Listeners {
    /// A hidden validator has none.
    pub(super) peer: Option<TcpListener>,
    pub(super) datagrams: socket2::Socket,
    pub(super) client: TcpListener,
    pub(super) chain: TcpListener,
}

impl Listeners {
    pub(super) fn bind(config: &NodeConfig) -> Result<Self, NodeError> {
        let sentries = config.parse_sentries().map_err(NodeError::Config)?;
        let (peer, datagrams) = if sentries.is_empty() {
            let peer = open_listener("peer_listen", config.peer_listen)?;
            let datagrams = peer.local_addr().and_then(bind_datagram_socket).map_err(|cause| {
                NodeError::Listen { key: "peer_listen (UDP)", address: config.peer_listen, cause }
            })?;
            (Some(peer), datagrams)
        } else {
            let datagrams = bind_tunnel_socket(&sentries);
            (None, datagrams.map_err(NodeError::attribute_to_operation("bind a UDP socket for `sentries`"))?)
        };
        let client = open_listener("client_listen", config.client_listen)?;
        Ok(Self { peer, datagrams, client, chain: open_listener("chain_listen", config.chain_listen)? })
    }
}

fn open_listener(key: &'static str, address: SocketAddr) -> Result<TcpListener, NodeError> {
    bind_listener(address)
        .or_else(|error| match Errno::from_io_error(&error) {
            // `[::]` means every interface, also on a kernel without IPv6.
            Some(Errno::AFNOSUPPORT) if address.ip().is_unspecified() => {
                bind_listener((Ipv4Addr::UNSPECIFIED, address.port()).into())
            }
            _ => Err(error),
        })
        .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
        .map_err(|cause| NodeError::Listen { key, address, cause })
}
