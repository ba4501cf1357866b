//! The format of ceremonies that Pelagic 0.2 opened, beside the current one.

use pelagic_crypto::sha256::compute_sha256;
use pelagic_dkg::{DealingError, EncryptionError, Format};

use crate::fixture::{Fixture, THRESHOLD};

/// S9 across an upgrade. Pelagic 0.2.0 computed the digest.
#[test]
fn version_1_repeats_the_bytes_of_the_release() {
    let mut fixture = Fixture { format: Format::V1, ..Fixture::create_genesis() };
    let ceremony = fixture.rebuild_ceremony([9; 32], |keys| keys[2] = None).unwrap();
    let secret = fixture.select_secret(1);
    let dealing = ceremony.derive_dealing(1, &fixture.dealer_keys[1], &secret);
    let encryption = ceremony.encrypt_verifiably(&dealing, &secret, &[0, 9], &mut fixture.rng);
    assert_eq!(
        hex::encode(compute_sha256(&[dealing.encode(), encryption].concat())),
        "e412fdbabeb3dee11262a7c0c781e1a3f72405296e59738a0180d01efbdfdd3c"
    );
}

#[test]
fn version_1_yields_shares_and_upholds_complaints() {
    for fixture in Fixture::create_both_kinds() {
        let mut fixture = Fixture { format: Format::V1, ..fixture };
        fixture.ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
        let dealings = fixture.create_dealings(0..THRESHOLD as u16);
        assert_eq!(dealings[0].encode().len(), fixture.ceremony.get_dealing_size());
        fixture.derive_outcome(&dealings);
        let faulty = fixture.create_faulty_dealing(1, &[0]);
        let Fixture { ceremony, decryption_keys, rng, .. } = &mut fixture;
        let complaints = ceremony.check_sub_shares(0, &decryption_keys[0], &[&faulty], rng);
        assert_eq!(ceremony.verify_complaint(&complaints[0], &faulty), Ok(()));
    }
}

#[test]
fn a_dealer_cannot_select_another_format() {
    let mut fixture = Fixture::create_reshare();
    let secret = fixture.select_secret(1);
    let [first, second] = [Format::V1, Format::V2].map(|format| {
        fixture.format = format;
        let ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
        let dealing = ceremony.derive_dealing(1, &fixture.dealer_keys[1], &secret);
        let encryption = ceremony.encrypt_verifiably(&dealing, &secret, &[0], &mut fixture.rng);
        (ceremony, dealing, encryption)
    });
    for (own, (_, other_dealing, other_encryption)) in [(&first, &second), (&second, &first)] {
        let ((ceremony, dealing, encryption), rng) = (own, &mut fixture.rng);
        let bytes = other_dealing.encode();
        let error = ceremony.verify_dealings(&[&bytes], rng).remove(0).unwrap_err();
        assert_eq!(error, DealingError::UnsupportedVersion(bytes[0]));
        assert_eq!(
            ceremony.verify_encryption(dealing, &[0], other_encryption, rng),
            Err(EncryptionError::WrongSize { actual: other_encryption.len(), expected: encryption.len() })
        );
    }
}
