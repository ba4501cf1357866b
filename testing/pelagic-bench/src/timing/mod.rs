//! A statistical test for secret-dependent execution time, after Reparaz, Balasch and Verbauwhede's dudect.
//!
//! Each operation runs on a fixed secret and on random secrets, in random order. A large t statistic shows
//! that the two timing distributions differ. A small one only bounds the leak on this machine.

mod encryption;
mod statistics;

use std::hint::black_box;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use pelagic_crypto::aead::{decrypt_in_place, encrypt_in_place};
use pelagic_crypto::batch::{multiply_generator_secrets, multiply_points_secret};
use pelagic_crypto::bls::{HashedMessage, PublicKey, sign_message};
use pelagic_crypto::cpu::{InstructionSet, detect_instruction_set, limit_instruction_set};
use pelagic_crypto::dleq::prove_shared_key;
use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::{Scalar, SecretScalar};
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_crypto::x25519::X25519SecretKey;

use self::statistics::{Sample, compute_maximum_statistic};

/// The threshold that dudect uses. Noise alone rarely exceeds 4.5.
const LEAK_THRESHOLD: f64 = 10.0;
/// Inputs are prepared in batches, so that preparing them cannot affect one class's timing.
const BATCH_SIZE: usize = 256;
const MAXIMUM_SAMPLE_COUNT: usize = 4_000_000;

/// A big-endian scalar below the group order.
type Secret = [u8; 32];

#[derive(clap::Args)]
pub struct Options {
    /// Seconds of sampling per operation and instruction set.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
}

pub fn run_timing_tests(options: &Options) -> ExitCode {
    let mut tester = Tester {
        duration: Duration::from_secs(options.seconds),
        rng: RandomGenerator::from_seed([1; 32]),
        has_failed: false,
    };
    for level in InstructionSet::ALL.into_iter().filter(|&level| level <= detect_instruction_set()) {
        limit_instruction_set(level);
        println!("\n{:<48}{:>10}{:>10}", format!("instruction set {level:?}"), "samples", "max |t|");
        test_bls12_381(&mut tester);
        encryption::test_verifiable_encryption(&mut tester);
        test_transport(&mut tester);
    }
    if tester.has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

fn test_bls12_381(tester: &mut Tester) {
    let to_scalar =
        |secret: Secret| SecretScalar::from_bytes(&secret).expect("the secret is below the group order");
    let to_key =
        |secret| AuthenticationSecretKey::from_scalar(to_scalar(secret)).expect("the secret is nonzero");
    let message = HashedMessage::hash(b"message");
    let scalars: Vec<_> = (0..16).map(|_| SecretScalar::generate(&mut tester.rng)).collect();
    let points = multiply_generator_secrets(&scalars);
    let (factor, peer_key) = (Scalar::generate(&mut tester.rng), to_key([1; 32]).derive_public_key());
    let mut nonce_rng = tester.rng.fork();

    let statistic = tester.sample_operation(
        "control: variable-time multiplication",
        |secret| to_scalar(secret).declassify(),
        |scalar| points[0].multiply_public_vartime(scalar),
    );
    tester.report_verdict(
        statistic > LEAK_THRESHOLD,
        "leaks, as expected",
        "FAILED: the test cannot see a known leak",
    );

    tester.test_operation("scalar arithmetic and encoding", to_scalar, |secret| {
        (&(secret * &factor) + secret).to_bytes()
    });
    tester.test_operation("BLS signature", to_scalar, |secret| sign_message(secret, &message));
    tester.test_operation("G1 generator multiplication", to_scalar, |secret| {
        G1Projective::multiply_generator_secret(secret).to_affine()
    });
    tester.test_operation("G2 generator multiplication", to_scalar, PublicKey::from_secret);
    tester.test_operation(
        "16 commitments",
        |secret| vec![to_scalar(secret); 16],
        |secrets| multiply_generator_secrets(secrets),
    );
    tester.test_operation("16 Diffie-Hellman keys, compressed", to_scalar, |secret| {
        multiply_points_secret(&points, secret).iter().map(|point| point.to_compressed()).collect::<Vec<_>>()
    });
    tester.test_operation("Schnorr signature", to_key, |key| key.sign_message(b"message"));
    tester.test_operation("Diffie-Hellman proof", to_key, |key| {
        prove_shared_key(b"context", key, &peer_key, &mut nonce_rng)
    });
}

fn test_transport(tester: &mut Tester) {
    let public_key = X25519SecretKey::generate(&mut tester.rng).derive_public_key();
    let mut ciphertext = [0; 200];
    let valid_tag = encrypt_in_place(&[1; 32], &[0; 12], &[], &mut ciphertext);
    tester
        .test_operation("X25519", X25519SecretKey::from_bytes, |key| key.compute_shared_secret(&public_key));
    tester.test_operation("X25519 public key", X25519SecretKey::from_bytes, |key| key.derive_public_key());
    tester.test_operation("HKDF", |secret| secret, |secret| derive_key::<64>(b"salt", secret, &[]));
    tester.test_operation(
        "ChaCha20-Poly1305, 1,024 bytes",
        |secret| secret,
        |key| encrypt_in_place(key, &[0; 12], &[], &mut [0; 1024]),
    );
    // The fixed secret makes only the last bit of the tag wrong.
    tester.test_operation(
        "rejection of a wrong tag",
        |secret| std::array::from_fn(|index| valid_tag[index] ^ secret[16 + index]),
        |tag| decrypt_in_place(&[1; 32], &[0; 12], &[], &mut ciphertext, tag),
    );
}

struct Tester {
    duration: Duration,
    rng: RandomGenerator,
    has_failed: bool,
}

impl Tester {
    fn test_operation<Input, Output>(
        &mut self,
        name: &str,
        prepare: impl Fn(Secret) -> Input,
        operation: impl FnMut(&Input) -> Output,
    ) {
        let statistic = self.sample_operation(name, prepare, operation);
        self.report_verdict(
            statistic <= LEAK_THRESHOLD,
            "no leak found",
            "FAILED: the time depends on the secret",
        );
    }

    /// Times `operation` on the fixed secret 1 and on random secrets, and returns the t statistic.
    fn sample_operation<Input, Output>(
        &mut self,
        name: &str,
        prepare: impl Fn(Secret) -> Input,
        mut operation: impl FnMut(&Input) -> Output,
    ) -> f64 {
        let (deadline, mut samples) = (Instant::now() + self.duration, Vec::new());
        while Instant::now() < deadline && samples.len() < MAXIMUM_SAMPLE_COUNT {
            let inputs: Vec<_> = (0..BATCH_SIZE)
                .map(|_| {
                    let is_fixed_class = self.rng.generate_u64() & 1 == 1;
                    let secret = if is_fixed_class { Scalar::ONE } else { Scalar::generate(&mut self.rng) };
                    (is_fixed_class, prepare(secret.to_bytes()))
                })
                .collect();
            for (is_fixed_class, input) in &inputs {
                let start = Instant::now();
                black_box(operation(black_box(input)));
                let nanoseconds = start.elapsed().as_nanos() as f64;
                samples.push(Sample { is_fixed_class: *is_fixed_class, nanoseconds });
            }
        }
        let statistic = compute_maximum_statistic(&samples);
        print!("  {name:<46}{:>10}{statistic:>10.1}", samples.len());
        statistic
    }

    fn report_verdict(&mut self, has_passed: bool, pass_message: &str, failure_message: &str) {
        println!("  {}", if has_passed { pass_message } else { failure_message });
        self.has_failed |= !has_passed;
    }
}
