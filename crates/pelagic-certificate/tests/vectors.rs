//! Checks the verifier and the parsers against `vectors/certificates.json`, which `py_ecc` generated.

use pelagic_certificate::CertificateError::*;
use pelagic_certificate::*;
use pelagic_crypto::bls::PointError;
use pelagic_crypto::random::RandomGenerator;
use serde_json::{Value, json};

fn load_vectors() -> (TrustAnchor, Vec<Value>) {
    let vectors: Value = serde_json::from_str(include_str!("../../../vectors/certificates.json")).unwrap();
    (serde_json::from_value(vectors["anchor"].clone()).unwrap(), vectors["cases"].as_array().unwrap().clone())
}

fn get_bytes(case: &Value) -> Vec<u8> {
    decode_hex(case["encoded"].as_str().unwrap()).unwrap()
}

fn load_case(name: &str) -> (TrustAnchor, Certificate) {
    let (anchor, cases) = load_vectors();
    let case = cases.iter().find(|case| case["name"] == name).unwrap();
    (anchor, Certificate::decode(&get_bytes(case)).unwrap())
}

fn is_expected_error(name: &str, error: &CertificateError) -> bool {
    let is_point_error =
        |expected| matches!(error, InvalidSignaturePoint { reason, .. } if *reason == expected);
    match name.trim_start_matches("correctly signed, ") {
        "epoch 0 past its handoff height" => {
            *error == HeightAfterHandoff { height: 43201, handoff_height: 43200, epoch: 0 }
        }
        "epoch 1 at the handoff height of epoch 0" => {
            *error == HeightBeforeEpoch { height: 43200, expected_epoch: 0, epoch: 1 }
        }
        "height below first_height" => *error == HeightBelowFirst { height: 0, first_height: 1 },
        "266 signers" => *error == BelowThreshold { signer_count: 266, threshold: 267 },
        "padding bit set" => matches!(error, PaddingBitSet { .. }),
        "version 2" => *error == UnsupportedVersion { version: 2 },
        "committee of 3" => *error == CommitteeSizeOutOfRange { committee_size: 3 },
        "committee of 1001" => *error == CommitteeSizeOutOfRange { committee_size: 1001 },
        "identity signature" => is_point_error(PointError::Identity),
        "signature off the curve" => is_point_error(PointError::NotOnCurve),
        "signature plus a torsion point" => is_point_error(PointError::NotInSubgroup),
        "x coordinate not reduced" => is_point_error(PointError::CoordinateOutOfRange),
        "compression flag clear" => {
            matches!(error, InvalidSignaturePoint { reason: PointError::InvalidFlags { .. }, .. })
        }
        "truncated" | "trailing byte" => matches!(error, InvalidLength { committee_size: 400, .. }),
        "signature reused as receipt" => matches!(error, InvalidReceipt { .. }),
        _ => matches!(error, InvalidSignature { .. }),
    }
}

#[test]
fn accepts_valid_vectors_and_names_the_reason_for_the_others() {
    let (anchor, cases) = load_vectors();
    assert_eq!(cases.len(), 36);
    for case in cases {
        let (name, bytes) = (case["name"].as_str().unwrap(), get_bytes(&case));
        match Certificate::decode(&bytes).and_then(|certificate| certificate.verify(&anchor)) {
            Ok(certificate) => {
                assert_eq!(case["valid"], true, "{name}");
                assert_eq!(certificate.encode(), bytes, "{name}");
                assert_eq!(
                    case["digest"],
                    encode_hex(&certificate.body.compute_digest("pelagic-1")),
                    "{name}"
                );
                assert_eq!(
                    CertificateBody::decode(&certificate.body.encode()).as_ref(),
                    Ok(&certificate.body)
                );
            }
            Err(error) => {
                assert!(case["valid"] == false && is_expected_error(name, &error), "{name}: {error}")
            }
        }
    }
}

#[test]
fn batch_verification_agrees_with_individual_verification() {
    let (anchor, valid) = load_case("with receipt");
    let mut rng = RandomGenerator::from_seed([1; 32]);
    for certificate in load_vectors().1.iter().filter_map(|case| Certificate::decode(&get_bytes(case)).ok()) {
        let expected = certificate.clone().verify_final(&anchor).map(|_| 12);
        let mut batch = vec![valid.clone(); 12];
        batch[7] = certificate;
        assert_eq!(verify_final_certificates(batch, &anchor, &mut rng).map(|batch| batch.len()), expected);
    }
}

#[test]
fn final_certificate_requires_a_valid_receipt() {
    let (anchor, certificate) = load_case("with receipt");
    let height = certificate.body.height;
    assert_eq!(certificate.clone().verify_final(&anchor).unwrap().encode().len(), compute_final_size(400));
    let verify_with = |receipt| Certificate { receipt, ..certificate.clone() }.verify_final(&anchor);
    assert_eq!(verify_with(None), Err(MissingReceipt { height }));
    let mut identity = [0; 48];
    identity[0] = 0xc0;
    assert_eq!(
        verify_with(Some(identity)),
        Err(InvalidReceiptPoint { height, reason: PointError::Identity })
    );
}

#[test]
fn rejects_every_truncation_and_every_changed_byte() {
    let (anchor, certificate) = load_case("with receipt");
    let bytes = certificate.encode();
    for index in 0..bytes.len() {
        assert_eq!(Certificate::decode(&bytes[..index]).is_ok(), index == 257);
        assert_eq!(
            Certificate::decode_final_sequence(&[&bytes, &bytes[..index]].concat()).is_ok(),
            index == 0
        );
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(Certificate::parse(&changed, &anchor).and_then(|changed| changed.verify(&anchor)).is_err());
    }
}

#[test]
fn rejects_bitmap_of_wrong_length() {
    let (anchor, mut certificate) = load_case("first height");
    certificate.body.signer_bitmap.push(0);
    assert_eq!(certificate.verify(&anchor), Err(InvalidBitmapLength { length: 51, committee_size: 400 }));
}

#[test]
fn parses_files_as_users_save_them() {
    for name in ["with receipt", "committee of 4", "committee of 1000", "largest height"] {
        let (anchor, certificate) = load_case(name);
        let (hex, json) = (encode_hex(&certificate.encode()), certificate.to_json("pelagic-1"));
        let pretty = serde_json::to_string_pretty(&serde_json::from_str::<Value>(&json).unwrap()).unwrap();
        let files = [
            certificate.encode(),
            format!("\u{feff}0X{}\r\n", hex.to_uppercase()).into(),
            format!("0x{}\n{}\n", &hex[..60], &hex[60..]).into(),
            format!("\u{feff} {}\r\n", pretty.replace('\n', "\r\n")).into(),
            format!("\u{feff}{json}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            json!({"encoded": hex}).to_string().into(),
        ];
        for file in files {
            assert_eq!(Certificate::parse(&file, &anchor).as_ref(), Ok(&certificate));
        }
    }
}

#[test]
fn names_the_cause_of_unparsable_text() {
    let (anchor, _) = load_vectors();
    let parse = |text: &str| Certificate::parse(text.as_bytes(), &anchor).unwrap_err();
    assert_eq!(parse(""), Truncated { length: 0 });
    assert_eq!(parse("010"), InvalidHex(HexError::OddLength { digit_count: 3 }));
    assert_eq!(parse("01é"), InvalidHex(HexError::InvalidCharacter { character: 'é', index: 2 }));
    assert!(matches!(parse("{}"), InvalidJson { message } if message.contains("encoded")));
}

#[test]
fn rejects_json_whose_fields_differ_from_encoded() {
    let (anchor, certificate) = load_case("with receipt");
    let document: Value = serde_json::from_str(&certificate.to_json("pelagic-1")).unwrap();
    assert_eq!(document.as_object().unwrap().len(), 15);
    for (name, value) in document.as_object().unwrap().iter().filter(|(name, _)| *name != "encoded") {
        let mut changed = document.clone();
        changed[name] = Value::Null;
        let result = Certificate::parse_json(&changed.to_string(), &anchor);
        assert!(matches!(result, Err(FieldMismatch { field }) if field == name), "{name}: {result:?}");
        changed[name] = value.as_u64().map_or(json!("00"), |integer| json!(integer + 1));
        match Certificate::parse_json(&changed.to_string(), &anchor).unwrap_err() {
            FieldMismatch { field } => assert_eq!(field, name),
            error => {
                assert!(name == "chain_id" && matches!(error, ChainIdMismatch { .. }), "{name}: {error}")
            }
        }
    }
}

#[test]
fn escapes_chain_id_in_json() {
    let chain_id = "a\"b\\\n<é>";
    let json = load_case("first height").1.to_json(chain_id);
    assert!(!json.contains('\n'));
    assert_eq!(serde_json::from_str::<Value>(&json).unwrap()["chain_id"], chain_id);
}

#[test]
fn validates_trust_anchor() {
    let (anchor, _) = load_vectors();
    assert_eq!(
        TrustAnchor::parse(format!("\u{feff}{}\r\n", anchor.to_json()).as_bytes()).as_ref(),
        Ok(&anchor)
    );
    let parse_with = |field: &str, value: Value| {
        let mut document = serde_json::to_value(&anchor).unwrap();
        document[field] = value;
        TrustAnchor::parse(document.to_string().as_bytes())
    };
    let key = encode_hex(&anchor.get_group_public_key().to_bytes());
    assert_eq!(
        parse_with("group_public_key", json!(format!("0x{}", key.to_uppercase()))).as_ref(),
        Ok(&anchor)
    );
    assert!(parse_with("chain_id", json!("x".repeat(64))).is_ok());
    assert_eq!(
        parse_with("chain_id", json!("x".repeat(65))),
        Err(AnchorError::InvalidChainIdLength { length: 65 })
    );
    assert_eq!(parse_with("chain_id", json!("")), Err(AnchorError::InvalidChainIdLength { length: 0 }));
    assert_eq!(parse_with("epoch_length", json!(0)), Err(AnchorError::ZeroEpochLength));
    let identity = json!(format!("c0{}", "00".repeat(95)));
    assert_eq!(
        parse_with("group_public_key", identity),
        Err(AnchorError::InvalidKeyPoint(PointError::Identity))
    );
    let wrong_length = HexError::WrongLength { length: 1, expected: 96 };
    assert_eq!(parse_with("group_public_key", json!("00")), Err(AnchorError::InvalidKeyHex(wrong_length)));
}
