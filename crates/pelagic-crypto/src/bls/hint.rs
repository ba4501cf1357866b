//! Verification hints: values that one verifier computes so that many others verify a signature faster.
//!
//! | bytes | content | replaces |
//! | --- | --- | --- |
//! | 96 | a curve point that cofactor clearing maps to the signature | half of the subgroup check |
//! | 48 | the y coordinate of the signature | the square root |
//! | 288 | a [`Witness`] | the final exponentiation |
//!
//! Hints are untrusted. Each part is checked, and a failed check falls back to the full verification.

use super::{HashedMessage, Signature};
use crate::curve::encoding::parse_compressed;
use crate::field::{Fp, dispatch_backend};
use crate::g1::{G1Affine, G1Projective};
use crate::g2::G2Affine;
use crate::pairing::{PreparedG2, Witness, is_pairing_product_one};

/// Size of a verification hint in bytes.
pub const HINT_SIZE: usize = PREIMAGE_SIZE + ELEMENT_COUNT * 48;

const PREIMAGE_SIZE: usize = 96;
const ELEMENT_COUNT: usize = 7;

/// A public key in either form, with the verification logic that both share.
#[derive(Clone, Copy)]
pub(super) enum Verifier<'a> {
    Prepared(&'a PreparedG2),
    Unprepared(&'a G2Affine),
}

impl Verifier<'_> {
    pub fn verify_signature(self, message: &HashedMessage, signature: &Signature) -> bool {
        self.evaluate_pairs(message, signature, is_pairing_product_one) == Some(true)
    }

    pub fn verify_and_create_hint(
        self,
        message: &HashedMessage,
        signature: &Signature,
    ) -> Option<[u8; HINT_SIZE]> {
        let Witness(witness) = self.evaluate_pairs(message, signature, |prepared, unprepared| {
            dispatch_backend!(F, |prepared: &[(G1Projective, &PreparedG2)],
                                  unprepared: &[(G1Projective, G2Affine)]|
             -> Option<Witness> {
                Witness::compute::<F>(prepared, unprepared)
            })
        })??;
        let mut hint = [0; HINT_SIZE];
        let (preimage, elements) = hint.split_at_mut(PREIMAGE_SIZE);
        preimage.copy_from_slice(
            &signature.0.to_projective().divide_by_cofactor_vartime().to_affine().to_uncompressed(),
        );
        for (bytes, element) in
            elements.as_chunks_mut().0.iter_mut().zip([signature.0.y].iter().chain(&witness))
        {
            *bytes = element.to_bytes();
        }
        Some(hint)
    }

    pub fn verify_encoded(
        self,
        message: &HashedMessage,
        signature: &[u8; 48],
        hint: Option<&[u8; HINT_SIZE]>,
    ) -> bool {
        hint.is_some_and(|hint| self.check_hint(message, signature, hint) == Some(true))
            || Signature::from_bytes(signature)
                .is_ok_and(|signature| self.verify_signature(message, &signature))
    }

    /// Returns `Some(true)` if `hint` proves that `signature` is valid. Other results say nothing about it.
    fn check_hint(
        self,
        message: &HashedMessage,
        signature: &[u8; 48],
        hint: &[u8; HINT_SIZE],
    ) -> Option<bool> {
        let (preimage, encodings) = hint.split_first_chunk()?;
        let mut elements = [Fp::default(); ELEMENT_COUNT];
        for (element, bytes) in elements.iter_mut().zip(encodings.as_chunks().0) {
            *element = Fp::from_bytes(bytes)?;
        }
        let [y, witness @ ..] = elements;
        let (x, sign_bit) = parse_compressed(signature).ok()??;
        let point = G1Affine { x, y }.reject_identity().ok()?;
        let image = G1Affine::from_uncompressed_unchecked(preimage).ok()?.to_projective().clear_cofactor();
        if y.is_lexicographically_largest() != sign_bit || image != point.to_projective() {
            return None;
        }
        self.evaluate_pairs(message, &Signature(point), |prepared, unprepared| {
            let witness = Witness(witness);
            dispatch_backend!(F, |witness: Witness,
                                  prepared: &[(G1Projective, &PreparedG2)],
                                  unprepared: &[(G1Projective, G2Affine)]|
             -> bool {
                witness.proves_product_one::<F>(prepared, unprepared)
            })
        })
    }

    /// Calls `evaluate` with the pairs of the verification equation. Returns `None` if the key is the identity.
    fn evaluate_pairs<R>(
        self,
        message: &HashedMessage,
        signature: &Signature,
        evaluate: impl FnOnce(&[(G1Projective, &PreparedG2)], &[(G1Projective, G2Affine)]) -> R,
    ) -> Option<R> {
        let signature_pair = (-signature.0.to_projective(), PreparedG2::get_generator());
        match self {
            Self::Prepared(key) => {
                (!key.get_point().is_identity()).then(|| evaluate(&[signature_pair, (message.0, key)], &[]))
            }
            Self::Unprepared(key) => {
                (!key.is_identity()).then(|| evaluate(&[signature_pair], &[(message.0, *key)]))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bls::{PublicKey, sign_message};
    use crate::random::RandomGenerator;
    use crate::scalar::SecretScalar;

    #[test]
    fn rejects_point_outside_the_subgroup_despite_a_valid_witness() {
        let secret = SecretScalar::generate(&mut RandomGenerator::from_seed([4; 32]));
        let (key, message) = (PublicKey::from_secret(&secret), HashedMessage::hash(b"message"));
        let order_three_point = G1Affine { x: Fp::from_u64(0), y: Fp::from_u64(2) };
        let shifted = (sign_message(&secret, &message).0.to_projective() + order_three_point).to_affine();
        let mut hint = key.verify_and_create_hint(&message, &Signature(shifted)).unwrap();
        assert!(!key.verify_encoded(&message, &shifted.to_compressed(), Some(&hint)));
        for preimage in [G1Affine::IDENTITY, order_three_point, shifted] {
            hint[..PREIMAGE_SIZE].copy_from_slice(&preimage.to_uncompressed());
            assert!(!key.verify_encoded(&message, &shifted.to_compressed(), Some(&hint)));
        }
    }

    /// The preimage and y are right for the invalid signature, so only the witness can refuse it.
    #[test]
    fn rejects_invalid_signature_with_a_borrowed_or_degenerate_witness() {
        let secret = SecretScalar::generate(&mut RandomGenerator::from_seed([5; 32]));
        let key = PublicKey::from_secret(&secret).0;
        let (prepared_key, messages) =
            (PreparedG2::new(&key), [b"a", b"b"].map(|text| HashedMessage::hash(text)));
        let [signature, other_signature] = messages.each_ref().map(|message| sign_message(&secret, message));
        for verifier in [Verifier::Prepared(&prepared_key), Verifier::Unprepared(&key)] {
            let mut hint = verifier.verify_and_create_hint(&messages[1], &other_signature).unwrap();
            let valid_hint = verifier.verify_and_create_hint(&messages[0], &signature).unwrap();
            let offset = PREIMAGE_SIZE + 48;
            let mut witnesses = alloc::vec![hint[offset..].to_vec(), valid_hint[offset..].to_vec()];
            // Each of the six coefficients is 0, 1 or 2.
            let values = [0, 1, 2].map(|value| Fp::from_u64(value).to_bytes());
            witnesses.extend(
                (0..3usize.pow(6))
                    .step_by(7)
                    .map(|number| (0..6).flat_map(|digit| values[number / 3usize.pow(digit) % 3]).collect()),
            );
            for witness in witnesses {
                hint[offset..].copy_from_slice(&witness);
                assert_eq!(
                    verifier.check_hint(&messages[0], &other_signature.to_bytes(), &hint),
                    Some(false)
                );
            }
        }
    }

    /// The fallback hides from the public interface whether a hint was accepted.
    #[test]
    fn accepts_created_hints_and_no_modified_hint() {
        let mut rng = RandomGenerator::from_seed([3; 32]);
        for offset in 0..HINT_SIZE {
            let (secret, message) =
                (SecretScalar::generate(&mut rng), HashedMessage::hash(&offset.to_le_bytes()));
            let (key, signature) = (PublicKey::from_secret(&secret).0, sign_message(&secret, &message));
            let prepared_key = PreparedG2::new(&key);
            let verifiers = [Verifier::Prepared(&prepared_key), Verifier::Unprepared(&key)];
            let hint = verifiers[offset % 2].verify_and_create_hint(&message, &signature).unwrap();
            let mut modified_hint = hint;
            modified_hint[offset] ^= 1;
            for verifier in verifiers {
                assert_eq!(verifier.check_hint(&message, &signature.to_bytes(), &hint), Some(true));
                assert_ne!(verifier.check_hint(&message, &signature.to_bytes(), &modified_hint), Some(true));
            }
        }
    }
}
