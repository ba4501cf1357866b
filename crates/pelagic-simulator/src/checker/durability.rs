//! P4: the synced copies of each final height.

use super::certificates::Ledger;
use super::control_log::ControlLog;
use crate::cluster::Cluster;

/// Checks that of the `q` acknowledgements of each final height from `first_height`, all but the faulty ones have a
/// synced copy.
pub(super) fn check_durability(cluster: Cluster<'_>, log: &ControlLog, ledger: &Ledger, first_height: u64) {
    let correct = cluster.nodes.iter().filter(|node| !node.is_faulty());
    let disks: Vec<_> = correct.map(|node| node.disk.lock_contents()).collect();
    for height in first_height..=ledger.get_final_height().unwrap_or(0) {
        let committee = log.get_committee(cluster.genesis.schedule.compute_epoch(height));
        let committee = committee.expect("P3: a height is signed before its epoch is sealed");
        let expected = committee.get_quorum() - cluster.nodes.count_faulty_members(committee);
        let copy_count = disks.iter().filter(|disk| disk.has_kept_certificate(height)).count();
        assert!(
            copy_count >= expected,
            "P4: final height {height} has {copy_count} synced copies on correct nodes; expected {expected}"
        );
    }
}
