//! What agreement delivers to the replica, and what it asks of it.

use std::sync::Arc;

use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_dkg::PublicSharing;
use pelagic_types::bytes::Hash;
use pelagic_types::message::Subject;
use pelagic_types::statement::QuorumCertificate;
use pelagic_types::verified::Verified;

/// An outcome whose signatures are valid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum VerifiedOutcome {
    Quorum(Verified<QuorumCertificate>),
    Certificate(Verified<Certificate>),
}

/// What a collector needs to know about the rest of the validator.
pub(crate) trait Progress {
    /// Returns whether combining `subject` would yield the first result of its step.
    fn is_needed(&self, subject: &Subject) -> bool;
    /// Returns the keys that verify signatures with shares of `root`.
    fn find_sharing(&self, root: Hash) -> Option<(Arc<TrustAnchor>, Arc<PublicSharing>)>;
}
