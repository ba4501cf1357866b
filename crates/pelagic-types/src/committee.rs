//! A validated, ordered set of validators.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Mutex, OnceLock, PoisonError};

use pelagic_certificate::compute_quorum;
use pelagic_crypto::bls::{HINT_SIZE, HashedMessage, PreparedPublicKey, PublicKey, Signature};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::schnorr::{AuthenticationKey, verify_signatures};
use pelagic_crypto::threshold::{
    KeySet, decode_public_keys, decode_public_keys_unchecked, verify_possessions,
};
use pelagic_dkg::Registration;

use super::address::{MAX_ADDRESS_LENGTH, is_printable_address, is_valid_address};
use super::bytes::{Bytes, Hash, encode_value};
use super::identifiers::PeerId;
use super::identity::{IdentityError, PublicIdentity, PublicKeys};

const SIZE_RANGE: RangeInclusive<usize> = 4..=1000;

/// Why a list of identities is not a committee.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CommitteeError {
    #[error("member_count {member_count} is outside the range 4 to 1000")]
    SizeOutOfRange { member_count: usize },
    #[error("members {first_index} and {index} have a duplicate {field}")]
    Duplicate { field: &'static str, first_index: u16, index: u16 },
    #[error("{field} of member {index} is not a valid point of the prime-order subgroup")]
    InvalidKey { field: &'static str, index: u16 },
    #[error("address {address:?} of member {index} is not of the form host:port")]
    InvalidAddress { address: String, index: u16 },
    #[error("proof_of_possession of member {index} is invalid")]
    InvalidProofOfPossession { index: u16 },
    #[error("member {index} is invalid: {cause}")]
    InvalidMember { index: u16, cause: IdentityError },
}

/// The thresholds of a committee of which only the size is known.
#[derive(Debug, Clone, Copy)]
pub struct Thresholds {
    /// `q`.
    pub quorum: usize,
    /// `f + 1`.
    pub weak_quorum: usize,
}

impl Thresholds {
    /// Returns those of `member_count` members.
    pub fn new(member_count: usize) -> Self {
        let quorum = usize::from(compute_quorum(member_count as u16));
        Self { quorum, weak_quorum: member_count - quorum + 1 }
    }
}

/// The members of one epoch, in index order.
pub struct Committee {
    members: Vec<PublicIdentity>,
    indices: foldhash::HashMap<PeerId, u16>,
    vote_keys: OnceLock<KeySet>,
    /// The last bitmap of [`Self::find_quorum_key`], and its key.
    quorum_key: Mutex<Option<(Vec<u8>, PreparedPublicKey)>>,
    authentication_keys: OnceLock<Vec<AuthenticationKey>>,
    root: Hash,
}

impl Committee {
    /// Validates `members`, proofs of possession included. Takes tens of milliseconds at 400 members.
    pub fn new(members: Vec<PublicIdentity>) -> Result<Self, CommitteeError> {
        Self::validate_members(members, None)
    }

    /// Like [`Self::new`], but does not check again the vote keys and proofs that `members` shares with `validated`.
    /// It is for new rosters, so it includes [`Self::check_endpoints`].
    pub fn new_incremental(members: Vec<PublicIdentity>, validated: &Self) -> Result<Self, CommitteeError> {
        let committee = Self::validate_members(members, Some(validated))?;
        committee.check_endpoints().map(|()| committee)
    }

    /// Checks each member's address and transport key. This applies where a committee is first accepted,
    /// and not in [`Self::new`]: a chain's existing committees, which 0.1 checked less strictly, cannot change.
    pub fn check_endpoints(&self) -> Result<(), CommitteeError> {
        for (index, member) in (0..).zip(&self.members) {
            if !is_valid_address(&member.address) {
                return Err(CommitteeError::InvalidAddress { address: member.address.clone(), index });
            }
            if !member.has_valid_transport_key() {
                return Err(CommitteeError::InvalidKey { field: "transport_key", index });
            }
        }
        Ok(())
    }

    /// Applies to `member` each check of a new roster that depends neither on the other members nor on the chain.
    pub fn check_member(member: &PublicIdentity) -> Result<(), IdentityError> {
        if !is_valid_address(&member.address) {
            return Err(IdentityError::from_invalid_address(&member.address));
        }
        if !member.has_valid_transport_key() {
            return Err(IdentityError::InvalidKey { field: "transport_key" });
        }
        let vote_key = PublicKey::from_bytes(&member.vote_key.0)
            .map_err(|_| IdentityError::InvalidKey { field: "vote_key" })?;
        if !Signature::from_bytes(&member.proof_of_possession.0)
            .is_ok_and(|proof| vote_key.verify_possession(&proof))
        {
            return Err(IdentityError::InvalidProofOfPossession);
        }
        member.check_signed_fields()?;
        for key in AuthenticationKey::decode_batch(&[member.authentication_key.0]) {
            let key = key.map_err(|_| IdentityError::InvalidKey { field: "authentication_key" })?;
            if find_invalid_signature([(0, member, &key)].into_iter()).is_some() {
                return Err(IdentityError::InvalidSignature);
            }
        }
        Ok(())
    }

    fn validate_members(
        members: Vec<PublicIdentity>,
        validated: Option<&Self>,
    ) -> Result<Self, CommitteeError> {
        let committee = Self::restore_unchecked(members)?.check_authentication_keys()?;
        let mut keys: Vec<_> =
            committee.members.iter().map(|member| validated?.find_vote_key(member)).collect();
        let new_members: Vec<(u16, _)> =
            (0..).zip(&committee.members).filter(|(index, _)| keys[usize::from(*index)].is_none()).collect();
        let mut proofs = Vec::new();
        for (&(index, member), key) in new_members.iter().zip(decode_vote_keys(new_members.iter().copied())?)
        {
            let proof = Signature::from_bytes(&member.proof_of_possession.0)
                .map_err(|_| CommitteeError::InvalidProofOfPossession { index })?;
            proofs.push((key, proof));
            keys[usize::from(index)] = Some(key);
        }
        // The root commits to every proof, so batch weights derived from it are unpredictable.
        if !verify_possessions(&proofs, &mut RandomGenerator::from_seed(committee.root.0)) {
            let invalid = proofs.iter().position(|(key, proof)| !key.verify_possession(proof));
            let (index, _) = new_members[invalid.expect("a failed batch contains an invalid proof")];
            return Err(CommitteeError::InvalidProofOfPossession { index });
        }
        committee.verify_signatures(validated)?;
        Ok(Self { vote_keys: KeySet::new(keys.into_iter().flatten().collect()).into(), ..committee })
    }

    fn verify_signatures(&self, validated: Option<&Self>) -> Result<(), CommitteeError> {
        for (index, member) in (0..).zip(&self.members) {
            member.check_signed_fields().map_err(|cause| CommitteeError::InvalidMember { index, cause })?;
        }
        let is_validated = |member: &PublicIdentity| {
            validated.is_some_and(|known| {
                known
                    .find_member(&member.get_keys())
                    .is_some_and(|index| known.members[usize::from(index)] == *member)
            })
        };
        let members = (0..)
            .zip(&self.members)
            .zip(self.get_authentication_keys())
            .map(|((index, member), key)| (index, member, key));
        let invalid = find_invalid_signature(members.filter(|(_, member, _)| !is_validated(member)));
        let cause = IdentityError::InvalidSignature;
        invalid.map_or(Ok(()), |index| Err(CommitteeError::InvalidMember { index, cause }))
    }

    /// Returns the decoded vote key of `member` if this committee has it with the same proof of possession.
    fn find_vote_key(&self, member: &PublicIdentity) -> Option<PublicKey> {
        let index = self.find_index(&member.transport_key)?;
        let known = &self.members[usize::from(index)];
        (known.vote_key == member.vote_key && known.proof_of_possession == member.proof_of_possession)
            .then(|| *self.get_vote_keys().get_key(index))
    }

    /// Like [`Self::new`] without the proofs of possession. The caller must authenticate the root.
    pub fn new_unchecked(members: Vec<PublicIdentity>) -> Result<Self, CommitteeError> {
        let committee = Self::restore_unchecked(members)?.check_authentication_keys()?;
        let vote_keys = KeySet::new(decode_vote_keys((0..).zip(&committee.members))?);
        Ok(Self { vote_keys: vote_keys.into(), ..committee })
    }

    fn check_authentication_keys(self) -> Result<Self, CommitteeError> {
        Ok(Self { authentication_keys: decode_authentication_keys(&self.members)?.into(), ..self })
    }

    /// Rebuilds a committee that this validator has validated and stored. Its keys are decoded on first use, which
    /// may panic if one is invalid.
    pub fn restore_unchecked(members: Vec<PublicIdentity>) -> Result<Self, CommitteeError> {
        if !SIZE_RANGE.contains(&members.len()) {
            return Err(CommitteeError::SizeOutOfRange { member_count: members.len() });
        }
        let indices =
            index_members(&members, "transport_key", |member| member.transport_key)?.into_iter().collect();
        index_members(&members, "vote_key", |member| member.vote_key)?;
        index_members(&members, "authentication_key", |member| member.authentication_key)?;
        if let Some((index, member)) =
            (0..).zip(&members).find(|(_, member)| !is_printable_address(&member.address))
        {
            return Err(CommitteeError::InvalidAddress {
                address: member.address.chars().take(MAX_ADDRESS_LENGTH).collect(),
                index,
            });
        }
        let root = compute_committee_root(&members);
        Ok(Self {
            members,
            indices,
            vote_keys: OnceLock::new(),
            quorum_key: Mutex::default(),
            authentication_keys: OnceLock::new(),
            root,
        })
    }

    /// Returns the members in index order.
    pub fn get_members(&self) -> &[PublicIdentity] {
        &self.members
    }

    /// Returns the `committee_root` of certificates.
    pub fn get_root(&self) -> Hash {
        self.root
    }

    /// Returns `n`.
    pub fn get_size(&self) -> u16 {
        self.members.len() as u16
    }

    /// Returns how many members one handoff may replace.
    pub fn get_churn_limit(&self) -> u16 {
        self.get_size().div_ceil(10)
    }

    /// Returns `q = n - f`.
    pub fn get_quorum(&self) -> usize {
        Thresholds::new(self.members.len()).quorum
    }

    /// Returns `f + 1`, the smallest set that includes an honest member.
    pub fn get_weak_quorum(&self) -> usize {
        Thresholds::new(self.members.len()).weak_quorum
    }

    /// Returns the index of the member whose transport key is `peer`.
    pub fn find_index(&self, peer: &PeerId) -> Option<u16> {
        self.indices.get(peer).copied()
    }

    /// Returns the index of the member that has all of `keys`.
    pub fn find_member(&self, keys: &PublicKeys) -> Option<u16> {
        self.find_index(&keys.transport_key)
            .filter(|index| self.members[usize::from(*index)].get_keys() == *keys)
    }

    /// Returns whether `bitmap` names a quorum, and `signature` is the sum of their signatures on `message`.
    pub fn verify_quorum_signature(
        &self,
        message: &HashedMessage,
        bitmap: &[u8],
        signature: &Bytes<48>,
        hint: Option<&[u8; HINT_SIZE]>,
    ) -> bool {
        self.find_quorum_key(bitmap).is_some_and(|key| key.verify_encoded(message, &signature.0, hint))
    }

    /// Returns the sum of the vote keys in `bitmap`, if it names a quorum. Consecutive heights usually have the same
    /// voters, so the last sum and its table are kept.
    pub fn find_quorum_key(&self, bitmap: &[u8]) -> Option<PreparedPublicKey> {
        if bitmap.iter().map(|byte| byte.count_ones() as usize).sum::<usize>() < self.get_quorum() {
            return None;
        }
        let lock_cache = || self.quorum_key.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, key)) = lock_cache().as_ref().filter(|(other, _)| other == bitmap) {
            return Some(key.clone());
        }
        let key = PreparedPublicKey::new(&self.get_vote_keys().aggregate_keys(bitmap)?);
        *lock_cache() = Some((bitmap.to_vec(), key.clone()));
        Some(key)
    }

    /// Returns the transport key of member `index`, which must be below `n`.
    pub fn get_peer(&self, index: u16) -> PeerId {
        self.members[usize::from(index)].transport_key
    }

    pub fn iterate_peers(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.members.iter().map(|member| member.transport_key)
    }

    pub fn get_vote_keys(&self) -> &KeySet {
        self.vote_keys.get_or_init(|| {
            let encodings = Vec::from_iter(self.members.iter().map(|member| member.vote_key.0));
            KeySet::new(decode_public_keys_unchecked(&encodings).expect("a stored committee was validated"))
        })
    }

    /// Returns the authentication keys in index order.
    pub fn get_authentication_keys(&self) -> &[AuthenticationKey] {
        self.authentication_keys.get_or_init(|| {
            decode_authentication_keys(&self.members).expect("a stored committee was validated")
        })
    }
}

/// Computes the RFC 6962 Merkle root whose leaf `i` is the big-endian index followed by the encoded identity.
pub fn compute_committee_root(members: &[PublicIdentity]) -> Hash {
    Bytes(pelagic_certificate::compute_committee_root(members.iter().map(encode_value)))
}

/// Returns the address of each transport key in `committees`, which come oldest first. Only an identity with the same
/// keys replaces an address, so a joiner that copies a leaver's transport key cannot redirect its peers.
pub fn collect_addresses<'a>(committees: impl Iterator<Item = &'a Committee>) -> BTreeMap<PeerId, String> {
    let mut identities = BTreeMap::new();
    for member in committees.flat_map(Committee::get_members) {
        let known = identities.entry(member.transport_key).or_insert(member);
        if known.get_keys() == member.get_keys() {
            *known = member;
        }
    }
    identities.into_iter().map(|(peer, member)| (peer, member.address.clone())).collect()
}

/// Returns the lowest index among `members` whose identity is signed, but not by its authentication key.
fn find_invalid_signature<'a>(
    members: impl Iterator<Item = (u16, &'a PublicIdentity, &'a AuthenticationKey)>,
) -> Option<u16> {
    let (mut current, mut legacy, mut signed_bytes) = (Vec::new(), Vec::new(), Vec::new());
    for (index, member, key) in members {
        let (digest, context) = (member.compute_signed_digest().0, member.compute_legacy_context());
        current.extend(member.signature.as_ref().map(|signature| (index, (key, digest, &signature.0))));
        legacy.extend(
            member.initial_key.map(|initial_key| (index, context, initial_key.to_registration(), key)),
        );
        signed_bytes.push((digest, member.signature, context, member.initial_key.map(|key| key.0)));
    }
    // The seed commits to every key, message and signature, so the batch weights are unpredictable.
    let rng =
        &mut RandomGenerator::from_seed(Hash::compute_tagged("PELAGIC-IDENTITY-WEIGHTS-V1", &signed_bytes).0);
    let (indices, messages): (Vec<u16>, Vec<_>) = current.into_iter().unzip();
    let registrations = Vec::from_iter(legacy.iter().map(|(_, context, proof, key)| (*context, proof, *key)));
    let verdicts =
        [verify_signatures(&messages, rng), Registration::verify_registrations(&registrations, rng)];
    let indices = indices.into_iter().chain(legacy.iter().map(|(index, ..)| *index));
    indices.zip(verdicts.concat()).filter_map(|(index, is_valid)| (!is_valid).then_some(index)).min()
}

fn decode_authentication_keys(members: &[PublicIdentity]) -> Result<Vec<AuthenticationKey>, CommitteeError> {
    let encodings: Vec<_> = members.iter().map(|member| member.authentication_key.0).collect();
    (0..)
        .zip(AuthenticationKey::decode_batch(&encodings))
        .map(|(index, key)| {
            key.map_err(|_| CommitteeError::InvalidKey { field: "authentication_key", index })
        })
        .collect()
}

fn decode_vote_keys<'a>(
    indexed_members: impl Iterator<Item = (u16, &'a PublicIdentity)>,
) -> Result<Vec<PublicKey>, CommitteeError> {
    let (indices, encodings): (Vec<_>, Vec<_>) =
        indexed_members.map(|(index, member)| (index, member.vote_key.0)).unzip();
    decode_public_keys(&encodings).map_err(|_| {
        let invalid = encodings.iter().position(|encoding| PublicKey::from_bytes(encoding).is_err());
        let index = indices[invalid.expect("a failed batch contains an invalid key")];
        CommitteeError::InvalidKey { field: "vote_key", index }
    })
}

fn index_members<K: Ord>(
    members: &[PublicIdentity],
    field: &'static str,
    get_key: impl Fn(&PublicIdentity) -> K,
) -> Result<BTreeMap<K, u16>, CommitteeError> {
    let mut indices = BTreeMap::new();
    for (index, member) in (0..).zip(members) {
        if let Some(first_index) = indices.insert(get_key(member), index) {
            return Err(CommitteeError::Duplicate { field, first_index, index });
        }
    }
    Ok(indices)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::{IdentityKeys, IdentityScope, LaunchKey, MAX_SEQUENCE};
    use crate::legacy_identity::{Validity, sign_legacy_identity};

    const VALIDITY: Validity = Validity { sequence: 1, first_epoch: 0, last_epoch: 9 };

    fn generate_keys() -> [IdentityKeys; 5] {
        let rng = &mut RandomGenerator::from_seed([3; 32]);
        [(); 5].map(|()| IdentityKeys::generate(rng))
    }

    fn create_signed_members(address: &str, sequence: u64) -> [PublicIdentity; 5] {
        generate_keys()
            .map(|keys| keys.sign_identity(address.into(), IdentityScope::Chain(Hash::ZERO), None, sequence))
    }

    #[test]
    fn signature_covers_every_field_of_an_identity_in_each_format() {
        let founders = generate_keys().map(|keys| {
            keys.sign_identity(
                "host:1".into(),
                IdentityScope::Founder(LaunchKey::from_secret(&keys.vote_key)),
                None,
                1,
            )
        });
        let legacy = generate_keys()
            .map(|keys| sign_legacy_identity(&keys, keys.derive_public_identity("host:1".into()), VALIDITY));
        let formats = [create_signed_members("host:1", 1), founders, legacy];
        let mutations: [fn(&mut PublicIdentity, &PublicIdentity); 13] = [
            |member, _| member.address = "host:2".into(),
            |member, other| {
                (member.vote_key, member.proof_of_possession) = (other.vote_key, other.proof_of_possession)
            },
            |member, other| member.transport_key = other.transport_key,
            |member, other| member.authentication_key = other.authentication_key,
            |member, other| member.initial_key = other.initial_key,
            |member, other| member.validity = other.validity,
            |member, other| member.signature = other.signature,
            |member, other| member.launch_key = other.launch_key,
            |member, other| member.sequence = other.sequence.map(|sequence| sequence + 1),
            |member, _| member.validity = Some(Validity { sequence: 2, ..VALIDITY }),
            |member, _| member.staker = Some("0x01".into()),
            |member, _| member.genesis_hash = Some(Bytes([1; 32])),
            |member, _| {
                (member.initial_key, member.validity, member.signature, member.sequence) =
                    (None, None, None, None);
                member.staker = Some("0x01".into());
            },
        ];
        for [valid @ .., _] in &formats {
            let validated = Committee::new(valid.to_vec()).unwrap();
            assert_eq!(Committee::check_member(&valid[2]), Ok(()));
            for (mutate, [.., other]) in
                mutations.iter().flat_map(|mutate| formats.iter().map(move |other| (mutate, other)))
            {
                let (mut members, cause) = (valid.to_vec(), IdentityError::InvalidSignature);
                mutate(&mut members[2], other);
                if members != valid {
                    assert_eq!(Committee::check_member(&members[2]), Err(cause.clone()), "{:?}", members[2]);
                    let error = Committee::new_incremental(members, &validated).err();
                    assert_eq!(error, Some(CommitteeError::InvalidMember { index: 2, cause }));
                }
            }
        }
    }

    #[test]
    fn rejects_a_signed_identity_with_an_inexact_sequence_or_an_unreachable_address() {
        let check_fields = |address, sequence| {
            let members = create_signed_members(address, sequence);
            let result = Committee::check_member(&members[0]).map_err(|error| error.get_code());
            assert_eq!(Committee::new(members.to_vec()).is_ok(), result.is_ok());
            result
        };
        assert_eq!(check_fields("host:1", MAX_SEQUENCE), Ok(()));
        assert_eq!(check_fields("host:1", MAX_SEQUENCE + 1), Err("malformed"));
        for address in ["0.0.0.0:1", "[::]:1", "[::ffff:0.0.0.0]:1", "224.0.0.1:1", "255.255.255.255:1"] {
            assert_eq!(check_fields(address, 1), Err("invalid_address"), "{address}");
        }
    }

    #[test]
    fn only_an_identity_with_the_same_keys_replaces_an_address() {
        let [old, mut new] = ["old:1", "new:1"].map(|address| create_signed_members(address, 1));
        new[4].transport_key = old[0].transport_key;
        let committees =
            [&old[..4], &new[1..]].map(|members| Committee::restore_unchecked(members.to_vec()).unwrap());
        let addresses = collect_addresses(committees.iter());
        assert_eq!([0, 1].map(|index| &addresses[&old[index].transport_key]), ["old:1", "new:1"]);
    }

    #[test]
    fn rejects_invalid_endpoints_in_new_rosters_only() {
        let mut rng = RandomGenerator::from_seed([2; 32]);
        let valid =
            [(); 4].map(|()| IdentityKeys::generate(&mut rng).derive_public_identity("host:1".into()));
        let validated = Committee::new(valid.to_vec()).unwrap();
        assert_eq!(Committee::check_member(&valid[0]), Ok(()));
        let mutations: [fn(&mut PublicIdentity); 4] = [
            |member| member.address = "a:1:1".into(),
            |member| member.transport_key.0 = [0; 32],
            |member| member.transport_key.0 = std::array::from_fn(|index| u8::from(index == 0)),
            |member| member.transport_key.0[31] |= 0x80,
        ];
        for mutate in mutations {
            let mut members = valid.to_vec();
            mutate(&mut members[1]);
            assert!(Committee::check_member(&members[1]).is_err());
            assert!(Committee::new_incremental(members.clone(), &validated).is_err());
            assert!(Committee::new(members).is_ok());
        }
    }

    #[test]
    fn quorum_key_depends_only_on_its_bitmap() {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        let members =
            [(); 4].map(|()| IdentityKeys::generate(&mut rng).derive_public_identity("host:1".into()));
        let committee = Committee::restore_unchecked(members.to_vec()).unwrap();
        for bitmap in [0b0111, 0b0111, 0b1011, 0b1111, 0b0111] {
            let key = committee.find_quorum_key(&[bitmap]).unwrap().get_key();
            assert_eq!(Some(key), committee.get_vote_keys().aggregate_keys(&[bitmap]));
            for invalid_bitmap in [&[0b0011][..], &[bitmap, 0], &[bitmap | 0b1_0000], &[]] {
                assert_eq!(committee.find_quorum_key(invalid_bitmap), None);
            }
        }
    }

    #[test]
    fn incremental_validation_matches_full_validation() {
        let mut rng = RandomGenerator::from_seed([1; 32]);
        let identities =
            [(); 6].map(|()| IdentityKeys::generate(&mut rng).derive_public_identity("host:1".into()));
        let validated = Committee::restore_unchecked(identities[..4].to_vec()).unwrap();
        for indices in [[3, 2, 1, 0], [2, 5, 0, 4]] {
            let mut members = indices.map(|index| identities[index].clone()).to_vec();
            let committee = Committee::new_incremental(members.clone(), &validated).unwrap();
            assert_eq!(committee.get_vote_keys(), Committee::new(members.clone()).unwrap().get_vote_keys());
            for index in [3, 2] {
                members[usize::from(index)].proof_of_possession = identities[3].proof_of_possession;
                let error = Committee::new_incremental(members.clone(), &validated).err();
                assert_eq!(error, Some(CommitteeError::InvalidProofOfPossession { index }));
            }
        }
    }
}
