//! Fetches documents that only nodes have, from whichever upstream is fastest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pelagic_client::{DEFAULT_GRACE_PERIOD, Endpoint, HedgeDelay};
use serde_json::Value;
use tokio::time::{Instant, timeout, timeout_at};

const CACHE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_CACHED_DOCUMENTS: usize = 16;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds how long a slow upstream holds `fetch_lock` after the others have failed.
const MAX_FETCH_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) enum ProxyError {
    /// An upstream says that there is no such document.
    NotFound,
    Unavailable,
}

/// The document is JSON text, which is many times smaller than its `Value`.
type CacheEntry = (Instant, Result<Arc<str>, ProxyError>);

pub(crate) struct DocumentProxy {
    /// The error code with which an upstream denies that a document exists.
    not_found_code: &'static str,
    /// By path.
    cache: parking_lot::Mutex<HashMap<String, CacheEntry>>,
    /// Clients cause at most one request per upstream at a time.
    fetch_lock: tokio::sync::Mutex<Preference>,
}

/// The upstream that gave the last document, and for how long it is the only one asked.
#[derive(Default)]
struct Preference {
    url: String,
    hedge_delay: HedgeDelay,
}

impl DocumentProxy {
    pub(crate) fn new(not_found_code: &'static str) -> Self {
        Self { not_found_code, cache: Default::default(), fetch_lock: Default::default() }
    }

    /// Returns the first document at `path` that `is_valid`.
    pub(crate) async fn get_document(
        &self,
        path: &str,
        upstreams: &[&Endpoint],
        is_valid: impl Fn(&Value) -> bool,
    ) -> Result<Value, ProxyError> {
        if let Some(result) = self.find_cached(path) {
            return result;
        }
        let mut preference =
            timeout(FETCH_TIMEOUT, self.fetch_lock.lock()).await.map_err(|_| ProxyError::Unavailable)?;
        if let Some(result) = self.find_cached(path) {
            return result;
        }
        let result = self.fetch_document(&mut preference, path, upstreams, is_valid).await;
        let text = result.as_ref().map(|document| document.to_string().into()).map_err(Clone::clone);
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_DOCUMENTS {
            cache.clear();
        }
        cache.insert(path.to_owned(), (Instant::now(), text));
        result
    }

    fn find_cached(&self, path: &str) -> Option<Result<Value, ProxyError>> {
        let (_, result) =
            self.cache.lock().get(path).filter(|(time, _)| time.elapsed() < CACHE_LIFETIME)?.clone();
        Some(result.and_then(|text| serde_json::from_str(&text).map_err(|_| ProxyError::Unavailable)))
    }

    async fn fetch_document(
        &self,
        preference: &mut Preference,
        path: &str,
        upstreams: &[&Endpoint],
        is_valid: impl Fn(&Value) -> bool,
    ) -> Result<Value, ProxyError> {
        let fetch_from =
            async |index: usize| (upstreams[index], upstreams[index].fetch_json(path, FETCH_TIMEOUT).await);
        let (preferred, mut unasked): (Vec<_>, Vec<_>) =
            (0..upstreams.len()).partition(|&index| upstreams[index].to_string() == preference.url);
        let mut responses: FuturesUnordered<_> = preferred.into_iter().map(fetch_from).collect();
        let (mut error, mut race_start) = (ProxyError::Unavailable, None::<Instant>);
        let mut deadline = Instant::now() + MAX_FETCH_DURATION;
        let mut completion =
            timeout(preference.hedge_delay.get_duration(), responses.next()).await.ok().flatten();
        loop {
            match completion {
                Some((endpoint, Ok(document))) if is_valid(&document) => {
                    preference.url = endpoint.to_string();
                    if let Some(start) = race_start {
                        preference.hedge_delay.record_download(start.elapsed());
                    }
                    return Ok(document);
                }
                Some((endpoint, Ok(_))) => {
                    tracing::warn!(upstream = %endpoint, path, "document contradicts the chain")
                }
                Some((_, Err(cause))) if cause.get_code() == Some(self.not_found_code) => {
                    error = ProxyError::NotFound;
                    deadline = deadline.min(Instant::now() + DEFAULT_GRACE_PERIOD);
                }
                None if race_start.is_some() => return Err(error),
                _ => {}
            }
            race_start.get_or_insert_with(Instant::now);
            responses.extend(unasked.drain(..).map(fetch_from));
            completion = timeout_at(deadline, responses.next()).await.ok().flatten();
        }
    }
}
