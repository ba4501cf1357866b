//! The validator processes of one host.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::TcpListener;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pelagic_node::NodeConfig;
use tokio::time::{Instant, sleep};

use crate::deployment::{Deployment, list_listen_addresses};
use crate::manifest::NodeEntry;
use crate::process::{ChildProcess, stop_processes};

/// How long the nodes of a killed supervisor may take to end. A starting node first completes its syncs.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// A process that ends may release its ports after its locks.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Node {
    entry: NodeEntry,
    process: ChildProcess,
}

/// Every validator that has been started and has not retired, whether or not its process still runs.
#[derive(Default)]
pub(super) struct NodeSet {
    nodes: BTreeMap<u32, Node>,
}

impl NodeSet {
    pub(super) fn start_node(&mut self, deployment: &Deployment, validator: u32) -> Result<&NodeEntry> {
        let mut entry = deployment.get_node_entry(validator)?;
        let process = ChildProcess::spawn_supervised(&entry.command, &entry.log_file)?;
        entry.pid = process.get_pid();
        Ok(&self.nodes.entry(validator).insert_entry(Node { entry, process }).into_mut().entry)
    }

    pub(super) fn contains_node(&self, validator: u32) -> bool {
        self.nodes.contains_key(&validator)
    }

    pub(super) fn iterate_entries(&self) -> impl Iterator<Item = (u32, &NodeEntry)> {
        self.nodes.iter().map(|(validator, node)| (*validator, &node.entry))
    }

    /// Returns the nodes whose process has ended since the last call.
    pub(super) fn reap_exited_nodes(&mut self) -> Vec<(NodeEntry, ExitStatus)> {
        let running_nodes = self.nodes.values_mut().filter(|node| !node.entry.exited);
        let reap_node = |node: &mut Node| {
            let status = node.process.poll_exit()?;
            node.entry.exited = true;
            Some((node.entry.clone(), status))
        };
        running_nodes.filter_map(reap_node).collect()
    }

    /// Returns whether every process ended by itself with an error, as opposed to being killed.
    pub(super) fn have_all_failed(&mut self) -> bool {
        let has_failed = |status: ExitStatus| status.code().is_some_and(|code| code != 0);
        !self.nodes.is_empty()
            && self.nodes.values_mut().all(|node| node.process.poll_exit().is_some_and(has_failed))
    }

    pub(super) async fn remove_nodes(&mut self, validators: &[u32]) {
        let nodes = validators.iter().filter_map(|validator| self.nodes.remove(validator));
        stop_processes(nodes.map(|node| node.process).collect()).await;
    }

    /// Stops every process and returns the final entries.
    pub(super) async fn stop_nodes(self) -> Vec<NodeEntry> {
        let (entries, processes) = self
            .nodes
            .into_values()
            .map(|node| (NodeEntry { exited: true, ..node.entry }, node.process))
            .unzip();
        stop_processes(processes).await;
        entries
    }
}

/// Waits for the previous processes of `validators` to end. Fails with the name of the first log file, data
/// directory or port that stays in use.
pub(super) async fn wait_for_resources(deployment: &Deployment, validators: &[u32]) -> Result<()> {
    let exit_deadline = Instant::now() + EXIT_TIMEOUT;
    for &validator in validators {
        let entry = deployment.get_node_entry(validator)?;
        // A supervised process locks `log_file` from its start. Any other node locks only `data_directory`.
        for path in [&entry.log_file, &entry.data_directory] {
            while File::open(path).is_ok_and(|file| file.try_lock().is_err()) {
                ensure!(Instant::now() < exit_deadline, "{} is in use by another process", path.display());
                tracing::debug!(path = %path.display(), "waiting for the lock");
                sleep(RELEASE_POLL_INTERVAL).await;
            }
        }
    }
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    for &validator in validators {
        let path = deployment.get_config_path(validator);
        for address in list_listen_addresses(&NodeConfig::load(&path)?) {
            while let Err(error) = TcpListener::bind(address) {
                if Instant::now() >= deadline {
                    return Err(error).with_context(|| {
                        format!("cannot listen on {address}, as {} requires", path.display())
                    });
                }
                sleep(RELEASE_POLL_INTERVAL).await;
            }
        }
    }
    Ok(())
}
