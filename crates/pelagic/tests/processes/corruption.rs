//! Every file of a data directory, damaged in turn.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use pelagic_node::files::BLOCK_SIZE;
use serde_json::json;

use crate::support::network::{Network, derive_main_block};
use crate::support::node::fetch_json;
use crate::support::{TIMEOUT, wait_until};

const FINAL_HEIGHT: u64 = 3;

#[derive(Debug, Clone, Copy)]
enum Damage {
    FlipMiddleByte,
    /// In a journal, this is in the last commit.
    FlipLastNonzeroByte,
    Zero,
    Truncate,
    Empty,
    Remove,
}

impl Damage {
    const ALL: [Self; 6] = [
        Self::FlipMiddleByte,
        Self::FlipLastNonzeroByte,
        Self::Zero,
        Self::Truncate,
        Self::Empty,
        Self::Remove,
    ];

    fn apply_to_file(self, path: &Path) {
        let mut content = fs::read(path).unwrap();
        let find_last_offset = |bytes: &[u8]| bytes.iter().rposition(|byte| *byte != 0);
        let mut last_offset = find_last_offset(&content).unwrap_or(0);
        if path.ends_with("journal-0") || path.ends_with("journal-1") {
            // The last block in use is the trailer, which follows the last entry.
            last_offset =
                find_last_offset(&content[..last_offset - last_offset % BLOCK_SIZE]).unwrap_or(last_offset);
        }
        match self {
            Self::FlipMiddleByte => content[last_offset / 2] ^= 0x80,
            Self::FlipLastNonzeroByte => content[last_offset] ^= 0x80,
            Self::Zero => content.fill(0),
            Self::Truncate => content.truncate(last_offset / 2),
            Self::Empty => content.clear(),
            Self::Remove => return fs::remove_file(path).unwrap(),
        }
        fs::write(path, content).unwrap();
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn copy_directory(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("--archive").arg(source).arg(target).status().unwrap().success());
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn node_recovers_everything_or_names_the_damaged_file() {
    let mut network = Network::start(4);
    network.submit_roster();
    network.finalize_height(FINAL_HEIGHT);
    // No peer has this block, so only the journal can restore it.
    let block = derive_main_block(FINAL_HEIGHT + 2);
    network.nodes[0].submit_block(&block);
    network.kill_nodes([0]);
    let (node, intact_copy) = (network.nodes[0].clone(), network.workspace.join("intact"));
    copy_directory(&node.data_directory, &intact_copy);
    let mut paths = list_files(&node.data_directory);
    paths.retain(|path| path.extension().is_none_or(|extension| extension != "tmp"));
    paths.retain(|path| path.metadata().unwrap().len() > 0);
    // The secrets come last, because the loss of a share starts a refresh.
    paths.sort();
    assert!(paths.len() >= 12, "{paths:?}");

    for (path, damage) in paths.iter().flat_map(|path| Damage::ALL.map(|damage| (path, damage))) {
        println!("{damage:?}: {}", path.display());
        fs::remove_dir_all(&node.data_directory).unwrap();
        copy_directory(&intact_copy, &node.data_directory);
        damage.apply_to_file(path);
        network.start_nodes([0]);
        let process = network.processes[0].as_mut().unwrap();
        let exit_status = wait_until("the node recovers or exits", TIMEOUT, || {
            let status = fetch_json(&format!("{}/v1/status", node.client_url));
            let is_active = status.is_some_and(|status| status["state"] == "active");
            if is_active { Some(None) } else { process.poll_exit().map(Some) }
        });
        if let Some(exit_status) = exit_status {
            let log = process.read_log();
            assert!(
                exit_status.code() == Some(1) && log.contains(path.to_str().unwrap()),
                "{exit_status}: {log}"
            );
        } else {
            network.fetch_chain(0, FINAL_HEIGHT);
            assert_eq!(json!(node.list_blocks()), json!([block]));
        }
        network.kill_nodes([0]);
    }
}

#[test]
fn final_height_does_not_fall_at_a_start_without_the_newest_records() {
    const HEIGHT: u64 = 40;
    let mut network = Network::start(4);
    (1..=HEIGHT).for_each(|height| network.finalize_height(height));
    network.fetch_chain(0, HEIGHT);
    network.kill_nodes(0..4);
    let anchor = pelagic_node::files::read_anchor_file(&network.locate_file(0, "anchor.json")).unwrap();
    let history = pelagic_history::History::open(network.locate_file(0, "data/history"), &anchor).unwrap();
    let path = network.locate_file(0, "data/history/certificates-v1-256.bin");
    let lower = [1, 2, 3, 4].map(|height| history.read_certificate(height).unwrap().unwrap());
    fs::write(&path, vec![0x5a; fs::read(&path).unwrap().len()]).unwrap();
    assert!(history.read_range(1, HEIGHT as usize).unwrap().is_empty());
    // These syncs of a partial repair overwrite every copy of the newest records.
    for (index, certificate) in lower.chunks(1).enumerate() {
        history.insert(certificate).unwrap();
        if index < 2 { history.sync() } else { history.sync_as_writer() }.unwrap();
    }
    drop(history);
    network.start_nodes([0]);
    assert_eq!(network.nodes[0].wait_for_status("answers", TIMEOUT, |_| true)["final_height"], HEIGHT);
}
