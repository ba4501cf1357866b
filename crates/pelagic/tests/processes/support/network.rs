//! Validators that a test starts, stops and feeds one by one, with no supervisor and no clock.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use pelagic_devnet::chain::{Block, derive_block};
use pelagic_node::identity_file::read_identity_file;
use pelagic_protocol::PeerId;
use rustix::process::Signal;
use serde_json::Value;

use super::node::{Node, fetch_chain};
use super::oracle::{Oracle, OracleCertificate};
use super::process::{Process, Workspace};
use super::{PortBlock, TIMEOUT, wait_until};

pub const CURRENT_BINARY: &str = env!("CARGO_BIN_EXE_pelagic");
pub const CHAIN_ID: &str = "test";
pub const EPOCH_LENGTH: u64 = 16;
/// With this many heights of an epoch final, a handoff to a supplied roster is due, and no other.
pub const SUPPLIED_HANDOFF_OFFSET: u64 = 8;
/// With this many heights of an epoch final, a handoff is due even without a roster, and no carry-over.
pub const DEFAULT_HANDOFF_OFFSET: u64 = 11;
/// Covers two retries and the timeout of view 0.
const STALL_DURATION: Duration = Duration::from_secs(3);

/// The genesis members, and then one joiner, which replaces member 0 in the roster.
pub struct Network {
    pub nodes: Vec<Node>,
    pub processes: Vec<Option<Process>>,
    pub workspace: Workspace,
    binary: String,
    _ports: PortBlock,
}

/// Returns the block at `height` of the chain that [`Network::finalize_height`] submits.
pub fn derive_main_block(height: u64) -> Block {
    let parent_hash = if height == 1 { [0; 32] } else { derive_main_block(height - 1).block_hash };
    derive_block(&[0; 32], height, height, parent_hash, 0)
}

/// Returns the child of `parent` on the fork `branch`. The main chain is branch 0.
pub fn derive_child(parent: &Block, branch: u32) -> Block {
    derive_block(&[0; 32], parent.height + 1, parent.round + 1, parent.block_hash, branch)
}

impl Network {
    /// Creates `member_count` members, starts them, and waits until all have a share.
    pub fn start(member_count: usize) -> Self {
        let mut network = Self::create(CURRENT_BINARY, member_count, None);
        network.start_nodes(0..member_count);
        network.wait_for_shares(0..member_count);
        network
    }

    /// Like [`Self::start`], where a pause of the chain is normal, and so lowers no margin.
    pub fn start_with_pauses(member_count: usize) -> Self {
        let mut network = Self::create(CURRENT_BINARY, member_count, None);
        for node in &network.nodes {
            node.edit_config(|config| config.max_block_interval_ms = Some(384_000));
        }
        network.start_nodes(0..member_count);
        network.wait_for_shares(0..member_count);
        network
    }

    /// Makes keys and a genesis file with `binary`. The peer ports are free ones, or start at `peer_port`.
    pub fn create(binary: &str, member_count: usize, peer_port: Option<u16>) -> Self {
        let ports = PortBlock::reserve();
        let peer_port = peer_port.unwrap_or(ports.base_port + 60);
        let network = Self::describe_nodes(binary, Workspace::new(), member_count, ports);
        let run_keygen = |index: usize, options: &str| {
            let (name, port) = (&network.nodes[index].name, peer_port + index as u16);
            network.run_binary(&format!("keygen --directory {name} --address 127.0.0.1:{port} {options}"));
        };
        (0..member_count).for_each(|index| run_keygen(index, ""));
        network.write_genesis();
        // Before 0.4.0, which has `--founder`, a joiner signed for no chain.
        run_keygen(
            member_count,
            if network.run_binary("keygen --help").contains("--founder") {
                "--genesis genesis.json --no-staker"
            } else {
                ""
            },
        );
        network.write_configs(peer_port);
        network
    }

    /// Creates `genesis.json` from the current identities of all nodes but the joiner.
    pub fn write_genesis(&self) {
        self.run_binary(&format!(
            "genesis --chain-id {CHAIN_ID} --epoch-length {EPOCH_LENGTH} --phase-window-ms 1000 \
             --round-interval-ms 1000 --output genesis.json {}",
            self.format_identity_paths(0..self.nodes.len() - 1)
        ));
    }

    /// Runs the current binary on the files that [`Self::create`] made in `workspace`.
    pub fn open(workspace: Workspace, member_count: usize, peer_port: u16) -> Self {
        let network = Self::describe_nodes(CURRENT_BINARY, workspace, member_count, PortBlock::reserve());
        network.write_configs(peer_port);
        network
    }

    fn describe_nodes(binary: &str, workspace: Workspace, member_count: usize, ports: PortBlock) -> Self {
        let describe_node = |index| {
            let (name, port) = (format!("validator-{index}"), ports.base_port + 2 * index as u16);
            let config_path = workspace.join(&name).join("node.toml");
            Node {
                command: [binary, "node", "--config", config_path.to_str().unwrap()].map(String::from).into(),
                data_directory: workspace.join(&name).join("data"),
                client_url: format!("http://127.0.0.1:{port}"),
                chain_url: format!("http://127.0.0.1:{}", port + 1),
                chain_token: format!("chain-token-of-{name}"),
                name,
                ..Node::default()
            }
        };
        let nodes: Vec<Node> = (0..=member_count).map(describe_node).collect();
        let processes = nodes.iter().map(|_| None).collect();
        Self { nodes, processes, workspace, binary: binary.into(), _ports: ports }
    }

    fn write_configs(&self, peer_port: u16) {
        for (node, port) in self.nodes.iter().zip(peer_port..) {
            let [client, chain] = [&node.client_url, &node.chain_url].map(|url| url.replace("http://", ""));
            // The tests read the health of members like a local Prometheus.
            let operators =
                if self.binary == CURRENT_BINARY { "operator_networks = ['127.0.0.0/8']\n" } else { "" };
            let config = format!(
                "{operators}genesis_file = '../genesis.json'\npeer_listen = '127.0.0.1:{port}'\n\
                 client_listen = '{client}'\nchain_listen = '{chain}'\n"
            );
            self.workspace.write_file(&format!("{}/node.toml", node.name), config);
            self.workspace.write_file(&format!("{}/chain-token", node.name), &node.chain_token);
        }
    }

    fn format_identity_paths(&self, indices: impl Iterator<Item = usize>) -> String {
        indices.map(|index| self.nodes[index].name.clone() + "/public-identity.json ").collect()
    }

    /// Returns the standard output of a command that must exit with 0.
    pub fn run_binary(&self, arguments: &str) -> String {
        let mut command = Command::new(&self.binary);
        let output = command.args(arguments.split_whitespace()).current_dir(self.workspace.join("")).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{command:?}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns the path of `name` in the directory of the validator `index`.
    pub fn locate_file(&self, index: usize, name: impl AsRef<Path>) -> PathBuf {
        self.workspace.join(&self.nodes[index].name).join(name)
    }

    pub fn read_transport_key(&self, index: usize) -> PeerId {
        read_identity_file(&self.locate_file(index, "identity.json")).unwrap().derive_peer_id()
    }

    /// Returns the files of the data directory's `subdirectory` whose names start with `prefix`.
    pub fn list_files(&self, index: usize, subdirectory: &str, prefix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.nodes[index].data_directory.join(subdirectory)).unwrap().flatten();
        let matches = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        // A file with an extension is still being written.
        let mut paths: Vec<_> =
            matches.map(|entry| entry.path()).filter(|path| path.extension().is_none()).collect();
        paths.sort();
        paths
    }

    /// Archives the files of a stopped network, for [`Self::open`].
    pub fn write_archive(&self, path: &Path) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut command = Command::new("tar");
        command.args(
            "--create --xz --exclude restart.log --sort name --numeric-owner --owner 0 --group 0 --file"
                .split(' '),
        );
        command.arg(path).arg(".").current_dir(self.workspace.join(""));
        assert!(command.status().unwrap().success());
        println!("wrote {}", path.display());
    }

    /// Starts the validators `indices`. The joiner gets the trust anchor from member 1.
    pub fn start_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            if index == self.nodes.len() - 1 {
                let [source, target] = [1, index].map(|index| self.locate_file(index, "anchor.json"));
                wait_until("member 1 has the anchor", TIMEOUT, || fs::copy(&source, &target).ok());
            }
            self.processes[index] = Some(self.nodes[index].restart());
        }
    }

    pub fn kill_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        for mut process in indices.into_iter().filter_map(|index| self.processes[index].take()) {
            process.stop(Signal::KILL);
        }
    }

    pub fn iterate_running_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().zip(&self.processes).filter_map(|(node, process)| process.as_ref().map(|_| node))
    }

    /// Submits `block` to every running validator.
    pub fn submit_block(&self, block: &Block) {
        self.iterate_running_nodes().for_each(|node| node.submit_block(block));
    }

    /// Runs `keygen --reuse-keys` with `options` for the validator `index`, and returns its new public identity.
    pub fn renew_identity(&self, index: usize, options: &str) -> Value {
        let command = format!("keygen --reuse-keys --directory {} {options}", self.nodes[index].name);
        serde_json::from_str(&self.run_binary(&command)).unwrap()
    }

    /// Submits the roster of epoch 1, which has the joiner, to every running validator.
    pub fn submit_roster(&self) {
        let joiner = self.nodes.len() - 1;
        self.submit_members(1, [joiner].into_iter().chain(1..joiner));
    }

    /// Submits the validators `indices` as the roster of `epoch` to every running validator.
    pub fn submit_members(&self, epoch: u64, indices: impl Iterator<Item = usize>) {
        let paths = self.format_identity_paths(indices);
        let roster: Value = serde_json::from_str(&self.run_binary(&format!("roster {paths}"))).unwrap();
        for node in self.iterate_running_nodes() {
            let (status, reply) = node.call_chain_api("PUT", &format!("/v1/rosters/{epoch}"), &roster);
            assert_eq!(status, 200, "{}: {reply}", node.name);
        }
    }

    /// Submits the main chain up to `height`, and waits until that is final.
    #[track_caller]
    pub fn finalize_height(&self, height: u64) {
        (1..=height).for_each(|height| self.submit_block(&derive_main_block(height)));
        self.wait_for_minimum("final_height", height);
    }

    /// Asserts that every running validator still has `final_height` after [`STALL_DURATION`].
    #[track_caller]
    pub fn assert_stalled(&self, final_height: Option<u64>) {
        std::thread::sleep(STALL_DURATION);
        for node in self.iterate_running_nodes() {
            let status = node.wait_for_status("answers", TIMEOUT, |_| true);
            assert_eq!(status["final_height"].as_u64(), final_height, "{}", node.name);
        }
    }

    #[track_caller]
    pub fn wait_for_seal(&self, epoch: u64) {
        self.wait_for_minimum("sealed_epoch", epoch);
    }

    /// Waits until each running validator is retired, or reports at least `minimum` in the status `field`.
    #[track_caller]
    fn wait_for_minimum(&self, field: &str, minimum: u64) {
        for node in self.iterate_running_nodes() {
            node.wait_for_status(&format!("has {field} {minimum}"), TIMEOUT, |status| {
                status[field].as_u64() >= Some(minimum) || status["state"] == "retired"
            });
        }
    }

    #[track_caller]
    pub fn wait_for_shares(&self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            self.nodes[index].wait_for_status("is active with a share", TIMEOUT, |status| {
                status["state"] == "active" && status["has_share"] == true
            });
        }
    }

    /// Returns the verified certificates of the validator `index`, up to `height`.
    #[track_caller]
    pub fn fetch_chain(&self, index: usize, height: u64) -> Vec<OracleCertificate> {
        let oracle = Oracle::load(&self.locate_file(1, "anchor.json"));
        fetch_chain(&self.nodes[index].client_url, &oracle, 1..=height)
    }
}

impl Drop for Network {
    /// Unlike the `SIGINT` of [`Process`], this also ends a paused process.
    fn drop(&mut self) {
        self.kill_nodes(0..self.nodes.len());
    }
}
