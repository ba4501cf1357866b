//! The encoding of a compressed message, and the choice of its dictionary.

use std::sync::Arc;

use pelagic_crypto::sha256::Sha256;
use pelagic_types::bytes::encode_value;
use pelagic_types::identifiers::Position;
use pelagic_types::message::{AgreementMessage, Message, Outcome, Subject};

use super::delta::encode_delta;

/// Holds the subject of a receipt for 1,000 members, which has 370 bytes.
pub(super) const MAX_FRAGMENT_SIZE: usize = 448;
const DIGEST_SIZE: usize = 16;

const REQUEST_TAG: u8 = 0xe0;
const FRAGMENT_TAG: u8 = 0xe1;
const ONE_DIGEST_TAG: u8 = 0xe2;
const TWO_DIGESTS_TAG: u8 = 0xe3;

/// The start of a fragment's SHA-256. A collision would only make a collector reject valid signatures, and would have to
/// be found between a block and its votes.
pub(super) type Digest = [u8; DIGEST_SIZE];

/// A position and one of its three steps.
pub(super) type Step = (Position, u8);

pub(super) fn compute_digest(fragment: &[u8]) -> Digest {
    let mut hasher = Sha256::new();
    hasher.update(fragment);
    *hasher.finalize().first_chunk().expect("SHA-256 has 32 bytes")
}

/// What a message of the protocol has in common with others.
pub(super) enum Content {
    /// Every member sends the same `subject`, and its own `share_key` at every height.
    Signature { step: Step, subject: Vec<u8>, share_key: Option<[u8; 96]> },
    /// It repeats most of the subject that was signed in `step`.
    Outcome { step: Step },
}

impl Content {
    /// Returns `None` if `payload` is not worth compressing.
    pub(super) fn classify_message(payload: &[u8]) -> Option<Self> {
        let Ok(Message::Agreement(message)) = Message::decode(payload) else { return None };
        match &*message {
            AgreementMessage::Signature { subject, signature, .. } => {
                let index = match subject {
                    Subject::Statement(_) => 0,
                    Subject::Certificate { .. } => 1,
                    Subject::Receipt { .. } => 2,
                };
                Some(Self::Signature {
                    step: (subject.get_position(), index),
                    subject: Some(encode_value(subject)).filter(|bytes| bytes.len() <= MAX_FRAGMENT_SIZE)?,
                    share_key: signature.share_key.map(|key| key.0),
                })
            }
            AgreementMessage::Outcome { outcome, .. } => {
                let index = match outcome {
                    Outcome::Quorum(_) => 0,
                    Outcome::Certificate(certificate) => 1 + u8::from(certificate.0.receipt.is_some()),
                };
                Some(Self::Outcome { step: (outcome.get_position(), index) })
            }
            _ => None,
        }
    }
}

/// A message of this module.
#[derive(Clone, Copy)]
pub(super) enum Frame<'a> {
    /// Asks for the fragment with this digest.
    Request(&'a Digest),
    Fragment(&'a [u8]),
    /// A `delta` of [`encode_delta`], whose dictionary is the concatenation of the one or two fragments with these `digests`.
    Compressed {
        digests: &'a [Digest],
        delta: &'a [u8],
    },
}

impl<'a> Frame<'a> {
    /// Returns `None` for any other message.
    pub(super) fn decode(message: &'a [u8]) -> Option<Self> {
        let (&tag, body) = message.split_first()?;
        match tag {
            REQUEST_TAG => body.try_into().ok().map(Self::Request),
            FRAGMENT_TAG if body.len() <= MAX_FRAGMENT_SIZE => Some(Self::Fragment(body)),
            ONE_DIGEST_TAG | TWO_DIGESTS_TAG => {
                let (digests, delta) = body.split_at_checked(DIGEST_SIZE << (tag - ONE_DIGEST_TAG))?;
                Some(Self::Compressed { digests: digests.as_chunks().0, delta })
            }
            _ => None,
        }
    }

    pub(super) fn encode(self) -> Arc<[u8]> {
        let parts: [&[u8]; 3] = match self {
            Self::Request(digest) => [&[REQUEST_TAG], digest, &[]],
            Self::Fragment(fragment) => [&[FRAGMENT_TAG], fragment, &[]],
            Self::Compressed { digests: [digest], delta } => [&[ONE_DIGEST_TAG], digest, delta],
            Self::Compressed { digests, delta } => [&[TWO_DIGESTS_TAG], digests.as_flattened(), delta],
        };
        parts.concat().into()
    }
}

/// Returns the frame of `payload`, with the one or two fragments that have `digests` as its `dictionary`.
pub(super) fn compress_message(payload: &[u8], digests: &[Digest], dictionary: &[u8]) -> Arc<[u8]> {
    Frame::Compressed { digests, delta: &encode_delta(payload, dictionary) }.encode()
}
