//! Checks an epoch document against the trust anchor and a certificate of that epoch.

use pelagic_certificate::{
    CertificateBody, MAX_COMMITTEE_SIZE, TrustAnchor, compute_committee_root, decode_hex, decode_hex_array,
    encode_hex,
};
use pelagic_history::{History, HistoryError};
use serde_json::Value;

/// A member's fields after `address`, in the order of their encoding, with their sizes.
const KEY_FIELDS: [(&str, usize); 4] =
    [("vote_key", 96), ("proof_of_possession", 48), ("transport_key", 32), ("authentication_key", 48)];

/// Returns the body of the highest stored certificate of `epoch`, if there is one.
pub(crate) fn find_last_body(history: &History, epoch: u64) -> Result<Option<CertificateBody>, HistoryError> {
    let anchor = history.get_anchor();
    let Some((first, last)) = anchor.compute_start_height(epoch).zip(anchor.compute_handoff_height(epoch))
    else {
        return Ok(None);
    };
    // A corrupt record reads as missing.
    for height in
        history.get_ranges().iter().flat_map(|range| first.max(*range.start())..=last.min(*range.end())).rev()
    {
        if let Some(certificate) = history.read_certificate(height)? {
            return Ok(Some(certificate.body.clone()));
        }
    }
    Ok(None)
}

/// Returns the `committee_root` of `document`, if that describes `epoch` and agrees with its own members.
pub(crate) fn validate_document(document: &Value, anchor: &TrustAnchor, epoch: u64) -> Option<[u8; 32]> {
    let members =
        document["members"].as_array().filter(|members| members.len() <= MAX_COMMITTEE_SIZE.into())?;
    let root = compute_committee_root(members.iter().map(encode_member).collect::<Option<Vec<_>>>()?);
    let is_consistent = document["epoch"] == epoch
        && document["first_height"] == anchor.compute_start_height(epoch)?
        && document["handoff_height"] == anchor.compute_handoff_height(epoch)?
        && document["ceremonies"].is_array()
        && decode_hex_array(document["committee_root"].as_str()?).ok()? == root;
    is_consistent.then_some(root)
}

/// Returns whether `document` lists the ceremony of `transcript_root`. That of a lagging upstream may lack a refresh.
pub(crate) fn has_ceremony(document: &Value, transcript_root: &[u8; 32]) -> bool {
    let root = encode_hex(transcript_root);
    let mut ceremonies = document["ceremonies"].as_array().into_iter().flatten();
    ceremonies.any(|ceremony| ceremony["transcript_root"] == root)
}

/// Returns the Borsh encoding of `member`, unless it has a field that the root does not cover.
fn encode_member(member: &Value) -> Option<Vec<u8>> {
    let address = member["address"].as_str()?;
    let mut encoded = [&u32::try_from(address.len()).ok()?.to_le_bytes(), address.as_bytes()].concat();
    for (field, size) in KEY_FIELDS {
        encoded.extend(decode_hex(member[field].as_str()?).ok().filter(|key| key.len() == size)?);
    }
    (member.as_object()?.len() == 1 + KEY_FIELDS.len()).then_some(encoded)
}
