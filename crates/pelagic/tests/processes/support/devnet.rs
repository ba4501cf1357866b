//! A running `pelagic devnet`.

use std::ops::RangeInclusive;
use std::path::Path;

use rustix::process::Signal;
use serde::Deserialize;

use super::node::{Node, fetch_chain};
use super::oracle::{Oracle, OracleCertificate};
use super::process::{Process, Workspace, send_signal};
use super::{PortBlock, TIMEOUT, wait_until};

#[derive(Deserialize)]
pub struct Manifest {
    pub genesis_time_ms: Option<u64>,
    pub round_interval_ms: u64,
    pub client_url: Option<String>,
    pub nodes: Vec<Node>,
}

pub fn read_manifest(directory: &Path) -> Manifest {
    serde_json::from_slice(&std::fs::read(directory.join("devnet.json")).unwrap()).unwrap()
}

/// The fields drop in order: the process stops before its directory and ports are released.
pub struct Devnet {
    pub process: Process,
    pub oracle: Oracle,
    pub workspace: Workspace,
    pub ports: PortBlock,
}

impl Devnet {
    /// Starts a devnet in the default directory, and waits for its genesis ceremony.
    pub fn start(options: &str) -> Self {
        Self::start_program(Path::new(env!("CARGO_BIN_EXE_pelagic")), options)
    }

    pub fn start_program(program: &Path, options: &str) -> Self {
        let (workspace, ports) = (Workspace::new(), PortBlock::reserve());
        let arguments = format!("devnet --base-port {} {options}", ports.base_port);
        let mut process = Process::spawn(
            workspace.build_program_command(program, &arguments),
            &workspace.join("devnet.log"),
        );
        process.wait_for_output("trust anchor");
        Self { process, oracle: Oracle::load(&workspace.join("devnet/anchor.json")), workspace, ports }
    }

    /// Runs `pelagic devnet` again, with no options.
    pub fn resume(&mut self) {
        self.process = self.workspace.spawn_command("devnet", "resumed.log");
        self.process.wait_for_output("trust anchor");
    }

    pub fn read_manifest(&self) -> Manifest {
        read_manifest(&self.workspace.join("devnet"))
    }

    pub fn list_nodes(&self) -> Vec<Node> {
        self.read_manifest().nodes
    }

    #[track_caller]
    pub fn fetch_chain(&self, node: &Node, heights: RangeInclusive<u64>) -> Vec<OracleCertificate> {
        fetch_chain(&node.client_url, &self.oracle, heights)
    }

    /// Kills `node`, and waits until `devnet.json` says so.
    pub fn kill_node(&self, node: &Node) {
        send_signal(node.pid, Signal::KILL);
        wait_until("devnet.json shows the exit", TIMEOUT, || {
            self.list_nodes().into_iter().find(|entry| entry.name == node.name && entry.exited)
        });
    }

    /// Waits until `handoff_count` handoffs have replaced one member each, and the leavers are gone.
    pub fn wait_for_handoffs(&self, handoff_count: usize) -> Vec<Node> {
        for handoff in 1..=handoff_count {
            let first_member = format!("validator-{handoff:04}");
            wait_until(&format!("handoff {handoff} ends"), TIMEOUT, || {
                (self.list_nodes()[0].name >= first_member).then_some(())
            });
        }
        self.list_nodes()
    }

    /// Returns the `height block_hash digest` lines of a stopped node.
    pub fn audit_node(&self, node: &Node) -> Vec<String> {
        let arguments = format!("audit --list --data-directory devnet/validators/{}/data", node.name);
        self.workspace.expect_success(&arguments).lines().map(String::from).collect()
    }
}

pub fn format_audit_line(certificate: &OracleCertificate) -> String {
    format!(
        "{} {} {}",
        certificate.height,
        hex::encode(certificate.block_hash),
        hex::encode(certificate.digest)
    )
}
