//! The source of a relay tree's certificates.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use pelagic_certificate::TrustAnchor;
use pelagic_test_support::{Origin, TestChain};
use serde_json::Value;

use crate::load::clients::{compute_time_until, get_unix_microseconds};
use crate::load::processes::{ChildProcess, fetch_json, find_pelagic_binary, start_server};

pub struct Source {
    pub url: String,
    pub anchor: TrustAnchor,
    pub genesis_time_ms: i64,
    pub round_interval_ms: i64,
    _devnet: Option<ChildProcess>,
    signer: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Source {
    /// Starts a devnet, and waits until its first node serves a certificate.
    pub fn start_devnet(
        directory: &Path,
        validator_count: u16,
        base_port: u16,
        round_interval_ms: i64,
    ) -> Result<Self> {
        let mut command = Command::new(find_pelagic_binary()?);
        command.arg("devnet").arg("--directory").arg(directory).args(["--epoch-length", "43200"]);
        command.args(["--validators", &validator_count.to_string(), "--base-port", &base_port.to_string()]);
        command.args(["--round-interval-ms", &round_interval_ms.to_string()]);
        let log_path = directory.with_extension("log");
        let (devnet, (url, description)) = start_server(&mut command, &log_path, || {
            let description: Value =
                serde_json::from_slice(&fs::read(directory.join("devnet.json")).ok()?).ok()?;
            let url = description["nodes"][0]["client_url"].as_str()?.to_owned();
            description["genesis_time_ms"].as_i64()?;
            fetch_json(&url, "/v1/certificates/latest").ok().map(|_| (url, description))
        })?;
        let get_setting =
            |name: &str| description[name].as_i64().with_context(|| format!("devnet.json has no {name}"));
        Ok(Self {
            url,
            anchor: TrustAnchor::parse(&fs::read(directory.join("anchor.json"))?)?,
            genesis_time_ms: get_setting("genesis_time_ms")?,
            round_interval_ms: get_setting("round_interval_ms")?,
            _devnet: Some(devnet),
            signer: None,
        })
    }

    /// Returns the due time of the first round at or after `time_ms`. The server is idle then.
    pub fn find_round_start_ms(&self, time_ms: i64) -> i64 {
        time_ms + (self.genesis_time_ms - time_ms).rem_euclid(self.round_interval_ms)
    }

    /// Starts a server with 2,000 heights, which signs another in nearly every round.
    pub fn start_synthetic(round_interval_ms: i64) -> Self {
        let initial_height = 2000;
        let chain = TestChain::new(1, 400);
        let (origin, _) = Origin::start_validator(&chain);
        origin.publish_certificates(&chain.sign_range(1..=initial_height));
        let compute_offset_ms = move |height| TestChain::compute_round(height) as i64 * round_interval_ms;
        let genesis_time_ms = get_unix_microseconds() / 1000 - compute_offset_ms(initial_height);
        let (url, anchor) = (origin.url.clone(), chain.anchor.clone());
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let signer = std::thread::spawn(move || {
            for height in initial_height + 1..u64::MAX {
                let certificate = chain.sign_height(height);
                let delay = compute_time_until((genesis_time_ms + compute_offset_ms(height)) * 1000);
                if stop_receiver.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
                origin.publish_certificates(&[certificate]);
            }
        });
        Self {
            url,
            anchor,
            genesis_time_ms,
            round_interval_ms,
            _devnet: None,
            signer: Some((stop_sender, signer)),
        }
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if let Some((stop_sender, signer)) = self.signer.take() {
            drop(stop_sender);
            let _ = signer.join();
        }
    }
}
