//! Runs validators with a fault of `faults.c`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::network::Network;
use super::process::Workspace;

/// Compiles the library with `fault`. Returns its path, and its trigger.
pub fn compile_fault(workspace: &Workspace, fault: &str) -> [PathBuf; 2] {
    let [library, trigger_path] = ["faults.so", "trigger"].map(|name| workspace.join(name));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/support/faults.c");
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", &format!("-DFAULT={fault}"), "-o"]).args([&library, &source]);
    assert!(command.status().unwrap().success());
    [library, trigger_path]
}

/// Restarts the validators `indices` with `fault`. Returns its trigger.
pub fn restart_with_fault(network: &mut Network, indices: Range<usize>, fault: &str) -> PathBuf {
    let [library, trigger_path] = compile_fault(&network.workspace, fault);
    network.kill_nodes(indices.clone());
    for node in &mut network.nodes[indices.clone()] {
        let variables = [("LD_PRELOAD", &library), ("FAULT_TRIGGER_PATH", &trigger_path)];
        let assignments = variables.map(|(name, path)| format!("{name}={}", path.display()));
        node.command.splice(..0, ["env".into()].into_iter().chain(assignments));
    }
    network.start_nodes(indices.clone());
    network.wait_for_shares(indices);
    trigger_path
}
