//! A validator's long-lived keys and its public identity.

use std::net::{Ipv4Addr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::bls::{PublicKey, prove_possession};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_dkg::{DecryptionKey, Registration};
use serde::{Deserialize, Serialize};

use super::address::{MAX_ADDRESS_LENGTH, is_valid_address};
use super::bytes::{Bytes, Hash, encode_value};
use super::identifiers::PeerId;

const MAX_STAKER_LENGTH: usize = 128;

/// The secret keys that `keygen` creates. None of them decrypts a ceremony transcript.
pub struct IdentityKeys {
    /// Signs votes, timeouts, tickets, acknowledgements and control log entries.
    pub vote_key: SecretScalar,
    /// Authenticates peer connections.
    pub transport_key: X25519SecretKey,
    /// Signs dealings and encryption key registrations.
    pub authentication_key: AuthenticationSecretKey,
}

/// What a validator publishes, and what rosters and the genesis file list.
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
    /// Receives this validator's first share if it is absent from that ceremony. Its signature covers every other
    /// field. It is not part of the Borsh encoding, and so not of `committee_root`. Identities of version 0.1 have none.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_key: Option<InitialKey>,
    /// Not part of the Borsh encoding either. Identities of version 0.2 have none, and sign only `transport_key`.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validity: Option<Validity>,
    /// The only account on the chain that may stake on these keys. It is signed, and otherwise only the chain uses it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staker: Option<Box<str>>,
    /// The only chain whose rosters may introduce this identity; zero for none. It is signed. `None` allows every
    /// chain, and is for keys that no node has used.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub genesis_hash: Option<Hash>,
}

/// When a signed identity may enter a roster. It stays in the committee for any number of epochs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Validity {
    /// Must exceed that of the owner's last sealed identity.
    pub sequence: u64,
    /// The lowest epoch whose roster may introduce the identity.
    pub first_epoch: u64,
    /// The highest such epoch.
    pub last_epoch: u64,
}

/// The long-lived public keys, which only together identify a validator: anyone can copy a `transport_key`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs, reason = "`PublicIdentity` documents the fields")]
pub struct PublicKeys {
    pub vote_key: Bytes<96>,
    pub transport_key: PeerId,
    pub authentication_key: Bytes<48>,
}

/// Why an identity cannot be in a roster.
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
    #[error("initial_key does not hold the owner's signature on this address, these keys and this validity")]
    InvalidSignature,
    #[error(
        "first_epoch {first_epoch} to last_epoch {last_epoch} is not a range of 1 to {} epochs",
        Validity::MAX_EPOCH_COUNT
    )]
    InvalidRange { first_epoch: u64, last_epoch: u64 },
    #[error(
        "a joiner or a changed address needs initial_key and validity; its owner signs them with `pelagic keygen --reuse-keys`"
    )]
    Unsigned,
    #[error(
        "genesis_hash {genesis_hash} is not that of this chain; the owner installs this chain's genesis file, and signs a new identity with `pelagic keygen --reuse-keys`"
    )]
    WrongChain { genesis_hash: Hash },
    #[error("first_epoch {first_epoch} is after epoch {epoch}")]
    NotYetValid { first_epoch: u64, epoch: u64 },
    #[error(
        "the identity has expired: last_epoch {last_epoch} is below {min_last_epoch}; for epoch {epoch}, its owner runs the node until it has caught up, and renews the identity with `pelagic keygen --reuse-keys`"
    )]
    Expired { last_epoch: u64, min_last_epoch: u64, epoch: u64 },
    #[error(
        "the identity has expired: its owner has left the committee since first_epoch {first_epoch}, and signs a new one with `pelagic keygen --reuse-keys` once its node has caught up"
    )]
    PrecedesDeparture { first_epoch: u64 },
    #[error(
        "initial_key was used in an earlier epoch; its owner makes a new one with `pelagic keygen --reuse-keys`"
    )]
    InitialKeyUsed,
    #[error(
        "sequence {sequence} does not exceed {sealed_sequence}, that of the owner's last sealed identity"
    )]
    StaleSequence { sequence: u64, sealed_sequence: u64 },
    #[error(
        "the identity may be a former network's: it has no genesis_hash, and sequence {sequence} is below {min_sequence}, that of the genesis members; if the keys are unused, their owner installs this chain's genesis file, and runs `pelagic keygen --reuse-keys`"
    )]
    PrecedesGenesis { sequence: u64, min_sequence: u64 },
    #[error(
        "the identity may be a former network's: it has no genesis_hash, and this chain continues a checkpoint; if the keys are unused, their owner installs this chain's genesis file, and runs `pelagic keygen --reuse-keys`"
    )]
    MissingChain,
    #[error("{field} is that of member {index} of the preceding committee, but another key differs")]
    PartialKeyMatch { field: &'static str, index: u16 },
}

/// The encoded [`Registration`] of an encryption key that `keygen` made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialKey(pub Bytes<208>);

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

impl Validity {
    /// The lowest `sequence` that `keygen` signs.
    pub const FIRST_SEQUENCE: u64 = 1;
    /// The longest range of epochs.
    pub const MAX_EPOCH_COUNT: u64 = 1024;

    /// Returns the longest range that starts at `first_epoch`.
    pub fn new(sequence: u64, first_epoch: u64) -> Self {
        Self { sequence, first_epoch, last_epoch: first_epoch.saturating_add(Self::MAX_EPOCH_COUNT - 1) }
    }
}

impl IdentityError {
    /// Returns the stable name under which the chain API reports this error.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::InvalidAddress { .. } | Self::UnreachableAddress { .. } => "invalid_address",
            Self::InvalidKey { .. } => "invalid_key",
            Self::InvalidProofOfPossession => "invalid_proof_of_possession",
            Self::InvalidSignature => "invalid_signature",
            Self::InvalidRange { .. } => "invalid_range",
            Self::InvalidStaker => "malformed",
            Self::Unsigned => "unsigned",
            Self::WrongChain { .. } => "wrong_chain",
            Self::NotYetValid { .. } => "not_yet_valid",
            Self::Expired { .. } | Self::PrecedesDeparture { .. } => "expired",
            Self::InitialKeyUsed => "initial_key_used",
            Self::StaleSequence { .. } | Self::PrecedesGenesis { .. } | Self::MissingChain => {
                "stale_sequence"
            }
            Self::PartialKeyMatch { .. } => "partial_key_match",
        }
    }

    pub(super) fn from_invalid_address(address: &str) -> Self {
        Self::InvalidAddress { address: address.chars().take(MAX_ADDRESS_LENGTH).collect() }
    }
}

impl InitialKey {
    pub fn from_registration(registration: &Registration) -> Self {
        Self(Bytes(encode_value(registration).try_into().expect("a registration has 208 bytes")))
    }

    pub fn to_registration(self) -> Registration {
        borsh::from_slice(&self.0.0).expect("a registration has 208 bytes")
    }

    /// Returns the compressed encryption key.
    pub fn get_encryption_key(&self) -> Bytes<48> {
        Bytes(self.to_registration().encryption_key)
    }

    pub(super) fn get_prefix(&self) -> Bytes<8> {
        Bytes(*self.get_encryption_key().0.first_chunk().expect("a point has 8 bytes"))
    }
}

impl PublicIdentity {
    /// Returns the long-lived keys.
    pub fn get_keys(&self) -> PublicKeys {
        let Self { vote_key, transport_key, authentication_key, .. } = *self;
        PublicKeys { vote_key, transport_key, authentication_key }
    }

    /// Returns the name of a long-lived key that `other` has too.
    pub(super) fn find_shared_key(&self, other: &Self) -> Option<&'static str> {
        let comparisons = [
            ("transport_key", self.transport_key == other.transport_key),
            ("vote_key", self.vote_key == other.vote_key),
            ("authentication_key", self.authentication_key == other.authentication_key),
        ];
        comparisons.into_iter().find_map(|(field, is_equal)| is_equal.then_some(field))
    }

    /// Returns what the signature and the proof in `initial_key` are bound to.
    pub fn compute_signed_context(&self) -> [u8; 32] {
        match self.validity {
            Some(validity) => {
                Hash::compute_tagged(
                    "PELAGIC-IDENTITY-V1",
                    &(self, validity, &self.staker, self.genesis_hash),
                )
                .0
            }
            None => Hash::compute_tagged("PELAGIC-INITIAL-KEY-V1", &self.transport_key).0,
        }
    }

    /// Checks the fields of an identity that has a `validity`, but not the signature on them.
    pub(super) fn check_signed_fields(&self) -> Result<(), IdentityError> {
        let Some(Validity { first_epoch, last_epoch, .. }) = self.validity else {
            let has_signed_field = self.staker.is_some() || self.genesis_hash.is_some();
            return if has_signed_field { Err(IdentityError::InvalidSignature) } else { Ok(()) };
        };
        if self.initial_key.is_none() {
            return Err(IdentityError::InvalidSignature);
        }
        if last_epoch
            .checked_sub(first_epoch)
            .is_none_or(|difference| difference >= Validity::MAX_EPOCH_COUNT)
        {
            return Err(IdentityError::InvalidRange { first_epoch, last_epoch });
        }
        self.staker.as_deref().map_or(Ok(()), check_staker)?;
        check_peer_address(&self.address)
    }

    /// Returns whether `transport_key` is not of low order, and has its high bit clear. X25519 ignores that
    /// bit, so setting it would give one key two identifiers.
    pub fn has_valid_transport_key(&self) -> bool {
        // Every clamped scalar is a multiple of the cofactor, and so maps a low-order point to zero.
        let shared_secret = X25519SecretKey::from_bytes([1; 32]).compute_shared_secret(&self.transport_key.0);
        self.transport_key.0[31] < 0x80 && shared_secret.is_some()
    }
}

/// Returns the `unsigned` identity of `keys`, with `validity` and the initial key `initial_key`.
pub fn sign_identity(
    keys: &IdentityKeys,
    unsigned: PublicIdentity,
    initial_key: &DecryptionKey,
    validity: Validity,
) -> PublicIdentity {
    let identity = PublicIdentity { validity: Some(validity), ..unsigned };
    // The nonces also depend on the keys and the message, so a fixed seed only makes the result reproducible.
    let rng = &mut RandomGenerator::from_seed([0; 32]);
    let registration =
        Registration::create(&identity.compute_signed_context(), initial_key, &keys.authentication_key, rng);
    PublicIdentity { initial_key: Some(InitialKey::from_registration(&registration)), ..identity }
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
        }
    }
}
