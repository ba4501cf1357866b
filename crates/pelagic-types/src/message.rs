//! Peer messages. The transport handshake carries [`WIRE_VERSION`].
#![allow(missing_docs, reason = "variants are documented, and their field names are self-describing")]

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::{Certificate, compute_final_size, compute_quorum};
use pelagic_crypto::bls::HINT_SIZE;
use pelagic_dkg::{
    Complaint, DealingExcerpt, Format, RepairAnswer, RepairQuery, RepairRequest, compute_bundle_size,
    compute_encryption_size,
};
use pelagic_segment::{Fingerprints, MAX_MANIFEST_SIZE};

use super::bytes::{Bytes, Hash, encode_value};
use super::committee::Committee;
use super::entry::{KeyRegistration, OpenHeader};
use super::identifiers::{CeremonyId, Height, InstanceId, LogPosition, Position, View};
use super::object::ObjectId;
use super::report::Step;
use super::statement::{QuorumCertificate, Statement, Ticket, Value, Vote};
use super::tally::Tally;

/// The version of this module's encoding.
pub const WIRE_VERSION: u32 = 9;

/// Every completion without an encryption is smaller, in bytes.
pub const MAX_INLINE_COMPLETION_SIZE: usize = 512;

/// A member claims its live sharings, and perhaps one that it is about to erase.
pub const MAX_CLAIMED_SHARINGS: usize = 4;

/// A member holds one verified and one unverified registration per peer.
pub const MAX_REPORTED_REGISTRATIONS: usize = 2;

/// The heights of one [`Message::OutcomeRequest`], which then fits a datagram.
pub const MAX_REQUESTED_OUTCOME_COUNT: usize = 128;

/// A collector's untrusted advice, which speeds up the check of its combined signature but never changes the result.
pub type Hint = [u8; HINT_SIZE];

/// A class of traffic with its own sockets and thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Votes, quorums, partial signatures, certificates and receipts.
    Certification,
    /// Ceremonies, recovery and history.
    Background,
}

/// Everything that one validator sends to another.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Between members, on the Certification lane.
    Agreement(Box<AgreementMessage>),
    /// Between members and joiners, on the Background lane.
    Ceremony(CeremonyMessage),
    /// What the sender stores, on the Certification lane.
    Inventory(Inventory),
    /// Asks for a [`Message::Status`] on the same lane.
    Poll { nonce: Bytes<16> },
    /// The answer to a poll.
    Status(Box<PeerStatus>),
    /// Asks for public data, on the Background lane.
    Request(Request),
    /// The data that `request` names.
    Response { request: Request, payload: Vec<u8> },
    /// The sender lacks the requested data, or has no capacity to serve it now.
    Refusal(Request),
    /// Asks for a [`Message::Attestation`] on the same lane.
    Challenge(Challenge),
    /// The answer to a challenge.
    Attestation(Box<Attestation>),
    /// The sender's chain node submitted the final block of `height` in time, but the bitmap does not show that. It goes
    /// to that height's witnesses that got no vote of view 0, on the Certification lane, and only counts toward participation.
    LateVote { height: Height },
    /// From a standing collector, on the Certification lane.
    Announcement(Announcement),
    /// Between members and joiners, on the Background lane.
    Segment(Box<SegmentMessage>),
    /// From a collector, on the Certification lane.
    Wait(Wait),
    /// A standing collector has the outcome of each step up to about these heights, on the Certification lane (C12).
    OutcomeOffer([Height; Step::COUNT]),
    /// The answer to an offer: up to [`MAX_REQUESTED_OUTCOME_COUNT`] heights whose outcomes the sender awaits.
    OutcomeRequest(Vec<Height>),
}

/// A message about the seal of an ended segment of the history.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "`Message` boxes it")]
pub enum SegmentMessage {
    /// Asks for a signature on the encoded `manifest`, with a share of `sharing`. The sender serves its chunks.
    /// With `tallies`, an encoded [`super::tally::TallySet`], it asks for one on the participation report that they yield.
    Proposal { segment: u64, manifest: Vec<u8>, tallies: Option<Vec<u8>>, sharing: Hash },
    /// The answer to the proposal whose seal signs this `digest` (S18, S19).
    Signature { segment: u64, digest: Hash, sharing: Hash, signature: MemberSignature },
    /// The sender serves a seal of `segment`.
    Sealed { segment: u64 },
    /// Asks a member of `epoch` for its tally, once that epoch has ended.
    TallyRequest { epoch: u64 },
    /// The sender's tally of `epoch`, if it has one.
    Tally { epoch: u64, tally: Option<Tally> },
    /// The same, unasked, from a member that has left with `epoch`. It is the only one of these that a guest may send.
    LeaverTally { epoch: u64, tally: Tally },
    /// The answer to a proposal that omits these valid `tallies` of `epoch`, each with the index of its witness (G4).
    OmittedTallies { epoch: u64, tallies: Vec<(u16, Tally)> },
}

/// The statement that `next_height` was not final before `nonce` existed (S16).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub nonce: Hash,
    pub next_height: Height,
}

/// One member's signature on `challenge`, with its share of `sharing`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub challenge: Challenge,
    pub sharing: Hash,
    pub signature: MemberSignature,
}

/// The longest list of sources in an [`AgreementMessage::Signature`].
pub const MAX_SOURCE_COUNT: usize = 2;

/// A message about one [`Position`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "`Message` boxes it")]
pub enum AgreementMessage {
    /// One member's signature, with the `outcomes` that justify it. A retry is answered with the newest outcomes.
    /// `sources` lists the collectors from which the sender expects this step's outcome. An empty list asks all (C3).
    Signature {
        subject: Subject,
        signature: MemberSignature,
        outcomes: Vec<Outcome>,
        sources: Vec<u16>,
        is_retry: bool,
    },
    /// The result of a step.
    Outcome { outcome: Outcome, hint: Option<Box<Hint>> },
    /// The sender has won this `draw`, and collects.
    Backup { position: Position, draw: u32, ticket: Ticket },
    /// The sender has entered `view`. The `outcomes` prove that, and include its highest vote quorum.
    ViewEntry { instance: InstanceId, view: View, outcomes: Vec<Outcome> },
    /// A proposer's `value`, with the `outcomes` that justify it. Without a value it is a prepare, which asks for view entries.
    Proposal {
        instance: InstanceId,
        view: View,
        ticket: Ticket,
        value: Option<Value>,
        outcomes: Vec<Outcome>,
    },
}

/// The sender collects the signatures of `step` at every height for the next `lease_ms` (C11).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub step: Step,
    pub lease_ms: u32,
    /// Present if the sender collects the votes, and takes itself for the leader.
    pub lead: Option<Lead>,
}

/// The sender collects `step` of `height`, which is late because signatures are missing (C12).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wait {
    pub height: Height,
    pub step: Step,
    /// Whether the recipient's is one of them, and is to be sent again.
    pub is_request: bool,
}

/// A collector's claim to the lead (C6).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lead {
    /// One more than that of the leader which the sender has replaced.
    pub term: u32,
    /// A round trip that shows how near the sender is to a quorum, or the maximum if that is unknown.
    pub distance_ms: u16,
    pub voters: Option<FixedVoters>,
}

/// The bitmap that the leader prefers in view 0 of some heights (C5).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FixedVoters {
    pub first_height: Height,
    pub last_height: Height,
    pub bitmap: Vec<u8>,
}

/// What a member signs for the collectors.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// A vote, commit or timeout, signed with the vote key.
    Statement(Statement),
    /// The certificate that a vote quorum on a block determines, signed with a share of `sharing`.
    Certificate { quorum: QuorumCertificate, sharing: Hash },
    /// The receipt of a certificate, signed with a share of `sharing`.
    Receipt { certificate: WireCertificate, sharing: Hash },
}

/// One member's signature on a [`Subject`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberSignature {
    /// Uncompressed, which saves the collector a square root.
    pub point: Bytes<96>,
    /// For a share, its G2 public key. The collector decodes it only to identify invalid signatures.
    pub share_key: Option<Bytes<96>>,
}

/// The result of a step.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// `q` signatures on any statement.
    Quorum(QuorumCertificate),
    /// A certificate, which is final if it has a receipt.
    Certificate(WireCertificate),
}

/// A certificate, encoded as a byte vector of its public format.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WireCertificate(pub Certificate);

/// A message about the head of the control log, or about a ceremony.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CeremonyMessage {
    /// The sender's encryption key for an Open at `position`.
    Registration { position: LogPosition, registration: KeyRegistration },
    /// News from a dealer or receiver.
    Contribution(Contribution),
    /// The sender proposes the draft with this hash, and serves all that it names.
    Candidate { position: LogPosition, draft: Hash, kind: DraftKind },
    /// The answer to a candidate: an uncompressed signature on [`Statement::Endorsement`].
    Endorsement { position: LogPosition, entry: Hash, signature: Bytes<96> },
    /// Asks the recipient to store a key too, and from `round` 1 on to confirm it.
    Invitation { holder: KeyHolder, round: u32 },
    /// The answer to the invitation that has this `round`, and whose holder has `inviter_id`.
    KeyConfirmation { holder: KeyHolder, inviter_id: Bytes<16>, round: u32 },
    /// The other answer to a candidate: `draft` is invalid, or names an item that the sender cannot obtain.
    Objection { position: LogPosition, draft: Hash },
    /// The sender has lost its share, and the recipient is one of the helpers of `request` (K13).
    RepairQuery { request: Box<RepairRequest>, query: RepairQuery },
    /// The answer to a query of the request with this identifier.
    RepairAnswer { request_id: Hash, answer: RepairAnswer },
    /// The other answer: the sender has a share of the sharing `root`, but never helps with it (S20).
    RepairRefusal { root: Hash },
    /// The third answer: the sender has recorded these `receivers` of `root`, and the request names one as a helper (S20).
    RepairConflict { root: Hash, receivers: Vec<u16> },
}

/// A process whose disk holds a fresh key for `position`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyHolder {
    pub position: LogPosition,
    /// Random for each process and `position`.
    pub id: Bytes<16>,
}

/// What an endorser needs to know before it downloads a draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DraftKind {
    /// An Open with this header.
    Open(OpenHeader),
    /// An Activate, with the proposer's ticket for the position.
    Activate(Ticket),
}

/// Part of what one participant has to tell another. Successive ones accumulate.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contribution {
    pub ceremony: CeremonyId,
    /// The hash of the sender's dealing.
    pub dealing: Option<Hash>,
    /// The hash of the sender's completion.
    pub completion: Option<Hash>,
    /// Its size in bytes, for the pace of the download.
    pub completion_size: Option<u32>,
    /// Its encoding, if that has at most [`MAX_INLINE_COMPLETION_SIZE`] bytes.
    pub encoded_completion: Option<Vec<u8>>,
    /// The sender's uncompressed signature on the acknowledgement of the recipient's dealing.
    pub acknowledgement: Option<Bytes<96>>,
    pub complaints: Vec<Complaint>,
    /// `None` if the sender does not aggregate, or has fallen back (K11).
    pub aggregation: Option<Box<AggregationStep>>,
}

/// The part of a [`Contribution`] that belongs to the aggregated check (K11).
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AggregationStep {
    /// The recipient's part of the sender's dealing.
    pub excerpt: Option<DealingExcerpt>,
    /// From the aggregator: the `transcript_root` of its aggregate.
    pub root: Option<Hash>,
    /// To the aggregator: the sender's uncompressed signature on that.
    pub acknowledgement: Option<Bytes<96>>,
    /// From the aggregator: the sum of every receiver's signature.
    pub acknowledgements: Option<Bytes<48>>,
}

impl AggregationStep {
    /// Fills the missing fields from an `earlier` step.
    pub fn merge_earlier(&mut self, earlier: &Self) {
        self.excerpt = self.excerpt.or(earlier.excerpt);
        self.root = self.root.or(earlier.root);
        self.acknowledgement = self.acknowledgement.or(earlier.acknowledgement);
        self.acknowledgements = self.acknowledgements.or(earlier.acknowledgements);
    }
}

/// The answer to a poll.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeerStatus {
    pub nonce: Bytes<16>,
    /// The highest final certificate.
    pub final_certificate: Option<WireCertificate>,
    /// The highest certificate above it.
    pub certificate: Option<WireCertificate>,
    /// The highest vote quorum of each open instance.
    pub quorums: Vec<QuorumCertificate>,
    /// The head of the current control log.
    pub log_position: LogPosition,
    /// Whether the sender's journal covers all that it has signed in open instances.
    pub has_intact_journal: bool,
    pub inventory: Inventory,
    /// The sender has voted at no higher height.
    pub voted_height: Height,
    /// The sender has voted, endorsed or stored a key at no position of the control logs from this one on.
    pub unvoted_position: LogPosition,
    /// The recipient's registrations that the sender holds, at most [`MAX_REPORTED_REGISTRATIONS`].
    pub registrations: Vec<(LogPosition, KeyRegistration)>,
    /// Whether the sender's roster for the log of `log_position` lists the recipient.
    pub is_in_roster: bool,
    /// The lowest ceremony that the sender's authentication key may decrypt (M4).
    pub floor: Option<CeremonyId>,
}

/// What a validator claims to store.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The transcript roots of the shares held.
    pub sharings: Vec<Hash>,
    /// How many epochs, from the first, the synced history holds whole.
    pub stored_epoch_count: u64,
    /// See [`crate::report::Diagnostics::is_ready`].
    pub is_ready: bool,
    /// How its chain node submits the committee's blocks.
    pub feed: FeedState,
}

/// How a chain node submits the committee's blocks. A validator is correct in each state, but votes only with a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedState {
    /// In time.
    #[default]
    Timely,
    /// It submitted the last final block in time, and the next is overdue. The whole chain may have paused.
    Paused,
    /// Late, or not at all.
    Faulty,
    /// The validator is stopping, and accepts no further block.
    Closed,
    /// In time, but the next block awaits finality while a member claims [`Self::Paused`]. So the chain has not paused.
    Stalled,
}

/// Public data that any holder serves. Each variant describes the payload of its response.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Concatenated final certificates, contiguous from `from_height`.
    History { from_height: Height, limit: u16 },
    /// The commit quorum of a log entry.
    Decision(LogPosition),
    /// A content-addressed object.
    Object(ObjectId),
    /// The dealing with this hash.
    Dealing(Hash),
    /// The [`super::completion::Completion`] with this hash.
    Completion(Hash),
    /// The [`super::entry::Draft`] with this hash.
    Draft(Hash),
    /// The recipient's registration for an Open at this position. It answers with an ordinary message, if at all.
    /// Unless the schedule calls for that Open, the sender has stored a key for that position (K1).
    Registration(LogPosition),
    /// Likewise, the recipient's contribution to this ceremony.
    Contribution(CeremonyId),
    /// The commit quorum and the entry that sealed the genesis log.
    GenesisSeal,
    /// By dealer, the hash of the first completion of `ceremony` that was announced to the recipient, which is `member`.
    CompletionList { ceremony: CeremonyId, member: u16 },
    /// A [`pelagic_segment::Seal`] of the segment with this index.
    SegmentSeal(u64),
    /// The [`pelagic_segment::Chunk`] with these fields, or its difference from the records that have these `fingerprints`.
    Chunk { first_height: Height, height_count: u16, hash: Hash, fingerprints: Option<Fingerprints> },
    /// The [`super::aggregate::Aggregate`] with this `transcript_root`.
    Aggregate(Hash),
    /// The [`super::bundle_part::BundlePart`] with this index in the recipient's own selection for `ceremony`.
    BundlePart { ceremony: CeremonyId, part: u8 },
}

impl Lane {
    /// Returns the size limit of one message in bytes.
    pub const fn get_message_limit(self) -> usize {
        match self {
            Self::Certification => 8 << 10,
            // The largest message is a bundle, which has 1,055 KiB with 1,000 members.
            Self::Background => 1280 << 10,
        }
    }
}

impl Request {
    /// Returns whether each peer has its own answer.
    pub fn is_peer_specific(&self) -> bool {
        matches!(self, Self::Registration(_) | Self::Contribution(_))
    }

    /// Returns about how many bytes the response has when `f` of `committee_size` members are absent.
    pub fn estimate_response_size(&self, committee_size: u16) -> usize {
        let (member_count, quorum) =
            (usize::from(committee_size), usize::from(compute_quorum(committee_size)));
        match self {
            Self::History { limit, .. } | Self::Chunk { height_count: limit, .. } => {
                usize::from(*limit) * compute_final_size(committee_size)
            }
            Self::Registration(_) | Self::Contribution(_) => 0,
            Self::Decision(_) => compute_final_size(committee_size),
            Self::Object(ObjectId::Bundle { .. }) => compute_bundle_size(Format::V2, quorum),
            Self::Object(_) | Self::Draft(_) | Self::Aggregate(_) => 160 * member_count,
            Self::GenesisSeal => compute_final_size(committee_size) + 2 * quorum,
            Self::SegmentSeal(_) => MAX_MANIFEST_SIZE,
            Self::Dealing(_) => 52 * member_count,
            Self::BundlePart { .. } => 18 * member_count,
            Self::CompletionList { .. } => 4 + 33 * member_count,
            Self::Completion(_) => compute_encryption_size(Format::V2, member_count - quorum),
        }
    }
}

impl Message {
    /// Returns the wire encoding.
    pub fn encode(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Decodes exactly one message. Memory use is proportional to `payload.len()`.
    pub fn decode(payload: &[u8]) -> io::Result<Self> {
        borsh::from_slice(payload)
    }

    /// Returns the lane that carries this message, or `None` if either may.
    pub fn get_lane(&self) -> Option<Lane> {
        match self {
            Self::Agreement(_)
            | Self::Inventory(_)
            | Self::LateVote { .. }
            | Self::Announcement(_)
            | Self::Wait(_)
            | Self::OutcomeOffer(_)
            | Self::OutcomeRequest(_) => Some(Lane::Certification),
            Self::Poll { .. } | Self::Status(_) | Self::Challenge(_) | Self::Attestation(_) => None,
            Self::Ceremony(_)
            | Self::Segment(_)
            | Self::Request(_)
            | Self::Response { .. }
            | Self::Refusal(_) => Some(Lane::Background),
        }
    }
}

impl From<AgreementMessage> for Message {
    fn from(message: AgreementMessage) -> Self {
        Self::Agreement(Box::new(message))
    }
}

impl From<CeremonyMessage> for Message {
    fn from(message: CeremonyMessage) -> Self {
        Self::Ceremony(message)
    }
}

impl From<SegmentMessage> for Message {
    fn from(message: SegmentMessage) -> Self {
        Self::Segment(Box::new(message))
    }
}

impl From<Contribution> for Message {
    fn from(contribution: Contribution) -> Self {
        CeremonyMessage::Contribution(contribution).into()
    }
}

impl From<Outcome> for Message {
    fn from(outcome: Outcome) -> Self {
        AgreementMessage::Outcome { outcome, hint: None }.into()
    }
}

impl PeerStatus {
    /// Returns the answer to `nonce` of a validator that holds nothing but an intact journal and some share.
    pub fn new(nonce: Bytes<16>, log_position: LogPosition) -> Self {
        Self {
            nonce,
            final_certificate: None,
            certificate: None,
            quorums: Vec::new(),
            log_position,
            has_intact_journal: true,
            inventory: Inventory { sharings: vec![Hash::ZERO], ..Inventory::default() },
            voted_height: Height(0),
            unvoted_position: log_position,
            registrations: Vec::new(),
            is_in_roster: false,
            floor: None,
        }
    }
}

impl AgreementMessage {
    pub fn get_position(&self) -> Position {
        match self {
            Self::Signature { subject, .. } => subject.get_position(),
            Self::Outcome { outcome, .. } => outcome.get_position(),
            Self::Backup { position, .. } => *position,
            Self::ViewEntry { instance, .. } | Self::Proposal { instance, .. } => instance.get_position(),
        }
    }
}

impl Subject {
    pub fn get_position(&self) -> Position {
        match self {
            Self::Statement(statement)
            | Self::Certificate { quorum: QuorumCertificate { statement, .. }, .. } => {
                statement.get_instance().get_position()
            }
            Self::Receipt { certificate, .. } => Position::Height(Height::from_certificate(&certificate.0)),
        }
    }

    /// Returns the step that this subject belongs to. A log entry has only the first.
    pub fn get_step(&self) -> Step {
        match self {
            Self::Statement(_) => Step::Vote,
            Self::Certificate { .. } => Step::Sign,
            Self::Receipt { .. } => Step::Store,
        }
    }

    /// Returns the sharing whose shares sign this subject.
    pub fn get_sharing(&self) -> Option<Hash> {
        match self {
            Self::Statement(_) => None,
            Self::Certificate { sharing, .. } | Self::Receipt { sharing, .. } => Some(*sharing),
        }
    }

    /// Returns the outcome of the preceding step, if the subject contains it.
    pub fn to_outcome(&self) -> Option<Outcome> {
        match self {
            Self::Statement(_) => None,
            Self::Certificate { quorum, .. } => Some(Outcome::Quorum(quorum.clone())),
            Self::Receipt { certificate, .. } => Some(Outcome::Certificate(certificate.clone())),
        }
    }

    /// Returns whether a correct member of `committee`, or of any if that is unknown, could sign this subject.
    pub fn is_well_formed(&self, committee: Option<&Committee>) -> bool {
        match self {
            Self::Statement(Statement::Vote(_) | Statement::Timeout { .. } | Statement::Commit(_)) => true,
            Self::Statement(Statement::Endorsement { .. } | Statement::LegacyTimeout { .. }) => false,
            Self::Certificate { quorum, .. } => {
                committee
                    .is_none_or(|committee| quorum.bitmap.len() == committee.get_members().len().div_ceil(8))
                    && matches!(quorum.get_vote(), Some(Vote { instance: InstanceId::Block { .. }, .. }))
            }
            Self::Receipt { certificate, .. } => certificate.0.receipt.is_none(),
        }
    }
}

impl Outcome {
    pub fn get_position(&self) -> Position {
        match self {
            Self::Quorum(quorum) => quorum.statement.get_instance().get_position(),
            Self::Certificate(certificate) => Position::Height(Height::from_certificate(&certificate.0)),
        }
    }

    /// Returns the step whose signatures form this outcome.
    pub fn get_step(&self) -> Step {
        match self {
            Self::Quorum(_) => Step::Vote,
            Self::Certificate(certificate) if certificate.0.receipt.is_none() => Step::Sign,
            Self::Certificate(_) => Step::Store,
        }
    }

    /// Returns whether this is a final certificate or a decision.
    pub fn is_final(&self) -> bool {
        match self {
            Self::Quorum(quorum) => quorum.get_decision().is_some(),
            Self::Certificate(certificate) => certificate.0.receipt.is_some(),
        }
    }
}

impl From<&Certificate> for Outcome {
    fn from(certificate: &Certificate) -> Self {
        Self::Certificate(WireCertificate(certificate.clone()))
    }
}

impl From<&QuorumCertificate> for Outcome {
    fn from(quorum: &QuorumCertificate) -> Self {
        Self::Quorum(quorum.clone())
    }
}

impl BorshSerialize for WireCertificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.encode().serialize(writer)
    }
}

impl BorshDeserialize for WireCertificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let certificate = Certificate::decode(&Vec::deserialize_reader(reader)?);
        certificate.map(Self).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

#[cfg(test)]
mod tests {
    use pelagic_certificate::MAX_COMMITTEE_SIZE;
    use pelagic_dkg::build_bundle;

    use super::*;
    use crate::address::MAX_ADDRESS_LENGTH;
    use crate::config::Config;
    use crate::test_support::Fixture;

    #[test]
    fn largest_responses_of_the_largest_committee_fit_into_one_message() {
        let quorum = compute_quorum(MAX_COMMITTEE_SIZE);
        let absent = Vec::from_iter(quorum..MAX_COMMITTEE_SIZE);
        let encryption = vec![0; compute_encryption_size(Format::V2, absent.len())];
        let encryptions = (0..quorum).map(|dealer| (dealer, &absent[..], &encryption[..]));
        let member = Fixture::new(4).keys[0].derive_public_identity("a".repeat(MAX_ADDRESS_LENGTH));
        let page_size = usize::from(Config::default().limits.history_batch_size);
        // No request has a longer encoding.
        let request = Request::Chunk {
            first_height: Height(0),
            height_count: 0,
            hash: Hash::ZERO,
            fingerprints: Some(Fingerprints::default()),
        };
        for (item, payload_size) in [
            ("bundle", build_bundle(Format::V2, absent[0], encryptions).len()),
            ("completion", MAX_INLINE_COMPLETION_SIZE + encryption.len()),
            ("committee", encode_value(&vec![member; MAX_COMMITTEE_SIZE.into()]).len()),
            (
                "chunk",
                4 + pelagic_segment::CHUNK_HEIGHT_COUNT as usize * compute_final_size(MAX_COMMITTEE_SIZE),
            ),
            ("history page", page_size * compute_final_size(MAX_COMMITTEE_SIZE)),
        ] {
            let size = Message::Response { request, payload: vec![0; payload_size] }.encode().len();
            assert!(
                size <= Lane::Background.get_message_limit(),
                "a response with a {item} has {size} bytes"
            );
        }
    }
}
