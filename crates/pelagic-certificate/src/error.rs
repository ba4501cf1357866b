//! One error variant per reason to reject a certificate or a trust anchor.

use alloc::string::String;

use pelagic_crypto::bls::PointError;

use crate::HexError;

/// Why a certificate was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum CertificateError {
    /// The first byte is not [`VERSION`](crate::VERSION).
    #[error("version {version} is unsupported; expected 1")]
    UnsupportedVersion { version: u8 },
    /// The input ends before `committee_size`.
    #[error("length {length} is too short for a certificate")]
    Truncated { length: usize },
    /// The length is not one that `committee_size` allows.
    #[error("length {length} is invalid for committee_size {committee_size}")]
    InvalidLength { length: usize, committee_size: u16 },
    /// `committee_size` is outside the supported range.
    #[error("committee_size {committee_size} is outside the range 4 to 1000")]
    CommitteeSizeOutOfRange { committee_size: u16 },
    /// `signer_bitmap` does not have `ceil(committee_size / 8)` bytes.
    #[error("signer_bitmap length {length} is invalid for committee_size {committee_size}")]
    InvalidBitmapLength { length: usize, committee_size: u16 },
    /// `signer_bitmap` names a member that does not exist.
    #[error("signer_bitmap has a padding bit set beyond committee_size {committee_size}")]
    PaddingBitSet { committee_size: u16 },
    /// `signer_bitmap` has fewer bits set than the quorum.
    #[error("signer_count {signer_count} is below threshold {threshold}")]
    BelowThreshold { signer_count: u16, threshold: u16 },
    /// The height precedes the chain.
    #[error("height {height} is below first_height {first_height}")]
    HeightBelowFirst { height: u64, first_height: u64 },
    /// The height is past the handoff height of the certificate's epoch.
    #[error("height {height} exceeds handoff_height {handoff_height} of epoch {epoch}")]
    HeightAfterHandoff { height: u64, handoff_height: u64, epoch: u64 },
    /// The height precedes the certificate's epoch.
    #[error("height {height} belongs to epoch {expected_epoch} and precedes epoch {epoch}")]
    HeightBeforeEpoch { height: u64, expected_epoch: u64, epoch: u64 },
    /// `signature` is not the canonical encoding of a non-identity point in G1.
    #[error("signature at height {height} is not a valid G1 point: {reason}")]
    InvalidSignaturePoint { height: u64, reason: PointError },
    /// `receipt` is not the canonical encoding of a non-identity point in G1.
    #[error("receipt at height {height} is not a valid G1 point: {reason}")]
    InvalidReceiptPoint { height: u64, reason: PointError },
    /// `signature` does not sign the digest.
    #[error("signature at height {height} is invalid under the group public key")]
    InvalidSignature { height: u64 },
    /// `receipt` does not sign the receipt digest.
    #[error("receipt at height {height} is invalid under the group public key")]
    InvalidReceipt { height: u64 },
    /// A final certificate was required.
    #[error("certificate at height {height} has no receipt, so it is not final")]
    MissingReceipt { height: u64 },
    /// The input is text, but neither JSON nor hex.
    #[error("certificate is not valid hex: {0}")]
    InvalidHex(#[from] HexError),
    /// The JSON form is malformed.
    #[error("certificate JSON is invalid: {message}")]
    InvalidJson { message: String },
    /// A field of the JSON form differs from the signed bytes.
    #[error("JSON field `{field}` does not match `encoded`")]
    FieldMismatch { field: &'static str },
    /// The JSON form names another chain.
    #[error("chain_id {chain_id:?} differs from the trust anchor's chain_id {expected:?}")]
    ChainIdMismatch { chain_id: String, expected: String },
}

/// Why a trust anchor was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents its fields")]
pub enum AnchorError {
    /// `chain_id` is empty or too long.
    #[error("chain_id has {length} bytes; expected 1 to 64")]
    InvalidChainIdLength { length: usize },
    /// `epoch_length` is zero.
    #[error("epoch_length is 0; expected at least 1")]
    ZeroEpochLength,
    /// `group_public_key` is not 96 bytes of hex.
    #[error("group_public_key is invalid: {0}")]
    InvalidKeyHex(HexError),
    /// `group_public_key` is not the canonical encoding of a non-identity point in G2.
    #[error("group_public_key is not a valid G2 point: {0}")]
    InvalidKeyPoint(PointError),
    /// The file is not the JSON form of an anchor.
    #[error("trust anchor JSON is invalid: {message}")]
    InvalidJson { message: String },
}
