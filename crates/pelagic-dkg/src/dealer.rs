//! The dealer's polynomial and the content of its dealing.

use std::iter::once;

use pelagic_crypto::batch::{multiply_generator_secrets, multiply_points_secret};
use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::polynomial::SecretPolynomial;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::{AuthenticationKey, AuthenticationSecretKey};
use pelagic_crypto::transcript::Transcript;
use zeroize::Zeroizing;

use crate::encryption::{Pad, PadContext};
use crate::{Ceremony, DealingContent, Format, GenesisTerm};

/// The secrets of one dealing.
pub(crate) struct Dealer<'a> {
    ceremony: &'a Ceremony,
    index: u16,
    secret: &'a SecretScalar,
    ephemeral_secret: AuthenticationSecretKey,
    /// One Diffie-Hellman key per receiver. That of a receiver without an encryption key is unused.
    shared_keys: Zeroizing<Vec<G1Affine>>,
}

impl<'a> Dealer<'a> {
    /// Derives every secret from `secret`, so that a restarted dealer repeats its dealing.
    pub(crate) fn new(ceremony: &'a Ceremony, index: u16, secret: &'a SecretScalar) -> Self {
        let rng = &mut derive_generator("PELAGIC-DEALING-EPHEMERAL-V1", ceremony, index, secret);
        Self::with_ephemeral_secret(ceremony, index, secret, AuthenticationSecretKey::generate(rng))
    }

    pub(crate) fn with_ephemeral_secret(
        ceremony: &'a Ceremony,
        index: u16,
        secret: &'a SecretScalar,
        ephemeral_secret: AuthenticationSecretKey,
    ) -> Self {
        let keys = ceremony.receiver_keys.iter();
        let points: Vec<_> =
            keys.map(|key| key.map_or(G1Affine::GENERATOR, |key| *key.get_point())).collect();
        let shared_keys = Zeroizing::new(multiply_points_secret(&points, ephemeral_secret.get_scalar()));
        Self { ceremony, index, secret, ephemeral_secret, shared_keys }
    }

    pub(crate) fn get_ephemeral_key(&self) -> AuthenticationKey {
        self.ephemeral_secret.derive_public_key()
    }

    /// Returns the polynomial. It misses the derived sub-shares of `victims`; an honest dealer has none.
    pub(crate) fn derive_polynomial(&self, victims: &[u16]) -> SecretPolynomial {
        let Self { ceremony, index, secret, .. } = *self;
        let rng = &mut derive_generator("PELAGIC-DEALING-POLYNOMIAL-V1", ceremony, index, secret);
        if ceremony.format == Format::V1 {
            return SecretPolynomial::generate(secret.clone(), ceremony.get_threshold(), rng);
        }
        let sub_shares = (0..ceremony.count_derived_sub_shares() as u16).map(|receiver| {
            let pad = self.derive_pad(receiver).filter(|_| !victims.contains(&receiver));
            pad.map_or_else(|| SecretScalar::generate(rng), |pad| pad.derive_sub_share())
        });
        SecretPolynomial::interpolate(once(secret.clone()).chain(sub_shares).collect())
    }

    /// Returns the unsigned dealing, with an invalid sub-share for each of `victims`.
    pub(crate) fn create_content(&self, victims: &[u16]) -> DealingContent<G1Affine> {
        let Self { ceremony, index, secret, .. } = *self;
        let rng = &mut derive_generator("PELAGIC-DEALING-PROOFS-V1", ceremony, index, secret);
        let genesis_term = ceremony.source.is_none().then(|| {
            let key = AuthenticationSecretKey::from_scalar(secret.clone()).expect("`secret` is nonzero");
            GenesisTerm {
                public_key: PublicKey::from_secret(secret).to_bytes(),
                proof: key.sign_message_hedged(&ceremony.compute_constant_digest(index), rng),
            }
        });
        let polynomial = self.derive_polynomial(victims);
        let encrypt_sub_share = |receiver: u16| {
            let mut ciphertext =
                self.derive_pad(receiver)?.encrypt_sub_share(&polynomial.evaluate_share(receiver));
            ciphertext[31] ^= u8::from(victims.contains(&receiver));
            Some(ciphertext)
        };
        let receivers = ceremony.count_derived_sub_shares() as u16..ceremony.receiver_keys.len() as u16;
        let commitments = multiply_generator_secrets(polynomial.get_coefficients());
        DealingContent {
            format: ceremony.format,
            ceremony_id: ceremony.id,
            dealer: index,
            ephemeral_key: self.get_ephemeral_key().to_bytes(),
            ephemeral_proof: self
                .ephemeral_secret
                .sign_message_hedged(&ceremony.compute_ephemeral_digest(index), rng),
            genesis_term,
            ciphertexts: receivers.map(|receiver| encrypt_sub_share(receiver).unwrap_or_default()).collect(),
            hints: ceremony.format.compute_hints(&commitments),
            commitments,
        }
    }

    /// Returns `None` if `receiver` has no encryption key.
    fn derive_pad(&self, receiver: u16) -> Option<Pad> {
        let context = PadContext {
            ceremony_id: self.ceremony.id,
            dealer: self.index,
            receiver,
            encryption_key: self.ceremony.get_receiver_key(receiver)?.to_bytes(),
            ephemeral_key: self.get_ephemeral_key().to_bytes(),
        };
        Some(context.derive_pad(&self.shared_keys[usize::from(receiver)]))
    }
}

fn derive_generator(
    domain: &str,
    ceremony: &Ceremony,
    dealer: u16,
    secret: &SecretScalar,
) -> RandomGenerator {
    let salt = Transcript::new(domain).append(ceremony.id).append(dealer.to_be_bytes()).finalize();
    RandomGenerator::from_seed(*derive_key(&salt, &*secret.to_bytes(), &[]))
}
