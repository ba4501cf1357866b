//! Hashes what is signed to the curve, and verifies quorums and certificates.

use std::collections::VecDeque;
use std::sync::Arc;

use pelagic_certificate::{Certificate, CertificateBody, TrustAnchor, compute_receipt_digest};
use pelagic_crypto::bls::HashedMessage;

use super::committee::Committee;
use super::genesis::Genesis;
use super::identifiers::Height;
use super::message::Hint;
use super::misbehavior::Misbehavior;
use super::statement::{QuorumCertificate, Statement};
use super::verified::Verified;

/// Covers the three digests of every height in flight.
const CACHE_SIZE: usize = 128;

/// Each digest is first signed and then verified, so recent points are kept.
pub struct Hasher {
    genesis: Arc<Genesis>,
    cache: VecDeque<([u8; 32], HashedMessage)>,
}

impl Hasher {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self { genesis, cache: VecDeque::new() }
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn hash_statement(&mut self, statement: &Statement) -> HashedMessage {
        let digest = statement.compute_digest(&self.genesis.hash);
        self.hash_digest(digest.0, HashedMessage::hash_for_multisignature)
    }

    pub fn hash_certificate(&mut self, body: &CertificateBody) -> HashedMessage {
        self.hash_digest(body.compute_digest(&self.genesis.chain_id), HashedMessage::hash)
    }

    pub fn hash_receipt(&mut self, body: &CertificateBody) -> HashedMessage {
        let digest = compute_receipt_digest(&body.compute_digest(&self.genesis.chain_id));
        self.hash_digest(digest, HashedMessage::hash)
    }

    pub fn verify_quorum(
        &mut self,
        quorum: QuorumCertificate,
        committee: &Committee,
        hint: Option<&Hint>,
    ) -> Result<Verified<QuorumCertificate>, Misbehavior> {
        let message = self.hash_statement(&quorum.statement);
        let signers = self.genesis.select_signers(&quorum.statement, committee);
        if signers.verify_quorum_signature(&message, &quorum.bitmap, &quorum.signature, hint) {
            Ok(Verified::new_unchecked(quorum))
        } else {
            Err(Misbehavior::InvalidQuorum(Box::new(quorum.statement)))
        }
    }

    /// Verifies `certificate`, except a signature that the `known` one has. `hint` is for its last signature.
    pub fn verify_certificate(
        &mut self,
        certificate: Certificate,
        anchor: &TrustAnchor,
        known: Option<&Verified<Certificate>>,
        hint: Option<&Hint>,
    ) -> Result<Verified<Certificate>, Misbehavior> {
        let (Certificate { body, signature, receipt }, key) = (&certificate, anchor.get_group_key());
        body.validate(anchor)?;
        let height = Height(body.height);
        let is_known = known.is_some_and(|known| known.body == *body && known.signature == *signature);
        let signature_hint = if receipt.is_none() { hint } else { None };
        if (is_known || key.verify_encoded(&self.hash_certificate(body), signature, signature_hint))
            && receipt.is_none_or(|receipt| key.verify_encoded(&self.hash_receipt(body), &receipt, hint))
        {
            Ok(Verified::new_unchecked(certificate))
        } else {
            Err(Misbehavior::InvalidGroupSignature(height))
        }
    }

    /// The domain tag inside `digest` determines `hash`, so the digest alone is the key.
    fn hash_digest(&mut self, digest: [u8; 32], hash: fn(&[u8]) -> HashedMessage) -> HashedMessage {
        if let Some((_, message)) = self.cache.iter().find(|(other, _)| *other == digest) {
            return message.clone();
        }
        let message = hash(&digest);
        self.cache.truncate(CACHE_SIZE - 1);
        self.cache.push_front((digest, message.clone()));
        message
    }
}
