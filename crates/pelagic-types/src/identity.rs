//! A validator's long-lived keys and its public identity.

use std::net::{Ipv4Addr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::bls::{HashedMessage, PublicKey, prove_possession, sign_message};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_crypto::x25519::X25519SecretKey;
use serde::{Deserialize, Serialize};

use super::address::{MAX_ADDRESS_LENGTH, is_valid_address};
use super::bytes::{Bytes, Hash, encode_value};
use super::identifiers::PeerId;
use super::legacy_identity::{InitialKey, Validity};

const MAX_STAKER_LENGTH: usize = 128;
/// Keeps a `sequence` exact in programs that read JSON numbers as doubles.
pub const MAX_SEQUENCE: u64 = (1 << 53) - 1;

/// The secret keys that `keygen` creates.
pub struct IdentityKeys {
    /// Signs votes, timeouts, tickets, acknowledgements and control log entries.
    pub vote_key: SecretScalar,
    /// Authenticates peer connections.
    pub transport_key: X25519SecretKey,
    /// Signs identities, dealings and registrations. Decrypts the sub-shares of a ceremony that lacks a registration (M3).
    pub authentication_key: AuthenticationSecretKey,
}

/// What a validator publishes, and what rosters and the genesis file list.
///
/// The first five fields are its *leaf*. Only they have a Borsh encoding, and so only they are in `committee_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicIdentity {
    /// The peer listener, as `host:port`.
    pub address: String,
    /// Compressed G2 point.
    pub vote_key: Bytes<96>,
    /// Proof of possession of `vote_key`.
    pub proof_of_possession: Bytes<48>,
    /// X25519 public key.
    pub transport_key: PeerId,
    /// Compressed G1 point.
    pub authentication_key: Bytes<48>,
    /// Signs an identity of version 0.2 or 0.3.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_key: Option<InitialKey>,
    /// Only an identity of version 0.3 has one.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validity: Option<Validity>,
    /// The only account on the chain that may stake on these keys. No rule of the validators reads it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staker: Option<Box<str>>,
    /// See [`IdentityScope::Chain`].
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub genesis_hash: Option<Hash>,
    /// See [`IdentityScope::Founder`].
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub launch_key: Option<LaunchKey>,
    /// Counts the identities of these keys, so that the chain can order them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<u64>,
    /// The signature of `authentication_key` on the leaf and the four preceding fields.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<Bytes<80>>,
}

/// The one chain on which an identity is valid (M1).
#[derive(Debug, Clone, Copy)]
pub enum IdentityScope {
    /// The chain with this genesis hash.
    Chain(Hash),
    /// The chain whose genesis file lists the identity, which therefore cannot name its hash.
    Founder(LaunchKey),
}

/// The compressed G2 key that signs a founder's commits in the genesis log (M5), and its proof of possession.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
pub struct LaunchKey(pub Bytes<144>);

/// The long-lived public keys, which only together identify a validator: anyone can copy a `transport_key`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs, reason = "`PublicIdentity` documents the fields")]
pub struct PublicKeys {
    pub vote_key: Bytes<96>,
    pub transport_key: PeerId,
    pub authentication_key: Bytes<48>,
}

impl PublicKeys {
    /// Returns whether `proof` is the result of [`IdentityKeys::create_key_proof`] for exactly these keys.
    pub fn verify_key_proof(&self, proof: &[u8; 48]) -> bool {
        PublicKey::from_bytes(&self.vote_key.0)
            .is_ok_and(|key| key.verify_encoded(&self.hash_to_curve(), proof, None))
    }

    fn hash_to_curve(&self) -> HashedMessage {
        HashedMessage::hash(&Hash::compute_tagged("PELAGIC-KEY-PROOF-V1", self).0)
    }
}

/// Why an identity is malformed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum IdentityError {
    #[error("address {address:?} is not of the form host:port")]
    InvalidAddress { address: String },
    #[error("address {address} is a wildcard, multicast or broadcast address, to which no peer can connect")]
    UnreachableAddress { address: SocketAddr },
    #[error("{field} is not a valid point of the prime-order subgroup")]
    InvalidKey { field: &'static str },
    #[error("staker is invalid: expected 1 to {MAX_STAKER_LENGTH} ASCII characters, without spaces")]
    InvalidStaker,
    #[error("proof_of_possession is invalid")]
    InvalidProofOfPossession,
    #[error(
        "the owner has not signed these keys together with this address, sequence, staker and genesis_hash"
    )]
    InvalidSignature,
    #[error("sequence {sequence} is above the limit {MAX_SEQUENCE}")]
    InvalidSequence { sequence: u64 },
}

/// Checks that `address` is of the form `host:port`, and that peers can connect to such a host.
pub fn check_peer_address(address: &str) -> Result<(), IdentityError> {
    if !is_valid_address(address) {
        return Err(IdentityError::from_invalid_address(address));
    }
    let Ok(address) = address.parse::<SocketAddr>() else { return Ok(()) };
    let host = address.ip().to_canonical();
    if host.is_unspecified() || host.is_multicast() || host == Ipv4Addr::BROADCAST {
        return Err(IdentityError::UnreachableAddress { address });
    }
    Ok(())
}

/// Checks the length and characters of an identity's `staker`, which would otherwise not bound a roster's size.
pub fn check_staker(staker: &str) -> Result<(), IdentityError> {
    let is_valid =
        (1..=MAX_STAKER_LENGTH).contains(&staker.len()) && staker.bytes().all(|byte| byte.is_ascii_graphic());
    if is_valid { Ok(()) } else { Err(IdentityError::InvalidStaker) }
}

impl IdentityError {
    /// Returns the stable name under which the chain API reports this error.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::InvalidAddress { .. } | Self::UnreachableAddress { .. } => "invalid_address",
            Self::InvalidKey { .. } => "invalid_key",
            Self::InvalidProofOfPossession => "invalid_proof_of_possession",
            Self::InvalidSignature => "invalid_signature",
            Self::InvalidStaker | Self::InvalidSequence { .. } => "malformed",
        }
    }

    pub(super) fn from_invalid_address(address: &str) -> Self {
        Self::InvalidAddress { address: address.chars().take(MAX_ADDRESS_LENGTH).collect() }
    }
}

impl LaunchKey {
    pub fn from_secret(secret: &SecretScalar) -> Self {
        let encoded =
            [&PublicKey::from_secret(secret).to_bytes()[..], &prove_possession(secret).to_bytes()].concat();
        Self(Bytes(encoded.try_into().expect("a key and a proof have 144 bytes")))
    }

    pub fn get_public_key(&self) -> Bytes<96> {
        Bytes(*self.0.0.first_chunk().expect("the key has 96 bytes"))
    }

    pub(crate) fn get_proof_of_possession(&self) -> Bytes<48> {
        Bytes(*self.0.0.last_chunk().expect("the proof has 48 bytes"))
    }
}

impl PublicIdentity {
    /// Returns the long-lived keys.
    pub fn get_keys(&self) -> PublicKeys {
        let Self { vote_key, transport_key, authentication_key, .. } = *self;
        PublicKeys { vote_key, transport_key, authentication_key }
    }

    /// Returns the fields that `committee_root` covers.
    pub fn to_leaf(&self) -> Self {
        borsh::from_slice(&encode_value(self)).expect("an identity decodes from its encoding")
    }

    /// Returns the name of a long-lived key that `other` has too.
    pub fn find_shared_key(&self, other: &Self) -> Option<&'static str> {
        let comparisons = [
            ("transport_key", self.transport_key == other.transport_key),
            ("vote_key", self.vote_key == other.vote_key),
            ("authentication_key", self.authentication_key == other.authentication_key),
        ];
        comparisons.into_iter().find_map(|(field, is_equal)| is_equal.then_some(field))
    }

    /// Returns the signed sequence number, in either format.
    pub fn get_sequence(&self) -> Option<u64> {
        self.sequence.or(self.validity.map(|validity| validity.sequence))
    }

    /// Returns what `signature` signs.
    pub(crate) fn compute_signed_digest(&self) -> Hash {
        let sequence = self.sequence.unwrap_or_default();
        Hash::compute_tagged(
            "PELAGIC-IDENTITY-V2",
            &(self, self.genesis_hash, self.launch_key, &self.staker, sequence),
        )
    }

    /// Checks that the fields beyond the leaf are those of one format, and well-formed. It verifies no signature.
    pub(crate) fn check_signed_fields(&self) -> Result<(), IdentityError> {
        let (has_chain, is_founder) = (self.genesis_hash.is_some(), self.launch_key.is_some());
        let is_consistent = match (self.signature.zip(self.sequence), self.validity) {
            (Some(_), None) => self.initial_key.is_none() && has_chain != is_founder,
            _ if self.signature.is_some() || self.sequence.is_some() || is_founder => false,
            (_, Some(_)) => self.initial_key.is_some(),
            (None, None) => !has_chain && self.staker.is_none(),
        };
        if !is_consistent {
            return Err(IdentityError::InvalidSignature);
        }
        if let Some(sequence) = self.sequence.filter(|sequence| *sequence > MAX_SEQUENCE) {
            return Err(IdentityError::InvalidSequence { sequence });
        }
        self.staker.as_deref().map_or(Ok(()), check_staker)?;
        self.get_sequence().map_or(Ok(()), |_| check_peer_address(&self.address))
    }

    /// Returns whether `transport_key` is not of low order, and has its high bit clear. X25519 ignores that
    /// bit, so setting it would give one key two identifiers.
    pub fn has_valid_transport_key(&self) -> bool {
        // Every clamped scalar is a multiple of the cofactor, and so maps a low-order point to zero.
        let shared_secret = X25519SecretKey::from_bytes([1; 32]).compute_shared_secret(&self.transport_key.0);
        self.transport_key.0[31] < 0x80 && shared_secret.is_some()
    }
}

impl IdentityKeys {
    /// Generates independent keys from `rng`.
    pub fn generate(rng: &mut RandomGenerator) -> Self {
        Self {
            vote_key: SecretScalar::generate(rng),
            transport_key: X25519SecretKey::generate(rng),
            authentication_key: AuthenticationSecretKey::generate(rng),
        }
    }

    /// Returns the transport public key.
    pub fn derive_peer_id(&self) -> PeerId {
        PeerId(self.transport_key.derive_public_key())
    }

    /// Returns the vote key's signature on all three public keys. In a handshake, which authenticates the transport key, it
    /// shows that the holders of both keys claim this authentication key.
    pub fn create_key_proof(&self) -> [u8; 48] {
        sign_message(&self.vote_key, &self.derive_public_keys().hash_to_curve()).to_bytes()
    }

    /// Returns the three public keys.
    pub fn derive_public_keys(&self) -> PublicKeys {
        PublicKeys {
            vote_key: Bytes(PublicKey::from_secret(&self.vote_key).to_bytes()),
            transport_key: self.derive_peer_id(),
            authentication_key: Bytes(self.authentication_key.derive_public_key().to_bytes()),
        }
    }

    /// Returns the unsigned public identity of a validator that listens for peers on `address`.
    pub fn derive_public_identity(&self, address: String) -> PublicIdentity {
        let PublicKeys { vote_key, transport_key, authentication_key } = self.derive_public_keys();
        PublicIdentity {
            address,
            vote_key,
            proof_of_possession: Bytes(prove_possession(&self.vote_key).to_bytes()),
            transport_key,
            authentication_key,
            initial_key: None,
            validity: None,
            staker: None,
            genesis_hash: None,
            launch_key: None,
            sequence: None,
            signature: None,
        }
    }

    /// Returns the public identity at `address` that is valid in `scope`.
    pub fn sign_identity(
        &self,
        address: String,
        scope: IdentityScope,
        staker: Option<Box<str>>,
        sequence: u64,
    ) -> PublicIdentity {
        let mut identity =
            PublicIdentity { staker, sequence: Some(sequence), ..self.derive_public_identity(address) };
        match scope {
            IdentityScope::Chain(genesis_hash) => identity.genesis_hash = Some(genesis_hash),
            IdentityScope::Founder(launch_key) => identity.launch_key = Some(launch_key),
        }
        let signature = self.authentication_key.sign_message(&identity.compute_signed_digest().0);
        PublicIdentity { signature: Some(Bytes(signature)), ..identity }
    }
}
