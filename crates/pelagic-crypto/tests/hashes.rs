//! SHA-256, HMAC and HKDF against published vectors and RustCrypto.

mod backends;

use backends::run_with_each_backend;
use hex_literal::hex;
use pelagic_crypto::hkdf::{derive_key, extract_key};
use pelagic_crypto::hmac::compute_hmac;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::sha256::{Sha256, compute_sha256};
use sha2::Digest;

#[test]
fn sha256_matches_fips_180_examples() {
    run_with_each_backend(|| {
        let vectors: [(&[u8], _); 4] = [
            (b"", hex!("e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855")),
            (b"abc", hex!("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad")),
            (
                b"abcdbcdecdefdefgefghfghighijhijkijkljklmklmnlmnomnopnopq",
                hex!("248d6a61d20638b8e5c026930c3e6039a33ce45964ff2167f6ecedd419db06c1"),
            ),
            (
                &vec![b'a'; 1_000_000],
                hex!("cdc76e5c9914fb9281a1c7e284d73e67f1809a48a497200e046d39ccc7112cd0"),
            ),
        ];
        for (message, expected) in vectors {
            assert_eq!(compute_sha256(message), expected);
        }
    });
}

#[test]
fn sha256_matches_rustcrypto_for_every_length_and_split() {
    run_with_each_backend(|| {
        let data = RandomGenerator::from_seed([1; 32]).generate_array::<260>();
        for length in 0..=data.len() {
            let expected: [u8; 32] = sha2::Sha256::digest(&data[..length]).into();
            for split_index in 0..=length {
                let (head, tail) = data[..length].split_at(split_index);
                assert_eq!(
                    Sha256::new().chain(head).chain(tail).finalize(),
                    expected,
                    "{split_index} of {length}"
                );
            }
        }
    });
}

#[test]
fn hmac_matches_rfc_4231() {
    run_with_each_backend(|| {
        assert_eq!(
            compute_hmac(b"Jefe", b"what do ya want for nothing?"),
            hex!("5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843")
        );
        assert_eq!(
            compute_hmac(&[0xaa; 131], b"Test Using Larger Than Block-Size Key - Hash Key First"),
            hex!("60e431591ee0b67f0d8a26aacbf5b77f8e0bc6213728c5140546040f0ee37f54")
        );
    });
}

#[test]
fn hkdf_matches_rfc_5869() {
    run_with_each_backend(|| {
        let (salt, info) = (hex!("000102030405060708090a0b0c"), hex!("f0f1f2f3f4f5f6f7f8f9"));
        assert_eq!(
            *extract_key(&salt, &[0x0b; 22]),
            hex!("077709362c2e32df0ddc3f0dc47bba6390b6c73bb50f9c3122ec844ad7c2b3e5")
        );
        assert_eq!(
            *derive_key(&salt, &[0x0b; 22], &info),
            hex!("3cb25f25faacd57a90434f64d0362f2a2d2d0a90cf1a5a4c5db02d56ecc4c5bf" "34007208d5b887185865")
        );
        let bytes: Vec<u8> = (0..=255).collect();
        assert_eq!(
            *derive_key(&bytes[0x60..0xb0], &bytes[..0x50], &bytes[0xb0..]),
            hex!(
                "b11e398dc80327a1c8e7f78c596a49344f012eda2d4efad8a050cc4c19afa97c"
                "59045a99cac7827271cb41c65e590e09da3275600c2f09b8367793a9aca3db71"
                "cc30c58179ec3e87c14c01d5c1f3434f1d87"
            )
        );
        assert_eq!(
            *derive_key(&[], &[0x0b; 22], &[]),
            hex!("8da4e775a563c18f715f802a063c5a31b8a11f5c5ee1879ec3454e5f3c738d2d" "9d201395faa4b61a96c8")
        );
    });
}

#[test]
fn hkdf_matches_rustcrypto_at_the_maximum_output_size() {
    let mut rng = RandomGenerator::from_seed([2; 32]);
    for salt_size in 0..130 {
        let [salt, secret, info] = [(); 3].map(|()| rng.generate_array::<130>());
        let (salt, info) = (&salt[..salt_size], &info[salt_size..]);
        let mut expected = [0; 8160];
        hkdf::Hkdf::<sha2::Sha256>::new(Some(salt), &secret).expand(info, &mut expected).unwrap();
        assert_eq!(*derive_key(salt, &secret, info), expected, "salt_size {salt_size}");
    }
}
