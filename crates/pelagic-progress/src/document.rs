//! The request and the response of `GET /v1/certificates/progress`.

use pelagic_certificate::{HexError, encode_hex};
use serde::{Deserialize, Serialize};

use crate::{FreshnessProof, Nonce};

/// It lies beside the certificates, so that a proxy forwards it even if it hides `/v1/status`.
pub const PROGRESS_PATH: &str = "/v1/certificates/progress";
/// The most nonces in one request.
pub const MAX_NONCE_COUNT: usize = 8;
/// The most relays between the origin of a nonce and a node (G3).
pub const MAX_HOP_COUNT: u8 = 16;

/// How far a server has got. Only `proofs` can be verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The highest height that it serves.
    pub final_height: Option<u64>,
    /// How long ago it was known to follow the chain. Relays pass on the age, and not a flag, so that those in a
    /// cycle cannot keep each other live.
    pub live_age_ms: Option<u64>,
    /// Whether it is a validator without which the others may be finalizing. A validator needs seconds to notice
    /// that, so this retracts its earlier `live_age_ms`.
    pub is_partitioned: bool,
    /// The proofs that it has for the nonces of the request.
    pub proofs: Vec<FreshnessProof>,
}

/// The query of a request for [`Progress`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProgressRequest {
    /// The nonces for which the requester awaits a proof. It repeats them until it has one.
    pub nonces: Vec<Nonce>,
    /// The lowest number of relays that any of them has passed, with the requester.
    pub hop_count: u8,
}

/// Why a query is not a [`ProgressRequest`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum InvalidRequest {
    #[error("nonce must be 32 bytes of hex: {0}")]
    Nonce(#[from] HexError),
    #[error("nonce is given more than {MAX_NONCE_COUNT} times")]
    TooManyNonces,
    #[error("hop_count must be an integer from 0 to 255, not {0:.40}")]
    HopCount(String),
}

impl ProgressRequest {
    /// Parses a query string. It ignores unknown parameters.
    pub fn parse_query(query: &str) -> Result<Self, InvalidRequest> {
        let mut request = Self::default();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match &*name {
                "nonce" if request.nonces.len() == MAX_NONCE_COUNT => {
                    return Err(InvalidRequest::TooManyNonces);
                }
                "nonce" => request.nonces.push(value.into_owned().try_into()?),
                "hop_count" => {
                    request.hop_count =
                        value.trim().parse().map_err(|_| InvalidRequest::HopCount(value.into_owned()))?
                }
                _ => {}
            }
        }
        Ok(request)
    }

    /// Returns the path and query.
    pub fn format_target(&self) -> String {
        if self.nonces.is_empty() {
            return PROGRESS_PATH.into();
        }
        let nonces: String =
            self.nonces.iter().map(|nonce| format!("&nonce={}", encode_hex(&nonce.0))).collect();
        format!("{PROGRESS_PATH}?hop_count={}{nonces}", self.hop_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hex;

    fn format_query(nonce_count: usize) -> (ProgressRequest, String) {
        let nonces = (0..nonce_count).map(|index| Hex([index as u8; 32])).collect();
        let request = ProgressRequest { nonces, hop_count: 3 };
        let query = request.format_target().split_once('?').unwrap().1.to_owned();
        (request, query)
    }

    #[test]
    fn parses_up_to_the_nonce_limit() {
        let (request, query) = format_query(MAX_NONCE_COUNT);
        assert_eq!(ProgressRequest::parse_query(&query), Ok(request));
        let (_, query) = format_query(MAX_NONCE_COUNT + 1);
        assert_eq!(ProgressRequest::parse_query(&query), Err(InvalidRequest::TooManyNonces));
    }

    #[test]
    fn names_the_invalid_parameter() {
        let error = HexError::WrongLength { length: 1, expected: 32 };
        assert_eq!(ProgressRequest::parse_query("nonce=0xab"), Err(error.into()));
        assert_eq!(
            ProgressRequest::parse_query("hop_count=256"),
            Err(InvalidRequest::HopCount("256".into()))
        );
    }

    #[test]
    fn status_of_an_earlier_release_is_no_progress_document() {
        let document = r#"{"role": "relay", "final_height": 3, "upstream_age_ms": 0, "problems": []}"#;
        assert!(serde_json::from_str::<Progress>(document).is_err());
    }
}
