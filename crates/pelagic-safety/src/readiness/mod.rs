//! Decides whether a validator is ready, and so no longer counts among the `f` faulty members (S15).
//!
//! A validator cannot tell whether its disk was rolled back, so every start is treated as if it was. [`Settlement`]
//! follows the instances in which an earlier process may have signed. [`ReadinessFacts::list_unready_reasons`] is a
//! pure function of that and of what the disk holds.

mod archive;
mod settlement;
#[cfg(test)]
mod tests;

use pelagic_types::identifiers::LogPosition;
use pelagic_types::message::FeedState;
use pelagic_types::report::{CeremonyKind, State, UnreadyReason};

pub use self::archive::ArchiveCustody;
pub use self::settlement::{Settlement, SettlementFacts, SettlementPhase};

/// Everything on which readiness depends.
#[derive(Debug, Clone)]
pub struct ReadinessFacts {
    pub state: State,
    pub phase: SettlementPhase,
    /// Whether the newest committee lists this validator.
    pub is_member: bool,
    /// It affects only the margin.
    pub feed: FeedState,
    pub log: LogFacts,
    pub keys: KeyFacts,
    pub storage: StorageFacts,
}

/// The control log.
#[derive(Debug, Clone, Default)]
pub struct LogFacts {
    pub head: LogPosition,
    /// Whether a height is final in an epoch, or under a sharing, that the log has not reached.
    pub is_outdated: bool,
    pub running: Option<RunningCeremony>,
    /// Whether the roster of the next handoff is stored, and not read since the start.
    pub has_unread_roster: bool,
    /// Whether the schedule let an earlier process register for an Open at `head`, which no peer need know (K1).
    pub was_registration_scheduled: bool,
}

/// The ceremony of the last Open, until it is activated or abandoned.
#[derive(Debug, Clone, Copy)]
pub struct RunningCeremony {
    pub position: LogPosition,
    pub kind: CeremonyKind,
    /// Whether its Open names a key for this validator.
    pub is_receiver: bool,
}

/// The shares and decryption keys.
#[derive(Debug, Clone, Default)]
pub struct KeyFacts {
    pub has_any_share: bool,
    /// The first epoch that lists this validator, and has a live sharing of which it holds no share.
    pub missing_share_epoch: Option<u64>,
    /// Whether it lacks the key that the running Open names for it.
    pub lacks_ceremony_key: bool,
    /// Whether its authentication key may decrypt nothing (M4).
    pub lacks_floor: bool,
    /// Whether it is known to have registered a key for the head, which it lacks.
    pub lacks_registered_key: bool,
}

/// The disk and its public files.
#[derive(Debug, Clone, Default)]
pub struct StorageFacts {
    /// The verdict of the disk watchdog.
    pub stall: Option<UnreadyReason>,
    /// Whether a height is missing, other than one of an archive that is [`ArchiveCustody::Delegated`].
    pub lacks_heights: bool,
    /// Whether that part of the history has been synced, with a checkpoint, since the start and the last backfill.
    pub has_synced_history: bool,
    /// Whether R6 has found the live blobs intact.
    pub has_intact_blobs: bool,
    /// Whether it lacks a bundle that R5 makes it keep.
    pub lacks_bundles: bool,
}

impl ReadinessFacts {
    /// S15: returns all that the validator lacks, causes first. It is ready if that is nothing.
    pub fn list_unready_reasons(&self) -> Vec<UnreadyReason> {
        let Self { state, phase, is_member, log, keys, storage, .. } = self;
        let missing_heights = storage.lacks_heights.then_some(UnreadyReason::MissingHeights);
        if matches!(state, State::Recovering | State::Genesis) {
            let reasons = [storage.stall, Some(UnreadyReason::UnfinishedRecovery), missing_heights];
            return reasons.into_iter().flatten().collect();
        }
        // A former member cannot tell whether it has registered to return.
        let may_join = !is_member && (*state == State::Joining || !keys.has_any_share);
        let is_handoff_unopened = log.running.is_none_or(|running| running.kind == CeremonyKind::Refresh);
        // A receiver may have acknowledged a dealing, and a leaver may have endorsed the Activate.
        let has_open_ceremony = log.running.is_some_and(|running| {
            (running.is_receiver || *is_member) && phase.get_head().is_none_or(|head| running.position < head)
        });
        let may_have_registered = phase.get_head() == Some(log.head) && log.was_registration_scheduled;
        let is_unsynced = phase.has_settled_locks() && !storage.has_synced_history;
        let candidates = [
            storage.stall,
            log.is_outdated.then_some(UnreadyReason::OutdatedLog),
            keys.missing_share_epoch.map(|epoch| UnreadyReason::MissingShare { epoch }),
            keys.lacks_ceremony_key.then_some(UnreadyReason::MissingCeremonyKey),
            keys.lacks_floor.then_some(UnreadyReason::MissingFloor),
            keys.lacks_registered_key.then_some(UnreadyReason::MissingRegisteredKey),
            (*is_member && is_handoff_unopened && log.has_unread_roster)
                .then_some(UnreadyReason::UnreadRoster),
            (!phase.has_settled_locks()).then_some(UnreadyReason::OpenInstances),
            has_open_ceremony.then_some(UnreadyReason::OpenCeremony),
            missing_heights.or(is_unsynced.then_some(UnreadyReason::UnsyncedHistory)),
            (!storage.has_intact_blobs).then_some(UnreadyReason::DamagedBlobs),
            storage.lacks_bundles.then_some(UnreadyReason::MissingBundles),
            (*state != State::Retired && is_handoff_unopened && may_have_registered)
                .then_some(UnreadyReason::OpenRegistration),
            matches!(phase, SettlementPhase::OpenVotes { .. }).then_some(UnreadyReason::UnseenVotes),
        ];
        let reasons: Vec<UnreadyReason> = candidates.into_iter().flatten().collect();
        if reasons.is_empty() && may_join {
            return vec![UnreadyReason::AwaitedHandoff];
        }
        reasons
    }
}

/// Returns whether a validator with these `reasons` tells its peers that it is ready. A joiner does so before its handoff,
/// because it lacks nothing that the handoff needs.
pub(crate) fn claims_readiness(reasons: &[UnreadyReason]) -> bool {
    matches!(reasons, [] | [UnreadyReason::AwaitedHandoff])
}
