//! `POST /v1/rosters/{epoch}/candidates`: judges identities one by one, by the rules for a roster's members.

use pelagic_protocol::{Committee, Hash, PublicIdentity, SealedIdentities};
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

/// Returns the response to the request `body`. `sealed` are the identities of the epoch before `epoch`.
pub(super) fn check_candidates(
    genesis_hash: &Hash,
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
            Err(error) => return json!({"valid": false, "code": "malformed", "message": error.to_string()}),
        };
        match Committee::check_member(&identity)
            .and_then(|()| sealed.table.check_candidate(genesis_hash, &sealed.committee, &identity, epoch))
        {
            Ok(role) => json!({"valid": true, "role": role}),
            Err(error) => json!({"valid": false, "code": error.get_code(), "message": error.to_string()}),
        }
    };
    let results: Vec<Value> = candidates.into_iter().map(describe_candidate).collect();
    Ok(json!({"epoch": epoch, "absent_indices": sealed.absent_indices, "results": results}))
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
    use std::sync::Arc;

    use pelagic_crypto::random::RandomGenerator;
    use pelagic_dkg::DecryptionKey;
    use pelagic_protocol::{IdentityKeys, Validity, sign_identity};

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

    #[test]
    fn candidate_that_would_make_its_roster_fail_is_malformed() {
        let committee =
            Arc::new(Committee::new((1..5).map(|seed| create_identity(seed, 1)).collect()).unwrap());
        let sealed = SealedIdentities { committee, table: Arc::default(), absent_indices: Vec::new() };
        let [valid, long_staker] =
            [128, 129].map(|length| serde_json::to_string_pretty(&create_identity(5, length)).unwrap());
        let duplicate_field = valid.replacen('{', r#"{"address": "b:1","#, 1);
        let padded = valid.replacen(' ', &" ".repeat(MAX_CANDIDATE_SIZE), 1);
        let body = format!(r#"{{"candidates": [{valid}, {long_staker}, {duplicate_field}, {padded}]}}"#);
        let response = check_candidates(&Hash::ZERO, &sealed, 1, body.as_bytes()).unwrap();
        let codes = [0, 1, 2, 3].map(|index| response["results"][index]["code"].as_str());
        assert_eq!(codes, [None, Some("malformed"), Some("malformed"), Some("malformed")]);
    }
}
