//! The public keys of a committee.

use alloc::vec::Vec;

use crate::batch::{check_g2_membership, decompress_g2_points_unchecked};
use crate::bls::{PointError, PublicKey};
use crate::cpu::prefetch_value;
use crate::curve::Projective;
use crate::field::Fp2;
use crate::g2::{G2Affine, G2Projective};
use crate::lanes::{add_affine_vartime, dispatch_lanes, map_lanes, normalize_vectors};

/// Members per window of [`KeySet::subset_sums`]. It must divide 8.
const WINDOW_BITS: usize = 4;

/// Decodes compressed keys. It accepts exactly what [`PublicKey::from_bytes`] accepts.
pub fn decode_public_keys(encodings: &[[u8; 96]]) -> Result<Vec<PublicKey>, PointError> {
    let points = decompress_g2_points_unchecked(encodings)?;
    if check_g2_membership(&points).contains(&false) {
        return Err(PointError::NotInSubgroup);
    }
    points.into_iter().map(|point| point.reject_identity().map(PublicKey)).collect()
}

/// Like [`decode_public_keys`] without the subgroup check. That function must have accepted `encodings` before.
pub fn decode_public_keys_unchecked(encodings: &[[u8; 96]]) -> Result<Vec<PublicKey>, PointError> {
    Ok(decompress_g2_points_unchecked(encodings)?.into_iter().map(PublicKey).collect())
}

/// Public keys by member index. Aggregation is secure only if each key came with a proof of possession.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySet {
    keys: Vec<PublicKey>,
    /// The sum of all `keys`. A quorum's key is this total minus the few absent members' keys.
    total: G2Projective,
    /// Entry `window << WINDOW_BITS | subset` is the sum of that subset of the window's keys: 768 bytes per key.
    subset_sums: Vec<G2Affine>,
}

impl KeySet {
    /// Assigns `keys[index]` to member `index`.
    pub fn new(keys: Vec<PublicKey>) -> Self {
        let subset_sums = compute_subset_sums(&keys);
        let window_sums: Vec<_> = subset_sums.chunks(1 << WINDOW_BITS).filter_map(<[_]>::last).collect();
        let total = G2Projective::sum_affine_vartime(&window_sums);
        Self { keys, total, subset_sums }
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
        let mut absent_keys = Vec::with_capacity(self.keys.len().div_ceil(WINDOW_BITS));
        for (index, sums) in (0..).step_by(WINDOW_BITS).zip(self.subset_sums.chunks(1 << WINDOW_BITS)) {
            let subset = usize::from(!bitmap[index / 8] >> (index % 8)) % (1 << WINDOW_BITS);
            if subset != 0 {
                prefetch_value(&sums[subset]);
                absent_keys.push(&sums[subset]);
            }
        }
        (self.total - G2Projective::sum_affine_vartime(&absent_keys))
            .to_affine()
            .reject_identity()
            .ok()
            .map(PublicKey)
    }
}

/// Returns [`KeySet::subset_sums`], computed with one window per lane.
fn compute_subset_sums(keys: &[PublicKey]) -> Vec<G2Affine> {
    dispatch_lanes!(L, |keys: &[PublicKey]| -> Vec<G2Affine> {
        let mut subset_sums = Vec::with_capacity(keys.len().div_ceil(WINDOW_BITS) << WINDOW_BITS);
        for windows in keys.chunks(WINDOW_BITS * L::WIDTH) {
            let mut sums = alloc::vec![Projective::<Fp2<L>>::IDENTITY; 1 << WINDOW_BITS];
            for subset in 1..sums.len() {
                let offset = subset.trailing_zeros() as usize;
                let terms = map_lanes(|lane| {
                    windows.get(WINDOW_BITS * lane + offset).map_or(&G2Affine::IDENTITY, PublicKey::get_point)
                });
                sums[subset] = add_affine_vartime(&sums[subset & (subset - 1)], terms);
            }
            let points = normalize_vectors(&sums, L::WIDTH * sums.len());
            for lane in 0..windows.len().div_ceil(WINDOW_BITS) {
                subset_sums.extend(points[lane..].iter().step_by(L::WIDTH));
            }
        }
        subset_sums
    })
}
