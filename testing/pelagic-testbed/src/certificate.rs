//! Parses and verifies final certificates with `blst` and `sha2`, sharing no code with the product.

use blst::{
    BLST_ERROR,
    min_sig::{PublicKey, SecretKey, Signature},
};
use pelagic_protocol::PublicIdentity;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::record::Anchor;

/// The IETF ciphersuite of both signatures.
pub const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const SIGNATURE_SIZE: usize = 48;

/// A final certificate that has the right version and length.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are those of the certificate format")]
pub struct Certificate {
    pub epoch: u64,
    pub height: u64,
    pub round: u64,
    pub view: u32,
    pub block_hash: [u8; 32],
    pub parent_hash: [u8; 32],
    pub committee_root: [u8; 32],
    pub transcript_root: [u8; 32],
    pub committee_size: u16,
    pub signer_bitmap: Vec<u8>,
    pub signature: [u8; SIGNATURE_SIZE],
    pub receipt: [u8; SIGNATURE_SIZE],
    body: Vec<u8>,
}

impl Certificate {
    /// Parses a certificate followed by its receipt.
    pub fn parse(encoded: &[u8]) -> Option<Self> {
        fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
            input.split_off(..N)?.try_into().ok()
        }
        let (rest, receipt) = encoded.split_last_chunk()?;
        let (body, signature) = rest.split_last_chunk()?;
        let input = &mut body.strip_prefix(&[1])?;
        let certificate = Self {
            epoch: u64::from_be_bytes(take_array(input)?),
            height: u64::from_be_bytes(take_array(input)?),
            round: u64::from_be_bytes(take_array(input)?),
            view: u32::from_be_bytes(take_array(input)?),
            block_hash: take_array(input)?,
            parent_hash: take_array(input)?,
            committee_root: take_array(input)?,
            transcript_root: take_array(input)?,
            committee_size: u16::from_be_bytes(take_array(input)?),
            signer_bitmap: input.to_vec(),
            signature: *signature,
            receipt: *receipt,
            body: body.to_vec(),
        };
        (input.len() == usize::from(certificate.committee_size).div_ceil(8)).then_some(certificate)
    }

    /// Returns the message that `signature` signs.
    pub fn compute_digest(&self, chain_id: &str) -> [u8; 32] {
        compute_digests(chain_id, &self.body)[0]
    }

    /// Returns whether both the signature and the receipt are valid under the anchor's key.
    pub fn verify_signatures(&self, anchor: &Anchor) -> bool {
        let Ok(key) = PublicKey::from_bytes(&anchor.group_public_key) else { return false };
        let digests = compute_digests(&anchor.chain_id, &self.body);
        [self.signature, self.receipt].iter().zip(digests).all(|(bytes, digest)| {
            Signature::sig_validate(bytes, true).is_ok_and(|signature| {
                signature.verify(false, &digest, CIPHERSUITE, &[], &key, true) == BLST_ERROR::BLST_SUCCESS
            })
        })
    }

    /// Returns whether the bitmap lists member `index`.
    pub fn has_signer(&self, index: usize) -> bool {
        self.signer_bitmap.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Returns whether the JSON `document` has each field of this certificate.
    pub fn matches_document(&self, chain_id: &str, document: &Value) -> bool {
        let fields = json!({
            "chain_id": chain_id,
            "version": 1,
            "epoch": self.epoch,
            "height": self.height,
            "round": self.round,
            "view": self.view,
            "block_hash": hex::encode(self.block_hash),
            "parent_hash": hex::encode(self.parent_hash),
            "committee_root": hex::encode(self.committee_root),
            "transcript_root": hex::encode(self.transcript_root),
            "committee_size": self.committee_size,
            "signer_bitmap": hex::encode(&self.signer_bitmap),
            "signature": hex::encode(self.signature),
            "receipt": hex::encode(self.receipt),
        });
        fields.as_object().into_iter().flatten().all(|(name, value)| document[name] == *value)
    }

    /// Returns the bytes that it was parsed from.
    pub fn encode(&self) -> Vec<u8> {
        [&self.body[..], &self.signature, &self.receipt].concat()
    }
}

/// Returns the digest and the receipt digest of a certificate's `body`.
pub fn compute_digests(chain_id: &str, body: &[u8]) -> [[u8; 32]; 2] {
    let hasher = Sha256::new_with_prefix("PELAGIC-CERTIFICATE-V1").chain_update(Sha256::digest(chain_id));
    let digest = hasher.chain_update(body).finalize();
    [digest.into(), Sha256::new_with_prefix("PELAGIC-RECEIPT-V1").chain_update(digest).finalize().into()]
}

/// Returns the final certificate that has `body`.
pub fn sign_certificate(chain_id: &str, body: Vec<u8>, secret: &SecretKey) -> Vec<u8> {
    let signatures =
        compute_digests(chain_id, &body).map(|digest| secret.sign(&digest, CIPHERSUITE, &[]).compress());
    [&body, signatures.as_flattened()].concat()
}

/// Returns the RFC 6962 root over `members`, as `docs/protocol/formats.md` defines it.
pub fn compute_committee_root(members: &[PublicIdentity]) -> [u8; 32] {
    fn hash_tree(leaves: &[Vec<u8>]) -> [u8; 32] {
        if let [leaf] = leaves {
            return Sha256::new_with_prefix([0]).chain_update(leaf).finalize().into();
        }
        let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
        Sha256::new_with_prefix([1])
            .chain_update(hash_tree(left))
            .chain_update(hash_tree(right))
            .finalize()
            .into()
    }
    let encode_leaf = |(member, index): (&PublicIdentity, u16)| {
        let PublicIdentity {
            address, vote_key, proof_of_possession, transport_key, authentication_key, ..
        } = member;
        let header =
            [&index.to_be_bytes()[..], &(address.len() as u32).to_le_bytes(), address.as_bytes()].concat();
        [&header[..], &vote_key.0, &proof_of_possession.0, &transport_key.0, &authentication_key.0].concat()
    };
    hash_tree(&members.iter().zip(0..).map(encode_leaf).collect::<Vec<_>>())
}
