//! X25519, ChaCha20-Poly1305, HMAC and HKDF against the edge-case vectors of Project Wycheproof.

mod backends;

use backends::run_with_each_backend;
use pelagic_crypto::aead::{AuthenticationError, NONCE_SIZE, decrypt_in_place, encrypt_in_place};
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::hmac::compute_hmac;
use pelagic_crypto::x25519::X25519SecretKey;
use wycheproof::{TestResult, aead, hkdf, mac, xdh};

fn to_array<const SIZE: usize>(bytes: &[u8]) -> [u8; SIZE] {
    bytes.try_into().unwrap()
}

/// Runs `check_vector` on each of `vectors`, of which there must be at least `min_count`, on each backend.
fn check_vectors<T>(vectors: impl Iterator<Item = T>, min_count: usize, check_vector: impl Fn(&T)) {
    let vectors: Vec<T> = vectors.collect();
    assert!(vectors.len() >= min_count, "vector count {} is below min_count {min_count}", vectors.len());
    run_with_each_backend(|| vectors.iter().for_each(&check_vector));
}

#[test]
fn x25519_matches_every_vector_and_rejects_a_zero_secret() {
    let groups = xdh::TestSet::load(xdh::TestName::X25519).unwrap().test_groups;
    check_vectors(groups.into_iter().flat_map(|group| group.tests), 500, |vector| {
        let key = X25519SecretKey::from_bytes(to_array(&vector.private_key));
        let secret = key.compute_shared_secret(&to_array(&vector.public_key));
        let expected = Some(to_array(&vector.shared_secret)).filter(|secret| *secret != [0; 32]);
        assert_eq!(secret.map(|secret| *secret), expected, "vector {}", vector.tc_id);
        let public_key = key.compute_shared_secret(&x25519_dalek::X25519_BASEPOINT_BYTES).unwrap();
        assert_eq!(key.derive_public_key(), *public_key, "vector {}", vector.tc_id);
    });
}

#[test]
fn aead_matches_every_vector_and_rejects_modified_tags() {
    let mut groups = aead::TestSet::load(aead::TestName::ChaCha20Poly1305).unwrap().test_groups;
    groups.retain(|group| group.nonce_size == 8 * NONCE_SIZE);
    check_vectors(groups.into_iter().flat_map(|group| group.tests), 300, |vector| {
        let (key, nonce, tag) = (to_array(&vector.key), to_array(&vector.nonce), to_array(&vector.tag));
        let mut data = vector.ct.to_vec();
        let result = decrypt_in_place(&key, &nonce, &vector.aad, &mut data, &tag);
        if vector.result == TestResult::Invalid {
            assert_eq!(result, Err(AuthenticationError), "vector {}", vector.tc_id);
        } else {
            assert_eq!((result, &data[..]), (Ok(()), &vector.pt[..]), "vector {}", vector.tc_id);
            assert_eq!(
                encrypt_in_place(&key, &nonce, &vector.aad, &mut data),
                tag,
                "vector {}",
                vector.tc_id
            );
        }
        assert_eq!(data, vector.ct[..], "vector {}", vector.tc_id);
    });
}

#[test]
fn hmac_matches_exactly_the_valid_vectors() {
    let groups = mac::TestSet::load(mac::TestName::HmacSha256).unwrap().test_groups;
    check_vectors(groups.into_iter().flat_map(|group| group.tests), 170, |vector| {
        let is_valid = compute_hmac(&vector.key, &vector.msg).starts_with(&vector.tag);
        assert_eq!(is_valid, vector.result == TestResult::Valid, "vector {}", vector.tc_id);
    });
}

/// The invalid vectors request more than 8,160 bytes, which does not compile.
#[test]
fn hkdf_matches_every_valid_vector() {
    let groups = hkdf::TestSet::load(hkdf::TestName::HkdfSha256).unwrap().test_groups;
    let vectors = groups.into_iter().flat_map(|group| group.tests);
    check_vectors(vectors.filter(|vector| vector.result == TestResult::Valid), 80, |vector| {
        let output = derive_key::<8160>(&vector.salt, &vector.ikm, &vector.info);
        assert_eq!(output[..vector.size], vector.okm[..], "vector {}", vector.tc_id);
    });
}
