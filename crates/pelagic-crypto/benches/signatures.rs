//! Times single-signature operations on each instruction set, interleaved with blst.
//!
//! `cargo bench -p pelagic-crypto --bench signatures -- [--cold] [FILTERS]` prints microseconds per operation.
//! `--cold` evicts the core's own caches before each operation. `FILTERS` is a comma-separated list of substrings.
//! Run it under `taskset -c 0`, or blst uses several threads for sums and combinations.

use std::hint::black_box;
use std::time::{Duration, Instant};

use blst::{BLST_ERROR, MultiPoint, min_sig};
use pelagic_crypto::bls::{
    HINT_SIZE, HashedMessage, PreparedPublicKey, PublicKey, SIGNATURE_TAG, Signature, UncheckedSignature,
    sign_message,
};
use pelagic_crypto::cpu::{InstructionSet, get_instruction_set, limit_instruction_set};
use pelagic_crypto::field::Field;
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::polynomial::compute_lagrange_coefficients;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::threshold::{Interpolator, KeySet, aggregate_signatures, combine_partials};

const ROUND_COUNT: usize = 31;
const SAMPLE_COUNT: usize = 16;

struct Sample {
    message: [u8; 32],
    hashed: HashedMessage,
    signature: Signature,
    compressed: [u8; 48],
    uncompressed: [u8; 96],
    hint: [u8; HINT_SIZE],
}

/// A committee of which a random quorum has signed one message.
struct Quorum {
    keys: KeySet,
    bitmap: Vec<u8>,
    partials: Vec<(u16, UncheckedSignature)>,
    signatures: Vec<UncheckedSignature>,
    blst_keys: Vec<min_sig::PublicKey>,
    blst_signatures: Vec<min_sig::Signature>,
    /// The Lagrange coefficients in little-endian bytes. blst does not compute them.
    blst_scalars: Vec<u8>,
}

impl Quorum {
    fn generate(member_count: u16, rng: &mut RandomGenerator) -> Self {
        let secrets: Vec<_> = (0..member_count).map(|_| SecretScalar::generate(rng)).collect();
        let keys = KeySet::new(secrets.iter().map(PublicKey::from_secret).collect());
        let mut indices: Vec<u16> = (0..member_count).collect();
        indices.sort_by_cached_key(|_| rng.generate_u64());
        indices.truncate(usize::from(member_count - (member_count - 1) / 3));
        let mut bitmap = vec![0; usize::from(member_count).div_ceil(8)];
        indices.iter().for_each(|index| bitmap[usize::from(index / 8)] |= 1 << (index % 8));
        let message = HashedMessage::hash(b"message");
        let signatures: Vec<UncheckedSignature> = indices
            .iter()
            .map(|&index| sign_message(&secrets[usize::from(index)], &message).into())
            .collect();
        let coefficients = compute_lagrange_coefficients(&indices).expect("indices are distinct");
        let convert_key = |&index: &u16| min_sig::PublicKey::from_bytes(&keys.get_key(index).to_bytes());
        let convert_signature =
            |point: &UncheckedSignature| min_sig::Signature::from_bytes(&point.to_bytes());
        Self {
            blst_keys: indices.iter().flat_map(convert_key).collect(),
            blst_signatures: signatures.iter().flat_map(convert_signature).collect(),
            blst_scalars: coefficients
                .iter()
                .flat_map(|scalar| scalar.to_bytes().into_iter().rev())
                .collect(),
            partials: indices.into_iter().zip(signatures.iter().copied()).collect(),
            keys,
            bitmap,
            signatures,
        }
    }
}

type Operation<'a> = &'a dyn Fn(&Sample);

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with("--")).unwrap_or_default();
    let mut rng = RandomGenerator::from_seed([7; 32]);
    let secret = SecretScalar::generate(&mut rng);
    let key = PublicKey::from_secret(&secret);
    let (prepared, key_bytes) = (PreparedPublicKey::new(&key), key.to_bytes());
    let blst_secret = min_sig::SecretKey::from_bytes(&*secret.to_bytes()).expect("secret is in range");
    let blst_key = blst_secret.sk_to_pk();
    let samples: [Sample; SAMPLE_COUNT] = std::array::from_fn(|_| {
        let message = rng.generate_array();
        let hashed = HashedMessage::hash(&message);
        let signature = sign_message(&secret, &hashed);
        Sample {
            message,
            hashed: hashed.clone(),
            signature,
            compressed: signature.to_bytes(),
            uncompressed: signature.to_uncompressed(),
            hint: key.verify_and_create_hint(&hashed, &signature).expect("valid signature"),
        }
    });

    let verify_with_blst = |sample: &Sample| {
        let signature = min_sig::Signature::from_bytes(&sample.compressed).expect("valid signature");
        assert!(signature.subgroup_check());
        // `Signature::verify` uses a thread pool; `Pairing` stays on this thread.
        let mut pairing = blst::Pairing::new(true, SIGNATURE_TAG);
        let (key, signature): (&blst::blst_p2_affine, &blst::blst_p1_affine) =
            ((&blst_key).into(), (&signature).into());
        assert_eq!(
            pairing.aggregate(key, false, signature, false, &sample.message, &[]),
            BLST_ERROR::BLST_SUCCESS
        );
        pairing.commit();
        assert!(pairing.finalverify(None));
    };
    let operations: [(&str, Operation, Option<Operation>); _] = [
        (
            "verify from bytes, prepared key",
            &|sample| {
                let signature = Signature::from_bytes(&sample.compressed).expect("valid signature");
                assert!(prepared.verify_signature(&HashedMessage::hash(&sample.message), &signature));
            },
            Some(&verify_with_blst),
        ),
        (
            "sign to bytes",
            &|sample| {
                assert_eq!(
                    sign_message(&secret, &HashedMessage::hash(&sample.message)).to_bytes(),
                    sample.compressed
                )
            },
            Some(&|sample| {
                assert_eq!(
                    blst_secret.sign(&sample.message, SIGNATURE_TAG, &[]).compress(),
                    sample.compressed
                )
            }),
        ),
        (
            "pairing check, prepared key",
            &|sample| assert!(prepared.verify_signature(&sample.hashed, &sample.signature)),
            None,
        ),
        (
            "pairing check, fresh key",
            &|sample| assert!(key.verify_signature(&sample.hashed, &sample.signature)),
            None,
        ),
        (
            "hinted check, prepared key",
            &|sample| {
                assert!(prepared.verify_encoded(&sample.hashed, &sample.compressed, Some(&sample.hint)))
            },
            None,
        ),
        (
            "hinted check, fresh key",
            &|sample| assert!(key.verify_encoded(&sample.hashed, &sample.compressed, Some(&sample.hint))),
            None,
        ),
        (
            "hint creation, prepared key",
            &|sample| assert!(prepared.verify_and_create_hint(&sample.hashed, &sample.signature).is_some()),
            None,
        ),
        ("hash to G1", &|sample| _ = black_box(HashedMessage::hash(&sample.message)), None),
        (
            "G1 multiplication",
            &|sample| _ = black_box(sample.hashed.get_point().multiply_secret(&secret)),
            None,
        ),
        (
            "G1 subgroup check",
            &|sample| assert!(Signature::from_uncompressed(&sample.uncompressed).is_ok()),
            Some(&|sample| assert!(min_sig::Signature::sig_validate(&sample.uncompressed, true).is_ok())),
        ),
        (
            "G1 decompression",
            &|sample| assert!(G1Affine::from_compressed_unchecked(&sample.compressed).is_ok()),
            Some(&|sample| assert!(min_sig::Signature::from_bytes(&sample.compressed).is_ok())),
        ),
        (
            "G2 multiplication",
            &|_| assert_eq!(PublicKey::from_secret(&secret), key),
            Some(&|_| assert_eq!(blst_secret.sk_to_pk(), blst_key)),
        ),
        (
            "G2 decoding",
            &|_| assert_eq!(PublicKey::from_bytes(&key_bytes), Ok(key)),
            Some(&|_| assert_eq!(min_sig::PublicKey::key_validate(&key_bytes), Ok(blst_key))),
        ),
        ("field inversion", &|sample| _ = black_box(sample.signature.get_point().x.invert()), None),
        (
            "1000 field products",
            &|sample| {
                _ = black_box((0..1000).fold(sample.signature.get_point().x, |power, _| power.square()))
            },
            None,
        ),
    ];

    let mut eviction_buffer =
        vec![1; if std::env::args().any(|argument| argument == "--cold") { 8 << 20 } else { 0 }];
    println!("{:32}{:>18}{:>18}{:>18}{:>18}", "median (minimum) in us", "IFMA", "ADX", "portable", "blst");
    let mut print_row = |name: &str, operation: Operation, peer: Option<Operation>, samples: &[Sample]| {
        if !filter.split(',').any(|pattern| name.contains(pattern)) {
            return;
        }
        let mut timings: [Vec<Duration>; 4] = Default::default();
        for _ in 0..ROUND_COUNT {
            for (column, level) in InstructionSet::ALL.into_iter().rev().enumerate() {
                limit_instruction_set(level);
                if get_instruction_set() == level {
                    timings[column].extend(time_operation(operation, samples, &mut eviction_buffer));
                }
            }
            timings[3]
                .extend(peer.iter().flat_map(|peer| time_operation(peer, samples, &mut eviction_buffer)));
        }
        println!("{name:32}{}", timings.map(format_timings).concat());
    };
    for (name, operation, peer) in operations {
        print_row(name, operation, peer, &samples);
    }
    for member_count in [400, 1000] {
        let quorum = Quorum::generate(member_count, &mut rng);
        let signer_count = quorum.partials.len();
        let operations: [(&str, Operation, Operation); _] = [
            ("key sum", &|_| assert!(quorum.keys.aggregate_keys(&quorum.bitmap).is_some()), &|_| {
                _ = black_box(quorum.blst_keys.add().to_public_key())
            }),
            ("signature sum", &|_| assert!(aggregate_signatures(&quorum.signatures).is_some()), &|_| {
                assert!(quorum.blst_signatures.add().to_signature().subgroup_check())
            }),
            ("combination", &|_| assert!(combine_partials(&quorum.partials, signer_count).is_ok()), &|_| {
                let sum = quorum.blst_signatures.mult(&quorum.blst_scalars, 255);
                assert!(sum.to_signature().subgroup_check());
            }),
        ];
        for (name, operation, peer) in operations {
            print_row(&format!("{name}, {signer_count} signers"), operation, Some(peer), &samples[..2]);
        }
        let mut interpolator = Interpolator::default();
        (0..2).for_each(|_| assert!(interpolator.combine_partials(&quorum.partials, signer_count).is_ok()));
        let early_count = (0..signer_count).find(|count| interpolator.is_preparation_due(*count));
        interpolator
            .prepare_combination(quorum.partials[..early_count.expect("signers are stable")].to_vec());
        let finish_combination: Operation =
            &|_| assert!(interpolator.clone().combine_partials(&quorum.partials, signer_count).is_ok());
        print_row(&format!("prepared combination, {signer_count}"), finish_combination, None, &samples[..2]);
    }
}

fn time_operation(operation: Operation, samples: &[Sample], eviction_buffer: &mut [u8]) -> Vec<Duration> {
    let time_sample = |sample| {
        black_box(&mut *eviction_buffer).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        let start = Instant::now();
        operation(black_box(sample));
        start.elapsed()
    };
    samples.iter().map(time_sample).collect()
}

fn format_timings(mut timings: Vec<Duration>) -> String {
    timings.sort();
    let to_microseconds = |index: usize| timings[index].as_secs_f64() * 1e6;
    let cell = if timings.is_empty() {
        "-".into()
    } else {
        format!("{:.1} ({:.1})", to_microseconds(timings.len() / 2), to_microseconds(0))
    };
    format!("{cell:>18}")
}
