//! Validator directories, nodes that run a scripted state machine, and an independent Noise peer.

mod raw_peer;
mod scripted_node;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU16, Ordering};

use pelagic_node::files::{create_secret_file, read_genesis_file};
use pelagic_node::identity_file::create_identity_file;
use pelagic_node::{NodeConfig, create_random_generator};
use pelagic_protocol::{
    GENESIS_VERSION, GenesisFile, Hash, IdentityKeys, IdentityScope, LaunchKey, PeerId, PublicIdentity,
};
use pelagic_test_support::fetch_metric;
pub use raw_peer::{RawPeer, assert_closed};
pub use scripted_node::{Script, ScriptedNode, run_scripted_node};
use serde_json::Value;
use tempfile::TempDir;

pub const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// The files of a four-validator chain whose parameters match `TestChain`.
pub struct Network {
    pub members: Vec<Member>,
    pub genesis_hash: Hash,
    _directory: TempDir,
}

pub struct Member {
    pub config: NodeConfig,
    pub config_file: PathBuf,
    pub identity: PublicIdentity,
}

impl Network {
    pub fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let members: Vec<Member> =
            (0..4).map(|index| Member::create(directory.path().join(index.to_string()))).collect();
        let genesis = GenesisFile {
            version: GENESIS_VERSION,
            chain_id: "test-chain".into(),
            first_height: 1,
            checkpoint_hash: None,
            epoch_length: 100,
            round_interval_ms: 500,
            phase_window_ms: None,
            members: members.iter().map(|member| member.identity.clone()).collect(),
        };
        for member in &members {
            std::fs::write(&member.config.genesis_file, serde_json::to_vec_pretty(&genesis).unwrap())
                .unwrap();
        }
        let genesis_hash = read_genesis_file(&members[0].config.genesis_file).unwrap().hash;
        Self { members, genesis_hash, _directory: directory }
    }

    pub fn list_peers(&self) -> Vec<(PeerId, String)> {
        self.members.iter().map(|member| (member.get_peer_id(), member.identity.address.clone())).collect()
    }

    pub fn list_identities(&self) -> Vec<PublicIdentity> {
        self.members.iter().map(|member| member.identity.clone()).collect()
    }
}

impl Member {
    fn create(directory: PathBuf) -> Self {
        std::fs::create_dir(&directory).unwrap();
        let [peer_listen, client_listen, chain_listen] = [(); 3].map(|()| allocate_address());
        let config_file = directory.join("node.toml");
        let config = NodeConfig {
            peer_listen,
            client_listen,
            chain_listen,
            allow_volatile_storage: true,
            ..NodeConfig::default()
        };
        std::fs::write(&config_file, config.encode_toml()).unwrap();
        let config = NodeConfig::load(&config_file).unwrap();
        let keys = IdentityKeys::generate(&mut create_random_generator());
        create_identity_file(&config.identity_file, &keys).unwrap();
        create_secret_file(&config.chain_token_file, format!("\u{feff}{TOKEN}\r\n").as_bytes()).unwrap();
        let scope = IdentityScope::Founder(LaunchKey::from_secret(&keys.vote_key));
        Self { config, config_file, identity: keys.sign_identity(peer_listen.to_string(), scope, None, 1) }
    }

    pub fn get_peer_id(&self) -> PeerId {
        self.identity.transport_key
    }

    pub fn get_client_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.config.client_listen)
    }

    pub fn fetch_metric(&self, name: &str) -> u64 {
        fetch_metric(&self.get_client_url(""), name)
    }

    pub fn fetch_lane_metric(&self, name: &str, lane: &str) -> u64 {
        self.fetch_metric(&format!("pelagic_{name}{{lane=\"{lane}\"}}"))
    }

    /// Sends an authorized request to the chain API.
    pub fn call_chain_api(&self, method: &str, path: &str, body: impl AsRef<[u8]>) -> (u16, Value) {
        send_request(self.config.chain_listen, method, path, &format!("Bearer {TOKEN}"), body.as_ref())
            .unwrap()
    }
}

/// Returns the status and JSON body of the response.
pub fn send_request(
    address: SocketAddr,
    method: &str,
    path: &str,
    authorization: &str,
    body: &[u8],
) -> Result<(u16, Value), ureq::Error> {
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
    let request = ureq::http::Request::builder().method(method).uri(format!("http://{address}{path}"));
    let mut response = agent.run(request.header("authorization", authorization).body(body).unwrap())?;
    Ok((response.status().as_u16(), serde_json::from_slice(&response.body_mut().read_to_vec()?).unwrap()))
}

/// Returns a loopback address that no other test uses: the IP address encodes the process identifier.
fn allocate_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(31_000);
    let address = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
    (address, NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}
