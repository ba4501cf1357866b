//! Opens a TCP connection to the address of a name that answers first (RFC 8305).
//!
//! hyper's connector tries the addresses of one family in sequence, so a silent one hides the rest.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// How long an attempt runs before the next one starts beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Alternates between IPv4 and IPv6, and otherwise keeps the order of `addresses`.
pub fn interleave_families(mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut family_counts = [0, 0];
    addresses.sort_by_cached_key(|address| {
        let count = &mut family_counts[usize::from(address.is_ipv4())];
        *count += 1;
        *count
    });
    addresses
}

/// Returns the first connection that `connect` opens to one of `addresses`, or else the first error.
///
/// Each concurrent attempt but one takes a permit of `spare_sockets`, if that is given. Only without a permit are the
/// earlier attempts abandoned, so a slow path works too.
pub async fn connect_to_any<F: Future<Output = io::Result<TcpStream>> + Send + 'static>(
    addresses: Vec<SocketAddr>,
    spare_sockets: Option<&Semaphore>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts, mut permits, mut first_error) =
        (addresses.into_iter(), JoinSet::new(), Vec::new(), None);
    loop {
        if let Some(address) = addresses.next() {
            match spare_sockets.filter(|_| !attempts.is_empty()).map(Semaphore::try_acquire) {
                Some(Ok(permit)) => permits.push(permit),
                Some(Err(_)) => attempts.shutdown().await,
                None => {}
            }
            attempts.spawn(connect(address));
        }
        let delay = if addresses.len() > 0 { ATTEMPT_DELAY } else { Duration::MAX };
        match timeout(delay, attempts.join_next()).await {
            Ok(Some(result)) => match result? {
                Ok(stream) => return Ok(stream),
                Err(error) => first_error = first_error.or(Some(error)),
            },
            Ok(None) => {
                return Err(first_error.unwrap_or_else(|| {
                    io::Error::new(io::ErrorKind::NotFound, "the host name does not resolve")
                }));
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    fn bind_socket() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    /// Returns a listener whose queue is full, so that Linux ignores further handshakes.
    async fn create_silent_listener() -> (TcpListener, TcpStream, SocketAddr) {
        let (socket, address) = bind_socket();
        (socket.listen(0).unwrap(), TcpStream::connect(address).await.unwrap(), address)
    }

    #[tokio::test]
    async fn silent_or_refusing_address_does_not_hide_the_next() {
        let (_listener, _queued, silent_address) = create_silent_listener().await;
        let [(_refusing, refusing_address), (healthy, healthy_address)] = [bind_socket(), bind_socket()];
        let _healthy = healthy.listen(8).unwrap();
        let connection =
            connect_to_any(vec![silent_address, refusing_address, healthy_address], None, TcpStream::connect);
        let stream = timeout(TIMEOUT, connection).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), healthy_address);
        let error = connect_to_any(vec![refusing_address; 2], None, TcpStream::connect).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn slow_address_is_not_abandoned_for_a_silent_one() {
        let (slow, _slow_queued, slow_address) = create_silent_listener().await;
        let (_listener, _queued, silent_address) = create_silent_listener().await;
        let connection =
            tokio::spawn(connect_to_any(vec![slow_address, silent_address], None, TcpStream::connect));
        sleep(2 * ATTEMPT_DELAY).await;
        slow.accept().await.unwrap();
        let stream = timeout(TIMEOUT, connection).await.unwrap().unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), slow_address);
    }

    #[test]
    fn address_families_alternate() {
        let addresses = ["[::1]:1", "[::1]:2", "127.0.0.1:3"].map(|text| text.parse::<SocketAddr>().unwrap());
        let ports = Vec::from_iter(interleave_families(addresses.into()).iter().map(SocketAddr::port));
        assert_eq!(ports, [1, 3, 2]);
    }
}
