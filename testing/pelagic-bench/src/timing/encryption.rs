//! Verifiable encryption and honest decryption, in a genesis of four members.

use std::cell::RefCell;

use pelagic_crypto::batch::{encrypt_small_integers, multiply_generator_secrets};
use pelagic_crypto::discrete_log::{SMALL_LOGARITHM_BOUND, find_small_logarithms};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::schnorr::AuthenticationSecretKey;
use pelagic_dkg::{Ceremony, DecryptionKey, Format, ShareSources, build_bundle, compute_bundle_digest};

use super::{Secret, Tester};

const CEREMONY_ID: [u8; 32] = [1; 32];
const RECEIVERS: &[u16] = &[0];

pub fn test_verifiable_encryption(tester: &mut Tester) {
    let dealer_key = AuthenticationSecretKey::generate(&mut tester.rng);
    let open_ceremony = |key: &DecryptionKey| {
        let (dealer_keys, receiver_keys) =
            (vec![dealer_key.derive_public_key(); 4], [Some(key.get_encryption_key()); 4]);
        Ceremony::new(Format::V2, CEREMONY_ID, dealer_keys, &receiver_keys, None)
            .expect("the parameters are valid")
    };
    let ceremony = open_ceremony(&DecryptionKey::generate(&mut tester.rng));
    let rng = RefCell::new(tester.rng.fork());
    tester.test_operation(
        "verifiable encryption",
        |secret| {
            let secret = SecretScalar::from_bytes(&secret).expect("the secret is below the group order");
            (ceremony.derive_dealing(0, &dealer_key, &secret), secret)
        },
        |(dealing, secret)| ceremony.encrypt_verifiably(dealing, secret, RECEIVERS, &mut rng.borrow_mut()),
    );

    // The secret determines the decryption key and every chunk.
    let prepare_recovery = |secret: Secret| {
        let key = DecryptionKey::from_bytes(&secret).expect("the secret is a nonzero scalar");
        let (ceremony, secret) =
            (open_ceremony(&key), SecretScalar::generate(&mut RandomGenerator::from_seed(secret)));
        let dealings = [0, 1, 2].map(|dealer| ceremony.derive_dealing(dealer, &dealer_key, &secret));
        let encoding = ceremony.encrypt_verifiably(&dealings[0], &secret, RECEIVERS, &mut rng.borrow_mut());
        let sharing = ceremony.derive_public_sharing(&dealings.each_ref()).expect("the dealings are valid");
        let acknowledged = dealings.map(|dealing| dealing.get_encrypted_sub_share(0));
        (key, acknowledged, build_bundle(Format::V2, 0, [(0, RECEIVERS, &encoding[..])]), sharing)
    };
    tester.test_operation("share recovery", prepare_recovery, |(key, acknowledged, bundle, sharing)| {
        let sources = ShareSources {
            format: Format::V2,
            ceremony_id: CEREMONY_ID,
            is_genesis: true,
            receiver: 0,
            dealings: &acknowledged.map(|ciphertext| (ciphertext.dealer, ciphertext.dealing_hash)),
            acknowledged,
            bundle,
            bundle_digest: Some(compute_bundle_digest(&CEREMONY_ID, 0, bundle)),
            sharing,
        };
        sources.recover_share(key).expect("the sources are valid")
    });
    test_chunks(tester);
}

/// Sub-shares look random for any secret. Here the fixed secret gives 15 zero chunks, the likeliest to differ.
fn test_chunks(tester: &mut Tester) {
    let split_secret = |secret: Secret| -> [i64; 16] {
        std::array::from_fn(|index| u16::from_be_bytes(secret.as_chunks().0[index]).into())
    };
    let randomness = [(); 16].map(|()| SecretScalar::generate(&mut tester.rng));
    let keys = multiply_generator_secrets(&[SecretScalar::generate(&mut tester.rng)]);
    tester.test_operation("encryption of 16 chunks", split_secret, |chunks| {
        encrypt_small_integers(&keys, &randomness, chunks, SMALL_LOGARITHM_BOUND)
    });
    tester.test_operation(
        "logarithms of 16 chunks",
        |secret| multiply_generator_secrets(&split_secret(secret).map(SecretScalar::from_i64)),
        |points| find_small_logarithms(points),
    );
}
