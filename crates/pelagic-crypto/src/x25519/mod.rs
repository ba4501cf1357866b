//! X25519 Diffie-Hellman (RFC 7748), in constant time.

mod field;
#[cfg(target_arch = "x86_64")]
mod fixed_base;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod portable;

use subtle::{Choice, ConstantTimeEq};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use self::field::FieldElement;
use crate::random::RandomGenerator;

/// Size of a secret key, a public key and a shared secret in bytes.
pub const KEY_SIZE: usize = 32;

/// (A - 2) / 4 for the curve coefficient A = 486662.
const LADDER_CONSTANT: u32 = 121_665;
const BASE_POINT: FieldElement = FieldElement([9, 0, 0, 0, 0]);

/// An X25519 secret key.
#[derive(Clone, ZeroizeOnDrop)]
pub struct X25519SecretKey([u8; KEY_SIZE]);

impl X25519SecretKey {
    /// Generates a random key.
    pub fn generate(rng: &mut RandomGenerator) -> Self {
        Self(rng.generate_array())
    }

    /// Wraps `bytes`. Every value is a valid key, because clamping happens on use.
    pub fn from_bytes(bytes: [u8; KEY_SIZE]) -> Self {
        Self(bytes)
    }

    /// Returns the bytes that the key was created from.
    pub fn to_bytes(&self) -> Zeroizing<[u8; KEY_SIZE]> {
        Zeroizing::new(self.0)
    }

    /// Returns the public key.
    pub fn derive_public_key(&self) -> [u8; KEY_SIZE] {
        self.encode_product(multiply_base_point)
    }

    /// Returns the shared secret, or `None` if `public_key` has small order and the secret would be zero.
    pub fn compute_shared_secret(&self, public_key: &[u8; KEY_SIZE]) -> Option<Zeroizing<[u8; KEY_SIZE]>> {
        let point = FieldElement::from_bytes(public_key);
        let secret = Zeroizing::new(self.encode_product(|scalar| run_ladder(scalar, point)));
        bool::from(secret.ct_ne(&[0; KEY_SIZE])).then_some(secret)
    }

    /// Encodes the projective coordinates that `multiply` returns for the clamped key.
    fn encode_product(&self, multiply: impl FnOnce(&[u8; KEY_SIZE]) -> [FieldElement; 2]) -> [u8; KEY_SIZE] {
        let mut scalar = self.to_bytes();
        scalar[0] &= 0b1111_1000;
        scalar[31] = scalar[31] & 0b0111_1111 | 0b0100_0000;
        let [x, z] = multiply(&scalar);
        (x * z.invert()).to_bytes()
    }
}

impl core::fmt::Debug for X25519SecretKey {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter.write_str("X25519SecretKey(<redacted>)")
    }
}

#[allow(unsafe_code)]
fn run_ladder(scalar: &[u8; KEY_SIZE], point: FieldElement) -> [FieldElement; 2] {
    #[cfg(target_arch = "x86_64")]
    if crate::cpu::get_instruction_set() == crate::cpu::InstructionSet::Ifma {
        // SAFETY: the processor has AVX-512F, AVX-512DQ and IFMA.
        return unsafe { ifma::run_ladder(scalar, point) };
    }
    portable::run_ladder(scalar, point)
}

#[allow(unsafe_code)]
fn multiply_base_point(scalar: &[u8; KEY_SIZE]) -> [FieldElement; 2] {
    #[cfg(target_arch = "x86_64")]
    if crate::cpu::get_instruction_set() == crate::cpu::InstructionSet::Ifma {
        // SAFETY: the processor has AVX-512F, AVX-512DQ and IFMA.
        return unsafe { fixed_base::multiply_base_point(scalar) };
    }
    portable::run_ladder(scalar, BASE_POINT)
}

/// Yields, for each ladder step, whether its bit of the clamped `scalar` differs from the previous one.
/// Bit 0 is clear, so no swap follows the last step.
fn iterate_swaps(scalar: &[u8; KEY_SIZE]) -> impl Iterator<Item = Choice> {
    let get_bit = |index: usize| scalar[index / 8] >> (index % 8) & 1;
    (0..255).rev().map(move |index| Choice::from(get_bit(index) ^ get_bit(index + 1)))
}
