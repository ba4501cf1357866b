//! Hashes what is signed to the curve, and verifies quorums and certificates.

use std::collections::VecDeque;
use std::sync::Arc;

use pelagic_certificate::{Certificate, CertificateBody, TrustAnchor, compute_receipt_digest};
use pelagic_crypto::bls::HashedMessage;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::threshold::{verify_batch, verify_multisignatures};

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

fn has_known_signature(certificate: &Certificate, known: Option<&Verified<Certificate>>) -> bool {
    known.is_some_and(|known| known.body == certificate.body && known.signature == certificate.signature)
}

fn borrow_digests(items: &[([u8; 32], [u8; 48])]) -> Vec<(&[u8], [u8; 48])> {
    items.iter().map(|(digest, signature)| (&digest[..], *signature)).collect()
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

    /// Verifies `quorums` of heights with one pairing. Returns `None` if one is invalid, or if their bitmaps differ.
    pub fn verify_quorums(
        &self,
        quorums: Vec<QuorumCertificate>,
        committee: &Committee,
        rng: &mut RandomGenerator,
    ) -> Option<Vec<Verified<QuorumCertificate>>> {
        let bitmap = &quorums.first()?.bitmap;
        let mut items = Vec::new();
        for quorum in &quorums {
            if quorum.bitmap != *bitmap || self.genesis.needs_launch_key(&quorum.statement) {
                return None;
            }
            items.push((quorum.statement.compute_digest(&self.genesis.hash).0, quorum.signature.0));
        }
        let key = committee.find_quorum_key(bitmap)?.get_key();
        verify_multisignatures(&key, &borrow_digests(&items), rng)
            .then(|| quorums.into_iter().map(Verified::new_unchecked).collect())
    }

    /// Like [`Self::verify_certificate`] for each of `certificates` with its known one, but with one pairing. Returns `None`
    /// if one is invalid.
    pub fn verify_certificates(
        &self,
        certificates: Vec<(Certificate, Option<&Verified<Certificate>>)>,
        anchor: &TrustAnchor,
        rng: &mut RandomGenerator,
    ) -> Option<Vec<Verified<Certificate>>> {
        let mut items = Vec::new();
        for (certificate, known) in &certificates {
            certificate.body.validate(anchor).ok()?;
            let digest = certificate.body.compute_digest(&self.genesis.chain_id);
            items.extend(
                (!has_known_signature(certificate, *known)).then_some((digest, certificate.signature)),
            );
            items.extend(certificate.receipt.map(|receipt| (compute_receipt_digest(&digest), receipt)));
        }
        verify_batch(anchor.get_group_key(), &borrow_digests(&items), rng).then(|| {
            certificates.into_iter().map(|(certificate, _)| Verified::new_unchecked(certificate)).collect()
        })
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
        let is_known = has_known_signature(&certificate, known);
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

#[cfg(test)]
mod tests {
    use pelagic_crypto::bls::PublicKey;

    use super::*;
    use crate::test_support::{Fixture, create_rng};

    #[test]
    fn batch_of_quorums_fails_with_any_invalid_one() {
        let fixture = Fixture::new(4);
        let quorums = Vec::from_iter((1..=3).map(|height| {
            let vote = fixture.create_vote(&fixture.create_block(height, 0, 0), 0);
            fixture.create_quorum(Statement::Vote(vote)).into_inner()
        }));
        let count_verified = |change_quorums: fn(&mut [QuorumCertificate])| {
            let (mut quorums, hasher) = (quorums.clone(), Hasher::new(fixture.genesis.clone()));
            change_quorums(&mut quorums);
            hasher
                .verify_quorums(quorums, &fixture.genesis.committee, &mut create_rng())
                .map(|list| list.len())
        };
        assert_eq!(count_verified(|_| ()), Some(3));
        // The sum of the signatures stays valid.
        assert_eq!(
            count_verified(
                |list| (list[1].signature, list[2].signature) = (list[2].signature, list[1].signature)
            ),
            None
        );
        assert_eq!(count_verified(|list| list[2].bitmap = vec![0b0111]), None);
        assert_eq!(
            count_verified(|list| list.iter_mut().for_each(|quorum| quorum.bitmap = vec![0b0111])),
            None
        );
    }

    #[test]
    fn batch_of_certificates_fails_with_any_invalid_one() {
        let fixture = Fixture::new(4);
        let anchor =
            TrustAnchor::new("test".into(), PublicKey::from_secret(&fixture.group_secret), 1, 100).unwrap();
        let known = fixture.create_certificate(&fixture.create_block(2, 0, 0));
        let count_verified = |change_certificates: fn(&mut [Certificate])| {
            let mut certificates = [1, 2, 3].map(|height| fixture.create_final(height).into_inner());
            certificates[2].receipt = None;
            change_certificates(&mut certificates);
            let items = certificates.into_iter().zip([None, Some(&known), None]).collect();
            let hasher = Hasher::new(fixture.genesis.clone());
            hasher.verify_certificates(items, &anchor, &mut create_rng()).map(|list| list.len())
        };
        assert_eq!(count_verified(|_| ()), Some(3));
        assert_eq!(count_verified(|list| list[0].signature = list[2].signature), None);
        assert_eq!(count_verified(|list| list[1].signature = list[2].signature), None);
        assert_eq!(count_verified(|list| list[1].receipt = list[0].receipt), None);
        assert_eq!(count_verified(|list| list[2].body.round += 1), None);
    }
}
