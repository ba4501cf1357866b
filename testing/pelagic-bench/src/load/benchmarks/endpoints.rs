//! The Rust client with one healthy endpoint, among stale, slow, silent and forging ones.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pelagic_client::{Client, ClientOptions};
use pelagic_test_support::{MockResponse, MockServer, Origin, TestChain, fetch_url};

use crate::load::processes::create_runtime;

const SLOW_DELAY: Duration = Duration::from_secs(2);
const CALLS: [&str; 4] = ["watch", "get_certificate", "get_range", "get_latest"];

pub fn run_benchmark() -> Result<()> {
    let chain = TestChain::new(1, 400);
    let [stale, healthy] = [1, 120].map(|last_height| {
        let origin = Origin::start(&chain.anchor);
        origin.publish_certificates(&chain.sign_range(1..=last_height));
        origin
    });
    let stale_url = stale.url.clone();
    let slow = MockServer::start(move |target| {
        std::thread::sleep(SLOW_DELAY);
        if target.contains("stream") {
            return MockResponse::from_events([]);
        }
        let response = fetch_url(format!("{stale_url}{target}"));
        MockResponse::from_status(response.status, &response.body)
    });
    let silent = MockServer::start(|_| MockResponse::from_silence());
    let forged = TestChain::new(2, 400).sign_height(999).encode();
    let forging = MockServer::start(move |_| MockResponse::from_body(&forged));
    let create_client = |bad_count: usize, healthy_index: usize| -> Result<Client> {
        let bad_urls = [&stale.url, &slow.url, &silent.url, &forging.url];
        let mut urls: Vec<_> = bad_urls.into_iter().cycle().take(bad_count).collect();
        urls.insert(healthy_index, &healthy.url);
        let endpoints = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
        Ok(Client::new(chain.anchor.clone(), endpoints, ClientOptions::default())?)
    };
    let mut delays = CALLS.map(|_| Vec::new());
    create_runtime()?.block_on(async {
        let mut watcher = create_client(4, 4)?.watch(Some(121));
        for expected in chain.sign_range(121..=140) {
            let height = expected.body.height;
            healthy.publish_certificates(std::slice::from_ref(&expected));
            for (call, delays) in CALLS.into_iter().zip(&mut delays) {
                // A new client knows nothing about its endpoints, which is the worst case.
                let (client, start) = (create_client(4, 4)?, Instant::now());
                let certificate = match call {
                    "watch" => Some(watcher.next_certificate().await?),
                    "get_certificate" => client.get_certificate(height).await?,
                    "get_range" => client.get_range(height - 99, 100).await?.pop(),
                    _ => Some(client.get_latest().await?),
                };
                delays.push(start.elapsed());
                ensure!(certificate.as_ref() == Some(&expected), "{call} did not return height {height}");
            }
        }
        for bad_count in [4, 16, 64, 256] {
            let mut durations = Vec::new();
            for healthy_index in [0, bad_count / 2, bad_count] {
                let (client, start) = (create_client(bad_count, healthy_index)?, Instant::now());
                ensure!(
                    client.get_latest().await?.body.height == 140,
                    "get_latest did not return height 140"
                );
                durations.push(start.elapsed());
            }
            println!("get_latest, listed first, in the middle and last of {bad_count} bad: {durations:.0?}");
        }
        Ok(())
    })?;
    for (call, mut delays) in CALLS.into_iter().zip(delays) {
        delays.sort();
        println!("{call}: median {:.0?}, maximum {:.0?}", delays[delays.len() / 2], delays[delays.len() - 1]);
    }
    Ok(())
}
