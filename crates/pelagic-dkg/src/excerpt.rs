//! The aggregated check: a receiver compares the combination of its sub-shares with the combined commitments, and so
//! needs no dealing. It shows that a sharing is sound only once every receiver has made it.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::batch::sum_columns_vartime;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::{AuthenticationKey, SIGNATURE_SIZE, verify_signatures};

use crate::ceremony::compute_threshold;
use crate::{Ceremony, Dealing, DecryptionKey, EncryptedSubShare, POINT_SIZE, PublicSharing, ShareSources};

/// A compressed key, a digest, and the signature on that.
type KnowledgeProof = ([u8; POINT_SIZE], [u8; 32], [u8; SIGNATURE_SIZE]);

/// One receiver's part of a dealing. It has no signature, so it must come from the dealer itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingExcerpt {
    /// The receiver's sub-share.
    pub sub_share: EncryptedSubShare,
    /// The proof of knowledge of the ephemeral secret (D6).
    pub ephemeral_proof: [u8; SIGNATURE_SIZE],
    /// At genesis, the constant commitment and the proof of knowledge of its logarithm.
    pub constant_term: Option<([u8; POINT_SIZE], [u8; SIGNATURE_SIZE])>,
}

impl Dealing {
    /// Returns what `receiver` needs for the aggregated check.
    ///
    /// # Panics
    /// If `receiver` is not in the receiving committee.
    pub fn create_excerpt(&self, receiver: u16) -> DealingExcerpt {
        let content = &self.content;
        DealingExcerpt {
            sub_share: self.get_encrypted_sub_share(receiver),
            ephemeral_proof: content.ephemeral_proof,
            constant_term: content
                .genesis_term
                .as_ref()
                .map(|term| (content.commitments[0].to_compressed(), term.proof)),
        }
    }
}

impl Ceremony {
    /// Decodes a sharing that an untrusted member has derived. Returns `None` unless it is consistent, has this
    /// ceremony's receivers, and keeps the group key of a reshare.
    pub fn decode_sharing(&self, bytes: &[u8]) -> Option<PublicSharing> {
        PublicSharing::decode(bytes).ok().filter(|sharing| {
            usize::from(sharing.get_member_count()) == self.receiver_keys.len()
                && self.source.as_ref().is_none_or(|source| source.get_group_key() == sharing.get_group_key())
        })
    }

    /// Returns whether `excerpts`, one of each of a quorum of dealers in ascending order, yield the share of `receiver`
    /// in `sharing`, which [`Self::decode_sharing`] has accepted.
    pub fn check_excerpts(
        &self,
        receiver: u16,
        key: &DecryptionKey,
        excerpts: &[DealingExcerpt],
        sharing: &PublicSharing,
        rng: &mut RandomGenerator,
    ) -> bool {
        let acknowledged = Vec::from_iter(excerpts.iter().map(|excerpt| excerpt.sub_share));
        let dealings =
            Vec::from_iter(acknowledged.iter().map(|sub_share| (sub_share.dealer, sub_share.dealing_hash)));
        let sources = ShareSources {
            format: self.format,
            ceremony_id: self.id,
            is_genesis: self.source.is_none(),
            receiver,
            dealings: &dealings,
            acknowledged: &acknowledged,
            bundle: &[],
            bundle_digest: None,
            sharing,
        };
        excerpts.len() == compute_threshold(self.dealer_keys.len())
            && verify_proofs(excerpts.iter().map(|excerpt| self.describe_ephemeral_proof(excerpt)), rng)
                .is_some()
            && (self.source.is_some() || self.verify_constant_terms(excerpts, sharing, rng))
            && sources.recover_share(key).is_ok()
    }

    fn describe_ephemeral_proof(&self, excerpt: &DealingExcerpt) -> Option<KnowledgeProof> {
        let EncryptedSubShare { dealer, ephemeral_key, .. } = excerpt.sub_share;
        Some((ephemeral_key, self.compute_ephemeral_digest(dealer), excerpt.ephemeral_proof))
    }

    /// Returns whether the group key is the sum of terms whose logarithms their dealers know. Without that, `f + 1`
    /// members could fit a polynomial with a known secret through the shares of the others.
    fn verify_constant_terms(
        &self,
        excerpts: &[DealingExcerpt],
        sharing: &PublicSharing,
        rng: &mut RandomGenerator,
    ) -> bool {
        let proofs = excerpts.iter().map(|excerpt| {
            let (commitment, proof) = excerpt.constant_term?;
            Some((commitment, self.compute_constant_digest(excerpt.sub_share.dealer), proof))
        });
        verify_proofs(proofs, rng).is_some_and(|keys| {
            let rows = Vec::from_iter(keys.iter().map(|key| std::slice::from_ref(key.get_point())));
            sum_columns_vartime(&rows)[0] == sharing.get_commitments()[0]
        })
    }
}

/// Returns the keys of `proofs`, if all are present and valid.
fn verify_proofs(
    proofs: impl Iterator<Item = Option<KnowledgeProof>>,
    rng: &mut RandomGenerator,
) -> Option<Vec<AuthenticationKey>> {
    let proofs: Vec<_> = proofs.collect::<Option<_>>()?;
    let encodings = Vec::from_iter(proofs.iter().map(|(key, ..)| *key));
    let keys: Vec<_> =
        AuthenticationKey::decode_batch(&encodings).into_iter().collect::<Result<_, _>>().ok()?;
    let signed_messages = Vec::from_iter(
        keys.iter().zip(&proofs).map(|(key, (_, digest, signature))| (key, *digest, signature)),
    );
    (!verify_signatures(&signed_messages, rng).contains(&false)).then_some(keys)
}
