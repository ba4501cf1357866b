//! P4: the synced copies of each final height.

use std::collections::BTreeSet;

use pelagic_protocol::types::record::Record;
use pelagic_protocol::{JournalWrite, State};

use super::certificates::Ledger;
use super::control_log::ControlLog;
use crate::cluster::Cluster;

#[derive(Default)]
pub(super) struct Durability {
    /// The nodes that have recovered with unsynced heights, and have not written their journals since.
    unsynced_nodes: BTreeSet<usize>,
    /// The nodes whose operators may delete their data.
    retired: BTreeSet<usize>,
}

impl Durability {
    pub fn record_start(&mut self, index: usize) {
        self.unsynced_nodes.remove(&index);
    }

    pub fn record_recovery(&mut self, cluster: Cluster<'_>, index: usize) {
        let node = &cluster.nodes[index];
        if !node.is_dishonest() && !node.list_unsynced_heights().is_empty() {
            self.unsynced_nodes.insert(index);
        }
    }

    /// Checks that the first `write` after a recovery syncs the heights that it has fetched, and has a checkpoint.
    pub fn check_write(&mut self, index: usize, write: &JournalWrite) {
        let needs_sync = self.unsynced_nodes.remove(&index);
        assert!(
            write.sync_history || !needs_sync,
            "S6: node {index} did not sync its history after recovery"
        );
        let is_checkpoint = |record: &Vec<u8>| matches!(borsh::from_slice(record), Ok(Record::Checkpoint(_)));
        assert!(
            !needs_sync || write.records.iter().any(is_checkpoint),
            "S6: node {index} wrote no checkpoint after recovery"
        );
    }

    /// Takes note of the `state` that node `index` reports. Returns whether it has just retired.
    pub fn record_state(&mut self, index: usize, state: State) -> bool {
        if matches!(state, State::Joining | State::Active) {
            self.retired.remove(&index);
        }
        state == State::Retired && self.retired.insert(index)
    }

    /// The operator of a node that returns in a roster keeps its data.
    pub fn record_listing(&mut self, index: usize) {
        self.retired.remove(&index);
    }

    /// Checks each final height from `first_height`. Of its `q` acknowledgements, all but the faulty ones must still
    /// have a synced copy, and so must as many correct nodes that have not retired. The faulty members of a
    /// later committee may falsely claim to hold the copies of a leaver.
    pub fn check_copies(&self, cluster: Cluster<'_>, log: &ControlLog, ledger: &Ledger, first_height: u64) {
        let correct = cluster.nodes.iter().filter(|node| !node.is_faulty());
        let disks: Vec<_> =
            correct.map(|node| (self.retired.contains(&node.id.index), node.disk.lock_contents())).collect();
        let committees = log.get_committees().iter();
        let signer_counts: Vec<usize> = committees
            .map(|committee| {
                committee.get_quorum().saturating_sub(cluster.nodes.count_faulty_members(committee))
            })
            .collect();
        for height in first_height..=ledger.get_final_height().unwrap_or(0) {
            let signer_counts = &signer_counts[cluster.genesis.schedule.compute_epoch(height) as usize + 1..];
            let holders = disks.iter().filter(|(_, disk)| disk.has_kept_certificate(height));
            let (copy_count, expected) = (holders.clone().count(), signer_counts[0]);
            assert!(
                copy_count >= expected,
                "P4: final height {height} has {copy_count} synced copies on correct nodes; expected {expected}"
            );
            let copy_count = holders.filter(|(has_retired, _)| !has_retired).count();
            let expected = signer_counts.iter().copied().fold(expected, usize::min);
            assert!(
                copy_count >= expected,
                "P4: final height {height} has {copy_count} synced copies outside retired nodes; expected {expected}"
            );
        }
    }
}
