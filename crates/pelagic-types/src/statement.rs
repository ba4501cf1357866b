//! What vote keys sign, and aggregates of those signatures.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::CertificateBody;
use pelagic_crypto::bls::HashedMessage;

use super::block::Block;
use super::bytes::{Bytes, Hash};
use super::committee::Committee;
use super::genesis::Genesis;
use super::identifiers::{InstanceId, LogPosition, Position, View};

/// What an instance decides: a block, or the hash of a log entry with the other fields zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Value {
    /// The block hash or entry hash.
    pub hash: Hash,
    /// The block's round.
    pub round: u64,
    /// The block's parent hash.
    pub parent: Hash,
}

/// `value` in `view` of `instance`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct Vote {
    pub instance: InstanceId,
    pub view: View,
    pub value: Value,
}

/// What a quorum of a committee signs with its vote keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Statement {
    /// The first phase of agreement.
    Vote(Vote),
    /// The second phase, for log entries. A block uses shares instead, unless S4 delays those beyond view 1.
    Commit(Vote),
    /// The timeout of versions 0.1 and 0.2, whose journaled quorums still prove a view. Nobody signs it.
    LegacyTimeout { instance: InstanceId, view: View },
    /// The entry with the hash `entry` is valid at `position`, and the signer has stored all that it depends on.
    Endorsement { position: LogPosition, entry: Hash },
    /// The signer wants to leave `view`, and `value` is its candidate or has a quorum.
    Timeout { instance: InstanceId, view: View, value: Value },
}

/// What a member signs with its vote key, apart from agreement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Claim {
    /// The signer holds a valid sub-share of the dealing, whose hash covers its ceremony and dealer.
    Acknowledgement { dealing_hash: Hash },
    /// The signature is a [`Ticket`] that may elect the signer as a backup collector.
    Backup { committee_root: Hash, position: Position, draw: u32 },
    /// The signature is a [`Ticket`] that ranks the signer as a proposer. It omits the parent hash, which a block
    /// producer could vary until a dishonest member wins.
    Proposer { committee_root: Hash, position: Position, view: View },
    /// The signature is a [`Ticket`] that ranks the signer's drafts of an Activate.
    Candidate { committee_root: Hash, position: LogPosition },
    /// The signer has stored sub-shares that yield its share of this sharing, which covers its ceremony (K11).
    Aggregate { transcript_root: Hash },
    /// The signer has observed these scores as a witness of `epoch` (S19).
    Tally { epoch: u64, scores_hash: Hash },
}

/// A compressed signature on a [`Claim`]. It is unique, so its hash is a random number that only the signer can predict.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub Bytes<48>);

/// The sum of a quorum's signatures on one statement.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumCertificate {
    /// What was signed.
    pub statement: Statement,
    /// The signers, in the layout of a certificate's `signer_bitmap`.
    pub bitmap: Vec<u8>,
    /// Compressed G1 point.
    pub signature: Bytes<48>,
}

impl Value {
    /// Returns the value of `block`.
    pub fn from_block(block: &Block) -> Self {
        Self { hash: block.block_hash, round: block.round, parent: block.parent_hash }
    }

    /// Returns the value of the block that `body` certifies.
    pub fn from_body(body: &CertificateBody) -> Self {
        Self { hash: Bytes(body.block_hash), round: body.round, parent: Bytes(body.parent_hash) }
    }

    /// Returns the value of the log entry with this `hash`.
    pub fn from_entry(hash: Hash) -> Self {
        Self { hash, round: 0, parent: Hash::ZERO }
    }

    /// Returns whether `other` has this hash, but another round or parent.
    pub fn is_other_version(&self, other: &Self) -> bool {
        self.hash == other.hash && self != other
    }

    /// Returns the key by which the values of a fork are preferred, lowest first.
    pub fn get_order(&self) -> (u64, Hash) {
        (self.round, self.hash)
    }
}

impl Statement {
    /// Returns the value of a vote, commit or timeout.
    pub fn get_value(&self) -> Option<Value> {
        match *self {
            Self::Vote(Vote { value, .. })
            | Self::Commit(Vote { value, .. })
            | Self::Timeout { value, .. } => Some(value),
            Self::LegacyTimeout { .. } | Self::Endorsement { .. } => None,
        }
    }

    /// Returns the instance that the statement is about.
    pub fn get_instance(&self) -> InstanceId {
        match *self {
            Self::Vote(vote) | Self::Commit(vote) => vote.instance,
            Self::Timeout { instance, .. } | Self::LegacyTimeout { instance, .. } => instance,
            Self::Endorsement { position, .. } => InstanceId::Entry(position),
        }
    }

    /// Returns the curve point that is signed, bound to the chain by `genesis_hash`.
    pub fn hash_to_curve(&self, genesis_hash: &Hash) -> HashedMessage {
        HashedMessage::hash_for_multisignature(&self.compute_digest(genesis_hash).0)
    }

    pub fn compute_digest(&self, genesis_hash: &Hash) -> Hash {
        Hash::compute_tagged("PELAGIC-STATEMENT-V1", &(genesis_hash, self))
    }
}

impl Claim {
    /// Returns the curve point that is signed, bound to the chain by `genesis_hash`.
    pub fn hash_to_curve(&self, genesis_hash: &Hash) -> HashedMessage {
        HashedMessage::hash_for_multisignature(&self.compute_digest(genesis_hash).0)
    }

    pub fn compute_digest(&self, genesis_hash: &Hash) -> Hash {
        Hash::compute_tagged("PELAGIC-CLAIM-V1", &(genesis_hash, self))
    }
}

impl Ticket {
    /// Returns the ticket's uniformly distributed number. The lower one wins.
    pub fn compute_priority(&self) -> u64 {
        let digest = Hash::compute_tagged("PELAGIC-TICKET-V1", self);
        u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 8 bytes"))
    }

    /// Scales the priority to a rank below `committee_size`.
    pub fn compute_rank(&self, committee_size: u16) -> u16 {
        ((u128::from(self.compute_priority()) * u128::from(committee_size)) >> u64::BITS) as u16
    }

    pub fn verify_claim(
        &self,
        claim: &Claim,
        genesis_hash: &Hash,
        committee: &Committee,
        signer: u16,
    ) -> bool {
        let key = committee.get_vote_keys().get_key(signer);
        key.verify_encoded(&claim.hash_to_curve(genesis_hash), &self.0.0, None)
    }
}

/// Returns the tier of `rank`. Tier `t` holds `2^t` ranks.
pub fn compute_tier(rank: u16) -> u32 {
    (u32::from(rank) + 1).ilog2()
}

impl QuorumCertificate {
    /// Returns the vote, if that is the statement.
    pub fn get_vote(&self) -> Option<Vote> {
        match self.statement {
            Statement::Vote(vote) => Some(vote),
            _ => None,
        }
    }

    /// Returns the position and hash of the entry, if the statement is a commit.
    pub fn get_decision(&self) -> Option<(LogPosition, Hash)> {
        match self.statement {
            Statement::Commit(Vote { instance: InstanceId::Entry(position), value, .. }) => {
                Some((position, value.hash))
            }
            _ => None,
        }
    }

    /// Returns the certificate body that this vote quorum on a block determines.
    pub fn build_certificate_body(
        &self,
        genesis: &Genesis,
        committee: &Committee,
        sharing: Hash,
    ) -> Option<CertificateBody> {
        let Vote { instance: InstanceId::Block { height, .. }, view, value } = self.get_vote()? else {
            return None;
        };
        Some(CertificateBody {
            epoch: genesis.schedule.compute_epoch(height.0),
            height: height.0,
            round: value.round,
            view: view.0,
            block_hash: value.hash.0,
            parent_hash: value.parent.0,
            committee_root: committee.get_root().0,
            transcript_root: sharing.0,
            committee_size: committee.get_size(),
            signer_bitmap: self.bitmap.clone(),
        })
    }
}

/// Returns the bitmap of `indices`, each below `committee_size`.
pub fn build_bitmap(committee_size: u16, indices: impl IntoIterator<Item = u16>) -> Vec<u8> {
    let mut bitmap = vec![0; usize::from(committee_size.div_ceil(8))];
    for index in indices {
        bitmap[usize::from(index / 8)] |= 1 << (index % 8);
    }
    bitmap
}

/// Returns whether the bit of member `index` is set in `bitmap`.
pub fn contains_index(bitmap: &[u8], index: u16) -> bool {
    bitmap.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
}
