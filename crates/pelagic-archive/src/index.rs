//! The document that lists a source's segments.

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

/// The segments that a source claims to have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the field names are self-describing")]
pub struct SegmentIndex {
    pub sealed: RangeInclusiveSet<u64>,
    pub unsealed: RangeInclusiveSet<u64>,
}

#[derive(Serialize, Deserialize)]
struct Document {
    sealed: Vec<(u64, u64)>,
    #[serde(default)]
    unsealed: Vec<(u64, u64)>,
}

impl SegmentIndex {
    /// Ignores each range that is empty, or ends with the highest `u64`.
    pub(crate) fn parse_json(bytes: &[u8]) -> Result<Self, serde_json::Error> {
        let Document { sealed, unsealed } = serde_json::from_slice(bytes)?;
        let [sealed, unsealed] = [sealed, unsealed].map(|bounds| {
            let valid = bounds.into_iter().filter(|(first, last)| first <= last && *last < u64::MAX);
            valid.map(|(first, last)| first..=last).collect()
        });
        Ok(Self { sealed, unsealed })
    }

    pub(crate) fn to_json(&self) -> Vec<u8> {
        let [sealed, unsealed] = [&self.sealed, &self.unsealed]
            .map(|segments| segments.iter().map(|range| (*range.start(), *range.end())).collect());
        serde_json::to_vec(&Document { sealed, unsealed }).expect("integers serialize")
    }
}
