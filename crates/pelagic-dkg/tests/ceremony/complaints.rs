//! Valid, false, forged and replayed complaints.

use pelagic_crypto::batch::evaluate_polynomials_vartime;
use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::hkdf::derive_key;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::transcript::Transcript;
use pelagic_dkg::{Complaint, ComplaintError, Dealing, ShareError};

use crate::fixture::{
    Fixture, MEMBER_COUNT, THRESHOLD, add_torsion, decode_point, encode_identity, list_invalid_keys,
    recover_acknowledged_share,
};

/// Returns dealer 1's dealing with an invalid sub-share for receiver 4, and that receiver's complaint.
fn create_valid_complaint(fixture: &mut Fixture) -> (Dealing, Complaint) {
    let dealing = fixture.create_faulty_dealing(1, &[4]);
    let complaints =
        fixture.ceremony.check_sub_shares(4, &fixture.decryption_keys[4], &[&dealing], &mut fixture.rng);
    let [complaint] = complaints.try_into().unwrap();
    assert_eq!(fixture.ceremony.verify_complaint(&complaint, &dealing), Ok(()));
    (dealing, complaint)
}

#[test]
fn exactly_the_cheated_receivers_complain_and_every_complaint_is_upheld() {
    for mut fixture in Fixture::create_both_kinds() {
        let mut dealings = fixture.create_dealings(0..4);
        // Wrong scalars, a plaintext above the group order, and a commitment that is wrong for everyone.
        dealings.push(fixture.create_faulty_dealing(4, &[0, 5, 6]));
        dealings.push(fixture.verify_edited(5, |content| content.ciphertexts[3][0] ^= 0x80).unwrap());
        dealings
            .push(fixture.verify_edited(6, |content| content.commitments[4] = encode_identity()).unwrap());
        let dealings: Vec<_> = dealings.iter().collect();
        let Fixture { ceremony, decryption_keys, rng, .. } = &mut fixture;
        let sharing = ceremony.derive_public_sharing(&dealings).unwrap();
        for (receiver, key) in (0..).zip(decryption_keys.iter()) {
            let complaints = ceremony.check_sub_shares(receiver, key, &dealings, rng);
            let expected: &[u16] = match receiver {
                0 | 5 | 6 => &[4, 6],
                9 => &[5, 6],
                _ => &[6],
            };
            assert_eq!(complaints.iter().map(|complaint| complaint.dealer).collect::<Vec<_>>(), expected);
            for complaint in complaints {
                assert_eq!(
                    ceremony.verify_complaint(&complaint, dealings[usize::from(complaint.dealer)]),
                    Ok(())
                );
            }
            assert_eq!(
                recover_acknowledged_share(receiver, key, &dealings, &sharing),
                Err(ShareError::InvalidShare(receiver))
            );
        }
    }
}

#[test]
fn a_false_complaint_never_disqualifies_even_with_torsion_in_the_commitments() {
    for mut fixture in Fixture::create_both_kinds() {
        let honest = fixture.create_dealing(1);
        let offset = fixture
            .verify_edited(1, |content| content.commitments[1] = add_torsion(content.commitments[1]))
            .unwrap();
        for (receiver, key) in (0..).zip(&fixture.decryption_keys) {
            for dealing in [&honest, &offset] {
                let complaint = fixture.ceremony.create_complaint(receiver, key, dealing, &mut fixture.rng);
                assert_eq!(
                    fixture.ceremony.verify_complaint(&complaint, dealing),
                    Err(ComplaintError::ValidSubShare)
                );
            }
        }
    }
}

#[test]
fn rejects_a_complaint_proved_with_another_members_key() {
    let mut fixture = Fixture::create_genesis();
    let dealing = fixture.create_dealing(1);
    let complaint =
        fixture.ceremony.create_complaint(4, &fixture.decryption_keys[5], &dealing, &mut fixture.rng);
    assert_eq!(fixture.ceremony.verify_complaint(&complaint, &dealing), Err(ComplaintError::InvalidProof));
}

#[test]
fn rejects_a_complaint_with_any_field_changed() {
    let mut fixture = Fixture::create_reshare();
    let (dealing, valid) = create_valid_complaint(&mut fixture);
    let other_key = fixture.decryption_keys[0].get_encryption_key();
    let mut cases = vec![
        (Complaint { dealer: 2, ..valid }, ComplaintError::WrongDealing),
        (Complaint { dealing_hash: [0; 32], ..valid }, ComplaintError::WrongDealing),
        (Complaint { receiver: 5, ..valid }, ComplaintError::InvalidProof),
        (Complaint { receiver: MEMBER_COUNT, ..valid }, ComplaintError::UnknownReceiver(MEMBER_COUNT)),
        (Complaint { receiver: u16::MAX, ..valid }, ComplaintError::UnknownReceiver(u16::MAX)),
        (Complaint { shared_key: other_key, ..valid }, ComplaintError::InvalidProof),
        (Complaint { proof: [0; 64], ..valid }, ComplaintError::InvalidProof),
    ];
    for (shared_key, error) in list_invalid_keys(valid.shared_key) {
        cases.push((Complaint { shared_key, ..valid }, ComplaintError::InvalidSharedKey(error)));
    }
    for (complaint, expected) in cases {
        assert_eq!(fixture.ceremony.verify_complaint(&complaint, &dealing), Err(expected));
    }
}

#[test]
fn a_replayed_complaint_blames_neither_dealer_nor_receiver() {
    let mut fixture = Fixture::create_reshare();
    let (old_dealing, complaint) = create_valid_complaint(&mut fixture);
    fixture.ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
    let dealing = fixture.create_dealing(1);
    assert_eq!(
        fixture.ceremony.verify_complaint(&complaint, &old_dealing),
        Err(ComplaintError::WrongDealing)
    );
    assert_eq!(fixture.ceremony.verify_complaint(&complaint, &dealing), Err(ComplaintError::WrongDealing));
    let retargeted = Complaint { dealing_hash: dealing.get_hash(), ..complaint };
    assert_eq!(fixture.ceremony.verify_complaint(&retargeted, &dealing), Err(ComplaintError::InvalidProof));
}

#[test]
fn a_disclosed_key_decrypts_only_its_own_ciphertext() {
    let mut fixture = Fixture::create_genesis();
    // Each entry holds a disclosed key, the pad's salt, any ciphertext, and the sub-share times g1.
    let mut entries = Vec::new();
    // The second attempt reuses every long-lived key and every encryption key.
    for ceremony_id in [[8; 32], [9; 32]] {
        fixture.ceremony = fixture.rebuild_ceremony(ceremony_id, |_| ()).unwrap();
        for dealing in fixture.create_dealings(0..2) {
            let content = dealing.to_content();
            for (receiver, key) in (0u16..8).zip(&fixture.decryption_keys).skip(4) {
                let salt = Transcript::new("PELAGIC-SUB-SHARE-PAD-V1")
                    .append(ceremony_id)
                    .append(content.dealer.to_be_bytes())
                    .append(receiver.to_be_bytes())
                    .append(key.get_encryption_key())
                    .append(content.ephemeral_key)
                    .finalize();
                let shared_key =
                    fixture.ceremony.create_complaint(receiver, key, &dealing, &mut fixture.rng).shared_key;
                let commitments: Vec<_> =
                    content.commitments.iter().map(|bytes| decode_point(bytes).to_affine()).collect();
                let expected = evaluate_polynomials_vartime(&[&commitments], receiver)[0];
                let ciphertext =
                    usize::from(receiver).checked_sub(THRESHOLD - 1).map(|index| content.ciphertexts[index]);
                entries.push((shared_key, salt, ciphertext, expected));
            }
        }
    }
    for (key_index, (shared_key, ..)) in entries.iter().enumerate() {
        for (ciphertext_index, (_, salt, ciphertext, expected)) in entries.iter().enumerate() {
            let pad = derive_key::<64>(salt, shared_key, &[]);
            let plaintext = match ciphertext {
                Some(ciphertext) => {
                    SecretScalar::from_bytes(&std::array::from_fn(|index| pad[index] ^ ciphertext[index]))
                }
                None => Some(SecretScalar::from_wide_bytes(&pad)),
            };
            let is_sub_share = plaintext.is_some_and(|scalar| {
                G1Projective::multiply_generator_secret(&scalar).to_affine() == *expected
            });
            assert_eq!(is_sub_share, key_index == ciphertext_index);
        }
    }
}
