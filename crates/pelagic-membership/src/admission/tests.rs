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
fn limits_the_size_and_the_churn() {
    let genesis = &*Fixture::new(11).genesis;
    let (sealed, joiners) =
        (&*genesis.committee, [0, 1, 2].map(|seed| sign_for(&generate_keys(seed), "new:1", genesis.hash)));
    assert_eq!(check_roster(genesis, sealed, &replace_members(sealed, &joiners[..2])), Ok(()));
    assert_eq!(
        check_roster(genesis, sealed, &replace_members(sealed, &joiners)),
        Err(AdmissionError::ExcessiveChurn { replaced_count: 3, limit: 2 })
    );
    assert_eq!(
        check_roster(genesis, sealed, &Committee::new(sealed.get_members()[1..].to_vec()).unwrap()),
        Err(AdmissionError::WrongSize { member_count: 10, expected: 11 })
    );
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
