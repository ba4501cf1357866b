//! Server threads, limits and timeouts.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;

use crate::TlsAcceptor;

/// `127.0.0.0/8` and `::1/128`.
pub const LOOPBACK_NETWORKS: [IpNet; 2] = [
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(127, 0, 0, 0)), 8),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::LOCALHOST), 128),
];

/// The source address from which an operator asks a validator on its own host. A TCP proxy on that host adds no header, but
/// the kernel gives its connections the source 127.0.0.1 or ::1.
pub const OPERATOR_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 74, 1);

/// The loopback networks, and the private ones of RFC 1918 and RFC 4193.
pub const PRIVATE_NETWORKS: [IpNet; 6] = [
    LOOPBACK_NETWORKS[0],
    LOOPBACK_NETWORKS[1],
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 0)), 8),
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(172, 16, 0, 0)), 12),
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(192, 168, 0, 0)), 16),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::new(0xfc00, 0, 0, 0, 0, 0, 0, 0)), 7),
];

/// The settings of a [`Server`](crate::Server).
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// The number of request threads, and of broadcast threads.
    pub thread_count: NonZeroUsize,
    /// How far the server's threads are below the process's scheduling priority. Linux only.
    pub niceness_increment: u8,
    /// Makes the listener speak HTTPS instead of HTTP.
    pub tls: Option<TlsAcceptor>,
    /// Connections beyond this count, subscribers included, get a 503, except from `/healthz` and `/metrics`.
    pub max_connections: usize,
    /// How many of those may await their answer at once. A monitor's request must arrive before as many others connect.
    pub max_excess_connections: NonZeroUsize,
    /// Connections beyond this count from one IPv4 address or IPv6 /64 get a 429.
    pub max_connections_per_address: usize,
    /// The sustained request rate of one address. It may burst to one second's worth.
    pub requests_per_second_per_address: NonZeroU32,
    /// If set, a connection from any other network is closed without an answer.
    pub allowed_networks: Option<Vec<IpNet>>,
    /// Networks without per-address limits, such as that of a reverse proxy with its own limits.
    pub exempt_networks: Vec<IpNet>,
    /// Networks that may read the health of each member, unless a proxy forwards their request.
    pub operator_networks: Vec<IpNet>,
    /// The memory for encoded pages of range responses.
    pub range_cache_bytes: usize,
    /// Where up to 32 popular range responses are kept as unlinked files, which Linux sends faster.
    pub body_file_directory: Option<PathBuf>,
    /// How long `latest` waits for `min_height`.
    pub min_height_timeout: Duration,
    /// How long a TLS handshake may take.
    pub handshake_timeout: Duration,
    /// How long a connection may take to send its next request header.
    pub header_timeout: Duration,
    /// How long a client may stop reading before it is disconnected.
    pub write_timeout: Duration,
    /// How often an idle gapless stream carries a heartbeat, unless its client chooses.
    pub heartbeat_interval: Duration,
}

impl ServerConfig {
    /// Returns the settings for a validator: one low-priority thread and few connections.
    pub fn for_node() -> Self {
        Self {
            niceness_increment: 5,
            max_connections: 1024,
            max_excess_connections: const { NonZeroUsize::new(1024).unwrap() },
            // A proxy, a balancer or a container runtime forwards the public from any usual private or loopback address.
            operator_networks: vec![IpAddr::V4(OPERATOR_ADDRESS).into()],
            range_cache_bytes: 0,
            ..Self::for_relay(NonZeroUsize::MIN)
        }
    }

    /// Returns the settings for a relay with `thread_count` threads of each kind.
    pub fn for_relay(thread_count: NonZeroUsize) -> Self {
        Self {
            thread_count,
            niceness_increment: 0,
            tls: None,
            max_connections: 19_000,
            max_excess_connections: const { NonZeroUsize::new(32).unwrap() },
            max_connections_per_address: 256,
            requests_per_second_per_address: const { NonZeroU32::new(500).unwrap() },
            allowed_networks: None,
            exempt_networks: LOOPBACK_NETWORKS.to_vec(),
            // Behind a proxy or balancer, the public has a private or loopback address.
            operator_networks: Vec::new(),
            range_cache_bytes: 32 << 20,
            body_file_directory: None,
            min_height_timeout: Duration::from_secs(2),
            handshake_timeout: Duration::from_secs(10),
            header_timeout: Duration::from_secs(30),
            write_timeout: Duration::from_secs(15),
            heartbeat_interval: Duration::from_secs(2),
        }
    }
}
