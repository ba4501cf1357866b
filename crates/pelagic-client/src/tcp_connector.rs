//! Resolves an endpoint's host name, and connects to it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};

use futures_util::future::{BoxFuture, FutureExt, Shared};
use hyper::Uri;
use hyper_util::rt::TokioIo;
use pelagic_connect::{connect_to_any, interleave_families};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::{AbortHandle, spawn_blocking};

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

/// Returns whether a connection to an address is allowed.
pub(crate) type AddressFilter = Arc<dyn Fn(IpAddr) -> bool + Send + Sync>;

/// Connects to one endpoint, so every URI must have the same host and port.
#[derive(Clone, Default)]
pub(crate) struct TcpConnector {
    last_lookup: Arc<Mutex<Option<(AbortHandle, Lookup)>>>,
    address_filter: Option<AddressFilter>,
    source_address: Option<Ipv4Addr>,
}

impl TcpConnector {
    pub(crate) fn new(address_filter: Option<AddressFilter>, source_address: Option<Ipv4Addr>) -> Self {
        Self { address_filter, source_address, ..Self::default() }
    }

    /// Returns the running lookup, or else starts `look_up`. A lookup cannot be cancelled, so one per request could
    /// occupy all blocking threads of the runtime.
    fn share_lookup(&self, look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static) -> Lookup {
        let mut last_lookup = self.last_lookup.lock().unwrap_or_else(PoisonError::into_inner);
        last_lookup.take_if(|(task, _)| task.is_finished());
        let (_, lookup) = last_lookup.get_or_insert_with(|| {
            let task = spawn_blocking(look_up);
            let handle = task.abort_handle();
            (handle, task.map(|result| Ok(result.map_err(io::Error::from)??)).boxed().shared())
        });
        lookup.clone()
    }
}

async fn open_stream(source_address: Option<Ipv4Addr>, address: SocketAddr) -> io::Result<TcpStream> {
    let Some(source_address) = source_address else { return TcpStream::connect(address).await };
    let socket = TcpSocket::new_v4()?;
    socket.bind((source_address, 0).into())?;
    socket.connect(address).await
}

impl tower_service::Service<Uri> for TcpConnector {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connector = self.clone();
        Box::pin(async move {
            let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
            let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
            let addresses = match host.parse() {
                Ok(address) => vec![SocketAddr::new(address, port)],
                Err(_) => {
                    let lookup =
                        connector.share_lookup(move || Ok((host, port).to_socket_addrs()?.collect()));
                    lookup.await.map_err(|error| io::Error::new(error.kind(), error))?
                }
            };
            if let Some(is_allowed) = connector.address_filter
                && let Some(address) = addresses.iter().find(|address| !is_allowed(address.ip()))
            {
                let message = format!("the address {address} is not allowed for this endpoint");
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
            }
            let connect = |address| open_stream(connector.source_address, address);
            let stream = connect_to_any(interleave_families(addresses), None, connect).await?;
            stream.set_nodelay(true)?;
            Ok(TokioIo::new(stream))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lookup_of_an_abandoned_request_is_shared_until_it_ends() {
        let (connector, (sender, receiver)) = (TcpConnector::default(), std::sync::mpsc::channel());
        drop(connector.share_lookup(move || receiver.recv().unwrap()));
        let second_lookup = connector.share_lookup(|| Ok(Vec::new()));
        sender.send(Err(io::ErrorKind::TimedOut.into())).unwrap();
        assert_eq!(second_lookup.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(connector.share_lookup(|| Ok(Vec::new())).await.unwrap(), []);
    }
}
