//! X25519 against RFC 7748 and x25519-dalek.

mod backends;

use std::array::from_fn;

use backends::run_with_each_backend;
use hex_literal::hex;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::x25519::X25519SecretKey;

fn multiply_point(scalar: [u8; 32], point: [u8; 32]) -> Option<[u8; 32]> {
    X25519SecretKey::from_bytes(scalar).compute_shared_secret(&point).map(|secret| *secret)
}

#[test]
fn matches_the_rfc_7748_key_exchange() {
    run_with_each_backend(|| {
        let alice = X25519SecretKey::from_bytes(hex!(
            "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"
        ));
        let bob = X25519SecretKey::from_bytes(hex!(
            "5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb"
        ));
        assert_eq!(
            alice.derive_public_key(),
            hex!("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a")
        );
        assert_eq!(
            bob.derive_public_key(),
            hex!("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f")
        );
        let expected = hex!("4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
        assert_eq!(*alice.compute_shared_secret(&bob.derive_public_key()).unwrap(), expected);
        assert_eq!(*bob.compute_shared_secret(&alice.derive_public_key()).unwrap(), expected);
    });
}

#[test]
fn matches_the_rfc_7748_iteration() {
    run_with_each_backend(|| {
        let [mut scalar, mut point] = [x25519_dalek::X25519_BASEPOINT_BYTES; 2];
        for _ in 0..1000 {
            (scalar, point) = (multiply_point(scalar, point).unwrap(), scalar);
        }
        assert_eq!(scalar, hex!("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51"));
    });
}

#[test]
fn matches_dalek_on_random_small_and_non_canonical_points() {
    run_with_each_backend(|| {
        let mut rng = RandomGenerator::from_seed([5; 32]);
        for low_byte in 0..=255 {
            let extreme_points =
                [0, 0xff].map(|fill| from_fn(|index| if index == 0 { low_byte } else { fill }));
            for point in extreme_points.into_iter().chain([rng.generate_array(), rng.generate_array()]) {
                for scalar in [[low_byte; 32], rng.generate_array()] {
                    assert_eq!(
                        multiply_point(scalar, point).unwrap_or([0; 32]),
                        x25519_dalek::x25519(scalar, point)
                    );
                }
            }
        }
    });
}

#[test]
fn rejects_points_of_small_order() {
    run_with_each_backend(|| {
        let points = [
            [0; 32],
            hex!("0100000000000000000000000000000000000000000000000000000000000000"),
            hex!("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
            hex!("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
            hex!("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
            hex!("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
        ];
        for point in points {
            assert_eq!(multiply_point([0x42; 32], point), None);
        }
    });
}

#[test]
fn derives_the_same_public_keys_as_dalek() {
    run_with_each_backend(|| {
        let mut rng = RandomGenerator::from_seed([6; 32]);
        for fill in 0..=255 {
            for scalar in [[fill; 32], rng.generate_array(), rng.generate_array()] {
                assert_eq!(
                    X25519SecretKey::from_bytes(scalar).derive_public_key(),
                    x25519_dalek::x25519(scalar, x25519_dalek::X25519_BASEPOINT_BYTES)
                );
            }
        }
    });
}
