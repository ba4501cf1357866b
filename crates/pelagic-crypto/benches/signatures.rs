//! Times single-signature operations on each instruction set, interleaved with blst.
//!
//! `cargo bench -p pelagic-crypto --bench signatures -- [--cold] [FILTER]` prints microseconds per operation.
//! `--cold` evicts the core's own caches before each operation.

use std::hint::black_box;
use std::time::{Duration, Instant};

use blst::{BLST_ERROR, min_sig};
use pelagic_crypto::bls::{
    HashedMessage, PreparedPublicKey, PublicKey, SIGNATURE_TAG, Signature, sign_message,
};
use pelagic_crypto::cpu::{InstructionSet, get_instruction_set, limit_instruction_set};
use pelagic_crypto::field::Field;
use pelagic_crypto::g1::G1Affine;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;

const ROUND_COUNT: usize = 31;
const SAMPLE_COUNT: usize = 16;

struct Sample {
    message: [u8; 32],
    hashed: HashedMessage,
    signature: Signature,
    compressed: [u8; 48],
    uncompressed: [u8; 96],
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
            hashed,
            signature,
            compressed: signature.to_bytes(),
            uncompressed: signature.to_uncompressed(),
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
    let operations: [(&str, Operation, Option<Operation>); 12] = [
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
        ("hash to G1", &|sample| _ = black_box(HashedMessage::hash(&sample.message)), None),
        (
            "G1 multiplication",
            &|sample| _ = black_box(sample.hashed.get_point().multiply_secret(&secret)),
            None,
        ),
        (
            "G1 subgroup check",
            &|sample| assert!(Signature::from_uncompressed(&sample.uncompressed).is_ok()),
            None,
        ),
        (
            "G1 decompression",
            &|sample| assert!(G1Affine::from_compressed_unchecked(&sample.compressed).is_ok()),
            None,
        ),
        ("G2 multiplication", &|_| assert_eq!(PublicKey::from_secret(&secret), key), None),
        ("G2 decoding", &|_| assert_eq!(PublicKey::from_bytes(&key_bytes), Ok(key)), None),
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
    for (name, operation, peer) in operations.into_iter().filter(|entry| entry.0.contains(&filter)) {
        let mut timings: [Vec<Duration>; 4] = Default::default();
        for _ in 0..ROUND_COUNT {
            for (column, level) in InstructionSet::ALL.into_iter().rev().enumerate() {
                limit_instruction_set(level);
                if get_instruction_set() == level {
                    timings[column].extend(time_operation(operation, &samples, &mut eviction_buffer));
                }
            }
            timings[3]
                .extend(peer.iter().flat_map(|peer| time_operation(peer, &samples, &mut eviction_buffer)));
        }
        println!("{name:32}{}", timings.map(format_timings).concat());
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
