//! The trust anchor: all that a verifier needs, constant for the life of the chain.

use alloc::string::{String, ToString};
use alloc::sync::Arc;
use core::fmt;

use pelagic_crypto::bls::{PreparedPublicKey, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{AnchorError, decode_hex_array, decode_text, encode_hex};

const MAX_CHAIN_ID_LENGTH: usize = 64;

/// A chain's identity, group public key and epoch schedule. Clones share the prepared key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "AnchorJson", into = "AnchorJson")]
pub struct TrustAnchor {
    chain_id: String,
    group_public_key: PublicKey,
    prepared_key: Arc<PreparedPublicKey>,
    first_height: u64,
    epoch_length: u64,
}

impl TrustAnchor {
    /// Checks the parameters and prepares `group_public_key` for verification.
    pub fn new(
        chain_id: String,
        group_public_key: PublicKey,
        first_height: u64,
        epoch_length: u64,
    ) -> Result<Self, AnchorError> {
        if !(1..=MAX_CHAIN_ID_LENGTH).contains(&chain_id.len()) {
            return Err(AnchorError::InvalidChainIdLength { length: chain_id.len() });
        }
        if epoch_length == 0 {
            return Err(AnchorError::ZeroEpochLength);
        }
        let prepared_key = Arc::new(PreparedPublicKey::new(&group_public_key));
        Ok(Self { chain_id, group_public_key, prepared_key, first_height, epoch_length })
    }

    /// Parses the contents of an anchor file.
    pub fn parse(contents: &[u8]) -> Result<Self, AnchorError> {
        let text = decode_text(contents)
            .ok_or_else(|| AnchorError::InvalidJson { message: "the contents are not text".into() })?;
        serde_json::from_str::<AnchorJson>(&text)
            .map_err(|error| AnchorError::InvalidJson { message: error.to_string() })?
            .try_into()
    }

    /// Returns the JSON form, on one line.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("strings and integers serialize")
    }

    /// Returns the chain's identifier.
    pub fn get_chain_id(&self) -> &str {
        &self.chain_id
    }

    /// Returns the group public key.
    pub fn get_group_public_key(&self) -> &PublicKey {
        &self.group_public_key
    }

    /// Returns the group public key, prepared for verification.
    pub fn get_group_key(&self) -> &PreparedPublicKey {
        &self.prepared_key
    }

    /// Returns the lowest height that has a certificate.
    pub fn get_first_height(&self) -> u64 {
        self.first_height
    }

    /// Returns the number of heights per epoch.
    pub fn get_epoch_length(&self) -> u64 {
        self.epoch_length
    }

    /// Returns the epoch of `height`, or `None` below `first_height`.
    pub fn compute_epoch(&self, height: u64) -> Option<u64> {
        Some(height.checked_sub(self.first_height)? / self.epoch_length)
    }

    /// Returns the lowest height of `epoch`, or `None` if it exceeds `u64::MAX`.
    pub fn compute_start_height(&self, epoch: u64) -> Option<u64> {
        epoch.checked_mul(self.epoch_length)?.checked_add(self.first_height)
    }

    /// Returns the highest height of `epoch`, or `None` if it exceeds `u64::MAX`.
    pub fn compute_handoff_height(&self, epoch: u64) -> Option<u64> {
        self.compute_start_height(epoch)?.checked_add(self.epoch_length - 1)
    }
}

impl PartialEq for TrustAnchor {
    fn eq(&self, other: &Self) -> bool {
        self.chain_id == other.chain_id
            && self.group_public_key == other.group_public_key
            && self.first_height == other.first_height
            && self.epoch_length == other.epoch_length
    }
}

impl Eq for TrustAnchor {}

impl fmt::Debug for TrustAnchor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.to_json())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(expecting = "a trust anchor object")]
struct AnchorJson {
    chain_id: String,
    group_public_key: String,
    first_height: u64,
    epoch_length: u64,
}

impl TryFrom<AnchorJson> for TrustAnchor {
    type Error = AnchorError;

    fn try_from(json: AnchorJson) -> Result<Self, AnchorError> {
        let key_bytes = decode_hex_array(&json.group_public_key).map_err(AnchorError::InvalidKeyHex)?;
        let key = PublicKey::from_bytes(&key_bytes).map_err(AnchorError::InvalidKeyPoint)?;
        Self::new(json.chain_id, key, json.first_height, json.epoch_length)
    }
}

impl From<TrustAnchor> for AnchorJson {
    fn from(anchor: TrustAnchor) -> Self {
        Self {
            group_public_key: encode_hex(&anchor.group_public_key.to_bytes()),
            chain_id: anchor.chain_id,
            first_height: anchor.first_height,
            epoch_length: anchor.epoch_length,
        }
    }
}
