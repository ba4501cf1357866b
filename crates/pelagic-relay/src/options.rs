//! The relay's settings, which are also its command-line options.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use pelagic_archive::Source;
use pelagic_client::Endpoint;
use pelagic_http::{IpNet, LOOPBACK_NETWORKS, ServerConfig, TlsAcceptor};

use crate::RelayError;

const MAX_DEFAULT_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// File descriptors kept for the history, the listener, cached bodies and refusals.
const FIXED_DESCRIPTOR_COUNT: usize = 144;
const DESCRIPTORS_PER_THREAD: usize = 6;
/// For the stream, and concurrent pages, polls and documents.
const DESCRIPTORS_PER_UPSTREAM: usize = 16;
/// The most descriptors for further refusals of a full relay, and the inverse of their default share.
const MAX_EXTRA_REFUSAL_COUNT: usize = 992;
const REFUSAL_DIVISOR: usize = 16;
const MAX_DESCRIPTOR_COUNT: u64 = 1 << 20;

/// The settings of a relay.
#[derive(Clone, Debug, clap::Args)]
pub struct RelayOptions {
    /// A node or relay to follow; repeat it for redundancy
    #[arg(
        long = "upstream",
        value_name = "URL",
        env = "PELAGIC_UPSTREAM",
        hide_env_values = true,
        value_delimiter = ',',
        required = true
    )]
    pub upstreams: Vec<Endpoint>,

    /// Keep this many upstreams live, by adding validators of the current committee
    // It outlasts the turnover of the committee. It is off because it connects to addresses that the operator has not listed,
    // and validators can carry few relays. Turn it on in the tier that follows validators (journal/design/relay-discovery.md).
    #[arg(long, value_name = "COUNT")]
    pub discover_validators: Option<NonZeroUsize>,

    /// The address of the client API, such as 127.0.0.1:8080
    #[arg(long, value_name = "ADDRESS")]
    pub listen: SocketAddr,

    /// Serve HTTPS with this PEM certificate chain, which is reloaded when it changes
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,

    /// The PEM private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,

    /// The directory that holds the certificate history
    #[arg(long, value_name = "DIR")]
    pub data_directory: PathBuf,

    /// Keep only this many ended epochs, and fetch older heights when a client asks for them [default: all]
    // It bounds the disk. It is off because old heights then depend on another server, and take a round trip longer. Turn it
    // on in the tiers below relays that keep everything (journal/design/sealed-segments.md).
    #[arg(long, value_name = "COUNT")]
    pub retained_epochs: Option<NonZeroU64>,

    /// The URL or directory of an exported history, to copy ended epochs from besides the upstreams; repeats
    #[arg(
        long = "history-source",
        value_name = "SOURCE",
        env = "PELAGIC_HISTORY_SOURCE",
        hide_env_values = true,
        value_delimiter = ','
    )]
    pub history_sources: Vec<Source>,

    /// Threads for requests, and as many for streams [default: the core count, at most 4]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,

    /// Connections beyond this count get a 503 [default: the file descriptor limit, less a reserve]
    #[arg(long, value_name = "COUNT")]
    pub max_connections: Option<NonZeroUsize>,

    /// Connections beyond this count from one address get a 429 [default: 256]
    #[arg(long, value_name = "COUNT")]
    pub max_connections_per_address: Option<NonZeroUsize>,

    /// Requests beyond this rate from one address get a 429 [default: 500]
    #[arg(long, value_name = "RATE")]
    pub requests_per_second_per_address: Option<NonZeroU32>,

    /// A network without per-address limits, such as a reverse proxy's; repeats, and replaces the default
    #[arg(long = "exempt-network", value_name = "CIDR", default_values_t = LOOPBACK_NETWORKS)]
    pub exempt_networks: Vec<IpNet>,

    /// A network that may read each member's health at /v1/members; repeats [default: none]
    #[arg(long = "operator-network", value_name = "CIDR")]
    pub operator_networks: Vec<IpNet>,
}

impl RelayOptions {
    /// Returns the default settings, with the required ones as given.
    pub fn new(upstreams: Vec<Endpoint>, listen: SocketAddr, data_directory: PathBuf) -> Self {
        Self {
            upstreams,
            discover_validators: None,
            listen,
            data_directory,
            retained_epochs: None,
            history_sources: Vec::new(),
            tls_certificate: None,
            tls_key: None,
            threads: None,
            max_connections: None,
            max_connections_per_address: None,
            requests_per_second_per_address: None,
            exempt_networks: LOOPBACK_NETWORKS.to_vec(),
            operator_networks: Vec::new(),
        }
    }

    /// Raises the process's file descriptor limit, and returns server settings that fit it.
    pub(crate) fn build_server_config(&self) -> Result<ServerConfig, RelayError> {
        let descriptor_limit =
            rlimit::increase_nofile_limit(MAX_DESCRIPTOR_COUNT).map_err(RelayError::Start)?;
        let core_count = std::thread::available_parallelism().map_err(RelayError::Start)?;
        let thread_count = self.threads.unwrap_or(core_count.min(MAX_DEFAULT_THREAD_COUNT));
        let upstream_count = (self.upstreams.len() + self.history_sources.len())
            .saturating_add(self.discover_validators.map_or(0, NonZeroUsize::get));
        let capacity = (descriptor_limit as usize)
            .saturating_sub(FIXED_DESCRIPTOR_COUNT)
            .saturating_sub(DESCRIPTORS_PER_UPSTREAM.saturating_mul(upstream_count))
            .saturating_sub(DESCRIPTORS_PER_THREAD.saturating_mul(thread_count.get()));
        let default_count = capacity - MAX_EXTRA_REFUSAL_COUNT.min(capacity / REFUSAL_DIVISOR);
        let max_connections = self.max_connections.map_or(default_count.max(1), NonZeroUsize::get);
        if max_connections > capacity {
            return Err(RelayError::TooFewDescriptors { max_connections, descriptor_limit });
        }
        let tls_paths = self.tls_certificate.as_ref().zip(self.tls_key.as_ref());
        let tls = tls_paths.map(|(certificate_path, key_path)| TlsAcceptor::load(certificate_path, key_path));
        let defaults = ServerConfig::for_relay(thread_count);
        Ok(ServerConfig {
            tls: tls.transpose().map_err(RelayError::Start)?,
            max_connections,
            max_excess_connections: defaults
                .max_excess_connections
                .saturating_add(MAX_EXTRA_REFUSAL_COUNT.min(capacity - max_connections)),
            max_connections_per_address: self
                .max_connections_per_address
                .map_or(defaults.max_connections_per_address, NonZeroUsize::get),
            requests_per_second_per_address: self
                .requests_per_second_per_address
                .unwrap_or(defaults.requests_per_second_per_address),
            exempt_networks: self.exempt_networks.clone(),
            operator_networks: self.operator_networks.clone(),
            body_file_directory: Some(self.data_directory.clone()),
            ..defaults
        })
    }
}
