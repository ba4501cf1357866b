//! The state that the tasks of one part share.

use std::{ops::Range, sync::OnceLock, time::Duration};

use anyhow::Result;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::{
    layout::{Layout, Server},
    status::Status,
};
use crate::{
    network::Source,
    record::{Recorder, get_time_ms},
    scenario::Scenario,
    schedule::{Schedule, derive_random},
};

/// The timeout of a request that a healthy server answers at once.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before a failed request is retried.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The highest certificate that this part has seen; all zero before the first.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "the fields are those of the certificate")]
pub struct Progress {
    pub height: u64,
    pub epoch: u64,
    pub block_hash: [u8; 32],
    pub transcript_root: [u8; 32],
    /// The number of handoffs that lead to the certificate's committee.
    pub handoff_count: u32,
}

/// See the module documentation.
pub struct Context {
    /// The scenario.
    pub scenario: Scenario,
    /// Its blocks.
    pub schedule: Schedule,
    /// Its hosts.
    pub layout: Layout,
    /// This part's host.
    pub address: String,
    /// The hex root of the committee after each number of handoffs.
    pub committee_roots: Vec<String>,
    /// This part's record.
    pub recorder: Recorder,
    /// The HTTP connection pool.
    pub http: reqwest::Client,
    /// When round 0 is due, once that is known.
    pub chain_start_ms: OnceLock<u64>,
    /// The highest certificate.
    pub progress: watch::Sender<Progress>,
    /// The most recent status of some honest member.
    pub status: watch::Sender<Option<Status>>,
}

impl Context {
    /// Returns the highest certificate that this part has seen.
    pub fn get_progress(&self) -> Progress {
        *self.progress.borrow()
    }

    /// Returns whether this part's host is the first of the hosts file.
    pub fn is_first_host(&self) -> bool {
        self.layout.addresses[0] == self.address
    }

    /// Returns the due time of `round`, once the start of the chain is known.
    pub fn get_due_ms(&self, round: u64) -> Option<u64> {
        Some(self.chain_start_ms.get()? + round * self.scenario.feed.round_interval_ms)
    }

    /// Returns the release time of the block of `height`, once the start of the chain is known.
    pub fn get_release_ms(&self, height: u64) -> Option<u64> {
        Some(self.chain_start_ms.get()? + self.schedule.get_slot(height)?.release_ms)
    }

    /// Returns the validators of the current committee and of the next roster.
    pub fn get_active_validators(&self) -> Range<u32> {
        let handoff_count = self.get_progress().handoff_count;
        self.layout.plan.get_committee(handoff_count).start
            ..self.layout.plan.get_committee(handoff_count + 1).end
    }

    /// Returns whether `server` is a relay, or a member that stays through the next handoff.
    pub fn is_server_staying(&self, server: &Server) -> bool {
        let (plan, handoff_count) = (&self.layout.plan, self.get_progress().handoff_count);
        let staying = plan.get_committee(handoff_count + 1).start..plan.get_committee(handoff_count).end;
        server.validator.is_none_or(|validator| staying.contains(&validator))
    }

    /// Selects an honest server at random. Each of `preferences` in turn narrows the choice, unless no
    /// server would remain.
    pub fn select_server(&self, random: u64, preferences: &[&dyn Fn(&Server) -> bool]) -> &Server {
        let mut candidates: Vec<&Server> = self.layout.servers.iter().collect();
        for is_preferred in preferences {
            if candidates.iter().any(|server| is_preferred(server)) {
                candidates.retain(|server| is_preferred(server));
            }
        }
        candidates[random as usize % candidates.len()]
    }

    /// Returns an endless, reproducible sequence of random numbers for the task `name` on this host.
    pub fn create_random_source(&self, name: &str) -> impl FnMut() -> u64 + use<> {
        let (seed, label) = (self.scenario.seed, format!("{}/{name}", self.address));
        let mut counter = 0;
        move || {
            counter += 1;
            derive_random(seed, &label, &[counter])
        }
    }

    /// Fetches and parses the JSON at `url`.
    pub async fn fetch_json<Value: DeserializeOwned>(&self, url: String) -> Result<Value> {
        let response = self.http.get(url).timeout(REQUEST_TIMEOUT).send().await?.error_for_status()?;
        Ok(serde_json::from_slice(&response.bytes().await?)?)
    }
}

/// Returns a connection pool, which connects from the address of `source` if there is one.
pub fn build_http_client(source: Option<Source>) -> Result<reqwest::Client> {
    let address = source.map(|source| source.get_address().into());
    Ok(reqwest::Client::builder().no_proxy().pool_max_idle_per_host(4).local_address(address).build()?)
}

/// Sleeps until the Unix time `time_ms`.
pub async fn sleep_until_ms(time_ms: u64) {
    tokio::time::sleep(Duration::from_millis(time_ms.saturating_sub(get_time_ms()))).await;
}
