//! Dealings that the public checks must reject.

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::{CeremonyError, DealingError};

use crate::fixture::{Fixture, MEMBER_COUNT, THRESHOLD, add_torsion, decode_point, list_invalid_keys};

#[test]
fn rejects_dealings_of_another_degree() {
    for mut fixture in Fixture::create_both_kinds() {
        for actual in [1, THRESHOLD - 1, THRESHOLD, THRESHOLD + 1, usize::from(MEMBER_COUNT) + 1] {
            let mut content = fixture.create_dealing(2).to_content();
            content.commitments.resize(actual, content.ephemeral_key);
            let expected = (actual != THRESHOLD)
                .then_some(DealingError::WrongCommitmentCount { actual, expected: THRESHOLD });
            assert_eq!(fixture.verify_content(&content).err(), expected);
        }
        let error = fixture.verify_edited(2, |content| content.commitments.clear()).unwrap_err();
        assert_eq!(error, DealingError::WrongCommitmentCount { actual: 0, expected: THRESHOLD });
    }
}

#[test]
fn rejects_missing_and_surplus_ciphertexts() {
    let mut fixture = Fixture::create_genesis();
    for actual in [0, 3, 5, 10] {
        let error =
            fixture.verify_edited(1, |content| content.ciphertexts.resize(actual, [0; 32])).unwrap_err();
        assert_eq!(error, DealingError::WrongCiphertextCount { actual, expected: 4 });
    }
    fixture.ceremony = fixture.rebuild_ceremony([9; 32], |keys| keys[7] = None).unwrap();
    let error = fixture.verify_edited(1, |content| content.ciphertexts[1][0] = 1).unwrap_err();
    assert_eq!(error, DealingError::UnexpectedCiphertext(7));
}

#[test]
fn rejects_a_last_genesis_dealer_that_cancels_the_other_constant_terms() {
    let mut fixture = Fixture::create_genesis();
    let others = fixture.create_dealings(0..9);
    let chosen_key = G1Projective::multiply_generator_secret(&SecretScalar::generate(&mut fixture.rng));
    let rogue_term = others
        .iter()
        .fold(chosen_key, |sum, dealing| sum - decode_point(&dealing.to_content().commitments[0]));
    let result =
        fixture.verify_edited(9, |content| content.commitments[0] = rogue_term.to_affine().to_compressed());
    assert_eq!(result.unwrap_err(), DealingError::InvalidConstantProof);
}

#[test]
fn rejects_a_constant_term_copied_with_its_proof() {
    let mut fixture = Fixture::create_genesis();
    let honest = fixture.create_dealing(0).to_content();
    let result = fixture.verify_edited(1, |content| {
        content.commitments[0] = honest.commitments[0];
        content.genesis_term = honest.genesis_term;
    });
    assert_eq!(result.unwrap_err(), DealingError::InvalidConstantProof);
}

#[test]
fn rejects_a_genesis_key_that_is_not_the_constant_term() {
    let mut fixture = Fixture::create_genesis();
    let other_key = PublicKey::from_secret(&SecretScalar::generate(&mut fixture.rng)).to_bytes();
    let mut get_error = |key| {
        fixture
            .verify_edited(1, |content| content.genesis_term.as_mut().unwrap().public_key = key)
            .unwrap_err()
    };
    assert_eq!(get_error(other_key), DealingError::MismatchedGenesisKey);
    let identity = std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 });
    assert_eq!(
        get_error(identity),
        DealingError::InvalidGenesisKey(pelagic_crypto::bls::PointError::Identity)
    );
}

#[test]
fn rejects_a_dealing_of_the_other_kind() {
    let [mut genesis, mut reshare] = Fixture::create_both_kinds();
    let genesis_term = genesis.create_dealing(1).to_content().genesis_term;
    assert_eq!(
        genesis.verify_edited(1, |content| content.genesis_term = None).unwrap_err(),
        DealingError::WrongKind
    );
    assert_eq!(
        reshare.verify_edited(1, |content| content.genesis_term = genesis_term).unwrap_err(),
        DealingError::WrongKind
    );
}

#[test]
fn rejects_a_reshare_of_another_secret() {
    let mut fixture = Fixture::create_reshare();
    let offset =
        fixture.verify_edited(1, |content| content.commitments[0] = add_torsion(content.commitments[0]));
    assert_eq!(offset.unwrap_err(), DealingError::WrongConstantTerm);
    fixture.source.as_mut().unwrap().shares.swap(1, 2);
    let error = fixture.verify_edited(1, |_| ()).unwrap_err();
    assert!(error == DealingError::WrongConstantTerm && error.is_dealer_fault());
}

#[test]
fn rejects_a_copied_or_rerandomized_ephemeral_key() {
    for mut fixture in Fixture::create_both_kinds() {
        let honest = fixture.create_dealing(0).to_content();
        let rerandomized = decode_point(&honest.ephemeral_key).double().to_affine().to_compressed();
        for key in [honest.ephemeral_key, rerandomized] {
            let result = fixture.verify_edited(1, |content| {
                (content.ephemeral_key, content.ephemeral_proof) = (key, honest.ephemeral_proof)
            });
            assert_eq!(result.unwrap_err(), DealingError::InvalidEphemeralProof);
        }
    }
}

#[test]
fn rejects_identity_and_torsion_as_ephemeral_key_and_genesis_constant() {
    let mut fixture = Fixture::create_genesis();
    for (key, error) in list_invalid_keys(fixture.decryption_keys[0].get_encryption_key()) {
        let result = fixture.verify_edited(1, |content| content.ephemeral_key = key);
        assert_eq!(result.unwrap_err(), DealingError::InvalidEphemeralKey(error));
        let result = fixture.verify_edited(1, |content| content.commitments[0] = key);
        assert_eq!(result.unwrap_err(), DealingError::InvalidCommitment(error));
    }
}

#[test]
fn torsion_in_commitments_changes_neither_complaints_nor_the_sharing() {
    for mut fixture in Fixture::create_both_kinds() {
        let mut dealings = fixture.create_dealings(0..THRESHOLD as u16);
        let expected = fixture.derive_outcome(&dealings);
        for degree in 1..THRESHOLD {
            let mut content = dealings[degree].to_content();
            content.commitments[degree] = add_torsion(content.commitments[degree]);
            dealings[degree] = fixture.verify_content(&content).unwrap();
            let outcome = fixture.derive_outcome(&dealings);
            assert!(outcome.sharing == expected.sharing && outcome.shares == expected.shares);
        }
    }
}

#[test]
fn detects_a_leading_coefficient_that_is_zero_up_to_torsion() {
    let mut fixture = Fixture::create_genesis();
    let mut dealings = fixture.create_dealings(0..9);
    let sum = dealings
        .iter()
        .map(|dealing| decode_point(&dealing.to_content().commitments[THRESHOLD - 1]))
        .reduce(|sum, point| sum + point);
    let cancelling = add_torsion((-sum.unwrap()).to_affine().to_compressed());
    dealings
        .push(fixture.verify_edited(9, |content| content.commitments[THRESHOLD - 1] = cancelling).unwrap());
    let dealings: Vec<_> = dealings.iter().collect();
    assert_eq!(fixture.ceremony.derive_public_sharing(&dealings), Err(CeremonyError::DegeneratePolynomial));
}

#[test]
fn rejects_unknown_and_impersonated_dealers() {
    let mut fixture = Fixture::create_reshare();
    let mut content = fixture.create_dealing(1).to_content();
    for (dealer, expected) in [
        (2, DealingError::InvalidSignature),
        (MEMBER_COUNT, DealingError::UnknownDealer { dealer: MEMBER_COUNT, dealer_count: 10 }),
        (u16::MAX, DealingError::UnknownDealer { dealer: u16::MAX, dealer_count: 10 }),
    ] {
        content.dealer = dealer;
        assert_eq!(
            fixture.verify_encoding(&content.sign_and_encode(&fixture.dealer_keys[1])).unwrap_err(),
            expected
        );
        assert!(!expected.is_dealer_fault());
    }
}

#[test]
fn a_dealing_replayed_into_another_ceremony_is_rejected_without_blaming_its_dealer() {
    for mut fixture in Fixture::create_both_kinds() {
        let dealing = fixture.create_dealing(1);
        fixture.ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
        let mut bytes = dealing.encode();
        assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::WrongCeremony);
        assert!(!DealingError::WrongCeremony.is_dealer_fault());
        bytes[1..33].fill(9);
        assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::InvalidSignature);
        // Even the dealer cannot reuse the proofs.
        let mut content = dealing.to_content();
        content.ceremony_id = [9; 32];
        assert_eq!(fixture.verify_content(&content).unwrap_err(), DealingError::InvalidEphemeralProof);
    }
}
