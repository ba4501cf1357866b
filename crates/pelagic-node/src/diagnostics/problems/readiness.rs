//! The problem of each reason for which the protocol is not ready (S15).

use pelagic_protocol::{State, UnreadyReason};

use super::{
    BACKFILLING, BEHIND, CATCHING_UP, DISK_STALLED, JOINING, NO_KEY, NO_SHARE, Observations, Problem,
    RESTORING, VAULT_FAILING, VAULT_MESSAGE,
};

impl Observations {
    /// Returns the message of the first reason that has this `code`.
    pub(super) fn check_unready_reasons(&self, code: &str) -> Option<String> {
        let mut problems =
            self.status.diagnostics.unready_reasons.iter().map(|reason| self.describe_reason(*reason));
        Some(problems.find(|problem| problem.code == code)?.message)
    }

    /// Every reason is a problem that affects readiness, so `/readyz` is 200 only while S15 holds.
    fn describe_reason(&self, reason: UnreadyReason) -> Problem {
        let describe_key = |role: &str| {
            format!(
                "this node lacks the decryption key that {role}; it awaits a refresh or handoff with a new key"
            )
        };
        let (code, message) = match reason {
            UnreadyReason::UnfinishedRecovery => (CATCHING_UP, self.describe_recovery()),
            UnreadyReason::StalledJournal => (DISK_STALLED, "a write of the journal has not ended for several seconds, so this node signs nothing; check the disk".into()),
            UnreadyReason::StalledStorage => (DISK_STALLED, "an access to the data directory has not ended for 15 s, so this node can store no new share; check the disk".into()),
            UnreadyReason::FailingVault => (VAULT_FAILING, VAULT_MESSAGE.into()),
            UnreadyReason::StalledJob => (BEHIND, "a job of the storage thread has not ended for 15 s, although no file access hangs, so this node cannot catch up or store a new share; check the load of the processor and the disk".into()),
            UnreadyReason::OutdatedLog => (BEHIND, format!("this node has not stored the committee or sharing of epoch {}; check its network and disk", self.status.epoch)),
            UnreadyReason::MissingShare { epoch } => (
                NO_SHARE,
                format!("this member has no share for epoch {epoch}; it derives one, or awaits a refresh or handoff"),
            ),
            UnreadyReason::MissingCeremonyKey => (NO_KEY, describe_key("the running ceremony uses")),
            UnreadyReason::MissingRegisteredKey => (NO_KEY, describe_key("it has registered for the next ceremony")),
            UnreadyReason::MissingFloor => (
                NO_KEY,
                "this node has lost its secrets, and cannot decrypt the share of a ceremony that it misses until it has \
                 caught up with a quorum of other members; keep it running"
                    .into(),
            ),
            UnreadyReason::OpenInstances => (
                RESTORING,
                "this node awaits the outcome of the heights and log entries that were open at its start".into(),
            ),
            UnreadyReason::AwaitedHandoff => (
                JOINING,
                "this node is no member of the newest committee, and has no share; a joiner must keep running until a \
                 handoff has given it one, and a leaver awaits none"
                    .into(),
            ),
            UnreadyReason::UnreadRoster => (
                RESTORING,
                "this node has not read its stored roster, so it endorses no handoff; if the log shows read errors, \
                 submit that roster again without If-None-Match, and replace the disk"
                    .into(),
            ),
            UnreadyReason::OpenRegistration => (
                RESTORING,
                "this node may have registered a key for the handoff before its start, and awaits the handoff's opening".into(),
            ),
            UnreadyReason::UnseenVotes => (
                RESTORING,
                "this node may have voted on the next heights before its start, and awaits their finality".into(),
            ),
            UnreadyReason::OpenCeremony => {
                (RESTORING, "this node awaits the end of the ceremony that was running at its start".into())
            }
            UnreadyReason::MissingHeights => (
                BACKFILLING,
                format!(
                    "the history lacks {} heights, which this node fetches from its peers",
                    self.status.missing_height_count
                ),
            ),
            UnreadyReason::UnsyncedHistory => (RESTORING, "this node is syncing its history to the disk".into()),
            UnreadyReason::DamagedBlobs => (RESTORING, "this node is verifying or replacing files of the current epoch in blobs/".into()),
            UnreadyReason::MissingBundles => {
                (RESTORING, "this node is restoring the encrypted shares of absent members".into())
            }
        };
        Problem { code, message }
    }

    /// Without an anchor, a founder can verify neither a certificate nor the upgrade that a peer announces.
    pub(super) fn check_missing_anchor(&self) -> Option<String> {
        let has_missed_upgrade = self.status.diagnostics.lacks_anchor
            && self.other_version_count + self.seeds.other_version_count > 0;
        (self.status.diagnostics.is_seal_unavailable || has_missed_upgrade).then(|| {
            "the chain may have started without this founder, and no peer serves the proof of its group key; copy the trust \
             anchor to anchor_file from a source that you trust, and restart the node"
                .into()
        })
    }

    fn describe_recovery(&self) -> String {
        if self.status.diagnostics.awaits_next_committee {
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
}
