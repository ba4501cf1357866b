//! Which rosters may follow a committee (M1, M2).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pelagic_types::address::normalize_address;
use pelagic_types::bytes::Hash;
use pelagic_types::committee::Committee;
use pelagic_types::genesis::Genesis;
use pelagic_types::identity::PublicIdentity;
use serde::Serialize;

/// How a valid member of a roster relates to the preceding committee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RosterRole {
    /// A member with the same keys and address.
    Member,
    /// A member with the same keys and another address.
    AddressChange,
    /// No member has any of its keys.
    Joiner,
}

/// What the owner of an identity has signed for this chain. The chain orders the identities of one owner by it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Binding {
    /// The only account whose stake counts.
    pub staker: Option<Box<str>>,
    /// A higher one supersedes this identity.
    pub sequence: u64,
}

/// The verdict on an identity that may be in the next roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct CandidateVerdict {
    /// What listing it would do.
    pub role: RosterRole,
    /// Only a [`RosterRole::Member`] can lack one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub binding: Option<Binding>,
}

/// Why a well-formed identity cannot be in the next roster.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CandidateError {
    #[error("a joiner or a changed address needs an identity that names this chain; {SIGNING_ADVICE}")]
    Unbound,
    #[error("genesis_hash {genesis_hash} is not that of this chain; {SIGNING_ADVICE}")]
    WrongChain { genesis_hash: Hash },
    #[error("it is a founder's identity, and this chain's genesis file does not list it; {SIGNING_ADVICE}")]
    UnlistedFounder,
    #[error("{field} is that of member {index} of the preceding committee, but another key differs")]
    PartialKeyMatch { field: &'static str, index: u16 },
}

const SIGNING_ADVICE: &str = "its owner signs one with `pelagic keygen --reuse-keys --genesis FILE`";

/// Why a committee cannot follow another.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AdmissionError {
    #[error(
        "member_count {member_count} is outside {min_size} to {max_size}, the sizes that this validator's \
         committee_size_range allows after a committee of {sealed_size}"
    )]
    UnapprovedSize { member_count: u16, sealed_size: u16, min_size: u16, max_size: u16 },
    #[error("the roster adds {joiner_count} members, above the churn limit {limit}")]
    ExcessiveJoiners { joiner_count: u16, limit: u16 },
    #[error("the roster removes {leaver_count} members, above the churn limit {limit}")]
    ExcessiveLeavers { leaver_count: u16, limit: u16 },
    #[error("member {index} is invalid: {cause}")]
    InvalidMember { index: u16, cause: CandidateError },
    #[error("members {first_index} and {index} have the same address and port, {address}")]
    DuplicateAddress { first_index: u16, index: u16, address: String },
}

impl CandidateError {
    /// Returns the stable name under which the chain API reports this error.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Unbound => "unbound",
            Self::WrongChain { .. } | Self::UnlistedFounder => "wrong_chain",
            Self::PartialKeyMatch { .. } => "partial_key_match",
        }
    }
}

/// Checks that `roster` may follow the committee `sealed` on the chain of `genesis`.
pub fn check_roster(genesis: &Genesis, sealed: &Committee, roster: &Committee) -> Result<(), AdmissionError> {
    check_churn(sealed, roster)?;
    for (index, member) in (0..).zip(roster.get_members()) {
        // A member that stays needs only its leaf, whatever else the roster repeats of it.
        if find_role(sealed, member) != Ok(RosterRole::Member) {
            check_candidate(genesis, sealed, member)
                .map_err(|cause| AdmissionError::InvalidMember { index, cause })?;
        }
    }
    Ok(())
}

/// Judges `candidate`, which has passed [`Committee::check_member`], for the roster that follows `sealed`.
///
/// It refuses another chain's identity even of a member, because its `staker` is not the owner's choice on this chain.
pub fn check_candidate(
    genesis: &Genesis,
    sealed: &Committee,
    candidate: &PublicIdentity,
) -> Result<CandidateVerdict, CandidateError> {
    let (binding, role) = (find_binding(genesis, candidate)?, find_role(sealed, candidate)?);
    match (role, binding) {
        (RosterRole::AddressChange | RosterRole::Joiner, None) => Err(CandidateError::Unbound),
        (role, binding) => Ok(CandidateVerdict { role, binding }),
    }
}

/// Checks that no two members of `committee` listen at one address and port, where only one could be reached.
///
/// This is for the tools that assemble a committee. [`check_roster`] omits it, because anyone can sign another's address,
/// and could then invalidate every roster.
pub fn check_distinct_addresses(committee: &Committee) -> Result<(), AdmissionError> {
    let mut indices = BTreeMap::new();
    for (index, member) in (0..).zip(committee.get_members()) {
        if let Some(first_index) = indices.insert(normalize_address(&member.address), index) {
            return Err(AdmissionError::DuplicateAddress {
                first_index,
                index,
                address: member.address.clone(),
            });
        }
    }
    Ok(())
}

/// Returns the sizes to which an operator with the `committee_size_range` lets a committee of `sealed_size` change. It may
/// always keep its size, or move toward that range.
pub fn list_approved_sizes(
    committee_size_range: Option<&RangeInclusive<u16>>,
    sealed_size: u16,
) -> RangeInclusive<u16> {
    let (min_size, max_size) =
        committee_size_range.map_or((sealed_size, sealed_size), |range| range.clone().into_inner());
    min_size.min(sealed_size)..=max_size.max(sealed_size)
}

/// Checks the size of `roster` against [`list_approved_sizes`]. Unlike [`check_roster`], this differs between validators.
pub fn check_approved_size(
    committee_size_range: Option<&RangeInclusive<u16>>,
    sealed: &Committee,
    roster: &Committee,
) -> Result<(), AdmissionError> {
    let (member_count, sealed_size) = (roster.get_size(), sealed.get_size());
    let (min_size, max_size) = list_approved_sizes(committee_size_range, sealed_size).into_inner();
    if !(min_size..=max_size).contains(&member_count) {
        return Err(AdmissionError::UnapprovedSize { member_count, sealed_size, min_size, max_size });
    }
    Ok(())
}

/// Checks that at most 10% of the size of `sealed`, rounded up, join, and at most as many leave.
fn check_churn(sealed: &Committee, roster: &Committee) -> Result<(), AdmissionError> {
    let is_joiner = |member: &&PublicIdentity| sealed.find_member(&member.get_keys()).is_none();
    let joiner_count = roster.get_members().iter().filter(is_joiner).count() as u16;
    let (leaver_count, limit) =
        (sealed.get_size() + joiner_count - roster.get_size(), sealed.get_churn_limit());
    if joiner_count > limit {
        return Err(AdmissionError::ExcessiveJoiners { joiner_count, limit });
    }
    if leaver_count > limit {
        return Err(AdmissionError::ExcessiveLeavers { leaver_count, limit });
    }
    Ok(())
}

fn find_role(sealed: &Committee, candidate: &PublicIdentity) -> Result<RosterRole, CandidateError> {
    if let Some(index) = sealed.find_member(&candidate.get_keys()) {
        let has_moved = sealed.get_members()[usize::from(index)].address != candidate.address;
        return Ok(if has_moved { RosterRole::AddressChange } else { RosterRole::Member });
    }
    for (index, member) in (0..).zip(sealed.get_members()) {
        if let Some(field) = member.find_shared_key(candidate) {
            return Err(CandidateError::PartialKeyMatch { field, index });
        }
    }
    Ok(RosterRole::Joiner)
}

/// Applies M1. Only an identity of an earlier version, or a bare leaf, names no chain.
fn find_binding(genesis: &Genesis, identity: &PublicIdentity) -> Result<Option<Binding>, CandidateError> {
    // The hash of version 1 omits the signed fields, so two validators' files may list different ones.
    let is_listed = genesis.version > 1 && genesis.find_founder(&identity.get_keys()) == Some(identity);
    match identity.genesis_hash {
        _ if is_listed => {}
        Some(genesis_hash) if genesis_hash == genesis.hash => {}
        Some(genesis_hash) => return Err(CandidateError::WrongChain { genesis_hash }),
        None if identity.launch_key.is_some() => return Err(CandidateError::UnlistedFounder),
        None => return Ok(None),
    }
    Ok(identity.get_sequence().map(|sequence| Binding { staker: identity.staker.clone(), sequence }))
}

#[cfg(test)]
mod tests;
