//! Resolves a `host:port` address and connects to it, as RFC 8305 describes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_connect::{connect_to_any, interleave_families};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::network::Network;

/// How long the result of a lookup is used without starting another.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
/// That time doubles this often while the result stays the same, as that of a stopped peer does.
const MAX_DOUBLING_COUNT: u32 = 4;

/// The host names in use. Both lanes, and all validators on one host, share each lookup.
static HOST_NAMES: Mutex<BTreeMap<String, Weak<HostName>>> = Mutex::new(BTreeMap::new());

pub(crate) struct Address {
    pub(crate) text: String,
    host_name: Arc<HostName>,
    /// Replaces the port of each resolved socket address.
    port: Option<u16>,
}

/// A host name and the socket addresses that it last resolved to.
struct HostName {
    text: String,
    lookup: watch::Sender<Lookup>,
    resolve_name: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

#[derive(Default)]
struct Lookup {
    /// The last successful result. It outlives a failure of the name server.
    socket_addresses: Vec<SocketAddr>,
    is_running: bool,
    finished_at: Option<Instant>,
    doubling_count: u32,
    /// The handshakes in a row that have timed out (T16).
    timeout_count: u32,
}

impl Address {
    pub(crate) fn new(text: &str) -> Self {
        let (host, port) = text.rsplit_once(':').unwrap_or_default();
        Self { text: text.into(), host_name: HostName::intern_name(host), port: port.parse().ok() }
    }

    /// Returns the first connection that succeeds. Each concurrent socket but one takes a permit of `spare_sockets`.
    pub(crate) async fn connect_socket(&self, network: &Network) -> io::Result<TcpStream> {
        let connect = |address| network.connect_once(address);
        connect_to_any(self.resolve(network).await, Some(&network.spare_sockets), connect).await
    }

    /// Returns whether the host name has another address in the family of `ip`, as that of several sentries does.
    pub(crate) fn has_alternative(&self, ip: IpAddr) -> bool {
        let is_alternative = |other: &SocketAddr| other.is_ipv4() == ip.is_ipv4() && other.ip() != ip;
        self.host_name.lookup.borrow().socket_addresses.iter().any(is_alternative)
    }

    /// Returns the number of handshakes in a row that have timed out.
    pub(crate) fn get_timeout_count(&self) -> u32 {
        self.host_name.lookup.borrow().timeout_count
    }

    /// Makes `ip` the first address that is dialed if a handshake there `has_succeeded`, and otherwise the last (T16).
    pub(crate) fn record_handshake(&self, ip: IpAddr, has_succeeded: bool) {
        self.host_name.lookup.send_modify(|lookup| {
            lookup.timeout_count = if has_succeeded { 0 } else { lookup.timeout_count.saturating_add(1) };
            lookup.socket_addresses.sort_by_key(|address| (address.ip() == ip) != has_succeeded);
        });
    }

    /// Returns the socket address that has `ip`, or else one of its family, or else any. Repeats the lookup while it
    /// fails, or has nothing nearer than `current`.
    pub(crate) async fn resolve_nearest(
        &self,
        network: &Network,
        ip: IpAddr,
        current: Option<SocketAddr>,
    ) -> SocketAddr {
        let ip = ip.to_canonical();
        let compute_distance = |address: &SocketAddr| {
            (address.ip() != ip, address.is_ipv4() != ip.is_ipv4(), Some(*address) != current)
        };
        loop {
            match self.resolve(network).await.into_iter().min_by_key(compute_distance) {
                Some(socket_address) if Some(socket_address) != current => {
                    // A peer that connects from another address may have moved since the last lookup.
                    if socket_address.ip() != ip {
                        self.reset_lookup_interval();
                    } else if self.has_alternative(ip) {
                        self.record_handshake(ip, true);
                    }
                    return socket_address;
                }
                _ => sleep(LOOKUP_INTERVAL).await,
            }
        }
    }

    /// Makes the last result expire now.
    pub(crate) fn expire_lookup(&self) {
        self.host_name.lookup.send_modify(|lookup| lookup.finished_at = None);
    }

    /// Makes the last result expire [`LOOKUP_INTERVAL`] after its lookup.
    pub(crate) fn reset_lookup_interval(&self) {
        self.host_name.lookup.send_modify(|lookup| lookup.doubling_count = 0);
    }

    #[cfg(test)]
    pub(crate) fn replace_doubling_count(&self, mut count: u32) -> u32 {
        self.host_name.lookup.send_modify(|lookup| std::mem::swap(&mut lookup.doubling_count, &mut count));
        count
    }

    /// Returns no address if the host name has never resolved.
    pub(crate) async fn resolve(&self, network: &Network) -> Vec<SocketAddr> {
        if let Ok(socket_address) = self.text.parse() {
            return vec![socket_address];
        }
        let mut socket_addresses = self.host_name.resolve(network).await;
        if let Some(port) = self.port {
            socket_addresses.iter_mut().for_each(|socket_address| socket_address.set_port(port));
        }
        socket_addresses
    }
}

impl HostName {
    fn intern_name(text: &str) -> Arc<Self> {
        let mut host_names = HOST_NAMES.lock();
        host_names.get(text).and_then(Weak::upgrade).unwrap_or_else(|| {
            let resolve_name = |name: &str| Ok((name, 0).to_socket_addrs()?.collect());
            let host_name =
                Arc::new(Self { text: text.into(), lookup: watch::Sender::default(), resolve_name });
            host_names.retain(|_, other| other.strong_count() > 0);
            host_names.insert(text.into(), Arc::downgrade(&host_name));
            host_name
        })
    }

    /// Waits for a lookup only if none has succeeded yet.
    async fn resolve(&self, network: &Network) -> Vec<SocketAddr> {
        self.lookup.send_modify(|lookup| {
            let interval = LOOKUP_INTERVAL * (1 << lookup.doubling_count);
            if !lookup.is_running && lookup.finished_at.is_none_or(|time| time.elapsed() >= interval) {
                lookup.is_running = self.spawn_lookup(network).is_ok();
            }
        });
        let mut receiver = self.lookup.subscribe();
        let lookup =
            receiver.wait_for(|lookup| !lookup.is_running || !lookup.socket_addresses.is_empty()).await;
        lookup.expect("self holds a sender").socket_addresses.clone()
    }

    /// A lookup blocks and cannot be cancelled, so in a shared pool slow names would delay all others.
    fn spawn_lookup(&self, network: &Network) -> io::Result<()> {
        let (name, lookup, resolve_name) = (self.text.clone(), self.lookup.clone(), self.resolve_name);
        let tunnel = network.tunnel.clone();
        let run_lookup = move || {
            let result = tunnel.map_or_else(|| resolve_name(&name), |tunnel| tunnel.resolve_name(&name));
            let result = result.map(interleave_families);
            lookup.send_modify(|lookup| {
                (lookup.is_running, lookup.finished_at) = (false, Some(Instant::now()));
                match result {
                    // A name server may rotate its records.
                    Ok(unchanged)
                        if BTreeSet::from_iter(&unchanged)
                            == BTreeSet::from_iter(&lookup.socket_addresses) =>
                    {
                        lookup.doubling_count = MAX_DOUBLING_COUNT.min(lookup.doubling_count + 1);
                    }
                    Ok(changed) => (lookup.socket_addresses, lookup.doubling_count) = (changed, 0),
                    Err(error) => tracing::debug!(name, %error, "cannot resolve a peer's address"),
                }
            });
        };
        std::thread::Builder::new().name("resolver".into()).spawn(run_lookup).map(drop)
    }
}

/// While the result exists, every address with the host name `text` uses `resolve_name`.
#[cfg(test)]
pub(crate) fn create_with_resolver(
    text: String,
    resolve_name: fn(&str) -> io::Result<Vec<SocketAddr>>,
) -> Address {
    let host_name = Arc::new(HostName { text: text.clone(), lookup: watch::Sender::default(), resolve_name });
    HOST_NAMES.lock().insert(text.clone(), Arc::downgrade(&host_name));
    Address { text, host_name, port: None }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(20);

    /// Returns an address that resolves to `socket_addresses`.
    fn create_address(socket_addresses: &[SocketAddr]) -> Address {
        let resolve_name = |name: &str| Ok(serde_json::from_str(name)?);
        create_with_resolver(serde_json::to_string(socket_addresses).unwrap(), resolve_name)
    }

    #[tokio::test]
    async fn addresses_of_one_host_share_a_lookup_and_keep_their_ports() {
        let [first, second] = ["localhost:1", "localhost:2"].map(Address::new);
        assert_eq!(first.resolve(&Network::new(0, None)).await[0].port(), 1);
        assert!(second.host_name.lookup.borrow().finished_at.is_some());
        assert_eq!(second.resolve(&Network::new(0, None)).await[0].port(), 2);
    }

    #[tokio::test]
    async fn connects_while_other_lookups_block() {
        for _ in 0..25 {
            let resolve_name = |_: &str| loop {
                std::thread::park();
            };
            let address = create_with_resolver("slow".into(), resolve_name);
            assert!(timeout(Duration::ZERO, address.resolve(&Network::new(0, None))).await.is_err());
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = create_address(&[listener.local_addr().unwrap()]);
        timeout(TIMEOUT, address.connect_socket(&Network::new(0, None))).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn connects_when_the_first_address_drops_packets() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // A listener with a full backlog drops each SYN.
        let full_listener = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(full_listener.local_addr().unwrap()).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let expected = listener.local_addr().unwrap();
        let address = create_address(&[full_listener.local_addr().unwrap(), expected]);
        for permit_count in [0, 1] {
            let stream = timeout(TIMEOUT, address.connect_socket(&Network::new(permit_count, None))).await;
            assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), expected);
        }
    }
}
