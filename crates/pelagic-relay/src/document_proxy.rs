//! Fetches documents that only nodes have, from whichever upstream is fastest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pelagic_client::{Endpoint, HedgeDelay};
use serde_json::Value;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

const CACHE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_CACHED_DOCUMENTS: usize = 16;
/// Bounds the requests that clients cause at each upstream.
const MAX_CONCURRENT_FETCHES: usize = 4;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds how long a slow upstream holds a permit after the others have failed.
const MAX_FETCH_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) enum ProxyError {
    /// An upstream says that there is no such document.
    NotFound,
    Unavailable,
}

pub(crate) struct DocumentSource<'a> {
    pub(crate) endpoint: &'a Endpoint,
    /// Whether it would have the document if that existed. Only then does its denial limit the others' time.
    pub(crate) can_deny: bool,
}

/// The document is JSON text, which is many times smaller than its `Value`.
type CacheEntry = (Instant, Result<Arc<str>, ProxyError>);

pub(crate) struct DocumentProxy {
    /// The error code with which an upstream denies that a document exists.
    not_found_code: &'static str,
    /// By path. An entry is locked during its fetch, which concurrent requests therefore share.
    cache: parking_lot::Mutex<HashMap<String, Arc<Mutex<Option<CacheEntry>>>>>,
    fetch_permits: Semaphore,
    /// The upstream that gave the last document.
    preferred_url: parking_lot::Mutex<String>,
    /// For how long that upstream is the only one asked.
    hedge_delay: HedgeDelay,
}

impl DocumentProxy {
    pub(crate) fn new(not_found_code: &'static str) -> Self {
        Self {
            not_found_code,
            cache: Default::default(),
            fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
            preferred_url: Default::default(),
            hedge_delay: HedgeDelay::default(),
        }
    }

    /// Returns the first document at `path` that `is_valid`.
    pub(crate) async fn get_document(
        &self,
        path: &str,
        upstreams: &[DocumentSource<'_>],
        is_valid: impl Fn(&Value) -> bool,
    ) -> Result<Value, ProxyError> {
        let mut entry = self.get_entry(path).lock_owned().await;
        if let Some((time, result)) = &*entry
            && time.elapsed() < CACHE_LIFETIME
            && let Ok(document) = serde_json::from_str(&result.clone()?)
            && is_valid(&document)
        {
            return Ok(document);
        }
        let _permit = timeout(FETCH_TIMEOUT, self.fetch_permits.acquire())
            .await
            .map_err(|_| ProxyError::Unavailable)?;
        let result = self.fetch_document(path, upstreams, is_valid).await;
        let text = result.as_ref().map(|document| document.to_string().into()).map_err(Clone::clone);
        *entry = Some((Instant::now(), text));
        result
    }

    fn get_entry(&self, path: &str) -> Arc<Mutex<Option<CacheEntry>>> {
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_DOCUMENTS && !cache.contains_key(path) {
            cache.retain(|_, entry| Arc::strong_count(entry) > 1);
        }
        Arc::clone(cache.entry(path.to_owned()).or_default())
    }

    async fn fetch_document(
        &self,
        path: &str,
        upstreams: &[DocumentSource<'_>],
        is_valid: impl Fn(&Value) -> bool,
    ) -> Result<Value, ProxyError> {
        let fetch_from = async |index: usize| {
            (&upstreams[index], upstreams[index].endpoint.fetch_json(path, FETCH_TIMEOUT).await)
        };
        let (preferred, mut unasked): (Vec<_>, Vec<_>) = (0..upstreams.len())
            .partition(|&index| upstreams[index].endpoint.to_string() == *self.preferred_url.lock());
        let mut responses: FuturesUnordered<_> = preferred.into_iter().map(fetch_from).collect();
        let (mut error, mut race_start) = (ProxyError::Unavailable, None::<Instant>);
        let mut deadline = Instant::now() + MAX_FETCH_DURATION;
        let mut completion = timeout(self.hedge_delay.get_duration(), responses.next()).await.ok().flatten();
        loop {
            match completion {
                Some((DocumentSource { endpoint, .. }, Ok(document))) if is_valid(&document) => {
                    *self.preferred_url.lock() = endpoint.to_string();
                    if let Some(start) = race_start {
                        self.hedge_delay.record_download(start.elapsed());
                    }
                    return Ok(document);
                }
                Some((DocumentSource { endpoint, .. }, Ok(_))) => {
                    tracing::warn!(upstream = %endpoint, path, "document contradicts the chain")
                }
                Some((upstream, Err(cause))) if cause.get_code() == Some(self.not_found_code) => {
                    error = ProxyError::NotFound;
                    if upstream.can_deny {
                        // It may lie, so the others get the time that a download needs on this link.
                        let grace_period = FETCH_TIMEOUT.max(self.hedge_delay.get_duration());
                        deadline = deadline.min(Instant::now() + grace_period);
                    }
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
