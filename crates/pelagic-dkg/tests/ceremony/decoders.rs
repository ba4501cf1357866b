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
        let compact = dealing.encode_compact();
        let mutations =
            [generate_mutations(&compact, 1), generate_mutations(&dealing.encode_expanded(), 2)].concat();
        let encodings: Vec<_> = mutations.iter().map(Vec::as_slice).collect();
        for (bytes, verdict) in
            encodings.iter().zip(fixture.ceremony.verify_dealings(&encodings, &mut fixture.rng))
        {
            // Truncating an expanded dealing can leave exactly the compact one.
            assert!(verdict.map_or_else(|error| !error.is_dealer_fault(), |_| *bytes == compact));
        }
    }
}

#[test]
fn signed_mutated_dealings_are_rejected_or_reencode_identically() {
    for mut fixture in Fixture::create_both_kinds() {
        let mut accepted_count = 0;
        for mutation in generate_mutations(&fixture.create_dealing(1).encode_compact(), 3) {
            let Ok(content) = DealingContent::decode_unchecked(&mutation) else { continue };
            let bytes = content.sign_and_encode(&fixture.dealer_keys[1]);
            if let Ok(dealing) = fixture.ceremony.verify_dealings(&[&bytes], &mut fixture.rng).remove(0) {
                assert_eq!(dealing.encode_compact(), bytes);
                let reparsed = fixture
                    .ceremony
                    .verify_dealings(&[&dealing.encode_expanded()], &mut fixture.rng)
                    .remove(0);
                assert_eq!(reparsed.unwrap().get_hash(), dealing.get_hash());
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 100, "only {accepted_count} mutations reached the point decoder");
    }
}

#[test]
fn rejects_an_expansion_with_a_negated_y_coordinate() {
    let mut fixture = Fixture::create_genesis();
    let dealing = fixture.create_dealing(1);
    let mut content = dealing.to_content();
    content.commitments[THRESHOLD - 1][0] ^= 0x20;
    let negated = fixture.verify_content(&content).unwrap().encode_expanded();
    let mut bytes = dealing.encode_expanded();
    *bytes.last_chunk_mut::<48>().unwrap() = *negated.last_chunk().unwrap();
    assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::InvalidExpansion);
}

#[test]
fn both_encodings_accept_the_same_flag_bits() {
    let mut fixture = Fixture::create_genesis();
    let mut content = fixture.create_dealing(1).to_content();
    let mut accepted_count = 0;
    for point in [content.commitments[1], encode_identity(), add_torsion(encode_identity())] {
        content.commitments[1] = point;
        let valid = fixture.verify_content(&content).unwrap();
        let expansion = valid.encode_expanded().split_off(valid.encode_compact().len());
        for flags in 0..8 {
            content.commitments[1][0] = point[0] & 0x1f | flags << 5;
            let compact = content.sign_and_encode(&fixture.dealer_keys[1]);
            let expanded = [compact.as_slice(), &expansion].concat();
            let is_valid =
                fixture.verify_encoding(&compact).is_ok_and(|dealing| dealing.encode_expanded() == expanded);
            assert_eq!(fixture.verify_encoding(&expanded).is_ok(), is_valid, "flags {flags:03b}");
            accepted_count += usize::from(is_valid);
        }
    }
    assert_eq!(accepted_count, 3);
}

#[test]
fn identity_and_order_3_commitments_survive_both_encodings() {
    let mut fixture = Fixture::create_genesis();
    let points = [encode_identity(), add_torsion(encode_identity())];
    let dealing =
        fixture.verify_edited(1, |content| content.commitments[1..3].copy_from_slice(&points)).unwrap();
    assert_eq!(
        fixture.verify_encoding(&dealing.encode_expanded()).unwrap().to_content().commitments[1..3],
        points
    );
}

#[test]
fn names_the_cause_of_a_framing_error() {
    let mut fixture = Fixture::create_genesis();
    let mut bytes = fixture.create_dealing(1).encode_compact();
    assert_eq!(fixture.verify_encoding(&[]).unwrap_err(), DealingError::Malformed(0));
    bytes.push(0);
    assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::Malformed(bytes.len()));
    bytes[0] = 2;
    assert_eq!(fixture.verify_encoding(&bytes).unwrap_err(), DealingError::UnsupportedVersion(2));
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
    let dealing = fixture.verify_edited(1, |content| content.ciphertexts.fill([0; 32])).unwrap();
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
