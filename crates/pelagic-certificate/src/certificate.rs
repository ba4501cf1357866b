//! An unverified certificate and its binary encoding.

use alloc::vec::Vec;

use crate::body::SIGNATURE_SIZE;
use crate::text::FileContents;
use crate::{CertificateBody, CertificateError, TrustAnchor};

/// A decoded certificate. It proves nothing until it is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// The signed fields.
    pub body: CertificateBody,
    /// The group's signature on the body's digest.
    pub signature: [u8; SIGNATURE_SIZE],
    /// The group's signature on the receipt digest, which makes the certificate final.
    pub receipt: Option<[u8; SIGNATURE_SIZE]>,
}

impl Certificate {
    /// Returns the body, the signature and, if present, the receipt.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.body.encode();
        bytes.extend_from_slice(&self.signature);
        if let Some(receipt) = &self.receipt {
            bytes.extend_from_slice(receipt);
        }
        bytes
    }

    /// Decodes exactly one certificate, with or without its receipt.
    pub fn decode(bytes: &[u8]) -> Result<Self, CertificateError> {
        let (body, rest) = CertificateBody::decode_prefix(bytes)?;
        match rest.as_chunks() {
            (&[signature], []) => Ok(Self { body, signature, receipt: None }),
            (&[signature, receipt], []) => Ok(Self { body, signature, receipt: Some(receipt) }),
            _ => Err(body.build_length_error(bytes)),
        }
    }

    /// Decodes a concatenation of certificates that all have receipts.
    pub fn decode_final_sequence(mut bytes: &[u8]) -> Result<Vec<Self>, CertificateError> {
        let mut certificates = Vec::new();
        while !bytes.is_empty() {
            let (body, rest) = CertificateBody::decode_prefix(bytes)?;
            let (&[signature, receipt, ..], _) = rest.as_chunks() else {
                return Err(body.build_length_error(bytes));
            };
            // The others usually have the same size, and growing would move each several times.
            if certificates.is_empty() {
                certificates.reserve(bytes.len() / (bytes.len() - rest.len() + 2 * SIGNATURE_SIZE));
            }
            bytes = &rest[2 * SIGNATURE_SIZE..];
            certificates.push(Self { body, signature, receipt: Some(receipt) });
        }
        Ok(certificates)
    }

    /// Parses a certificate given as bytes, as hex or as JSON. It does not verify it.
    ///
    /// Text may have a byte order mark, and hex may be wrapped over several lines. The fields of
    /// the JSON form must agree with its `encoded` field, and its `chain_id` with `anchor`.
    pub fn parse(contents: &[u8], anchor: &TrustAnchor) -> Result<Self, CertificateError> {
        match FileContents::parse(contents)? {
            FileContents::Json(text) => Self::parse_json(&text, anchor),
            FileContents::Binary(bytes) => Self::decode(&bytes),
        }
    }
}
