//! Verifiable encryption, and share recovery from its bundles.

use std::collections::BTreeSet;

use pelagic_crypto::batch::{compute_point_hints, decompress_points_unchecked};
use pelagic_crypto::bls::PointError;
use pelagic_crypto::g1::G1Projective;
use pelagic_crypto::random::RandomGenerator;
use pelagic_dkg::{
    Dealing, EncryptionError, Format, ShareError, ShareSources, build_bundle, compute_bundle_digest,
    compute_bundle_size, compute_encryption_size,
};

use crate::fixture::{
    Fixture, THRESHOLD, add_torsion, decode_point, encode_identity, recover_acknowledged_share,
};

const RECEIVERS: [u16; 3] = [0, 4, 9];
/// The offsets of `z`, `u` and the hints in an encryption to [`RECEIVERS`].
const SUMS_OFFSET: usize = (278 + 18 * 3) * 48;
const RESPONSES_OFFSET: usize = SUMS_OFFSET + 128 * 8;
const HINTS_OFFSET: usize = RESPONSES_OFFSET + (3 + 2 * 3) * 32;
/// The size of a bundle record, and the offsets of its `C_i` and `T_i`.
const RECORD_SIZE: usize = 1619;
const CIPHERTEXT_OFFSET: usize = 771;
const PROOF_OFFSET: usize = 1539;

/// Dealer 1's valid encryption to [`RECEIVERS`].
struct Encryption {
    fixture: Fixture,
    dealing: Dealing,
    encoding: Vec<u8>,
}

impl Encryption {
    fn new() -> Self {
        let mut fixture = Fixture::create_reshare();
        let dealing = fixture.create_dealing(1);
        let encoding = encrypt_share(&mut fixture, &dealing, 1);
        let mut encryption = Self { fixture, dealing, encoding };
        assert_eq!(encryption.verify_edited(&RECEIVERS, |_| ()), Ok(()));
        encryption
    }

    fn verify_edited(
        &mut self,
        receivers: &[u16],
        edit: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), EncryptionError> {
        let mut encoding = self.encoding.clone();
        edit(&mut encoding);
        self.fixture.ceremony.verify_encryption(&self.dealing, receivers, &encoding, &mut self.fixture.rng)
    }

    /// Recomputes the hints, unless a point is invalid.
    fn verify_overwritten(&mut self, offset: usize, bytes: &[u8]) -> Result<(), EncryptionError> {
        self.verify_edited(&RECEIVERS, |encoding| {
            encoding[offset..][..bytes.len()].copy_from_slice(bytes);
            if let Ok(points) = decompress_points_unchecked(encoding[..SUMS_OFFSET].as_chunks().0) {
                encoding[HINTS_OFFSET..].copy_from_slice(compute_point_hints(&points).as_flattened());
            }
        })
    }
}

fn encrypt_share(fixture: &mut Fixture, dealing: &Dealing, owner: u16) -> Vec<u8> {
    let share = fixture.select_secret(owner);
    fixture.ceremony.encrypt_verifiably(dealing, &share, &RECEIVERS, &mut fixture.rng)
}

/// Calls `check` for each of [`RECEIVERS`]. Of the dealers, two encrypt honestly, one uses the smallest and two
/// the largest oversized chunks, and two were acknowledged.
fn visit_share_sources(mut fixture: Fixture, check: impl Fn(&Fixture, &[&Dealing], ShareSources)) {
    let secrets: Vec<_> = (0..THRESHOLD as u16).map(|dealer| fixture.select_secret(dealer)).collect();
    let (rng, ceremony) = (&mut fixture.rng.fork(), &fixture.ceremony);
    let dealings: Vec<_> = (0..THRESHOLD)
        .map(|dealer| ceremony.derive_dealing(dealer as u16, &fixture.dealer_keys[dealer], &secrets[dealer]))
        .collect();
    let dealings: Vec<_> = dealings.iter().collect();
    let encryptions = [0, 1, 3, 4, 6].map(|dealer| {
        let (dealing, secret) = (dealings[dealer], &secrets[dealer]);
        let encoding = match dealer {
            1 => ceremony.encrypt_oversized_chunks(dealing, secret, &RECEIVERS, &[4, 9], 0, rng),
            3 => ceremony.encrypt_oversized_chunks(dealing, secret, &RECEIVERS, &[4, 9], u64::MAX, rng),
            4 => ceremony.encrypt_oversized_chunks(dealing, secret, &RECEIVERS, &[4], u64::MAX, rng),
            _ => ceremony.encrypt_verifiably(dealing, secret, &RECEIVERS, rng),
        };
        assert_eq!(ceremony.verify_encryption(dealing, &RECEIVERS, &encoding, rng), Ok(()));
        (dealer as u16, encoding)
    });
    for receiver in RECEIVERS {
        let bundle = build_bundle(
            Format::V2,
            receiver,
            encryptions.iter().map(|(dealer, bytes)| (*dealer, &RECEIVERS[..], &bytes[..])),
        );
        assert_eq!(bundle.len(), compute_bundle_size(Format::V2, encryptions.len()));
        let sources = ShareSources {
            format: Format::V2,
            ceremony_id: ceremony.get_id(),
            is_genesis: fixture.source.is_none(),
            receiver,
            dealings: &Vec::from_iter(
                dealings.iter().map(|dealing| (dealing.get_dealer(), dealing.get_hash())),
            ),
            acknowledged: &[5, 2].map(|dealer| dealings[dealer].get_encrypted_sub_share(receiver)),
            bundle: &bundle,
            bundle_digest: Some(compute_bundle_digest(&ceremony.get_id(), receiver, &bundle)),
            sharing: &ceremony.derive_public_sharing(&dealings).unwrap(),
        };
        check(&fixture, &dealings, sources);
    }
}

#[test]
fn recovers_shares_from_honest_oversized_and_acknowledged_ciphertexts() {
    for fixture in Fixture::create_both_kinds() {
        visit_share_sources(fixture, |fixture, dealings, sources| {
            let key = &fixture.decryption_keys[usize::from(sources.receiver)];
            let expected = recover_acknowledged_share(sources.receiver, key, dealings, sources.sharing);
            assert_eq!(sources.recover_share(key), Ok(expected.unwrap()));
        });
    }
}

#[test]
fn recovery_names_each_wrong_source() {
    visit_share_sources(Fixture::create_reshare(), |fixture, _, sources| {
        let key = &fixture.decryption_keys[usize::from(sources.receiver)];
        let mut modified_bundle = sources.bundle.to_vec();
        let chunk = modified_bundle[CIPHERTEXT_OFFSET..].first_chunk_mut().unwrap();
        *chunk = add_torsion(*chunk);
        let mut corrupt = sources.acknowledged.to_vec();
        corrupt[0].ephemeral_key = corrupt[1].ephemeral_key;
        for (sources, expected) in [
            (ShareSources { bundle: &modified_bundle, ..sources }, ShareError::WrongBundle),
            (ShareSources { bundle: &[], ..sources }, ShareError::WrongBundle),
            (ShareSources { bundle_digest: None, ..sources }, ShareError::WrongBundle),
            (ShareSources { ceremony_id: [0; 32], ..sources }, ShareError::WrongBundle),
            (ShareSources { receiver: 1, ..sources }, ShareError::WrongBundle),
            (
                ShareSources { receiver: 10, bundle: &[], bundle_digest: None, ..sources },
                ShareError::UnknownReceiver(10),
            ),
            (ShareSources { format: Format::V1, ..sources }, ShareError::InvalidBundle),
            (ShareSources { dealings: &[], ..sources }, ShareError::InvalidDealers),
            (ShareSources { dealings: &[sources.dealings[0]; 2], ..sources }, ShareError::InvalidDealers),
            (ShareSources { acknowledged: &corrupt[1..], ..sources }, ShareError::MissingSubShare(5)),
            (ShareSources { acknowledged: &corrupt, ..sources }, ShareError::InvalidShare(sources.receiver)),
        ] {
            assert_eq!(sources.recover_share(key), Err(expected));
        }
        assert_eq!(sources.recover_share(&fixture.decryption_keys[1]), Err(ShareError::InvalidBundle));

        // The same dealer's ciphertext from another dealing is ignored.
        corrupt[0].dealing_hash[0] ^= 1;
        corrupt.push(sources.acknowledged[0]);
        assert!(ShareSources { acknowledged: &corrupt, ..sources }.recover_share(key).is_ok());
    });
}

/// More than `f` dishonest members can activate a bundle that no correct member has verified.
#[test]
fn an_agreed_bundle_is_not_decrypted_without_valid_proofs_of_knowledge() {
    visit_share_sources(Fixture::create_reshare(), |fixture, _, sources| {
        let key = &fixture.decryption_keys[usize::from(sources.receiver)];
        let assert_refused = |sources: ShareSources, edit: &dyn Fn(&mut Vec<u8>)| {
            let mut bundle = sources.bundle.to_vec();
            edit(&mut bundle);
            let bundle_digest = Some(compute_bundle_digest(&sources.ceremony_id, sources.receiver, &bundle));
            let result = ShareSources { bundle: &bundle, bundle_digest, ..sources }.recover_share(key);
            assert_eq!(result, Err(ShareError::InvalidBundle));
        };
        let offset_point = |bytes: &mut [u8], term: G1Projective| {
            let point = bytes.first_chunk_mut().unwrap();
            *point = (decode_point(point) + term).to_affine().to_compressed();
        };
        for offset in (3..=PROOF_OFFSET).step_by(48) {
            assert_refused(sources, &|bundle| offset_point(&mut bundle[offset..], G1Projective::GENERATOR));
        }
        // Dealer 1 copies the record of dealer 0.
        assert_refused(sources, &|bundle| bundle.copy_within(3..RECORD_SIZE, RECORD_SIZE + 3));
        // Without weights, the errors of two swapped responses would cancel.
        assert_refused(sources, &|bundle| {
            (RECORD_SIZE - 32..RECORD_SIZE).for_each(|index| bundle.swap(index, RECORD_SIZE + index));
        });
        // The same ciphertexts, as records of version 1.
        assert_refused(sources, &|bundle| {
            *bundle =
                bundle.chunks(RECORD_SIZE).flat_map(|record| record[1..PROOF_OFFSET].to_vec()).collect();
        });
        assert_refused(sources, &|bundle| bundle.truncate(bundle.len() - 1));
        assert_refused(ShareSources { ceremony_id: [9; 32], ..sources }, &|_| ());
        assert_refused(ShareSources { receiver: 1, ..sources }, &|_| ());
    });
}

#[test]
fn encrypts_to_at_most_133_of_400_members() {
    let mut fixture = Fixture::new(400, None, RandomGenerator::from_seed([2; 32]));
    let secret = fixture.select_secret(7);
    let Fixture { ceremony, dealer_keys, rng, .. } = &mut fixture;
    let dealing = ceremony.derive_dealing(7, &dealer_keys[7], &secret);
    for (receiver_count, size) in [(0, 0), (1, 18_944), (10, 29_216), (133, 169_952)] {
        let receivers: Vec<u16> =
            (0..receiver_count).map(|index| if index + 1 == receiver_count { 399 } else { index }).collect();
        let encoding = ceremony.encrypt_verifiably(&dealing, &secret, &receivers, rng);
        assert_eq!([encoding.len(), compute_encryption_size(Format::V2, receivers.len())], [size; 2]);
        assert_eq!(ceremony.verify_encryption(&dealing, &receivers, &encoding, rng), Ok(()));
        assert_eq!(build_bundle(Format::V2, 200, [(7, &receivers[..], &encoding[..])]), [0u8; 0]);
    }
    assert_eq!(
        ceremony.verify_encryption(&dealing, &Vec::from_iter(0..134), &[], rng),
        Err(EncryptionError::TooManyReceivers { actual: 134, maximum: 133 })
    );
}

#[test]
fn a_restarted_dealer_repeats_its_dealing_but_no_nonce() {
    let Encryption { mut fixture, dealing, encoding } = Encryption::new();
    assert_eq!(fixture.create_dealing(1).encode(), dealing.encode());
    let encodings = [encoding, encrypt_share(&mut fixture, &dealing, 1)];
    let points: BTreeSet<_> =
        encodings.iter().flat_map(|encoding| encoding[..SUMS_OFFSET].chunks(48)).collect();
    assert_eq!(points.len(), 2 * SUMS_OFFSET / 48);

    fixture.ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
    let (first, second) = (dealing.to_content(), fixture.create_dealing(1).to_content());
    assert_ne!(first.ephemeral_key, second.ephemeral_key);
    assert_ne!(first.commitments[1], second.commitments[1]);
}

#[test]
fn a_repeated_generator_state_repeats_no_nonce_for_other_receivers() {
    let Encryption { mut fixture, dealing, .. } = Encryption::new();
    let share = fixture.select_secret(1);
    let encodings = [RECEIVERS, [0, 4, 8]].map(|receivers| {
        fixture.ceremony.encrypt_verifiably(
            &dealing,
            &share,
            &receivers,
            &mut RandomGenerator::from_seed([7; 32]),
        )
    });
    let points: BTreeSet<_> =
        encodings.iter().flat_map(|encoding| encoding[..SUMS_OFFSET].chunks(48)).collect();
    assert_eq!(points.len(), 2 * SUMS_OFFSET / 48);
}

#[test]
fn rejects_a_change_to_any_element() {
    let mut encryption = Encryption::new();
    for offset in (0..SUMS_OFFSET).step_by(48) {
        let point =
            decode_point(encryption.encoding[offset..].first_chunk().unwrap()) + G1Projective::GENERATOR;
        let verdict = encryption.verify_overwritten(offset, &point.to_affine().to_compressed());
        assert_eq!(verdict, Err(EncryptionError::InvalidProof), "offset {offset}");
    }
    let sum_ends = (SUMS_OFFSET + 7..RESPONSES_OFFSET).step_by(8);
    for offset in sum_ends.chain((RESPONSES_OFFSET + 31..HINTS_OFFSET).step_by(32)) {
        let verdict = encryption.verify_edited(&RECEIVERS, |encoding| encoding[offset] ^= 1);
        assert_eq!(verdict, Err(EncryptionError::InvalidProof), "offset {offset}");
    }
}

#[test]
fn rejects_wrong_sub_shares_and_another_statement() {
    let Encryption { mut fixture, dealing, encoding } = Encryption::new();
    let wrong_encoding = encrypt_share(&mut fixture, &dealing, 2);
    let equivocation = fixture.verify_edited(1, |content| content.ciphertexts[0][0] ^= 1).unwrap();
    let other_keys = fixture.rebuild_ceremony(fixture.ceremony.get_id(), |keys| keys.swap(4, 5)).unwrap();
    let other_ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
    let missing_key = fixture.rebuild_ceremony(fixture.ceremony.get_id(), |keys| keys[4] = None).unwrap();
    for (ceremony, dealing, encoding, expected) in [
        (&fixture.ceremony, &dealing, &wrong_encoding, EncryptionError::InvalidProof),
        (&fixture.ceremony, &equivocation, &encoding, EncryptionError::InvalidProof),
        (&other_keys, &dealing, &encoding, EncryptionError::InvalidProof),
        (&other_ceremony, &dealing, &encoding, EncryptionError::ForeignDealing(1)),
        (&missing_key, &dealing, &encoding, EncryptionError::UnknownReceiver(4)),
    ] {
        assert_eq!(
            ceremony.verify_encryption(dealing, &RECEIVERS, encoding, &mut fixture.rng),
            Err(expected)
        );
    }
}

#[test]
fn rejects_wrong_receivers() {
    let mut encryption = Encryption::new();
    let actual = encryption.encoding.len();
    for (receivers, expected) in [
        (&[0, 5, 9][..], EncryptionError::InvalidProof),
        (&[4, 0, 9], EncryptionError::UnorderedReceivers),
        (&[0, 4, 4], EncryptionError::UnorderedReceivers),
        (&[0, 4, u16::MAX], EncryptionError::UnknownReceiver(u16::MAX)),
        (&[0, 4], EncryptionError::WrongSize { actual, expected: actual - 1168 }),
        (&[], EncryptionError::WrongSize { actual, expected: 0 }),
    ] {
        assert_eq!(encryption.verify_edited(receivers, |_| ()), Err(expected));
    }
}

#[test]
fn rejects_noncanonical_and_degenerate_encodings() {
    let mut encryption = Encryption::new();
    let (bound, size): (u64, _) = (256 * 16 * 3 * 65_535, encryption.encoding.len());
    let repeat_point = |point: [u8; 48]| point.repeat(SUMS_OFFSET / 48);
    for (offset, bytes, expected) in [
        (0, vec![0x9f; 48], PointError::CoordinateOutOfRange.into()),
        (48, vec![0], PointError::InvalidFlags { flags: 0 }.into()),
        (SUMS_OFFSET - 48, vec![0xc0], PointError::NonCanonicalIdentity.into()),
        (SUMS_OFFSET, (bound - 1).to_be_bytes().to_vec(), EncryptionError::InvalidProof),
        (
            SUMS_OFFSET,
            bound.to_be_bytes().to_vec(),
            EncryptionError::MaskedSumOutOfRange { value: bound, bound },
        ),
        (RESPONSES_OFFSET, vec![0xff], EncryptionError::InvalidScalar),
        (HINTS_OFFSET - 32, vec![0xff], EncryptionError::InvalidScalar),
        (0, repeat_point(encode_identity()), PointError::Identity.into()),
        (0, repeat_point(add_torsion(encode_identity())), EncryptionError::InvalidProof),
    ] {
        assert_eq!(encryption.verify_overwritten(offset, &bytes), Err(expected));
    }
    let verdict = encryption.verify_edited(&RECEIVERS, |encoding| encoding[size - 1] ^= 1);
    assert_eq!(verdict, Err(PointError::InvalidHint.into()));
    for actual in [0, size - 1, size + 1] {
        let verdict = encryption.verify_edited(&RECEIVERS, |encoding| encoding.resize(actual, 0));
        assert_eq!(verdict, Err(EncryptionError::WrongSize { actual, expected: size }));
    }
}
