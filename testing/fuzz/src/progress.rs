//! What relays and validators exchange to find the end of the chain and each other.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use pelagic_certificate::{TrustAnchor, compute_freshness_digest};
use pelagic_crypto::bls::{HashedMessage, PublicKey, sign_message};
use pelagic_crypto::scalar::SecretScalar;
use pelagic_progress::{
    ChallengeQueue, ClientUrls, FreshnessProof, Hex, MAX_HOP_COUNT, Progress, ProgressRequest, QueueLimits,
    SignedClientUrl, is_valid_client_url,
};
use pelagic_transport::Announcement;

use crate::Seed;
use crate::network::CHAIN;
use crate::properties::{decode_bounded, parse_json};

const CHAIN_ID: &str = "fuzz";
const CLIENT_URL: &str = "https://validator-0.invalid:7401";
const NEXT_HEIGHT: u64 = 7;

/// The anchor whose group key is [`get_key`].
static ANCHOR: LazyLock<TrustAnchor> =
    LazyLock::new(|| TrustAnchor::new(CHAIN_ID.into(), PublicKey::from_secret(get_key()), 1, 100).unwrap());
/// The only proof that the corpus has a signature for.
static PROOF: LazyLock<FreshnessProof> = LazyLock::new(|| sign_proof(Hex([1; 32])));

fn get_key() -> &'static SecretScalar {
    &CHAIN.secrets[0].0.vote_key
}

fn sign_proof(nonce: Hex<32>) -> FreshnessProof {
    let message = HashedMessage::hash(&compute_freshness_digest(CHAIN_ID, &nonce.0, NEXT_HEIGHT));
    let signature = Hex(sign_message(get_key(), &message).to_bytes());
    FreshnessProof { nonce, path: Vec::new(), next_height: NEXT_HEIGHT, signature }
}

/// Only a signed freshness proof or client URL verifies, and each nonce of a valid query gets a proof that does.
pub fn check_progress(input: &[u8]) {
    for proof in parse_json::<Progress>(input).into_iter().flat_map(|progress| progress.proofs) {
        assert_eq!(proof.verify_signature(&ANCHOR), proof == *PROOF);
    }
    if let Ok(ClientUrls { client_urls }) = decode_bounded(input, |input| serde_json::from_slice(input)) {
        for signed in client_urls {
            let is_signed = signed.verify_signature(CHAIN_ID, &ANCHOR.get_group_public_key().to_bytes());
            assert!(!is_signed || signed.url == CLIENT_URL);
            assert!(!is_valid_client_url(&signed.url) || signed.url.matches(['/', '@', '?']).count() == 2);
        }
    }
    let Ok(query) = str::from_utf8(input) else { return };
    let Ok(request) = decode_bounded(input, |_| ProgressRequest::parse_query(query)) else { return };
    if let Some((_, query)) = request.format_target().split_once('?') {
        assert_eq!(ProgressRequest::parse_query(query).unwrap(), request);
    }
    let mut queue = ChallengeQueue::new(QueueLimits { batch_interval: Duration::ZERO, max_open_count: 1 });
    assert_eq!(queue.handle_request(&request), []);
    for root in queue.poll_request(Instant::now()).nonces {
        queue.record_proof(&sign_proof(root));
    }
    let proofs = queue.handle_request(&request);
    assert!(proofs.iter().all(|proof| proof.verify_signature(&ANCHOR)));
    let expected_nonces = request.nonces.iter().filter(|_| request.hop_count <= MAX_HOP_COUNT);
    assert!(proofs.iter().map(|proof| &proof.nonce).eq(expected_nonces));
}

/// A handshake's announcement encodes to its input, apart from the fields that other releases omit or append.
pub fn check_announcement(input: &[u8]) {
    let decode_prefix = |mut input: &[u8]| <Announcement as borsh::BorshDeserialize>::deserialize(&mut input);
    let Ok(announcement) = decode_bounded(input, decode_prefix) else { return };
    assert!([input, &[0; 4]].concat().starts_with(&borsh::to_vec(&announcement).unwrap()));
}

pub fn generate_seeds() -> Vec<Seed> {
    let progress = Progress { final_height: Some(6), proofs: vec![PROOF.clone()], ..Progress::default() };
    let client_url = SignedClientUrl::sign(CHAIN_ID, CLIENT_URL.into(), [2; 32], get_key());
    let request = ProgressRequest { nonces: (0..3).map(|index| Hex([index; 32])).collect(), hop_count: 2 };
    let announcement = (8u32, "0.4.0", Some(9u64), [0u8; 2], 5u64, 0u8, Some((CLIENT_URL, [3u8; 48])));
    vec![
        ("announcement", borsh::to_vec(&announcement).unwrap()),
        ("progress", serde_json::to_vec(&progress).unwrap()),
        ("progress", serde_json::to_vec(&ClientUrls { client_urls: vec![client_url] }).unwrap()),
        ("progress", request.format_target().split_once('?').unwrap().1.into()),
    ]
}
