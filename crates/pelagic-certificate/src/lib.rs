//! The Pelagic finality certificate, its trust anchor and a stateless verifier.
//!
//! Decoders return a [`Certificate`], which proves nothing. Verification against a [`TrustAnchor`]
//! turns it into a [`VerifiedCertificate`] or, with its receipt, a [`FinalCertificate`].
//!
//! ```no_run
//! # fn verify(anchor_file: &[u8], certificate_file: &[u8]) -> Result<(), Box<dyn core::error::Error>> {
//! use pelagic_certificate::{Certificate, TrustAnchor};
//!
//! let anchor = TrustAnchor::parse(anchor_file)?;
//! let certificate = Certificate::parse(certificate_file, &anchor)?.verify_final(&anchor)?;
//! println!("height {} is final", certificate.body.height);
//! # Ok(()) }
//! ```

#![no_std]

extern crate alloc;

mod anchor;
mod body;
mod certificate;
mod committee;
mod error;
mod json;
mod participation;
mod text;
mod verification;

pub use anchor::TrustAnchor;
pub use body::{
    CertificateBody, MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE, SIGNATURE_SIZE, VERSION, compute_final_size,
    compute_freshness_digest, compute_quorum, compute_receipt_digest,
};
pub use certificate::Certificate;
pub use committee::{compute_committee_root, compute_member_path, compute_path_root};
pub use error::{AnchorError, CertificateError};
pub use participation::{
    MAX_PARTICIPATION_SIZE, MAX_SCORE, Participation, ParticipationBody, ParticipationError,
    VerifiedParticipation, compute_min_witness_count,
};
pub use text::{HexError, MAX_FILE_SIZE, decode_hex, decode_hex_array, decode_text, encode_hex};
pub use verification::{FinalCertificate, VerifiedCertificate, verify_final_certificates};
