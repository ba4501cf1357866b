//! Signed proof of misbehavior, as a validator stores it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::bls::Signature;
use pelagic_dkg::Complaint;
use serde::Serialize;

use super::bytes::{Bytes, Hash};
use super::committee::Committee;
use super::statement::{QuorumCertificate, Statement, Vote, contains_index};

/// The prefix of the blobs that hold an [`Offense`].
pub const OFFENSE_PREFIX: &str = "offense-";
/// The prefix of the blobs that hold two conflicting certificates.
pub const CONFLICT_PREFIX: &str = "conflict-";

/// What a piece of evidence proves. Its text form is the name of its blob, and offenses sort by epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants' documentation names the fields")]
pub enum EvidenceId {
    /// Member `index` of `epoch` voted for two values in one view.
    DoubleVote { epoch: u64, index: u16 },
    /// Member `index` of `epoch` signed a dealing with an invalid sub-share.
    InvalidDealing { epoch: u64, index: u16 },
    /// A certificate of `height` cannot be in one chain with another certificate.
    Conflict { height: u64 },
}

/// A vote with its uncompressed signature.
pub type SignedVote = (Vote, Bytes<96>);

/// Two votes of member `index`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DoubleVote {
    pub index: u16,
    pub vote: SignedVote,
    pub sibling: SiblingVote,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SiblingVote {
    Single(SignedVote),
    /// The member sent this vote to another collector.
    Quorum(QuorumCertificate),
}

/// What one member has signed. A later format is a further variant.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Offense {
    DoubleVote(Box<DoubleVote>),
    /// `dealing` is the encoding, and `open_hash` names the ceremony's Open.
    InvalidDealing {
        open_hash: Hash,
        dealing: Vec<u8>,
        complaint: Box<Complaint>,
    },
}

impl EvidenceId {
    /// Parses the text form.
    pub fn parse(text: &str) -> Option<Self> {
        if let Some(height) = text.strip_prefix(CONFLICT_PREFIX) {
            return Some(Self::Conflict { height: height.parse().ok()? });
        }
        let mut fields = text.strip_prefix(OFFENSE_PREFIX)?.splitn(3, '-');
        let (epoch, index) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        match fields.next()? {
            "vote" => Some(Self::DoubleVote { epoch, index }),
            "dealing" => Some(Self::InvalidDealing { epoch, index }),
            _ => None,
        }
    }
}

impl fmt::Display for EvidenceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (epoch, index, suffix) = match self {
            Self::DoubleVote { epoch, index } => (epoch, index, "vote"),
            Self::InvalidDealing { epoch, index } => (epoch, index, "dealing"),
            Self::Conflict { height } => return write!(formatter, "{CONFLICT_PREFIX}{height}"),
        };
        write!(formatter, "{OFFENSE_PREFIX}{epoch:012}-{index:04}-{suffix}")
    }
}

impl Offense {
    /// Returns the identifier of this offense by a member of `epoch`.
    pub fn get_id(&self, epoch: u64) -> EvidenceId {
        match self {
            Self::DoubleVote(votes) => EvidenceId::DoubleVote { epoch, index: votes.index },
            Self::InvalidDealing { complaint, .. } => {
                EvidenceId::InvalidDealing { epoch, index: complaint.dealer }
            }
        }
    }
}

impl DoubleVote {
    /// Returns whether the two votes are exclusive, and the member of `committee` has signed both.
    pub fn verify_signatures(&self, genesis_hash: &Hash, committee: &Committee) -> bool {
        let is_signed = |(vote, signature): &SignedVote| {
            let (key, message) = (
                committee.get_vote_keys().get_key(self.index),
                Statement::Vote(*vote).hash_to_curve(genesis_hash),
            );
            Signature::from_uncompressed(&signature.0)
                .is_ok_and(|signature| key.verify_signature(&message, &signature))
        };
        let is_sibling_signed = || match &self.sibling {
            SiblingVote::Single(vote) => is_signed(vote),
            SiblingVote::Quorum(QuorumCertificate { statement, bitmap, signature }) => committee
                .verify_quorum_signature(&statement.hash_to_curve(genesis_hash), bitmap, signature, None),
        };
        self.index < committee.get_size()
            && self.sibling.excludes_vote(self.index, &self.vote.0)
            && is_signed(&self.vote)
            && is_sibling_signed()
    }
}

impl SiblingVote {
    /// Returns whether member `index` may not sign both this and `vote` (S1).
    pub fn excludes_vote(&self, index: u16, vote: &Vote) -> bool {
        let sibling = match self {
            Self::Single((sibling, _)) => Some(*sibling),
            Self::Quorum(quorum) if contains_index(&quorum.bitmap, index) => quorum.get_vote(),
            Self::Quorum(_) => None,
        };
        sibling.is_some_and(|sibling| {
            sibling.value != vote.value && (sibling.instance, sibling.view) == (vote.instance, vote.view)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn quorum_incriminates_a_member_only_with_its_valid_signature_in_the_same_view() {
        let fixture = Fixture::new(4);
        let create_vote = |branch, view| fixture.create_vote(&fixture.create_block(1, branch, 0), view);
        let create_quorum =
            |branch, view| fixture.create_quorum(Statement::Vote(create_vote(branch, view))).into_inner();
        let vote = (create_vote(0, 0), fixture.sign_statement(3, &Statement::Vote(create_vote(0, 0))).point);
        let forged = QuorumCertificate { signature: create_quorum(0, 0).signature, ..create_quorum(1, 0) };
        let truncated = QuorumCertificate { bitmap: Vec::new(), ..create_quorum(1, 0) };
        let verdicts = [create_quorum(1, 0), create_quorum(1, 1), create_quorum(0, 0), forged, truncated]
            .map(|quorum| {
                DoubleVote { index: 3, vote, sibling: SiblingVote::Quorum(quorum) }
                    .verify_signatures(&fixture.genesis.hash, &fixture.genesis.committee)
            });
        assert_eq!(verdicts, [true, false, false, false, false]);
    }
}
