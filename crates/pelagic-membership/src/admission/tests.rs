use pelagic_certificate::{MAX_COMMITTEE_SIZE, MIN_COMMITTEE_SIZE, compute_quorum};
use pelagic_crypto::random::RandomGenerator;
use pelagic_types::bytes::Bytes;
use pelagic_types::genesis::GenesisFile;
use pelagic_types::identity::{IdentityKeys, IdentityScope, LaunchKey};
use pelagic_types::legacy_identity::{Validity, sign_legacy_identity};
use pelagic_types::test_support::Fixture;

use super::*;

const OTHER_CHAIN: Hash = Bytes([9; 32]);
/// Has long expired by the rules of version 0.3.
const VALIDITY: Validity = Validity { sequence: 5, first_epoch: 0, last_epoch: 0 };

fn generate_keys(seed: u8) -> IdentityKeys {
    IdentityKeys::generate(&mut RandomGenerator::from_seed([100 + seed; 32]))
}

fn sign_for(keys: &IdentityKeys, address: &str, genesis_hash: Hash) -> PublicIdentity {
    keys.sign_identity(address.into(), IdentityScope::Chain(genesis_hash), Some("0x01".into()), 2)
}

fn sign_legacy(keys: &IdentityKeys, address: &str, genesis_hash: Option<Hash>) -> PublicIdentity {
    let unsigned = keys.derive_public_identity(address.into());
    sign_legacy_identity(
        keys,
        PublicIdentity { staker: Some("0x01".into()), genesis_hash, ..unsigned },
        VALIDITY,
    )
}

/// Returns the role and the sequence of the binding, or the error code.
fn judge_candidate(
    genesis: &Genesis,
    candidate: &PublicIdentity,
) -> Result<(RosterRole, Option<u64>), &'static str> {
    assert_eq!(Committee::check_member(candidate), Ok(()));
    let verdict =
        check_candidate(genesis, &genesis.committee, candidate).map_err(|error| error.get_code())?;
    Ok((verdict.role, verdict.binding.map(|binding| binding.sequence)))
}

fn replace_members(sealed: &Committee, replacements: &[PublicIdentity]) -> Committee {
    Committee::new([replacements, &sealed.get_members()[replacements.len()..]].concat()).unwrap()
}

#[test]
fn only_a_bound_identity_joins_or_moves() {
    let fixture = Fixture::new(4);
    let (genesis, member, joiner) = (&*fixture.genesis, &*fixture.keys[0], &generate_keys(0));
    let launch_key = IdentityScope::Founder(LaunchKey::from_secret(&fixture.group_secret));
    for (keys, role) in [(member, RosterRole::AddressChange), (joiner, RosterRole::Joiner)] {
        let cases = [
            (sign_for(keys, "new:1", genesis.hash), Ok((role, Some(2)))),
            (sign_legacy(keys, "new:1", Some(genesis.hash)), Ok((role, Some(5)))),
            (sign_for(keys, "new:1", OTHER_CHAIN), Err("wrong_chain")),
            (sign_legacy(keys, "new:1", Some(Hash::ZERO)), Err("wrong_chain")),
            (keys.sign_identity("new:1".into(), launch_key, None, 1), Err("wrong_chain")),
            (sign_legacy(keys, "new:1", None), Err("unbound")),
            (keys.derive_public_identity("new:1".into()), Err("unbound")),
        ];
        for (identity, expected) in cases {
            assert_eq!(judge_candidate(genesis, &identity), expected, "{identity:?}");
            let result =
                check_roster(genesis, &genesis.committee, &replace_members(&genesis.committee, &[identity]));
            assert_eq!(result.is_ok(), expected.is_ok());
        }
    }
}

#[test]
fn member_stays_with_any_identity_but_only_a_bound_one_names_its_staker() {
    let fixture = Fixture::new(4);
    let (genesis, keys) = (&*fixture.genesis, &fixture.keys[0]);
    let cases = [
        (genesis.committee.get_members()[0].clone(), Ok((RosterRole::Member, Some(1)))),
        (sign_for(keys, "host:1", genesis.hash), Ok((RosterRole::Member, Some(2)))),
        (sign_legacy(keys, "host:1", None), Ok((RosterRole::Member, None))),
        (keys.derive_public_identity("host:1".into()), Ok((RosterRole::Member, None))),
        (sign_for(keys, "host:1", OTHER_CHAIN), Err("wrong_chain")),
    ];
    for (identity, expected) in cases {
        assert_eq!(judge_candidate(genesis, &identity), expected);
        assert_eq!(
            check_roster(genesis, &genesis.committee, &replace_members(&genesis.committee, &[identity])),
            Ok(())
        );
    }
}

#[test]
fn founder_returns_with_the_identity_of_the_genesis_file() {
    let genesis = &*Fixture::new(4).genesis;
    let successor =
        replace_members(&genesis.committee, &[sign_for(&generate_keys(0), "new:1", genesis.hash)]);
    assert_eq!(check_roster(genesis, &successor, &genesis.committee), Ok(()));
}

#[test]
fn legacy_genesis_binds_a_listed_identity_only_if_its_hash_covers_the_signed_fields() {
    let members = [0, 1, 2, 3].map(|seed| sign_legacy(&generate_keys(seed), "host:1", None));
    for (version, expected) in [(1, None), (2, Some(5))] {
        let file =
            GenesisFile { version, members: members.to_vec(), ..Fixture::create_genesis_file(Vec::new()) };
        assert_eq!(
            judge_candidate(&Genesis::new(file).unwrap(), &members[0]),
            Ok((RosterRole::Member, expected))
        );
    }
}

#[test]
fn refuses_a_joiner_with_one_key_of_a_member() {
    let genesis = &*Fixture::new(4).genesis;
    let keys = IdentityKeys { vote_key: Fixture::new(4).keys[2].vote_key.clone(), ..generate_keys(0) };
    assert_eq!(
        check_candidate(genesis, &genesis.committee, &sign_for(&keys, "new:1", genesis.hash)),
        Err(CandidateError::PartialKeyMatch { field: "vote_key", index: 2 })
    );
}

#[test]
fn limits_the_joiners_and_the_leavers() {
    let genesis = &*Fixture::new(11).genesis;
    let (sealed, joiners) =
        (&*genesis.committee, [0, 1, 2].map(|seed| sign_for(&generate_keys(seed), "new:1", genesis.hash)));
    assert_eq!(check_roster(genesis, sealed, &replace_members(sealed, &joiners[..2])), Ok(()));
    assert_eq!(
        check_roster(genesis, sealed, &replace_members(sealed, &joiners)),
        Err(AdmissionError::ExcessiveJoiners { joiner_count: 3, limit: 2 })
    );
    let check_step = |leaver_count: usize, joiner_count: usize| {
        let members = [&sealed.get_members()[leaver_count..], &joiners[..joiner_count]].concat();
        check_roster(genesis, sealed, &Committee::new(members).unwrap())
    };
    assert_eq!([check_step(2, 0), check_step(0, 2), check_step(1, 2)], [Ok(()), Ok(()), Ok(())]);
    assert_eq!(check_step(3, 2), Err(AdmissionError::ExcessiveLeavers { leaver_count: 3, limit: 2 }));
    assert_eq!(check_step(0, 3), Err(AdmissionError::ExcessiveJoiners { joiner_count: 3, limit: 2 }));
}

#[test]
fn size_changes_only_within_or_toward_the_operators_range() {
    for (range, expected) in
        [(None, 7..=7), (Some(5..=9), 5..=9), (Some(10..=20), 7..=20), (Some(4..=5), 4..=7)]
    {
        assert_eq!(list_approved_sizes(range.as_ref(), 7), expected);
    }
    let [sealed, roster] = [7, 8].map(|size| Fixture::new(size).genesis.committee.clone());
    assert_eq!(check_approved_size(Some(&(4..=8)), &sealed, &roster), Ok(()));
    assert_eq!(
        check_approved_size(Some(&(4..=7)), &sealed, &roster),
        Err(AdmissionError::UnapprovedSize { member_count: 8, sealed_size: 7, min_size: 4, max_size: 7 })
    );
}

/// Recovery applies an ended epoch's decisions on `q - ceil(n / 10)` answers, and P7 needs a correct endorser that stays.
#[test]
fn every_step_keeps_enough_former_members_in_each_quorum() {
    for size in MIN_COMMITTEE_SIZE..=MAX_COMMITTEE_SIZE {
        let (quorum, limit) = (compute_quorum(size), size.div_ceil(10));
        assert!(quorum - (size - quorum) > limit, "{size}");
        for (joiner_count, leaver_count) in
            (0..=limit).flat_map(|joiners| (0..=limit).map(move |leavers| (joiners, leavers)))
        {
            let next_size = size + joiner_count - leaver_count;
            if (MIN_COMMITTEE_SIZE..=MAX_COMMITTEE_SIZE).contains(&next_size) {
                assert!(
                    compute_quorum(next_size) - joiner_count >= quorum - limit,
                    "{size} + {joiner_count} - {leaver_count}"
                );
            }
        }
    }
}

#[test]
fn finds_one_address_in_two_spellings() {
    let check_addresses = |first: &str, second: &str| {
        let members = (0..).zip([first, "other:1", second, "other:2"]);
        let members =
            members.map(|(seed, address)| generate_keys(seed).derive_public_identity(address.into()));
        check_distinct_addresses(&Committee::new(members.collect()).unwrap())
    };
    assert_eq!(check_addresses("a:1", "a:2"), Ok(()));
    for (first, address) in [
        ("a:1", "a:1"),
        ("a.org:1", "A.org.:01"),
        ("[::1]:1", "[0::0:1]:1"),
        ("10.0.0.1:1", "[::ffff:10.0.0.1]:1"),
    ] {
        let expected = AdmissionError::DuplicateAddress { first_index: 0, index: 2, address: address.into() };
        assert_eq!(check_addresses(first, address), Err(expected));
    }
}
