//! Dealings and their encoding.
//!
//! ```text
//! borsh(DealingContent) || hints (48 bytes each) || signature (80 bytes)
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::bls::{PointError, PublicKey};
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey, SIGNATURE_SIZE};
use pelagic_crypto::sha256::Sha256;
use pelagic_crypto::transcript::Transcript;

use crate::{EncryptedSubShare, Format, POINT_SIZE};

/// A dealing that passed every public check of its ceremony.
#[derive(Clone)]
pub struct Dealing {
    pub(crate) content: DealingContent<G1Affine>,
    pub(crate) signature: [u8; SIGNATURE_SIZE],
    pub(crate) hash: [u8; 32],
    pub(crate) ephemeral_key: AuthenticationKey,
    /// The constant term in G2, at genesis.
    pub(crate) genesis_key: Option<PublicKey>,
}

impl Dealing {
    /// Returns the dealer's index in the dealing committee.
    pub fn get_dealer(&self) -> u16 {
        self.content.dealer
    }

    /// Returns the SHA-256 digest of the encoding.
    pub fn get_hash(&self) -> [u8; 32] {
        self.hash
    }

    /// Returns what `receiver` needs to decrypt its sub-share.
    ///
    /// # Panics
    /// If `receiver` is not in the receiving committee.
    pub fn get_encrypted_sub_share(&self, receiver: u16) -> EncryptedSubShare {
        let derived_count = self.content.format.count_derived_sub_shares(self.content.commitments.len());
        let index = usize::from(receiver).checked_sub(derived_count);
        EncryptedSubShare {
            dealer: self.content.dealer,
            dealing_hash: self.hash,
            ephemeral_key: self.content.ephemeral_key,
            ciphertext: index.map_or([0; 32], |index| self.content.ciphertexts[index]),
        }
    }

    /// Returns the signed fields as they are encoded.
    pub fn to_content(&self) -> DealingContent {
        self.content.compress_commitments()
    }

    /// Returns the encoding.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.to_content().encode();
        bytes.extend_from_slice(&self.signature);
        bytes
    }
}

impl std::fmt::Debug for Dealing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Dealing")
            .field("dealer", &self.content.dealer)
            .field("hash", &self.hash)
            .finish()
    }
}

/// The unverified fields that a dealer signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingContent<Commitment = [u8; POINT_SIZE]> {
    /// The ceremony's format.
    pub format: Format,
    /// The ceremony's identifier.
    pub ceremony_id: [u8; 32],
    /// The dealer's index in the dealing committee.
    pub dealer: u16,
    /// The compressed ephemeral key of all ciphertexts.
    pub ephemeral_key: [u8; POINT_SIZE],
    /// A proof of knowledge of the ephemeral secret (D2).
    pub ephemeral_proof: [u8; SIGNATURE_SIZE],
    /// Present exactly at genesis.
    pub genesis_term: Option<GenesisTerm>,
    /// One encrypted sub-share per receiver that does not derive it; zeros for one without an encryption key.
    pub ciphertexts: Vec<[u8; 32]>,
    /// The polynomial's coefficients times `g1`, lowest degree first.
    pub commitments: Vec<Commitment>,
    /// The hints for `commitments`. They are encoded without a count.
    #[borsh(skip)]
    pub hints: Vec<[u8; POINT_SIZE]>,
}

/// A genesis dealer's contribution to the group public key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisTerm {
    /// The constant term times `g2`, compressed.
    pub public_key: [u8; 96],
    /// A proof of knowledge of the constant term. Without it the last dealer could choose the group secret.
    pub proof: [u8; SIGNATURE_SIZE],
}

impl DealingContent {
    /// Parses a dealing without verifying it.
    pub fn decode_unchecked(bytes: &[u8]) -> Result<Self, DealingError> {
        ParsedDealing::parse(bytes).map(|dealing| dealing.content)
    }

    /// Signs the content and returns the dealing's encoding.
    pub fn sign_and_encode(&self, dealer_key: &AuthenticationSecretKey) -> Vec<u8> {
        let mut bytes = self.encode();
        let signature = dealer_key.sign_message(&compute_signed_digest(Sha256::new().chain(&bytes)));
        bytes.extend_from_slice(&signature);
        bytes
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = borsh::to_vec(self).expect("vector lengths fit in 32 bits");
        bytes.extend_from_slice(self.hints.as_flattened());
        bytes
    }
}

impl DealingContent<G1Affine> {
    pub(crate) fn compress_commitments(&self) -> DealingContent {
        self.replace_commitments(self.commitments.iter().map(G1Affine::to_compressed).collect())
    }
}

impl<Commitment> DealingContent<Commitment> {
    pub(crate) fn replace_commitments<Other>(&self, commitments: Vec<Other>) -> DealingContent<Other> {
        DealingContent {
            format: self.format,
            ceremony_id: self.ceremony_id,
            dealer: self.dealer,
            ephemeral_key: self.ephemeral_key,
            ephemeral_proof: self.ephemeral_proof,
            genesis_term: self.genesis_term.clone(),
            ciphertexts: self.ciphertexts.clone(),
            commitments,
            hints: self.hints.clone(),
        }
    }
}

/// The reason that a dealing is rejected.
///
/// Only errors for which [`Self::is_dealer_fault`] holds are evidence against the dealer: anybody can
/// produce the others.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DealingError {
    /// The format version is unknown, or not the ceremony's (D5).
    #[error("dealing version {0} is not the version of this ceremony")]
    UnsupportedVersion(u8),
    /// The bytes are truncated, or have trailing bytes.
    #[error("{0} bytes are not a dealing")]
    Malformed(usize),
    /// The dealing belongs to another chain, epoch or attempt.
    #[error("the dealing's ceremony_id is not this ceremony's")]
    WrongCeremony,
    /// The dealer is not in the dealing committee.
    #[error("dealer {dealer} is not below dealer_count {dealer_count}")]
    UnknownDealer {
        /// The index in the dealing.
        dealer: u16,
        /// The size of the dealing committee.
        dealer_count: usize,
    },
    /// The signature does not verify under the dealer's key.
    #[error("the dealer's signature is invalid")]
    InvalidSignature,
    /// The polynomial has the wrong degree.
    #[error("commitment_count {actual} is not the threshold {expected}")]
    WrongCommitmentCount {
        /// The number of commitments in the dealing.
        actual: usize,
        /// The threshold.
        expected: usize,
    },
    /// There is not one ciphertext per receiver that does not derive its sub-share.
    #[error("ciphertext_count {actual} is not the expected {expected}")]
    WrongCiphertextCount {
        /// The number of ciphertexts in the dealing.
        actual: usize,
        /// The number of such receivers.
        expected: usize,
    },
    /// The ciphertext of the contained receiver, which has no encryption key, is not zero.
    #[error("receiver {0} has no encryption key, but its ciphertext is not zero")]
    UnexpectedCiphertext(u16),
    /// A genesis dealing lacks its genesis term, or a reshare dealing has one.
    #[error("genesis_term must be present at genesis and absent in a reshare")]
    WrongKind,
    /// A commitment is not a curve point, a hint is invalid, or a genesis constant commitment is not a valid key.
    #[error("a commitment is invalid: {0}")]
    InvalidCommitment(PointError),
    /// The ephemeral key is not a valid key.
    #[error("ephemeral_key is invalid: {0}")]
    InvalidEphemeralKey(PointError),
    /// The dealer did not prove that it knows the ephemeral secret.
    #[error("ephemeral_proof is invalid")]
    InvalidEphemeralProof,
    /// A reshare dealer dealt something other than its share.
    #[error("the constant commitment is not the dealer's public share")]
    WrongConstantTerm,
    /// A genesis dealer did not prove that it knows its constant term.
    #[error("the proof of knowledge of the constant term is invalid")]
    InvalidConstantProof,
    /// The genesis term's key is not a valid key.
    #[error("the genesis term's public_key is invalid: {0}")]
    InvalidGenesisKey(PointError),
    /// The genesis term's key and the constant commitment have different discrete logarithms.
    #[error("the genesis term's public_key does not match the constant commitment")]
    MismatchedGenesisKey,
}

impl DealingError {
    /// Returns whether the dealer signed the invalid content for this ceremony.
    pub fn is_dealer_fault(&self) -> bool {
        !matches!(
            self,
            Self::UnsupportedVersion(_)
                | Self::Malformed(_)
                | Self::WrongCeremony
                | Self::UnknownDealer { .. }
                | Self::InvalidSignature
        )
    }
}

/// A dealing whose framing, and nothing else, is checked.
pub(crate) struct ParsedDealing {
    pub(crate) content: DealingContent,
    pub(crate) signature: [u8; SIGNATURE_SIZE],
    pub(crate) signed_digest: [u8; 32],
    pub(crate) hash: [u8; 32],
}

impl ParsedDealing {
    pub(crate) fn parse(bytes: &[u8]) -> Result<Self, DealingError> {
        let malformed = || DealingError::Malformed(bytes.len());
        let &version = bytes.first().ok_or_else(malformed)?;
        let format =
            Format::try_from_slice(&[version]).map_err(|_| DealingError::UnsupportedVersion(version))?;
        let (signed_bytes, signature) = bytes.split_last_chunk().ok_or_else(malformed)?;
        let mut hints = signed_bytes;
        let mut content: DealingContent =
            BorshDeserialize::deserialize(&mut hints).map_err(|_| malformed())?;
        if hints.len() != format.count_hints(content.commitments.len()) * POINT_SIZE {
            return Err(malformed());
        }
        content.hints = hints.as_chunks().0.to_vec();
        let content_hash = Sha256::new().chain(signed_bytes);
        Ok(Self {
            content,
            signature: *signature,
            signed_digest: compute_signed_digest(content_hash.clone()),
            hash: content_hash.chain(signature).finalize(),
        })
    }

    /// Returns the commitments, checked to be canonical and on the curve but not in the subgroup (D3).
    pub(crate) fn decode_commitments(&self) -> Result<Vec<G1Affine>, DealingError> {
        let DealingContent { format, commitments, hints, .. } = &self.content;
        format.decompress_points(commitments, hints).map_err(DealingError::InvalidCommitment)
    }
}

fn compute_signed_digest(content_hash: Sha256) -> [u8; 32] {
    Transcript::new("PELAGIC-DEALING-V1").append(content_hash.finalize()).finalize()
}
