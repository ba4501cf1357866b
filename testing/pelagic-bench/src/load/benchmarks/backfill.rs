//! A new relay process fetches, verifies and stores a whole history.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pelagic_test_support::{Origin, TestChain, fetch_metric};

use crate::load::processes::{RelayProcess, fetch_json, find_pelagic_binary, measure_usage};

const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct BackfillOptions {
    /// The number of certificates, each of a committee of 400
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    heights: u64,
    /// The relay's loopback port
    #[arg(long, default_value_t = 24_000)]
    port: u16,
}

pub fn run_benchmark(options: &BackfillOptions) -> Result<()> {
    let chain = TestChain::new(1, 400);
    let (origin, _) = Origin::start_validator(&chain);
    let chunk_size = options.heights.div_ceil(std::thread::available_parallelism()?.get() as u64);
    std::thread::scope(|scope| {
        for first in (1..=options.heights).step_by(chunk_size as usize) {
            let (chain, origin, last) = (&chain, &origin, options.heights.min(first + chunk_size - 1));
            scope.spawn(move || origin.publish_certificates(&chain.sign_range(first..=last)));
        }
    });
    origin.history.sync()?;
    let directory = tempfile::tempdir()?;
    let anchor_path = directory.path().join("anchor.json");
    std::fs::write(&anchor_path, chain.anchor.to_json())?;

    let mut command = Command::new(find_pelagic_binary()?);
    command.arg("relay");
    let start = Instant::now();
    let upstream_urls = [origin.url.clone()];
    let relay = RelayProcess::start(
        command,
        &anchor_path,
        &directory.path().join("relay"),
        options.port,
        &upstream_urls,
    )?;
    relay.wait_for_path(&format!("/v1/certificates/{}", options.heights))?;
    while fetch_metric(&relay.url, "pelagic_http_missing_heights") > 0 {
        ensure!(start.elapsed() < TIMEOUT, "backfill did not finish within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
    let (seconds, cpu_seconds) =
        (start.elapsed().as_secs_f64(), measure_usage([relay.process.get_pid()])?.cpu_seconds);
    relay.wait_until_ready()?;
    let latest_height = fetch_json(&relay.url, "/v1/certificates/latest")?["height"].take();
    ensure!(
        latest_height == options.heights,
        "latest height is {latest_height}; expected {}",
        options.heights
    );
    let height_count = options.heights as f64;
    println!("backfill of {height_count} heights: {seconds:.2} s, {:.0} heights/s", height_count / seconds);
    println!("backfill per core: {:.0} heights/s", height_count / cpu_seconds);
    Ok(())
}
