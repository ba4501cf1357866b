//! Journal records, in Borsh encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_certificate::Certificate;

use crate::io::Block;
use crate::message::ViewProof;
use crate::safety::SafetyState;
use crate::statement::{Multisignature, Slot, Value};

/// State that survives a restart. A later record for the same subject supersedes an earlier one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub enum Record {
    /// A block that the chain node submitted.
    Block(Block),
    /// The signing state of an instance, with its highest vote quorum and the proof of its view.
    Instance {
        slot: Slot,
        safety: SafetyState<Value>,
        highest: Option<Box<Multisignature>>,
        view_proof: Option<Box<ViewProof>>,
    },
    /// An encoded certificate whose receipt is outstanding.
    Certificate(Vec<u8>),
    /// The current term.
    Term { term: u64, proof: Option<Box<Multisignature>> },
    /// This validator has been a committee member.
    Membership,
    /// This validator may send its vote in view 0 of this instance before recording it.
    Reservation(Slot),
}

/// Returns the certificates in `records`: those acknowledged, and perhaps not yet in the history.
pub fn read_journal_certificates(records: &[Vec<u8>]) -> io::Result<Vec<Certificate>> {
    let mut certificates = Vec::new();
    for record in records {
        if let Record::Certificate(encoded) = borsh::from_slice(record)? {
            certificates.push(Certificate::decode(&encoded).map_err(io::Error::other)?);
        }
    }
    Ok(certificates)
}
