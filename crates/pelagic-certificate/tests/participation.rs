//! Checks the participation report against `vectors/participation.json`, which `py_ecc` generated.

use pelagic_certificate::ParticipationError::*;
use pelagic_certificate::*;
use serde_json::{Value, json};

fn load_vectors() -> (TrustAnchor, Vec<Value>) {
    let vectors: Value = serde_json::from_str(include_str!("../../../vectors/participation.json")).unwrap();
    (serde_json::from_value(vectors["anchor"].clone()).unwrap(), vectors["cases"].as_array().unwrap().clone())
}

fn get_bytes(case: &Value, field: &str) -> Vec<u8> {
    decode_hex(case[field].as_str().unwrap()).unwrap()
}

#[test]
fn accepts_valid_vectors_and_names_the_reason_for_the_others() {
    let (anchor, cases) = load_vectors();
    assert_eq!(cases.len(), 16);
    for case in cases {
        let bytes = get_bytes(&case, "encoded");
        let error = match Participation::decode(&bytes).and_then(|report| report.verify_signature(&anchor)) {
            Ok(report) => {
                assert_eq!((report.encode(), &report.body.scores), (bytes, &get_bytes(&case, "scores")));
                assert_eq!(report.body.compute_digest(anchor.get_chain_id())[..], get_bytes(&case, "digest"));
                assert_eq!(case["epoch"], report.body.epoch.to_string());
                assert_eq!(case["witness_count"], report.body.witness_count);
                None
            }
            Err(Truncated { .. } | InvalidLength { .. }) => Some("invalid_length"),
            Err(UnsupportedVersion { version: 2 }) => Some("unsupported_version"),
            Err(CommitteeSizeOutOfRange { .. }) => Some("invalid_committee_size"),
            Err(InvalidWitnessCount { .. }) => Some("invalid_witness_count"),
            Err(InvalidScore { index: 6, score: 101 }) => Some("invalid_score"),
            Err(InvalidSignature { .. }) => Some("invalid_signature"),
            Err(error) => panic!("{}: {error}", case["name"]),
        };
        assert_eq!(error, case["error"].as_str(), "{}", case["name"]);
    }
}

#[test]
fn parses_every_saved_form_and_rejects_fields_that_differ_from_the_signed_bytes() {
    let (anchor, cases) = load_vectors();
    let report = Participation::decode(&get_bytes(&cases[0], "encoded")).unwrap();
    let (text, hex) = (report.to_json(anchor.get_chain_id()), encode_hex(&report.encode()));
    let document: Value = serde_json::from_str(&text).unwrap();
    for contents in [
        report.encode(),
        format!("\u{feff}0x{}\r\n{}\r\n", &hex[..64], hex[64..].to_uppercase()).into(),
        format!("{document:#}").replace(&hex, &format!("0x{hex}")).into(),
        format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        json!({"encoded": hex, "comment": 1}).to_string().into(),
    ] {
        assert_eq!(Participation::parse(&contents, &anchor).as_ref(), Ok(&report));
    }
    for (field, value) in [
        ("scores", json!(vec![100; 7])),
        ("epoch", json!(4)),
        ("epoch", Value::Null),
        ("chain_id", json!("pelagic-2")),
        ("committee_root", json!("00")),
    ] {
        let mut altered = document.clone();
        altered[field] = value;
        let result = Participation::parse(altered.to_string().as_bytes(), &anchor);
        assert_eq!(result, Err(FieldMismatch { field: field.into() }));
    }
    let repeated = format!(r#"{{"scores":[100,100,100,100,100,100,100],{}"#, &text[1..]);
    assert_eq!(
        Participation::parse(repeated.as_bytes(), &anchor),
        Err(FieldMismatch { field: "scores".into() })
    );
    assert_eq!(report.verify_epoch(&anchor, 4), Err(EpochMismatch { epoch: 3, expected: 4 }));
}
