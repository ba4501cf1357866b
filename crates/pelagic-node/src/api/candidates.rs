//! `POST /v1/rosters/{epoch}/candidates`: judges identities one by one, by the rules for a roster's members.

use std::sync::Arc;

use pelagic_protocol::{
    Committee, Genesis, Hash, IdentityError, PublicIdentity, RosterRole, SealedIdentities, Validity,
};
use serde::Deserialize;
use serde::de::Error;
use serde_json::value::RawValue;
use serde_json::{Value, json};

const MAX_CANDIDATE_COUNT: usize = 1000;
/// In bytes of JSON text. A roster of 1,000 such candidates fits into one request.
const MAX_CANDIDATE_SIZE: usize = 2048;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CandidateList {
    /// A roster is parsed from the same text, in which a `Value` would hide duplicate fields.
    candidates: Vec<Box<RawValue>>,
}

/// What tells this chain's identities from those of other chains.
#[derive(Clone)]
pub(super) struct Chain {
    genesis_hash: Hash,
    genesis_version: u32,
    genesis_committee: Arc<Committee>,
    predecessor: Predecessor,
}

/// What the genesis shows of a network that this one has replaced.
#[derive(Clone, Copy)]
enum Predecessor {
    /// No height precedes `first_height`.
    None,
    /// An identity with a `sequence` below `min_sequence` is older than the genesis, since `keygen` signs the time.
    Possible { min_sequence: u64 },
    /// The genesis has a `checkpoint_hash`.
    Declared,
}

impl Chain {
    pub(super) fn new(genesis: &Genesis) -> Self {
        Self {
            genesis_hash: genesis.hash,
            genesis_version: genesis.version,
            genesis_committee: genesis.committee.clone(),
            predecessor: match (genesis.checkpoint_hash, genesis.schedule.first_height) {
                (Some(_), _) => Predecessor::Declared,
                (None, 1) => Predecessor::None,
                (None, _) => Predecessor::Possible { min_sequence: compute_min_sequence(&genesis.committee) },
            },
        }
    }

    /// Returns `None` if `genesis_hash` omits the members' signed fields, in which validators' files can then differ.
    fn get_signed_committee(&self) -> Option<&Committee> {
        (self.genesis_version > 1).then_some(&self.genesis_committee)
    }

    /// Refuses a joiner's `identity` that may be from the network which this one has replaced: it names no chain, has no
    /// keys of the genesis, and is not known to be newer.
    pub(super) fn check_joiner_age(&self, identity: &PublicIdentity) -> Result<(), IdentityError> {
        let (None, Some(Validity { sequence, .. })) = (identity.genesis_hash, identity.validity) else {
            return Ok(());
        };
        match self.predecessor {
            _ if self.genesis_committee.find_member(&identity.get_keys()).is_some() => Ok(()),
            Predecessor::Declared => Err(IdentityError::MissingChain),
            Predecessor::Possible { min_sequence } if sequence < min_sequence => {
                Err(IdentityError::PrecedesGenesis { sequence, min_sequence })
            }
            Predecessor::Possible { .. } | Predecessor::None => Ok(()),
        }
    }
}

/// Returns the highest `sequence` that `f + 1` members reach. So `f` cannot raise it, and only a quorum can lower it.
fn compute_min_sequence(committee: &Committee) -> u64 {
    let get_sequence = |member: &PublicIdentity| member.validity.map_or(0, |validity| validity.sequence);
    let mut sequences = Vec::from_iter(committee.get_members().iter().map(get_sequence));
    *sequences.select_nth_unstable(usize::from(committee.get_size()) - committee.get_weak_quorum()).1
}

/// Returns the response to the request `body`. `sealed` are the identities of the epoch before `epoch`.
pub(super) fn check_candidates(
    chain: &Chain,
    sealed: &SealedIdentities,
    epoch: u64,
    body: &[u8],
) -> serde_json::Result<Value> {
    let CandidateList { candidates } = serde_json::from_slice(body)?;
    if candidates.len() > MAX_CANDIDATE_COUNT {
        let count = candidates.len();
        return Err(Error::custom(format!(
            "candidates has {count} items, above the limit {MAX_CANDIDATE_COUNT}"
        )));
    }
    let describe_candidate = |candidate: Box<RawValue>| {
        let identity: PublicIdentity = match parse_candidate(candidate.get()) {
            Ok(identity) => identity,
            Err(error) => {
                return (json!({"valid": false, "code": "malformed", "message": error.to_string()}), None);
            }
        };
        let verdict =
            Committee::check_member(&identity).map(|()| check_identity(chain, sealed, &identity, epoch));
        let has_first_staker = verdict.is_ok() && has_first_staker(chain, sealed, &identity);
        let verdict = verdict.flatten();
        let mut result = match &verdict {
            Ok(role) => json!({"valid": true, "role": role}),
            Err(error) => json!({"valid": false, "code": error.get_code(), "message": error.to_string()}),
        };
        if matches!(verdict, Err(IdentityError::PrecedesGenesis { .. })) {
            result["precedes_genesis"] = true.into();
        }
        if has_first_staker {
            result["has_first_staker"] = true.into();
            if let Some(validity) = find_genesis_identity(chain, &identity).and_then(|listed| listed.validity)
            {
                result["genesis_sequence"] = validity.sequence.into();
            }
        }
        (result, chain.genesis_committee.find_member(&identity.get_keys()))
    };
    let (results, genesis_indices): (Vec<Value>, Vec<Option<u16>>) =
        candidates.into_iter().map(describe_candidate).collect();
    Ok(json!({
        "epoch": epoch,
        "absent_indices": sealed.absent_indices,
        "genesis_version": chain.genesis_version,
        "genesis_indices": genesis_indices,
        "results": results,
    }))
}

/// Judges `identity`, which has passed [`Committee::check_member`].
///
/// Gives `WrongChain` to exactly the identities of other chains. A roster may list one for a member that stays, but the
/// caller must not take its `staker` or `sequence` for the owner's choice on this chain.
fn check_identity(
    chain: &Chain,
    sealed: &SealedIdentities,
    identity: &PublicIdentity,
    epoch: u64,
) -> Result<RosterRole, IdentityError> {
    // An identity in the genesis cannot name the hash that covers it.
    let is_in_genesis = match chain.get_signed_committee() {
        Some(committee) => committee.get_members().contains(identity),
        None => sealed.table.find_record_index(identity).is_some(),
    };
    if let Some(genesis_hash) = identity.genesis_hash
        && genesis_hash != chain.genesis_hash
        && !is_in_genesis
    {
        return Err(IdentityError::WrongChain { genesis_hash });
    }
    match sealed.table.check_candidate(&chain.genesis_hash, &sealed.committee, identity, epoch) {
        Err(IdentityError::WrongChain { .. }) => Err(IdentityError::InitialKeyUsed),
        Ok(role @ RosterRole::Joiner) => chain.check_joiner_age(identity).map(|()| role),
        verdict => verdict,
    }
}

/// Returns whether the keys of `identity` entered this chain with its `staker`, by it or by a later identity.
fn has_first_staker(chain: &Chain, sealed: &SealedIdentities, identity: &PublicIdentity) -> bool {
    let get_sequence = |identity: &PublicIdentity| identity.validity.map(|validity| validity.sequence);
    identity.staker.is_some()
        && match find_genesis_identity(chain, identity) {
            Some(listed) => {
                listed.staker == identity.staker && get_sequence(identity) <= get_sequence(listed)
            }
            None => sealed.table.find_record_index(identity) == Some(0),
        }
}

fn find_genesis_identity<'a>(chain: &'a Chain, identity: &PublicIdentity) -> Option<&'a PublicIdentity> {
    let committee = chain.get_signed_committee()?;
    Some(&committee.get_members()[usize::from(committee.find_member(&identity.get_keys())?)])
}

fn parse_candidate(text: &str) -> serde_json::Result<PublicIdentity> {
    match text.len() {
        ..=MAX_CANDIDATE_SIZE => serde_json::from_str(text),
        size => Err(Error::custom(format!(
            "the candidate has {size} bytes, above the limit {MAX_CANDIDATE_SIZE}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use pelagic_crypto::random::RandomGenerator;
    use pelagic_dkg::DecryptionKey;
    use pelagic_protocol::{GenesisFile, IdentityKeys, IdentityTable, Validity, sign_identity};

    use super::*;

    fn create_identity(seed: u8, staker_length: usize) -> PublicIdentity {
        let rng = &mut RandomGenerator::from_seed([seed; 32]);
        let keys = IdentityKeys::generate(rng);
        let unsigned = PublicIdentity {
            staker: Some("a".repeat(staker_length).into()),
            genesis_hash: Some(Hash::ZERO),
            ..keys.derive_public_identity(format!("{}a:{seed}", "a.".repeat(120)))
        };
        sign_identity(&keys, unsigned, &DecryptionKey::generate(rng), Validity::new(u64::MAX, 0))
    }

    fn create_chain(genesis_hash: Hash, committee: Arc<Committee>) -> Chain {
        Chain {
            genesis_hash,
            genesis_version: 2,
            genesis_committee: committee,
            predecessor: Predecessor::None,
        }
    }

    #[test]
    fn joiner_without_a_chain_must_be_as_new_as_f_plus_1_genesis_members() {
        check_earlier_joiner(2);
    }

    #[test]
    fn version_1_genesis_refuses_an_identity_of_a_former_network() {
        check_earlier_joiner(1);
    }

    #[test]
    fn genesis_with_a_checkpoint_refuses_every_joiner_that_names_no_chain() {
        for first_height in [1, 2] {
            for sequence in [1, 100, u64::MAX] {
                assert!(
                    is_joiner_refused(2, first_height, Some(Hash::ZERO), sequence),
                    "sequence {sequence}"
                );
            }
        }
    }

    /// Expected to fail: a first network's joiner that runs `keygen` at that time gets the same identity.
    #[test]
    #[should_panic(expected = "a future sequence was admitted")]
    fn genesis_without_a_checkpoint_refuses_a_former_identity_with_a_future_time() {
        assert!(is_joiner_refused(2, 2, None, 101), "a future sequence was admitted");
    }

    /// Expected to fail: the hash of version 1 omits the sequences, and their sealed records expire.
    #[test]
    #[should_panic(expected = "the verdicts differ")]
    fn version_1_genesis_files_with_one_hash_agree_on_the_age_of_a_joiner() {
        let files = [100, 200].map(|sequence| create_genesis(1, 2, None, sequence));
        assert_eq!(files[0].hash, files[1].hash);
        let verdicts = files.map(|genesis| Chain::new(&genesis).check_joiner_age(&sign_at(5, 150, None)));
        assert_eq!(verdicts[0], verdicts[1], "the verdicts differ");
    }

    fn sign_at(seed: u8, sequence: u64, genesis_hash: Option<Hash>) -> PublicIdentity {
        let rng = &mut RandomGenerator::from_seed([seed; 32]);
        let keys = IdentityKeys::generate(rng);
        let unsigned = PublicIdentity { genesis_hash, ..create_identity(seed, 1) };
        sign_identity(&keys, unsigned, &DecryptionKey::generate(rng), Validity::new(sequence, 0))
    }

    /// `f + 1` members reach `min_sequence`.
    fn create_genesis(
        version: u32,
        first_height: u64,
        checkpoint_hash: Option<Hash>,
        min_sequence: u64,
    ) -> Genesis {
        let members =
            [(1, 1), (2, 1), (3, min_sequence), (4, u64::MAX)].map(|(seed, time)| sign_at(seed, time, None));
        Genesis::new(GenesisFile {
            version,
            chain_id: "test".into(),
            first_height,
            checkpoint_hash,
            epoch_length: 100,
            round_interval_ms: 500,
            phase_window_ms: None,
            members: members.to_vec(),
        })
        .unwrap()
    }

    fn check_earlier_joiner(version: u32) {
        for (first_height, expected) in [(2, [true, false]), (1, [false, false])] {
            assert_eq!(
                [99, 100].map(|sequence| is_joiner_refused(version, first_height, None, sequence)),
                expected
            );
        }
    }

    /// Judges a joiner with `sequence` that names no chain. `f + 1` genesis members reach the sequence 100. Asserts that
    /// the same joiner is valid if it names the chain, as is the oldest genesis member.
    fn is_joiner_refused(
        version: u32,
        first_height: u64,
        checkpoint_hash: Option<Hash>,
        sequence: u64,
    ) -> bool {
        let genesis = create_genesis(version, first_height, checkpoint_hash, 100);
        let members = genesis.committee.get_members();
        let committee = genesis.committee.clone();
        let sealed = SealedIdentities { committee, table: Arc::default(), absent_indices: Vec::new() };
        let candidates =
            [&sign_at(5, sequence, None), &sign_at(5, sequence, Some(genesis.hash)), &members[0]];
        let body = json!({"candidates": candidates}).to_string();
        let response = check_candidates(&Chain::new(&genesis), &sealed, 1, body.as_bytes()).unwrap();
        let codes = [0, 1, 2].map(|index| response["results"][index]["code"].as_str());
        assert_eq!(codes, [codes[0].and(Some("stale_sequence")), None, None]);
        assert_eq!(response["genesis_indices"], json!([null, null, 0]));
        assert_eq!(
            response["results"][0]["precedes_genesis"] == true,
            codes[0].is_some() && checkpoint_hash.is_none()
        );
        codes[0].is_some()
    }

    #[test]
    fn member_identity_for_another_chain_is_wrong_unless_the_genesis_lists_it() {
        let members = Vec::from_iter((1..5).map(|seed| create_identity(seed, 1)));
        let chain = create_chain(
            pelagic_protocol::Bytes([1; 32]),
            Arc::new(Committee::new(members.clone()).unwrap()),
        );
        let check_candidate = |members: Vec<PublicIdentity>, candidate: &PublicIdentity| {
            let committee = Arc::new(Committee::new(members).unwrap());
            let sealed = SealedIdentities { committee, table: Arc::default(), absent_indices: Vec::new() };
            check_identity(&chain, &sealed, candidate, 1)
        };
        let with_other_staker = create_identity(4, 2);
        assert_eq!(
            check_candidate(members.clone(), &with_other_staker),
            Err(IdentityError::WrongChain { genesis_hash: Hash::ZERO })
        );
        assert_eq!(check_candidate(members.clone(), &members[3]), Ok(RosterRole::Member));
        let successors = [&members[..3], &[create_identity(5, 1)]].concat();
        assert_eq!(check_candidate(successors, &members[3]), Err(IdentityError::InitialKeyUsed));
    }

    #[test]
    fn version_1_genesis_files_with_one_hash_give_the_same_verdicts() {
        let members = Vec::from_iter((1..5).map(|seed| create_identity(seed, 1)));
        let rng = &mut RandomGenerator::from_seed([4; 32]);
        let keys = IdentityKeys::generate(rng);
        let initial_key = DecryptionKey::generate(rng);
        let with_other_staker =
            sign_identity(&keys, create_identity(4, 2), &initial_key, Validity::new(1, 0));
        let [agreed, other] = [&members[3], &with_other_staker].map(|last| {
            Genesis::new(GenesisFile {
                version: 1,
                chain_id: "test".into(),
                first_height: 1,
                checkpoint_hash: None,
                epoch_length: 100,
                round_interval_ms: 500,
                phase_window_ms: None,
                members: [&members[..3], std::slice::from_ref(last)].concat(),
            })
            .unwrap()
        });
        assert_eq!(agreed.hash, other.hash);
        let table = Arc::new(IdentityTable::default().derive_successor(&agreed.committee, 0));
        let sealed =
            SealedIdentities { committee: agreed.committee.clone(), table, absent_indices: Vec::new() };
        for genesis in [&agreed, &other] {
            let response = check_candidates(&Chain::new(genesis), &sealed, 1, br#"{"candidates": []}"#);
            assert_eq!(response.unwrap()["genesis_version"], 1);
            assert_eq!(
                [&members[3], &with_other_staker].map(|candidate| check_identity(
                    &Chain::new(genesis),
                    &sealed,
                    candidate,
                    1
                )),
                [Ok(RosterRole::Member), Err(IdentityError::WrongChain { genesis_hash: Hash::ZERO })]
            );
        }
    }

    #[test]
    fn first_staker_is_that_of_the_genesis_or_of_the_first_sealed_identity() {
        let sign_again = |seed, staker_length, sequence: u8| {
            let keys = IdentityKeys::generate(&mut RandomGenerator::from_seed([seed; 32]));
            let initial_key = DecryptionKey::generate(&mut RandomGenerator::from_seed([sequence + 9; 32]));
            let validity = Validity::new(sequence.into(), 0);
            sign_identity(&keys, create_identity(seed, staker_length), &initial_key, validity)
        };
        let create_committee = |last: [PublicIdentity; 2]| {
            Arc::new(Committee::new([last, [1, 2].map(|seed| create_identity(seed, 1))].concat()).unwrap())
        };
        // Keys 4 are in the genesis, and keys 5 join. Both then change their staker.
        let committees = [
            [sign_again(4, 1, 2), create_identity(3, 1)],
            [sign_again(4, 1, 2), sign_again(5, 1, 2)],
            [sign_again(4, 2, 3), sign_again(5, 2, 3)],
        ]
        .map(create_committee);
        let table = (0..).zip(&committees).fold(IdentityTable::default(), |table, (epoch, committee)| {
            table.derive_successor(committee, epoch)
        });
        let [genesis_committee, _, committee] = committees;
        let chain = create_chain(Hash::ZERO, genesis_committee);
        let sealed = SealedIdentities { committee, table: Arc::new(table), absent_indices: Vec::new() };
        for (seed, expected) in
            [(4, [true, false, true, false, false]), (5, [false, false, true, false, false])]
        {
            let actual = [(1, 1), (2, 1), (1, 2), (2, 3), (1, 4)].map(|(staker_length, sequence)| {
                has_first_staker(&chain, &sealed, &sign_again(seed, staker_length, sequence))
            });
            assert_eq!(actual, expected, "keys {seed}");
        }
    }

    #[test]
    fn candidate_that_would_make_its_roster_fail_is_malformed() {
        let committee =
            Arc::new(Committee::new((1..5).map(|seed| create_identity(seed, 1)).collect()).unwrap());
        let chain = create_chain(Hash::ZERO, committee.clone());
        let sealed = SealedIdentities { committee, table: Arc::default(), absent_indices: Vec::new() };
        let [valid, long_staker] =
            [128, 129].map(|length| serde_json::to_string_pretty(&create_identity(5, length)).unwrap());
        let duplicate_field = valid.replacen('{', r#"{"address": "b:1","#, 1);
        let padded = valid.replacen(' ', &" ".repeat(MAX_CANDIDATE_SIZE), 1);
        let body = format!(r#"{{"candidates": [{valid}, {long_staker}, {duplicate_field}, {padded}]}}"#);
        let response = check_candidates(&chain, &sealed, 1, body.as_bytes()).unwrap();
        let codes = [0, 1, 2, 3].map(|index| response["results"][index]["code"].as_str());
        assert_eq!(codes, [None, Some("malformed"), Some("malformed"), Some("malformed")]);
    }
}
