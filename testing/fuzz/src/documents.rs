//! Certificates, trust anchors, rosters and genesis files.

use std::collections::BTreeSet;

use blst::BLST_ERROR;
use blst::min_sig::{PublicKey, Signature};
use pelagic_certificate::{Certificate, TrustAnchor, compute_receipt_digest, verify_final_certificates};
use pelagic_crypto::random::RandomGenerator;
use pelagic_protocol::{Committee, Genesis, GenesisFile, PublicIdentity};

use crate::Seed;
use crate::network::{CHAIN, TRACE};
use crate::properties::{decode_bounded, decode_canonical, parse_json};

const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// Returns whether `blst` accepts the signature and the receipt of `certificate`.
fn is_signed(certificate: &Certificate) -> bool {
    let anchor = TRACE.anchor.as_ref().unwrap();
    let key = PublicKey::from_bytes(&anchor.get_group_public_key().to_bytes()).unwrap();
    let verify_signature = |encoded: [u8; 48], digest: &[u8]| {
        Signature::from_bytes(&encoded).is_ok_and(|signature| {
            signature.verify(true, digest, CIPHERSUITE, &[], &key, false) == BLST_ERROR::BLST_SUCCESS
        })
    };
    let digest = certificate.body.compute_digest(anchor.get_chain_id());
    certificate.receipt.is_some_and(|receipt| verify_signature(receipt, &compute_receipt_digest(&digest)))
        && verify_signature(certificate.signature, &digest)
}

/// A certificate has one binary encoding, its text forms agree with it, and only a signed one verifies.
pub fn check_certificate(input: &[u8]) {
    let anchor = TRACE.anchor.as_ref().unwrap();
    if let Ok(certificate) = decode_bounded(input, Certificate::decode) {
        assert_eq!(certificate.encode(), input);
    }
    let mut certificates = decode_bounded(input, Certificate::decode_final_sequence).unwrap_or_default();
    assert!(
        certificates.is_empty()
            || certificates.iter().flat_map(Certificate::encode).eq(input.iter().copied())
    );
    certificates.extend(decode_bounded(input, |input| Certificate::parse(input, anchor)));
    if let Ok(text) = str::from_utf8(input) {
        certificates.extend(
            decode_bounded(input, |_| Certificate::parse_json_list(text, anchor)).unwrap_or_default(),
        );
    }
    for certificate in &certificates {
        let json = certificate.to_json(anchor.get_chain_id());
        assert_eq!(Certificate::parse_json(&json, anchor).unwrap(), *certificate);
        assert_eq!(certificate.clone().verify_final(anchor).is_ok(), is_signed(certificate));
    }
    let are_all_signed = certificates.iter().all(is_signed);
    assert_eq!(
        verify_final_certificates(certificates, anchor, &mut RandomGenerator::from_seed([4; 32])).is_ok(),
        are_all_signed
    );
}

/// An anchor survives a round trip, and each height lies within the bounds of its epoch.
pub fn check_anchor(input: &[u8]) {
    let Ok(anchor) = decode_bounded(input, TrustAnchor::parse) else { return };
    assert_eq!(TrustAnchor::parse(anchor.to_json().as_bytes()).unwrap(), anchor);
    for height in [0, anchor.get_first_height(), anchor.get_epoch_length(), u64::MAX] {
        assert_eq!(anchor.compute_epoch(height).is_some(), height >= anchor.get_first_height());
        if let Some(epoch) = anchor.compute_epoch(height) {
            assert!(anchor.compute_start_height(epoch).unwrap() <= height);
            assert!(anchor.compute_handoff_height(epoch).is_none_or(|last_height| height <= last_height));
        }
    }
}

/// A roster, as JSON or Borsh, is accepted only if each member is valid alone and has its own keys. Reusing the
/// checks of a validated committee does not change the verdict.
pub fn check_roster(input: &[u8]) {
    let Some(members) = parse_json::<Vec<PublicIdentity>>(input).or_else(|| decode_canonical(input)) else {
        return;
    };
    let is_valid = Committee::new(members.clone()).is_ok_and(|committee| committee.check_endpoints().is_ok());
    let roster = Committee::new_incremental(members.clone(), &CHAIN.genesis.committee);
    assert_eq!(roster.is_ok(), is_valid);
    let Ok(roster) = roster else { return };
    assert!(members.iter().all(|member| Committee::check_member(member).is_ok()));
    assert_eq!(members.iter().map(|member| member.vote_key).collect::<BTreeSet<_>>().len(), members.len());
    assert!(
        (0..).zip(&members).all(|(index, member)| roster.find_index(&member.transport_key) == Some(index))
    );
    if pelagic_membership::check_roster(&CHAIN.genesis, &CHAIN.genesis.committee, &roster).is_ok() {
        let is_joiner =
            |member: &&PublicIdentity| CHAIN.genesis.committee.find_index(&member.transport_key).is_none();
        assert!(members.iter().filter(is_joiner).count() <= CHAIN.genesis.committee.get_churn_limit().into());
    }
}

/// A genesis file's hash covers its parameters, and its epochs are adjacent.
pub fn check_genesis(input: &[u8]) {
    let Some(file) = parse_json::<GenesisFile>(input) else { return };
    let Ok(genesis) = Genesis::new(file) else { return };
    let list_parameters = |Genesis { chain_id, checkpoint_hash, schedule, committee, .. }: &Genesis| {
        (
            chain_id.clone(),
            *checkpoint_hash,
            format!("{schedule:?}"),
            borsh::to_vec(committee.get_members()).unwrap(),
        )
    };
    assert_eq!(
        genesis.hash == CHAIN.genesis.hash,
        list_parameters(&genesis) == list_parameters(&CHAIN.genesis)
    );
    for epoch in [0, 1, 1000] {
        let last_height = genesis.schedule.compute_handoff_height(epoch);
        assert_eq!(
            [last_height, last_height + 1].map(|height| genesis.schedule.compute_epoch(height)),
            [epoch, epoch + 1]
        );
    }
}

pub fn generate_seeds() -> Vec<Seed> {
    let anchor = TRACE.anchor.as_ref().unwrap();
    let mut seeds = vec![
        ("genesis", serde_json::to_vec(&CHAIN.file).unwrap()),
        ("roster", serde_json::to_vec(&CHAIN.file.members).unwrap()),
        ("roster", borsh::to_vec(&CHAIN.file.members).unwrap()),
        ("certificate", TRACE.certificates.keys().take(3).flatten().copied().collect()),
    ];
    let (encoded, certificate) = TRACE.certificates.last_key_value().unwrap();
    let json = certificate.to_json(anchor.get_chain_id());
    seeds.push(("certificate", encoded.clone()));
    for (target, text) in [
        ("anchor", anchor.to_json()),
        ("certificate", pelagic_certificate::encode_hex(encoded)),
        ("certificate", format!(r#"{{"certificates":[{json}]}}"#)),
        ("certificate", json),
    ] {
        let marked_text = format!("\u{feff}{text}\r\n");
        let utf16_text = marked_text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        seeds.extend([text.into_bytes(), marked_text.into_bytes(), utf16_text].map(|input| (target, input)));
    }
    seeds
}
