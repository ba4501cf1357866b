//! The progress document, by which a relay learns whether it has reached the end of the chain. It performs no I/O.
//!
//! A relay sends a random [`Nonce`] with each [`ProgressRequest`]. Its upstream combines the nonces of all requesters in a
//! [`ChallengeQueue`], and passes the root on: a relay to its own upstreams, and a node to the committee. The
//! [`FreshnessProof`] returns the same way, in a later [`Progress`]. [`ClientUrls`] tells a relay where else to ask.
//!
//! # Invariants
//! - G1: a proof that verifies for a nonce shows that its `next_height` was not final when the nonce was drawn.
//! - G2: a queue's memory and the rate of its roots are bounded, whatever the requests.
//! - G3: a nonce passes at most [`MAX_HOP_COUNT`] relays, so a cycle of relays does not repeat it forever.

mod challenge_queue;
mod client_url;
mod document;
mod hex;
mod proof;

pub use challenge_queue::{ChallengeQueue, QueueLimits};
pub use client_url::{
    CLIENT_URLS_PATH, ClientUrls, MAX_CLIENT_URL_LENGTH, SignedClientUrl, is_valid_client_url,
};
pub use document::{
    InvalidRequest, MAX_HOP_COUNT, MAX_NONCE_COUNT, PROGRESS_PATH, Progress, ProgressRequest,
};
pub use hex::Hex;
pub use proof::{FreshnessProof, Nonce};
