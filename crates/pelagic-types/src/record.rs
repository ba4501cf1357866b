//! The records of the journal, which is the write-ahead log of everything signed.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::Certificate;
use pelagic_dkg::EncryptedSubShare;

use super::block::{Block, Orphan};
use super::bytes::Bytes;
use super::identifiers::{CeremonyId, Height, InstanceId, LogPosition, View};
use super::message::WireCertificate;
use super::statement::{QuorumCertificate, Value};
use super::verified::Verified;

/// State that survives a restart. A later record for the same subject supersedes an earlier one.
/// Only version 0.1 writes the `Legacy` variants.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Record {
    /// A block that the chain node submitted.
    Block(Block),
    /// The signing state of an instance.
    Instance(Box<InstanceRecord>),
    /// A certificate that the history may lack after a power loss.
    Certificate(WireCertificate),
    /// Ignored.
    LegacyTerm { term: u64, proof: Option<(Bytes<17>, Vec<u8>, Bytes<48>)> },
    /// This validator has been a committee member.
    Membership,
    /// This validator may have sent an unrecorded vote in view 0 of this instance.
    LegacyReservation(InstanceId),
    /// A sub-share that this validator has acknowledged.
    Acknowledgement { ceremony: CeremonyId, sub_share: EncryptedSubShare },
    /// Whether the journal covers all that was signed in open instances. A journal without this record does,
    /// unless it is empty.
    Continuity { is_intact: bool },
    /// The bound on the instances whose records may have left the journal. Every snapshot has one.
    Checkpoint(Box<Checkpoint>),
    /// A submitted block that the limit of its height has removed, or an orphan whose verdict a final block has ended.
    Eviction(Block),
    /// This validator may have voted for `value` in view 0 or 1 (S14). A snapshot has it instead of that vote's record.
    /// `None` stands for a vote of which version 0.1 or 0.2 kept no record.
    EarlyVote { instance: InstanceId, value: Option<Value> },
    /// This validator has registered a key for this position, and has lost that key (S15).
    LostRegistration(LogPosition),
    /// A submitted block that finality rules out. Like a `Block`, it replaces the one with its height and hash.
    Orphan(Orphan),
    /// Up to `max_height`, version 0.1 or 0.2 may have signed without S14, so S4 requires a certified parent.
    LegacyLocks { max_height: Height },
    /// At each of these heights, this validator may have sent a vote in view 0 that has no record (S17).
    Reservations(Vec<Height>),
}

/// The instances that are decided for good, with the newest evidence of that (S11).
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// A final height.
    pub height: Height,
    /// Every lower position of the control logs is decided.
    pub head: LogPosition,
    /// The highest final certificate.
    pub certificate: Option<WireCertificate>,
    /// The commit quorum of the newest applied entry.
    pub last_decision: Option<QuorumCertificate>,
}

impl Record {
    /// Returns the certificate in a replayed record, which this validator verified before it wrote that.
    pub fn restore_certificate(self) -> Option<Verified<Certificate>> {
        let certificate = match self {
            Self::Certificate(certificate) => certificate,
            Self::Checkpoint(checkpoint) => checkpoint.certificate?,
            _ => return None,
        };
        Some(Verified::new_unchecked(certificate.0))
    }
}

impl InstanceRecord {
    pub fn restore_highest_quorum(&self) -> Option<Verified<QuorumCertificate>> {
        self.highest_quorum.clone().map(Verified::new_unchecked)
    }

    pub fn restore_timeout_quorum(&self) -> Option<Verified<QuorumCertificate>> {
        let ViewProof::Quorum(quorum) = self.view_proof.as_ref()? else { return None };
        Some(Verified::new_unchecked(quorum.clone()))
    }
}

impl Checkpoint {
    pub fn restore_decision(&self) -> Option<Verified<QuorumCertificate>> {
        self.last_decision.clone().map(Verified::new_unchecked)
    }

    /// Returns whether the entry that ends `ceremony` is decided, so that no dealing may be acknowledged in it.
    pub fn excludes_ceremony(&self, ceremony: CeremonyId) -> bool {
        LogPosition { index: ceremony.index.saturating_add(1), ..ceremony } < self.head
    }

    /// Returns the round of the highest final block, if `instance` decides a higher block.
    pub fn find_final_round(&self, instance: &InstanceId) -> Option<u64> {
        let body = &self.certificate.as_ref()?.0.body;
        matches!(instance, InstanceId::Block { height, .. } if height.0 > body.height).then_some(body.round)
    }

    /// Returns whether `instance` is decided, so that nothing may be signed in it.
    pub fn excludes_instance(&self, instance: &InstanceId) -> bool {
        match *instance {
            InstanceId::Block { height, .. } => height <= self.height,
            InstanceId::Entry(position) => position < self.head,
        }
    }
}

/// The signing state of one instance.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstanceRecord {
    /// The instance.
    pub instance: InstanceId,
    /// The current view.
    pub view: View,
    /// The newest vote.
    pub vote: Option<(View, Value)>,
    /// The newest vote quorum that was signed.
    pub lock: Option<(View, Value)>,
    /// The known vote quorum with the highest view.
    pub highest_quorum: Option<QuorumCertificate>,
    /// What ended the preceding view.
    pub view_proof: Option<ViewProof>,
}

/// Evidence that a view has ended.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ViewProof {
    /// A quorum of timeouts.
    Quorum(QuorumCertificate),
    /// Aggregates of conflicting votes. Ignored.
    LegacySplit(Vec<QuorumCertificate>),
}

/// One group commit of the journal.
pub struct JournalWrite {
    /// Increases from 1 at every start.
    pub sequence: u64,
    /// Encoded [`Record`]s. A write without any only confirms its predecessor (S5).
    pub records: Vec<Vec<u8>>,
    /// Whether the history must be fsynced before this write.
    pub sync_history: bool,
    /// Whether `records` atomically replace the whole journal. Requested after about 64 KiB of appends.
    pub replace: bool,
    /// If writes take longer than this, the driver should keep delivering inputs during this one.
    pub max_blocking_time: Duration,
}

/// Returns the certificates in `records`: those acknowledged, and perhaps not yet in the history.
pub fn read_journal_certificates(records: &[Vec<u8>]) -> io::Result<Vec<Certificate>> {
    let mut certificates = Vec::new();
    for record in records {
        if let Record::Certificate(certificate) = borsh::from_slice(record)? {
            certificates.push(certificate.0);
        }
    }
    Ok(certificates)
}
