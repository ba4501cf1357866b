//! The inputs and effects of [`crate::Validator`].
//!
//! A driver delivers any number of inputs, then calls `poll_effect` until it returns `None`, and
//! executes the effects in order. It calls `poll_effect` again at `get_deadline` at the latest.
//! Time is the [`Duration`] since an arbitrary origin on a monotonic clock.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{FinalCertificate, TrustAnchor};
use pelagic_membership::AdmissionError;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::{Committee, CommitteeError};
use pelagic_types::config::Config;
use pelagic_types::evidence::EvidenceId;
use pelagic_types::genesis::Genesis;
use pelagic_types::identifiers::PeerId;
use pelagic_types::identity::IdentityKeys;
use pelagic_types::message::{Challenge, Lane};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::record::JournalWrite;
use pelagic_types::report::{HeightDelay, Step};

use crate::job::{Job, JobOutput};

/// Everything that a validator starts from, besides its [`crate::Store`].
pub struct Startup {
    /// The chain's genesis.
    pub genesis: Arc<Genesis>,
    /// This validator's keys.
    pub keys: Arc<IdentityKeys>,
    /// The trust anchor kept beside the keys; `None` until [`Effect::SaveAnchor`].
    pub anchor: Option<TrustAnchor>,
    /// The durable journal records, in order.
    pub journal_records: Vec<Vec<u8>>,
    /// Whether no process has run with `keys` before, so that an empty journal has lost no vote (S17).
    pub is_first_start: bool,
    /// The heights that the history holds, ascending. Their records may be corrupt.
    pub history_ranges: Vec<RangeInclusive<u64>>,
    /// Whether to keep every dealing of recent ceremonies. Some members do so regardless.
    pub retain_transcripts: bool,
    /// The tuning parameters.
    pub config: Config,
    /// Fresh entropy; it must differ at every start.
    pub seed: [u8; 32],
}

/// An event for the validator.
pub enum Input {
    /// A message from an authenticated peer.
    Message {
        /// The sender.
        peer: PeerId,
        /// The lane that carried it.
        lane: Lane,
        /// The encoded `Message`.
        payload: Vec<u8>,
    },
    /// A connection was established, in either direction. Seeds and guests count. The validator sends again
    /// what an earlier connection may have lost.
    PeerConnected {
        /// The remote end.
        peer: PeerId,
        /// The connection's lane.
        lane: Lane,
    },
    /// Every [`JournalWrite`] up to this sequence number is durable.
    Persisted(u64),
    /// The process stops once the next journal writes are durable. Without this input, the next one abstains from the first
    /// views of a few heights (S17), and the peers count it until their probes fail.
    Stopping,
    /// The result of [`Job::run`].
    JobCompleted(JobOutput),
    /// An encoded, unverified final certificate from a relay.
    FinalCertificate(Vec<u8>),
    /// An unauthenticated committee from a relay, used only if a certificate names its root.
    CommitteeHint(Arc<Committee>),
    /// These heights turned out to be missing or corrupt in the history; fetch them again.
    HistoryLost(RangeInclusive<u64>),
    /// The ascending certificates of a chunk that the driver has verified, and compared with the history.
    VerifiedChunk(Vec<FinalCertificate>),
    /// The driver has stored the seal of this segment, with its variants.
    SealStored(u64),
    /// The seals of these segments turned out to be corrupt, or not to match the history; fetch them again.
    SealsLost(RangeInclusive<u64>),
    /// The epochs of the stored rosters that the driver has yet to submit again. They get no default roster. It is sent at
    /// each change.
    PendingRosters(Vec<u64>),
    /// Whether some file access of the driver has lasted too long. It is sent at each change.
    FileAccessStalled(bool),
    /// Whether the vault of the wrapping keys fails.
    VaultFailing(bool),
    /// Polls every admitted peer once. After [`crate::PROBE_TIMEOUT`], the member list shows who answered.
    ProbePeers,
    /// The same for at most [`crate::PROBE_SAMPLE_SIZE`] random peers, which suffice to show a partition.
    ProbeSample,
    /// Makes one attempt to get [`Effect::ProveFreshness`] for this nonce, and abandons any other. Attempts beyond a
    /// rate that falls with the committee's size are ignored.
    Challenge(Hash),
    /// Round trips to admitted peers that have just ended. The driver samples 8 to 16 peers per second, in an
    /// order that no peer can influence.
    RoundTrips(Vec<(PeerId, Duration)>),
}

/// An action for the driver.
pub enum Effect {
    /// Sends `payload` to each recipient, connecting on demand. Delivery is best-effort.
    /// The validator has already withheld whatever must wait for [`Input::Persisted`].
    Send {
        /// Never includes this validator. May include seeds and guests that are connected.
        recipients: Vec<PeerId>,
        /// The lane to use.
        lane: Lane,
        /// The encoded `Message`.
        payload: Arc<[u8]>,
    },
    /// Makes records durable, then answers with [`Input::Persisted`]. No other write precedes that answer. Damage may
    /// take the last write from [`Startup::journal_records`], but no earlier one.
    WriteJournal(JournalWrite),
    /// Runs the job at low priority, then answers with [`Input::JobCompleted`].
    /// The jobs of one [`Job::get_queue`] run one at a time, in order.
    RunJob(Job),
    /// Inserts into the history, without fsync, before any later effect is executed.
    StoreHistory(Vec<FinalCertificate>),
    /// Emitted once: no final height is above the published one, if any, so `latest` may be served.
    CaughtUp,
    /// Serves heights up to this one to clients.
    PublishHeight(u64),
    /// Replaces the set of admitted peers and their addresses.
    SetPeers(Vec<(PeerId, String)>),
    /// Names the address of this validator in the newest committee or roster that lists it.
    SetOwnAddress(String),
    /// Stores the trust anchor durably beside the identity keys. Emitted when `Startup::anchor` was `None`.
    SaveAnchor(TrustAnchor),
    /// Stops the node: it would not start again either.
    Halt(StartError),
    /// Logs and counts an event.
    Report(Event),
    /// Answers [`Input::Challenge`].
    ProveFreshness {
        /// What the committee has signed.
        challenge: Challenge,
        /// Valid under the group key.
        signature: Bytes<48>,
    },
}

/// Something that operators want to see in logs or metrics.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Event {
    /// A height that was open here became final. `step_durations` are consecutive, and exist if this validator signed
    /// its vote and its certificate.
    HeightFinal { height: u64, collectors: Vec<u16>, step_durations: Option<[Duration; 3]> },
    /// The lowest open height is slow. It is reported again at each doubling of the wait.
    HeightDelayed { height: u64, delay: HeightDelay },
    /// Recovery finished in the epoch of the next height, or in the sealed one, and the validator votes there.
    Recovered,
    /// Another collector leads.
    LeaderChanged { leader: PeerId },
    /// The outcome of `step` is late, so the signature goes to all ranked collectors.
    SourceTimedOut { step: Step },
    /// A height or log entry was not decided in time, so its signatures went out again.
    Retried { attempt: u32 },
    /// An agreement instance left a view.
    ViewAdvanced { view: u32 },
    /// The queueing delay has reduced background traffic to half of its planned rate or less.
    Throttled { queueing_delay: Duration },
    /// Background traffic has its planned rate again, `duration` after [`Event::Throttled`].
    ThrottlingEnded { duration: Duration },
    /// A second certificate for the same block exists.
    Variant { height: u64 },
    /// This collector found an invalid signature from a member.
    Quarantined { index: u16 },
    /// A peer, or a relay if `peer` is `None`, sent a malformed or invalid message.
    InvalidMessage { peer: Option<PeerId>, reason: Misbehavior },
    /// A control log entry was decided; `kind` is `open`, `close`, `qualify`, `activate`, `seal` or `carry_over`.
    EntryDecided { log: u64, index: u32, kind: &'static str },
    /// This validator finished a step of a ceremony.
    CeremonyStep(CeremonyStep),
    /// A ceremony was activated, `duration` after this process saw it open, if it did.
    CeremonyCompleted { duration: Option<Duration> },
    /// The handoff was unfinished, so `epoch` keeps the previous members and shares. Raise an alert.
    CarriedOver { epoch: u64 },
    /// A dealer was disqualified by a valid complaint.
    DealerDisqualified { dealer: u16, complainer: u16 },
    /// Signed proof of a member's misbehavior became durable.
    EvidenceStored { id: EvidenceId },
    /// This validator has lost a share, and asks a quorum of members to repair it.
    ShareRequested { transcript_root: Hash },
    /// This validator helps to repair the share of the member `peer`, whose index is `receiver`.
    RepairQueried { transcript_root: Hash, receiver: u16, peer: PeerId },
    /// A share became durable.
    ShareStored { transcript_root: Hash },
    /// A secret was erased.
    SecretErased { name: String },
}

/// One validator's steps in a ceremony.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' documentation names the fields")]
pub enum CeremonyStep {
    /// It has announced its dealing.
    Dealt,
    /// It has announced its completion, which encrypts to `absent_count` receivers.
    Completed { absent_count: usize },
    /// It can build a draft of the next entry.
    Ready,
    /// It has checked and stored a draft.
    Endorsed,
    /// As the aggregator, it has every receiver's acknowledgement (K11).
    Aggregated,
    /// The aggregated check has failed or timed out, so every receiver downloads the dealings (K11).
    FellBack,
}

/// Why a roster was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RosterError {
    #[error(transparent)]
    Invalid(#[from] CommitteeError),
    #[error(transparent)]
    Inadmissible(#[from] AdmissionError),
    #[error("the committee of epoch {epoch} is already fixed, with other members")]
    AlreadyFixed { epoch: u64 },
    /// Only a certificate in the history can tell whether the members are the same. Retryable while there is none.
    #[error("epoch {epoch} has ended, and its certificates are still being fetched; retry later")]
    Historical { epoch: u64 },
    /// Retryable.
    #[error("the committee preceding epoch {epoch} is not sealed or not yet known here; retry later")]
    PredecessorUnknown { epoch: u64 },
}

/// Why a validator cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StartError {
    #[error("the data directory is unreadable or corrupt: {0}")]
    Storage(#[from] std::io::Error),
    #[error("{field} of the trust anchor does not match the genesis file or the data directory")]
    AnchorMismatch { field: &'static str },
    #[error("blob {blob_name} holds two conflicting certificates, so more than f members were faulty")]
    Conflict { blob_name: String },
}
