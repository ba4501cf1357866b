//! Replaces upstreams that have left the chain by current validators (U6).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::IpAddr;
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

use crate::address_scope::{CommitteeScope, resolve_committee_scope};
use crate::disk::access_disk;
use crate::epochs::{find_last_body, validate_document};
use crate::freshness::UpstreamId;
use crate::store::Store;
use crate::upstream::Upstream;

pub(crate) const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// An upstream is replaced after this long without a live claim, which is before the relay becomes unready.
const MAX_LIVE_AGE: Duration = Duration::from_secs(2);
/// How long a new upstream may take to become live.
const TRIAL_DURATION: Duration = Duration::from_secs(3);
/// While upstreams download missed heights, another is tried this often. So a slow one cannot keep a fast one out.
const HEDGE_INTERVAL: Duration = Duration::from_secs(10);
/// A node lists only its connected peers, so an answer with fewer URLs may be partial.
const MIN_COMPLETE_COUNT: usize = SAMPLE_SIZE / 2;
/// The time between two requests for the client URLs within an epoch: after a complete answer, and after any other.
const REFRESH_INTERVALS: (Duration, Duration) = (Duration::from_secs(600), Duration::from_secs(10));
/// Limits both downloads of one refresh together.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(30);
/// The shortest time between two warnings about a skipped validator.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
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
    last_addition_time: Mutex<Instant>,
    last_warning_time: Arc<Mutex<Option<Instant>>>,
}

/// URLs that members of `epoch` have signed, and earlier ones if those are few.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Candidates {
    epoch: u64,
    urls: BTreeSet<String>,
    /// That of the committee. Releases up to 0.4.0 stored none.
    scope: Option<CommitteeScope>,
}

/// An upstream's last answer that was verified. The same one needs no further download of the epoch's document.
struct Listing {
    epoch: u64,
    time: Instant,
    urls: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Member {
    address: String,
    transport_key: Hex<32>,
    vote_key: Hex<96>,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Live,
    OnTrial,
    /// It downloads missed heights, or has just done so. A page fails once it stops progressing.
    Downloading,
    Failed,
}

#[derive(Debug, PartialEq)]
enum Change {
    Add,
    Remove(UpstreamId),
}

/// Returns the next step toward `target_count` live upstreams. Each of `upstreams` says whether it was discovered.
fn decide_change(
    upstreams: &[(UpstreamId, bool, Health)],
    target_count: usize,
    is_hedge_due: bool,
) -> Option<Change> {
    let count_upstreams = |expected| upstreams.iter().filter(|(.., health)| *health == expected).count();
    let [live_count, trial_count, download_count] =
        [Health::Live, Health::OnTrial, Health::Downloading].map(count_upstreams);
    let find_newest = |is_removable: &dyn Fn(Health) -> bool| {
        upstreams.iter().rfind(|(_, is_discovered, health)| *is_discovered && is_removable(*health))
    };
    let removal = find_newest(&|health| health == Health::Failed)
        .or(find_newest(&|health| {
            health == Health::Downloading && live_count + download_count > target_count
        }))
        .or(find_newest(&|_| live_count > target_count));
    let counted_download_count = download_count.saturating_sub(is_hedge_due.into());
    match removal {
        Some((id, ..)) => Some(Change::Remove(*id)),
        None => (live_count + trial_count + counted_download_count < target_count).then_some(Change::Add),
    }
}

impl Candidates {
    /// A new epoch's URLs replace the earlier ones, but a partial answer only as many as it has.
    fn add_urls(&mut self, epoch: u64, urls: Vec<String>) {
        if epoch > self.epoch {
            let kept_count = self.urls.len().min(MIN_COMPLETE_COUNT).saturating_sub(urls.len());
            let unlisted = std::mem::take(&mut self.urls).into_iter().filter(|url| !urls.contains(url));
            (self.epoch, self.urls) =
                (epoch, BTreeSet::from_iter(fastrand::choose_multiple(unlisted, kept_count)));
        }
        let free_count = MAX_CANDIDATE_COUNT.saturating_sub(self.urls.len());
        self.urls.extend(urls.into_iter().take(free_count));
    }
}

impl Discovery {
    /// A missing or corrupt file of candidates is ignored, since the upstreams supply them again.
    pub(crate) fn open(data_directory: &Path, target_count: usize) -> Self {
        let path = data_directory.join(CANDIDATES_FILE);
        let candidates = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self {
            target_count,
            path,
            candidates: Mutex::new(candidates.unwrap_or_default()),
            last_addition_time: Mutex::new(Instant::now()),
            last_warning_time: Arc::default(),
        }
    }

    /// Gives a file without a scope that of its URLs, to which the release that wrote it has connected already.
    /// Only a listed validator can supply the committee's scope, once the configured upstreams have left.
    pub(crate) async fn initialize_scope(&self) {
        let Candidates { urls, scope: None, .. } = self.candidates.lock().clone() else { return };
        let scope =
            resolve_committee_scope(urls.iter().map(|url| extract_socket_address(url)).collect()).await;
        self.candidates.lock().scope = Some(scope.unwrap_or_default());
    }

    /// Removes the discovered upstreams that have failed or are surplus. Returns a new one, if one is needed.
    pub(crate) fn update_upstreams(&self, store: &Store, now: Instant) -> Option<Arc<Upstream>> {
        let describe_upstream = |upstream: &Arc<Upstream>| {
            let is_downloading = upstream.trial_start.lock().is_none_or(|start| now < start + TRIAL_DURATION);
            let health = match store.freshness.lock().is_live_within(upstream.id, MAX_LIVE_AGE, now) {
                true => Health::Live,
                false if upstream.has_failed() => Health::Failed,
                false if now < upstream.added_at + TRIAL_DURATION => Health::OnTrial,
                false if is_downloading => Health::Downloading,
                false => Health::Failed,
            };
            (upstream.id, upstream.is_discovered, health)
        };
        let upstreams = store.upstreams.list_upstreams();
        let mut descriptions = Vec::from_iter(upstreams.iter().map(describe_upstream));
        let is_hedge_due = now >= *self.last_addition_time.lock() + HEDGE_INTERVAL;
        while let Change::Remove(id) = decide_change(&descriptions, self.target_count, is_hedge_due)? {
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
        *self.last_addition_time.lock() = now;
        let scope = candidates.scope.clone().unwrap_or_default();
        let (url, last_warning_time) = (endpoint.to_string(), Arc::clone(&self.last_warning_time));
        let is_allowed = move |address: IpAddr| {
            let (is_allowed, mut last_time) = (scope.allows_address(address), last_warning_time.lock());
            if !is_allowed && last_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                *last_time = Some(Instant::now());
                tracing::warn!(url, %address, "discovery skips a validator outside the committee's addresses; list it with --upstream");
            }
            is_allowed
        };
        Some(store.upstreams.add_upstream(endpoint.restrict_addresses(is_allowed), true))
    }

    /// Learns the client URLs that `upstream` knows, in each epoch and at intervals.
    pub(crate) async fn collect_candidates(&self, store: &Store, upstream: &Upstream) -> Infallible {
        let (mut next_refresh, mut last_listing) = (None, None);
        loop {
            let final_height = store.freshness.lock().get_final_height();
            if let Some(epoch) =
                final_height.and_then(|height| store.history.get_anchor().compute_epoch(height))
                && upstream.is_connected()
                && upstream.trial_start.lock().is_some()
                && next_refresh
                    .is_none_or(|(known_epoch, time)| epoch != known_epoch || Instant::now() >= time)
            {
                last_listing.take_if(|listing: &mut Listing| {
                    listing.epoch != epoch || listing.time.elapsed() > REFRESH_INTERVALS.0
                });
                let urls =
                    timeout(REFRESH_TIMEOUT, fetch_verified_urls(store, upstream, epoch, &mut last_listing))
                        .await;
                let (urls, scope) = urls.ok().flatten().unwrap_or_default();
                let interval =
                    if urls.len() < MIN_COMPLETE_COUNT { REFRESH_INTERVALS.1 } else { REFRESH_INTERVALS.0 };
                next_refresh = Some((epoch, Instant::now() + interval));
                self.record_candidates(epoch, urls, scope).await;
            }
            sleep(UPDATE_INTERVAL).await;
        }
    }

    /// An upstream can only add to the candidates of an epoch, so a dishonest one hides none of another's.
    async fn record_candidates(&self, epoch: u64, urls: Vec<String>, scope: Option<CommitteeScope>) {
        let contents = {
            let mut candidates = self.candidates.lock();
            if urls.is_empty() || epoch < candidates.epoch {
                return;
            }
            candidates.add_urls(epoch, urls);
            candidates.scope = scope.or(candidates.scope.take());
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

/// Returns the host of `url`, which has no path, with any port.
fn extract_socket_address(url: &str) -> String {
    let authority = url.rsplit('/').next().unwrap_or(url);
    let has_port = authority.contains(':') && !authority.ends_with(']');
    if has_port { authority.into() } else { format!("{authority}:0") }
}

/// Returns a sample of the URLs of `upstream` that members of the certified committee of `epoch` have signed,
/// and that committee's scope.
async fn fetch_verified_urls(
    store: &Store,
    upstream: &Upstream,
    epoch: u64,
    last_listing: &mut Option<Listing>,
) -> Option<(Vec<String>, Option<CommitteeScope>)> {
    let document = upstream.endpoint.fetch_json(CLIENT_URLS_PATH, REFRESH_TIMEOUT).await.ok()?;
    let mut urls =
        ClientUrls::deserialize(document).ok().filter(|urls| !urls.client_urls.is_empty())?.client_urls;
    let listing =
        Listing { epoch, time: Instant::now(), urls: urls.iter().map(|url| url.url.clone()).collect() };
    if last_listing.as_ref().is_some_and(|last| last.urls == listing.urls) {
        return None;
    }
    let document =
        upstream.endpoint.fetch_json(&format!("/v1/epochs/{epoch}"), REFRESH_TIMEOUT).await.ok()?;
    let history = Arc::clone(&store.history);
    let root = access_disk(move || find_last_body(&history, epoch)).await.ok()?.ok()??.committee_root;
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
        let urls = signed.take(SAMPLE_SIZE).filter(is_valid).map(|(_, url)| url.url).collect();
        Some((urls, members.into_iter().map(|member| member.address).collect()))
    };
    let (urls, peer_addresses) = spawn_blocking(verify_urls).await.ok()??;
    let scope = resolve_committee_scope(peer_addresses).await;
    if scope.is_none() {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| {
            tracing::warn!(epoch, "too few peer addresses resolve; discovery may refuse private validators");
        });
    }
    *last_listing = scope.is_some().then_some(listing);
    Some((urls, scope))
}

#[cfg(test)]
mod tests {
    use super::Health::{Downloading, Failed, Live, OnTrial};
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
            for is_hedge_due in [false, true] {
                assert_eq!(
                    decide_change(&describe_upstreams(configured, discovered), 2, is_hedge_due),
                    expected
                );
            }
        }
    }

    #[test]
    fn keeps_downloading_upstreams_until_another_is_live() {
        for (discovered, is_hedge_due, expected) in [
            (&[Downloading, Downloading][..], false, None),
            (&[Downloading, Downloading], true, Some(Change::Add)),
            (&[Downloading, Downloading, OnTrial], true, None),
            (&[Downloading, Downloading, Downloading], false, Some(Change::Remove(3))),
            (&[Downloading, Downloading, Live], false, Some(Change::Remove(2))),
            (&[Downloading], false, Some(Change::Add)),
        ] {
            assert_eq!(decide_change(&describe_upstreams(&[Failed], discovered), 2, is_hedge_due), expected);
        }
    }

    #[test]
    fn partial_answer_of_a_new_epoch_keeps_the_earlier_candidates() {
        let (mut candidates, list_urls) =
            (Candidates::default(), |text: &str| text.chars().map(String::from).collect::<Vec<_>>());
        for (epoch, urls, expected) in [(1, "abcd", "abcd"), (2, "a", "abcd"), (3, "abce", "abce")] {
            candidates.add_urls(epoch, list_urls(urls));
            assert_eq!(candidates.urls, BTreeSet::from_iter(list_urls(expected)));
        }
    }

    #[tokio::test]
    async fn stored_urls_decide_the_scope_only_of_a_file_without_one() {
        use serde_json::json;

        let directory = tempfile::tempdir().unwrap();
        for (mut file, expected) in [
            (
                json!({"urls": ["http://10.0.0.1:1", "https://10.0.0.2", "http://10.0.0.3", "http://[fd00::1]"]}),
                CommitteeScope::Private((1..=3).map(|host| IpAddr::from([10, 0, 0, host]).into()).collect()),
            ),
            (
                json!({"urls": ["http://127.0.0.1:1", "http://192.0.2.1", "http://192.0.2.2"]}),
                CommitteeScope::Public,
            ),
            (json!({"urls": ["http://127.0.0.1:1"], "scope": "public"}), CommitteeScope::Public),
            (json!({"urls": []}), CommitteeScope::Public),
        ] {
            file["epoch"] = 0.into();
            std::fs::write(directory.path().join(CANDIDATES_FILE), file.to_string()).unwrap();
            let discovery = Discovery::open(directory.path(), 1);
            discovery.initialize_scope().await;
            assert_eq!(discovery.candidates.lock().scope, Some(expected), "{file}");
        }
    }

    fn describe_upstreams(configured: &[Health], discovered: &[Health]) -> Vec<(UpstreamId, bool, Health)> {
        let upstreams = configured.iter().chain(discovered).enumerate();
        upstreams.map(|(id, health)| (id, id >= configured.len(), *health)).collect()
    }
}
