//! Reads validators' `/v1/status`.

use std::time::Duration;

use futures_util::future::join_all;
use pelagic_client::Endpoint;
use pelagic_protocol::{CeremonyReport, State};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::time::sleep;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The fields of a status that every release has. `Ceremony` selects the fields of `ceremony`.
#[derive(Deserialize)]
#[allow(missing_docs, reason = "the fields are those of the client API")]
pub struct Status<Ceremony = CeremonyReport> {
    pub state: State,
    pub final_height: Option<u64>,
    pub epoch: u64,
    pub epoch_length: u64,
    pub member_index: Option<u16>,
    pub has_share: bool,
    pub collector_index: u16,
    /// Empty for version 0.1.
    #[serde(default)]
    pub collector_indices: Vec<u16>,
    pub sealed_epoch: Option<u64>,
    pub missing_height_count: u64,
    pub ceremony: Option<Ceremony>,
}

/// Returns the status of the validator at `endpoint`.
pub async fn fetch_status<Ceremony: DeserializeOwned>(
    endpoint: &Endpoint,
) -> anyhow::Result<Status<Ceremony>> {
    Ok(serde_json::from_value(endpoint.fetch_json("/v1/status", STATUS_TIMEOUT).await?)?)
}

/// Returns whether the validator at `endpoint` answers and is in `state`.
pub async fn has_state(endpoint: &Endpoint, state: State) -> bool {
    fetch_status::<IgnoredAny>(endpoint).await.is_ok_and(|status| status.state == state)
}

/// Polls at `interval` until none of the validators at `endpoints` reports that it lacks a share.
pub async fn wait_for_shares(endpoints: &[Endpoint], interval: Duration) {
    for endpoint in endpoints {
        while fetch_status::<IgnoredAny>(endpoint).await.is_ok_and(|status| !status.has_share) {
            sleep(interval).await;
        }
    }
}

/// Returns each of `leavers`, and whether it reports that it has erased its secrets.
pub async fn poll_retirements(leavers: Vec<(u32, Endpoint)>) -> Vec<(u32, bool)> {
    // An async closure here can crash an incremental build of rustc 1.95.
    let poll_leaver =
        |(validator, endpoint)| async move { (validator, has_state(&endpoint, State::Retired).await) };
    join_all(leavers.into_iter().map(poll_leaver)).await
}

/// Passes one validator's status to `handle_status` every `interval`, without end. It calls
/// `select_endpoint` at the start, and whenever that validator stops answering or taking part.
pub async fn poll_statuses<Ceremony: DeserializeOwned>(
    interval: Duration,
    mut select_endpoint: impl FnMut() -> Endpoint,
    mut handle_status: impl FnMut(&Endpoint, Status<Ceremony>),
) {
    let mut endpoint = select_endpoint();
    loop {
        match fetch_status(&endpoint).await {
            Ok(status) if matches!(status.state, State::Genesis | State::Active) => {
                handle_status(&endpoint, status)
            }
            _ => endpoint = select_endpoint(),
        }
        sleep(interval).await;
    }
}
