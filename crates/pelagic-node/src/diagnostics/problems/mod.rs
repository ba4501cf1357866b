//! Derives a node's problems from what it observes. `docs/operations.md` gives the response to each.

mod chain_node;
mod configuration;
mod finality;
mod network;
mod readiness;
#[cfg(test)]
mod tests;

use std::time::Duration;

use pelagic_protocol::{FeedTiming, State, StatusReport};
use pelagic_transport::DuplicateReport;

use super::chain_feed::FeedReport;
use crate::runtime::peer_checks::AnnouncementCounts;
use crate::runtime::upgrade::UpgradeProblems;
use crate::telemetry::warnings::Problem;

const BACKFILLING: &str = "backfilling";
pub(super) const BEHIND: &str = "behind";
const CATCHING_UP: &str = "catching_up";
pub(super) const DISK_STALLED: &str = "disk_stalled";
const JOINING: &str = "joining";
const NO_KEY: &str = "no_key";
const NO_SHARE: &str = "no_share";
const RESTORING: &str = "restoring";
const CONFIG_REFUSED: &str = "config_refused";
const DUPLICATE_IDENTITY: &str = "duplicate_identity";
const SENTRY_DOWN: &str = "sentry_down";
const UPGRADE_OVERDUE: &str = "upgrade_overdue";
pub(crate) const VAULT_FAILING: &str = "vault_failing";
pub(crate) const VAULT_MESSAGE: &str = "wrapping_key_command fails, so this process may have the only copy of its share; do not stop it, and repair the vault. The log has the error";

impl Problem {
    /// Maintenance waits for readiness, and no wait changes the configuration of a node that signs.
    pub(crate) fn affects_readiness(&self) -> bool {
        ![UPGRADE_OVERDUE, CONFIG_REFUSED, DUPLICATE_IDENTITY, SENTRY_DOWN].contains(&self.code)
    }
}

pub(super) fn compute_next_height(status: &StatusReport) -> u64 {
    status.final_height.map_or(status.handoff_height + 1 - status.epoch_length, |height| height + 1)
}

pub(super) struct Observations {
    pub(super) status: StatusReport,
    pub(super) quorum: usize,
    pub(super) timing: FeedTiming,
    /// The time since the block that awaits finality was submitted.
    pub(super) finality_lag: Duration,
    pub(super) feed: FeedReport,
    /// For how long that block has been the next one.
    pub(super) wait_duration: Duration,
    /// The time since the final height changed.
    pub(super) final_age: Duration,
    /// With this node.
    pub(super) reachable_count: usize,
    /// This and the next count only members, of which at most `f` can be wrong.
    pub(super) other_version_count: usize,
    pub(super) other_anchor_count: usize,
    pub(super) seeds: AnnouncementCounts,
    pub(super) duplicate: Option<DuplicateReport>,
    pub(super) sentry_faults: Vec<String>,
    pub(super) upgrade_problems: UpgradeProblems,
}

/// Returns the message of a problem, if it exists.
type Check = fn(&Observations) -> Option<String>;

/// Each code with its check. Causes precede their effects, because `/readyz` reports the first code.
pub(super) const CHECKS: &[(&str, Check)] = &[
    (VAULT_FAILING, |node| node.check_unready_reasons(VAULT_FAILING)),
    (DISK_STALLED, |node| node.check_unready_reasons(DISK_STALLED)),
    ("wrong_anchor", |node| {
        let difference = "group_public_key; compare anchor_file with a copy that you trust";
        node.check_anchor().or_else(|| node.check_seeds(node.seeds.other_anchor_count, difference))
    }),
    ("wrong_wire_version", |node| {
        let difference = "wire version; the log names both versions";
        node.check_wire_version().or_else(|| node.check_seeds(node.seeds.other_version_count, difference))
    }),
    (DUPLICATE_IDENTITY, Observations::check_duplicate),
    (SENTRY_DOWN, |node| (!node.sentry_faults.is_empty()).then(|| node.sentry_faults.join("; "))),
    ("anchor_required", Observations::check_missing_anchor),
    (CATCHING_UP, |node| node.check_unready_reasons(CATCHING_UP)),
    ("no_quorum", Observations::check_quorum),
    (BEHIND, |node| node.check_lag().or_else(|| node.check_unready_reasons(BEHIND))),
    (NO_SHARE, |node| node.check_unready_reasons(NO_SHARE)),
    (NO_KEY, |node| node.check_unready_reasons(NO_KEY)),
    ("chain_diverged", |node| node.check_version().or_else(|| node.check_branch())),
    ("no_blocks", |node| node.check_blocks().or_else(|| node.check_first_block())),
    ("late_blocks", Observations::check_late_blocks),
    ("roster_mismatch", Observations::check_roster),
    ("stalled", Observations::check_finality),
    ("slow_finality", Observations::check_finality_lag),
    (BACKFILLING, |node| node.check_unready_reasons(BACKFILLING)),
    (RESTORING, |node| node.check_unready_reasons(RESTORING)),
    (JOINING, |node| node.check_unready_reasons(JOINING)),
    (UPGRADE_OVERDUE, Observations::check_upgrade),
    (CONFIG_REFUSED, Observations::check_config),
];

impl Observations {
    pub(super) fn list_problems(&self) -> Vec<Problem> {
        CHECKS.iter().filter_map(|(code, check)| Some(Problem { code, message: check(self)? })).collect()
    }

    fn is_stalled(&self) -> bool {
        self.is_certifying() && self.wait_duration >= self.timing.timeout
    }

    fn is_certifying(&self) -> bool {
        self.status.state == State::Active && self.status.member_index.is_some()
    }
}
