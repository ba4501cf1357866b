//! The TOML configuration of a validator. `docs/configuration.md` is its reference.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pelagic_archive::Source;
use pelagic_certificate::{MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE};
use pelagic_client::{Endpoint, redact_url};
use pelagic_http::{PRIVATE_NETWORKS, ServerConfig};
use pelagic_progress::{MAX_CLIENT_URL_LENGTH, is_valid_client_url};
use pelagic_protocol::{Config, PeerId, WIRE_VERSION, is_valid_address};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, read_text_file};

/// Lower values would leave the timeouts no room for disk writes and verification.
const MAX_ROUND_TRIP_RANGE_MS: RangeInclusive<u64> = 100..=5000;
/// With the value 1, it has the effect of `allow_volatile_storage` on every validator that inherits it.
const ALLOW_VOLATILE_VARIABLE: &str = "PELAGIC_ALLOW_VOLATILE_STORAGE";

/// Everything that [`crate::run_node`] needs. Keys missing from a file take the values of [`Default`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The secret identity keys that `pelagic keygen` wrote.
    pub identity_file: PathBuf,
    /// The genesis file that `pelagic genesis` wrote.
    pub genesis_file: PathBuf,
    /// The trust anchor. A genesis member writes it after the ceremony; a joiner is given it.
    pub anchor_file: PathBuf,
    /// The file that holds the bearer token of the chain API.
    pub chain_token_file: PathBuf,
    /// The directory for the journal, shares and history. It is created if it is missing.
    pub data_directory: PathBuf,
    /// The address on which other validators connect.
    pub peer_listen: SocketAddr,
    /// The `--validator-listen` of each sentry, as `IP:PORT`. With any, the node ignores `peer_listen`, and reaches its peers
    /// only through them.
    // They hide this host from an attacker. There are none by default, because they need hosts of their own, and add a hop.
    // Set them if a flood of the listed address must not stop the validator (journal/design/sentries.md).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sentries: Vec<String>,
    /// The address of the client API.
    pub client_listen: SocketAddr,
    /// The URL at which relays that discover validators reach the client API. By default it is `client_listen`, if that
    /// has the same specific IP address as `peer_listen`. An empty one invites no relay.
    pub client_url: Option<String>,
    /// The networks that may read each member's health. The default is [`pelagic_http::OPERATOR_ADDRESS`].
    pub operator_networks: Option<Vec<pelagic_http::IpNet>>,
    /// The address of the chain API.
    pub chain_listen: SocketAddr,
    /// `host:port` addresses of validators to dial at start, besides those of the genesis file.
    pub seeds: Vec<String>,
    /// URLs of relays or nodes to poll for final certificates while catching up.
    pub relays: Vec<String>,
    /// URLs of relays, nodes or exports from which to copy ended epochs, besides the peers.
    // They spare the peers, and exceed their 5 MB/s. There are none by default, because these downloads are not paced. Set
    // them if the archive takes too long (journal/design/sealed-segments.md).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub history_sources: Vec<String>,
    /// Whether to keep every dealing of recent ceremonies, for offline verification of their transcripts.
    // It is off because the node then downloads and stores every completion, also those that an endorser would skip. Turn it
    // on where a third party audits the ceremonies (journal/design/divided-ceremonies.md).
    pub retain_transcripts: bool,
    /// The longest normal pause between the chain node's blocks. By default it is one round.
    pub max_block_interval_ms: Option<u32>,
    /// The smallest and the largest size to which this validator lets the committee change. By default the size stays,
    /// because the group key is forever only as strong as its smallest committee. Set it once the operators have agreed on
    /// other sizes (`journal/design/resizing.md`).
    pub committee_size_range: Option<[u16; 2]>,
    /// The longest round trip between validators, which scales the protocol's timeouts. By default it is 250.
    pub max_round_trip_ms: Option<u64>,
    /// Whether the node may run where secrets can be lost or outlive their erasure: on tmpfs, overlayfs or a
    /// copy-on-write file system, or with swap. It is off because a reboot can then lose a share, or a disk keep an erased
    /// one. Turn it on only for a network whose group key may be lost or leak (`journal/design/erasable-storage.md`).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_volatile_storage: bool,
    /// Whether a lock is signed after one sync of the journal instead of two. It is off because a damaged disk can then make
    /// the node forget that lock without an error. Turn it on only for storage with its own checksums and redundancy
    /// (`journal/design/mirrored-journal.md`).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub skip_journal_confirmations: bool,
    /// A program and its arguments, which keeps one wrapping key per secret outside the disk. A copy of the disk then
    /// yields no erased share. It is off because the shares no longer move with `data_directory`, and `f + 1` such losses
    /// before a refresh lose the group key. Turn it on if the host has a physical TPM, or its disk may be archived
    /// (`journal/design/wrapping-keys.md`).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub wrapping_key_command: Vec<String>,
    /// Whether to convert wrapped secrets back, and store new ones in plain. It is off because a copy of the disk then
    /// yields the shares. Turn it on to stop using `wrapping_key_command`, or to move the shares to another host
    /// (`journal/design/wrapping-keys.md`).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unwrap_secrets: bool,
    /// The node switches to `upgrade_binary` once this height is final.
    pub upgrade_height: Option<u64>,
    /// A `pelagic` binary with a higher wire version.
    pub upgrade_binary: Option<PathBuf>,
    /// `host:port` addresses to dial instead of those in the genesis file and rosters, by transport key.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<PeerId, String>,
    /// If set, its `identity.json` and `chain-token` replace `identity_file` and `chain_token_file`. It is not a key.
    #[serde(skip)]
    pub credentials_directory: Option<PathBuf>,
    /// Whether the node may start without an anchor on a genesis that has no launch keys. It is not a key.
    #[serde(skip)]
    pub finishes_genesis: bool,
    /// The file that SIGHUP reloads. It is not a key.
    #[serde(skip)]
    pub source_file: Option<PathBuf>,
    /// The wire version that the node announces and requires. It is not a key, and differs from the default only
    /// in the rehearsal of an upgrade.
    #[serde(skip)]
    pub wire_version: u32,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            identity_file: "identity.json".into(),
            genesis_file: "genesis.json".into(),
            anchor_file: "anchor.json".into(),
            chain_token_file: "chain-token".into(),
            data_directory: "data".into(),
            peer_listen: (Ipv6Addr::UNSPECIFIED, 7400).into(),
            client_listen: (Ipv4Addr::LOCALHOST, 7401).into(),
            sentries: Vec::new(),
            client_url: None,
            operator_networks: None,
            chain_listen: (Ipv4Addr::LOCALHOST, 7402).into(),
            seeds: Vec::new(),
            relays: Vec::new(),
            history_sources: Vec::new(),
            retain_transcripts: false,
            max_block_interval_ms: None,
            committee_size_range: None,
            max_round_trip_ms: None,
            allow_volatile_storage: false,
            skip_journal_confirmations: false,
            wrapping_key_command: Vec::new(),
            unwrap_secrets: false,
            upgrade_height: None,
            upgrade_binary: None,
            peer_addresses: BTreeMap::new(),
            credentials_directory: None,
            finishes_genesis: false,
            source_file: None,
            wire_version: WIRE_VERSION,
        }
    }
}

impl NodeConfig {
    /// Reads and validates `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let text = read_text_file(path)?;
        let mut config: Self = toml::Deserializer::parse(&text)
            .map_err(|error| {
                // No error quotes a line, or a value that may be a URL, since that may have credentials.
                let offset = error.span().unwrap_or_default().start;
                let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
                FileError::invalid(path, format!("line {line_number}: {}", error.message()))
            })
            .and_then(|document| {
                serde_path_to_error::deserialize(document).map_err(|error| {
                    let key = error.path().to_string();
                    let reason = match key.split('.').next() {
                        Some("relays") => "`relays`: expected an array of URLs".into(),
                        Some("history_sources") => "`history_sources`: expected an array of URLs".into(),
                        Some("sentries") => "`sentries`: expected an array of IP:PORT addresses".into(),
                        Some("seeds") => "`seeds`: expected an array of host:port addresses".into(),
                        Some("wrapping_key_command") => {
                            "`wrapping_key_command`: expected an array of the program and its arguments"
                                .into()
                        }
                        Some("peer_addresses") => {
                            "`peer_addresses`: expected a table of TRANSPORT_KEY = \"host:port\"".into()
                        }
                        _ => format!("`{key}`: {}", error.inner().message()),
                    };
                    FileError::invalid(path, reason)
                })
            })?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for relative_path in [
            &mut config.identity_file,
            &mut config.genesis_file,
            &mut config.anchor_file,
            &mut config.chain_token_file,
            &mut config.data_directory,
        ]
        .into_iter()
        .chain(&mut config.upgrade_binary)
        {
            *relative_path = directory.join(&*relative_path);
        }
        // A name without a slash is looked up in `PATH`.
        if let Some(program) = config.wrapping_key_command.first_mut().filter(|program| program.contains('/'))
        {
            *program = directory.join(&*program).to_string_lossy().into();
        }
        config.source_file = Some(path.to_owned());
        config.validate().map_err(|reason| FileError::invalid(path, reason))?;
        Ok(config)
    }

    /// Returns the TOML text that [`Self::load`] reads.
    ///
    /// # Panics
    /// If a path is not valid UTF-8.
    pub fn encode_toml(&self) -> String {
        toml::to_string(self).expect("the paths of a NodeConfig are UTF-8")
    }

    /// Returns whether `allow_volatile_storage` or its environment variable is set.
    pub(crate) fn is_disposable(&self) -> bool {
        self.allow_volatile_storage
            || std::env::var_os(ALLOW_VOLATILE_VARIABLE).is_some_and(|value| value == "1")
    }

    /// Returns the paths from which the node reads its identity keys and its chain token.
    pub(crate) fn locate_credentials(&self) -> [PathBuf; 2] {
        match &self.credentials_directory {
            Some(directory) => Self::default().locate_credentials().map(|name| directory.join(name)),
            None => [self.identity_file.clone(), self.chain_token_file.clone()],
        }
    }

    /// Returns the value or the default of `client_url`, unless it is empty.
    pub(crate) fn find_client_url(&self) -> Option<String> {
        let is_beside_peers = self.sentries.is_empty()
            && self.client_listen.ip() == self.peer_listen.ip()
            && !self.peer_listen.ip().is_unspecified();
        let url = self.client_url.as_ref().map(|url| url.trim().trim_end_matches('/').to_owned());
        url.or(is_beside_peers.then(|| format!("http://{}", self.client_listen)))
            .filter(|url| !url.is_empty())
    }

    /// Returns who may use `client_listen`. A hidden validator answers no scan from a public address.
    pub(crate) fn build_server_config(&self) -> ServerConfig {
        let defaults = ServerConfig::for_node();
        let operator_networks = self.operator_networks.clone().unwrap_or(defaults.operator_networks);
        // A sentry's host knows this address anyway, and may run a relay. `check_sentries` reports an invalid entry.
        let sentries = self.parse_sentries().unwrap_or_default();
        let sentry_hosts = Vec::from_iter(sentries.iter().map(|address| address.ip().to_canonical().into()));
        let allowed_networks = (!self.sentries.is_empty())
            .then(|| [&PRIVATE_NETWORKS[..], &operator_networks, &sentry_hosts].concat());
        ServerConfig { operator_networks, allowed_networks, ..defaults }
    }

    /// Returns `relays` as endpoints.
    pub(crate) fn parse_relays(&self) -> Result<Vec<Endpoint>, String> {
        let parse_relay = |url: &String| url.parse().map_err(|error| format!("`relays`: {error}"));
        self.relays.iter().map(parse_relay).collect()
    }

    pub(crate) fn get_committee_size_range(&self) -> Option<RangeInclusive<u16>> {
        self.committee_size_range.map(|[min_size, max_size]| min_size..=max_size)
    }

    /// Returns `history_sources` as sources.
    pub(crate) fn parse_history_sources(&self) -> Result<Vec<Source>, String> {
        let parse_source = |url: &String| {
            url.parse().map(Source::Server).map_err(|error| format!("`history_sources`: {error}"))
        };
        self.history_sources.iter().map(parse_source).collect()
    }

    /// Returns the protocol's parameters for `max_round_trip_ms`.
    pub(crate) fn build_protocol_config(&self) -> Config {
        Config {
            max_block_interval: Duration::from_millis(self.max_block_interval_ms.unwrap_or(0).into()),
            committee_size_range: self.get_committee_size_range(),
            skip_journal_confirmations: self.skip_journal_confirmations,
            ..self.max_round_trip_ms.map(Duration::from_millis).map(Config::new).unwrap_or_default()
        }
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        if self.client_url.is_some()
            && self
                .find_client_url()
                .is_some_and(|url| !is_valid_client_url(&url) || url.parse::<Endpoint>().is_err())
        {
            return Err(format!(
                "`client_url`: expected http://HOST[:PORT] or the same with https, of at most {MAX_CLIENT_URL_LENGTH} bytes"
            ));
        }
        if let Some([min_size, max_size]) = self.committee_size_range
            && ![MIN_COMMITTEE_SIZE, min_size, max_size, MAX_COMMITTEE_SIZE].is_sorted()
        {
            return Err(format!(
                "`committee_size_range` is [{min_size}, {max_size}]; expected a minimum and a maximum from \
                 {MIN_COMMITTEE_SIZE} to {MAX_COMMITTEE_SIZE}"
            ));
        }
        if let Some(value) = self.max_round_trip_ms.filter(|value| !MAX_ROUND_TRIP_RANGE_MS.contains(value)) {
            let (minimum, maximum) = MAX_ROUND_TRIP_RANGE_MS.into_inner();
            return Err(format!("`max_round_trip_ms` is {value}; it must be from {minimum} to {maximum}"));
        }
        if let Some(index) = self.seeds.iter().position(|seed| !is_valid_address(seed)) {
            let seed = redact_url(&self.seeds[index]);
            return Err(format!("`seeds` entry {seed:?} at index {index} is not of the form host:port"));
        }
        if let Some((peer, _)) = self.peer_addresses.iter().find(|(_, address)| !is_valid_address(address)) {
            return Err(format!("`peer_addresses` entry of {peer} is not of the form host:port"));
        }
        if self.upgrade_height.is_some() != self.upgrade_binary.is_some() {
            return Err("`upgrade_height` and `upgrade_binary` must be set together".into());
        }
        if self.unwrap_secrets && self.wrapping_key_command.is_empty() {
            return Err("`unwrap_secrets` needs `wrapping_key_command`".into());
        }
        self.parse_relays()?;
        self.parse_history_sources()?;
        self.check_sentries()?;
        for (key, path) in [("identity_file", &self.identity_file), ("anchor_file", &self.anchor_file)] {
            let (path, data_directory) =
                (std::path::absolute(path), std::path::absolute(&self.data_directory));
            if let (Ok(path), Ok(data_directory)) = (path, data_directory)
                && path.starts_with(data_directory)
            {
                return Err(format!(
                    "`{key}` {} is inside `data_directory`; it must survive the loss of that directory",
                    path.display()
                ));
            }
        }
        Ok(())
    }
}

/// Returns the address to listen on for connections to `host`. Unless `host` is a loopback address, that is every
/// interface, because the address that others use may be translated. A name may resolve to either IP version.
pub fn select_listen_address(host: &str, port: u16) -> SocketAddr {
    let address = match host.parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Err(_) if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(address, port)
}
