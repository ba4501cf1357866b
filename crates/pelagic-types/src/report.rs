//! What a validator reports through the client API.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::bytes::Hash;
use super::identifiers::PeerId;
use super::identity::PublicIdentity;

/// The role of a validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Catching up; it neither votes nor serves `latest`.
    Recovering,
    /// Running the genesis ceremony.
    Genesis,
    /// A member of the current committee.
    Active,
    /// Following the chain, and not yet a member.
    Joining,
    /// A former member whose secrets are erased. It can be shut down.
    Retired,
}

/// The body of `/v1/status`, less what only the driver knows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusReport {
    /// The validator's role.
    pub state: State,
    /// The highest final height, if any.
    pub final_height: Option<u64>,
    /// The epoch of the next height.
    pub epoch: u64,
    /// The last height of `epoch`.
    pub handoff_height: u64,
    /// Heights per epoch.
    pub epoch_length: u64,
    /// This validator's index in the committee of `epoch`.
    pub member_index: Option<u16>,
    /// `n`.
    pub committee_size: u16,
    /// Whether it holds a share of the newest sharing of `epoch`, or of a later epoch in which a height is final.
    pub has_share: bool,
    /// Whether nothing depends on its data directory (M6).
    #[serde(default)]
    pub can_delete_data: bool,
    /// How often the leader has changed since this process started.
    #[serde(rename = "term")]
    pub leader_change_count: u64,
    /// The member index of the leader among the collectors.
    pub collector_index: u16,
    /// The members to which this validator sends the signatures of the next height.
    #[serde(default)]
    pub collector_indices: Vec<u16>,
    /// The lowest of [`Diagnostics::margins`]. Only a member has one, because no member keeps others informed.
    pub share_holder_margin: Option<i32>,
    /// Whether the newest sealed epoch kept the preceding members and shares for lack of a finished handoff.
    /// After a start or a jump, it is `None` until that epoch's first sharing is loaded.
    pub carried_over: Option<bool>,
    /// The newest epoch whose committee is sealed. The chain may submit the roster of the one after it.
    pub sealed_epoch: Option<u64>,
    /// The number of heights that are still to be backfilled.
    pub missing_height_count: u64,
    /// The present members that claim every epoch before the last two, minus the quorum. Only a member has one.
    #[serde(default)]
    pub archive_margin: Option<i32>,
    /// The ended epochs, or segments of longer ones, of which this validator stores no seal.
    #[serde(default)]
    pub unsealed_segment_count: u64,
    /// The running ceremony, or else the last one that this process saw.
    pub ceremony: Option<CeremonyReport>,
    /// The ceremonies that this process saw, newest first.
    #[serde(default)]
    pub recent_ceremonies: Vec<CeremonyReport>,
    /// Not part of the JSON.
    #[serde(skip)]
    pub diagnostics: Diagnostics,
}

/// Why a ceremony runs.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum CeremonyKind {
    /// Generates the group key.
    Genesis,
    /// Moves the shares to the next epoch's committee.
    Handoff,
    /// Gives the current committee new shares.
    Refresh,
}

/// The progress of a ceremony.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// After Open.
    Deal,
    /// From the first acknowledgement.
    Respond,
    /// From `q` complete dealings.
    Derive,
    /// After Activate.
    Activated,
    /// Ended without a sharing.
    Abandoned,
}

/// One ceremony.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CeremonyReport {
    /// Why it runs.
    pub kind: CeremonyKind,
    /// The first epoch in which its shares sign.
    #[serde(default)]
    pub epoch: u64,
    /// The time from its Open to its end, if this process saw both.
    #[serde(default)]
    pub duration_ms: Option<u64>,
    /// Its progress.
    pub phase: Phase,
    /// The number of receivers with an encryption key.
    pub receiver_count: u16,
    /// The dealers whose dealings make the sharing, as indices of the dealing committee.
    pub dealers: Vec<u16>,
    /// The dealers that a valid complaint excluded.
    pub disqualifications: Vec<Disqualification>,
    /// Set once activated.
    pub transcript_root: Option<Hash>,
}

/// A dealer that a valid complaint excluded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disqualification {
    /// Index in the dealing committee.
    pub dealer: u16,
    /// Index in the receiving committee.
    pub complainer: u16,
    /// The cause, as text.
    pub reason: String,
}

/// The body of `/v1/epochs/{epoch}`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochReport {
    /// The epoch number.
    pub epoch: u64,
    /// Its lowest height.
    pub first_height: u64,
    /// Its highest height.
    pub handoff_height: u64,
    /// The Merkle root of `members`.
    pub committee_root: Hash,
    /// The committee, in index order.
    pub members: Vec<PublicIdentity>,
    /// The ceremony that produced the epoch's first shares, then those that its committee ran.
    pub ceremonies: Vec<CeremonyReport>,
}

/// The body of `/v1/members`, less what only the driver knows.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberList {
    /// The epoch of the next height.
    pub epoch: u64,
    /// Its committee, in index order.
    pub members: Vec<MemberReport>,
    /// The members of each other committee that is sealed for a later epoch, or receives a running handoff.
    #[serde(skip)]
    pub next_committees: Vec<Vec<PeerId>>,
    /// Whether the members that have not answered the last probe may be finalizing without this validator.
    #[serde(skip)]
    pub is_partitioned: bool,
}

/// One member, as this validator observes it. None of it is proof.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MemberReport {
    /// Its index in the committee.
    pub index: u16,
    /// Its peer listener.
    pub address: String,
    /// Identifies it.
    pub transport_key: PeerId,
    /// Whether it has answered the last `Input::ProbePeers`.
    pub reachable: bool,
    /// How long it took to answer the last probe.
    pub round_trip_ms: Option<f64>,
    /// The highest height of a vote that it sent here, or of a bitmap that lists it.
    pub last_vote_height: Option<u64>,
    /// Whether it last claimed a share of the newest sharing.
    pub has_share: Option<bool>,
    /// Its progress as a dealer in the last ceremony that this process saw.
    pub dealing: Option<DealingStatus>,
    /// The fraction of the recently collected heights for which it had the block in time.
    pub participation: Option<f64>,
    /// At how many of the heights that this process has collected it did not.
    #[serde(default)]
    pub missed_vote_count: u64,
}

/// A dealer's progress in one ceremony.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DealingStatus {
    /// No valid dealing has arrived.
    Missing,
    /// Its dealing passed the public checks.
    Dealt,
    /// It has also announced a completion.
    Complete,
    /// A valid complaint excludes it.
    Disqualified,
}

/// The roster that this validator expects, when `f + 1` members propose, or the committee has opened, another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RosterMismatch {
    /// The epoch that the roster is for.
    pub epoch: u64,
    /// The `committee_root` of the roster that the chain node supplied, if it did.
    pub own_root: Option<Hash>,
    /// That of another member's roster.
    pub other_root: Hash,
}

/// Something that a validator lacks, or may have lost with its disk. With any, it counts among the `f` faulty members.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnreadyReason {
    /// Its recovery, or the genesis ceremony, has not ended.
    UnfinishedRecovery,
    /// A write of its journal has not ended for several seconds.
    StalledJournal,
    /// An access to its other files has not ended for 15 s.
    StalledStorage,
    /// A storage job has not ended for 15 s, although no file access hangs. Some of them verify certificates.
    StalledJob,
    /// Its vault fails, so a restart may lose its secrets.
    FailingVault,
    /// A height is final in an epoch, or under a sharing, that its control log has not reached.
    OutdatedLog,
    /// It lacks its share of a live sharing.
    MissingShare {
        /// The first epoch that has such a sharing.
        epoch: u64,
    },
    /// It lacks the decryption key that the running ceremony's Open names for it.
    MissingCeremonyKey,
    /// It has no floor, and so gets no share from a ceremony for which it does not register (M4).
    MissingFloor,
    /// It lacks a decryption key that it has registered for the head of the log.
    MissingRegisteredKey,
    /// An earlier process may have locked at a height, or voted for a log entry, that has no outcome here.
    OpenInstances,
    /// An earlier process may have acknowledged sub-shares of the running ceremony.
    OpenCeremony,
    /// Its history lacks final heights.
    MissingHeights,
    /// It has not synced the whole history, with a checkpoint, since its start or its last backfill.
    UnsyncedHistory,
    /// It lacks a bundle that it may have endorsed, and whose receiver claims no share.
    MissingBundles,
    /// A live log, entry, committee or sharing is missing or corrupt, or unverified since the start.
    DamagedBlobs,
    /// The newest seal does not list it, and it has no other reason. It may be a joiner or a former member.
    AwaitedHandoff,
    /// It has stored the next roster and not read it again, so it endorses no Open of that handoff.
    UnreadRoster,
    /// An earlier process may have registered a key for the handoff, which has not opened.
    OpenRegistration,
    /// An earlier process may have voted at a height that is not final, although no peer has reported a vote there.
    UnseenVotes,
}

/// One of the three steps of a height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Until the vote quorum.
    Vote,
    /// Until the certificate.
    Sign,
    /// Until the receipt.
    Store,
}

impl Step {
    /// The number of steps.
    pub const COUNT: usize = 3;
    /// The steps in order.
    pub const VALUES: [Self; Self::COUNT] = [Self::Vote, Self::Sign, Self::Store];
}

/// What the lowest open height awaits, once it is slow. All indices are of that height's committee.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct HeightDelay {
    pub step: Step,
    /// For how long it has been the lowest open height.
    pub waited_ms: u64,
    pub collectors: Vec<u16>,
    /// The members whose signatures of `step` have not arrived. Only a collector knows them.
    pub missing_members: Option<Vec<u16>>,
}

/// Why a validator's votes do not count, although it may be ready.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FeedFault {
    /// The chain node submitted the final block of `height` with another round or parent.
    OtherVersion { height: u64 },
    /// It has submitted no new block for `duration`.
    Idle { duration: Duration },
    /// Its last block is of `last_height`, far from the `next_height` that this validator lacks.
    Distant { last_height: u64, next_height: u64 },
    /// It submits blocks, but none in time of those that became final during `duration`.
    Late { duration: Duration },
    /// It has submitted no final block in time since the validator's start.
    Untested,
}

/// By how many members a group exceeds its quorum.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Margin {
    pub value: i32,
    /// The members that it counts, besides this validator.
    pub peers: Vec<PeerId>,
}

/// What a driver needs besides the public status to diagnose a validator. The default is a healthy state.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Diagnostics {
    /// By how many heights the highest known final certificate exceeds `final_height`.
    pub lag_height_count: u64,
    /// Whether the chain node has submitted a child of the final block.
    pub has_next_block: bool,
    /// See [`FeedFault`].
    pub feed_fault: Option<FeedFault>,
    /// All that keeps this validator from being ready.
    pub unready_reasons: Vec<UnreadyReason>,
    /// The present holders of a share, ready or not, minus the quorum.
    pub holder_surplus: i32,
    /// For the present and the sealed sharing: the present holders that are ready, and whose votes count. For a ceremony
    /// that runs or is about to open: the present receivers that are ready.
    pub margins: Vec<Margin>,
    /// Whether this validator has no anchor, and the genesis file does not list it with a launch key that it holds.
    pub is_excluded_from_genesis: bool,
    /// Whether it has no anchor.
    pub lacks_anchor: bool,
    /// Whether it has no anchor, a peer has left the genesis log, and none has served the seal.
    pub is_seal_unavailable: bool,
    /// Whether it signs in the current epoch, while its recovery awaits the committee of the sealed one.
    pub awaits_next_committee: bool,
    /// Whether no admitted peer has answered its recent heartbeats.
    pub has_silent_streams: bool,
    /// See [`RosterMismatch`].
    pub roster_mismatch: Option<RosterMismatch>,
    /// What this validator's own link and host add to a round trip.
    pub queueing_delay: Duration,
    /// The bytes per second that background downloads may use now.
    pub background_rate: u64,
}

impl Diagnostics {
    /// Returns whether the validator's disk durably holds all that the promises need from a correct member (S15).
    pub fn is_ready(&self) -> bool {
        self.unready_reasons.is_empty()
    }
}
