//! Catching up through the configured relays, for a node whose known peers may all have left.
//!
//! Relays are untrusted: the protocol verifies the certificate against the trust anchor, and uses the
//! committee only if a certificate names its root.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::decode_hex;
use pelagic_client::Endpoint;
use pelagic_progress::PROGRESS_PATH;
use pelagic_protocol::{Committee, Input, PublicIdentity, State};
use serde::Deserialize;

use crate::runtime::commands::{DriverHandle, Stopped};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How many polls in a row may find the same final height before the node counts as behind.
const MAX_STALLED_POLLS: u32 = 10;

#[derive(Deserialize)]
struct CertificateResponse {
    epoch: u64,
    encoded: String,
}

#[derive(Deserialize)]
struct EpochResponse {
    members: Vec<PublicIdentity>,
}

/// Polls `relay` while the node is recovering or its final height has stalled. A retired node stops.
pub(crate) async fn poll_relay(relay: Endpoint, driver: DriverHandle) -> Result<(), Stopped> {
    let (mut last_committee, mut last_height, mut stalled_polls) = (None, None, 0u32);
    loop {
        let status = driver.get_status().await?;
        stalled_polls = if status.final_height == last_height { stalled_polls.saturating_add(1) } else { 0 };
        last_height = status.final_height;
        let is_stalled = stalled_polls >= MAX_STALLED_POLLS && status.state != State::Retired;
        if status.state != State::Recovering && !is_stalled {
            last_committee = None;
        } else if let Err(error) = fetch_latest(&relay, &driver, &mut last_committee).await {
            tracing::warn!(%relay, %error, "cannot catch up from a relay");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A relay that has started without a quorum withholds `latest`. That quorum may need this node, which any height helps.
async fn fetch_highest_certificate(
    relay: &Endpoint,
) -> Result<CertificateResponse, Box<dyn Error + Send + Sync>> {
    let response = match relay.fetch_json("/v1/certificates/latest", REQUEST_TIMEOUT).await {
        Err(error) if error.get_code() == Some("catching_up") => {
            let progress = relay.fetch_json(PROGRESS_PATH, REQUEST_TIMEOUT).await?;
            let height = progress["final_height"].as_u64().ok_or(error)?;
            relay.fetch_json(&format!("/v1/certificates/{height}"), REQUEST_TIMEOUT).await?
        }
        result => result?,
    };
    Ok(serde_json::from_value(response)?)
}

async fn fetch_latest(
    relay: &Endpoint,
    driver: &DriverHandle,
    last_committee: &mut Option<Arc<Committee>>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let CertificateResponse { epoch, encoded } = fetch_highest_certificate(relay).await?;
    driver.deliver_input(Input::FinalCertificate(decode_hex(&encoded)?));
    let response = relay.fetch_json(&format!("/v1/epochs/{epoch}"), REQUEST_TIMEOUT).await?;
    let EpochResponse { members } = serde_json::from_value(response)?;
    let committee = match last_committee.take() {
        Some(committee) if committee.get_members() == members => committee,
        _ => Arc::new(tokio::task::spawn_blocking(|| Committee::new(members)).await??),
    };
    driver.deliver_input(Input::CommitteeHint(last_committee.insert(committee).clone()));
    Ok(())
}
