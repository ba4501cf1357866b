//! Peer messages, in Borsh encoding. The transport handshake carries [`WIRE_VERSION`].
#![allow(missing_docs, reason = "variants are documented, and their field names are self-describing")]

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::compute_receipt_digest;
use pelagic_crypto::bls::HINT_SIZE;
use pelagic_dkg::Complaint;

use crate::bytes::{Bytes, Hash, PeerId, encode_value};
use crate::entry::{CeremonyKey, KeyRegistration};
use crate::io::Lane;
use crate::object::ObjectId;
use crate::statement::{Multisignature, Slot, Statement, Value};

/// The version of this module's encoding.
pub const WIRE_VERSION: u32 = 2;

/// A collector's untrusted advice, which speeds up the check of its combined signature but never changes the result.
pub type Hint = Box<[u8; HINT_SIZE]>;

/// The collection that a partial signature belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ShareStep {
    /// Signs the certificate digest.
    Sign,
    /// Signs the receipt digest.
    Store,
}

/// A signature made with a share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Partial {
    pub step: ShareStep,
    pub height: u64,
    /// The certificate digest, in both steps.
    pub digest: Hash,
    /// The transcript root of the share.
    pub sharing: Hash,
    /// Uncompressed, which saves the collector a square root.
    pub signature: Bytes<96>,
    /// The share's G2 public key. The collector decodes it only to identify invalid partials.
    pub share_key: Bytes<96>,
}

/// Evidence that a view has ended.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ViewProof {
    /// A timeout quorum of the preceding view, or a vote quorum of this view.
    Quorum(Multisignature),
    /// Votes of the preceding view, by disjoint signers, that leave no value able to reach a quorum.
    Split(Vec<Multisignature>),
}

/// The answer to a poll.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub nonce: Bytes<16>,
    /// The highest final certificate.
    pub final_certificate: Option<Vec<u8>>,
    /// The highest certificate above it.
    pub certificate: Option<Vec<u8>>,
    /// The current control log and its length.
    pub log_position: (u64, u32),
    /// The proof of the newest log entry.
    pub decision: Option<Multisignature>,
    pub term: u64,
    pub term_proof: Option<Multisignature>,
    /// The transcript roots of the shares held.
    pub sharings: Vec<Hash>,
}

/// What a ceremony participant publishes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Contribution {
    /// The sender's encryption key.
    Registration(KeyRegistration),
    /// The sender's dealing; `None` if it has no share to deal.
    Dealing { ceremony: CeremonyKey, dealing: Option<Vec<u8>> },
    /// The sender has checked its sub-shares of the Close entry `close`.
    Response { close: Hash, complaints: Vec<Complaint> },
    /// The sender's share of this sharing is durable.
    Ready { sharing: Hash },
    /// The sender has lost the decryption key that the Open entry lists, so nobody should wait for it.
    LostKey { ceremony: CeremonyKey },
}

/// The kind of log entry that validators are gathering contributions for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Open, of a genesis or handoff, to the committee with this root.
    Open(Hash),
    /// Open, of a refresh.
    Refresh,
    Close,
    Qualify,
    Activate,
    CarryOver,
}

/// Everything that one validator sends to another.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Opens the connection to a collector before it is needed. The collector repeats its unfinished broadcasts.
    Hello,
    /// One vote key signature, uncompressed. A retry is answered with any later result.
    Signed { statement: Statement, signature: Bytes<96>, is_retry: bool },
    /// `q` signatures, or `f + 1` on a timeout or demotion.
    Aggregate(Multisignature),
    /// See [`ViewProof::Split`].
    Split(Vec<Multisignature>),
    /// A collector asks for signatures on a vote quorum, with shares of `sharing` if it is for a block.
    SignRequest { quorum: Multisignature, sharing: Hash, hint: Option<Hint> },
    /// One share signature.
    Partial(Partial),
    /// An encoded certificate without a receipt. A retry is answered with the final certificate.
    Certificate { encoded: Vec<u8>, is_retry: bool, hint: Option<Hint> },
    /// An encoded final certificate. `hint` is for its receipt.
    Final { encoded: Vec<u8>, hint: Option<Hint> },
    /// The sender has entered `view`; `highest` is its highest vote quorum.
    ViewChange { slot: Slot, view: u32, highest: Option<Multisignature> },
    /// The leader's value. `support` is at least `f + 1` earlier votes for it.
    Proposal { slot: Slot, view: u32, value: Value, support: Option<Multisignature> },

    /// Asks for a [`Message::Status`].
    Poll { nonce: Bytes<16>, is_recovering: bool },
    /// The answer to a poll.
    Status(Box<PeerStatus>),
    /// Asks for final certificates, contiguous from `from_height`.
    FetchHistory { from_height: u64, limit: u16 },
    /// Encoded final certificates.
    History(Vec<Vec<u8>>),
    /// Asks for the proofs of log entries.
    FetchDecisions { log: u64, from_index: u32 },
    /// Commit quorums.
    Decisions(Vec<Multisignature>),
    /// Asks for a content-addressed object.
    FetchObject(ObjectId),
    /// A content-addressed object.
    Object { id: ObjectId, encoded: Vec<u8> },
    /// The sender's own contribution.
    Contribution(Contribution),
    /// Asks the recipient to resend its contribution to `Stage`.
    FetchContribution(Stage),
    /// Tells the leader which `(member index, rank)` items its proposal must include.
    Inventory { log_position: (u64, u32), stage: Stage, items: Vec<(u16, u64)> },
    /// Asks for other members' registrations.
    FetchRegistrations(Vec<PeerId>),
    /// Registrations with their owners.
    Registrations(Vec<(PeerId, KeyRegistration)>),
    /// Asks for valid complaints against these dealers.
    FetchComplaints(Vec<u16>),
    /// Complaints of any receivers.
    Complaints(Vec<Complaint>),
    /// Asks for dealings, by dealer and, if known, by hash.
    FetchDealings { ceremony: CeremonyKey, dealings: Vec<(u16, Option<Hash>)> },
    /// Encoded dealings.
    Dealings { ceremony: CeremonyKey, dealings: Vec<Vec<u8>> },
}

impl ShareStep {
    /// Returns the digest that shares sign in this step.
    pub fn compute_signed_digest(self, certificate_digest: Hash) -> Hash {
        match self {
            Self::Sign => certificate_digest,
            Self::Store => Bytes(compute_receipt_digest(&certificate_digest.0)),
        }
    }
}

impl Message {
    /// Returns the wire encoding.
    pub fn encode(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Decodes exactly one message. Memory use is proportional to `payload.len()`.
    pub fn decode(payload: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(payload)
    }

    /// Returns the lane that carries this message.
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Hello
            | Self::Signed { .. }
            | Self::Aggregate(_)
            | Self::Split(_)
            | Self::SignRequest { .. }
            | Self::Partial(_)
            | Self::Certificate { .. }
            | Self::Final { .. }
            | Self::ViewChange { .. }
            | Self::Proposal { .. } => Lane::Certification,
            _ => Lane::Background,
        }
    }
}

impl From<ViewProof> for Message {
    fn from(proof: ViewProof) -> Self {
        match proof {
            ViewProof::Quorum(quorum) => Self::Aggregate(quorum),
            ViewProof::Split(groups) => Self::Split(groups),
        }
    }
}

/// What no honest peer sends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Misbehavior {
    #[error("malformed message: {0}")]
    Malformed(#[from] std::io::Error),
    #[error("message on the wrong lane {0:?}")]
    WrongLane(Lane),
    #[error("invalid multisignature on {0:?}")]
    InvalidMultisignature(Box<Statement>),
    #[error("invalid certificate: {0}")]
    InvalidCertificate(#[from] pelagic_certificate::CertificateError),
    #[error("invalid signature encoding")]
    InvalidPoint,
    #[error("{0}")]
    Inconsistent(&'static str),
}
