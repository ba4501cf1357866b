//! `POST /v1/rosters/{epoch}/candidates`: judges identities one by one, by the rules for a roster's members.

use std::ops::RangeInclusive;

use pelagic_membership::{CandidateVerdict, check_candidate};
use pelagic_protocol::{Committee, Genesis, PublicIdentity, SealedIdentities};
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
    genesis: &Genesis,
    sealed: &SealedIdentities,
    approved_sizes: RangeInclusive<u16>,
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
    let results = candidates.iter().map(|candidate| {
        match judge_candidate(genesis, &sealed.committee, candidate.get()) {
            Ok(verdict) => {
                let mut result = json!(verdict);
                result["valid"] = true.into();
                result
            }
            Err((code, message)) => json!({"valid": false, "code": code, "message": message}),
        }
    });
    Ok(json!({
        "epoch": epoch,
        "absent_indices": sealed.absent_indices,
        "genesis_version": genesis.version,
        "committee_size_range": [approved_sizes.start(), approved_sizes.end()],
        "results": Vec::from_iter(results),
    }))
}

/// Judges the JSON `text`. An error has its code and its message.
fn judge_candidate(
    genesis: &Genesis,
    sealed: &Committee,
    text: &str,
) -> Result<CandidateVerdict, (&'static str, String)> {
    let identity = parse_candidate(text).map_err(|error| ("malformed", error.to_string()))?;
    Committee::check_member(&identity).map_err(|error| (error.get_code(), error.to_string()))?;
    check_candidate(genesis, sealed, &identity).map_err(|error| (error.get_code(), error.to_string()))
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
    use pelagic_protocol::types::test_support::Fixture;
    use pelagic_protocol::{IdentityScope, LaunchKey};

    use super::*;

    fn check_texts(genesis: &Genesis, candidates: &[String]) -> Value {
        let sealed = SealedIdentities { committee: genesis.committee.clone(), absent_indices: vec![2] };
        let body = format!(r#"{{"candidates": [{}]}}"#, candidates.join(","));
        check_candidates(genesis, &sealed, 4..=5, 1, body.as_bytes()).unwrap()
    }

    #[test]
    fn reports_the_role_and_the_binding() {
        let (genesis, joiner_keys) = (Fixture::new(4).genesis, &Fixture::new(5).keys[4]);
        let joiner = joiner_keys.sign_identity(
            "a:1".into(),
            IdentityScope::Chain(genesis.hash),
            Some("0x01".into()),
            7,
        );
        let member = &genesis.committee.get_members()[0];
        let candidates = [&joiner, member, &member.to_leaf(), &joiner.to_leaf()]
            .map(|identity| json!(identity).to_string());
        let mut response = check_texts(&genesis, &candidates);
        assert!(response["results"][3]["message"].take().as_str().unwrap().contains("--genesis"));
        let results = json!([
            {"valid": true, "role": "joiner", "binding": {"staker": "0x01", "sequence": 7}},
            {"valid": true, "role": "member", "binding": {"staker": null, "sequence": 1}},
            {"valid": true, "role": "member"},
            {"valid": false, "code": "unbound", "message": null},
        ]);
        assert_eq!(
            response,
            json!({"epoch": 1, "absent_indices": [2], "committee_size_range": [4, 5], "genesis_version": 3, "results": results})
        );
    }

    #[test]
    fn candidate_that_would_make_its_roster_fail_is_malformed() {
        let fixture = Fixture::new(4);
        let scope = IdentityScope::Founder(LaunchKey::from_secret(&fixture.launch_keys[0]));
        let [longest, long_staker] = [128, 129].map(|length| {
            let (address, staker) = (format!("{}a:65535", "a.".repeat(126)), "a".repeat(length));
            serde_json::to_string_pretty(&fixture.keys[0].sign_identity(
                address,
                scope,
                Some(staker.into()),
                1 << 52,
            ))
            .unwrap()
        });
        let duplicate_field = longest.replacen('{', r#"{"address": "b:1","#, 1);
        let padded = longest.replacen(' ', &" ".repeat(MAX_CANDIDATE_SIZE), 1);
        let response = check_texts(&fixture.genesis, &[longest, long_staker, duplicate_field, padded]);
        let codes = [0, 1, 2, 3].map(|index| response["results"][index]["code"].as_str().unwrap());
        assert_eq!(codes, ["wrong_chain", "malformed", "malformed", "malformed"]);
    }
}
