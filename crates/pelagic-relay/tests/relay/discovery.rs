//! Which addresses an upstream can make a relay connect to (U6).

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering};

use pelagic_certificate::compute_committee_root;
use pelagic_crypto::bls::PublicKey;
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_progress::{CLIENT_URLS_PATH, ClientUrls, SignedClientUrl};

use super::*;

fn create_vote_key(index: u8) -> SecretScalar {
    SecretScalar::generate(&mut RandomGenerator::from_seed([index; 32]))
}

fn sign_url(chain_id: &str, url: &str, member: u8, signer: u8) -> SignedClientUrl {
    SignedClientUrl::sign(chain_id, url.into(), [member; 32], &create_vote_key(signer))
}

/// Returns the document of epoch 0 with the members `indices`, and its root.
fn build_epoch(indices: std::ops::Range<u8>) -> (Value, [u8; 32]) {
    build_epoch_at(indices, "127.0.0.1:1")
}

/// Each member has the peer address `address`, to which a relay never connects.
fn build_epoch_at(indices: std::ops::Range<u8>, address: &str) -> (Value, [u8; 32]) {
    let (members, encodings): (Vec<_>, Vec<_>) = indices
        .map(|index| {
            let vote_key = PublicKey::from_secret(&create_vote_key(index)).to_bytes();
            let member = json!({
                "address": address,
                "vote_key": encode_hex(&vote_key),
                "proof_of_possession": encode_hex(&[0; 48]),
                "transport_key": encode_hex(&[index; 32]),
                "authentication_key": encode_hex(&[0; 48]),
            });
            (
                member,
                [
                    &(address.len() as u32).to_le_bytes()[..],
                    address.as_bytes(),
                    &vote_key,
                    &[0; 48],
                    &[index; 32],
                    &[0; 48],
                ]
                .concat(),
            )
        })
        .unzip();
    let root = compute_committee_root(encodings);
    let document = json!({
        "epoch": 0, "first_height": 1, "handoff_height": 100, "committee_root": encode_hex(&root),
        "members": members, "ceremonies": [],
    });
    (document, root)
}

/// Starts an upstream of a chain with the members 0 to 5, which serves `epoch` and `client_urls`.
fn start_upstream(epoch: Value, client_urls: Vec<SignedClientUrl>) -> MockServer {
    start_changing_upstream(epoch, move || client_urls.clone())
}

fn start_changing_upstream(
    epoch: Value,
    list_urls: impl Fn() -> Vec<SignedClientUrl> + Send + Sync + 'static,
) -> MockServer {
    let mut chain = CHAIN.clone();
    chain.committee_root = build_epoch_at(0..6, epoch["members"][0]["address"].as_str().unwrap()).1;
    MockServer::start(move |target| match target {
        CLIENT_URLS_PATH => {
            MockResponse::from_body(json!(ClientUrls { client_urls: list_urls() }).to_string())
        }
        "/v1/epochs/0" => MockResponse::from_body(epoch.to_string()),
        _ if target.starts_with(PROGRESS_PATH) => build_progress_response(target, 1),
        _ if target.contains("stream") => build_idle_stream(),
        _ => MockResponse::from_body(chain.sign_height(1).encode()),
    })
}

fn start_counting_server() -> (MockServer, Arc<AtomicUsize>) {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&request_count);
    let server = MockServer::start(move |_| {
        counter.fetch_add(1, Ordering::Relaxed);
        MockResponse::from_status(502, b"")
    });
    (server, request_count)
}

#[test]
fn connects_only_on_request_and_only_to_urls_that_a_certified_member_has_signed() {
    let [(vouched, vouched_count), (other, other_count)] = [(); 2].map(|()| start_counting_server());
    let chain_id = CHAIN.anchor.get_chain_id();
    let listing = start_upstream(
        build_epoch(0..6).0,
        vec![
            sign_url(chain_id, &vouched.url, 0, 0),
            SignedClientUrl { url: other.url.clone(), ..sign_url(chain_id, &vouched.url, 1, 1) },
            sign_url(chain_id, &other.url, 2, 9),
            sign_url("other-chain", &other.url, 3, 3),
            sign_url(chain_id, &format!("{}/admin", other.url), 4, 4),
            sign_url(chain_id, &other.url.replace("//", "//user:password@"), 5, 5),
            sign_url(chain_id, &other.url, 9, 9),
        ],
    );
    let other_committee = start_upstream(build_epoch(6..12).0, vec![sign_url(chain_id, &other.url, 9, 9)]);
    let (directory, upstream_urls) = (TempDir::new().unwrap(), [&*listing.url, &other_committee.url]);
    let relay = RunningRelay::start_ready(directory.path().join("default"), &upstream_urls);
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(vouched_count.load(Ordering::Relaxed), 0);
    drop(relay);
    let options = build_options(&directory.path().join("discovering"), &upstream_urls);
    let _relay =
        RunningRelay::start_with(&RelayOptions { discover_validators: NonZeroUsize::new(10), ..options });
    wait_until(|| vouched_count.load(Ordering::Relaxed) > 20);
    assert_eq!(other_count.load(Ordering::Relaxed), 0);
}

#[test]
fn asks_again_after_a_partial_list() {
    let [(first, first_count), (second, second_count)] = [(); 2].map(|()| start_counting_server());
    let urls = [(&first, 0), (&second, 1)]
        .map(|(server, index)| sign_url(CHAIN.anchor.get_chain_id(), &server.url, index, index));
    let listing = start_changing_upstream(build_epoch(0..6).0, move || {
        urls[..=first_count.load(Ordering::Relaxed).min(1)].to_vec()
    });
    let directory = TempDir::new().unwrap();
    let options = build_options(directory.path(), &[&listing.url]);
    let _relay =
        RunningRelay::start_with(&RelayOptions { discover_validators: NonZeroUsize::new(3), ..options });
    wait_until(|| second_count.load(Ordering::Relaxed) > 0);
}

#[test]
fn keeps_a_discovered_upstream_whose_page_outlasts_its_trial() {
    let page: Vec<u8> =
        CHAIN.sign_range(1..=99).iter().flat_map(|certificate| certificate.encode()).collect();
    let slow = MockServer::start(move |target| match target {
        _ if target.starts_with(PROGRESS_PATH) => build_progress_response(target, 100),
        _ if target.contains("stream") => build_idle_stream(),
        _ if target.contains("limit=") => {
            MockResponse::from_body(&page).send_in_parts(page.len() / 20, Duration::from_millis(250))
        }
        _ => MockResponse::from_body(CHAIN.sign_height(100).encode()),
    });
    let (stopped, directory) = (start_counting_server().0, TempDir::new().unwrap());
    let candidates = json!({"epoch": 0, "urls": [slow.url], "scope": "loopback"});
    std::fs::write(directory.path().join("validators-v1.json"), candidates.to_string()).unwrap();
    let options = build_options(directory.path(), &[&stopped.url]);
    let relay =
        RunningRelay::start_with(&RelayOptions { discover_validators: NonZeroUsize::new(1), ..options });
    wait_until(|| relay.fetch_latest_height() == 100);
}

#[test]
fn member_of_a_remote_committee_cannot_name_a_service_of_the_relays_host() {
    let (service, request_count) = start_counting_server();
    for peer_address in ["192.0.2.1:1", "10.0.0.1:1"] {
        let urls = [(service.url.clone(), 0), (service.url.replace("127.0.0.1", "localhost"), 1)]
            .map(|(url, index)| sign_url(CHAIN.anchor.get_chain_id(), &url, index, index));
        let listing = start_upstream(build_epoch_at(0..6, peer_address).0, urls.to_vec());
        let directory = TempDir::new().unwrap();
        let options = build_options(directory.path(), &[&listing.url]);
        let relay =
            RunningRelay::start_with(&RelayOptions { discover_validators: NonZeroUsize::new(3), ..options });
        wait_until(|| directory.path().join("validators-v1.json").exists());
        wait_until(|| fetch_metric(&relay.url, "pelagic_relay_upstream_errors_total") >= 12);
        assert_eq!(request_count.load(Ordering::Relaxed), 0);
    }
}

#[test]
fn follows_the_loopback_validators_that_release_0_4_has_stored() {
    let (validator, stopped, directory) =
        (start_origin(3), start_counting_server().0, TempDir::new().unwrap());
    let candidates = json!({"epoch": 0, "urls": [validator.url]});
    std::fs::write(directory.path().join("validators-v1.json"), candidates.to_string()).unwrap();
    let options = build_options(directory.path(), &[&stopped.url]);
    let relay =
        RunningRelay::start_with(&RelayOptions { discover_validators: NonZeroUsize::new(1), ..options });
    wait_until(|| relay.fetch_latest_height() == 3);
}
