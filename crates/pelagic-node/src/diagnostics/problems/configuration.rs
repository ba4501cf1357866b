//! Problems of this node's identity, anchor, wire version, configuration file and upgrade.

use std::time::Duration;

use pelagic_protocol::{State, StatusReport};

use super::Observations;

/// A refused process dials again at least twice in this time.
const DUPLICATE_DURATION: Duration = Duration::from_secs(60);

impl Observations {
    pub(super) fn check_duplicate(&self) -> Option<String> {
        let report = self.duplicate.filter(|report| report.received_at.elapsed() < DUPLICATE_DURATION)?;
        let recipient = report.peer.map_or_else(|| "this node".into(), |peer| format!("peer {peer}"));
        Some(format!(
            "another process with this identity_file connected to {recipient} {} s ago, whose log has its address; \
             stop one of the two, and if the other is not yours, replace the keys",
            report.received_at.elapsed().as_secs()
        ))
    }

    pub(super) fn check_anchor(&self) -> Option<String> {
        let peer_count = self.other_anchor_count;
        (peer_count + self.quorum > self.status.committee_size.into()).then(|| {
            format!(
                "this node's anchor_file is wrong: {peer_count} members have another group_public_key. Stop the node, \
                 replace that file, and remove only anchor.json and history/ from data_directory"
            )
        })
    }

    /// A node without a final height knows only the genesis members, which may all have left.
    pub(super) fn check_seeds(&self, other_count: usize, difference: &str) -> Option<String> {
        let (StatusReport { state, final_height, .. }, seed_count) = (&self.status, self.seeds.total_count);
        (*state == State::Recovering && final_height.is_none() && other_count * 2 > seed_count).then(|| {
            format!("{other_count} of the {seed_count} seeds that have answered have another {difference}")
        })
    }

    pub(super) fn check_wire_version(&self) -> Option<String> {
        let peer_count = self.other_version_count;
        (self.reachable_count < self.quorum && peer_count + self.quorum > self.status.committee_size.into()).then(|| {
            format!("{peer_count} members have another wire version, so this node's has no quorum; the log names both versions")
        })
    }

    pub(super) fn check_config(&self) -> Option<String> {
        Some(format!(
            "{}; this node keeps its previous settings, but its next start may fail. Correct the configuration \
             file, and reload",
            self.upgrade_problems.config_error.as_ref()?
        ))
    }

    pub(super) fn check_upgrade(&self) -> Option<String> {
        Some(format!(
            "{}, so this node keeps its wire version; compare the upgrade column of `pelagic members`, correct \
             upgrade_height, and reload; or run upgrade_binary itself if the network has upgraded",
            self.upgrade_problems.overdue?
        ))
    }
}
