//! The signed part of a certificate: its encoding, its digest, and every rule but the signatures.

use alloc::vec::Vec;

use pelagic_crypto::sha256::{Sha256, compute_sha256};

use crate::{CertificateError, TrustAnchor};

/// The format version, which is the first byte of every certificate.
pub const VERSION: u8 = 1;
/// The smallest `committee_size`.
pub const MIN_COMMITTEE_SIZE: u16 = 4;
/// The largest `committee_size`.
pub const MAX_COMMITTEE_SIZE: u16 = 1000;

/// The size of the fields before `signer_bitmap`.
const HEADER_SIZE: usize = 1 + 3 * 8 + 4 + 4 * 32 + 2;

/// Returns the quorum `n - floor((n - 1) / 3)` of a committee of `n` members.
pub const fn compute_quorum(committee_size: u16) -> u16 {
    committee_size - committee_size.saturating_sub(1) / 3
}

/// Returns the message that the receipt of the certificate with `digest` signs.
pub fn compute_receipt_digest(digest: &[u8; 32]) -> [u8; 32] {
    Sha256::new().chain(b"PELAGIC-RECEIPT-V1").chain(digest).finalize()
}

/// Returns the digest by which a committee states that `next_height` was not final before `nonce` existed.
pub fn compute_freshness_digest(chain_id: &str, nonce: &[u8; 32], next_height: u64) -> [u8; 32] {
    Sha256::new()
        .chain(b"PELAGIC-FRESHNESS-V1")
        .chain(compute_sha256(chain_id.as_bytes()))
        .chain(nonce)
        .chain(next_height.to_be_bytes())
        .finalize()
}

pub(crate) const fn compute_body_size(committee_size: u16) -> usize {
    HEADER_SIZE + committee_size.div_ceil(8) as usize
}

/// The size of a signature or receipt: a compressed G1 point.
pub const SIGNATURE_SIZE: usize = 48;

/// Returns the size of a final certificate of a committee of `committee_size` members.
pub const fn compute_final_size(committee_size: u16) -> usize {
    compute_body_size(committee_size) + 2 * SIGNATURE_SIZE
}

/// Every field of a certificate before its signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateBody {
    /// The epoch that covers `height`.
    pub epoch: u64,
    /// The block's height. Certified heights are contiguous.
    pub height: u64,
    /// The chain's slot, which increases with `height` and may skip.
    pub round: u64,
    /// The agreement attempt.
    pub view: u32,
    /// The certified block.
    pub block_hash: [u8; 32],
    /// The block certified at `height - 1`.
    pub parent_hash: [u8; 32],
    /// The Merkle root over the members' indices and public keys.
    pub committee_root: [u8; 32],
    /// A commitment to the ceremony that produced the shares.
    pub transcript_root: [u8; 32],
    /// The number of members.
    pub committee_size: u16,
    /// The members that voted: member `i` is bit `i % 8` of byte `i / 8`.
    pub signer_bitmap: Vec<u8>,
}

impl CertificateBody {
    /// Returns the canonical encoding, which begins with [`VERSION`].
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(compute_final_size(self.committee_size));
        bytes.push(VERSION);
        for integer in [self.epoch, self.height, self.round] {
            bytes.extend_from_slice(&integer.to_be_bytes());
        }
        bytes.extend_from_slice(&self.view.to_be_bytes());
        for hash in [&self.block_hash, &self.parent_hash, &self.committee_root, &self.transcript_root] {
            bytes.extend_from_slice(hash);
        }
        bytes.extend_from_slice(&self.committee_size.to_be_bytes());
        bytes.extend_from_slice(&self.signer_bitmap);
        bytes
    }

    /// Decodes exactly one body.
    pub fn decode(bytes: &[u8]) -> Result<Self, CertificateError> {
        match Self::decode_prefix(bytes)? {
            (body, []) => Ok(body),
            (body, _) => Err(body.build_length_error(bytes)),
        }
    }

    /// Decodes the body at the start of `bytes`, and returns it with the remaining bytes.
    pub(crate) fn decode_prefix(bytes: &[u8]) -> Result<(Self, &[u8]), CertificateError> {
        if let Some(&version) = bytes.first().filter(|&&version| version != VERSION) {
            return Err(CertificateError::UnsupportedVersion { version });
        }
        if bytes.len() < HEADER_SIZE {
            return Err(CertificateError::Truncated { length: bytes.len() });
        }
        let mut rest = &bytes[1..];
        let mut body = Self {
            epoch: u64::from_be_bytes(take_array(&mut rest)),
            height: u64::from_be_bytes(take_array(&mut rest)),
            round: u64::from_be_bytes(take_array(&mut rest)),
            view: u32::from_be_bytes(take_array(&mut rest)),
            block_hash: take_array(&mut rest),
            parent_hash: take_array(&mut rest),
            committee_root: take_array(&mut rest),
            transcript_root: take_array(&mut rest),
            committee_size: u16::from_be_bytes(take_array(&mut rest)),
            signer_bitmap: Vec::new(),
        };
        body.validate_committee_size()?;
        let (bitmap, rest) = rest
            .split_at_checked(body.committee_size.div_ceil(8).into())
            .ok_or_else(|| body.build_length_error(bytes))?;
        body.signer_bitmap = bitmap.to_vec();
        Ok((body, rest))
    }

    /// Returns the message that the certificate's signature signs.
    pub fn compute_digest(&self, chain_id: &str) -> [u8; 32] {
        Sha256::new()
            .chain(b"PELAGIC-CERTIFICATE-V1")
            .chain(compute_sha256(chain_id.as_bytes()))
            .chain(self.encode())
            .finalize()
    }

    /// Returns whether `other` certifies another block or version at this height, or an adjacent one that does not link.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (lower, upper) = if self.height <= other.height { (self, other) } else { (other, self) };
        match upper.height - lower.height {
            0 => {
                (upper.block_hash, upper.round, upper.parent_hash)
                    != (lower.block_hash, lower.round, lower.parent_hash)
            }
            1 => upper.parent_hash != lower.block_hash,
            _ => false,
        }
    }

    /// Returns the number of bits set in `signer_bitmap`.
    pub fn count_signers(&self) -> u16 {
        self.signer_bitmap.iter().fold(0, |count, byte| count.saturating_add(byte.count_ones() as u16))
    }

    /// Checks every rule except the signatures.
    pub fn validate(&self, anchor: &TrustAnchor) -> Result<(), CertificateError> {
        self.validate_committee_size()?;
        self.validate_bitmap()?;
        self.validate_epoch(anchor)
    }

    pub(crate) fn build_length_error(&self, bytes: &[u8]) -> CertificateError {
        CertificateError::InvalidLength { length: bytes.len(), committee_size: self.committee_size }
    }

    fn validate_committee_size(&self) -> Result<(), CertificateError> {
        match self.committee_size {
            MIN_COMMITTEE_SIZE..=MAX_COMMITTEE_SIZE => Ok(()),
            committee_size => Err(CertificateError::CommitteeSizeOutOfRange { committee_size }),
        }
    }

    fn validate_bitmap(&self) -> Result<(), CertificateError> {
        let (committee_size, length) = (self.committee_size, self.signer_bitmap.len());
        if length != usize::from(committee_size.div_ceil(8)) {
            return Err(CertificateError::InvalidBitmapLength { length, committee_size });
        }
        let last_byte_member_count = committee_size % 8;
        if last_byte_member_count != 0 && self.signer_bitmap[length - 1] >> last_byte_member_count != 0 {
            return Err(CertificateError::PaddingBitSet { committee_size });
        }
        let (signer_count, threshold) = (self.count_signers(), compute_quorum(committee_size));
        if signer_count < threshold {
            return Err(CertificateError::BelowThreshold { signer_count, threshold });
        }
        Ok(())
    }

    fn validate_epoch(&self, anchor: &TrustAnchor) -> Result<(), CertificateError> {
        let (height, epoch) = (self.height, self.epoch);
        let expected_epoch = anchor
            .compute_epoch(height)
            .ok_or(CertificateError::HeightBelowFirst { height, first_height: anchor.get_first_height() })?;
        match anchor.compute_handoff_height(epoch) {
            Some(handoff_height) if height > handoff_height => {
                Err(CertificateError::HeightAfterHandoff { height, handoff_height, epoch })
            }
            _ if epoch != expected_epoch => {
                Err(CertificateError::HeightBeforeEpoch { height, expected_epoch, epoch })
            }
            _ => Ok(()),
        }
    }
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    let (array, rest) = bytes.split_first_chunk().expect("the caller checked the length");
    *bytes = rest;
    *array
}
