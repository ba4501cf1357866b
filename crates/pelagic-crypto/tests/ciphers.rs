//! ChaCha20, Poly1305, their AEAD and the random generator against RFC 8439 and RustCrypto.

mod backends;

use std::array::from_fn;

use backends::run_with_each_backend;
use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit};
use hex_literal::hex;
use pelagic_crypto::aead::{AuthenticationError, decrypt_in_place, encrypt_in_place};
use pelagic_crypto::chacha20::apply_keystream;
use pelagic_crypto::poly1305::compute_tag;
use pelagic_crypto::random::RandomGenerator;

const RFC_PLAINTEXT: &[u8; 114] = b"Ladies and Gentlemen of the class of '99: \
    If I could offer you only one tip for the future, sunscreen would be it.";

#[test]
fn chacha20_matches_rfc_8439() {
    run_with_each_backend(|| {
        let mut data = *RFC_PLAINTEXT;
        apply_keystream(&from_fn(|index| index as u8), &hex!("000000000000004a00000000"), 1, &mut data);
        let expected = hex!(
            "6e2e359a2568f98041ba0728dd0d6981e97e7aec1d4360c20a27afccfd9fae0b"
            "f91b65c5524733ab8f593dabcd62b3571639d624e65152ab8f530c359f0861d8"
            "07ca0dbf500d6a6156a38e088a22b65e52bc514d16ccf806818ce91ab7793736"
            "5af90bbf74a35be6b40b8eedf2785e42874d"
        );
        assert_eq!(data, expected);
    });
}

#[test]
#[should_panic(expected = "block_count 2 overflows counter 4294967295")]
fn chacha20_refuses_to_repeat_the_keystream() {
    apply_keystream(&[0; 32], &[0; 12], u32::MAX, &mut [0; 65]);
}

#[test]
fn poly1305_matches_rfc_8439() {
    run_with_each_backend(|| {
        let key = hex!("85d6be7857556d337f4452fe42d506a80103808afb0db2fd4abff6af4149f51b");
        assert_eq!(
            compute_tag(&key, b"Cryptographic Forum Research Group"),
            hex!("a8061dc1305136c6c22b8baf0c0127a9")
        );
        // Appendix A.3, vectors 5 to 9: the final reduction and the carry out of the mask addition.
        let vectors: [(u128, u128, &[u128], u128); 5] = [
            (2, 0, &[u128::MAX], 3),
            (2, u128::MAX, &[2], 3),
            (1, 0, &[u128::MAX, u128::MAX - 15, 0x11], 5),
            (1, 0, &[u128::MAX, u128::MAX / 255 * 254 - 3, u128::MAX / 255], 0),
            (2, 0, &[u128::MAX - 2], u128::MAX - 5),
        ];
        for (multiplier, mask, blocks, expected) in vectors {
            let key = [multiplier, mask].map(u128::to_le_bytes).as_flattened().try_into().unwrap();
            let message: Vec<u8> = blocks.iter().flat_map(|block| block.to_le_bytes()).collect();
            assert_eq!(compute_tag(&key, &message), expected.to_le_bytes());
        }
    });
}

#[test]
fn poly1305_matches_rustcrypto_on_extreme_and_random_inputs() {
    run_with_each_backend(|| {
        let mut rng = RandomGenerator::from_seed([3; 32]);
        for length in 0..1200 {
            for key in [[0xff; 32], from_fn(|index| u8::from(index == 0)), rng.generate_array()] {
                for data in [[0; 1200], [0xff; 1200], rng.generate_array()] {
                    let expected: [u8; 16] =
                        poly1305::Poly1305::new(&key.into()).compute_unpadded(&data[..length]).into();
                    assert_eq!(compute_tag(&key, &data[..length]), expected, "length {length}");
                }
            }
        }
    });
}

#[test]
fn aead_matches_rfc_8439() {
    run_with_each_backend(|| {
        let mut data = *RFC_PLAINTEXT;
        let (nonce, associated_data) = (hex!("070000004041424344454647"), hex!("50515253c0c1c2c3c4c5c6c7"));
        let tag = encrypt_in_place(&from_fn(|index| 0x80 + index as u8), &nonce, &associated_data, &mut data);
        assert_eq!(data[..16], hex!("d31a8d34648e60db7b86afbc53ef7ec2"));
        assert_eq!(tag, hex!("1ae10b594f09e26a7e902ecbd0600691"));
    });
}

#[test]
fn aead_matches_rustcrypto_for_every_length() {
    run_with_each_backend(|| {
        let mut rng = RandomGenerator::from_seed([4; 32]);
        for length in (0..4000).chain([65_519, 1 << 20]) {
            let (key, nonce) = (rng.generate_array(), rng.generate_array());
            let associated_data = &rng.generate_array::<601>()[..length % 601];
            let mut plaintext = vec![0; length];
            rng.fill_bytes(&mut plaintext);
            let (mut data, mut expected) = (plaintext.clone(), plaintext.clone());
            let expected_tag = ChaCha20Poly1305::new(&key.into())
                .encrypt_inout_detached(&nonce.into(), associated_data, expected.as_mut_slice().into())
                .unwrap();
            let tag = encrypt_in_place(&key, &nonce, associated_data, &mut data);
            assert!(data == expected && tag == <[u8; 16]>::from(expected_tag), "length {length}");
            assert_eq!(decrypt_in_place(&key, &nonce, associated_data, &mut data, &tag), Ok(()));
            assert!(data == plaintext, "length {length}");
        }
    });
}

#[test]
fn aead_rejects_every_modified_byte_and_leaves_the_ciphertext() {
    run_with_each_backend(|| {
        // Nonce, associated data, tag and ciphertext, in this order.
        let mut original = [7; 12 + 20 + 16 + 700];
        let tag = encrypt_in_place(&[1; 32], &[7; 12], &[7; 20], &mut original[48..]);
        original[32..48].copy_from_slice(&tag);
        for index in 0..original.len() {
            let mut modified = original;
            modified[index] ^= 1 << (index % 8);
            let (nonce, tag) = (modified[..12].try_into().unwrap(), modified[32..48].try_into().unwrap());
            let mut data = modified[48..].to_vec();
            assert_eq!(
                decrypt_in_place(&[1; 32], nonce, &modified[12..32], &mut data, tag),
                Err(AuthenticationError)
            );
            assert_eq!(data, modified[48..]);
        }
    });
}

#[test]
fn generator_replaces_its_key_and_ignores_request_sizes() {
    let (mut key, mut expected) = ([9; 32], Vec::new());
    for _ in 0..4 {
        let mut keystream = [0; 512];
        apply_keystream(&key, &[0; 12], 0, &mut keystream);
        key.copy_from_slice(&keystream[..32]);
        expected.extend_from_slice(&keystream[32..]);
    }
    for request_size in [1, 7, 480, 481, 1920] {
        let mut rng = RandomGenerator::from_seed([9; 32]);
        let mut output = vec![0; expected.len()];
        output.chunks_mut(request_size).for_each(|chunk| rng.fill_bytes(chunk));
        assert_eq!(output, expected, "request_size {request_size}");
    }
}

#[test]
fn forked_generators_differ() {
    let mut rng = RandomGenerator::from_seed([9; 32]);
    let [first, second, parent] = [rng.fork(), rng.fork(), rng].map(|mut generator| generator.generate_u64());
    assert!(first != second && first != parent && second != parent);
}
