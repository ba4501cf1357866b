//! Distributed key generation and resharing, as pure functions.
//!
//! Genesis is Pedersen's protocol; a reshare is Desmedt and Jajodia's. Both use Feldman commitments in G1,
//! encrypted sub-shares, and complaints that anyone can verify. The caller provides the broadcast channel:
//! all members must pass the same dealings to the last two steps.
//!
//! | step | who | function |
//! | --- | --- | --- |
//! | register an encryption key | receiver | [`Registration::create`] |
//! | fix the parameters | everyone | [`Ceremony::new`] |
//! | deal | dealer | [`Ceremony::derive_dealing`] |
//! | run the public checks | everyone | [`Ceremony::verify_dealings`] |
//! | check the sub-shares | receiver | [`Ceremony::check_sub_shares`] |
//! | judge a complaint | everyone | [`Ceremony::verify_complaint`] |
//! | cover the receivers that did not acknowledge | dealer | [`Ceremony::encrypt_verifiably`] |
//! | check that encryption | everyone | [`Ceremony::verify_encryption`] |
//! | combine the chosen dealings | everyone | [`Ceremony::derive_public_sharing`], [`build_bundle`] |
//! | derive the share | receiver | [`ShareSources::recover_share`] |
//!
//! If every receiver passes [`Ceremony::check_excerpts`], only one member needs the dealings, and nobody an encryption.
//! A member that has lost its share gets it back through a [`Repair`].
//!
//! # Invariants
//! - D1: every signature, proof and encryption pad binds the ceremony identifier and its sender.
//! - D2: a complaint discloses the Diffie-Hellman key of one ciphertext, whose dealer has proved that it
//!   knows the ephemeral secret and therefore that key.
//! - D3: a commitment `C` of nonzero degree is only checked to be on the curve, and stands for its projection
//!   onto the subgroup. Every equation over commitments ignores the torsion component, and combined
//!   commitments are projected. The same holds for the points of a verifiable encryption. All other points
//!   are strictly checked.
//! - D4: a reshare does not change the group public key.
//! - D5: the ceremony determines the [`Format`]. No dealing, encryption or bundle can select another.
//! - D6: in [`Format::V2`], a decryption key multiplies only points whose logarithms their dealer has proved
//!   to know.
//! - D7: a repair's masks bind its sharing, receiver, helpers and ephemeral key, so summands of two requests are unrelated.
//! - D8: a helper discloses the key that it shares with another only if that one's share has signed a wrong commitment.

mod ceremony;
mod complaint;
mod dealer;
mod dealing;
mod derivation;
mod encryption;
mod excerpt;
mod format;
mod recovery;
mod registration;
mod repair;
mod sharing;
mod verifiable;
mod verification;

pub use ceremony::{Ceremony, CeremonyError};
pub use complaint::{Complaint, ComplaintError};
pub use dealing::{Dealing, DealingContent, DealingError, GenesisTerm};
pub use encryption::{DecryptionKey, EncryptedSubShare};
pub use excerpt::DealingExcerpt;
pub use format::Format;
pub use recovery::{ShareError, ShareSources};
pub use registration::Registration;
pub use repair::{MaskCommitments, Repair, RepairAnswer, RepairOutcome, RepairQuery, RepairRequest};
pub use sharing::{PublicSharing, SharingError};
pub use verifiable::{
    EncryptionError, build_bundle, compute_bundle_digest, compute_bundle_size, compute_encryption_size,
    join_bundle, split_bundle,
};

/// Size of a compressed G1 point in bytes.
const POINT_SIZE: usize = 48;
/// The committee sizes that a ceremony supports.
const MEMBER_COUNT_RANGE: std::ops::RangeInclusive<usize> = 4..=1000;
