//! The URL at which a member invites relays, signed with its vote key.

use pelagic_crypto::bls::{HashedMessage, PublicKey, sign_message};
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::sha256::{Sha256, compute_sha256};
use serde::{Deserialize, Serialize};

use crate::Hex;

/// Its body is a [`ClientUrls`].
pub const CLIENT_URLS_PATH: &str = "/v1/client-urls";
/// A URL must fit into the handshake between validators.
pub const MAX_CLIENT_URL_LENGTH: usize = 200;

/// The client URLs that a node knows of its peers, and its own.
#[derive(Serialize, Deserialize)]
pub struct ClientUrls {
    /// In any order.
    pub client_urls: Vec<SignedClientUrl>,
}

/// The base URL of one validator's client API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedClientUrl {
    /// Identifies the validator in an epoch's `members`.
    pub transport_key: Hex<32>,
    /// `http://HOST:PORT`, or the same with `https`.
    pub url: String,
    /// By the validator's vote key.
    pub signature: Hex<48>,
}

impl SignedClientUrl {
    /// Signs `url` for the chain `chain_id`.
    pub fn sign(chain_id: &str, url: String, transport_key: [u8; 32], vote_key: &SecretScalar) -> Self {
        let signature = Hex(sign_message(vote_key, &hash_url(chain_id, &url)).to_bytes());
        Self { transport_key: Hex(transport_key), url, signature }
    }

    /// Returns whether the encoded `vote_key` has signed this URL for the chain `chain_id`.
    pub fn verify_signature(&self, chain_id: &str, vote_key: &[u8; 96]) -> bool {
        PublicKey::from_bytes(vote_key)
            .is_ok_and(|key| key.verify_encoded(&hash_url(chain_id, &self.url), &self.signature.0, None))
    }
}

/// Returns whether `url` has only a scheme, a host and a port. A member then chooses no path or credentials for a relay.
pub fn is_valid_client_url(url: &str) -> bool {
    let authority = url.strip_prefix("http://").or(url.strip_prefix("https://"));
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    url.len() <= MAX_CLIENT_URL_LENGTH && authority.is_some_and(|authority| authority.bytes().all(is_allowed))
}

fn hash_url(chain_id: &str, url: &str) -> HashedMessage {
    let hasher = Sha256::new().chain(b"PELAGIC-CLIENT-URL-V1").chain(compute_sha256(chain_id.as_bytes()));
    HashedMessage::hash(&hasher.chain(url).finalize())
}
