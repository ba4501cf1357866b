//! Derives a node's problems from what it observes. `docs/operations.md` gives the response to each.

use std::time::Duration;

use pelagic_protocol::{Deficit, RosterMismatch, State, StatusReport};
use serde::Serialize;

use super::chain_feed::FeedReport;
use crate::runtime::peer_checks::AnnouncementCounts;
use crate::runtime::upgrade::UpgradeProblems;

/// By how many heights this node, or its chain node, may trail the committee.
const MAX_LAG_HEIGHT_COUNT: u64 = 16;
const BACKFILLING: &str = "backfilling";
const BEHIND: &str = "behind";
const CATCHING_UP: &str = "catching_up";
const DISK_STALLED: &str = "disk_stalled";
const JOINING: &str = "joining";
const NO_KEY: &str = "no_key";
const NO_SHARE: &str = "no_share";
const RESTORING: &str = "restoring";
const CONFIG_REFUSED: &str = "config_refused";
const UPGRADE_OVERDUE: &str = "upgrade_overdue";

/// A state that stops this member from signing, the chain from finalizing, or the next handoff, or that endangers
/// its share.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct Problem {
    pub(crate) code: &'static str,
    pub(crate) message: String,
}

impl Problem {
    /// Maintenance waits for readiness, and no wait changes the configuration of a node that signs.
    pub(crate) fn affects_readiness(&self) -> bool {
        ![UPGRADE_OVERDUE, CONFIG_REFUSED].contains(&self.code)
    }
}

pub(super) fn compute_next_height(status: &StatusReport) -> u64 {
    status.final_height.map_or(status.handoff_height + 1 - status.epoch_length, |height| height + 1)
}

pub(super) struct Observations {
    pub(super) status: StatusReport,
    pub(super) quorum: usize,
    /// By how much a block or its finality may be overdue.
    pub(super) timeout: Duration,
    pub(super) round_interval: Duration,
    pub(super) max_block_interval: Duration,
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
    pub(super) upgrade_problems: UpgradeProblems,
}

/// Returns the message of a problem, if it exists.
type Check = fn(&Observations) -> Option<String>;

/// Each code with its check. Causes precede their effects, because `/readyz` reports the first code.
pub(super) const CHECKS: &[(&str, Check)] = &[
    (DISK_STALLED, |node| node.check_deficits(DISK_STALLED)),
    ("wrong_anchor", |node| {
        let difference = "group_public_key; compare anchor_file with a copy that you trust";
        node.check_anchor().or_else(|| node.check_seeds(node.seeds.other_anchor_count, difference))
    }),
    ("wrong_wire_version", |node| {
        let difference = "wire version; the log names both versions";
        node.check_wire_version().or_else(|| node.check_seeds(node.seeds.other_version_count, difference))
    }),
    (CATCHING_UP, |node| node.check_deficits(CATCHING_UP)),
    ("no_quorum", Observations::check_quorum),
    (BEHIND, |node| node.check_lag().or_else(|| node.check_deficits(BEHIND))),
    (NO_SHARE, |node| node.check_deficits(NO_SHARE)),
    (NO_KEY, |node| node.check_deficits(NO_KEY)),
    ("chain_diverged", |node| node.check_version().or_else(|| node.check_branch())),
    ("no_blocks", |node| node.check_blocks().or_else(|| node.check_first_block())),
    ("roster_mismatch", Observations::check_roster),
    ("stalled", Observations::check_finality),
    ("slow_finality", Observations::check_finality_lag),
    (BACKFILLING, |node| node.check_deficits(BACKFILLING)),
    (RESTORING, |node| node.check_deficits(RESTORING)),
    (JOINING, |node| node.check_deficits(JOINING)),
    (UPGRADE_OVERDUE, Observations::check_upgrade),
    (CONFIG_REFUSED, Observations::check_config),
];

impl Observations {
    pub(super) fn list_problems(&self) -> Vec<Problem> {
        CHECKS.iter().filter_map(|(code, check)| Some(Problem { code, message: check(self)? })).collect()
    }

    fn is_stalled(&self) -> bool {
        self.is_certifying() && self.wait_duration >= self.timeout
    }

    fn is_certifying(&self) -> bool {
        self.status.state == State::Active && self.status.member_index.is_some()
    }

    fn check_anchor(&self) -> Option<String> {
        let peer_count = self.other_anchor_count;
        (peer_count + self.quorum > self.status.committee_size.into()).then(|| {
            format!(
                "this node's anchor_file is wrong: {peer_count} members have another group_public_key. Stop the node, \
                 replace that file, and remove only anchor.json and history/ from data_directory"
            )
        })
    }

    /// A node without a final height knows only the genesis members, which may all have left.
    fn check_seeds(&self, other_count: usize, difference: &str) -> Option<String> {
        let (StatusReport { state, final_height, .. }, seed_count) = (&self.status, self.seeds.total_count);
        (*state == State::Recovering && final_height.is_none() && other_count * 2 > seed_count).then(|| {
            format!("{other_count} of the {seed_count} seeds that have answered have another {difference}")
        })
    }

    fn check_wire_version(&self) -> Option<String> {
        let peer_count = self.other_version_count;
        (self.reachable_count < self.quorum && peer_count + self.quorum > self.status.committee_size.into()).then(|| {
            format!("{peer_count} members have another wire version, so this node's has no quorum; the log names both versions")
        })
    }

    fn check_config(&self) -> Option<String> {
        Some(format!(
            "{}; this node keeps its previous settings, but its next start may fail. Correct the configuration \
             file, and reload",
            self.upgrade_problems.config_error.as_ref()?
        ))
    }

    fn check_upgrade(&self) -> Option<String> {
        Some(format!(
            "{}, so this node keeps its wire version; compare the upgrade column of `pelagic members`, correct \
             upgrade_height, and reload; or run upgrade_binary itself if the network has upgraded",
            self.upgrade_problems.overdue?
        ))
    }

    fn describe_recovery(&self) -> String {
        if self.status.symptoms.awaits_next_committee {
            let (epoch, quorum) = (self.status.epoch, self.quorum);
            return format!(
                "this node signs in epoch {epoch}, and awaits the state of {quorum} share holders of the committee of \
                 epoch {}, which cannot certify without them; start its absent members and joiners",
                epoch + 1
            );
        }
        let activity = match self.status.state {
            State::Recovering if self.status.sealed_epoch.is_none() => {
                "this node awaits the state of a quorum; if the chain already runs, it needs anchor_file and current \
                 members in seeds"
            }
            State::Recovering => {
                "this node awaits the state of a quorum, and of f + 1 intact journals if it lost its own"
            }
            _ => "the genesis ceremony is unfinished",
        };
        // A node in these states sends no probes.
        format!("{activity}; {}", self.describe_reachability("connected"))
    }

    fn describe_reachability(&self, criterion: &str) -> String {
        let Self { quorum, other_version_count, status: StatusReport { committee_size, .. }, .. } = self;
        let reachable_count = self.reachable_count.min((*committee_size).into());
        let counts = format!(
            "{reachable_count} of {committee_size} members are {criterion}, and the quorum is {quorum}"
        );
        match other_version_count {
            0 => counts,
            _ => format!("{counts}; {other_version_count} have another wire version"),
        }
    }

    fn check_quorum(&self) -> Option<String> {
        let quorum = self.quorum;
        let margin = self.status.share_holder_margin + self.status.symptoms.unrestored_holder_count as i32;
        // A joiner or leaver that follows the chain needs no connections to a quorum yet.
        let needs_quorum = self.is_certifying()
            || (matches!(self.status.state, State::Joining | State::Active)
                && self.final_age >= self.timeout);
        if needs_quorum && self.reachable_count < quorum {
            let advice = match self.status.symptoms.has_silent_streams {
                true => "; if the others run, check that the peer port is open for TCP",
                false => "",
            };
            return Some(self.describe_reachability("reachable") + advice);
        }
        if self.status.symptoms.has_silent_streams
            && matches!(self.status.state, State::Joining | State::Active)
        {
            return Some(
                "few members have answered the last heartbeats over TCP, so this node can take part in no ceremony; check \
                 that its peer port is open for TCP"
                    .into(),
            );
        }
        ((self.is_stalled() || (needs_quorum && !self.is_certifying())) && margin < 0).then(|| {
            let holder_count = quorum as i32 + margin;
            format!(
                "{holder_count} members report a share, and the quorum is {quorum}; delete no data directory"
            )
        })
    }

    fn check_lag(&self) -> Option<String> {
        let height_count = self.status.symptoms.lag_height_count;
        (height_count > MAX_LAG_HEIGHT_COUNT)
            .then(|| format!("this node is {height_count} heights behind the committee"))
    }

    /// Returns the message of the first deficit that has this `code`.
    fn check_deficits(&self, code: &str) -> Option<String> {
        let mut problems =
            self.status.symptoms.deficits.iter().map(|deficit| self.describe_deficit(*deficit));
        Some(problems.find(|problem| problem.code == code)?.message)
    }

    /// Every deficit is a problem that affects readiness, so a node is ready only while it is restored.
    fn describe_deficit(&self, deficit: Deficit) -> Problem {
        let describe_key = |role: &str| {
            format!(
                "this node lacks the decryption key that {role}; it awaits a refresh or handoff with a new key"
            )
        };
        let (code, message) = match deficit {
            Deficit::UnfinishedRecovery => (CATCHING_UP, self.describe_recovery()),
            Deficit::StalledJournal => (DISK_STALLED, "a write of the journal has not ended for several seconds, so this node signs nothing; check the disk".into()),
            Deficit::StalledStorage => (DISK_STALLED, "an access to the data directory has not ended for 15 s, so this node can store no new share; check the disk".into()),
            Deficit::StalledJob => (BEHIND, "a job of the storage thread has not ended for 15 s, although no file access hangs, so this node cannot catch up or store a new share; check the load of the processor and the disk".into()),
            Deficit::OutdatedLog => (BEHIND, format!("this node has not stored the committee or sharing of epoch {}; check its network and disk", self.status.epoch)),
            Deficit::MissingShare { epoch } => (
                NO_SHARE,
                format!("this member has no share for epoch {epoch}; it derives one, or awaits a refresh or handoff"),
            ),
            Deficit::MissingCeremonyKey => (NO_KEY, describe_key("the running ceremony uses")),
            Deficit::MissingInheritedKey => (NO_KEY, describe_key("it needs if it misses the next ceremony")),
            Deficit::MissingRegisteredKey => (NO_KEY, describe_key("it has registered for the next ceremony")),
            Deficit::MissingInitialKey if self.status.state != State::Joining => (
                NO_KEY,
                "this former member has no initial key, so it gets no share if a roster lists it again and it misses that \
                 handoff. If it has registered to return, run `pelagic keygen --reuse-keys`, register the new identity, \
                 and restart the node. Otherwise stop it once its state is retired"
                    .into(),
            ),
            Deficit::MissingInitialKey => (
                NO_KEY,
                "this joiner lacks the initial key of its public identity, or that identity has expired, so it gets no \
                 share if it misses its handoff. If an initial-key*.json exists, move it beside identity_file; \
                 otherwise run `pelagic keygen --reuse-keys`, and register the new identity. Then restart the node"
                    .into(),
            ),
            Deficit::OpenInstances => (
                RESTORING,
                "this node awaits the outcome of the heights and log entries that were open at its start".into(),
            ),
            Deficit::AwaitedHandoff => (
                JOINING,
                "this joiner has no share yet; keep it running until a handoff has given it one".into(),
            ),
            Deficit::UnreadRoster => (
                RESTORING,
                "this node has not read its stored roster, so it endorses no handoff; if the log shows read errors, \
                 submit that roster again without If-None-Match, and replace the disk"
                    .into(),
            ),
            Deficit::OpenRegistration => (
                RESTORING,
                "this node may have registered a key for the handoff before its start, and awaits the handoff's opening".into(),
            ),
            Deficit::UnseenVotes => (
                RESTORING,
                "this node may have voted up to 16 heights ahead before its start, and awaits their finality".into(),
            ),
            Deficit::OpenCeremony => {
                (RESTORING, "this node awaits the end of the ceremony that was running at its start".into())
            }
            Deficit::MissingHeights => (
                BACKFILLING,
                format!(
                    "the history lacks {} heights, which this node fetches from its peers",
                    self.status.missing_height_count
                ),
            ),
            Deficit::UnsyncedHistory => (RESTORING, "this node is syncing its history to the disk".into()),
            Deficit::DamagedBlobs => (RESTORING, "this node is verifying or replacing files of the current epoch in blobs/".into()),
            Deficit::MissingBundles => {
                (RESTORING, "this node is restoring the encrypted shares of absent members".into())
            }
        };
        Problem { code, message }
    }

    fn check_branch(&self) -> Option<String> {
        let FeedReport { orphan_count, orphan_duration, conflict_height, .. } = self.feed;
        (orphan_duration >= self.timeout).then(|| {
            format!(
                "the last {orphan_count} blocks of the chain node cannot become final: \
                 its branch contradicts final height {conflict_height}"
            )
        })
    }

    fn check_version(&self) -> Option<String> {
        let height = self.status.symptoms.final_submission.filter(|block| !block.is_same_version)?.height;
        Some(format!(
            "the chain node submitted the final block of height {height} with another round or parent_hash, so this \
             node's vote did not count"
        ))
    }

    /// A member's votes count only if its chain node submits the committee's blocks, which a start leaves unknown. In a
    /// stall or on another branch, that problem already makes the member unready.
    fn check_first_block(&self) -> Option<String> {
        let is_unknown = self.feed.last_height.is_none() || self.status.symptoms.final_submission.is_none();
        let has_other_cause = self.is_stalled() || self.check_quorum().or(self.check_branch()).is_some();
        (self.is_certifying() && self.status.final_height.is_some() && is_unknown && !has_other_cause)
            .then(|| "no block that the chain node has submitted since this node's start is final yet".into())
    }

    fn check_blocks(&self) -> Option<String> {
        let FeedReport { last_height, idle_duration, .. } = self.feed;
        if !self.is_certifying() || self.status.symptoms.has_next_block || self.check_branch().is_some() {
            return None;
        }
        // A submission is counted only once it is durable.
        if self.check_deficits(DISK_STALLED).is_some() {
            return None;
        }
        if idle_duration >= self.max_block_interval + self.timeout {
            return Some(format!(
                "the chain node has submitted no new block for {} s, and max_block_interval_ms is {}",
                idle_duration.as_secs(),
                self.max_block_interval.as_millis()
            ));
        }
        let next_height = compute_next_height(&self.status);
        // Other chain nodes may submit a whole batch before this one does.
        let batch_size = self.max_block_interval.div_duration_f64(self.round_interval) as u64;
        let last_height =
            last_height.filter(|height| height.abs_diff(next_height) >= MAX_LAG_HEIGHT_COUNT + batch_size)?;
        Some(format!(
            "the chain node last submitted height {last_height}, but the committee needs height {next_height} \
             on the final block"
        ))
    }

    fn check_roster(&self) -> Option<String> {
        let RosterMismatch { epoch, own_root, other_root } = self.status.symptoms.roster_mismatch?;
        let supplied = own_root.map_or_else(|| "none".into(), |root| root.to_string());
        Some(format!(
            "other members have a roster for epoch {epoch} with committee_root {other_root}, and this node's chain \
             node supplied {supplied}; compare the members, their order, and each one's address, initial_key and validity"
        ))
    }

    fn check_finality(&self) -> Option<String> {
        (self.is_stalled() && self.check_quorum().is_none()).then(|| {
            format!(
                "the next block has awaited finality for {} s although a quorum is reachable; \
                 check that {} chain nodes have submitted it",
                self.wait_duration.as_secs(),
                self.quorum
            )
        })
    }

    /// Only the wait behind lower heights counts, which a stall does not cause. A batch has until the next one.
    fn check_finality_lag(&self) -> Option<String> {
        let is_slow = self.finality_lag >= self.wait_duration + self.max_block_interval + self.timeout;
        (is_slow && self.is_certifying() && self.check_lag().is_none()).then(|| {
            format!(
                "finality is {} s behind the chain node; look for overloaded members, slow links and packet loss",
                self.finality_lag.as_secs()
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use pelagic_protocol::FinalSubmission;
    use serde_json::json;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);
    const ROUND_INTERVAL: Duration = Duration::from_millis(500);

    fn list_codes(change: impl FnOnce(&mut Observations)) -> Vec<&'static str> {
        list_problems(change).iter().map(|problem| problem.code).collect()
    }

    /// Returns the problems of a healthy member of 7 after `change`.
    fn list_problems(change: impl FnOnce(&mut Observations)) -> Vec<Problem> {
        let status = json!({
            "state": "active", "final_height": 50, "epoch": 0, "handoff_height": 100, "epoch_length": 100,
            "member_index": 0, "committee_size": 7, "has_share": true, "term": 0, "collector_index": 0,
            "share_holder_margin": 2, "carried_over": false, "sealed_epoch": 1, "missing_height_count": 0,
        });
        let mut node = Observations {
            status: serde_json::from_value(status).unwrap(),
            quorum: 5,
            timeout: TIMEOUT,
            round_interval: ROUND_INTERVAL,
            max_block_interval: ROUND_INTERVAL,
            finality_lag: Duration::ZERO,
            feed: FeedReport { last_height: Some(50), ..FeedReport::default() },
            wait_duration: Duration::ZERO,
            final_age: Duration::ZERO,
            reachable_count: 7,
            other_version_count: 0,
            other_anchor_count: 0,
            seeds: AnnouncementCounts::default(),
            upgrade_problems: UpgradeProblems::default(),
        };
        node.status.symptoms.final_submission = Some(FinalSubmission { height: 50, is_same_version: true });
        change(&mut node);
        node.list_problems()
    }

    #[test]
    fn leaver_is_not_called_a_joiner_before_its_retirement() {
        let problems = list_problems(|node| {
            (node.status.member_index, node.status.symptoms.deficits) =
                (None, vec![Deficit::MissingInitialKey])
        });
        assert!(problems[0].message.starts_with("this former member"), "{problems:?}");
    }

    #[test]
    fn each_cause_has_one_code() {
        assert_eq!(list_codes(|node| node.other_anchor_count = 3), ["wrong_anchor"]);
        assert_eq!(
            list_codes(|node| {
                (node.status.state, node.reachable_count) = (State::Recovering, 1);
                node.status.symptoms.deficits = vec![Deficit::UnfinishedRecovery];
            }),
            ["catching_up"]
        );
        assert_eq!(
            list_codes(|node| (node.reachable_count, node.wait_duration) = (4, TIMEOUT)),
            ["no_quorum"]
        );
        assert_eq!(
            list_codes(|node| (node.status.share_holder_margin, node.wait_duration) = (-1, TIMEOUT)),
            ["no_quorum"]
        );
        assert_eq!(list_codes(|node| node.wait_duration = TIMEOUT), ["stalled"]);
        assert_eq!(list_codes(|node| node.status.symptoms.lag_height_count = 17), ["behind"]);
        assert_eq!(
            list_codes(|node| (node.feed.orphan_duration, node.feed.last_height) = (TIMEOUT, Some(9))),
            ["chain_diverged"]
        );
        assert_eq!(list_codes(|node| node.feed.idle_duration = TIMEOUT + ROUND_INTERVAL), ["no_blocks"]);
        assert_eq!(list_codes(|node| node.feed.last_height = Some(30)), ["no_blocks"]);
        assert_eq!(list_codes(|node| node.feed.last_height = Some(70)), ["no_blocks"]);
        assert_eq!(list_codes(|node| node.finality_lag = TIMEOUT + ROUND_INTERVAL), ["slow_finality"]);
        assert_eq!(
            list_codes(|node| (node.finality_lag, node.wait_duration) = (TIMEOUT * 2, TIMEOUT)),
            ["stalled"]
        );
    }

    #[test]
    fn each_deficit_has_one_code() {
        for (deficit, expected_code) in [
            (Deficit::MissingShare { epoch: 1 }, "no_share"),
            (Deficit::StalledJournal, "disk_stalled"),
            (Deficit::OutdatedLog, "behind"),
            (Deficit::MissingCeremonyKey, "no_key"),
            (Deficit::MissingInheritedKey, "no_key"),
            (Deficit::MissingInitialKey, "no_key"),
            (Deficit::MissingRegisteredKey, "no_key"),
            (Deficit::OpenInstances, "restoring"),
            (Deficit::OpenCeremony, "restoring"),
            (Deficit::UnseenVotes, "restoring"),
            (Deficit::AwaitedHandoff, "joining"),
            (Deficit::OpenRegistration, "restoring"),
            (Deficit::UnreadRoster, "restoring"),
            (Deficit::StalledStorage, "disk_stalled"),
            (Deficit::StalledJob, "behind"),
            (Deficit::MissingHeights, "backfilling"),
            (Deficit::UnsyncedHistory, "restoring"),
            (Deficit::MissingBundles, "restoring"),
            (Deficit::DamagedBlobs, "restoring"),
        ] {
            assert_eq!(list_codes(|node| node.status.symptoms.deficits = vec![deficit]), [expected_code]);
        }
    }

    #[test]
    fn holders_that_are_not_restored_still_make_a_quorum() {
        let codes = list_codes(|node| {
            (node.status.share_holder_margin, node.wait_duration) = (-1, TIMEOUT);
            node.status.symptoms.unrestored_holder_count = 1;
        });
        assert_eq!(codes, ["stalled"]);
    }

    #[test]
    fn member_is_unready_until_a_submitted_block_is_final_in_the_same_version() {
        assert_eq!(list_codes(|node| node.feed.last_height = None), ["no_blocks"]);
        assert_eq!(list_codes(|node| node.status.symptoms.final_submission = None), ["no_blocks"]);
        let other_version = Some(FinalSubmission { height: 50, is_same_version: false });
        assert_eq!(
            list_codes(|node| node.status.symptoms.final_submission = other_version),
            ["chain_diverged"]
        );
    }

    #[test]
    fn isolated_joiner_or_leaver_has_no_quorum() {
        for (state, final_age, expected) in [
            (State::Joining, TIMEOUT, &["no_quorum"][..]),
            (State::Active, TIMEOUT, &["no_quorum"]),
            (State::Joining, Duration::ZERO, &[]),
            (State::Retired, TIMEOUT, &[]),
        ] {
            let codes = list_codes(|node| {
                (node.status.state, node.status.member_index) = (state, None);
                (node.reachable_count, node.final_age) = (4, final_age);
            });
            assert_eq!(codes, expected, "{state:?}, final_age {final_age:?}");
        }
    }

    #[test]
    fn leaver_has_no_quorum_in_a_stall_for_want_of_share_holders() {
        for (margin, final_age, expected) in
            [(-1, TIMEOUT, &["no_quorum"][..]), (0, TIMEOUT, &[]), (-1, Duration::ZERO, &[])]
        {
            let codes = list_codes(|node| {
                (node.status.member_index, node.status.share_holder_margin, node.final_age) =
                    (None, margin, final_age);
            });
            assert_eq!(codes, expected, "margin {margin}, final_age {final_age:?}");
        }
    }

    #[test]
    fn wrong_wire_version_precedes_the_missing_quorum() {
        assert_eq!(
            list_codes(|node| (node.other_version_count, node.reachable_count) = (3, 4)),
            ["wrong_wire_version", "no_quorum"]
        );
        assert_eq!(
            list_codes(|node| (node.other_version_count, node.reachable_count) = (2, 4)),
            ["no_quorum"]
        );
    }

    #[test]
    fn batch_may_be_awaited_missed_or_unfinished_for_one_interval() {
        let codes = list_codes(|node| {
            node.max_block_interval = ROUND_INTERVAL * 32;
            (node.feed.idle_duration, node.finality_lag) = (node.max_block_interval, node.max_block_interval);
            node.feed.last_height = Some(50 - 32);
        });
        assert!(codes.is_empty(), "{codes:?}");
    }

    #[test]
    fn tolerated_faults_and_idle_non_members_have_none() {
        assert!(list_codes(|node| (node.reachable_count, node.other_anchor_count) = (5, 2)).is_empty());
        assert!(list_codes(|node| node.feed.orphan_count = 100).is_empty());
        assert!(
            list_codes(|node| (node.status.member_index, node.feed.idle_duration) = (None, TIMEOUT * 2))
                .is_empty()
        );
    }
}
