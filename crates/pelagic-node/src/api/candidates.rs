//! `POST /v1/rosters/{epoch}/candidates`: judges identities one by one, by the rules for a roster's members.

use pelagic_protocol::{Committee, Hash, PublicIdentity, SealedIdentities};
use serde::Deserialize;
use serde::de::Error;
use serde_json::{Value, json};

const MAX_CANDIDATE_COUNT: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CandidateList {
    candidates: Vec<Value>,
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
    let describe_candidate = |candidate: Value| {
        let identity: PublicIdentity = match serde_json::from_value(candidate) {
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
