//! What no correct peer sends.

use pelagic_certificate::CertificateError;

use super::identifiers::{Height, Position};
use super::message::{Lane, Request};
use super::statement::Statement;

/// The reason for which a peer is reported.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Misbehavior {
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("message on the wrong lane {0:?}")]
    WrongLane(Lane),
    #[error("signature on a subject that collectors do not combine")]
    InvalidSubject,
    #[error("invalid quorum certificate on {0:?}")]
    InvalidQuorum(Box<Statement>),
    #[error("invalid certificate: {0}")]
    InvalidCertificate(#[from] CertificateError),
    #[error("invalid group signature on the certificate of height {0}")]
    InvalidGroupSignature(Height),
    #[error("invalid or losing ticket for {0:?}")]
    InvalidTicket(Position),
    #[error("invalid endorsement")]
    InvalidEndorsement,
    #[error("invalid signature on a challenge")]
    InvalidAttestation,
    #[error("invalid signature on the manifest of segment {0}")]
    InvalidSegmentSignature(u64),
    #[error("invalid tally of the epoch that ends with segment {0}")]
    InvalidTally(u64),
    #[error(transparent)]
    InvalidManifest(#[from] pelagic_segment::ManifestError),
    #[error("invalid chunk: {0}")]
    InvalidChunk(#[from] pelagic_segment::ChunkError),
    #[error("invalid registration of an encryption key")]
    InvalidRegistration,
    #[error("invalid query for the repair of a share")]
    InvalidRepairQuery,
    #[error("invalid answer in the repair of a share")]
    InvalidRepairAnswer,
    #[error("response that does not match {0:?}")]
    MismatchedResponse(Request),
    #[error("{count} items in the field {field}, above the limit {limit}")]
    TooManyItems { field: &'static str, count: usize, limit: usize },
    #[error("false complaint against dealer {dealer}: {cause}")]
    FalseComplaint { dealer: u16, cause: pelagic_dkg::ComplaintError },
}

impl Misbehavior {
    /// Returns whether the peer is ignored for a while. Without a false accuser's acknowledgements, every dealer would
    /// have to encrypt to it (K3).
    pub fn causes_ban(&self) -> bool {
        !matches!(self, Self::FalseComplaint { .. })
    }

    pub fn check_count(field: &'static str, count: usize, limit: usize) -> Result<(), Self> {
        if count <= limit { Ok(()) } else { Err(Self::TooManyItems { field, count, limit }) }
    }
}

impl From<std::io::Error> for Misbehavior {
    fn from(error: std::io::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}
