//! Genesis, reshares and the rules for their parameters.

use std::collections::BTreeSet;

use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::polynomial::compute_lagrange_coefficients;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_dkg::{CeremonyError, Dealing, PublicSharing, ShareError};

use crate::fixture::{
    Fixture, MEMBER_COUNT, Outcome, THRESHOLD, list_invalid_keys, recover_acknowledged_share,
};

/// Returns `count` distinct indices below `member_count`, in random order.
fn sample_members(member_count: u16, count: usize, rng: &mut RandomGenerator) -> Vec<u16> {
    let mut members: Vec<_> = (0..member_count).collect();
    members.sort_by_cached_key(|_| rng.generate_u64());
    members[..count].to_vec()
}

fn interpolate_key(outcome: &Outcome, members: &[u16]) -> PublicKey {
    let weights = compute_lagrange_coefficients(members).unwrap();
    let terms =
        members.iter().zip(&weights).map(|(&member, weight)| &outcome.shares[usize::from(member)] * weight);
    PublicKey::from_secret(&terms.sum::<SecretScalar>())
}

#[test]
fn chained_reshares_with_sparse_permuted_dealers_keep_the_group_key() {
    for member_count in [4, 5, 6, 7, 19] {
        let mut fixture =
            Fixture::new(member_count, None, RandomGenerator::from_seed([member_count as u8; 32]));
        let (mut group_keys, mut first_shares) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..4 {
            let threshold = fixture.ceremony.get_threshold();
            let dealers = sample_members(member_count, threshold, &mut fixture.rng);
            let dealings = fixture.create_dealings(dealers);
            let outcome = fixture.derive_outcome(&dealings);
            let signers = sample_members(member_count, threshold, &mut fixture.rng);
            assert_eq!(interpolate_key(&outcome, &signers), outcome.sharing.get_group_key());
            assert_ne!(interpolate_key(&outcome, &signers[1..]), outcome.sharing.get_group_key());
            assert_eq!(PublicSharing::decode(&outcome.sharing.encode()).as_ref(), Ok(&*outcome.sharing));
            group_keys.insert(outcome.sharing.get_group_key().to_bytes());
            first_shares.insert(*outcome.shares[0].to_bytes());
            fixture = Fixture::new(member_count, Some(outcome), fixture.rng);
        }
        assert_eq!((group_keys.len(), first_shares.len()), (1, 4));
    }
}

#[test]
fn genesis_with_400_members_names_a_dealer_that_cheats_120_receivers() {
    let mut fixture = Fixture::new(400, None, RandomGenerator::from_seed([2; 32]));
    let cheating = fixture.create_faulty_dealing(399, &Vec::from_iter(280..400));
    let honest = fixture.create_dealings(0..267);
    let mut dealings: Vec<_> = honest.iter().collect();
    let Fixture { ceremony, decryption_keys, rng, .. } = &mut fixture;
    let error = CeremonyError::WrongDealingCount { actual: 266, quorum: 267 };
    assert_eq!(ceremony.derive_public_sharing(&dealings[1..]), Err(error));
    let sharing = ceremony.derive_public_sharing(&dealings).unwrap();
    assert_eq!(PublicSharing::decode(&sharing.encode()).as_ref(), Ok(&sharing));
    assert!(recover_acknowledged_share(399, &decryption_keys[399], &dealings, &sharing).is_ok());

    dealings.insert(100, &cheating);
    assert_eq!(ceremony.check_sub_shares(279, &decryption_keys[279], &dealings, rng), []);
    let complaints = ceremony.check_sub_shares(280, &decryption_keys[280], &dealings, rng);
    assert_eq!(complaints.len(), 1);
    assert_eq!(ceremony.verify_complaint(&complaints[0], &cheating), Ok(()));
}

#[test]
fn a_dealing_survives_its_encoding() {
    for mut fixture in Fixture::create_both_kinds() {
        let dealing = fixture.create_dealing(3);
        let bytes = dealing.encode();
        assert_eq!(bytes.len(), fixture.ceremony.get_dealing_size());
        assert_eq!(dealing.get_hash(), compute_sha256(&bytes));
        let decoded = fixture.verify_encoding(&bytes).unwrap();
        assert_eq!((decoded.get_dealer(), decoded.get_hash()), (3, dealing.get_hash()));
        assert_eq!(decoded.encode(), bytes);
    }
}

#[test]
fn an_equivocating_dealer_cannot_leave_an_inconsistent_share() {
    let mut fixture = Fixture::create_reshare();
    let mut dealings = fixture.create_dealings(0..THRESHOLD as u16);
    dealings.insert(0, fixture.create_faulty_dealing(0, &[]));
    assert_ne!(dealings[0].get_hash(), dealings[1].get_hash());
    let mut selected: Vec<_> = dealings[1..].iter().collect();
    let (ceremony, key) = (&fixture.ceremony, &fixture.decryption_keys[2]);
    let sharing = ceremony.derive_public_sharing(&selected).unwrap();
    assert!(recover_acknowledged_share(2, key, &selected, &sharing).is_ok());
    selected[0] = &dealings[0];
    assert_eq!(recover_acknowledged_share(2, key, &selected, &sharing), Err(ShareError::InvalidShare(2)));
    selected[1] = &dealings[1];
    assert_eq!(ceremony.derive_public_sharing(&selected), Err(CeremonyError::DuplicateDealer(0)));
}

#[test]
fn a_reshare_takes_exactly_a_quorum_of_its_own_dealings_in_any_order() {
    let mut fixture = Fixture::create_reshare();
    let dealings = fixture.create_dealings(0..MEMBER_COUNT);
    let mut dealings: Vec<&Dealing> = dealings.iter().collect();
    for actual in [0, THRESHOLD - 1, THRESHOLD + 1] {
        let error = CeremonyError::WrongDealingCount { actual, quorum: THRESHOLD };
        assert_eq!(fixture.ceremony.derive_public_sharing(&dealings[..actual]), Err(error));
    }
    dealings.truncate(THRESHOLD);
    let sharing = fixture.ceremony.derive_public_sharing(&dealings).unwrap();
    dealings.reverse();
    assert_eq!(fixture.ceremony.derive_public_sharing(&dealings), Ok(sharing));
    let other_attempt = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
    assert_eq!(other_attempt.derive_public_sharing(&dealings), Err(CeremonyError::ForeignDealing(6)));
}

#[test]
fn a_dealers_own_dealing_of_a_wrong_share_cannot_change_the_group_key() {
    let mut fixture = Fixture::create_reshare();
    let mut dealings = fixture.create_dealings(1..THRESHOLD as u16);
    fixture.source.as_mut().unwrap().shares.swap(0, 1);
    dealings.push(fixture.create_dealing(0));
    let dealings: Vec<_> = dealings.iter().collect();
    assert_eq!(fixture.ceremony.derive_public_sharing(&dealings), Err(CeremonyError::ChangedGroupKey));
}

#[test]
fn a_receiver_without_its_registered_key_gets_no_share_and_accuses_nobody() {
    let mut fixture = Fixture::create_genesis();
    fixture.ceremony = fixture.rebuild_ceremony([9; 32], |keys| keys[2..5].fill(None)).unwrap();
    let dealings = fixture.create_dealings(0..MEMBER_COUNT);
    let dealings: Vec<_> = dealings.iter().collect();
    let Fixture { ceremony, decryption_keys, rng, .. } = &mut fixture;
    let sharing = ceremony.derive_public_sharing(&dealings).unwrap();
    assert!(recover_acknowledged_share(5, &decryption_keys[5], &dealings, &sharing).is_ok());
    for receiver in [2, 5, MEMBER_COUNT, u16::MAX] {
        assert_eq!(ceremony.check_sub_shares(receiver, &decryption_keys[2], &dealings, rng), []);
    }
    for receiver in [2, 5] {
        let result = recover_acknowledged_share(receiver, &decryption_keys[2], &dealings, &sharing);
        assert_eq!(result, Err(ShareError::InvalidShare(receiver)));
    }
}

#[test]
fn receivers_that_share_an_encryption_key_get_distinct_shares() {
    let mut fixture = Fixture::create_genesis();
    fixture.decryption_keys[8] = fixture.decryption_keys[1].clone();
    fixture.ceremony = fixture.rebuild_ceremony([9; 32], |_| ()).unwrap();
    let dealings = fixture.create_dealings(0..MEMBER_COUNT);
    let shares = fixture.derive_outcome(&dealings).shares;
    assert_ne!(shares[1], shares[8]);
}

#[test]
fn rejects_invalid_parameters() {
    let mut fixture = Fixture::create_reshare();
    let get_error =
        |fixture: &Fixture, edit: &dyn Fn(&mut Vec<_>)| fixture.rebuild_ceremony([9; 32], edit).unwrap_err();
    assert_eq!(get_error(&fixture, &|keys| keys.truncate(3)), CeremonyError::UnsupportedMemberCount(3));
    assert_eq!(
        get_error(&fixture, &|keys| keys.resize(1001, None)),
        CeremonyError::UnsupportedMemberCount(1001)
    );
    assert_eq!(
        get_error(&fixture, &|keys| keys[..4].fill(None)),
        CeremonyError::TooFewReceivers { key_count: 6, threshold: 7 }
    );
    for (key, error) in list_invalid_keys(fixture.decryption_keys[4].get_encryption_key()) {
        assert_eq!(
            get_error(&fixture, &|keys| keys[4] = Some(key)),
            CeremonyError::InvalidEncryptionKey(4, error)
        );
    }
    fixture.dealer_keys.pop();
    assert_eq!(get_error(&fixture, &|_| ()), CeremonyError::WrongDealerCount { actual: 9, expected: 10 });
}
