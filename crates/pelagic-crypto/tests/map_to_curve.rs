//! Checks the exceptional inputs of the SWU map, which no known message hashes to, against blst.

#![allow(unsafe_code)]

use blst::{blst_fp, blst_fp_from_bendian, blst_map_to_g1, blst_p1, blst_p1_serialize};
use pelagic_crypto::field::{Field, Fp};
use pelagic_crypto::hash_to_curve::map_to_curve;

fn map_with_blst(elements: [Fp; 2]) -> [u8; 96] {
    let (mut inputs, mut point, mut bytes) = ([blst_fp::default(); 2], blst_p1::default(), [0; 96]);
    // SAFETY: every pointer refers to a live value of the size that blst expects.
    unsafe {
        for (input, element) in inputs.iter_mut().zip(elements) {
            blst_fp_from_bendian(input, element.to_bytes().as_ptr());
        }
        blst_map_to_g1(&mut point, &inputs[0], &inputs[1]);
        blst_p1_serialize(bytes.as_mut_ptr(), &point);
    }
    bytes
}

/// The denominator vanishes at 0 and at the roots of -1 / 11. Equal elements double, opposite ones cancel.
#[test]
fn exceptional_elements_match_blst() {
    let root = Fp::from_u64(11).invert().negate().compute_square_root().unwrap();
    let elements = [Fp::ZERO, root, root.negate(), Fp::ONE, Fp::ONE.negate(), Fp::from_u64(2)];
    for pair in elements.into_iter().flat_map(|first| elements.map(|second| [first, second])) {
        let point = map_to_curve(&pair).clear_cofactor().to_affine();
        assert_eq!(point.to_uncompressed(), map_with_blst(pair), "{pair:?}");
    }
}
