//! The group-signed participation report of an epoch (`docs/participation.md`).
//!
//! ```text
//! body   = version (1) || epoch (8) || committee_root (32) || manifest_digest (32)
//!          || witness_count (2) || committee_size (2) || one score per member
//! report = body || signature (48)
//! digest = SHA-256("PELAGIC-PARTICIPATION-V1" || SHA-256(chain_id) || body)
//! ```

use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;
use core::ops::Deref;

use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::sha256::{Sha256, compute_sha256};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::{Value, json};

use crate::json::parse_document;
use crate::text::FileContents;
use crate::{
    HexError, MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE, SIGNATURE_SIZE, TrustAnchor, decode_hex, encode_hex,
};

const VERSION: u8 = 1;
const HEADER_SIZE: usize = 1 + 8 + 2 * 32 + 2 * 2;
/// The score of a member that voted in time at every sampled height.
pub const MAX_SCORE: u8 = 100;
/// The size of the report of the largest committee in bytes.
pub const MAX_PARTICIPATION_SIZE: usize = HEADER_SIZE + MAX_COMMITTEE_SIZE as usize + SIGNATURE_SIZE;

/// Returns `2f + 1`, the fewest tallies whose median lies between two correct ones.
pub const fn compute_min_witness_count(committee_size: u16) -> u16 {
    2 * (committee_size.saturating_sub(1) / 3) + 1
}

/// Why a participation report was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ParticipationError {
    #[error("length {length} is too short for a participation report")]
    Truncated { length: usize },
    #[error("version {version} is unsupported; expected 1")]
    UnsupportedVersion { version: u8 },
    #[error("committee_size {committee_size} is outside the range 4 to 1000")]
    CommitteeSizeOutOfRange { committee_size: u16 },
    #[error("length {length} is invalid for a participation report of committee_size {committee_size}")]
    InvalidLength { length: usize, committee_size: u16 },
    #[error("witness_count {witness_count} is invalid for committee_size {committee_size}")]
    InvalidWitnessCount { witness_count: u16, committee_size: u16 },
    #[error("score {score} of member {index} exceeds 100")]
    InvalidScore { index: usize, score: u8 },
    #[error("the participation report of epoch {epoch} is invalid under the group public key")]
    InvalidSignature { epoch: u64 },
    #[error("the participation report is of epoch {epoch}; expected {expected}")]
    EpochMismatch { epoch: u64, expected: u64 },
    #[error("participation report is not valid hex: {0}")]
    InvalidHex(#[from] HexError),
    #[error("participation report JSON is invalid: {message}")]
    InvalidJson { message: String },
    #[error("JSON field `{field}` does not match `encoded` and the trust anchor")]
    FieldMismatch { field: String },
}

/// Every field of a participation report before its signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParticipationBody {
    /// The epoch that was observed.
    pub epoch: u64,
    /// The `committee_root` of that epoch's certificates, which determines the member indices.
    pub committee_root: [u8; 32],
    /// The digest of the manifest of the epoch's last segment, which the same signature seals.
    pub manifest_digest: [u8; 32],
    /// Of how many members' tallies each score is the median.
    pub witness_count: u16,
    /// By member index, the percentage of the sampled heights at which the member voted in time.
    pub scores: Vec<u8>,
}

/// A decoded participation report. It proves nothing until it is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Participation {
    /// The signed fields.
    pub body: ParticipationBody,
    /// The group's signature on the body's digest.
    pub signature: [u8; SIGNATURE_SIZE],
}

/// A participation report whose signature is valid under the group public key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedParticipation(Participation);

impl ParticipationBody {
    /// Returns the binary encoding.
    pub fn encode(&self) -> Vec<u8> {
        [
            &[VERSION][..],
            &self.epoch.to_be_bytes(),
            &self.committee_root,
            &self.manifest_digest,
            &self.witness_count.to_be_bytes(),
            &(self.scores.len() as u16).to_be_bytes(),
            &self.scores,
        ]
        .concat()
    }

    /// Returns the message that the group signs.
    pub fn compute_digest(&self, chain_id: &str) -> [u8; 32] {
        Sha256::new()
            .chain(b"PELAGIC-PARTICIPATION-V1")
            .chain(compute_sha256(chain_id.as_bytes()))
            .chain(self.encode())
            .finalize()
    }
}

/// Removes the first `N` of `bytes`, which must have that many.
fn take_array<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    let (array, rest) = bytes.split_first_chunk().expect("the length was checked");
    *bytes = rest;
    *array
}

impl Participation {
    /// Returns the body and the signature.
    pub fn encode(&self) -> Vec<u8> {
        [&self.body.encode()[..], &self.signature].concat()
    }

    /// Decodes exactly one report.
    pub fn decode(bytes: &[u8]) -> Result<Self, ParticipationError> {
        let length = bytes.len();
        let (mut header, rest) =
            bytes.split_at_checked(HEADER_SIZE).ok_or(ParticipationError::Truncated { length })?;
        let ([version], epoch) = (take_array(&mut header), u64::from_be_bytes(take_array(&mut header)));
        let (committee_root, manifest_digest) = (take_array(&mut header), take_array(&mut header));
        let [witness_count, committee_size] = [(); 2].map(|()| u16::from_be_bytes(take_array(&mut header)));
        if version != VERSION {
            return Err(ParticipationError::UnsupportedVersion { version });
        }
        if !(MIN_COMMITTEE_SIZE..=MAX_COMMITTEE_SIZE).contains(&committee_size) {
            return Err(ParticipationError::CommitteeSizeOutOfRange { committee_size });
        }
        let (scores, signature) = rest
            .split_last_chunk()
            .filter(|(scores, _)| scores.len() == usize::from(committee_size))
            .ok_or(ParticipationError::InvalidLength { length, committee_size })?;
        if !(compute_min_witness_count(committee_size)..=committee_size).contains(&witness_count) {
            return Err(ParticipationError::InvalidWitnessCount { witness_count, committee_size });
        }
        if let Some(index) = scores.iter().position(|score| *score > MAX_SCORE) {
            return Err(ParticipationError::InvalidScore { index, score: scores[index] });
        }
        let scores = scores.to_vec();
        let body = ParticipationBody { epoch, committee_root, manifest_digest, witness_count, scores };
        Ok(Self { body, signature: *signature })
    }

    /// Parses a report given as bytes, as hex or as JSON, with the rules of [`crate::Certificate::parse`].
    pub fn parse(contents: &[u8], anchor: &TrustAnchor) -> Result<Self, ParticipationError> {
        match FileContents::parse(contents)? {
            FileContents::Json(text) => Self::parse_json(&text, anchor),
            FileContents::Binary(bytes) => Self::decode(&bytes),
        }
    }

    /// Returns the JSON form, on one line.
    pub fn to_json(&self, chain_id: &str) -> String {
        serde_json::to_string(&self.build_document(chain_id)).expect("a JSON value serializes")
    }

    /// Verifies the signature.
    pub fn verify_signature(self, anchor: &TrustAnchor) -> Result<VerifiedParticipation, ParticipationError> {
        let message = HashedMessage::hash(&self.body.compute_digest(anchor.get_chain_id()));
        if !anchor.get_group_key().verify_encoded(&message, &self.signature, None) {
            return Err(ParticipationError::InvalidSignature { epoch: self.body.epoch });
        }
        Ok(VerifiedParticipation(self))
    }

    /// Like [`Self::verify_signature`], for a report that must be of the `expected` epoch.
    pub fn verify_epoch(
        self,
        anchor: &TrustAnchor,
        expected: u64,
    ) -> Result<VerifiedParticipation, ParticipationError> {
        if self.body.epoch != expected {
            return Err(ParticipationError::EpochMismatch { epoch: self.body.epoch, expected });
        }
        self.verify_signature(anchor)
    }

    /// Only `encoded` is required. A reader of another field must see the value that is verified.
    fn parse_json(text: &str, anchor: &TrustAnchor) -> Result<Self, ParticipationError> {
        let Fields(fields) =
            parse_document(text).map_err(|message| ParticipationError::InvalidJson { message })?;
        let encoded =
            fields.iter().find(|(field, _)| field == "encoded").and_then(|(_, value)| value.as_str());
        let encoded = encoded
            .ok_or_else(|| ParticipationError::InvalidJson { message: "missing string `encoded`".into() })?;
        let report = Self::decode(&decode_hex(encoded)?)?;
        let expected_document = report.build_document(anchor.get_chain_id());
        let is_mismatch = |(field, value): &(String, Value)| match (expected_document.get(field), value) {
            (Some(Value::String(expected)), Value::String(text)) if field != "chain_id" => {
                decode_hex(text) != decode_hex(expected)
            }
            (expected, _) => expected.is_some_and(|expected| expected != value),
        };
        match fields.into_iter().find(is_mismatch) {
            Some((field, _)) => Err(ParticipationError::FieldMismatch { field }),
            None => Ok(report),
        }
    }

    fn build_document(&self, chain_id: &str) -> Value {
        let body = &self.body;
        json!({
            "chain_id": chain_id,
            "version": VERSION,
            "epoch": body.epoch,
            "committee_root": encode_hex(&body.committee_root),
            "manifest_digest": encode_hex(&body.manifest_digest),
            "witness_count": body.witness_count,
            "committee_size": body.scores.len(),
            "scores": body.scores,
            "signature": encode_hex(&self.signature),
            "encoded": encode_hex(&self.encode()),
        })
    }
}

/// The fields of a JSON object. A map would hide all but one of a repeated field.
struct Fields(Vec<(String, Value)>);

impl<'a> Visitor<'a> for Fields {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a report object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}

impl<'a> Deserialize<'a> for Fields {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl Deref for VerifiedParticipation {
    type Target = Participation;

    fn deref(&self) -> &Participation {
        &self.0
    }
}
