//! Generates `vectors/dealings.json`, whose fields `docs/dealings.md` describes.

use hex::encode;
use pelagic_crypto::batch::{compute_point_hints, decompress_hinted_points_unchecked};
use pelagic_crypto::g1::{G1Affine, G1Projective};
use pelagic_crypto::polynomial::SecretPolynomial;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::{
    Dealing, DealingContent, Format, ShareError, ShareSources, build_bundle, compute_bundle_digest,
};
use serde_json::{Value, json};

use crate::fixture::{Fixture, MEMBER_COUNT};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/dealings.json");
const DEALER: u16 = 1;
/// Each list has one receiver that derives its sub-share, and one that does not.
const KEYLESS_RECEIVERS: [usize; 2] = [2, 8];
const VICTIMS: [u16; 2] = [5, 6];

type NamedEdit<Value> = (&'static str, fn(&mut Value));
type PointsAndHints = [[u8; 48]];

fn generate_hint_cases() -> Vec<Value> {
    let cases: [(&[i64], NamedEdit<PointsAndHints>); 13] = [
        (&[1, 2, 3, 4, -5, 6, -7, 8, 9], ("two groups and a remainder", |_| ())),
        (&[1, 2, 3, 4, 0], ("identity in the remainder", |_| ())),
        (&[1, 1, 2, 3], ("equal points", |_| ())),
        (&[1, 1, 1, 1], ("four equal points", |_| ())),
        (&[1, 2, 3, 0], ("identity in a group", |_| ())),
        (&[1, 2, -1, -2], ("zero hint", |_| ())),
        (&[1, -1, 2, 3], ("opposite first pair", |_| ())),
        (&[1, 2, 3, -3], ("opposite second pair", |_| ())),
        (&[1, 2, -1, 3], ("opposite points in different pairs", |_| ())),
        (&[1, 2, 3, 4], ("wrong sign bit", |fields| fields[2][0] ^= 0x20)),
        (&[1, 2, 3, 4], ("four wrong sign bits", |fields| (0..4).for_each(|index| fields[index][0] ^= 0x20))),
        (&[1, 2, 3, 4], ("wrong hint", |fields| fields[4][47] ^= 1)),
        (&[1, 2, 3, 4], ("hint with a flag bit", |fields| fields[4][0] |= 0x80)),
    ];
    Vec::from(cases.map(|(logarithms, (name, edit))| {
        let compute_point =
            |&factor| G1Projective::multiply_generator_secret(&SecretScalar::from_i64(factor)).to_affine();
        let points = Vec::from_iter(logarithms.iter().map(compute_point));
        let mut fields =
            Vec::from_iter(points.iter().map(G1Affine::to_compressed).chain(compute_point_hints(&points)));
        edit(&mut fields);
        let (encodings, hints) = fields.split_at(points.len());
        json!({
            "name": name,
            "points": encode(encodings.as_flattened()),
            "hints": encode(hints.as_flattened()),
            "is_valid": decompress_hinted_points_unchecked(encodings, hints).is_ok(),
        })
    }))
}

fn describe_dealing(fixture: &mut Fixture, name: &str, content: &DealingContent) -> Value {
    let bytes = content.sign_and_encode(&fixture.dealer_keys[usize::from(DEALER)]);
    let Fixture { ceremony, decryption_keys, rng, .. } = fixture;
    let verdict = ceremony.verify_dealings(&[&bytes], rng).remove(0);
    let complaints = verdict.as_ref().ok().map(|dealing| {
        [0, 5, 6, 9].map(|receiver| {
            let complaint =
                ceremony.create_complaint(receiver, &decryption_keys[usize::from(receiver)], dealing, rng);
            json!({
                "encoding": encode(borsh::to_vec(&complaint).unwrap()),
                "is_upheld": ceremony.verify_complaint(&complaint, dealing).is_ok(),
            })
        })
    });
    json!({ "name": name, "encoding": encode(bytes), "is_valid": verdict.is_ok(), "complaints": complaints })
}

fn describe_bundles(fixture: &Fixture, dealing: &Dealing, encoding: &[u8]) -> Vec<Value> {
    let (ceremony_id, receiver) = (fixture.ceremony.get_id(), VICTIMS[1]);
    let edits: [NamedEdit<[u8]>; 5] = [
        ("valid", |_| ()),
        ("another tag", |bundle| bundle[0] = 2),
        ("another dealer", |bundle| bundle[2] ^= 2),
        ("negated R_0", |bundle| bundle[3] ^= 0x20),
        ("negated C_i0", |bundle| bundle[771] ^= 0x20),
    ];
    Vec::from(edits.map(|(name, edit)| {
        let mut bundle = build_bundle(Format::V2, receiver, [(DEALER, &VICTIMS[..], encoding)]);
        edit(&mut bundle);
        let digest = compute_bundle_digest(&ceremony_id, receiver, &bundle);
        let sources = ShareSources {
            format: Format::V2,
            ceremony_id,
            is_genesis: false,
            receiver,
            dealings: &[(DEALER, dealing.get_hash())],
            acknowledged: &[],
            bundle: &bundle,
            bundle_digest: Some(digest),
            sharing: &fixture.source.as_ref().unwrap().sharing,
        };
        let result = sources.recover_share(&fixture.decryption_keys[usize::from(receiver)]);
        json!({
            "name": name,
            "receiver": receiver,
            "encoding": encode(&bundle),
            "digest": encode(digest),
            "is_valid": result != Err(ShareError::InvalidBundle),
        })
    }))
}

/// Covers the [`VICTIMS`] of the faulty dealing `content`.
fn describe_encryptions(
    fixture: &mut Fixture,
    content: &DealingContent,
    polynomial: &SecretPolynomial,
) -> Value {
    let dealing = fixture.verify_content(content).unwrap();
    let valid = fixture.ceremony.encrypt_evaluations(&dealing, polynomial, &VICTIMS, &mut fixture.rng);
    const HINTS_OFFSET: usize = 16_320;
    let edits: [NamedEdit<[u8]>; 3] = [
        ("valid", |_| ()),
        ("wrong o_2", |bytes| bytes[HINTS_OFFSET - 1] ^= 1),
        ("wrong hint", |bytes| bytes[HINTS_OFFSET + 47] ^= 1),
    ];
    let cases = edits.map(|(name, edit)| {
        let mut bytes = valid.clone();
        edit(&mut bytes);
        let verdict = fixture.ceremony.verify_encryption(&dealing, &VICTIMS, &bytes, &mut fixture.rng);
        json!({ "name": name, "encoding": encode(bytes), "is_valid": verdict.is_ok() })
    });
    json!({
        "dealing_hash": encode(dealing.get_hash()),
        "receivers": VICTIMS,
        "sub_shares": VICTIMS.map(|receiver| encode(polynomial.evaluate_share(receiver).to_bytes())),
        "cases": cases,
        "bundles": describe_bundles(fixture, &dealing, &valid),
    })
}

fn describe_ceremony(mut fixture: Fixture) -> Value {
    let ceremony_id = fixture.rng.generate_array();
    let remove_keys = |keys: &mut Vec<_>| KEYLESS_RECEIVERS.into_iter().for_each(|index| keys[index] = None);
    fixture.ceremony = fixture.rebuild_ceremony(ceremony_id, remove_keys).unwrap();
    let secret = fixture.select_secret(DEALER);
    let [(honest, honest_polynomial), (faulty, faulty_polynomial)] = [&[][..], &VICTIMS]
        .map(|victims| fixture.ceremony.create_faulty_content(DEALER, &secret, victims, &mut fixture.rng));
    let mut dealings = vec![
        describe_dealing(&mut fixture, "honest", &honest),
        describe_dealing(&mut fixture, "invalid sub-shares for receivers 5 and 6", &faulty),
    ];
    let edits: [NamedEdit<DealingContent>; 7] = [
        ("signed by another dealer", |content| content.dealer += 1),
        ("wrong ephemeral proof", |content| content.ephemeral_proof[79] ^= 1),
        ("surplus ciphertext", |content| content.ciphertexts.push([0; 32])),
        ("ciphertext for a receiver without a key", |content| content.ciphertexts.fill([1; 32])),
        ("surplus hint", |content| content.hints.push([0; 48])),
        ("negated commitment 3", |content| content.commitments[3][0] ^= 0x20),
        ("negated commitment 4", |content| content.commitments[4][0] ^= 0x20),
    ];
    for (name, edit) in edits {
        let mut content = honest.clone();
        edit(&mut content);
        dealings.push(describe_dealing(&mut fixture, name, &content));
    }
    let encryptions = (fixture.format == Format::V2 && fixture.source.is_some())
        .then(|| describe_encryptions(&mut fixture, &faulty, &faulty_polynomial));
    let describe_member = |member: u16| {
        let (index, source) = (usize::from(member), fixture.source.as_ref());
        let key = Some(&fixture.decryption_keys[index]).filter(|_| !KEYLESS_RECEIVERS.contains(&index));
        json!({
            "dealer_key": encode(fixture.dealer_keys[index].derive_public_key().to_bytes()),
            "public_share": source.map(|source| encode(source.sharing.get_public_share(member).to_compressed())),
            "encryption_key": key.map(|key| encode(key.get_encryption_key())),
            "decryption_key": key.map(|key| encode(key.to_bytes())),
            "sub_share": encode(honest_polynomial.evaluate_share(member).to_bytes()),
        })
    };
    json!({
        "format": fixture.format as u8,
        "ceremony_id": encode(ceremony_id),
        "is_genesis": fixture.source.is_none(),
        "members": Vec::from_iter((0..MEMBER_COUNT).map(describe_member)),
        "dealings": dealings,
        "encryptions": encryptions,
    })
}

fn generate_vectors() -> Value {
    let [genesis, reshare] = Fixture::create_both_kinds();
    let fixtures = [genesis, reshare, Fixture { format: Format::V1, ..Fixture::create_reshare() }];
    json!({ "point_hints": generate_hint_cases(), "ceremonies": fixtures.map(describe_ceremony) })
}

#[test]
fn reproduces_the_published_vectors() {
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert!(generate_vectors() == published, "an encoding or a verdict differs from {PATH}");
}

#[test]
#[ignore = "writes into the source tree"]
fn write_vectors() {
    std::fs::write(PATH, format!("{:#}\n", generate_vectors())).unwrap();
}
