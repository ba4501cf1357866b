//! The transport's primitives against ring and x25519-dalek.

use std::hint::black_box;

use pelagic_crypto::aead::encrypt_in_place;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_crypto::x25519::X25519SecretKey;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};

use super::runner::{Contender, Runner};

pub fn compare_symmetric(runner: &Runner) {
    let mut rng = RandomGenerator::from_seed([4; 32]);
    for size in [200, 65_536] {
        let mut data = vec![0; size];
        rng.fill_bytes(&mut data);
        compare_hashing(runner, &data);
        compare_encryption(runner, &rng.generate_array(), &data);
    }
    let (secret, public_key) =
        (rng.generate_array(), X25519SecretKey::generate(&mut rng).derive_public_key());
    let expected = x25519_dalek::x25519(secret, public_key);
    let compute_secret = |_| {
        assert_eq!(
            *X25519SecretKey::from_bytes(black_box(secret)).compute_shared_secret(&public_key).unwrap(),
            expected
        )
    };
    runner.compare_contenders(
        "X25519 shared secret",
        [
            Contender::new("pelagic", compute_secret),
            Contender::without_ifma(compute_secret),
            Contender::new("x25519-dalek", |_| {
                assert_eq!(x25519_dalek::x25519(black_box(secret), public_key), expected)
            }),
        ],
    );
}

fn compare_hashing(runner: &Runner, data: &[u8]) {
    let expected = compute_sha256(data);
    runner.compare_contenders(
        &format!("SHA-256, {} bytes", data.len()),
        [
            Contender::new("pelagic", |_| assert_eq!(compute_sha256(black_box(data)), expected)),
            Contender::new("ring", |_| assert_eq!(digest(&SHA256, black_box(data)).as_ref(), expected)),
        ],
    );
}

/// Each iteration copies `plaintext` to a buffer, as a transport does, and encrypts it there.
fn compare_encryption(runner: &Runner, key: &[u8; 32], plaintext: &[u8]) {
    const NONCE: [u8; 12] = [7; 12];
    let expected_tag = encrypt_in_place(key, &NONCE, &[], &mut plaintext.to_vec());
    let ring_key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).unwrap());
    let mut buffer = plaintext.to_vec();
    let mut ring_buffer = buffer.clone();
    let encrypt_buffer = move |_| {
        buffer.copy_from_slice(plaintext);
        assert_eq!(encrypt_in_place(black_box(key), &NONCE, &[], &mut buffer), expected_tag);
    };
    runner.compare_contenders(
        &format!("ChaCha20-Poly1305 encryption, {} bytes", plaintext.len()),
        [
            Contender::new("pelagic", encrypt_buffer.clone()),
            Contender::without_ifma(encrypt_buffer),
            Contender::new("ring", |_| {
                ring_buffer.copy_from_slice(plaintext);
                let tag = ring_key.seal_in_place_separate_tag(
                    Nonce::assume_unique_for_key(NONCE),
                    Aad::empty(),
                    &mut ring_buffer,
                );
                assert_eq!(tag.unwrap().as_ref(), expected_tag);
            }),
        ],
    );
}
