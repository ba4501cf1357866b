//! Seeded mutation fuzzing of every decoder, and their specific errors.

use pelagic_crypto::bls::{PointError, PublicKey};
use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{Complaint, DealingContent, DealingError, PublicSharing, Registration, SharingError};

use crate::fixture::{Fixture, THRESHOLD, add_torsion, encode_identity};

/// Returns inputs that differ from `original`: one bit flip per byte, then seeded larger edits.
fn generate_mutations(original: &[u8], seed: u8) -> Vec<Vec<u8>> {
    let mut rng = RandomGenerator::from_seed([seed; 32]);
    let mut sample_below = |limit: usize| rng.generate_u64() as usize % limit;
    let mut mutations = Vec::new();
    for iteration in 0..original.len() + 1000 {
        let mut bytes = original.to_vec();
        let start = sample_below(bytes.len());
        let end = bytes.len().min(start + 1 + sample_below(64));
        match iteration.checked_sub(original.len()).map(|index| index % 6) {
            None => bytes[iteration] ^= 1 << sample_below(8),
            Some(0) => bytes.truncate(start),
            Some(1) => bytes.extend_from_within(start..end),
            Some(2) => bytes[start..end].fill(0),
            Some(3) => bytes[start..end].fill(0xff),
            Some(4) => bytes.copy_within(start..end, sample_below(original.len() - (end - start) + 1)),
            Some(_) => drop(bytes.drain(start..end)),
        }
        if bytes != original {
            mutations.push(bytes);
        }
    }
    mutations
}

#[test]
fn mutated_dealings_are_rejected_without_blaming_the_dealer() {
    for mut fixture in Fixture::create_both_kinds() {
        let dealing = fixture.create_dealing(1);
        let mutations = generate_mutations(&dealing.encode(), 1);
        let encodings: Vec<_> = mutations.iter().map(Vec::as_slice).collect();
        for verdict in fixture.ceremony.verify_dealings(&encodings, &mut fixture.rng) {
            assert!(!verdict.unwrap_err().is_dealer_fault());
        }
    }
}

#[test]
fn signed_mutated_dealings_are_rejected_or_reencode_identically() {
    for mut fixture in Fixture::create_both_kinds() {
        let mut accepted_count = 0;
        for mutation in generate_mutations(&fixture.create_dealing(1).encode(), 3) {
            let Ok(content) = DealingContent::decode_unchecked(&mutation) else { continue };
            let bytes = content.sign_and_encode(&fixture.dealer_keys[1]);
            if let Ok(dealing) = fixture.ceremony.verify_dealings(&[&bytes], &mut fixture.rng).remove(0) {
                assert_eq!(dealing.encode(), bytes);
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 100, "only {accepted_count} mutations reached the point decoder");
    }
}

#[test]
fn a_signed_wrong_hint_or_sign_bit_is_the_dealers_fault() {
    let mut fixture = Fixture::create_genesis();
    let original = fixture.create_dealing(1).to_content();
    let [mut wrong_hint, mut wrong_sign] = [original.clone(), original];
    wrong_hint.hints[0][47] ^= 1;
    wrong_sign.commitments[3][0] ^= 0x20;
    for content in [wrong_hint, wrong_sign] {
        let error = fixture.verify_encoding(&content.sign_and_encode(&fixture.dealer_keys[1])).unwrap_err();
        assert!(error == DealingError::InvalidCommitment(PointError::InvalidHint) && error.is_dealer_fault());
    }
}

#[test]
fn only_a_commitment_without_a_hint_may_be_the_identity() {
    let mut fixture = Fixture::create_genesis();
    let points = [add_torsion(encode_identity()), encode_identity()];
    let dealing = fixture.verify_edited(1, |content| content.commitments[3..5].copy_from_slice(&points));
    assert_eq!(dealing.unwrap().to_content().commitments[3..5], points);
    let result = fixture.verify_edited(1, |content| content.commitments[3] = encode_identity());
    assert_eq!(result.unwrap_err(), DealingError::InvalidCommitment(PointError::Identity));
}

#[test]
fn names_the_cause_of_a_framing_error() {
    let mut fixture = Fixture::create_genesis();
    let mut bytes = fixture.create_dealing(1).encode();
    assert_eq!(fixture.verify_encoding(&[]).unwrap_err(), DealingError::Malformed(0));
    bytes.push(0);
    assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::Malformed(bytes.len()));
    bytes[0] = 3;
    assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::UnsupportedVersion(3));
}

#[test]
fn rejects_mutated_sharings() {
    for bytes in generate_mutations(&Fixture::create_reshare().source.unwrap().sharing.encode(), 4) {
        assert!(PublicSharing::decode(&bytes).is_err());
    }
}

#[test]
fn names_the_cause_of_an_invalid_sharing() {
    let source = Fixture::create_reshare().source.unwrap();
    let original = source.sharing.encode();
    let get_error = |offset: usize, replacement: &[u8]| {
        let mut bytes = original.clone();
        bytes[offset..][..replacement.len()].copy_from_slice(replacement);
        PublicSharing::decode(&bytes).unwrap_err()
    };
    let (share_offset, public_share) =
        (99 + THRESHOLD * 48, source.sharing.get_public_share(0).to_compressed());
    assert_eq!(get_error(0, &[2]), SharingError::UnsupportedVersion(2));
    assert_eq!(get_error(1, &[0, 3]), SharingError::UnsupportedMemberCount(3));
    assert_eq!(get_error(1, &[0, 11]), SharingError::WrongSize { actual: 915, expected: 1011 });
    assert_eq!(
        get_error(3, &PublicKey::from_secret(&source.shares[0]).to_bytes()),
        SharingError::MismatchedGroupKey
    );
    assert_eq!(get_error(share_offset - 48, &encode_identity()), SharingError::DegeneratePolynomial);
    assert_eq!(
        get_error(share_offset, &add_torsion(public_share)),
        SharingError::InvalidPoint(PointError::NotInSubgroup)
    );
    assert_eq!(get_error(share_offset + 48, &public_share), SharingError::MismatchedPublicShares);
}

#[test]
fn rejects_mutated_complaints() {
    let mut fixture = Fixture::create_genesis();
    let dealing = fixture.create_faulty_dealing(1, &[4]);
    let original =
        fixture.ceremony.create_complaint(4, &fixture.decryption_keys[4], &dealing, &mut fixture.rng);
    let is_upheld = |bytes: &[u8]| {
        borsh::from_slice::<Complaint>(bytes)
            .is_ok_and(|complaint| fixture.ceremony.verify_complaint(&complaint, &dealing).is_ok())
    };
    let original = borsh::to_vec(&original).unwrap();
    assert!(is_upheld(&original));
    assert!(!generate_mutations(&original, 5).iter().any(|bytes| is_upheld(bytes)));
}

#[test]
fn rejects_mutated_registrations() {
    let Fixture { dealer_keys, decryption_keys, mut rng, .. } = Fixture::create_genesis();
    let original =
        borsh::to_vec(&Registration::create(&[1; 32], &decryption_keys[0], &dealer_keys[0], &mut rng))
            .unwrap();
    let mut is_accepted = |bytes: &[u8]| {
        borsh::from_slice(bytes).is_ok_and(|registration| {
            Registration::verify_registrations(
                &[([1; 32], &registration, &dealer_keys[0].derive_public_key())],
                &mut rng,
            )[0]
        })
    };
    assert!(is_accepted(&original));
    assert!(!generate_mutations(&original, 6).iter().any(|bytes| is_accepted(bytes)));
}
