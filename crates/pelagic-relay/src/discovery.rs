//! Replaces upstreams that have left the chain by current validators (U6).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_client::Endpoint;
use pelagic_files::replace_file;
use pelagic_progress::{CLIENT_URLS_PATH, ClientUrls, Hex, SignedClientUrl, is_valid_client_url};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::disk::access_disk;
use crate::epochs::{find_committee_root, validate_document};
use crate::freshness::UpstreamId;
use crate::store::Store;
use crate::upstream::Upstream;

pub(crate) const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// An upstream is replaced after this long without a live claim, which is before the relay becomes unready.
const MAX_LIVE_AGE: Duration = Duration::from_secs(2);
/// How long a new upstream may take to become live.
const TRIAL_DURATION: Duration = Duration::from_secs(3);
/// The time between two requests for the client URLs within an epoch: after a success, and after a failure.
const REFRESH_INTERVALS: (Duration, Duration) = (Duration::from_secs(600), Duration::from_secs(10));
/// Limits both downloads of one refresh together.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);
/// How many random URLs of one answer are verified.
const SAMPLE_SIZE: usize = 32;
const MAX_CANDIDATE_COUNT: usize = 256;
/// It lets a relay start after all of its configured upstreams have left.
const CANDIDATES_FILE: &str = "validators-v1.json";

pub(crate) struct Discovery {
    /// How many upstreams should be live.
    target_count: usize,
    path: PathBuf,
    candidates: Mutex<Candidates>,
}

/// URLs that members of `epoch` have signed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Candidates {
    epoch: u64,
    urls: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Member {
    transport_key: Hex<32>,
    vote_key: Hex<96>,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Live,
    OnTrial,
    Failed,
}

#[derive(Debug, PartialEq)]
enum Change {
    Add,
    Remove(UpstreamId),
}

/// Returns the next step toward `target_count` live upstreams. Each of `upstreams` says whether it was discovered.
fn decide_change(upstreams: &[(UpstreamId, bool, Health)], target_count: usize) -> Option<Change> {
    let count_upstreams = |expected| upstreams.iter().filter(|(.., health)| *health == expected).count();
    let has_surplus = count_upstreams(Health::Live) > target_count;
    let mut discovered = upstreams.iter().filter(|(_, is_discovered, _)| *is_discovered);
    match discovered
        .clone()
        .find(|(.., health)| *health == Health::Failed)
        .or(discovered.next_back().filter(|_| has_surplus))
    {
        Some((id, ..)) => Some(Change::Remove(*id)),
        None => (upstreams.len() - count_upstreams(Health::Failed) < target_count).then_some(Change::Add),
    }
}

impl Discovery {
    /// A missing or corrupt file of candidates is ignored, since the upstreams supply them again.
    pub(crate) fn open(data_directory: &Path, target_count: usize) -> Self {
        let path = data_directory.join(CANDIDATES_FILE);
        let candidates = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self { target_count, path, candidates: Mutex::new(candidates.unwrap_or_default()) }
    }

    /// Removes the discovered upstreams that have failed or are surplus. Returns a new one, if one is needed.
    pub(crate) fn update_upstreams(&self, store: &Store, now: Instant) -> Option<Arc<Upstream>> {
        let describe_upstream = |upstream: &Arc<Upstream>| {
            let health = match store.freshness.lock().is_live_within(upstream.id, MAX_LIVE_AGE, now) {
                true => Health::Live,
                false if now < upstream.added_at + TRIAL_DURATION && !upstream.has_failed() => {
                    Health::OnTrial
                }
                false => Health::Failed,
            };
            (upstream.id, upstream.is_discovered, health)
        };
        let upstreams = store.upstreams.list_upstreams();
        let mut descriptions = Vec::from_iter(upstreams.iter().map(describe_upstream));
        while let Change::Remove(id) = decide_change(&descriptions, self.target_count)? {
            descriptions.retain(|(other, ..)| *other != id);
            store.upstreams.remove_upstream(id);
            store.freshness.lock().remove_upstream(id);
        }
        let candidates = self.candidates.lock();
        let endpoints = candidates.urls.iter().filter_map(|url| url.parse::<Endpoint>().ok());
        let is_unused = |endpoint: &Endpoint| {
            upstreams.iter().all(|upstream| upstream.endpoint.to_string() != endpoint.to_string())
        };
        let endpoint = fastrand::choice(Vec::from_iter(endpoints.filter(is_unused)))?;
        Some(store.upstreams.add_upstream(endpoint, true))
    }

    /// Learns the client URLs that `upstream` knows, in each epoch and at intervals.
    pub(crate) async fn collect_candidates(&self, store: &Store, upstream: &Upstream) -> Infallible {
        let mut next_refresh = None;
        loop {
            let final_height = store.freshness.lock().get_final_height();
            if let Some(epoch) =
                final_height.and_then(|height| store.history.get_anchor().compute_epoch(height))
                && upstream.is_connected()
                && next_refresh
                    .is_none_or(|(known_epoch, time)| epoch != known_epoch || Instant::now() >= time)
            {
                let urls = timeout(REFRESH_TIMEOUT, fetch_verified_urls(store, upstream, epoch)).await;
                let urls = urls.ok().flatten().unwrap_or_default();
                let interval = if urls.is_empty() { REFRESH_INTERVALS.1 } else { REFRESH_INTERVALS.0 };
                next_refresh = Some((epoch, Instant::now() + interval));
                self.record_candidates(epoch, urls).await;
            }
            sleep(UPDATE_INTERVAL).await;
        }
    }

    /// An upstream can only add to the candidates of an epoch, so a dishonest one hides none of another's.
    async fn record_candidates(&self, epoch: u64, urls: Vec<String>) {
        let contents = {
            let mut candidates = self.candidates.lock();
            if urls.is_empty() || epoch < candidates.epoch {
                return;
            }
            if epoch > candidates.epoch {
                *candidates = Candidates { epoch, urls: BTreeSet::new() };
            }
            let free_count = MAX_CANDIDATE_COUNT.saturating_sub(candidates.urls.len());
            candidates.urls.extend(urls.into_iter().take(free_count));
            serde_json::to_vec(&*candidates).expect("strings and integers serialize")
        };
        // Two writers would share a temporary file.
        static WRITE_LOCK: Mutex<()> = Mutex::new(());
        let path = self.path.clone();
        let write = move || {
            let _guard = WRITE_LOCK.lock();
            replace_file(&path, &contents)
        };
        if let Ok(Err(error)) = access_disk(write).await {
            tracing::warn!(%error, "cannot store the discovered validators");
        }
    }
}

/// Returns a sample of the URLs of `upstream` that members of the certified committee of `epoch` have signed.
async fn fetch_verified_urls(store: &Store, upstream: &Upstream, epoch: u64) -> Option<Vec<String>> {
    let document = upstream.endpoint.fetch_json(CLIENT_URLS_PATH, REFRESH_TIMEOUT).await.ok()?;
    let mut urls =
        ClientUrls::deserialize(document).ok().filter(|urls| !urls.client_urls.is_empty())?.client_urls;
    let document =
        upstream.endpoint.fetch_json(&format!("/v1/epochs/{epoch}"), REFRESH_TIMEOUT).await.ok()?;
    let history = Arc::clone(&store.history);
    let root = access_disk(move || find_committee_root(&history, epoch)).await.ok()?.ok()??;
    let anchor = store.history.get_anchor().clone();
    let verify_urls = move || {
        validate_document(&document, &anchor, epoch).filter(|claimed_root| *claimed_root == root)?;
        let members = Vec::<Member>::deserialize(&document["members"]).ok()?;
        let mut vote_keys =
            BTreeMap::from_iter(members.iter().map(|member| (member.transport_key, member.vote_key)));
        fastrand::shuffle(&mut urls);
        // Each member counts once, so a dishonest one cannot fill the sample.
        let signed = urls.into_iter().filter_map(|url| Some((vote_keys.remove(&url.transport_key)?, url)));
        let is_valid = |(vote_key, url): &(Hex<96>, SignedClientUrl)| {
            is_valid_client_url(&url.url) && url.verify_signature(anchor.get_chain_id(), &vote_key.0)
        };
        Some(signed.take(SAMPLE_SIZE).filter(is_valid).map(|(_, url)| url.url).collect())
    };
    spawn_blocking(verify_urls).await.ok()?
}

#[cfg(test)]
mod tests {
    use super::Health::{Failed, Live, OnTrial};
    use super::*;

    #[test]
    fn keeps_the_target_count_and_never_removes_a_configured_upstream() {
        for (configured, discovered, expected) in [
            (&[Live, Live][..], &[][..], None),
            (&[Live, Live, Live], &[], None),
            (&[Live, OnTrial], &[], None),
            (&[Live, Failed], &[], Some(Change::Add)),
            (&[Live, Failed], &[OnTrial], None),
            (&[Failed, Failed], &[Failed, Live], Some(Change::Remove(2))),
            (&[Live, Live], &[OnTrial], None),
            (&[Live, Failed], &[Live, Live], Some(Change::Remove(3))),
        ] {
            let upstreams = configured.iter().chain(discovered).enumerate();
            let upstreams =
                Vec::from_iter(upstreams.map(|(id, health)| (id, id >= configured.len(), *health)));
            assert_eq!(decide_change(&upstreams, 2), expected);
        }
    }
}
