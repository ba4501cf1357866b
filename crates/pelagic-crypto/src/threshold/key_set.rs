//! The public keys of a committee.

use alloc::vec::Vec;

use crate::batch::{check_g2_membership, decompress_g2_points_unchecked};
use crate::bls::{PointError, PublicKey};
use crate::g2::{G2Affine, G2Projective};

/// Decodes compressed keys. It accepts exactly what [`PublicKey::from_bytes`] accepts.
pub fn decode_public_keys(encodings: &[[u8; 96]]) -> Result<Vec<PublicKey>, PointError> {
    let points = decompress_g2_points_unchecked(encodings)?;
    if check_g2_membership(&points).contains(&false) {
        return Err(PointError::NotInSubgroup);
    }
    points.into_iter().map(|point| point.reject_identity().map(PublicKey)).collect()
}

/// Public keys by member index. Aggregation is secure only if each key came with a proof of possession.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySet {
    keys: Vec<PublicKey>,
    /// The sum of all `keys`. A quorum's key is this total minus the few absent members' keys.
    total: G2Projective,
}

impl KeySet {
    /// Assigns `keys[index]` to member `index`.
    pub fn new(keys: Vec<PublicKey>) -> Self {
        let total =
            G2Projective::sum_affine_vartime(&keys.iter().map(PublicKey::get_point).collect::<Vec<_>>());
        Self { keys, total }
    }

    /// Returns the key of member `index`.
    ///
    /// # Panics
    /// If there is no such member.
    pub fn get_key(&self, index: u16) -> &PublicKey {
        &self.keys[usize::from(index)]
    }

    /// Sums the keys of the members in `bitmap`, where member `index` is bit `index % 8` of byte `index / 8`.
    ///
    /// Returns `None` if `bitmap` has the wrong length or a bit set past the last member, or if the sum is
    /// the identity.
    pub fn aggregate_keys(&self, bitmap: &[u8]) -> Option<PublicKey> {
        let is_set = |index: usize| bitmap[index / 8] >> (index % 8) & 1 == 1;
        if bitmap.len() != self.keys.len().div_ceil(8) || (self.keys.len()..8 * bitmap.len()).any(is_set) {
            return None;
        }
        let keys = self.keys.iter().enumerate();
        let absent_keys: Vec<&G2Affine> =
            keys.filter(|(index, _)| !is_set(*index)).map(|(_, key)| key.get_point()).collect();
        (self.total - G2Projective::sum_affine_vartime(&absent_keys))
            .to_affine()
            .reject_identity()
            .ok()
            .map(PublicKey)
    }
}
