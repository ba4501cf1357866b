//! Participation reports, the seals that contain them, and the tallies of a proposal.

use std::sync::LazyLock;

use pelagic_certificate::{Participation, TrustAnchor, decode_hex};
use pelagic_protocol::Bytes;
use pelagic_protocol::types::statement::Ticket;
use pelagic_protocol::types::tally::{Tally, TallySet};
use pelagic_segment::{Manifest, Seal, SegmentLayout};
use serde_json::Value;

use crate::Seed;
use crate::properties::decode_bounded;

const COMMITTEE_SIZE: u16 = 7;

/// The anchor of the vectors, and the only reports that its key has validly signed.
static VECTORS: LazyLock<(TrustAnchor, Vec<Participation>)> = LazyLock::new(|| {
    let vectors: Value = serde_json::from_str(include_str!("../../../vectors/participation.json")).unwrap();
    let cases = vectors["cases"].as_array().unwrap().iter().filter(|case| case["valid"] == true);
    let decode_case = |case: &Value| Participation::decode(&decode_hex(case["encoded"].as_str()?).ok()?).ok();
    (serde_json::from_value(vectors["anchor"].clone()).unwrap(), cases.flat_map(decode_case).collect())
});

/// A report has one binary encoding, its text forms agree with it, and only a signed one verifies. None seals a manifest
/// that it does not name. Tallies survive a round trip, and their decompression is bounded.
pub fn check_participation(input: &[u8]) {
    let (anchor, signed_reports) = &*VECTORS;
    if let Ok(report) = decode_bounded(input, Participation::decode) {
        assert_eq!(report.encode(), input);
    }
    if let Ok(report) = decode_bounded(input, |input| Participation::parse(input, anchor)) {
        let json = report.to_json(anchor.get_chain_id());
        assert_eq!(Participation::parse(json.as_bytes(), anchor).unwrap(), report);
        assert_eq!(signed_reports.contains(&report), report.verify_signature(anchor).is_ok());
    }
    assert!(decode_bounded(input, |input| Seal::verify_encoding(anchor, 3, input)).is_err());
    if let Some(tallies) = decode_bounded(input, |input| TallySet::decode(input, COMMITTEE_SIZE)) {
        assert_eq!(TallySet::decode(&tallies.encode(), COMMITTEE_SIZE), Some(tallies));
    }
}

pub fn generate_seeds() -> Vec<Seed> {
    let (anchor, reports) = &*VECTORS;
    let manifest = Manifest::new(&SegmentLayout::from_anchor(anchor), 3, 43_200, vec![[1; 32]; 43]).unwrap();
    let tally =
        Tally { scores: reports[0].body.scores.clone(), signature: Ticket(Bytes(reports[0].signature)) };
    let inputs = [
        reports[0].encode(),
        reports[2].encode(),
        reports[0].to_json(anchor.get_chain_id()).into(),
        pelagic_certificate::encode_hex(&reports[1].encode()).into(),
        [manifest.encode(), reports[0].encode()].concat(),
        TallySet((0..5).map(|witness| (witness, tally.clone())).collect()).encode(),
    ];
    inputs.map(|input| ("participation", input)).into()
}
