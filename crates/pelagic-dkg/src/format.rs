//! The versions of dealings, verifiable encryptions and bundles.

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::batch::{
    HINT_GROUP_SIZE, compute_point_hints, decompress_hinted_points_unchecked, decompress_points_unchecked,
};
use pelagic_crypto::bls::PointError;
use pelagic_crypto::g1::G1Affine;

use crate::POINT_SIZE;

/// The version of every dealing, encryption and bundle of one ceremony. It is an agreed parameter (D5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Format {
    /// The format of the ceremonies that Pelagic 0.1 or 0.2 opened.
    V1 = 1,
    /// Adds point hints, derived sub-shares, and a proof of knowledge in each bundle record.
    V2 = 2,
}

impl Format {
    /// Returns the number of receivers, from index 0, that derive their sub-shares and have no ciphertext.
    pub(crate) fn count_derived_sub_shares(self, threshold: usize) -> usize {
        match self {
            Self::V1 => 0,
            Self::V2 => threshold - 1,
        }
    }

    /// Returns the number of proofs of knowledge for `receiver_count` receivers of an encryption.
    pub(crate) fn count_knowledge_proofs(self, receiver_count: usize) -> usize {
        match self {
            Self::V1 => 0,
            Self::V2 => receiver_count,
        }
    }

    pub(crate) fn count_hints(self, point_count: usize) -> usize {
        match self {
            Self::V1 => 0,
            Self::V2 => point_count / HINT_GROUP_SIZE,
        }
    }

    pub(crate) fn compute_hints(self, points: &[G1Affine]) -> Vec<[u8; POINT_SIZE]> {
        match self {
            Self::V1 => Vec::new(),
            Self::V2 => compute_point_hints(points),
        }
    }

    /// Returns the points, checked to be canonical and on the curve but not in the subgroup (D3).
    pub(crate) fn decompress_points(
        self,
        encodings: &[[u8; POINT_SIZE]],
        hints: &[[u8; POINT_SIZE]],
    ) -> Result<Vec<G1Affine>, PointError> {
        match self {
            Self::V1 => decompress_points_unchecked(encodings),
            Self::V2 => decompress_hinted_points_unchecked(encodings, hints),
        }
    }
}
